//! How a server and its group are doing.

use std::collections::BTreeMap;

use directory::{DiskUsage, Layout, LoadSample, LogId, ServerId};
use keys::{ClockOffset, GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{Epoch, SessionId, ShardId};

use crate::{Scrub, ShardEvidence};

/// Whether routes should lead to a server, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It can get reports saved, so routes should lead to it.
    Healthy,
    /// It has yet to learn the time from its peers.
    NoTime,
    /// It lacks the group's secret, or this hour's seed.
    NoKeys,
    /// No shard has granted it a range of nonces yet, or it has used up the last.
    NoNonces,
    /// It cannot reach any other site, or most of the shards around it.
    CutOff,
    /// It has just started or got back in touch, and verdicts would queue behind the entries that it missed.
    CatchingUp,
    /// It has been told to shut down.
    Stopping,
    /// An operator has removed it from the group.
    Removed,
    /// It works, but its peers will fall silent when it is removed, and routes should have left by then.
    Draining,
    /// It works, but far more slowly than the servers around it.
    SlowNetwork,
    /// Likewise, because of its disk.
    SlowDisk,
    /// Likewise, because it is starved of CPU.
    SlowCpu,
    /// Its disk or its founding file is of group version 1 or 2, and it has yet to hear that the upgrade is finalised.
    NotFinalised,
    /// Its kernel refuses every reply to vehicles, in IPv4 or in IPv6. Before group version 4 this is [`Self::SlowNetwork`].
    CannotReply,
}

/// What makes a server slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Slowness {
    /// Its link is late, narrow or lossy.
    Network,
    /// Its syncs take far longer than its peers' do.
    Disk,
    /// Its process is starved of CPU, or keeps being frozen.
    Cpu,
}

/// What a server has too little of for its load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// Its loop waits for a core, which its other threads, another process or its host has.
    Cores,
    /// Its loop, which is one thread, runs nearly all the time.
    Loop,
    /// Its shards take reports more slowly than they come, for want of links, disks or a leader's CPU.
    Replication,
    /// It drops hellos, since its threads for them are full.
    Handshakes,
}

/// How short a server's loop is of CPU. At each step, more gives way to reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pressure {
    /// It spends what is left on shorter waits.
    #[default]
    Spare,
    /// It seldom sleeps, so batches grow longer and callers' new connections are paced.
    Short,
    /// Reports are waiting as well, so queries are rationed.
    Full,
}

/// How a server's loop is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuStatus {
    /// What is giving way.
    pub pressure: Pressure,
    /// How much of the time that it lately wanted a core it had none.
    pub withheld_percent: u8,
}

impl From<Slowness> for Health {
    fn from(cause: Slowness) -> Self {
        match cause {
            Slowness::Network => Self::SlowNetwork,
            Slowness::Disk => Self::SlowDisk,
            Slowness::Cpu => Self::SlowCpu,
        }
    }
}

/// What one server could find out within about a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The server that was asked.
    pub seen_by: ServerId,
    /// `None` until that server has learnt the group's time.
    pub time: Option<GroupTime>,
    /// What a report would be dated at that time.
    pub date: Option<WallTime>,
    /// When the last key that this server holds runs out.
    pub keys_until: Option<GroupTime>,
    /// By that server's directory.
    #[serde(default, with = "directory::since_v2::hint")]
    pub group_version: directory::GroupVersion,
    /// The sites, the members, and where each log is placed.
    pub layout: Layout,
    /// `None` if all history stays on the servers' disks.
    pub archive: Option<directory::Archive>,
    /// The server that was asked, and those that have lately checked in with the control group, if it answered.
    pub servers: BTreeMap<ServerId, ServerStatus>,
    /// Every log; `None` where no replica answered.
    pub logs: Vec<(LogId, Option<LogStatus>)>,
    /// `None` if the root has published no addresses for vehicles.
    #[serde(
        default,
        with = "directory::since_v4::hint",
        skip_serializing_if = "directory::since_v4::is_left_out"
    )]
    pub addresses: Option<directory::Published>,
}

/// What one server says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Whether routes should lead to it.
    pub health: Health,
    /// Of the release that it runs.
    pub version: String,
    /// Random for each process.
    pub run: u64,
    /// Since that process started.
    pub uptime_ms: u64,
    /// Its disk then had no replicas.
    pub began_empty: bool,
    /// Tells its data directory from any other that it has had. It is 0 if that is unknown.
    #[serde(default, with = "directory::since_v3::hint")]
    pub disk_id: u32,
    /// It gives out no reports until it is sure who has been revoked.
    pub serves_queries: bool,
    /// How far the history on its disk has been checked.
    pub scrub: Scrub,
    /// Since its folders were last listed, if they have been.
    pub listed_ms_ago: Option<u64>,
    /// The shards that it has been asking for some seconds, and has had no answer from.
    pub unreached: Vec<ShardId>,
    /// The logs in which its replica has [forked](crate::RaftStatus::forked). No leader hears from those.
    pub forked: Vec<LogId>,
    /// The logs of which its disk has a replica, and which its directory does not list.
    pub unlisted: Vec<LogId>,
    /// The logs of which its disk may have files, including those that have left it and are yet to be deleted.
    pub on_disk: Vec<LogId>,
    /// Its last request to the store was answered, or there is no archive.
    pub can_use_archive: bool,
    /// The latest series whose secret is on its disk.
    pub saved_series: u16,
    /// The group version that its disk records. A release that does not know that version will not start there.
    #[serde(default, with = "directory::since_v2::hint")]
    pub saved_group_version: directory::GroupVersion,
    /// Set even while it stays in the routes because too many are out.
    pub slow: Option<Slowness>,
    /// For how long it has been making vehicles wait because its loop is behind.
    pub shedding_ms: u64,
    /// For how long it has had to tell some of its callers that there are too many queries.
    pub shedding_queries_ms: u64,
    /// `None` while it has enough of everything.
    #[serde(default, with = "directory::since_v4::hint")]
    pub limited_by: Option<Resource>,
    /// By these the control group judges whether a site can do without a server that is slow.
    #[serde(default, with = "directory::since_v4::hint")]
    pub cpu: CpuStatus,
    /// The logs that it is copying from peers.
    pub fetching: Vec<LogId>,
    /// Reports are dated by what most of these agree on.
    pub wall_clock: WallTime,
    /// The group time at which it was read.
    pub time: Option<GroupTime>,
    /// `None` until it has been measured. The free space allows for the flushes that are yet to come, and gives the level
    /// by which shards go.
    pub disk: Option<DiskUsage>,
    /// Of the open shards that it leads.
    pub loads: Vec<(ShardId, LoadSample)>,
}

/// A log as its leader sees it or, while it has none, as one of its replicas does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogStatus {
    /// The server whose replica this view is from.
    pub seen_by: ServerId,
    /// That replica's Raft state.
    pub replica: crate::RaftStatus,
    /// `None` for the control group.
    pub stage: Option<ShardStage>,
    /// The epoch that its sessions are given. `None` unless it is an open shard.
    pub epoch: Option<Epoch>,
    /// How many sessions the shard has. Only an open one has any, so that none is counted twice.
    pub sessions: u64,
    /// How many reports it has saved, apart from those that its ancestors did.
    pub reports: u64,
    /// Where its reports and its ancestors' end, and the date of that.
    pub reports_end: (GroupTime, keys::WallTime),
    /// Likewise for its ancestors' alone, as it was told when it opened. `None` once those count as expired.
    pub inherited_until: Option<(GroupTime, keys::WallTime)>,
    /// The id of the last forced rekey that it has applied.
    pub last_rekey: Option<u64>,
    /// The ids of the last few, since shards may apply them in different orders. Only the metrics give these.
    #[serde(skip)]
    pub recent_rekeys: Vec<u64>,
    /// When it committed that or, if it has had none, its first report.
    pub keys_since: Option<GroupTime>,
    /// It refuses new reports, because fewer than three of its live voters have room for them.
    pub out_of_space: bool,
    /// How much of its history is in the archive, and what holds up the rest.
    pub archive: ArchiveProgress,
    /// How well the rest of its history is protected.
    pub history: HistoryStatus,
    /// `None` unless the replica leads a shard.
    pub evidence: Option<ShardEvidence>,
    /// Set while it waits for `wrenfield restore`.
    pub rolled_back: Option<Rollback>,
    /// A few of the vehicles that it has turned away in the last minute, the latest first.
    pub turned_away: Vec<TurnedAway>,
    /// What its vehicles say that it has lost. They may lie, so this has no part in any assessment.
    #[serde(default, with = "directory::since_v2::hint")]
    pub alarms: crate::AlarmStatus,
    /// What is in its vehicles' mailboxes, while it is open.
    #[serde(default, with = "directory::since_v2::hint")]
    pub commands: crate::mail::Totals,
    /// After an unsafe recovery, it serves nobody until it has had the operator's list of endings.
    #[serde(default, with = "directory::since_v4::hint")]
    pub awaits_endings: bool,
    /// `None` unless it leads an open shard, and has counted its vehicles. Only the metrics give this.
    #[serde(skip)]
    pub roll_call: Option<crate::RollCall>,
}

/// A vehicle that is sending although it is revoked or over its quota.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnedAway {
    /// The vehicle's.
    pub session: SessionId,
    /// `None` if it has never been registered.
    pub name: Option<crate::Name>,
    /// Which of the two it is.
    pub why: crate::Dropped,
}

/// How a shard knows that it has gone back to a copy of its disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rollback {
    /// After a blackout or an unsafe recovery, the archive cannot be asked what the log may have lost.
    Unchecked,
    /// The data directory is a copy, and no server that has an original has begun an era.
    CopiedDisk,
    /// The archive has a backup or a footprint from after the end of its log.
    BehindBackup,
    /// A server of release 0.1.0 is part way through a restore in place.
    Shut,
}

/// What a shard's own log says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardStage {
    /// It has yet to get all its sessions from its parent.
    Importing {
        /// For how long its present leader has been waiting.
        for_ms: u64,
    },
    /// It takes reports.
    Open,
    /// It has split, and only keeps the history that it made.
    Closed {
        /// The shards that have its sessions.
        children: [ShardId; 2],
    },
}

impl GroupStatus {
    /// How far a server's wall clock is ahead of the dates that reports are given. `None` for a reading that seems
    /// over 5 s old: group time may have leapt since, which would make a right clock look slow by as much.
    pub fn clock_skew_ms(&self, id: ServerId) -> Option<i64> {
        let server = self.servers.get(&id)?;
        if self.time?.since(server.time?).as_secs() >= 5 {
            return None;
        }
        let date = ClockOffset::between(self.time?, self.date?).date_at(server.time?);
        Some(server.wall_clock.ms_ahead_of(date))
    }
}

/// How far a shard has got with the archive. Only its leader knows more than `epoch` and `bytes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveProgress {
    /// No upload that was begun under earlier settings will count.
    pub epoch: u64,
    /// The total size of its archived objects.
    pub bytes: u64,
    /// How long ago its oldest local segment was due to be archived.
    pub behind_s: u64,
    /// Why the last upload or deletion failed, until one succeeds.
    pub obstacle: Option<String>,
    /// The paths of some objects that are missing or damaged.
    pub damaged: Vec<String>,
    /// How many objects a lost history's purge has replaced. They cannot be read until the shard has made them again.
    pub to_remake: u64,
    /// The path of one that the store would not give, and has not given since.
    pub refused: Option<String>,
    /// The date of the last backup that its present leader has made.
    pub backed_up: Option<keys::WallTime>,
    /// The age of the oldest report that a restore from the store alone would lack. A new leader may not know it yet.
    #[serde(default, with = "directory::since_v4::hint")]
    pub lacks_s: Option<u64>,
}

impl ArchiveProgress {
    /// In the obstacle of a purge that waits for the folder of the group that this one replaced. The operator deletes that
    /// only once this group is healthy, and nothing but the purge waits meanwhile.
    pub const AWAITS_THE_ORIGINAL: &str = "which this group was restored from";

    /// Whether an obstacle says that something has failed.
    pub fn is_a_fault(obstacle: &str) -> bool {
        !obstacle.contains(Self::AWAITS_THE_ORIGINAL)
    }

    /// Whether it has such an obstacle.
    pub fn is_held_up(&self) -> bool {
        self.obstacle.as_deref().is_some_and(Self::is_a_fault)
    }

    /// The obstacle of a shard whose store has a note that the group had left it for `next`, or for none.
    pub fn forgotten_move(next: Option<&str>) -> String {
        format!(
            "the group had left this store before its unsafe recovery, so run `wrenfield archive {}` again. Only if that \
             never took effect, delete the note `left` from the group's folder instead",
            next.map_or("off".into(), |url| format!("set {url}"))
        )
    }
}

/// How safe a shard's history is. Only a leader knows of anything to repair.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// How many the shard has.
    pub segments: u64,
    /// Those of which some server lacks its share, or cannot be heard.
    pub segments_to_repair: u64,
    /// The fewest further disks that any of those can lose. Full protection is 2.
    pub spare_disks: Option<u8>,
    /// What no server has any longer, although every holder has answered.
    pub unreadable: Vec<Gap>,
    /// What an operator has abandoned. In a [`GroupStatus`], that includes any that only its children know of.
    pub lost: Vec<Gap>,
    /// The erased reports whose bytes may still be somewhere.
    pub erasures: ErasureStatus,
    /// How many others have left the holders and the present store.
    #[serde(default, with = "directory::since_v3::hint")]
    pub erasures_finished: u32,
}

/// What a shard has yet to do about its erasures. Only its leader knows of `servers` and `archive`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureStatus {
    /// How many are unfinished.
    pub outstanding: u64,
    /// The first few of those.
    pub oldest: Vec<OutstandingErasure>,
    /// The segments that the present purge has yet to write again.
    pub segments: u64,
    /// The holders that have yet to show that their disks are clean of what has been purged from the segments.
    /// One that has come back on an old disk is here even if no erasure is unfinished.
    pub servers: Vec<ServerId>,
    /// The store may still have objects that a purge has replaced, or a backup from before an erasure.
    pub archive: bool,
    /// How long a purge of its archive takes.
    #[serde(default, with = "directory::since_v4::hint")]
    pub pace: directory::PurgePace,
}

/// One whose reports are hidden, but may not be gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutstandingErasure {
    /// Whose reports.
    pub session: SessionId,
    /// Since it was asked for.
    pub age_s: u64,
    /// Its purge has begun.
    pub is_due: bool,
    /// `None` if the vehicle has never been registered, or the shard has no leader.
    pub name: Option<crate::Name>,
}

/// All the reports of a range of sessions that were received in a span of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The lowest id in the range.
    pub first_session: SessionId,
    /// The highest id in the range.
    pub last_session: SessionId,
    /// The start of the span.
    pub from: WallTime,
    /// The end of the span.
    pub until: WallTime,
}

impl Gap {
    /// Of every session under `prefix`.
    pub fn of_prefix(prefix: wire::Prefix, dates: std::ops::Range<WallTime>) -> Self {
        Self {
            first_session: SessionId::new(prefix, 0),
            last_session: SessionId::new(prefix, u64::MAX),
            from: dates.start,
            until: dates.end,
        }
    }
}

impl std::fmt::Display for Gap {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            first_session,
            last_session,
            from,
            until,
        } = self;
        write!(
            f,
            "sessions {first_session} to {last_session}, from {} until {}",
            date(*from),
            date(*until)
        )
    }
}

/// In RFC 3339 to the millisecond, which `--since` takes, unless its year would need five digits.
fn date(date: WallTime) -> String {
    const YEAR_10_000: WallTime = WallTime(253_402_300_800_000);
    match date < YEAR_10_000 {
        true => {
            let date = std::time::UNIX_EPOCH + date.since(WallTime(0));
            humantime::format_rfc3339_millis(date).to_string()
        }
        false => format!("{} ms since 1970", date.0),
    }
}

impl LogStatus {
    /// The server that this view is from, if it leads the log, can commit, and has applied all that is committed.
    pub fn settled_leader(&self) -> Option<ServerId> {
        let raft = &self.replica;
        let is_settled =
            raft.recovered && raft.waiting_for.is_empty() && raft.applied >= raft.commit;
        raft.leader.filter(|&it| it == self.seen_by && is_settled)
    }

    /// Whether it leads and is committing what it is given. Only the leader itself can vouch for that.
    pub fn is_leading(&self) -> bool {
        self.replica.leader == Some(self.seen_by)
            && self.replica.waiting_for.is_empty()
            && !self.replica.short
    }

    /// Those of the awaited voters that answer their leader, and have only to catch up.
    pub fn awaited_but_live(&self) -> impl Iterator<Item = ServerId> {
        let live = self
            .replica
            .followers
            .iter()
            .filter(|it| it.live)
            .map(|it| it.server);
        live.chain([self.seen_by])
            .filter(|server| self.replica.waiting_for.contains(server))
    }

    /// The voters that are down, behind, or not yet recovered since a restart. Only a leader knows of any.
    pub fn lagging(&self) -> impl Iterator<Item = ServerId> {
        let behind = self
            .replica
            .followers
            .iter()
            .filter(|it| !(it.live && it.recovered && it.caught_up));
        behind
            .map(|it| it.server)
            .filter(|server| self.replica.voters.contains(server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_span_is_given_in_dates() {
        let gap = Gap {
            first_session: SessionId(1),
            last_session: SessionId(2),
            from: WallTime(1_800_000_000_001),
            until: WallTime(u64::MAX),
        };
        let words = "from 2027-01-15T08:00:00.001Z until 18446744073709551615 ms since 1970";
        assert!(gap.to_string().ends_with(words), "{gap}");
    }
}
