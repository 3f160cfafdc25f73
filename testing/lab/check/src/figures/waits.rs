//! How long reports waited, by class and by second, and how many were waiting.

use std::{collections::VecDeque, time::Duration};

use serde::Serialize;

use super::{
    distribution::{Distribution, Summary},
    victims::{self, Harm, Victims},
};
use crate::{
    context::RunContext,
    history::History,
    record::{Seen, Time},
};

#[derive(Clone, Debug, Default, Serialize)]
pub struct ByClass<T> {
    pub calm: T,
    /// Due between an event's start and `converge_s` + 10 s after its last change.
    pub disturbed: T,
    /// Unacknowledged at any time from its vehicle going offline until that vehicle's queue next emptied.
    pub backlog: T,
}

#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub second: usize,
    /// Of the reports due in this second, backlog excluded.
    pub count: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// The same waits, as bounds and counts. Unlike percentiles, these add up over the slices of a fleet.
    pub steps_ms: Vec<(u32, u64)>,
    /// Reports that fell due, and that were acknowledged, in this second.
    pub due: u64,
    pub acks: u64,
    /// Reports waiting at its end, and how many of those were on vehicles that were offline.
    pub queued: u64,
    pub queued_offline: u64,
    pub handshakes: u64,
}

#[derive(Default)]
pub(super) struct Waits {
    pub(super) all: ByClass<Distribution>,
    pub(super) without_loss: ByClass<Distribution>,
    pub(super) urgent: Distribution,
    pub(super) victims: Victims,
    seconds: Vec<SecondTally>,
    first_return: Option<Time>,
    last_backlog_ack: Option<Time>,
    backlog_remains: bool,
}

#[derive(Default)]
struct SecondTally {
    /// Two digits, as each part of the record has one of these for every second.
    waits: Distribution<2>,
    due: u64,
    acks: u64,
    offline_growth: i64,
    handshakes: u64,
}

/// One vehicle's queue, as its history is replayed.
#[derive(Default)]
struct Queue {
    due: VecDeque<Time>,
    urgent: VecDeque<Time>,
    acked: u64,
    offline: bool,
    in_backlog: bool,
    returned: Time,
    last_loss: Option<Time>,
    harms: Vec<Harm>,
}

impl Waits {
    pub(super) fn vehicle(&mut self, context: &RunContext, history: &History) {
        let mut queue = Queue {
            harms: victims::harms(context, history),
            ..Queue::default()
        };
        for item in history
            .seen
            .iter()
            .take_while(|item| item.at <= context.end)
        {
            let (at, held_offline) = (item.at, queue.held_offline());
            match item.what {
                Seen::Due { .. } => {
                    // A backlog that falls due at the very moment of return finds the queue empty too.
                    queue.in_backlog &=
                        queue.offline || !queue.due.is_empty() || at <= queue.returned;
                    queue.due.push_back(at);
                    self.second(context, at).due += 1;
                }
                Seen::Acked { reports } => {
                    while queue.acked < reports
                        && let Some(due) = queue.due.pop_front()
                    {
                        queue.acked += 1;
                        self.second(context, at).acks += 1;
                        self.add_wait(context, &queue, due, at);
                    }
                }
                Seen::UrgentDue => queue.urgent.push_back(at),
                Seen::UrgentAcked { .. } => {
                    let due = queue.urgent.pop_front().unwrap_or(at);
                    self.urgent.add_time(at.since(due));
                }
                Seen::Welcomed if at >= context.zero => self.second(context, at).handshakes += 1,
                Seen::Lost => queue.last_loss = Some(at),
                Seen::Offline => (queue.offline, queue.in_backlog) = (true, true),
                Seen::Online => {
                    (queue.offline, queue.returned) = (false, at);
                    self.first_return = earliest(self.first_return, Some(at));
                }
                _ => continue,
            }
            if queue.held_offline() != held_offline {
                self.second(context, at).offline_growth += queue.held_offline() - held_offline;
            }
        }
        // Leaving out the reports that were never acknowledged would flatter the worst runs most.
        queue
            .due
            .iter()
            .for_each(|&due| self.add_wait(context, &queue, due, context.end));
        (queue.urgent.iter()).for_each(|&due| self.urgent.add_time(context.end.since(due)));
        self.backlog_remains |= queue.in_backlog && !queue.due.is_empty();
    }

    fn add_wait(&mut self, context: &RunContext, queue: &Queue, due: Time, until: Time) {
        let from = if queue.in_backlog {
            due.max(queue.returned)
        } else {
            due
        };
        let wait = until.since(from);
        let class = |classes: &mut ByClass<Distribution>| match (
            queue.in_backlog,
            context.is_disturbed(due),
        ) {
            (true, _) => classes.backlog.add_time(wait),
            (false, true) => classes.disturbed.add_time(wait),
            (false, false) => classes.calm.add_time(wait),
        };
        class(&mut self.all);
        if queue.last_loss.is_none_or(|lost| lost < from) {
            class(&mut self.without_loss);
        }
        if queue.in_backlog {
            self.last_backlog_ack = self.last_backlog_ack.max(Some(until));
        } else {
            self.second(context, due).waits.add_time(wait);
            self.victims.add(&queue.harms, due, wait);
        }
    }

    fn second(&mut self, context: &RunContext, at: Time) -> &mut SecondTally {
        self.nth_second(at.since(context.zero).as_secs() as usize)
    }

    fn nth_second(&mut self, nth: usize) -> &mut SecondTally {
        if nth >= self.seconds.len() {
            self.seconds.resize_with(nth + 1, SecondTally::default);
        }
        &mut self.seconds[nth]
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.all.merge(&other.all);
        self.urgent.merge(&other.urgent);
        self.victims.merge(&other.victims);
        self.without_loss.merge(&other.without_loss);
        for (nth, theirs) in other.seconds.iter().enumerate() {
            let ours = self.nth_second(nth);
            ours.waits.merge(&theirs.waits);
            ours.due += theirs.due;
            ours.acks += theirs.acks;
            ours.handshakes += theirs.handshakes;
            ours.offline_growth += theirs.offline_growth;
        }
        self.first_return = earliest(self.first_return, other.first_return);
        self.last_backlog_ack = self.last_backlog_ack.max(other.last_backlog_ack);
        self.backlog_remains |= other.backlog_remains;
    }

    pub(super) fn backlog_cleared(&self) -> Option<Duration> {
        Some(
            self.last_backlog_ack
                .filter(|_| !self.backlog_remains)?
                .since(self.first_return?),
        )
    }

    pub(super) fn per_second(&self) -> Vec<Second> {
        let (mut queued, mut queued_offline) = (0, 0u64);
        let seconds = self.seconds.iter().enumerate().map(|(second, tally)| {
            let &SecondTally {
                due,
                acks,
                offline_growth,
                handshakes,
                ..
            } = tally;
            let Summary {
                count,
                p50: p50_ms,
                p99: p99_ms,
                p999: p999_ms,
                max: max_ms,
                ..
            } = tally.waits.summary();
            queued = queued + due - acks;
            queued_offline = queued_offline.saturating_add_signed(offline_growth);
            Second {
                second,
                count,
                p50_ms,
                p99_ms,
                p999_ms,
                max_ms,
                steps_ms: tally.waits.steps(),
                due,
                acks,
                queued,
                queued_offline,
                handshakes,
            }
        });
        seconds.collect()
    }
}

impl Queue {
    fn held_offline(&self) -> i64 {
        if self.offline {
            self.due.len() as i64
        } else {
            0
        }
    }
}

impl ByClass<Distribution> {
    fn merge(&mut self, other: &Self) {
        self.calm.merge(&other.calm);
        self.disturbed.merge(&other.disturbed);
        self.backlog.merge(&other.backlog);
    }

    pub(super) fn summaries(&self) -> ByClass<Summary> {
        ByClass {
            calm: self.calm.summary(),
            disturbed: self.disturbed.summary(),
            backlog: self.backlog.summary(),
        }
    }
}

fn earliest(a: Option<Time>, b: Option<Time>) -> Option<Time> {
    a.into_iter().chain(b).min()
}
