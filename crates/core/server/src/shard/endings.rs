//! After an unsafe recovery, repeats the revocations, replaced keys and erasures that the shard's backup has, and
//! then awaits any in [the operator's list](super::listed_endings).
//!
//! The entries that were lost may have had some. Until they are back the shard *owes* them, and then:
//!
//! - It serves no vehicle and no reader, so no sequence number that an erasure covers is given out again.
//! - It changes no session's key, so what it repeats is never older than what it has.
//! - It does not close, so its children begin with them.
//! - It makes no backup, which would replace the one that has them.
//!
//! They may also have archived segments that this log still has as local, so it lists those as the backup does.

use std::time::Duration;

use directory::LogId;
use replication::Replica;
use types::KeyRecord;

use super::{
    Shard,
    state::{Command, Stage},
};
use crate::{
    Endings, Job, Outbox,
    context::Context,
    messages::{Call, Change},
    rpc::Rpc,
};

const MAX_ADOPTIONS_IN_AN_ENTRY: usize = 256;
const MAX_CHANGES_AT_ONCE: usize = 256;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// `status` says so once the store has kept a shard waiting for this long.
const USUAL_ANSWER_TIME: Duration = Duration::from_secs(5);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct Replay {
    first_asked_at: Option<Duration>,
    ask_at: Duration,
    /// What is left to repeat, once the store has answered. The shard's own backup comes first.
    found: Option<Vec<Endings>>,
    /// Why the last attempt to read that failed.
    pub obstacle: Option<String>,
    /// All the rest is done.
    pub awaits_the_list: bool,
    pub has_the_list: bool,
}

impl Replay {
    /// An answer to an earlier leader, or one that comes after the end, is not for this replay.
    pub fn on_read(&mut self, read: Result<Vec<Endings>, String>) {
        if self.first_asked_at.is_some() && self.found.is_none() {
            self.obstacle = read.as_ref().err().cloned();
            self.found = read.ok();
        }
    }

    /// Whether the shard is held up by a store that does not answer.
    pub fn is_late(&self, now: Duration) -> bool {
        let is_late = |at| now >= at + USUAL_ANSWER_TIME;
        self.found.is_none() && self.first_asked_at.is_some_and(is_late)
    }
}

impl Shard {
    pub(super) fn repeat_endings(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        if !self
            .leader
            .as_ref()
            .is_some_and(|it| it.ledger.owes_endings())
        {
            return;
        }
        let (shard, mut replay) = (self.id, std::mem::take(&mut self.replay));
        if cx.directory().store_of(cx.me).is_none() {
            replay.found.get_or_insert_default();
        }
        let may_ask = cx.now >= replay.ask_at;
        if may_ask {
            replay.ask_at = cx.now + RETRY_AFTER;
        }
        if replay.found.is_none() && may_ask {
            replay.first_asked_at.get_or_insert(cx.now);
            out.jobs.push(Job::ReadEndings { shard });
        }
        let mut adoptions = Vec::new();
        if let Some(found) = &mut replay.found
            && !self.is_importing()
            && let Some((leader, view)) = self.as_leader(replica, cx)
            // Erasures are judged by what has been applied, which must include the cut.
            && view.state.ledger.owes_endings()
        {
            let directory = cx.directory();
            // An older one's have been repeated already, and their sequence numbers have been given out again since.
            if found
                .first()
                .is_some_and(|it| it.recovery < leader.ledger.endings_repeated)
            {
                found.clear();
            }
            // A thief may have made one under an ended key. But a shard that was down during the cure has no other.
            let cure = directory.cure().min(leader.ledger.backed_up_since);
            let counts =
                |it: &Endings| it.history == directory.signed.history_rank() && it.series >= cure;
            match found.first() {
                Some(own) if !counts(own) => found.clear(),
                // Children that it has kept answer for themselves.
                _ if !matches!(leader.stage, Stage::Open { .. }) => found.truncate(1),
                _ => found.retain(counts),
            }

            // A cure may have unblocked a thief's names.
            let mut blocked = directory.blocked_names.clone();
            let since_the_cure = found.iter().filter(|it| it.series >= directory.cure());
            since_the_cure.for_each(|it| blocked.merge(&it.blocked_names));
            let lacking = blocked
                .iter()
                .filter(|it| !directory.blocked_names.contains(*it));
            // Those may have reports that are erased later.
            let stores = found.iter().flat_map(|it| &it.left_stores);
            let stores = stores.filter(|it| directory.lacks_left_store(it)).cloned();
            let changes = (lacking.map(Change::BlockName)).chain(stores.map(Change::LeftStore));
            let changes = Vec::from_iter(changes.take(MAX_CHANGES_AT_ONCE));
            let mut is_done = changes.is_empty() && cx.gossip.has_spread_credentials(cx.now);
            for change in changes.into_iter().filter(|_| may_ask) {
                rpc.notify(cx, LogId::Control, Call::Change(Box::new(change)));
            }

            if let Some((own, descendants)) = found.split_first_mut() {
                let Endings {
                    keys,
                    erasures,
                    manifest,
                    ..
                } = own;
                for descendant in descendants {
                    keys.append(&mut descendant.keys);
                    erasures.append(&mut descendant.erasures);
                }
                let ours = &view.state.manifest;
                adoptions.extend(
                    ours.adoptions_from(manifest)
                        .take(MAX_ADOPTIONS_IN_AN_ENTRY),
                );
                // One that has been purged fits only once its erasures have been repeated and applied.
                let next = manifest.segment_of(ours.first_local());
                let may_fit_later = next
                    .is_some_and(|it| it.archived.is_some() && it.id.purged > 0)
                    && !(erasures.is_empty() && leader.has_applied_all());
                for record in keys.drain(keys.len().saturating_sub(KeyRecord::MAX_IN_A_CALL)..) {
                    leader.reinstate(&record, &view);
                }
                // The others come first, or a purge of our copies could overtake them.
                let count = if adoptions.is_empty() {
                    KeyRecord::MAX_IN_A_CALL
                } else {
                    0
                };
                for erasure in erasures.drain(erasures.len().saturating_sub(count)..) {
                    leader.repeat_erasure(&erasure, &view, cx);
                }
                is_done &= keys.is_empty()
                    && erasures.is_empty()
                    && adoptions.is_empty()
                    && !may_fit_later;
            }
            replay.awaits_the_list = is_done && cx.layout().awaits_listed_endings(shard);
            if is_done && (!replay.awaits_the_list || replay.has_the_list) {
                // Every server that saw a step of the clocks may be lost.
                let mut lists = vec![directory.clock_steps.clone()];
                (found.iter()).for_each(|it| it.clock_steps.add_to(&mut lists));
                for steps in lists.iter().filter(|it| **it != directory.clock_steps) {
                    for dates in view.state.unseen_before_the_last_recovery(steps) {
                        leader.command(Command::LoseDates(dates), &view);
                    }
                }
                leader.command(Command::EndingsRepeated, &view);
                replay = Replay::default();
            }
        }
        self.replay = replay;
        // With fewer than three voters, a commit does not mean three copies.
        if !adoptions.is_empty()
            && !replica.is_short()
            && self.history.takes_on(&adoptions)
            && let Some((leader, view)) = self.as_leader(replica, cx)
        {
            for change in adoptions {
                leader.command(Command::Manifest(change), &view);
            }
        }
    }
}
