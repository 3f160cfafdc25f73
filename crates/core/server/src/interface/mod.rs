//! What passes between a [`Server`](crate::Server) and whatever runs it: the daemon, or the simulation.

mod archive;
mod disk;
mod outbox;
mod reads;

pub use archive::{Sample, Sweep, SweptAsOf, Transfer, TransferStep, Transferred};
pub use disk::{
    Checkpoint, Done, Found, Job, Kept, LogBatch, LogChange, Lookup, Proofs, Saved, SavedDirectory,
    SavedReplica, Scan, Task, TaskKind,
};
pub use outbox::{Outbox, Replies, ReturnPath};
pub use reads::{CallId, HistoryRead, ReadMessage, ReadReply, ReadRequest};
// What callers of the API see too, and so is defined below this crate.
pub use types::*;
