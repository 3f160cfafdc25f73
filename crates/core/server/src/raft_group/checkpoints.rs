//! Checkpoints, which are Raft's snapshots: saving our own to shorten the log, and installing a peer's to catch up.

use std::{mem, time::Duration};

use directory::{DiskLevel, LogId, ServerId};
use replication::Index;

use super::{RaftGroup, StateMachine};
use crate::{
    Checkpoint, Done, Job, Outbox,
    context::Context,
    control::Control,
    load::Load,
    messages::Call,
    rpc::Rpc,
    shard::{
        History,
        state::{Numbering, is_readable_checkpoint},
    },
};

/// How often a replica that has been left behind for want of space asks for a checkpoint.
const FULL_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// How far a replica that is behind has got with a peer's checkpoint.
pub(super) enum Fetch {
    /// It may be asking for one.
    Idle,
    Arrived(Box<Checkpoint>),
    Saving(Index),
}

/// A fetch that the disk has yet to answer.
#[derive(PartialEq)]
pub(super) enum Asked {
    Wanted,
    /// Another has brought a checkpoint since.
    Overtaken,
}

impl RaftGroup {
    /// It does not wait for an earlier leader's answer, which may never come. The first that arrives is taken.
    pub(super) fn fetch_checkpoint(&mut self, from: ServerId, out: &mut Outbox) {
        if self.asked.insert(from, Asked::Wanted).is_none() {
            out.jobs.push(Job::Fetch {
                log: self.log,
                from,
                after: self.replica.applied(),
            });
        }
    }

    pub fn is_fetching(&self) -> bool {
        !matches!(self.fetch, Fetch::Idle) || !self.asked.is_empty()
    }

    /// A light voter fetches a checkpoint after every flush, which is no news to an operator.
    pub fn is_catching_up_by_checkpoint(&self, cx: &Context) -> bool {
        let is_light = (self.shard()).is_some_and(|it| it.light_voters(cx).contains(&cx.me));
        self.is_fetching() && !(is_light && self.replica.is_recovered())
    }

    /// A full replica is sent no entries, so only a checkpoint can tell it what it may delete.
    pub(super) fn poll_while_full(&mut self, cx: &Context, out: &mut Outbox) {
        if cx.disk_levels.of(cx.me) == DiskLevel::Full
            && matches!(self.machine, StateMachine::Shard(_))
            && cx.now >= self.next_full_poll
            && let Some(from) = self.other_leader(cx).filter(|_| !self.is_fetching())
        {
            self.next_full_poll = cx.now + FULL_POLL_INTERVAL;
            self.fetch_checkpoint(from, out);
        }
    }

    /// Our log may be one of only three copies of a flush that the fetched checkpoint lists, and goes once
    /// that checkpoint is saved. So any such flush is first applied and written here in full.
    pub fn save_any_fetched(
        &mut self,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &mut Load,
        out: &mut Outbox,
    ) {
        let Fetch::Arrived(checkpoint) = &self.fetch else {
            return;
        };
        let checkpoint = Checkpoint::clone(checkpoint);
        if let StateMachine::Shard(_) = self.machine {
            History::not_yet_durable_in(&checkpoint)
                .into_iter()
                .for_each(|end| self.replica.commit_if_held(end));
        }
        self.apply_committed(cx, rpc, load, out);
        self.fetch = Fetch::Idle;
        if checkpoint.at.index > self.replica.applied()
            && !self.replica.is_of_a_fork(&checkpoint.at)
            && !self.shard().is_some_and(|it| {
                it.is_too_soon_for(&checkpoint, cx)
                    || !Numbering::fits_under_log(&checkpoint, &self.replica)
            })
        {
            let jobs = out.jobs.len();
            if let StateMachine::Shard(shard) = &mut self.machine {
                shard.before_installing(&checkpoint, out);
            }
            if let LogId::Shard(shard) = self.log
                && cx.disk_levels.of(cx.me) != DiskLevel::Full
            {
                let (log, flushes) = (self.replica.uncovered_log(), checkpoint.flushes);
                out.jobs.push(Job::SetLogAside {
                    shard,
                    log,
                    flushes,
                });
            }
            self.fetch = Fetch::Saving(checkpoint.at.index);
            out.jobs.push(Job::SaveCheckpoint {
                log: self.log,
                checkpoint,
            });
            self.note_writes(&out.jobs[jobs..], cx.now);
        }
    }

    pub fn on_done(&mut self, done: Done, cx: &mut Context, rpc: &mut Rpc, load: &mut Load) {
        if matches!(done, Done::Flushed { .. } | Done::Checkpointed { .. }) {
            self.writes_in_flight.pop_front();
        }
        match (done, &mut self.machine) {
            (
                Done::Fetched {
                    from, checkpoint, ..
                },
                _,
            ) => {
                if self.asked.remove(&from) == Some(Asked::Wanted)
                    && let Some(checkpoint) = checkpoint.filter(|it| self.can_start_from(it))
                {
                    self.fetch = Fetch::Arrived(Box::new(checkpoint));
                    (self.asked.values_mut()).for_each(|it| *it = Asked::Overtaken);
                }
            }
            (Done::ReadBackup { backup, .. }, _) => self.begin_again_from(backup.as_deref(), cx),
            (Done::Checkpointed { checkpoint, .. }, _) => self.checkpointed(&checkpoint, cx, load),
            (Done::Transferred { id, outcome, .. }, _) => rpc.notify(
                cx,
                self.log,
                Call::Transferred {
                    id,
                    outcome: outcome.into(),
                },
            ),
            (Done::Planned(planned), StateMachine::Control(control)) => {
                control.on_planned(*planned)
            }
            (done, StateMachine::Shard(shard)) => shard.on_done(done, cx, rpc),
            _ => {}
        }
    }

    /// Once it is saved, a peer's checkpoint that we could not use would stop this server at every start.
    fn can_start_from(&self, fetched: &Checkpoint) -> bool {
        fetched.at.is_well_formed()
            && match self.machine {
                StateMachine::Shard(_) => is_readable_checkpoint(fetched),
                StateMachine::Control(_) => Control::is_readable(&fetched.state),
            }
    }

    fn checkpointed(&mut self, checkpoint: &Checkpoint, cx: &mut Context, load: &mut Load) {
        if matches!(self.fetch, Fetch::Saving(index) if index == checkpoint.at.index) {
            self.fetch = Fetch::Idle;
            if self.replica.install(&checkpoint.at) {
                let new = StateMachine::new(self.log, Some(checkpoint), cx, load, &mut self.rng);
                if let (StateMachine::Shard(old), StateMachine::Shard(new)) =
                    (mem::replace(&mut self.machine, new), &mut self.machine)
                {
                    new.history.inherit_pieces(old.history);
                }
            }
            return;
        }
        let is_current = match &mut self.machine {
            StateMachine::Shard(shard) => shard.flush_written(checkpoint),
            StateMachine::Control(_) => true,
        };
        if is_current {
            self.replica.compact(&checkpoint.at);
            self.replica.offer_checkpoint(checkpoint.at.milestone());
        }
    }

    pub(super) fn note_writes(&mut self, jobs: &[Job], now: Duration) {
        let writes = jobs
            .iter()
            .filter(|job| matches!(job, Job::Flush { .. } | Job::SaveCheckpoint { .. }));
        self.writes_in_flight.extend(writes.map(|_| now));
    }

    pub fn oldest_write(&self) -> Option<Duration> {
        self.writes_in_flight.front().copied()
    }
}
