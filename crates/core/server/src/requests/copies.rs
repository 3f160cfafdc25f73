//! Gives a call one answer, however often this server sends it.
//!
//! A call is sent again until it is answered, and any copy may be held up for any time. So each kind says here what a
//! second copy could do. The matches have no default, so a new call does not compile until that has been decided.

use std::{collections::BTreeMap, time::Duration};

use directory::LogId;
use types::{
    PartOutcome, ShardAnswer, ShardRequest,
    mail::{Action, Request},
};

use crate::{
    Answer, Refusal,
    messages::{Call, Permit, Reply},
};

/// It leaves most of a permit's life for the way to the leader.
const SHARE_A_PERMIT_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Copies {
    /// It only reads, or it does the same whenever it comes, and no copy can make another's answer untrue.
    AreHarmless,
    /// The leader carries out one copy, and gives the others [the same reply](crate::rpc). That costs a round trip.
    NeedAPermit,
    /// Likewise, but such calls come all the time, so each may use the permit of one before it.
    ShareAPermit,
}

impl Copies {
    pub fn of(call: &Call) -> Self {
        match call {
            Call::Revoke { .. }
            | Call::ReplaceKey { .. }
            | Call::Erase { .. }
            | Call::Change(_)
            | Call::Reinstate(_)
            | Call::ClearAlarms(_)
            | Call::MarkHistoryLost => Self::NeedAPermit,
            Call::Mail(request) => match request {
                Request::Send(_) | Request::Relay { .. } => Self::NeedAPermit,
                Request::Act { action, .. } => match action {
                    Action::Cancel | Action::Abandon | Action::Release => Self::NeedAPermit,
                    Action::Look => Self::AreHarmless,
                },
                Request::Follow { .. } => Self::AreHarmless,
            },
            Call::AtShard(request) => match **request {
                ShardRequest::Gateway(_) => Self::ShareAPermit,
                ShardRequest::Workshop(_) => Self::NeedAPermit,
                ShardRequest::EndingOf(_)
                | ShardRequest::RepeatEndings { .. }
                | ShardRequest::CountCommand { .. } => Self::AreHarmless,
            },

            // The log knows a repeat of these by an id or a reservation, or has nothing left to do for it.
            Call::Rekey { .. }
            | Call::Compact { .. }
            | Call::Register(_)
            | Call::Purge { .. }
            | Call::Flush
            // These only read, or wait.
            | Call::Status
            | Call::Ping
            | Call::Query(_)
            | Call::Inherited(_)
            | Call::Onward(_)
            | Call::ReachSeries(_)
            | Call::ConfirmBackup { .. }
            | Call::ConfirmCredentials(_)
            | Call::RefuseUnlessAdded { .. }
            // Servers make these for themselves, and for no caller.
            | Call::MayDiscard
            | Call::GrantNonces
            | Call::Transferred { .. }
            | Call::Inventory(_)
            | Call::Export(_)
            | Call::CheckIn(_)
            | Call::Settled { .. }
            | Call::StillHolds { .. }
            | Call::SplitProgress { .. }
            | Call::NoteLostParts { .. }
            | Call::AskForLostParts(_) => Self::AreHarmless,
        }
    }
}

/// Each log's latest permit, and when it came.
#[derive(Default)]
pub(super) struct SharedPermits(BTreeMap<LogId, (Permit, Duration)>);

impl SharedPermits {
    pub fn put(&mut self, log: LogId, permit: Permit, now: Duration) {
        self.0.insert(log, (permit, now));
    }

    pub fn get(&self, log: LogId, now: Duration) -> Option<Permit> {
        let &(permit, came_at) = self.0.get(&log)?;
        (now < came_at + SHARE_A_PERMIT_FOR).then_some(permit)
    }
}

/// For the reply of `log` under a second permit. A copy may have been carried out under the first, as by a leader that
/// then died, so no refusal is known to be true of the call. Its caller is told to try again, and so knows of both tries.
pub(super) fn without_refusals(mut reply: Reply, log: LogId) -> Reply {
    match &mut reply {
        Reply::Answer(Ok(Answer::OfShard(ShardAnswer::Parts(outcomes)))) => {
            for outcome in outcomes.iter_mut().filter(|it| may_hide_a_save(**it)) {
                *outcome = PartOutcome::NOT_NOW;
            }
        }
        Reply::Answer(Ok(Answer::Mail(answer)))
            if answer.outcomes.iter().any(|it| it.refused.is_some()) =>
        {
            return Reply::Answer(Err(Refusal::Unavailable(log)));
        }
        _ => {}
    }
    reply
}

fn may_hide_a_save(outcome: PartOutcome) -> bool {
    match outcome {
        PartOutcome::Conflict(_)
        | PartOutcome::Passed(_)
        | PartOutcome::Doubtful(_)
        | PartOutcome::Fenced(_)
        | PartOutcome::NotGiven
        | PartOutcome::Revoked => true,
        // A session that has yet to reach a part has none of it.
        PartOutcome::Gap(_)
        | PartOutcome::Saved(..)
        | PartOutcome::Claimed(..)
        | PartOutcome::OverQuota(_)
        | PartOutcome::TryAgain(_) => false,
    }
}
