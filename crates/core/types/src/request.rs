//! What operators and readers can ask of any server. The API checks their credentials first.

use std::collections::BTreeSet;

use bytes::Bytes;
use directory::{
    CredentialList, Layout, LogId, Member, PrefixClaim, Recovery, ServerId, Signed, Site, SiteId,
    Statements, UnsafeRecoveries, since_v2,
};
use keys::SeriesSecret;
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId, ShardId};

use crate::{
    FeedPage, GroupStatus, Incarnation, InitialVoters, KeyRecord, Name, Namesake, Query, Summary,
    VehiclePage,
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
        /// What a new root's `signed` was made from. It is refused if the old root has signed more, which it would drop.
        surveyed: Option<Box<Statements>>,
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
        /// The removed servers that it takes back. A server refuses it if it would undo any other removal, or was planned
        /// before an unsafe recovery. `None` checks neither.
        reinstated: Option<BTreeSet<ServerId>>,
        /// Every server that its survey heard of. A server refuses it if another is in service. `None` checks nothing.
        surveyed: Option<BTreeSet<ServerId>>,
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
        /// As [`Refusal::KeyRevoked`](crate::Refusal::KeyRevoked) gave it. Renewal changes it, so a late repeat undoes no later revocation.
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
        /// Its results and held commands go too, if they last changed before this. With 0, it is the date on which
        /// those reports were first erased.
        #[serde(with = "directory::since_v3")]
        mail_before: keys::WallTime,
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
        /// Without this, the server that is asked must have just heard from the control group.
        by_root: Option<Box<Signed<directory::Removal>>>,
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
    /// Forgets one session's [alarm](crate::Alarm), or with `None` every session's.
    ClearAlarms(Option<SessionId>),
    /// Done if the store has each revocation, erasure and new key of a session that was done before, or if there is no
    /// store. Otherwise it is refused at once, with [`Refusal::NotBackedUp`](crate::Refusal::NotBackedUp). It changes nothing.
    ConfirmBackup(SessionId),
    /// Likewise, of records that [`Self::Credentials`] has put in force. Any shard could serve an ended key, so it asks all.
    ConfirmCredentials(CredentialList),
    /// Names zones, or chooses a spread. The wait is for the control group, and not for the moves that follow.
    SetPlacement(directory::PlacementChange),
    /// Answered with [`Answer::OfShard`], or with [`Answer::WaitingFor`] if the shard is silent.
    AtShard(ShardId, Box<crate::ShardRequest>),
    /// Sends commands to vehicles, or acts on those in their mailboxes. It is answered with [`Answer::Mail`].
    Mail(crate::mail::Request),
    /// Refused with [`Refusal::Blocked`](crate::Refusal::Blocked) if any is revoked, and is no vehicle's yet. It changes nothing.
    CheckBlocks(Vec<SessionId>),
    /// Replaces the list of the addresses that vehicles send to, unless the group has a later one.
    PublishAddresses(
        #[serde(serialize_with = "directory::since_v4::variant")] Box<Signed<directory::Published>>,
    ),
    /// Like [`Query::Roots`], for a reader that reaches no root but these. While the control group is down, their word will
    /// do, so the answer may lack a new root in another region.
    RootsBeside(Vec<ShardId>),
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
    /// See [`Flagged::follows_loss`](crate::Flagged::follows_loss).
    #[serde(default, with = "since_v2::hint")]
    pub follows_loss: Option<WallTime>,
    /// Some later history has been given up. The search stops there, so if the run is empty, `first` may be too high.
    #[serde(default, with = "directory::since_v3::hint")]
    pub precedes_loss: bool,
    /// No shard has given up a report of the run, and the reader need be told of none that has gone.
    #[serde(default, with = "directory::since_v3::hint")]
    pub is_whole: bool,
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
    /// The date of a blackout since which the session has saved nothing. See [`Flagged::unconfirmed_after`](crate::Flagged::unconfirmed_after).
    #[serde(default, with = "directory::since_v4::hint")]
    pub unconfirmed_after: Option<WallTime>,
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
