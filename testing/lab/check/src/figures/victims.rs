//! The waits of just those vehicles that depended on a fault's servers as it began, and the count of elections.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use workload::ServerName;

use super::distribution::Distribution;
use crate::{
    context::RunContext,
    history::History,
    record::{Lead, Note, Seen, Time},
};

/// Long enough for a server that has come back to be handed its leaderships again.
pub(super) const AFTERMATH_S: f64 = 10.0;
/// Reports that fell due this long before a fault are still under way when it strikes.
const UNDER_WAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lost {
    /// And perhaps its leader too.
    Receiver,
    LeaderAlone,
}

/// One vehicle's part in one run of the timeline.
pub(super) struct Harm {
    run: usize,
    lost: Lost,
    felt: Range<Time>,
}

/// By run, by what was lost, and by the second from just before the run's start in which the report was due.
#[derive(Default)]
pub(super) struct Victims(BTreeMap<(usize, Lost, u64), Distribution<2>>);

pub(super) fn harms(context: &RunContext, history: &History) -> Vec<Harm> {
    let aims = Vec::from_iter(history.seen.iter().filter_map(|item| match item.what {
        Seen::Aimed(site, number) => Some((item.at, ServerName { site, number })),
        _ => None,
    }));
    let runs = context.timeline.runs.iter().zip(&context.spans).enumerate();
    runs.filter(|(run, _)| context.timeline.event_of(*run).action.has_victims())
        .filter_map(|(run, (struck, span))| {
            let is_struck = |server: ServerName| struck.servers.contains(&server);
            let from = Time(span.start.0 - UNDER_WAY.as_micros() as u64);
            let later = &history.seen[history.seen.partition_point(|it| it.at < from)..];
            let sent =
                (later.iter()).find(|it| matches!(it.what, Seen::Sent(_) | Seen::Hello { .. }))?;
            let receiver = aims.iter().rfind(|(at, _)| *at <= sent.at);
            let leader = || {
                let (_, leads) = context.leaders.iter().rfind(|(at, _)| *at <= span.start)?;
                let is_ours =
                    |it: &&Lead| it.sessions.is_some_and(|it| it.contains(history.session));
                leads.iter().find(is_ours)?.leader
            };
            let lost = if receiver.is_some_and(|(_, server)| is_struck(*server)) {
                Lost::Receiver
            } else {
                leader()
                    .filter(|it| is_struck(*it))
                    .map(|_| Lost::LeaderAlone)?
            };
            let felt = from..span.end + Duration::from_secs_f64(AFTERMATH_S);
            Some(Harm { run, lost, felt })
        })
        .collect()
}

impl Victims {
    pub(super) fn add(&mut self, harms: &[Harm], due: Time, wait: Duration) {
        for harm in harms.iter().filter(|harm| harm.felt.contains(&due)) {
            let key = (harm.run, harm.lost, due.since(harm.felt.start).as_secs());
            self.0.entry(key).or_default().add_time(wait);
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (key, waits) in &other.0 {
            self.0.entry(*key).or_default().merge(waits);
        }
    }

    /// Among the seconds that begin before `until`.
    pub(super) fn worst_second_p99_ms(
        &self,
        run: usize,
        lost: Lost,
        until: Duration,
    ) -> Option<f64> {
        let seconds = (run, lost, 0)..(run, lost, until.as_secs_f64().ceil() as u64);
        let p99s = self.0.range(seconds).filter_map(|(_, it)| it.summary().p99);
        p99s.reduce(f64::max)
    }
}

/// How far the logs' terms rose from the first note of them to the last. A planned handover raises one too.
pub(super) fn elections(notes: &[Note]) -> Option<u64> {
    let mut terms = BTreeMap::<&str, Range<u64>>::new();
    for note in notes {
        let Note::Leaders { leads, .. } = note else {
            continue;
        };
        for Lead { log, term, .. } in leads {
            let seen = terms.entry(log).or_insert(*term..*term);
            *seen = seen.start.min(*term)..seen.end.max(*term);
        }
    }
    let rises = terms.values().map(|seen| seen.end - seen.start);
    rises.reduce(u64::saturating_add)
}
