//! What can be claimed of one server, by what it has lately said of itself.

use std::{collections::BTreeMap, time::Duration};

use directory::ServerId;
use types::{GroupStatus, Health, ServerStatus};

use crate::{Claim, Doubt, Reason, Subject, is_skewed};

/// A forecast takes any burst for the usual rate, so only one this short is treated as a fact.
const MIN_ROOM: Duration = Duration::from_secs(2 * 60);
/// A burst is over sooner.
const MAX_SHEDDING_MS: u64 = 3_000;
/// Longer, since a reader that is refused loses only time, and a batch job may well ask in bursts.
const MAX_SHEDDING_QUERIES_MS: u64 = 10_000;

/// A server that starts dials one idle peer each half second. This is twice that, with some seconds to spare.
fn ms_to_connect(servers: usize) -> u64 {
    5_000 + 1_000 * servers as u64
}

/// Each server that has had the time must be connected to every other that has.
pub(crate) fn judge_connections(
    status: &GroupStatus,
    connections: &BTreeMap<ServerId, u64>,
) -> Vec<Doubt> {
    let needed_ms = ms_to_connect(status.layout.servers().count());
    let has_had_time = |id| {
        status
            .servers
            .get(id)
            .is_some_and(|it| it.uptime_ms > needed_ms)
    };
    let settled = Vec::from_iter(connections.iter().filter(|(id, _)| has_had_time(*id)));
    let short = settled
        .iter()
        .filter(|(_, peers)| **peers < settled.len() as u64 - 1);
    short
        .map(|(id, _)| Doubt::new(Claim::Service, Subject::Server(**id), Reason::Unconnected))
        .collect()
}

/// `clock_skew_ms` is how far its wall clock is ahead of the dates that reports are given.
pub fn judge_server(id: ServerId, server: &ServerStatus, clock_skew_ms: Option<i64>) -> Vec<Doubt> {
    let disk = server.disk.as_ref();
    let lasts = disk
        .and_then(|disk| disk.seconds_left)
        .map(Duration::from_secs);
    let conditions = [
        (disk.is_some(), Claim::Room, Reason::DiskUnmeasured),
        (
            disk.is_none_or(|disk| disk.space.can_spare(0)),
            Claim::Room,
            Reason::DiskNearlyFull,
        ),
        (
            lasts.is_none_or(|lasts| lasts >= MIN_ROOM),
            Claim::Room,
            Reason::DiskFillingUp,
        ),
        (
            server.health == Health::Healthy,
            Claim::Service,
            Reason::OutOfService,
        ),
        (server.forked.is_empty(), Claim::Service, Reason::Forked),
        (server.slow.is_none(), Claim::Service, Reason::Slow),
        (
            server.shedding_ms <= MAX_SHEDDING_MS,
            Claim::Service,
            Reason::Shedding,
        ),
        (
            server.shedding_queries_ms <= MAX_SHEDDING_QUERIES_MS,
            Claim::Service,
            Reason::SheddingQueries,
        ),
        (
            server.serves_queries,
            Claim::Service,
            Reason::RefusesQueries,
        ),
        (
            server.can_use_archive,
            Claim::Service,
            Reason::CannotUseArchive,
        ),
        (
            !clock_skew_ms.is_some_and(is_skewed),
            Claim::Service,
            Reason::ClockWrong,
        ),
    ];
    let failed = conditions.into_iter().filter(|(holds, ..)| !holds);
    failed
        .map(|(_, claim, reason)| Doubt::new(claim, Subject::Server(id), reason))
        .collect()
}

/// Whether it could answer a vehicle. Routes fall back on the unhealthy servers if there is no other.
pub fn can_receive(health: Health) -> bool {
    match health {
        Health::Healthy | Health::CatchingUp | Health::Draining => true,
        Health::SlowNetwork | Health::SlowDisk | Health::SlowCpu => true,
        Health::NoTime | Health::NoKeys | Health::NoNonces | Health::NotFinalised => false,
        Health::CutOff | Health::Stopping | Health::Removed | Health::CannotReply => false,
    }
}

pub(crate) fn receivers(status: &GroupStatus) -> impl Iterator<Item = ServerId> {
    let members = status
        .servers
        .iter()
        .filter(|(id, _)| !status.layout.removed.contains(id));
    members
        .filter(|(_, server)| can_receive(server.health))
        .map(|(id, _)| *id)
}
