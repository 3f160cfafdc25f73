//! Refuses a query at the server that was called, if its shard would refuse it or its page would crowd a link.

use std::{collections::BTreeMap, time::Duration};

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

impl QueryGate {
    /// If so, [`close`](Self::close) must follow.
    pub fn opens(&mut self, log: LogId, kind: QueryKind, now: Duration) -> bool {
        let lane = self.lanes.entry((log, kind)).or_default();
        let opens = lane.open * lane.page_bytes < WINDOW_BYTES && lane.throttle.admits(now);
        lane.open += usize::from(opens);
        opens
    }

    pub fn close(&mut self, log: LogId, kind: QueryKind, answer: &Result<Answer, Refusal>) {
        let lane = self.lanes.entry((log, kind)).or_default();
        lane.open -= 1;
        let bytes = match answer {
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

    /// The gate is not told which reads wait for the archive, and so put nothing on a link.
    #[test]
    #[should_panic(expected = "another read is refused")]
    fn known_issue_107_reads_that_hang_in_the_archive_keep_no_others_out() {
        let (mut gate, log, kind) = (QueryGate::default(), LogId::Control, QueryKind::Older);
        gate.lanes.entry((log, kind)).or_default().page_bytes = 16 << 10;
        (0..200).for_each(|_| _ = gate.opens(log, kind, Duration::ZERO));
        let later = Duration::from_secs(1);
        assert!(gate.opens(log, kind, later), "another read is refused");
    }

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
            }));
            for _ in 0..100 {
                assert!(gate.opens(log, kind, Duration::ZERO));
                gate.close(log, kind, &page);
            }
            (0..1000)
                .filter(|_| gate.opens(log, kind, Duration::ZERO))
                .count()
        };
        let pages = [(1, 1 << 10), (256, 1 << 10), (4096, 1)];
        assert_eq!(pages.map(open_at_once), [1000, 8, 8]);
    }
}
