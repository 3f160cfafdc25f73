//! A reply to a heartbeat shares the next frame that goes to its leader, if that leader has said that it can wait.
//!
//! That frame has the ack of an entry, or our own heartbeats, and goes at the next tick at the latest. So two quiet
//! servers that each lead a log exchange two frames a tick and not four. To Raft it is only a slow network.

use directory::{LogId, ServerId};

#[derive(Default)]
pub(super) struct HeartbeatReplies {
    /// For each frame with heartbeats that this turn has had: its sender, and whether they can all wait.
    asked: Vec<(ServerId, bool)>,
    /// One at most for each leader and log.
    held: Vec<(ServerId, LogId, replication::Message)>,
}

impl HeartbeatReplies {
    pub fn on_heartbeats(&mut self, from: ServerId, can_wait: bool) {
        self.asked.push((from, can_wait));
    }

    /// Returns whether it has kept `message`.
    pub fn hold(&mut self, to: ServerId, log: LogId, message: &replication::Message) -> bool {
        let holds = message.is_heartbeat_reply()
            && self.asked.contains(&(to, true))
            && !self.asked.contains(&(to, false))
            && !self.held.iter().any(|it| (it.0, it.1) == (to, log));
        self.held.extend(holds.then(|| (to, log, message.clone())));
        holds
    }

    /// Ends the turn, and gives up the replies to those servers for which `is_due`.
    pub fn take(
        &mut self,
        is_due: impl Fn(ServerId) -> bool,
    ) -> Vec<(ServerId, LogId, replication::Message)> {
        self.asked.clear();
        self.held.extract_if(.., |it| is_due(it.0)).collect()
    }
}
