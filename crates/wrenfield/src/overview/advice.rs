//! What is wrong with the group, and what an operator can do about it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use api::Health;
use directory::{LogId, REPLICAS, ServerId};
use storage::{CopyProgress, ReplicaStatus};

use super::{Condition, Log, Loss, Overview, Server};
use crate::text;

/// The control group keeps at least ten minutes of keys ahead, so less means that it is not working.
const KEYS_RUNNING_LOW: Duration = Duration::from_secs(9 * 60);

impl Overview {
    pub(super) fn advise(&self) -> Vec<String> {
        let mut advice = self.about_losses();
        advice.extend(self.about_stalled_logs());
        advice.extend(self.servers.iter().filter_map(|server| self.about_catching_up(server)));
        advice.extend(self.about_history());
        advice.extend(self.about_disks());
        advice.extend(self.about_the_archive());
        let keys_last = self.keys_last_s.map(Duration::from_secs).filter(|left| *left < KEYS_RUNNING_LOW);
        advice.extend(keys_last.map(|left| {
            format!(
                "Keys run out in {}, and acks stop with them. Bring the control group back.",
                text::span(left)
            )
        }));
        advice.extend(self.about_the_router());
        advice.extend(self.about_clocks());
        let repairing = self.logs_where(|log| log.history.segments_to_repair > 0);
        advice.extend(self.servers.iter().filter_map(|server| server.advice(&repairing)));

        let thin = self.logs_where(|log| log.condition == Condition::Degraded);
        if !thin.is_empty() {
            advice.push(format!("Working with fewer than 5 current copies: {}.", text::logs(&thin)));
        }
        if self.servers.len() < REPLICAS {
            advice.push(format!("Repair needs {REPLICAS} servers. Run `wrenfield add`."));
        }
        advice
    }

    fn about_losses(&self) -> Vec<String> {
        const REMOVED: &str = "Three or more replicas have been removed";
        const WRITE_OFF: &str = "To go on could lose acknowledged reports, so that waits for you: \
             see `wrenfield write-off --help`.";
        let about = |(loss, what, remedy): (Loss, &str, &str)| {
            let logs = self.logs_where(|log| log.condition == Condition::Stalled && log.loss == Some(loss));
            (!logs.is_empty()).then(|| format!("{what}: {}. {remedy}", text::logs(&logs)))
        };
        let emptied = self.logs().filter(|log| log.loss == Some(Loss::Emptied)).flat_map(|log| &log.blank);
        let emptied = text::list(BTreeSet::from_iter(emptied));
        let losses = [
            (
                Loss::NotBegun,
                "Only empty disks answer for",
                "If the group is new, run `wrenfield bootstrap`.",
            ),
            (
                Loss::Emptied,
                &format!("Three or more replicas are lost, counting the empty disks of {emptied}"),
                WRITE_OFF,
            ),
            (Loss::Unaccepted, REMOVED, WRITE_OFF),
            (Loss::WrittenOff, REMOVED, "They are written off, and acks resume once others replace them."),
        ];
        losses.into_iter().filter_map(about).collect()
    }

    /// One line for each set of servers that is holding logs up.
    fn about_stalled_logs(&self) -> Vec<String> {
        let mut by_cause = BTreeMap::<Vec<ServerId>, Vec<LogId>>::new();
        for log in self.logs().filter(|log| log.condition == Condition::Stalled && !log.out_of_space) {
            let mut awaited = self.holding_up(log);
            awaited.retain(|server| !log.catching_up.contains(server));
            if awaited.is_empty() && !log.catching_up.is_empty() {
                continue;
            }
            // Otherwise its loss is the cause, and has been given.
            if log.loss.is_none() || log.loss == Some(Loss::WrittenOff) && !awaited.is_empty() {
                by_cause.entry(awaited).or_default().push(log.id);
            }
        }
        let advise = |(awaited, logs): (Vec<ServerId>, Vec<LogId>)| {
            let logs = text::logs(&logs);
            let (servers, them) = match awaited[..] {
                [] => return format!("Electing a leader: {logs}. That takes under a second."),
                [only] => (format!("server {only}"), "it"),
                _ => (format!("servers {}", text::list(&awaited)), "them"),
            };
            format!(
                "Waiting for {servers}: {logs}. Start {them} again, or mend the network to {them}. \
                 If one is gone for good, and only then, run `wrenfield remove ID`."
            )
        };
        by_cause.into_iter().rev().map(advise).collect()
    }

    /// A server that is up needs no starting, so this says what else would end the wait for it.
    fn about_catching_up(&self, server: &Server) -> Option<String> {
        let (id, logs) = (server.id, self.logs_where(|log| log.catching_up.contains(&server.id)));
        let remedy = if logs.iter().any(|log| server.fetching.contains(log)) {
            "Acks resume when it has fetched their checkpoints. If that lasts, look at the network to it."
        } else {
            "It answers, but has not saved the next entries. Look at its disk, and the network to it."
        };
        (!logs.is_empty())
            .then(|| format!("Waiting for server {id} to catch up: {}. {remedy}", text::logs(&logs)))
    }

    /// A log none of whose replicas answered cannot say itself, but its silent voters tell.
    fn holding_up(&self, log: &Log) -> Vec<ServerId> {
        let silent = self.servers.iter().filter(|it| it.health.is_none() && log.voters.contains(&it.id));
        let silent: Vec<_> = silent.map(|server| server.id).collect();
        let has_majority = 2 * silent.len() < log.voters.len();
        if log.waiting_for.is_empty() && !has_majority { silent } else { log.waiting_for.clone() }
    }

    fn about_the_router(&self) -> Option<String> {
        let router = self.router.as_ref()?;
        if router.status.is_none() {
            return Some("The router does not answer. Start it with `wrenfield router`.".into());
        }
        let announced = router.announced();
        let unrouted =
            |it: &&Server| it.health == Some(Health::Healthy) && !announced.contains(it.name.as_str());
        let unrouted: Vec<_> = self.servers.iter().filter(unrouted).collect();
        let refuses_it = |it: &&Server| it.counters.as_ref().is_some_and(|it| it.socket.not_from_router > 0);
        let remedy = if unrouted.iter().any(refuses_it) {
            "Datagrams are being dropped for their source: list the router's in `behind_router.addresses`."
        } else {
            "If that lasts, look at the servers in router.toml."
        };
        let names = text::list(unrouted.iter().map(|server| &server.name));
        (!unrouted.is_empty()).then(|| format!("No route leads to {names} yet. {remedy}"))
    }

    pub(super) fn logs_where(&self, wanted: impl Fn(&Log) -> bool) -> Vec<LogId> {
        self.logs().filter(|log| wanted(log)).map(|log| log.id).collect()
    }
}

impl Server {
    /// Its work on history matters only for the logs that are `repairing`. The rest is compaction.
    fn advice(&self, repairing: &[LogId]) -> Option<String> {
        let id = self.id;
        let replicas = self.counters.iter().flat_map(|counters| &counters.storage.replicas);
        let repairs: Vec<_> =
            replicas.filter(|it| repairing.contains(&it.log)).filter_map(repair_of).collect();
        let slowness = self.slow.and_then(|cause| ailment(cause.into())).filter(|_| !self.draining);
        let trouble = match (self.health.map(ailment), &self.complaint) {
            (_, Some(complaint)) => format!("says: {complaint}"),
            (None, _) => {
                format!("does not answer. Start it, or if it is gone for good run `wrenfield remove {id}`")
            }
            (Some(Some(ailment)), _) if self.health != Some(Health::Draining) => ailment.into(),
            _ if slowness.is_some() => format!("{}. It stays in the routes, as too many are out", slowness?),
            _ if !repairs.is_empty() => text::list(repairs),
            _ if !self.fetching.is_empty() => {
                format!("is copying {} from its peers", text::logs(&self.fetching))
            }
            _ if self.draining && self.holds == 0 => format!("is drained. Run `wrenfield remove {id}`"),
            _ if self.draining => format!("is draining, with {} to go", text::count(self.holds, "replica")),
            (Some(_), _) => return None,
        };
        Some(format!("Server {id} ({}) {trouble}.", self.name))
    }
}

/// Follows "server 7". `None` for a healthy one.
pub fn ailment(health: Health) -> Option<&'static str> {
    Some(match health {
        Health::Healthy => return None,
        Health::NoTime => "has yet to learn the time from its peers",
        Health::NoKeys => {
            "has no current keys, and needs a peer that has them, or else `wrenfield rekey --fresh`"
        }
        Health::NoNonces => "has yet to be granted nonces by any shard",
        Health::CutOff => "cannot reach other sites, or most of the shards around it",
        Health::CatchingUp => "is catching up on what it missed",
        Health::SlowNetwork => "is slow: its network is late, narrow or lossy, compared with its peers'",
        Health::SlowDisk => "is slow: its disk takes far longer to write than its peers' disks",
        Health::SlowCpu => "is slow: it is starved of CPU, or keeps being frozen",
        Health::Stopping => "is stopping",
        Health::Draining => "is draining",
        Health::Removed => "has been removed, and can be stopped",
    })
}

/// How far a copy has got, if one is under way.
fn repair_of(&ReplicaStatus { log, copy, .. }: &ReplicaStatus) -> Option<String> {
    let CopyProgress { bytes, bytes_received } = copy?;
    Some(format!(
        "is rebuilding its history of {log} (has {}% of the next piece)",
        100 * bytes_received / bytes.max(1)
    ))
}
