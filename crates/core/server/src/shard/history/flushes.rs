//! A replica's flushes, from the entry that ends one until the log under it can be dropped.
//!
//! The log is a whole copy of a flush's reports, and perhaps one of only three. So it is kept until the
//! flush is marked durable, or until this replica has *spilled* it: written all its parts, and not just its own pieces.
//!
//! Pieces that would take the disk's last reserve are not written, since that would stop the server. The log
//! then stays until there is room, or until the flush has been marked durable by repair or has expired.

use std::{collections::VecDeque, time::Duration};

use directory::{DiskSpace, LogId, Manifest, Pieces, SegmentId, ServerId};
use wire::ShardId;

use super::local_pieces::LocalPieces;
use crate::{Checkpoint, Flush, Job};

/// A durable mark normally follows within a second of the slowest holder's write.
const DURABLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each holds a memtable. With more, the oldest is spilled.
const MAX_NOT_YET_DURABLE: usize = 2;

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
        is_short_of_memory: bool,
        space: Option<DiskSpace>,
        now: Duration,
        jobs: &mut Vec<Job>,
    ) {
        // A spill triples a flush's writes. Behind other flushes it would free memory no sooner than the durable mark, and
        // a disk that had once fallen behind would have too much work ever to catch up.
        let is_disk_idle = self.first_unwritten().is_none();
        for place in 0..self.pending.len() {
            let is_in_the_way = is_disk_idle
                && (is_short_of_memory || self.pending.len() - place > MAX_NOT_YET_DURABLE);
            let is_overdue = self.pending[place]
                .made
                .as_ref()
                .is_some_and(|(_, at)| is_in_the_way || now >= *at + DURABLE_TIMEOUT);
            let must_spill = is_overdue || manifest.is_degraded || manifest.target.is_none();
            let has_room =
                space.is_none_or(|space| !space.after(self.bytes_with(place)).is_exhausted());
            self.write(place, must_spill, has_room, manifest, local_pieces, jobs);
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
    pub fn spill_before(
        &mut self,
        fetched: &Manifest,
        ours: &Manifest,
        local_pieces: &LocalPieces,
        jobs: &mut Vec<Job>,
    ) {
        for place in 0..self.pending.len() {
            // A spill cannot be skipped. If it fills the disk, the outage that follows deletes what has expired.
            let must_spill = is_not_yet_durable(self.pending[place].segment, fetched);
            self.write(place, must_spill, true, ours, local_pieces, jobs);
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
        must_spill: bool,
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
        if must_spill && is_not_yet_durable(*segment, manifest) {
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

/// It does not if it has expired.
fn is_not_yet_durable(flush: SegmentId, manifest: &Manifest) -> bool {
    manifest
        .segment_of(flush.last)
        .is_some_and(|segment| segment.durable.is_none())
}
