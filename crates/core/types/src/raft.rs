//! What a replica of a Raft group says about itself.

use directory::{ServerId, Statement};
use serde::{Deserialize, Serialize};

/// Names one life of one replica. Random, and never read back from a disk or used again: a
/// replica that is deleted and made anew within one process needs a new one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// The replicas of one server that are to begin their logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialVoters {
    /// One for each replica, so that a replica which has restarted since cannot pass for it.
    pub incarnations: Vec<Incarnation>,
}

impl Statement for InitialVoters {
    const KIND: &str = "initial voters";
}

/// One replica's view of its Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftStatus {
    /// Its incarnation has been marked in the log since it started, so it counts fully in a quorum.
    pub recovered: bool,
    /// Fewer than three voters are left, so a commit no longer means three copies.
    pub short: bool,
    /// It holds entries that only revived former voters can have made, and so has fallen silent.
    pub forked: bool,
    /// Its current Raft term.
    pub term: u64,
    /// How often it has asked for pre-votes. Unlike the term, this rises even if it cannot win them.
    pub campaigns: u64,
    /// `None` if it knows of no leader in this term.
    pub leader: Option<ServerId>,
    /// The index of the last entry that it knows to be committed.
    pub commit: u64,
    /// The index of the last entry that it has applied.
    pub applied: u64,
    /// As of the last entry applied.
    pub voters: Vec<ServerId>,
    /// The previous voters, while a change of membership needs a quorum of them too.
    pub outgoing: Vec<ServerId>,
    /// Members that are sent the log but have no vote, such as one that is joining.
    pub learners: Vec<ServerId>,
    /// Every other member. Only a leader knows this, so elsewhere it is empty.
    pub followers: Vec<FollowerStatus>,
    /// If the group is stuck, the voters that have gone silent, or that answer but lack what must be
    /// committed next. They must come back, catch up or be removed.
    /// With fewer than three voters left, it is every holder that has not voted for this replica.
    pub waiting_for: Vec<ServerId>,
    /// The voters that have lately said that they are blank. With the removed ones, three stop the log.
    pub blank: Vec<ServerId>,
}

/// Another member of a Raft group, as its leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    /// The member.
    pub server: ServerId,
    /// The leader has heard from it lately.
    pub live: bool,
    /// See [`RaftStatus::recovered`].
    pub recovered: bool,
    /// Its log is close enough to the leader's.
    pub caught_up: bool,
    /// The last index that it has acknowledged.
    pub acked: u64,
}
