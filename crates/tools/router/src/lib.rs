//! The spraying router that stands in for anycast.
//!
//! It answers on the fleet's addresses, and hands each datagram to whichever server its route table picks at
//! that moment. Like the internet it has no keys, reads no payloads, and remembers nothing about a
//! flow: the vehicle's address travels with the datagram, in a [`udp::proxy`] header.

mod control;
mod counters;
mod forwarder;
mod liveness;
mod prober;
mod router;
mod shared;
mod table;

pub use config::router::{Config, ConfigError, Further, Server, Site};
#[cfg(fuzzing)]
pub use control::obey_offline;
pub use control::{Client, ControlError, ServerStatus, Status};
pub use counters::Counters;
pub use liveness::Health;
pub use router::{Router, StartError, run};
pub use table::{Detour, Geography, Home, Route, Shift, Table};
