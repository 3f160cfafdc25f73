//! When work moves on to its next server.
//!
//! A wake-up, a frame and a sync cost as much as dozens of reports, so reports travel in batches.
//! Waiting for a batch at each of a report's six hops would make it wait six times. Instead the whole
//! group keeps one batch interval, by group time: receivers forward as each begins, leaders propose just after that, and
//! every later step happens at once. A report waits once, and a follower gets all its leaders' entries
//! together and syncs them once.
//!
//! Reports for a far site's shards are the slowest of all, and miss the proposal that they were sent
//! for. So they may have a shorter batch interval of their own. At the design's 833 reports a second:
//!
//! ```text
//! 0 ms          5         10                 25            30        35                 50
//! forward all   propose   write, respond     forward far   propose   write, respond     forward all
//! ```
//!
//! Nothing but cost depends on servers agreeing about the batch interval.

use std::{mem, time::Duration};

use replication::TICK;

use crate::{context::Context, load::Load, receiver::Destinations};

/// From the start of an interval until leaders propose: time for the servers of a site to open and forward a batch.
const PROPOSE_AFTER: Duration = Duration::from_millis(5);
/// The share of the time between proposals for which writes gather to share one sync. Entries from
/// the nearest leaders come within it, and it is those that a commit waits for.
const WRITES_GATHER_FOR: u32 = 5;
/// For this long after a report for a far shard, datagrams are looked at as often as far reports are forwarded.
const FAR_LATELY: Duration = Duration::from_secs(1);
/// The least time between a resting server's turns, so that replies share a wake-up.
const SLOW_TURN: Duration = Duration::from_millis(4);
/// After a tick a quiet server rests for this long, so that its peers' heartbeats share a wake-up.
const HEARTBEATS_GATHER_FOR: Duration = Duration::from_millis(10);
/// An idle server is quiet if it has taken no more turns since the last tick than heartbeats account for.
const QUIET_TURNS: u32 = 6;

/// A vehicle with one packet in flight sends only as fast as it is answered. For this long after
/// one seems to be doing so, proposals come at least this often.
const STOP_AND_WAIT_LASTS: Duration = Duration::from_secs(1);
const STOP_AND_WAIT_PROPOSE: Duration = Duration::from_millis(25);
/// A tick with this many reports a second is believed at once.
const SUDDEN_LOAD: u64 = 2_000;

/// How often each step is taken. These divide the tick, so that heartbeats share frames with entries,
/// and divide each other, so that a quiet server is still in step with a busy one.
#[derive(Clone, Copy)]
struct Intervals {
    forward_near: Duration,
    forward_far: Duration,
    propose: Duration,
    /// Whether wake-ups are most of its cost, and worth a few milliseconds to avoid.
    rests: bool,
}

const fn intervals(near_us: u64, far_us: u64, propose_us: u64, rests: bool) -> Intervals {
    let (forward_near, forward_far) = (
        Duration::from_micros(near_us),
        Duration::from_micros(far_us),
    );
    Intervals {
        forward_near,
        forward_far,
        propose: Duration::from_micros(propose_us),
        rests,
    }
}

/// By load, in reports a second. A busier server fills a batch sooner, so it can spare its reports some
/// of the wait for little CPU.
const INTERVALS_BY_LOAD: [(u64, Intervals); 5] = [
    // With nothing to batch a short batch interval is free, and a sudden load finds it ready.
    (0, intervals(12_500, 12_500, 12_500, false)),
    // At so low a load, a longer wait does not enlarge forwarded batches. It does put more reports in
    // each Raft entry, which saves syncs.
    (1, intervals(25_000, 25_000, 100_000, true)),
    (100, intervals(50_000, 25_000, 25_000, true)),
    (2_000, intervals(25_000, 25_000, 25_000, false)),
    (8_000, intervals(12_500, 12_500, 12_500, false)),
];

pub(crate) struct BatchTimer {
    intervals: Intervals,
    /// In reports a second, smoothed.
    load: u64,
    is_idle: bool,
    /// Reports are let through from these times on. While none come they stay in the past, so a quiet
    /// group adds no wait at all.
    near_from: Duration,
    far_from: Duration,
    /// See [`FAR_LATELY`].
    far_until: Duration,
    /// When the proposal that has been begun is to be made.
    propose_at: Option<Duration>,
    next_tick: Duration,
    turns_since_tick: u32,
    /// See [`HEARTBEATS_GATHER_FOR`].
    quiet_until: Duration,
    /// Until when the log write that has been begun may wait for more.
    write_by: Option<Duration>,
    /// When the load was last measured, and the count of reports then.
    measured: (Duration, u64),
}

impl BatchTimer {
    pub fn new(now: Duration) -> Self {
        Self {
            intervals: INTERVALS_BY_LOAD[0].1,
            load: 0,
            is_idle: true,
            near_from: now,
            far_from: now,
            far_until: now,
            propose_at: None,
            next_tick: now,
            turns_since_tick: 0,
            quiet_until: now,
            write_by: None,
            measured: (now, 0),
        }
    }

    /// Which of the reports that are `waiting` to forward now. They are taken to have gone.
    pub fn forwards(&mut self, waiting: Destinations, cx: &Context) -> Destinations {
        let now = cx.now;
        let going = Destinations {
            near: waiting.near && now >= self.near_from,
            far: waiting.far && now >= self.far_from,
        };
        if going.near {
            self.near_from = next(self.intervals.forward_near, Duration::ZERO, cx);
        }
        // Congestion delays them far more than rests do.
        if waiting.far && !cx.congestion.is_severe() {
            self.far_until = now + FAR_LATELY;
        }
        if going.far || (self.far_from..self.far_until).contains(&now) {
            self.far_from = next(self.intervals.forward_far, Duration::ZERO, cx);
        }
        going
    }

    /// Whether to propose now what is waiting. The first request of a batch interval waits for the others.
    pub fn proposes(&mut self, is_waiting: bool, cx: &Context) -> bool {
        self.plan_proposal(is_waiting, cx);
        self.propose_at
            .take_if(|at| self.is_idle || cx.now >= *at)
            .is_some()
    }

    /// Sets a time for what is waiting to be proposed, unless it has one.
    pub fn plan_proposal(&mut self, is_waiting: bool, cx: &Context) {
        let first_chance = || next(self.intervals.propose, PROPOSE_AFTER, cx);
        self.propose_at = is_waiting.then(|| self.propose_at.unwrap_or_else(first_chance));
    }

    /// Whether to write now what is waiting. A write that comes at no usual time, as it does from a far
    /// leader, is made at once.
    pub fn writes(&mut self, is_waiting: bool, cx: &Context) -> bool {
        if is_waiting && self.write_by.is_none() {
            let proposals_began = next(self.intervals.propose, PROPOSE_AFTER, cx)
                .saturating_sub(self.intervals.propose);
            self.write_by = Some(proposals_began + self.intervals.propose / WRITES_GATHER_FOR);
        }
        self.write_by.take_if(|by| cx.now >= *by).is_some()
    }

    /// When the next turn is due if nothing arrives, with these reports waiting.
    pub fn next_turn(&self, waiting: Destinations) -> Duration {
        let forwards = [
            waiting.near.then_some(self.near_from),
            waiting.far.then_some(self.far_from),
        ];
        forwards
            .into_iter()
            .chain([self.propose_at, self.write_by])
            .flatten()
            .fold(self.next_tick, Duration::min)
    }

    /// Whatever arrives before this would only wait, or is better taken together with what follows it.
    /// Far reports have no time to spare for that.
    pub fn rests_until(&self, waiting: Destinations, now: Duration) -> Duration {
        let due = self.next_turn(waiting);
        match self.intervals.rests && now >= self.far_until {
            true if due <= now + PROPOSE_AFTER => due,
            true => now + SLOW_TURN,
            false => self.quiet_until.min(due).max(now),
        }
    }

    pub fn takes_datagrams_at(&self, now: Duration) -> Duration {
        if now < self.far_until {
            self.far_from
        } else {
            self.near_from
        }
    }

    /// Call once a turn. Returns whether a tick is due. If so, it is taken to have been made.
    pub fn ticks(&mut self, cx: &Context, load: &Load) -> bool {
        self.turns_since_tick += 1;
        if cx.now < self.next_tick {
            return false;
        }
        // Never two ticks close together, after a late one: they count towards timeouts.
        let next = next(TICK, PROPOSE_AFTER, cx);
        self.next_tick = if next < cx.now + TICK / 2 {
            next + TICK
        } else {
            next
        };
        self.adapt(cx, load);
        if mem::take(&mut self.turns_since_tick) <= QUIET_TURNS && self.is_idle {
            self.quiet_until = cx.now + HEARTBEATS_GATHER_FOR;
        }
        true
    }

    fn adapt(&mut self, cx: &Context, load: &Load) {
        // Each report is applied by five servers. Counting those makes a shard's servers agree.
        let reports = load.reports_applied / directory::REPLICAS as u64;
        let (since, reports_then) = mem::replace(&mut self.measured, (cx.now, reports));
        let a_second = (reports - reports_then) * 1000 / (cx.now - since).as_millis().max(1) as u64;
        // Congestion leaves empty ticks, and brings a vehicle's reports together. Shorter intervals would only add to it.
        let is_congested = cx.congestion.is_severe();
        self.is_idle = a_second == 0 && !is_congested;
        // A tick holds few reports at a low load, and one late batch must not change the intervals.
        self.load = if a_second >= SUDDEN_LOAD {
            a_second
        } else {
            (3 * self.load + a_second) / 4
        };
        self.intervals = INTERVALS_BY_LOAD
            .iter()
            .rfind(|(load, _)| self.load >= *load)
            .expect("the first is for no load")
            .1;
        if !is_congested
            && load
                .saw_stop_and_wait_at
                .is_some_and(|at| cx.now < at + STOP_AND_WAIT_LASTS)
        {
            self.intervals.propose = self.intervals.propose.min(STOP_AND_WAIT_PROPOSE);
        }
    }
}

/// The next moment that is `offset` past a whole number of `every`, in group time.
fn next(every: Duration, offset: Duration, cx: &Context) -> Duration {
    let time = cx.stamp().map_or(cx.now, |stamp| stamp.since_1970());
    let past = (time + every - offset).as_nanos() % every.as_nanos();
    cx.now + every - Duration::from_nanos(past as u64)
}
