//! A leader's checks of its own shard. Every few seconds it does what a vehicle or a reader would need it to,
//! so that `status` rests on what has been seen to work, even while nobody is using the shard.

use std::time::Duration;

use directory::{Object, ObjectFault, Piece, Segment};
use keys::GroupTime;
use rand::{Rng, seq::IndexedRandom};
use replication::Replica;
use wire::SessionId;

use super::Shard;
use crate::{
    Check, Found, HistoryRead, Job, Lookup, Outbox, ProbeRefusal, Sample, Scan, ShardEvidence,
    local::Local, shard::read::Reads,
};

/// Of probes, and of reads of local history. A probe costs a sync on each of five servers.
const INTERVAL: Duration = Duration::from_secs(3);
/// The store charges for each request. An archive that takes history sooner than this is read more often.
const MAX_ARCHIVE_INTERVAL: Duration = Duration::from_secs(30);
/// A commit that takes longer is beyond a vehicle's first retries.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A query's caller would have given up.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Checks {
    probe: Trial<()>,
    probe_refusal: Option<ProbeRefusal>,
    /// Which interval of group time the last probe was drafted in.
    probed_in: Option<u64>,
    /// With the read's id.
    local_read: Trial<u64>,
    /// A flush and part that could not be read. They are tried again until they can be.
    failed_locally: Option<(u64, Piece)>,
    archive_read: Trial<Object>,
    archive_samples: u64,
}

/// The record of something that is tried again and again.
struct Trial<T> {
    /// When the last try to pass began or, until one has, when the first could have.
    since: Duration,
    has_passed: bool,
    /// In a row. One may be bad luck, such as a segment that was compacted under a read.
    failures: u32,
    last_began: Option<Duration>,
    under_way: Option<T>,
}

impl Checks {
    pub fn new(now: Duration) -> Self {
        Self {
            probe: Trial::new(now),
            probe_refusal: None,
            probed_in: None,
            local_read: Trial::new(now),
            failed_locally: None,
            archive_read: Trial::new(now),
            archive_samples: 0,
        }
    }

    pub fn probe_applied(&mut self) {
        self.probe.end(true);
    }

    /// Call with the outcome of every read of history, whoever asked for it.
    pub fn on_read(&mut self, id: u64, found: Option<&Found>) {
        if matches!(found, Some(Found::Overloaded)) {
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
}

impl Shard {
    /// Call on every tick, before proposing.
    pub fn check(&mut self, replica: &Replica, local: &mut Local, out: &mut Outbox) {
        let Some(mut checks) = self.checks.take() else {
            return;
        };
        self.probe(&mut checks, replica, local);
        self.sample_local_history(&mut checks, local, out);
        self.sample_the_archive(&mut checks, local, out);
        self.checks = Some(checks);
    }

    /// Every leader probes at the same moments of group time, so that an idle server syncs them all at once.
    fn probe(&mut self, checks: &mut Checks, replica: &Replica, local: &Local) {
        let Some((leader, view)) = self
            .as_leader(replica, local)
            .filter(|_| !replica.is_short())
        else {
            return;
        };
        leader.update_admission(&view);
        let interval = Some(view.time.0 / INTERVAL.as_millis() as u64);
        if checks.probed_in != interval && checks.probe.under_way.is_none() {
            checks.probe_refusal = leader.probe(&view, local).err();
            if checks.probe_refusal.is_none() {
                checks.probed_in = interval;
                checks.probe.begin((), local.now);
            }
        }
    }

    fn sample_local_history(&self, checks: &mut Checks, local: &mut Local, out: &mut Outbox) {
        let manifest = &self.state.manifest;
        // Later flushes are still read from memory.
        let first = manifest
            .next_to_archive()
            .map_or(u64::MAX, |segment| segment.id.first);
        let on_disks = manifest.overlapping(first..self.memtable.flushes_written());
        if on_disks.is_empty() {
            return checks.local_read.excuse(local.now);
        } else if !checks.local_read.is_due(INTERVAL, local.now) {
            return;
        }
        let again = checks.failed_locally.and_then(|(flush, part)| {
            Some((
                on_disks
                    .iter()
                    .find(|it| it.id.flushes().contains(&flush))?,
                part,
            ))
        });
        let rng = &mut local.rng;
        let Some((segment, part)) =
            again.or_else(|| Some((on_disks.choose(rng)?, *Piece::PARTS.choose(rng)?)))
        else {
            return;
        };
        let (first, last) = part.sessions(self.id).into_inner();
        let scan = Scan {
            flushes: segment.id.flushes(),
            positions: GroupTime(0)..GroupTime(u64::MAX),
            after: Some((SessionId(rng.random_range(first.0..=last.0)), 0)),
            most_bytes: 1,
        };
        let (id, silent) = (Reads::new_id(self.id, rng), self.reads.silent.clone());
        let read = HistoryRead {
            shard: self.id,
            lookup: Lookup::Scan(scan),
            silent,
            time_left: READ_TIMEOUT,
        };
        out.jobs.push(Job::Read { id, read });
        checks.failed_locally = Some((segment.id.first, part));
        checks.local_read.begin(id, local.now);
    }

    fn sample_the_archive(&self, checks: &mut Checks, local: &mut Local, out: &mut Outbox) {
        let manifest = &self.state.manifest;
        let Some(oldest) = manifest.objects().next() else {
            return checks.archive_read.excuse(local.now);
        };
        let refused = self
            .archiver
            .as_ref()
            .and_then(|archiver| archiver.bad_objects.refused(manifest));
        let interval = if refused.is_some() {
            INTERVAL
        } else {
            archive_interval(local)
        };
        if !checks.archive_read.is_due(interval, local.now) {
            return;
        }
        // A rule that moves objects to cold storage takes the oldest first, so every other sample is of that.
        let is_random = checks.archive_samples % 2 == 1;
        let any_part = |segment: &Segment, rng: &mut _| segment.object(*Piece::PARTS.choose(rng)?);
        let random = || any_part(manifest.archived().choose(&mut local.rng)?, &mut local.rng);
        let (object, bytes) = refused
            .or(is_random.then(random).flatten())
            .unwrap_or(oldest);
        out.jobs.push(Job::Sample(Sample {
            shard: self.id,
            object,
            bytes,
        }));
        checks.archive_samples += 1;
        checks.archive_read.begin(object, local.now);
    }

    pub(super) fn evidence(&self, local: &Local) -> Option<ShardEvidence> {
        let (checks, now) = (self.checks.as_ref()?, local.now);
        let is_refused = self
            .archiver
            .as_ref()?
            .bad_objects
            .refused(&self.state.manifest)
            .is_some();
        let admission = &self.leader.as_ref()?.admission;
        Some(ShardEvidence {
            probe: checks.probe.check(INTERVAL + COMMIT_TIMEOUT, now),
            probe_refusal: checks.probe_refusal,
            backlogs_refused_ms: admission.backlogs_refused_for(now).as_millis() as u64,
            flushes_stuck_ms: admission.flushes_stuck_for(now).as_millis() as u64,
            local_read: checks.local_read.check(INTERVAL + READ_TIMEOUT, now),
            archive_read: match is_refused {
                true => Check::Failed,
                false => checks
                    .archive_read
                    .check(archive_interval(local) + READ_TIMEOUT, now),
            },
            age_ms: (now - checks.probe.since.min(checks.local_read.since)).as_millis() as u64,
            archive_age_ms: (now - checks.archive_read.since).as_millis() as u64,
            census: self.coordinator.as_ref()?.census(local),
        })
    }
}

fn archive_interval(local: &Local) -> Duration {
    local.directory().archive.as_ref().map_or(INTERVAL, |it| {
        it.after().clamp(INTERVAL, MAX_ARCHIVE_INTERVAL)
    })
}

impl<T> Trial<T> {
    fn new(now: Duration) -> Self {
        Self {
            since: now,
            has_passed: false,
            failures: 0,
            last_began: None,
            under_way: None,
        }
    }

    /// There is nothing to try just now.
    fn excuse(&mut self, now: Duration) {
        *self = Self {
            has_passed: true,
            ..Self::new(now)
        };
    }

    /// A try that is never answered counts as failed.
    fn is_due(&mut self, interval: Duration, now: Duration) -> bool {
        let Some(began) = self.last_began else {
            return true;
        };
        if now >= began + READ_TIMEOUT {
            self.end(false);
        }
        self.under_way.is_none()
            && now
                >= began
                    + if self.has_passed {
                        interval
                    } else {
                        RETRY_AFTER
                    }
    }

    fn begin(&mut self, what: T, now: Duration) {
        (self.last_began, self.under_way) = (Some(now), Some(what));
    }

    fn end(&mut self, has_passed: bool) {
        let Some((_, began)) = self.under_way.take().zip(self.last_began) else {
            return;
        };
        self.has_passed = has_passed;
        (self.since, self.failures) = if has_passed {
            (began, 0)
        } else {
            (self.since, self.failures + 1)
        };
    }

    /// Someone else has just failed at the same thing.
    fn doubt(&mut self) {
        self.has_passed = false;
    }

    fn check(&self, max_age: Duration, now: Duration) -> Check {
        match self.has_passed {
            _ if self.failures > 1 || now > self.since + max_age => Check::Failed,
            true => Check::Passed,
            false => Check::Pending,
        }
    }
}
