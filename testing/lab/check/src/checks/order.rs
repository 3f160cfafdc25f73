//! A query returns a session's reports in sequence order, with no gaps, and as the vehicle sent them.

use super::{Check, Findings};
use crate::{
    record::{self, Asked, Returned, Time},
    scene::Scene,
    story::Story,
};

pub(super) fn check(scene: &Scene, story: &Story, findings: &mut Findings) {
    for (began, query) in story.queries() {
        let Ok(reports) = &query.answer else { continue };
        findings.examined(Check::InOrder, reports.len());
        let ended = began + query.took();
        let problem = out_of_sequence(query.asked, reports).or_else(|| {
            reports
                .iter()
                .find_map(|report| not_as_sent(scene, story, report, ended))
        });
        if let Some(problem) = problem {
            findings.fail(
                Check::InOrder,
                story,
                format!("a query at {} {problem}", scene.clock(began)),
            );
        }
    }
}

fn out_of_sequence(asked: Asked, reports: &[Returned]) -> Option<String> {
    let first = reports.first()?.seq;
    if let Asked::From(from) = asked
        && first != from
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
    scene: &Scene,
    story: &Story,
    &Returned {
        seq,
        counter,
        digest,
    }: &Returned,
    by: Time,
) -> Option<String> {
    let expected = seq.checked_sub(story.first_seq())?;
    let mut buffer = [0; _];
    match counter.filter(|&counter| {
        digest == record::digest(scene.workload.payload(story.vehicle, counter, &mut buffer))
    }) {
        Some(counter) if counter != expected => Some(format!(
            "has the vehicle's report {counter} as number {seq}, where its report {expected} belongs"
        )),
        Some(_) if seq < story.sent.by(by) => None,
        _ => Some(format!(
            "has bytes as report {seq} that the vehicle never sent"
        )),
    }
}
