//! When work moves on to its next server.
//!
//! A wake-up, a frame and a sync cost as much as dozens of reports, so reports travel in batches.
//! Waiting for a batch at each of a report's six hops would make it wait six times. Instead the whole
//! group keeps one batch interval, by group time, and receivers forward as each begins. Every later step happens as soon as
//! its usual [`senders`] have been heard. A report waits once, and a follower gets all its leaders' entries together and
//! syncs them once.
//!
//! A server spends the CPU that it has free on a short interval, once it has reports enough to share one. One that is short of CPU, or whose
//! link is full, lengthens the interval as far as the budget for the wait allows.
//!
//! Reports for a far site's shards are the slowest of all, and may miss the proposal that they were sent for. So they
//! may then have a shorter batch interval of their own. At 833 reports a second:
//!
//! ```text
//! 0 ms          2 to 7    by 14              33            35 to 40  by 47              67
//! forward all   propose   write, respond     forward far   propose   write, respond     forward all
//! ```
//!
//! Nothing but cost and a few milliseconds depend on servers agreeing about the batch interval.

mod rate;
mod senders;

use std::{mem, time::Duration};

use directory::ServerId;
use replication::TICK;

use self::{rate::Rate, senders::Senders};
use crate::{context::Context, load::Load, receiver::Destinations};

/// From the start of an interval. By the first a quiet site's servers have all forwarded, so their leader wakes once for
/// them. By the second a busy site's have, and the leader waits no longer.
const PROPOSE_FROM: Duration = Duration::from_millis(2);
const PROPOSE_BY: Duration = Duration::from_millis(7);
/// After that, the share of the time between proposals for which writes may gather to share one sync. Entries from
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
/// Two batches account for no more turns than this. So no other input can make a server spin.
const PROMPT_TURNS: u32 = 24;

/// A vehicle with one packet in flight sends only as fast as it is answered. For this long after
/// one seems to be doing so, proposals come at least this often. So do forwards, while most reports are of backlogs.
const STOP_AND_WAIT_LASTS: Duration = Duration::from_secs(1);
const STOP_AND_WAIT_RATE: Rate = Rate(30);
/// A short interval spends a link on headers, which leaves bulk little of a narrow one. Bulk lets the queue empty
/// now and then, so the link counts as full for this long after it has lagged.
const LINK_FULL_LASTS: Duration = Duration::from_secs(3);
/// A tick with this many reports a second is believed at once, if that is a doubling. It is more than two batches of a light load.
const SUDDEN_LOAD: u64 = 3_000;

/// How often each step is taken. Proposals come at every tick, so that heartbeats share frames with entries. Each rate
/// of forwarding is a multiple of the lower ones, so that a quiet server is still in step with a busy one.
#[derive(Clone, Copy)]
struct Rates {
    forward_near: Rate,
    forward_far: Rate,
    propose: Rate,
    /// Whether wake-ups are most of its cost, and worth a few milliseconds to avoid.
    is_light: bool,
}

const fn rates(near: u32, far: u32, propose: u32, is_light: bool) -> Rates {
    Rates {
        forward_near: Rate(near),
        forward_far: Rate(far),
        propose: Rate(propose),
        is_light,
    }
}

/// With nothing to batch a short batch interval is free, and a sudden load finds it ready.
const IDLE: Rates = rates(60, 60, 60, false);
/// While CPU is free. It costs a lightly loaded server a tenth of a core. An interval of 2 ms would take 10 ms more off
/// the wait, for over twice that. See journal/batches-follow-free-cpu.md.
const PROMPT: Rates = rates(90, 90, 90, false);
/// In reports a second. Below it nearly every report would have an entry to itself, and nine times the syncs.
const PROMPT_FROM: u64 = 100;
/// Likewise. From here on, reports cost more than wake-ups do.
const LOADED: u64 = 2_000;
/// Otherwise, by load in reports a second. These are the longest intervals that keep a far report's wait under 250 ms.
const SPARING_BY_LOAD: [(u64, Rates); 3] = [
    // At so low a load, a longer wait does not enlarge forwarded batches. It does put more reports in
    // each Raft entry, which saves syncs.
    (1, rates(30, 30, 10, true)),
    (PROMPT_FROM, rates(15, 30, 30, true)),
    (LOADED, rates(30, 30, 30, false)),
];

/// What input is to do to a server that is between two turns.
#[derive(Clone, Copy)]
pub enum Rest {
    /// Wake it at once, since each frame is a whole step of a batch.
    None,
    /// Wake it no sooner than this, and no more often than its turns may come.
    Until(Duration),
}

pub(crate) struct BatchTimer {
    rates: Rates,
    /// In reports a second, smoothed.
    load: u64,
    is_idle: bool,
    /// Reports are let through from these times on. While none come they stay in the past, so a quiet
    /// group adds no wait at all.
    near_from: Duration,
    far_from: Duration,
    /// See [`FAR_LATELY`].
    far_until: Duration,
    /// Those that forward to this server, and those whose entries it writes.
    receivers: Senders,
    leaders: Senders,
    /// Until when the proposal and the log write that have been begun may wait for more.
    propose_by: Option<Duration>,
    write_by: Option<Duration>,
    next_tick: Duration,
    turns_since_tick: u32,
    /// See [`HEARTBEATS_GATHER_FOR`].
    quiet_until: Duration,
    link_full_until: Duration,
    /// When the load was last measured, and the counts that it was measured by.
    measured: (Duration, [u64; 4]),
}

impl BatchTimer {
    pub fn new(now: Duration) -> Self {
        Self {
            rates: IDLE,
            load: 0,
            is_idle: true,
            near_from: now,
            far_from: now,
            far_until: now,
            receivers: Senders::default(),
            leaders: Senders::default(),
            propose_by: None,
            write_by: None,
            next_tick: now,
            turns_since_tick: 0,
            quiet_until: now,
            link_full_until: now,
            measured: (now, [0; 4]),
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
            self.near_from = self.rates.forward_near.next(Duration::ZERO, cx);
        }
        // Congestion delays them far more than rests do.
        if waiting.far && !cx.congestion.is_severe() {
            self.far_until = now + FAR_LATELY;
        }
        if going.far || (self.far_from..self.far_until).contains(&now) {
            self.far_from = self.rates.forward_far.next(Duration::ZERO, cx);
        }
        going
    }

    pub fn on_forwarded(&mut self, receiver: ServerId, cx: &Context) {
        self.proposal_deadline(cx);
        self.receivers.hear(receiver);
    }

    /// Whether to propose now what is waiting. The first request of a batch interval waits for the others.
    pub fn proposes(&mut self, is_waiting: bool, cx: &Context) -> bool {
        self.plan_proposal(is_waiting, cx);
        let is_due = |by: &mut Duration| {
            self.is_idle
                || cx.now >= *by
                || cx.now >= first_chance(*by) && self.receivers.batch_goes_early()
        };
        self.propose_by.take_if(is_due).is_some()
    }

    /// Sets a time for what is waiting to be proposed, unless it has one.
    pub fn plan_proposal(&mut self, is_waiting: bool, cx: &Context) {
        self.propose_by = match self.propose_by {
            None if is_waiting => Some(self.proposal_deadline(cx)),
            planned => planned.filter(|_| is_waiting),
        };
    }

    fn proposal_deadline(&mut self, cx: &Context) -> Duration {
        let next = || self.rates.propose.next(PROPOSE_BY, cx);
        self.receivers.deadline(cx.now, next)
    }

    /// A replica that follows `leader`, or is that leader, has something to write.
    pub fn on_log_change(&mut self, leader: ServerId, cx: &Context) {
        self.write_deadline(cx);
        self.leaders.hear(leader);
    }

    /// Whether to write now what is waiting. A write that comes at no usual time, as it does from a far
    /// leader, is made at once.
    pub fn writes(&mut self, is_waiting: bool, cx: &Context) -> bool {
        if is_waiting && self.write_by.is_none() {
            self.write_by = Some(self.write_deadline(cx));
        }
        let gathers_for = self.writes_gather_until();
        let is_due = |by: &mut Duration| {
            cx.now >= *by || cx.now + gathers_for < *by || self.leaders.batch_goes_early()
        };
        self.write_by.take_if(is_due).is_some()
    }

    /// An election has three syncs in a row, and nothing comes to share them.
    pub fn write_at_once(&mut self, now: Duration) {
        self.write_by = Some(now);
    }

    fn write_deadline(&mut self, cx: &Context) -> Duration {
        let (rate, offset) = (self.rates.propose, self.writes_gather_until());
        self.leaders.deadline(cx.now, || rate.next(offset, cx))
    }

    /// From the start of an interval.
    fn writes_gather_until(&self) -> Duration {
        PROPOSE_BY + self.rates.propose.interval() / WRITES_GATHER_FOR
    }

    /// When the next turn is due if nothing arrives, with these reports waiting.
    pub fn next_turn(&self, waiting: Destinations, now: Duration) -> Duration {
        let forwards = [
            waiting.near.then_some(self.near_from),
            waiting.far.then_some(self.far_from),
        ];
        let first_chance = self.propose_by.map(first_chance).filter(|it| *it > now);
        forwards
            .into_iter()
            .chain([first_chance, self.propose_by, self.write_by])
            .flatten()
            .fold(self.tick_by(), Duration::min)
    }

    /// Whatever arrives during a rest would only wait, or is better taken together with what follows it.
    /// Far reports have no time to spare for that.
    pub fn rest(&self, waiting: Destinations, now: Duration) -> Rest {
        let due = self.next_turn(waiting, now);
        if !self.rates.is_light || now < self.far_until {
            Rest::Until(self.quiet_until.min(due).max(now))
        } else if self.propose_by.map(first_chance) == Some(due) && due <= now + SLOW_TURN {
            Rest::Until(due)
        } else if !self.leaders.are_several() && self.turns_since_tick < PROMPT_TURNS {
            Rest::None
        } else if due <= now + SLOW_TURN * 5 / 4 {
            Rest::Until(due)
        } else {
            Rest::Until(now + SLOW_TURN)
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.load >= LOADED
    }

    pub fn takes_datagrams_at(&self, now: Duration) -> Duration {
        if now < self.far_until {
            self.far_from
        } else {
            self.near_from
        }
    }

    /// A tick proposes whatever is waiting, and so it waits for its interval's proposal.
    fn tick_by(&self) -> Duration {
        let is_of_its_interval = |by: &Duration| *by <= self.next_tick + PROPOSE_BY + PROPOSE_FROM;
        (self.propose_by.filter(is_of_its_interval))
            .map_or(self.next_tick, |by| by.max(self.next_tick))
    }

    /// Call once a turn. Returns whether a tick is due. If so, it is taken to have been made.
    pub fn ticks(&mut self, shards: impl FnOnce() -> usize, cx: &Context, load: &Load) -> bool {
        self.turns_since_tick += 1;
        if cx.now < self.tick_by() {
            return false;
        }
        // Never two ticks close together, after a late one: they count towards timeouts.
        let next = Rate::every(TICK).next(Duration::ZERO, cx);
        self.next_tick = if next < cx.now + TICK / 2 {
            next + TICK
        } else {
            next
        };
        self.adapt(shards(), cx, load);
        if mem::take(&mut self.turns_since_tick) <= QUIET_TURNS && self.is_idle {
            self.quiet_until = cx.now + HEARTBEATS_GATHER_FOR;
        }
        true
    }

    /// `shards` is how many this server has a replica of.
    fn adapt(&mut self, shards: usize, cx: &Context, load: &Load) {
        // Both are counted in fives, so that a lone report leaves a server idle.
        let (counters, five) = (&load.counters, directory::REPLICAS as u64);
        let counts = [
            counters.datagrams / five,
            load.reports_applied / five,
            counters.reports_saved,
            counters.acks,
        ];
        let (since, before) = mem::replace(&mut self.measured, (cx.now, counts));
        let [received, applied, saved, acks] = [0, 1, 2, 3].map(|nth| counts[nth] - before[nth]);
        // A shard usually takes one server's share, and counting what its replicas apply makes their servers agree.
        // But datagrams go on coming while slow disks apply nothing.
        let reports = (five * received).max((five * applied).div_ceil(five.max(shards as u64)));
        let a_second = reports * 1000 / (cx.now - since).as_millis().max(1) as u64;
        // Congestion leaves empty ticks, and brings a vehicle's reports together. Shorter intervals would only add to it.
        let is_congested = cx.congestion.is_severe();
        self.is_idle = a_second == 0 && !is_congested;
        if cx.congestion.is_link_full() {
            self.link_full_until = cx.now + LINK_FULL_LASTS;
        }
        // A tick holds few reports at a low load, and one late batch must not change the intervals.
        self.load = if a_second >= SUDDEN_LOAD.max(2 * self.load) {
            a_second
        } else {
            (3 * self.load + a_second) / 4
        };
        self.rates = match SPARING_BY_LOAD.iter().rfind(|(load, _)| self.load >= *load) {
            None => IDLE,
            Some((_, sparing)) if cx.now < self.link_full_until || load.cpu.is_short() => *sparing,
            Some((_, sparing)) if self.load < PROMPT_FROM => *sparing,
            Some(_) => PROMPT,
        };
        if !is_congested
            && load
                .saw_stop_and_wait_at
                .is_some_and(|at| cx.now < at + STOP_AND_WAIT_LASTS)
        {
            self.rates.propose = self.rates.propose.max(STOP_AND_WAIT_RATE);
        }
        // Those reports come from afar, and one that just misses a proposal must not wait a whole tick for the next.
        if !is_congested && load.leads_for_another {
            self.rates.propose = self.rates.propose.max(self.rates.forward_far);
        }
        if !is_congested && saved > 2 * acks {
            self.rates.forward_near = self.rates.forward_near.max(STOP_AND_WAIT_RATE);
        }
    }
}

fn first_chance(propose_by: Duration) -> Duration {
    propose_by.saturating_sub(PROPOSE_BY - PROPOSE_FROM)
}
