//! Tells a blackout from a return to copies of every disk, by asking the archive.
//!
//! To the servers the two look alike. But only committed entries are ever backed up, and a leader has them all. So if
//! the store has a backup from after the end of its log, the shard has lost what it once acknowledged. Were it to go on,
//! it would accept the lost history's keys. It waits for the root key's word instead.
//!
//! A store that cannot be asked has not said no. So the shard waits for that too, and writes no backup meanwhile.

use std::time::Duration;

use replication::Replica;
use wire::ShardId;

use super::state::State;
use crate::{Job, Rank, context::Context, time::Era};

/// `status` says so once the store has kept a shard waiting for this long.
const USUAL_ANSWER_TIME: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An operator may delete a backup that is not genuine.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct RollbackCheck {
    first_asked_at: Option<Duration>,
    asked_at: Option<Duration>,
    /// The rank of the store's latest backup, once it has answered.
    found: Option<Option<Rank>>,
}

impl RollbackCheck {
    /// Call while leading.
    pub fn tick(
        &mut self,
        shard: ShardId,
        state: &State,
        replica: &Replica,
        cx: &Context,
    ) -> Option<Job> {
        let is_due = match self.asked_at {
            None => is_in_doubt(state, replica, cx),
            Some(at) if self.found.is_none() => {
                cx.now >= at + RETRY_AFTER && is_in_doubt(state, replica, cx)
            }
            Some(at) => cx.now >= at + ASK_AGAIN_AFTER && self.is_behind(state, replica, cx),
        };
        is_due.then(|| {
            self.asked_at = Some(cx.now);
            self.first_asked_at.get_or_insert(cx.now);
            Job::FindBackup { shard }
        })
    }

    /// A failure shows nothing, and takes nothing back.
    pub fn on_found(&mut self, found: Result<Option<Rank>, String>) {
        self.found = found.ok().or(self.found);
    }

    /// Whether the leader must do nothing for now.
    #[inline]
    pub fn holds_up(&self, state: &State, replica: &Replica, cx: &Context) -> bool {
        is_in_doubt(state, replica, cx)
            && (self.found.is_none() || self.is_behind(state, replica, cx))
    }

    /// Whether it is held up by a store that does not answer.
    pub fn is_unchecked(&self, state: &State, replica: &Replica, cx: &Context) -> bool {
        let is_late = |at| cx.now >= at + USUAL_ANSWER_TIME;
        self.found.is_none()
            && self.first_asked_at.is_some_and(is_late)
            && is_in_doubt(state, replica, cx)
    }

    pub fn is_behind(&self, state: &State, replica: &Replica, cx: &Context) -> bool {
        let Some(Some(backup)) = self.found else {
            return false;
        };
        let series = state
            .ledger
            .series_rank()
            .max(cx.directory().signed.history_rank());
        // Terms and indexes rise with each election, but the time stands still while the leader is held up.
        is_in_doubt(state, replica, cx)
            && (backup.series, backup.position.generation)
                >= (series, replica.position().generation)
            && backup.time > state.time
    }
}

/// Whether the log ends before a blackout. One that is short of voters, or has yet to be cut for a restoration, is
/// being taken back on the root's word.
#[inline]
fn is_in_doubt(state: &State, replica: &Replica, cx: &Context) -> bool {
    let era = state.ledger.era;
    cx.stamp().is_none_or(|stamp| stamp.era != era)
        && era != Era::default()
        && !cx.clock.has_counted_since(era)
        && !replica.is_short()
        && cx
            .directory()
            .restoration()
            .is_none_or(|it| it.history == state.ledger.history)
        && cx.directory().store_of(cx.me).is_some()
}
