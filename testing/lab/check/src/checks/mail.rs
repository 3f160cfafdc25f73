//! The promises of `docs/commands.md`, against what a sender was told and what each vehicle's application was given.

use std::{collections::BTreeMap, time::Duration};

use workload::{Action, ClockOf};

use super::{Check, Findings, finding::Victim};
use crate::{
    context::RunContext,
    record::{Digest, Mail, Note, Standing, Time},
};

/// In order. Any other state is an end.
const PENDING: [&str; 3] = ["queued", "offered", "received"];
const NEVER_OFFERED: [&str; 3] = ["cancelled", "replaced", "expired"];
/// How far the group's date may be from the driver's, unless the workload steps servers' clocks.
const CLOCK_ERROR: Duration = Duration::from_secs(2);
/// A vehicle takes a reply for so long after its packet.
const REPLY_LIFE: Duration = Duration::from_secs(10);

/// All that has been seen of one command so far.
#[derive(Default)]
struct Command<'a> {
    signed: Time,
    expires: Time,
    payload: Digest,
    is_a_setting: bool,
    is_being_cancelled: bool,
    refused: Option<&'a str>,
    /// Each state that an answer has given it, and when.
    told: Vec<(Time, &'a str)>,
    handed: Option<Time>,
    result: Option<Digest>,
}

impl<'a> Command<'a> {
    fn accepted(&self) -> Option<Time> {
        self.told.first().map(|it| it.0)
    }

    fn end(&self) -> Option<&'a str> {
        self.told
            .iter()
            .map(|it| it.1)
            .find(|it| !PENDING.contains(it))
    }
}

struct Judge<'a, 'b> {
    context: &'a RunContext<'a>,
    findings: &'b mut Findings,
    are_clocks_right: bool,
    vehicle: u32,
    commands: BTreeMap<u32, Command<'a>>,
}

pub(super) fn check(context: &RunContext, findings: &mut Findings) {
    let mut by_vehicle = BTreeMap::<u32, Vec<_>>::new();
    for note in context.notes {
        if let Note::Mail { at, vehicle, what } = note {
            by_vehicle.entry(*vehicle).or_default().push((*at, what));
        }
    }
    let mut events = context.workload.events.iter();
    let are_clocks_right = !events.any(|it| {
        matches!(
            it.action,
            Action::Clock {
                of: ClockOf::Servers,
                ..
            }
        )
    });
    let mut signed = 0;
    for (vehicle, mut seen) in by_vehicle {
        seen.sort_by_key(|it| it.0);
        let mut judge = Judge {
            context,
            findings,
            are_clocks_right,
            vehicle,
            commands: BTreeMap::new(),
        };
        seen.into_iter().for_each(|(at, what)| judge.see(at, what));
        signed += judge.commands.len() as u32;
        judge.conclude();
    }
    // Only a driver that has founded the group sends any.
    let were_due = context.founded;
    if let Some(mail) = context
        .workload
        .mail
        .filter(|it| were_due && signed < it.commands)
    {
        let evidence = format!(
            "only {signed} of the {} commands could be sent",
            mail.commands
        );
        findings.fail(Check::CommandsEnd, Victim(None), evidence);
    }
}

impl<'a> Judge<'a, '_> {
    fn see(&mut self, at: Time, what: &'a Mail) {
        match *what {
            Mail::Signed {
                command,
                payload,
                is_a_setting,
                expires,
            } => {
                let new = Command {
                    signed: at,
                    expires,
                    payload,
                    is_a_setting,
                    ..Command::default()
                };
                self.commands.insert(command, new);
            }
            Mail::Cancelling { command } => self.note(command, |it| it.is_being_cancelled = true),
            Mail::Refused {
                command,
                ref reason,
            } => self.note(command, |it| it.refused = Some(reason)),
            Mail::Finished { command, result } => self.note(command, |it| it.result = Some(result)),
            Mail::Handed { command, payload } => {
                let fault = self.fault_in_handing(at, command, payload);
                self.weigh(Check::CommandsInOrder, at, command, fault);
                self.note(command, |it| it.handed = it.handed.or(Some(at)));
            }
            Mail::Told {
                asked,
                is_whole,
                ref commands,
            } => {
                let was_accepted =
                    |it: &Command| is_whole && it.accepted().is_some_and(|at| at < asked);
                let owed = self.commands.iter().filter(|(_, it)| was_accepted(it));
                for number in Vec::from_iter(owed.map(|(number, _)| *number)) {
                    let is_lost = commands.iter().all(|it| it.command != number);
                    self.weigh(
                        Check::CommandsKept,
                        at,
                        number,
                        is_lost.then(|| "was accepted, and is gone".into()),
                    );
                }
                for standing in commands {
                    let fault = self.fault_in_answer(asked, at, standing);
                    let fault =
                        fault.map(|why| format!("is said to be {}, but {why}", standing.state));
                    self.weigh(Check::CommandsTrue, at, standing.command, fault);
                    self.note(standing.command, |it| it.told.push((at, &standing.state)));
                }
            }
            Mail::Replied {
                asked_bytes,
                datagram,
            } => {
                self.findings.examined(Check::NoAmplification, 1);
                if datagram.bytes > asked_bytes {
                    let (got, at) = (datagram.bytes, self.context.clock(at));
                    let evidence =
                        format!("an inbox's packet of {asked_bytes} bytes drew {got} at {at}");
                    self.findings
                        .fail(Check::NoAmplification, Victim(None), evidence);
                }
            }
        }
    }

    fn fault_in_handing(&self, at: Time, number: u32, payload: Digest) -> Option<String> {
        let Some(command) = self
            .commands
            .get(&number)
            .filter(|it| it.payload == payload)
        else {
            return Some("was handed over, and is not what was signed for it".into());
        };
        if command.result.is_some() {
            return Some("was handed over after it was finished".into());
        }
        if command.handed.is_none()
            && self.are_clocks_right
            && at > command.expires + CLOCK_ERROR + REPLY_LIFE
        {
            return Some("was handed over after it had expired".into());
        }
        let mut earlier = self
            .commands
            .iter()
            .filter(|(its, it)| **its != number && it.handed.is_some());
        earlier.find_map(|(its, other)| match command.accepted() {
            _ if other.result.is_none() => {
                Some(format!("was handed over while {its} was unfinished"))
            }
            Some(accepted) if accepted < other.signed => {
                Some(format!("was accepted before {its}, and came after it"))
            }
            _ => None,
        })
    }

    fn fault_in_answer(&self, asked: Time, at: Time, standing: &Standing) -> Option<String> {
        let (Some(command), state) = (
            self.commands.get(&standing.command),
            standing.state.as_str(),
        ) else {
            return Some("it was not sent to that vehicle".into());
        };
        let step = |state| {
            PENDING
                .iter()
                .position(|it| *it == state)
                .unwrap_or(PENDING.len())
        };
        let contradicts = |(then, was): &&(Time, &'a str)| {
            *then < asked && step(*was) > step(state) || step(*was) == step(state) && *was != state
        };
        // The vehicle may yet finish one that is abandoned.
        let may_follow = |(then, was): &&(Time, &str)| {
            (*was, state) == ("abandoned", "done")
                || (*was, state) == ("done", "abandoned") && *then >= asked
        };
        if let Some((_, was)) = command
            .told
            .iter()
            .find(|it| contradicts(it) && !may_follow(it))
        {
            return Some(format!("it was {was} before"));
        }
        let has_a_rival = self.commands.values().filter(|it| it.is_a_setting).count() > 1;
        let (is_true, otherwise) = match state {
            "queued" => (
                command.handed.is_none_or(|it| it >= asked),
                "the vehicle had it",
            ),
            "offered" => return None,
            "received" => (command.handed.is_some(), "the vehicle has not had it"),
            "done" => (
                command.result.is_some() && standing.result == command.result,
                "the vehicle has given no such result",
            ),
            "cancelled" => (command.is_being_cancelled, "nobody has cancelled it"),
            "replaced" => (
                command.is_a_setting && has_a_rival,
                "no setting could replace it",
            ),
            "expired" | "abandoned" => (
                !self.are_clocks_right || at + CLOCK_ERROR >= command.expires,
                "it has yet to expire",
            ),
            _ => (false, "nothing in a drill makes a command so"),
        };
        (!is_true).then(|| otherwise.into())
    }

    fn conclude(mut self) {
        for (number, command) in std::mem::take(&mut self.commands) {
            if let Some(end) = command.end().filter(|it| NEVER_OFFERED.contains(it)) {
                let fault = command
                    .handed
                    .map(|_| format!("was handed over, though it is {end}"));
                self.weigh(
                    Check::CommandsCancelled,
                    command.handed.unwrap_or_default(),
                    number,
                    fault,
                );
            }
            let fault = match (
                command.end(),
                command.refused.filter(|_| command.told.is_empty()),
            ) {
                (Some(_), _) | (_, Some("mailbox_full" | "expired")) => None,
                (_, Some("too_far_ahead")) if !self.are_clocks_right => None,
                (_, Some(reason)) => Some(format!("was refused as {reason}")),
                _ => Some("had not ended when the drain did".into()),
            };
            self.weigh(Check::CommandsEnd, command.signed, number, fault);
        }
    }

    fn note(&mut self, number: u32, change: impl FnOnce(&mut Command<'a>)) {
        if let Some(command) = self.commands.get_mut(&number) {
            change(command);
        }
    }

    fn weigh(&mut self, check: Check, at: Time, number: u32, fault: Option<String>) {
        self.findings.examined(check, 1);
        if let Some(fault) = fault {
            let (at, vehicle) = (self.context.clock(at), self.vehicle);
            let evidence = format!("at {at}, command {number} for inbox {vehicle} {fault}");
            self.findings.fail(check, Victim(None), evidence);
        }
    }
}
