//! How much more a leader can take. As it fills up it refuses backlogs first, and then everything.

use std::time::Duration;

use super::Run;

/// Beyond this, more would only wait longer: it is over a second of the busiest shard's traffic.
const MOST_UNCOMMITTED_BYTES: usize = 8 << 20;
/// Packets that carry a backlog are refused sooner, so that quiet vehicles' fresh reports go first.
const MOST_UNCOMMITTED_BYTES_FOR_BACKLOGS: usize = MOST_UNCOMMITTED_BYTES / 4;
/// A retry may have picked up one more report. A packet with more than that carries a backlog.
const FRESH_REPORTS: usize = 2;
/// A shard that has this many cuts unwritten is behind.
const CUTS_BEHIND: usize = 2;
/// Once all of a server's replicas have this many between them, one that is behind takes nothing, which
/// bounds memory. Short of it, a disk that turns slow for a while costs memory instead of waits.
const MOST_CUTS_UNWRITTEN: usize = 14;

/// The cuts that the disk has yet to write.
#[derive(Clone, Copy)]
pub(crate) struct Unwritten {
    pub of_shard: usize,
    pub of_server: usize,
    /// Those of the shard's that wait for this disk to write their pieces. The rest wait for a seal.
    pub queued: usize,
}

impl Unwritten {
    fn is_behind(self) -> bool {
        self.of_shard >= CUTS_BEHIND
    }

    /// Backlogs come far faster than any disk cuts them, and must leave room for fresh reports. A wait for
    /// a seal takes round trips however fast the disk is, so it counts only as memory.
    fn shuts_out_backlogs(self) -> bool {
        self.queued >= CUTS_BEHIND || self.of_server >= MOST_CUTS_UNWRITTEN / 2
    }

    pub fn is_too_many(self) -> bool {
        self.is_behind() && self.of_server >= MOST_CUTS_UNWRITTEN
    }
}

/// How many more bytes a leader can take, of each kind of packet.
pub(crate) struct Room {
    /// The flushes that must end to make more: the shard's own if it is behind, or else any on the server.
    flushes_in_the_way: usize,
    for_fresh: usize,
    for_backlogs: usize,
}

impl Room {
    pub fn with(uncommitted_bytes: usize, unwritten: Unwritten) -> Self {
        let room = |most_bytes: usize, is_shut| {
            if is_shut { 0 } else { most_bytes.saturating_sub(uncommitted_bytes) }
        };
        Self {
            flushes_in_the_way: if unwritten.is_behind() { unwritten.of_shard } else { unwritten.of_server },
            for_fresh: room(MOST_UNCOMMITTED_BYTES, unwritten.is_too_many()),
            for_backlogs: room(MOST_UNCOMMITTED_BYTES_FOR_BACKLOGS, unwritten.shuts_out_backlogs()),
        }
    }

    pub fn fits(&self, reports: Run<'_>, drafted_bytes: usize) -> bool {
        drafted_bytes < self.for_backlogs
            || drafted_bytes < self.for_fresh && reports.count() <= FRESH_REPORTS
    }
}

/// When a leader last had room for each kind of packet. One that is merely busy has some every moment or two.
pub(crate) struct LastRoom {
    for_fresh: Option<Duration>,
    for_backlogs: Duration,
    /// When it last had that or came nearer to it, and how many flushes are in the way.
    progress: (Duration, usize),
}

impl LastRoom {
    pub fn new(now: Duration) -> Self {
        Self { for_fresh: None, for_backlogs: now, progress: (now, 0) }
    }

    pub fn note(&mut self, room: &Room, drafted_bytes: usize, now: Duration) {
        if drafted_bytes < room.for_fresh {
            self.for_fresh = Some(now);
        }
        if drafted_bytes < room.for_backlogs {
            self.for_backlogs = now;
        }
        let (at, flushes) = self.progress;
        let at = if room.flushes_in_the_way < flushes { now } else { at.max(self.for_backlogs) };
        self.progress = (at, room.flushes_in_the_way);
    }

    /// A probe is one byte, so it need not win a race with the reports that it stands for.
    pub fn admits_a_probe(&self, now: Duration) -> bool {
        self.for_fresh.is_some_and(|at| now <= at + Duration::from_millis(500))
    }

    pub fn backlogs_refused_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.for_backlogs)
    }

    pub fn flushes_stuck_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.progress.0)
    }
}
