//! When a leader leaves a [footprint](Footprint) in the store.
//!
//! Only the first after a [blackout](super::rollback) or a long [silence](super::silence) is waited for. The rest let
//! snapshots of a running group be noticed too, and tell a running group that it has been restored elsewhere.
//! A pause stops none of them.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use replication::Replica;

use super::{
    Shard,
    state::{Stage, State},
};
use crate::{Checkpoint, Footprint, Footprinted, Job, LogOutline, context::Context};

/// Snapshots of a running group can lack this much and go unnoticed. Even a shard with no reports must notice, or it
/// would grant nonces again, for servers to use under the lost history's keys.
const RENEW_EVERY: Duration = Duration::from_secs(60);
/// A new leader has more urgent work.
const FIRST_AFTER: Duration = Duration::from_secs(2);
/// So that a fleet's registration, or a store that fails at once, costs few requests.
const REST: Duration = Duration::from_millis(500);
/// An attempt is several requests in a row, and any may stall. So a shard that waits for one begins another beside it.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
const MAX_UNDER_WAY: usize = 3;
/// An operator may delete what a thief, or a restore that was abandoned, has written.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// The last entry that a replica has applied, apart from Raft's own.
#[derive(Clone, Copy)]
pub(super) struct LastEntry {
    pub index: u64,
    /// A leader adds nothing to such an entry until the store has its footprint. So any later entry tells the next
    /// leader that it need not wait.
    pub ends_a_blackout: bool,
}

/// Of one leader's term.
pub(super) struct Footprints {
    /// Of the object that this leader writes over, so that a copy of the store never finds a name gone. An attempt
    /// gives it back only if it succeeds. Otherwise it may yet arrive, and must not replace a later one.
    name: Option<u64>,
    last: Option<(Attempt, Footprinted)>,
    /// By name. An attempt is forgotten once another has been answered, but keeps its place until it ends.
    under_way: BTreeMap<u64, Option<Attempt>>,
    /// How many [`BackUp`](super::state::Command::BackUp) commands have been applied.
    requests: u64,
    is_behind_the_backup: bool,
    first_at: Duration,
    not_before: Duration,
    /// Why the last attempt failed.
    pub obstacle: Option<String>,
}

struct Attempt {
    footprint: Footprint,
    url: String,
    began: Duration,
    requests: u64,
    stage: Stage,
}

impl LastEntry {
    pub fn at(checkpoint: Option<&Checkpoint>, state: &State) -> Self {
        Self {
            index: checkpoint.map_or(0, |it| it.at.milestone().index),
            ends_a_blackout: state.calendar.era_at(state.time) == Some(state.time),
        }
    }
}

impl Footprints {
    pub fn new(now: Duration) -> Self {
        Self {
            name: None,
            last: None,
            under_way: BTreeMap::new(),
            requests: 0,
            is_behind_the_backup: false,
            first_at: now + FIRST_AFTER,
            not_before: now,
            obstacle: None,
        }
    }

    pub fn on_requested(&mut self) {
        self.requests += 1;
    }

    pub fn on_backed_up(&mut self) {
        self.is_behind_the_backup = true;
    }

    /// How many requests the last footprint in the present store covers, if it was left at this stage.
    pub fn requests_stored(&self, stage: Stage, cx: &Context) -> Option<u64> {
        let (last, outcome) = self.last.as_ref().filter(|it| it.0.stage == stage)?;
        let is_stored = matches!(outcome, Footprinted::Stored | Footprinted::Contradicted);
        (is_stored && Some(&last.url) == cx.directory().store_of(cx.me)).then_some(last.requests)
    }

    /// `None` until the store has answered about the footprint of that entry.
    pub fn outcome_at(&self, index: u64) -> Option<Footprinted> {
        let (attempt, outcome) = self.last.as_ref()?;
        (attempt.footprint.index == index).then_some(*outcome)
    }

    /// Whether the store has answered an attempt that began at `time` or later.
    pub fn are_from_since(&self, time: Duration) -> bool {
        self.last.as_ref().is_some_and(|it| it.0.began >= time)
    }

    /// Whether that answer was that it has a footprint which the log lacks.
    pub fn are_contradicted_since(&self, time: Duration) -> bool {
        self.are_from_since(time) && matches!(self.last, Some((_, Footprinted::Contradicted)))
    }

    /// Whether the store last said that a restored group has taken this one's place.
    pub fn show_a_restore(&self) -> bool {
        matches!(self.last, Some((_, Footprinted::Restored)))
    }

    pub fn on_done(&mut self, name: u64, outcome: Result<Footprinted, String>, now: Duration) {
        let Some(attempt) = self.under_way.remove(&name).flatten() else {
            return;
        };
        self.not_before = match outcome {
            Ok(Footprinted::Restored) => now + ASK_AGAIN_AFTER,
            _ => now + REST,
        };
        match outcome {
            Ok(outcome) => {
                (self.last, self.obstacle) = (Some((attempt, outcome)), None);
                self.name = Some(name);
                self.under_way.values_mut().for_each(|it| *it = None);
            }
            Err(why) => self.obstacle = Some(why),
        }
    }
}

impl Shard {
    /// Of the last entry.
    pub(super) fn footprint(&self, cx: &Context) -> Footprint {
        let State { calendar, time, .. } = &self.state;
        Footprint {
            history: cx.directory().history(),
            recovery: self.state.ledger.unsafe_recoveries(),
            index: self.last_entry.index,
            era: calendar.era_at(*time).unwrap_or_default(),
            position: *time,
        }
    }

    pub(super) fn outline(&self, cx: &Context) -> Box<LogOutline> {
        Box::new(LogOutline {
            end: self.footprint(cx),
            calendar: self.state.calendar.clone(),
        })
    }

    /// Call while leading.
    pub(super) fn tick_footprints(&mut self, replica: &Replica, cx: &Context) -> Option<Job> {
        if !self.answers_to_a_store(replica, cx) {
            self.footprints.obstacle = None;
            return None;
        }
        if self.owes_a_footprint(replica, cx)
            || !self.footprints.show_a_restore() && self.tick_silence(replica, cx)
        {
            return self.attempt_footprint(MAX_UNDER_WAY, cx);
        }
        let is_due = self.footprints.show_a_restore()
            || self.is_footprint_stale(cx) && self.as_leader(replica, cx).is_some();
        is_due.then(|| self.leave_footprint(cx))?
    }

    fn is_footprint_stale(&self, cx: &Context) -> bool {
        let (ours, directory) = (&self.footprints, cx.directory());
        let Some((last, _)) = &ours.last else {
            return cx.now >= ours.first_at || ours.requests > 0;
        };
        ours.obstacle.is_some()
            || (last.requests, last.stage) != (ours.requests, self.state.stage)
            || last.footprint.index != self.last_entry.index && cx.now >= last.began + RENEW_EVERY
            || ours.is_behind_the_backup
            || last.footprint.history != directory.history()
            || last.footprint.recovery != self.state.ledger.unsafe_recoveries()
            || Some(&last.url) != directory.store_of(cx.me)
    }

    /// Whatever a replica has applied is committed, so a follower may leave one too.
    pub(super) fn leave_footprint(&mut self, cx: &Context) -> Option<Job> {
        self.attempt_footprint(1, cx)
    }

    fn attempt_footprint(&mut self, at_once: usize, cx: &Context) -> Option<Job> {
        if self.footprints.under_way.len() >= at_once || cx.now < self.footprints.not_before {
            return None;
        }
        let (log, ours) = (self.outline(cx), &mut self.footprints);
        let attempt = Attempt {
            footprint: log.end,
            url: cx.directory().store_of(cx.me)?.clone(),
            began: cx.now,
            requests: ours.requests,
            stage: self.state.stage,
        };
        let name = ours.name.take().unwrap_or_else(|| self.rng.random());
        ours.under_way.insert(name, Some(attempt));
        (ours.is_behind_the_backup, ours.not_before) = (false, cx.now + HEDGE_AFTER);
        Some(Job::LeaveFootprint {
            shard: self.id,
            name,
            log,
        })
    }
}
