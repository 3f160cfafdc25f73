//! `drain` and `remove`: taking servers out of a running group.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{bail, ensure};
use api::Health;
use api::credentials::REVOKED_FILE;
use authority::{Authority, Paths};
use directory::{Layout, LayoutError, Member, Removal, ServerId};

use super::{
    draining::{self, Draining},
    list_targets, tell_router,
};
use crate::{
    consent::Consent,
    group::{Group, PROBE_TIMEOUT, Target, find_server},
    harm, text,
};

/// Time enough to get a request to a server, with no wait for its answer.
const FAREWELL: Duration = Duration::from_secs(1);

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
        let begun = (!self.cancel).then(|| Draining::begin(&mut group, &ids_of(&servers)));
        let begun = begun.transpose()?;
        for (id, Member { name, .. }) in servers {
            if let Some(draining) = &begun {
                draining.wait_for(&mut group, id)?;
                println!(
                    "server {id} ({name}) holds no replicas now; `wrenfield remove {id}` retires it"
                );
            } else {
                group.finish(|server| server.cancel_drain(id))?;
                println!(
                    "server {id} ({name}) is back in service, and the group will move replicas to it"
                );
            }
        }
        Ok(())
    }
}

fn ids_of(servers: &[(ServerId, Member)]) -> Vec<ServerId> {
    servers.iter().map(|(id, _)| *id).collect()
}

/// Take a server out of the group for good, and wait until its replicas are rebuilt elsewhere
///
/// One that still answers is drained first, so that no copy is lost. One that does not is taken to be
/// dead: that frees any shard that is waiting for it, and needs either a quorum or the root key. It asks first, unless the other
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
        let may_drain = !self.now && has_begun;
        let (living, dead): (Vec<_>, Vec<_>) = (servers.iter().cloned())
            .partition(|(id, member)| may_drain && can_hand_over(&group, *id, member));
        if may_drain && self.servers.site.is_some() {
            draining::check_room(&mut group, &ids_of(&servers))?;
        }
        self.ask_if_needed(&mut group, &ids_of(&dead))?;
        // These go first, while the answer holds. That needs no quorum, and the others' drains may be waiting for it.
        for (id, member) in &dead {
            self.remove(paths, &mut group, (*id, member), false)?;
        }
        let draining = Draining::begin(&mut group, &ids_of(&living))?;
        for (id, member) in &living {
            draining.wait_for(&mut group, *id)?;
            self.remove(paths, &mut group, (*id, member), true)?;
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
        is_drained: bool,
    ) -> anyhow::Result<()> {
        let mut by_root = None;
        if let Ok(authority) = Authority::open(paths.dir()) {
            let recovered_in = group.ask(api::Client::directory)?.signed.recovered_in();
            by_root = Some(authority.sign(Removal {
                server: id,
                recovered_in,
            }));
        }
        let remove = |server: &api::Client| match &by_root {
            Some(removal) => server.remove_by_root(removal),
            None => server.remove(id),
        };
        if is_drained {
            // First, since it takes no removal once its peers have stopped speaking to it. It takes note, but may never answer.
            remove(&group.at(id, member).with_timeout(FAREWELL)).ok();
        }
        // The removal holds from the first answer on. What is left after that is repair.
        let removal = group.ask(remove);
        if removal.is_err() {
            self.suggest_recover(id);
            if by_root.is_none() {
                eprintln!(
                    "while the control group has no leader, a removal needs the root key, which is not in this folder or lacks its passphrase"
                );
            }
        }
        let _repair = removal?;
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

    fn ask_if_needed(&self, group: &mut Group, ids: &[ServerId]) -> anyhow::Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let mut layout = group.latest_directory()?.layout;
        // A repeat changes nothing.
        let ids = Vec::from_iter(
            ids.iter()
                .copied()
                .filter(|id| !layout.removed.contains(id)),
        );
        for &id in &ids {
            // The server that is asked may have missed the first two removals, and take a third of five.
            layout
                .remove(id)
                .inspect_err(|_| self.suggest_recover(id))?;
        }
        let harms = harm::of_giving_up(group, &ids.iter().copied().collect(), self.now);
        if harms.is_empty() {
            return Ok(());
        }
        let (disks, them, they) = match ids.len() {
            1 => ("its disk", "it", "It"),
            _ => ("their disks", "them", "They"),
        };
        self.consent.ask(&format!(
            "This gives up {} and {disks} for good, without draining {them}.\n{}\n{they} may have the only copy of \
             some acknowledged reports. If you can bring {them} back, do that instead.",
            text::servers(&ids),
            harms.join("\n")
        ))
    }
}

/// Whether it is fit to be drained. Any other is taken to be dead.
fn can_hand_over(group: &Group, id: ServerId, member: &Member) -> bool {
    use Health::{CannotReply, CatchingUp, Draining, Healthy, SlowCpu, SlowDisk, SlowNetwork};
    matches!(
        group.at(id, member).with_timeout(PROBE_TIMEOUT).health(),
        Ok(Healthy | CatchingUp | Draining | SlowNetwork | SlowDisk | SlowCpu | CannotReply)
    )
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
        Err(error @ authority::Error::Locked(..)) => {
            eprintln!("warning: the plan here still lists server {id}: {error}")
        }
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
