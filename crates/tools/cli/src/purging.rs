//! What `purge` and `erase --now` do. Each succeeds only once every place that may have had the reports is known to be rid of them.
//!
//! | Place | Who says so |
//! |---|---|
//! | A holder, or the store | The shard's purge |
//! | Any other member | That server, once it has wiped its log |
//! | A [`Leftover`] | The operator, with `declare-wiped` |

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use anyhow::ensure;
use api::{Client, GroupStatus, Progress, PublicDirectory, WipedLog};
use directory::{Leftover, LogId, Placement, ServerId};
use wire::SessionId;

use crate::{earlier_versions::delete_those_awaited, group::Group, vehicle_list::at_once};

/// The store may have folders that no note leads to, such as an operator's own copy.
pub const GONE: &str =
    "their bytes are gone from the group's servers, and from its folder in the archive";
const LOOK_EVERY: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A server deletes nothing for 10 s after it starts, and may list its folders only every 30 s.
const WIPE_TIMEOUT: Duration = Duration::from_secs(45);

/// Says what holds it up in the archive, since that may be for the operator to mend.
pub fn purge(
    group: &mut Group,
    call: impl Fn(&Client) -> Result<Progress, api::Error>,
) -> anyhow::Result<()> {
    let (mut said, mut looked_at) = (BTreeSet::new(), Instant::now());
    let members = group.clone();
    group.finish(|server| {
        let progress = call(server)?;
        if !progress.is_done() && looked_at.elapsed() > LOOK_EVERY {
            looked_at = Instant::now();
            let status = server.status()?;
            let logs = status
                .logs
                .iter()
                .filter_map(|(log, seen)| Some((*log, seen.as_ref()?)));
            for (log, seen) in logs.filter(|(log, _)| progress.waiting_for.contains(log)) {
                let obstacle = seen.archive.obstacle.clone();
                let obstacle = obstacle
                    .or_else(|| see_to_earlier_versions(&members, &status, log, seen.seen_by));
                if let Some(why) = obstacle.filter(|why| said.insert(why.clone())) {
                    eprintln!("{log} is held up: {why}");
                }
            }
        }
        Ok(progress)
    })
}

/// Returns why that failed, if it did.
fn see_to_earlier_versions(
    group: &Group,
    status: &GroupStatus,
    log: LogId,
    leader: ServerId,
) -> Option<String> {
    let LogId::Shard(shard) = log else {
        return None;
    };
    let url = status
        .archive
        .as_ref()?
        .url_in(status.layout.region_of_server(leader)?)?;
    let server = group.at(leader, status.layout.members.get(&leader)?);
    let deleted = delete_those_awaited(&server, shard, url);
    deleted.err().map(|why| why.to_string())
}

/// [Destroys](destroy) the erased reports of all of them.
pub fn destroy_all(group: &mut Group, sessions: &[SessionId], again: &str) -> anyhow::Result<()> {
    let layout = group.latest_directory()?.layout;
    let by_shard = sessions.iter().map(|it| (layout.shard_of(*it), *it));
    let one_a_shard = Vec::from_iter(BTreeMap::from_iter(by_shard).into_values());
    let purge_for = |group: &mut Group, it: &SessionId| purge(group, |server| server.purge(*it));
    // One purge serves a whole shard. But the rest may have reports in other ancestors of it, so they are asked too.
    if sessions.len() > 1 {
        at_once(group, &one_a_shard, purge_for)?;
        at_once(group, sessions, purge_for)?;
    }
    (one_a_shard.into_iter()).try_for_each(|it| destroy(group, it, again))
}

/// Purges the session's shards, and fails with the next step for each other place that may still have its erased reports.
/// `again` says how to come back here without erasing more.
pub fn destroy(group: &mut Group, session: SessionId, again: &str) -> anyhow::Result<()> {
    purge(group, |server| server.purge(session))?;
    let deadline = Instant::now() + WIPE_TIMEOUT;
    let (reach, answers) = loop {
        let reach = Reach::of(group, session)?;
        let members = reach.directory.layout.servers();
        let asked = members.filter(|(id, _)| reach.may_have_left(*id) || reach.began_on(*id));
        let asked = asked.map(|(id, it)| (id, it.clone())).collect();
        let mut answers = group.at_each(&asked, Client::wipe_log);
        answers.retain(|id, answer| !answer.as_ref().is_ok_and(|it| reach.is_clean(*id, it)));
        let may_pass = answers.values().flatten().any(|it| it.undeleted.is_none());
        if !may_pass || Instant::now() >= deadline {
            // A shard may have gone back to a former holder. Its leader has heard of that by now, and waits for that disk.
            purge(group, |server| server.purge(session))?;
            if Reach::of(group, session)?.placements() == reach.placements() {
                break (reach, answers);
            }
        }
        thread::sleep(ASK_EVERY);
    };
    let leftovers = reach.leftovers(group)?;
    let members = answers.iter().map(|(id, it)| about_member(*id, it));
    let places = Vec::from_iter(members.chain(leftovers.iter().map(|it| reach.about(it))));
    ensure!(
        places.is_empty(),
        "the reports are erased and their shards are purged, but their bytes may still be in these places. See to each, \
         and {again}.\n  {}",
        places.join("\n  ")
    );
    Ok(())
}

/// Where one session's reports can have been.
struct Reach {
    directory: PublicDirectory,
    session: SessionId,
}

impl Reach {
    fn of(group: &mut Group, session: SessionId) -> anyhow::Result<Self> {
        let mut directory = group.latest_directory()?;
        if directory.has_earlier_disks {
            directory.leftovers.insert(Leftover::EarlierDisks(()));
        }
        Ok(Self { directory, session })
    }

    /// Of its shard, and of those that this has split from. There are none if a restore has lost its site.
    fn placements(&self) -> BTreeMap<LogId, &Placement> {
        let layout = &self.directory.layout;
        let latest = layout.shard_of(self.session).into_iter();
        let logs = latest.flat_map(|it| layout.ancestry(it)).map(LogId::Shard);
        logs.filter_map(|log| Some((log, layout.placement(log)?)))
            .collect()
    }

    /// Nothing records where a shard has been. So once one has moved, it may have been on any server of its region.
    fn may_have_left(&self, server: ServerId) -> bool {
        let layout = &self.directory.layout;
        let region = layout.region_of_server(server);
        let has_moved = |it: &Placement| {
            it.revision > 0 && region.is_none_or(|region| region == layout.region_of(it.home))
        };
        // The servers of the group that this was restored from count as removed, and were never members.
        !layout.members.contains_key(&server)
            || self.directory.has_lost_a_history()
            || self.placements().into_values().any(has_moved)
    }

    /// A group that is founded by a restore numbers its servers after the former group's.
    fn is_restored(&self) -> bool {
        !self.directory.layout.members.contains_key(&ServerId(1))
    }

    /// Whether a restore gave that server a first checkpoint with the session's mail.
    fn began_on(&self, server: ServerId) -> bool {
        let mut placements = self.placements().into_values();
        self.is_restored() && placements.any(|it| it.initial_voters.contains(&server))
    }

    fn is_clean(&self, server: ServerId, disk: &WipedLog) -> bool {
        let placements = self.placements();
        let is_unpurged = |log: &LogId| match placements.get(log) {
            Some(placement) => !placement.holders.contains(&server),
            None => {
                matches!(log, LogId::Shard(it) if it.prefix() == self.session.prefix())
                    && self.directory.layout.placement(*log).is_none()
            }
        };
        disk.is_wiped
            && disk.undeleted.is_none()
            && disk.directory_version >= self.directory.version
            && !disk.on_disk.iter().any(is_unpurged)
    }

    fn leftovers(&self, group: &mut Group) -> anyhow::Result<BTreeSet<Leftover>> {
        let (placements, status) = (self.placements(), group.ask(Client::status)?);
        let never_had_a_store = |log: &LogId| {
            let mut seen = status
                .logs
                .iter()
                .filter(|it| it.0 == *log)
                .flat_map(|it| &it.1);
            seen.any(|it| it.is_leading() && it.archive.epoch == 0)
        };
        let may_have_reports = |leftover: &Leftover| match leftover {
            Leftover::Server(id) => {
                self.may_have_left(*id) || placements.values().any(|it| it.holders.contains(id))
            }
            Leftover::EarlierDisks(()) => true,
            Leftover::Store(_) | Leftover::EarlierStores => {
                self.directory.has_lost_a_history() || !placements.keys().all(never_had_a_store)
            }
        };
        // The control group may have yet to record that.
        let has_changed_disks = status.servers.iter().filter(|(id, it)| {
            it.disk_id != 0
                && self
                    .directory
                    .disks
                    .get(id)
                    .is_some_and(|last| *last != it.disk_id)
        });
        let unrecorded = has_changed_disks.map(|(id, _)| Leftover::Server(*id));
        let all = self.directory.leftovers.iter().cloned().chain(unrecorded);
        Ok(all.filter(may_have_reports).collect())
    }

    fn about(&self, leftover: &Leftover) -> String {
        let or_former = match self.is_restored() {
            false => "",
            true => ", and the folder of any group that this one was restored from",
        };
        let delete = format!(
            "If it is the present store, even by another URL, delete nothing. Otherwise delete group-{:016x}/shard-*/ \
             there, and the tails/ and backups/ beside them{or_former}, with any earlier versions",
            self.directory.group
        );
        let (step, which) = match leftover {
            Leftover::Server(id) if !self.directory.layout.members.contains_key(id) => (
                "Check its disk with `wrenfield inspect --left-behind`, and wipe it",
                id.to_string(),
            ),
            Leftover::Server(id) if !self.directory.layout.removed.contains(id) => (
                "It has changed data directories, as when a disk is replaced or fails to mount. Wipe any that it does not use now",
                id.to_string(),
            ),
            Leftover::Server(id) => ("Wipe its disk", id.to_string()),
            Leftover::Store(url) => (&*delete, format!("--store '{}'", url.escape_debug())),
            Leftover::EarlierStores => (&*delete, "--earlier-stores".into()),
            Leftover::EarlierDisks(()) => (
                "Nothing recorded those. If a disk was ever replaced or failed to mount, wipe the data directory that is not used now",
                "--earlier-disks".into(),
            ),
        };
        let leftover = leftover.describe(self.directory.layout.servers().map(|it| it.0));
        format!("{leftover}. {step}. Then run `wrenfield declare-wiped {which}`")
    }
}

fn about_member(id: ServerId, answer: &Result<WipedLog, api::Error>) -> String {
    let step = match answer {
        Ok(WipedLog { undeleted: Some(folder), .. }) => format!(
            "it may not delete {}, which has commands' results from before the restore. Delete that",
            folder.escape_debug()
        ),
        Ok(_) => "it has yet to wipe what has left it, or keeps a log that has forked. Give it time, or what `wrenfield status` says it needs".into(),
        Err(api::Error::Unreachable { .. }) => "no answer. Start it".into(),
        Err(api::Error::Rejected { status: 404, .. }) => "its release cannot be asked to wipe its log. Upgrade it".into(),
        Err(error) => format!("{error}. Mend that"),
    };
    format!("server {id}: {step}, or if it is gone for good, run `wrenfield remove {id}`")
}
