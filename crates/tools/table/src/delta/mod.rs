//! As much of [Delta's protocol](https://github.com/delta-io/delta/blob/master/PROTOCOL.md) as it takes to list files
//! that already exist. It knows nothing of shards. `journal/the-table.md` says why this is not a library's.

mod actions;
mod checkpoint;
mod deletion_vector;
mod log;

pub use actions::{Column, Definition, File, Tags};
pub use deletion_vector::DeletionVector;
pub use log::Log;
