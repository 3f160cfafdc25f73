//! One receiver's way to one shard: what waits for credit, the next batch, and the batches that are unanswered.
//!
//! A leader judges a resent packet as it would any replay, and a slot takes only one verdict. So nothing
//! is lost by resending too much or too little: the vehicle's own retry is always behind it.

use std::{collections::VecDeque, mem, time::Duration};

use bytes::Bytes;
use wire::SessionId;

use super::pending::{GIVE_UP_AFTER, Pending};
use crate::{
    encoding,
    messages::Forwarded,
    overload::{Claim, Class, Gate, Terms, Window},
};

/// Outlasts a failover. Mere silence sends no older batch again, but leaves it to its vehicles' retries.
const REPEAT_FOR: Duration = Duration::from_millis(1500);
/// A leader answers batches in order, but for the packets that it holds behind a gap. It holds none for this long.
const HELD_AT_MOST: Duration = Duration::from_millis(250);

pub(super) struct Lane {
    /// See [`gate_of`].
    pub gates: [Gate; 2],
    /// For fresh packets.
    pub window: Window,
    /// How many packets were under way when that was last judged.
    under_way: u32,
    next: Batch<Vec<u8>>,
    /// In order of number.
    unanswered: VecDeque<Sent>,
    pub last_sent_at: Duration,
    round_trip: Duration,
}

/// Which of a lane's gates a class must pass.
pub(super) fn gate_of(class: Class) -> Option<usize> {
    match class {
        Class::Fresh => None,
        Class::CatchingUp => Some(0),
        Class::Backlog => Some(1),
    }
}

#[derive(Default)]
struct Batch<B> {
    number: u64,
    bytes: B,
    /// How many of its packets have no verdict yet.
    waiting: u32,
    /// What it owes each gate.
    on_credit: [usize; 2],
}

struct Sent {
    /// It has no bytes if there was no memory for them.
    batch: Batch<Bytes>,
    first_at: Duration,
    last_at: Duration,
    /// How many packets were under way before it.
    ahead: u32,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Unknown,
    Judged,
    /// It reached no leader that could take it, and waits for word of one.
    Returned,
    /// It is to be sent again now.
    Lost,
}

impl Lane {
    /// No packet that is still pending may have been in a batch of `number` or above.
    pub fn starting_at(number: u64, now: Duration) -> Self {
        Self {
            gates: [Terms::CATCHING_UP, Terms::BACKLOG].map(Gate::new),
            window: Window::default(),
            under_way: 0,
            next: Batch {
                number,
                ..Batch::default()
            },
            unanswered: VecDeque::new(),
            last_sent_at: now,
            round_trip: Duration::ZERO,
        }
    }

    /// Returns the number of its batch, unless it must first wait at the gate.
    pub fn push(
        &mut self,
        forwarded: &Forwarded<'_>,
        gate: Option<usize>,
        now: Duration,
    ) -> Option<u64> {
        if let Some(gate) =
            gate.filter(|&it| !self.gates[it].lets_through(forwarded.session(), now))
            && let Forwarded::Packet { id, packet } = forwarded
        {
            let mut bytes = Vec::with_capacity(wire::MAX_DATAGRAM_BYTES);
            encoding::put(forwarded, &mut bytes);
            self.gates[gate].push(packet.session, packet.first, (*id, bytes), now);
            return None;
        }
        let before = self.next.bytes.len();
        encoding::put(forwarded, &mut self.next.bytes);
        let bytes = self.next.bytes.len() - before;
        match gate {
            Some(gate) => {
                self.gates[gate].credit.spend(bytes, now);
                self.next.on_credit[gate] += bytes;
            }
            None => self.gates.iter_mut().for_each(|gate| gate.earn(bytes)),
        }
        self.next.waiting += 1;
        Some(self.next.number)
    }

    pub fn admit_fresh(
        &mut self,
        session: SessionId,
        claim: Option<Claim>,
        now: Duration,
    ) -> Result<(), Duration> {
        let packets = self.under_way + self.next.waiting;
        match claim {
            Some(claim) => self.window.admit_in_turn(session, claim, packets, now),
            None => self.window.admit(session, packets, now),
        }
    }

    /// Moves into the next batch all that the gates now let through.
    pub fn open_gates(&mut self, pending: &mut Pending, now: Duration) {
        let Self { gates, next, .. } = self;
        for (gate, on_credit) in gates.iter_mut().zip(&mut next.on_credit) {
            while let Some(((id, bytes), cost)) = gate.pass(|id| pending.is_waiting(id), now) {
                next.bytes.extend(bytes);
                (next.waiting, *on_credit) = (next.waiting + 1, *on_credit + cost);
                pending.get_mut(id).expect("it is waiting").place.batch = Some(next.number);
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.unanswered.is_empty() || self.gates.iter().any(|it| it.packets() > 0)
    }

    pub fn next_bytes(&self) -> usize {
        self.next.bytes.len()
    }

    /// Takes the next batch, which is kept for resending if there is memory for that.
    pub fn send(&mut self, has_memory: bool, now: Duration) -> Bytes {
        // The buffer stays, so that it need not grow again in every batch. One that a backlog has swollen does not.
        let bytes = Bytes::copy_from_slice(&self.next.bytes);
        self.next.bytes.clear();
        self.next.bytes.shrink_to(4 * bytes.len());
        let kept = has_memory.then(|| bytes.clone());
        let ahead = self.under_way;
        self.under_way += self.next.waiting;
        self.unanswered.push_back(Sent {
            batch: Batch {
                number: self.next.number,
                bytes: kept.unwrap_or_default(),
                waiting: mem::take(&mut self.next.waiting),
                on_credit: mem::take(&mut self.next.on_credit),
            },
            first_at: now,
            last_at: now,
            ahead,
            fate: Fate::Unknown,
        });
        (self.next.number, self.last_sent_at) = (self.next.number + 1, now);
        bytes
    }

    fn find(&self, batch: u64) -> Option<usize> {
        let found = (self.unanswered).binary_search_by_key(&batch, |it| it.batch.number);
        found.ok()
    }

    /// Whether a verdict can be expected for a packet of `batch`, with no more help from its vehicle.
    pub fn expects(&self, batch: Option<u64>) -> bool {
        batch.is_none_or(|it| it == self.next.number || self.find(it).is_some())
    }

    pub fn on_verdict(&mut self, batch: u64) {
        if let Some(at) = self.find(batch) {
            self.unanswered[at].batch.waiting -= 1;
        }
    }

    /// The leader has released `batch`, one of whose packets `arrived` then. It has a `lag` only if it waited for a commit of its own.
    pub fn on_released(
        &mut self,
        batch: u64,
        arrived: Duration,
        lag: Option<Duration>,
        now: Duration,
    ) {
        let Some(at) = self.find(batch) else {
            // It was given up too soon.
            self.round_trip = now - arrived;
            return;
        };
        let sent = &mut self.unanswered[at];
        let first_at = sent.first_at;
        refund(&mut self.gates, sent);
        if sent.fate == Fate::Unknown {
            (self.window).on_answer(now - sent.last_at, sent.ahead, now);
        }
        if mem::replace(&mut sent.fate, Fate::Judged) == Fate::Unknown
            && let Some(lag) = lag
        {
            self.round_trip = now - first_at;
            for gate in &mut self.gates {
                gate.on_answer(first_at, lag, now);
            }
        }
        for earlier in self.unanswered.range_mut(..at) {
            let held_for = HELD_AT_MOST * u32::from(earlier.fate != Fate::Returned);
            if earlier.last_at + held_for < first_at {
                earlier.fate = Fate::Lost;
            }
        }
    }

    pub fn on_returned(&mut self, batch: u64) {
        if let Some(at) = self.find(batch) {
            self.unanswered[at].fate = Fate::Returned;
        }
    }

    pub fn lose(&mut self, is_lost: impl Fn(Fate) -> bool) {
        let lost = self.unanswered.iter_mut().filter(|it| is_lost(it.fate));
        lost.for_each(|it| it.fate = Fate::Lost);
    }

    /// Returns how many bytes it keeps for resending.
    pub fn tick(&mut self, timeout: Duration, now: Duration) -> usize {
        // Only the answer to a later batch shows that one was lost. With none on its way the lane is idle, so a
        // resend crowds nothing.
        let is_idle =
            now >= self.last_sent_at + timeout + (2 * self.round_trip).min(GIVE_UP_AFTER / 2);
        let keep = |sent: &mut Sent| {
            // Any other is kept, since retries are being dropped on the strength of it.
            if is_idle && now >= sent.first_at + REPEAT_FOR || now >= sent.first_at + GIVE_UP_AFTER
            {
                sent.batch.bytes = Bytes::new();
            }
            if is_idle || now >= sent.first_at + GIVE_UP_AFTER {
                sent.fate = Fate::Lost;
            }
            sent.batch.bytes.len()
        };
        self.unanswered.iter_mut().map(keep).sum()
    }

    /// Forgets the batches that are over, judges the window by the rest, and gives what is still waiting of those that were lost.
    pub fn settle(&mut self, pending: &Pending, now: Duration, mut resend: impl FnMut(Bytes)) {
        self.unanswered.retain_mut(|sent| {
            if sent.fate == Fate::Lost {
                let mut bytes = Vec::new();
                for it in waiting_in(&sent.batch.bytes, pending) {
                    encoding::put(&it, &mut bytes);
                }
                if !bytes.is_empty() {
                    (sent.fate, sent.last_at, self.last_sent_at) = (Fate::Unknown, now, now);
                    resend(bytes.into());
                }
            }
            let is_over = sent.fate == Fate::Lost || sent.batch.waiting == 0;
            if is_over {
                refund(&mut self.gates, sent);
            }
            !is_over
        });
        let mut under_way = (self.unanswered.iter()).filter(|it| it.fate != Fate::Judged);
        self.under_way = under_way.clone().map(|it| it.batch.waiting).sum();
        let oldest = under_way.next().map_or(now, |it| it.first_at);
        self.window.judge(self.under_way, oldest, now);
    }

    /// The batches that are unanswered and can be sent again, oldest first, with when each first was.
    pub fn kept(&self) -> impl Iterator<Item = (&Bytes, Duration)> {
        let all = self
            .unanswered
            .iter()
            .map(|it| (&it.batch.bytes, it.first_at));
        all.filter(|(bytes, _)| !bytes.is_empty())
    }

    /// All that it holds, in order, with the gate that each has yet to pass.
    pub fn into_contents(mut self) -> Vec<(Bytes, Option<usize>)> {
        let mut contents = Vec::from_iter(self.kept().map(|(bytes, _)| (bytes.clone(), None)));
        contents.push((self.next.bytes.into(), None));
        for (nth, gate) in self.gates.iter_mut().enumerate() {
            let queued = std::iter::from_fn(|| gate.pop());
            contents.extend(queued.map(|(_, bytes)| (bytes.into(), Some(nth))));
        }
        contents
    }
}

fn refund(gates: &mut [Gate; 2], sent: &mut Sent) {
    for (gate, bytes) in gates.iter_mut().zip(mem::take(&mut sent.batch.on_credit)) {
        gate.credit.refund(bytes);
    }
}

pub(super) fn waiting_in<'a>(
    batch: &'a [u8],
    pending: &Pending,
) -> impl Iterator<Item = Forwarded<'a>> {
    Forwarded::all_in(batch).filter(|it| pending.is_waiting(it.id()))
}

#[cfg(test)]
mod tests {
    use wire::{Making, Secret, ShardId, ShortSeq, Tag};

    use super::{
        super::pending::{About, Passage, Place, Rank, Slot, ToAnswer},
        *,
    };
    use crate::{ReturnPath, messages::Packet, shard::state::Run};

    /// Bug 1603.
    #[test]
    fn a_resent_packets_reports_age_while_it_waits() {
        let (making, mut run) = (
            Making {
                age_s: 5,
                overtaken_by: 0,
            },
            Vec::new(),
        );
        let packet = Packet {
            session: SessionId(1),
            generation: Default::default(),
            epoch: Default::default(),
            first: ShortSeq(1),
            supports: 0,
            class: Class::Fresh,
            is_falling_behind: false,
            reports: Run::append_made([(making, &b"a"[..])].into_iter(), &mut run),
        };
        let (address, start) = (([127, 0, 0, 1], 1).into(), Duration::ZERO);
        let (mut lane, mut pending) = (Lane::starting_at(1, start), Pending::default());
        pending.push(Slot {
            arrived: start,
            came_at: start,
            path: ReturnPath {
                vehicle: address,
                to: address,
                router: None,
            },
            place: Place {
                shard: ShardId(0),
                batch: lane.push(&Forwarded::Packet { id: 0, packet }, None, start),
            },
            about: About::Packet {
                packet: ToAnswer {
                    session: packet.session,
                    generation: packet.generation,
                    first: packet.first,
                    epoch: packet.epoch,
                    ack_key: Secret::new([0; 32]),
                    packet_number: 0,
                    tag: Tag([0; 16]),
                    reports: 1,
                    bytes: 0,
                    mail: None,
                    plain_bytes: 0,
                },
                rank: Rank {
                    acked_after_ms: None,
                    class: packet.class,
                    streak: 0,
                    left_out: 0,
                    passage: Passage::Whole,
                    ends_a_flight: false,
                },
                verdict: None,
            },
        });
        lane.send(true, start);

        let mut ages = Vec::new();
        for now in [2, 4].map(Duration::from_secs) {
            lane.lose(|_| true);
            lane.settle(&pending, now, |mut batch| {
                pending.add_waits(&mut batch, now);
                if let Some(Forwarded::Packet { packet, .. }) = Forwarded::all_in(&batch).next() {
                    ages.extend(packet.reports.made().map(|it| it.0.age_s));
                }
            });
        }

        assert_eq!(ages, [7, 9]);
    }
}
