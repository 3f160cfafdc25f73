//! A disk that takes its time, loses what was not synced, and can be copied and swapped.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use directory::{LogId, Manifest, PieceId};
use replication::SavedLog;
use server::{Checkpoint, Job, LogBatch, LogChange, Saved, SavedReplica};
use wire::{SessionId, ShardId};

use crate::history::File;

/// What takes a while.
pub(crate) enum DiskWork {
    /// Makes the first `batches` written ones durable, and reports `number`.
    Sync { batches: usize, number: u64 },
    /// The first of a queue's jobs.
    Job(Queue),
}

/// Jobs in one queue are done in order, and in no order with those of others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    Log(LogId),
    Fetch(LogId),
    Tasks(ShardId),
    Deletions,
    Reads,
    Directory,
}

/// What a power cut leaves.
#[derive(Clone, Default)]
pub(crate) struct Platter {
    pub directory: Option<server::SavedDirectory>,
    logs: BTreeMap<LogId, SavedLog>,
    pub checkpoints: BTreeMap<LogId, Checkpoint>,
    pub pieces: BTreeMap<(ShardId, PieceId), File>,
}

#[derive(Default)]
pub(crate) struct Disk {
    pub platter: Platter,
    /// Written but not synced: a killed process leaves them, and a power cut may not.
    pub written: VecDeque<LogBatch>,
    pub jobs: BTreeMap<Queue, VecDeque<Job>>,
    pub manifests: BTreeMap<ShardId, Arc<Manifest>>,
}

impl Platter {
    fn write(&mut self, batch: &LogBatch) {
        for (log, change) in &batch.changes {
            match change {
                LogChange::Write(write) => self.logs.entry(*log).or_default().apply(write),
                LogChange::Discard => drop(self.logs.remove(log)),
            }
        }
    }

    pub fn cuts_of(&self, log: LogId) -> u64 {
        self.checkpoints.get(&log).map_or(0, |checkpoint| checkpoint.cuts)
    }

    /// Every report that it holds, in segments or in a log.
    pub fn reports(&self) -> impl Iterator<Item = (SessionId, u64, Bytes)> {
        let segments = self.pieces.values().flat_map(|file| &file.part.reports);
        let logs = self.logs.iter().flat_map(|(log, saved)| logged(*log, &saved.entries));
        segments.map(|(&(session, seq), report)| (session, seq, report.payload.clone())).chain(logs)
    }

    /// The reports in a shard's log that a restart would find. Those under its checkpoint may yet be here.
    pub fn logged_in(&self, shard: ShardId) -> impl Iterator<Item = (SessionId, u64, Bytes)> {
        let log = LogId::Shard(shard);
        let base = self.checkpoints.get(&log).map_or(0, |checkpoint| checkpoint.at.index);
        let entries = self.logs.get(&log).map_or(&[][..], |saved| &saved.entries);
        logged(log, &entries[entries.partition_point(|entry| entry.index <= base)..])
    }

    pub fn has_any_of(&self, shard: ShardId) -> bool {
        self.logs.contains_key(&LogId::Shard(shard)) || self.pieces.keys().any(|(of, _)| *of == shard)
    }

    pub fn save_checkpoint(&mut self, log: LogId, checkpoint: &Checkpoint) {
        if self.checkpoints.get(&log).is_none_or(|held| held.at.index < checkpoint.at.index) {
            self.checkpoints.insert(log, checkpoint.clone());
        }
    }
}

impl Disk {
    /// What a starting process reads, the page cache included.
    pub fn recover(&self) -> Saved {
        let mut seen = self.platter.clone();
        self.written.iter().for_each(|batch| seen.write(batch));
        let mut replicas = BTreeMap::<_, SavedReplica>::new();
        seen.logs.into_iter().for_each(|(log, saved)| replicas.entry(log).or_default().log = saved);
        for ((shard, id), file) in seen.pieces {
            replicas.entry(LogId::Shard(shard)).or_default().pieces.push((id, file.description));
        }
        for (log, checkpoint) in seen.checkpoints {
            replicas.entry(log).or_default().checkpoint = Some(checkpoint);
        }
        Saved { directory: seen.directory, replicas }
    }

    /// Makes the first `batches` durable, and shows `saved` each report in them.
    pub fn sync(&mut self, batches: usize, mut saved: impl FnMut(SessionId, u64, &[u8])) {
        for batch in self.written.drain(..batches) {
            self.platter.write(&batch);
            for (log, change) in &batch.changes {
                if let LogChange::Write(write) = change {
                    logged(*log, &write.entries)
                        .for_each(|(session, seq, payload)| saved(session, seq, &payload));
                }
            }
        }
    }

    /// Returns the job's queue if that was idle.
    pub fn submit(&mut self, job: Job) -> Option<Queue> {
        let queue = match job {
            Job::Flush { shard, .. } => Queue::Log(LogId::Shard(shard)),
            Job::SaveCheckpoint { log, .. } => Queue::Log(log),
            Job::Discard { log } => {
                self.manifests.retain(|shard, _| LogId::Shard(*shard) != log);
                Queue::Log(log)
            }
            Job::Fetch { log, .. } => Queue::Fetch(log),
            Job::Delete { .. } => Queue::Deletions,
            Job::Read { .. } => Queue::Reads,
            Job::SaveDirectory(_) => Queue::Directory,
            Job::Transfer(_) | Job::Sweep(_) | Job::Sample(_) => unreachable!("they are for the archive"),
            Job::Manifest { shard, manifest } => {
                self.manifests.insert(shard, manifest);
                return None;
            }
            Job::Make { shard, tasks, silent } => {
                let jobs = self.jobs.entry(Queue::Tasks(shard)).or_default();
                let was_idle = jobs.is_empty();
                jobs.truncate(1);
                jobs.extend(tasks.into_iter().map(|task| Job::Make {
                    shard,
                    tasks: vec![task],
                    silent: silent.clone(),
                }));
                return (was_idle && !jobs.is_empty()).then_some(Queue::Tasks(shard));
            }
        };
        let jobs = self.jobs.entry(queue).or_default();
        jobs.push_back(job);
        (jobs.len() == 1).then_some(queue)
    }
}

fn logged(log: LogId, entries: &[replication::Entry]) -> impl Iterator<Item = (SessionId, u64, Bytes)> {
    let data = entries.iter().filter(move |_| log != LogId::Control).filter_map(replication::proposal_in);
    data.flat_map(|entry| {
        let entry = server::decompress(entry).expect("a leader made it");
        Vec::from_iter(server::reports_in(&entry).map(|it| (it.session, it.seq, entry.slice_ref(it.payload))))
    })
}
