//! The HTTPS API: who may call it, what it speaks, and a client.
//!
//! Any server answers for the whole group. Callers show a certificate from the group's root: a
//! reader may `GET`, an admin may do everything, and nobody else anything.
//!
//! | Call | Takes | Gives |
//! |---|---|---|
//! | `GET /v1/sessions/{session}/reports` | [`ReportsQuery`] | [`Page`] |
//! | `GET /v1/sessions/{session}` | | [`Summary`], or `null` if it has never connected |
//! | `GET /v1/vehicles/{name}` | | [`Vehicle`], or `null` if it has never connected |
//! | `GET /v1/status` | | [`GroupStatus`] |
//! | `GET /v1/directory` | | [`PublicDirectory`] |
//! | `GET /v1/counters` | | this server's [`Counters`] |
//! | `GET /v1/health` | | this server's [`Health`] |
//! | `POST /v1/rekey` | [`Rekey`] | [`Progress`] |
//! | `POST /v1/rekey/fresh` | [`context::HandshakeSeed`] | [`Progress`] |
//! | `POST /v1/sessions/{session}/revoke` | | [`Progress`] |
//! | `POST /v1/cut` | | [`Progress`] |
//! | `PUT /v1/servers/{id}` | [`NewServer`] | [`Progress`] |
//! | `POST /v1/servers/{id}/drain` | | [`Progress`] |
//! | `DELETE /v1/servers/{id}` | | [`Progress`] |
//!
//! A call that fails gives a [`Problem`]. Status 503 means that it is worth trying again.

mod any_server;
mod bodies;
mod client;
mod counters;
pub mod credentials;
mod identity;

pub use bodies::{NewServer, Page, Problem, Progress, PublicDirectory, Rekey, Report, ReportsQuery, Vehicle};
pub use client::{Client, Error};
pub use counters::{Counters, PeerCounters, ProcessCounters, SocketCounters};
pub use credentials::{Credentials, CredentialsError, Revoked};
pub use identity::Identity;
pub use server::{Dropped, GroupStatus, Health, LogStatus, Refusal, ServerStatus, Start, Summary};
