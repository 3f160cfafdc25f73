//! Whether a span of dates that has no reports would have some, if it went by when they were made.
//!
//! A vehicle that was out of coverage sends its backlog oldest first. So such reports are the first to come after the
//! span, but for any urgent ones that overtook them.

use std::ops::Range;

use api::{Page, Start, WallTime};
use server::Query;
use wire::SessionId;

use super::{caller::Caller, queries::ask};

/// Far more than the urgent reports that can overtake a backlog, and few enough for one small read.
const REPORTS_LOOKED_AT: u32 = 256;

/// `first_beyond` is the number of the first report that was received after `dates`. It is true too if the reports from
/// there cannot be read.
pub async fn may_exist(
    caller: &Caller,
    session: SessionId,
    first_beyond: u64,
    dates: Range<WallTime>,
) -> bool {
    if dates.end == WallTime(u64::MAX) {
        return false;
    }
    let query = Query::Reports {
        session,
        start: Start::From(first_beyond),
        limit: REPORTS_LOOKED_AT,
    };
    let Ok(page) = ask::<server::Page>(caller, query, 0).await.map(Page::from) else {
        return true;
    };
    // Any report of the page may be urgent or have no date, so the last does not show how far the backlog has got.
    let more_follow = (page.reports.last()).is_some_and(|last| last.seq + 1 < page.end);
    let mut made = page.reports.iter().filter_map(|it| it.made);
    made.any(|it| dates.contains(&it) || more_follow && it < dates.end)
}
