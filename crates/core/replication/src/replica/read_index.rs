//! ReadIndex, which is proof that we still lead. Heartbeats go out in numbered rounds, and a round that a quorum
//! answers shows that no later leader had been elected when it was sent. That one fact confirms
//! reads, dates the lease, and by its absence makes a leader stand down.

use std::collections::VecDeque;
use std::time::Duration;

use directory::ServerId;

use super::{Event, Replica};
use crate::Index;
use crate::quorum::{self, Claim};

/// A leader that no quorum answers for this long stands down, which frees its loyal followers.
pub(super) const UNANSWERED_TICKS: u32 = 10;
/// Replies that each wait a tick leave this many rounds open, with the one that is being sent.
const USUAL_OPEN_ROUNDS: usize = 2;
/// Beyond so many more, replies are wanted at once, well before the leader would stand down.
const MAX_SLACK_TICKS: u32 = 3;

#[derive(Default)]
pub(super) struct ReadIndex {
    sent: u64,
    /// The last that a quorum has answered.
    answered: u64,
    /// The last that [`Replica::ask_for_a_round`] has named.
    wanted: u64,
    /// At most one a turn. A leader whose rounds go unanswered soon loses its lease, and with it the reads that add any beyond one
    /// a tick. It then stands down, unless they are [on their way](super::long_frames).
    unanswered: VecDeque<Round>,
    /// The newest read that waits for a round to be sent.
    next_read: Option<Read>,
    quorum_heard_at: Option<Duration>,
    unanswered_ticks: u32,
}

struct Round {
    number: u64,
    sent_at: Duration,
    read: Option<Read>,
    is_wanted: bool,
}

struct Read {
    token: u64,
    index: Index,
}

impl Replica {
    /// Asks for an [`Event::ReadIndex`] with this token or a later one. Tokens must rise. None comes
    /// if we are not [`Self::leading`], or stop leading first.
    pub fn read_index(&mut self, token: u64) {
        let read = self.leading().map(|_| Read {
            token,
            index: self.commit(),
        });
        if let Some(leadership) = &mut self.leadership {
            leadership.read_index.next_read = read;
        }
    }

    /// Names a round that has yet to be sent. It goes as soon as the last one that was asked for has been answered.
    pub(crate) fn ask_for_a_round(&mut self) -> u64 {
        self.leadership.as_mut().map_or(u64::MAX, |it| {
            it.read_index.wanted = it.read_index.sent + 1;
            it.read_index.wanted
        })
    }

    pub(crate) fn is_answered(&self, round: u64) -> bool {
        (self.leadership.as_ref()).is_some_and(|it| round <= it.read_index.answered)
    }

    /// The latest moment at which we are sure that no later leader had been elected. It is when the
    /// heartbeats were sent, so replies that waited out a pause cannot make it look recent.
    pub fn quorum_heard_at(&self) -> Option<Duration> {
        self.leadership.as_ref()?.read_index.quorum_heard_at
    }

    /// Whether `follower`'s reply to the heartbeat that we are sending may come a tick late. It may not if it would
    /// confirm a read, or if the lease is any older than such replies make it.
    ///
    /// All replies may be late by `allowance`. That is from congestion, which more frames would only feed.
    pub fn can_wait_for(&self, follower: ServerId, allowance: Duration) -> bool {
        let slack_ticks = MAX_SLACK_TICKS.min(allowance.div_duration_f32(crate::TICK) as u32);
        self.leadership.as_ref().is_some_and(|leadership| {
            let rounds = &leadership.read_index;
            rounds.quorum_heard_at.is_some()
                && rounds.unanswered.len() <= USUAL_OPEN_ROUNDS + slack_ticks as usize
                && rounds
                    .unanswered
                    .iter()
                    .all(|it| it.read.is_none() && !it.is_wanted)
                && (leadership.followers.get(&follower)).is_some_and(|it| it.is_steady(slack_ticks))
        })
    }

    pub(super) fn tick_rounds(&mut self, now: Duration) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership.read_index.unanswered_ticks += 1;
        if leadership.read_index.unanswered_ticks > UNANSWERED_TICKS && !self.is_only_held_up() {
            self.stand_down();
        } else {
            self.send_round(now);
        }
    }

    /// To stand down just as a voter comes back would only add an election.
    pub(super) fn wait_for_a_newcomers_answer(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            let ticks = &mut leadership.read_index.unanswered_ticks;
            *ticks = (*ticks).min(UNANSWERED_TICKS / 2);
        }
    }

    /// Neither a read nor a new leader's lease waits for the next tick.
    pub(super) fn send_round_if_awaited(&mut self, now: Duration) {
        let is_awaited = |it: &ReadIndex| {
            let is_wanted = it.wanted > it.sent && it.unanswered.iter().all(|it| !it.is_wanted);
            is_wanted || it.next_read.is_some() || it.sent == 0
        };
        if (self.leadership.as_ref()).is_some_and(|it| is_awaited(&it.read_index)) {
            self.send_round(now);
        }
    }

    fn send_round(&mut self, now: Duration) {
        let saved = self.awaiting_witnesses();
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let rounds = &mut leadership.read_index;
        rounds.sent += 1;
        rounds.unanswered.push_back(Round {
            number: rounds.sent,
            sent_at: now,
            read: rounds.next_read.take(),
            is_wanted: rounds.wanted == rounds.sent,
        });
        self.round = rounds.sent;
        for follower in leadership.followers.values_mut().filter(|it| it.is_live()) {
            follower.feed.on_heartbeat(self.round, now);
            follower.testimony.on_heartbeat(self.round, saved);
        }
        self.raft.send_heartbeats();
        self.collect();
        self.ask_for_pledges(saved);
        // The last voter left gets no replies.
        self.count_rounds();
    }

    /// A recovering replica may have forgotten electing our successor, so its answer is not enough.
    pub(super) fn count_rounds(&mut self) {
        let (recovery, excused) = (self.own_weight(), self.excused());
        let halves = self.applied.membership.halves();
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let rounds = &mut leadership.read_index;
        let answered = quorum::reached(halves, &self.roster, excused, |server| {
            match leadership.followers.get(&server) {
                Some(follower) => Claim {
                    reached: follower.answered_round,
                    recovery: follower.weight,
                },
                None if server == self.setup.me => Claim {
                    reached: rounds.sent,
                    recovery,
                },
                None => Claim::default(),
            }
        });
        while let Some(round) = rounds
            .unanswered
            .pop_front_if(|round| round.number <= answered)
        {
            rounds.quorum_heard_at = Some(round.sent_at);
            (rounds.answered, rounds.unanswered_ticks) = (round.number, 0);
            self.events.extend(
                round
                    .read
                    .map(|Read { token, index }| Event::ReadIndex { token, index }),
            );
        }
    }
}
