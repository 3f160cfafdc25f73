//! Whether a leader is getting anything committed, and if not, whom it is waiting for.
//!
//! Heartbeats cannot tell: a replica answers them while its disk hangs, and while it is copying a snapshot.

use std::time::Duration;

use directory::ServerId;

use super::Replica;
use super::leadership::{CommitProgress, Leadership};
use crate::quorum::Claim;

/// Far beyond any commit on working disks, and beyond a vehicle's first retries.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

impl Replica {
    /// An idle log commits nothing, so it is judged by whether its live voters could take the next entry.
    pub(super) fn note_commit_progress(&mut self, now: Duration) {
        let Some(leadership) = &self.leadership else {
            return;
        };
        let held = self.reached(|it| self.live_claim(leadership, it));
        let (commit, is_all_held) = (self.commit(), held >= self.log().last());
        let progress = &mut self
            .leadership
            .as_mut()
            .expect("it was there just now")
            .commit_progress;
        if is_all_held || progress.is_none_or(|before| commit > before.commit) {
            *progress = Some(CommitProgress { commit, at: now });
        }
    }

    /// Whether we lead a log that has stalled, and this voter lacks what must be committed next.
    pub(super) fn is_stalled_on(&self, server: ServerId, now: Duration) -> bool {
        let Some(leadership) = &self.leadership else {
            return false;
        };
        leadership
            .commit_progress
            .is_some_and(|it| now > it.at + STALL_TIMEOUT)
            && self.applied.membership.has_voter(server)
            && self.live_claim(leadership, server).reached
                < self.log().last().min(self.commit() + 1)
    }

    pub(super) fn live_claim(&self, leadership: &Leadership, server: ServerId) -> Claim {
        match leadership.followers.get(&server) {
            Some(follower) if follower.is_live() => Claim {
                reached: follower.acked,
                recovery: follower.weight,
            },
            None if server == self.setup.me => Claim {
                reached: self.persisted(),
                recovery: self.own_weight(),
            },
            _ => Claim::default(),
        }
    }
}
