//! Replies that wait for proof that the control group's leader still leads.
//!
//! A lease may outlast a successor's election. So a leader that has been cut off could say that a change is in force, or
//! that no site has been added, after its successor has committed otherwise.

use std::collections::VecDeque;

use directory::LogId;
use replication::Replica;

use crate::{
    messages::{Reply, Requester},
    rpc::Rpc,
};

/// It stays small, since a leader that gets no proof soon stands down, and drops it.
#[derive(Default)]
pub(super) struct Withheld {
    /// The first one's token is the next after `released`.
    replies: VecDeque<(Requester, u64, Reply)>,
    released: u64,
}

impl Withheld {
    pub fn add(&mut self, to: Requester, id: u64, reply: Reply, replica: &mut Replica) {
        self.replies.push_back((to, id, reply));
        replica.read_index(self.released + self.replies.len() as u64);
    }

    pub fn release(&mut self, token: u64, rpc: &mut Rpc) {
        while self.released < token
            && let Some((to, id, reply)) = self.replies.pop_front()
        {
            self.released += 1;
            rpc.reply(LogId::Control, to, id, reply);
        }
    }
}
