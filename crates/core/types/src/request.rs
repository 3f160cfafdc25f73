//! What operators and readers can ask of any server. The API checks their credentials first.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use directory::{
    CredentialList, Layout, LayoutError, LogId, Member, Recovery, ServerId, Signed, Site,
    Statements, UnsafeRecoveries,
};
use keys::SeriesSecret;
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId, ShardId};

use crate::{Cursor, Dropped, FeedPage, Gap, GroupStatus, Incarnation, Query};

/// Chosen by the caller, to match an answer to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// The commands, from `Rekey` on, are answered with [`Answer::WaitingFor`], and are safe to repeat
/// until it is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Query(Query),
    Status,
    /// This server's own replicas, unless it has any sign that the group has run.
    InitialVoters,
    /// Moves every shard to a new key, once for each `id`.
    Rekey {
        id: u64,
    },
    /// Replaces the group secret, every seed and the handshake key with those of a later series. It takes
    /// effect without a quorum, and so do `removed`, so that no server has the secret without them.
    FreshRekey {
        secret: Box<SeriesSecret>,
        /// What else the root has to say as the series begins: that it has taken over, or retires the one before.
        signed: Box<Statements>,
        removed: BTreeSet<ServerId>,
    },
    /// Likewise, but it also replaces the layout, and turns retention off. A thief may have cut the servers
    /// off from each other, so it should be given to each.
    Recover {
        secret: Box<SeriesSecret>,
        recovery: Signed<Recovery>,
        layout: Box<Layout>,
    },
    /// Adds to the list of credentials. It takes effect without a quorum; the wait is for the control group.
    Credentials(CredentialList),
    /// Lets these replicas of this server begin their logs. Every server must first have given its
    /// `InitialVoters`, and no group may ever be given two lists.
    Bootstrap {
        initial_voters: Vec<Incarnation>,
    },
    /// Tells the group of vehicles that have been enrolled. From then on no other key opens their sessions.
    Register {
        vehicles: Vec<(SessionId, Fingerprint)>,
        by_admin: bool,
    },
    /// Gives a session to a new device. Every ticket of the old one ends, as does any revocation.
    ReplaceKey {
        session: SessionId,
        public_key: Fingerprint,
    },
    /// It need not be a session that the group knows.
    Revoke {
        session: SessionId,
    },
    /// Moves all reports saved so far from the log into segments.
    Flush,
    /// Puts all reports saved so far in their long-term form, once for each `id`.
    Compact {
        id: u64,
    },
    /// Gives up the history that no server has any longer, so that the rest can be repaired and moved.
    MarkHistoryLost,
    /// Lets reports go once they are this old, or with `None` keeps them for ever.
    Retain {
        age_s: Option<u64>,
    },
    /// Sets how much each vehicle may save.
    SetQuota(directory::Quota),
    /// Its epoch is ignored. The URL may change, or go, only while the archive is paused.
    SetArchive(Option<directory::Archive>),
    /// Done once it is decided. Each shard then converts its history, as it would repair it.
    SetRedundancy(directory::Redundancy),
    /// `site` describes the member's site if it is a new one.
    Add {
        id: ServerId,
        member: Member,
        site: Option<Site>,
    },
    /// Moves a server's replicas elsewhere.
    Drain {
        id: ServerId,
    },
    /// Lets it hold replicas, and be in the routes, again.
    CancelDrain {
        id: ServerId,
    },
    /// Declares a server gone for good. It takes effect without a quorum; the wait is for repair.
    Remove {
        id: ServerId,
    },
    /// Likewise, but logs go on even if only these servers had some of what was acknowledged. They must
    /// have stopped, and every other server must be running and in touch. Nobody can tell which keys they
    /// had ended, so it is a fresh rekey too, to a series later than any that they can have known.
    UnsafeRecovery {
        unsafe_recoveries: Signed<UnsafeRecoveries>,
        secret: Box<SeriesSecret>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Reports(Page),
    /// `None` if the session has never connected, nor been registered or revoked.
    Summary(Option<Summary>),
    /// `None` if no such vehicle has connected or been registered.
    Found(Option<SessionId>),
    Feed(FeedPage),
    Status(Box<GroupStatus>),
    InitialVoters(Vec<Incarnation>),
    /// The logs that have yet to carry out a command. Empty means done.
    WaitingFor(Vec<LogId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// In sequence order, with no gaps. Empty only if nothing is saved from the start onwards.
    pub reports: Vec<Report>,
    /// How many reports the session had saved. There is another page if this one stops short of it.
    pub end: u64,
    /// Where the session's history now starts, if the reports first asked for have expired.
    pub kept_from: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub seq: u64,
    /// See [`LoggedReport`](crate::LoggedReport).
    pub position: GroupTime,
    pub received: WallTime,
    pub payload: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub reports: u64,
    /// When its last saved packet came, and to which server.
    pub last_heard: Option<(WallTime, ServerId)>,
    /// Whether any packet of it has been accepted.
    pub connected: bool,
    pub revoked: bool,
    /// What it declared with its latest ticket. The bits are the application's.
    pub supports: u16,
    /// As far as its shard's present leader remembers.
    pub last_refusal: Option<Refused>,
}

/// A packet or a hello that a shard turned down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    pub why: Dropped,
    pub at: WallTime,
    pub via: ServerId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0} did not answer in time; try again, and see `wrenfield status` if this lasts")]
    Unavailable(LogId),
    #[error(
        "session {0} names a shard that this group does not have; was it enrolled in another group?"
    )]
    NoSuchShard(SessionId),
    #[error("no vehicle with session {0} has connected or been registered; check the id")]
    UnknownSession(SessionId),
    #[error(
        "session {0} is registered with another key, so its name was enrolled twice; choose another name"
    )]
    SessionTaken(SessionId),
    #[error(
        "reports after this cursor have expired unread: the history of shard {shard} now starts at {} ms since 1970; \
         start again from then, or with no cursor",
        history_starts.0
    )]
    Expired {
        shard: ShardId,
        history_starts: WallTime,
    },
    /// `resume` is where the feed goes on after that history.
    #[error(
        "this needs history that was abandoned ({gap}); query later reports with --from or --last, \
         or read the feed with --skip-lost"
    )]
    Lost {
        gap: Gap,
        resume: Option<Box<Cursor>>,
    },
    #[error(
        "this group never gave out that cursor; use one from its own feed, exactly as it was given"
    )]
    ForeignCursor,
    #[error("this period has had too many forced rekeys; wait for the next scheduled one")]
    TooManyRekeys,
    #[error(
        "the handshake key is not signed by this group's root for a series after {after}, or that series has another key; run the command again"
    )]
    WrongHandshakeKey { after: u16 },
    #[error("this group has run before, and a group is bootstrapped only once")]
    HasRun,
    #[error(
        "this server has restarted since the bootstrap began, so it can join logs but not found them"
    )]
    NotAnInitialVoter,
    #[error("that would make the directory invalid: {0}")]
    Invalid(#[from] directory::Invalid),
    #[error("this server has yet to learn who has been revoked; try again, or ask another")]
    NotCurrent,
    /// Worth retrying too, though not at once.
    #[error(
        "those reports are in the archive, which cannot be read just now; `wrenfield status` says why"
    )]
    ArchiveUnavailable,
    #[error(
        "those reports are in the archive, where {object} is missing or damaged; put it back from a backup"
    )]
    ArchiveDamaged { object: String },
    #[error(
        "the archive can be left only while it is paused; `wrenfield archive` does that, and checks the new one"
    )]
    ArchiveNotPaused,
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(
        "the group has more reads than it can serve; try again in {retry_after_ms} ms, and ask less often"
    )]
    Overloaded { retry_after_ms: u32 },
}

impl Refusal {
    /// The wait is several times what work may wait in a queue that stands, so a retry meets other work.
    pub const OVERLOADED: Self = Self::Overloaded {
        retry_after_ms: 250,
    };

    pub fn retry_after(&self) -> Option<Duration> {
        let Self::Overloaded { retry_after_ms } = self else {
            return None;
        };
        Some(Duration::from_millis((*retry_after_ms).into()))
    }

    /// Whether the same request is worth making again.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_)
                | Self::NotCurrent
                | Self::ArchiveUnavailable
                | Self::Overloaded { .. }
        )
    }
}
