//! A query returns a session's reports in sequence order, with no gaps, and as the vehicle sent them.

use super::{Check, Findings};
use crate::{
    context::RunContext,
    history::History,
    record::{self, Asked, Returned, Time},
};

pub(super) fn check(context: &RunContext, history: &History, findings: &mut Findings) {
    for (began, query) in history.queries() {
        let Ok(reports) = &query.answer else { continue };
        findings.examined(Check::InOrder, reports.len());
        let ended = began + query.took();
        let expirable = history.expirable(context, ended);
        let problem = out_of_sequence(query.asked, reports, expirable).or_else(|| {
            reports
                .iter()
                .find_map(|report| not_as_sent(context, history, report, ended))
        });
        if let Some(problem) = problem {
            findings.fail(
                Check::InOrder,
                history,
                format!("a query at {} {problem}", context.clock(began)),
            );
        }
    }
}

fn out_of_sequence(asked: Asked, reports: &[Returned], expirable: u64) -> Option<String> {
    let first = reports.first()?.seq;
    if let Asked::From(from) = asked
        && !(from..=from.max(expirable)).contains(&first)
    {
        return Some(format!(
            "asked from report {from}, and its answer starts at {first}"
        ));
    }
    let [before, after] = reports
        .array_windows()
        .find(|[before, after]| after.seq != before.seq.wrapping_add(1))?;
    Some(format!(
        "has report {} straight after {}",
        after.seq, before.seq
    ))
}

fn not_as_sent(
    context: &RunContext,
    history: &History,
    &Returned {
        seq,
        counter,
        digest,
    }: &Returned,
    by: Time,
) -> Option<String> {
    let expected = history.counter_of(seq)?;
    let mut buffer = [0; _];
    match counter.filter(|&counter| {
        digest
            == record::digest(
                context
                    .workload
                    .payload(history.vehicle, counter, &mut buffer),
            )
    }) {
        Some(counter) if counter != expected => Some(format!(
            "has the vehicle's report {counter} as number {seq}, where its report {expected} belongs"
        )),
        Some(_) if seq < history.sent.by(by) => None,
        _ => Some(format!(
            "has bytes as report {seq} that the vehicle never sent"
        )),
    }
}
