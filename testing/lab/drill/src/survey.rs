//! Reads stopped servers' disks, for the judge to see that what was acknowledged is on 3 of them in 2 sites.
//!
//! By the end of a run stragglers have caught up, which would hide an ack given too early. So when an
//! event has nearly every server stopped at once, their disks are copied as they lie, and those are read too.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::PathBuf,
    sync::{Mutex, OnceLock},
    thread,
    time::{Duration, Instant},
};

use check::record::{Note, Time};
use directory::SPARE_REPLICAS;
use rayon::prelude::*;
use storage::ArchiveListing;
use workload::{Action, Disk, ServerName, StopHow, Timeline};

use crate::{
    Locked,
    group::{Group, Machine},
    logbook::Logbook,
    needs::Needs,
    redundancy,
};

/// Three disks that were not read could hold all the copies that the promise asks for.
const MAX_UNREAD: usize = 2;

/// Each costs a copy of every disk.
const MAX_SURVEYS: usize = 8;

const COMPACTION_TIMEOUT: Duration = Duration::from_secs(600);
const COMPACTION_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const COMPACTION_POLL: Duration = Duration::from_millis(100);

pub struct Surveys {
    /// For each run whose disks are worth a look, the time just before its first server stopped, and
    /// what the archive held once its last had.
    runs: BTreeMap<usize, (OnceLock<Time>, Mutex<ArchiveListing>)>,
    loses_disks: bool,
}

/// How much history a disk holds.
#[derive(Clone, Copy, Default)]
pub struct History {
    pub bytes: u64,
    pub reports: u64,
    pub stored_bytes: u64,
}

impl Surveys {
    pub fn plan(timeline: &Timeline, needs: &Needs) -> Self {
        // Once a disk has been lost, fewer than three copies may be nobody's fault.
        let loses_disks = |&run: &usize| match timeline.event_of(run).action {
            Action::Stop { disk, .. } => {
                disk != Disk::Kept || timeline.event_of(run).lasts.is_none()
            }
            ref other => *other == Action::Remove,
        };
        let first_loss = (0..timeline.runs.len())
            .find(loses_disks)
            .map(|run| timeline.runs[run].at);
        let is_worth_it = |&run: &usize| {
            matches!(
                timeline.event_of(run).action,
                Action::Stop {
                    how: StopHow::Kill | StopHow::Power,
                    ..
                }
            ) && timeline.runs[run].servers.len() + MAX_UNREAD >= needs.servers.len()
                && are_stopped_together(timeline, run)
                && first_loss.is_none_or(|loss| timeline.last_change(run) <= loss)
        };
        let runs = (0..timeline.runs.len())
            .filter(is_worth_it)
            .take(MAX_SURVEYS);
        Self {
            runs: runs.map(|run| (run, Default::default())).collect(),
            loses_disks: first_loss.is_some(),
        }
    }

    pub fn before_stop(&self, run: usize) {
        self.runs
            .get(&run)
            .map(|(began, _)| began.get_or_init(Time::now));
    }

    pub fn after_stop(
        &self,
        run: usize,
        machine: &mut Machine,
        group: &Group,
    ) -> anyhow::Result<()> {
        let Some((_, archive)) = self.runs.get(&run) else {
            return Ok(());
        };
        let mut archive = archive.locked();
        *archive = list_archive(group)?;
        drop(archive);
        machine.copy_disk(&label(run))
    }

    /// Kills every server, and reads their disks and the copies. If disks were lost and the group has not
    /// been seen to be repaired, history need only be readable.
    pub fn finish(
        &self,
        group: &Group,
        is_repaired: bool,
        logbook: &Logbook,
    ) -> anyhow::Result<BTreeMap<ServerName, History>> {
        let at = Time::now();
        group
            .servers
            .par_iter()
            .try_for_each(|(_, server)| server.machine.locked().kill())?;
        group.watch(logbook)?;

        let disks = |of: &dyn Fn(&Machine) -> PathBuf| {
            BTreeMap::from_iter(
                group
                    .servers
                    .iter()
                    .map(|(&name, server)| (name, of(&server.machine.locked()))),
            )
        };
        for (survey, (&run, (began, archive))) in (1..).zip(&self.runs) {
            if let Some(&began) = began.get() {
                read(
                    survey,
                    began,
                    disks(&|machine| machine.disk.copy_dir(&label(run))),
                    &archive.locked(),
                    SPARE_REPLICAS,
                    logbook,
                );
            }
        }
        let mut last = disks(&|machine| machine.disk.data_dir());
        last.retain(|_, data_dir| data_dir.exists());
        let spare = if self.loses_disks && !is_repaired {
            0
        } else {
            SPARE_REPLICAS
        };
        Ok(read(0, at, last, &list_archive(group)?, spare, logbook))
    }
}

/// Whether the run's last server stops before its first is back. Otherwise the group goes on between the copies, and
/// pieces that no moment had side by side would be judged as one history.
fn are_stopped_together(timeline: &Timeline, run: usize) -> bool {
    let (event, servers) = (timeline.event_of(run), timeline.runs[run].servers.len());
    let last_stop = event.stagger(servers.saturating_sub(1), servers.max(1));
    event.lasts.is_none_or(|lasts| last_stop <= lasts)
}

/// Puts every report in its long-term form, so that all that it costs can be measured. Returns whether
/// that finished, which it does only once history needs no repair.
pub fn compact_history(group: &Group) -> bool {
    let (servers, id, began) = (group.running(), rand::random(), Instant::now());
    // With a server down it cannot finish, so it is given up once no disk has changed for a while.
    let (mut disks, mut changed_at) = (Vec::new(), began);
    for server in servers.iter().cycle() {
        if server
            .api
            .compact(id)
            .is_ok_and(|progress| progress.is_done())
        {
            eprintln!("history was compacted in {:.0?}", began.elapsed());
            return true;
        }
        let counters = servers
            .par_iter()
            .filter_map(|server| server.api.counters().ok());
        let now: Vec<_> = counters
            .flat_map_iter(|counters| counters.storage.replicas)
            .collect();
        if now.iter().any(|replica| replica.tasks > 0) || mem::replace(&mut disks, now) != disks {
            changed_at = Instant::now();
        } else if changed_at.elapsed() > COMPACTION_STALL_TIMEOUT {
            break;
        }
        if began.elapsed() > COMPACTION_TIMEOUT {
            break;
        }
        thread::sleep(COMPACTION_POLL);
    }
    eprintln!(
        "not every shard finished compacting, so bytes written and stored may be understated"
    );
    false
}

fn list_archive(group: &Group) -> anyhow::Result<ArchiveListing> {
    Ok(group
        .store
        .as_ref()
        .map(|store| ArchiveListing::of(&store.objects()))
        .transpose()?
        .unwrap_or_default())
}

fn label(run: usize) -> String {
    format!("survey-{run}")
}

/// A disk that is missing was not copied. One that cannot be read counts as holding nothing. So does
/// every disk of a shard whose history could not lose `spare` more, less those that were not copied.
/// What is in the archive need be on no disk.
fn read(
    survey: u32,
    at: Time,
    disks: BTreeMap<ServerName, PathBuf>,
    archive: &ArchiveListing,
    spare: usize,
    logbook: &Logbook,
) -> BTreeMap<ServerName, History> {
    let (present, missing): (BTreeMap<_, _>, BTreeMap<_, _>) =
        disks.into_iter().partition(|(_, dir)| dir.exists());
    let spare = spare.saturating_sub(missing.len());
    logbook.note(Note::Survey {
        survey,
        at,
        unread: missing.into_keys().collect(),
    });
    let archived = archive.inspect(&Vec::from_iter(present.values().cloned()));
    let archived = archived
        .inspect_err(|error| eprintln!("the archive: {error}"))
        .unwrap_or_default();
    if survey == 0 {
        let storage::ArchiveInspection {
            reports,
            bytes,
            bytes_nowhere_else,
            ..
        } = archived;
        logbook.note(Note::Archive {
            reports,
            bytes,
            bytes_nowhere_else,
        });
    }
    let inspect = |(server, dir): (ServerName, PathBuf)| {
        let found = storage::inspect_after(&dir, &archived.positions)
            .inspect_err(|error| eprintln!("server {server}'s disk: {error}"));
        Some((server, found.ok()?))
    };
    let found: BTreeMap<_, _> = present.into_par_iter().filter_map(inspect).collect();

    let mut shards = BTreeMap::<_, redundancy::Disks>::new();
    for (server, disk) in &found {
        disk.shards
            .iter()
            .for_each(|(shard, held)| _ = shards.entry(*shard).or_default().insert(*server, held));
    }
    let weak = BTreeSet::from_iter(shards.into_iter().filter_map(|(shard, disks)| {
        let (flush, lost) = redundancy::weakness(
            &disks,
            archived.pieces.get(&shard).map_or(&[], Vec::as_slice),
            spare,
        )?;
        let lost = Vec::from_iter(lost.iter().map(ServerName::to_string)).join(", ");
        eprintln!("flush {flush} of shard {shard} would not survive the loss of [{lost}]");
        Some(shard.prefix())
    }));
    let orphaned = redundancy::without_their_past(&found, &archived.positions, spare);
    if let Some(session) = orphaned.first() {
        let count = orphaned.len();
        eprintln!(
            "too few disks have what {count} sessions saved before a split, such as {session}"
        );
    }
    let record = |(server, mut disk): (ServerName, storage::Inspection)| {
        disk.sessions.retain(|(session, _)| {
            !weak.contains(&session.prefix()) && !orphaned.contains(session)
        });
        logbook.disk(survey, server, disk.sessions);
        (
            server,
            History {
                bytes: disk.history_bytes,
                reports: disk.history_reports,
                stored_bytes: disk.stored_bytes,
            },
        )
    };
    found.into_par_iter().map(record).collect()
}

#[cfg(test)]
mod tests {
    use workload::Workload;

    use super::*;

    #[test]
    fn disks_are_judged_together_only_if_their_servers_were_stopped_together() {
        let surveys = |over_s: u32| {
            let workload = Workload::parse(&format!(
                r#"name = "reboots"
                seed = 1
                duration_s = 110
                cluster = {{ sites = 5, servers_per_site = 2 }}
                group = [{{ name = "vans", count = 10, period_s = 2 }}]
                event = [{{ at_s = 10, do = "stop", servers = "all", how = "kill", for_s = 7, over_s = {over_s} }}]"#
            ))
            .unwrap();
            let timeline = workload.timeline();
            let needs = Needs::of(&workload, &timeline).unwrap();
            Surveys::plan(&timeline, &needs).runs.len()
        };
        assert_eq!([0, 7, 9, 80].map(surveys), [1, 1, 0, 0]);
    }
}
