//! Tells a blackout from a return to copies of every disk, by asking the store.
//!
//! To the servers the two look alike. So after a blackout a leader takes these steps, and serves nobody until the last.
//!
//! 1. It reads the shard's [footprints](crate::Footprint). If its log lacks one, the shard has lost what it once
//!    committed. It would accept the lost history's keys, so it changes nothing, and waits for the root key's word.
//! 2. It commits the new era, in an entry that has nothing else.
//! 3. It leaves that entry's footprint, which every copy from before the blackout lacks.
//! 4. It reads them all again. So of two sets of copies that are started together, at least one sees the other.
//!
//! A store that cannot be asked has not said no, so the shard waits for that too.

use std::time::Duration;

use replication::Replica;

use super::{Shard, footprints, serving::Serving};
use crate::{Footprinted, Job, Rank, Traces, context::Context, time::Era};

/// `status` says so once the store has kept a shard waiting for this long.
const USUAL_ANSWER_TIME: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct RollbackCheck {
    waiting_since: Option<Duration>,
    asked_at: Option<Duration>,
    /// The store's answer to step 1.
    found: Option<Traces>,
}

impl RollbackCheck {
    /// A failure shows nothing, and takes nothing back.
    pub fn on_found(&mut self, found: Result<Traces, String>) {
        self.found = found.ok().or(self.found.take());
    }
}

impl Shard {
    /// Call while leading.
    pub(super) fn tick_rollback_check(&mut self, replica: &Replica, cx: &Context) -> Option<Job> {
        match self.held_by_the_store(replica, cx) {
            Some(Serving::AwaitingTheStore) => {}
            Some(_) => return None,
            None => {
                self.rollback.waiting_since = None;
                return None;
            }
        }
        self.rollback.waiting_since.get_or_insert(cx.now);
        let rest = match self.rollback.found {
            None => RETRY_AFTER,
            Some(_) => footprints::ASK_AGAIN_AFTER,
        };
        let is_due = self.rollback.asked_at.is_none_or(|at| cx.now >= at + rest);
        (is_due && self.is_in_doubt(replica, cx)).then(|| {
            self.rollback.asked_at = Some(cx.now);
            self.find_traces(cx)
        })
    }

    pub(super) fn find_traces(&self, cx: &Context) -> Job {
        Job::FindTraces {
            shard: self.id,
            log: self.outline(cx),
        }
    }

    /// The state in which the check holds a leader, if it does.
    #[inline]
    pub(super) fn held_by_the_store(&self, replica: &Replica, cx: &Context) -> Option<Serving> {
        if self.is_in_doubt(replica, cx) {
            let era = self.state.ledger.era;
            let is_drafted = self.leader.as_ref().is_some_and(|it| it.ledger.era != era);
            match is_drafted || self.rollback.found.is_none() || self.is_behind(replica, cx) {
                true => Some(Serving::AwaitingTheStore),
                false => Some(Serving::BeginningTheEra),
            }
        } else if self.owes_a_footprint(replica, cx)
            || self.was_restored(replica, cx)
            || self.may_have_been_restored(replica, cx)
        {
            Some(Serving::AwaitingTheStore)
        } else {
            None
        }
    }

    /// Whether it is held up by a store that does not answer, or takes no footprint.
    pub(super) fn is_unchecked(&self, replica: &Replica, cx: &Context) -> bool {
        let is_late = |since| cx.now >= since + USUAL_ANSWER_TIME;
        self.rollback.waiting_since.is_some_and(is_late)
            && (self.rollback.found.is_none() && self.is_in_doubt(replica, cx)
                || self.owes_a_footprint(replica, cx) && !self.is_behind(replica, cx)
                || self.may_have_been_restored(replica, cx)
                    && !self.footprints.show_a_restore()
                    && !self.was_not_silent(replica, cx))
    }

    pub(super) fn is_behind(&self, replica: &Replica, cx: &Context) -> bool {
        match &self.rollback.found {
            Some(Traces {
                footprints,
                ranks,
                is_restored,
            }) if self.is_in_doubt(replica, cx) => {
                let (end, calendar) = (self.footprint(cx), &self.state.calendar);
                *is_restored
                    || footprints.iter().any(|it| !it.leads_to(&end, calendar))
                    || ranks.iter().any(|it| self.is_before(it, replica, cx))
            }
            _ => {
                self.footprints.outcome_at(self.last_entry.index) == Some(Footprinted::Contradicted)
                    && self.owes_a_footprint(replica, cx)
                    || self.was_restored(replica, cx)
                    || self.was_not_silent(replica, cx)
            }
        }
    }

    /// The new group would never get what this one acknowledged.
    #[inline]
    fn was_restored(&self, replica: &Replica, cx: &Context) -> bool {
        self.footprints.show_a_restore() && self.answers_to_a_store(replica, cx)
            || cx.restore_notice.stands(cx.now)
    }

    pub fn has_read_of_a_restore(&self) -> bool {
        self.footprints.show_a_restore()
            || self
                .rollback
                .found
                .as_ref()
                .is_some_and(|it| it.is_restored)
    }

    /// Terms and indexes rise with each election, but the time stands still while the leader is held up.
    fn is_before(&self, rank: &Rank, replica: &Replica, cx: &Context) -> bool {
        let series = (self.state.ledger.series_rank()).max(cx.directory().signed.history_rank());
        (rank.series, rank.position.generation) >= (series, replica.position().generation)
            && rank.time > self.state.time
    }

    /// Whether it is between steps 2 and 4.
    #[inline]
    pub(super) fn owes_a_footprint(&self, replica: &Replica, cx: &Context) -> bool {
        self.has_only_begun_the_era(cx)
            && (self.footprints.outcome_at(self.last_entry.index))
                .is_none_or(|it| it == Footprinted::Contradicted)
            && self.answers_to_a_store(replica, cx)
    }

    #[inline]
    pub(super) fn has_only_begun_the_era(&self, cx: &Context) -> bool {
        self.last_entry.ends_a_blackout && !self.ends_before_a_blackout(cx)
    }

    /// Whether it has yet to take step 2.
    #[inline]
    fn is_in_doubt(&self, replica: &Replica, cx: &Context) -> bool {
        self.ends_before_a_blackout(cx) && self.answers_to_a_store(replica, cx)
    }

    #[inline]
    pub(super) fn ends_before_a_blackout(&self, cx: &Context) -> bool {
        let era = self.state.ledger.era;
        cx.stamp().is_none_or(|stamp| stamp.era != era) && !cx.clock.has_counted_since(era)
    }

    /// A log that is short of voters, or has yet to be cut for a restoration, is being taken back on the root's word.
    pub(super) fn answers_to_a_store(&self, replica: &Replica, cx: &Context) -> bool {
        let (ledger, directory) = (&self.state.ledger, cx.directory());
        directory.store_of(cx.me).is_some()
            && ledger.era != Era::default()
            && !replica.is_short()
            && (directory.restoration()).is_none_or(|it| it.history == ledger.history)
    }
}
