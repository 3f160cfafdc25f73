//! The datagrams that this server has put to their shards, in order of arrival.

use std::{collections::VecDeque, slice, time::Duration};

use bytes::Bytes;
use wire::{Epoch, Generation, Greeted, Secret, SessionId, ShardId, ShortSeq, Tag};

use crate::{
    ReturnPath,
    messages::{Forwarded, Verdict},
    overload::Class,
    prefetch::{prefetch, prefetch_beyond},
    shard::state::KeyStep,
};

/// For this long a copy of a packet shares its verdict. An attacker's copy may have come first.
pub(super) const SHARE_FOR: Duration = Duration::from_millis(500);
/// A vehicle believes no ack that is later.
pub(super) const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// About 125 MB, and two seconds of all that a server can take, which is longer than a [window](crate::overload::Window)
/// lets a queue grow. When it is full the oldest is forgotten, and its verdict is wasted.
const CAPACITY: usize = 500_000;
/// So a chain has a few sessions when that is full, and the table of them stays in the cache.
const CHAIN_BITS: u32 = 17;
/// More than a vehicle has in flight. It bounds what one packet can cost.
const MAX_LOOKED_AT: usize = 128;
/// A slot has long left the cache when it is forgotten, and again when it is reused.
const PREFETCH_AHEAD: usize = 6;

pub(super) struct Slot {
    /// When the loop took it, and when it reached this machine.
    pub arrived: Duration,
    pub came_at: Duration,
    pub path: ReturnPath,
    pub place: Place,
    pub about: About,
}

/// The lane that it is in, and its batch once it has one.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub shard: ShardId,
    pub batch: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) struct Rank {
    pub class: Class,
    /// How many of its session's packets have come in a row before it. It wraps.
    pub streak: u8,
    /// How many of its first reports were not forwarded, since an earlier packet had them on their way.
    pub left_out: u8,
    pub passage: Passage,
    /// The next packet of its session was refused, so those beyond that would only meet a gap.
    pub ends_a_flight: bool,
    /// How long it took, once its vehicle has been told that it is saved.
    pub acked_after_ms: Option<u16>,
}

/// How a packet is forwarded. See [`waste`](super::waste).
#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) enum Passage {
    Whole,
    /// Whole, though its session has wasted too much, since it has the report that is needed next.
    Awaited,
    /// Without its reports.
    Emptied,
}

/// One of [`Pending::packets_of`].
#[derive(Clone, Copy)]
pub(super) struct Earlier<'a> {
    pub id: u64,
    pub slot: &'a Slot,
    pub packet: &'a ToAnswer,
    pub rank: Rank,
    pub is_waiting: bool,
}

impl Earlier<'_> {
    pub fn was_acked_since(&self, time: Duration) -> bool {
        (self.rank.acked_after_ms)
            .is_some_and(|ms| self.slot.arrived + Duration::from_millis(ms.into()) >= time)
    }
}

pub(super) enum About {
    Packet {
        packet: ToAnswer,
        rank: Rank,
        verdict: Option<(Verdict, KeyStep)>,
    },
    /// `None` once answered.
    Hello(Option<Box<Greeted>>),
}

/// All that it takes to answer a packet.
pub(super) struct ToAnswer {
    pub session: SessionId,
    pub generation: Generation,
    pub first: ShortSeq,
    pub epoch: Epoch,
    pub ack_key: Secret,
    pub packet_number: u16,
    pub tag: Tag,
    pub reports: u8,
    pub bytes: u16,
    /// It comes with the verdict.
    pub mail: Option<Box<crate::messages::Mail>>,
    /// What it would have taken unpacked, and so about what it takes of links and memory.
    pub plain_bytes: u16,
}

impl ToAnswer {
    pub fn end(&self) -> u16 {
        self.first.0.wrapping_add(self.reports.into())
    }

    /// How many of the first reports of `other`, which is of the same session, it has under the same key.
    pub fn overlap(&self, other: &Self) -> u8 {
        let before = u8::try_from(other.first.0.wrapping_sub(self.first.0)).unwrap_or(u8::MAX);
        let is_alike = (self.generation, self.epoch) == (other.generation, other.epoch);
        self.reports.saturating_sub(before).min(other.reports) * u8::from(is_alike)
    }
}

impl Slot {
    /// The holder of a key can give its packet any tag. Taken for a copy, such a packet could shadow
    /// another vehicle's, or draw an answer longer than itself.
    pub fn only_shares_a_tag_with(&self, other: &ToAnswer) -> bool {
        matches!(&self.about, About::Packet { packet, .. }
            if (packet.session, packet.bytes) != (other.session, other.bytes))
    }

    pub fn is_answered(&self) -> bool {
        matches!(
            self.about,
            About::Packet {
                verdict: Some(_),
                ..
            } | About::Hello(None)
        )
    }
}

/// Ids count up from 0, so a slot is found by subtraction.
pub(super) struct Pending {
    slots: VecDeque<Slot>,
    /// For each slot, its session's low bits and the packet before it in its chain. These stay in the cache when the
    /// slots do not, so other sessions' packets cost little to pass over.
    links: VecDeque<(u32, Link)>,
    pub first_id: u64,
    /// The last packet of the sessions that have each hash.
    chains: Box<[Link]>,
}

/// The low bits of one more than an id. One that is stale leads to no slot, or to another session's.
type Link = u32;

impl Default for Pending {
    fn default() -> Self {
        Self {
            slots: VecDeque::new(),
            links: VecDeque::new(),
            first_id: 0,
            chains: vec![0; 1 << CHAIN_BITS].into(),
        }
    }
}

/// A shard's sessions share their low bits, so all must be mixed.
fn chain_of(session: SessionId) -> usize {
    (session.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CHAIN_BITS)) as usize
}

impl Pending {
    pub fn next_id(&self) -> u64 {
        self.first_id + self.slots.len() as u64
    }

    pub fn push(&mut self, slot: Slot) {
        let link = (self.next_id() + 1) as Link;
        let link = match &slot.about {
            About::Packet { packet, .. } => (
                packet.session.0 as u32,
                std::mem::replace(&mut self.chains[chain_of(packet.session)], link),
            ),
            About::Hello(_) => (0, 0),
        };
        self.links.push_back(link);
        self.slots.push_back(slot);
        prefetch_beyond(&self.slots[self.slots.len() - 1], PREFETCH_AHEAD);
    }

    /// The session's packets that are waiting or were lately answered, newest first.
    pub fn packets_of(&self, session: SessionId) -> impl Iterator<Item = Earlier<'_>> {
        let follow = |link: Link, from: usize| {
            Some(link.wrapping_sub((self.first_id + 1) as Link) as usize).filter(|it| *it < from)
        };
        let last = follow(self.chains[chain_of(session)], self.slots.len());
        let chain = std::iter::successors(last, move |&at| follow(self.links[at].1, at));
        let may_be_its = move |&at: &usize| self.links[at].0 == session.0 as u32;
        chain
            .take(MAX_LOOKED_AT)
            .filter(may_be_its)
            .filter_map(move |at| {
                let slot = &self.slots[at];
                match &slot.about {
                    About::Packet {
                        packet,
                        rank,
                        verdict,
                    } if packet.session == session => Some(Earlier {
                        id: self.first_id + at as u64,
                        slot,
                        packet,
                        rank: *rank,
                        is_waiting: verdict.is_none(),
                    }),
                    _ => None,
                }
            })
    }

    pub fn end_flight_at(&mut self, id: u64) {
        if let Some(About::Packet { rank, .. }) = self.get_mut(id).map(|it| &mut it.about) {
            rank.ends_a_flight = true;
        }
    }

    pub fn prefetch_chain(&self, session: SessionId) {
        prefetch(slice::from_ref(&self.chains[chain_of(session)]));
    }

    /// The second step, once the first has had time: for the link that its chain begins with.
    pub fn prefetch_link(&self, session: SessionId) {
        let at = self.chains[chain_of(session)].wrapping_sub((self.first_id + 1) as Link);
        if let Some(link) = self.links.get(at as usize) {
            prefetch(slice::from_ref(link));
        }
    }

    pub fn get_mut(&mut self, id: u64) -> Option<&mut Slot> {
        self.slots
            .get_mut(usize::try_from(id.checked_sub(self.first_id)?).ok()?)
    }

    fn get(&self, id: u64) -> Option<&Slot> {
        self.slots.get(id.checked_sub(self.first_id)? as usize)
    }

    /// Whether a verdict for `id` would still be of use.
    pub fn is_waiting(&self, id: u64) -> bool {
        self.get(id).is_some_and(|slot| !slot.is_answered())
    }

    /// Ages the reports of a batch that is leaving, by all the time that each has been on this machine.
    pub fn add_waits(&self, batch: &mut Bytes, now: Duration) {
        let wait = |id| now.saturating_sub(self.get(id).map_or(now, |it| it.came_at));
        if wait(self.first_id).as_secs() > 0 {
            Forwarded::add_waits(batch, wait);
        }
    }

    pub fn prefetch(&mut self, id: u64) {
        if let Some(slot) = self.get_mut(id) {
            prefetch(slice::from_ref(slot));
        }
    }

    /// Forgets what is of no more use. Returns how many of those were never answered.
    pub fn expire(&mut self, now: Duration) -> u64 {
        let mut unanswered = 0;
        while let Some(slot) = self.slots.front() {
            let life = if slot.is_answered() {
                SHARE_FOR
            } else {
                GIVE_UP_AFTER
            };
            if now < slot.arrived + life && self.slots.len() <= CAPACITY {
                break;
            }
            prefetch_beyond(slot, PREFETCH_AHEAD);
            unanswered += u64::from(!slot.is_answered());
            self.slots.pop_front();
            self.links.pop_front();
            self.first_id += 1;
        }
        unanswered
    }
}
