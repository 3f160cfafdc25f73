//! A group that did nothing would break none of the other promises. So when the drain ends every report
//! must be acknowledged and every command done, and no server may have exited unasked.

use super::{Check, Findings, finding::Victim};
use crate::{
    context::RunContext,
    history::History,
    record::{Note, Seen},
};

pub(super) fn check_vehicle(context: &RunContext, history: &History, findings: &mut Findings) {
    let (mut due, mut acked) = (Vec::new(), 0);
    let mut urgent = std::collections::VecDeque::new();
    for item in history.seen {
        match item.what {
            Seen::UrgentDue => urgent.push_back(item.at),
            Seen::UrgentAcked { .. } if item.at <= context.end => _ = urgent.pop_front(),
            Seen::Due { .. } => due.push(item.at),
            Seen::Acked { reports } if item.at <= context.end => acked = reports.max(acked),
            _ => {}
        }
    }
    findings.examined(Check::AllAcknowledged, due.len());
    if let Some(&oldest) = due.get(acked as usize).or(urgent.front()) {
        let left = (due.len() + urgent.len()) as u64 - acked;
        let oldest = context.clock(oldest);
        let evidence = format!(
            "it still held {left} of its reports when the drain ended, the oldest due at {oldest}"
        );
        findings.fail(Check::AllAcknowledged, history, evidence);
    }
}

pub(super) fn check_run(context: &RunContext, vehicles: u64, findings: &mut Findings) {
    let fleet = context.workload.vehicle_count();
    if context.founded && vehicles < fleet.into() {
        let evidence = format!("only {vehicles} of the {fleet} vehicles are in the record");
        findings.fail(Check::AllAcknowledged, Victim(None), evidence);
    }
    for note in context.notes {
        match note {
            Note::Usage(_) => findings.examined(Check::NoSurprises, 1),
            Note::Exited { at, server, how } => {
                let evidence = format!(
                    "server {server} exited unasked at {}: {how}",
                    context.clock(*at)
                );
                findings.fail(Check::NoSurprises, Victim(None), evidence);
            }
            Note::Unfinished { command } => {
                findings.fail(
                    Check::NoSurprises,
                    Victim(None),
                    format!("unfinished when the drain ended: {command}"),
                );
            }
            _ => {}
        }
    }
}
