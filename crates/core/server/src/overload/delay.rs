//! Tells a burst from an overload, as CoDel does (RFC 8289): a queue *stands* once every wait for a whole
//! interval has been over the target. A queue's length says nothing, since work differs in cost.

use std::time::Duration;

#[derive(Clone, Copy)]
pub struct QueueDelay {
    target: Duration,
    interval: Duration,
    /// The first of an unbroken run of waits over the target, and the last.
    late: Option<(Duration, Duration)>,
}

impl QueueDelay {
    /// `interval` is the longest burst that is to be absorbed.
    pub const fn new(target: Duration, interval: Duration) -> Self {
        Self {
            target,
            interval,
            late: None,
        }
    }

    /// Takes note of how long some work has waited. An empty queue is a wait of zero.
    pub fn observe(&mut self, waited: Duration, now: Duration) {
        let since = self.run(now).map_or(now, |(since, _)| since);
        self.late = (waited > self.target).then_some((since, now));
    }

    /// It lapses by itself if nothing is observed, as when all work is being refused.
    pub fn is_standing(&self, now: Duration) -> bool {
        self.run(now)
            .is_some_and(|(since, last)| last >= since + self.interval)
    }

    fn run(&self, now: Duration) -> Option<(Duration, Duration)> {
        self.late.filter(|(_, last)| now <= *last + self.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    #[test]
    fn only_waits_that_stay_long_for_a_whole_interval_are_an_overload_and_it_lapses_in_silence() {
        let mut delay = QueueDelay::new(ms(5), ms(100));
        let mut stands_after = |waited, now| {
            delay.observe(ms(waited), ms(now));
            delay.is_standing(ms(now))
        };
        let waits = [(900, 0), (9, 90), (1, 95), (9, 100), (9, 150), (9, 200)];
        let stood = waits.map(|(waited, now)| stands_after(waited, now));

        assert_eq!(stood, [false, false, false, false, false, true]);
        assert!(!delay.is_standing(ms(301)));
    }
}
