//! The shards that have told this server that they have closed, before its directory says so.
//!
//! With this, no report waits for the control group. Like the directory it only routes, so a false one costs only time.

use std::collections::BTreeMap;

use directory::{Directory, Layout, LogId, Phase};
use wire::{SessionId, ShardId};

use crate::Refusal;

/// What a server knows of splits beyond its directory.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Redirects {
    children: BTreeMap<ShardId, [ShardId; 2]>,
    /// Whatever a thief has said is forgotten with the next one.
    series: u16,
}

impl Redirects {
    /// Returns whether that is news.
    pub(crate) fn note(
        &mut self,
        shard: ShardId,
        children: [ShardId; 2],
        directory: &Directory,
    ) -> bool {
        is_unrecorded(shard, &directory.layout)
            && self.children.insert(shard, children) != Some(children)
    }

    pub(crate) fn follow(&mut self, directory: &Directory) {
        let series = directory.latest_series();
        let is_same_series = std::mem::replace(&mut self.series, series) == series;
        self.children
            .retain(|&shard, _| is_same_series && is_unrecorded(shard, &directory.layout));
    }

    /// Whether `shard` has closed to the children that `layout` lists. If it lacks them, it is about to catch up.
    pub fn has_closed(&self, shard: ShardId, layout: &Layout) -> bool {
        layout.shards.get(&shard).is_some_and(|it| {
            it.phase == Phase::Closed
                || it.children.is_some() && it.children.as_ref() == self.children.get(&shard)
        })
    }

    /// Where to send a session's reports. `None` if its prefix has no shard.
    #[inline]
    pub fn shard_of(&self, session: SessionId, layout: &Layout) -> Option<ShardId> {
        layout.shard_of_given(session, |shard| self.has_closed(shard, layout))
    }

    /// Where to send a call about a session. [`Refusal::NoSuchShard`] goes by `layout` alone, which may lack a new site.
    pub fn route(&self, session: SessionId, layout: &Layout) -> Result<ShardId, Refusal> {
        self.shard_of(session, layout)
            .ok_or_else(|| match session.prefix().root() {
                // This server may not have heard that it has opened.
                root if layout.shards.contains_key(&root) => {
                    Refusal::Unavailable(LogId::Shard(root))
                }
                _ => Refusal::NoSuchShard(session),
            })
    }

    /// The shards to which [`Self::shard_of`] leads.
    pub fn open_shards(&self, layout: &Layout) -> Vec<ShardId> {
        let heirs = |shard| match layout.shards[&shard].children {
            Some(children) if self.has_closed(shard, layout) => children.to_vec(),
            _ => vec![shard],
        };
        layout.open_shards().flat_map(heirs).collect()
    }
}

fn is_unrecorded(shard: ShardId, layout: &Layout) -> bool {
    layout.phase(shard).is_some_and(|it| it != Phase::Closed)
}
