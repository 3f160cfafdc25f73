//! Tries again the pieces of history whose reads have failed, and mends those that are damaged.
//!
//! Most are soon replaced by a repair. But if three servers' reads fail at once there is nothing to repair
//! from, and that history must come back by itself when they work again.

use std::time::Duration;

use segments::Error;

use crate::{pacing::Throttle, pieces::tasks, shared::Shared};

const INTERVAL: Duration = Duration::from_secs(10);
/// About the rate of a repair, which this can make needless.
const BYTES_PER_S: u64 = 64 << 20;

/// Has a thread of its own, since a peer that is away makes it wait.
pub fn keep_mending(shared: &Shared) {
    while shared.rest(None, INTERVAL) {
        for replica in shared.replicas() {
            if let Some(folder) = &replica.folder {
                for id in folder.salvageable() {
                    tasks::mend(shared, folder.shard(), id);
                }
            }
        }
    }
}

pub fn keep_rechecking(shared: &Shared) {
    let throttle = Throttle::new(BYTES_PER_S);
    while shared.rest(None, INTERVAL) {
        for replica in shared.replicas() {
            let (Some(_held), Some(folder)) = (replica.hold(), &replica.folder) else {
                continue;
            };
            let mut pace = |bytes| {
                throttle.spend(bytes);
                if shared.is_stopped() || replica.is_retired() {
                    Err(Error::Stopped)
                } else {
                    Ok(())
                }
            };
            tasks::settle_spares(shared, folder);
            tasks::delete_needless_copies(shared, folder);
            let checked = folder.unreadable().into_iter().try_for_each(|id| {
                let manifest = shared.manifest(folder.shard());
                folder.recheck(
                    id,
                    manifest.is_none_or(|it| it.keeps(shared.data_dir.server(), id)),
                    &mut pace,
                )
            });
            checked.unwrap_or_else(|error| shared.put_up_with(folder, error));
        }
    }
}
