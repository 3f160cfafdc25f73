//! How many queries a second a server can spare CPU for, once reports have had to wait for it.
//!
//! Nothing says what a query costs, since that is spread over several threads and servers. So the rate is found as TCP
//! finds a link's: it halves while the CPU is full. Afterwards it doubles up to half of what it was, and creeps on from there.

use std::{mem, time::Duration};

use types::{Pressure, Priority};

const STEP: Duration = Duration::from_millis(100);
/// What each step multiplies the rate by while the CPU is full.
const CUT: f32 = 0.5;
/// And while input is late, before that has lasted and made it full again.
const EASE: f32 = 0.8;
/// And while it is only short. At twice this, the rate overshoots so far that fresh reports are refused.
const GROWTH: f32 = 1.03;
/// The floor. At 160 µs each, it is a sixtieth of a core.
const LEAST_PER_S: f32 = 100.0;
/// Rationing ends once it has not been needed for this long.
const ENDS_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Ration {
    /// `None` while there is room for all.
    per_s: Option<f32>,
    /// It comes back quickly this far. Each time that the CPU becomes full halves it, however long that lasts.
    safe_per_s: f32,
    is_full: bool,
    /// The last query may overdraw it. So those that count for several have their own, or the rest would wait for that.
    left: [f32; 2],
    filled_at: Duration,
    /// When the CPU was last full, or a query was refused.
    needed_at: Duration,
    step: Step,
}

#[derive(Default)]
struct Step {
    began: Duration,
    taken: u32,
    /// Of input.
    least_wait: Duration,
}

impl Ration {
    /// Call it once a turn, with how long input has waited.
    pub fn follow(&mut self, pressure: Pressure, waited: Duration, now: Duration) {
        let per_s = self.per_s.unwrap_or_default();
        let passed = now.saturating_sub(mem::replace(&mut self.filled_at, now));
        let most = (2.0 * per_s * STEP.as_secs_f32()).max(per_s * passed.as_secs_f32());
        self.left = self
            .left
            .map(|it| (it + per_s * passed.as_secs_f32()).min(most));

        self.step.least_wait = self.step.least_wait.min(waited);
        if now < self.step.began + STEP {
            return;
        }
        let next = Step {
            began: now,
            taken: 0,
            least_wait: Duration::MAX,
        };
        let step = mem::replace(&mut self.step, next);
        let taken_per_s = step.taken as f32 / (now - step.began).as_secs_f32();
        let is_late = step.least_wait > Priority::SmallAnswers.target();
        let was_full = mem::replace(&mut self.is_full, pressure == Pressure::Full);
        if self.is_full {
            self.needed_at = now;
            let before = self.per_s.map_or(taken_per_s, |it| it.max(self.safe_per_s));
            self.per_s.get_or_insert(taken_per_s);
            if !was_full {
                self.safe_per_s = before * CUT;
            }
        }
        let factor = match pressure {
            Pressure::Full => CUT,
            Pressure::Short if is_late => EASE,
            Pressure::Short => (self.safe_per_s / per_s.max(LEAST_PER_S)).clamp(GROWTH, 1.0 / CUT),
            Pressure::Spare => 1.0 / CUT,
        };
        let per_s = self.per_s.filter(|_| now < self.needed_at + ENDS_AFTER);
        self.per_s = per_s.map(|it| (it * factor).max(LEAST_PER_S));
    }

    /// Whether a query that counts for so many may be taken.
    pub fn spend(&mut self, cost: u32, now: Duration) -> bool {
        if self.per_s.is_some() && cost > 0 {
            let left = &mut self.left[usize::from(cost > 1)];
            if *left <= 0.0 {
                self.needed_at = now;
                return false;
            }
            *left -= cost as f32;
        }
        self.step.taken += cost;
        true
    }
}

#[cfg(test)]
mod tests {
    use Pressure::{Full, Short, Spare};

    use super::*;

    /// Of 5,000 queries in each, and as many calls for the feed.
    fn taken_in_seconds_of<const N: usize>(pressures: [Pressure; N]) -> [usize; N] {
        let (mut ration, mut now) = (Ration::default(), Duration::ZERO);
        pressures.map(|pressure| {
            let turn = |_| {
                now += Duration::from_millis(10);
                ration.follow(pressure, Duration::ZERO, now);
                assert!((0..50).all(|_| ration.spend(0, now)));
                (0..50).filter(|_| ration.spend(1, now)).count()
            };
            (0..100).map(turn).sum()
        })
    }

    #[test]
    fn it_takes_all_until_the_cpu_is_full_then_keeps_to_its_floor_and_soon_takes_all_again() {
        let taken = taken_in_seconds_of([Short, Full, Full, Short, Spare, Spare]);

        assert_eq!([taken[0], taken[5]], [5000; 2]);
        assert!((95..=105).contains(&taken[2]), "{taken:?}");
        assert!((1500..2500).contains(&taken[3]), "{taken:?}");
    }

    /// Bug 4005.
    #[test]
    fn a_loop_that_stays_short_takes_all_again_three_seconds_after_a_surge() {
        let taken = taken_in_seconds_of([Short, Full, Full, Short, Short, Short, Short]);
        assert_eq!(taken[6], 5000, "{taken:?}");
    }

    #[test]
    fn a_rate_that_fills_the_cpu_again_is_not_tried_again() {
        let taken =
            taken_in_seconds_of([Short, Full, Short, Full, Short, Full, Short, Full, Short]);
        let tries = [2, 4, 6, 8].map(|it| taken[it]);
        assert!(tries.is_sorted_by(|a, b| 3 * b < 2 * a), "{taken:?}");
    }
}
