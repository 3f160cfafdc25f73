//! The order in which packets are served when there is not room for all.

use serde::{Deserialize, Serialize};
use wire::{Age, MAX_DATAGRAM_BYTES, SHORT_PACKET_BYTES};

/// A vehicle that was away for less may only have been waiting for routes to leave a lost site.
const AWAY_SECONDS: u8 = 30;
/// A session may have this much waiting at one server as fresh, so it is all that a false age gains.
pub(crate) const MAX_FRESH_BYTES: usize = 4 * MAX_DATAGRAM_BYTES;
/// A vehicle that is keeping up sends this many reports together now and then.
const MAX_REPORTS_IN_STEP: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Class {
    /// Second. Its vehicle is behind because the group kept it waiting.
    CatchingUp,
    /// First, and the only class that needs no credit.
    Fresh,
    /// Last. Its vehicle was away.
    Backlog,
}

impl Class {
    pub fn of(bytes: usize, reports: u8, age: Option<Age>) -> Self {
        match age {
            Some(age) if age.away_seconds >= AWAY_SECONDS => Self::Backlog,
            _ if bytes <= SHORT_PACKET_BYTES => Self::Fresh,
            Some(Age { seconds: 0, .. }) => Self::Fresh,
            Some(_) => Self::CatchingUp,
            // Protocol 4 gives no age. One of its vehicles that falls behind is already being served, and keeps its turn.
            None if is_bulky(bytes, reports) => Self::Backlog,
            None => Self::Fresh,
        }
    }

    /// Whether such a packet is part of a burst, which says nothing of its shard's lasting load.
    pub fn is_passing(self, bytes: usize, reports: u8) -> bool {
        self != Self::Fresh || is_bulky(bytes, reports)
    }
}

fn is_bulky(bytes: usize, reports: u8) -> bool {
    bytes > SHORT_PACKET_BYTES && reports > MAX_REPORTS_IN_STEP
}
