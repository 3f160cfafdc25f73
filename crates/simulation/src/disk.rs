//! A disk that takes its time, loses what was not synced, and can be copied and swapped.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use directory::{Directory, LogId};
use replication::SavedLog;
use server::{
    Batch, Checkpoint, Cut, Done, Found, Job, Kept, LogBatch, LogChange, LoggedReport, Report, ReportKey,
    Saved, SavedReplica, Scan,
};
use wire::{SessionId, ShardId};

/// How many cuts a simulated segment stands for, where that makes a difference.
const MERGED: u64 = 4;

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

type Segment = Arc<BTreeMap<ReportKey, Report>>;
/// By cut.
type Segments = BTreeMap<u64, Segment>;

/// What a power cut leaves.
#[derive(Clone, Default)]
pub(crate) struct Platter {
    directory: Option<Arc<Directory>>,
    logs: BTreeMap<LogId, SavedLog>,
    /// Each checkpoint with the segments under it.
    cuts: BTreeMap<LogId, (Checkpoint, Segments)>,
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

    pub fn cuts_of(&self, log: LogId) -> u64 {
        self.cuts.get(&log).map_or(0, |(checkpoint, _)| checkpoint.cuts)
    }

    /// Every report that it holds, in segments or in a log.
    pub fn reports(&self) -> impl Iterator<Item = (SessionId, u64, &[u8])> {
        let segments =
            self.cuts.values().flat_map(|(_, segments)| segments.values()).flat_map(|segment| segment.iter());
        let logs = self.logs.iter().flat_map(|(log, saved)| logged(*log, &saved.entries));
        segments.map(|(&(session, seq), report)| (session, seq, &report.payload[..])).chain(logs)
    }

    fn adopt(&mut self, log: LogId, checkpoint: &Checkpoint, mut segments: Segments) {
        let held = self.cuts.get(&log);
        for (ours, theirs) in held
            .iter()
            .flat_map(|(_, ours)| ours.iter().filter_map(|(cut, ours)| Some((ours, segments.get(cut)?))))
        {
            assert!(
                Arc::ptr_eq(ours, theirs) || ours == theirs,
                "two replicas of {log} cut different segments"
            );
        }
        if held.is_none_or(|(held, _)| held.at.index < checkpoint.at.index) {
            // Expired reports stay for as long as they would in a merged segment, where reads must hide them.
            segments.retain(|cut, _| cut / MERGED >= checkpoint.expired_cuts / MERGED);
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
            Job::Cut { log, cut } => {
                let (segment, checkpoint) = make(&cut);
                let mut segments =
                    self.cuts.get(&log).map_or_else(Segments::new, |(_, segments)| segments.clone());
                if log != LogId::Control {
                    let held = self.cuts.get(&log).map_or(0, |(held, _)| held.cuts);
                    assert!(held + 1 >= checkpoint.cuts, "{log} skipped a cut");
                    segments.insert(checkpoint.cuts - 1, segment);
                }
                self.adopt(log, &checkpoint, segments);
                Some(Done::Cut { log, at: checkpoint.at, cuts: checkpoint.cuts })
            }
            // A real read or scan stops early only after very many reports. These do so often, to test paging.
            Job::Read { id, shard, session, seqs, kept, .. } => {
                Some(Done::Read { id, found: self.read(shard, session, seqs, kept, 1 + id as usize % 200) })
            }
            Job::Scan { id, shard, scan } => {
                Some(Done::Read { id, found: self.scan(shard, scan, 1 + id as usize % 500) })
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

    /// The segments of `cuts` and of those merged with them, or `None` if one has gone.
    fn segments(&self, shard: ShardId, cuts: Range<u64>) -> Option<impl Iterator<Item = &Segment>> {
        let (_, segments) = self.cuts.get(&LogId::Shard(shard))?;
        let merged =
            segments.range(cuts.start / MERGED * MERGED..cuts.end.max(cuts.start).next_multiple_of(MERGED));
        cuts.clone().all(|cut| segments.contains_key(&cut)).then(|| merged.map(|(_, segment)| segment))
    }

    fn read(
        &self,
        shard: ShardId,
        session: SessionId,
        seqs: Range<u64>,
        kept: Kept,
        most: usize,
    ) -> Option<Found> {
        let held = self
            .segments(shard, kept.cuts)?
            .flat_map(|segment| segment.range((session, seqs.start)..(session, u64::MAX)));
        let mut reports =
            held.map(|(_, report)| report).filter(|report| report.position >= kept.since).peekable();
        Some(match reports.peek().map(|first| first.seq) {
            first_kept if first_kept != Some(seqs.start) => Found::Expired { first_kept },
            _ => Found::Reports(reports.take(most.min((seqs.end - seqs.start) as usize)).cloned().collect()),
        })
    }

    fn scan(&self, shard: ShardId, scan: Scan, most: usize) -> Option<Found> {
        let held = self.segments(shard, scan.cuts)?.flat_map(|segment| segment.iter());
        let unread: BTreeMap<_, _> = held.filter(|(key, _)| Some(**key) > scan.after).collect();
        let mut reports = Vec::new();
        let stopped_after = (1..).zip(unread).find_map(
            |(scanned, (&(session, seq), &Report { position, received, ref payload, .. }))| {
                if scan.positions.contains(&position) {
                    Batch::put(&LoggedReport { session, seq, position, received, payload }, &mut reports);
                }
                (reports.len() >= scan.most_bytes || scanned == most).then_some((session, seq))
            },
        );
        Some(Found::Scanned { reports: Batch(reports.into()), stopped_after })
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
            Job::Read { .. } | Job::Scan { .. } => Queue::Reads,
            Job::SaveDirectory(_) => Queue::Directory,
        };
        let jobs = self.jobs.entry(queue).or_default();
        jobs.push_back(job);
        (jobs.len() == 1).then_some(queue)
    }
}

fn logged(log: LogId, entries: &[replication::Entry]) -> impl Iterator<Item = (SessionId, u64, &[u8])> {
    let data = entries.iter().filter(move |_| log != LogId::Control).filter_map(replication::proposal_in);
    data.flat_map(server::reports_in).map(|report| (report.session, report.seq, report.payload))
}

fn make(cut: &Cut) -> (Segment, Checkpoint) {
    let mut reports = BTreeMap::new();
    let Ok(checkpoint) = cut.make(|logged| {
        let LoggedReport { seq, position, received, payload, .. } = logged;
        assert!(
            reports.last_key_value().is_none_or(|(last, _)| *last < logged.key()),
            "a cut is out of order"
        );
        reports.insert(
            logged.key(),
            Report { seq, position, received, payload: Bytes::copy_from_slice(payload) },
        );
        Ok::<_, std::convert::Infallible>(())
    });
    (Arc::new(reports), checkpoint)
}
