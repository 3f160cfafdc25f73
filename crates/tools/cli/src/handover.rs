//! The point at which a vehicle changed hands. An operator gives a date, and it becomes a sequence number, once.
//!
//! It goes by receipt, since the dates of making are the vehicle's own word and are in no order.

use std::{ops::Range, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use api::{Client, Refusal, ReportsQuery, Start, WallTime};
use wire::SessionId;

use crate::{
    group::Group,
    overview::reports_in,
    times::{self, Past},
};

pub const STILL_ON_BOARD: &str =
    "The time goes by receipt, so any report that was still on its vehicle then comes after it";

/// For a time that has just come by this machine's clock, and has yet to by the group's.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// The date that the operator means. Reports are dated by the group's clocks, so those say what has passed, and how long ago.
pub fn date_of(group: &mut Group, time: Past) -> anyhow::Result<WallTime> {
    let now = group.ask(Client::status)?.date;
    let now = now.context("the group has yet to settle its time; run this again in a moment")?;
    let date = time.counted_from(now);
    ensure!(
        date.since(now) <= LONGEST_WAIT,
        "that time is still to come: by the group's clocks it is {}, and by this machine's {}. Either this machine's clock \
         is fast, or the group's are slow or have stepped back. Set that right, and run this once the time has passed",
        times::date(now),
        times::date(times::now())
    );
    std::thread::sleep(date.since(now));
    Ok(date)
}

/// Every report with a lower number was received before `date`, or is gone. Every other came at `date` or later.
pub fn first_report_since(
    group: &mut Group,
    session: SessionId,
    date: WallTime,
) -> anyhow::Result<u64> {
    let first_of = |group: &mut Group, from, dates: Range<WallTime>| {
        let query = ReportsQuery {
            since_ms: Some(dates.start),
            until_ms: Some(dates.end),
            limit: Some(1),
            ..Start::From(from).into()
        };
        // A read is refused if its dates take in a loss, though what is lost has no bearing on this.
        group.ask(|server| match server.page(session, query) {
            Err(api::Error::Refused(Refusal::Lost { gap, .. }))
                if gap.from < dates.end && gap.until > dates.start =>
            {
                Ok(Err(gap))
            }
            page => page.map(Ok),
        })
    };
    let mut until = WallTime(u64::MAX);
    let (first, comings) = loop {
        match first_of(group, 0, date..until)? {
            Ok(page) => {
                let first = page.reports.first().map_or(page.end, |it| it.seq);
                break (first, page.since_came_at);
            }
            Err(gap) if gap.from > date => until = gap.from,
            // A lost span begins at the last entry that was kept, which may be that report's.
            Err(gap) => {
                match end_if_silent_since(group, session, date.min(WallTime(gap.from.0 + 1)))? {
                    Some(end) => break (end, Vec::new()),
                    None => bail!(
                        "that time is among {}, which were abandoned; choose one before them or after them",
                        reports_in(&gap)
                    ),
                }
            }
        }
    };
    // To guess would destroy a later report, or give away an earlier one.
    let stepped_back = || {
        anyhow!(
            "the group's clocks stepped back across {}, so no one report of session {session} is the first after it. \
             Choose another time, from the `received_ms` that `wrenfield query --format json` gives",
            times::date(date)
        )
    };
    // The vehicle's own dates may be in order, and yet it has reports between two moments that could be the one meant.
    for coming in comings.into_iter().filter(|it| *it != first) {
        let between = ReportsQuery {
            until: Some(coming.max(first)),
            limit: Some(1),
            ..Start::From(coming.min(first)).into()
        };
        let page = group.ask(|server| server.page(session, between))?;
        ensure!(page.reports.is_empty(), stepped_back());
    }
    let mut earlier = vec![WallTime(0)..date];
    while let Some(dates) = earlier.pop() {
        match first_of(group, first, dates.clone())? {
            Ok(page) => ensure!(page.reports.is_empty(), stepped_back()),
            Err(gap) => {
                let sides = [dates.start..gap.from, gap.until..dates.end];
                earlier.extend(sides.into_iter().filter(|it| !it.is_empty()));
            }
        }
    }
    Ok(first)
}

/// The number of the vehicle's next report, if its last is seen to be from before `loss`. For such a vehicle a restore's lost
/// span goes on for 30 days, so there is no later time to choose.
fn end_if_silent_since(
    group: &mut Group,
    session: SessionId,
    loss: WallTime,
) -> anyhow::Result<Option<u64>> {
    group.ask(|server| match server.page(session, Start::Last(1).into()) {
        Err(api::Error::Refused(Refusal::Lost { .. })) => Ok(None),
        page => page.map(|it| (it.reports.iter().all(|it| it.received < loss)).then_some(it.end)),
    })
}
