//! The one table of what is known of each peer: when it was last heard, whether its connection has closed, how well it keeps its
//! promises, and for a [neighbour](neighbours) its round trips and its disk. Failover, routes, slowness and the search for leaders all read it.
//!
//! A peer is *missed* once a frame that it promised is late by a margin. The margin follows how late that peer has
//! been. For a moment it also follows any other's, and our own loop's: a server that was paused cannot tell who else was.
//! Lateness is forgotten within seconds, unless it cost a needless election. No promise to users rests on any of this.

mod hold_ups;
mod link;
mod median;
mod neighbours;
mod peak;
mod stalls;

use std::{collections::BTreeMap, time::Duration};

use directory::ServerId;

pub(crate) use self::{
    hold_ups::HoldUp,
    link::{Link, SERIOUS_LAG, Usual},
    median::median,
    peak::Peak,
};

/// Several times the jitter of a sound link and a loop that is not busy.
const LEAST_MARGIN: Duration = Duration::from_millis(30);
/// The worst of a few seconds' frames must not be exceeded by this factor in an hour's.
const TIMES_LATENESS: u32 = 3;
const HALF_LIFE: Duration = Duration::from_secs(3);
/// Others' stalls and ours say less of a leader than its own do. And where one voter is slow, an election waits for all the others.
const RECENT_HALF_LIFE: Duration = Duration::from_secs(1);
/// What is assumed of a peer that has kept no promise for [`STRANGER_AFTER`]. It makes the margin about three ticks.
const UNKNOWN_LATENESS: Duration = Duration::from_millis(80);
const STRANGER_AFTER: Duration = Duration::from_secs(5);
/// A longer silence was no stall. No margin should wait it out, and to come back from it once is not slowness.
pub(crate) const OUTAGE: Duration = Duration::from_secs(1);
/// So a peer that stalls now and then costs one election in this long.
const STALL_REMEMBERED_FOR: Duration = Duration::from_secs(3600);
const TIMES_STALL: u32 = 2;

/// It has only members of the group, which bounds it.
#[derive(Default)]
pub(crate) struct Peers {
    all: BTreeMap<ServerId, Peer>,
    /// Kept apart because every turn looks at them, and they are few even in a large group.
    pub links: BTreeMap<ServerId, Link>,
    listened: Duration,
    /// The first peer in another site to be heard since a tick, and the listening clock then.
    heard_from_afar: (Option<ServerId>, Duration),
    /// When each peer that has promised a frame should send it, by our clock.
    promised: BTreeMap<ServerId, Duration>,
    turn_due: Option<Duration>,
    /// Of our own loop, or in part of any peer.
    recent_lateness: Duration,
    /// All the time for which our own loop has stood still.
    stood_still: Duration,
    /// The second longest of the remembered stalls. If two servers stall, any may.
    common_stall: Duration,
    ticked_at: Duration,
    /// How many leaders that this server replaced have turned out to be only late.
    pub needless_elections: u64,
}

#[derive(Default)]
struct Peer {
    heard_at: Option<Duration>,
    /// Its connection has closed, and it has sent nothing since.
    is_closed: bool,
    lateness: Duration,
    promised_at: Option<Duration>,
    /// For how long our own loop had stood still by then.
    stood_still: Duration,
    /// When the frame was due for which it is being missed.
    missed_since: Option<Duration>,
    /// When it last came back from being missed, and how late.
    came_back: Option<(Duration, Duration)>,
    /// When it last lost an election, and how many of them this server won.
    deposed: Option<(Duration, u64)>,
    /// The lateness that cost a needless election, and until when that counts.
    stall: Option<(Duration, Duration)>,
}

impl Peer {
    /// Remembers a stall that both ended and deposed it, in either order. Returns how many elections of ours were needless.
    fn note_any_stall(&mut self, now: Duration) -> u64 {
        let Some((_, late)) = self.came_back.filter(|(at, _)| now < *at + OUTAGE) else {
            return 0;
        };
        let Some((_, won)) = self.deposed.take().filter(|(at, _)| now < *at + OUTAGE) else {
            return 0;
        };
        self.stall = Some((late.max(self.stall()), now + STALL_REMEMBERED_FOR));
        won
    }

    fn stall(&self) -> Duration {
        self.stall.unwrap_or_default().0
    }
}

impl Peers {
    /// Any frame keeps the last promise, and ends it.
    pub fn on_frame(&mut self, from: ServerId, is_afar: bool, now: Duration) {
        if is_afar && !self.silence_from_afar().is_zero() {
            self.heard_from_afar = (Some(from), self.listened);
        }
        self.on_running(now);
        if let Some(link) = self.links.get_mut(&from) {
            link.on_frame();
        }
        let peer = self.all.entry(from).or_default();
        (peer.heard_at, peer.is_closed) = (Some(now), false);
        let was_missed = peer.missed_since.is_some();
        let due = self.promised.remove(&from).or(peer.missed_since.take());
        let Some(late) = due
            .map(|it| now.saturating_sub(it))
            .filter(|it| *it < OUTAGE)
        else {
            return;
        };
        let ours = self.stood_still - peer.stood_still;
        let its_own = late.saturating_sub(ours);
        peer.lateness = peer.lateness.max(its_own);
        // What stalled this link may be about to stall three of one leader's.
        self.recent_lateness = self.recent_lateness.max(its_own / 2);
        if was_missed {
            peer.came_back = Some((now, late));
            self.needless_elections += peer.note_any_stall(now);
        }
    }

    pub fn on_promise(&mut self, from: ServerId, within: Duration, now: Duration) {
        let Some(peer) = self.all.get_mut(&from) else {
            return;
        };
        if (peer.promised_at.replace(now)).is_none_or(|at| now > at + STRANGER_AFTER) {
            peer.lateness = peer.lateness.max(UNKNOWN_LATENESS);
        }
        peer.stood_still = self.stood_still;
        self.promised.insert(from, now + within);
    }

    pub fn on_closed(&mut self, id: ServerId) {
        self.promised.remove(&id);
        let peer = self.all.entry(id).or_default();
        (peer.is_closed, peer.promised_at, peer.missed_since) = (true, None, None);
    }

    /// A log that it led has another leader, whom it did not appoint.
    pub fn on_deposed(&mut self, id: ServerId, is_by_us: bool, now: Duration) {
        let peer = self.all.entry(id).or_default();
        let earlier = peer.deposed.filter(|(at, _)| now < *at + OUTAGE);
        peer.deposed = Some((now, earlier.unwrap_or_default().1 + u64::from(is_by_us)));
        self.needless_elections += peer.note_any_stall(now);
    }

    /// Part of a long frame counts too.
    pub fn heard_within(&self, id: ServerId, span: Duration, now: Duration) -> bool {
        let heard_at = self.all.get(&id).and_then(|it| it.heard_at);
        let held_up_at = self.links.get(&id).and_then(|it| it.hold_ups.last_at());
        heard_at.max(held_up_at).is_some_and(|at| now < at + span)
    }

    /// A clock for judging silence. It moves by a tick at each tick, so a pause of this process hardly shows on it. It stands
    /// still while the loop is behind or the group is congested.
    pub fn listened(&self) -> Duration {
        self.listened
    }

    /// For how long no other site has been heard, by that clock.
    pub fn silence_from_afar(&self) -> Duration {
        self.listened - self.heard_from_afar.1
    }

    pub fn last_heard_from_afar(&self) -> Option<ServerId> {
        self.heard_from_afar.0
    }

    /// Those that have sent a frame later than `since`.
    pub fn heard_after(&self, since: Duration) -> impl Iterator<Item = ServerId> {
        let heard = self
            .all
            .iter()
            .filter(move |it| it.1.heard_at > Some(since));
        heard.map(|(&id, _)| id)
    }

    /// Those whose connections have closed, and that have sent nothing since.
    pub fn closed(&self) -> impl Iterator<Item = ServerId> {
        (self.all.iter()).filter_map(|(&id, it)| it.is_closed.then_some(id))
    }

    pub fn is_closed(&self, id: ServerId) -> bool {
        self.all.get(&id).is_some_and(|it| it.is_closed)
    }

    /// Whether it has closed its connection, or is being missed.
    pub fn seems_gone(&self, id: ServerId) -> bool {
        (self.all.get(&id)).is_some_and(|it| it.is_closed || it.missed_since.is_some())
    }

    /// Call it once a turn, when input has been read. `waited` is how long any may still have gone unread, and
    /// `allowance` how late the whole group's frames are. Each peer is given once for each silence.
    pub fn take_missed(
        &mut self,
        waited: Duration,
        allowance: Duration,
        now: Duration,
    ) -> Vec<ServerId> {
        self.on_running(now);
        self.note_own_lateness(waited);
        let is_missed = |id: &ServerId| now >= self.missed_at(*id) + allowance;
        let missed = Vec::from_iter(self.promised.keys().copied().filter(is_missed));
        for id in &missed {
            self.all.entry(*id).or_default().missed_since = self.promised.remove(id);
        }
        missed
    }

    /// Finds for how long our own loop has stood still since a turn was due, or since the last call.
    fn on_running(&mut self, now: Duration) {
        let due = self.turn_due.get_or_insert(now);
        let late = now.saturating_sub(std::mem::replace(due, now.max(*due)));
        self.note_own_lateness(late);
        if late > LEAST_MARGIN {
            self.stood_still += late;
        }
    }

    fn note_own_lateness(&mut self, late: Duration) {
        self.recent_lateness = self.recent_lateness.max(late.min(OUTAGE / TIMES_LATENESS));
        if late >= OUTAGE {
            self.promised.clear();
        }
    }

    /// Takes when the next turn is due for other reasons, and returns when it is due with these too.
    pub fn end_turn(&mut self, due: Duration, allowance: Duration, now: Duration) -> Duration {
        let deadlines = self
            .promised
            .keys()
            .map(|&id| self.missed_at(id) + allowance);
        *(self.turn_due).insert(deadlines.fold(due, Duration::min).max(now))
    }

    fn missed_at(&self, id: ServerId) -> Duration {
        let peer = &self.all[&id];
        let lateness = TIMES_LATENESS * peer.lateness.max(self.recent_lateness);
        let stall = TIMES_STALL * peer.stall().max(self.common_stall);
        self.promised[&id] + LEAST_MARGIN + lateness.max(stall)
    }

    pub fn tick(&mut self, is_overloaded: bool, now: Duration) {
        self.listened += replication::TICK * u32::from(!is_overloaded);
        // A pause shows nothing to have become better.
        let passed = (now - std::mem::replace(&mut self.ticked_at, now)).min(2 * replication::TICK);
        let left = |half_life| 1.0 - std::f32::consts::LN_2 * passed.div_duration_f32(half_life);
        self.recent_lateness = self.recent_lateness.mul_f32(left(RECENT_HALF_LIFE));
        let mut longest = [Duration::ZERO; 2];
        for (id, peer) in &mut self.all {
            if self.promised.contains_key(id) {
                peer.lateness = peer.lateness.mul_f32(left(HALF_LIFE));
            }
            peer.stall.take_if(|(_, until)| now >= *until);
            longest = [
                longest[0].max(peer.stall()),
                longest[1].max(longest[0].min(peer.stall())),
            ];
        }
        self.common_stall = longest[1];
    }
}
