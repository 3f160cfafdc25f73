//! What an operator can see of a server's disk.

use std::sync::atomic::Ordering;

use directory::LogId;
use serde::{Deserialize, Serialize};

use crate::{ArchiveStatus, DiskStatus, lock, shared::Shared};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub disk: DiskStatus,
    pub archive: ArchiveStatus,
    /// The replicas that have begun a flush or a fetch.
    pub replicas: Vec<ReplicaStatus>,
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

impl Status {
    pub(crate) fn of(shared: &Shared) -> Self {
        let replicas = shared.replicas().into_iter().map(|replica| {
            let (folder, tasks) = (replica.folder.as_ref(), lock(&shared.tasks));
            ReplicaStatus {
                log: replica.log,
                flushes: replica
                    .checkpoint()
                    .map_or(0, |checkpoint| checkpoint.flushes),
                pieces: folder.map_or(0, |folder| folder.list().len()),
                history_bytes: folder.map_or(0, |folder| folder.bytes()),
                tasks: folder.map_or(0, |folder| tasks.count(folder.shard())),
                copy: folder.and_then(|folder| tasks.progress(folder.shard())),
                is_fetching: replica.fetches.load(Ordering::SeqCst) > 0,
            }
        });
        let disk = lock(&shared.measured).status;
        Self {
            disk,
            archive: shared.archive.status(),
            replicas: replicas.collect(),
        }
    }
}
