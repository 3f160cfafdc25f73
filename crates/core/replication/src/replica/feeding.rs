//! How fast a leader sends its log to each follower.
//!
//! A follower may always be sent as many bytes as have just been proposed, so one that is in step never waits, and one
//! that is behind falls no further. Any more is catching up, which is bulk, and goes only on [`Credit`].
//!
//! It takes credit from two paths. Heartbeats follow the entries over the link, and so time that alone. Acks time the
//! follower's disk too, but come only as often as its syncs end. A follower that commits are waiting for goes by the
//! first alone, and ahead of other bulk.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use directory::ServerId;
use types::{BULK_LAG, CATCHING_UP_LAG, Credit};

use super::{Output, Replica};
use crate::Index;
use crate::quorum::Claim;

const APPEND_BYTES: usize = 16 << 10;
/// Bulk keeps lag far below this. So a follower that is later has some other trouble, and is not waited for.
const IN_STEP_WITHIN: Duration = Duration::from_secs(1);
/// Whatever a sync takes beyond this counts as lag, since bulk may have made it long.
const LONGEST_IDLE_SYNC: Duration = Duration::from_millis(60);
const SETTLES_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Feed {
    /// All the bytes that have been sent on credit.
    spent: usize,
    /// An entry goes whole, however little was proposed. With no credit for the excess, later proposals pay for it.
    overdrawn: usize,
    /// When the queue that its catching up made will have gone.
    settles_at: Duration,
    /// Timed by appends. The limit on those in flight bounds them.
    to_disk: Path,
    /// Timed by heartbeats, while the follower is live.
    over_link: Path,
}

struct Path {
    credit: Credit,
    /// Oldest first.
    unanswered: VecDeque<Sent>,
    /// How much of all that was spent has come back.
    refunded: usize,
}

struct Sent {
    /// An append's last entry, or a heartbeat's round.
    number: u64,
    /// All that had been spent by then.
    spent: usize,
    at: Duration,
}

impl Default for Path {
    fn default() -> Self {
        Self {
            credit: Credit::new(BULK_LAG, APPEND_BYTES),
            unanswered: VecDeque::new(),
            refunded: 0,
        }
    }
}

impl Path {
    fn take_answered(&mut self, number: u64) -> Option<Sent> {
        self.unanswered.pop_front_if(|it| it.number <= number)
    }

    fn on_answer(&mut self, sent: &Sent, now: Duration) {
        self.refund_through(sent.spent);
        self.credit.on_answer(sent.at, Duration::ZERO, now);
    }

    fn refund_through(&mut self, spent: usize) {
        self.credit.refund(spent.saturating_sub(self.refunded));
        self.refunded = self.refunded.max(spent);
    }
}

impl Feed {
    pub fn on_ack(&mut self, through: Index, now: Duration) {
        while let Some(sent) = self.to_disk.take_answered(through) {
            self.to_disk.on_answer(&sent, now);
            // The link takes no longer than this, and on a quick disk it comes far sooner than a heartbeat's reply.
            self.over_link.on_answer(&sent, now);
        }
    }

    pub fn on_heartbeat(&mut self, number: u64, at: Duration) {
        let spent = self.spent;
        (self.over_link.unanswered).push_back(Sent { number, spent, at });
    }

    pub fn on_heartbeat_reply(&mut self, round: u64, now: Duration) {
        while let Some(sent) = self.over_link.take_answered(round) {
            self.over_link.on_answer(&sent, now);
        }
    }

    fn credit_left(&mut self, is_awaited: bool, now: Duration) -> usize {
        let (target, for_disk) = match is_awaited {
            true => (CATCHING_UP_LAG, usize::MAX),
            false => (BULK_LAG, self.to_disk.credit.left(now)),
        };
        self.over_link.credit.set_target(target);
        self.over_link.credit.left(now).min(for_disk)
    }

    fn on_sent(&mut self, number: Index, on_credit: usize, at: Duration) {
        if on_credit > 0 {
            self.settles_at = at + SETTLES_WITHIN;
        }
        self.spent += on_credit;
        self.to_disk.credit.spend(on_credit, at);
        self.over_link.credit.spend(on_credit, at);
        let spent = self.spent;
        (self.to_disk.unanswered).push_back(Sent { number, spent, at });
    }

    /// Whatever was sent from `next` on has been lost.
    fn go_back_to(&mut self, next: Index) {
        while let Some(sent) = (self.to_disk.unanswered).pop_back_if(|it| it.number >= next) {
            self.to_disk.refund_through(sent.spent);
        }
    }
}

impl Replica {
    /// Sends the turn's entries together, and whatever the turn's acks have made room for.
    pub(super) fn feed_followers(&mut self, now: Duration, out: &mut Output) {
        let leadership = self.leadership.as_mut();
        let Some(proposed) = leadership.and_then(|it| it.unsent_bytes.take()) else {
            return;
        };
        let awaited = self.awaited_followers(proposed);
        let leadership = self.leadership.as_mut().expect("it was there just now");
        let members = self.applied.membership.members();
        for member in members.filter(|&it| it != self.setup.me) {
            let (Some(follower), Some(next)) = (
                leadership.followers.get_mut(&member),
                self.raft.streams_from(member),
            ) else {
                self.raft.send_entries(member, proposed.min(1));
                continue;
            };
            if leadership.calm.is_resting(member) {
                continue;
            }
            let feed = &mut follower.feed;
            feed.go_back_to(next);
            let credit = feed.credit_left(awaited.contains(&member), now);
            let repaid = feed.overdrawn.min(proposed) * usize::from(credit == 0);
            let (through, bytes) = self.raft.send_entries(member, proposed - repaid + credit);
            let excess = bytes.saturating_sub(proposed - repaid);
            let on_credit;
            (on_credit, feed.overdrawn) = match credit {
                0 => (0, feed.overdrawn - repaid + excess),
                _ => (excess, 0),
            };
            if through >= next {
                out.bytes_on_credit += on_credit;
                feed.on_sent(through, on_credit, now);
            }
        }
        self.collect();
    }

    /// The fewest followers that must catch up before a quorum can have what has just been `proposed`.
    fn awaited_followers(&self, proposed: usize) -> Vec<ServerId> {
        let Some(leadership) = &self.leadership else {
            return Vec::new();
        };
        let behind = leadership.followers.iter().filter_map(|(&server, it)| {
            let unsent = self.log().bytes_after(self.raft.streams_from(server)? - 1);
            let counts = unsent > proposed && it.is_live();
            (counts && self.applied.membership.has_voter(server))
                .then_some((Reverse(unsent), server))
        });
        let (mut behind, mut awaited) = (Vec::from_iter(behind), Vec::new());
        behind.sort_unstable();
        let has_a_quorum_without = |behind: &[(_, ServerId)]| {
            let is_lacking = |server| {
                behind.iter().any(|it| it.1 == server) || leadership.calm.is_stood_in_for(server)
            };
            let claim_of = |server| match is_lacking(server) {
                true => Claim::default(),
                false => self.live_claim(leadership, server),
            };
            self.reached(claim_of) > 0
        };
        while !behind.is_empty() && !has_a_quorum_without(&behind) {
            awaited.extend(behind.pop().map(|(_, nearest)| nearest));
        }
        awaited
    }

    /// Whether a follower has just been sent entries on credit. To hand it the lead now would stop reports for longer.
    pub fn has_just_fed(&self, server: ServerId, now: Duration) -> bool {
        let follower = self
            .leadership
            .as_ref()
            .and_then(|it| it.followers.get(&server));
        follower.is_some_and(|it| now < it.feed.settles_at)
    }

    /// Has catching up rest when all other bulk does. See [`Credit::align`].
    pub fn align_credit(&mut self, shared: Duration, now: Duration) {
        for follower in (self.leadership.iter_mut()).flat_map(|it| it.followers.values_mut()) {
            follower.feed.to_disk.credit.align(shared, now);
            follower.feed.over_link.credit.align(shared, now);
        }
    }

    /// The longest queue on the way to any follower. A commit waits for only two, so its time says nothing of the others.
    ///
    /// The furthest behind of any `stragglers` is left to catch up afterwards, as if it were down.
    /// Only one is, so that the rest can lose a voter and still commit at once.
    ///
    /// Lag is measured from the quickest sync, so what a follower's last one took, by `sync_of`, is no queue.
    pub fn followers_lag(
        &self,
        stragglers: &[ServerId],
        sync_of: impl Fn(ServerId) -> Duration,
        now: Duration,
    ) -> Duration {
        let all = || self.leadership.iter().flat_map(|it| &it.followers);
        let slow = all().filter(|(id, _)| stragglers.contains(id));
        let left_out = slow.min_by_key(|(_, it)| it.acked).map(|(id, _)| id);
        let followers = all().filter(|(id, _)| Some(*id) != left_out);
        let since = now.saturating_sub(IN_STEP_WITHIN);
        let lags = followers.filter_map(|(&id, it)| {
            let lag = it.feed.to_disk.credit.lag_since(since)?;
            (lag < IN_STEP_WITHIN).then(|| lag.saturating_sub(sync_of(id).min(LONGEST_IDLE_SYNC)))
        });
        lags.max().unwrap_or_default()
    }
}
