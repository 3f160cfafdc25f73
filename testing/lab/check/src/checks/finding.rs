//! The list of checks, and what each found.

use serde::Serialize;
use wire::SessionId;
use workload::Vehicle;

use crate::history::History;

/// One bug can fail millions of sessions. The first few show it, and the rest are only counted.
const FAILURES_KEPT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    ReadBack,
    OnDisks,
    TrueAcks,
    SavedOnce,
    StoredOnce,
    Nonces,
    AnyServer,
    OldKeys,
    InOrder,
    NoAmplification,
    AllAcknowledged,
    NoSurprises,
    // These come last, since only a workload with `[commands]` has them.
    CommandsKept,
    CommandsTrue,
    CommandsInOrder,
    CommandsCancelled,
    CommandsEnd,
}

const SAVED: &str = "Acknowledged means saved";
const ONCE: &str = "Each sequence number is accepted at most once";
const NONCES: &str = "No key and nonce pair is used twice";
const KEYS: &str = "Any server takes a current key, and none an old one";
const ORDER: &str = "A query returns reports in order, with no gaps";
const HARMLESS: &str = "Nobody gets back more than they sent";
const FINISHED: &str = "The run finishes";
const COMMANDS: &str = "A vehicle gets each command in order, until it is done, and never after";

/// Each check with its promise, what it asserts, and the evidence that it counts.
#[rustfmt::skip]
const CHECKS: [(Check, &str, &str, &str); 17] = [
    (Check::ReadBack, SAVED, "a query has every report acknowledged before it", "answers"),
    (Check::OnDisks, SAVED, "3 disks in 2 sites hold the right bytes", "sessions on surveyed disks"),
    (Check::TrueAcks, SAVED, "acks match the bytes sent, and never go back", "acks"),
    (Check::SavedOnce, ONCE, "one datagram at most says \"saved now\"", "reports saved now"),
    (Check::StoredOnce, ONCE, "no report is stored twice", "reports read back"),
    (Check::Nonces, NONCES, "different datagrams have different nonces", "sealed datagrams"),
    (Check::AnyServer, KEYS, "no server refuses a current key", "keys taken by several servers"),
    (Check::OldKeys, KEYS, "a key is dead 10 s after it is replaced", "packets under dead keys"),
    (Check::InOrder, ORDER, "answers hold what was sent, in sequence", "reports read back"),
    (Check::NoAmplification, HARMLESS, "replies are no longer than what they answer", "exchanges"),
    (Check::AllAcknowledged, FINISHED, "every report is acknowledged in time", "reports"),
    (Check::NoSurprises, FINISHED, "no server exits, and every command ends", "servers watched"),
    (Check::CommandsKept, COMMANDS, "a mailbox has every command accepted before", "commands looked for"),
    (Check::CommandsTrue, COMMANDS, "states and results are true, and never go back", "states told"),
    (Check::CommandsInOrder, COMMANDS, "each is handed over as signed, in turn, and once", "commands handed over"),
    (Check::CommandsCancelled, COMMANDS, "none is handed over once cancelled, replaced or expired", "commands ended undone"),
    (Check::CommandsEnd, COMMANDS, "every one is accepted, and ends in time", "commands signed"),
];

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub check: Check,
    pub promise: &'static str,
    pub asserts: &'static str,
    pub status: Status,
    /// How much of `evidence` the record held.
    pub examined: u64,
    pub evidence: &'static str,
    pub failed: u64,
    /// The first few.
    #[serde(skip)]
    pub failures: Vec<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Held,
    Failed,
    /// Nothing in the run could have made it fail.
    NoEvidence,
}

#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub promise: &'static str,
    pub check: Check,
    pub vehicle: Option<Vehicle>,
    pub session: Option<String>,
    pub evidence: String,
}

/// Whom a failure befell.
#[derive(Clone, Copy)]
pub(super) struct Victim(pub(super) Option<(Vehicle, SessionId)>);

impl From<&History<'_>> for Victim {
    fn from(history: &History) -> Self {
        Self(Some((history.vehicle, history.session)))
    }
}

pub(super) struct Findings([Finding; CHECKS.len()]);

impl Default for Findings {
    fn default() -> Self {
        Self(CHECKS.map(|(check, promise, asserts, evidence)| Finding {
            check,
            promise,
            asserts,
            status: Status::NoEvidence,
            examined: 0,
            evidence,
            failed: 0,
            failures: Vec::new(),
        }))
    }
}

impl Findings {
    pub(super) fn examined(&mut self, check: Check, count: usize) {
        self.0[check as usize].examined += count as u64;
    }

    pub(super) fn fail(&mut self, check: Check, victim: impl Into<Victim>, evidence: String) {
        let finding = &mut self.0[check as usize];
        finding.failed += 1;
        if finding.failures.len() < FAILURES_KEPT {
            let (vehicle, session) = victim
                .into()
                .0
                .map(|(vehicle, session)| (vehicle, session.to_string()))
                .unzip();
            finding.failures.push(Failure {
                promise: finding.promise,
                check,
                vehicle,
                session,
                evidence,
            });
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (ours, theirs) in self.0.iter_mut().zip(other.0) {
            ours.examined += theirs.examined;
            ours.failed += theirs.failed;
            ours.failures.extend(theirs.failures);
            // So that the same few are kept, in whatever order the parts were judged.
            ours.failures
                .sort_by(|a, b| (a.vehicle, &a.evidence).cmp(&(b.vehicle, &b.evidence)));
            ours.failures.truncate(FAILURES_KEPT);
        }
    }

    pub(super) fn into_list(self) -> Vec<Finding> {
        let with_status = |finding: Finding| match (finding.failed, finding.examined) {
            (0, 0) => finding,
            (0, _) => Finding {
                status: Status::Held,
                ..finding
            },
            _ => Finding {
                status: Status::Failed,
                ..finding
            },
        };
        self.0.map(with_status).into()
    }
}
