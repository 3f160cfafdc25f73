//! Which process each peer is. Whatever we knew of a server is void once it restarts, since it may
//! have come back on any disk.

use std::mem;
use std::time::Duration;

use directory::ServerId;

use super::Replica;
use crate::absence::AWAY;
use crate::message::{Body, Header};
use crate::quorum::{MAJORITY, RecoveryState};
use crate::{COUNT_LIMIT, Entry, Incarnation, Index, Message, Roster};

/// A leader hears from each follower several times in this span.
const LATELY: Duration = Duration::from_secs(1);

pub(super) struct Peer {
    pub incarnation: Incarnation,
    pub recovery: RecoveryState,
    pub marked_at: Index,
    pub joined_at: Index,
    pub heard_at: Duration,
}

impl Replica {
    /// Removed servers are no longer heard or waited for, but a quorum still takes three others. Cheap
    /// when nothing has changed.
    pub fn set_roster(&mut self, roster: Roster) {
        if self.roster == roster {
            return;
        }
        let before = mem::replace(&mut self.roster, roster);
        // After an unsafe recovery, any lead that we have was won without the holders that do not vote.
        let is_newly_short = before.abandoned != self.roster.abandoned && self.is_short();
        if is_newly_short || self.roster.removed.contains(&self.setup.me) {
            self.stand_down();
        }
        self.stand_down_if_superseded();
        for server in &self.roster.removed - &before.removed {
            self.forget_follower(server);
        }
        self.count_grants();
        self.count_acks();
    }

    /// False if three voters have lately been recovered, so that a quorum can do without the other two.
    pub fn may_need_every_voter(&self, now: Duration) -> bool {
        let away = self.applied.away();
        let counts = |(server, peer): &(&ServerId, &Peer)| {
            peer.recovery == RecoveryState::Recovered
                && now < peer.heard_at + LATELY
                && self.applied.membership.has_voter(**server)
                && away.is_none_or(|(it, _)| it != **server)
        };
        self.peers.iter().filter(counts).count() + usize::from(self.is_recovered()) < MAJORITY
    }

    /// Notes who sent a message, and says whether to act on it.
    pub(super) fn admit(&mut self, from: ServerId, header: &Header, now: Duration) -> bool {
        if from == self.setup.me
            || header.from == AWAY
            || self.roster.removed.contains(&from)
            || self.has_forked()
        {
            return false;
        }
        // Incarnations have no order, so a late message can switch us back to a dead one. That
        // costs a round trip: the live one answers our next message with a hello.
        let known = self.peers.insert(
            from,
            Peer {
                incarnation: header.from,
                recovery: header.recovery,
                marked_at: header.marked_at,
                joined_at: header.joined_at,
                heard_at: now,
            },
        );
        let was_known = known.is_some();
        if let Some(known) = known.filter(|known| known.incarnation == header.from) {
            let gap = now.saturating_sub(known.heard_at);
            (self.detector).hear(header.body, gap, self.raft.election_timer());
        } else {
            self.forget_voter(from);
            self.forget_follower(from);
            if was_known {
                self.on_peer_restarted();
            }
        }
        self.election.hear(from);
        match header.body {
            Body::Hello => false,
            _ if self.turns_away(from, header) => false,
            // It assumes nothing about us. Followers do not talk to each other, so to insist on the
            // right incarnation here would add a round trip to most elections.
            Body::VoteRequest { .. } => true,
            _ if header.to == Some(self.setup.incarnation) => true,
            // It was made for what another process held. A heartbeat, for one, would commit
            // whatever our disk happens to have at that index.
            _ => {
                self.send(from, 0, Body::Hello, Vec::new());
                false
            }
        }
    }

    /// Whether an honest peer could have said this. `raft` takes that on trust, and panics if it is not so.
    pub(super) fn is_possible(&self, header: &Header, entries: &[Entry]) -> bool {
        let (term, last) = (header.term, self.log().last());
        let fits = match header.body {
            // To `raft`, an entry that it lacks has term 0.
            Body::Append { after, .. } | Body::Offer { base: after } => {
                after.index < COUNT_LIMIT
                    && (after.index == 0) == (after.term == 0)
                    && entries.iter().all(|it| (1..=term).contains(&it.term))
            }
            Body::Heartbeat { commit, .. } => term < self.term() || commit <= last,
            Body::PledgeRequest { through } => through < COUNT_LIMIT,
            Body::Appended { through } | Body::Pledged { through } => {
                term != self.term() || through <= last
            }
            Body::Refused { hint, .. } => hint.index < COUNT_LIMIT,
            _ => true,
        };
        fits && term < COUNT_LIMIT
    }

    pub(super) fn send(&mut self, to: ServerId, term: u64, body: Body, entries: Vec<Entry>) {
        if self.roster.removed.contains(&to) {
            return;
        }
        let header = Header {
            from: self.setup.incarnation,
            to: self.peers.get(&to).map(|peer| peer.incarnation),
            recovery: self.recovery(),
            marked_at: self.latest_mark().index,
            joined_at: self.durability.synced_joined_at,
            resumed: self.resumed_lineage(),
            generation: self.log().generation(),
            term,
            body,
        };
        if !self.hold_for_disk(to, header) {
            self.messages.push((to, Message { header, entries }));
        }
    }
}
