//! Whether a server's loop has CPU to spare: the one reading that everything which spends or saves it goes by.
//!
//! Time that the loop waits for a core counts as well as time that it runs. So it is short whether its own load, its
//! other threads, another process or the machine's host has taken the room.
//!
//! | Pressure | When | What gives way |
//! |---|---|---|
//! | Short | The loop seldom sleeps | Short batches, and callers' new connections |
//! | Full | Input is also late, or fresh reports are being refused | Queries, down to their [floor](super::ration) |

use std::time::Duration;

use types::{CpuStatus, Pressure, Priority, Resource};

use super::QueueDelay;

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

/// Likewise for the share that is withheld, if the loop was awake throughout. One that sleeps learns nothing of it.
const WITHHELD_WEIGHT: f32 = 1.0 / 12.0;
/// Reports are waiting once input has been later than queries may make it for this long. Fresh ones are refused only
/// after half as long again.
const BURST: Duration = Duration::from_millis(500);

/// Of the time that has passed.
#[derive(Clone, Copy, Default)]
struct Shares {
    /// Running, or waiting for a core.
    awake: f32,
    waiting: f32,
}

impl Shares {
    fn follow(&mut self, reading: Self, weight: f32) {
        self.awake += (reading.awake - self.awake) * weight;
        self.waiting += (reading.waiting - self.waiting) * weight;
    }

    fn pass(self, limits: Self) -> bool {
        self.awake > limits.awake || self.waiting > limits.waiting
    }
}

pub(crate) struct CpuPressure {
    /// When the present window began, and for how long the loop had then run and waited.
    began: Option<[Duration; 3]>,
    smoothed: Shares,
    /// Likewise, the share that it has run.
    running: f32,
    /// Of the time that it has lately been awake, the share that it waited.
    withheld: f32,
    is_short: bool,
    input: QueueDelay,
    are_reports_waiting: bool,
}

impl Default for CpuPressure {
    fn default() -> Self {
        Self {
            began: None,
            smoothed: Shares::default(),
            running: 0.0,
            withheld: 0.0,
            is_short: false,
            input: QueueDelay::new(Priority::SmallAnswers.target(), BURST),
            are_reports_waiting: false,
        }
    }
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
        let shares = Shares {
            awake: (used + waited).div_duration_f32(passed).min(1.0),
            waiting: waited.div_duration_f32(passed).min(1.0),
        };
        self.smoothed.follow(shares, WEIGHT);
        self.running += (used.div_duration_f32(passed).min(1.0) - self.running) * WEIGHT;
        // A long freeze counts for more here, since vehicles are better off without a server that keeps having them.
        let weight = (WITHHELD_WEIGHT * passed.div_duration_f32(WINDOW)).min(0.5);
        self.withheld += (shares.waiting - self.withheld * shares.awake) * weight;
        let limits = if self.is_short {
            SPARE_BELOW
        } else {
            SHORT_ABOVE
        };
        self.is_short = self.smoothed.pass(limits);
    }

    /// Takes how long this turn's input has waited, and when a fresh report was last refused, for whatever reason.
    pub fn on_turn(&mut self, waited: Duration, refused_at: Option<Duration>, now: Duration) {
        self.input.observe(waited, now);
        self.are_reports_waiting =
            self.input.is_standing(now) || refused_at.is_some_and(|at| now < at + BURST);
    }

    pub fn pressure(&self) -> Pressure {
        match (self.is_short, self.are_reports_waiting) {
            (false, _) => Pressure::Spare,
            (true, false) => Pressure::Short,
            (true, true) => Pressure::Full,
        }
    }

    pub fn status(&self) -> CpuStatus {
        CpuStatus {
            pressure: self.pressure(),
            withheld_percent: (100.0 * self.withheld) as u8,
        }
    }

    /// Whether it would become short now, if it were not already.
    pub fn is_still_short(&self) -> bool {
        self.smoothed.pass(SHORT_ABOVE)
    }

    /// Whether the loop is short by its own work alone, and would be with a core to itself.
    pub fn fills_its_core(&self) -> bool {
        self.running > SHORT_ABOVE.awake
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
