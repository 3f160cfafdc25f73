//! The checks, a file for each promise. Each counts the evidence that it examined as well as its failures,
//! because a run in which no key was replaced has shown nothing about old keys, and must not seem to have.

mod amplification;
mod any_server;
mod finding;
mod finished;
mod mail;
mod nonces;
mod old_keys;
mod once;
mod order;
mod saved;

pub use finding::{Check, Failure, Finding, Status};

use finding::Findings;

use crate::{
    context::RunContext,
    history::History,
    record::{Attack, Item},
};

/// What the checks have gathered from some part of a record.
#[derive(Default)]
pub(crate) struct Evidence {
    findings: Findings,
    vehicles: u64,
    /// These two compare sessions with each other, so they can conclude only at the end.
    nonces: nonces::Sealed,
    epochs: any_server::Epochs,
}

impl Evidence {
    pub(crate) fn vehicle(&mut self, context: &RunContext, history: &History) {
        self.vehicles += 1;
        let findings = &mut self.findings;
        saved::check(context, history, findings);
        once::check(context, history, findings);
        self.nonces.vehicle(history);
        self.epochs.vehicle(context, history, findings);
        old_keys::check(context, history, findings);
        order::check(context, history, findings);
        amplification::check_vehicle(context, history, findings);
        finished::check_vehicle(context, history, findings);
    }

    pub(crate) fn attacker(&mut self, context: &RunContext, attacks: &[Item<Attack>]) {
        self.nonces.attacker(attacks);
        amplification::check_attacker(context, attacks, &mut self.findings);
    }

    /// For when its part of the record has all been seen.
    pub(crate) fn trim(&mut self) {
        self.nonces.trim();
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.vehicles += other.vehicles;
        self.nonces.merge(other.nonces);
        self.epochs.merge(other.epochs);
    }

    pub(crate) fn conclude(self, context: &RunContext) -> Vec<Finding> {
        let Self {
            mut findings,
            vehicles,
            mut nonces,
            epochs,
        } = self;
        nonces.replies_to_inboxes(context.notes);
        nonces.conclude(context, &mut findings);
        epochs.conclude(context, &mut findings);
        finished::check_run(context, vehicles, &mut findings);
        mail::check(context, &mut findings);
        let mut findings = findings.into_list();
        if context.workload.mail.is_none() {
            findings.truncate(Check::CommandsKept as usize);
        }
        findings
    }
}
