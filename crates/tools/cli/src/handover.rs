//! The point at which a vehicle changed hands. An operator gives a date, and it becomes a sequence number, once.
//!
//! It goes by receipt, since the dates of making are the vehicle's own word and are in no order.

use std::ops::Range;

use anyhow::{bail, ensure};
use api::{Refusal, ReportsQuery, Start, WallTime};
use wire::SessionId;

use crate::{group::Group, overview::reports_in, times};

pub const STILL_ON_BOARD: &str =
    "The time goes by receipt, so any report that was still on its vehicle then comes after it";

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
    let first = loop {
        match first_of(group, 0, date..until)? {
            Ok(page) => break page.reports.first().map_or(page.end, |it| it.seq),
            Err(gap) if gap.from > date => until = gap.from,
            Err(gap) => match end_if_silent_since(group, session, gap.from)? {
                Some(end) => break end,
                None => bail!(
                    "that time is among {}, which were abandoned; choose one before them or after them",
                    reports_in(&gap)
                ),
            },
        }
    };
    let mut earlier = vec![WallTime(0)..date];
    while let Some(dates) = earlier.pop() {
        match first_of(group, first, dates.clone())? {
            // To guess would destroy a later report, or give away an earlier one.
            Ok(page) => ensure!(
                page.reports.is_empty(),
                "the group's clocks stepped back across {}, so no one report of session {session} is the first after \
                 it. Choose another time, from the `received_ms` that `wrenfield query --format json` gives",
                times::date(date)
            ),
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
