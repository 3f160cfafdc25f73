//! When a leader asks its followers to confirm that it leads. One round of heartbeats serves all the reads that wait.

use std::time::Duration;

use replication::{Index, Replica};

/// A leader whose last two proposals were this recent is about to make another.
const PROPOSES_OFTEN: Duration = Duration::from_millis(75);

/// Rounds are numbered by tokens, which rise.
#[derive(Default)]
pub(super) struct ReadIndex {
    wanted: u64,
    requested: u64,
    /// The last that was answered, and how much of the log its reads must see.
    answered: (u64, Index),
    proposed_at: [Duration; 2],
}

impl ReadIndex {
    /// The token of a round that has yet to be sent.
    pub fn want(&mut self) -> u64 {
        self.wanted = self.requested + 1;
        self.wanted
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted > self.requested
    }

    /// A round costs eight frames by itself, and none beside an entry. So one that would follow close on another
    /// waits for the next proposal, if that is near.
    pub fn request_soon(&mut self, replica: &mut Replica, now: Duration) {
        let is_proposal_near = now < self.proposed_at[0] + PROPOSES_OFTEN;
        if self.answered.0 == self.requested || !is_proposal_near {
            self.request(replica);
        }
    }

    pub fn on_proposal(&mut self, replica: &mut Replica, now: Duration) {
        self.proposed_at = [self.proposed_at[1], now];
        self.request(replica);
    }

    fn request(&mut self, replica: &mut Replica) {
        if self.is_wanted() {
            self.requested = self.wanted;
            replica.read_index(self.requested);
        }
    }

    pub fn on_answer(&mut self, token: u64, index: Index) {
        self.answered = self.answered.max((token, index));
    }

    pub fn has_confirmed(&self, token: u64) -> bool {
        token <= self.answered.0
    }

    pub fn may_serve(&self, token: u64, applied: Index) -> bool {
        self.has_confirmed(token) && self.answered.1 <= applied
    }

    pub fn abandon(&mut self) {
        self.wanted = self.requested;
    }
}
