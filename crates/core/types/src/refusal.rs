//! Why a server does not carry out a request.

use std::time::Duration;

use directory::{LayoutError, LogId, since_v2};
use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::{Cursor, Gap};

/// Why a request was not carried out. [`is_transient`](Self::is_transient) says whether to try again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// No leader of that log answered in time. A command may yet take effect.
    #[error("{0} did not answer in time; try again, and see `wrenfield status` if this lasts")]
    Unavailable(LogId),
    /// The session's id names a shard beyond the group's last.
    #[error(
        "session {0} names a shard that this group does not have; was it enrolled in another group, or in a site that a restore has lost?"
    )]
    NoSuchShard(SessionId),
    /// No vehicle with that session has connected or been registered.
    #[error("no vehicle with session {0} has connected or been registered; check the id")]
    UnknownSession(SessionId),
    /// The session is already registered with another key.
    #[error(
        "session {0} is registered with another key, so its name was enrolled twice; choose another name"
    )]
    SessionTaken(SessionId),
    /// Another vehicle has the name that was to be registered, or a name with the same hash.
    #[error(
        "session {holder} already has the name of session {wanted}, or one with the same hash. If the names \
         differ, enrol it again while the group can be reached; if not, choose another name"
    )]
    NameTaken {
        /// The session that was to be registered.
        wanted: SessionId,
        /// The one that has the name.
        holder: SessionId,
    },
    /// Several vehicles answer to the name that was looked up.
    #[error(
        "that name has more than one session: {}. Give a session id instead. To settle it, `wrenfield revoke` each \
         false one by its id, and if the true one is not registered, run `wrenfield register --over-revoked`",
        Vec::from_iter(.0.iter().map(SessionId::to_string)).join(" and ")
    )]
    AmbiguousName(Vec<SessionId>),
    /// The key that was to replace a revoked session's is the one that was revoked.
    #[error(
        "that is the key that was revoked; to trust it again, repeat the call with renew={key_serial}"
    )]
    KeyRevoked {
        /// For [`Request::RenewKey`](crate::Request::RenewKey).
        key_serial: u8,
    },
    /// The shard's clocks have stepped so often that it cannot turn such an old date into a sequence number.
    #[error(
        "this shard can no longer find a date before {} ms since 1970 among one vehicle's reports; \
         query by sequence number, or use `wrenfield export` with the same span",
        before.0
    )]
    DatesForgotten {
        /// The earliest date that it can find.
        before: WallTime,
    },
    /// Retention has deleted reports that the cursor had yet to read.
    #[error(
        "reports after this cursor have expired unread: the history of shard {shard} now starts at {} ms since 1970; \
         start again from then, or with no cursor",
        history_starts.0
    )]
    Expired {
        /// The cursor's shard.
        shard: ShardId,
        /// The date from which reports are still kept.
        history_starts: WallTime,
    },
    /// `resume` is where the feed goes on after that history.
    #[error(
        "this needs history that was abandoned ({gap}); to read all that is left, give --skip-lost"
    )]
    Lost {
        /// Which reports are gone.
        gap: Gap,
        /// `None` for a query of one session.
        #[serde(with = "crate::feed::as_text")]
        resume: Option<Box<Cursor>>,
    },
    /// The cursor names a place that this group's feed has never had.
    #[error(
        "this group never gave out that cursor; use one from its own feed, exactly as it was given"
    )]
    ForeignCursor,
    /// The period has had as many forced rekeys as it may.
    #[error("this period has had too many forced rekeys; wait for the next scheduled one")]
    TooManyRekeys,
    /// A fresh rekey's handshake key is badly signed, or its series is not new.
    #[error(
        "the handshake key is not signed by this group's root for a series after {after}, or that series has another key; run the command again"
    )]
    WrongHandshakeKey {
        /// The series that it must be later than.
        after: u16,
    },
    /// A bootstrap was asked of a group that has run before.
    #[error("this group has run before, and a group is bootstrapped only once")]
    HasRun,
    /// The bootstrap names replicas that this server has since restarted.
    #[error(
        "this server has restarted since the bootstrap began, so it can join logs but not found them"
    )]
    NotAnInitialVoter,
    /// The command would break a rule that every directory keeps.
    #[error("that would make the directory invalid: {0}")]
    Invalid(#[from] directory::Invalid),
    /// This server cannot yet tell whether the caller has been revoked.
    #[error("this server has yet to learn who has been revoked; try again, or ask another")]
    NotCurrent,
    /// Worth retrying too, though not at once.
    #[error(
        "those reports are in the archive, which cannot be read just now; if that lasts, `wrenfield status` says why"
    )]
    ArchiveUnavailable,
    /// An archived object that the read needs is missing, or fails its checksum.
    #[error(
        "those reports are in the archive, where {object} is missing or damaged; put it back from a backup"
    )]
    ArchiveDamaged {
        /// Its path in the store.
        object: String,
    },
    /// The archive's URL was to change while uploads were still allowed.
    #[error(
        "the archive can be left only while it is paused; `wrenfield archive` does that, and checks the new one"
    )]
    ArchiveNotPaused,
    /// The archive's settings are not those that the caller had checked.
    #[error("the archive's settings have been changed meanwhile; look at them, and try again")]
    ArchiveChanged,
    /// The change of members is not allowed.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// The read was shed to protect other work.
    #[error(
        "the group has more reads than it can serve; try again in {retry_after_ms} ms, and ask less often"
    )]
    Overloaded {
        /// The least time to wait before asking again.
        retry_after_ms: u32,
    },
    /// The cursor is from before a restore, or from another group.
    #[error(
        "that cursor is from another history: this group has been restored from a backup, or is not the one that gave \
         it. Reports that you have read may be gone, and their sequence numbers may now belong to others. Begin again \
         with no cursor, or, only if you had caught up, from the date that `wrenfield restore` gave"
    )]
    OtherHistory,
    /// The command needs a later group version. Only the server that was called may say so, since its peers may run
    /// a release that cannot read this.
    #[error(
        "this needs the group's upgrade to be finalised; `wrenfield upgrade` says what is left to do"
    )]
    NotFinalised,
    /// A revocation, an erasure or a new key has taken effect, but the store is not known to have it.
    #[error("the change is in force, but not yet safe from a return to snapshots: {0}")]
    NotBackedUp(#[serde(serialize_with = "since_v2::variant")] BackupDelay),
    /// In a check of names: a vehicle of another name has the id, so this one must take its next
    /// [choice](SessionId::choices).
    #[error("session {holder} has another name with the hash in session {wanted}; enrol it again")]
    HashTaken {
        /// The session that was to be registered.
        #[serde(serialize_with = "since_v2::variant")]
        wanted: SessionId,
        /// The one that has the hash.
        holder: SessionId,
    },
    /// A tracker was not replaced, or not put back.
    #[error(transparent)]
    Workshop(#[serde(serialize_with = "since_v2::variant")] crate::WorkshopRefusal),
    /// A gateway's batch has a number for its writer that is 0, or more than this.
    #[error(
        "`writer` must be from 1 to the group's date in seconds and a minute more, which is {0}; check the gateway's clock, or if the group issued that number, claim the session again"
    )]
    BadWriter(#[serde(serialize_with = "since_v2::variant")] u64),
    /// The root's [mandate](directory::Mandate) does not allow the setting. No group has one on version 1.
    #[error(
        "only the root key can name a new store or have reports expire sooner; run `wrenfield archive set` or \
         `wrenfield retain` where it is kept"
    )]
    NotMandated,
    /// A recovery would take back a server that the operator has not named. Only the server that was called says so.
    #[error(
        "server {0} has been removed since this command looked at the group; run it again, and name that server as \
         stolen, or with --reinstate if a thief removed it"
    )]
    RemovedMeanwhile(#[serde(serialize_with = "since_v2::variant")] directory::ServerId),
    /// The root's order was planned before an unsafe recovery, and would contradict it. Likewise.
    #[error(
        "there has been an unsafe recovery since this command looked at the group; run it again"
    )]
    RecoveredMeanwhile,
    /// Those of one shard. Another may have more.
    #[error(
        "`revoke --unregistered` has blocked {} of these sessions; `wrenfield enroll NAME --replace` ends a block",
        .0.len()
    )]
    Blocked(#[serde(serialize_with = "directory::since_v3::variant")] Vec<SessionId>),
    /// A recovery would drop a server that its survey did not see. Only the server that was called says so.
    #[error(
        "server {0} has been added since this command looked at the group; run it again, with the plan.toml of whoever \
         added that server as --plan. If a thief keeps adding servers, give --despite-additions"
    )]
    AddedMeanwhile(#[serde(serialize_with = "directory::since_v4::variant")] directory::ServerId),
    /// The cursor was given for a list of vehicles that may lack some of the caller's. Only the server that was called says so.
    #[error(
        "these credentials may reach more vehicles than those that moved this cursor, so it has passed over their earlier \
         reports. Fetch those by query and go on from `resume`, or begin again with no cursor"
    )]
    MoreVehicles {
        /// The same place, for the caller's present vehicles.
        #[serde(with = "crate::feed::as_text")]
        resume: Option<Box<Cursor>>,
    },
    /// The server that was called is on a group version that this release only reads. A peer may soon tell it of a later one.
    #[error(
        "this group's disks are from release 0.1.0 or 0.2.0, so it does nothing until its upgrade is finalised; stop every \
         old server, start this release on each, and run `wrenfield upgrade --finalise`"
    )]
    NotMigrated,
    /// A new root's statements replace the old one's, which has this number.
    #[error(
        "root {0} has signed more since this command looked at the group, and the roll would undo that. If a thief keeps \
         signing, give --stolen"
    )]
    SignedMeanwhile(#[serde(serialize_with = "directory::since_v4::variant")] u8),
    /// Only the control group can show that the caller has not been revoked. It is worth retrying.
    #[error(
        "this server has not just heard from the control group, so to remove server {0} needs the root key; run \
         `wrenfield remove` beside the authority's folder"
    )]
    NeedsTheRootKey(#[serde(serialize_with = "directory::since_v4::variant")] directory::ServerId),
}

/// Why the store is not known to have a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BackupDelay {
    /// Nothing is known to be wrong.
    #[error("the store has yet to take the backup of shard {0}")]
    UnderWay(ShardId),
    /// No backup will be made until an operator acts.
    #[error(
        "a recovery has paused the archive, so it takes no backups; `wrenfield archive set` resumes it"
    )]
    Paused,
    /// With what went wrong at the last attempt.
    #[error("shard {0} is held up, as {1}")]
    Failed(ShardId, String),
    /// The session's shard, or one that this has split from.
    #[error("a shard did not say whether it has been backed up")]
    Unanswered,
}

impl Refusal {
    /// The wait is several times what work may wait in a queue that stands, so a retry meets other work.
    pub const OVERLOADED: Self = Self::Overloaded {
        retry_after_ms: 250,
    };

    /// How long the group asked the caller to wait, if it did.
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
                | Self::NotMigrated
                | Self::NeedsTheRootKey(_)
                | Self::ArchiveUnavailable
                | Self::NotBackedUp(_)
                | Self::Overloaded { .. }
        )
    }
}
