//! As much of [Delta's protocol](https://github.com/delta-io/delta/blob/master/PROTOCOL.md) as it takes to list files
//! that already exist. It knows nothing of shards. `journal/the-table.md` says why this is not a library's.

mod actions;
mod checkpoint;
mod log;

pub use actions::{Column, Definition, File};
pub use log::Log;
