//! Voters that *rest*: while three others are prompt, a leader may send these two no entries.
//!
//! To Raft they are followers that are behind. They vote and confirm reads, they count towards a commit only as far as
//! they have synced, and nobody who has more would elect them. So nothing here bears on what is safe. They keep up by
//! the checkpoints that they are offered, and at any trouble they *wake*, and are sent all that they lack.
//! See `journal/light-voters.md`.

use std::time::Duration;

use directory::{Milestone, REPLICAS, ServerId};

use super::Replica;
use crate::memory_log::EntryId;
use crate::message::Body;
use crate::quorum::{MAJORITY, RecoveryState};
use crate::{Index, TICK};

/// A voter is late once it has left an entry or a heartbeat unanswered for this long. To wake the others costs the
/// bytes that they have saved since their checkpoint, so this outlasts a far round trip and a slow sync.
const LATE_TICKS: usize = 2;
/// The most that congestion adds to that.
const MAX_SLACK_TICKS: usize = 7;
/// How long every voter must have been prompt before a leader relies on that.
const CALM_TICKS: u32 = 20;
/// A flush waits about this long for every voter's piece.
const OFFER_TICKS: u32 = 100;

#[derive(Default)]
pub(super) struct Calm {
    /// Where the log ended at each recent tick, newest first.
    past_ends: [Index; LATE_TICKS + MAX_SLACK_TICKS + 1],
    /// For how long every voter has been prompt.
    ticks: u32,
    /// Those that were not, at the last tick.
    late: Vec<ServerId>,
    /// Those that the caller lets rest, and for how long it has.
    light: (Vec<ServerId>, u32),
    resting: Vec<ServerId>,
    /// The last checkpoint that was offered, and for how long any has been waiting to be taken.
    offer: (EntryId, u32),
}

impl Calm {
    pub fn is_resting(&self, server: ServerId) -> bool {
        self.resting.contains(&server)
    }

    /// Whether commits wait for the light voters, because they have woken to stand in for this one.
    pub fn is_stood_in_for(&self, server: ServerId) -> bool {
        !self.light.0.is_empty() && !self.light.0.contains(&server) && self.late.contains(&server)
    }

    /// An offer is refused until it has been taken. `raft` would take that for a lost append, and send entries.
    pub fn expects_refusal(&self, server: ServerId, after: Index) -> bool {
        after == self.offer.0.index && self.is_resting(server)
    }

    pub fn end(&mut self) {
        self.ticks = 0;
        self.resting.clear();
    }
}

impl Replica {
    /// Call it after every tick. `light` are the voters that may rest, once they have been named for a while,
    /// and `allowance` is how late congestion makes every answer.
    pub fn rest_voters(&mut self, light: &[ServerId], allowance: Duration) {
        let (last, persisted, me) = (self.log().last(), self.persisted(), self.setup.me);
        let membership = &self.applied.membership;
        let is_settled = self.leading().is_some()
            && self.is_recovered()
            && membership.members().count() == REPLICAS
            && !self.raft.has_pending_membership();
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let (calm, followers) = (&mut leadership.calm, &leadership.followers);
        calm.past_ends.rotate_right(1);
        calm.past_ends[0] = last;
        let patience = LATE_TICKS + MAX_SLACK_TICKS.min(allowance.div_duration_f32(TICK) as usize);
        let due = calm.past_ends[patience];
        let is_prompt = |server: ServerId| match followers.get(&server) {
            // Its replies to heartbeats may each wait for a tick.
            Some(it) => {
                it.recovery == RecoveryState::Recovered
                    && it.silent_ticks as usize <= patience + 1
                    && (it.acked >= due || calm.is_resting(server))
            }
            None => server == me && persisted >= due,
        };
        calm.late = Vec::from_iter(membership.members().filter(|it| !is_prompt(*it)));

        let (base, waited) = calm.offer;
        let lacks_offer = |it: &ServerId| followers.get(it).is_some_and(|it| it.acked < base.index);
        calm.offer.1 = (waited + 1) * u32::from(calm.resting.iter().any(lacks_offer));
        if !is_settled || !calm.late.is_empty() || waited >= OFFER_TICKS {
            calm.end();
        } else {
            calm.ticks = calm.ticks.saturating_add(1);
        }

        let may_rest = light.len() <= REPLICAS - MAJORITY && !light.contains(&me);
        calm.light = match may_rest && calm.light.0 == light {
            true => (light.into(), calm.light.1.saturating_add(1)),
            false => (light.into(), 0),
        };
        calm.resting = match calm.ticks.min(calm.light.1) >= CALM_TICKS {
            true => light.into(),
            false => Vec::new(),
        };
        if !light.is_empty() {
            // Any that have just woken are sent their entries in this turn.
            leadership.unsent_bytes.get_or_insert(0);
        }
        self.repeat_offer();
    }

    /// Has the voters that rest be sent all that they lack. They rest again only after a while.
    pub fn wake_voters(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            let calm = &mut leadership.calm;
            calm.light.1 = 0;
            if !calm.resting.is_empty() {
                calm.end();
                leadership.unsent_bytes.get_or_insert(0);
            }
        }
    }

    /// `server` may have stopped. If we lead, nothing more is left to its being prompt.
    pub fn doubt_follower(&mut self, server: ServerId) {
        if let Some(leadership) = &mut self.leadership
            && leadership.followers.contains_key(&server)
        {
            leadership.calm.late.push(server);
            leadership.calm.ticks = 0;
            self.wake_voters();
        }
    }

    /// Whether we lead five voters that have all been prompt for a while, and all are being sent entries.
    pub fn can_spare_any_two(&self) -> bool {
        (self.leadership.as_ref())
            .is_some_and(|it| it.calm.ticks >= CALM_TICKS && it.calm.resting.is_empty())
    }

    /// Whether we lead, and some voters rest.
    pub fn has_resting_voters(&self) -> bool {
        (self.leadership.as_ref()).is_some_and(|it| !it.calm.resting.is_empty())
    }

    /// Our disk can give the checkpoint that ends `at`, so those that rest should fetch it.
    pub fn offer_checkpoint(&mut self, Milestone { term, index }: Milestone) {
        if let Some(leadership) = &mut self.leadership
            && leadership.calm.offer.0.index < index
        {
            leadership.calm.offer.0 = EntryId { index, term };
            self.repeat_offer();
        }
    }

    /// The answer to the last of these is the ack of that checkpoint.
    fn repeat_offer(&mut self) {
        let Some(leadership) = &self.leadership else {
            return;
        };
        let base = leadership.calm.offer.0;
        let lacks_it = |it: &ServerId| {
            self.raft
                .streams_from(*it)
                .is_some_and(|it| it <= base.index)
        };
        for server in Vec::from_iter(leadership.calm.resting.iter().copied().filter(lacks_it)) {
            self.send(server, self.term(), Body::Offer { base }, Vec::new());
        }
    }
}
