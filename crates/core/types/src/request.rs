//! What operators and readers can ask of any server. The API checks their credentials first.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use directory::{
    CredentialList, Layout, LayoutError, LogId, Member, PrefixClaim, Recovery, ServerId, Signed,
    Site, SiteId, Statements, UnsafeRecoveries, since_v2,
};
use keys::SeriesSecret;
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId, ShardId};

use crate::{
    Alarm, Cursor, Dropped, FeedPage, Gap, GroupStatus, Incarnation, InitialVoters, Name, Namesake,
    Query, VehiclePage,
};

/// Chosen by the caller, to match an answer to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// The commands, from `Rekey` on, are answered with [`Answer::WaitingFor`], and are safe to repeat
/// until it is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// A read of reports or sessions.
    Query(Query),
    /// How the whole group is doing, as far as this server can find out.
    Status,
    /// This server's own replicas, unless it has any sign that the group has run.
    InitialVoters,
    /// Moves every shard to a new key, once for each `id`.
    Rekey {
        /// Chosen by the caller, at random.
        id: u64,
    },
    /// Replaces the group secret, every seed and the handshake key with those of a later series. It takes
    /// effect without a quorum, and so do `removed`, so that no server has the secret without them.
    FreshRekey {
        /// What the new series begins with.
        secret: Box<SeriesSecret>,
        /// What else the root has to say as the series begins: that it has taken over, or retires the one before.
        signed: Box<Statements>,
        /// Servers that must never be given the secret.
        removed: BTreeSet<ServerId>,
    },
    /// Likewise, but it also replaces the layout, and turns retention off. A thief may have cut the servers
    /// off from each other, so it should be given to each.
    Recover {
        /// What the new series begins with.
        secret: Box<SeriesSecret>,
        /// The root's order to take this layout.
        recovery: Signed<Recovery>,
        /// The members and placements to go on with.
        layout: Box<Layout>,
        /// Those to go on with.
        blocked_names: directory::BlockedNames,
        /// One that an unsafe recovery is going to need. It is kept paused, since it may be a thief's.
        archive: Option<Box<directory::Archive>>,
        /// One that allows those stores, if the present one does not.
        mandate: Option<Box<Signed<directory::Mandate>>>,
    },
    /// Adds to the list of credentials. It takes effect without a quorum; the wait is for the control group.
    Credentials(CredentialList),
    /// Lets these replicas of this server begin their logs. Every server must first have given its
    /// `InitialVoters`, and no group may ever be given two lists.
    Bootstrap {
        /// Those that this server gave. A replica that has restarted since is not among them.
        /// The root signs them, since a server that is empty cannot know who has been revoked.
        initial_voters: Signed<InitialVoters>,
    },
    /// Tells the group of vehicles that have been enrolled. From then on no other key opens their sessions.
    /// It is refused if a vehicle under any other prefix has the hash of one of their names.
    Register {
        /// Each one's session, the fingerprint of its key, and its name. A name that does not give that session is ignored.
        vehicles: Vec<(SessionId, Fingerprint, Name)>,
        /// Whether the caller is an admin, as opposed to an enroller.
        by_admin: bool,
    },
    /// Gives a session to a new device. Every ticket of the old one ends, as does any revocation.
    ReplaceKey {
        /// The session that changes hands.
        session: SessionId,
        /// Of the new device's key.
        public_key: Fingerprint,
    },
    /// Like `Register` by an admin, but a session that has been revoked gives up its name.
    RegisterOverRevoked(Vec<(SessionId, Fingerprint, Name)>),
    /// Is refused if any vehicle has one of these names, or the hash in its id, under any prefix. It registers nothing.
    CheckNames(Vec<(SessionId, Name)>),
    /// Ends a revocation and every ticket, and leaves the session its key.
    RenewKey {
        /// The session whose device is to be trusted again.
        session: SessionId,
        /// Of the key that it has.
        public_key: Fingerprint,
        /// As [`Refusal::KeyRevoked`] gave it. Renewal changes it, so a late repeat undoes no later revocation.
        key_serial: u8,
    },
    /// It need not be a session that the group knows.
    Revoke {
        /// The session that may save nothing more.
        session: SessionId,
    },
    /// Once this is done, no reader is given those reports again. Their bytes go within 30 days.
    Erase {
        /// It keeps its count and its key, so replays stay refused and later reports are saved.
        session: SessionId,
        /// Those of its reports that have been saved, and have lower sequence numbers than this.
        below: u64,
        /// What it means for the reports of a history that has been lost, or that the group goes back to.
        scope: directory::ErasureScope,
    },
    /// Destroys a session's erased reports now, with all others that wait in its shards. Done once they are gone.
    Purge {
        /// If none of its reports is erased, nothing happens.
        session: SessionId,
    },
    /// Moves all reports saved so far from the log into segments.
    Flush,
    /// Puts all reports saved so far in their long-term form, once for each `id`.
    Compact {
        /// Chosen by the caller, at random.
        id: u64,
    },
    /// Gives up the history that no server has any longer, so that the rest can be repaired and moved.
    MarkHistoryLost,
    /// Lets reports go once they are this old, or with `None` keeps them for ever.
    Retain {
        /// Counted from when a report was accepted.
        age_s: Option<u64>,
    },
    /// Replaces the root's limits on [`Self::Retain`] and [`Self::SetArchive`]. They must allow the present settings.
    SetMandate(Signed<directory::Mandate>),
    /// Has everyone else count some servers as gone, or stop doing so.
    Reserve(directory::Reserve),
    /// Sets how much each vehicle may save.
    SetQuota(directory::Quota),
    /// Sets whether shards split by themselves, and for how much load.
    SetAutosplit(directory::Autosplit),
    /// Its epoch is ignored. The URL may change, or go, only while the archive is paused.
    SetArchive {
        /// The new settings, or `None` for no archive.
        wanted: Option<directory::Archive>,
        /// Refuses unless the present settings have this epoch, or with 0 unless there are none.
        if_epoch: Option<u64>,
    },
    /// Done once it is decided. Each shard then converts its history, as it would repair it.
    SetRedundancy(directory::Redundancy),
    /// Has two new shards take over this one's sessions. A split that is dropped is begun again by a repeat.
    Split {
        /// An open shard, or one that has split already.
        shard: ShardId,
    },
    /// `site` describes the member's site if it is a new one.
    Add {
        /// The id in the new server's certificate.
        id: ServerId,
        /// Its name, site and addresses.
        member: Member,
        /// `None` if the group already has a server there.
        site: Option<Site>,
    },
    /// Has every root that is added from now on revoke a name.
    BlockName {
        /// The session id that the name gives under prefix 0.
        within_prefix: u64,
    },
    /// Starts the log of a root for a new site's vehicles. It serves only once its claim has been confirmed.
    AddRoot {
        /// Its home.
        site: SiteId,
    },
    /// Likewise, under a prefix that the root key has reserved, since the site had it before a restore.
    ReturnPrefix {
        /// Its home.
        site: SiteId,
        /// The one that its vehicles have.
        prefix: wire::Prefix,
    },
    /// Records the root key's claim of a prefix for that log, or its confirmation.
    ClaimPrefix(Signed<PrefixClaim>),
    /// Moves a server's replicas elsewhere.
    Drain {
        /// The server to empty.
        id: ServerId,
    },
    /// Lets it hold replicas, and be in the routes, again.
    CancelDrain {
        /// The server that is being drained.
        id: ServerId,
    },
    /// Declares a server gone for good. It takes effect without a quorum; the wait is for repair.
    Remove {
        /// Its id is never used again.
        id: ServerId,
    },
    /// Likewise, but logs go on even if only these servers had some of what was acknowledged. They must
    /// have stopped, and every other server must be running and in touch. Nobody can tell which keys they
    /// had ended, so it is a fresh rekey too, to a series later than any that they can have known.
    UnsafeRecovery {
        /// All that there have been, this one included.
        unsafe_recoveries: Signed<UnsafeRecoveries>,
        /// What the new series begins with.
        secret: Box<SeriesSecret>,
    },
    /// Repeats registrations, replaced keys and revocations that a restore has lost. Each counts only if it is news.
    Reinstate(Vec<KeyRecord>),
    /// Raises the group version. It takes effect without a quorum; the wait is for the control group.
    Finalise(Signed<directory::Finalisation>),
    /// Takes a place off the directory's leftovers, if it is among them.
    DeclareWiped(directory::Leftover),
    /// Forgets one session's [alarm](Alarm), or with `None` every session's.
    ClearAlarms(Option<SessionId>),
    /// Done if the store has each revocation, erasure and new key of a session that was done before, or if there is no
    /// store. Otherwise it is refused at once, with [`Refusal::NotBackedUp`]. It changes nothing.
    ConfirmBackup(SessionId),
    /// Likewise, of records that [`Self::Credentials`] has put in force. Any shard could serve an ended key, so it asks all.
    ConfirmCredentials(CredentialList),
    /// Names zones, or chooses a spread. The wait is for the control group, and not for the moves that follow.
    SetPlacement(directory::PlacementChange),
    /// Answered with [`Answer::OfShard`], or with [`Answer::WaitingFor`] if the shard is silent.
    AtShard(ShardId, Box<crate::ShardRequest>),
    /// Sends commands to vehicles, or acts on those in their mailboxes. It is answered with [`Answer::Mail`].
    Mail(crate::mail::Request),
}

/// Who may write to a session, as a backup has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRecord {
    /// Whose it is.
    pub session: SessionId,
    /// `None` if it was never registered.
    pub name: Option<crate::Name>,
    /// The only one that may open it, if any is on record.
    pub public_key: Option<Fingerprint>,
    /// How many times its key has been replaced, as [`Summary::key_replacements`] counts. It tells which of two records is the later.
    pub key_serial: u8,
    /// Whether an operator has revoked that key.
    pub revoked: bool,
    /// Those of its keys that workshops have replaced.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub replacements: Vec<crate::Replacement>,
}

impl KeyRecord {
    /// This many make a body of under 1 MiB, and each replacement adds 250 bytes.
    pub const MAX_IN_A_CALL: usize = 4096;
}

/// What a [`Request`] gives if it is not refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// For [`Query::Reports`].
    Reports(Page),
    /// `None` if the session has never connected, nor been registered or revoked.
    Summary(Option<Summary>),
    /// For [`Query::Find`]: those that have connected or been registered.
    Found(Vec<Namesake>),
    /// For [`Query::Feed`].
    Feed(FeedPage),
    /// For [`Query::Roots`], in order.
    Roots(Vec<ShardId>),
    /// For [`Request::Status`].
    Status(Box<GroupStatus>),
    /// For [`Request::InitialVoters`].
    InitialVoters(Vec<Incarnation>),
    /// The logs that have yet to carry out a command. Empty means done.
    WaitingFor(Vec<LogId>),
    /// For [`Query::Between`].
    Span(Span),
    /// For [`Query::Vehicles`].
    Vehicles(VehiclePage),
    /// For [`Request::AtShard`].
    OfShard(#[serde(serialize_with = "since_v2::variant")] crate::ShardAnswer),
    /// For [`Request::Mail`].
    Mail(#[serde(serialize_with = "since_v2::variant")] crate::mail::Answer),
}

/// A run of one session's reports, which [`Query::Reports`] can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The sequence number to read from. If the run's first reports may be gone, a query from here is told so.
    pub first: u64,
    /// Reports that come meanwhile are left out if their positions are before this.
    pub from: GroupTime,
    /// The run ends before the first report that has this position or a later one.
    pub until: GroupTime,
}

/// Consecutive reports of one session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// In sequence order, with no gaps. Empty only if nothing is saved from the start onwards.
    pub reports: Vec<Report>,
    /// How many reports the session had saved. There is another page if this one stops short of it.
    pub end: u64,
    /// Where the session's history now starts, if the reports first asked for have expired or been erased.
    pub kept_from: Option<u64>,
    /// Some of the reports asked for have been erased.
    pub erased: bool,
    /// See [`Summary::perhaps_incomplete`].
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub perhaps_incomplete: bool,
}

/// One saved report of a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its place in its session, from 0.
    pub seq: u64,
    /// See [`LoggedReport`](crate::LoggedReport).
    pub position: GroupTime,
    /// The date at which its shard accepted it. Dates can step back, so do not order by it.
    pub received: WallTime,
    /// What its vehicle said of when it was made.
    #[serde(default, with = "directory::since_v2::hint")]
    pub making: wire::Making,
    /// The vehicle's bytes, as it sent them.
    pub payload: Bytes,
}

/// What a shard knows of one session, apart from its reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many it has saved, counting any that have since expired or been erased.
    pub reports: u64,
    /// How many of the first of those have been erased.
    pub erased: u64,
    /// When its last saved packet came, and to which server.
    pub last_heard: Option<(WallTime, ServerId)>,
    /// Whether any packet of it has been accepted.
    pub connected: bool,
    /// An operator has revoked it, and has not given it a new key since.
    pub revoked: bool,
    /// What it declared with its latest ticket. The bits are the application's.
    pub supports: u16,
    /// As far as its shard's present leader remembers.
    pub last_refusal: Option<Refused>,
    /// `None` if it has never been registered.
    pub name: Option<Name>,
    /// How many times it has been given a new key, or its own again after a revocation.
    #[serde(default)]
    pub key_replacements: u8,
    /// It has an `alarm`, or its shard has had more alarms than it can list.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub perhaps_incomplete: bool,
    /// Set from when the vehicle says that acknowledged reports are lost, until an operator clears it.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub alarm: Option<Alarm>,
}

impl Summary {
    /// Whether nothing shows that there is such a vehicle, since a block may have made the session.
    pub fn is_only_blocked(&self) -> bool {
        self.revoked && !self.connected && self.name.is_none() && self.key_replacements == 0
    }

    /// From here on, [`key_replacements`](Self::key_replacements) says only that there have been at least this many.
    pub const MANY_KEY_REPLACEMENTS: u8 = 240;
}

/// A packet or a hello that a shard turned down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    /// The reason that it was counted under.
    pub why: Dropped,
    /// When it was turned down.
    pub at: WallTime,
    /// The server that received it.
    pub via: ServerId,
}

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
        /// For [`Request::RenewKey`].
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
        "`writer` must be from 1 to the group's date in seconds and a minute more, which is {0}; check the gateway's clock"
    )]
    BadWriter(#[serde(serialize_with = "since_v2::variant")] u64),
    /// The root's [mandate](directory::Mandate) does not allow the setting. No group has one on version 1.
    #[error(
        "only the root key can name a new store or have reports expire sooner; run `wrenfield archive set` or \
         `wrenfield retain` where it is kept"
    )]
    NotMandated,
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
                | Self::ArchiveUnavailable
                | Self::NotBackedUp(_)
                | Self::Overloaded { .. }
        )
    }
}
