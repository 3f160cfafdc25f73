//! All that a server decides, with no socket, disk or clock. The daemon and the simulation both
//! drive this same code, through [`Server`].
//!
//! ```text
//! vehicle ──▶ receiver: open ──ask──▶ shard's leader: next in sequence? ──▶ fsync on 3 of 5
//! vehicle ◀── receiver: seal ◀─tell── verdict ◀─────────────────────────────────┘
//! ```
//!
//! To follow a report, read `receiver`, then `shard::leader`, then `raft_group`.

mod batching;
mod context;
mod control;
mod encoding;
#[cfg(fuzzing)]
pub mod fuzzing;
mod health;
mod ingress;
mod interface;

mod load;
mod messages;
mod outbox;
pub mod overload;
pub mod prefetch;
mod raft_group;
mod receiver;
mod requests;
mod rpc;
mod server;
mod shard;
mod slow;
mod time;

pub use interface::*;
pub use outbox::Outbox;
pub use receiver::{Handshake, WorkedHandshake};
pub use server::{Server, Setup};
pub use shard::state::{
    Checkpoint, Flush, decompress, manifest_at, positions_at, released_by, reports_in,
};
