//! Chooses which replica speaks for each log in a status.
//!
//! A replica that knows of no leader may be the only one that cannot hear it. So its word stands only once every other
//! holder has had the chance to pass the question on to a leader.

use std::collections::{BTreeMap, BTreeSet};

use directory::{LogId, ServerId};

use crate::{LogStatus, context::Context, messages::Call, rpc::Rpc};

#[derive(Default)]
pub(super) struct Witnesses {
    /// The best reply so far.
    pub logs: BTreeMap<LogId, LogStatus>,
    /// For each log that has shown no working leader, the holders that have been asked and have yet to reply.
    awaited: BTreeMap<LogId, BTreeSet<ServerId>>,
}

impl Witnesses {
    /// Takes a reply to the call `id`. Returns whether no better one can come.
    pub fn hear(
        &mut self,
        log: LogId,
        seen: LogStatus,
        id: u64,
        cx: &Context,
        rpc: &mut Rpc,
    ) -> bool {
        let is_settled = seen.is_leading() || {
            let ask_the_others =
                || rpc.call_other_holders(cx, log, seen.seen_by, id, &Call::Status);
            let awaited = self.awaited.entry(log).or_insert_with(ask_the_others);
            awaited.remove(&seen.seen_by);
            // Followers do not reply. They pass the question on to this leader.
            for follower in seen.replica.followers.iter().filter(|it| it.live) {
                awaited.remove(&follower.server);
            }
            awaited.is_empty()
        };
        // A holder that has yet to join, or has missed a move, knows neither who votes nor whose disk is empty.
        let weight = |it: &LogStatus| {
            let leads = it.replica.leader == Some(it.seen_by);
            (it.is_leading(), leads, it.replica.applied)
        };
        let (mut best, other) = match self.logs.remove(&log) {
            Some(best) if weight(&best) >= weight(&seen) => (best, Some(seen)),
            other => (seen, other),
        };
        // A blank replica shows itself only to the voters that it knows of, which are the log's first.
        if let Some(other) = other.filter(|_| !best.is_leading()) {
            let it = &mut best.replica;
            let votes = |id: &ServerId| it.voters.contains(id) || it.outgoing.contains(id);
            let blank = it.blank.iter().chain(&other.replica.blank).copied();
            it.blank = Vec::from_iter(BTreeSet::from_iter(blank.filter(votes)));
        }
        self.logs.insert(log, best);
        is_settled
    }
}
