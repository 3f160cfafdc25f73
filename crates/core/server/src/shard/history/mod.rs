//! Keeps a shard's history safe, from the log's last entry of a flush until it expires.
//!
//! ```text
//! every replica:  flush ──▶ its pieces on disk ──▶ inventory ─────────────┐
//! the leader:     repair plan of all inventories ◀─────────────────────────────┘
//!                    ├──▶ tasks, for the replicas that lack a piece
//!                    └──▶ a durable mark in the manifest, once none is lacking
//! every replica:  applies the durable mark ──▶ drops its log, and any copy that it need not keep
//! ```
//!
//! A replica needs none of this in order to vote. It catches up from a checkpoint and the log, and its
//! history follows as tasks.

mod archiver;
mod bad_objects;
mod compaction;
mod coordinator;
mod flushes;
mod inventory;
mod plan;
mod upkeep;
mod upload;

pub(crate) use archiver::Archiver;
pub(crate) use coordinator::{Coordinator, InventoryReply};
pub(crate) use flushes::Flushes;
pub(crate) use inventory::{Inventory, LocalPieces};
pub use upkeep::{manifest_at, released_by};
