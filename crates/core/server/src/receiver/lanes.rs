//! A receiver's [`Lane`]s, and which of them have something to send.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use wire::{SessionId, ShardId};

use super::{
    Config,
    lane::{Lane, gate_of, waiting_in},
    pending::{GIVE_UP_AFTER, Pending, Place},
};
use crate::{
    messages::Forwarded,
    overload::{Claim, Class},
};

/// There is no gain in batching more, so a request this long goes at once.
const FULL_REQUEST_BYTES: usize = 256 << 10;
/// About a second of all that a server can take. Batches beyond it are not kept for resending.
const MAX_KEPT_BYTES: usize = 32 << 20;
/// About as much again, at all gates together.
const MAX_QUEUED_PACKETS: usize = 32 << 10;
/// A lane that is unused for this long is forgotten, and what it knew of its path with it.
const IDLE_LANE_LASTS: Duration = GIVE_UP_AFTER.saturating_mul(6);

/// Which shards' batches are meant: the `near` ones, whose home is this server's site, and all others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Destinations {
    pub near: bool,
    pub far: bool,
}

#[derive(Default)]
pub(super) struct Lanes {
    by_shard: BTreeMap<ShardId, Box<Lane>>,
    /// The lanes whose next batch is not empty, and whether each is near.
    begun: Vec<(ShardId, bool)>,
    /// What is to be put to shards now.
    ready: Vec<(ShardId, Bytes)>,
    batches_sent: u64,
    /// Both are counted afresh at each tick, and only rise between.
    kept_bytes: usize,
    queued_packets: usize,
}

impl Lanes {
    fn of(&mut self, shard: ShardId, now: Duration) -> &mut Lane {
        let new = || Box::new(Lane::starting_at(self.batches_sent + 1, now));
        self.by_shard.entry(shard).or_insert_with(new)
    }

    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut Lane> {
        self.by_shard.get_mut(&shard).map(|it| &mut **it)
    }

    /// Whether the packet at `place` needs no help from its vehicle.
    pub fn expects(&self, place: Place) -> bool {
        (self.by_shard.get(&place.shard)).is_some_and(|lane| lane.expects(place.batch))
    }

    /// The class of the session's packets that are waiting for credit. Its next must not overtake them.
    pub fn queued_class(&self, shard: ShardId, session: SessionId) -> Option<Class> {
        let gates = &self.by_shard.get(&shard)?.gates;
        let holds = |&class: &Class| gate_of(class).is_some_and(|it| gates[it].holds(session));
        [Class::CatchingUp, Class::Backlog].into_iter().find(holds)
    }

    /// See [`Gate::admit`](crate::overload::Gate::admit).
    pub fn admit(
        &mut self,
        (shard, gate): (ShardId, usize),
        session: SessionId,
        streak: Option<u8>,
        gives_way: bool,
        now: Duration,
    ) -> Result<(), Duration> {
        let has_memory = self.queued_packets < MAX_QUEUED_PACKETS;
        self.of(shard, now).gates[gate].admit(session, streak, has_memory, gives_way, now)
    }

    /// See [`Window::admit`](crate::overload::Window::admit).
    pub fn admit_fresh(
        &mut self,
        shard: ShardId,
        session: SessionId,
        claim: Option<Claim>,
        now: Duration,
    ) -> Result<(), Duration> {
        self.of(shard, now).admit_fresh(session, claim, now)
    }

    /// The loop has refused a fresh packet. The time that this saves goes to packets that have more reports for it.
    pub fn on_shed(&mut self, shard: ShardId) {
        if let Some((lane, gate)) = self.get_mut(shard).zip(gate_of(Class::CatchingUp)) {
            lane.gates[gate].earn(2 * wire::MAX_DATAGRAM_BYTES);
        }
    }

    pub fn push(
        &mut self,
        forwarded: &Forwarded<'_>,
        (shard, gate): (ShardId, Option<usize>),
        config: &Config,
        now: Duration,
    ) -> Place {
        let lane = self.of(shard, now);
        let (was_empty, batch) = (lane.next_bytes() == 0, lane.push(forwarded, gate, now));
        if batch.is_none() {
            self.queued_packets += 1;
        } else if was_empty {
            self.begun.push((shard, config.is_near(shard)));
        }
        Place { shard, batch }
    }

    /// Call it when a lane has had news of its batches.
    pub fn settle(
        &mut self,
        shard: ShardId,
        pending: &mut Pending,
        config: &Config,
        now: Duration,
    ) {
        let Some(lane) = self.by_shard.get_mut(&shard) else {
            return;
        };
        let was_empty = lane.next_bytes() == 0;
        lane.settle(pending, now, |batch| self.ready.push((shard, batch)));
        lane.open_gates(pending, now);
        if was_empty && lane.next_bytes() > 0 {
            self.begun.push((shard, config.is_near(shard)));
        }
    }

    pub fn waiting(&self) -> Destinations {
        let any = |is_near| self.begun.iter().any(|(_, it)| *it == is_near);
        Destinations {
            near: any(true),
            far: any(false),
        }
    }

    /// Removes the batches that are to go now.
    pub fn take(&mut self, going: Destinations, now: Duration) -> Vec<(ShardId, Bytes)> {
        self.begun.retain(|&(shard, is_near)| {
            let lane = self.by_shard.get_mut(&shard).expect("it has a batch");
            let goes = (if is_near { going.near } else { going.far })
                || lane.next_bytes() >= FULL_REQUEST_BYTES;
            if goes {
                (self.kept_bytes, self.batches_sent) =
                    (self.kept_bytes + lane.next_bytes(), self.batches_sent + 1);
                let batch = lane.send(self.kept_bytes <= MAX_KEPT_BYTES, now);
                self.ready.push((shard, batch));
            }
            !goes
        });
        mem::take(&mut self.ready)
    }

    /// Divides all that is waiting for closed shards among their children. Returns whether there were any.
    pub fn redirect(&mut self, pending: &mut Pending, config: &Config, now: Duration) -> bool {
        self.begun.retain(|&(shard, _)| !config.has_closed(shard));
        let closed = self.by_shard.extract_if(.., |&it, _| config.has_closed(it));
        let contents = Vec::from_iter(closed.flat_map(|(_, lane)| lane.into_contents()));
        for (batch, gate) in &contents {
            for forwarded in Vec::from_iter(waiting_in(batch, pending)) {
                let child = config.shard_of(forwarded.session());
                let place = self.push(&forwarded, (child, *gate), config, now);
                pending
                    .get_mut(forwarded.id())
                    .expect("it is waiting")
                    .place = place;
            }
        }
        !contents.is_empty()
    }

    pub fn tick(
        &mut self,
        pending: &mut Pending,
        config: &Config,
        timeout: Duration,
        now: Duration,
    ) {
        (self.kept_bytes, self.queued_packets) = (0, 0);
        self.by_shard.retain(|_, lane| {
            self.kept_bytes += lane.tick(timeout, now);
            self.queued_packets += lane.gates.iter().map(|it| it.packets()).sum::<usize>();
            lane.next_bytes() > 0 || now < lane.last_sent_at + IDLE_LANE_LASTS
        });
        let busy = self.by_shard.iter().filter(|(_, lane)| lane.is_busy());
        for shard in Vec::from_iter(busy.map(|(&shard, _)| shard)) {
            self.settle(shard, pending, config, now);
        }
    }

    /// Takes out the packets that have waited too long for credit, and returns their ids.
    pub fn evict_overdue(&mut self, now: Duration) -> Vec<u64> {
        let gates = self.by_shard.values_mut().flat_map(|lane| &mut lane.gates);
        gates.flat_map(|gate| gate.evict_overdue(now)).collect()
    }

    /// The lanes that have had a batch unanswered since before `time`.
    pub fn owed_since(&self, time: Duration) -> impl Iterator<Item = (ShardId, &Lane)> {
        let lanes = self.by_shard.iter().map(|(&shard, lane)| (shard, &**lane));
        lanes.filter(move |(_, lane)| lane.kept().next().is_some_and(|(_, at)| at < time))
    }

    /// The longest that any gate or window has been sending vehicles away.
    pub fn have_refused_for(&self, now: Duration) -> Duration {
        let waitlists = self.by_shard.values().flat_map(|lane| {
            let of_gates = lane.gates.iter().map(|gate| &gate.waitlist);
            of_gates.chain([&lane.window.waitlist])
        });
        (waitlists.map(|it| it.has_stood_for(now)).max()).unwrap_or_default()
    }
}
