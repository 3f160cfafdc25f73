//! What a server can say of itself.

use std::{sync::Arc, time::Duration};

use directory::{Directory, GroupVersion, LogId};
use keys::{GroupTime, WallTime};
use types::Resource;

use super::Server;
use crate::{Counters, Health, LogStatus, ServerStatus, Slowness};

impl Server {
    /// How long a report may be in no object before it is sent in a [tail](crate::TailName).
    pub fn send_tails_after(&mut self, age: std::time::Duration) {
        self.cx.tail_after = age;
    }

    pub fn health(&self) -> Health {
        let health = self
            .health_monitor
            .health(self.ingress.has_nonces(), &self.cx, &self.rpc);
        match (health, self.slowness()) {
            _ if self.stopping.is_some() => Health::Stopping,
            _ if self.awaits_migration() && health != Health::Removed => Health::NotFinalised,
            (Health::Healthy | Health::CatchingUp, _) if self.cannot_reply => {
                match self.directory().group_version() >= GroupVersion::V4 {
                    true => Health::CannotReply,
                    false => Health::SlowNetwork,
                }
            }
            (Health::Healthy | Health::CutOff | Health::CatchingUp, Some(cause))
                if self.slow.may_leave_routes =>
            {
                cause.into()
            }
            _ => health,
        }
    }

    /// Why its neighbours find it slow, if they do. It may be in the routes all the same, if too many are out.
    pub fn slowness(&self) -> Option<Slowness> {
        self.slow.slowness()
    }

    /// Whether it knows enough of who has been revoked to act on a caller's word.
    pub fn knows_revocations(&self) -> bool {
        self.cx.gossip.knows_revocations()
    }

    /// Whether its own disk or a peer has told it of the group, however long ago.
    pub fn knows_its_group(&self) -> bool {
        self.cx.gossip.knows_its_group()
    }

    pub fn counters(&self) -> &Counters {
        &self.load.counters
    }

    /// `None` until it has been learnt.
    pub fn time(&self) -> Option<GroupTime> {
        self.cx.stamp().map(|stamp| stamp.time())
    }

    /// Names the span in which group time has been measured without a break. A blackout changes it.
    pub fn era(&self) -> Option<u64> {
        self.cx.stamp().map(|stamp| stamp.era.0)
    }

    /// What a report would be dated now. `None` until it has been learnt.
    pub fn date(&self) -> Option<WallTime> {
        self.cx.clock.date(self.cx.now)
    }

    /// The logs that are held here, as this server's replicas see them.
    pub fn logs(&self) -> Vec<(LogId, LogStatus)> {
        self.raft_groups
            .iter()
            .map(|(&log, raft_group)| (log, raft_group.status(&self.cx)))
            .collect()
    }

    pub fn directory(&self) -> &Arc<Directory> {
        self.cx.directory()
    }

    pub fn redirects(&self) -> &crate::Redirects {
        &self.cx.redirects
    }

    /// What it tells the control group of itself.
    pub fn status(&self) -> ServerStatus {
        let health = self.health();
        let fetching = self
            .raft_groups
            .iter()
            .filter(|(_, raft_group)| raft_group.is_catching_up_by_checkpoint(&self.cx))
            .map(|(&log, _)| log);
        let forked = self
            .raft_groups
            .iter()
            .filter(|(_, raft_group)| raft_group.has_forked())
            .map(|(&log, _)| log);
        let replicas = self.raft_groups.keys().chain(self.unlisted.keys());
        let replicas = replicas.chain(self.discarding.iter().map(|(log, _)| log));
        let on_disk = std::collections::BTreeSet::from_iter(replicas.chain(&self.folders).copied());
        let wall_clock = WallTime::from_unix(self.wall_clock().unwrap_or_default());
        ServerStatus {
            health,
            version: env!("CARGO_PKG_VERSION").into(),
            run: self.cx.run,
            uptime_ms: (self.cx.now - self.health_monitor.started).as_millis() as u64,
            began_empty: self.cx.disk.began_empty,
            disk_id: self.cx.disk.id,
            serves_queries: self.cx.gossip.knows_revocations(),
            scrub: self.cx.disk.scrubbed.at(self.cx.now),
            listed_ms_ago: self
                .cx
                .disk
                .scrubbed
                .listed_at
                .map(|at| (self.cx.now - at).as_millis() as u64),
            unreached: self.health_monitor.unreached(self.cx.now),
            forked: forked.collect(),
            unlisted: self.unlisted.keys().copied().collect(),
            on_disk: on_disk.into_iter().collect(),
            can_use_archive: self.can_use_archive,
            slow: self.slowness(),
            shedding_queries_ms: self.requests.has_shed_queries_for(self.cx.now).as_millis() as u64,
            shedding_ms: self
                .has_shed_for()
                .max(self.load.refusals.have_lasted(self.cx.now))
                .as_millis() as u64,
            limited_by: self.limited_by(),
            cpu: self.load.cpu.status(),
            saved_series: self.saved_series,
            saved_group_version: self.saved_group_version,
            fetching: fetching.collect(),
            wall_clock,
            time: self.time(),
            disk: self.disk.clone().map(|usage| directory::DiskUsage {
                space: usage.space.held_at(self.cx.disk_levels.of(self.cx.me)),
                ..usage
            }),
            loads: self.shards().filter_map(|it| it.load(&self.cx)).collect(),
        }
    }

    /// The first that is short, since that may be the cause of the others.
    fn limited_by(&self) -> Option<Resource> {
        let (now, refused) = (self.cx.now, self.ingress.has_refused_for(self.cx.now));
        let cpu = &self.load.cpu;
        let has_shed = !self.load.shedder.waitlist.has_stood_for(now).is_zero();
        (cpu.shortage().filter(|_| has_shed || cpu.is_still_short()))
            .or((!refused.is_zero()).then_some(Resource::Replication))
            .or((self.ingress.is_dropping_hellos(now)).then_some(Resource::Handshakes))
            .or(cpu.shortage())
    }

    /// The longest that any one of its gates has been refusing vehicles.
    fn has_shed_for(&self) -> Duration {
        let now = self.cx.now;
        (self.load.shedder.waitlist.has_stood_for(now)).max(self.ingress.has_refused_for(now))
    }

    pub(super) fn note_refusals(&mut self) {
        let count = self
            .load
            .counters
            .dropped
            .get(&crate::Dropped::Busy)
            .copied();
        let is_shedding = !self.has_shed_for().is_zero();
        self.load
            .refusals
            .note(count.unwrap_or(0), is_shedding, self.cx.now);
    }

    /// `None` until the first turn has ended.
    pub(super) fn wall_clock(&self) -> Option<Duration> {
        self.wall
            .map(|(wall, read_at)| wall + self.cx.now.saturating_sub(read_at))
    }
}
