//! When servers that have no time may give up on learning it, and read their wall clocks instead.
//!
//! Keys are safe whoever begins an era and at whatever time, since shards then end every ticket. What is at
//! stake is a needless handshake for the whole fleet, and group time being pushed ahead for good. So wall clocks
//! set group time only if most of the group has been heard. A log that has a quorum does not wait long for that. It
//! goes on from its last entry instead, since it may only be cut off from servers that have kept the time.
//!
//! Only a server that leads a log begins an era. It has applied that whole log, so slow wall clocks cannot put it
//! before the last entry. And servers that every log has left behind can elect nobody, so they begin none,
//! though they may be most of the timekeepers that they know of.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{Layout, LogId, REPLICAS, ServerId};

/// An answer counts for this long. Servers ask five times a second.
const ANSWER_LASTS: Duration = Duration::from_secs(1);
/// How long most timekeepers wait for the rest, one of which may have kept the time.
const WAIT_FOR_STRAGGLERS: Duration = Duration::from_secs(1);
/// How long a log's leader waits for most timekeepers. It outlasts a reconnection.
const WAIT_FOR_TIMEKEEPERS: Duration = Duration::from_secs(3);
/// Enough that a few wrong wall clocks are outvoted, and few enough that 480 servers can all ask them.
const MAX_TIMEKEEPERS: usize = 15;

#[derive(Default)]
pub(crate) struct ColdStart {
    /// Wall clocks of peers that have no time either, and when each was read.
    walls: BTreeMap<ServerId, (Duration, Duration)>,
    timekeepers_since: Option<Duration>,
    quorum_since: Option<Duration>,
}

/// What the wall clocks say, as spans since 1970.
pub(crate) struct Walls {
    /// The latest that most timekeepers have reached, or `None` if fewer have answered. One of them is
    /// likely to be right, and group time can never be taken back.
    pub cautious: Option<Duration>,
    /// A wrong date can be taken back, so it gets the best guess.
    pub median: Duration,
}

impl ColdStart {
    /// `peer` has promptly said that it has no time.
    pub fn answered(&mut self, peer: ServerId, wall: Duration, now: Duration) {
        self.walls.insert(peer, (wall, now));
    }

    /// Call on every tick until the time is known. `led` are the logs that this server leads.
    pub fn decide(&mut self, layout: &Layout, led: &[LogId], now: Duration) -> Option<Walls> {
        self.walls
            .retain(|_, (_, read_at)| now < *read_at + ANSWER_LASTS);
        let read = |servers: &BTreeSet<ServerId>| {
            let readings = servers.iter().filter_map(|id| self.walls.get(id));
            let mut walls =
                Vec::from_iter(readings.map(|&(wall, at)| wall.saturating_add(now - at)));
            walls.sort_unstable();
            walls
        };
        let timekeepers = timekeepers(layout);
        let (mut walls, majority) = (read(&timekeepers), timekeepers.len() / 2 + 1);
        let mut quorums = led.iter().map(|&log| holders_of(log, layout));
        let quorum =
            quorums.find(|holders| read(holders).len() >= holders.len().clamp(1, REPLICAS / 2 + 1));

        let has_most = held_for(
            &mut self.timekeepers_since,
            walls.len() >= majority && !led.is_empty(),
            now,
        );
        let has_quorum = held_for(&mut self.quorum_since, quorum.is_some(), now);
        if has_most
            .is_some_and(|held| held >= WAIT_FOR_STRAGGLERS || walls.len() == timekeepers.len())
        {
            return Some(Walls {
                cautious: Some(walls[walls.len() - majority]),
                median: walls[walls.len() / 2],
            });
        }
        let holders = quorum.filter(|_| has_quorum >= Some(WAIT_FOR_TIMEKEEPERS))?;
        walls = read(&(&timekeepers | &holders));
        Some(Walls {
            cautious: None,
            median: walls[walls.len() / 2],
        })
    }
}

/// For how long `holds` has been true at every call.
fn held_for(since: &mut Option<Duration>, holds: bool, now: Duration) -> Option<Duration> {
    *since = holds.then(|| since.unwrap_or(now));
    since.map(|since| now - since)
}

/// Whom `me` asks for the time.
pub(crate) fn servers_to_ask(me: ServerId, layout: &Layout) -> BTreeSet<ServerId> {
    let neighbours = layout
        .logs_held_by(me)
        .flat_map(|log| holders_of(log, layout));
    neighbours.chain(timekeepers(layout)).collect()
}

/// The servers whose wall clocks count, spread evenly over the group.
fn timekeepers(layout: &Layout) -> BTreeSet<ServerId> {
    let servers = Vec::from_iter(layout.holders());
    let count = servers.len().min(MAX_TIMEKEEPERS);
    (0..count)
        .map(|nth| servers[nth * servers.len() / count])
        .collect()
}

fn holders_of(log: LogId, layout: &Layout) -> BTreeSet<ServerId> {
    layout
        .placement(log)
        .map(|placement| &placement.holders - &layout.removed)
        .unwrap_or_default()
}
