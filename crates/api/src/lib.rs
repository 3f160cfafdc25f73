//! The HTTPS API: who may call it, what it speaks, and a client.
//!
//! Any server answers for the whole group. Callers show a certificate from the group's root: a
//! reader may `GET`, an admin may do everything, and nobody else anything.
//!
//! [`OPENAPI`] describes every call.
//! A call that fails gives a [`Problem`]. Status 503 means that it is worth trying again.

mod any_server;
mod bodies;
mod client;
mod counters;
pub mod credentials;
pub mod feed;
mod identity;

pub use bodies::{
    Compact, Founders, NewServer, Page, Problem, Progress, PublicDirectory, Registration, Rekey, Report,
    ReportsQuery, Retain, RevokeQuery, Vehicle, WriteOff,
};
pub use client::{Client, Error};
pub use context::{GroupTime, WallTime};
pub use counters::{Counters, PeerCounters, ProcessCounters, SocketCounters};
pub use credentials::{Credentials, CredentialsError, Revoked};
pub use identity::Identity;
pub use server::{
    BatchedReport, Cursor, Dropped, FeedPage, Gap, GroupStatus, Health, HistoryStatus, LogStatus, Refusal,
    ServerStatus, Start, Summary,
};

/// The API's description, which every server gives at `/v1/openapi.yaml`.
pub const OPENAPI: &str = include_str!("../openapi.yaml");
