//! Takes a query past the losses for which it is refused.
//!
//! A refusal gives dates, and nobody knows the dates of single lost reports. So the query goes on by sequence numbers.

use std::ops::Range;

use api::{Client, Gap, Page, Refusal, Report, ReportsQuery, Start, WallTime};
use wire::SessionId;

use crate::{group::Group, overview::reports_in};

pub struct Skipper {
    session: SessionId,
    since: Option<WallTime>,
    until: Option<WallTime>,
    /// The dates are of when reports were made.
    made: bool,
    /// The last loss that was named. From the first on, the servers are not told of the dates.
    skipped: Option<Gap>,
}

impl Skipper {
    pub fn new(
        session: SessionId,
        since: Option<WallTime>,
        until: Option<WallTime>,
        made: bool,
    ) -> Self {
        Self {
            session,
            since,
            until,
            made,
            skipped: None,
        }
    }

    pub fn pages(
        &self,
        server: &Client,
        start: Start,
    ) -> impl Iterator<Item = Result<Page, api::Error>> {
        // A report may be received any time after it was made. A read with no date would not be told of a lost span.
        let until = self.made.then_some(WallTime(u64::MAX)).or(self.until);
        let [since, until] = [self.since, until].map(|it| it.filter(|_| self.asks_by_date()));
        server.pages_between(self.session, start, since, until)
    }

    /// Whether a report of those pages belongs in the answer.
    pub fn wants(&self, report: &Report) -> bool {
        let dates = self.since.unwrap_or_default()..self.until.unwrap_or(WallTime(u64::MAX));
        match self.made {
            true => dates.contains(&report.made_or_received()),
            false => self.asks_by_date() || dates.contains(&report.received),
        }
    }

    /// Where the query goes on, if anywhere, after the page at `start` has failed. Only a loss is passed over.
    pub fn skip(
        &mut self,
        error: anyhow::Error,
        group: &mut Group,
        start: Start,
    ) -> anyhow::Result<Option<Start>> {
        let Some(&api::Error::Refused(Refusal::Lost { gap, .. })) = error.downcast_ref() else {
            return Err(error);
        };
        let was_by_date = self.asks_by_date();
        if self.skipped.replace(gap) != Some(gap) {
            eprintln!("skipping {}, which were abandoned", reports_in(&gap));
        }
        let summary = group.summary_if_known(self.session)?;
        let count = summary.map_or(0, |it| it.reports);
        let next = match start {
            Start::From(from) if was_by_date => from,
            Start::From(from) => self.first_beyond(gap, from + 1..count, group)?,
            Start::Last(last) => count.saturating_sub(last),
        };
        Ok((next < count).then_some(Start::From(next)))
    }

    fn asks_by_date(&self) -> bool {
        self.skipped.is_none() && self.since.or(self.until).is_some()
    }

    /// The reports of one gap are consecutive, so a binary search finds the first of `seqs` that is not among them.
    fn first_beyond(
        &self,
        gap: Gap,
        mut seqs: Range<u64>,
        group: &mut Group,
    ) -> anyhow::Result<u64> {
        while !seqs.is_empty() {
            let middle = seqs.start.midpoint(seqs.end);
            let query = ReportsQuery {
                limit: Some(1),
                ..Start::From(middle).into()
            };
            let is_in_it = group.ask(|server| match server.page(self.session, query) {
                Err(api::Error::Refused(Refusal::Lost { gap: its, .. })) => Ok(its == gap),
                answer => answer.map(|_| false),
            })?;
            match is_in_it {
                true => seqs.start = middle + 1,
                false => seqs.end = middle,
            }
        }
        Ok(seqs.start)
    }
}
