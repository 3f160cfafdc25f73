//! `add`: a new server, and the first shard of a new site.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use api::PublicDirectory;
use authority::{Authority, Bgp, Paths, Plan, Provisioner, ServerPlan};
use daemon::Listen;
use directory::{Addresses, Layout, LayoutError, REPLICAS, Region, ServerId, Site};
use orders::Folder;

use super::{list_targets, tell_router};
use crate::{
    group::{Group, Target, find_server},
    local::{self, Pids},
    new_sites, text,
};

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
            super::take_removals(&mut authority, &group, |_| true)?;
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
                let new = server.addresses();
                super::take_removals(&mut authority, &group, |it| {
                    it.addresses.api == new.api || it.addresses.peers == new.peers
                })?;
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
        if !directory.layout.sites.contains_key(&member.site) {
            let mut listed = authority.plan().listed_addresses();
            listed.retain(|(_, sites)| sites.contains(&member.site));
            for (address, _) in listed {
                println!(
                    "its site also answers at {address}; `status` counts that after `wrenfield addresses publish`"
                );
            }
        }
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

fn several<T, const N: usize>(text: &str) -> anyhow::Result<[T; N]>
where
    T: std::str::FromStr<Err: std::error::Error + Send + Sync + 'static>,
{
    let values: Vec<T> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
    values
        .try_into()
        .map_err(|_| anyhow!("give {N} values, with commas between them"))
}
