//! What passes between a [`Server`](crate::Server) and whatever runs it: the daemon, or the simulation.

mod counters;
mod disk;
mod outbox;
mod request;
mod status;

pub use counters::{Counters, Dropped};
pub use disk::{Checkpoint, Done, Job, LogBatch, LogChange, Saved, SavedReplica};
pub use outbox::{Outbox, Replies, ReturnPath};
pub use request::{Answer, Page, Refusal, Report, Request, RequestId, Start, Summary};
pub use status::{GroupStatus, Health, LogStatus, ServerStatus};
