//! A follower's check that its leader commits what the follower has saved. A leader that cannot hear, or whose
//! input has backed up, still speaks.
//!
//! One follower may only be ahead of slower disks. But if three have waited too long for entries that they saved, a quorum has
//! had the first of those all that time. It takes just those three to elect another. Time is counted in ticks, so that a follower's
//! own pause is not held against its leader.

use directory::ServerId;

use super::Replica;
use crate::Index;

/// Beyond twice the longest wait of late.
const SPARE_TICKS: u32 = 2;
/// Followers may begin their waits a tick apart, and three must give up together.
const OVERDUE_TICKS: u32 = 2;
/// What is assumed of a new leader: a far round trip, and a tick until a heartbeat brings the news.
const UNKNOWN_TICKS: u32 = 3;
/// The longest wait counts for a tick less after this many commits.
const FADES_EVERY: u32 = 30;

#[derive(Default)]
pub(super) struct CommitWatch {
    term: u64,
    /// A saved entry that is not known to be committed, and for how many ticks that has been so.
    awaited: Option<(Index, u32)>,
    /// In parts of a tick, of which there are [`FADES_EVERY`].
    longest: u32,
}

impl CommitWatch {
    /// The ticks of the present wait, and how many are too many.
    fn wait(&self) -> (u32, u32) {
        let allowed = SPARE_TICKS + 2 * self.longest.div_ceil(FADES_EVERY);
        (self.awaited.map_or(0, |it| it.1), allowed)
    }
}

impl Replica {
    pub(super) fn watch_commits(&mut self) {
        let (term, commit, saved) = (self.term(), self.commit(), self.persisted());
        let watch = &mut self.commit_watch;
        if std::mem::replace(&mut watch.term, term) != term {
            (watch.awaited, watch.longest) = (None, UNKNOWN_TICKS * FADES_EVERY);
        }
        if let Some((_, ticks)) = &mut watch.awaited {
            *ticks += 1;
        }
        if let Some((_, ticks)) = watch.awaited.take_if(|(index, _)| commit >= *index) {
            watch.longest =
                (watch.longest.saturating_sub(1)).max(ticks.saturating_mul(FADES_EVERY));
        }
        watch.awaited = watch.awaited.or((saved > commit).then_some((saved, 0)));
    }

    /// Our leader, if its next commit has just become overdue. It is not heard until the next tick, so that a
    /// candidate's log is as long as its voters'.
    pub fn leader_that_has_stalled(
        &mut self,
        has_no_excuse: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        let (ticks, allowed) = self.commit_watch.wait();
        // Silence is the failure detector's to judge.
        let is_overdue = (ticks.checked_sub(allowed)).is_some_and(|over| {
            over < OVERDUE_TICKS && self.raft.election_timer() <= 1 + over as usize
        }) && !self.has_seen_stalls();
        let leader = (self.raft.leader().or(self.doubted_leader()))
            .filter(|it| is_overdue && *it != self.setup.me && has_no_excuse(*it))?;
        self.election.forsake(Some(leader));
        Some(leader)
    }
}
