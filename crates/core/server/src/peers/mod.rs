//! How servers talk to each other.

mod detours;
mod disks;
mod frame;
mod gossip;
mod leaders;
mod message;

pub(crate) use detours::{Detoured, Detours};
pub(crate) use disks::{DiskLevels, LowDiskPolicy};
pub(crate) use frame::{Frame, Header, Post};
pub(crate) use gossip::Gossip;
pub(crate) use leaders::{ASK_TIMEOUT, Leaders};
pub(crate) use message::{Ask, Asked, Asker, Call, Change, Message, Origin, Reply, Tell, Told};
