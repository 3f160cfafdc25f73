//! When a leader puts a new [backup](crate::Backup) of its shard in the archive.
//!
//! Only deletions from the store and [confirmations](super::confirmation) wait for one. While the store fails, the
//! last backup grows older.
//!
//! While the archive is paused, somebody may be copying the store. So a leader makes only its first backup, and one
//! after each change that a restore must not lose, such as a revocation, a setting, or an upload that ended just before
//! the pause.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use directory::{Archive, Directory, Manifest};
use keys::{GroupTime, SeriesRank, WallTime};
use replication::Replica;
use wire::ShardId;

use super::state::{Memtable, Stage, State};
use crate::{Backup, Checkpoint, GroupRecord, Job, Rank, context::Context};

/// Routine backups are as far apart as the archive's age, within these.
const MIN_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// A new leader has more urgent work, and so may many others on its server.
const FIRST_AFTER: Duration = Duration::from_secs(2);
/// After each backup comes a rest of nine times what it took, within these. So a fleet's registration, which asks
/// for one backup after another, costs little. An erasure, a tail, or an operator who waits for a confirmation, cuts that to
/// once what it took.
const MIN_REST: Duration = Duration::from_millis(500);
const MAX_REST: Duration = Duration::from_secs(10);
/// A backup may have gone to another store that has the group's mark, or been deleted. So the leader looks for it once it is
/// this old, and each time that its age has doubled.
const FIRST_LOOK: Duration = Duration::from_secs(60);
/// The disk drops a job while it has another for the same shard, as it may from an earlier term.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(300);

/// None of it outlives the leader's term, so each leader begins with a backup.
pub(super) struct Backups {
    /// What the store is known to have.
    last: Option<Taken>,
    under_way: Option<Taken>,
    /// Of the last that was begun. One that failed may yet arrive.
    last_tried: Option<Rank>,
    /// How many [`BackUp`](super::state::Command::BackUp) commands have been applied.
    requests: u64,
    not_before: Duration,
    not_before_if_awaited: Duration,
    /// A restore can use the latest [tails](super::tails) only with a backup that is later than this.
    pub must_follow: Option<GroupTime>,
    /// Why the last attempt failed.
    pub obstacle: Option<String>,
}

/// What a backup covers.
struct Taken {
    rank: Rank,
    began: Duration,
    look_at: Duration,
    date: WallTime,
    cure: SeriesRank,
    requests: u64,
    stage: Stage,
    expired_until: GroupTime,
    manifest: Arc<Manifest>,
    directory: Arc<Directory>,
}

impl Taken {
    /// Whether it has all that a restore must not lose, apart from what is in the manifest. A pause makes no difference.
    fn has_every_change(
        &mut self,
        requests: u64,
        state: &State,
        directory: &Arc<Directory>,
    ) -> bool {
        if !Arc::ptr_eq(&self.directory, directory) {
            if !is_restored_alike(&self.directory, directory) {
                return false;
            }
            self.directory = directory.clone();
        }
        // All are listed, so that a new one cannot be missed.
        let State {
            stage,
            ledger,
            timeline,
            // The callers compare it.
            manifest: _,
            // These ask for a backup when they need one, or go with reports, which tails and routine backups see to.
            mail: _,
            alarms: _,
            unknown: _,
            calendar: _,
            time: _,
            reports: _,
            inherited_until: _,
            term_ends: _,
        } = state;
        (self.requests, self.stage) == (requests, *stage)
            && self.rank.series == ledger.series_rank()
            && self.expired_until == timeline.starts
    }
}

impl Backups {
    pub fn new(now: Duration) -> Self {
        Self {
            last: None,
            under_way: None,
            last_tried: None,
            requests: 0,
            not_before: now + FIRST_AFTER,
            not_before_if_awaited: now + FIRST_AFTER,
            must_follow: None,
            obstacle: None,
        }
    }

    pub fn on_requested(&mut self) {
        self.requests += 1;
    }

    pub fn on_awaited(&mut self) {
        self.not_before = self.not_before.min(self.not_before_if_awaited);
    }

    /// The date of the latest backup that this leader has made.
    pub fn date(&self) -> Option<WallTime> {
        self.last.as_ref().map(|it| it.date)
    }

    /// The position of its last entry.
    pub fn time(&self) -> Option<GroupTime> {
        self.last.as_ref().map(|it| it.rank.time)
    }

    /// The last cure that the key of that backup knows of.
    pub fn cure(&self) -> Option<SeriesRank> {
        self.last.as_ref().map(|it| it.cure)
    }

    /// How many requests the present store's backup covers, if it shows the shard at this stage, and the directory in it.
    pub fn requests_stored(&self, stage: Stage, cx: &Context) -> Option<(u64, &Directory)> {
        let last = self.last.as_ref()?;
        (last.stage == stage && last.directory.store_of(cx.me) == cx.directory().store_of(cx.me))
            .then_some((last.requests, &last.directory))
    }

    /// Whether the store has all that has been applied, apart from reports.
    pub fn is_current(&mut self, state: &State, directory: &Arc<Directory>) -> bool {
        let Some(last) = &mut self.last else {
            return false;
        };
        // These are long, so each is compared only once for each change.
        if !Arc::ptr_eq(&last.manifest, &state.manifest) {
            let (old, new) = (&last.manifest, &state.manifest);
            let marks = |it: &Manifest| {
                (
                    it.first_local(),
                    it.erasures.count(),
                    it.erasures.rewritten(),
                )
            };
            if marks(old) != marks(new) || !old.archived().iter().eq(new.archived().iter()) {
                return false;
            }
            last.manifest = state.manifest.clone();
        }
        last.has_every_change(self.requests, state, directory)
    }

    /// Call only while the leader may propose.
    pub fn tick(
        &mut self,
        shard: ShardId,
        (state, memtable): (&State, &Memtable),
        replica: &Replica,
        cx: &Context,
    ) -> Option<Job> {
        let directory = cx.directory();
        let Some(archive) = archive_for(cx) else {
            self.obstacle = None;
            return None;
        };
        self.under_way
            .take_if(|it| cx.now >= it.began + ANSWER_TIMEOUT);
        // Until a backup has an erasure, a restore would undo it. Likewise, it could not use the latest tails.
        let erasures = state.manifest.erasures.count();
        if (self.last.as_ref()).is_some_and(|it| it.manifest.erasures.count() != erasures)
            || self.must_follow.is_some()
        {
            self.on_awaited();
        }
        if self.under_way.is_some() || cx.now < self.not_before || state.stage == Stage::Importing {
            return None;
        }
        let interval = archive.after().clamp(MIN_INTERVAL, MAX_INTERVAL);
        let is_recent = |last: &Taken| cx.now < last.began + interval;
        let will_do = match archive.paused {
            true => self.last.as_mut().is_some_and(|it| {
                it.manifest.erasures.count() == erasures
                    && it.manifest.first_local() == state.manifest.first_local()
                    && it.manifest.archived_bytes() >= state.manifest.archived_bytes()
                    && it.has_every_change(self.requests, state, directory)
            }),
            false => {
                self.last.as_ref().is_some_and(is_recent)
                    && self.must_follow.is_none_or(|it| state.time <= it)
                    && self.is_current(state, directory)
            }
        };
        if will_do {
            self.obstacle = None;
            let last = self.last.as_mut().filter(|it| cx.now >= it.look_at)?;
            last.look_at = cx.now + (cx.now - last.began).min(MAX_INTERVAL);
            return Some(Job::LookForBackup {
                shard,
                rank: last.rank,
            });
        }
        let rank = Rank {
            series: state.ledger.series_rank(),
            position: replica.position(),
            time: state.time,
        };
        let secret = cx.gossip.secret_of(directory.latest_key());
        let Some(secret) = secret.filter(|it| it.handshake_key().id().rank() >= rank.series) else {
            self.obstacle = Some("its leader has yet to get the key that tags its backups".into());
            return None;
        };
        // A backup is never written over. The next probe brings a new rank.
        if self.last_tried.replace(rank) == Some(rank) {
            return None;
        }
        let taken = self.under_way.insert(Taken {
            rank,
            began: cx.now,
            look_at: cx.now + FIRST_LOOK,
            date: state.calendar.date_of(state.time),
            cure: secret.handshake.store_certificate().terms.cure,
            requests: self.requests,
            stage: state.stage,
            expired_until: state.timeline.starts,
            manifest: state.manifest.clone(),
            directory: directory.clone(),
        });
        let checkpoint = memtable.as_if_flushed(Checkpoint {
            at: replica.checkpoint(),
            flushes: state.manifest.flushes(),
            state: Bytes::new(),
            sessions: Default::default(),
        });
        let backup = Box::new(Backup {
            shard,
            rank: taken.rank,
            date: taken.date,
            group: GroupRecord::of(directory),
            checkpoint: checkpoint.with_state(state.clone()),
            tag: None,
        });
        let epoch = archive.epoch;
        Some(Job::BackUp { epoch, backup })
    }

    pub fn on_missing(&mut self, rank: Rank) {
        self.last.take_if(|it| it.rank == rank);
    }

    pub fn on_done(&mut self, rank: Rank, outcome: Result<(), String>, now: Duration) {
        let Some(taken) = self.under_way.take_if(|it| it.rank == rank) else {
            return;
        };
        let rest_until = |times| now + ((now - taken.began) * times).clamp(MIN_REST, MAX_REST);
        (self.not_before, self.not_before_if_awaited) = (rest_until(9), rest_until(1));
        self.obstacle = outcome.err();
        if self.obstacle.is_none() {
            self.last = Some(taken);
        }
    }
}

/// The settings under which this server may write to its store, if only a backup.
pub(super) fn archive_for(cx: &Context) -> Option<&Archive> {
    let directory = cx.directory();
    let (archive, region) = (
        directory.archive.as_ref()?,
        directory.layout.region_of_server(cx.me)?,
    );
    let is_ours = archive.url_in(region).is_some() && !archive.unconfirmed.contains(region);
    is_ours.then_some(archive)
}

/// Whether a restore would take the same from both. It places the shards afresh.
fn is_restored_alike(old: &Directory, new: &Directory) -> bool {
    // All are listed, so that a new one cannot be missed.
    let Directory {
        layout,
        signed,
        retention,
        quota,
        autosplit,
        blocked_names,
        redundancy,
        archive,
        leftover_record,
        clock_steps,
        // Only for the group's version.
        finalisation: _,
        // These never change, or a restored group has its own.
        format: _,
        group: _,
        root: _,
        successor: _,
        flush_bytes: _,
        version: _,
        schedule: _,
        seeds: _,
        pass_key: _,
    } = new;
    // To pause is no reason for a backup, which would land while the store is being copied.
    let is_only_paused = |(old, new): (&Archive, &Archive)| {
        new.paused && (&old.url, &old.regions, old.after_s) == (&new.url, &new.regions, new.after_s)
    };
    (*archive == old.archive
        || old
            .archive
            .as_ref()
            .zip(archive.as_ref())
            .is_some_and(is_only_paused))
        && (signed, blocked_names, clock_steps)
            == (&old.signed, &old.blocked_names, &old.clock_steps)
        && retention.map(|it| it.age_s) == old.retention.map(|it| it.age_s)
        && (*quota, *autosplit, redundancy.scheme)
            == (old.quota, old.autosplit, old.redundancy.scheme)
        && layout.members.keys().eq(old.layout.members.keys())
        && (&layout.sites, layout.spread) == (&old.layout.sites, old.layout.spread)
        && layout.removed == old.layout.removed
        && (new.group_version(), new.has_earlier_stores())
            == (old.group_version(), old.has_earlier_stores())
        && leftover_record.left_stores == old.leftover_record.left_stores
}
