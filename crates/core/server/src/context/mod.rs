//! What a server knows of itself and of the group.

mod catch_up;
mod disk_levels;
mod gossip;
pub(crate) mod patches;
mod redirects;
mod restore_notice;
mod scrubbed;
mod vouchers;

use std::{sync::Arc, time::Duration};

use directory::{Directory, DiskSpace, Layout, ServerId};
use replication::Replica;

pub use self::redirects::Redirects;
pub(crate) use self::{
    disk_levels::{DiskLevels, LowDiskPolicy},
    gossip::Gossip,
    scrubbed::Scrubbed,
};
use crate::{
    messages::Origin,
    overload::congestion::Congestion,
    peers::Peers,
    time::{Clock, Stamp},
};

/// A leader decides from its own memory only if a quorum has answered heartbeats sent this recently.
/// Nothing relies on there being no other leader meanwhile: a deposed one's verdicts rest on committed
/// entries, which stay true. The lease only bounds how late it can be to hear of a rekey, a revoke or an erasure.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

/// Well above a probe's interval and an election together, and below the 12 s for which a restore calls the roll.
pub(crate) const LONG_SILENCE: Duration = Duration::from_secs(10);

/// Facts, which the parts of a server read and the [`Server`](crate::Server) keeps up to date. Two other things
/// write here: a committed entry, which can bring a later time or directory, and an operator's signed change.
pub(crate) struct Context {
    pub me: ServerId,
    /// Random for each process.
    pub run: u64,
    /// How long a server may stay away before its replicas are rebuilt elsewhere.
    pub replace_after: Duration,
    /// As in [`Server::send_tails_after`](crate::Server::send_tails_after).
    pub tail_after: Duration,
    /// Monotonic time, as of the input being handled.
    pub now: Duration,
    ticked_at: Duration,
    /// When the process started, or the first tick after it last stood still for [`LONG_SILENCE`].
    woke_at: Duration,
    pub clock: Clock,
    pub gossip: Gossip,
    pub restore_notice: restore_notice::RestoreNotice,
    pub redirects: Redirects,
    pub disk_levels: DiskLevels,
    pub disk: DiskState,
    pub peers: Peers,
    /// As of the last tick.
    pub congestion: Congestion,
    /// Likewise: the neighbours that are out of the routes for their CPU or their disk.
    pub stragglers: Vec<ServerId>,
    /// What each neighbour's disk takes to sync with no queue, where that is known.
    pub sync_times: std::collections::BTreeMap<ServerId, Duration>,
}

/// This server's own disk.
#[derive(Default)]
pub(crate) struct DiskState {
    /// As last measured.
    pub space: Option<DiskSpace>,
    pub catch_up: catch_up::Room,
    pub scrubbed: Scrubbed,
    /// The flushes that all its replicas are waiting for it to write, as of the last turn.
    pub flushes_unwritten: usize,
    /// The memory that those hold.
    pub bytes_unwritten: usize,
    /// It was a copy at the start.
    pub is_a_copy: bool,
    /// It had nothing on it at the start.
    pub began_empty: bool,
    /// As in [`Saved::disk_id`](crate::Saved::disk_id).
    pub id: u32,
}

impl Context {
    pub fn new(
        me: ServerId,
        run: u64,
        replace_after: Duration,
        gossip: Gossip,
        now: Duration,
    ) -> Self {
        Self {
            me,
            run,
            replace_after,
            tail_after: crate::USUAL_TAIL_AFTER,
            now,
            ticked_at: now,
            woke_at: now,
            clock: Clock::new(run),
            gossip,
            restore_notice: Default::default(),
            redirects: Redirects::default(),
            disk_levels: DiskLevels::default(),
            disk: DiskState::default(),
            peers: Peers::default(),
            congestion: Congestion::default(),
            stragglers: Vec::new(),
            sync_times: Default::default(),
        }
    }

    pub fn on_tick(&mut self) {
        (self.woke_at, self.ticked_at) = (self.awake_since(), self.now);
    }

    pub fn awake_since(&self) -> Duration {
        match self.now >= self.ticked_at + LONG_SILENCE {
            true => self.now,
            false => self.woke_at,
        }
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.clock.read(self.now)
    }

    pub fn directory(&self) -> &Arc<Directory> {
        self.gossip.directory()
    }

    pub fn layout(&self) -> &Layout {
        &self.directory().layout
    }

    /// Whether this server runs on a copy of its disk, and so may every other. It then learns the time from a peer as
    /// usual, but helps to begin no era, so a group of copies serves nothing.
    pub fn awaits_restoration(&self) -> bool {
        self.disk.is_a_copy && self.stamp().is_none()
    }

    pub fn holds_lease(&self, replica: &Replica) -> bool {
        replica.leading().is_some()
            && replica
                .quorum_heard_at()
                .is_some_and(|sent| self.now < sent + LEASE)
    }

    pub fn origin(&self) -> Origin {
        Origin {
            server: self.me,
            run: self.run,
        }
    }
}
