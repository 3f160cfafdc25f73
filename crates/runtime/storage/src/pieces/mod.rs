//! Writes this server's pieces of history. A piece is one of a segment's five files: three parts and two of parity.
//!
//! 1. `flush` writes a new segment's pieces from a memtable.
//! 2. `tasks` makes the pieces that a shard's leader asks for later, by compaction or by repair.
//! 3. `inputs` keeps what a holder of parity needs in order to compact without its peers.
//! 4. `sources` finds the bytes that those need, on this disk or on peers', and `cache` keeps what came from afar.

pub mod cache;
pub mod flush;
pub mod inputs;
mod patchwork;
pub mod sources;
pub mod tasks;
