//! Leaves no dead entry anywhere in the log's files.
//!
//! The engine keeps dead entries in four places: the file that it is writing, older ones that it has yet to reclaim,
//! its `rewrite` files, and the spare files that it will reuse. A quiet server could have them for years.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use directory::LogId;
use host::thread;
use raft_engine::{Command, LogBatch, internals::LogQueue};
use replication::Index;

use super::{Log, PADDING_GROUP, group_of};
use crate::{Failure, list, lock, shared::Shared};

/// A usual file is filled 256 KiB at a time, so that no report waits long behind the padding.
const PADDING_STEPS: u64 = 64;
const MIN_PADDING_BYTES: u64 = 2 << 10;
const PADDING_INTERVAL: Duration = Duration::from_millis(20);

impl Log {
    pub fn has_entries_through(&self, log: LogId, index: Index) -> bool {
        let first = self.engine.first_index(group_of(log));
        first.is_some_and(|first| first <= index)
    }

    pub fn has_files_set_aside(&self) -> Result<bool, Failure> {
        let is_set_aside = |path: &PathBuf| path.extension().is_some_and(|it| it == "damaged");
        Ok(list(Path::new(self.engine.path()))?
            .iter()
            .any(is_set_aside))
    }

    /// Copies the live entries to new files, and deletes all the others. Returns whether it could.
    pub fn wipe(&self, shared: &Shared) -> Result<bool, Failure> {
        let file_bytes = shared.data_dir.tuning().log_file_bytes;
        if !shared.data_dir.has_room_for(file_bytes) {
            return Ok(false);
        }
        // What was set aside may be the last copy of entries, until the replicas here have had them back.
        if !shared.is_every_replica_intact() && self.has_files_set_aside()? {
            return Ok(false);
        }
        let _reclaiming = lock(&self.reclaiming);
        // A file that is reused keeps its old bytes beyond what has been written.
        self.files.shun_spares(true);
        let last = self.engine.file_span(LogQueue::Append).1;
        // The engine could be made to move on at once, but recovery takes a short file to be damaged.
        while self.engine.file_span(LogQueue::Append).1 == last {
            if !shared.rest(None, PADDING_INTERVAL) {
                return Ok(false);
            }
            self.pad((file_bytes / PADDING_STEPS).max(MIN_PADDING_BYTES))?;
        }
        self.keeping_later_files(|| self.rewrite_through(last))?;
        self.delete_the_unused()?;
        self.files.shun_spares(false);
        Ok(true)
    }

    fn pad(&self, bytes: u64) -> Result<(), Failure> {
        let mut batch = LogBatch::default();
        batch.delete(PADDING_GROUP, vec![0; bytes as usize]);
        batch.add_command(PADDING_GROUP, Command::Clean);
        self.write(&mut batch).map(drop)
    }

    /// The engine saves the marks of discarded replicas, and then deletes every file that has nothing live. That may include
    /// a later one with a later mark, and a crash would then bring that replica back. So this keeps a key alive meanwhile.
    pub(super) fn keeping_later_files(
        &self,
        rewrite: impl FnOnce() -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut batch = LogBatch::default();
        let put = batch.put(PADDING_GROUP, b"pin".into(), Vec::new());
        put.map_err(|error| Failure::Log(error.to_string()))?;
        self.write(&mut batch)?;
        rewrite()?;
        batch.add_command(PADDING_GROUP, Command::Clean);
        self.write(&mut batch).map(drop)
    }

    fn rewrite_through(&self, file: u64) -> Result<(), Failure> {
        let rewrite = || {
            self.empty_files_through(file);
            Ok(())
        };
        // As for a reclaim.
        self.record(|_| Ok(()))?;
        thread::with_fresh_locals(|| self.files.fuse.shield(rewrite))
    }

    fn delete_the_unused(&self) -> Result<(), Failure> {
        for path in list(Path::new(self.engine.path()))? {
            let name = path.file_name().and_then(|it| it.to_str()).unwrap_or("");
            // A power cut can bring back some of the files that the engine had deleted. It then ignores them for ever.
            let is_before = |queue, suffix| {
                let number = name.strip_suffix(suffix).and_then(|it| it.parse().ok());
                number.is_some_and(|number: u64| number < self.engine.file_span(queue).0)
            };
            if is_before(LogQueue::Append, ".raftlog")
                || is_before(LogQueue::Rewrite, ".rewrite")
                || name.ends_with(".reserved")
                || name.ends_with(".damaged")
            {
                self.files.delete_spare(&path);
            }
        }
        self.files.fuse.check(Ok(()))
    }
}
