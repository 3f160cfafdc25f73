//! The point at which a vehicle changed hands. An operator gives a date, and it becomes a sequence number, once.
//!
//! It goes by receipt, since the dates of making are the vehicle's own word and are in no order.

use anyhow::ensure;
use api::{ReportsQuery, Start, WallTime};
use wire::SessionId;

use crate::{group::Group, times};

pub const STILL_ON_BOARD: &str =
    "The time goes by receipt, so any report that was still on its vehicle then comes after it";

/// Every report with a lower number was received before `date`, or is gone. Every other came at `date` or later.
pub fn first_report_since(
    group: &mut Group,
    session: SessionId,
    date: WallTime,
) -> anyhow::Result<u64> {
    let mut first_of = |from, since_ms, until_ms| {
        let query = ReportsQuery {
            since_ms,
            until_ms,
            limit: Some(1),
            ..Start::From(from).into()
        };
        group.ask(|server| server.page(session, query))
    };
    let later = first_of(0, Some(date), None)?;
    let Some(first) = later.reports.first() else {
        return Ok(later.end);
    };
    // To guess would destroy a later report, or give away an earlier one.
    ensure!(
        first_of(first.seq, None, Some(date))?.reports.is_empty(),
        "the group's clocks stepped back across {}, so no one report of session {session} is the first after it. Choose \
         another time, from the `received_ms` that `wrenfield query --format json` gives",
        times::date(date)
    );
    Ok(first.seq)
}
