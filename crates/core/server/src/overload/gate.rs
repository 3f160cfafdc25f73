//! Where packets that are not fresh wait for [`Credit`], at the server that received them and so before any link.
//!
//! It serves a few vehicles at a time, in turns, and sends the rest away with a time to retry. A vehicle that is being
//! served is paced by its acks, and wastes nothing. To refuse some of every vehicle's packets would waste the rest.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use types::{BULK_LAG, CATCHING_UP_LAG, Credit, Priority};
use wire::{MAX_DATAGRAM_BYTES, SessionId, ShortSeq};

use super::Waitlist;

/// The most that a vehicle has in flight, with some to spare.
const FLIGHT_PACKETS: usize = 128;
/// What the queue holds for each of its places, besides one whole flight.
const PACKETS_A_PLACE: usize = 8;
/// So many may queue while the path does not lag. One that was sent away would come back to find it idle.
const VEHICLES_ON_A_PROMPT_PATH: usize = 8;

/// By now a vehicle would send its packets again, so it is better told to wait.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
/// However full it is, a gate lets in another vehicle this often. On a slow path, those that it is serving would
/// otherwise keep every place for minutes. If the queue then grows too long, it is they who are sent away.
const NEWCOMER_EVERY: Duration = Duration::from_millis(500);
/// A lane with nothing under way gets no verdict that could end its pause.
const LONGEST_PAUSE: Duration = replication::TICK;

/// What sets one class ahead of another.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// A class with a higher target pushes one with a lower down to its floor.
    target: Duration,
    /// The target for a lag that the leader reports.
    reported_target: Duration,
    /// The floor: a byte for every this many fresh ones, whatever the lag.
    fresh_bytes_a_byte: isize,
    /// How many vehicles may queue: this many, and this many for each packet of credit.
    places: (usize, f32),
}

impl Terms {
    /// After a failover many come at once, and a refusal would cost them far longer than the queue does.
    pub const CATCHING_UP: Self = Self {
        target: Priority::CatchingUp.target(),
        reported_target: CATCHING_UP_LAG,
        fresh_bytes_a_byte: 2,
        places: (1024, 4.0),
    };
    /// The queue is shorter than a vehicle's timeout.
    pub const BACKLOG: Self = Self {
        target: Priority::Backlogs.target(),
        reported_target: BULK_LAG,
        fresh_bytes_a_byte: 32,
        places: (2, 0.5),
    };
}

/// A packet's id, and its bytes as they will be forwarded.
pub(crate) type Queued = (u64, Vec<u8>);

pub(crate) struct Gate {
    pub credit: Credit,
    pub waitlist: Waitlist,
    terms: Terms,
    /// The bytes that its floor still allows. The last packet may overdraw them.
    earned: isize,
    queues: BTreeMap<SessionId, VecDeque<(Duration, ShortSeq, Queued)>>,
    turns: VecDeque<SessionId>,
    packets: usize,
    hurried: Option<SessionId>,
    /// See [`NEWCOMER_EVERY`].
    newcomer_due: Duration,
    paused_until: Duration,
}

impl Gate {
    pub fn new(terms: Terms) -> Self {
        Self {
            credit: Credit::new(terms.target, MAX_DATAGRAM_BYTES).through_syncs(),
            waitlist: Waitlist::default(),
            terms,
            earned: 0,
            queues: BTreeMap::new(),
            turns: VecDeque::new(),
            packets: 0,
            hurried: None,
            newcomer_due: Duration::ZERO,
            paused_until: Duration::ZERO,
        }
    }

    /// See [`Credit::on_answer`].
    pub fn on_answer(&mut self, sent_at: Duration, reported_lag: Duration, now: Duration) {
        let scale = (self.terms.target).div_duration_f64(self.terms.reported_target);
        (self.credit).on_answer(sent_at, reported_lag.mul_f64(scale), now);
    }

    /// Takes a packet, or says how long its vehicle should wait. It has a `streak` if it is the next from a vehicle
    /// that is being served. It `gives_way` if it is a backlog's, and the loop is far behind.
    pub fn admit(
        &mut self,
        session: SessionId,
        streak: Option<u8>,
        has_memory: bool,
        gives_way: bool,
        now: Duration,
    ) -> Result<(), Duration> {
        // When its streak wraps, a vehicle needs a place as a newcomer does. So a quick path changes hands more often.
        let continues =
            streak.is_some_and(|it| it > 0 || self.waitlist.has_stood_for(now).is_zero());
        let fits = self.is_open(now) || has_memory && self.has_room(continues, now);
        let is_due = has_memory && now >= self.newcomer_due && !self.holds(session);
        // Credit learns of a full loop a round trip late, and a new lane's not at all. So a newcomer then waits a while first.
        let is_put_off = gives_way
            && !continues
            && !(is_due && self.waitlist.has_stood_for(now) >= LONGEST_WAIT);
        if is_put_off || !(fits || is_due) {
            return Err(self.waitlist.join(session, now));
        }
        if !(fits && continues) {
            self.waitlist.on_admitted(now);
            self.newcomer_due = now + NEWCOMER_EVERY;
        }
        Ok(())
    }

    fn has_room(&self, continues: bool, now: Duration) -> bool {
        let next = self.turns.front().and_then(|it| self.queues[it].front());
        if next.is_some_and(|(came, ..)| now >= *came + LONGEST_WAIT) {
            return false;
        }
        let (spare, for_a_packet) = self.terms.places;
        let credit_packets = self.credit.limit() / MAX_DATAGRAM_BYTES;
        let places = spare + (credit_packets as f32 * for_a_packet) as usize;
        // Credit that is still growing says nothing of the path's room, and one flight would take all its places.
        let is_lagging =
            (self.credit.lag_since(Duration::ZERO)).is_some_and(|it| it > self.terms.target);
        match continues || !is_lagging && self.queues.len() < VEHICLES_ON_A_PROMPT_PATH {
            true => self.packets < places * PACKETS_A_PLACE + FLIGHT_PACKETS,
            false => self.packets < places,
        }
    }

    fn is_open(&self, now: Duration) -> bool {
        self.packets == 0 && self.has_credit(now)
    }

    fn has_credit(&self, now: Duration) -> bool {
        now >= self.paused_until && self.credit.left(now) > 0
    }

    /// While it is paused only its floor passes. Credit takes several rounds to shrink, and as many to grow back.
    pub fn pause(&mut self, is_paused: bool, now: Duration) {
        self.paused_until = now + LONGEST_PAUSE * is_paused.into();
    }

    /// A packet has come after its successor went through. It follows at once, or the successor would be wasted.
    pub fn hurry(&mut self, session: SessionId) {
        if self.credit.may_overdraw() {
            self.hurried = Some(session);
        }
    }

    /// Whether the packet that has just been admitted may go straight through.
    pub fn lets_through(&mut self, session: SessionId, now: Duration) -> bool {
        self.hurried.take() == Some(session) || self.is_open(now)
    }

    pub fn holds(&self, session: SessionId) -> bool {
        self.queues.contains_key(&session)
    }

    pub fn packets(&self) -> usize {
        self.packets
    }

    pub fn push(&mut self, session: SessionId, first: ShortSeq, packet: Queued, now: Duration) {
        let queue = self.queues.entry(session).or_default();
        if queue.is_empty() {
            self.turns.push_back(session);
        }
        // A leader holds a packet that has overtaken another for less time than a turn here may take.
        let is_earlier = |(_, it, _): &(_, ShortSeq, _)| first.0.wrapping_sub(it.0) as i16 >= 0;
        let place = queue.iter().rposition(is_earlier).map_or(0, |at| at + 1);
        queue.insert(place, (now, first, packet));
        self.packets += 1;
    }

    /// Takes out the packets of the sessions that have waited so long that a slow commit would be too late for their
    /// vehicles, and returns their ids.
    pub fn evict_overdue(&mut self, now: Duration) -> Vec<u64> {
        let is_overdue = |(came, ..): &(Duration, _, _)| now >= *came + 2 * LONGEST_WAIT;
        let overdue = (self.queues).extract_if(.., |_, it| it.front().is_some_and(is_overdue));
        let ids = Vec::from_iter(overdue.flat_map(|(_, it)| it).map(|(.., (id, _))| id));
        self.turns.retain(|it| self.queues.contains_key(it));
        self.packets -= ids.len();
        ids
    }

    pub fn earn(&mut self, fresh_bytes: usize) {
        let earned = self.earned + fresh_bytes as isize / self.terms.fresh_bytes_a_byte;
        self.earned = if self.packets > 0 { earned } else { 0 };
    }

    /// The next packet that may go, and what it has cost in credit. Those that are not `wanted` are dropped.
    pub fn pass(&mut self, wanted: impl Fn(u64) -> bool, now: Duration) -> Option<(Queued, usize)> {
        let has_credit = self.has_credit(now);
        if !has_credit && self.earned <= 0 {
            return None;
        }
        let packet = std::iter::from_fn(|| self.pop()).find(|(id, _)| wanted(*id))?;
        let cost = if has_credit { packet.1.len() } else { 0 };
        self.credit.spend(cost, now);
        self.earned -= (packet.1.len() - cost) as isize;
        Some((packet, cost))
    }

    pub fn pop(&mut self) -> Option<Queued> {
        let session = self.turns.pop_front()?;
        let Entry::Occupied(mut queue) = self.queues.entry(session) else {
            unreachable!("each turn is a queue's");
        };
        let packet = queue.get_mut().pop_front();
        match queue.get().is_empty() {
            true => drop(queue.remove()),
            false => self.turns.push_back(session),
        }
        self.packets -= 1;
        packet.map(|(.., packet)| packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gate_with(sessions: &[u64]) -> Gate {
        let mut gate = Gate::new(Terms::BACKLOG);
        for (id, &session) in (0..).zip(sessions) {
            gate.push(
                SessionId(session),
                ShortSeq(id as u16),
                (id, vec![0; MAX_DATAGRAM_BYTES / 2]),
                Duration::ZERO,
            );
        }
        gate
    }

    fn passed(gate: &mut Gate) -> Vec<u64> {
        Vec::from_iter(
            std::iter::from_fn(|| gate.pass(|_| true, Duration::ZERO)).map(|((id, _), _)| id),
        )
    }

    #[test]
    fn vehicles_take_turns_and_each_keeps_its_order() {
        assert_eq!(passed(&mut gate_with(&[1, 1, 1, 2])), [0, 3, 1, 2]);
    }

    #[test]
    fn a_queue_that_has_no_room_for_another_vehicle_goes_on_serving_its_own() {
        let mut gate = gate_with(&[1; 20]);
        assert!(gate.has_room(false, Duration::ZERO));
        gate.on_answer(Duration::ZERO, CATCHING_UP_LAG, BULK_LAG);
        assert!(gate.has_room(true, Duration::ZERO) && !gate.has_room(false, Duration::ZERO));
        assert!(!gate.has_room(true, LONGEST_WAIT));
    }

    /// Bug 701.
    #[test]
    fn a_full_gate_lets_in_one_more_vehicle_twice_a_second() {
        let mut gate = gate_with(&[1; 200]);
        let mut admits = |session, ms| {
            let now = Duration::from_millis(ms);
            gate.admit(SessionId(session), None, true, false, now)
                .is_ok()
        };
        let tries = [(1, 0), (2, 0), (3, 499), (3, 500), (4, 2000), (5, 2000)];
        let admitted = tries.map(|(session, ms)| admits(session, ms));
        assert_eq!(admitted, [false, true, false, true, true, false]);
    }

    /// Bug 107.
    #[test]
    fn a_loop_that_is_behind_puts_off_new_backlogs_but_not_for_good() {
        let mut gate = gate_with(&[]);
        let admitted = [0, 1000, 1500, 2000].map(|ms| {
            let now = Duration::from_millis(ms);
            gate.admit(SessionId(1), None, true, true, now).is_ok()
        });
        assert_eq!(admitted, [false, false, false, true]);
    }

    #[test]
    fn without_credit_it_still_passes_a_share_of_the_fresh_bytes() {
        let mut gate = gate_with(&[1; 20]);
        passed(&mut gate);
        assert!(passed(&mut gate).is_empty());

        gate.earn(48 * MAX_DATAGRAM_BYTES);
        assert_eq!(passed(&mut gate).len(), 3);
    }
}
