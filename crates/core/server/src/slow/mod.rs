//! Finds the servers that are slow but not dead, so that leaderships and routes can leave them.
//!
//! A server is a poor judge of itself, so its *neighbours* judge it: those with which it shares a log.
//!
//! 1. Each neighbour times its round trips ([`link`]) and hears of its [`disk`], and *suspects* a server that lags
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
mod link;
mod median;
mod output;
mod peak;
mod rate;
mod self_checks;
mod starvation;
mod swamp;
mod takeover;

use std::{collections::BTreeMap, time::Duration};

use directory::{Layout, LogId, ServerId};

use ejection::{Ejection, Standing};

use link::{Link, SERIOUS_LAG, Usual};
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
    rpc::Rpc,
};

/// A neighbour that was silent for this long was taken for dead. To come back late, once, is not slowness.
const OUTAGE: Duration = Duration::from_secs(1);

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
    links: BTreeMap<ServerId, Link>,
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
            links: BTreeMap::new(),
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

    /// The neighbours that say so. See [`Strain::is_straggler`].
    pub fn stragglers(&self, now: Duration) -> Vec<ServerId> {
        let says_so = |link: &Link| link.strain(now).is_some_and(|it| it.is_straggler);
        let links = self.links.iter().filter(|(_, link)| says_so(link));
        links.map(|(&id, _)| id).collect()
    }

    /// What each neighbour says that its last sync took, unless it was quick.
    /// None is known while our own disk has flushes to write, as theirs then have.
    pub fn sync_times(&self, now: Duration) -> BTreeMap<ServerId, Duration> {
        if now < self.checks.disk.quiet_from {
            return BTreeMap::new();
        }
        let said = |link: &Link| Some(Duration::from_millis(link.disk_lag(now)?.sync_ms.into()));
        (self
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

    /// The least round trip to `server`, or else to a neighbour in its site.
    pub fn distance_to(&self, server: ServerId, cx: &Context) -> Option<Duration> {
        let site = cx.layout().members.get(&server)?.site;
        let timed =
            (self.links.iter()).filter(|(_, it)| it.site == site && it.distance < Duration::MAX);
        Some(
            timed
                .min_by_key(|(id, it)| (**id != server, it.distance))?
                .1
                .distance,
        )
    }

    pub fn congestion(&self, now: Duration) -> Congestion {
        let said = |link: &Link| Some((link.site, link.its_usual_lag(now)?));
        Congestion::among(self.links.values().filter_map(said), self.usual_lag)
    }

    pub fn follow_layout(&mut self, me: ServerId, layout: &Layout, now: Duration) {
        let shared = layout
            .placements()
            .filter(|(_, placement)| placement.holders.contains(&me));
        let mut before = std::mem::take(&mut self.links);
        for &id in shared.flat_map(|(_, placement)| &placement.holders) {
            if let Some(member) = layout
                .members
                .get(&id)
                .filter(|_| id != me && !layout.removed.contains(&id))
            {
                self.links
                    .entry(id)
                    .or_insert_with(|| before.remove(&id).unwrap_or(Link::new(member.site, now)));
            }
        }
    }

    pub fn on_latency_probe(&mut self, from: ServerId, probe: LatencyProbe, now: Duration) {
        if let Some(link) = self.links.get_mut(&from) {
            link.on_latency_probe(probe, now);
        }
    }

    pub fn on_unheard(&mut self, from: ServerId, mut servers: Vec<ServerId>) {
        servers.retain(|id| self.links.contains_key(id));
        if let Some(link) = self.links.get_mut(&from) {
            link.unheard = servers;
        }
    }

    pub fn on_strain(&mut self, from: ServerId, strain: Strain) {
        if let Some(link) = self.links.get_mut(&from) {
            link.strain = Some(strain);
        }
    }

    /// False if either has been removed, or has said that it does not hear the other.
    pub fn are_linked(&self, a: ServerId, b: ServerId, cx: &Context) -> bool {
        let hears = |one, other| {
            !cx.layout().removed.contains(&one)
                && self
                    .links
                    .get(&one)
                    .is_none_or(|link| !(link.is_heard(cx.now) && link.unheard.contains(&other)))
        };
        hears(a, b) && hears(b, a)
    }

    pub fn on_suspicion(&mut self, from: ServerId, suspicion: Suspicion, cx: &Context) {
        let is_known = |id| id == cx.me || self.links.contains_key(&id);
        if is_known(from) && is_known(suspicion.server) && from != suspicion.server {
            self.suspicions
                .insert((suspicion.server, from), (suspicion, cx.now));
            self.judge_self(cx);
        }
    }

    /// Whether this server suspects `neighbour`, or it says itself that it is slow.
    pub fn seems_slow(&self, neighbour: ServerId) -> bool {
        self.links
            .get(&neighbour)
            .is_some_and(|link| link.symptom().is_some() || link.says_it_is_slow())
    }

    /// Whether `neighbour` could take on a lead, as far as this server can tell.
    pub fn has_room(&self, neighbour: ServerId) -> bool {
        !self.seems_slow(neighbour)
            && !self
                .links
                .get(&neighbour)
                .is_some_and(Link::says_it_has_no_room)
    }

    /// The other `voters` that are not slow. Those with room come first, and then the nearest, to spare this site's vehicles.
    pub fn successors_among(&self, voters: &[ServerId]) -> Vec<ServerId> {
        let is_fit = |id: &ServerId| voters.contains(id) && !self.seems_slow(*id);
        let mut fit = Vec::from_iter(self.links.keys().copied().filter(is_fit));
        fit.sort_by_key(|id| (!self.has_room(*id), self.links[id].distance));
        fit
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
        cx: &Context,
        rpc: &mut Rpc,
        load: &Load,
    ) {
        let now = cx.now;
        self.ticked_at = now;
        self.checks.count_work(cx, load);
        self.checks.disk.time_flushes(oldest_write, now);
        self.suspicions.retain(|(_, by), (_, repeated_at)| {
            let heard_at = self.links.get(by).and_then(|link| link.heard_at(now));
            heard_at.unwrap_or(now) < *repeated_at + SUSPICION_TIMEOUT
        });
        let heard = self.links.values().filter(|link| link.is_heard(now));
        self.usual_lag = congestion::reached_by_most(heard.map(|link| (link.site, link.last_lag)));
        let is_usual = self.ejection.cause().is_none() && !self.most_links_lag();
        let [sent, bulk] =
            [output::bytes_sent(load), load.bulk_bytes].map(|it| it + self.checks.copied_bytes);
        self.output.tick(sent, bulk, is_usual, now);
        self.output.count_pages(load.page_bytes, is_usual, now);
        let site = cx.layout().members.get(&cx.me).map(|me| me.site);
        for link in self.links.values().filter(|link| Some(link.site) != site) {
            self.output.on_carried(link.empty_at);
        }
        self.told_bytes = 0.0;
        self.check_output(cx, rpc, load);
        if cx.congestion.is_severe() {
            self.links.values_mut().for_each(|link| link.let_drain(now));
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
        let heard = || self.links.iter().filter(|(_, link)| link.is_heard(now));
        if let Some(bytes @ 1..) = padding.checked_div(heard().count()) {
            heard().for_each(|(&to, _)| rpc.send(to, Message::Padding(vec![0; bytes].into())));
        }
        // A lagging link is judged against others, so enough of those must then be timed afresh too.
        let heartbeat_links = replicas.map(|(_, replica)| match replica.leading() {
            Some(_) => directory::REPLICAS - 1,
            None => 1,
        });
        let needs_all = heartbeat_links.sum::<usize>() < ENOUGH_TO_COMPARE
            && self.links.values().any(Link::is_lagging);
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
        let worst = self.links.values().map(|it| (it.site, it.worst_lag()));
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
        cx: &Context,
        rpc: &mut Rpc,
        load: &Load,
    ) {
        self.check_output(cx, rpc, load);
        // On a narrow link the queue grows faster than time passes, so a verdict does not wait for the tick.
        if self.links.values().any(Link::is_about_to_be_suspected) {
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
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        self.compare_links(cx);

        for (&server, link) in &self.links {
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
        cx: &Context,
        rpc: &mut Rpc,
        is_due: impl Fn(&Link, bool) -> bool,
    ) {
        let (now, is_slow) = (cx.now, self.slowness().is_some());
        let sees_only_lag = self.compared_at >= self.prompt_at + REPORT_ONLY_LAG_AFTER;
        let strain = self.strain();
        let unheard = self.links.iter().filter(|(_, link)| link.is_silent(now));
        let unheard = Vec::from_iter(unheard.map(|(&id, _)| id));
        for (&to, link) in &mut self.links {
            if is_due(link, rpc.has_frame_for(to)) {
                let probe = link.probe(&self.checks, is_slow, sees_only_lag, self.usual_lag, now);
                rpc.send(to, Message::LatencyProbe(probe));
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
    fn compare_links(&mut self, cx: &Context) {
        let (now, home) = (cx.now, cx.layout().members.get(&cx.me).map(|me| me.site));
        let elapsed = now - std::mem::replace(&mut self.compared_at, now);
        let compare = |link: &Link| {
            let others = || self.links.values().filter(|other| other.site != link.site);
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
        let compared = Vec::from_iter(self.links.values().map(compare));
        for (link, (usual, is_disk_slow)) in self.links.values_mut().zip(compared) {
            link.judge(usual, is_disk_slow, elapsed, now);
        }
    }

    /// If the way *in* is too narrow, suspicions queue for seconds behind the entries on it. So a server whose
    /// every round trip is late, unlike its neighbours', leaves the routes while that is so.
    fn check_for_choking(&mut self, cx: &Context) {
        let (now, site) = (cx.now, cx.layout().members.get(&cx.me).map(|me| me.site));
        let elsewhere = || self.links.values().filter(|link| Some(link.site) != site);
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
        let neighbours = self.links.values().filter_map(|link| link.strain(cx.now));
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
                .filter(|(by, _)| self.links.get(by).is_some_and(is_elsewhere))
        };
        let suspecting = suspicions().count();
        let heard = self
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
