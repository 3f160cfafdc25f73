//! What a shard's replicas tell their leader of the history on their disks, and what it tells them to do about it.

use std::{collections::BTreeMap, mem, ops::Range};

use directory::{Description, Piece, PieceId, SegmentId, ServerId};
use replication::Incarnation;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Task;

/// The pieces that one replica holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub incarnation: Incarnation,
    /// Rises with each change of `state`, so that a late message is not taken for a new one.
    pub number: u64,
    pub state: ReplicaProgress,
    /// After years the list is long. So once the leader has some version, this has only what has changed since.
    pub since: Option<u64>,
    #[serde(deserialize_with = "in_bulk")]
    pub pieces: BTreeMap<PieceId, Description>,
    /// Those that have gone since that version.
    pub gone: Vec<PieceId>,
}

impl Inventory {
    pub fn of(&self, segment: SegmentId) -> impl Iterator<Item = (Piece, Description)> {
        let piece = Piece::PARTS[0];
        let from_first = self.pieces.range(PieceId { segment, piece }..);
        let held = from_first.take_while(move |(id, _)| id.segment == segment);
        held.map(|(id, description)| (id.piece, *description))
    }

    /// Whether `later` has every change since this.
    pub fn is_base_of(&self, later: &Self) -> bool {
        self.incarnation == later.incarnation
            && later.since.is_none_or(|since| since <= self.state.version)
    }

    /// Call only if this [is its base](Self::is_base_of). Returns the pieces that may have changed.
    pub fn update(&mut self, later: Self) -> Vec<PieceId> {
        (self.number, self.state) = (later.number, later.state);
        if later.since.is_none() {
            let old = mem::replace(&mut self.pieces, later.pieces);
            let gone = old.keys().filter(|id| !self.pieces.contains_key(id));
            let new = self
                .pieces
                .iter()
                .filter(|(id, it)| old.get(id) != Some(it));
            return gone.chain(new.map(|(id, _)| id)).copied().collect();
        }
        self.pieces.extend(&later.pieces);
        for id in &later.gone {
            self.pieces.remove(id);
        }
        later.pieces.into_keys().chain(later.gone).collect()
    }
}

/// A map is built much faster from a list that is in order than an entry at a time. Both are encoded alike.
fn in_bulk<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<PieceId, Description>, D::Error> {
    Vec::deserialize(from).map(BTreeMap::from_iter)
}

/// How far a replica has got, which says what it has besides its pieces.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplicaProgress {
    /// Of the list of pieces.
    pub version: u64,
    /// Of the manifest that the replica has applied.
    pub revision: u64,
    /// The flushes that it has applied and still has in its log.
    pub in_log: Range<u64>,
    /// The flushes whose entries it has synced. It applies an entry that others have committed before that.
    pub synced_flushes: u64,
    /// It will write its pieces of this flush, and of later ones, from its own log.
    pub first_unwritten: u64,
    pub is_deleting: bool,
    /// The list leaves out pieces whose reads have failed, and which may come back.
    pub has_read_errors: bool,
    /// Its disk is [verified](crate::Scrub). This goes with the list, so that what a scrub found is never late.
    pub is_verified: bool,
    /// Its disk has been [wiped](crate::Job::Wipe) of this many erasures.
    pub wiped: u32,
}

/// The answer to an [`Inventory`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InventoryReply {
    /// Of the replica's list of pieces, if the leader has one.
    pub version: Option<u64>,
    pub tasks: Vec<Task>,
    /// The servers that it would be a waste of time to ask for anything.
    pub silent: Vec<ServerId>,
    /// No copy of these is deleted. Other history does not wait for them, since their repair may need its room.
    pub unprotected: Unprotected,
}

/// The flushes that the inventories to hand do not show to survive the loss of any two disks without their needless
/// copies, in runs. For a leader that has heard from few servers, that is all of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unprotected(Vec<Range<u64>>);

impl Unprotected {
    /// Call with the oldest first.
    pub fn add(&mut self, segment: SegmentId) {
        self.add_run(segment.flushes());
    }

    fn add_run(&mut self, run: Range<u64>) {
        match self.0.last_mut() {
            Some(last) if last.end == run.start => last.end = run.end,
            _ => self.0.push(run),
        }
    }

    /// Call with the oldest first.
    pub fn append(&mut self, later: &Self) {
        later.0.iter().for_each(|run| self.add_run(run.clone()));
    }

    pub fn overlaps(&self, segment: SegmentId) -> bool {
        let next = self.0.partition_point(|run| run.end <= segment.first);
        self.0
            .get(next)
            .is_some_and(|run| run.start <= segment.last)
    }
}
