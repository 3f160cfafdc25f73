//! What an operator can see of a server's disk, and of its use of the archive.

use directory::{DiskSpace, LogId, ServerId};
use serde::{Deserialize, Serialize};
use wire::ShardId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    pub disk: DiskStatus,
    pub archive: ArchiveStatus,
    /// The replicas that have begun a flush or a fetch.
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub log: LogId,
    /// How many its checkpoint comes after.
    pub flushes: u64,
    /// The files of history that are here.
    pub pieces: usize,
    pub history_bytes: u64,
    /// The pieces that it has been ordered to make next. More may follow.
    pub tasks: usize,
    pub copy: Option<CopyProgress>,
    /// It is asking its peers for a checkpoint.
    pub is_fetching: bool,
}

/// A piece that is on its way from peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    pub bytes: u64,
    pub bytes_received: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// Why this server cannot use the store, until it can again.
    pub failure: Option<String>,
    pub traffic: Traffic,
}

/// Since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub requests: u64,
    pub failures: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveProbe {
    pub url: String,
    /// Random, and the same at every server, so that an earlier probe's objects prove nothing.
    pub token: u64,
    pub step: ProbeStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeStep {
    Write,
    /// Reads what another server wrote, and looks for the objects that are in the present archive.
    Read {
        writer: ServerId,
    },
    Delete,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probed {
    /// After a read: each shard that is held here, and how many of its archived objects the store lacks.
    pub lacking: Vec<(ShardId, u64)>,
}
