//! What history is shown with each input, and what it asks to have done.

use std::time::Duration;

use directory::{Directory, DiskSpace, Layout, Manifest, ManifestChange, ServerId};
use keys::GroupTime;
use replication::Replica;

use crate::{
    Job, StoreCheck, Transfer,
    messages::{Inventory, InventoryReply, Requester},
    shard::state::{Command, State},
};

/// All that history reads of its shard and its server. It has no sessions and no reports, so a shard that
/// takes no more of either can still keep its history.
pub(crate) struct View<'a> {
    pub me: ServerId,
    pub now: Duration,
    /// `None` while this server does not know the group's time.
    pub time: Option<GroupTime>,
    pub directory: &'a Directory,
    pub replica: &'a Replica,
    pub state: &'a State,
    /// How many flushes have left the log and the memtable. Later ones are still in both.
    pub flushes_released: u64,
    /// When the memtable was begun, if it holds any reports.
    pub memtable_opened: Option<GroupTime>,
    pub disk_space: Option<DiskSpace>,
    /// Whether this server's disk is [verified](crate::Scrub).
    pub is_disk_verified: bool,
    /// Whether this replica leads, and is sure to draft the [commands](Output::commands) that it is given.
    pub may_propose: bool,
    /// The replicas that are too full to be sent entries. Only a leader's tick is told of any.
    pub left_behind: &'a [ServerId],
}

impl View<'_> {
    pub fn manifest(&self) -> &Manifest {
        &self.state.manifest
    }

    /// How many changes of membership the log has had. An unsafe recovery may have lost some, and outranks them all.
    pub fn generation(&self) -> u32 {
        u32::from(self.state.ledger.unsafe_recoveries()) << 24 | self.replica.position().generation
    }

    pub fn layout(&self) -> &Layout {
        &self.directory.layout
    }
}

#[derive(Default)]
pub(crate) struct Output {
    /// For this server's disk, in order.
    pub jobs: Vec<Job>,
    /// For the log's next entry. There are none unless [`View::may_propose`].
    pub commands: Vec<Command>,
    pub messages: Vec<Message>,
}

impl Output {
    pub(super) fn propose(&mut self, changes: impl IntoIterator<Item = ManifestChange>) {
        self.commands
            .extend(changes.into_iter().map(Command::Manifest));
    }
}

/// For another server, or for this one. Any of these may be lost, and is sent again.
pub(crate) enum Message {
    /// For the shard's leader.
    Inventory(Inventory),
    InventoryReply(Requester, InventoryReply),
    /// Asks a server to upload a part, or to read one back.
    Transfer(ServerId, Transfer),
    CheckStore(ServerId, StoreCheck),
}
