//! Checks the split protocol in every order of events, at small sizes: reports, rekeys, revocations, queries and a
//! feed's reader, with stale and forged directories, `recover`, and unsafe recoveries of any log.
//!
//! ```text
//! cargo run --release -p wrenfield-split-model
//! ```
//!
//! It then takes out each rule in turn, and must find the promise that this breaks.
//!
//! A Raft group is one state machine here, whose every step is committed at once. The model of the quorum rule
//! shows that it behaves so through crashes, lost disks and moves. Time is left out, and with it the grace after a
//! rekey, blackouts and retention.

mod control;
mod faults;
mod flaws;
mod promises;
mod protocol;
mod reading;
mod scenarios;
mod state;

use std::{process::ExitCode, thread, time::Instant};

use clap::Parser;
use directory::Bucket;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    control::{Decision, Directory, PREFIX},
    faults::Fault,
    flaws::Flaw,
    protocol::Step,
    scenarios::{Scenario, scenarios},
    state::{Call, Command, Life, Log, LogNumber, Recover, State},
};

const PROMISES_ARE_KEPT: &str = "every promise is kept";
const EVERYTHING_HAPPENS: &str =
    "every split finishes, after every fault, and the last child saves a report";

#[derive(Parser)]
struct Options {
    /// Check only the scenarios whose names contain this.
    #[arg(default_value = "")]
    only: String,
    /// Allow this many more reports in each.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=4))]
    more_reports: u8,
    /// Print the steps that lead to each broken promise.
    // It shows how a failure comes about. The gain was not measured. Off by default, since the steps are long. Turn it
    // on when a result surprises you. See journal/the-model-of-splits.md.
    #[arg(long)]
    trace: bool,
    #[arg(long, default_value_t = thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Control(LogNumber, Decision),
    Shard(LogNumber, Step),
    Call(Command),
    ReadFeed,
    Fault(Fault),
}

impl Scenario {
    fn offer_actions(&self, state: &State, mut offer: impl FnMut(Action)) {
        for number in 0..state.logs.len() {
            self.decisions(state, number, |decision| {
                offer(Action::Control(number, decision))
            });
            self.steps(state, number, |step| offer(Action::Shard(number, step)));
        }
        if state.call.is_none() {
            self.bounds
                .commands
                .iter()
                .for_each(|&it| offer(Action::Call(it)));
        }
        if self.read_feed(state).is_some() {
            offer(Action::ReadFeed);
        }
        self.faults(state, |fault| offer(Action::Fault(fault)));
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut root = Log::blank(PREFIX.root(), 0, None, Bucket::whole(PREFIX));
        (root.life, root.shard.has_opened) = (Life::Running, true);
        vec![State {
            logs: vec![root],
            directories: vec![Directory::founding()],
            series: 0,
            call: None,
            reader: Default::default(),
            record: Default::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.offer_actions(state, |action| actions.push(action));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Control(number, decision) => self.decide(&mut state, number, decision),
            Action::Shard(number, step) => self.take(&mut state, number, step),
            Action::Call(command) => {
                state.call = Some(Call {
                    command,
                    series: state.series,
                    answered: [false, command == Command::Revoke],
                })
            }
            Action::ReadFeed => state.reader = self.read_feed(before)?,
            Action::Fault(fault) => self.inflict(&mut state, fault),
        }
        assert!(
            state != *before,
            "{action:?} would pass for progress for ever"
        );
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES_ARE_KEPT, |scenario: &Self, state| {
                scenario.broken_promise(state).is_none()
            }),
            // So that a model in which nothing can happen does not pass.
            Property::sometimes(EVERYTHING_HAPPENS, |scenario: &Self, state: &State| {
                let (last, bounds) = (scenario.route(state, 0), scenario.bounds);
                usize::from(last.bucket.depth) == bounds.listings
                    && last.shard.sessions[0].held() != 0
                    && state.record.unsafe_recoveries == bounds.unsafe_recoveries
                    && (state.record.recover == Recover::Returned) == bounds.recover
                    && state.call.is_some() != bounds.commands.is_empty()
                    && scenario.is_settled(state)
            }),
        ]
    }
}

/// Whether it breaks a promise exactly if it has a flaw.
fn check(scenario: &Scenario, options: &Options) -> bool {
    let began = Instant::now();
    // Breadth first, so that a trace is a short one.
    let checker = scenario
        .clone()
        .checker()
        .threads(options.threads)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let failure = checker.discovery(PROMISES_ARE_KEPT);
    let broken = failure
        .as_ref()
        .and_then(|path| scenario.broken_promise(path.last_state()));
    let is_idle = broken.is_none() && checker.discovery(EVERYTHING_HAPPENS).is_none();
    let is_as_expected = broken == scenario.flaw.map(Flaw::breaks) && !is_idle;
    println!(
        "{} {}{}: {} in {} states, {:.1?}",
        if is_as_expected { "ok    " } else { "FAILED" },
        scenario.name,
        scenario
            .flaw
            .map_or_else(String::new, |flaw| format!(", if {flaw:?}")),
        match broken {
            Some(promise) => format!("breaks {promise:?}"),
            None if is_idle => "gets nowhere".into(),
            None => "keeps every promise".into(),
        },
        checker.unique_state_count(),
        began.elapsed()
    );
    if let Some(path) = failure.filter(|_| options.trace || !is_as_expected) {
        path.into_actions()
            .iter()
            .for_each(|action| println!("         {action:?}"));
    }
    is_as_expected
}

fn main() -> ExitCode {
    let (options, mut all_pass) = (Options::parse(), true);
    for (mut scenario, flaws) in scenarios()
        .into_iter()
        .filter(|(it, _)| it.name.contains(&options.only))
    {
        scenario.bounds.reports += options.more_reports;
        for flaw in [None].into_iter().chain(flaws.into_iter().map(Some)) {
            scenario.flaw = flaw;
            all_pass &= check(&scenario, &options);
        }
    }
    if all_pass {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
