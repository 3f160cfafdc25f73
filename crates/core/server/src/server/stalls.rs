//! How long a frame waited for this server while it was paused, or its loop stood still.

use std::{ops::Range, time::Duration};

/// Ages are in whole seconds, so no shorter gap between turns matters. It is also ample for reading what has waited.
const STALL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Stalls {
    last_turn: Option<Duration>,
    last_stall: Range<Duration>,
}

impl Stalls {
    pub fn on_running(&mut self, now: Duration) {
        if let Some(last) = self.last_turn.replace(now).filter(|it| now >= *it + STALL) {
            self.last_stall = last..now;
        }
    }

    /// For a frame whose stamp is so `old`. That may be only because its sender's clock is behind, and no report may be
    /// dated too early. So no more of it is believed than a stall accounts for.
    pub fn wait_of(&mut self, old: Duration, now: Duration) -> Duration {
        self.on_running(now);
        let Range { start, end } = self.last_stall;
        match start < end && now < end + STALL {
            true => old.min(now - start),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_has_waited_no_longer_than_both_its_stamp_and_a_stall_say() {
        let mut stalls = Stalls::default();
        let mut wait = |old, now| {
            let [old, now] = [old, now].map(Duration::from_millis);
            stalls.wait_of(old, now).as_millis()
        };
        assert_eq!([wait(60_000, 0), wait(60_000, 100)], [0, 0]);
        assert_eq!([wait(60_000, 7100), wait(3000, 7700)], [7000, 3000]);
        assert_eq!(wait(60_000, 8200), 0);
    }
}
