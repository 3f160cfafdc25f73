//! One part of a segment: a Parquet file sorted by (session, seq), with a checksummed index of our own.
//!
//! Parquet's own page index grows with the file and must be parsed whole, and the `parquet` crate
//! writes no checksums. But Parquet readers go only where the footer points, so the gaps between row
//! groups are ours to use:
//!
//! ```text
//! PAR1 header | row group | its index | row group | its index | ... | session index | root index | Parquet footer
//! ```
//!
//! The header names the root index and the footer, the root names each row group's index, and that
//! names each page, always with a checksum. So a lookup is seven small reads whatever the file's size,
//! and every byte is under a checksum. A row group's index may also name [excerpts] of its pages.
//!
//! The session index says which reports of each session the part holds, in blocks that one list names.
//! So a search passes over a part without reading a row group.
//!
//! A purge may [splice] an archived part, which moves its row groups.

mod columns;
mod excerpts;
mod index;
mod reader;
mod span;
mod splice;
mod statistics;
mod writer;

pub(crate) use columns::Page;
pub use index::HEADER_BYTES;
pub(crate) use reader::Pages;
pub use reader::{Part, Whereabouts};
pub use span::Met;
pub use splice::{Splice, spliced_in};
pub use statistics::{MAX_EMPTY_PART_BYTES, Statistics};
pub use writer::{ROW_GROUP_ROWS, Sink, Writer};
