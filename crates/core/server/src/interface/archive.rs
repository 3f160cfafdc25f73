//! What a server asks of the archive.

use std::sync::Arc;

use directory::{Description, Manifest, Object};
use keys::GroupTime;
use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::state::State;

/// One step in archiving a part. It may be requested many times, and is done once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// Random for each attempt.
    pub id: u64,
    pub shard: ShardId,
    pub object: Object,
    /// Of the archive's settings. A server that has any others must refuse.
    pub epoch: u64,
    pub step: TransferStep,
    /// This server's last upload of the part, which the leader will never list. It is deleted first, so that
    /// tries which keep failing do not fill the store.
    pub abandoned: Option<Object>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferStep {
    /// From any pieces that can be had, and under a [new name](Object::upload).
    Upload,
    ReadBack,
    /// Reads an archived object, and uploads what is left of it without the first `erasures`.
    Purge {
        erasures: u32,
    },
    /// Makes a lost part again out of any object that [has its reports](Manifest::salvageable_from), which are those of
    /// this span of the log's time. Failing that, it is made [out of tails](crate::salvageable_from_tails).
    Salvage {
        from: GroupTime,
        until: GroupTime,
    },
}

/// Asks a holder what it finds in the store, since the leader may be looking at another, as after a bad mount.
/// It is repeated and answered as a [`Transfer`] is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreCheck {
    pub id: u64,
    pub shard: ShardId,
    pub epoch: u64,
    pub question: Question,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Which of these objects are missing, or do not have that XXH3?
    Unreadable(Vec<(Object, u64)>),
    /// How many erasures would a [`Sweep`] find the store clean of, if it deleted nothing?
    Purged { generation: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transferred {
    Uploaded {
        object: Object,
        description: Description,
        /// The XXH3 of what was sent.
        checksum: u64,
        /// What it lacks that the shard has not erased, if it was made from an object that is not listed.
        lost: Vec<directory::Lack>,
    },
    /// The XXH3 of the object that was read back.
    Checksum(u64),
    /// There was no object to read back.
    Missing,
    /// The object that was to be purged fails its checksums. For a salvage, no object that has the part can be read.
    Damaged(Object),
    Failed(String),
    /// Answers [`Question::Unreadable`].
    Unreadable(Vec<Object>),
    /// Answers [`Question::Purged`].
    CleanOf(u32),
}

/// Compares a shard's objects with its manifest, and deletes those that have expired or been superseded.
pub struct Sweep {
    pub shard: ShardId,
    pub epoch: u64,
    pub manifest: Arc<Manifest>,
    /// How many changes of membership the log has applied, with its unsafe recoveries in the top byte.
    pub generation: u32,
    /// These are read whole. The rest are only checked to be there, and of the right length.
    pub to_read: Vec<Object>,
    /// An object is being made again, or soon may be. Its new upload looks like an orphan until that is committed.
    pub is_mending: bool,
    /// Retention has let go of the reports from before this date. It is for objects that no manifest lists.
    pub expired_until: Option<keys::WallTime>,
    /// The shard's state, if it has lost parts that tails may have.
    pub with_losses: Option<Arc<State>>,
}

/// The archive's epoch, the first flush that had not expired, the generation, how many parts were lost, and how many
/// erasures had been purged from the segments. Any change calls for a sweep.
pub type SweptAsOf = (u64, u64, u32, usize, u32);

pub(crate) fn swept_as_of(epoch: u64, manifest: &Manifest, generation: u32) -> SweptAsOf {
    let losses = manifest.segments_with_losses();
    let lost = losses.map(|it| it.lost.iter().count()).sum();
    let (first_kept, rewritten) = (manifest.first_kept(), manifest.erasures.rewritten());
    (epoch, first_kept, generation, lost, rewritten)
}

impl Sweep {
    pub fn as_of(&self) -> SweptAsOf {
        swept_as_of(self.epoch, &self.manifest, self.generation)
    }
}

/// Reads and checks the start of an object, from the store and not from any cache.
pub struct Sample {
    pub shard: ShardId,
    pub object: Object,
    pub bytes: u64,
}
