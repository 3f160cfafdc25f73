//! When work moves on to its next server.
//!
//! A wake-up, a frame and a sync cost as much as dozens of reports, so reports travel in batches.
//! Waiting for a batch at each of a report's six hops would make it wait six times. Instead the whole
//! group keeps one beat, by group time: receivers forward on it, leaders propose just after it, and
//! every later step happens at once. A report waits once, and a follower gets all its leaders' entries
//! together and syncs them once.
//!
//! Nothing but cost depends on servers agreeing about the beat.

use std::{mem, time::Duration};

use replication::TICK;

use crate::local::Local;

/// From the beat until leaders propose: time for the servers of a site to open and forward a batch.
const PROPOSE_AFTER: Duration = Duration::from_millis(5);
/// The share of a beat, after leaders propose, for which writes gather to share one sync. Entries from
/// the nearest leaders come within it, and it is those that a commit waits for.
const WRITES_GATHER_FOR: u32 = 5;

/// An ask from far away misses the proposal that it was sent for, and waits for the next. It should not
/// have waited out a long beat here as well.
const LONGEST_FORWARD_WAIT: Duration = Duration::from_millis(25);

/// The beat for each load, in reports a second. A busier server fills a batch sooner, so it can spare
/// its reports some of the wait for little CPU. Beats divide the tick, so that heartbeats share frames
/// with entries, and divide each other, so that a quiet server is still in step with a busy one.
const BEATS: [(u64, Duration); 4] = [
    // With nothing to batch a short beat is free, and a sudden load finds it ready.
    (0, Duration::from_micros(12_500)),
    (1, Duration::from_millis(50)),
    (200, Duration::from_millis(25)),
    (8_000, Duration::from_micros(12_500)),
];

pub(crate) struct Beat {
    length: Duration,
    /// Work is let through once a beat, from these times on. If none came they stay in the past, so a
    /// quiet group adds no wait at all.
    pub forward_from: Duration,
    pub propose_from: Duration,
    pub next_tick: Duration,
    /// Until when the log write that has been begun may wait for more.
    pub write_by: Option<Duration>,
    /// When the load was last measured, and the count of reports then.
    measured: (Duration, u64),
}

impl Beat {
    pub fn new(now: Duration) -> Self {
        Self {
            length: BEATS[0].1,
            forward_from: now,
            propose_from: now,
            next_tick: now,
            write_by: None,
            measured: (now, 0),
        }
    }

    pub fn forwarded(&mut self, local: &Local) {
        self.forward_from = next(self.length.min(LONGEST_FORWARD_WAIT), Duration::ZERO, local);
    }

    pub fn proposed(&mut self, local: &Local) {
        self.propose_from = next(self.length, PROPOSE_AFTER, local);
    }

    /// A write that comes at any other time, as it does from a far leader, is made at once.
    pub fn wrote(&mut self, local: &Local) {
        let proposals_began = next(self.length, PROPOSE_AFTER, local).saturating_sub(self.length);
        self.write_by.get_or_insert(proposals_began + self.length / WRITES_GATHER_FOR);
    }

    /// Whether a tick is due. If so, it is taken to have been made.
    pub fn ticks(&mut self, local: &Local) -> bool {
        if local.now < self.next_tick {
            return false;
        }
        // Never two ticks close together, after a late one: they count towards timeouts.
        let next = next(TICK, PROPOSE_AFTER, local);
        self.next_tick = if next < local.now + TICK / 2 { next + TICK } else { next };
        self.adapt(local);
        true
    }

    fn adapt(&mut self, local: &Local) {
        // Each report is applied by five servers. Counting those makes a shard's servers agree.
        let reports = local.reports_applied / directory::REPLICAS as u64;
        let (since, reports_then) = mem::replace(&mut self.measured, (local.now, reports));
        let a_second = (reports - reports_then) * 1000 / (local.now - since).as_millis().max(1) as u64;
        self.length = BEATS.iter().rfind(|(load, _)| a_second >= *load).expect("the first is for no load").1;
    }
}

/// The next moment that is `offset` past a whole number of `every`, in group time.
fn next(every: Duration, offset: Duration, local: &Local) -> Duration {
    let time = local.stamp().map_or(local.now, |stamp| stamp.since_1970());
    let past = (time + every - offset).as_nanos() % every.as_nanos();
    local.now + every - Duration::from_nanos(past as u64)
}
