//! What servers and their callers both speak of: requests, answers, status and counters.
//!
//! This crate lies below Raft and storage, so that a client of the API links neither.

#![warn(missing_docs)]

mod alarms;
mod between_sites;
mod counters;
mod credit;
mod ending;
mod evidence;
mod feed;
mod gateway;
mod key_record;
mod latencies;
pub mod mail;
mod name;
mod namesake;
mod priority;
mod query;
mod raft;
mod refusal;
mod request;
mod retry_budget;
mod roll_call;
mod shard_request;
mod status;
mod storage;
mod summary;
mod throttle;
mod token_bucket;
mod vehicles;
mod workshop;

pub use alarms::{Alarm, AlarmStatus};
pub use between_sites::{BetweenSites, Purpose};
pub use counters::{Counters, Dropped};
pub use credit::{BULK_LAG, CATCHING_UP_LAG, Credit};
pub use ending::{Ending, Erased};
pub use evidence::{Census, Check, HeardFrom, ProbeRefusal, Scrub, ShardEvidence, Spread};
pub use feed::{
    BadCursor, Batch, BatchedReport, Cursor, FeedPage, Flagged, LoggedReport, PartlyRead, ReportKey,
};
pub use gateway::{GatewayBatch, GatewayPart, PartOutcome, Writer};
pub use key_record::KeyRecord;
pub use latencies::{Histogram, Latencies};
pub use name::{BadName, Name, Names};
pub use namesake::Namesake;
pub use priority::Priority;
pub use query::{Query, QueryKind, Start};
pub use raft::{FollowerStatus, Incarnation, InitialVoters, RaftStatus};
pub use refusal::{BackupDelay, Refusal};
pub use request::{Answer, Page, Report, Request, RequestId, Span};
pub use retry_budget::RetryBudget;
pub use roll_call::RollCall;
pub use shard_request::{ShardAnswer, ShardRequest};
pub use status::{
    ArchiveProgress, CpuStatus, ErasureStatus, Gap, GroupStatus, Health, HistoryStatus, LogStatus,
    OutstandingErasure, Pressure, Resource, Rollback, ServerStatus, ShardStage, Slowness,
    TurnedAway,
};
pub use storage::{
    ArchiveProbe, ArchiveStatus, CopyProgress, Departure, DiskStatus, ProbeStep, Probed,
    ReplicaStatus, StorageStatus, Traffic,
};
pub use summary::{IdlePacket, Refused, Summary};
pub use throttle::Throttle;
pub use token_bucket::TokenBucket;
pub use vehicles::{LatestReport, ListedVehicle, Missing, VehicleCursor, VehiclePage};
pub use wire::Making;
pub use workshop::{ListedReplacement, Replacement, TrackerKey, WorkshopRefusal, WorkshopRequest};
