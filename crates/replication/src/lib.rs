//! One replica of one Raft group, safe against restarts on old or empty disks.

mod checkpoint;
mod disk;
mod membership;

use serde::{Deserialize, Serialize};

pub use checkpoint::Checkpointed;
pub use disk::{Discard, Entry, HardState, LogWrite, SavedLog};

/// A position in a group's log. The first entry is at 1.
pub type Index = u64;

/// Names one run of one server's process. Random, and never read back from a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);
