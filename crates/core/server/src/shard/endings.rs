//! After an unsafe recovery, repeats the revocations, replaced keys and erasures that the shard's backup has.
//!
//! The entries that were lost may have had some. Until they are back the shard serves no vehicle and no reader, so no
//! sequence number that an erasure covers is given out again. It also makes no backup, which would replace that one.
//!
//! They may also have archived segments that this log still has as local, so it lists those as the backup does.

use std::time::Duration;

use replication::Replica;
use types::KeyRecord;

use super::{Shard, state::Command};
use crate::{Endings, Job, Outbox, context::Context};

const MAX_ADOPTIONS_IN_AN_ENTRY: usize = 256;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// `status` says so once the store has kept a shard waiting for this long.
const USUAL_ANSWER_TIME: Duration = Duration::from_secs(5);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct Replay {
    first_asked_at: Option<Duration>,
    ask_at: Duration,
    /// What is left to repeat, once the store has answered.
    found: Option<Option<Endings>>,
}

impl Replay {
    pub fn on_read(&mut self, endings: Option<Endings>) {
        self.found.get_or_insert(endings);
    }

    /// Whether the shard is held up by a store that does not answer.
    pub fn is_late(&self, now: Duration) -> bool {
        let is_late = |at| now >= at + USUAL_ANSWER_TIME;
        self.found.is_none() && self.first_asked_at.is_some_and(is_late)
    }
}

impl Shard {
    pub(super) fn repeat_endings(&mut self, replica: &Replica, cx: &Context, out: &mut Outbox) {
        if !self
            .leader
            .as_ref()
            .is_some_and(|it| it.ledger.owes_endings())
        {
            return;
        }
        let (shard, mut replay) = (self.id, std::mem::take(&mut self.replay));
        if cx.directory().store_of(cx.me).is_none() {
            replay.on_read(None);
        }
        if replay.found.is_none() && cx.now >= replay.ask_at {
            replay.ask_at = cx.now + RETRY_AFTER;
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
            // An older one's have been repeated already, and their sequence numbers have been given out again since.
            found.take_if(|it| {
                it.history != cx.directory().signed.history_rank()
                    || it.recovery < leader.ledger.endings_repeated
            });
            // A thief may have made one under an ended key. But a shard that was down during the cure has no other.
            let cure = cx.directory().cure().min(leader.ledger.backed_up_since);
            found.take_if(|it| it.series < cure);
            let mut is_done = true;
            if let Some(Endings {
                keys,
                erasures,
                manifest,
                ..
            }) = found
            {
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
                    leader.repeat_erasure(&erasure, &view);
                }
                is_done = keys.is_empty()
                    && erasures.is_empty()
                    && adoptions.is_empty()
                    && !may_fit_later;
            }
            if is_done {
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
