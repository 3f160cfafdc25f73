//! A witness's pledge to vote as if it held an entry for which it has no room. See `witnesses.rs`.
//!
//! The pledge is only in memory, so a replica leaves no proof until its log has caught up. If it restarts, it then counts
//! as one that has rebooted, and such a witness needs no pledge.

use directory::{Milestone, ServerId};

use super::Replica;
use crate::Index;
use crate::memory_log::EntryId;
use crate::message::Body;
use crate::quorum::MAJORITY;

impl Replica {
    pub(super) fn on_pledge_request(&mut self, from: ServerId, term: u64, through: Index) {
        if term == self.term() && self.raft.leader() == Some(from) {
            let index = through;
            self.pledge = self.pledge.max(Milestone { term, index });
            self.send(from, term, Body::Pledged { through }, Vec::new());
        }
    }

    /// Whether we have pledged not to help a log that ends at `last`.
    pub(super) fn is_short_of_our_pledge(&self, EntryId { term, index }: EntryId) -> bool {
        Milestone { term, index } < self.pledge && !self.may_have_lost_every_saver()
    }

    /// An unsafe recovery goes on without the entry.
    fn may_have_lost_every_saver(&self) -> bool {
        let lost = self.roster.holders.intersection(&self.roster.abandoned);
        lost.count() >= MAJORITY || self.abandoned_voters().len() >= MAJORITY
    }
}
