//! What one server can say to another, Raft aside.
//!
//! Nearly all of it is a [`PeerRequest`] to the leader of some log and the [`PeerResponse`] that answers it. A
//! replica that does not lead passes a request on, once, and the response comes back the same way. So a
//! server need not know who leads, or even be able to reach them.

mod inventory;
mod purpose;
mod registration;
mod slowness;
mod split;
mod verdict;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use directory::{
    CredentialList, Directory, DiskLevel, Layout, LogId, LogPosition, Member, Placement,
    PrefixClaim, ServerId, Signed, Site, SiteId, since_v2,
};
use keys::SeriesSecret;
use replication::Committed;
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId, ShardId};

pub(crate) use self::inventory::{Inventory, InventoryReply, ReplicaProgress, Unprotected};
pub(crate) use self::registration::{Enrolment, RegistrationStep, Reservation};
pub(crate) use self::slowness::{DiskLag, LatencyProbe, Strain, Suspicion, Symptom};
pub(crate) use self::split::{PageRequest, SessionPage, SplitProgress};
pub(crate) use self::verdict::{Forwarded, Mail, Packet, Uncommitted, Verdict};
use crate::{
    Answer, LogStatus, Query, Refusal, ServerStatus,
    shard::state::{KeyStep, lost_parts::LostParts},
    time::{Reading, Stamp, TimeAnswer},
};

/// Rides on every frame, so that time and the directory spread with no messages of their own.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    pub stamp: Option<Stamp>,
    pub directory_version: u64,
    pub gossip_digest: u32,
    /// That of the sender's last restoration, if it knows of any.
    pub history: Option<u64>,
    pub disk_level: DiskLevel,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Request(PeerRequest),
    Response(PeerResponse),

    /// With any other `run` than its sender's, it asks for the receipt for a page.
    WhatTime {
        run: u64,
        asked_at: Duration,
    },
    Time {
        run: u64,
        asked_at: Duration,
        answer: TimeAnswer,
    },
    WantDirectory,
    Directory(Arc<Directory>, Vec<SeriesSecret>),
    /// For a member that has not checked in. All that it needs is the frame's header.
    AnnounceDirectory,
    /// From a shard's leader, which is called with the outcome.
    Transfer(crate::Transfer),
    /// Likewise.
    CheckStore(crate::StoreCheck),
    /// Whom to ask about a log from now on. It is only a hint: the requests themselves will show.
    Leader {
        log: LogId,
        leader: ServerId,
        term: u64,
    },
    /// Asks whether we are being heard.
    Probe,
    ProbeReply,

    LatencyProbe(LatencyProbe),
    Suspicion(Suspicion),
    /// The neighbours that the sender does not hear. It follows each latency probe for as long as there are any.
    Unheard(Vec<ServerId>),
    /// From the control group's leader to its replicas, for whichever of them leads next.
    Rates(directory::RecentRates),
    /// Loads the link of a slow server that is on trial.
    Padding(Bytes),

    Relayed(Relayed),
    /// From one disk to another.
    Read(crate::ReadMessage),

    /// From a leader that is waiting for the store: to read the shard's backup if `endings`, or else only to find it.
    TryStore {
        shard: ShardId,
        endings: bool,
    },
    /// The answer, if that worked.
    ReachedStore(ShardId),
    Part(#[serde(serialize_with = "since_v2::variant")] Part),

    /// Like `WantDirectory`, from a server that has the directories with these hashes.
    WantPatch(#[serde(serialize_with = "since_v2::variant")] Vec<u64>),
    DirectoryPatch(
        #[serde(serialize_with = "since_v2::variant")] Patch,
        Vec<SeriesSecret>,
    ),
    /// To the servers of the sender's site, which may share its link: it has just sent this many bytes more than usual.
    Burst(#[serde(serialize_with = "since_v2::variant")] u32),
    /// It follows a latency probe, and stands until the next.
    Strain(#[serde(serialize_with = "since_v2::variant")] Strain),
    /// To servers that have no store: the sender's says that the group with this id has been restored elsewhere.
    WasRestored(#[serde(serialize_with = "directory::since_v3::variant")] u64),
    /// An answer to `TryStore`: the sender has been running ever since the shard's last entry.
    StayedAwake(#[serde(serialize_with = "directory::since_v3::variant")] ShardId),
    /// The answer to [`Call::NoteLostParts`], once that is done.
    NotedLostParts {
        #[serde(serialize_with = "directory::since_v3::variant")]
        parent: ShardId,
        child: ShardId,
        lost: LostParts,
    },
    /// The sender's next frame will leave within this many milliseconds. Zero promises nothing.
    NextFrameWithin(#[serde(serialize_with = "directory::since_v4::variant")] u8),
    /// A long frame from the receiver is reaching the sender, which has yet to see what is behind it.
    StillReceiving(#[serde(serialize_with = "directory::since_v5::variant")] ()),
}

/// A directory, as its difference from an earlier one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Patch {
    /// The hash of that one.
    pub base: u64,
    pub compressed: Bytes,
}

/// A run of the bytes of a message that has a page in it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub page: u64,
    pub offset: u32,
    pub is_last: bool,
    pub bytes: Bytes,
}

/// A Raft message on its way round a broken link, or to the second voter of a site.
#[derive(Serialize, Deserialize)]
pub(crate) struct Relayed {
    pub log: LogId,
    pub from: ServerId,
    pub to: ServerId,
    /// An encoded [`replication::Message`].
    pub message: Bytes,
}

impl Relayed {
    pub fn new(log: LogId, from: ServerId, to: ServerId, message: &replication::Message) -> Self {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        Self {
            log,
            from,
            to,
            message: bytes.into(),
        }
    }

    /// A holder can already say what it likes about its own logs. This lets it say nothing about any other.
    pub fn stays_within(&self, placement: &Placement, sender: ServerId) -> bool {
        [self.from, self.to, sender]
            .iter()
            .all(|id| placement.holders.contains(id))
    }
}

/// The process that asked. A later process of the same server must not take the answer for its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub server: ServerId,
    /// Random for each process.
    pub run: u64,
}

/// The way back to an origin.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub origin: Origin,
    /// The origin's own server, or the one that passed its request on.
    pub through: ServerId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PeerRequest {
    pub log: LogId,
    pub origin: Origin,
    pub body: RequestBody,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RequestBody {
    /// One batch interval's [`Forwarded`] packets and hellos, end to end.
    Verdicts(Bytes),
    Call {
        id: u64,
        call: Call,
        /// How long the caller will wait, for a read.
        time_left: Option<Duration>,
        /// For a call that must reach every session: how many roots the caller knew of as it chose whom to call.
        roots: Option<u16>,
        /// For a call that only one copy of may be carried out.
        once: Option<Once>,
    },
}

/// Leave to give a command. A caller keeps one until a later [renews](Self::renews) it. The default is good for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Permit {
    pub term: u64,
    /// By the clock of that term's leader.
    pub until: Duration,
}

impl Permit {
    /// Longer than any useful round trip. A call may last this much longer, which must be within the API's 8 s.
    pub const GOOD_FOR: Duration = Duration::from_millis(3500);

    /// Whether it was given after `held` had run out. Otherwise it answers a copy that was sent without that.
    pub fn renews(self, held: Self) -> bool {
        let until = held.until.saturating_add(Self::GOOD_FOR);
        self >= Self { until, ..held }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Once {
    /// The same in every copy, though the call's id changes with its permit.
    pub command: u64,
    pub permit: Permit,
}

impl RequestBody {
    /// The call's id and the reply to give, if it must reach every session and `layout` has a root that it will miss.
    pub fn refusal_for_a_missed_root(&self, layout: &Layout) -> Option<(u64, Reply)> {
        let Self::Call { id, roots, .. } = *self else {
            return None;
        };
        let missed = LogId::Shard(layout.roots().nth(roots?.into())?);
        Some((id, Reply::Answer(Err(Refusal::Unavailable(missed)))))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PeerResponse {
    pub log: LogId,
    pub origin: Origin,
    /// Who answered, if it was a leader fit to.
    pub leader: Option<ServerId>,
    pub body: ResponseBody,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ResponseBody<Commit = Committed> {
    Verdicts {
        key_step: KeyStep,
        verdicts: Vec<(u64, Verdict<Commit>)>,
        /// The longest of the leader's queues that these verdicts did not wait in. It limits the receiver's credit.
        #[serde(default, with = "directory::since_v2::hint")]
        lag_ms: u16,
        /// For those of the packets whose vehicles have any.
        #[serde(with = "directory::since_v2")]
        mail: Vec<(u64, Mail)>,
    },
    Reply {
        id: u64,
        reply: Reply,
    },
}

/// Any call may arrive twice, or not at all.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Call {
    Status,
    /// Answered with [`Reply::NotAMember`] if the log needs nothing that the caller holds.
    MayDiscard,

    // To a shard.
    Ping,
    GrantNonces,
    Query(Query),
    /// To a shard that has closed, on the word of its child.
    Inherited(Inherited),
    Rekey {
        id: u64,
    },
    /// Answered once the shard has left all earlier series behind.
    ReachSeries(u16),
    /// One step of a registration. Each shard takes the vehicles that concern it.
    Register(RegistrationStep),
    ReplaceKey {
        session: SessionId,
        public_key: Fingerprint,
        /// See [`Request::RenewKey`](crate::Request::RenewKey).
        renew: Option<u8>,
    },
    Revoke {
        session: SessionId,
    },
    /// It goes to the root first, and from each closed shard to its child. So if a shard has an erasure, all its
    /// ancestors do, wherever the caller stops.
    Erase {
        session: SessionId,
        below: u64,
        scope: directory::ErasureScope,
        #[serde(with = "directory::since_v3")]
        mail_before: keys::WallTime,
    },
    /// Answered once it is done.
    Purge {
        session: SessionId,
    },
    Flush,
    /// Answered once it is done.
    Compact {
        id: u64,
    },
    MarkHistoryLost,
    Transferred {
        id: u64,
        outcome: Box<crate::Transferred>,
    },
    Inventory(Box<Inventory>),
    /// Answered with [`Reply::Sessions`], once the shard has closed.
    Export(PageRequest),

    // To the control group.
    CheckIn(Box<ServerStatus>),
    Settled {
        shard: ShardId,
        revision: u32,
        at: LogPosition,
    },
    /// The placement of that revision leaves out a server that has some of the shard's history.
    StillHolds {
        shard: ShardId,
        revision: u32,
        server: ServerId,
    },
    Change(Box<Change>),
    /// For a request under a prefix that the caller does not know. If it has a root, the caller is told to try again.
    RefuseUnlessAdded {
        prefix: wire::Prefix,
        refusal: Refusal,
    },
    SplitProgress {
        shard: ShardId,
        progress: SplitProgress,
    },
    /// Each shard takes the records that are its own.
    Reinstate(Vec<crate::KeyRecord>),

    /// To a shard that has closed, on the word of its child.
    Onward(Onward),
    /// `None` stands for every session.
    ClearAlarms(#[serde(serialize_with = "since_v2::variant")] Option<SessionId>),
    /// To a session's shard and each ancestor, since snapshots may be from before any split.
    ConfirmBackup {
        #[serde(serialize_with = "since_v2::variant")]
        session: SessionId,
        /// Its name is blocked in the caller's directory, which may be later than the leader's.
        is_blocked: bool,
    },
    AtShard(#[serde(serialize_with = "since_v2::variant")] Box<types::ShardRequest>),
    /// Each shard takes the vehicles that are its own.
    Mail(#[serde(serialize_with = "since_v2::variant")] types::mail::Request),
    /// To every shard that has history.
    ConfirmCredentials(#[serde(serialize_with = "since_v2::variant")] CredentialList),
    /// From a closed shard to its child. The parent has no report from `reports_end` on.
    NoteLostParts {
        #[serde(serialize_with = "directory::since_v3::variant")]
        lost: LostParts,
        reports_end: keys::GroupTime,
    },
    /// From that child to its parent, which answers with [`Call::NoteLostParts`].
    AskForLostParts(#[serde(serialize_with = "directory::since_v3::variant")] ShardId),
}

/// Reports that a session had before it came to some shard. The answer is a page whose `end` means nothing, and which
/// is empty if all that the ancestor had have expired.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Inherited {
    pub session: SessionId,
    pub from: u64,
    pub until: u64,
}

/// A read that a shard has done its part of. Its parent's answer is the whole answer.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Onward {
    Seek(Seek),
    /// Some of its vehicles have yet to be given their latest reports.
    Vehicles(Box<crate::VehiclePage>),
}

/// For the run of a session's reports that have these positions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Seek {
    pub session: SessionId,
    pub from: keys::GroupTime,
    pub until: keys::GroupTime,
    /// Set if the descendants that it has come through have lost nothing of the span. They count reports before this position.
    #[serde(default, with = "directory::since_v3::hint")]
    pub whole_from: Option<keys::GroupTime>,
    /// The open shard's [`Span::follows_loss`](crate::Span::follows_loss). No ancestor knows of its losses.
    #[serde(default, with = "directory::since_v4::hint")]
    pub follows_loss: Option<keys::WallTime>,
    /// Set if those descendants may not have been handed their ancestors' lost spans. They had begun by this position.
    #[serde(default, with = "directory::since_v4::hint")]
    pub split_by: Option<keys::GroupTime>,
    /// One of them has found the answer, which stands unless an ancestor has such a span.
    #[serde(default, with = "directory::since_v4::hint")]
    pub found: Option<crate::Span>,
}

/// An operator's change to the directory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    Add {
        id: ServerId,
        member: Member,
        site: Option<Site>,
    },
    BlockName(u64),
    /// Under a reserved prefix, or else the next.
    AddRoot(SiteId, Option<wire::Prefix>),
    ClaimPrefix(Signed<PrefixClaim>),
    Drain(ServerId),
    Remove(ServerId),
    UnsafeRecovery(BTreeSet<ServerId>),
    FreshRekey,
    Credentials(CredentialList),
    Retain {
        age_s: Option<u64>,
    },
    Quota(directory::Quota),
    Reserve(directory::Reserve),
    Archive {
        wanted: Option<Box<directory::Archive>>,
        if_epoch: Option<u64>,
    },
    Redundancy(directory::Redundancy),
    CancelDrain(ServerId),
    Split(ShardId),
    Autosplit(directory::Autosplit),
    Finalise(#[serde(serialize_with = "directory::since_v2::variant")] directory::GroupVersion),
    DeclareWiped(#[serde(serialize_with = "directory::since_v2::variant")] directory::Leftover),
    Placement(#[serde(serialize_with = "directory::since_v2::variant")] directory::PlacementChange),
    Mandate(#[serde(serialize_with = "since_v2::variant")] Signed<directory::Mandate>),
    /// The URL of one that only a backup knows the group to have left.
    LeftStore(#[serde(serialize_with = "directory::since_v3::variant")] String),
    Addresses(
        #[serde(serialize_with = "directory::since_v4::variant")] Box<Signed<directory::Published>>,
    ),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The call has been carried out, and is committed.
    Done,
    /// The reports that were asked for begin in an ancestor. `end` is the session's count in this shard.
    AskParent {
        parent: ShardId,
        wanted: Inherited,
        end: u64,
        /// Set if `wanted` begins here because the reports first asked for are erased.
        erased: Option<u64>,
        /// Only the open shard knows.
        #[serde(with = "since_v2")]
        perhaps_incomplete: bool,
        #[serde(with = "directory::since_v4::hint")]
        unconfirmed_after: Option<keys::WallTime>,
    },
    Nonces {
        grant: u32,
        /// The history that a restoration has lost may have used this grant under any earlier series.
        min_series: u16,
    },
    Answer(Result<Answer, Refusal>),
    /// `servers` comes only from the control group's leader.
    Status {
        log: Box<LogStatus>,
        servers: Option<Vec<(ServerId, ServerStatus)>>,
    },
    Inventory(Box<InventoryReply>),
    NotAMember,
    /// The shard has closed, and these have its sessions. It also answers a batch of packets, none of which was judged.
    /// A call about history gets it in place of `Done`, once the shard has done its own part.
    Closed {
        /// In the order of [`directory::Bucket::halves`].
        children: [ShardId; 2],
    },
    Sessions(Box<SessionPage>),
    CheckedIn {
        directory_version: u64,
        /// Whether the caller may leave the routes, or stay out of them, for being slow.
        may_leave_routes: bool,
        /// `None` unless most wall clocks agree.
        date: Option<Reading>,
    },
    /// To [`RegistrationStep::Reserve`], with the sessions that have yet to be registered and named.
    Reserved(Reservation, Vec<SessionId>),
    /// To [`RegistrationStep::Commit`], with the sessions that have their names and have reports in an ancestor.
    Registered(Vec<SessionId>),
    /// The rest of the answer is in an ancestor.
    Onward {
        parent: ShardId,
        onward: Onward,
    },
    /// The page is waiting for its turn on a link, and another reply follows. Under the id 0, it says only that the leader is there.
    Delayed,
    /// The read is refused, but the shard would take others that do not need the archive.
    ArchiveOverloaded,
    /// Nothing was done. The command must come again with this.
    Permit(Permit),
}

impl ResponseBody {
    /// The receiver holds on to these packets or, if this lasts, asks their vehicles to try again.
    pub fn no_leader(ids: impl Iterator<Item = u64>) -> Self {
        Self::Verdicts {
            key_step: KeyStep::default(),
            verdicts: ids.map(|id| (id, Verdict::NO_LEADER)).collect(),
            lag_ms: 0,
            mail: Vec::new(),
        }
    }
}

impl ResponseBody<Uncommitted> {
    pub fn committed(self, commit: Committed) -> ResponseBody {
        match self {
            Self::Verdicts {
                key_step,
                verdicts,
                lag_ms,
                mail,
            } => {
                let verdicts = verdicts
                    .into_iter()
                    .map(|(id, verdict)| (id, verdict.committed(commit)));
                ResponseBody::Verdicts {
                    key_step,
                    verdicts: verdicts.collect(),
                    lag_ms,
                    mail,
                }
            }
            Self::Reply { id, reply } => ResponseBody::Reply { id, reply },
        }
    }

    /// How many questions it answers. A reply with a piece of a command takes as much memory as many verdicts.
    pub fn count(&self) -> usize {
        match self {
            Self::Verdicts { verdicts, mail, .. } => {
                let replies = mail.iter().filter(|it| matches!(it.1, Mail::Reply(_)));
                verdicts.len() + 8 * replies.count()
            }
            Self::Reply { .. } => 1,
        }
    }
}
