//! What a driver sees seldom. These are JSON lines, so that whoever injects faults on other machines can
//! write their own.

use directory::Bucket;
use serde::{Deserialize, Serialize};
use workload::ServerName;

use super::Time;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "note", rename_all = "snake_case", deny_unknown_fields)]
pub enum Note {
    /// The group was founded for this run, so every session starts empty.
    Founded,
    /// The workload's time 0.
    Began {
        at: Time,
    },
    /// This driver's drain ended: all its reports were acknowledged, or the time ran out.
    Drained {
        at: Time,
    },
    /// A run of the timeline really changed something: a server stopped, came back or joined, a
    /// partition began or healed. Without these, runs are taken to have kept to the file's times.
    Changed {
        at: Time,
        run: usize,
        what: String,
    },
    /// `issued` is when its first attempt was begun. A rekey that never succeeded is `Unfinished`.
    Rekeyed {
        issued: Time,
        succeeded: Time,
    },
    /// A command had not succeeded when the drain ended.
    Unfinished {
        command: String,
    },
    /// A server exited without being told to.
    Exited {
        at: Time,
        server: ServerName,
        how: String,
    },
    /// Around time 0, before faults, and at the end.
    Leaders {
        at: Time,
        leads: Vec<Lead>,
    },
    Usage(Usage),
    /// `vehicle` is one of those in `[commands]`. Notes of this kind are written in order of time.
    Mail {
        at: Time,
        vehicle: u32,
        what: super::Mail,
    },
    /// How far a driver fell short of its vehicles, beyond the lag of their reports: the longest that it put off a
    /// backlog's packet or a hello, and the datagrams that its router had no time for.
    Strain {
        longest_put_off_us: u64,
        router_dropped: u64,
        router_dropped_bulk: u64,
    },
    /// What a server that was running used in the last 20 s of the workload.
    LateCpu {
        server: ServerName,
        cpu_us: u64,
    },
    /// What the archive held at the end. `bytes_nowhere_else` were on no server's disk.
    Archive {
        reports: u64,
        bytes: u64,
        bytes_nowhere_else: u64,
    },
    /// Every second, by a driver whose servers all share one disk.
    Disk(DiskTotals),
    /// Every second, by a driver that carries the packets between sites.
    Wan(WanTotals),
    /// Written last by every writer, to show that its notes were not cut short.
    End,
    /// Disks were read while their servers were stopped; [`Writer::disk`](super::Writer::disk) has what
    /// they held. None of them had stopped before `at`. `unread` are the other members, which may hold
    /// anything.
    Survey {
        survey: u32,
        at: Time,
        unread: Vec<ServerName>,
    },
}

/// Who leads one log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lead {
    pub log: String,
    pub term: u64,
    pub leader: Option<ServerName>,
    /// `None` unless it is a shard that has not been split.
    pub sessions: Option<Bucket>,
}

/// What one server used, over all its restarts, from time 0 to the end of the drain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Usage {
    pub server: ServerName,
    /// User and system.
    pub cpu_us: u64,
    pub peak_rss_bytes: u64,
    /// Sent to other servers.
    pub peer_messages: u64,
    pub peer_bytes: u64,
    /// A drill counts compaction's until every report is in its long-term form.
    #[serde(default)]
    pub between_sites: types::BetweenSites,
    /// Its history segments at the end, and how many reports they hold.
    pub history_bytes: u64,
    pub history_reports: u64,
    /// These two run on until every report is in its long-term form. A driver that does not own the
    /// server's machine cannot tell them.
    #[serde(default)]
    pub written_bytes: Option<u64>,
    #[serde(default)]
    pub stored_bytes: Option<u64>,
}

/// What has been written to a disk, by anyone, since its machine started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskTotals {
    pub at: Time,
    pub writes: u64,
    pub bytes: u64,
    /// Summed over the writes, with their time in the queue.
    pub write_ms: u64,
}

/// What has crossed between sites since the group was started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WanTotals {
    pub at: Time,
    pub sites: Vec<LinkTotals>,
    /// Packets that were lost because the driver fell behind.
    pub overruns: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkTotals {
    pub up: QueueTotals,
    pub down: QueueTotals,
    /// Packets that the site sent, and `loss` took.
    pub lost: u64,
    /// What it sent to each site.
    pub bytes_to: Vec<u64>,
    /// The latest that the driver delivered one of its packets, since the note before.
    pub worst_lag_us: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QueueTotals {
    pub bytes: u64,
    pub packets: u64,
    pub dropped: u64,
    /// The time that those bytes took, while there was a rate.
    pub busy_ns: u64,
}
