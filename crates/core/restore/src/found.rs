//! A report that has been found in a source.

use keys::{GroupTime, WallTime};
use wire::SessionId;

/// What identifies a report in any history, and its date.
#[derive(Clone, Copy)]
pub struct Found {
    pub session: SessionId,
    pub seq: u64,
    pub position: GroupTime,
    pub received: WallTime,
}
