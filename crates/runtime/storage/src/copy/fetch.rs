//! Gets a checkpoint for a replica that is too far behind. It brings no history: that follows as tasks,
//! so the replica can vote again within moments, whatever state its shard's history is in.

use std::sync::atomic::Ordering;

use directory::ServerId;
use replication::Index;
use server::Checkpoint;

use super::{CopyError, Reply, Request};
use crate::{disk::replica::Replica, shared::Shared};

/// The first checkpoint above `after` that `from`, or failing that another holder, can give.
pub fn fetch(
    shared: &Shared,
    replica: &Replica,
    from: ServerId,
    after: Index,
) -> Option<Checkpoint> {
    let (log, others) = (
        replica.log,
        shared
            .peers_of(replica.log)
            .into_iter()
            .filter(|peer| *peer != from),
    );
    replica.fetches.fetch_add(1, Ordering::SeqCst);
    let mut peers = [from]
        .into_iter()
        .chain(others)
        .take_while(|_| !shared.is_stopped() && !replica.is_retired());
    let request = Request::Checkpoint { log, after };
    let fetched = peers.find_map(|peer| {
        match shared.peers.ask_on_a_new_connection(peer, &request) {
            Ok(Reply::Checkpoint(checkpoint)) => {
                tracing::info!(
                    "fetched the checkpoint of {log} at entry {} from server {peer}",
                    checkpoint.at.index
                );
                return Some(checkpoint);
            }
            Ok(_) => {}
            Err(CopyError::TooLong) => tracing::warn!(
                "cannot fetch {log} from server {peer}, as its checkpoint is too large. If it really has millions of \
                 vehicles, set tuning.max_checkpoint_mib to {}, and restart this server",
                2 * (shared.data_dir.tuning().checkpoint_limit.0 >> 20)
            ),
            Err(error) => tracing::warn!("cannot fetch {log} from server {peer}: {error}"),
        }
        None
    });
    replica.fetches.fetch_sub(1, Ordering::SeqCst);
    fetched
}
