//! A shard's saved reports, as immutable files.
//!
//! The shard's [manifest](directory::Manifest) lists its segments. Each has three [`Part`]s, which are
//! Parquet files sorted by session, and two pieces of parity can be [derived](derive()) from those.
//! A server's [`Folder`] holds its share of them, named by their first
//! and last flush, the term of the last, and the number of the piece. One that has been purged of erased reports
//! also says of how many erasures.
//!
//! ```text
//! 0000000000-0000000031-2-0.parquet   0000000032-0000000032-2-0.parquet   0000000033-0000000033-2p1-0.parquet
//! ```

mod compaction;
mod error;
mod export;
mod folder;
mod inputs;
mod merge;
mod new_file;
mod parity;
mod piece;
mod reed_solomon;
mod remnants;
mod segment;
mod source;

pub use compaction::{Filter, Merge, Uncoded, write_parity_of};
pub use error::{Error, WriteError};
pub use export::Export;
pub use folder::{
    Folder, OnChange, file_name, files_in, id_of, pieces_in, read_remnant, source_at, source_in,
};
pub use inputs::Inputs;
pub use merge::{interleave, interleave_numbered};
use new_file::unless_gone;
pub use new_file::{NewFile, create_folder, sync_folder};
pub use parity::{derive, derive_part};
pub use piece::CheckedPiece;
pub use remnants::from_remnants;
pub use segment::{
    HEADER_BYTES, MAX_EMPTY_PART_BYTES, Met, Part, ROW_GROUP_ROWS, Sink, Splice, Statistics,
    Whereabouts, Writer, spliced_in,
};
pub use source::{ReadAhead, ReadAt, Source};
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
    pub making: wire::Making,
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
