//! Each (session, sequence number) is accepted at most once across the whole group.
//!
//! Only one datagram may ever say "saved now" of a report, whether it goes to the vehicle or to an attacker
//! who won the race. And no report may be read back under two sequence numbers.

use super::{Check, Findings};
use crate::{context::RunContext, history::History, record::Outcome};

pub(super) fn check(context: &RunContext, history: &History, findings: &mut Findings) {
    check_acks(context, history, findings);
    check_queries(context, history, findings);
}

fn check_acks(context: &RunContext, history: &History, findings: &mut Findings) {
    let mut claims = Vec::new();
    for answer in &history.answers {
        if let Outcome::Saved { first_now, now, .. } = answer.ack.outcome {
            claims
                .extend((first_now..first_now.saturating_add(now.into())).map(|seq| (seq, answer)));
        }
    }
    claims.sort_by_key(|&(seq, _)| seq);
    for claims in claims.chunk_by(|a, b| a.0 == b.0) {
        findings.examined(Check::SavedOnce, 1);
        let (seq, first) = claims[0];
        // The network may deliver one datagram twice.
        if let Some((_, second)) = claims
            .iter()
            .find(|(_, other)| other.datagram != first.datagram)
        {
            let (first, second) = (context.clock(first.at), context.clock(second.at));
            let evidence = format!(
                "report {seq} was \"saved now\" at {first}, and by another datagram at {second}"
            );
            findings.fail(Check::SavedOnce, history, evidence);
        }
    }
}

fn check_queries(context: &RunContext, history: &History, findings: &mut Findings) {
    for (began, query) in history.queries() {
        // An earlier run's reports may well have had the same counters.
        let ours = query
            .answer
            .iter()
            .flatten()
            .filter(|report| report.seq >= history.first_seq());
        let mut reports: Vec<_> = ours
            .map(|report| ((report.counter, report.digest), report.seq))
            .collect();
        findings.examined(Check::StoredOnce, reports.len());
        reports.sort_unstable();
        if let Some([(_, first), (_, second)]) = reports.array_windows().find(|[a, b]| a.0 == b.0) {
            let evidence = format!(
                "a query at {} has one report as both {first} and {second}",
                context.clock(began)
            );
            findings.fail(Check::StoredOnce, history, evidence);
        }
    }
}
