//! Whether a vehicle's backlog is growing, although the group answers it.
//!
//! A backlog that is clearing and one that never will are sent in the same packets. Only the second is a reason to split
//! a shard, and only the vehicle can tell them apart.

use core::time::Duration;

/// It goes by acks, so what gathers out of coverage is never taken for growth.
#[derive(Default)]
pub(crate) struct Trend {
    /// The outbox's length at the first ack in each of the last two seconds that had one, the earlier first.
    /// Both are 0 after any ack that leaves nothing to send.
    held: [u32; 2],
    second: u32,
    /// A bit for each of the last seconds that had an ack, the latest lowest: whether the outbox refused a report between
    /// its first ack and the next such second's.
    refusals: u8,
    refusals_second: u8,
}

impl Trend {
    /// Call it once an ack's reports have been released.
    pub fn on_saved(&mut self, held: usize, has_unsent: bool, now: Duration) {
        let second = now.as_secs() as u32;
        if core::mem::replace(&mut self.refusals_second, second as u8) != second as u8 {
            self.refusals <<= 1;
        }
        if !has_unsent {
            self.held = [0; 2];
        } else if core::mem::replace(&mut self.second, second) != second {
            self.held = [self.held[1], held as u32];
        }
    }

    pub fn on_outbox_full(&mut self) {
        self.refusals |= 1;
    }

    /// Whether more would still be waiting to be sent than it then held in all. A full outbox cannot grow, so it is enough
    /// that it has overflowed in both of the last two whole seconds. Any time out of coverage is only one of those.
    pub fn is_falling_behind(&self, unsent: u64) -> bool {
        let earlier = self.held.into_iter().find(|held| *held > 0);
        earlier.is_some_and(|held| unsent >= held.into()) || self.refusals & 0b110 == 0b110
    }
}
