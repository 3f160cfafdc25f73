//! How fast a leader sends its log to each follower.
//!
//! A follower may always be sent as many bytes as have just been proposed, so one that is in step never waits, and one
//! that is behind falls no further. Any more is catching up, which is bulk, and goes only on [`Credit`].

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use types::{BULK_LAG, Credit};

use super::{Output, Replica};
use crate::Index;

const APPEND_BYTES: usize = 16 << 10;
/// Bulk keeps lag far below this. So a follower that is later has some other trouble, and is not waited for.
const IN_STEP_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Feed {
    credit: Credit,
    /// Oldest first. The limit on appends in flight bounds them.
    unacked: VecDeque<Sent>,
}

struct Sent {
    through: Index,
    on_credit: usize,
    at: Duration,
}

impl Default for Feed {
    fn default() -> Self {
        Self {
            credit: Credit::new(BULK_LAG, APPEND_BYTES),
            unacked: VecDeque::new(),
        }
    }
}

impl Feed {
    pub fn on_ack(&mut self, through: Index, now: Duration) {
        while let Some(sent) = self.unacked.pop_front_if(|it| it.through <= through) {
            self.credit.refund(sent.on_credit);
            self.credit.on_answer(sent.at, Duration::ZERO, now);
        }
    }

    /// Whatever was sent from `next` on has been lost.
    fn go_back_to(&mut self, next: Index) {
        while let Some(sent) = self.unacked.pop_back_if(|it| it.through >= next) {
            self.credit.refund(sent.on_credit);
        }
    }
}

impl Replica {
    /// Sends the turn's entries together, and whatever the turn's acks have made room for.
    pub(super) fn feed_followers(&mut self, now: Duration, out: &mut Output) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let Some(proposed) = mem::take(&mut leadership.unsent_bytes) else {
            return;
        };
        let members = self.applied.membership.members();
        for member in members.filter(|&it| it != self.setup.me) {
            let (Some(follower), Some(next)) = (
                leadership.followers.get_mut(&member),
                self.raft.streams_from(member),
            ) else {
                self.raft.send_entries(member, proposed.min(1));
                continue;
            };
            let feed = &mut follower.feed;
            feed.go_back_to(next);
            let (through, bytes) = self
                .raft
                .send_entries(member, proposed + feed.credit.left(now));
            if through >= next {
                let on_credit = bytes.saturating_sub(proposed);
                feed.credit.spend(on_credit, now);
                out.bytes_on_credit += on_credit;
                feed.unacked.push_back(Sent {
                    through,
                    on_credit,
                    at: now,
                });
            }
        }
        self.collect();
    }

    /// The longest queue on the way to any follower. A commit waits for only two, so its time says nothing of the others.
    pub fn followers_lag(&self, now: Duration) -> Duration {
        let followers = self.leadership.iter().flat_map(|it| it.followers.values());
        let since = now.saturating_sub(IN_STEP_WITHIN);
        let lags = followers.filter_map(|it| it.feed.credit.lag_since(since));
        (lags.filter(|lag| *lag < IN_STEP_WITHIN).max()).unwrap_or_default()
    }
}
