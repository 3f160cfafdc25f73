//! Which shards a call can be made to.

use std::collections::BTreeSet;

use directory::{Layout, LogId};
use wire::ShardId;

/// Leaves out those that have been given up, until they have begun again.
pub(super) fn serving(layout: &Layout, shards: impl Iterator<Item = ShardId>) -> BTreeSet<LogId> {
    let logs = shards.map(LogId::Shard);
    logs.filter(|log| !layout.is_yet_to_begin_again(*log))
        .collect()
}
