//! Tells a path that loses packets from one that is full or dead, which more connections would not help.

use std::{mem, time::Duration};

use types::BULK_LAG;

use super::window::Window;

/// Each loss is remembered for this long after the one before has been forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A path is lossy while more than this many are remembered.
const TOLERATED: u32 = 2;
/// One loss in 10,000 holds a connection to 6 MB/s over 30 ms, and its window takes this long to grow back from each.
const SLOWS_FOR: Duration = Duration::from_secs(10);
/// Bulk that has filled a short buffer loses less than this share of a paced connection's packets.
const LOST_TO_BULK: f32 = 0.015;
/// The share is that of about so many.
const LAST_PACKETS: f32 = 1000.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    Tolerable,
    /// Said once. The connection's own bursts may be the cause.
    Begun,
    Steady,
}

#[derive(Default)]
pub struct Losses {
    has_begun: bool,
    packets: u32,
    share: f32,
    /// The most that any reading has had.
    retransmissions: u32,
    forgotten_at: Duration,
    /// A full link's queue comes and goes, as its senders back off.
    full_until: Duration,
    /// See [`SLOWS_FOR`].
    slowed_until: Duration,
    was_overfull: bool,
}

impl Losses {
    /// Takes a new reading of the connection.
    pub fn judge(&mut self, window: Window, is_sending_bulk: bool, now: Duration) -> Loss {
        if window.has_timed_out {
            return Loss::Tolerable;
        }
        let new = window.retransmissions.saturating_sub(self.retransmissions);
        self.retransmissions += new;
        let sent = (window.packets).wrapping_sub(mem::replace(&mut self.packets, window.packets));
        if new > 0 {
            self.slowed_until = now + SLOWS_FOR;
        }
        let stays_overfull =
            mem::replace(&mut self.was_overfull, window.is_overfull) && window.is_overfull;
        if !self.has_begun && new + u32::from(now < self.forgotten_at) > 1 {
            self.has_begun = true;
            return Loss::Begun;
        }
        self.share = (self.share * LAST_PACKETS + new as f32) / (LAST_PACKETS + sent as f32);
        if window.round_trip > window.distance + BULK_LAG {
            self.full_until = now + REMEMBERED_FOR;
        }
        if now < self.full_until {
            return Loss::Tolerable;
        }
        // However rare the losses, they are keeping fresh reports from a path that has room.
        if stays_overfull && now < self.slowed_until && !is_sending_bulk {
            return Loss::Steady;
        }
        // One burst is never enough.
        let forgotten_at = self.forgotten_at.max(now) + REMEMBERED_FOR * new.min(TOLERATED);
        let tolerated = now + REMEMBERED_FOR * TOLERATED;
        self.forgotten_at = forgotten_at.min(tolerated);
        match forgotten_at > tolerated && (!is_sending_bulk || self.share > LOST_TO_BULK) {
            true => Loss::Steady,
            false => Loss::Tolerable,
        }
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
            losses.judge(window, false, SWEEP_EVERY * sweep) == Loss::Steady
        })
    }

    #[test]
    fn only_steady_loss_on_a_path_with_room_counts() {
        // The first sweep with losses only turns pacing on.
        assert_eq!(found_at(|sweep| (2 * sweep, 30, false)), Some(3));
        let rare = |sweep| (sweep / 10, 30, false);
        let one_burst = |sweep: u32| (500 * sweep.min(1), 30, false);
        let full = |sweep| (9 * sweep, if sweep % 6 == 0 { 130 } else { 30 }, false);
        let dead = |sweep| (sweep, 30, true);
        assert_eq!([found_at(rare), found_at(one_burst)], [None; 2]);
        let needless = |sweep| (2 * (sweep % 2), 30, false);
        assert_eq!(found_at(needless), None);
        assert_eq!([found_at(full), found_at(dead)], [None; 2]);
    }

    /// Bug 3035.
    #[test]
    fn one_loss_is_enough_if_frames_then_queue_for_a_path_that_has_room() {
        let is_found = |(retransmissions, round_trip_ms, is_sending_bulk)| {
            let mut losses = Losses::default();
            let window = Window {
                retransmissions,
                is_overfull: true,
                round_trip: Duration::from_millis(round_trip_ms),
                ..Window::default()
            };
            (0..4).any(|it| losses.judge(window, is_sending_bulk, SWEEP_EVERY * it) == Loss::Steady)
        };
        let paths = [(1, 0, false), (0, 0, false), (1, 100, false), (1, 0, true)];
        assert_eq!(paths.map(is_found), [true, false, false, false]);
    }

    #[test]
    fn pacing_is_tried_first_and_what_bulk_loses_is_no_reason_for_stripes() {
        let verdicts = |packets_a_sweep: u32, is_sending_bulk| {
            let mut losses = Losses::default();
            let mut all = Vec::from_iter((1..100).map(|sweep| {
                let window = Window {
                    retransmissions: 2 * sweep,
                    packets: packets_a_sweep * sweep,
                    ..Window::default()
                };
                losses.judge(window, is_sending_bulk, SWEEP_EVERY * sweep)
            }));
            all.retain(|it| *it != Loss::Tolerable);
            all.dedup();
            all
        };
        assert_eq!(verdicts(200, true), [Loss::Begun]);
        assert_eq!(verdicts(200, false), [Loss::Begun, Loss::Steady]);
        assert_eq!(verdicts(100, true), [Loss::Begun, Loss::Steady]);
    }
}
