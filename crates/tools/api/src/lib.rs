//! The HTTPS API: who may call it, what it speaks, and a client.
//!
//! Any server answers for the whole group. Callers show a certificate from the group's root, and
//! the role in its [`Identity`] says what they may do.
//!
//! [`OPENAPI`] describes every call.
//! A call that fails gives a [`Problem`]. Status 503 means that it is worth trying again.

#![warn(missing_docs)]

mod any_server;
mod bodies;
mod client;
pub mod commands;
mod connections;
mod counters;
pub mod credentials;
pub mod endings;
mod error;
mod fallbacks;
pub mod feed;
pub mod gateway;
mod issuance;
mod limiter;
mod names;
mod outcome;
mod pools;
pub mod relay;
mod runtime;
mod scope;
pub mod share;
pub mod sizes;
mod trust;
pub mod vehicles;
mod version_fields;
pub mod workshop;

pub use bodies::{
    BlockQuery, Compact, Erase, FreshRekey, ListedEndings, NewRoot, NewServer, Page, Problem,
    Progress, PublicDirectory, Recover, RegisterQuery, Registration, Rekey, ReplaceKeyQuery,
    Replicas, Report, ReportsQuery, Retain, RevokeQuery, UnsafeRecovery, Vehicle, WipedLog,
};
pub use client::{Client, NO_WAIT_HEADER, TIMEOUT_HEADER, VERSION_HEADER};
pub use counters::{Counters, HostCounters, PeerCounters, ProcessCounters, SocketCounters};
pub use credentials::{Credentials, CredentialsError};
pub use directory::Identity;
pub use error::Error;
pub use issuance::{Issuance, Overreach};
pub use keys::{GroupTime, WallTime};
pub use pools::OPERATORS_PROTOCOL;
pub use scope::Scope;
pub use trust::{Ended, Holder, Revoked, group_name, serial_number};
pub use types::{
    Alarm, AlarmStatus, ArchiveProbe, ArchiveProgress, BackupDelay, BadName, BatchedReport,
    BetweenSites, Check, CpuStatus, Cursor, Departure, Dropped, Ending, Erased, ErasureStatus,
    FeedPage, Gap, GroupStatus, Health, Histogram, HistoryStatus, InitialVoters, KeyRecord,
    LogStatus, Missing, Name, Names, Pressure, ProbeStep, Probed, Purpose, Refusal, Resource,
    RollCall, Rollback, Scrub, ServerStatus, ShardStage, Slowness, Start, Summary, TurnedAway,
    WorkshopRefusal,
};

/// The API's description, which every server gives at `/v1/openapi.yaml`.
pub const OPENAPI: &str = include_str!("../openapi.yaml");

/// See [`Client::health_if_routed`]. Earlier releases ignore it.
pub const IF_ROUTED_HEADER: &str = "wrenfield-if-routed";
