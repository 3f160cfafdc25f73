//! Takes Raft messages round a broken link, while their log cannot do without it.
//!
//! After a blackout a quorum is all five voters, and only the one with the longest log can be elected. One broken
//! link of that server's would stop the log for as long as it lasted. So until three voters are recovered again, a
//! message for a peer that cannot be reached goes through a third holder. It goes *instead* of directly, and is
//! passed on only once, so a log never sends more than twice what it would have.

use std::{collections::BTreeMap, time::Duration};

use directory::{LogId, Placement, ServerId};

use crate::peers::Peers;

/// Even idle neighbours exchange a latency probe every second.
pub(super) const SILENCE: Duration = Duration::from_millis(1500);
/// A link can be broken in one direction alone, and then only its far end knows. This outlasts the gap between
/// that end's requests for votes.
const RETURN_ROUTE_LASTS: Duration = Duration::from_secs(2);

pub(super) struct Relays {
    started: Duration,
    /// By log. A follower hears only its leader, so it may always relay. Two servers that each follow the other
    /// would otherwise answer each other's detours with detours for ever.
    heard_by_relay: BTreeMap<(LogId, ServerId), Duration>,
}

impl Relays {
    pub fn new(now: Duration) -> Self {
        Self {
            started: now,
            heard_by_relay: BTreeMap::new(),
        }
    }

    pub fn on_relayed(&mut self, log: LogId, from: ServerId, now: Duration) {
        self.heard_by_relay
            .retain(|_, at| now < *at + RETURN_ROUTE_LASTS);
        self.heard_by_relay.insert((log, from), now);
    }

    /// The holder through which to reach `to`, if the direct link seems broken. They take turns by the
    /// second, since some may be unable to reach it either.
    pub fn relay_for(
        &self,
        log: LogId,
        to: ServerId,
        placement: &Placement,
        peers: &Peers,
        now: Duration,
    ) -> Option<ServerId> {
        let works = |peer: &ServerId| {
            peers.heard_within(*peer, SILENCE, now)
                && self
                    .heard_by_relay
                    .get(&(log, *peer))
                    .is_none_or(|&at| now >= at + RETURN_ROUTE_LASTS)
        };
        if now < self.started + SILENCE || works(&to) || !placement.holders.contains(&to) {
            return None;
        }
        let others = Vec::from_iter(placement.holders.iter().copied().filter(works));
        others
            .get(now.as_secs() as usize % others.len().max(1))
            .copied()
    }
}
