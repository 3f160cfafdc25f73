//! What a workload's faults will ask of each server, known before anything starts. A server pays for
//! no mechanism that is never used on it, so a run without faults measures the bare product.

use std::collections::BTreeSet;

use anyhow::ensure;
use workload::{Action, Disk, Event, ServerName, StopHow, Timeline, Workload};

use crate::addresses::MAX_PER_SITE;

pub struct Needs {
    /// The initial voters, and then those that are added, in that order.
    pub servers: Vec<ServerName>,
    pub initial_voters: usize,
    /// Whether relays are to delay or cut anything between servers. A `[wan]` does that by itself.
    pub network: bool,
    /// Whether any server is to be cut off from others, or slowed.
    pub hurts_connections: bool,
    /// Those whose syncs are slowed or whose clocks are stepped.
    pub dials: BTreeSet<ServerName>,
    /// Those whose network is slowed.
    pub uplinks: BTreeSet<ServerName>,
    /// Those that must find their unsynced writes gone.
    pub volumes: BTreeSet<ServerName>,
}

impl Needs {
    pub fn of(workload: &Workload, timeline: &Timeline) -> anyhow::Result<Self> {
        let hit_by = |wanted: fn(&Event) -> bool| {
            let runs = timeline
                .runs
                .iter()
                .filter(move |run| wanted(&workload.events[run.event]));
            runs.flat_map(|run| run.servers.iter().copied())
        };
        let mut servers = Vec::from_iter(workload.cluster.servers());
        let initial_voters = servers.len();
        servers.extend(hit_by(|event| matches!(event.action, Action::Add { .. })));
        ensure!(
            servers.iter().all(|server| server.number <= MAX_PER_SITE),
            "the drill has addresses for {MAX_PER_SITE} servers a site; add some of them to other sites"
        );
        let has_distance = workload.cluster.site_rtt.iter().any(|rtt| !rtt.is_zero());
        let hurts_connections = workload
            .events
            .iter()
            .any(|event| matches!(event.action, Action::Partition { .. } | Action::SlowNet(_)));
        Ok(Self {
            servers,
            initial_voters,
            network: workload.wan.is_none() && (has_distance || hurts_connections),
            hurts_connections,
            uplinks: hit_by(|event| matches!(event.action, Action::SlowNet(_))).collect(),
            dials: hit_by(|event| {
                matches!(event.action, Action::SlowDisk { .. } | Action::Clock { .. })
            })
            .collect(),
            volumes: hit_by(undoes_unsynced_writes).collect(),
        })
    }
}

/// A power loss that is followed by an empty disk, an old one or no restart loses everything anyway.
pub fn undoes_unsynced_writes(event: &Event) -> bool {
    event.action
        == Action::Stop {
            how: StopHow::Power,
            disk: Disk::Kept,
        }
        && event.lasts.is_some()
}
