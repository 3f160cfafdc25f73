//! What a server knows of itself and of the group.

mod disk_levels;
mod gossip;
mod scrubbed;

pub(crate) use disk_levels::{DiskLevels, LowDiskPolicy};
pub(crate) use gossip::Gossip;
pub(crate) use scrubbed::Scrubbed;
