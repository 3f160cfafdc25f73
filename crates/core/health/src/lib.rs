//! Whether a group is healthy: a few [claims](Claim), each of which holds only if it has lately been shown to.
//!
//! A list of known problems would call every new kind of problem healthy. Here a new kind shows as a probe that
//! does not commit, a read that does not return, or a disk that has not been heard from.
//!
//! This is the only judge. `status`, its exit code, the status page and the simulation use [`Assessment::of`], and the
//! metrics use its halves, [`judge_log`] and [`judge_server`]. It touches no socket, disk or clock.

mod doubt;
mod logs;
mod removal;
mod roles;
mod servers;
mod upgrade;

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, ServerId};
pub use doubt::{Claim, Doubt, Reason, Standing, Subject};
pub use logs::judge_log;
pub use removal::{Objection, Removal, objections};
pub use roles::{Role, Roles};
use serde::Serialize;
pub use servers::{can_receive, judge_server};
use types::{Check, GroupStatus, Health, Scrub, ShardEvidence};
pub use upgrade::Upgrade;

/// A server that fails is believed by its leaders for up to 2.5 s more.
const MIN_EVIDENCE_AGE: Duration = Duration::from_secs(3);
/// Well above the time that an answer takes to arrive, and the drift of a laptop's clock.
const MAX_SKEW: Duration = Duration::from_secs(5);
/// The control group keeps at least ten minutes of keys ahead, so less means that it is not working.
const KEYS_RUNNING_LOW: Duration = Duration::from_secs(9 * 60);

/// Every claim holds but for these doubts.
#[derive(Clone, Debug)]
pub struct Assessment {
    pub doubts: Vec<Doubt>,
}

/// The assessment in a word, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Healthy,
    /// Nothing is known to be wrong, but some claim has yet to be shown.
    Unproven,
    /// Every vehicle's reports are being acknowledged, but another claim fails.
    Degraded,
    /// Some vehicles' reports are waiting.
    Stalled,
}

/// What the caller can see, and the servers cannot.
#[derive(Default)]
pub struct Outside {
    /// It has put each server's own answer in the status, and taken out those that gave none.
    pub has_asked_each_server: bool,
    /// How far the dates that reports are given are ahead of its clock. Servers that are all wrong alike cannot tell.
    pub date_skew_ms: Option<i64>,
    /// The servers that routes lead to, if the group has a router of its own.
    pub routed: Option<BTreeSet<ServerId>>,
    /// To how many peers each server is connected, if it was asked.
    pub connections: std::collections::BTreeMap<ServerId, u64>,
}

impl Assessment {
    pub fn of(status: &GroupStatus, outside: &Outside) -> Self {
        let mut doubts = Vec::new();
        let roles = Roles::of_group(status);
        for (log, seen) in &status.logs {
            doubts.extend(judge_log(
                (*log, roles.of(*log)),
                seen.as_ref(),
                &status.layout,
                &status.servers,
            ));
        }
        // Each server takes part in one move at a time, so a log may be waiting for its turn.
        for log in status.layout.logs_too_much_in_one_zone() {
            let (claim, subject) = (Claim::Service, Subject::Log(log));
            if !doubts
                .iter()
                .any(|it| (it.claim, it.subject) == (claim, subject))
            {
                doubts.push(Doubt::new(claim, subject, Reason::Moving));
            }
        }
        doubts.extend(servers::judge_connections(status, &outside.connections));
        let knows_of_all = outside.has_asked_each_server || has_heard_from_control(status);
        for (id, _) in status.layout.servers() {
            let doubt = |claim, reason| Doubt::new(claim, Subject::Server(id), reason);
            let Some(server) = status.servers.get(&id) else {
                let reason = if knows_of_all {
                    Reason::Silent
                } else {
                    Reason::NoCheckIns
                };
                doubts.extend([
                    doubt(Claim::Service, reason),
                    doubt(Claim::Room, Reason::DiskUnmeasured),
                ]);
                continue;
            };
            doubts.extend(judge_server(id, server, status.clock_skew_ms(id)));
            let is_routed = outside
                .routed
                .as_ref()
                .is_none_or(|routed| routed.contains(&id));
            let is_missed = !is_routed && server.health == Health::Healthy;
            doubts.extend(is_missed.then(|| doubt(Claim::Service, Reason::Unrouted)));
        }

        let keys_last = status
            .keys_until
            .zip(status.time)
            .map(|(until, now)| until.since(now));
        let no_receiver = if knows_of_all {
            Reason::NoReceiver
        } else {
            Reason::NoCheckIns
        };
        let is_paused = status
            .archive
            .as_ref()
            .is_some_and(|it| it.paused || it.unconfirmed_in(&status.layout).next().is_some());
        let mut epochs = status
            .logs
            .iter()
            .flat_map(|(_, seen)| seen)
            .map(|seen| seen.archive.epoch);
        let is_outdated = status
            .archive
            .as_ref()
            .is_some_and(|it| epochs.any(|epoch| epoch > it.epoch));
        let of_the_group = [
            (
                servers::receivers(status).next().is_some(),
                Claim::Acks,
                no_receiver,
            ),
            (
                outside
                    .routed
                    .as_ref()
                    .is_none_or(|routed| !routed.is_empty()),
                Claim::Acks,
                Reason::Unrouted,
            ),
            (
                !is_paused && !is_outdated,
                Claim::Room,
                Reason::ArchiveHeldUp,
            ),
            (
                keys_last.is_none_or(|left| left >= KEYS_RUNNING_LOW),
                Claim::Service,
                Reason::KeysRunningLow,
            ),
            (
                !outside.date_skew_ms.is_some_and(is_skewed),
                Claim::Service,
                Reason::ClockWrong,
            ),
            (
                status.layout.regions_without_room(|_| true).is_empty(),
                Claim::Service,
                Reason::TooFewServers,
            ),
        ];
        let failed = of_the_group.into_iter().filter(|(holds, ..)| !holds);
        doubts.extend(failed.map(|(_, claim, reason)| Doubt::new(claim, Subject::Group, reason)));
        Self { doubts }
    }

    pub fn condition(&self) -> Condition {
        self.doubts
            .iter()
            .map(Doubt::condition)
            .max()
            .unwrap_or(Condition::Healthy)
    }

    /// A shard acknowledges nothing, however well it is, if no server can take its vehicles' packets.
    pub fn condition_of(&self, log: LogId) -> Condition {
        let conditions =
            self.doubts
                .iter()
                .filter_map(|doubt| match (doubt.subject, doubt.claim) {
                    (Subject::Log(LogId::Control), _)
                        if log == LogId::Control && doubt.reason == Reason::NoLeader =>
                    {
                        Some(Condition::Stalled)
                    }
                    (Subject::Log(it), _) if it == log => Some(doubt.condition()),
                    (Subject::Group, Claim::Acks) if log != LogId::Control => {
                        Some(doubt.condition())
                    }
                    _ => None,
                });
        conditions.max().unwrap_or(Condition::Healthy)
    }

    pub fn standing(&self, claim: Claim) -> Standing {
        Standing::of(claim, &self.doubts)
    }
}

/// How old the oldest evidence behind an assessment may be. Whoever has just done something to the group should
/// believe nothing until this is less than the time since.
pub fn age_of_assessment(status: &GroupStatus) -> Duration {
    let sampled = evidence_of_shards(status).filter(|it| it.archive_read == Check::Passed);
    let ages = sampled.map(|it| Duration::from_millis(it.archive_age_ms));
    ages.fold(age_of_objections(status, Removal::Wipe), Duration::max)
}

/// Likewise for [`objections`], which do not depend on the archive or, for a stop, on listings of the disks.
pub fn age_of_objections(status: &GroupStatus, removal: Removal) -> Duration {
    let checks = evidence_of_shards(status)
        .filter(|it| (it.probe, it.local_read) == (Check::Passed, Check::Passed));
    let servers = status
        .servers
        .values()
        .filter(|it| it.scrub != Scrub::Unlisted && removal == Removal::Wipe);
    let listings = servers.filter_map(|server| {
        Some(Duration::from_millis(server.listed_ms_ago?) + status.time?.since(server.time?))
    });
    let ages = checks
        .map(|it| Duration::from_millis(it.age_ms))
        .chain(listings);
    // A follower counts as caught up for a second after a probe that it has missed.
    ages.map(|age| age + Duration::from_secs(1))
        .fold(MIN_EVIDENCE_AGE, Duration::max)
}

fn evidence_of_shards(status: &GroupStatus) -> impl Iterator<Item = &ShardEvidence> {
    status
        .logs
        .iter()
        .filter_map(|(_, seen)| seen.as_ref()?.evidence.as_ref())
}

/// Whether a clock that is this far ahead is wrong enough to matter.
pub fn is_skewed(skew_ms: i64) -> bool {
    Duration::from_millis(skew_ms.unsigned_abs()) > MAX_SKEW
}

/// If so, a server that the status leaves out has not checked in lately.
fn has_heard_from_control(status: &GroupStatus) -> bool {
    let control = status.logs.iter().find(|(log, _)| *log == LogId::Control);
    control
        .and_then(|(_, seen)| seen.as_ref())
        .is_some_and(|seen| seen.is_leading())
}
