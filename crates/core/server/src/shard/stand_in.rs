//! A leader that is waiting for the store hands over to a voter that can reach it.
//!
//! It has the others try the same request first. So while the store is down for all, the lead stays where it is, and
//! `status` goes on saying why.

use std::{collections::BTreeMap, time::Duration};

use directory::ServerId;
use replication::Replica;

use super::Shard;
use crate::{Job, context::Context, messages::Message, rpc::Rpc};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// The store may have come back for all, so the leader has time to try again itself.
const HAND_OVER_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct StandIns {
    ask_at: Duration,
    /// The voters that have reached the store in this leader's term, and when they said so.
    reached: BTreeMap<ServerId, Duration>,
    /// The leader for which this follower is trying.
    asked_by: Option<ServerId>,
}

impl Shard {
    pub(super) fn is_kept_waiting_by_the_store(&self, replica: &Replica, cx: &Context) -> bool {
        self.is_unchecked(replica, cx) || self.replay.is_late(cx.now)
    }

    pub(super) fn look_for_stand_ins(&mut self, replica: &Replica, cx: &Context, rpc: &mut Rpc) {
        if cx.now < self.stand_ins.ask_at || !self.is_kept_waiting_by_the_store(replica, cx) {
            return;
        }
        self.stand_ins.ask_at = cx.now + ASK_EVERY;
        let (shard, endings) = (self.id, self.replay.is_late(cx.now));
        for voter in replica.status(cx.now).voters {
            if voter != cx.me && !self.stand_ins.reached.contains_key(&voter) {
                rpc.send(voter, Message::TryStore { shard, endings });
            }
        }
    }

    pub fn try_store_for(&mut self, leader: ServerId, endings: bool, cx: &Context) -> Option<Job> {
        self.stand_ins.asked_by = Some(leader);
        if endings {
            Some(Job::ReadEndings { shard: self.id })
        } else if self.has_only_begun_the_era(cx) {
            self.leave_footprint(cx)
        } else {
            Some(self.find_traces(cx))
        }
    }

    pub(super) fn on_store_answered(&mut self, rpc: &mut Rpc) {
        if let Some(leader) = self.stand_ins.asked_by.take() {
            rpc.send(leader, Message::ReachedStore(self.id));
        }
    }

    pub fn on_store_reached_by(&mut self, voter: ServerId, now: Duration) {
        self.stand_ins.reached.entry(voter).or_insert(now);
    }

    /// Those to whom the leader should hand over now, if there are any.
    pub fn stand_ins(&self, replica: &Replica, cx: &Context) -> Option<Vec<ServerId>> {
        let reached = self.stand_ins.reached.iter();
        let due = reached.filter(|(_, at)| cx.now >= **at + HAND_OVER_AFTER);
        Some(Vec::from_iter(due.map(|(voter, _)| *voter)))
            .filter(|it| !it.is_empty() && self.is_kept_waiting_by_the_store(replica, cx))
    }
}
