//! Keeps a shard's history safe, from the log's last entry of a flush until it expires.
//!
//! ```text
//! every replica:  flush ──▶ its pieces on disk ──▶ inventory ─────────────┐
//! the leader:     survey of all inventories ◀─────────────────────────────┘
//!                    ├──▶ tasks, for the replicas that lack a piece
//!                    └──▶ a seal in the manifest, once none is lacking
//! every replica:  applies the seal ──▶ drops its log, and any copy that it need not keep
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
mod survey;
mod upkeep;
mod upload;

pub(crate) use archiver::Archiver;
pub(crate) use coordinator::{Coordinator, Orders};
pub(crate) use flushes::Flushes;
pub(crate) use inventory::{Holding, Inventory};
pub use upkeep::{manifest_at, released_by};
