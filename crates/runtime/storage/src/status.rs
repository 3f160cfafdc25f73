//! What an operator can see of a server's disk.

use std::sync::atomic::Ordering;

use types::{ReplicaStatus, StorageStatus};

use crate::{lock, shared::Shared};

pub fn of(shared: &Shared) -> StorageStatus {
    let replicas = shared.replicas().into_iter().map(|replica| {
        let (folder, tasks) = (replica.folder.as_ref(), lock(&shared.tasks));
        ReplicaStatus {
            log: replica.log,
            flushes: replica
                .checkpoint()
                .map_or(0, |checkpoint| checkpoint.flushes),
            pieces: folder.map_or(0, |folder| folder.count()),
            history_bytes: folder.map_or(0, |folder| folder.bytes()),
            tasks: folder.map_or(0, |folder| tasks.count(folder.shard())),
            copy: folder.and_then(|folder| tasks.progress(folder.shard())),
            is_fetching: replica.fetches.load(Ordering::SeqCst) > 0,
        }
    });
    let disk = lock(&shared.measured).status;
    StorageStatus {
        disk,
        archive: shared.archive.status(),
        replicas: replicas.collect(),
    }
}
