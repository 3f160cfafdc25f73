//! Tells a path that loses packets from one that is full or dead, which more connections would not help.

use std::time::Duration;

use types::BULK_LAG;

use super::window::Window;

/// Each loss is remembered for this long after the one before has been forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A path is lossy while more than this many are remembered.
const TOLERATED: u32 = 2;

#[derive(Default)]
pub struct Losses {
    /// The most that any reading has had.
    retransmissions: u32,
    forgotten_at: Duration,
    /// A full link's queue comes and goes, as its senders back off.
    full_until: Duration,
}

impl Losses {
    /// Takes a new reading of the connection.
    pub fn is_lossy(&mut self, window: Window, now: Duration) -> bool {
        if window.has_timed_out {
            return false;
        }
        let new = window.retransmissions.saturating_sub(self.retransmissions);
        self.retransmissions += new;
        if window.round_trip > window.distance + BULK_LAG {
            self.full_until = now + REMEMBERED_FOR;
        }
        if now < self.full_until {
            return false;
        }
        // One burst is never enough.
        let forgotten_at = self.forgotten_at.max(now) + REMEMBERED_FOR * new.min(TOLERATED);
        let tolerated = now + REMEMBERED_FOR * TOLERATED;
        self.forgotten_at = forgotten_at.min(tolerated);
        forgotten_at > tolerated
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::SWEEP_EVERY;

    /// The first of a hundred sweeps at which the path is called lossy.
    fn found_at(reading: impl Fn(u32) -> (u32, u64, bool)) -> Option<u32> {
        let mut losses = Losses::default();
        (0..100).find(|&sweep| {
            let (retransmissions, round_trip_ms, has_timed_out) = reading(sweep);
            let window = Window {
                retransmissions,
                has_timed_out,
                round_trip: Duration::from_millis(round_trip_ms),
                distance: Duration::from_millis(25),
                ..Window::default()
            };
            losses.is_lossy(window, SWEEP_EVERY * sweep)
        })
    }

    #[test]
    fn only_steady_loss_on_a_path_with_room_counts() {
        assert_eq!(found_at(|sweep| (2 * sweep, 30, false)), Some(2));
        let rare = |sweep| (sweep / 10, 30, false);
        let one_burst = |sweep: u32| (500 * sweep.min(1), 30, false);
        let full = |sweep| (9 * sweep, if sweep % 6 == 0 { 130 } else { 30 }, false);
        let dead = |sweep| (sweep, 30, true);
        assert_eq!([found_at(rare), found_at(one_burst)], [None; 2]);
        let needless = |sweep| (2 * (sweep % 2), 30, false);
        assert_eq!(found_at(needless), None);
        assert_eq!([found_at(full), found_at(dead)], [None; 2]);
    }
}
