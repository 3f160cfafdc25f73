//! Whether a shard is waiting to read its backup. Forgetting the archive would end that wait as if there were none.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::ensure;
use api::Rollback;
use directory::{Member, ServerId};

use super::with_history;
use crate::group::Group;

/// A leader says that the store keeps it waiting only after 5 s, and a status may be a little old.
const LOOK_EVERY: Duration = Duration::from_secs(7);
/// Enough for one election in each shard.
const MAX_LOOKS: usize = 4;

/// It is false only once each shard has kept one leader for long enough to have said so. It fails if the group has
/// gone back to copies of its disks.
pub fn is_awaited(group: &Group, servers: &BTreeMap<ServerId, Member>) -> anyhow::Result<bool> {
    let (mut leaders, mut cleared) = (BTreeMap::new(), Vec::new());
    for look in 0..MAX_LOOKS {
        if look > 0 {
            thread::sleep(LOOK_EVERY);
        }
        let Some(status) = servers.values().find_map(|it| group.at(it).status().ok()) else {
            return Ok(true);
        };
        if status.archive.is_none() {
            return Ok(false);
        }
        let signs = with_history(&status).filter_map(|(_, seen)| seen.as_ref()?.rolled_back);
        let signs = Vec::from_iter(signs);
        ensure!(
            !signs.contains(&Rollback::BehindBackup),
            "the archive has later backups than the servers' disks, so to recover now would undo revocations and \
             erasures. The group was not changed; run `wrenfield restore --in-place` first. If `wrenfield archive` \
             shows a thief's store, repeat this with --archive and yours, or with --forget-archive if you have none"
        );
        let layout = &status.layout;
        if !signs.is_empty() || with_history(&status).any(|it| layout.is_yet_to_begin_again(it.0)) {
            return Ok(true);
        }
        for (log, seen) in with_history(&status) {
            if let Some(seen) = seen.as_ref().filter(|it| it.is_leading()) {
                let leader = (seen.seen_by, seen.replica.term);
                if leaders.insert(*log, leader) == Some(leader) {
                    cleared.push(*log);
                }
            }
        }
        if with_history(&status).all(|(log, _)| cleared.contains(log)) {
            return Ok(false);
        }
    }
    Ok(true)
}
