//! What a replica of a Raft group says about itself.

use directory::ServerId;
use serde::{Deserialize, Serialize};

/// Names one life of one replica. Random, and never read back from a disk or used again: a
/// replica that is deleted and made anew within one process needs a new one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftStatus {
    pub recovered: bool,
    /// Fewer than three voters are left, so a commit no longer means three copies.
    pub short: bool,
    /// It holds entries that only revived former voters can have made, and so has fallen silent.
    pub forked: bool,
    pub term: u64,
    /// How often it has asked for pre-votes. Unlike the term, this rises even if it cannot win them.
    pub campaigns: u64,
    pub leader: Option<ServerId>,
    pub commit: u64,
    pub applied: u64,
    pub voters: Vec<ServerId>,
    /// The previous voters, while a change of membership needs a quorum of them too.
    pub outgoing: Vec<ServerId>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    pub server: ServerId,
    pub live: bool,
    pub recovered: bool,
    pub caught_up: bool,
    pub acked: u64,
}
