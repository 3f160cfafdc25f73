//! The write-ahead log: one `raft-engine` for all of a server's replicas, so that one sync serves them all.
//!
//! Replicas keep their entries in memory, so the log is read only at start, and to be scrubbed.

mod direct;
mod files;
mod prefix;
mod reclaim;
mod recovery;
mod scrub;
mod synced;
mod wipe;
mod writer;

use std::{path::Path, sync::Arc};

use directory::{LogId, Provenance};
use host::{fs, sync::Mutex};
use raft_engine::{Command, Config, Engine, MessageExt, ReadableSize};
use replication::{Discard, Entry, HardState};
use server::LogChange;
use wire::ShardId;
pub use writer::LogWriter;

use self::{files::Files, reclaim::LiveEntries, synced::SyncedLengths};
use crate::{Failure, Tuning, disk::checksummed, error::is_unreadable, lock};

/// Old files are reused once the log has this many, by when every shard has normally been flushed and marked durable.
/// Entries that linger must be picked out and written again. With 768 MiB, a busy disk stalled more often.
const RECLAIM_ABOVE_FILES: u64 = 16;

/// The engine's name for what a wipe writes to fill a file. No log has it.
const PADDING_GROUP: u64 = u64::MAX;

/// Its name for the [`Provenance`], which is the whole disk's.
const PROVENANCE_GROUP: u64 = u64::MAX - 1;

const PROVENANCE: &[u8] = b"provenance";
const HARD_STATE: &[u8] = b"hard state";

pub struct Log {
    engine: Engine<Files>,
    files: Files,
    /// A wipe writes and reclaims too, and the engine's own locks would stop a simulation.
    writing: Mutex<()>,
    reclaiming: Mutex<()>,
    live: Mutex<LiveEntries>,
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl Log {
    /// A disk of `disk_bytes` that is too small for the usual length gets a short log, which keeps no spare files.
    fn open(
        folder: &Path,
        tuning: Tuning,
        disk_bytes: u64,
        files: Files,
    ) -> raft_engine::Result<Self> {
        let not_text = || raft_engine::Error::InvalidArgument("the path must be UTF-8".into());
        let reclaim_above_bytes = RECLAIM_ABOVE_FILES * tuning.log_file_bytes;
        let config = Config {
            dir: folder.to_str().ok_or_else(not_text)?.to_owned(),
            // Off: entries live for seconds, and the disk costs less than the CPU would.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(tuning.log_file_bytes),
            purge_threshold: ReadableSize(
                (disk_bytes / 16).clamp(tuning.log_file_bytes, reclaim_above_bytes),
            ),
            enable_log_recycle: disk_bytes / 16 >= reclaim_above_bytes,
            // Several would each replay some files, and their merge brings back entries that a later file overruled.
            recovery_threads: 1,
            ..Config::default()
        };
        // The engine lists and locks its folder for itself.
        fs::show_names_to_std(folder)?;
        let engine = Engine::open_with_file_system(config, Arc::new(files.clone()))?;
        Ok(Self {
            engine,
            files,
            writing: Mutex::default(),
            reclaiming: Mutex::default(),
            live: Mutex::default(),
        })
    }

    /// Writes and syncs `batch`, leaving it empty for reuse. Returns its length in bytes.
    /// It counts only after the next [`Self::record`].
    fn write(&self, batch: &mut raft_engine::LogBatch) -> Result<usize, Failure> {
        let _writing = lock(&self.writing);
        self.files.fuse.shield(|| self.engine.write(batch, true))
    }

    pub fn provenance(&self) -> Result<Provenance, Failure> {
        let Some(bytes) = self.engine.get(PROVENANCE_GROUP, PROVENANCE) else {
            return Ok(Provenance::default());
        };
        checksummed::decode(&bytes).map_err(|why| Failure::Log(format!("its provenance: {why}")))
    }

    fn record(
        &self,
        change: impl FnOnce(&mut SyncedLengths) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.files.record(change);
        self.files.fuse.check(Ok(()))
    }
}

impl Drop for Log {
    /// The next start would not know of them.
    fn drop(&mut self) {
        self.files.delete_spares_passed_over();
    }
}

fn add_provenance(batch: &mut raft_engine::LogBatch, it: &Provenance) -> Result<(), Failure> {
    let put = batch.put(
        PROVENANCE_GROUP,
        PROVENANCE.to_vec(),
        checksummed::encode(it),
    );
    put.map_err(|error| Failure::Log(error.to_string()))
}

fn add_change(
    batch: &mut raft_engine::LogBatch,
    log: LogId,
    change: &LogChange,
) -> Result<(), Failure> {
    let LogChange::Write(write) = change else {
        batch.add_command(group_of(log), Command::Clean);
        return Ok(());
    };
    match write.discard {
        Some(Discard::Through(index)) => {
            batch.add_command(group_of(log), Command::Compact { index: index + 1 })
        }
        Some(Discard::All) => {
            assert!(
                write.hard_state.is_some(),
                "cleaning would lose the hard state of {log}"
            );
            batch.add_command(group_of(log), Command::Clean);
        }
        None => {}
    }
    add_contents(batch, log, &write.entries, write.hard_state)
}

fn add_contents(
    batch: &mut raft_engine::LogBatch,
    log: LogId,
    entries: &[Entry],
    hard_state: Option<HardState>,
) -> Result<(), Failure> {
    let failed = |error: raft_engine::Error| Failure::Log(error.to_string());
    batch
        .add_entries::<Entries>(group_of(log), entries)
        .map_err(failed)?;
    hard_state
        .map_or(Ok(()), |state| {
            batch.put(
                group_of(log),
                HARD_STATE.to_vec(),
                checksummed::encode(&state),
            )
        })
        .map_err(failed)
}

/// The engine's name for a log. It keeps group 0 for its own use.
fn group_of(log: LogId) -> u64 {
    match log {
        LogId::Control => 1,
        LogId::Shard(shard) => shard.0.saturating_add(2),
    }
}

fn log_of(group: u64) -> Option<LogId> {
    match group {
        1 => Some(LogId::Control),
        PADDING_GROUP | PROVENANCE_GROUP => None,
        _ => Some(LogId::Shard(ShardId(group.checked_sub(2)?))),
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, sync::atomic::Ordering};

    use super::*;
    use crate::{disk::unreadable::GiveUp, list};

    const FILE_BYTES: usize = 4 << 10;

    fn start(folder: &Path) -> Log {
        let tuning = Tuning {
            log_file_bytes: FILE_BYTES as u64,
            ..Tuning::default()
        };
        let replicas = &mut BTreeMap::new();
        Log::recover(folder, tuning, u64::MAX, GiveUp::Nothing, replicas).unwrap()
    }

    fn fill_a_file(log: &Log) {
        let mut batch = raft_engine::LogBatch::default();
        batch.delete(PADDING_GROUP, vec![0; FILE_BYTES]);
        batch.add_command(PADDING_GROUP, Command::Clean);
        log.write(&mut batch).unwrap();
    }

    fn log_after_reclaiming(files: u64, folder: &Path) -> Log {
        let log = start(folder);
        (0..files).for_each(|_| fill_a_file(&log));
        log.reclaim().unwrap();
        log
    }

    fn assert_that_a_start_knows_every_file(folder: &Path) {
        let log = start(folder);
        let (first, last) = (log.engine).file_span(raft_engine::internals::LogQueue::Append);
        assert!(first > RECLAIM_ABOVE_FILES, "nothing was reclaimed");
        let mut files = list(folder).unwrap();
        files.retain(|it| it.to_str().unwrap().contains(".raftlog"));
        let known = last - first + 1;
        assert_eq!(files.len() as u64, known, "files are stranded: {files:?}");
    }

    /// Bug 4092. The engine's own steps are taken one by one, with a discard where a slow sync would let one in.
    #[test]
    fn a_replica_that_is_discarded_during_a_wipe_stays_discarded() {
        let folder = tempfile::tempdir().unwrap();
        let (log, replica) = (start(folder.path()), group_of(LogId::Control));
        let mut batch = raft_engine::LogBatch::default();
        // The other keeps the file that both are copied to.
        for it in [LogId::Control, LogId::Shard(ShardId(0))] {
            add_contents(&mut batch, it, &[], Some(HardState::default())).unwrap();
        }
        log.write(&mut batch).unwrap();
        (0..2).for_each(|_| fill_a_file(&log));
        let files = || (log.engine).file_span(raft_engine::internals::LogQueue::Append);
        let (last, manager) = (files().1 - 1, log.engine.purge_manager());

        log.keeping_later_files(|| {
            manager.must_rewrite_append_queue(Some(last), Some(2));
            add_change(&mut batch, LogId::Control, &LogChange::Discard)?;
            batch.delete(replica, vec![0; FILE_BYTES]);
            log.write(&mut batch)?;
            manager.must_purge_all_stale();
            Ok(())
        })
        .unwrap();

        assert!(files().0 > last);
        drop(log);
        assert_eq!(start(folder.path()).engine.get(replica, HARD_STATE), None);
    }

    /// Bug 2261. The engine ignores any file that a hole parts from its newest.
    #[test]
    fn a_stop_on_a_slow_disk_leaves_no_spare_file_behind() {
        let folder = tempfile::tempdir().unwrap();
        let log = log_after_reclaiming(2 * RECLAIM_ABOVE_FILES, folder.path());
        log.files.is_disk_slow.store(true, Ordering::Relaxed);
        // This passes a spare over, and no reclaim follows.
        fill_a_file(&log);
        drop(log);

        assert_that_a_start_knows_every_file(folder.path());
    }

    /// After the reclaim it fills two files. The disk may be slow for the first.
    fn assert_that_a_kill_strands_nothing(files_reclaimed: u64, is_disk_slow: bool) {
        let [folder, killed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let log = log_after_reclaiming(files_reclaimed, folder.path());
        for is_slow in [is_disk_slow, false] {
            log.files.is_disk_slow.store(is_slow, Ordering::Relaxed);
            fill_a_file(&log);
        }

        // Nothing is writing, so these are the files that a kill would leave.
        for file in list(folder.path()).unwrap() {
            fs::copy(&file, killed.path().join(file.file_name().unwrap())).unwrap();
        }
        start(killed.path()).reclaim().unwrap();

        assert_that_a_start_knows_every_file(killed.path());
    }

    #[test]
    fn a_kill_after_a_usual_reclaim_leaves_no_spare_file_behind() {
        assert_that_a_kill_strands_nothing(RECLAIM_ABOVE_FILES + 5, false);
    }

    /// One spare is passed over, and the next leaves a hole as it is reused.
    #[test]
    #[should_panic(expected = "files are stranded")]
    fn known_issue_2261_nor_does_a_kill_after_a_slow_sync() {
        assert_that_a_kill_strands_nothing(RECLAIM_ABOVE_FILES + 5, true);
    }

    /// The engine keeps the oldest files as spares, and leaves a hole as it deletes the rest.
    #[test]
    #[should_panic(expected = "files are stranded")]
    fn known_issue_2261_nor_does_a_kill_after_a_long_log_was_reclaimed() {
        assert_that_a_kill_strands_nothing(2 * RECLAIM_ABOVE_FILES, false);
    }
}
