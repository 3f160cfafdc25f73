//! Which shard has the reports that a query wants, when a session's history lies in several.
//!
//! A split divides sessions and leaves their reports where they are. So only the open shard knows how many a session
//! has, and every query begins there. Each shard also knows how many the session had when it came from the parent, and
//! sends a query for any of those on. The server that was called goes from one shard to the next (`requests/trail.rs`).

use std::ops::Range;

use keys::WallTime;
use wire::SessionId;

use crate::{
    Gap, Query, Start,
    messages::Inherited,
    shard::state::{State, session::Session},
};

/// The reports that a page is to hold, in a session that has `end` of them.
pub(super) fn page_of(start: Start, limit: u32, end: u64) -> Range<u64> {
    let from = match start {
        Start::From(seq) => seq.min(end),
        Start::Last(count) => end.saturating_sub(count),
    };
    from..end.min(from + u64::from(limit.clamp(1, Query::PAGE_REPORTS)))
}

/// What to ask the parent for, if that is where `seqs` begin. The session came with `inherited` reports.
///
/// Once a shard has let any report go, all of its ancestors' are older still, and count as expired. Otherwise a parent
/// that was late with its own expiry would give reports that have a gap after them.
pub(super) fn in_parent(
    session: SessionId,
    seqs: &Range<u64>,
    inherited: u64,
    state: &State,
) -> Option<Inherited> {
    (seqs.start < inherited && !state.timeline.has_expired_any()).then(|| Inherited {
        session,
        from: seqs.start,
        until: seqs.end.min(inherited),
    })
}

/// For reports that a child counts and its parent has never heard of. An unsafe recovery has taken them, with the end
/// of the parent's log.
pub(super) fn lost_with_the_log(id: SessionId, session: &Session, state: &State) -> Gap {
    let last_heard = session.summary(&state.calendar).last_heard;
    Gap {
        first_session: id,
        last_session: id,
        from: last_heard.map_or(WallTime(0), |(date, _)| date),
        until: state.calendar.date_of(state.time),
    }
}
