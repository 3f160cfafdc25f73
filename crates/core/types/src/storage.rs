//! What an operator can see of a server's disk, and of its use of the archive.

use directory::{DiskSpace, HistoryRank, LogId, ServerId};
use serde::{Deserialize, Serialize};
use wire::ShardId;

/// What one server's storage holds and is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// How full its disk is.
    pub disk: DiskStatus,
    /// Whether it can use the object store.
    pub archive: ArchiveStatus,
    /// The replicas that have begun a flush or a fetch.
    pub replicas: Vec<ReplicaStatus>,
}

/// How full a server's disk is, and how fast it is filling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// As last measured.
    #[serde(flatten)]
    pub space: DiskSpace,
    /// By this server's data directory.
    pub used_bytes: u64,
    /// Until the disk is low, if the data directory goes on growing as it has. `None` if it has not grown,
    /// or if it is too soon to say.
    pub seconds_left: Option<u64>,
    /// Whether it has been watched for long enough to say.
    pub has_forecast: bool,
}

/// What one replica keeps on this disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The log that it is a replica of.
    pub log: LogId,
    /// How many its checkpoint comes after.
    pub flushes: u64,
    /// The files of history that are here.
    pub pieces: usize,
    /// The total size of those files.
    pub history_bytes: u64,
    /// The pieces that it has been ordered to make next. More may follow.
    pub tasks: usize,
    /// `None` unless a piece is being copied.
    pub copy: Option<CopyProgress>,
    /// It is asking its peers for a checkpoint.
    pub is_fetching: bool,
}

/// A piece that is on its way from peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    /// The size of the whole piece.
    pub bytes: u64,
    /// How much of it has arrived.
    pub bytes_received: u64,
}

/// One server's dealings with the object store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// Why this server cannot use the store, until it can again.
    pub failure: Option<String>,
    /// What it has asked of the store.
    pub traffic: Traffic,
}

/// Since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Of every kind, failed ones included.
    pub requests: u64,
    /// Requests that ended in an error.
    pub failures: u64,
    /// Downloaded from objects.
    pub bytes_read: u64,
    /// Uploaded to objects.
    pub bytes_written: u64,
}

/// One step in checking that every server can use a store, before it becomes the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveProbe {
    /// Of the store to try.
    pub url: String,
    /// Random, and the same at every server, so that an earlier probe's objects prove nothing.
    pub token: u64,
    /// What this server is to do.
    pub step: ProbeStep,
}

/// The steps of an [`ArchiveProbe`], in the order that they are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeStep {
    /// Writes a small object, named for this server.
    Write,
    /// Reads what another server wrote.
    Read {
        /// The server whose object is to be read.
        writer: ServerId,
    },
    /// Deletes this server's object.
    Delete,
    /// Looks for a shard's archived objects. Repeat it until [`Probed::lacking`] has the answer.
    Compare {
        /// One that this server holds.
        shard: ShardId,
    },
    /// Marks the store as this group's. From then on, an object that it lacks counts as missing.
    Mark,
    /// If another of the group's histories owns the store, asks there whether that is still running.
    CallRoll {
        /// The history that is asking.
        history: u64,
    },
    /// Ends that roll call, and takes the store unless it was answered.
    Claim,
    /// Notes in the present archive that the group is leaving it for this store, or for none if they are the same.
    Leave,
    /// Like [`Self::Compare`], but it also reads every object, and counts those with the wrong bytes as lacking.
    Verify {
        /// One that this server holds.
        shard: ShardId,
    },
    /// Tries to delete for good whatever the store has kept of the object that this server has just deleted.
    Destroy,
    /// Asks which objects' earlier versions a purge is waiting for, since this server's key may not delete them.
    Awaited {
        /// One that this server leads.
        shard: ShardId,
    },
    /// Reads the records of credentials in a shard's backup.
    Recall {
        /// Any that uses that store.
        shard: ShardId,
    },
    /// Looks for the note that the group has been restored elsewhere.
    FindRestore {
        /// The number of a root that is about to take over. It is noted in the store first.
        next_root: Option<u8>,
        /// Whether the present root is stolen, so that its notes are to count for nothing under the next.
        #[serde(default)]
        is_stolen: bool,
    },
    /// Asks whether the group has left this store, and which shards have backups there.
    FindMove {
        /// When the group left it, according to a note that it could not be given.
        unnoted: Option<(HistoryRank, u64)>,
    },
    /// Reads the revoked and replaced keys in the backups of a root that an unsafe recovery forgot, and of its children.
    RecallKeys {
        /// One whose id has been given out again.
        root: ShardId,
        /// That of the new log, whose own backups are passed over.
        log_number: u64,
        /// The last session of the page before.
        after: Option<wire::SessionId>,
    },
}

impl ProbeStep {
    /// Whether it leaves something in the store that servers or a restore will go by. The others only test or read it.
    pub fn leaves_a_note(&self) -> bool {
        match self {
            Self::Mark | Self::CallRoll { .. } | Self::Claim | Self::Leave => true,
            Self::FindRestore { next_root, .. } => next_root.is_some(),
            Self::Write
            | Self::Read { .. }
            | Self::Delete
            | Self::Destroy
            | Self::Compare { .. }
            | Self::Verify { .. }
            | Self::Awaited { .. }
            | Self::Recall { .. }
            | Self::FindMove { .. }
            | Self::RecallKeys { .. } => false,
        }
    }
}

/// A move away from a store, which the group has not used since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// The history that moved, and the archive's last epoch before that.
    pub at: (HistoryRank, u64),
    /// The next store's URL, which is empty if the archive was turned off. `None` if this is the unnoted move.
    pub to: Option<String>,
}

/// What a step of an [`ArchiveProbe`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probed {
    /// After a read: whether the store has the group's mark.
    pub is_marked: bool,
    /// After a comparison: how many of the shard's objects the store lacks. `None` while it is still being listed.
    pub lacking: Option<u64>,
    /// After calling the roll: whether another history owns the store.
    pub is_anothers: bool,
    /// After a claim: that history's servers which are still running, so that it was refused.
    pub answered: Vec<ServerId>,
    /// After a try at destroying: why a thief of this server could destroy the archive, unless none could.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unprotected: Option<String>,
    /// The paths of the objects whose earlier versions are awaited.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited: Vec<String>,
    /// Those that were recalled, if they are the present root's, and this server lacks any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<directory::CredentialList>,
    /// The restore's note, if one was looked for and found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<directory::Signed<directory::RestoredAs>>,
    /// After a look for a move: the one that took the group away, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departure: Option<Departure>,
    /// After that look too: the shards that have backups in the store.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backed_up: Vec<ShardId>,
    /// A page of the keys that were recalled, in the order of their sessions. It is empty after the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<crate::KeyRecord>,
}
