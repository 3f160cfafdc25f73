//! How servers talk to each other.

mod detours;
mod disks;
mod frame;
mod gossip;
mod inventory;
mod leaders;
mod message;

pub(crate) use detours::{Detoured, Detours};
pub(crate) use disks::{DiskLevels, LowDiskPolicy};
pub(crate) use frame::{Frame, Header, PeerOutbox};
pub(crate) use gossip::Gossip;
pub(crate) use inventory::{Inventory, InventoryReply, ReplicaProgress, Unprotected};
pub(crate) use leaders::{Leaders, REQUEST_TIMEOUT};
pub(crate) use message::{
    Call, Change, Message, Origin, PeerRequest, PeerResponse, Reply, RequestBody, Requester,
    ResponseBody,
};
