//! Keeps the repair plan up to date, at a cost that follows what has changed and not the shard's age.
//!
//! History is divided into *blocks* of flushes, and each block's part of the plan is kept until something that it
//! rests on changes. So a flush, an expiry or one step of a rebuild costs one block. When a server comes or goes, every
//! block is planned again, a few in each turn.

use std::{collections::BTreeMap, ops::Range};

use directory::{FLUSHES_IN_A_SEGMENT, Manifest, ServerId};

use super::{Inventories, RepairPlan};
use crate::messages::ReplicaProgress;

/// Five years of a typical shard are 150 blocks. A segment is in the block of its last flush.
const FLUSHES_IN_A_BLOCK: u64 = 128 * FLUSHES_IN_A_SEGMENT;
const MAX_BLOCKS_A_TURN: usize = 8;

pub(in crate::shard::history) struct Planner {
    flushes_in_a_block: u64,
    blocks: BTreeMap<u64, RepairPlan>,
    /// The rest is what those were made from, besides the segments and the lists of pieces.
    progress: BTreeMap<ServerId, ReplicaProgress>,
    kept: Range<u64>,
    circumstances: Circumstances,
}

/// What matters only to segments that are not yet where they belong.
#[derive(Default, PartialEq)]
struct Circumstances {
    revisions: Vec<u64>,
    is_degraded: bool,
    voters: Vec<ServerId>,
}

impl Default for Planner {
    fn default() -> Self {
        Self::with_blocks_of(FLUSHES_IN_A_BLOCK)
    }
}

impl Planner {
    pub fn with_blocks_of(flushes_in_a_block: u64) -> Self {
        Self {
            flushes_in_a_block,
            blocks: BTreeMap::new(),
            progress: BTreeMap::new(),
            kept: 0..0,
            circumstances: Circumstances::default(),
        }
    }

    /// Call when the segments of these flushes change, or any server's pieces of them. It notices all else by itself.
    pub fn touch(&mut self, flushes: Range<u64>) {
        if !flushes.is_empty() {
            let [first, last] =
                [flushes.start, flushes.end - 1].map(|it| it / self.flushes_in_a_block);
            self.blocks
                .extract_if(first..=last, |_, _| true)
                .for_each(drop);
        }
    }

    /// `None` if more blocks are out of date than one turn has time for.
    pub fn advance(
        &mut self,
        manifest: &Manifest,
        inventories: &Inventories<'_>,
        leader: ServerId,
        voters: &[ServerId],
    ) -> Option<RepairPlan> {
        self.forget_the_outdated(manifest, inventories, voters);
        let (local, size) = (manifest.local(), self.flushes_in_a_block);
        let first = local.first().map_or(u64::MAX, |it| it.id.last / size);
        let all = first..manifest.flushes().div_ceil(size);
        let outdated = all.clone().filter(|it| !self.blocks.contains_key(it));
        let outdated = Vec::from_iter(outdated.take(MAX_BLOCKS_A_TURN + 1));
        for &block in outdated.iter().take(MAX_BLOCKS_A_TURN) {
            let [start, end] = [block, block + 1]
                .map(|block| local.partition_point(|it| it.id.last < block * size));
            let part =
                RepairPlan::of_segments(&local[start..end], manifest, inventories, leader, voters);
            self.blocks.insert(block, part);
        }
        (outdated.len() <= MAX_BLOCKS_A_TURN).then(|| {
            let mut plan = RepairPlan::default();
            all.for_each(|block| plan.append(&self.blocks[&block]));
            plan.finish(manifest, inventories)
        })
    }

    fn forget_the_outdated(
        &mut self,
        manifest: &Manifest,
        inventories: &Inventories<'_>,
        voters: &[ServerId],
    ) {
        if !inventories.keys().eq(self.progress.keys()) {
            self.blocks.clear();
            self.progress.clear();
        }
        let kept = manifest.first_kept()..manifest.flushes();
        let mut moves = vec![(self.kept.start, kept.start), (self.kept.end, kept.end)];
        self.kept = kept;
        let marks = |it: &ReplicaProgress| {
            [
                it.in_log.start,
                it.in_log.end,
                it.synced_flushes,
                it.first_unwritten,
            ]
        };
        for (server, inventory) in inventories {
            let before = self.progress.insert(*server, inventory.state.clone());
            moves.extend(
                before
                    .iter()
                    .flat_map(|it| marks(it).into_iter().zip(marks(&inventory.state))),
            );
        }
        // A plan only compares each of those with a segment's first or last flush.
        for (from, to) in moves.into_iter().filter(|(from, to)| from != to) {
            let last = manifest
                .segment_of(from.max(to))
                .map_or(from.max(to), |it| it.id.last);
            self.touch(from.min(to).saturating_sub(1)..last.saturating_add(1));
        }

        let revisions = inventories.values().map(|it| it.state.revision);
        let circumstances = Circumstances {
            revisions: revisions.chain([manifest.revision]).collect(),
            is_degraded: manifest.is_degraded,
            voters: voters.into(),
        };
        if circumstances != self.circumstances {
            self.circumstances = circumstances;
            self.blocks.retain(|_, it| it.first_unfinished.is_none());
        }
    }
}
