//! Takes what the disk has finished, or measured, to the part that waits for it.

use std::time::Duration;

use directory::{DiskLevel, DiskUsage, LogId};
use keys::WrappedSecret;

use super::Server;
use crate::{Done, SavedDirectory, context::Scrubbed, messages::Message};

impl Server {
    pub fn on_done(&mut self, now: Duration, done: Done) {
        self.cx.now = now;
        let log = match done {
            Done::Send { to, message } => return self.rpc.send_page(to, Message::Read(message)),
            Done::Synced(batch) => {
                self.discarding.retain(|(_, number)| *number > batch);
                self.slow
                    .checks
                    .disk
                    .synced(batch, now, &mut self.load.counters.latencies.sync);
                return self
                    .raft_groups
                    .replicating(|it| it.replica.awaits_a_sync())
                    .for_each(|raft_group| raft_group.replica.synced(batch));
            }
            // The scrubber reads a replica whether or not it runs. One that starts later must not claim what was damaged.
            Done::Pieces {
                shard,
                changes,
                has_read_errors,
            } if let Some(saved) = self.unlisted.get_mut(&LogId::Shard(shard)) => {
                saved.has_read_errors = has_read_errors;
                for (id, description) in changes {
                    saved.pieces.retain(|(it, _)| *it != id);
                    saved.pieces.extend(description.map(|it| (id, it)));
                }
                return;
            }
            Done::ReadEndings { shard, ref endings } => {
                for backup in endings.iter().flatten() {
                    self.cx.gossip.recall_credentials(&backup.credentials, now);
                }
                LogId::Shard(shard)
            }
            Done::Checkpointed { log, .. } | Done::Fetched { log, .. } => log,
            Done::Flushed { shard, .. }
            | Done::Pieces { shard, .. }
            | Done::Transferred { shard, .. }
            | Done::Wiped { shard, .. }
            | Done::Swept { shard, .. }
            | Done::BackedUp { shard, .. }
            | Done::BackupIsMissing { shard, .. }
            | Done::Tailed { shard, .. }
            | Done::FoundTraces { shard, .. }
            | Done::LeftFootprint { shard, .. }
            | Done::ReadBackup { shard, .. }
            | Done::Sampled { shard, .. } => LogId::Shard(shard),
            Done::Listed {
                seconds_left,
                can_use_archive,
                folders,
            } => {
                (self.can_use_archive, self.folders) = (can_use_archive, folders);
                return self.cx.disk.scrubbed = Scrubbed {
                    listed_at: Some(now),
                    seconds_left,
                };
            }
            Done::DirectorySaved(SavedDirectory { directory, secrets }) => {
                self.saved_group_version = directory.group_version();
                return self.saved_series = secrets.last().map_or(0, WrappedSecret::series);
            }
            Done::Planned(_) => LogId::Control,
            Done::Read { shard, .. } => LogId::Shard(shard),
        };
        if let Some(raft_group) = self.raft_groups.get_mut(&log) {
            raft_group.on_done(done, &mut self.cx, &mut self.rpc, &mut self.load);
        } else if let (Some(saved), Done::Pieces { changes, .. }) =
            (self.unlisted.get_mut(&log), done)
        {
            // Its pieces are scrubbed while it waits for a directory. It must not then claim one that has gone.
            for (id, description) in changes {
                saved.pieces.retain(|(held, _)| *held != id);
                saved.pieces.extend(description.map(|it| (id, it)));
            }
        }
    }

    /// Takes a fresh measurement of the disk. The memtables count as written, since they soon must be.
    pub fn on_disk_usage(&mut self, mut usage: DiskUsage) {
        self.cx.disk.space = Some(usage.space);
        for shard in self.shards() {
            let unflushed_bytes = shard.unflushed_bytes();
            usage.space = usage.space.after(unflushed_bytes);
            // A new replica pays for them twice as well, in its log and in the flush. If the planner did not know, it
            // would take the room that a shard has just left for room enough to have that shard back.
            *usage.replica_bytes.entry(shard.log()).or_default() += 2 * unflushed_bytes;
        }
        let level = usage.space.level_after(self.cx.disk_levels.of(self.cx.me));
        self.cx.disk_levels.set(self.cx.me, level);
        let full = self.cx.disk.space.filter(|_| level == DiskLevel::Full);
        self.cx.disk.catch_up.on_measured(full);
        self.disk = Some(usage);
    }
}
