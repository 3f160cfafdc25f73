//! Which servers are short of disk space, as their latest frames said, and what that means for a shard.

use std::collections::BTreeMap;

use directory::{DiskLevel, REPLICAS, ServerId};

const QUORUM: usize = REPLICAS / 2 + 1;

/// Lists only the servers that are short, this one included, so it is nearly always empty.
#[derive(Default)]
pub(crate) struct DiskLevels(BTreeMap<ServerId, DiskLevel>);

/// What a shard's leader does about its replicas' disks.
#[derive(Default)]
pub(crate) struct LowDiskPolicy {
    /// Fewer than three live voters have room, so the shard keeps what is left for reads and commands.
    pub refuses_reports: bool,
    /// The replicas that are sent no entries, because they have no room and the shard can do without them.
    pub left_behind: Vec<ServerId>,
}

impl DiskLevels {
    pub fn set(&mut self, server: ServerId, level: DiskLevel) {
        match level {
            DiskLevel::Ample => self.0.remove(&server),
            short => self.0.insert(server, short),
        };
    }

    pub fn of(&self, server: ServerId) -> DiskLevel {
        self.0.get(&server).copied().unwrap_or_default()
    }

    pub fn full(&self) -> impl Iterator<Item = ServerId> {
        (self.0.keys().copied()).filter(|it| self.of(*it) == DiskLevel::Full)
    }

    /// `status` gives the leader's view, and is called only if some disk is short.
    pub fn policy(&self, status: impl FnOnce() -> replication::RaftStatus) -> LowDiskPolicy {
        if self.0.is_empty() {
            return LowDiskPolicy::default();
        }
        let status = status();
        // The leader is in none of its own lists.
        let followers = status
            .followers
            .iter()
            .filter(|it| it.live)
            .map(|it| (it.server, it.recovered));
        let live = followers.chain(status.leader.map(|leader| (leader, status.recovered)));
        let has_quorum = |worst: DiskLevel, must_be_recovered: bool| {
            let counts = |&(server, recovered): &(ServerId, bool)| {
                self.of(server) <= worst && (recovered || !must_be_recovered)
            };
            let count_in = |voters: &[ServerId]| {
                live.clone()
                    .filter(counts)
                    .filter(|(server, _)| voters.contains(server))
                    .count()
            };
            // While the membership changes, a commit needs a quorum of the old voters too.
            [&status.voters, &status.outgoing]
                .into_iter()
                .all(|voters| voters.is_empty() || count_in(voters) >= QUORUM)
        };
        let members = status
            .followers
            .iter()
            .map(|it| it.server)
            .chain(status.leader);
        let full = members.filter(|server| self.of(*server) == DiskLevel::Full);
        LowDiskPolicy {
            refuses_reports: !has_quorum(DiskLevel::Ample, false)
                && has_quorum(DiskLevel::Full, false),
            // Without three recovered voters, a commit needs all five, and the replica says which may be mere witnesses.
            left_behind: if has_quorum(DiskLevel::Low, true) {
                full.collect()
            } else {
                Vec::new()
            },
        }
    }
}
