//! Refuses a query at the server that was called, if its shard would refuse it or its page would crowd a link.

use std::{collections::BTreeMap, mem, time::Duration};

use directory::LogId;
use types::{Answer, QueryKind, Refusal, Throttle};

use super::{BYTES_A_REPORT, BYTES_A_VEHICLE};

/// Of the pages that one shard owes this server, for one kind of query. They share a link with the log, and this
/// is about the most that they put ahead of an entry: 17 ms at 1 Gbit/s. At 45 ms a round trip it allows 46 MB/s.
const WINDOW_BYTES: usize = 2 << 20;
/// A page of the feed that is much larger has crossed no link, and so must not keep other readers out.
const MAX_FEED_PAGE_BYTES: usize = 256 << 10;
/// A run of refusals is over after this long without one.
const REFUSALS_LINGER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct QueryGate {
    lanes: BTreeMap<(LogId, QueryKind), Lane>,
    /// The first and the last of the latest run of refusals.
    refusing: Option<(Duration, Duration)>,
}

#[derive(Default)]
struct Lane {
    throttle: Throttle,
    open: usize,
    /// A moving average, since a page's size is not known until it comes.
    page_bytes: usize,
}

/// A query that has been let through.
#[derive(Clone, Copy)]
pub(crate) struct Pass {
    pub log: LogId,
    kind: QueryKind,
    is_in_window: bool,
    /// If so, its refusal does not count against the shard.
    pub was_refused_by_archive: bool,
}

impl QueryGate {
    /// If it does, [`close`](Self::close) must follow.
    pub fn open(&mut self, log: LogId, kind: QueryKind, now: Duration) -> Option<Pass> {
        let lane = self.lanes.entry((log, kind)).or_default();
        let opens = lane.open * lane.page_bytes < WINDOW_BYTES && lane.throttle.admits(now);
        lane.open += usize::from(opens);
        opens.then_some(Pass {
            log,
            kind,
            is_in_window: true,
            was_refused_by_archive: false,
        })
    }

    /// For a query that its shard says is delayed. That word comes behind the pages on the link, so a link that is
    /// crowded still keeps the window shut.
    pub fn leave_window(&mut self, pass: &mut Pass) {
        let lane = self.lanes.entry((pass.log, pass.kind)).or_default();
        lane.open -= usize::from(mem::take(&mut pass.is_in_window));
    }

    pub fn close(&mut self, mut pass: Pass, answer: &Result<Answer, Refusal>) {
        self.leave_window(&mut pass);
        let lane = self.lanes.entry((pass.log, pass.kind)).or_default();
        let bytes = match answer {
            Err(_) if pass.was_refused_by_archive => return,
            Err(Refusal::Overloaded { .. }) => return lane.throttle.on_refused(),
            Err(Refusal::Unavailable(_)) => return,
            Ok(Answer::Reports(page)) => page
                .reports
                .iter()
                .map(|it| BYTES_A_REPORT + it.payload.len())
                .sum(),
            Ok(Answer::Feed(page)) => page.reports.0.len().min(MAX_FEED_PAGE_BYTES),
            Ok(Answer::Vehicles(page)) => page
                .vehicles
                .iter()
                .map(|it| BYTES_A_VEHICLE + it.payload_bytes())
                .sum(),
            _ => 0,
        };
        lane.throttle.on_accepted();
        lane.page_bytes = (7 * lane.page_bytes + bytes) / 8;
    }

    /// For each query that a caller is told to retry, whoever refused it.
    pub fn on_refused(&mut self, now: Duration) {
        self.refusing = Some((self.run(now).map_or(now, |(first, _)| first), now));
    }

    pub fn has_refused_for(&self, now: Duration) -> Duration {
        self.run(now)
            .map_or(Duration::ZERO, |(first, last)| last - first)
    }

    fn run(&self, now: Duration) -> Option<(Duration, Duration)> {
        self.refusing
            .filter(|(_, last)| now < *last + REFUSALS_LINGER)
    }
}

#[cfg(test)]
mod tests {
    use types::{Page, Report};

    use super::*;

    #[test]
    fn the_larger_the_pages_the_fewer_are_asked_for_at_once() {
        let open_at_once = |(reports, bytes)| {
            let (mut gate, log, kind) = (QueryGate::default(), LogId::Control, QueryKind::Older);
            let report = Report {
                seq: 0,
                position: Default::default(),
                received: Default::default(),
                payload: vec![0; bytes].into(),
            };
            let page = Ok(Answer::Reports(Page {
                reports: vec![report; reports],
                end: 1,
                kept_from: None,
                erased: false,
                perhaps_incomplete: false,
            }));
            for _ in 0..100 {
                let pass = gate.open(log, kind, Duration::ZERO).unwrap();
                gate.close(pass, &page);
            }
            (0..1000)
                .filter_map(|_| gate.open(log, kind, Duration::ZERO))
                .count()
        };
        let pages = [(1, 1 << 10), (256, 1 << 10), (4096, 1)];
        assert_eq!(pages.map(open_at_once), [1000, 8, 8]);
    }
}
