//! Which servers hold which files of a shard's history.
//!
//! A shard's log decides on *flushes*, numbered from 0. A *segment* holds the reports of a run of
//! flushes: one at first, and many after compaction. It is stored as files called *pieces*. The shard's
//! [`Manifest`] lists its segments, and says where their pieces belong.

mod cuts;
mod erasures;
mod lacks;
mod manifest;
mod objects;
mod pieces;
mod purge_pace;

pub use cuts::Cut;
pub use erasures::{Asked, Erasure, ErasureScope, Erasures, Stretch};
pub use lacks::{Lack, LostReports};
pub use manifest::{Durable, FLUSHES_IN_A_SEGMENT, Manifest, ManifestChange, Segment, Segments};
pub use objects::{Object, ObjectFault};
pub use pieces::{
    Description, Holders, PARITY, PARITY_FILE, PARTS, Piece, PieceId, Pieces, Redundancy,
    RedundancySetting, SegmentId,
};
pub use purge_pace::PurgePace;
