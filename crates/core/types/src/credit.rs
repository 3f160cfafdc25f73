//! How much bulk may be on its way: the one controller of backlogs, of catching up and of repair.
//!
//! Whatever is slowest on a path, be it a link, a loop or a disk, shows as a queue, and so in the time that a
//! round trip takes. The least such time is the path's *base*, and the rest is *lag*. Credit grows while lag is under
//! a target and shrinks while it is over. So bulk fills what is spare, and fresh work waits behind it for about that
//! target. Credit comes back only with an answer, so a path that stops takes no more. Nothing here is a rate.

use std::time::Duration;

/// The lag that bulk may cause. It is under the buffers of most routers, and what makes a link count as slow.
pub const BULK_LAG: Duration = Duration::from_millis(40);

/// The same, for bulk that vehicles are being kept waiting for.
pub const CATCHING_UP_LAG: Duration = Duration::from_millis(150);

/// What a flow has before it knows its path.
const FIRST_MESSAGES: usize = 2;
/// Whatever the lag, each round adds this part of the geometric mean of the limit and a message. That is relatively more
/// for a small flow, so those that share a queue even out and none stops. It is little, since hundreds may share one.
const GROWTH: f64 = 1.0 / 12.0;
/// Fresh work waits behind a whole burst at every hop. So unless its round trip is short, a flow spends its limit in this many.
const BURSTS: usize = 3;
/// Over a round trip they may come to this much of the limit, so that it is the limit which holds a flow back.
const PACE: f64 = 1.25;
/// See [`Credit::doubling`]. Only a path whose whole round trip is shorter than the target allows more than a doubling.
const MAX_LEAP: f64 = 4.0;
/// With no answer for this long, no fresh work shares the path.
const ALONE_AFTER: Duration = Duration::from_millis(250);
/// If no round trip has been near the base for half of this, either the path has changed or the queue has never emptied.
/// To find out, the flow *rests*. All rest at multiples of this by a shared clock, or none would see its queue empty.
const REST_EVERY: Duration = Duration::from_secs(10);
/// A rest ends once this many rounds in a row have found the queue no shorter.
const REST_ROUNDS: u8 = 2;

/// One flow's window, in bytes. Every time is monotonic.
pub struct Credit {
    target: Duration,
    message: usize,
    /// See [`Self::doubling`].
    may_double: bool,
    /// See [`Self::through_syncs`].
    waits_for_syncs: bool,
    limit: usize,
    spent: usize,
    /// By how many bytes it was ahead of its pace, and when.
    ahead: (usize, Duration),
    answered_at: Duration,
    base: Duration,
    near_base_at: Duration,
    /// How far the shared clock is ahead, within [`REST_EVERY`].
    phase: Duration,
    round: Round,
    /// The lag of the last round, and when that ended.
    last: (Duration, Duration),
    /// The least round trip of the present rest, and the rounds that it has left.
    rest: Option<(Duration, u8)>,
}

/// It lasts until something that was sent after its start is answered. Only the least delays in it count, since a
/// queue that did not stand for a whole round is not one that less bulk would shorten.
struct Round {
    round_trip: Duration,
    reported_lag: Duration,
    most_spent: usize,
}

impl Round {
    fn with(spent: usize) -> Self {
        Self {
            round_trip: Duration::MAX,
            reported_lag: Duration::MAX,
            most_spent: spent,
        }
    }
}

impl Credit {
    /// `message` is the usual length of one. Flows that share a queue divide it in proportion to that.
    pub fn new(target: Duration, message: usize) -> Self {
        Self {
            target,
            message,
            may_double: false,
            waits_for_syncs: false,
            limit: FIRST_MESSAGES * message,
            spent: 0,
            ahead: Default::default(),
            answered_at: Duration::ZERO,
            base: Duration::MAX,
            near_base_at: Duration::ZERO,
            phase: Duration::ZERO,
            round: Round::with(0),
            last: Default::default(),
            rest: None,
        }
    }

    /// For a flow that has each burst answered as a whole. The least delay of a round is otherwise that of the head of
    /// its burst, and to double on that would overshoot.
    #[must_use]
    pub fn doubling(self) -> Self {
        Self {
            may_double: true,
            ..self
        }
    }

    /// For a flow whose answers wait for a disk. Credit grows only once a round, and if syncs are slow it would
    /// take a minute to fill such a path. So it begins with as many times more as the path's lag varies by.
    #[must_use]
    pub fn through_syncs(self) -> Self {
        Self {
            waits_for_syncs: true,
            ..self
        }
    }

    /// For a flow that must begin with less than usual.
    #[must_use]
    pub fn beginning_with(self, limit: usize) -> Self {
        Self { limit, ..self }
    }

    /// How many bytes may be on their way, when it is not resting.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// How many bytes may be on their way now.
    pub fn window(&self) -> usize {
        if self.rest.is_some() { 1 } else { self.limit }
    }

    /// While this is not zero, a message of any length may be sent.
    pub fn left(&self, now: Duration) -> usize {
        // Only answers raise the pace, so a flow that has stopped getting them sends again.
        let ahead = match now < self.answered_at + ALONE_AFTER {
            true => self.ahead_of_pace(now),
            false => self.spent,
        };
        let burst = (self.limit / self.bursts()).max(self.limit.min(FIRST_MESSAGES * self.message));
        (self.window().saturating_sub(self.spent)).min(burst.saturating_sub(ahead))
    }

    fn bursts(&self) -> usize {
        let fitting = 2.0 * self.round_trip().div_duration_f64(BULK_LAG);
        (fitting as usize).clamp(1, if self.may_double { 1 } else { BURSTS })
    }

    fn round_trip(&self) -> Duration {
        self.base.saturating_add(self.last.0)
    }

    fn ahead_of_pace(&self, now: Duration) -> usize {
        let (bytes, at) = self.ahead;
        let rounds = now.saturating_sub(at).div_duration_f64(self.round_trip());
        let ahead = bytes.saturating_sub((PACE * self.limit as f64 * rounds) as usize);
        // A message far longer than the limit takes many rounds to pay for, unless it has left no queue.
        match self.last.0 <= self.target {
            true => ahead.min(self.spent + self.message),
            false => ahead,
        }
    }

    /// For a flow whose rank has changed.
    pub fn set_target(&mut self, target: Duration) {
        self.target = target;
    }

    /// Whether a message may go beyond the limit, because others that are on their way are of no use without it.
    pub fn may_overdraw(&self) -> bool {
        self.spent < self.limit + self.limit / 2 + self.message
    }

    /// For bytes that are being sent.
    pub fn spend(&mut self, bytes: usize, now: Duration) {
        if bytes > 0 {
            self.ahead = (
                self.ahead_of_pace(now).min(self.spent + self.limit) + bytes,
                now,
            );
        }
        self.spent += bytes;
        self.round.most_spent = self.round.most_spent.max(self.spent);
    }

    /// For bytes that have been answered, or given up for lost.
    pub fn refund(&mut self, bytes: usize) {
        self.spent -= bytes;
    }

    /// The lag of the last round, if that ended after `since`.
    pub fn lag_since(&self, since: Duration) -> Option<Duration> {
        let (lag, at) = self.last;
        (at > since).then_some(lag)
    }

    /// Takes the answer to anything that took this path, bulk or not. `reported_lag` is that of queues which the
    /// bulk adds to, but the answer did not wait in.
    pub fn on_answer(&mut self, sent_at: Duration, reported_lag: Duration, now: Duration) {
        self.answered_at = now;
        let round = &mut self.round;
        round.round_trip = round.round_trip.min(now.saturating_sub(sent_at));
        round.reported_lag = round.reported_lag.min(reported_lag);
        if sent_at >= self.last.1 {
            let round = std::mem::replace(round, Round::with(self.spent));
            self.ahead = (self.ahead_of_pace(now), now);
            self.end_round(&round, now);
        }
    }

    /// Takes a reading of a clock that other servers' flows go by too.
    pub fn align(&mut self, shared: Duration, now: Duration) {
        let ahead_ms = shared.as_millis() as i128 - now.as_millis() as i128;
        self.phase =
            Duration::from_millis(ahead_ms.rem_euclid(REST_EVERY.as_millis() as i128) as u64);
    }

    fn cycle_at(&self, time: Duration) -> u64 {
        (time + self.phase).as_secs() / REST_EVERY.as_secs()
    }

    fn first_limit(&self) -> usize {
        let times = match self.waits_for_syncs {
            true => varies_by(self.base).div_duration_f64(BULK_LAG).max(1.0),
            false => 1.0,
        };
        ((FIRST_MESSAGES * self.message) as f64 * times) as usize
    }

    /// What it may go back to without having used it. A flow that may double needs no such help.
    fn unproven_limit(&self) -> usize {
        match self.may_double {
            true => self.first_limit().min(self.limit),
            false => self.first_limit(),
        }
    }

    fn target_for_path(&self) -> Duration {
        self.target.max(varies_by(self.base))
    }

    fn end_round(&mut self, round: &Round, now: Duration) {
        let is_first = self.base == Duration::MAX;
        self.base = self.base.min(round.round_trip);
        if is_first && self.waits_for_syncs {
            self.limit = self.first_limit();
        }
        let lag = (round.round_trip - self.base).max(round.reported_lag);
        let (last_lag, _) = std::mem::replace(&mut self.last, (lag, now));
        let target = self.target_for_path();
        if lag <= target / 4 {
            (self.near_base_at, self.rest) = (now, None);
        }
        // No bulk causes such lag for long, and this flow has as good as rested. So its path has probably changed.
        let is_strange = !self.may_double
            && round.most_spent <= self.first_limit() + self.message
            && round.round_trip > self.base + 3 * target.max(CATCHING_UP_LAG);
        let noticeable = self.target.max(varies_by(round.round_trip)) / 8;
        if let Some((least, rounds)) = &mut self.rest {
            *rounds = match round.round_trip + noticeable < *least {
                true => REST_ROUNDS,
                false => *rounds - 1,
            };
            *least = round.round_trip.min(*least);
            if *rounds == 0 {
                // A flow that was idle rests alone, and would take the queue of others for distance.
                let most = match self.may_double {
                    true => 2 * self.base + self.target,
                    false => *least,
                };
                (self.base, self.near_base_at, self.rest) = (most.min(*least), now, None);
                // Whatever cut its credit, that was not a queue of its making.
                if lag > 2 * target && round.reported_lag <= self.target_for_path() {
                    self.limit = self.limit.max(self.unproven_limit());
                }
            }
        } else if is_strange
            || self.cycle_at(now) > self.cycle_at(self.near_base_at + REST_EVERY / 2)
        {
            self.rest = Some((round.round_trip, REST_ROUNDS + u8::from(!is_strange)));
            // It will be spent all at once afterwards.
            self.limit = self.limit.div_ceil(2);
        } else {
            // By Little's law this ratio would meet the target exactly. Its effect is seen two rounds late, and a
            // reported lag later still, so to go there at once would swing. It hurries only if the queue is long, or stays empty.
            let ratio = (self.base + target).div_duration_f64(self.base + lag);
            let factor = if self.may_double && ratio > 1.0 {
                ratio.min(MAX_LEAP)
            } else if ratio < 0.5 || lag.max(last_lag) <= target / 4 {
                ratio.sqrt().clamp(0.5, 1.4)
            } else {
                ratio.sqrt().sqrt()
            };
            let scaled = self.limit as f64 * factor;
            // Credit that has not been used has not been shown to be harmless.
            let shown = factor.max((self.bursts() + 1) as f64) * round.most_spent as f64;
            let shown = (shown as usize).max(self.unproven_limit());
            let growth = GROWTH * (self.limit as f64 * self.message as f64).sqrt();
            self.limit = ((scaled + growth) as usize).min(shown.max(self.limit / 8 * 7));
        }
    }
}

/// No distance takes a second. Such a path is waiting for slow syncs, and may just miss one, so it varies by as much again.
fn varies_by(base: Duration) -> Duration {
    base.mul_f64(base.as_secs_f64().min(1.0))
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const STEP: usize = 1000;

    /// What each second saw.
    #[derive(Clone, Debug, Default)]
    struct Second {
        bytes: BTreeMap<usize, usize>,
        longest_queue: Duration,
    }

    /// Flows that always have more to send share one link. The n-th begins after n seconds.
    fn run(
        flows: usize,
        seconds: u64,
        bytes_per_s: impl Fn(u64) -> u32,
        distance: impl Fn(u64) -> Duration,
    ) -> Vec<Second> {
        let mut credits = Vec::from_iter((0..flows).map(|_| Credit::new(BULK_LAG, STEP)));
        // What is on its way, by when it is answered: its flow, its length and when it was sent.
        let (mut answers, mut idle_at) = (BTreeSet::new(), Duration::ZERO);
        let mut seen = vec![Second::default(); seconds as usize];
        for ms in 0..1000 * seconds as u32 {
            let (now, second) = (ms * MS, &mut seen[ms as usize / 1000]);
            while let Some(&(at, flow, bytes, sent_at)) = answers.first()
                && at <= now
            {
                answers.pop_first();
                let credit: &mut Credit = &mut credits[flow];
                credit.refund(bytes);
                credit.on_answer(sent_at, Duration::ZERO, now);
                *second.bytes.entry(flow).or_default() += bytes;
            }
            for (flow, credit) in credits.iter_mut().enumerate().take(1 + ms as usize / 1000) {
                let mut send = |bytes: usize| {
                    idle_at =
                        idle_at.max(now) + 1000 * MS * bytes as u32 / bytes_per_s(now.as_secs());
                    second.longest_queue = second.longest_queue.max(idle_at - now);
                    answers.insert((idle_at + distance(now.as_secs()), flow, bytes, now));
                };
                // A little fresh work takes the same path.
                if ms % 25 == flow as u32 {
                    send(0);
                }
                while credit.left(now) > 0 {
                    credit.spend(STEP, now);
                    send(STEP);
                }
            }
        }
        seen
    }

    fn use_of(seconds: &[Second], bytes_per_s: u32) -> f64 {
        let bytes: usize = seconds.iter().flat_map(|it| it.bytes.values()).sum();
        bytes as f64 / f64::from(bytes_per_s) / seconds.len() as f64
    }

    fn longest_queue(seconds: &[Second]) -> Duration {
        seconds.iter().map(|it| it.longest_queue).max().unwrap()
    }

    #[test]
    fn flows_fill_a_link_of_any_size_and_its_queue_stays_short_for_good() {
        for (flows, rate, distance) in [
            (1, 100_000, 5),
            (3, 1_000_000, 60),
            (8, 2_000_000, 20),
            (2, 5_000_000, 150),
        ] {
            let seconds = run(flows, 200, |_| rate, |_| distance * MS);
            let (used, queue) = (use_of(&seconds[10..], rate), longest_queue(&seconds[30..]));
            println!("{rate} {used} {queue:?}");
            assert!(
                used > 0.9 && queue < 3 * BULK_LAG,
                "{rate}: {used}, {queue:?}"
            );
        }
    }

    #[test]
    fn a_flow_that_comes_late_gets_its_share() {
        let seconds = run(4, 100, |_| 1_000_000, |_| 40 * MS);
        for flow in 0..4 {
            let bytes: usize = seconds[50..].iter().map(|it| it.bytes[&flow]).sum();
            assert!(
                (200_000..300_000).contains(&(bytes / 50)),
                "{flow}: {bytes}"
            );
        }
    }

    #[test]
    fn a_link_that_narrows_is_soon_left_alone() {
        let rate = |second| if second < 20 { 5_000_000 } else { 500_000 };
        let seconds = run(2, 40, rate, |_| 40 * MS);
        assert!(longest_queue(&seconds[24..]) < 3 * BULK_LAG, "{seconds:?}");
    }

    #[test]
    fn a_path_that_has_grown_longer_is_filled_again() {
        let distance = |second| if second < 20 { 20 * MS } else { 220 * MS };
        let seconds = run(2, 80, |_| 1_000_000, distance);
        assert!(use_of(&seconds[45..], 1_000_000) > 0.85, "{seconds:?}");
    }

    /// Bug 730. Followers on such disks lag by a part of a sync, which is little beside the new round trip.
    #[test]
    fn a_path_whose_syncs_have_become_slow_gets_the_credit_for_them_at_once() {
        let mut credit = Credit::new(BULK_LAG, STEP).through_syncs();
        credit.on_answer(Duration::ZERO, Duration::ZERO, 20 * MS);
        (1..=3).for_each(|nth| credit.on_answer(nth * 2400 * MS, 900 * MS, (nth + 1) * 2400 * MS));
        assert!(credit.limit() > 100 * STEP, "{}", credit.limit());
    }

    #[test]
    fn a_reported_lag_cuts_credit_but_never_to_nothing() {
        let mut credit = Credit::new(BULK_LAG, STEP);
        (0..100).for_each(|nth| credit.on_answer(nth * MS, 5000 * MS, (nth + 1) * MS));
        assert_eq!(credit.left(100 * MS), STEP / 36);
    }
}
