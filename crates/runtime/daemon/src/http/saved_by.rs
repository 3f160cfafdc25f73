//! Where a session's reports pass a group time, for a read that began beyond there.

use api::{GroupTime, Start};
use server::{Page, Query};
use wire::SessionId;

use super::{caller::Caller, failure::Failure, queries::ask};

/// The number of the first kept report that was saved after `time`, given that `beyond` was. Positions never fall along a
/// session, so it halves the range. A report that is lost counts as earlier.
pub async fn first_beyond(
    caller: &Caller,
    session: SessionId,
    time: GroupTime,
    mut beyond: u64,
) -> Result<u64, Failure> {
    // A reader that goes on from its last page is most often just there.
    let (mut least, mut next) = (0, beyond.saturating_sub(1));
    while least < beyond {
        let query = Query::Reports {
            session,
            start: Start::From(next),
            limit: 1,
        };
        let found = match ask::<Page>(caller, query, 0).await {
            Ok(page) => page.reports.first().map(|it| (it.seq, it.position)),
            Err(failure) if failure.is_transient() => return Err(failure),
            Err(_) => None,
        };
        match found {
            Some((first_kept, at)) if at > time && first_kept > next => return Ok(first_kept),
            Some((_, at)) if at > time => beyond = next,
            _ => least = next + 1,
        }
        next = least.midpoint(beyond);
    }
    Ok(beyond)
}
