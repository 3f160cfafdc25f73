//! The client library: gets each report that a vehicle holds saved and acknowledged.
//!
//! [`Client`] is a blocking UDP client. It is a thin loop around [`Vehicle`], which holds all the
//! logic and touches no socket or clock, so that it also fits an async runtime or a simulation.
//! Either keeps reports in an [`Outbox`] until an ack proves that the group has those very bytes.

mod client;
mod event;
mod flight;
mod handshake;
mod keys;
mod outbox;
mod timing;
mod vehicle;

pub use client::{Client, ClientError};
pub use event::{Acked, Event, Ignored, Renumbered, Sent, Transmit};
pub use outbox::{MemoryOutbox, Outbox, PushError};
pub use vehicle::Vehicle;
pub use wire::{Credentials, MAX_REPORT_BYTES, Outcome, Position};
