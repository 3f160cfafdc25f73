//! Where each gateway had got to when a vehicle was taken from it.
//!
//! If the vehicle is given back, bytes cannot tell the gateway's own last reports from those that a tracker has saved
//! since. See journal/bug-1366-a-part-is-repeated-after-a-spell-with-a-tracker.md.

use std::collections::BTreeMap;

use keys::GroupTime;
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, Position, SessionId};

use super::{session::Session, writers::Shared};

/// Eight times the sessions of a shard of the full fleet, in at most 3 MB of each checkpoint. One more displaces the oldest,
/// but an [unmarked](Stop::is_unmarked) one goes before any other.
const MAX_STOPS: usize = 32_768;
/// The most that one takes in a checkpoint.
const STOP_BYTES: u64 = 88;
/// No key is 0. A stop under this tells a child, which has only half of them, that its parent's table was full.
const OF_A_FULL_ANCESTOR: (SessionId, u64) = (SessionId(0), 0);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    pub at: Position,
    /// The second in which its last report was saved.
    pub time: GroupTime,
    /// The last that wrote.
    pub writer: u32,
    /// The number at which the gateway took the vehicle up again. The reports between `at` and this are not its own.
    pub resumed: u64,
    /// Its session had no [tenure](super::writers::Tenure). So it is a tracker's, which nobody reads, or that of a gateway
    /// that last called release 0.2.0. Nothing in a session tells those apart.
    #[serde(with = "directory::since_v4")]
    pub is_unmarked: bool,
    /// It outlasts writers and keys, as the parts that began there may.
    #[serde(with = "directory::since_v4")]
    pub shared: Option<Shared>,
}

impl Stop {
    pub fn before_any_report(session: &Session) -> Self {
        Self {
            at: Position::default(),
            time: session.heard_from(),
            writer: 0,
            resumed: 0,
            is_unmarked: false,
            shared: None,
        }
    }
}

/// By session, and by what it had for a key.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stops(BTreeMap<(SessionId, u64), Stop>);

impl Stops {
    pub fn one(session: SessionId, key: Fingerprint, stop: Stop) -> Self {
        Self([((session, key.0.get()), stop)].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it, or an ancestor's, may have forgotten any.
    pub fn may_have_forgotten(&self) -> bool {
        self.0.len() >= MAX_STOPS || self.0.contains_key(&OF_A_FULL_ANCESTOR)
    }

    pub fn of(&self, session: SessionId, key: Fingerprint) -> Option<Stop> {
        self.0.get(&(session, key.0.get())).copied()
    }

    pub(super) fn add(&mut self, later: &Self) {
        self.0.extend(&later.0);
        while self.0.len() > MAX_STOPS {
            let oldest = self
                .0
                .iter()
                .min_by_key(|(_, it)| (!it.is_unmarked, it.time));
            let (&oldest, _) = oldest.expect("there are many");
            self.0.remove(&oldest);
        }
    }

    /// Adds a session's to `part`, and says how many bytes that takes.
    pub(super) fn copy_to(&self, part: &mut Self, session: SessionId) -> u64 {
        let its = self.0.range((session, 0)..=(session, u64::MAX));
        part.0.extend(its.clone());
        if self.may_have_forgotten() {
            let never_displaced = Stop {
                time: GroupTime(u64::MAX),
                ..Stop::before_any_report(&Session::default())
            };
            part.0.insert(OF_A_FULL_ANCESTOR, never_displaced);
        }
        its.count() as u64 * STOP_BYTES
    }
}

#[cfg(test)]
mod tests {
    use wire::PublicKey;

    use super::*;

    #[test]
    fn a_shard_forgets_the_oldest_stop_first() {
        assert_eq!(first_two_are_kept(|_| true), [false, true]);
    }

    /// Bug 1766.
    #[test]
    fn replaced_trackers_displace_no_gateways_stop() {
        assert_eq!(first_two_are_kept(|time| time == 0), [true, false]);
    }

    fn first_two_are_kept(is_marked: fn(u64) -> bool) -> [bool; 2] {
        let key = Fingerprint::of(SessionId(0), PublicKey([1; 32]));
        let (mut stops, session) = (Stops::default(), |time: u64| SessionId(!time));
        for time in 0..=MAX_STOPS as u64 {
            let stop = Stop {
                at: Position::default(),
                time: GroupTime(time),
                writer: 1,
                resumed: 0,
                is_unmarked: !is_marked(time),
                shared: None,
            };
            stops.add(&Stops::one(session(time), key, stop));
        }

        assert_eq!(stops.0.len(), MAX_STOPS);
        // Bug 4025.
        let (mut child, mut grandchild) = (Stops::default(), Stops::default());
        stops.copy_to(&mut child, session(5));
        child.copy_to(&mut grandchild, session(6));
        assert!(child.may_have_forgotten() && grandchild.may_have_forgotten());
        [0, 1].map(|time| stops.of(session(time), key).is_some())
    }
}
