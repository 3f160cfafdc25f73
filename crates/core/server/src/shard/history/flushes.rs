//! A replica's flushes, from the entry that ends one until the log under it can be dropped.
//!
//! The log has all of a flush's reports, and may be one of only three copies. So it is kept, and the memtable with
//! it, until the flush is marked durable or this replica has written a *whole copy*: all three parts, and not just
//! its own piece. That triples the writing, so a replica does it only when it can [wait](max_wait) no longer.
//!
//! Pieces that would take the disk's last reserve are not written, since that would stop the server. The log
//! then stays until there is room, or until the flush has been marked durable by repair or has expired.

use std::{collections::VecDeque, time::Duration};

use directory::{DiskSpace, LogId, Manifest, Pieces, SegmentId, ServerId};
use wire::ShardId;

use super::local_pieces::LocalPieces;
use crate::{Checkpoint, Flush, Job};

/// A flush is normally marked durable within a second of the slowest holder's write.
const DURABLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each holds a memtable, so a flush with this many behind it does not wait at all.
const MAX_LATER_FLUSHES: u32 = 2;

pub(super) struct Flushes {
    shard: ShardId,
    me: ServerId,
    pending: VecDeque<Pending>,
}

struct Pending {
    flush: Flush,
    segment: SegmentId,
    /// Of its entries. No job for it writes much more.
    bytes: u64,
    /// How many jobs the disk has for it, and the pieces that they will write.
    writing: (usize, Pieces),
    /// The checkpoint that the first of those jobs made, and when it did.
    made: Option<(Checkpoint, Duration)>,
}

impl Flushes {
    pub fn new(shard: ShardId, me: ServerId) -> Self {
        Self {
            shard,
            me,
            pending: VecDeque::new(),
        }
    }

    pub fn push(&mut self, flush: Flush, segment: SegmentId) {
        let bytes = flush.entries.iter().map(|entry| entry.len() as u64).sum();
        self.pending.push_back(Pending {
            flush,
            segment,
            bytes,
            writing: (0, Pieces::NONE),
            made: None,
        });
    }

    /// The first flush that has yet to be written.
    pub fn first_unwritten(&self) -> Option<u64> {
        self.pending
            .iter()
            .find(|flush| flush.made.is_none())
            .map(|flush| flush.segment.first)
    }

    /// Whether a flush is waiting for the disk to finish another.
    pub fn are_queued(&self) -> bool {
        self.pending
            .iter()
            .filter(|flush| flush.made.is_none())
            .count()
            > 1
    }

    /// Whether the oldest is written, and will [wait](max_wait) for the entry that marks it durable.
    pub fn await_a_mark(&self, now: Duration) -> bool {
        self.wait_ends(0).is_some_and(|at| now < at)
    }

    /// `None` until the flush at `place` is written.
    fn wait_ends(&self, place: usize) -> Option<Duration> {
        let (_, written_at) = self.pending.get(place)?.made.as_ref()?;
        Some(*written_at + max_wait(self.pending.len() - place - 1))
    }

    pub fn written(&mut self, checkpoint: Checkpoint, now: Duration) {
        if let Some(flush) = self
            .pending
            .iter_mut()
            .find(|it| it.segment.flushes().end == checkpoint.flushes)
        {
            flush.writing = if flush.writing.0 > 1 {
                (flush.writing.0 - 1, flush.writing.1)
            } else {
                (0, Pieces::NONE)
            };
            flush.made.get_or_insert((checkpoint, now));
        }
    }

    /// Writes what is due, and saves the latest checkpoint under which the log is no longer needed.
    pub fn advance(
        &mut self,
        manifest: &Manifest,
        local_pieces: &LocalPieces,
        space: Option<DiskSpace>,
        now: Duration,
        jobs: &mut Vec<Job>,
    ) {
        // Behind other flushes a whole copy would free memory no sooner than waiting would, and a disk that had
        // once fallen behind would have too much work ever to catch up.
        let is_disk_idle = self.first_unwritten().is_none();
        for place in 0..self.pending.len() {
            let is_overdue = is_disk_idle && self.wait_ends(place).is_some_and(|at| now >= at);
            // While a holder is away the wait is sure to run out, and one pass is less work than two.
            let whole = is_overdue || manifest.is_a_holder_behind;
            let has_room =
                space.is_none_or(|space| !space.after(self.bytes_with(place)).is_exhausted());
            self.write(place, whole, has_room, manifest, local_pieces, jobs);
        }
        let is_safe = |flush: &mut Pending| {
            flush.made.is_some()
                && (!is_not_yet_durable(flush.segment, manifest)
                    || local_pieces.of(flush.segment).contains(Pieces::PARTS))
        };
        let safe = std::iter::from_fn(|| self.pending.pop_front_if(is_safe));
        if let Some((checkpoint, _)) = safe.last().and_then(|flush| flush.made) {
            jobs.push(Job::SaveCheckpoint {
                log: LogId::Shard(self.shard),
                checkpoint,
            });
        }
    }

    /// A peer's checkpoint, with the manifest `fetched`, is about to take the place of our log.
    pub fn write_whole_before(
        &mut self,
        fetched: &Manifest,
        ours: &Manifest,
        local_pieces: &LocalPieces,
        jobs: &mut Vec<Job>,
    ) {
        for place in 0..self.pending.len() {
            // This copy cannot be skipped. If it fills the disk, the outage that follows deletes what has expired.
            let whole = is_not_yet_durable(self.pending[place].segment, fetched);
            self.write(place, whole, true, ours, local_pieces, jobs);
        }
    }

    /// The most that the disk would have yet to write, if it were given one more job for this flush.
    fn bytes_with(&self, place: usize) -> u64 {
        self.pending
            .iter()
            .map(|flush| flush.bytes * flush.writing.0 as u64)
            .sum::<u64>()
            + self.pending[place].bytes
    }

    /// The first job also makes the checkpoint, so there is one even if there is no piece to write.
    fn write(
        &mut self,
        place: usize,
        whole: bool,
        has_room: bool,
        manifest: &Manifest,
        local_pieces: &LocalPieces,
        jobs: &mut Vec<Job>,
    ) {
        let Pending {
            flush,
            segment,
            writing: (writes, writing),
            made,
            ..
        } = &mut self.pending[place];
        let is_new = made.is_none() && *writes == 0;
        let listed = manifest
            .segment_of(segment.last)
            .filter(|listed| is_new && listed.id == *segment);
        let mut pieces = listed
            .and_then(|listed| manifest.holders_wanted(listed))
            .map_or(Pieces::NONE, |all| all.of(self.me));
        if whole && is_not_yet_durable(*segment, manifest) {
            pieces = Pieces::PARTS;
        }
        let pieces = if has_room {
            pieces - local_pieces.of(*segment) - *writing
        } else {
            Pieces::NONE
        };
        if is_new || !pieces.is_empty() {
            (*writes, *writing) = (*writes + 1, *writing | pieces);
            jobs.push(Job::Flush {
                shard: self.shard,
                flush: flush.clone(),
                segment: *segment,
                pieces,
            });
        }
    }
}

/// How long a written flush waits to be marked durable: the less, the more memtables have piled up `behind` it.
fn max_wait(behind: usize) -> Duration {
    let room = MAX_LATER_FLUSHES.saturating_sub(behind as u32);
    DURABLE_TIMEOUT * room / MAX_LATER_FLUSHES
}

/// False for one that has expired.
fn is_not_yet_durable(flush: SegmentId, manifest: &Manifest) -> bool {
    manifest
        .segment_of(flush.last)
        .is_some_and(|segment| segment.durable.is_none())
}

#[cfg(test)]
mod tests {
    use directory::{Holders, ManifestChange, Milestone, Redundancy};

    use super::*;

    /// In which second the first of `count` flushes is written whole, if the disk has finished `written` of them.
    fn written_whole_at(count: u64, written: u64) -> Option<u64> {
        let mut manifest = Manifest::default();
        let holders = Holders::among([1, 2, 3, 4, 5].map(ServerId), Redundancy::Coded, None);
        manifest.apply(ManifestChange::Target(holders));
        let checkpoint = |flushes| Checkpoint {
            flushes,
            ..Checkpoint::default()
        };
        let mut flushes = Flushes::new(ShardId(0), ServerId(5));
        for index in 1..=count {
            let segment = manifest.flush(Milestone { term: 1, index });
            flushes.push(Flush::new(Vec::new(), checkpoint(index)), segment);
        }
        let writes_whole = |flushes: &mut Flushes, second| {
            let (now, mut jobs) = (Duration::from_secs(second), Vec::new());
            flushes.advance(&manifest, &LocalPieces::default(), None, now, &mut jobs);
            jobs.iter().any(|job| matches!(job, Job::Flush { segment, pieces: Pieces::PARTS, .. } if segment.first == 0))
        };
        assert!(!writes_whole(&mut flushes, 0));
        (1..=written).for_each(|it| flushes.written(checkpoint(it), Duration::ZERO));
        (0..60).find(|&second| writes_whole(&mut flushes, second))
    }

    #[test]
    fn a_flush_waits_less_as_others_pile_up_behind_it() {
        assert_eq!(
            [1, 2, 3].map(|count| written_whole_at(count, count)),
            [10, 5, 0].map(Some)
        );
    }

    #[test]
    fn a_disk_that_is_behind_is_given_no_whole_copy_to_write() {
        assert_eq!(written_whole_at(3, 2), None);
    }
}
