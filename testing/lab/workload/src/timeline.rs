//! Events as a driver performs them: repeats expanded, targets resolved and staggered, undoings added, and
//! all of it in order.

use std::{cmp::Reverse, collections::BinaryHeap, iter, time::Duration};

use crate::{
    Action, Disk, Event, ServerName, Vehicle, Workload,
    roster::{self, REMOVAL_DELAY, Run},
};

/// One thing for a driver to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    pub at: Duration,
    /// An index into [`Timeline::runs`].
    pub run: usize,
    pub phase: Phase,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// It is `disk_from_s`: copy the disk that this stop will bring back.
    CopyDisk,
    Begin,
    /// `for_s` is up: heal, resume, restart or route back.
    Undo,
    /// The server was stopped for good ten seconds ago: remove it, unless a `remove` already has.
    RemoveDead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Vehicle(Vehicle),
    Server(ServerName),
    /// A replay, junk or a partition: the [`Run`] says between whom.
    Whole,
}

pub struct Timeline {
    /// In the order in which they start.
    pub runs: Vec<Run>,
    events: Vec<Event>,
    /// For each event that befalls vehicles one by one, those vehicles by rank.
    vehicles: Vec<Option<Vec<Vehicle>>>,
}

impl Workload {
    /// Sorts each event's vehicles, which for a whole fleet takes a moment: make one and share it.
    pub fn timeline(&self) -> Timeline {
        let select = |event: &Event| {
            event
                .vehicles
                .as_ref()
                .filter(|_| event.action.is_per_target())
                .map(|filter| self.select(filter))
        };
        Timeline {
            runs: roster::resolve(self).expect("parsing resolved the same events"),
            events: self.events.clone(),
            vehicles: self.events.iter().map(select).collect(),
        }
    }
}

impl Event {
    /// How late the `nth` of its targets begins.
    pub fn stagger(&self, nth: usize, targets: usize) -> Duration {
        Duration::from_nanos((self.over.as_nanos() * nth as u128 / targets as u128) as u64)
    }
}

impl Timeline {
    pub fn event_of(&self, run: usize) -> &Event {
        &self.events[self.runs[run].event]
    }

    /// When a run changes something for the last time.
    pub fn last_change(&self, run: usize) -> Duration {
        let last = self.target_count(run).saturating_sub(1);
        let steps =
            [Phase::Begin, Phase::Undo, Phase::RemoveDead].map(|phase| self.step(run, phase, last));
        steps
            .iter()
            .flatten()
            .map(|step| step.at)
            .max()
            .unwrap_or(self.runs[run].at)
    }

    /// The steps of the events that are `wanted`, in order. They are made as they are asked for, since one
    /// event may have millions of targets.
    ///
    /// Ties run in file order, except that what earlier runs leave to do comes before new beginnings: a
    /// server may be stopped at the moment at which another event restarts it.
    pub fn steps<F: Fn(&Event) -> bool>(
        &self,
        wanted: F,
    ) -> impl Iterator<Item = Step> + Send + use<'_, F> {
        self.steps_among(wanted, |_| true)
    }

    /// The same, passing over the steps of any vehicle that is not `ours`.
    pub fn steps_among<F: Fn(&Event) -> bool, G: Fn(Vehicle) -> bool + Copy + Send>(
        &self,
        wanted: F,
        ours: G,
    ) -> impl Iterator<Item = Step> + Send + use<'_, F, G> {
        let entry = move |run: usize, phase: Phase, mut nth: usize| {
            let Run {
                at: started, event, ..
            } = self.runs[run];
            if let Some(vehicles) = &self.vehicles[event] {
                nth += vehicles[nth..].iter().position(|&vehicle| ours(vehicle))?;
            }
            let at = self.step(run, phase, nth)?.at;
            let is_brief = self.event_of(run).lasts == Some(Duration::ZERO);
            let goes_first = phase != Phase::Begin && at != started && !is_brief;
            Some(Reverse((at, !goes_first, event, run, phase, nth)))
        };
        let phases = [
            Phase::CopyDisk,
            Phase::Begin,
            Phase::Undo,
            Phase::RemoveDead,
        ];
        let mut upcoming: BinaryHeap<_> = (0..self.runs.len())
            .filter(|&run| wanted(self.event_of(run)))
            .flat_map(|run| {
                phases
                    .into_iter()
                    .filter_map(move |phase| entry(run, phase, 0))
            })
            .collect();
        iter::from_fn(move || {
            let Reverse((.., run, phase, nth)) = upcoming.pop()?;
            upcoming.extend(entry(run, phase, nth + 1));
            self.step(run, phase, nth)
        })
    }

    fn target_count(&self, run: usize) -> usize {
        match &self.vehicles[self.runs[run].event] {
            Some(vehicles) => vehicles.len(),
            None if self.event_of(run).action.is_per_target() => self.runs[run].servers.len(),
            None => 1,
        }
    }

    fn step(&self, run: usize, phase: Phase, nth: usize) -> Option<Step> {
        let event = self.event_of(run);
        let target = match &self.vehicles[self.runs[run].event] {
            Some(vehicles) => Target::Vehicle(*vehicles.get(nth)?),
            None if event.action.is_per_target() => {
                Target::Server(*self.runs[run].servers.get(nth)?)
            }
            None => (nth == 0).then_some(Target::Whole)?,
        };
        let begins = self.runs[run].at + event.stagger(nth, self.target_count(run));
        let at = match (phase, &event.action, event.lasts) {
            (
                Phase::CopyDisk,
                &Action::Stop {
                    disk: Disk::Old { from },
                    ..
                },
                Some(_),
            ) => from,
            (Phase::Begin, ..) => begins,
            (Phase::Undo, _, Some(lasts)) => begins + lasts,
            (Phase::RemoveDead, Action::Stop { .. }, None) => begins + REMOVAL_DELAY,
            _ => return None,
        };
        Some(Step {
            at,
            run,
            phase,
            target,
        })
    }
}

/// The active runs of one kind on one target, of which the newest wins.
#[derive(Clone, Debug)]
pub struct Newest<T>(Vec<(usize, T)>);

impl<T> Default for Newest<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Newest<T> {
    pub fn begin(&mut self, run: usize, effect: T) {
        self.0.reserve_exact(1); // Millions of vehicles may have one each.
        self.0.push((run, effect));
    }

    pub fn undo(&mut self, run: usize) {
        self.0.retain(|&(active, _)| active != run);
    }

    pub fn current(&self) -> Option<&T> {
        self.0.last().map(|(_, effect)| effect)
    }
}
