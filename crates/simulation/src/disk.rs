//! A disk that takes its time, loses what was not synced, and can be copied and swapped.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use directory::{Directory, LogId};
use replication::SavedLog;
use server::{Checkpoint, Done, Job, LogBatch, LogChange, Report, Saved, SavedReplica, reports_in};
use wire::SessionId;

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
    Reads,
    Directory,
}

type Segment = Arc<BTreeMap<(SessionId, u64), Report>>;

/// What a power cut leaves.
#[derive(Clone, Default)]
pub(crate) struct Platter {
    directory: Option<Arc<Directory>>,
    logs: BTreeMap<LogId, SavedLog>,
    /// Each checkpoint with the segments under it.
    cuts: BTreeMap<LogId, (Checkpoint, Vec<Segment>)>,
}

#[derive(Default)]
pub(crate) struct Disk {
    pub platter: Platter,
    /// Written but not synced: a killed process leaves them, and a power cut may not.
    pub written: VecDeque<LogBatch>,
    pub jobs: BTreeMap<Queue, VecDeque<Job>>,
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

    /// Every report that it holds, in segments or in a log.
    pub fn reports(&self) -> impl Iterator<Item = (SessionId, u64, &[u8])> {
        let segments =
            self.cuts.values().flat_map(|(_, segments)| segments).flat_map(|segment| segment.iter());
        let logs = self.logs.iter().flat_map(|(log, saved)| logged(*log, &saved.entries));
        segments.map(|(&(session, seq), report)| (session, seq, &report.payload[..])).chain(logs)
    }

    fn adopt(&mut self, log: LogId, checkpoint: &Checkpoint, segments: Vec<Segment>) {
        let held = self.cuts.get(&log);
        for (ours, theirs) in held.iter().flat_map(|(_, ours)| ours.iter().zip(&segments)) {
            assert!(
                Arc::ptr_eq(ours, theirs) || ours == theirs,
                "two replicas of {log} cut different segments"
            );
        }
        if held.is_none_or(|(held, _)| held.at.index < checkpoint.at.index) {
            self.cuts.insert(log, (checkpoint.clone(), segments));
        }
    }

    /// Copies `source`'s checkpoint and segments.
    pub fn fetch(&mut self, log: LogId, source: Option<&Platter>) -> Done {
        let copy = source.and_then(|source| source.cuts.get(&log));
        if let Some((checkpoint, segments)) = copy {
            self.adopt(log, checkpoint, segments.clone());
        }
        Done::Fetched { log, checkpoint: copy.map(|(checkpoint, _)| checkpoint.clone()) }
    }

    /// Does any job that needs no peer.
    pub fn work(&mut self, job: Job) -> Option<Done> {
        match job {
            Job::Cut { log, entries, checkpoint } => {
                let mut segments =
                    self.cuts.get(&log).map_or_else(Vec::new, |(_, segments)| segments.clone());
                if log != LogId::Control {
                    assert!(segments.len() as u64 + 1 >= checkpoint.cuts, "{log} skipped a cut");
                    segments.truncate(checkpoint.cuts as usize - 1);
                    segments.push(segment_of(&entries));
                }
                self.adopt(log, &checkpoint, segments);
                Some(Done::Cut { log, at: checkpoint.at, cuts: checkpoint.cuts })
            }
            Job::Read { id, shard, session, seqs, .. } => {
                let segments =
                    self.cuts.get(&LogId::Shard(shard)).into_iter().flat_map(|(_, segments)| segments);
                let found =
                    segments.flat_map(|segment| segment.range((session, seqs.start)..(session, seqs.end)));
                // A real read stops early only after many bytes. This one does so often, to test paging.
                let reports = found.take(1 + id as usize % 200).map(|(_, report)| report.clone()).collect();
                Some(Done::Read { id, reports: Some(reports) })
            }
            Job::Discard { log } => {
                self.cuts.remove(&log);
                None
            }
            Job::SaveDirectory(directory) => {
                self.directory = Some(directory);
                None
            }
            Job::Fetch { .. } => unreachable!("a fetch needs a peer"),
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
        for (log, (checkpoint, _)) in seen.cuts {
            replicas.entry(log).or_default().checkpoint = Some(checkpoint);
        }
        Saved { directory: seen.directory.map(Arc::unwrap_or_clone), replicas }
    }

    /// Makes the first `batches` durable, and shows `saved` each report in them.
    pub fn sync(&mut self, batches: usize, mut saved: impl FnMut(SessionId, u64, &[u8])) {
        for batch in self.written.drain(..batches) {
            self.platter.write(&batch);
            for (log, change) in &batch.changes {
                if let LogChange::Write(write) = change {
                    logged(*log, &write.entries)
                        .for_each(|(session, seq, payload)| saved(session, seq, payload));
                }
            }
        }
    }

    /// Returns the job's queue if that was idle.
    pub fn submit(&mut self, job: Job) -> Option<Queue> {
        let queue = match job {
            Job::Cut { log, .. } | Job::Fetch { log, .. } | Job::Discard { log } => Queue::Log(log),
            Job::Read { .. } => Queue::Reads,
            Job::SaveDirectory(_) => Queue::Directory,
        };
        let jobs = self.jobs.entry(queue).or_default();
        jobs.push_back(job);
        (jobs.len() == 1).then_some(queue)
    }
}

fn logged(log: LogId, entries: &[replication::Entry]) -> impl Iterator<Item = (SessionId, u64, &[u8])> {
    let data = entries.iter().filter(move |_| log != LogId::Control).filter_map(replication::proposal_in);
    data.flat_map(reports_in).map(|report| (report.session, report.seq, report.payload))
}

fn segment_of(entries: &[Bytes]) -> Segment {
    let reports = entries.iter().flat_map(|entry| {
        reports_in(entry).map(|logged| {
            let report = Report {
                seq: logged.seq,
                received: logged.received,
                payload: entry.slice_ref(logged.payload),
            };
            ((logged.session, logged.seq), report)
        })
    });
    Arc::new(reports.collect())
}
