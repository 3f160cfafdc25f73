//! The heir's part when a shard has been [given up](directory::GivenUp): it begins the log again from the backup.
//! The [control group's](directory::NewControlLog) begins it from its own replica.

use std::time::Duration;

use directory::{Candidacy, GivenUp, LogId, Milestone};
use keys::ClockOffset;
use replication::Checkpointed;
use wire::ShardId;

use super::{RaftGroup, StateMachine, checkpoints::Fetch};
use crate::{Backup, Job, Outbox, context::Context, shard::state::restore};

const RETRY_AFTER: Duration = Duration::from_secs(2);

impl RaftGroup {
    pub(super) fn inherit_if_named(&mut self, cx: &Context, out: &mut Outbox) {
        self.inherit_control_if_named(cx);
        let Some((shard, _)) = self.inheritance(cx) else {
            return;
        };
        if cx.directory().store_of(cx.me).is_none() {
            self.begin_again_from(None, cx);
        } else if cx.now >= self.next_offer {
            self.next_offer = cx.now + RETRY_AFTER;
            out.jobs.push(Job::ReadBackup { shard });
        }
    }

    /// There is no control group to say that the log has yet to begin again. So only a replica of the old log may
    /// begin it, and doing so replaces that replica. A disk that is wiped later has none.
    fn inherit_control_if_named(&mut self, cx: &Context) {
        if let StateMachine::Control(control) = &self.machine
            && let Some(new) = cx.layout().new_control_log()
            && new.voters[0] == cx.me
            && self.replica.applied() > 0
            && self.replica.candidacy() == Candidacy::Behind
            && !self.is_fetching()
        {
            let at = Milestone {
                term: new.after.term.saturating_add(1),
                index: new.after.index.saturating_add(1),
            };
            let at = Checkpointed::first(new.voters, at).in_generation(new.generation);
            if at.is_well_formed() {
                self.fetch = Fetch::Arrived(Box::new(control.checkpoint_as(at, cx)));
            }
        }
    }

    pub(super) fn begin_again_from(&mut self, backup: Option<&Backup>, cx: &Context) {
        if let Some((shard, given_up)) = self.inheritance(cx)
            && (given_up.trusts_earlier_backups
                || backup.is_none_or(|it| it.group.key.rank() >= cx.directory().cure()))
            && let Some((stamp, date)) = cx.stamp().zip(cx.clock.date(cx.now))
        {
            let now = (stamp.time(), ClockOffset::between(stamp.time(), date));
            // Any other is of a history that a restore has lost.
            let history = cx.directory().signed.history_rank();
            let backup = backup.filter(|it| it.group.signed.history_rank() == history);
            let backup = backup.map(|it| (&it.checkpoint, it.rank.position));
            let checkpoint = restore::begin_again(shard, given_up, backup, cx.directory(), now);
            self.fetch = Fetch::Arrived(Box::new(checkpoint));
        }
    }

    /// A disk that is wiped later must not begin the log a second time. So this takes the control group's word that the
    /// log has yet to settle. Nor could such a log lead, since a short one needs the vote of every holder.
    fn inheritance<'a>(&self, cx: &'a Context) -> Option<(ShardId, &'a GivenUp)> {
        let LogId::Shard(shard) = self.log else {
            return None;
        };
        let given_up = cx.layout().new_log_of(shard)?;
        let is_due = cx.layout().heir_of(shard) == Some(cx.me)
            && cx.gossip.is_confirmed()
            && self.replica.position().generation < given_up.generation
            && self.replica.leader().is_none()
            && !self.is_fetching();
        is_due.then_some((shard, given_up))
    }
}
