//! A server's periodic questions to the group, and what it concludes about itself from the answers.

mod isolation;
mod minority;

use std::{collections::BTreeMap, time::Duration};

use directory::{Layout, LogId, ServerId};
use rand_chacha::ChaCha12Rng;
use wire::ShardId;

use self::{isolation::Isolation, minority::Minority};
use crate::{
    Health,
    context::Context,
    control::CHECK_IN_INTERVAL,
    messages::{Call, Message},
    rpc::Rpc,
    time::cold_start,
};

const ASK_TIME_INTERVAL: Duration = Duration::from_millis(200);
/// A shard that our own traffic has not had an answer from for this long is pinged.
const PING_INTERVAL: Duration = Duration::from_millis(600);
/// Outlasts a failover, so that a dead leader does not move its neighbours' routes too.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(2500);
/// Routes come back after this even to a server that is still behind, since it can receive all the same.
const MAX_CATCH_UP_TICKS: u32 = 50;
const MAX_SHARDS_WATCHED: usize = 8;
/// By then no deposed control leader can still be vouching for a directory older than our disk.
const SETTLE_AFTER_START: Duration = Duration::from_secs(10);

pub(crate) struct HealthMonitor {
    pub started: Duration,
    /// The roots that this site's vehicles are enrolled under. They grant nonces even when they have closed.
    pub nearby_roots: Vec<ShardId>,
    /// The shards that take those vehicles' reports.
    nearby: Vec<ShardId>,
    /// When a split brought each of those, until it has had time to answer.
    newcomers: BTreeMap<ShardId, Duration>,
    /// Since when each of those, or any shard that owes us a verdict, has been asked in vain.
    awaited: BTreeMap<ShardId, Duration>,
    pub isolation: Isolation,
    minority: Minority,
    /// For how much longer it may stay out of the routes in order to catch up.
    catch_up_ticks: u32,
    next_ping: Duration,
    next_check_in: Duration,
    was_slow: bool,
    next_time_ask: Duration,
    /// The last peer whose frames showed that it has the time.
    pub has_time: Option<ServerId>,
    /// The version that the control group last told this process was current.
    pub current_version: Option<u64>,
}

impl HealthMonitor {
    pub fn new(now: Duration, rng: &mut ChaCha12Rng) -> Self {
        Self {
            started: now,
            nearby_roots: Vec::new(),
            nearby: Vec::new(),
            newcomers: BTreeMap::new(),
            awaited: BTreeMap::new(),
            isolation: Isolation::new(rng),
            minority: Minority::default(),
            catch_up_ticks: 0,
            next_ping: now,
            next_check_in: now,
            was_slow: false,
            next_time_ask: now,
            has_time: None,
            current_version: None,
        }
    }

    pub fn watch(&mut self, me: ServerId, layout: &Layout, now: Duration) {
        self.nearby_roots = layout
            .members
            .get(&me)
            .map_or_else(Vec::new, |member| layout.roots_near(member.site));
        self.nearby_roots.truncate(MAX_SHARDS_WATCHED);
        let is_near = |shard: &ShardId| self.nearby_roots.contains(&shard.prefix().root());
        let nearby = Vec::from_iter(
            layout
                .open_shards()
                .filter(is_near)
                .take(MAX_SHARDS_WATCHED),
        );
        self.newcomers.retain(|shard, _| nearby.contains(shard));
        for &shard in nearby.iter().filter(|it| !it.is_root()) {
            if !self.nearby.is_empty() && !self.nearby.contains(&shard) {
                self.newcomers.insert(shard, now);
            }
        }
        self.nearby = nearby;
    }

    pub fn tick(&mut self, health: Health, is_behind: bool, cx: &Context, rpc: &mut Rpc) {
        self.catch_up_ticks = match health {
            Health::NoTime | Health::NoNonces | Health::CutOff => MAX_CATCH_UP_TICKS,
            _ if is_behind => self.catch_up_ticks.saturating_sub(1),
            _ => 0,
        };
        let now = cx.now;
        // The answers also show whether our list of revocations is current.
        if cx.stamp().is_none() || !cx.gossip.knows_revocations() {
            let mut peers = cold_start::servers_to_ask(cx.me, cx.layout());
            peers.extend(self.has_time);
            self.ask_time(peers, cx, rpc);
        }
        self.isolation.tick(&self.nearby, cx, rpc);
        self.minority.tick(&self.nearby, cx, rpc);
        self.awaited.retain(|&shard, since| {
            let log = LogId::Shard(shard);
            cx.layout().placement(log).is_some() && !rpc.answered_within(log, now - *since, now)
        });
        // Routes wait for the first answers, and after a blackout the first pings find no leaders.
        let is_starting = health != Health::Healthy && now < self.started + UNREACHABLE_AFTER;
        if is_due(&mut self.next_ping, PING_INTERVAL, now) || is_starting {
            let is_quiet = |shard: &ShardId| {
                !rpc.answered_within(LogId::Shard(*shard), PING_INTERVAL / 2, now)
            };
            self.await_answers(
                Vec::from_iter(self.nearby.iter().copied().filter(is_quiet)),
                now,
            );
            self.awaited
                .keys()
                .for_each(|&shard| rpc.notify(cx, LogId::Shard(shard), Call::Ping));
        }
    }

    /// If so, it is taken to have been made.
    pub fn is_check_in_due(&mut self, is_slow: bool, now: Duration) -> bool {
        // The first answer lets this server give out reports.
        let every = if self.current_version.is_some() {
            CHECK_IN_INTERVAL
        } else {
            ASK_TIME_INTERVAL
        };
        // The control group must hear of slowness at once, to keep to its cap.
        let is_news = std::mem::replace(&mut self.was_slow, is_slow) != self.was_slow;
        is_due(&mut self.next_check_in, every, now) || is_news
    }

    pub fn on_overdue_verdicts(&mut self, shards: impl Iterator<Item = ShardId>, cx: &Context) {
        for shard in shards {
            self.await_answers([shard], cx.now);
            self.minority.doubt(cx);
        }
    }

    /// Whether too few other sites can be heard for its site's vehicles to be served from here.
    pub fn is_isolated(&self, cx: &Context) -> bool {
        self.isolation.is_isolated(cx) || self.minority.is_cut_off(cx)
    }

    /// They are pinged until they answer.
    fn await_answers(&mut self, shards: impl IntoIterator<Item = ShardId>, now: Duration) {
        shards
            .into_iter()
            .for_each(|shard| _ = self.awaited.entry(shard).or_insert(now));
    }

    pub fn unreached(&self, now: Duration) -> Vec<ShardId> {
        let unreached = self
            .awaited
            .iter()
            .filter(|(_, since)| now >= **since + UNREACHABLE_AFTER);
        unreached
            .map(|(shard, _)| *shard)
            .take(MAX_SHARDS_WATCHED)
            .collect()
    }

    /// Does nothing if the time has only just been asked for.
    pub fn ask_time(
        &mut self,
        peers: impl IntoIterator<Item = ServerId>,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        if cx.now >= self.next_time_ask {
            self.next_time_ask = cx.now + ASK_TIME_INTERVAL;
            let (run, asked_at) = (cx.run, cx.now);
            peers
                .into_iter()
                .for_each(|peer| rpc.send(peer, Message::WhatTime { run, asked_at }));
        }
    }

    pub fn health(&self, has_nonces: bool, cx: &Context, rpc: &Rpc) -> Health {
        let directory = cx.directory();
        match cx.stamp() {
            _ if directory.layout.removed.contains(&cx.me) => Health::Removed,
            None => Health::NoTime,
            Some(stamp) if !directory.seeds.covers(&directory.schedule, stamp.time()) => {
                Health::NoKeys
            }
            _ if cx
                .gossip
                .secret_of(directory.seeds.handshake_key())
                .is_none() =>
            {
                Health::NoKeys
            }
            _ if !has_nonces => Health::NoNonces,
            _ if self.is_isolated(cx) => Health::CutOff,
            _ if !self.reaches_its_shards(cx, rpc) => Health::CutOff,
            _ if self.catch_up_ticks > 0 => Health::CatchingUp,
            _ if directory
                .layout
                .members
                .get(&cx.me)
                .is_some_and(|me| me.draining) =>
            {
                Health::Draining
            }
            _ => Health::Healthy,
        }
    }

    fn reaches_its_shards(&self, cx: &Context, rpc: &Rpc) -> bool {
        let is_reachable = |shard: &&ShardId| {
            let span = UNREACHABLE_AFTER + cx.congestion.allowance();
            rpc.answered_within(LogId::Shard(**shard), span, cx.now)
                || self
                    .newcomers
                    .get(shard)
                    .is_some_and(|&since| cx.now < since + span)
        };
        self.nearby.iter().filter(is_reachable).count() * 2 >= self.nearby.len().max(1)
    }

    /// Whether our directory is known to be at least as new as any that this server has ever acted
    /// on. An older one, off an old disk, might not list a replica that is in fact a voter.
    pub fn directory_is_current(&self, cx: &Context) -> bool {
        cx.now >= self.started + SETTLE_AFTER_START
            && self
                .current_version
                .is_some_and(|version| version <= cx.directory().version)
    }
}

fn is_due(next: &mut Duration, every: Duration, now: Duration) -> bool {
    (now >= *next).then(|| *next = now + every).is_some()
}

#[cfg(test)]
mod tests {
    use directory::{Phase, Shard};
    use wire::Prefix;

    use super::*;
    use crate::test_group::{context, rng};

    #[test]
    fn after_a_split_a_server_judges_itself_by_the_shards_that_take_reports() {
        let mut cx = context();
        let (mut layout, root) = (cx.layout().clone(), Prefix(0).root());
        let mut monitor = HealthMonitor::new(cx.now, &mut rng());
        let mut rpc = Rpc::new(cx.me, cx.now, &mut rng());
        monitor.watch(cx.me, &layout, cx.now);
        let children = [1, 2].map(|serial| ShardId::new(Prefix(0), serial));
        for child in children {
            let shard = Shard {
                parent: Some(root),
                ..layout.shards[&root].clone()
            };
            layout.shards.insert(child, shard);
        }
        layout.shards.get_mut(&root).unwrap().phase = Phase::Closed;
        monitor.watch(cx.me, &layout, cx.now);
        assert!(
            monitor.reaches_its_shards(&cx, &rpc),
            "a split moved routes"
        );

        let mut is_enough = |answering: &[ShardId]| {
            cx.now += 2 * UNREACHABLE_AFTER;
            for &shard in answering {
                rpc.on_leader_answered(LogId::Shard(shard), ServerId(2), ServerId(2), cx.now);
            }
            monitor.reaches_its_shards(&cx, &rpc)
        };
        assert!(!is_enough(&[root]));
        assert!(is_enough(&children));
        assert_eq!(monitor.nearby_roots, [root]);
    }
}
