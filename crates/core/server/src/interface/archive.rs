//! What a server asks of the archive.

use std::sync::Arc;

use directory::{Description, Manifest, Object};
use serde::{Deserialize, Serialize};
use wire::ShardId;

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferStep {
    /// From any pieces that can be had. Without `replace`, an object of the right length is left as it is.
    /// Either way, a small receipt is put beside it, named by the transfer's id.
    Upload { replace: bool },
    /// Counts only if that upload's receipt is there too. The object alone could be one that this server
    /// itself once wrote, to a folder that no other can see.
    ReadBack { upload: u64 },
    /// Reads an archived object, and uploads what is left of it without the first `erasures`, with a receipt.
    Purge { erasures: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transferred {
    /// The XXH3 of the file that was uploaded, or of the object that was read back.
    Checksum(u64),
    /// There was no receipt, or no object to read back.
    Missing,
    Failed(String),
    /// The part that a purge has uploaded, and its XXH3.
    Purged(Description, u64),
}

/// Compares a shard's objects with its manifest, and deletes those that have expired or been superseded.
pub struct Sweep {
    pub shard: ShardId,
    pub epoch: u64,
    pub manifest: Arc<Manifest>,
    /// How many changes of membership the log has applied.
    pub generation: u32,
    /// These are read whole. The rest are only checked to be there, and of the right length.
    pub to_read: Vec<Object>,
}

/// The archive's epoch, the first flush that had not expired, the generation, and how many erasures had been purged
/// from the segments. Any change calls for a sweep.
pub type SweptAsOf = (u64, u64, u32, u32);

impl Sweep {
    pub fn as_of(&self) -> SweptAsOf {
        let (first_kept, erasures) = (self.manifest.first_kept(), &self.manifest.erasures);
        (
            self.epoch,
            first_kept,
            self.generation,
            erasures.rewritten(),
        )
    }
}

/// Reads and checks the start of an object, from the store and not from any cache.
pub struct Sample {
    pub shard: ShardId,
    pub object: Object,
    pub bytes: u64,
}
