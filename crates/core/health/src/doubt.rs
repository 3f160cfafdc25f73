//! The claims, and each reason that one can have for not holding.

use directory::{LogId, ServerId};
use serde::Serialize;

use crate::Condition;

/// Every check is made again, or has failed, within this long.
const NEXT_CHECK_S: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// Each shard takes reports, and some server can receive them.
    Acks,
    /// Each shard's history can be read, from the servers' disks and from the archive.
    Reads,
    /// Any two disks may be lost.
    Redundancy,
    /// Every disk has room, and the archive is taking history off them.
    Room,
    /// Every server is in service, with keys and a right clock, and every replica is where it belongs.
    Service,
}

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Holds,
    Unproven,
    Fails,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Doubt {
    pub claim: Claim,
    pub subject: Subject,
    pub reason: Reason,
    pub standing: Standing,
    /// Of a claim that is unproven, unless it is waiting for something else to be mended.
    pub known_within_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Group,
    Log(LogId),
    Server(ServerId),
}

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The group has gone back to copies of its disks, and waits for the root key.
    RolledBack,
    /// No replica is committing what it is given, or none has answered.
    NoLeader,
    /// No server has the time, keys and nonces that it takes to answer a vehicle.
    NoReceiver,
    OutOfSpace,
    /// It has had no room for fresh reports for seconds, or has none for backlogs and its flushes are stuck.
    Overloaded,
    /// The shard has moved on to a series of keys that has yet to be handed out.
    SeriesUnminted,
    /// An unsafe recovery has yet to give it the operator's list of endings.
    AwaitsEndings,
    ProbeFailed,
    /// Its parent has closed, and it has yet to get all its sessions.
    Importing,
    /// It has closed, and the directory does not list the children that it names.
    ChildrenUnlisted,
    /// The shard works, but a server that routes lead to gets no answer from it.
    Unreached(ServerId),
    /// Every holder has answered, and none has some part.
    HistoryLost,
    /// Likewise, but this holder has files whose reads have failed, so the part may come back.
    ReadErrors(ServerId),
    /// Some segment needs a holder that is not answering.
    HoldersSilent,
    ReadFailed,
    ObjectDamaged,
    /// A lost history's purge has replaced some objects, and the shard has yet to make them again.
    RemakingObjects,
    ArchiveUnreadable,
    PiecesMissing,
    /// A replica holds entries that its group does not, and has fallen silent.
    Forked,
    /// Fresh reports are being saved, but backlogs or flushes have been queueing for seconds.
    BacklogsDelayed,
    /// More comes than the server's loop can handle, and for seconds it has been asking vehicles to wait.
    Shedding,
    /// For many seconds it has been telling some callers that there are too many queries.
    SheddingQueries,
    DiskNearlyFull,
    DiskFillingUp,
    ArchiveHeldUp,
    KeysRunningLow,
    Unrouted,
    ClockWrong,
    Silent,
    OutOfService,
    Slow,
    RefusesQueries,
    CannotUseArchive,
    /// It has no connection to some peer that is up, so it may fail vehicles whose routes move to it.
    Unconnected,
    /// Fewer than five voters are live, recovered and caught up.
    VotersLagging,
    /// Some region has no five servers on which its logs could be repaired.
    TooFewServers,
    Moving,
    /// It is ready to take over from its parent, and for a long time its parent has not closed.
    SplitStuck,

    /// It is a new child, and its parent has yet to close.
    Splitting,
    /// A holder has yet to read its pieces since it stopped uncleanly, or has not lately looked for them.
    Unverified(ServerId),
    /// A check has yet to be made by the present leader, or a holder has yet to report since it started.
    Unchecked,
    DiskUnmeasured,
    /// Only the control group hears from every server, and it has not answered.
    NoCheckIns,
}

impl Claim {
    pub const ALL: [Self; 5] = [
        Self::Acks,
        Self::Reads,
        Self::Redundancy,
        Self::Room,
        Self::Service,
    ];
}

impl Standing {
    pub const ALL: [Self; 3] = [Self::Holds, Self::Unproven, Self::Fails];

    pub fn of(claim: Claim, doubts: &[Doubt]) -> Self {
        doubts
            .iter()
            .filter(|it| it.claim == claim)
            .map(|it| it.standing)
            .max()
            .unwrap_or(Self::Holds)
    }
}

impl Doubt {
    pub(crate) fn new(claim: Claim, subject: Subject, reason: Reason) -> Self {
        let standing = match reason {
            // Its history may be perfectly safe, but there is nobody to say.
            Reason::NoLeader if !matches!(claim, Claim::Acks | Claim::Service) => {
                Standing::Unproven
            }
            Reason::ArchiveHeldUp if claim == Claim::Reads => Standing::Unproven,
            Reason::Unverified(_)
            | Reason::Splitting
            | Reason::Unchecked
            | Reason::DiskUnmeasured
            | Reason::NoCheckIns => Standing::Unproven,
            _ => Standing::Fails,
        };
        let known_within_s =
            matches!(reason, Reason::Unchecked | Reason::Splitting).then_some(NEXT_CHECK_S);
        Self {
            claim,
            subject,
            reason,
            standing,
            known_within_s,
        }
    }

    pub(crate) fn condition(&self) -> Condition {
        match (self.standing, self.claim) {
            (Standing::Fails, Claim::Acks) => Condition::Stalled,
            (Standing::Fails, _) => Condition::Degraded,
            _ => Condition::Unproven,
        }
    }
}
