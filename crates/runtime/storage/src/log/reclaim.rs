//! Gives back the log's oldest files, without spending a full disk's last room on it.
//!
//! The engine first copies what lingers in those files. It may copy one replica's entries and yet keep every file for
//! another's, so its own reclaim can cost as much as all the live entries, and free nothing.
//! See `journal/bug-3100-a-full-server-rewrote-its-log.md`.

use std::collections::{BTreeMap, VecDeque};

use directory::{DiskLevel, LogId};
use host::thread;
use raft_engine::internals::LogQueue;
use replication::{Discard, Entry, Index};
use server::LogChange;

use super::Log;
use crate::{Failure, lock, shared::Shared};

/// The size of each entry that the log still needs. The engine knows them too, but does not say.
#[derive(Default)]
pub(super) struct LiveEntries(BTreeMap<LogId, VecDeque<(Index, u64)>>);

impl LiveEntries {
    pub fn on_written(&mut self, log: LogId, change: &LogChange) {
        let LogChange::Write(write) = change else {
            return drop(self.0.remove(&log));
        };
        let sizes = self.0.entry(log).or_default();
        match write.discard {
            Some(Discard::Through(last)) => {
                sizes.drain(..sizes.partition_point(|(index, _)| *index <= last));
            }
            Some(Discard::All) => sizes.clear(),
            None => {}
        }
        self.add(log, &write.entries);
    }

    /// They replace those from the first one's index on.
    pub fn add(&mut self, log: LogId, entries: &[Entry]) {
        let sizes = self.0.entry(log).or_default();
        if let Some(first) = entries.first() {
            sizes.truncate(sizes.partition_point(|(index, _)| *index < first.index));
        }
        sizes.extend(
            entries
                .iter()
                .map(|it| (it.index, server::logged_bytes(it))),
        );
    }

    fn bytes(&self) -> u64 {
        self.0.values().flatten().map(|(_, bytes)| bytes).sum()
    }
}

impl Log {
    pub(super) fn reclaim_within_room(&self, shared: &Shared) -> Result<(), Failure> {
        let file_bytes = shared.data_dir.tuning().log_file_bytes;
        // The copy may begin a file, which is allocated ahead.
        let copied = lock(&self.live).bytes() + file_bytes;
        let space = shared.data_dir.space().ok();
        if space.is_some_and(|it| it.after(copied).level() != DiskLevel::Full) {
            return self.reclaim();
        }
        // To empty every older file frees them all, so the disk lends the room only for a moment.
        let pays = self.engine.get_used_size() as u64 > 2 * copied
            && space.is_some_and(|it| it.can_catch_up(copied));
        self.reclaim_by(|| {
            match pays {
                true => self.empty_files_through(self.engine.file_span(LogQueue::Append).1 - 1),
                // No file is as old as that, so this only deletes those that nothing needs.
                false => (self.engine.purge_manager()).must_rewrite_append_queue(Some(0), None),
            }
            Ok(())
        })
    }

    /// Copies what is live in the files up to that one, and in all earlier copies, and gives those files back.
    /// The engine panics at any error.
    pub(super) fn empty_files_through(&self, file: u64) {
        let manager = self.engine.purge_manager();
        // In this order, each live entry is copied once.
        manager.must_rewrite_rewrite_queue();
        manager.must_rewrite_append_queue(Some(file), None);
    }

    pub(super) fn reclaim(&self) -> Result<(), Failure> {
        self.reclaim_by(|| self.engine.purge_expired_files().map(drop))
    }

    fn reclaim_by(
        &self,
        call: impl FnOnce() -> raft_engine::Result<()> + Send,
    ) -> Result<(), Failure> {
        let _reclaiming = lock(&self.reclaiming);
        self.files.delete_spares_passed_over();
        // The engine caches the last block that each thread read by its place alone, and simulated servers
        // share a thread. A simulation stands still during the reclaim, so the record must be free before it.
        self.record(|_| Ok(()))?;
        thread::with_fresh_locals(|| self.files.fuse.shield(call))
    }
}
