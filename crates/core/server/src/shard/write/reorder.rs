//! Holds a packet that overtook its predecessor for a moment, so that a busy vehicle can have
//! several in flight. Nothing here is promised to anyone: a held packet is judged afresh when it leaves.
//!
//! One that has been told of the gap is *kept* a while longer, so that its vehicle need send only what was lost. That is
//! no different from a copy that the network delayed, except that it gets no second answer.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use wire::{Epoch, Generation, SessionId, ShortSeq};

use crate::{
    messages::{Packet, Requester},
    overload::Class,
    shard::state::Run,
};

/// About the spread of delays between routes. A packet later than that is better sent again.
const HOLD: Duration = Duration::from_millis(100);
const MAX_PER_SESSION: usize = 64;
/// At 1,200 bytes each, about 10 MB. When either bound is reached the packet is told of the gap at once.
const CAPACITY: usize = 8192;
/// Longer than a slow radio's round trip. Packets are kept only in the room that no held one needs.
const KEEP: Duration = Duration::from_secs(3);
/// More than a vehicle has in flight.
const MAX_KEPT_PER_SESSION: usize = 128;

#[derive(Clone)]
pub(crate) struct Held {
    pub requester: Requester,
    pub id: u64,
    session: SessionId,
    generation: Generation,
    epoch: Epoch,
    first: ShortSeq,
    supports: u16,
    class: Class,
    is_falling_behind: bool,
    reports: Vec<u8>,
    came_at: Duration,
}

impl Held {
    fn aged(mut self, now: Duration) -> Self {
        let wait = now.saturating_sub(self.came_at);
        if wait.as_secs() > 0 {
            self.reports = Run(&self.reports).after(wait, &mut Vec::new()).0.to_vec();
        }
        self
    }

    pub fn packet(&self) -> Packet<'_> {
        Packet {
            session: self.session,
            generation: self.generation,
            epoch: self.epoch,
            first: self.first,
            supports: self.supports,
            class: self.class,
            is_falling_behind: self.is_falling_behind,
            reports: Run(&self.reports),
        }
    }
}

/// A session, a first sequence number, and a serial number to tell copies apart.
type Slot = (SessionId, u64, u64);

#[derive(Default)]
pub(crate) struct Reorder {
    held: Packets,
    kept: Packets,
    arrivals: u64,
}

#[derive(Default)]
struct Packets {
    by_slot: BTreeMap<Slot, Held>,
    /// In order of arrival. May name packets that have already left.
    deadlines: VecDeque<(Duration, Slot)>,
}

impl Reorder {
    /// Holds a packet that starts beyond its session's `next`. Returns whether there was room.
    pub fn hold(
        &mut self,
        requester: Requester,
        id: u64,
        packet: Packet<'_>,
        next: u64,
        now: Duration,
    ) -> bool {
        let Packet {
            session,
            generation,
            epoch,
            first,
            supports,
            class,
            is_falling_behind,
            reports,
        } = packet;
        let Some(first_seq) = first.nearest(next) else {
            return false;
        };
        if self.held.deadlines.len() >= CAPACITY
            || self.held.up_to(session, u64::MAX).count() >= MAX_PER_SESSION
        {
            return false;
        }
        if self.held.deadlines.len() + self.kept.deadlines.len() >= CAPACITY {
            self.kept.take_overdue(Duration::MAX);
        }
        self.arrivals += 1;
        let slot = (session, first_seq, self.arrivals);
        self.held.insert(
            slot,
            Held {
                requester,
                id,
                session,
                generation,
                epoch,
                first,
                supports,
                class,
                is_falling_behind,
                reports: reports.0.to_vec(),
                came_at: now,
            },
            now + HOLD,
        );
        true
    }

    /// A packet of `session` that no longer leaves a gap, now that it has reached `next`.
    pub fn take_ready(&mut self, session: SessionId, next: u64, now: Duration) -> Option<Held> {
        Some(self.held.take_ready(session, next)?.aged(now))
    }

    /// The same, of those that have had their answers.
    pub fn take_kept(&mut self, session: SessionId, next: u64, now: Duration) -> Option<Held> {
        Some(self.kept.take_ready(session, next)?.aged(now))
    }

    /// A packet that must now be answered.
    pub fn take_overdue(&mut self, now: Duration) -> Option<Held> {
        while self.kept.take_overdue(now).is_some() {}
        let (slot, held) = self.held.take_overdue(now)?;
        if self.kept.up_to(held.session, u64::MAX).count() < MAX_KEPT_PER_SESSION {
            (self.kept).insert(slot, held.clone(), now.saturating_add(KEEP));
        }
        Some(held)
    }
}

impl Packets {
    fn insert(&mut self, slot: Slot, held: Held, until: Duration) {
        self.by_slot.insert(slot, held);
        self.deadlines.push_back((until, slot));
    }

    fn take_ready(&mut self, session: SessionId, next: u64) -> Option<Held> {
        let slot = self.up_to(session, next).next()?;
        self.by_slot.remove(&slot)
    }

    fn take_overdue(&mut self, now: Duration) -> Option<(Slot, Held)> {
        loop {
            let (_, slot) = self
                .deadlines
                .pop_front_if(|(deadline, _)| *deadline <= now)?;
            if let Some(entry) = self.by_slot.remove_entry(&slot) {
                return Some(entry);
            }
        }
    }

    fn up_to(&self, session: SessionId, first_seq: u64) -> impl Iterator<Item = Slot> {
        self.by_slot
            .range((session, 0, 0)..=(session, first_seq, u64::MAX))
            .map(|(slot, _)| *slot)
    }
}

#[cfg(test)]
mod tests {
    use directory::ServerId;
    use wire::Making;

    use super::*;
    use crate::messages::Origin;

    /// Bug 1603.
    #[test]
    fn a_kept_packets_reports_age_while_it_waits() {
        assert_eq!(age_added_by(Duration::from_secs(2)).as_secs(), 2);
    }

    #[test]
    fn part_of_a_second_is_left_out_so_that_no_report_is_dated_before_it_was_made() {
        assert_eq!(age_added_by(Duration::from_millis(1999)).as_secs(), 1);
    }

    fn age_added_by(wait: Duration) -> Duration {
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
        let (server, second) = (ServerId(1), Duration::from_secs(1));
        let requester = Requester {
            origin: Origin { server, run: 0 },
            through: server,
        };
        let mut reorder = Reorder::default();
        reorder.hold(requester, 0, packet, 0, second);
        reorder.take_overdue(second + HOLD).unwrap();

        let kept = reorder.take_kept(packet.session, 1, second + wait).unwrap();

        (kept.packet().reports.next_made().unwrap().0.age_s - making.age_s) * second
    }
}
