//! Drives a workload's vehicles, attackers and readers against a running group, and records what they see.
//!
//! [`Fleet::prepare`] enrols the vehicles and shakes hands, [`Fleet::run`] plays the workload from its
//! time 0 to the end of the drain, and [`Drained::audit`] reads sessions back. Each blocks, while a
//! [`Remote`] watches from another thread. Events that befall servers are the caller's to perform.
//!
//! The vehicles are the real library. Each has a source address of its own, and sends to a router on this
//! machine, so several machines need only the same files and the same time 0.

mod assignment;
mod attack;
mod decoder;
mod draws;
mod error;
mod flaps;
mod fleet;
mod front;
mod link;
mod outbox;
mod queries;
mod remote;
mod routes;
mod schedule;
mod setup;
mod wheel;
mod worker;
mod world;

pub use error::Error;
pub use fleet::{Drained, Fleet};
pub use remote::{Phase, Progress, Remote, Server};
pub use setup::{Setup, Slice};
