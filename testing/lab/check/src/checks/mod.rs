//! The checks, a file for each promise. Each counts the evidence that it examined as well as its failures,
//! because a run in which no key was replaced has shown nothing about old keys, and must not seem to have.

mod amplification;
mod any_server;
mod finding;
mod finished;
mod nonces;
mod old_keys;
mod once;
mod order;
mod saved;

pub use finding::{Check, Failure, Finding, Status};

use finding::Findings;

use crate::{
    record::{Attack, Item},
    scene::Scene,
    story::Story,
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
    pub(crate) fn vehicle(&mut self, scene: &Scene, story: &Story) {
        self.vehicles += 1;
        let findings = &mut self.findings;
        saved::check(scene, story, findings);
        once::check(scene, story, findings);
        self.nonces.vehicle(story);
        self.epochs.vehicle(scene, story, findings);
        old_keys::check(scene, story, findings);
        order::check(scene, story, findings);
        amplification::check_vehicle(scene, story, findings);
        finished::check_vehicle(scene, story, findings);
    }

    pub(crate) fn attacker(&mut self, scene: &Scene, attacks: &[Item<Attack>]) {
        self.nonces.attacker(attacks);
        amplification::check_attacker(scene, attacks, &mut self.findings);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.vehicles += other.vehicles;
        self.nonces.merge(other.nonces);
        self.epochs.merge(other.epochs);
    }

    pub(crate) fn conclude(self, scene: &Scene) -> Vec<Finding> {
        let Self {
            mut findings,
            vehicles,
            nonces,
            epochs,
        } = self;
        nonces.conclude(scene, &mut findings);
        epochs.conclude(scene, &mut findings);
        finished::check_run(scene, vehicles, &mut findings);
        findings.into_list()
    }
}
