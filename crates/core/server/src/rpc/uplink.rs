//! The one budget of all [pages](super::pages) for other sites: how much of them may be queued on this site's way out.
//!
//! A flow's own credit knows one path. Flows that begin together would each take the others' bursts for distance, and one
//! that has been idle does not know that the link has narrowed. So the budget goes by distances that were timed with no
//! page ahead, and grows only by bytes that their own peer has receipted.
//! See `journal/one-budget-for-a-link.md`.

use std::{collections::BTreeMap, time::Duration};

use directory::ServerId;
use types::{BULK_LAG, Priority};

/// About what TCP begins with, and goes back to after it has been idle.
const FIRST_BYTES: usize = 16 << 10;
const LEAST_BYTES: usize = 4 << 10;
/// The most that the limit is multiplied by in a round trip, until it has met a queue.
const MAX_LEAP: f64 = 4.0;
/// And afterwards, when it is known to be near what the link can carry.
const MAX_STEP: f64 = 1.25;
/// Frames for different peers that are sent closer together than this may leave in either order.
const IN_ORDER_BEYOND: Duration = BULK_LAG;
/// If nothing is known to have left for this long, its peers may be dead.
const STALLED_AFTER: Duration = Duration::from_millis(250);
/// Lag that stays level for so many rounds at the least limit is no queue. A route may have grown longer.
const ROUNDS_TO_DOUBT: usize = 12;
/// By now, what the link has carried says nothing of what it can.
const IDLE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Uplink {
    limit: usize,
    /// What is not known to have left, by when it was sent and its receipt.
    sent: BTreeMap<(Duration, u64), Sent>,
    /// Its bytes, for each class.
    queued: BTreeMap<Priority, usize>,
    /// Until then, the limit is one that has lately been put to use.
    proven_until: Duration,
    has_met_a_queue: bool,
    /// The bytes that have been late though hardly any were queued, since any were last on time or their lag moved.
    late_at_floor: usize,
    /// The least and the greatest lag of each peer's receipts meanwhile.
    lags_at_floor: BTreeMap<ServerId, (Duration, Duration)>,
    /// When bytes were last known to have left, or none were queued.
    moved_at: Duration,
    /// The least round trip to each peer. `None` until it has been timed.
    distances: BTreeMap<ServerId, Option<Duration>>,
    /// Routes have grown longer, which latency probes take hours to believe.
    has_doubted: bool,
    /// Of the last receipt for any bytes.
    lag: Duration,
}

/// A flow of pages: its peer and its class.
pub(super) type Way = (ServerId, Priority);

struct Sent {
    way: Way,
    bytes: usize,
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            limit: FIRST_BYTES,
            sent: BTreeMap::new(),
            queued: BTreeMap::new(),
            proven_until: Duration::ZERO,
            has_met_a_queue: false,
            late_at_floor: 0,
            lags_at_floor: BTreeMap::new(),
            moved_at: Duration::ZERO,
            distances: BTreeMap::new(),
            has_doubted: false,
            lag: Duration::ZERO,
        }
    }

    /// Call it in every turn, before anything is sent.
    pub fn on_turn(&mut self, now: Duration) {
        if self.queued() == 0 {
            self.moved_at = now;
        }
        if self.moved_at >= self.proven_until {
            (self.limit, self.has_met_a_queue) = (FIRST_BYTES, false);
        }
    }

    /// While this is not zero, a message of any length may be sent. A class with nothing queued may always send one,
    /// which is its floor.
    pub fn left(&self, class: Priority) -> usize {
        let floor = self.queued.get(&class).is_none_or(|it| *it == 0);
        self.limit.saturating_sub(self.queued()).max(floor.into())
    }

    /// How many bytes may be queued, as far as is known.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// If so, another peer should be asked for a receipt.
    pub fn is_stalled(&self, now: Duration) -> bool {
        self.queued() > 0 && now >= self.moved_at + STALLED_AFTER
    }

    /// If not, `peer` must give a receipt before it is sent any page. `probed` is asked only about a new peer.
    pub fn knows_distance(
        &mut self,
        peer: ServerId,
        probed: impl FnOnce() -> Option<Duration>,
    ) -> bool {
        let probed = || probed().filter(|_| !self.has_doubted);
        self.distances.entry(peer).or_insert_with(probed).is_some()
    }

    pub fn spend(&mut self, way: Way, receipt: u64, bytes: usize, now: Duration) {
        self.sent.insert((now, receipt), Sent { way, bytes });
        *self.queued.entry(way.1).or_default() += bytes;
    }

    /// For a flow whose peer has stopped answering.
    pub fn forget(&mut self, way: Way) {
        self.take(Duration::MAX, u64::MAX, |it| it == way);
    }

    pub fn on_receipt(&mut self, way: Way, receipt: u64, sent_at: Duration, now: Duration) {
        let (round_trip, queued) = (now - sent_at, self.queued());
        let known = self.distances.entry(way.0).or_default();
        let distance = match *known {
            Some(least) => least.min(round_trip),
            // It waited behind other peers' pages for as long as they do.
            None => round_trip.saturating_sub(self.lag * u32::from(queued > 0)),
        };
        *known = Some(distance);
        let carried = self.take(sent_at, receipt, |it| it == way);
        // All leave by one queue, so a peer that is slow or dead holds up no other.
        let overtaken = self.take(sent_at.saturating_sub(IN_ORDER_BEYOND), 0, |_| true);
        if carried + overtaken > 0 {
            self.moved_at = now;
        }
        if carried > 0 {
            self.lag = round_trip - distance;
            self.watch_for_a_queue(way.0);
            self.steer(way.1.target(), carried, queued, now);
        }
        if self.late_at_floor >= ROUNDS_TO_DOUBT * LEAST_BYTES {
            self.distances.values_mut().for_each(|it| *it = None);
            (self.late_at_floor, self.lag, self.has_doubted) = (0, Duration::ZERO, true);
        }
    }

    /// A longer route adds the same to each of a peer's round trips. Lag that moves is a queue, even if it is not of pages,
    /// and distances that were timed behind it would let them add to it.
    fn watch_for_a_queue(&mut self, peer: ServerId) {
        let lag = self.lag;
        let (least, most) = self.lags_at_floor.get(&peer).copied().unwrap_or((lag, lag));
        let mut range = (least.min(lag), most.max(lag));
        if self.late_at_floor == 0 || range.1 - range.0 > BULK_LAG {
            self.lags_at_floor.clear();
            (self.late_at_floor, range) = (0, (lag, lag));
        }
        self.lags_at_floor.insert(peer, range);
    }

    /// A round trip's receipts cover all that is `queued`, so between them they scale it to what would meet the target.
    fn steer(&mut self, target: Duration, carried: usize, queued: usize, now: Duration) {
        let is_late = self.lag > target;
        let is_used = queued as f64 * MAX_LEAP >= self.limit as f64;
        if !is_used && !is_late {
            return;
        }
        self.has_met_a_queue |= is_late;
        let most = match self.has_met_a_queue {
            true => MAX_STEP,
            false => MAX_LEAP,
        };
        let ratio = target.div_duration_f64(self.lag).min(most);
        let scaled = (self.limit.min(queued) as f64 + carried as f64 * (ratio - 1.0)) as usize;
        self.limit = scaled.max(if is_late { LEAST_BYTES } else { self.limit });
        self.proven_until = now + IDLE_AFTER;
        self.late_at_floor = match is_late {
            true if queued < 2 * LEAST_BYTES => self.late_at_floor + carried,
            true => self.late_at_floor,
            false => 0,
        };
    }

    /// Takes what `has_left` off the queue, of all that was sent up to that receipt. Returns its bytes.
    fn take(&mut self, sent_at: Duration, receipt: u64, has_left: impl Fn(Way) -> bool) -> usize {
        let mut all = 0;
        for (_, Sent { way, bytes }) in
            (self.sent).extract_if(..=(sent_at, receipt), |_, it| has_left(it.way))
        {
            self.queued.entry(way.1).and_modify(|it| *it -= bytes);
            all += bytes;
        }
        all
    }

    fn queued(&self) -> usize {
        self.queued.values().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READS: Priority = Priority::Reads;
    const TARGET: Duration = READS.target();
    const DISTANCE: Duration = Duration::from_millis(10);
    const START: Duration = Duration::from_secs(1);
    const A: Way = (ServerId(1), READS);
    const B: Way = (ServerId(2), READS);

    fn probed() -> Uplink {
        let mut uplink = Uplink::new();
        for (peer, _) in [A, B] {
            assert!(uplink.knows_distance(peer, || Some(DISTANCE)));
        }
        uplink
    }

    #[test]
    fn the_limit_follows_the_lag_and_is_forgotten_once_idle() {
        let (mut uplink, mut now) = (probed(), START);
        let limits = [0, 0, 0, 1, 2, 1000, 0, 0].map(|times| {
            let sent_at = now;
            uplink.on_turn(now);
            uplink.spend(A, 1, uplink.left(READS), now);
            now += DISTANCE + TARGET * times;
            uplink.on_receipt(A, 1, sent_at, now);
            uplink.limit() >> 10
        });
        assert_eq!(limits, [64, 256, 1024, 1024, 512, 4, 5, 6]);
        uplink.on_turn(now + IDLE_AFTER);
        assert_eq!(uplink.left(READS), FIRST_BYTES);
    }

    /// Bug 3622.
    #[test]
    fn level_lag_is_taken_for_longer_routes_and_lag_that_moves_is_not() {
        let doubts_after = |lags: &[(Way, u32)]| {
            let (mut uplink, mut now) = (probed(), START);
            for &(way, times) in lags.iter().cycle().take(4 * ROUNDS_TO_DOUBT) {
                let sent_at = now;
                uplink.spend(way, 1, LEAST_BYTES, now);
                now += DISTANCE + TARGET * times;
                uplink.on_receipt(way, 1, sent_at, now);
            }
            uplink.has_doubted
        };
        assert!(doubts_after(&[(A, 2), (B, 5)]));
        assert!(!doubts_after(&[(A, 2), (B, 3), (A, 4), (B, 5)]));
    }

    #[test]
    fn a_peer_that_is_late_holds_up_no_other() {
        let (mut uplink, later) = (probed(), START + STALLED_AFTER);
        uplink.on_turn(START);
        uplink.spend(A, 1, FIRST_BYTES, START);
        assert!(uplink.left(READS) == 0 && uplink.is_stalled(later));

        uplink.spend(B, 2, 0, later);
        uplink.on_receipt(B, 2, later, later + DISTANCE);
        uplink.on_receipt(A, 1, START, later + 100 * TARGET);

        assert_eq!(uplink.left(READS), FIRST_BYTES);
    }

    /// Bug 590. The short one was sent second, and left first.
    #[test]
    fn a_prompt_receipt_says_nothing_of_a_burst_that_was_sent_beside_it() {
        let (mut uplink, next_turn) = (probed(), START + Duration::from_millis(2));
        uplink.spend(A, 1, FIRST_BYTES, START);
        uplink.spend(B, 2, 1 << 10, next_turn);

        uplink.on_receipt(B, 2, next_turn, next_turn + DISTANCE);

        assert_eq!(uplink.left(READS), 3 << 10);
    }

    #[test]
    fn a_stranger_is_timed_first_and_the_queue_that_it_met_is_no_distance() {
        let (mut uplink, stranger) = (probed(), (ServerId(3), READS));
        assert!(!uplink.knows_distance(stranger.0, || None));
        for (way, receipt, bytes) in [(A, 1, FIRST_BYTES), (A, 2, 1), (stranger, 3, 0)] {
            uplink.spend(way, receipt, bytes, START);
        }

        uplink.on_receipt(A, 1, START, START + DISTANCE + TARGET);
        uplink.on_receipt(stranger, 3, START, START + 3 * DISTANCE + TARGET);

        assert_eq!(uplink.distances[&stranger.0], Some(3 * DISTANCE));
    }

    #[test]
    fn a_class_that_has_nothing_queued_may_send_however_full_the_link_is() {
        let mut uplink = probed();
        uplink.spend((A.0, Priority::SmallAnswers), 1, 2 * FIRST_BYTES, START);
        assert_eq!(uplink.left(READS), 1);
        uplink.spend(A, 2, 1 << 10, START);
        assert_eq!(uplink.left(READS), 0);
    }
}
