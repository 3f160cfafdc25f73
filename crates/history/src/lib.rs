//! A shard's saved reports, as immutable Parquet segments.
//!
//! The shard's log decides on *cuts*, numbered from 0. Each cut becomes one segment, and aligned runs
//! of segments are later merged. A segment is named by the cuts it holds, so the same name means the
//! same reports on every replica, and any replica can mend any other without coordination.
//!
//! ```text
//! 0000000000-0000000127.parquet   0000000128-0000000143.parquet   0000000144-0000000144.parquet
//! ```
//!
//! [`History`] is one such folder. `SELECT * FROM 'folder/*.parquet'` reads it in DuckDB.

mod cuts;
mod error;
mod export;
mod folder;
mod incoming;
mod merge;
mod new_file;
mod segment;

pub use cuts::CutRange;
pub use error::{Error, WriteError};
pub use export::Export;
pub use folder::{History, NewCut, scan};
pub use incoming::Incoming;
pub use new_file::{NewFile, create_folder, sync_folder};
pub use segment::{Description, Segment};
use wire::SessionId;

/// What segments are sorted by: a session, and a sequence number.
pub type Key = (SessionId, u64);
pub const FIRST_KEY: Key = (SessionId(0), 0);

/// One saved report, whose payload `P` is borrowed or owned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Report<P> {
    pub session: SessionId,
    pub seq: u64,
    /// Its place in its shard's log: a time in milliseconds that never falls.
    pub position_ms: u64,
    /// Its date, in milliseconds since 1970. This steps back when wrong clocks are put right.
    pub received_ms: u64,
    pub payload: P,
}

/// Leaves out the payload, which says where a vehicle was.
impl<P> std::fmt::Debug for Report<P> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "report {} of session {}", self.seq, self.session)
    }
}

/// Long work calls this with the bytes it has handled since the last call. It may sleep, to leave the
/// disk to the log, or return [`Error::Stopped`] to abandon the work.
pub type Pace<'a> = &'a mut dyn FnMut(u64) -> Result<(), Error>;
