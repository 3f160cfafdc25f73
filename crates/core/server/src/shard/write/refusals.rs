//! The last thing that a leader refused each session, its last welcome and its last idle packet, for an operator who asks why a vehicle is silent.
//!
//! It is a diagnosis and not a promise: it is in one leader's memory, so a failover forgets it, and a
//! session's entry gives way to that of any other that shares its slot.

use std::{cmp::Reverse, time::Duration};

use directory::ServerId;
use keys::WallTime;
use wire::SessionId;

use crate::{Dropped, IdlePacket, Refused, shard::read::Recalled};

/// About as many as a shard of the full fleet has sessions: 96 KiB for each kind, taken only at its first use.
const SLOTS: usize = 4096;
/// A vehicle that is over its quota may be told to wait this long.
const LATELY: Duration = Duration::from_secs(60);
/// In one shard's status. They are examples, and the counters say how many there are.
const MAX_NAMED: usize = 3;

#[derive(Default)]
pub(crate) struct Refusals {
    refusals: Slots<Refused>,
    /// Apart, so that a fleet's handshakes push out no refusal.
    welcomes: Slots<(WallTime, ServerId)>,
    idle_packets: Slots<IdlePacket>,
}

impl Refusals {
    /// `why` is `None` if nothing was refused.
    #[inline]
    pub fn note(&mut self, session: SessionId, why: Option<Dropped>, via: ServerId, at: WallTime) {
        if let Some(why) = why {
            self.refusals.put(session, Refused { why, at, via });
        }
    }

    pub fn note_welcome(&mut self, session: SessionId, via: ServerId, at: WallTime) {
        self.welcomes.put(session, (at, via));
    }

    pub fn note_idle(&mut self, session: SessionId, packet: IdlePacket) {
        self.idle_packets.put(session, packet);
    }

    pub fn last(&self, session: SessionId) -> Recalled {
        Recalled {
            refusal: self.refusals.get(session),
            welcome: self.welcomes.get(session),
            idle_packet: self.idle_packets.get(session),
        }
    }

    /// The latest few that were the vehicle's own doing, and that last until an operator acts.
    pub fn lately_turned_away(&self, now: WallTime) -> Vec<(SessionId, Dropped)> {
        let mut lately = Vec::from_iter(self.refusals.0.iter().flatten().filter(|(_, it)| {
            matches!(it.why, Dropped::Revoked | Dropped::OverQuota) && now.since(it.at) <= LATELY
        }));
        lately.sort_by_key(|(_, it)| Reverse(it.at));
        lately.truncate(MAX_NAMED);
        lately.iter().map(|(id, it)| (*id, it.why)).collect()
    }
}

struct Slots<T>(Vec<Option<(SessionId, T)>>);

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> Slots<T> {
    fn put(&mut self, session: SessionId, value: T) {
        self.0.resize(SLOTS, None);
        self.0[slot(session)] = Some((session, value));
    }

    fn get(&self, session: SessionId) -> Option<T> {
        let (holder, value) = (*self.0.get(slot(session))?)?;
        (holder == session).then_some(value)
    }
}

fn slot(session: SessionId) -> usize {
    super::slot_of(session) % SLOTS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_is_never_given_the_refusal_of_another_that_shares_its_slot() {
        let (first, second) = (SessionId(7), SessionId(7 + SLOTS as u64));
        let mut refusals = Refusals::default();
        refusals.note(first, Some(Dropped::Expired), ServerId(1), WallTime(1));
        refusals.note(second, Some(Dropped::Revoked), ServerId(2), WallTime(2));

        assert_eq!(refusals.last(first).refusal, None);
        assert_eq!(
            refusals.last(second).refusal.map(|refused| refused.why),
            Some(Dropped::Revoked)
        );
    }
}
