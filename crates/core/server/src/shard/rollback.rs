//! Tells a blackout from a return to copies of every disk, by asking the archive.
//!
//! To the servers the two look alike. But only committed entries are ever backed up, and a leader has them all. So if
//! the store has a backup from after the end of its log, the shard has lost what it once acknowledged. Were it to go on,
//! it would grant nonces again under the same keys. It waits for the root key's word instead.

use std::time::Duration;

use replication::Replica;
use wire::ShardId;

use super::state::State;
use crate::{Job, Rank, context::Context, time::Era};

/// A store that is down must not prolong a blackout for ever. The shard then goes on unchecked.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// An operator may delete a backup that is not genuine.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct RollbackCheck {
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
            Some(at) => cx.now >= at + ASK_AGAIN_AFTER && self.is_behind(state, replica, cx),
        };
        is_due.then(|| {
            self.asked_at = Some(cx.now);
            Job::FindBackup { shard }
        })
    }

    /// A store that has once shown a later backup does not take that back by failing.
    pub fn on_found(&mut self, found: Result<Option<Rank>, String>) {
        self.found = Some(found.unwrap_or(self.found.flatten()));
    }

    /// Whether the leader must do nothing for now.
    #[inline]
    pub fn holds_up(&self, state: &State, replica: &Replica, cx: &Context) -> bool {
        let is_awaited =
            || self.found.is_none() && self.asked_at.is_none_or(|at| cx.now < at + STORE_TIMEOUT);
        is_in_doubt(state, replica, cx) && (is_awaited() || self.is_behind(state, replica, cx))
    }

    pub fn is_behind(&self, state: &State, replica: &Replica, cx: &Context) -> bool {
        let Some(Some(backup)) = self.found else {
            return false;
        };
        let restored = cx.directory().restoration();
        let restored = restored.map(|it| (it.key.root_number(), it.key.date));
        let series = state.ledger.series_rank().max(restored.unwrap_or_default());
        // Terms and indexes rise with each election, but the time stands still while the leader is held up.
        is_in_doubt(state, replica, cx)
            && (backup.series, backup.position.generation)
                >= (series, replica.position().generation)
            && backup.time > state.time
    }
}

/// Whether the log ends before a blackout. One that is short of voters is being taken back on the root's word.
#[inline]
fn is_in_doubt(state: &State, replica: &Replica, cx: &Context) -> bool {
    let era = state.ledger.era;
    cx.stamp().is_none_or(|stamp| stamp.era != era)
        && era != Era::default()
        && !cx.clock.has_counted_since(era)
        && !replica.is_short()
        && cx.directory().store_of(cx.me).is_some()
}
