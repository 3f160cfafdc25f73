//! Acknowledged means saved: a report is acknowledged only once it is stored on 3 servers in at least 2
//! sites, and it stays readable.
//!
//! There are three sources. Queries and the audit show what can be read. Disks, read with their servers
//! stopped, show how many copies there are. And an ack either states the session's position or finds a gap, so a loss shows
//! at the vehicle's next packet, even in a session that nobody queries.

use std::ops::Range;

use workload::ServerName;

use super::{Check, Findings};
use crate::{
    context::RunContext,
    history::History,
    record::{Asked, Outcome, Returned, Seen},
};

const COPIES: usize = 3;

pub(super) fn check(context: &RunContext, history: &History, findings: &mut Findings) {
    check_queries(context, history, findings);
    check_disks(context, history, findings);
    check_acks(context, history, findings);
}

fn check_queries(context: &RunContext, history: &History, findings: &mut Findings) {
    let mut audited = false;
    for (began, query) in history.queries() {
        audited |= query.audit;
        let what = || {
            format!(
                "{} at {}",
                if query.audit { "the audit" } else { "a query" },
                context.clock(began)
            )
        };
        match &query.answer {
            Ok(reports) => {
                findings.examined(Check::ReadBack, 1);
                let acknowledged = history.acknowledged.before(began);
                let kept = history.expirable(context, began + query.took())..acknowledged;
                if let Some(seq) = first_omitted(query.asked, reports, kept) {
                    let evidence = format!(
                        "{} omits report {seq}, though {acknowledged} were acknowledged",
                        what()
                    );
                    findings.fail(Check::ReadBack, history, evidence);
                }
            }
            Err(error) if query.audit => findings.fail(
                Check::ReadBack,
                history,
                format!("{} failed: {error}", what()),
            ),
            Err(_) => {}
        }
    }
    if !audited && history.acknowledged.last() > 0 && context.workload.is_audited(history.vehicle) {
        findings.fail(
            Check::ReadBack,
            history,
            "the audit never read it back".to_owned(),
        );
    }
}

fn first_omitted(asked: Asked, reports: &[Returned], kept: Range<u64>) -> Option<u64> {
    let mut returned: Vec<u64> = reports.iter().map(|report| report.seq).collect();
    returned.sort_unstable();
    let from = match asked {
        Asked::From(seq) => seq,
        // Reports that were saved while the query ran may push older ones out of the newest few.
        Asked::Last(count) => returned
            .last()
            .map_or(0, |last| last.saturating_add(1))
            .max(kept.end)
            .saturating_sub(count),
    };
    (from.max(kept.start)..kept.end).find(|seq| returned.binary_search(seq).is_err())
}

fn check_disks(context: &RunContext, history: &History, findings: &mut Findings) {
    for survey in &context.surveys {
        let acknowledged = history.acknowledged.before(survey.at);
        let mut holders = Vec::new();
        for copy in context
            .copies
            .of(history.session)
            .filter(|copy| copy.survey == survey.id)
        {
            if !history.could_be_at(copy.position, context.end.max(survey.at)) {
                let (server, reports) = (copy.server, copy.position.next);
                let evidence = format!(
                    "server {server} holds {reports} reports that are not those that were sent"
                );
                findings.fail(Check::OnDisks, history, evidence);
            } else if copy.position.next >= acknowledged {
                holders.push(copy.server);
            }
        }
        if acknowledged == 0 || are_enough(survey.unread.iter()) {
            continue;
        }
        findings.examined(Check::OnDisks, 1);
        if !are_enough(holders.iter().chain(survey.unread)) {
            let names: Vec<_> = holders.iter().map(ServerName::to_string).collect();
            let evidence = format!(
                "{acknowledged} reports were acknowledged by {}, and the disks that held them were [{}]",
                context.clock(survey.at),
                names.join(", ")
            );
            findings.fail(Check::OnDisks, history, evidence);
        }
    }
}

fn are_enough<'a>(servers: impl Iterator<Item = &'a ServerName> + Clone) -> bool {
    let sites = || servers.clone().map(|server| server.site);
    sites().count() >= COPIES && sites().min() != sites().max()
}

fn check_acks(context: &RunContext, history: &History, findings: &mut Findings) {
    for answer in &history.answers {
        if let (Outcome::Gap, Some((sent, packet))) = (answer.ack.outcome, answer.packet)
            && packet.first_seq <= history.acknowledged.before(sent)
        {
            let (at, acknowledged) = (context.clock(answer.at), history.acknowledged.before(sent));
            let evidence = format!(
                "an ack at {at} finds a gap before report {}, but {acknowledged} were acknowledged before its packet was sent",
                packet.first_seq
            );
            findings.fail(Check::TrueAcks, history, evidence);
        }
        let Some(position) = answer.position() else {
            continue;
        };
        findings.examined(Check::TrueAcks, 1);
        let problem = match answer.packet {
            None => format!(
                "it answers packet {}, which was never sent",
                answer.ack.packet
            ),
            Some(_) if !history.could_be_at(position, answer.at) => {
                "they are not those that were sent".to_owned()
            }
            Some((sent, _)) if position.next < history.acknowledged.before(sent) => {
                format!(
                    "{} were acknowledged before its packet was sent",
                    history.acknowledged.before(sent)
                )
            }
            Some((_, packet)) => {
                let end = packet.first_seq.saturating_add(packet.reports.into());
                if packet.reports == 0 || end <= position.next {
                    continue;
                }
                format!("it calls report {} saved", end - 1)
            }
        };
        let evidence = format!(
            "an ack at {} counts {} reports, but {problem}",
            context.clock(answer.at),
            position.next
        );
        findings.fail(Check::TrueAcks, history, evidence);
    }

    // The vehicle's library is part of the product too: it must keep a report until it has the ack.
    let mut urgent = 0;
    for item in history.seen {
        if let Seen::WelcomedAt(position) = item.what
            && !history.could_be_at(position, item.at)
        {
            let evidence = format!(
                "a welcome at {} counts {} reports, but they are not those that were sent",
                context.clock(item.at),
                position.next
            );
            return findings.fail(Check::TrueAcks, history, evidence);
        }
        urgent += u64::from(matches!(item.what, Seen::UrgentAcked { .. }));
        if let Seen::Acked { reports } | Seen::UrgentAcked { after: reports } = item.what
            && let reports = reports.saturating_add(urgent)
            && history.first_seq().saturating_add(reports) > history.acknowledged.by(item.at)
        {
            let evidence = format!(
                "at {} the vehicle let go of {reports} reports with no ack",
                context.clock(item.at)
            );
            return findings.fail(Check::TrueAcks, history, evidence);
        }
    }
}
