//! `add`, `drain` and `remove`: changing which servers are in a running group.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use api::credentials::REVOKED_FILE;
use api::{Health, Progress, PublicDirectory};
use authority::{Authority, Bgp, Paths, Plan, Provisioner, ServerPlan};
use daemon::Listen;
use directory::{Addresses, Layout, LayoutError, LogId, Member, REPLICAS, Region, ServerId, Site};

use crate::{
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target, find_server, router_control},
    harm,
    local::{self, Pids},
    new_sites, text,
};

/// Time enough to get a request to a server, with no wait for its answer.
const FAREWELL: Duration = Duration::from_secs(1);

/// Add a server to the running group. This needs the root key, or a provisioner's
///
/// It writes the new server's folder, and waits for the group to admit it. Under `wrenfield up` the
/// server is started for you; otherwise copy the folder to its machine and run `wrenfield server`.
/// With the root key, a new site also gets a shard of its own, for the vehicles that are enrolled there.
#[derive(clap::Args)]
pub struct Add {
    /// The name of its site
    #[arg(long, required_unless_present_any = ["resume", "reconcile"])]
    site: Option<String>,
    /// Where that site is, if it is a new one
    #[arg(long, value_name = "X,Y", value_parser = several::<f64, 2>, allow_hyphen_values = true)]
    location: Option<[f64; 2]>,
    /// The region of that new site. Its shards' copies and archive stay inside it
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// The zone that that new site may fail with, such as its power grid. No zone gets a majority of any log's voters
    #[arg(long, value_name = "NAME", conflicts_with_all = ["resume", "reconcile"])]
    zone: Option<directory::Zone>,
    /// The three IP:PORT addresses that it binds [default, on one machine: the next free ones]
    #[arg(long, value_name = "VEHICLES,PEERS,API", value_parser = several::<std::net::SocketAddr, 3>)]
    listen: Option<[std::net::SocketAddr; 3]>,
    /// Where others reach it, if not where it listens
    #[arg(long, value_name = "VEHICLES,PEERS,API", value_parser = several::<String, 3>)]
    advertise: Option<[String; 3]>,
    /// Its BGP sessions, as "as 65101 neighbor 10.0.1.1 as 65001" [default: those that its site's servers share]
    #[arg(long, value_name = "SESSIONS")]
    bgp: Option<Bgp>,
    /// Finish adding this server, whose folder an earlier `add` has written, and give its site a shard
    #[arg(long, value_name = "SERVER", conflicts_with_all = ["site", "location", "region", "listen", "advertise", "bgp"])]
    resume: Option<String>,
    /// Add nothing, but take the group's word for each server or site whose number means another in the records here
    // It mends a folder that disagrees with the group. The gain was not measured. Off by default, since it overwrites
    // the folder's records. Turn it on when `add` names a conflict and the group is right. See
    // journal/bug-027-a-server-joined-the-wrong-region.md.
    #[arg(long, conflicts_with_all = ["site", "resume"])]
    reconcile: bool,
    /// Certify it with this delegated key, from `wrenfield credential issue provisioner`, and not the root's
    #[arg(long, value_name = "DIR", env = "WRENFIELD_PROVISIONER")]
    provisioner: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl Add {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut authority, mut group) = match &self.provisioner {
            Some(folder) => (
                Provisioner::open(folder, paths)?,
                self.target.connect(paths)?,
            ),
            None => {
                let mut authority = Authority::open(paths.dir())?;
                let group = crate::survey::reach(&mut authority, &self.target, paths)?;
                (authority.into_provisioner(), group)
            }
        };
        // An id is never given twice, so spend none on a group that is not there.
        let directory = group.ask(api::Client::directory)?;
        authority.check_group(directory.group)?;
        if let Some(folder) = &self.provisioner {
            let name = api::Credentials::load(folder)?.identity().clone();
            let is_revoked = directory
                .signed
                .credentials
                .get(&name)
                .is_some_and(|it| it.revoked);
            ensure!(
                !is_revoked,
                "{name} has been revoked, so no server would believe what it certifies"
            );
        }
        if self.reconcile {
            for conflict in authority.reconcile(&group.latest_directory()?.layout)? {
                println!("took the group's word: {conflict}");
            }
            println!(
                "the records here agree with the group. Delete any server's folder that was written here for a number \
                 that another has taken, and never start it"
            );
            return Ok(());
        }
        authority.catch_up(&directory.layout)?;

        let id = match &self.resume {
            Some(server) => find_server(&authority.plan().members_in_service()?, server)?,
            None => {
                let (server, new_site) = self.describe(authority.plan())?;
                let has_zones = directory.group_version >= directory::GroupVersion::V2;
                ensure!(self.zone.is_none() || has_zones, api::Refusal::NotFinalised);
                authority.provision(server, new_site)?.0
            }
        };
        let mut member = authority.plan().members()?[&id].clone();
        if let Some(listed) = directory.layout.members.get(&id) {
            member.name.clone_from(&listed.name);
        }
        let (member, mut sites) = (&member, authority.plan().numbered_sites());
        let site = sites
            .find(|(site, _)| *site == member.site)
            .map(|(_, site)| site.clone());
        drop(sites);
        let added = group.finish(|server| server.add(id, member.clone(), site.clone()));
        if let Err(error) = &added
            && let Some(api::Error::Refused(api::Refusal::Layout(
                LayoutError::IdTaken(_) | LayoutError::SiteTaken(_),
            ))) = error.downcast_ref()
            && self.resume.is_none()
        {
            authority.withdraw(id)?;
            return added.context(
                "another `add` came first, so this one's folder has been deleted; run it again",
            );
        }
        added.with_context(|| {
            format!("server {id} is not added yet (`wrenfield add --resume {id}` tries again)")
        })?;
        // Only now is it certain that no other server has its id.
        if Pids::read(paths).is_none() {
            println!(
                "start it with: wrenfield server --config {}",
                paths.server_config(id).display()
            );
        }
        if self.resume.is_some() && directory.signed.restoration.is_some() {
            println!(
                "if it ran before the group was restored in place, and had no part in that, first move its data aside"
            );
        }
        tell_router(paths, |router| {
            Ok(router.add_server(authority::routed(member)?)?)
        });
        let others = directory.layout.servers().filter(|(other, _)| *other != id);
        list_targets(paths, others.map(|(_, it)| it).chain([member]));
        println!("added server {id} ({})", member.name);
        self.add_shards(paths, &mut group, id, authority.founding_layout())
    }

    /// The server that completes a region brings shards to all of its sites.
    fn add_shards(
        &self,
        paths: &Paths,
        group: &mut Group,
        id: ServerId,
        founding: &Layout,
    ) -> anyhow::Result<()> {
        let PublicDirectory {
            layout,
            signed,
            archive,
            ..
        } = group.ask(api::Client::directory)?;
        let region = layout
            .region_of_server(id)
            .ok_or(LayoutError::UnknownServer(id))?;
        if archive.is_some_and(|it| it.url_in(region).is_none()) {
            println!(
                "{region} has no archive, so its history stays on its servers until `wrenfield archive set --region`"
            );
        }
        if let Err(LayoutError::RegionTooSmall { usable, .. }) =
            layout.check_room(region, |_, it| !it.draining)
        {
            println!(
                "{region} has {usable} of the {REPLICAS} servers that a shard needs, counting at most 2 a site. Until you \
                 add the rest it gets no shard and no vehicle can be enrolled there, though its servers receive for any"
            );
            return Ok(());
        }
        let mut sites = new_sites::without_a_shard(founding, &layout, &signed.prefixes, region);
        let names = text::list(sites.iter().map(|site| &layout.sites[site].name));
        if self.provisioner.is_some() {
            if !sites.is_empty() {
                println!(
                    "{names} has no shard of its own until `wrenfield add --resume {id}` is run with the root key"
                );
            }
            return Ok(());
        }
        let mut authority = Authority::open(paths.dir())?;
        let claims = authority.verified(&signed).prefixes;
        authority.note_prefixes(&claims)?;
        // A group that was restored from the archive may have been founded with a site whose prefix is still reserved.
        let home = layout.members[&id].site;
        if new_sites::prefix_kept_for(&authority, layout.sites.get(&home), &claims)?.is_some() {
            sites.insert(home);
        }
        if self.resume.is_some() {
            for claim in new_sites::unconfirmed(&layout, &claims) {
                new_sites::confirm(&mut authority, group, claim)?;
                sites.remove(&claim.home);
                let (name, root) = (&layout.sites[&claim.home].name, claim.prefix.root());
                println!("site {name} has a shard of its own, {root}");
            }
        }
        for site in sites {
            let (name, is_starting) = (&layout.sites[&site].name, Pids::read(paths).is_some());
            // Servers that have only just started, or have a new leader to check in with, do not count yet.
            let waits = is_starting || self.resume.is_some();
            match new_sites::add_shard(&mut authority, group, site, waits) {
                Ok(claim) => println!(
                    "site {name} has a shard of its own, {}",
                    claim.prefix.root()
                ),
                // The server may be one of the five, and has only just been given its folder.
                Err(error) if !is_starting && self.resume.is_none() => {
                    println!(
                        "{names} has no shard of its own yet: {error:#}. Then run `wrenfield add --resume {id}`"
                    );
                    break;
                }
                Err(error) => {
                    let next = format!(
                        "site {name} has no shard yet (`wrenfield add --resume {id}` tries again)"
                    );
                    return Err(error.context(next));
                }
            }
        }
        Ok(())
    }

    fn describe(&self, plan: &Plan) -> anyhow::Result<(ServerPlan, Option<Site>)> {
        let site = self
            .site
            .clone()
            .expect("the flag is required without --resume");
        let listen = match self.listen {
            Some([vehicles, peers, api]) => Listen {
                vehicles,
                peers,
                api,
            },
            None => local::addresses::for_next_server(plan)
                .context("say where it listens, with --listen")??,
        };
        let new_site = self.new_site(&site, plan)?;
        let advertise = self
            .advertise
            .clone()
            .map(|[vehicles, peers, api]| Addresses {
                vehicles,
                peers,
                api,
            });
        Ok((
            ServerPlan {
                advertise,
                bgp: self.bgp.clone().or_else(|| plan.bgp_shared_in(&site)),
                ..ServerPlan::new(site, listen)
            },
            new_site,
        ))
    }

    /// `None` if the group has that site. Its description may then be repeated, so one script can add every server.
    fn new_site(&self, name: &str, plan: &Plan) -> anyhow::Result<Option<Site>> {
        let region = Region(self.region.clone());
        if let Some(known) = plan.sites.iter().find(|it| it.name == name) {
            let [x, y] = known.location;
            ensure!(
                self.location.is_none_or(|it| it == known.location)
                    && (self.region.is_none() || region == known.region),
                "site {name} is at {x},{y} in {}, and that cannot change; leave out --location and --region, or name \
                 another site",
                known.region
            );
            if let Some(zone) = self.zone.as_ref().filter(|_| self.zone != known.zone) {
                bail!(
                    "site {name} is not in zone {zone}; leave out --zone, or run `wrenfield placement --zone {zone}={name}` first"
                );
            }
            return Ok(None);
        }
        let location = self.location.with_context(|| {
            format!("there is no site named {name:?} yet; if it is a new one, say where it is with --location X,Y")
        })?;
        let regions = BTreeSet::from_iter(plan.sites.iter().map(|it| &it.region));
        ensure!(
            self.region.is_some() || regions.contains(&region),
            "every site of this group names a region, so say which this one is in with --region; there is {}",
            text::list(&regions)
        );
        let is_alike = |it: &&&Region| it.to_string().eq_ignore_ascii_case(&region.to_string());
        if let Some(alike) = regions
            .iter()
            .find(is_alike)
            .filter(|_| !regions.contains(&region))
        {
            bail!(
                "there is {alike} already; spell it in the same way, since a site's region cannot change"
            );
        }
        let name = name.into();
        Ok(Some(Site {
            name,
            location,
            region,
            zone: self.zone.clone(),
        }))
    }
}

/// One server, or all of a site's.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Servers {
    /// Its id or name
    server: Option<String>,
    /// Every server of this site instead. Its vehicles go on, and their shards move to the nearest site of its region
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
}

impl Servers {
    fn look_up(&self, group: &mut Group) -> anyhow::Result<Vec<(ServerId, Member)>> {
        let layout = group.ask(api::Client::directory)?.layout;
        if let Some(wanted) = &self.server {
            let id = find_server(&layout.members, wanted)?;
            return Ok(vec![(id, layout.members[&id].clone())]);
        }
        let name = self.site.as_ref().expect("one of the two is required");
        let there = layout
            .servers()
            .filter(|(_, it)| layout.sites[&it.site].name == *name);
        let there = Vec::from_iter(there.map(|(id, it)| (id, it.clone())));
        ensure!(
            !there.is_empty(),
            "there is no server in site {name}; `wrenfield status` lists them"
        );
        Ok(there)
    }

    /// For servers that may be stolen. Their thief can write the group's directory, so only an id is taken from
    /// that. Names, sites and addresses come from the files here.
    fn look_up_stolen(
        &self,
        paths: &Paths,
        group: &mut Group,
    ) -> anyhow::Result<Vec<(ServerId, Member)>> {
        let mut local = own_record_of_members(paths);
        if let Ok(plan) = paths.read_plan() {
            local.retain(|id, _| plan.is_first_hand(*id));
        }
        let listed = group.ask(api::Client::directory)?.layout;
        let by_id =
            "a thief can rename servers, so give each one's id, which is in its configuration";
        if let Some(wanted) = &self.server {
            let id = match find_server(&local, wanted) {
                Ok(id) => id,
                Err(_) if wanted.parse::<u16>().is_ok() => find_server(&listed.members, wanted)?,
                Err(_) => bail!("the files here know of no server {wanted}; {by_id}"),
            };
            let member = local.get(&id).unwrap_or_else(|| &listed.members[&id]);
            return Ok(vec![(id, member.clone())]);
        }
        let name = self.site.as_ref().expect("one of the two is required");
        let unknown = listed.servers().map(|(id, _)| id);
        let unknown = Vec::from_iter(unknown.filter(|id| !local.contains_key(id)));
        ensure!(
            unknown.is_empty(),
            "the files here do not say which site {} is in; {by_id}",
            text::servers(&unknown)
        );
        let there = Vec::from_iter(local.into_iter().filter(|(id, it)| {
            listed.has_server(*id)
                && it
                    .name
                    .rsplit_once('.')
                    .is_some_and(|(site, _)| site == name)
        }));
        ensure!(
            !there.is_empty(),
            "there is no server in site {name}; `wrenfield status` lists them"
        );
        Ok(there)
    }

    /// A site's servers all begin to drain, or none does. One at a time, each would hand its replicas to the next.
    fn begin_to_drain(
        &self,
        group: &mut Group,
        servers: &[(ServerId, Member)],
    ) -> anyhow::Result<()> {
        if self.site.is_some() {
            let mut trial = group.ask(api::Client::directory)?.layout;
            for (id, _) in servers {
                trial.drain(*id)?;
            }
            for (id, _) in servers {
                let _moves = group.ask(|server| server.drain(*id))?;
            }
        }
        Ok(())
    }
}

/// Move a server's replicas elsewhere. Routes leave it, but it answers vehicles until it is removed
#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    servers: Servers,
    /// Put it back in service instead. Any `drain` or `remove` that is waiting for it then fails
    // It returns a drained server to service. The gain was not measured. Off by default, since it undoes what the
    // command is for. Turn it on when the maintenance is over or called off. See journal/operators-tools.md.
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    target: Target,
}

impl Drain {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let servers = self.servers.look_up(&mut group)?;
        if !self.cancel {
            self.servers.begin_to_drain(&mut group, &servers)?;
        }
        for (id, Member { name, .. }) in servers {
            if self.cancel {
                group.finish(|server| server.cancel_drain(id))?;
                println!(
                    "server {id} ({name}) is back in service, and the group will move replicas to it"
                );
            } else {
                drain(&mut group, id)?;
                println!(
                    "server {id} ({name}) holds no replicas now; `wrenfield remove {id}` retires it"
                );
            }
        }
        Ok(())
    }
}

/// Once the drain has begun this only watches, since to go on asking for it would undo a cancellation.
fn drain(group: &mut Group, id: ServerId) -> anyhow::Result<()> {
    let (mut begun_by, mut is_cancelled) = (None, false);
    group.finish(|server| {
        let asked = begun_by.is_none().then(|| server.drain(id)).transpose()?;
        let PublicDirectory {
            version, layout, ..
        } = server.directory()?;
        let is_draining = layout
            .members
            .get(&id)
            .is_some_and(|member| member.draining);
        is_cancelled = !is_draining && begun_by.is_some_and(|begun_by| version > begun_by);
        begun_by = begun_by.or(is_draining.then_some(version));
        let waiting_for = match asked {
            Some(progress) => progress.waiting_for,
            None if is_cancelled => Vec::new(),
            None if is_draining => layout.logs_held_by(id).collect(),
            // This server's directory is from before the drain.
            None => vec![LogId::Control],
        };
        Ok(Progress { waiting_for })
    })?;
    ensure!(
        !is_cancelled,
        "the drain of server {id} has been cancelled, so it stays in service"
    );
    Ok(())
}

/// Take a server out of the group for good, and wait until its replicas are rebuilt elsewhere
///
/// One that still answers is drained first, so that no copy is lost. One that does not is taken to be
/// dead: that needs no quorum, and frees any shard that is waiting for it. It asks first, unless the other
/// servers are seen to have all that this one had.
#[derive(clap::Args)]
pub struct Remove {
    #[command(flatten)]
    servers: Servers,
    /// Do not drain it first, even if it answers: for a stolen server. Follow with `rekey --fresh`
    // It cuts a server off without waiting for its replicas to move. The gain was not measured. Off by default, since
    // its shards are a replica short until they are rebuilt. Turn it on for a stolen server. See
    // journal/asking-first.md.
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Remove {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let servers = match self.now {
            true => self.servers.look_up_stolen(paths, &mut group)?,
            false => self.servers.look_up(&mut group)?,
        };
        servers.iter().for_each(|(_, member)| group.avoid(member));
        if self.now {
            // It may have listed a false address for itself, and would say that it had been removed.
            group = group.refusing_servers(servers.iter().map(|(id, _)| *id));
        }
        // Before `bootstrap` there is no log, so nothing could drain or be repaired.
        let record = Authority::open(paths.dir()).and_then(|it| it.bootstrap());
        let has_begun = record.is_ok_and(|it| it == authority::Bootstrap::Finished)
            || group.latest_directory()?.version > 0;
        if !self.now && has_begun {
            self.servers.begin_to_drain(&mut group, &servers)?;
        }
        for (id, member) in &servers {
            self.remove(paths, &mut group, (*id, member), has_begun)?;
        }
        if !has_begun {
            println!(
                "the group has not begun, so its replicas are rebuilt after `wrenfield bootstrap`"
            );
            return Ok(());
        }
        // Only now, since a shard may have been waiting for two of them.
        println!("waiting for repair, which goes on if you Ctrl-C");
        for (id, _) in servers {
            group.finish(|server| server.remove(id))?;
        }
        println!("every replica that it held has been rebuilt elsewhere");
        Ok(())
    }

    fn remove(
        &self,
        paths: &Paths,
        group: &mut Group,
        (id, member): (ServerId, &Member),
        has_begun: bool,
    ) -> anyhow::Result<()> {
        let health = || group.at(member).with_timeout(PROBE_TIMEOUT).health();
        let retires = !self.now
            && has_begun
            && group.is_running(id, member)
            && matches!(
                health(),
                Ok(Health::Healthy
                    | Health::Draining
                    | Health::SlowNetwork
                    | Health::SlowDisk
                    | Health::SlowCpu)
            );
        if retires {
            drain(group, id)?;
        } else {
            self.ask_if_needed(group, id)?;
        }

        // The removal holds from the first answer on. What is left after that is repair.
        let removal = group.ask(|server| server.remove(id));
        if removal.is_err() {
            self.suggest_recover(id);
        }
        let _repair = removal?;
        if retires {
            // Its peers no longer speak to it. For the same reason it takes note, but never answers.
            group.at(member).with_timeout(FAREWELL).remove(id).ok();
        }
        let mut layout = group.ask(api::Client::directory)?.layout;
        note_removal(paths, id, &layout)?;
        println!(
            "if it was stolen, see that {} is in the {REVOKED_FILE} of every server and operator",
            api::Identity::Server(id)
        );
        // Repair needs the room that a drain would, so try one on a copy of the layout.
        match layout.drain(id) {
            Err(LayoutError::TooSmall { usable }) => println!(
                "only {usable} usable servers are left, too few for repair: run `wrenfield add`"
            ),
            Err(LayoutError::RegionTooSmall { region, usable }) => println!(
                "only {usable} usable servers are left in {region}, too few for repair: `wrenfield add` one there"
            ),
            _ => {}
        }
        Ok(())
    }

    fn suggest_recover(&self, id: ServerId) {
        if self.now {
            eprintln!(
                "if a thief has written to the directory, run `wrenfield recover {id}` instead"
            );
        }
    }

    fn ask_if_needed(&self, group: &mut Group, id: ServerId) -> anyhow::Result<()> {
        let mut layout = group.latest_directory()?.layout;
        // A repeat changes nothing.
        if layout.removed.contains(&id) {
            return Ok(());
        }
        // The server that is asked may have missed the first two removals, and take a third of five.
        if let Err(refusal) = layout.remove(id) {
            self.suggest_recover(id);
            return Err(refusal.into());
        }
        let harms = harm::of_giving_up(group, id, self.now);
        if harms.is_empty() {
            return Ok(());
        }
        self.consent.ask(&format!(
            "This gives up server {id} and its disk for good, without draining it.\n{}\nIt may have the only copy of \
             some acknowledged reports. If it can be brought back, do that instead.",
            harms.join("\n")
        ))
    }
}

/// Tells the router, the files beside the root key and the operator that a server has gone.
pub fn note_removal(paths: &Paths, id: ServerId, layout: &Layout) -> anyhow::Result<()> {
    let local = own_record_of_members(paths);
    let member = local
        .get(&id)
        .or(layout.members.get(&id))
        .ok_or(LayoutError::UnknownServer(id))?;
    tell_router(paths, |router| Ok(router.remove_server(&member.name)?));
    match Authority::open(paths.dir()) {
        Ok(mut authority) => {
            if !authority.plan().members()?.contains_key(&id)
                && let Err(error) = authority.servers().catch_up(layout)
            {
                eprintln!("warning: {error}");
            }
            authority.servers().retire(id)?;
        }
        Err(authority::Error::NoGroup(_) | authority::Error::Offline(_)) => {}
        Err(error) => return Err(error.into()),
    }
    let retired = paths
        .read_plan()
        .map(|it| Vec::from_iter(it.retired()))
        .unwrap_or_default();
    let left = layout
        .servers()
        .filter(|(other, _)| *other != id && !retired.contains(other));
    list_targets(paths, left.map(|(_, it)| it));
    println!("removed server {id} ({}); it can never rejoin", member.name);
    Ok(())
}

/// Every server that the files here know of, in service or not. There may be no such files.
fn own_record_of_members(paths: &Paths) -> BTreeMap<ServerId, Member> {
    let planned = paths.read_plan().ok().and_then(|it| it.members().ok());
    let founded = || Some(paths.read_founding_file().ok()?.layout.members);
    planned.or_else(founded).unwrap_or_default()
}

/// Writes Prometheus's targets, if the group has a folder on this machine. As with the router, failing is only a warning.
fn list_targets<'a>(paths: &Paths, servers: impl Iterator<Item = &'a Member>) {
    if paths.dir().is_dir()
        && let Err(error) = paths.write_prometheus_targets(servers)
    {
        eprintln!("warning: {error}");
    }
}

/// The group has changed whether or not its router can be told, so failing here is only a warning.
fn tell_router(paths: &Paths, change: impl FnOnce(&mut router::Client) -> anyhow::Result<()>) {
    let tell = |control| change(&mut router::Client::connect(control)?);
    if let Ok(Err(error)) = router_control(paths).map(tell) {
        eprintln!(
            "warning: the router was not told, but {} is up to date: {error}",
            paths.router_config().display()
        );
    }
}

fn several<T, const N: usize>(text: &str) -> anyhow::Result<[T; N]>
where
    T: std::str::FromStr<Err: std::error::Error + Send + Sync + 'static>,
{
    let values: Vec<T> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
    values
        .try_into()
        .map_err(|_| anyhow!("give {N} values, with commas between them"))
}
