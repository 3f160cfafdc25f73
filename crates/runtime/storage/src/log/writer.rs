//! The threads that write the log, record its length, trim it, scrub it and wipe it.

use std::sync::{Arc, atomic::Ordering};

use directory::LogId;
use host::sync::{Mutex, mpsc};
use server::{Done, LogBatch, LogChange};

use super::{Log, add_change, add_provenance, synced::SyncedLengths};
use crate::{Failure, Threads, lock, shared::Shared, wipe};

/// Batches that piled up behind a slow sync are merged into writes of about this size at most.
const MAX_WRITE_BYTES: usize = 8 << 20;

pub struct LogWriter {
    /// Replication bounds this queue, since it limits how many entries may wait for the disk. It is
    /// dropped before `_threads`, which is what ends them.
    batches: mpsc::Sender<LogBatch>,
    _threads: Threads,
}

impl LogWriter {
    pub fn start(log: Log, shared: &Arc<Shared>) -> Self {
        let (batches, waiting) = mpsc::channel();
        let (reclaim, reclaims) = mpsc::sync_channel(1);
        let mut threads = Threads::default();
        let writer = (Arc::new(log), shared.clone());
        let (log, shared) = writer.clone();
        threads.spawn("reclaim", move || {
            reclaims
                .iter()
                .try_for_each(|()| log.reclaim_within_room(&shared))
                .unwrap_or_else(|failure| shared.fail(failure));
        });
        let (log, shared) = writer.clone();
        threads.spawn("log-scrub", move || {
            log.keep_scrubbing(&shared)
                .unwrap_or_else(|it| shared.fail(it))
        });
        let (log, shared) = writer.clone();
        threads.spawn("wipe", move || {
            wipe::keep_wiping(&log, &shared).unwrap_or_else(|it| shared.fail(it))
        });
        let (log, shared) = writer.clone();
        let recorder = Arc::new(Recorder::default());
        let (wake, wakes) = mpsc::sync_channel(1);
        let recording = (recorder.clone(), wake);
        threads.spawn("log-record", move || {
            wakes
                .iter()
                .try_for_each(|()| recorder.record(&log, &shared))
                .unwrap_or_else(|failure| shared.fail(failure));
        });
        let (log, shared) = writer;
        threads.spawn("log", move || {
            keep_writing(&log, &shared, &waiting, recording, &reclaim)
                .unwrap_or_else(|failure| shared.fail(failure));
        });
        Self {
            batches,
            _threads: threads,
        }
    }

    pub fn write(&self, batch: LogBatch) {
        // The thread ends early only on a failure, which it has reported.
        let _ = self.batches.send(batch);
    }
}

/// Makes the second sync of each write, which is that of the record of synced lengths, and then lets the write count.
#[derive(Default)]
struct Recorder {
    /// The last batch that has had its first sync, and whether any that wait with it is critical.
    waiting: Mutex<Option<(u64, bool)>>,
    /// So that batches count in order.
    recording: Mutex<()>,
}

impl Recorder {
    fn add(&self, number: u64, is_critical: bool) {
        let mut waiting = lock(&self.waiting);
        *waiting = Some((number, is_critical || waiting.is_some_and(|(_, it)| it)));
    }

    fn record(&self, log: &Log, shared: &Shared) -> Result<(), Failure> {
        let _recording = lock(&self.recording);
        let Some((number, is_critical)) = lock(&self.waiting).take() else {
            return Ok(());
        };
        log.record(match is_critical {
            true => SyncedLengths::save_both,
            false => SyncedLengths::save_if_changed,
        })?;
        shared.done(Done::Synced(number));
        Ok(())
    }
}

fn keep_writing(
    log: &Log,
    shared: &Shared,
    waiting: &mpsc::Receiver<LogBatch>,
    (recorder, wake_recorder): (Arc<Recorder>, mpsc::SyncSender<()>),
    reclaim: &mpsc::SyncSender<()>,
) -> Result<(), Failure> {
    let file_bytes = shared.data_dir.tuning().log_file_bytes;
    let mut merged = raft_engine::LogBatch::default();
    // As if a file had just filled, or a server that restarts often would never reclaim.
    let mut bytes_since_reclaim = file_bytes;
    while let Ok(first) = waiting.recv() {
        let (mut number, mut frees_entries, mut is_critical) = (first.number, false, false);
        let (mut has_move, mut changes) = (false, Vec::new());
        for batch in [first].into_iter().chain(waiting.try_iter()) {
            number = batch.number;
            frees_entries |= batch.changes.iter().any(
                |(_, change)| !matches!(change, LogChange::Write(write) if write.discard.is_none()),
            );
            has_move |= batch
                .changes
                .iter()
                .any(|it| matches!(it, (LogId::Shard(_), LogChange::Discard)));
            is_critical |= batch
                .changes
                .iter()
                .any(|(_, it)| matches!(it, LogChange::Write(it) if it.is_critical));
            batch
                .changes
                .iter()
                .try_for_each(|(id, change)| add_change(&mut merged, *id, change))?;
            if let Some(provenance) = &batch.provenance {
                add_provenance(&mut merged, provenance)?;
            }
            changes.extend(batch.changes);
            if merged.approximate_size() >= MAX_WRITE_BYTES {
                break;
            }
        }
        if has_move {
            wipe::note_move(shared);
        }
        bytes_since_reclaim += shared.io_pacer.time_write(|| log.write(&mut merged))? as u64;
        if has_move {
            wipe::note_move(shared);
        }
        for (id, change) in changes {
            lock(&log.live).on_written(id, &change);
        }
        recorder.add(number, is_critical);
        // On a slow disk the next write overlaps the second sync. On a quick one, a wake-up would cost more.
        let is_disk_slow = shared.io_pacer.was_last_sync_slow();
        log.files
            .is_disk_slow
            .store(is_disk_slow, Ordering::Relaxed);
        match is_disk_slow {
            true => drop(wake_recorder.try_send(())),
            false => recorder.record(log, shared)?,
        }

        // The engine copies a lingering entry forward on the tenth reclaim that it holds up. Reclaiming by
        // volume, not by time, makes that mean the same at any load, and lets an idle server sleep.
        // But a disk that is short of space may see no more volume until some is freed.
        if bytes_since_reclaim >= file_bytes || frees_entries && !shared.data_dir.has_room_for(0) {
            bytes_since_reclaim = 0;
            let _ = reclaim.try_send(());
        }
    }
    Ok(())
}
