//! Where each gateway had got to when a vehicle was taken from it.
//!
//! If the vehicle is given back, bytes cannot tell the gateway's own last reports from those that a tracker has saved
//! since. See journal/bug-1366-a-part-is-repeated-after-a-spell-with-a-tracker.md.

use std::collections::{BTreeMap, BTreeSet};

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
const OF_A_FULL_ANCESTOR: Key = (SessionId(0), 0);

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
    /// that last called release 0.2.0. Nothing in a session tells those apart. One that has no writer is unmarked too.
    #[serde(with = "directory::since_v4")]
    pub is_unmarked: bool,
    /// It outlasts writers and keys, as the parts that began there may.
    #[serde(with = "directory::since_v4")]
    pub shared: Option<Shared>,
}

impl Stop {
    fn rank(&self) -> Rank {
        (!self.is_unmarked, self.time)
    }

    /// It can be forgotten at less cost than a real one, so it is unmarked.
    pub fn before_any_report(session: &Session) -> Self {
        Self {
            at: Position::default(),
            time: session.heard_from(),
            writer: 0,
            resumed: 0,
            is_unmarked: true,
            shared: None,
        }
    }
}

/// By session, and by what it had for a key.
type Key = (SessionId, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Stops {
    table: Table,
    /// All of them in the order in which they are displaced, from when the first is. A batch may displace thousands.
    #[serde(skip)]
    queue: BTreeSet<(Rank, Key)>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Stops")]
struct Table(BTreeMap<Key, Stop>);

/// The least is displaced first.
type Rank = (bool, GroupTime);

impl PartialEq for Stops {
    fn eq(&self, other: &Self) -> bool {
        self.table == other.table
    }
}

impl Stops {
    pub fn one(session: SessionId, key: Fingerprint, stop: Stop) -> Self {
        Self {
            table: Table([((session, key.0.get()), stop)].into()),
            queue: BTreeSet::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.table.0.is_empty()
    }

    /// Whether it, or an ancestor's, may have forgotten any.
    pub fn may_have_forgotten(&self) -> bool {
        self.table.0.len() >= MAX_STOPS || self.table.0.contains_key(&OF_A_FULL_ANCESTOR)
    }

    pub fn of(&self, session: SessionId, key: Fingerprint) -> Option<Stop> {
        self.table.0.get(&(session, key.0.get())).copied()
    }

    pub(super) fn add(&mut self, later: &Self) {
        for (&key, &stop) in &later.table.0 {
            let earlier = self.table.0.insert(key, stop);
            if !self.queue.is_empty() {
                earlier.inspect(|it| _ = self.queue.remove(&(it.rank(), key)));
                self.queue.insert((stop.rank(), key));
            }
        }
        while self.table.0.len() > MAX_STOPS {
            if self.queue.is_empty() {
                self.queue = (self.table.0.iter().map(|(key, it)| (it.rank(), *key))).collect();
            }
            let (_, oldest) = self.queue.pop_first().expect("there are many");
            self.table.0.remove(&oldest);
        }
    }

    /// Adds a session's to `part`, and says how many bytes that takes.
    pub(super) fn copy_to(&self, part: &mut Self, session: SessionId) -> u64 {
        let its = self.table.0.range((session, 0)..=(session, u64::MAX));
        part.table.0.extend(its.clone());
        if self.may_have_forgotten() {
            let never_displaced = Stop {
                time: GroupTime(u64::MAX),
                is_unmarked: false,
                ..Stop::before_any_report(&Session::default())
            };
            part.table.0.insert(OF_A_FULL_ANCESTOR, never_displaced);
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

    /// Bug 4209. Replicas of earlier releases search the whole table, and must be left with the same.
    #[test]
    fn a_full_table_forgets_what_a_search_of_it_would() {
        let key = Fingerprint::of(SessionId(0), PublicKey([1; 32]));
        let (mut stops, mut searched) = (Stops::default(), BTreeMap::new());
        for nth in 0..MAX_STOPS as u64 + 600 {
            // The last of them are in turn new, and later stops of those that would be displaced next.
            let is_a_repeat = nth > MAX_STOPS as u64 && nth % 2 == 0;
            let session = SessionId(if is_a_repeat { nth % 600 * 101 } else { nth });
            let stop = Stop {
                time: GroupTime(nth % 7),
                is_unmarked: nth % 101 == 0,
                ..Stop::before_any_report(&Session::default())
            };
            stops.add(&Stops::one(session, key, stop));
            searched.insert((session, key.0.get()), stop);
            if searched.len() > MAX_STOPS {
                let oldest = searched
                    .iter()
                    .min_by_key(|(_, it)| (!it.is_unmarked, it.time));
                let oldest = *oldest.unwrap().0;
                searched.remove(&oldest);
            }
        }
        assert!(stops.table.0 == searched && stops.queue.len() == MAX_STOPS);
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

        assert_eq!(stops.table.0.len(), MAX_STOPS);
        // Bug 4025.
        let (mut child, mut grandchild) = (Stops::default(), Stops::default());
        stops.copy_to(&mut child, session(5));
        child.copy_to(&mut grandchild, session(6));
        assert!(child.may_have_forgotten() && grandchild.may_have_forgotten());
        [0, 1].map(|time| stops.of(session(time), key).is_some())
    }
}
