//! What passes between a [`Server`](crate::Server) and whatever runs it: the daemon, or the simulation.

mod archive;
mod backup;
mod disk;
mod endings;
mod footprint;
mod planning;
mod reads;
mod replies;
mod tail;
mod tail_salvage;

pub(crate) use archive::swept_as_of;
pub use archive::{
    Question, Sample, StoreCheck, Sweep, SweptAsOf, Transfer, TransferStep, Transferred,
};
pub use backup::{Backup, GroupRecord, Rank};
pub use disk::{
    Done, Found, Job, Kept, LogBatch, LogChange, Lookup, Proofs, Saved, SavedDirectory,
    SavedReplica, Scan, Task, TaskKind, logged_bytes,
};
pub use endings::Endings;
pub use footprint::{Footprint, Footprinted, LogOutline, Traces};
pub use planning::{Planned, Planning};
pub use reads::{CallId, HistoryRead, ReadMessage, ReadReply, ReadRequest};
pub use replies::{Replies, ReturnPath};
pub use tail::{TailErrand, TailName, TailRound, Tailed, USUAL_TAIL_AFTER, unarchived, uncovered};
pub use tail_salvage::{TailSalvage, salvageable_from_tails};
// What callers of the API see too, and so is defined below this crate.
pub use types::*;
