//! What passes between a [`Server`](crate::Server) and whatever runs it: the daemon, or the simulation.

mod archive;
mod counters;
mod disk;
mod evidence;
mod feed;
mod latencies;
mod outbox;
mod reads;
mod request;
mod status;

pub use archive::{ArchiveProgress, Sample, Sweep, SweptAsOf, Transfer, TransferStep, Transferred};
pub use counters::{Counters, Dropped};
pub use disk::{
    Checkpoint, Done, Found, Job, Kept, LogBatch, LogChange, Lookup, Proofs, Saved, SavedDirectory,
    SavedReplica, Scan, Task, TaskKind,
};
pub use evidence::{Census, Check, HeardFrom, ProbeRefusal, Scrub, ShardEvidence, Spread};
pub(crate) use feed::PartlyRead;
pub use feed::{BadCursor, Batch, BatchedReport, Cursor, FeedPage, ReportKey};
pub use latencies::{Histogram, Latencies};
pub use outbox::{Outbox, Replies, ReturnPath};
pub use reads::{CallId, HistoryRead, ReadMessage, ReadReply, ReadRequest};
pub use replication::Incarnation;
pub use request::{Answer, Page, Refusal, Refused, Report, Request, RequestId, Start, Summary};
pub use status::{Gap, GroupStatus, Health, HistoryStatus, LogStatus, ServerStatus, Slowness};
