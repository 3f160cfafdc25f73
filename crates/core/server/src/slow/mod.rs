//! Finds the servers that are slow but not dead, so that leaderships and routes can leave them.
//!
//! A server is a poor judge of itself, so its *neighbours* judge it: those with which it shares a log.
//!
//! 1. Each neighbour times its round trips ([`Link`]) and hears of its [`disk`], and *suspects* a server that lags
//!    far more than its other neighbours do. If most lag alike, or the judge is itself the slow one, nobody stands out.
//! 2. A leader whose disk three voters suspect transfers the lead to one of them. If they suspect its round trips, they
//!    elect another without a word from it ([`takeover`]).
//! 3. A server that enough neighbours suspect leaves the routes, until it has passed a trial ([`ejection`]).
//! 4. The control group limits how many may be out at once (`control/slow_cap.rs`).
//!
//! Lag is no evidence if more [`output`] than usual explains it, nor while the queue from that drains.
//! A server that is late only because it is busy stays in the routes, and hands what it leads to idle voters ([`swamp`]).
//! One whose loop keeps waiting for a core, unlike its neighbours', gives up both without being suspected ([`starvation`]).
//! The same round trips measure [`congestion`], which lengthens timeouts.
//!
//! All that it can do is drop Raft messages and change a server's health, so no promise rests on it.

mod disk;
mod ejection;
mod output;
mod rate;
mod self_checks;
mod starvation;
mod swamp;
mod takeover;

use std::{collections::BTreeMap, time::Duration};

use directory::{LogId, ServerId};

use ejection::{Ejection, Standing};

use output::Output;
use replication::{Replica, quorum::RecoveryState};
use self_checks::SelfChecks;
pub use starvation::CpuTime;
use starvation::{Reading, Starvation};
pub(crate) use takeover::Takeover;
use types::BULK_LAG;

use crate::{
    Slowness,
    context::Context,
    load::Load,
    messages::{DiskLag, LatencyProbe, Message, Strain, Suspicion, Symptom},
    overload::congestion::{self, Congestion},
    peers::{Link, OUTAGE, SERIOUS_LAG, Usual},
    rpc::Rpc,
};

/// A suspicion is repeated at every tick, and lapses once its sender has been heard for this long without it.
/// On a choked link the next may be seconds behind.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(500);
/// With no round trip on time for this long, a server says so in its latency probes. It acts on that only after
/// the longer span, by when its neighbours would have said the same if all were slow alike.
const REPORT_ONLY_LAG_AFTER: Duration = Duration::from_millis(200);
const CHOKED_AFTER: Duration = Duration::from_millis(400);
/// Time spent choked is banked up to this, and spent afterwards. So one prompt round trip on a link that
/// is still choked brings no routes back, and the lag that follows a healed partition costs only a moment.
const MAX_CHOKED_CREDIT: Duration = Duration::from_secs(3);
/// A server whose heartbeats already time this many links needs no others to compare a lagging one with.
const ENOUGH_TO_COMPARE: usize = 8;
/// Less than this in one turn is not enough for a suspicion, on any link of over 0.5 Mbit/s.
const SUDDEN_BYTES: u64 = 16_000;
/// A majority of five: those that can elect a leader by themselves.
const QUORUM: usize = directory::REPLICAS / 2 + 1;
/// Credit takes this much lag for none at all, so a sync that is no longer needs no allowing for.
const QUICK_SYNC: Duration = types::BULK_LAG.checked_div(4).unwrap();

/// How a log gets rid of a slow leader.
pub(crate) enum Remedy {
    /// To one of these, whose disks are far quicker. An election could be won by another whose flushes hang.
    TransferLeadership(Vec<ServerId>),
    TakeOver,
}

pub(crate) struct SlowServers {
    /// By who is suspected and by whom. Both are neighbours or this server, which bounds them.
    suspicions: BTreeMap<(ServerId, ServerId), (Suspicion, Duration)>,
    pub checks: SelfChecks,
    starvation: Starvation,
    output: Output,
    /// The longest burst that it has told its site of since the last tick.
    told_bytes: f32,
    /// All that it had sent when its output was last checked.
    checked_bytes: u64,
    ejection: Ejection,
    /// When a round trip to another site was last on time, as of the last tick.
    prompt_at: Duration,
    /// Since when round trips have been seen to be late. Idle links are timed only each second, so `prompt_at`
    /// may be long before anything went wrong.
    late_since: Option<Duration>,
    /// It counts as choked until this has run out.
    choked_credit: Duration,
    /// The control group's last word on whether the cap has room for this server.
    pub may_leave_routes: bool,
    compared_at: Duration,
    ticked_at: Duration,
    /// Of most of its links, as of the last tick.
    usual_lag: Duration,
    /// The most lag that bursts or congestion have explained since a round trip was last on time.
    longest_queue: Duration,
}

impl SlowServers {
    pub fn new(now: Duration) -> Self {
        Self {
            suspicions: BTreeMap::new(),
            checks: SelfChecks::new(),
            starvation: Starvation::default(),
            output: Output::new(now),
            told_bytes: 0.0,
            checked_bytes: 0,
            ejection: Ejection::new(),
            prompt_at: now,
            late_since: None,
            choked_credit: Duration::ZERO,
            may_leave_routes: true,
            compared_at: now,
            ticked_at: now,
            usual_lag: Duration::ZERO,
            longest_queue: Duration::ZERO,
        }
    }

    /// Why this server is slow, if it is.
    pub fn slowness(&self) -> Option<Slowness> {
        self.ejection
            .cause()
            .or((!self.choked_credit.is_zero()).then_some(Slowness::Network))
    }

    /// Whether its machine withholds so much of its core that it should lead nothing.
    pub fn is_starved(&self) -> bool {
        self.starvation.is_starved
    }

    /// What each neighbour says that its last sync took, unless it was quick.
    /// None is known while our own disk has flushes to write, as theirs then have.
    pub fn sync_times(&self, cx: &Context) -> BTreeMap<ServerId, Duration> {
        let now = cx.now;
        if now < self.checks.disk.quiet_from {
            return BTreeMap::new();
        }
        let said = |link: &Link| Some(Duration::from_millis(link.disk_lag(now)?.sync_ms.into()));
        (cx.peers
            .links
            .iter()
            .filter_map(|(&id, link)| Some((id, said(link)?))))
        .filter(|(_, sync)| *sync > QUICK_SYNC)
        .collect()
    }

    fn strain(&self) -> Strain {
        Strain {
            waited_percent: self.starvation.waited_percent,
            datagrams_per_s: self.checks.datagrams.per_s as u32,
            is_straggler: self.may_leave_routes
                && matches!(self.slowness(), Some(Slowness::Cpu | Slowness::Disk)),
        }
    }

    pub fn congestion(&self, cx: &Context) -> Congestion {
        let said = |link: &Link| Some((link.site, link.its_usual_lag(cx.now)?));
        Congestion::among(cx.peers.links.values().filter_map(said), self.usual_lag)
    }

    pub fn on_suspicion(&mut self, from: ServerId, suspicion: Suspicion, cx: &Context) {
        let is_known = |id| id == cx.me || cx.peers.links.contains_key(&id);
        if is_known(from) && is_known(suspicion.server) && from != suspicion.server {
            self.suspicions
                .insert((suspicion.server, from), (suspicion, cx.now));
            self.judge_self(cx);
        }
    }

    /// What to do about `leader`, if enough of `log`'s voters suspect it to do without it.
    pub fn remedy(&self, leader: ServerId, log: LogId) -> Option<Remedy> {
        let of_voters = || {
            self.suspicions_of(leader)
                .filter(|(_, suspicion)| suspicion.logs.contains(&log))
        };
        (of_voters().count() >= QUORUM).then(|| {
            match of_voters().all(|(_, it)| it.symptom == Symptom::Disk) {
                true => Remedy::TransferLeadership(of_voters().map(|(voter, _)| voter).collect()),
                false => Remedy::TakeOver,
            }
        })
    }

    fn suspicions_of(&self, server: ServerId) -> impl Iterator<Item = (ServerId, &Suspicion)> {
        let of_server = self
            .suspicions
            .range((server, ServerId(0))..=(server, ServerId(u16::MAX)));
        of_server.map(|(&(_, by), (suspicion, _))| (by, suspicion))
    }

    /// `oldest_write` is when the disk was given the oldest flush or checkpoint that it has yet to finish.
    pub fn tick<'a>(
        &mut self,
        replicas: impl Iterator<Item = (LogId, &'a Replica)> + Clone,
        oldest_write: Option<Duration>,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &Load,
    ) {
        let now = cx.now;
        self.ticked_at = now;
        self.checks.count_work(cx, load);
        self.checks.disk.time_flushes(oldest_write, now);
        self.suspicions.retain(|(_, by), (_, repeated_at)| {
            let heard_at = cx.peers.links.get(by).and_then(|link| link.heard_at(now));
            heard_at.unwrap_or(now) < *repeated_at + SUSPICION_TIMEOUT
        });
        let heard = cx.peers.links.values().filter(|link| link.is_heard(now));
        self.usual_lag = congestion::reached_by_most(heard.map(|link| (link.site, link.last_lag)));
        let is_usual = self.ejection.cause().is_none() && !self.most_links_lag();
        let [sent, bulk] =
            [output::bytes_sent(load), load.bulk_bytes].map(|it| it + self.checks.copied_bytes);
        self.output.tick(sent, bulk, is_usual, now);
        self.output.count_pages(load.page_bytes, is_usual, now);
        let site = cx.layout().members.get(&cx.me).map(|me| me.site);
        for link in cx
            .peers
            .links
            .values()
            .filter(|link| Some(link.site) != site)
        {
            self.output.on_carried(link.empty_at);
        }
        self.told_bytes = 0.0;
        self.check_output(cx, rpc, load);
        if cx.congestion.is_severe() {
            cx.peers
                .links
                .values_mut()
                .for_each(|link| link.let_drain(now));
            self.longest_queue = self.longest_queue.max(self.usual_lag);
        }
        self.check_for_choking(cx);
        self.check_for_starvation(cx);
        self.judge_neighbours(replicas.clone(), cx, rpc);
        self.judge_self(cx);

        // Padding gives way as bulk does, and does not wait for neighbours to notice the queue that it has made.
        if self.usual_lag > self.longest_queue + SERIOUS_LAG
            && self.late_since.is_some()
            && !self.checks.is_busy(now)
        {
            self.ejection.fail_any_trial(now);
        }
        let padding = self.ejection.tick(sent, self.output.need(), cx);
        let heard = || cx.peers.links.iter().filter(|(_, link)| link.is_heard(now));
        if let Some(bytes @ 1..) = padding.checked_div(heard().count()) {
            heard().for_each(|(&to, _)| rpc.send(to, Message::Padding(vec![0; bytes].into())));
        }
        // A lagging link is judged against others, so enough of those must then be timed afresh too.
        let heartbeat_links = replicas.map(|(_, replica)| match replica.leading() {
            Some(_) => directory::REPLICAS - 1,
            None => 1,
        });
        let needs_all = heartbeat_links.sum::<usize>() < ENOUGH_TO_COMPARE
            && cx.peers.links.values().any(Link::is_lagging);
        // If most links lag, more probes would only join the queue that they share.
        let has_room = !cx.congestion.is_severe() && !self.most_links_lag();
        self.send_latency_probes(cx, rpc, |link, _| {
            let is_urgent = has_room && (needs_all || link.is_lagging());
            link.is_owed_a_frame(is_urgent, now)
        });
    }

    /// Call it before any latency probe is sent, since that leaves behind all that is in this turn's frames.
    fn check_output(&mut self, cx: &Context, rpc: &mut Rpc, load: &Load) {
        let sent = output::bytes_sent(load) + self.checks.copied_bytes + rpc.unsent_bytes() as u64;
        let [own, others] = self.output.queued(sent, cx.now);
        // A loop that has stalled sends a burst afterwards, which is no excuse for the stall.
        let stall = OUTAGE * self.checks.is_stalling(cx.now).into();
        self.checks.queue = self.output.time_for(own + others).saturating_sub(stall);
        self.longest_queue = self.longest_queue.max(self.checks.queue);
        let added = sent.saturating_sub(std::mem::replace(&mut self.checked_bytes, sent));
        let is_sudden = added >= SUDDEN_BYTES && self.output.time_for(added as f32) > SERIOUS_LAG;
        if self.output.time_for(own - self.told_bytes) > SERIOUS_LAG {
            self.told_bytes = own;
            self.tell_of_a_burst(is_sudden, cx, rpc);
        }
    }

    /// A site's servers may share a link, which this does not cross. A burst that builds up slowly delays nobody until
    /// our own links lag. A sudden one waits for the word to arrive, or others' probes would queue behind it with no excuse.
    fn tell_of_a_burst(&self, is_sudden: bool, cx: &Context, rpc: &mut Rpc) {
        let worst = cx.peers.links.values().map(|it| (it.site, it.worst_lag()));
        if let Some(me) = cx.layout().members.get(&cx.me)
            && (is_sudden || congestion::reached_by_most(worst) > BULK_LAG)
        {
            let at_home = cx
                .layout()
                .servers()
                .filter(|(id, it)| it.site == me.site && *id != cx.me);
            for (to, _) in at_home {
                rpc.send(to, Message::Burst(self.told_bytes as u32));
                if is_sudden {
                    rpc.give_our_site_a_head_start(cx.now);
                }
            }
        }
    }

    pub fn on_burst(&mut self, from: ServerId, bytes: u32, cx: &Context) {
        let site_of = |id| cx.layout().members.get(&id).map(|it| it.site);
        if site_of(from) == site_of(cx.me) {
            self.output.on_anothers_burst(bytes);
        }
    }

    fn most_links_lag(&self) -> bool {
        self.usual_lag > congestion::MIN_LAG
    }

    /// Adds latency probes to the frames that are about to go. On full links, short frames go only at ticks.
    pub fn end_turn<'a>(
        &mut self,
        replicas: impl Iterator<Item = (LogId, &'a Replica)> + Clone,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &Load,
    ) {
        self.check_output(cx, rpc, load);
        // On a narrow link the queue grows faster than time passes, so a verdict does not wait for the tick.
        if cx.peers.links.values().any(Link::is_about_to_be_suspected) {
            self.judge_neighbours(replicas, cx, rpc);
        }
        let now = cx.now;
        // Headers are half of what a quiet server sends, and late answers miss the frames that they would have shared.
        let holds = now != self.ticked_at
            && self.most_links_lag()
            && !(self.checks.is_busy(now) || self.checks.is_stalling(now));
        rpc.hold_short_frames(holds);
        if holds {
            return;
        }
        self.send_latency_probes(cx, rpc, |link, has_frame| {
            has_frame && link.is_owed_a_probe(now)
        });
    }

    fn judge_neighbours<'a>(
        &mut self,
        replicas: impl Iterator<Item = (LogId, &'a Replica)> + Clone,
        cx: &mut Context,
        rpc: &mut Rpc,
    ) {
        self.compare_links(cx);

        for (&server, link) in &cx.peers.links {
            if let Some(symptom) = link.symptom() {
                let led = replicas.clone().filter(|(_, replica)| {
                    replica.leader() == Some(server)
                        && replica.recovery() == RecoveryState::Recovered
                });
                announce(
                    Suspicion {
                        server,
                        symptom,
                        logs: led.map(|(log, _)| log).collect(),
                    },
                    cx,
                    rpc,
                );
            }
        }
    }

    fn send_latency_probes(
        &mut self,
        cx: &mut Context,
        rpc: &mut Rpc,
        is_due: impl Fn(&Link, bool) -> bool,
    ) {
        let (now, own) = (cx.now, &self.checks);
        let probe = LatencyProbe {
            sent_us: now.as_micros() as u64,
            echo: None,
            disk_lag: own.disk.lag(now),
            is_busy: own.is_busy(now),
            is_slow: self.slowness().is_some(),
            sees_only_lag: self.compared_at >= self.prompt_at + REPORT_ONLY_LAG_AFTER,
            usual_lag_ms: self.usual_lag.as_millis().try_into().unwrap_or(u32::MAX),
            declines_to_lead: own.swamp.declines_to_lead(now),
            queue_ms: own.queue.as_millis().try_into().unwrap_or(u16::MAX),
        };
        let strain = self.strain();
        let unheard = cx
            .peers
            .links
            .iter()
            .filter(|(_, link)| link.is_silent(now));
        let unheard = Vec::from_iter(unheard.map(|(&id, _)| id));
        for (&to, link) in &mut cx.peers.links {
            if is_due(link, rpc.has_frame_for(to)) {
                rpc.send(to, Message::LatencyProbe(link.stamp(probe, now)));
                if !unheard.is_empty() {
                    rpc.send(to, Message::Unheard(unheard.clone()));
                }
                if strain.is_notable() || link.strain(now).is_some_and(Strain::is_notable) {
                    rpc.send(to, Message::Strain(strain));
                }
            }
        }
    }

    /// Each is compared with those outside its own site, so that a whole slow site stands out too.
    fn compare_links(&mut self, cx: &mut Context) {
        let (now, home) = (cx.now, cx.layout().members.get(&cx.me).map(|me| me.site));
        let elapsed = now - std::mem::replace(&mut self.compared_at, now);
        let compare = |link: &Link| {
            let others = || {
                cx.peers
                    .links
                    .values()
                    .filter(|other| other.site != link.site)
            };
            let usual_disk = || {
                self.checks
                    .disk
                    .usual_among(others().filter_map(|it| it.disk_lag(now)), now)
            };
            let is_slow = |lag: DiskLag| {
                lag.is_far_beyond(DiskLag::default()) && lag.is_far_beyond(usual_disk())
            };
            let usual = (link.is_lagging() && !cx.congestion.is_severe())
                .then(|| Usual::among(others(), home, now))
                .flatten();
            (usual, link.disk_lag(now).is_some_and(is_slow))
        };
        let compared = Vec::from_iter(cx.peers.links.values().map(compare));
        for (link, (usual, is_disk_slow)) in cx.peers.links.values_mut().zip(compared) {
            link.judge(usual, is_disk_slow, elapsed, now);
        }
    }

    /// If the way *in* is too narrow, suspicions queue for seconds behind the entries on it. So a server whose
    /// every round trip is late, unlike its neighbours', leaves the routes while that is so.
    fn check_for_choking(&mut self, cx: &Context) {
        let (now, site) = (cx.now, cx.layout().members.get(&cx.me).map(|me| me.site));
        let elsewhere = || {
            cx.peers
                .links
                .values()
                .filter(|link| Some(link.site) != site)
        };
        let prompt_at = elsewhere().map(|link| link.prompt_at).max().unwrap_or(now);
        if std::mem::replace(&mut self.prompt_at, prompt_at) != prompt_at {
            self.longest_queue = self.checks.queue;
        }
        let late = |queue: Duration| {
            elsewhere().filter_map(move |link| link.late_while_others_are_prompt(queue, now))
        };
        self.late_since.take_if(|since| *since < self.prompt_at);
        let is_late = late(self.longest_queue).next().is_some();
        self.late_since = self.late_since.or(is_late.then_some(now));
        // Both times are those of ticks, which come a few milliseconds apart from their pace.
        let has_no_excuse = self
            .late_since
            .is_some_and(|since| now + replication::TICK / 2 >= since + CHOKED_AFTER)
            && !cx.congestion.is_severe()
            && !(self.checks.is_busy(now) || self.checks.is_stalling(now));
        let is_choked_beyond = |queue| {
            let ours_alone = late(queue).filter(|&is_ours_alone| is_ours_alone).count();
            has_no_excuse && ours_alone >= 2 && 2 * ours_alone > late(queue).count()
        };
        let is_choked = is_choked_beyond(self.longest_queue);
        // One late turn is enough to blame the CPU, which was a coincidence if round trips stay late once the loop is prompt.
        // A burst excuses lag, but does not put it down to the CPU. On a link that stays late, that excuse never ends.
        if is_choked_beyond(Duration::ZERO) {
            self.ejection.move_blame(Slowness::Cpu, Slowness::Network);
        }
        self.choked_credit = match is_choked {
            true => MAX_CHOKED_CREDIT.min(self.choked_credit + replication::TICK),
            false => self.choked_credit.saturating_sub(replication::TICK),
        };
    }

    fn check_for_starvation(&mut self, cx: &Context) {
        let reading = Reading {
            cpu: self.checks.cpu,
            lags: [self.usual_lag, cx.congestion.lag()],
            is_halting: self.checks.is_halting(),
            unusual_load: (self.checks.has_unusual_load()).then(|| self.strain().datagrams_per_s),
        };
        let neighbours = cx
            .peers
            .links
            .values()
            .filter_map(|link| link.strain(cx.now));
        self.starvation.tick(&reading, neighbours, cx.now);
        // A loop that mostly waits for a core hears late of its syncs too.
        if self.starvation.waited_percent > 50 {
            self.ejection.move_blame(Slowness::Disk, Slowness::Cpu);
        }
    }

    /// Only other sites have a say: a site's own servers cannot see that its way out is slow.
    fn judge_self(&mut self, cx: &Context) {
        let Some(me) = cx.layout().members.get(&cx.me) else {
            return;
        };
        let is_elsewhere = |link: &Link| link.site != me.site;
        let suspicions = || {
            self.suspicions_of(cx.me)
                .filter(|(by, _)| cx.peers.links.get(by).is_some_and(is_elsewhere))
        };
        let suspecting = suspicions().count();
        let heard = cx
            .peers
            .links
            .values()
            .filter(|link| is_elsewhere(link) && link.is_heard(cx.now))
            .count();
        // Not a majority, since half of a server's neighbours may only follow the same leaders, and seldom speak.
        let enough = heard.div_ceil(3).max(heard.clamp(2, QUORUM));
        let standing = match suspecting {
            _ if self.is_starved() => Standing::Slow(Slowness::Cpu),
            0 | 1 => Standing::Clear,
            _ if suspecting < enough => Standing::Doubted,
            _ if 2 * suspicions()
                .filter(|(_, it)| it.symptom == Symptom::Disk)
                .count()
                > suspecting =>
            {
                Standing::Slow(Slowness::Disk)
            }
            _ if self.checks.is_stalling(cx.now) => Standing::Slow(Slowness::Cpu),
            _ => Standing::Slow(Slowness::Network),
        };
        self.ejection.follow(standing, cx.now);
    }
}

fn announce(suspicion: Suspicion, cx: &Context, rpc: &mut Rpc) {
    let placements = suspicion
        .logs
        .iter()
        .filter_map(|&log| cx.layout().placement(log));
    let mut concerned = Vec::from_iter(
        placements
            .flat_map(|it| &it.holders)
            .chain([&suspicion.server])
            .copied(),
    );
    concerned.sort_unstable();
    concerned.dedup();
    concerned
        .into_iter()
        .for_each(|to| rpc.send(to, Message::Suspicion(suspicion.clone())));
}
