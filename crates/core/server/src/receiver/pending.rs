//! The datagrams that this server has put to their shards, in order of arrival.

use std::{collections::VecDeque, slice, time::Duration};

use wire::{Epoch, Greeted, Secret, SessionId, Tag};

use crate::{ReturnPath, messages::Verdict, prefetch::prefetch, shard::state::KeyStep};

/// For this long a copy of a packet shares its verdict. An attacker's copy may have come first.
pub(super) const SHARE_FOR: Duration = Duration::from_millis(500);
/// By now the vehicle has sent the reports again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// About 50 MB, and a second of all that a server can take. When it is full the oldest is forgotten.
const CAPACITY: usize = 200_000;

pub(super) struct Slot {
    pub arrived: Duration,
    pub path: ReturnPath,
    pub about: About,
}

pub(super) enum About {
    Packet {
        packet: ToAnswer,
        verdict: Option<(Verdict, KeyStep)>,
    },
    /// `None` once answered.
    Hello(Option<Box<Greeted>>),
}

/// All that it takes to answer a packet.
pub(super) struct ToAnswer {
    pub session: SessionId,
    pub epoch: Epoch,
    pub ack_key: Secret,
    pub packet_number: u16,
    pub tag: Tag,
    pub reports: u8,
    pub bytes: u16,
}

impl Slot {
    /// The holder of a key can give its packet any tag. Taken for a copy, such a packet could shadow
    /// another vehicle's, or draw an answer longer than itself.
    pub fn only_shares_a_tag_with(&self, other: &ToAnswer) -> bool {
        matches!(&self.about, About::Packet { packet, .. }
            if (packet.session, packet.bytes) != (other.session, other.bytes))
    }

    fn is_answered(&self) -> bool {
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
#[derive(Default)]
pub(super) struct Pending {
    slots: VecDeque<Slot>,
    pub first_id: u64,
}

impl Pending {
    pub fn next_id(&self) -> u64 {
        self.first_id + self.slots.len() as u64
    }

    pub fn push(&mut self, slot: Slot) {
        self.slots.push_back(slot);
    }

    pub fn get_mut(&mut self, id: u64) -> Option<&mut Slot> {
        self.slots
            .get_mut(usize::try_from(id.checked_sub(self.first_id)?).ok()?)
    }

    /// Whether a verdict for `id` would still be of use.
    pub fn is_waiting(&self, id: u64) -> bool {
        let slot = id
            .checked_sub(self.first_id)
            .and_then(|nth| self.slots.get(nth as usize));
        slot.is_some_and(|slot| !slot.is_answered())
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
            unanswered += u64::from(!slot.is_answered());
            self.slots.pop_front();
            self.first_id += 1;
        }
        unanswered
    }
}
