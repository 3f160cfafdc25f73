//! The leader's side of the log: proposing, keeping followers fed, and deciding what is committed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use directory::ServerId;

use super::Replica;
use super::feeding::Feed;
use super::read_index::ReadIndex;
use super::resting::Calm;
use super::testimony::Testimony;
use crate::adapter::Resend;
use crate::command::{Command, OnDisk};
use crate::message::{Body, Header};
use crate::quorum::{Claim, RecoveryState};
use crate::{Incarnation, Index};

/// A follower that answers heartbeats but acks nothing for this long may have lost an append.
const STALLED_TICKS: u32 = 2;
const OFFER_AGAIN_TICKS: u32 = 5;
/// A follower is live if it has answered within this long.
const LIVE_TICKS: u32 = 10;
/// A follower is caught up if it holds what was committed this long ago.
pub(super) const CAUGHT_UP_TICKS: usize = 10;

/// What a leader knows. None of it outlives its term.
pub(super) struct Leadership {
    /// Those that have answered in this term, from their current incarnation.
    pub followers: BTreeMap<ServerId, Follower>,
    /// The commit index at each recent tick, newest first.
    pub past_commits: [Index; CAUGHT_UP_TICKS],
    pub commit_progress: Option<CommitProgress>,
    /// The one voter that nobody hears, and for how many ticks that has been so.
    pub absentee: Option<(ServerId, u32)>,
    pub read_index: ReadIndex,
    pub transfer: Transfer,
    pub calm: Calm,
    /// We have found that we ourselves count as recovered.
    pub is_recovered: bool,
    /// What has been proposed in this turn. `None` if the turn has given no reason to send anything.
    pub unsent_bytes: Option<usize>,
    is_marked: bool,
}

#[derive(Default)]
pub(super) struct Follower {
    pub testimony: Testimony,
    /// The last of our entries that it has pledged to vote as if it held.
    pub pledged: Index,
    /// It has shown a proof. Even if we do not accept that, a log with fewer marks may.
    pub has_resumed: bool,
    /// As it claims, unless the log shows that it has been replaced.
    pub recovery: RecoveryState,
    /// What it counts for in a quorum: its recovery, or more if we accept its proof.
    pub weight: RecoveryState,
    /// What it has really acked. `raft` may have been told less.
    pub acked: Index,
    pub answered_round: u64,
    pub silent_ticks: u32,
    pub feed: Feed,
    pub stalled_ticks: u32,
    is_marked: bool,
}

/// The commit index, and when it last rose or had no further to go.
#[derive(Clone, Copy)]
pub(super) struct CommitProgress {
    pub commit: Index,
    pub at: Duration,
}

#[derive(Default)]
pub(super) struct Transfer {
    pub rest_ticks: u32,
    /// The voters that could not win an election.
    pub cut_off: Vec<ServerId>,
}

impl Leadership {
    pub fn new(first_index: Index) -> Self {
        Self {
            followers: BTreeMap::new(),
            past_commits: [first_index; CAUGHT_UP_TICKS],
            commit_progress: None,
            absentee: None,
            read_index: ReadIndex::default(),
            transfer: Transfer::default(),
            calm: Calm::default(),
            is_recovered: false,
            unsent_bytes: None,
            is_marked: false,
        }
    }

    pub fn is_caught_up(&self, follower: &Follower) -> bool {
        follower.acked >= self.past_commits[CAUGHT_UP_TICKS - 1]
    }
}

impl Follower {
    /// Nothing waits for its next reply to a heartbeat: no mark, and no resending.
    pub fn is_steady(&self, slack_ticks: u32) -> bool {
        self.recovery == RecoveryState::Recovered
            && self.silent_ticks <= STALLED_TICKS + slack_ticks
            && self.stalled_ticks < STALLED_TICKS + slack_ticks
    }

    pub fn is_live(&self) -> bool {
        self.silent_ticks < LIVE_TICKS
    }
}

impl Replica {
    /// The followers that have answered in this term, but not for some heartbeats and `allowance`. It is only a hint.
    pub fn silent_followers(&self, allowance: Duration) -> impl Iterator<Item = ServerId> {
        let ticks = LIVE_TICKS / 2 + allowance.div_duration_f32(crate::TICK) as u32;
        let followers = self.leadership.iter().flat_map(|it| &it.followers);
        followers.filter_map(move |(id, it)| (it.silent_ticks >= ticks).then_some(*id))
    }

    /// Our term, once we lead and have applied everything that earlier leaders committed.
    pub fn leading(&self) -> Option<u64> {
        (self.leadership.is_some() && self.applied.entry_term == self.raft.term())
            .then_some(self.raft.term())
    }

    pub fn can_propose(&self) -> bool {
        self.leading().is_some() && self.raft.transferee().is_none()
    }

    /// Returns where `data` will be committed, unless our term ends first. Nothing here limits how
    /// much may wait: the caller must watch [`Self::uncommitted_bytes`] and [`Self::unsynced_bytes`].
    pub fn propose(&mut self, data: Bytes) -> Option<Index> {
        self.can_propose()
            .then(|| self.append(Command::Application(data)))
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.log().bytes_after(self.commit())
    }

    pub(super) fn append(&mut self, command: Command) -> Index {
        if !matches!(command, Command::Application(_)) {
            self.wake_voters();
        }
        self.raft.append(command);
        self.collect();
        let last = self.log().last();
        let bytes = self.log().bytes_after(last - 1);
        let leadership = self.leadership.as_mut().expect("only a leader appends");
        *leadership.unsent_bytes.get_or_insert(0) += bytes;
        last
    }

    pub(super) fn tick_leadership(&mut self, now: Duration) {
        let (commit, last, weight) = (self.commit(), self.log().last(), self.own_weight());
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership.is_recovered = weight == RecoveryState::Recovered;
        leadership.past_commits.rotate_right(1);
        leadership.past_commits[0] = commit.max(leadership.past_commits[1]);
        for (&server, follower) in &mut leadership.followers {
            follower.silent_ticks = follower.silent_ticks.saturating_add(1);
            let due = match self.raft.streams_from(server) {
                Some(next) if leadership.calm.is_resting(server) => next - 1,
                _ => last,
            };
            follower.stalled_ticks = if follower.acked < due {
                follower.stalled_ticks.saturating_add(1)
            } else {
                0
            };
        }
        self.note_commit_progress(now);
        self.tick_transfer();
        self.mark_the_recovering();
        self.tick_rounds(now);
    }

    /// Proposes that each recovering replica be recovered, ourselves included: being elected does not
    /// prove that a vote which we have forgotten is not about to elect someone else. One that is recovered
    /// already needs an entry too if it is not the last that the log names, or its proofs would be refused.
    fn mark_the_recovering(&mut self) {
        let Some(leadership) = &self.leadership else {
            return;
        };
        if self.raft.transferee().is_some() {
            return;
        }
        let last_mark = |server| self.marks_for(server).next();
        let mut newcomers = Vec::new();
        for (&server, follower) in leadership.followers.iter().filter(|it| !it.1.is_marked) {
            if self.needs_only_the_word_of(server) {
                continue;
            }
            let peer = &self.peers[&server];
            let incarnation = peer.incarnation;
            // A mark takes the vote from the run that the last one names, which a late message from a dead
            // process must not bring about. Only one that has outlived the last mark can hold it.
            if last_mark(server)
                .is_none_or(|last| last.incarnation == incarnation || last.index <= follower.acked)
            {
                let is_recovered = follower.recovery == RecoveryState::Recovered;
                let disk = self.disk_of(server, incarnation, peer.recovery, peer.joined_at);
                newcomers.push((server, incarnation, is_recovered, disk));
            }
        }
        if !leadership.is_marked {
            let me = self.setup.me;
            let is_recovered = self.marked_at.is_some()
                && !self.latest_mark().is_replaced(self.marks_for(me))
                && !self.is_barred(me, 0);
            let disk = self.disk_of(me, self.setup.incarnation, self.recovery(), self.joined_at);
            newcomers.push((me, self.setup.incarnation, is_recovered, disk));
        }
        // Servers that start without their disks by mistake must not cost those disks their quorum.
        newcomers.retain(|&(.., disk)| disk == OnDisk::Same || self.knows_of_a_quorum(leadership));
        for (server, incarnation, is_recovered, disk) in newcomers {
            let leadership = self.leadership.as_mut().expect("appending deposes nobody");
            match leadership.followers.get_mut(&server) {
                Some(follower) => follower.is_marked = true,
                None => leadership.is_marked = true,
            }
            if !is_recovered
                || disk == OnDisk::New
                || self
                    .marks_for(server)
                    .next()
                    .is_none_or(|last| last.incarnation != incarnation)
            {
                self.append(Command::MarkRecovered(server, incarnation, disk));
            }
        }
    }

    /// What a mark for this replica should say. An incarnation joins once, since it may stop before a second mark.
    fn disk_of(
        &self,
        server: ServerId,
        incarnation: Incarnation,
        recovery: RecoveryState,
        joined_at: Index,
    ) -> OnDisk {
        let is_joining = self
            .joins_of(server)
            .next()
            .is_some_and(|it| it.incarnation == incarnation);
        if !is_joining
            && (recovery == RecoveryState::Blank
                || self.is_on_a_former_disk(server, incarnation, joined_at))
        {
            OnDisk::New
        } else {
            OnDisk::Same
        }
    }

    /// Whether we and the followers that have answered could commit an entry.
    fn knows_of_a_quorum(&self, leadership: &Leadership) -> bool {
        let claim_of = |server| {
            let weight = leadership.followers.get(&server).map(|it| it.weight);
            let weight = weight.or_else(|| (server == self.setup.me).then(|| self.own_weight()));
            weight.map_or_else(Claim::default, |recovery| Claim {
                reached: 1,
                recovery,
            })
        };
        self.reached(claim_of) > 0
    }

    pub(super) fn on_follower_reply(&mut self, from: ServerId, header: &Header, now: Duration) {
        let known = self.leadership.as_ref();
        let weight = match known.and_then(|it| it.followers.get(&from)) {
            // We mark another run of that server only after forgetting this one.
            Some(follower) if follower.weight == RecoveryState::Recovered => follower.weight,
            _ => self.weigh(from, header),
        };
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if header.term != self.raft.term() || !self.applied.membership.has_member(from) {
            return;
        }
        leadership.unsent_bytes.get_or_insert(0);
        let follower = leadership.followers.entry(from).or_default();
        follower.silent_ticks = 0;
        follower.has_resumed |= header.resumed.is_some();
        // Recovery is believed only from a reply in our own term. A replica that a later leader has
        // marked recovered would lend its weight to what it told us while it was recovering.
        let gained_weight = weight > follower.weight;
        (follower.recovery, follower.weight) = (
            follower.recovery.max(header.recovery.min(weight)),
            follower.weight.max(weight),
        );
        match header.body {
            Body::Appended { through } if through > follower.acked => {
                (follower.acked, follower.stalled_ticks) = (through, 0);
                follower.feed.on_ack(through, now);
                self.count_acks();
            }
            Body::Pledged { through } if through > follower.pledged => {
                follower.pledged = through;
                self.count_acks();
            }
            Body::HeartbeatReply { round } => {
                follower.answered_round = follower.answered_round.max(round);
                follower.feed.on_heartbeat_reply(round, now);
                follower.testimony.on_heartbeat_reply(round);
                self.count_rounds();
                if self.needs_no_pledge(from) {
                    self.count_acks();
                }
                self.resend_if_stalled(from);
            }
            _ => {}
        }
        if gained_weight {
            self.count_acks();
        }
    }

    pub(super) fn saved_by(&self, server: ServerId) -> Claim {
        match self
            .leadership
            .as_ref()
            .and_then(|it| it.followers.get(&server))
        {
            Some(follower) => Claim {
                reached: follower.acked,
                recovery: follower.weight,
            },
            None if server == self.setup.me => Claim {
                reached: self.persisted(),
                recovery: self.own_weight(),
            },
            None => Claim::default(),
        }
    }

    /// Passes acks on to `raft`, our own disk's included. It commits what any three hold, so it
    /// hears of a recovering ack only as far as a quorum has got. Dropping such acks would be as
    /// safe, but `raft` sends a follower more only as it acks.
    pub(super) fn count_acks(&mut self) {
        if self.leadership.is_none() {
            return;
        }
        let own = self.saved_by(self.setup.me);
        let claim_of = |server| match server == self.setup.me {
            true => own,
            false => self.saved_by(server),
        };
        let safe = self
            .reached(claim_of)
            .max(self.witnessed())
            .max(self.commit());
        let abandoned = self.abandoned_voters();
        let news = self.raft.matched().filter_map(|(server, matched)| {
            let credit = match claim_of(server) {
                _ if abandoned.contains(&server) => safe,
                Claim {
                    reached,
                    recovery: RecoveryState::Recovered,
                } => reached,
                Claim { reached, .. } => reached.min(safe),
            };
            (credit > matched).then_some((server, credit))
        });
        for (server, through) in news.collect::<Vec<_>>() {
            if server == self.setup.me {
                self.raft.ack_own(through);
            } else {
                self.raft.ack(server, through);
                self.collect();
            }
        }
    }

    /// Recovers from lost messages. Shown heartbeat replies, `raft` would do so itself, but with
    /// one more append for every reply from a follower that is merely a round trip behind.
    fn resend_if_stalled(&mut self, server: ServerId) {
        let timeout = if self.raft.is_fetching(server) {
            OFFER_AGAIN_TICKS
        } else {
            STALLED_TICKS
        };
        let Some(follower) = self
            .leadership
            .as_mut()
            .and_then(|it| it.followers.get_mut(&server))
        else {
            return;
        };
        if follower.stalled_ticks < timeout {
            return;
        }
        follower.stalled_ticks = 0;
        match self.raft.resend(server) {
            Resend::EmptyAppend { after } => {
                let commit = self.commit();
                self.send(
                    server,
                    self.term(),
                    Body::Append { after, commit },
                    Vec::new(),
                );
            }
            Resend::Done => self.collect(),
        }
    }

    /// Forgets what `server` held, and starts to find out afresh.
    pub(super) fn forget_follower(&mut self, server: ServerId) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership.followers.remove(&server);
        leadership.calm.end();
        if self.applied.membership.has_member(server) {
            self.raft.reset_progress(server);
            self.collect();
        }
    }
}
