//! Admission control at a leader: how much more its memory and its disk can take.
//!
//! Fresh reports are refused only at the bounds of its memory. Backlogs come far faster than any disk flushes them,
//! so they are admitted at a rate, which falls as half of that memory fills. It settles where the disk's own rate
//! is, with flushes always waiting, so the disk never idles while vehicles do.

use std::time::Duration;

use crate::overload::{Class, Waitlist};

/// Beyond this, more would only wait longer: it is over a second of the busiest shard's traffic.
const MAX_UNCOMMITTED_BYTES: usize = 8 << 20;
const MAX_UNCOMMITTED_BYTES_FOR_BACKLOGS: usize = MAX_UNCOMMITTED_BYTES / 4;
/// A shard that has this many flushes unwritten is behind.
const FLUSHES_BEHIND: usize = 2;
/// Once all of a server's replicas have this many between them, one that is behind takes nothing, which
/// bounds memory. Short of it, a disk that turns slow for a while costs memory instead of waits.
const MAX_FLUSHES_UNWRITTEN: usize = 14;
/// Backlogs may take what is left of their budget over this long.
const SPEND_OVER: Duration = Duration::from_secs(1);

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
    /// How long the next entry may grow, in each [`lane`].
    entry_bytes: [usize; 2],
    /// Vehicles that are catching up may take one flush more than backlogs can.
    has_memory_for_catching_up: bool,
    memory_for_backlogs: usize,
    /// Small flushes that hang take little memory, but `status` must tell of them before they stop the shard.
    is_disk_behind: bool,
}

impl Headroom {
    pub fn with(uncommitted_bytes: usize, unwritten: Unwritten) -> Self {
        let room = |max_bytes: usize| {
            if unwritten.is_too_many() {
                0
            } else {
                max_bytes.saturating_sub(uncommitted_bytes)
            }
        };
        let budget = unwritten
            .bytes_a_flush
            .saturating_mul(MAX_FLUSHES_UNWRITTEN / 2);
        Self {
            flushes_in_the_way: if unwritten.is_behind() {
                unwritten.of_shard
            } else {
                unwritten.of_server
            },
            entry_bytes: [MAX_UNCOMMITTED_BYTES, MAX_UNCOMMITTED_BYTES_FOR_BACKLOGS].map(room),
            has_memory_for_catching_up: unwritten.bytes
                < budget.saturating_add(unwritten.bytes_a_flush),
            memory_for_backlogs: budget.saturating_sub(unwritten.bytes),
            is_disk_behind: unwritten.are_queued
                || unwritten.of_server >= MAX_FLUSHES_UNWRITTEN / 2,
        }
    }

    /// When the whole fleet is catching up, it too must be held to the disk's rate.
    pub fn rank(&self, class: Class) -> Class {
        match class {
            Class::CatchingUp if !self.has_memory_for_catching_up => Class::Backlog,
            class => class,
        }
    }
}

/// A leader tells only backlogs from the rest.
fn lane(class: Class) -> usize {
    usize::from(class == Class::Backlog)
}

/// Shares out a leader's [`Headroom`], and remembers when it last had any.
pub(crate) struct AdmissionControl {
    /// A token bucket, in bytes, and when it was last filled. The last packet to be admitted may overdraw it.
    backlog_credit: (f64, Duration),
    waitlists: [Waitlist; 2],
    had_room_for_fresh: Option<Duration>,
    /// With a disk that was keeping up.
    had_room_for_backlogs: Duration,
    /// When it last had that or came nearer to it, and how many flushes are in the way.
    progress: (Duration, usize),
}

impl AdmissionControl {
    pub fn new(now: Duration) -> Self {
        Self {
            backlog_credit: (f64::MAX, now),
            waitlists: Default::default(),
            had_room_for_fresh: None,
            had_room_for_backlogs: now,
            progress: (now, 0),
        }
    }

    pub fn note(&mut self, headroom: &Headroom, drafted_bytes: usize, now: Duration) {
        let ((credit, filled_at), memory) =
            (self.backlog_credit, headroom.memory_for_backlogs as f64);
        let earned = memory * now.saturating_sub(filled_at).div_duration_f64(SPEND_OVER);
        self.backlog_credit = (memory.min(credit + earned), now);

        if self.fits(Class::Fresh, headroom, drafted_bytes) {
            self.had_room_for_fresh = Some(now);
        }
        if self.fits(Class::Backlog, headroom, drafted_bytes) && !headroom.is_disk_behind {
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

    pub fn fits(&self, class: Class, headroom: &Headroom, drafted_bytes: usize) -> bool {
        drafted_bytes < headroom.entry_bytes[lane(class)]
            && (class != Class::Backlog || self.backlog_credit.0 > 0.0)
    }

    /// Only what is saved is charged, so that replays cannot use up the credit.
    pub fn charge(&mut self, class: Class, bytes: usize, now: Duration) {
        self.waitlists[lane(class)].on_admitted(now);
        if class == Class::Backlog {
            self.backlog_credit.0 -= bytes as f64;
        }
    }

    /// Returns how long the vehicle should wait.
    pub fn refuse(&mut self, class: Class, now: Duration) -> Duration {
        self.waitlists[lane(class)].join(now)
    }

    /// A probe is one byte, so it need not win a race with the reports that it stands for.
    pub fn admits_a_probe(&self, now: Duration) -> bool {
        self.had_room_for_fresh
            .is_some_and(|at| now <= at + Duration::from_millis(500))
    }

    pub fn backlogs_refused_for(&self, now: Duration) -> Duration {
        let queued_for = self.waitlists[lane(Class::Backlog)].has_stood_for(now);
        queued_for.max(now.saturating_sub(self.had_room_for_backlogs))
    }

    pub fn flushes_stuck_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.progress.0)
    }
}
