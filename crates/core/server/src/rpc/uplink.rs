//! How much of all peers' [pages](super::pages) together may be queued on this site's way out.
//!
//! A flow's own credit knows one path. Flows that begin together would each take the others' bursts for distance, and one
//! that has been idle does not know that the link has narrowed. But they all leave by one queue, in order. So a receipt from
//! any other site shows that whatever was sent before it has left, and a peer that is slow or dead holds up no other.
//! See `journal/bug-590-fresh-reports-wait-in-some-floods.md`.

use std::time::Duration;

use types::BULK_LAG;

/// Above a flow's own target, so that a flow which is alone goes by its own credit.
const TARGET: Duration = BULK_LAG.saturating_mul(2);
/// About what TCP begins with, and goes back to after it has been idle.
const FIRST_BYTES: usize = 16 << 10;
const LEAST_BYTES: usize = 4 << 10;
/// The most that the limit is multiplied by in a round trip, until it has met a queue.
const MAX_LEAP: f64 = 4.0;
/// And afterwards. A peer that was first timed behind that queue shows too little lag.
const MAX_STEP: f64 = 1.25;
/// If nothing is known to have left for this long, its peers may be dead.
const STALLED_AFTER: Duration = Duration::from_millis(250);
/// See [`Uplink::doubts_distances`].
const ROUNDS_TO_DOUBT: u64 = 12;
/// By now, what the link has carried says nothing of what it can.
const IDLE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Uplink {
    limit: usize,
    /// All the bytes that have been sent, and those of them that are known to have left.
    sent: u64,
    carried: u64,
    /// Until then, the limit is one that has lately been put to use.
    proven_until: Duration,
    has_met_a_queue: bool,
    /// The bytes that have been late though hardly any were queued, since any were last on time.
    late_at_floor: u64,
    /// When bytes were last known to have left, or none were queued.
    moved_at: Duration,
}

impl Uplink {
    /// While this is not zero, a message of any length may be sent.
    pub fn left(&mut self, now: Duration) -> usize {
        if self.queued() == 0 {
            self.moved_at = now;
        }
        if self.moved_at >= self.proven_until {
            (self.limit, self.has_met_a_queue) = (FIRST_BYTES, false);
        }
        self.limit.saturating_sub(self.queued())
    }

    /// How many bytes may be queued, as far as is known.
    pub fn limit(&self) -> usize {
        match self.limit {
            0 => FIRST_BYTES,
            limit => limit,
        }
    }

    pub fn has_met_a_queue(&self) -> bool {
        self.has_met_a_queue
    }

    /// If so, another peer should be asked for a receipt.
    pub fn is_stalled(&self, now: Duration) -> bool {
        self.queued() > 0 && now >= self.moved_at + STALLED_AFTER
    }

    /// Returns the place in the queue that a receipt for these bytes will show to have left.
    pub fn spend(&mut self, bytes: usize) -> u64 {
        self.sent += bytes as u64;
        self.sent
    }

    /// Whether lag has outlasted any queue of pages, as when a route has grown longer. It is said once.
    pub fn doubts_distances(&mut self) -> bool {
        let doubts = self.late_at_floor >= ROUNDS_TO_DOUBT * LEAST_BYTES as u64;
        if doubts {
            self.late_at_floor = 0;
        }
        doubts
    }

    /// `lag` is what the receipt took beyond its own peer's distance.
    pub fn on_receipt(&mut self, through: u64, lag: Duration, now: Duration) {
        let (queued, carried) = (self.queued(), through.saturating_sub(self.carried));
        if carried == 0 {
            return;
        }
        (self.carried, self.moved_at) = (through, now);
        let is_used = queued as f64 * MAX_LEAP >= self.limit as f64;
        if !is_used && lag <= TARGET {
            return;
        }
        // A round trip's receipts cover all that is queued, so between them they scale it to what would meet the target.
        self.has_met_a_queue |= lag > TARGET;
        let most = if self.has_met_a_queue {
            MAX_STEP
        } else {
            MAX_LEAP
        };
        let ratio = TARGET.div_duration_f64(lag).min(most);
        let scaled = (self.limit.min(queued) as f64 + carried as f64 * (ratio - 1.0)) as usize;
        self.limit = scaled.max(if lag <= TARGET {
            self.limit
        } else {
            LEAST_BYTES
        });
        self.proven_until = now + IDLE_AFTER;
        self.late_at_floor = match lag > TARGET {
            true if queued < 2 * LEAST_BYTES => self.late_at_floor + carried,
            true => self.late_at_floor,
            false => 0,
        };
    }

    fn queued(&self) -> usize {
        (self.sent - self.carried) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;

    fn after_a_round(uplink: &mut Uplink, lag: Duration) -> usize {
        let left = uplink.left(NOW);
        let mark = uplink.spend(left);
        uplink.on_receipt(mark, lag, NOW);
        uplink.left(NOW)
    }

    #[test]
    fn the_limit_follows_the_lag_and_is_forgotten_once_idle() {
        let mut uplink = Uplink::default();
        let lags = [0, 0, 0, 1, 2, 1000, 0, 0].map(|times| TARGET * times);
        let limits = lags.map(|lag| after_a_round(&mut uplink, lag) >> 10);
        assert_eq!(limits, [64, 256, 1024, 1024, 512, 4, 5, 6]);
        assert_eq!(uplink.left(NOW + IDLE_AFTER), FIRST_BYTES);
    }

    #[test]
    fn a_peer_that_is_late_holds_up_no_other() {
        let mut uplink = Uplink::default();
        let [late, prompt] = [FIRST_BYTES, 0].map(|bytes| uplink.spend(bytes));
        assert_eq!(uplink.left(NOW), 0);

        uplink.on_receipt(prompt, TARGET, NOW);
        uplink.on_receipt(late, 100 * TARGET, NOW);

        assert_eq!(uplink.left(NOW), FIRST_BYTES);
    }
}
