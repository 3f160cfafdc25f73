//! The tree of shards under each prefix, and how to find a session in it.
//!
//! The directory only routes. What a shard holds, and whether it takes reports, is decided by its own log. So a
//! tree that is stale or forged can cost time, but never lets two shards accept one session.

use serde::{Deserialize, Serialize};
use wire::{Prefix, SessionId, ShardId};

use crate::{Bucket, Layout, Placement, REPLICAS, SiteId};

/// What the directory says of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub placement: Placement,
    pub bucket: Bucket,
    /// `None` for a root.
    pub parent: Option<ShardId>,
    /// In the order of [`Bucket::halves`], from the moment that they are listed.
    pub children: Option<[ShardId; 2]>,
    pub phase: Phase,
    /// While it is `Pending`: the incarnations of the five replicas that begin its log, once all have been offered.
    pub bootstrap: Option<[u64; REPLICAS]>,
    /// From `Ready` on: the random number with which the log of a child or an added root begins. A forged directory could start a second
    /// log under the same id, but its parent would give that one no sessions.
    pub log_number: u64,
}

/// How far a shard has got, as far as the control group has heard. A founding root begins at `Open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its log is being started. It never moves, and may yet be dropped.
    Pending,
    /// Its log runs. A child's parent is to close, and there is no way back. A root awaits the root key's word.
    Ready,
    /// It has its sessions, and takes their reports.
    Open,
    /// Its children have its sessions. It keeps the history that it made.
    Closed,
}

impl Shard {
    pub fn root(prefix: Prefix, placement: Placement) -> Self {
        Self {
            placement,
            bucket: Bucket::whole(prefix),
            parent: None,
            children: None,
            phase: Phase::Open,
            bootstrap: None,
            log_number: 0,
        }
    }
}

impl Layout {
    /// Every shard that is listed, in any phase. Parents come before their children.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    /// One for each prefix, open or closed. A root that is still being added has no sessions, and is left out.
    pub fn roots(&self) -> impl Iterator<Item = ShardId> {
        let roots = self.shards.iter().take_while(|(id, _)| id.is_root());
        roots
            .filter(|(_, it)| it.phase >= Phase::Open)
            .map(|(&id, _)| id)
    }

    /// The shards to which [`Self::shard_of`] leads. Between them they have each session once.
    /// Some may be `Ready`, and about to open.
    pub fn open_shards(&self) -> impl Iterator<Item = ShardId> {
        let is_closed = |id| self.phase(id) == Some(Phase::Closed);
        self.shards
            .iter()
            .filter(move |(_, it)| match it.parent {
                Some(parent) => it.phase != Phase::Closed && is_closed(parent),
                None => it.phase == Phase::Open,
            })
            .map(|(&id, _)| id)
    }

    pub fn phase(&self, shard: ShardId) -> Option<Phase> {
        self.shards.get(&shard).map(|it| it.phase)
    }

    /// Where to send a session's reports. `None` if its prefix has no shard.
    pub fn shard_of(&self, session: SessionId) -> Option<ShardId> {
        self.shard_of_given(session, |_| false)
    }

    /// Likewise, for a caller who may have heard that a shard `has_closed` before the control group did.
    pub fn shard_of_given(
        &self,
        session: SessionId,
        has_closed: impl Fn(ShardId) -> bool,
    ) -> Option<ShardId> {
        let mut id = session.prefix().root();
        let mut shard = self
            .shards
            .get(&id)
            .filter(|it| id.is_root() && it.phase >= Phase::Open)?;
        while let Some(children) = shard.children
            && (shard.phase == Phase::Closed || has_closed(id))
        {
            id = children[shard.bucket.half_of(session)];
            shard = self.shards.get(&id)?;
        }
        Some(id)
    }

    /// `shard`, its parent, and so on up to its root.
    pub fn ancestry(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        std::iter::successors(Some(shard), |id| self.shards.get(id)?.parent)
    }

    /// Whether a shard that is not listed could come from a split that this layout, of `series`, has yet to hear of.
    pub fn may_yet_list(&self, shard: ShardId, series: u16) -> bool {
        self.shards.contains_key(&shard.prefix().root())
            && shard.serial() / crate::split::SERIALS_A_SERIES >= series.into()
    }

    /// The roots whose home is nearest to `site`, in its region if that has any. A vehicle based there is best enrolled under one of their prefixes.
    pub fn roots_near(&self, site: SiteId) -> Vec<ShardId> {
        let remoteness = |root: ShardId| {
            let home = self.shards[&root].placement.home;
            let mut given_up = self.unsafe_recoveries.shards.keys();
            let is_lost = given_up.any(|it| it.prefix() == root.prefix());
            (
                !self.may_hold(home, site),
                is_lost,
                self.remoteness(site, home),
            )
        };
        let least = self.roots().map(remoteness).min();
        let near = self.roots().filter(|&root| Some(remoteness(root)) == least);
        near.collect()
    }
}
