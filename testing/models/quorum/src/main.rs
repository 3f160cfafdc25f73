//! Checks the quorum rule in every order of events, at small sizes: founding, elections, moves, removals,
//! empty, old and damaged disks, restarts with and without a proof, replaced machines that wake or reboot, witnesses,
//! light voters, and voters that are marked away. No committed entry may be lost.
//!
//! ```text
//! cargo run --release -p wrenfield-model
//! ```
//!
//! It then takes out each safeguard in turn, and must find the loss that this allows.
//!
//! An election is one step here, and a leader sees its followers as they now are. Messages in flight and
//! unsynced writes are left to the simulations. Nobody ever hears where a log has moved (`settled_at`), so
//! the rule is shown to hold without that.

mod absences;
mod faults;
mod light;
mod protocol;
mod state;

use std::{collections::BTreeSet, process::ExitCode, thread, time::Instant};

use clap::Parser;
use directory::ServerId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    faults::Fault,
    protocol::{Proposal, Step},
    state::{Disk, Entry, Server, State},
};

const NOTHING_IS_LOST: &str = "no committed entry is lost";
const SOUND_DISKS_COUNT: &str = "no sound disk is taken for a former one";
const EVERY_MOVE_IS_MADE: &str = "the log commits on its last five voters, and a disk is lost";
const VOTES_MOVE: &str = "an absence, in which votes move";

#[derive(Parser)]
struct Options {
    /// Check only the scenarios whose names contain this.
    #[arg(default_value = "")]
    only: String,
    /// Allow this many more entries in each. Every one multiplies the states by about twenty.
    #[arg(long, default_value_t = 0)]
    more_entries: usize,
    /// Print the steps that lead to each loss.
    // It shows how a loss comes about. The gain was not measured. Off by default, since the steps are long. Turn it on
    // when a result surprises you. See journal/doubtful-replicas.md.
    #[arg(long)]
    trace: bool,
    #[arg(long, default_value_t = thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
}

#[derive(Clone)]
struct Scenario {
    name: &'static str,
    start: Start,
    /// The voters that the log has in turn.
    fives: Vec<BTreeSet<ServerId>>,
    bounds: Bounds,
    /// Whether leaders may mark voters away.
    marks_away: bool,
    /// Whether voters may jump to checkpoints, which have no reports.
    has_light_voters: bool,
    flaw: Option<Flaw>,
}

/// The most of each that one run may have.
#[derive(Clone, Copy)]
struct Bounds {
    entries: usize,
    /// Entries that reach no quorum when they are made.
    failed_rounds: u8,
    /// One more is always looked ahead to.
    elections: u8,
    /// `None` allows any number, within the limit.
    faults: Option<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// `bootstrap` has named the initial voters, and told none of them.
    Named,
    /// A leader has committed one entry everywhere, and every server is recovered.
    Running,
    /// The same, and each keeps a proof of its disk.
    RunningWithProofs,
    /// The same, but the only faults are restarts, on either of two machines. So there is room for many.
    RunningWithRestarts,
    /// As `Running`, but disks are damaged where they would otherwise be restored.
    RunningOnBadDisks,
    /// As `Running`, but a server that is restored knows it, and there is no limit on losses.
    RunningWithKnownCopies,
    /// As `RunningWithProofs`, but servers are wiped, or replaced by a second process while the first goes on.
    RunningOnMachinesThatFreeze,
    /// The same, but any machine may also reboot, the replaced one too, and there is no limit on losses.
    RunningOnMachinesThatReturn,
}

/// A safeguard taken out, or the limit overstepped.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// "All five" is a quorum whatever their disks.
    BlankDisksCount,
    /// A proof is not checked against the log.
    ProofsAreBelieved,
    /// A proof is believed once the log marks its incarnation, even if that is not committed.
    AnyMarkConfirmsAProof,
    /// A log that is cut back at a bad checksum still counts, whatever it has lost.
    DamageGoesUnnoticed,
    /// A process's own word that it is recovered is believed, whatever the log says.
    ReplacedProcessesCount,
    /// A replaced process counts once the log marks it again, even if that is not committed.
    AnyMarkBringsAProcessBack,
    /// A disk that is known to be a copy is not blank.
    KnownCopiesCount,
    /// A disk counts though its server has since joined on another.
    FormerDisksCount,
    /// It does so until the judge knows that this was committed.
    OnlyCommittedJoinsCount,
    /// A disk is taken for a former one if it lacks any mark.
    EveryMarkIsForANewDisk,
    /// A voter that is away is not waited for, and still counts if it turns up.
    AwayIsNotBarred,
    /// It counts if its process has never stopped.
    OnlyARestartedVoterIsBarred,
    /// It counts until the mark that it is away is known to be committed.
    OnlyACommittedMarkBars,
    /// It counts once the log has its return, even if that is not committed.
    AnyReturnLiftsTheBar,
    /// It is not waited for once the log marks it away, even if that is not committed. One timeout then decides.
    AnyMarkExcuses,
    /// It is not waited for until its return is known to be committed.
    OnlyACommittedReturnIsAwaited,
    /// A full voter need neither save nor pledge, even if it is recovered.
    AnyVoterMayWitness,
    /// Nor need one whose proof the leader's log refuses, though a log with fewer marks accepts it.
    AWitnessMayHaveAProof,
    /// A process that has pledged leaves a proof, so the next one counts at once.
    AProofOutlivesAPledge,
    /// Two voters are sent entries without their reports, and count towards a commit all the same.
    HeadersCount,
    /// A voter that jumps to a checkpoint drops the reports in its log, and does not first write them out.
    ACheckpointDisplacesReports,
    AnyCopyMayBeRestored,
    ThreeMayBeLost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Step(Step),
    Fault(Fault),
}

/// Each with the flaws that it must be able to show.
fn scenarios() -> Vec<(Scenario, Vec<Flaw>)> {
    use {Flaw::*, Start::*};
    let scenario = |name, start, fives: &[[u16; 5]], bounds| {
        let fives = fives.iter().map(|five| five.map(ServerId).into()).collect();
        Scenario {
            name,
            start,
            fives,
            bounds,
            marks_away: false,
            has_light_voters: false,
            flaw: None,
        }
    };
    let with_absences = |name, start, fives: &[[u16; 5]], bounds| Scenario {
        marks_away: true,
        ..scenario(name, start, fives, bounds)
    };
    let with_light_voters = |scenario| Scenario {
        has_light_voters: true,
        ..scenario
    };
    let bounds = |entries, failed_rounds, elections, faults| Bounds {
        entries,
        failed_rounds,
        elections,
        faults,
    };
    let (first, second, far) = ([0, 1, 2, 3, 4], [0, 1, 2, 3, 5], [0, 1, 5, 6, 7]);
    vec![
        (
            scenario("founding", Named, &[first], bounds(2, 2, 1, None)),
            vec![ThreeMayBeLost],
        ),
        (
            scenario("a move", Running, &[first, second], bounds(3, 2, 0, None)),
            vec![BlankDisksCount, AnyCopyMayBeRestored],
        ),
        (
            scenario(
                "a move by a new leader",
                Running,
                &[first, second],
                bounds(4, 0, 1, Some(3)),
            ),
            vec![BlankDisksCount],
        ),
        (
            scenario(
                "there and back",
                Running,
                &[first, second, first],
                bounds(5, 0, 0, Some(2)),
            ),
            vec![],
        ),
        (
            scenario(
                "three voters move",
                Running,
                &[first, far],
                bounds(3, 0, 0, Some(4)),
            ),
            vec![BlankDisksCount],
        ),
        (
            scenario(
                "every voter moves",
                Running,
                &[first, [5, 6, 7, 8, 9]],
                bounds(3, 0, 0, Some(2)),
            ),
            vec![],
        ),
        (
            scenario(
                "damage and a move",
                RunningOnBadDisks,
                &[first, second],
                bounds(3, 2, 0, None),
            ),
            vec![DamageGoesUnnoticed],
        ),
        (
            scenario(
                "damage and a new leader",
                RunningOnBadDisks,
                &[first, second],
                bounds(4, 0, 1, Some(3)),
            ),
            vec![DamageGoesUnnoticed],
        ),
        (
            scenario(
                "proofs",
                RunningWithProofs,
                &[first],
                bounds(4, 0, 1, Some(3)),
            ),
            vec![ProofsAreBelieved, AnyMarkConfirmsAProof],
        ),
        (
            scenario(
                "more proofs",
                RunningWithProofs,
                &[first],
                bounds(3, 0, 0, Some(4)),
            ),
            vec![ProofsAreBelieved],
        ),
        (
            scenario(
                "witnesses that restart",
                RunningWithRestarts,
                &[first],
                bounds(3, 1, 0, Some(6)),
            ),
            vec![AWitnessMayHaveAProof, AProofOutlivesAPledge],
        ),
        (
            scenario(
                "a replaced process wakes",
                RunningOnMachinesThatFreeze,
                &[first],
                bounds(4, 1, 1, Some(2)),
            ),
            vec![ReplacedProcessesCount, AnyMarkBringsAProcessBack],
        ),
        (
            scenario(
                "more replaced processes wake",
                RunningOnMachinesThatFreeze,
                &[first],
                bounds(3, 0, 1, Some(3)),
            ),
            vec![ReplacedProcessesCount],
        ),
        (
            scenario(
                "a replaced machine reboots",
                RunningOnMachinesThatReturn,
                &[first],
                bounds(3, 0, 0, Some(4)),
            ),
            vec![
                FormerDisksCount,
                OnlyCommittedJoinsCount,
                EveryMarkIsForANewDisk,
            ],
        ),
        (
            scenario(
                "known copies",
                RunningWithKnownCopies,
                &[first],
                bounds(3, 1, 1, Some(4)),
            ),
            vec![KnownCopiesCount],
        ),
        (
            scenario(
                VOTES_MOVE,
                RunningWithProofs,
                &[first, second],
                bounds(3, 0, 0, Some(2)),
            ),
            vec![AnyVoterMayWitness],
        ),
        (
            with_absences("an absence", Running, &[first], bounds(4, 0, 0, None)),
            vec![
                AwayIsNotBarred,
                AnyReturnLiftsTheBar,
                OnlyACommittedReturnIsAwaited,
            ],
        ),
        (
            with_absences(
                "an absence and a new leader",
                Running,
                &[first],
                bounds(3, 1, 1, Some(2)),
            ),
            vec![AnyMarkExcuses, OnlyACommittedMarkBars],
        ),
        (
            with_absences(
                "an absence and a move",
                Running,
                &[first, second],
                bounds(4, 0, 0, Some(3)),
            ),
            vec![AwayIsNotBarred],
        ),
        (
            with_absences(
                "an absence and proofs",
                RunningWithProofs,
                &[first],
                bounds(3, 0, 0, Some(3)),
            ),
            vec![AwayIsNotBarred, OnlyARestartedVoterIsBarred],
        ),
        (
            with_absences(
                "an absence and a replaced machine",
                RunningOnMachinesThatReturn,
                &[first],
                bounds(3, 0, 0, Some(3)),
            ),
            vec![],
        ),
        (
            with_light_voters(scenario(
                "light voters",
                Running,
                &[first],
                bounds(3, 1, 1, Some(3)),
            )),
            vec![HeadersCount, ACheckpointDisplacesReports, ThreeMayBeLost],
        ),
        (
            with_light_voters(scenario(
                "light voters and a blackout",
                Running,
                &[first],
                bounds(2, 1, 1, None),
            )),
            vec![HeadersCount],
        ),
        (
            with_light_voters(scenario(
                "light voters and proofs",
                RunningWithProofs,
                &[first],
                bounds(3, 0, 0, Some(2)),
            )),
            vec![HeadersCount],
        ),
        (
            with_light_voters(scenario(
                "light voters and a move",
                Running,
                &[first, second],
                bounds(3, 0, 0, Some(2)),
            )),
            vec![HeadersCount],
        ),
        (
            with_light_voters(with_absences(
                "light voters and an absence",
                Running,
                &[first],
                bounds(3, 0, 0, Some(2)),
            )),
            vec![HeadersCount],
        ),
    ]
}

impl Scenario {
    fn has_proofs(&self) -> bool {
        matches!(
            self.start,
            Start::RunningWithProofs
                | Start::RunningWithRestarts
                | Start::RunningOnMachinesThatFreeze
        ) || self.has_joins()
    }

    /// Marks for new disks only lower a server's weight, so the other scenarios lose nothing by leaving them out.
    fn has_joins(&self) -> bool {
        self.start == Start::RunningOnMachinesThatReturn
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let server = |id: &ServerId| {
            let fives = (0..).zip(&self.fives).fold(0, |set, (nth, five)| {
                set | u8::from(five.contains(id)) << nth
            });
            Server {
                fives,
                disk: Disk::default(),
                is_named: fives & 1 == 1,
                ..Server::default()
            }
        };
        let servers = BTreeSet::from_iter(self.fives.iter().flatten())
            .into_iter()
            .map(server)
            .collect();
        let named = State {
            entries: vec![Entry::default()],
            servers,
            committed: 0,
            elections: 0,
            failed_rounds: 0,
            faults: 0,
            term: 0,
            has_forked: false,
            is_short_of_copies: false,
        };
        if self.start == Start::Named {
            return vec![named];
        }
        let running = |leader| {
            let (mut state, followers) = (named.clone(), u16::MAX >> (16 - named.servers.len()));
            let lead = [
                Step::Elect {
                    candidate: leader,
                    applied: 0,
                    voters: 0b11111,
                },
                Step::Replicate {
                    leader,
                    what: Proposal::MarkRecovered,
                    followers,
                    witnesses: 0,
                },
            ];
            (0..5)
                .map(Step::Found)
                .chain(lead)
                .for_each(|step| self.take(&mut state, step));
            State {
                elections: 0,
                ..state
            }
        };
        (0..5).map(running).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.steps(state, |step| actions.push(Action::Step(step)));
        self.faults(state, |fault| actions.push(Action::Fault(fault)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Step(step) => self.take(&mut state, step),
            Action::Fault(fault) => self.inflict(&mut state, fault),
        }
        (state.servers != before.servers && state.failed_rounds <= self.bounds.failed_rounds)
            .then_some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        self.is_within_the_limit(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_IS_LOST, |scenario: &Self, state: &State| {
                !(state.has_forked
                    || state.is_short_of_copies
                    || scenario.has_light_voters && state.has_lost_reports()
                    || scenario.could_follow_a_stale_log(state))
            }),
            Property::always(SOUND_DISKS_COUNT, |scenario: &Self, state: &State| {
                !scenario.could_blank_a_sound_disk(state)
            }),
            // So that a model in which nothing can happen does not pass.
            Property::sometimes(EVERY_MOVE_IS_MADE, |scenario: &Self, state: &State| {
                let stage = usize::from(state.entry(state.committed).stage);
                state.committed > 1
                    && state.servers.iter().any(|it| it.loss.is_some())
                    && stage == 2 * (scenario.fives.len() - 1)
            }),
        ]
    }
}

/// Whether it loses entries exactly if it has a flaw.
fn check(scenario: Scenario, options: &Options) -> bool {
    let (name, flaw, began) = (scenario.name, scenario.flaw, Instant::now());
    let checker = scenario
        .checker()
        .threads(options.threads)
        .symmetry()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    let (loss, stop, is_idle) = (
        checker.discovery(NOTHING_IS_LOST),
        checker.discovery(SOUND_DISKS_COUNT),
        checker.discovery(EVERY_MOVE_IS_MADE).is_none(),
    );
    let is_as_expected = match flaw {
        Some(Flaw::EveryMarkIsForANewDisk) => stop.is_some(),
        Some(_) => loss.is_some(),
        None => loss.is_none() && stop.is_none() && !is_idle,
    };
    println!(
        "{} {name}{}: {} in {} states, {:.1?}",
        if is_as_expected { "ok    " } else { "FAILED" },
        flaw.map_or_else(String::new, |flaw| format!(", if {flaw:?}")),
        if loss.is_some() {
            "loses entries"
        } else if stop.is_some() {
            "blanks a sound disk"
        } else if is_idle {
            "gets nowhere"
        } else {
            "loses nothing"
        },
        checker.unique_state_count(),
        began.elapsed()
    );
    if let Some(path) = loss.or(stop).filter(|_| options.trace || !is_as_expected) {
        path.into_actions()
            .iter()
            .for_each(|action| println!("         {action:?}"));
    }
    is_as_expected
}

/// Whether each way of doing without an absent voter lives through just what it is said to.
fn compare_ways(mut scenario: Scenario) -> bool {
    scenario.marks_away = true;
    let outcomes = absences::WAYS.map(|(name, way, expected)| {
        let outcome = scenario.lives_through(scenario.init_states().remove(0), way);
        let verb = |goes_on| if goes_on { "goes on" } else { "waits" };
        println!(
            "{} a voter is absent and {name}: the log {} if two reboot, and {} if it returns after they die",
            if outcome == expected { "ok    " } else { "FAILED" },
            verb(outcome.0),
            verb(outcome.1),
        );
        outcome == expected
    });
    !outcomes.contains(&false)
}

/// Whether five voters must choose between the two things that [`compare_ways`] asks for, whatever their rule.
fn no_rule_gives_both(mut scenario: Scenario) -> bool {
    (scenario.marks_away, scenario.flaw) = (true, Some(Flaw::AwayIsNotBarred));
    let holds = [Proposal::Report, Proposal::MarkAway(absences::ABSENT)]
        .into_iter()
        .all(|it| scenario.confuses_a_reboot_with_a_loss(scenario.init_states().remove(0), it));
    println!(
        "{} if an absent voter may commit with two others, their reboot looks like a loss",
        if holds { "ok    " } else { "FAILED" },
    );
    holds
}

fn main() -> ExitCode {
    let (options, mut all_pass) = (Options::parse(), true);
    for (scenario, flaws) in scenarios()
        .into_iter()
        .filter(|(it, _)| it.name.contains(&options.only))
    {
        if scenario.name == VOTES_MOVE {
            all_pass &= compare_ways(scenario.clone());
            all_pass &= no_rule_gives_both(scenario.clone());
        }
        for flaw in [None].into_iter().chain(flaws.into_iter().map(Some)) {
            let bounds = Bounds {
                entries: scenario.bounds.entries + options.more_entries,
                ..scenario.bounds
            };
            all_pass &= check(
                Scenario {
                    flaw,
                    bounds,
                    ..scenario.clone()
                },
                &options,
            );
        }
    }
    if all_pass {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
