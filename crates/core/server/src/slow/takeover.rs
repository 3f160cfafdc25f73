//! How followers replace a leader whose round trips three of them find slow.
//!
//! A transfer of leadership would cross the slow link twice, behind all that is queued on it. So they stop listening
//! to the leader instead, and hold the election that its death would have caused. To Raft that is only
//! lost messages. The old leader's lease runs from when it *sent* its heartbeats, so it ends as it would
//! have behind a partition.

use std::time::Duration;

use directory::ServerId;
use replication::Replica;

/// Time for an election, and for a second candidate if the first fails.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// If the log cannot do without its leader, each attempt stops it. So each failure doubles the backoff.
const MIN_BACKOFF: Duration = Duration::from_secs(5);
const MAX_BACKOFF: Duration = Duration::from_secs(160);

#[derive(Default)]
pub(crate) struct Takeover {
    /// The leader that is not being listened to, and until when.
    ignored: Option<(ServerId, Duration)>,
    /// The leader that outlasted the last attempt, the backoff that it earned, and when that ends.
    survivor: Option<(ServerId, Duration, Duration)>,
}

impl Takeover {
    /// Enough voters suspect `leader`.
    pub fn begin(&mut self, leader: ServerId, replica: &mut Replica, now: Duration) {
        let last = self
            .survivor
            .filter(|(survivor, _, until)| *survivor == leader && now < *until + MAX_BACKOFF);
        if last.is_none_or(|(_, _, until)| now >= until) {
            let backoff = last.map_or(MIN_BACKOFF, |(_, backoff, _)| MAX_BACKOFF.min(2 * backoff));
            self.survivor = Some((leader, backoff, now + backoff));
            self.ignored = Some((leader, now + TAKEOVER_TIMEOUT));
            replica.leader_lost(leader);
        }
    }

    /// Whether to drop a message from this server.
    pub fn ignores(&mut self, server: ServerId, replica: &Replica, now: Duration) -> bool {
        let Some((ignored, until)) = self.ignored else {
            return false;
        };
        if replica.leader().is_some_and(|leader| leader != ignored) {
            *self = Self::default();
        }
        self.ignored.take_if(|_| now >= until);
        self.ignored.is_some() && server == ignored
    }
}
