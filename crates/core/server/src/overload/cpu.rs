//! Whether a server's loop has CPU to spare: the one reading that everything which spends or saves it goes by.
//!
//! Time that the loop waits for a core counts as well as time that it runs. So it is short whether its own load, its
//! other threads, another process or the machine's host has taken the room.

use std::time::Duration;

use types::Resource;

/// One reading covers at least this, and counts for no more, so that a pause of the process is not a shortage.
const WINDOW: Duration = Duration::from_millis(100);
/// Each reading's weight. A loop that never sleeps is short within a second, and a flush alone does not make it so.
const WEIGHT: f32 = 1.0 / 6.0;
/// It is short once either share is passed.
const SHORT_ABOVE: Shares = Shares {
    awake: 0.75,
    waiting: 0.25,
};
/// And until both are this low. Longer batches save a busy loop a third at most, so that alone does not end it.
const SPARE_BELOW: Shares = Shares {
    awake: 0.5,
    waiting: 0.125,
};

/// Of the time that has passed.
#[derive(Clone, Copy, Default)]
struct Shares {
    /// Running, or waiting for a core.
    awake: f32,
    waiting: f32,
}

impl Shares {
    fn pass(self, limits: Self) -> bool {
        self.awake > limits.awake || self.waiting > limits.waiting
    }
}

#[derive(Default)]
pub(crate) struct CpuPressure {
    /// When the present window began, and for how long the loop had then run and waited.
    began: Option<[Duration; 3]>,
    smoothed: Shares,
    is_short: bool,
}

impl CpuPressure {
    /// Takes for how long the loop has run so far, and waited for a core.
    pub fn observe(&mut self, used: Duration, waited: Duration, now: Duration) {
        let reading = [now, used, waited];
        let began = *self.began.get_or_insert(reading);
        let [passed, used, waited] = [0, 1, 2].map(|it| reading[it].saturating_sub(began[it]));
        if passed < WINDOW {
            return;
        }
        self.began = Some(reading);
        let smooth = |share: &mut f32, part: Duration| {
            *share += (part.div_duration_f32(passed).min(1.0) - *share) * WEIGHT;
        };
        smooth(&mut self.smoothed.awake, used + waited);
        smooth(&mut self.smoothed.waiting, waited);
        let limits = if self.is_short {
            SPARE_BELOW
        } else {
            SHORT_ABOVE
        };
        self.is_short = self.smoothed.pass(limits);
    }

    pub fn is_short(&self) -> bool {
        self.is_short
    }

    pub fn shortage(&self) -> Option<Resource> {
        self.is_short
            .then_some(match self.smoothed.waiting > SPARE_BELOW.waiting {
                true => Resource::Cores,
                false => Resource::Loop,
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each spell is so many windows of so many milliseconds, of which the loop ran and waited so many.
    fn is_short_after(spells: &[(u32, [u64; 3])]) -> bool {
        let (mut pressure, mut totals) = (CpuPressure::default(), [Duration::ZERO; 3]);
        for (windows, each) in spells {
            for _ in 0..*windows {
                totals = [0, 1, 2].map(|it| totals[it] + Duration::from_millis(each[it]));
                pressure.observe(totals[1], totals[2], totals[0]);
            }
        }
        pressure.is_short()
    }

    #[test]
    fn a_full_loop_and_a_crowded_machine_are_short_and_a_pause_is_not() {
        assert!(!is_short_after(&[(50, [100, 60, 10])]));
        assert!(is_short_after(&[(10, [100, 95, 5])]));
        assert!(is_short_after(&[(20, [100, 5, 30])]));
        assert!(!is_short_after(&[(50, [100, 10, 0]), (1, [9000, 0, 9000])]));
    }

    #[test]
    fn what_longer_batches_save_does_not_end_a_shortage() {
        let full = (20, [100, 80, 0]);
        assert!(is_short_after(&[full, (50, [100, 55, 0])]));
        assert!(!is_short_after(&[full, (10, [100, 40, 0])]));
    }
}
