//! The control group's side of a split: what each step does to the tree of shards.
//!
//! Two children are listed as `Pending`, and their logs are started. They are then either dropped or made `Ready`,
//! which tells the parent to close. From there on the shards act by themselves, and the tree only records it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::{Bucket, Directory, Layout, LayoutError, Phase, Placement, REPLICAS, ServerId, Shard};

/// A series has this many serial numbers for each prefix. An unsafe recovery or a recovery from a theft begins a
/// series, so an id that lost or forged entries may have used never comes again.
pub(crate) const SERIALS_A_SERIES: u64 = 100_000;

/// Closed ones included. A split cannot be undone, so not even a thief may ask for more.
pub const MAX_SHARDS: usize = 1 << 15;

/// How a parent's log names a child. It is enough to list the child again, should the directory lose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub id: ShardId,
    pub initial_voters: [ServerId; REPLICAS],
    /// See [`Shard::log_number`].
    pub log_number: u64,
}

impl Child {
    pub(crate) fn pending(id: ShardId, initial_voters: [ServerId; REPLICAS]) -> Self {
        Self {
            id,
            initial_voters,
            log_number: 0,
        }
    }
}

impl Layout {
    /// Lists two `Pending` children of `parent` on these servers, unless it has children already.
    pub fn begin_split(
        &mut self,
        parent: ShardId,
        voters: [[ServerId; REPLICAS]; 2],
        series: u16,
    ) -> Result<(), LayoutError> {
        let shard = self.shards.get(&parent);
        let shard = shard.ok_or(LayoutError::UnknownShard(parent))?;
        if shard.children.is_some() {
            return Ok(());
        } else if shard.phase != Phase::Open {
            return Err(LayoutError::NotOpenYet(parent));
        } else if self.shards.len() + 2 > MAX_SHARDS / 2 {
            // The rest is left for new roots, and for children that are listed again.
            return Err(LayoutError::TooManyShards);
        }
        let halves = shard.bucket.halves();
        let [Some(first), Some(second)] =
            [1, 2].map(|nth| halves.and(self.unused_id(parent, nth, series)))
        else {
            return Err(LayoutError::SplitTooOften(parent));
        };
        let children = [
            Child::pending(first, voters[0]),
            Child::pending(second, voters[1]),
        ];
        self.list_children(parent, children, Phase::Pending);
        Ok(())
    }

    /// The `nth` after the last that has been used under `shard`'s prefix.
    pub(crate) fn unused_id(&self, shard: ShardId, nth: u64, series: u16) -> Option<ShardId> {
        let last = self.last_serials.get(&shard.prefix()).copied();
        let serial = last.unwrap_or(0).max(u64::from(series) * SERIALS_A_SERIES) + nth;
        (serial / SERIALS_A_SERIES == u64::from(series))
            .then(|| ShardId::new(shard.prefix(), serial))
    }

    pub(crate) fn list_children(&mut self, parent: ShardId, children: [Child; 2], phase: Phase) {
        let shard = self.shards.get_mut(&parent).expect("the caller found it");
        let (Placement { home, target, .. }, halves) =
            (shard.placement.clone(), shard.bucket.halves());
        shard.children = Some(children.map(|child| child.id));
        for (child, bucket) in children
            .into_iter()
            .zip(halves.expect("the caller checked"))
        {
            let last = self.last_serials.entry(bucket.prefix).or_default();
            *last = child.id.serial().max(*last);
            // A thief can have a parent name any five. Such a child never runs, and `recover` replaces it.
            let named = Some(child.initial_voters);
            let named = named.filter(Placement::may_be_voters);
            let shard = Shard {
                // After a `recover`, a real child's first voters may include one that has left no record.
                placement: Placement {
                    initial_voters: named.unwrap_or(target),
                    ..Placement::found(
                        home,
                        named.filter(|it| self.is_spread(it)).unwrap_or(target),
                    )
                },
                bucket,
                parent: Some(parent),
                children: None,
                phase,
                bootstrap: None,
                log_number: child.log_number,
            };
            self.shards.insert(child.id, shard);
        }
    }

    /// Each shard that has `Pending` children, with those.
    pub fn pending_children(&self) -> BTreeMap<ShardId, Vec<ShardId>> {
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for (&id, shard) in self
            .shards
            .iter()
            .filter(|(_, it)| it.phase == Phase::Pending)
        {
            if let Some(parent) = shard.parent {
                children.entry(parent).or_default().push(id);
            }
        }
        children
    }

    /// The point of no return, for a pending shard whose log has this number.
    pub fn make_ready(&mut self, child: ShardId, log_number: u64) {
        let child = self.shards.get_mut(&child).expect("it is pending");
        (child.phase, child.bootstrap, child.log_number) = (Phase::Ready, None, log_number);
    }

    /// Gives up a split whose children have not opened. Their ids are never used again.
    pub fn drop_children(&mut self, parent: ShardId) {
        let children = self.shards.get_mut(&parent);
        for child in children
            .and_then(|it| it.children.take())
            .into_iter()
            .flatten()
        {
            self.shards.remove(&child);
        }
    }

    /// Whether `shard` was dropped before any parent could close to it. If this layout is merely older than it, that is
    /// false. So it is for an id from before `series`: the entry that made it `Ready` may have been lost since.
    pub fn has_dropped(&self, shard: ShardId, series: u16) -> bool {
        let last = self.last_serials.get(&shard.prefix()).copied().unwrap_or(0);
        let first = u64::from(series) * SERIALS_A_SERIES + 1;
        !self.shards.contains_key(&shard) && (first..=last).contains(&shard.serial())
    }

    /// The children to which `parent` is to close, once they are `Ready` or further on.
    pub fn ready_children(&self, parent: ShardId) -> Option<[Child; 2]> {
        let ready = |id| {
            let shard = self.shards.get(&id).filter(|it| it.phase >= Phase::Ready)?;
            Some(Child {
                id,
                initial_voters: shard.placement.initial_voters,
                log_number: shard.log_number,
            })
        };
        let [first, second] = self.shards.get(&parent)?.children?;
        Some([ready(first)?, ready(second)?])
    }

    /// Whether it shows that `parent` has closed to `children`.
    pub fn shows_closed(&self, parent: ShardId, children: [Child; 2]) -> bool {
        self.phase(parent) == Some(Phase::Closed) && self.ready_children(parent) == Some(children)
    }

    /// A child that is `Ready` says that it has opened, so its parent has closed.
    pub fn note_open(&mut self, child: ShardId) {
        let Some(shard) = self.shards.get_mut(&child) else {
            return;
        };
        if let (Phase::Ready, Some(parent)) = (shard.phase, shard.parent) {
            shard.phase = Phase::Open;
            self.shards.get_mut(&parent).expect("it is listed").phase = Phase::Closed;
        }
    }

    /// `parent`'s log says that it has closed to `children`, which overrules any others that have not opened. They
    /// differ only if the control group has lost entries, or the layout has been rebuilt.
    pub fn note_closed(&mut self, parent: ShardId, children: [Child; 2], series: u16) {
        let Some(shard) = self
            .shards
            .get(&parent)
            .filter(|it| it.phase >= Phase::Open || it.phase == Phase::Ready && !parent.is_root())
        else {
            return;
        };
        let listed = shard.children;
        if self.ready_children(parent) != Some(children) {
            let is_listable = |child: &Child| {
                child.id.prefix() == parent.prefix()
                    && child.id > parent
                    && child.id.serial() / SERIALS_A_SERIES <= series.into()
                    && self
                        .shards
                        .get(&child.id)
                        .is_none_or(|it| it.parent == Some(parent))
            };
            let opened = listed.into_iter().flatten().enumerate();
            let opened = opened.filter(|(_, id)| self.phase(*id) >= Some(Phase::Open));
            let opened = Vec::from_iter(opened.map(|(half, id)| (half, self.shards[&id].clone())));
            let unseats = |(half, _): &(usize, Shard)| {
                listed.is_some_and(|it| it[*half] != children[*half].id)
            };
            if shard.bucket.halves().is_none()
                || children[0].id == children[1].id
                || !children.iter().all(is_listable)
                || opened.iter().any(unseats)
            {
                return;
            }
            self.drop_children(parent);
            self.list_children(parent, children, Phase::Ready);
            // Their replicas may have seen revisions of an earlier series, and would ignore any lower one.
            for child in children {
                let listed = self.shards.get_mut(&child.id).expect("it is listed");
                listed.placement.revision = Directory::first_revision_of(series);
            }
            // `recover` replaces one child at a time, and its sibling may have moved or split since it opened.
            let kept = opened.into_iter().map(|(half, it)| (children[half].id, it));
            self.shards.extend(kept);
        }
        self.note_open(parent);
        self.shards.get_mut(&parent).expect("it is listed").phase = Phase::Closed;
    }

    /// Whether the shards form one tree for each prefix, whose leaves share out its sessions.
    pub(crate) fn is_a_tree(&self) -> bool {
        let is_child = |id: ShardId, of: ShardId, bucket| {
            let child = self.shards.get(&id);
            id > of && child.is_some_and(|it| it.parent == Some(of) && it.bucket == bucket)
        };
        self.shards.iter().all(|(&id, shard)| {
            let has_its_parent = match shard.parent {
                None => {
                    id.is_root()
                        && shard.bucket == Bucket::whole(id.prefix())
                        && (shard.phase >= Phase::Open || self.is_added_root(id))
                        && (self.last_serials.contains_key(&id.prefix()) || !self.is_added_root(id))
                }
                Some(parent) => {
                    let siblings = self.shards.get(&parent).and_then(|it| it.children);
                    siblings.is_some_and(|it| it.contains(&id))
                        && !id.is_root()
                        && id.prefix() == parent.prefix()
                        && Some(&id.serial()) <= self.last_serials.get(&id.prefix())
                }
            };
            let has_its_children = match (shard.children, shard.bucket.halves()) {
                (None, _) => shard.phase != Phase::Closed,
                (Some(_), None) => false,
                (Some(children), Some(halves)) => {
                    let [first, second] = children.map(|id| self.phase(id) == Some(Phase::Pending));
                    is_child(children[0], id, halves[0])
                        && is_child(children[1], id, halves[1])
                        && (first == second || shard.phase == Phase::Closed)
                        && shard.phase >= Phase::Open
                }
            };
            has_its_parent && has_its_children
        })
    }
}
