//! The leader reads a little of its history every few seconds, from the servers' disks and from the archive, so
//! that `status` rests on reads that have been seen to work.

use std::time::Duration;

use directory::{Manifest, Object, ObjectFault, Piece, Segment, Segments, ServerId};
use keys::GroupTime;
use rand::{Rng, seq::IndexedRandom};
use wire::{SessionId, ShardId};

use super::{Output, View, bad_objects::BadObjects};
use crate::{
    Check, Found, HistoryRead, Job, Lookup, Sample, Scan,
    shard::trial::{INTERVAL, READ_TIMEOUT, Trial},
};

/// The store charges for each request. An archive that takes history sooner than this is read more often.
const MAX_ARCHIVE_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Sampler {
    shard: ShardId,
    /// With the read's id.
    local_read: Trial<u64>,
    /// A flush and part that could not be read. They are tried again until they can be.
    failed_locally: Option<(u64, Piece)>,
    archive_read: Trial<Object>,
    archive_samples: u64,
}

impl Sampler {
    pub fn new(shard: ShardId, now: Duration) -> Self {
        Self {
            shard,
            local_read: Trial::new(now),
            failed_locally: None,
            archive_read: Trial::new(now),
            archive_samples: 0,
        }
    }

    /// Call with the outcome of every read of history, whoever asked for it.
    pub fn on_read(&mut self, id: u64, found: Option<&Found>) {
        if found.is_some_and(Found::is_overloaded) {
            // That shows nothing either way. If it lasts, the last proof grows old.
            self.local_read
                .under_way
                .take_if(|under_way| *under_way == id);
        } else if self.local_read.under_way == Some(id) {
            self.local_read.end(found.is_some());
            self.failed_locally.take_if(|_| found.is_some());
        } else if matches!(found, Some(Found::ArchiveUnavailable)) {
            self.archive_read.doubt();
        }
    }

    pub fn on_sampled(&mut self, object: Object, fault: Option<ObjectFault>) {
        if self.archive_read.under_way == Some(object) {
            self.archive_read.end(fault.is_none());
        }
    }

    pub fn sample_local_history(
        &mut self,
        silent: &[ServerId],
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        let manifest = view.manifest();
        // Later flushes are still read from memory.
        let first = manifest
            .next_to_archive()
            .map_or(u64::MAX, |segment| segment.id.first);
        let on_disks = manifest.overlapping(first..view.flushes_released);
        if on_disks.is_empty() {
            return self.local_read.excuse(view.now);
        } else if !self.local_read.is_due(INTERVAL, view.now) {
            return;
        }
        let again = self.failed_locally.and_then(|(flush, part)| {
            let is_on_disks = |it: &&Segment| (first..view.flushes_released).contains(&it.id.first);
            Some((manifest.segment_of(flush).filter(is_on_disks)?, part))
        });
        let Some((segment, part)) = again.or_else(|| any_part(on_disks, rng)) else {
            return;
        };
        let (first, last) = part.sessions(self.shard).into_inner();
        let scan = Scan {
            only: None,
            flushes: segment.id.flushes(),
            positions: GroupTime(0)..GroupTime(u64::MAX),
            after: Some((SessionId(rng.random_range(first.0..=last.0)), 0)),
            max_bytes: 1,
        };
        let (id, silent) = (rng.random(), silent.to_vec());
        let read = HistoryRead {
            shard: self.shard,
            lookup: Lookup::Scan(scan),
            is_in_archive: false,
            silent,
            time_left: READ_TIMEOUT,
        };
        out.jobs.push(Job::Read { id, read });
        self.failed_locally = Some((segment.id.first, part));
        self.local_read.begin(id, view.now);
    }

    pub fn sample_the_archive(
        &mut self,
        bad_objects: &BadObjects,
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        let manifest = view.manifest();
        let Some(oldest) = manifest.objects().next() else {
            return self.archive_read.excuse(view.now);
        };
        let refused = bad_objects.refused(manifest);
        let interval = if refused.is_some() {
            INTERVAL
        } else {
            archive_interval(view)
        };
        if !self.archive_read.is_due(interval, view.now) {
            return;
        }
        // A rule that moves objects to cold storage takes the oldest first, so every other sample is of that.
        let is_random = self.archive_samples % 2 == 1;
        let (object, bytes) = refused
            .or(is_random.then(|| any_object(manifest, rng)).flatten())
            .unwrap_or(oldest);
        out.jobs.push(Job::Sample(Sample {
            shard: self.shard,
            object,
            bytes,
        }));
        self.archive_samples += 1;
        self.archive_read.begin(object, view.now);
    }

    /// Whether history on the servers' disks can be read, and when that was last shown.
    pub fn local_read(&self, now: Duration) -> (Check, Duration) {
        (
            self.local_read.check(INTERVAL + READ_TIMEOUT, now),
            self.local_read.since,
        )
    }

    /// Likewise for the archive.
    pub fn archive_read(&self, bad_objects: &BadObjects, view: &View<'_>) -> (Check, Duration) {
        let check = match bad_objects.refused(view.manifest()) {
            Some(_) => Check::Failed,
            None => self
                .archive_read
                .check(archive_interval(view) + READ_TIMEOUT, view.now),
        };
        (check, self.archive_read.since)
    }
}

fn any_part<'a>(segments: Segments<'a>, rng: &mut impl Rng) -> Option<(&'a Segment, Piece)> {
    let place = (!segments.is_empty()).then(|| rng.random_range(0..segments.len() as u32))?;
    Some((segments.get(place as usize)?, *Piece::PARTS.choose(rng)?))
}

/// With its length. `None` if the archive is empty, or the part that is drawn has been lost.
pub(super) fn any_object(manifest: &Manifest, rng: &mut impl Rng) -> Option<(Object, u64)> {
    any_part(manifest.archived(), rng).and_then(|(segment, part)| segment.object(part))
}

fn archive_interval(view: &View<'_>) -> Duration {
    view.directory.archive.as_ref().map_or(INTERVAL, |it| {
        it.after().clamp(INTERVAL, MAX_ARCHIVE_INTERVAL)
    })
}
