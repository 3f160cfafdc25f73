//! How many bytes may be in flight, so that a backlog fills its link and not the link's queue.
//!
//! A radio's queue may be seconds deep, and each packet that overflows it wastes all that follow. So the window goes by
//! delay, as in TCP Vegas: it grows while round trips stay near the least that the path can do, and shrinks when they do not.

use core::time::Duration;

use wire::MAX_DATAGRAM_BYTES;

use crate::timing::LONGEST_WAIT;

/// Counted in bytes, so that a vehicle with many small reports need not wait between them while one
/// with a backlog starts gently: 600,000 may come back into coverage together.
const FIRST_BYTES: u32 = 2 * MAX_DATAGRAM_BYTES as u32;
/// One packet at a time. Its round trip has no queue of the vehicle's own in it, so if the group has
/// become slow, and not the radio, the window learns that and grows again.
const RESTING: u32 = 1;
/// The delay that it lets its own packets add, or half the path's own if that is more. A commit varies by nearly as much.
const QUEUE_MS: u32 = 200;
/// Each loss halves that, down to this part of 256, and each packet that is saved gives one back.
const LEAST_SHARE: u8 = 48;
/// Few timers are finer.
const LEAST_SPACING_MS: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Window {
    bytes: u32,
    /// The round trip of a packet that waits behind no other.
    base_ms: u16,
    /// How much of the queue it dares to use, of 256. A loss may mean that the queue is short, and costs all that is in it.
    share: u8,
    /// Its last cut was slight, so it is near the right size, and grows only into its share of the queue.
    is_cautious: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// The bytes in flight once it was sent, if it was part of a backlog. Otherwise 0, and its delay is not of the vehicle's making.
    pub in_flight: u32,
    /// No other packet could be in a queue ahead of it.
    pub was_alone: bool,
}

impl Window {
    pub const NEW: Self = Self {
        bytes: FIRST_BYTES,
        base_ms: u16::MAX,
        share: u8::MAX,
        is_cautious: false,
    };

    pub fn bytes(self) -> u32 {
        self.bytes
    }

    /// How long after a packet of a backlog the next may go. Since a loss they are spread over most of the round trip, in case
    /// the queue has no room for a burst. A flight that already outlasts its timeout is not stretched.
    pub fn spacing(self, bytes: u16) -> Duration {
        let ms = u32::from(self.base_ms) * u32::from(bytes) / self.bytes.max(FIRST_BYTES) * 3 / 4;
        let is_paced = self.share < u8::MAX
            && Duration::from_millis(self.base_ms.into()) < LONGEST_WAIT
            && ms >= LEAST_SPACING_MS;
        Duration::from_millis(u64::from(ms * u32::from(is_paced)))
    }

    /// A packet of this many bytes has been saved, after `took`. Says whether it found the link full.
    pub fn on_saved(&mut self, bytes: u16, load: Load, took: Duration) -> bool {
        let took_ms = took.as_millis().clamp(1, u16::MAX.into()) as u16;
        if load.was_alone || took_ms < self.base_ms {
            self.base_ms = took_ms;
        }
        if load.in_flight == 0 {
            self.bytes = self.bytes.max(FIRST_BYTES);
            return false;
        }
        self.share = self.share.saturating_add(1);
        let (base_ms, took_ms) = (u32::from(self.base_ms), u32::from(took_ms));
        let queue_ms = QUEUE_MS.max(base_ms / 2);
        let allowed_ms = base_ms + queue_ms * u32::from(self.share) / 256;
        // At the rate that this packet found, so many bytes would take that long.
        let filling =
            |ms: u32| (u64::from(load.in_flight) * u64::from(ms) / u64::from(took_ms)) as u32;
        // It at most doubles or halves in a round trip, so one stray sample costs little.
        let bytes = u32::from(bytes);
        self.bytes = if took_ms <= allowed_ms {
            let aim_ms = match self.is_cautious {
                true => allowed_ms,
                false => base_ms + queue_ms,
            };
            let most = filling(aim_ms.min(3 * took_ms));
            most.clamp(self.bytes, self.bytes + bytes)
        } else if load.in_flight < 5 * bytes / 2 && took_ms > base_ms + queue_ms {
            RESTING
        } else {
            filling(allowed_ms).clamp(
                self.bytes.saturating_sub(bytes / 2).max(RESTING),
                self.bytes,
            )
        };
        took_ms > allowed_ms
    }

    pub fn is_resting(self) -> bool {
        self.bytes == RESTING
    }

    pub fn on_loss(&mut self) {
        self.cut_to(self.bytes / 2);
        self.is_cautious = false;
    }

    /// For a loss that wastes no other packet.
    pub fn on_cheap_loss(&mut self) {
        self.cut_to(self.bytes / 8 * 7);
        self.is_cautious = true;
    }

    fn cut_to(&mut self, bytes: u32) {
        self.bytes = bytes.max(self.bytes.min(FIRST_BYTES));
        self.share = (self.share / 2).max(LEAST_SHARE);
    }
}
