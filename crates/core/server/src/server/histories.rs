//! Keeps a history that release 0.1.0 has ended, by a restore in place, apart from the one that goes on.
//!
//! The two give the same terms, indexes and generations to different entries, so Raft cannot tell their logs apart.
//! Servers of different histories therefore exchange nothing but directories, and only an empty server passes from one to another.

use std::time::Duration;

use directory::{Directory, DiskPast, LogId, Provenance, Restoration, ServerId};

use super::Server;
use crate::{
    Job, LogChange, Outbox, Saved, SavedDirectory,
    messages::{Header, Message},
    rpc::Frame,
    shard::state::State,
    time::Stamp,
};

/// A cold start may make a few eras, all within this span, and only the last is worth a place in the log.
const ONE_COLD_START_NS: u64 = 2_000_000_000;

/// Keeps the log's [`Provenance`] up to date.
pub(super) struct Past {
    provenance: Provenance,
    pub is_unsaved: bool,
    started_after: Option<u64>,
    /// The history of the latest checkpoint that it started with.
    checkpointed_in: u64,
    /// Since this process started. A copy may learn the time from a lost history, and be none the worse.
    has_taken_entries: bool,
    started_at: Duration,
    noted_era_at: Option<Duration>,
}

impl Past {
    pub fn new(saved: &Saved, now: Duration) -> Self {
        let (mut provenance, replicas) = (saved.provenance.clone(), &saved.replicas);
        // A log that has been damaged or lost may leave later checkpoints behind.
        let shards = replicas.iter().filter(|(log, _)| **log != LogId::Control);
        let ledgers = shards.filter_map(|(_, it)| Some(State::at(it.checkpoint.as_ref()?).ledger));
        let (era, checkpointed_in) =
            (ledgers.map(|it| (it.era.0, it.history)).max()).unwrap_or_default();
        if era > provenance.eras.iter().copied().max().unwrap_or(0) {
            provenance.note_era(era);
        }
        let started_after = (provenance.copied_after.filter(|_| saved.is_a_copy))
            .or(provenance.eras.last().copied());
        provenance.copied_after = started_after.filter(|_| saved.is_a_copy);
        Self {
            started_after,
            checkpointed_in,
            provenance,
            is_unsaved: false,
            has_taken_entries: false,
            started_at: now,
            noted_era_at: None,
        }
    }

    /// `changes` are about to be written.
    pub fn note(&mut self, changes: &[(LogId, LogChange)], stamp: Option<Stamp>, now: Duration) {
        let has_entries = |it: &_| matches!(it, LogChange::Write(it) if !it.entries.is_empty());
        self.has_taken_entries |= changes.iter().any(|(_, it)| has_entries(it));
        let last = self.provenance.eras.last().copied();
        if let Some(era) = stamp.map(|it| it.era.0)
            && self.has_taken_entries
            && last != Some(era)
        {
            if last != self.started_after
                && last.is_some_and(|it| it.abs_diff(era) < ONE_COLD_START_NS)
            {
                self.provenance.eras.pop();
            }
            self.provenance.note_era(era);
            self.noted_era_at = Some(now);
            self.is_unsaved = true;
        }
    }

    /// The disk is no longer a copy, if it was.
    pub fn claim(&mut self) {
        self.is_unsaved |= self.provenance.copied_after.take().is_some();
    }

    pub fn take_unsaved(&mut self) -> Option<Provenance> {
        std::mem::take(&mut self.is_unsaved).then(|| self.provenance.clone())
    }

    /// The server goes by `next` from now on.
    pub fn follow(&mut self, last: &Directory, next: &Directory) {
        let joined = next.restoration().map(|it| (it.key.rank(), it.history));
        if joined != self.provenance.joined && !(self.is_ahead_of(last) && self.is_ahead_of(next)) {
            self.provenance.joined = joined;
            self.is_unsaved = true;
        }
    }

    /// Whether the logs are of a later history than `directory`, as when the disk has lost its own.
    fn is_ahead_of(&self, directory: &Directory) -> bool {
        self.provenance.joined.is_some_and(|(rank, history)| {
            (directory.restoration()).is_none_or(|it| it.history != history && it.key.rank() < rank)
        })
    }

    fn has_joined(&self, restoration: &Restoration) -> bool {
        self.checkpointed_in == restoration.history
            || (self.provenance.joined).is_some_and(|(_, history)| history == restoration.history)
    }
}

impl Server {
    /// From a change of history until the end of that turn, every frame is.
    pub(super) fn is_of_another_history(&self, header: &Header) -> bool {
        header.history != self.followed.restoration().map(|it| it.history)
            || self.followed.history() != self.cx.directory().history()
            || self.past.is_ahead_of(&self.followed)
    }

    pub(super) fn exchange_only_directories(
        &mut self,
        from: ServerId,
        frame: Frame,
        out: &mut Outbox,
    ) {
        if self.cx.gossip.should_ask(&frame.header, self.cx.now) {
            self.rpc.send(from, Message::WantDirectory);
        }
        for message in frame.messages {
            if matches!(
                message,
                Message::WantDirectory | Message::WantPatch(_) | Message::Directory(..)
            ) {
                self.on_message(from, message, out);
            }
        }
    }

    /// Whether it has just heard of a restoration, and its logs may be of the lost history, or its own disk is of one that
    /// never served. It then does nothing more, and must be stopped. It saves no such news, so a restart changes nothing.
    pub fn has_missed_a_restoration(&self) -> bool {
        let directory = self.cx.directory();
        // An empty disk of a group that was restored from its archive begins with checkpoints.
        let has_run =
            || self.has_entries() && !(self.cx.disk.began_empty && self.followed.version == 0);
        directory.restoration().is_some_and(|it| {
            directory.signed.is_still_a_copy()
                || it.history != self.followed.history()
                    && !self.past.has_joined(&it)
                    && !self.past.is_ahead_of(directory)
                    && has_run()
        })
    }

    /// What has yet to be applied, or is being fetched, counts too, or it would arrive in the other history.
    pub(super) fn has_entries(&self) -> bool {
        !self.unlisted.is_empty()
            || (self.raft_groups.values()).any(|it| it.replica.has_entries() || it.is_fetching())
    }

    /// Copies that await a restoration may be spare machines, and so may the empty servers among them. What they are told
    /// meanwhile is of no history yet, so it stays off their disks, which could carry it to the running group.
    pub(super) fn save_directory(&mut self, out: &mut Outbox) {
        let cx = &self.cx;
        let may_be_spare =
            cx.disk.is_a_copy || cx.gossip.started_empty() && cx.directory().version > 0;
        let is_of_a_history = !may_be_spare || cx.stamp().is_some();
        if is_of_a_history && std::mem::take(&mut self.is_directory_unsaved) {
            out.jobs.push(Job::SaveDirectory(SavedDirectory {
                directory: self.followed.clone(),
                secrets: cx.gossip.wrapped_secrets(&self.disk_key),
            }));
        }
    }

    /// It tells `unsafe-recover` which disks are copies. The command line of release 0.3.0 expects the other fields.
    pub fn disk_past(&self) -> DiskPast {
        let ms_since = |at| self.cx.now.saturating_sub(at).as_millis() as u64;
        DiskPast {
            eras: self.past.provenance.eras.clone(),
            started_after: self.past.started_after,
            is_an_unproven_copy: self.has_unproven_copies(),
            uptime_ms: ms_since(self.past.started_at),
            in_last_era_ms: self.past.noted_era_at.map_or(0, ms_since),
            last_era_age_ms: (self.cx.stamp())
                .filter(|it| self.past.provenance.eras.last() == Some(&it.era.0))
                .map_or(0, |it| it.time().0.saturating_sub(it.era.0 / 1_000_000)),
        }
    }
}
