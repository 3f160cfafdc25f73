//! The shortest run of a session's reports that has all those of a span of dates.
//!
//! Dates that have stepped back come more than once. The run goes from the first time that has a report to the last.

use std::{collections::VecDeque, ops::Range};

use api::{GroupTime, Start, WallTime};
use server::{Page, Query, Refusal, Report, Request, Span};
use wire::SessionId;

use super::{
    caller::Caller,
    failure::Failure,
    queries::{ask, try_ask},
};

pub struct DatedRun {
    pub span: Span,
    session: SessionId,
    dates: Range<WallTime>,
    /// Where the dates begin for the last time.
    last_coming: GroupTime,
    /// [`Page::kept_from`] and [`Page::erased`], if the dates also came before the run, among reports that have gone.
    gone: Option<(u64, bool)>,
    /// The first report from the start of each time that the dates came.
    firsts: Vec<u64>,
}

impl DatedRun {
    /// The caller wants no report before number `from`.
    pub async fn find(
        caller: &Caller,
        session: SessionId,
        dates: Range<WallTime>,
        from: u64,
    ) -> Result<Self, Failure> {
        let mut runs = all_runs(caller, session, &dates).await?;
        let firsts = Vec::from_iter(runs.iter().map(|it| it.first));
        // A run whose reports may have gone is not empty, since the caller must be told so.
        let is_empty = |it: Page| it.kept_from.is_none() && it.reports.is_empty();
        let (count, latest) = (runs.len(), runs[runs.len() - 1]);
        while count > 1
            && let Some(&run) = runs.back()
            && is_empty(first_of(caller, session, &dates, run).await?)
        {
            runs.pop_back();
        }
        // What follows an earlier run may be dated before the span, and so is not beyond it.
        if runs.is_empty() {
            runs.push_back(latest);
        }
        let mut gone = None;
        while runs.len() > 1
            && let page = first_of(caller, session, &dates, runs[0]).await?
            && page.reports.is_empty()
        {
            let kept_from = page.kept_from.filter(|it| *it > from);
            gone = kept_from.map(|it| (it, page.erased)).or(gone);
            runs.pop_front();
        }
        let last = runs[runs.len() - 1];
        Ok(Self {
            span: Span {
                until: last.until,
                ..runs[0]
            },
            session,
            dates,
            last_coming: last.from,
            gone,
            firsts,
        })
    }

    /// See [`api::Page::since_came_at`].
    pub async fn since_came_at(&self, caller: &Caller) -> Result<Vec<u64>, Failure> {
        let since = self.dates.start;
        if self.firsts.len() < 2 || since == WallTime(0) {
            return Ok(Vec::new());
        }
        let runs = all_runs(caller, self.session, &(since..WallTime(since.0 + 1))).await?;
        Ok(match runs[0].from < runs[0].until {
            true => runs.iter().map(|it| it.first).collect(),
            false => self.firsts.clone(),
        })
    }

    /// Only the first report beyond the run shows where that ends. If it has been given up, this gives an empty last page.
    pub async fn read(&self, caller: &Caller, query: Query, waits: usize) -> Result<Page, Failure> {
        match (try_ask(caller, query, waits).await?, query) {
            (
                Err(Refusal::Lost { .. }),
                Query::Reports {
                    start: Start::From(end),
                    ..
                },
            ) if self.ends_before(end, caller).await? => {
                let empty = ask(caller, report_from(self.session, u64::MAX), waits).await?;
                Ok(Page { end, ..empty })
            }
            (page, _) => Ok(page?),
        }
    }

    /// For a report that has been given up, and so lies in some lost part. The refusal's dates may be those of another.
    async fn ends_before(&self, lost: u64, caller: &Caller) -> Result<bool, Failure> {
        let mut after = self.span.from.max(GroupTime(1));
        if let Some(last) = lost.checked_sub(1)
            && let Ok(Page { reports, .. }) =
                try_ask(caller, report_from(self.session, last), 0).await?
            && let Some(last) = reports.first().filter(|it| it.seq == last)
        {
            after = after.max(GroupTime(last.position.0 + 1));
        }
        if after < self.last_coming || after >= self.span.until {
            return Ok(after >= self.span.until);
        }
        let rest = next_run(caller, self.session, &self.dates, after).await?;
        Ok(rest.is_whole && rest.until >= self.span.until)
    }

    /// Leaves in `page` only what belongs to the run, and ends it there.
    pub async fn trim(&mut self, page: &mut Page, caller: &Caller) -> Result<(), Failure> {
        // An end that was still to come has moved, if the clocks have stepped since.
        let is_misplaced = |it: &Report| {
            (self.last_coming..self.span.until).contains(&it.position)
                && !self.dates.contains(&it.received)
        };
        if page.reports.iter().any(is_misplaced) {
            self.span.until = next_run(caller, self.session, &self.dates, self.last_coming)
                .await?
                .until;
        }
        let beyond = page
            .reports
            .iter()
            .find(|it| it.position >= self.span.until);
        page.end = beyond.map_or(page.end, |report| report.seq);
        if self.span.precedes_loss && page.end == self.span.first {
            page.end = self.first_beyond(caller).await?;
        }
        page.reports.retain(|it| it.position >= self.span.from);
        if let Some((first, erased)) = self.gone.take().filter(|_| page.kept_from.is_none()) {
            (page.kept_from, page.erased) = (Some(first), erased);
        }
        Ok(())
    }

    /// The first number beyond an empty run, even if that report has been given up.
    async fn first_beyond(&self, caller: &Caller) -> Result<u64, Failure> {
        let mut seqs = 0..self.span.first;
        while !seqs.is_empty() {
            let middle = seqs.start.midpoint(seqs.end);
            let request = Request::Query(report_from(self.session, middle));
            let is_early = match caller.try_ask(request).await? {
                Ok(Page { reports, .. }) => (reports.first())
                    .is_none_or(|it| it.seq > middle || it.position < self.span.until),
                Err(Refusal::Lost { gap, .. }) => gap.from < self.dates.start,
                Err(refusal) => return Err(refusal.into()),
            };
            match is_early {
                true => seqs.start = middle + 1,
                false => seqs.end = middle,
            }
        }
        Ok(seqs.start)
    }
}

fn report_from(session: SessionId, seq: u64) -> Query {
    Query::Reports {
        session,
        start: Start::From(seq),
        limit: 1,
    }
}

/// If the dates never came, there is one, which is empty.
async fn all_runs(
    caller: &Caller,
    session: SessionId,
    dates: &Range<WallTime>,
) -> Result<VecDeque<Span>, Failure> {
    let mut runs = VecDeque::<Span>::new();
    loop {
        let after = runs.back().map_or(GroupTime(0), |run| run.until);
        let run = next_run(caller, session, dates, after).await?;
        let is_none = run.from >= run.until;
        if !is_none || runs.is_empty() {
            runs.push_back(run);
        }
        if is_none {
            return Ok(runs);
        }
    }
}

async fn next_run(
    caller: &Caller,
    session: SessionId,
    dates: &Range<WallTime>,
    after: GroupTime,
) -> Result<Span, Failure> {
    let query = Query::Between {
        session,
        since: dates.start,
        until: dates.end,
        after,
    };
    ask(caller, query, 0).await
}

/// A page with the first report of `run` that is kept, if there is one.
async fn first_of(
    caller: &Caller,
    session: SessionId,
    dates: &Range<WallTime>,
    run: Span,
) -> Result<Page, Failure> {
    let alone = DatedRun {
        span: run,
        session,
        dates: dates.clone(),
        last_coming: run.from,
        gone: None,
        firsts: Vec::new(),
    };
    let mut page = alone
        .read(caller, report_from(session, run.first), 0)
        .await?;
    page.reports
        .retain(|it| (run.from..run.until).contains(&it.position));
    Ok(page)
}
