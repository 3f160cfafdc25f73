//! Leaves queries only the processor time that reports can spare.
//!
//! A queue's delay cannot do this. Queries fill a machine's cores long before any of their own queues stands, and by
//! then a report waits for a core at each of its hops. So the signal is the loop's: how long it waits for a core,
//! and how busy it is. While either is too much, the rate of queries is cut, as TCP cuts its window.

use std::time::Duration;

/// Of the loop's time, spent ready to run but without a core. A shared machine with cores to spare shows a tenth or
/// two, which reports do not notice.
const MAX_WAITING: f64 = 0.3;
/// Of its time, spent running or waiting to. Beyond this, delay in a queue climbs steeply.
const MAX_BUSY: f64 = 0.7;
/// A loop that is this busy is making reports queue, so the floors too give way, to this share of themselves.
const SATURATED: f64 = 0.9;
const SATURATED_FLOOR: f64 = 0.1;
/// A shorter stall, as for a flush, cuts nothing.
const BURST: Duration = Duration::from_millis(300);
const MIN_SPAN: Duration = Duration::from_millis(100);
/// For each such span. So the rate halves in 0.7 s.
const CUT: f64 = 0.9;
/// It rises by more the further the loop is from those limits, so it doubles in 2.3 s near them and in 0.3 s on an
/// idle server. A spike therefore costs queries little more than its own length.
const MIN_RAISE: f64 = 1.03;
const MAX_RAISE: f64 = 1.25;
/// Far more than a loop could take.
const MAX_PER_S: f64 = 1e6;
/// Queries may come this far ahead of their rate.
const SAVED_S: f64 = 0.25;

/// Each is a running total.
#[derive(Clone, Copy, Default)]
pub(crate) struct LoopReading {
    pub at: Duration,
    pub running: Duration,
    pub waiting: Duration,
    /// Those that have passed through this server, in any role.
    pub reports: u64,
}

/// Reports cannot starve queries, since each rate has a floor.
pub(crate) struct QueryLimits {
    /// At its floor, the API and the lookups that these lead to take about a quarter of a core.
    pub from_callers: Rate,
    /// As a leader, or as a holder of history. These have been paid for in part, and come from the whole group.
    pub from_peers: Rate,
    last: Option<LoopReading>,
    last_spare_at: Duration,
}

/// A token bucket.
pub(crate) struct Rate {
    floor_per_s: f64,
    per_s: f64,
    tokens: f64,
    tokens_for_large: f64,
    filled_at: Duration,
    /// Since the last reading, and a moving average up to it.
    admitted: u32,
    admitted_per_s: f64,
}

impl Default for QueryLimits {
    fn default() -> Self {
        Self {
            from_callers: Rate::with_floor(500.0),
            from_peers: Rate::with_floor(5000.0),
            last: None,
            last_spare_at: Duration::ZERO,
        }
    }
}

impl QueryLimits {
    pub fn observe(&mut self, reading: LoopReading) {
        let last = *self.last.get_or_insert(reading);
        let span = reading.at.saturating_sub(last.at);
        if span < MIN_SPAN {
            return;
        }
        self.last = Some(reading);
        let waiting = reading.waiting.saturating_sub(last.waiting);
        let busy = reading.running.saturating_sub(last.running) + waiting;
        let used = f64::max(
            waiting.div_duration_f64(span) / MAX_WAITING,
            busy.div_duration_f64(span) / MAX_BUSY,
        );
        // With no reports, there is nothing to make way for.
        let has_spare = used <= 1.0 || reading.reports == last.reports;
        if has_spare {
            self.last_spare_at = reading.at;
        }
        let share = if busy > span.mul_f64(SATURATED) {
            SATURATED_FLOOR
        } else {
            1.0
        };
        for rate in [&mut self.from_callers, &mut self.from_peers] {
            rate.measure(span);
            if has_spare {
                rate.raise((1.0 - used).max(0.0));
            } else if rate.is_binding() || reading.at >= self.last_spare_at + BURST {
                rate.cut(share);
            }
        }
    }
}

impl Rate {
    fn with_floor(floor_per_s: f64) -> Self {
        Self {
            floor_per_s,
            per_s: MAX_PER_S,
            tokens: floor_per_s,
            tokens_for_large: floor_per_s,
            filled_at: Duration::ZERO,
            admitted: 0,
            admitted_per_s: 0.0,
        }
    }

    pub fn admits(&mut self, now: Duration) -> bool {
        self.admits_for(1, now)
    }

    /// A query that costs more than 1 may overdraw its bucket. So those have one of their own, or the ordinary ones would
    /// wait for that to be made up.
    pub fn admits_for(&mut self, cost: u32, now: Duration) -> bool {
        let earned = now.saturating_sub(self.filled_at).as_secs_f64() * self.per_s;
        self.filled_at = now;
        let mut buckets = [&mut self.tokens, &mut self.tokens_for_large];
        for tokens in &mut buckets {
            **tokens = (**tokens + earned).min(self.per_s * SAVED_S);
        }
        let tokens = &mut *buckets[usize::from(cost > 1)];
        let has_one = *tokens >= 1.0;
        if has_one {
            *tokens -= f64::from(cost);
            self.admitted += cost;
        }
        has_one || cost == 0
    }

    fn measure(&mut self, span: Duration) {
        let per_s = f64::from(std::mem::take(&mut self.admitted)) / span.as_secs_f64();
        self.admitted_per_s = self.admitted_per_s.midpoint(per_s);
    }

    fn raise(&mut self, headroom: f64) {
        let factor = MIN_RAISE + (MAX_RAISE - MIN_RAISE) * headroom;
        self.per_s = MAX_PER_S.min(self.per_s * factor);
    }

    fn cut(&mut self, share_of_floor: f64) {
        let taken_per_s = self.per_s.min(self.admitted_per_s);
        self.per_s = (taken_per_s * CUT).max(self.floor_per_s * share_of_floor);
    }

    fn is_binding(&self) -> bool {
        self.tokens.min(self.tokens_for_large) < 2.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Offers 10,000 queries a second. `waits_ms` is given the tenth of a second and how many were admitted in it.
    fn admitted_each_s(has_reports: bool, waits_ms: impl Fn(u32, u32) -> u32) -> [u32; 20] {
        let (mut limits, mut reading, mut each_s) =
            (QueryLimits::default(), LoopReading::default(), [0; 20]);
        for tenth in 0..200 {
            let is_admitted = |nth: &u32| limits.from_callers.admits(reading.at + MS * *nth / 10);
            let admitted = (0..1000).filter(is_admitted).count() as u32;
            each_s[tenth as usize / 10] += admitted;
            reading.at += 100 * MS;
            reading.waiting += waits_ms(tenth, admitted) * MS;
            reading.reports += u64::from(has_reports);
            limits.observe(reading);
        }
        each_s
    }

    #[test]
    fn queries_settle_at_the_rate_that_the_machine_can_spare() {
        let each_s = admitted_each_s(true, |_, admitted| admitted / 10);
        assert!(
            each_s[5..].iter().all(|it| (2850..3400).contains(it)),
            "{each_s:?}"
        );
    }

    #[test]
    fn a_machine_with_nothing_to_spare_still_answers_some_and_all_soon_after() {
        let each_s = admitted_each_s(true, |tenth, _| if tenth < 70 { 50 } else { 0 });
        assert!(
            (490..510).contains(&each_s[6]) && each_s[19] == 10_000,
            "{each_s:?}"
        );
    }

    #[test]
    fn the_rate_is_back_two_seconds_after_a_spike() {
        let waits_ms = |tenth, admitted: u32| match tenth {
            100..115 => 95,
            _ => admitted / 10,
        };
        let each_s = admitted_each_s(true, waits_ms);
        assert!(
            each_s[11] < 1500 && each_s[13] > each_s[9] * 7 / 10,
            "{each_s:?}"
        );
    }

    #[test]
    fn a_loop_that_never_rests_answers_far_fewer() {
        let each_s = admitted_each_s(true, |_, _| 95);
        assert!((45..55).contains(&each_s[19]), "{each_s:?}");
    }

    #[test]
    fn nothing_is_refused_for_a_short_stall_or_while_there_are_no_reports() {
        let stalls = |tenth, _| if tenth % 10 > 7 { 90 } else { 0 };
        assert_eq!(admitted_each_s(true, stalls), [10_000; 20]);
        assert_eq!(admitted_each_s(false, |_, _| 90), [10_000; 20]);
    }
}
