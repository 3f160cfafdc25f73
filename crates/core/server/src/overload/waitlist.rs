//! Chooses times to retry, so that refused work comes back about as fast as it can be served.
//!
//! With a fixed time, the more vehicles are refused the more retries there are each second, until refusing is all
//! that a server does. So each refusal takes the next place in a virtual queue, of which only the end is stored.

use std::time::Duration;

const MIN_WAIT: Duration = Duration::from_millis(200);
/// A vehicle adds up to half. A longer wait could leave the server idle once the overload has ended.
const MAX_WAIT: Duration = Duration::from_secs(3);
const MEASURE_OVER: Duration = Duration::from_millis(500);
/// Places pass at least this fast, so that one vehicle's window of packets does not make a long queue.
const MIN_ADMITTED: u32 = 200;
/// By then a vehicle that was refused has come back, with its jitter and any backoff of its own.
const RETURNS_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Waitlist {
    /// When the present run of refusals began, and when its last place comes up.
    queue: Option<(Duration, Duration)>,
    /// In the last span of [`MEASURE_OVER`], and so far in the one that ends at `measure_at`.
    admitted: (u32, u32),
    measure_at: Duration,
}

impl Waitlist {
    pub fn on_admitted(&mut self, now: Duration) {
        self.measure(now);
        self.admitted.1 += 1;
    }

    /// Returns how long the refused work should wait.
    pub fn join(&mut self, now: Duration) -> Duration {
        self.measure(now);
        let spacing = MEASURE_OVER / self.admitted.0.max(self.admitted.1).max(MIN_ADMITTED);
        let (since, end) = self.standing(now).unwrap_or((now, now));
        let wait = (end + spacing)
            .saturating_sub(now)
            .clamp(MIN_WAIT, MAX_WAIT);
        self.queue = Some((since, now + wait));
        wait
    }

    /// For how long there has always been somebody waiting.
    pub fn has_stood_for(&self, now: Duration) -> Duration {
        self.standing(now).map_or(Duration::ZERO, |(since, end)| {
            end.min(now).saturating_sub(since)
        })
    }

    fn standing(&self, now: Duration) -> Option<(Duration, Duration)> {
        self.queue.filter(|(_, end)| now < *end + RETURNS_WITHIN)
    }

    fn measure(&mut self, now: Duration) {
        if now >= self.measure_at {
            let last = if now < self.measure_at + MEASURE_OVER {
                self.admitted.1
            } else {
                0
            };
            (self.admitted, self.measure_at) = ((last, 0), now + MEASURE_OVER);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_asked_back_at_the_rate_of_admissions_and_a_lone_vehicle_soon() {
        let (mut waitlist, now) = (Waitlist::default(), Duration::from_secs(1));
        (0..5_000).for_each(|_| waitlist.on_admitted(now));

        let waits = Vec::from_iter((0..50_000).map(|_| waitlist.join(now)));
        assert_eq!(
            [waits[0], waits[10_000], waits[49_999]],
            [MIN_WAIT, MIN_WAIT + now, MAX_WAIT]
        );
        assert_eq!(waitlist.has_stood_for(3 * now), 2 * now);
        assert_eq!(
            (waitlist.has_stood_for(10 * now), waitlist.join(10 * now)),
            (Duration::ZERO, MIN_WAIT)
        );
    }
}
