//! Keeps the repair plan up to date, at a cost that follows what has changed and not the shard's age.
//!
//! History is divided into *blocks* of flushes, and each block's part of the plan is kept until something that it
//! rests on changes. So a flush, an expiry or one step of a rebuild costs one block. When a server comes or goes, every
//! block is planned again, a few in each turn.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
};

use directory::{FLUSHES_IN_A_SEGMENT, Manifest, ServerId};

use super::{Inventories, RepairPlan};
use crate::messages::ReplicaProgress;

/// Five years of a typical shard are 140 such blocks. A segment is in the block of its last flush.
const MAX_FLUSHES_IN_A_BLOCK: u64 = 128 * FLUSHES_IN_A_SEGMENT;
/// A younger shard has smaller blocks, up to this many, so that every test and simulation has several.
const BLOCKS_WHEN_YOUNG: u64 = 16;
/// A millisecond or two of work. Five years then take 18 turns.
const MAX_SEGMENTS_A_TURN: usize = 1024;

#[derive(Default)]
pub(in crate::shard::history) struct Planner {
    /// The base-2 logarithm of the number of flushes in a block.
    block_bits: u32,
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
    is_a_holder_behind: bool,
    voters: Vec<ServerId>,
}

impl Planner {
    /// Call when the segments of these flushes change, or any server's pieces of them. It notices all else by itself.
    pub fn touch(&mut self, flushes: Range<u64>) {
        if !flushes.is_empty() {
            let [first, last] = [flushes.start, flushes.end - 1].map(|it| it >> self.block_bits);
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
        let (local, bits) = (manifest.local(), self.block_bits);
        let first = local.first().map_or(u64::MAX, |it| it.id.last >> bits);
        let (all, mut planned) = (first..manifest.flushes().div_ceil(1 << bits), 0);
        for block in all.clone() {
            if let Entry::Vacant(outdated) = self.blocks.entry(block) {
                if planned >= MAX_SEGMENTS_A_TURN {
                    return None;
                }
                let [start, end] = [block, block + 1]
                    .map(|block| local.partition_point(|it| it.id.last >> bits < block));
                let segments = local.slice(start..end);
                outdated.insert(RepairPlan::of_segments(
                    segments,
                    manifest,
                    inventories,
                    leader,
                    voters,
                ));
                planned += segments.len();
            }
        }
        let mut plan = RepairPlan::default();
        all.for_each(|block| plan.append(&self.blocks[&block]));
        Some(plan.finish(manifest, inventories))
    }

    fn forget_the_outdated(
        &mut self,
        manifest: &Manifest,
        inventories: &Inventories<'_>,
        voters: &[ServerId],
    ) {
        let in_a_block = manifest
            .flushes()
            .div_ceil(BLOCKS_WHEN_YOUNG)
            .min(MAX_FLUSHES_IN_A_BLOCK);
        let block_bits = in_a_block.next_power_of_two().ilog2();
        if block_bits != self.block_bits || !inventories.keys().eq(self.progress.keys()) {
            self.block_bits = block_bits;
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
            is_a_holder_behind: manifest.is_a_holder_behind,
            voters: voters.into(),
        };
        if circumstances != self.circumstances {
            self.circumstances = circumstances;
            self.blocks.retain(|_, it| it.first_unfinished.is_none());
        }
    }
}
