//! Admission control at a leader: how much more its memory and its disk can take.
//!
//! Receivers hold bulk back, by the lag that the leader reports to them. That includes how full the memory of its
//! unwritten flushes is, so bulk settles at the disk's own rate, with flushes always waiting. The leader itself refuses
//! reports only at the bounds of its memory.

use std::time::Duration;

use types::BULK_LAG;

use crate::overload::{Class, Waitlist};

/// Beyond this, more would only wait longer: it is over a second of the busiest shard's traffic.
const MAX_UNCOMMITTED_BYTES: usize = 8 << 20;
/// A shard that has this many flushes unwritten is behind.
const FLUSHES_BEHIND: usize = 2;
/// Once all of a server's replicas have this many between them, one that is behind takes nothing, which
/// bounds memory. Short of it, a disk that turns slow for a while costs memory instead of waits.
const MAX_FLUSHES_UNWRITTEN: usize = 14;
/// The memory of this many counts as all the lag that backlogs may cause. At half as much again, bulk is refused.
const FLUSHES_FOR_BULK: usize = 6;

/// A vehicle has only so many packets in flight, so commits that take this long hold its backlog up, whatever room there is.
const SLOW_COMMIT: Duration = Duration::from_millis(500);

/// The flushes that the disk has yet to write.
#[derive(Clone, Copy)]
pub(crate) struct Unwritten {
    pub of_shard: usize,
    pub of_server: usize,
    /// Whether one of the shard's waits for the disk to finish another.
    pub are_queued: bool,
    /// The memory that the server's hold, with that of the shard's next.
    pub bytes: usize,
    pub bytes_a_flush: usize,
}

impl Unwritten {
    fn is_behind(self) -> bool {
        self.of_shard >= FLUSHES_BEHIND
    }

    pub fn is_too_many(self) -> bool {
        self.is_behind() && self.of_server >= MAX_FLUSHES_UNWRITTEN
    }
}

pub(crate) struct Headroom {
    /// The flushes that must end to make more: the shard's own if it is behind, or else any on the server.
    flushes_in_the_way: usize,
    /// How long the next entry may grow, for fresh reports and for others.
    entry_bytes: [usize; 2],
    /// Of the queues that no verdict waits in.
    pub lag: Duration,
    /// Small flushes that hang take little memory, but `status` must tell of them before they stop the shard.
    is_disk_behind: bool,
}

impl Headroom {
    pub fn with(uncommitted_bytes: usize, followers_lag: Duration, unwritten: Unwritten) -> Self {
        let room = |max_bytes: usize| {
            if unwritten.is_too_many() {
                0
            } else {
                max_bytes.saturating_sub(uncommitted_bytes)
            }
        };
        let budget = unwritten.bytes_a_flush.saturating_mul(FLUSHES_FOR_BULK);
        let used = (unwritten.bytes as f32 / budget as f32).min(2.0);
        // Other shards' flushes may never end. One that has none waiting adds only one before it is refused too.
        let for_bulk = if used < 1.5 || unwritten.of_shard == 0 {
            MAX_UNCOMMITTED_BYTES / 2
        } else {
            0
        };
        Self {
            flushes_in_the_way: if unwritten.is_behind() {
                unwritten.of_shard
            } else {
                unwritten.of_server
            },
            entry_bytes: [MAX_UNCOMMITTED_BYTES, for_bulk].map(room),
            // Steep, so that a few flushes count for nothing.
            lag: followers_lag.max(BULK_LAG.mul_f32(used.powi(4))),
            is_disk_behind: unwritten.are_queued
                || used >= 1.0
                || unwritten.of_server >= MAX_FLUSHES_UNWRITTEN / 2,
        }
    }

    pub fn fits(&self, class: Class, drafted_bytes: usize) -> bool {
        drafted_bytes < self.entry_bytes[usize::from(class != Class::Fresh)]
    }
}

/// Remembers when a leader last had any [`Headroom`], and whom it has refused.
pub(crate) struct AdmissionControl {
    pub waitlist: Waitlist,
    had_room_for_fresh: Option<Duration>,
    /// With a disk that was keeping up.
    had_room_for_backlogs: Duration,
    /// Until then, bulk is taken to be waiting for slow commits.
    slow_until: Duration,
    /// When it last had that or came nearer to it, and how many flushes are in the way.
    progress: (Duration, usize),
}

impl AdmissionControl {
    pub fn new(now: Duration) -> Self {
        Self {
            waitlist: Waitlist::default(),
            had_room_for_fresh: None,
            had_room_for_backlogs: now,
            slow_until: now,
            progress: (now, 0),
        }
    }

    pub fn note(&mut self, headroom: &Headroom, drafted_bytes: usize, now: Duration) {
        if headroom.fits(Class::Fresh, drafted_bytes) {
            self.had_room_for_fresh = Some(now);
        }
        if headroom.fits(Class::Backlog, drafted_bytes)
            && !headroom.is_disk_behind
            && now >= self.slow_until
        {
            self.had_room_for_backlogs = now;
        }
        let (at, flushes) = self.progress;
        let at = if headroom.flushes_in_the_way < flushes {
            now
        } else {
            at.max(self.had_room_for_backlogs)
        };
        self.progress = (at, headroom.flushes_in_the_way);
    }

    pub fn on_bulk_committed(&mut self, took: Duration, now: Duration) {
        // The next entry may just miss a sync, and its vehicle must hear of this one first.
        self.slow_until = now + 3 * took * u32::from(took >= SLOW_COMMIT);
    }

    /// A probe is one byte, so it need not win a race with the reports that it stands for.
    pub fn admits_a_probe(&self, now: Duration) -> bool {
        self.had_room_for_fresh
            .is_some_and(|at| now <= at + Duration::from_millis(500))
    }

    pub fn backlogs_refused_for(&self, now: Duration) -> Duration {
        let queued_for = self.waitlist.has_stood_for(now);
        queued_for.max(now.saturating_sub(self.had_room_for_backlogs))
    }

    pub fn flushes_stuck_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.progress.0)
    }
}

#[cfg(test)]
mod tests {
    use directory::Directory;

    use super::*;

    /// Amid a backlog, such a server was measured to use 608 MiB with a disk that kept up.
    #[test]
    #[should_panic(expected = "more than is left")]
    fn known_issue_4007_unwritten_flushes_fit_in_what_is_left_of_1_gib() {
        let bytes_a_flush = Directory::USUAL_FLUSH_BYTES;
        let unwritten = |flushes| Unwritten {
            of_shard: flushes,
            of_server: flushes,
            are_queued: true,
            bytes: flushes * bytes_a_flush,
            bytes_a_flush,
        };
        let most = (0..1000).map(unwritten).find(|it| it.is_too_many());
        let mib = most.unwrap().bytes >> 20;
        assert!(mib <= 1024 - 608, "{mib} MiB is more than is left");
    }
}
