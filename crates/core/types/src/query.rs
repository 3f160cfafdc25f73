//! What a reader can ask. The API makes one of these, and it reaches the shard's leader unchanged.

use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{Prefix, SessionId, ShardId};

use crate::{Cursor, VehicleCursor};

/// Each is linearizable, and each may be refused in an overload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Query {
    /// One page of a session's reports, of at most `limit` and about 256 KiB.
    Reports {
        /// Whose reports.
        session: SessionId,
        /// Where the page begins.
        start: Start,
        /// The most reports that it may hold.
        limit: u32,
    },
    /// How far a session has got, and when it was last heard from.
    Summary {
        /// The session to describe.
        session: SessionId,
        /// Whether it is of [`QueryKind::Admin`].
        by_admin: bool,
    },
    /// The vehicles whose session ids end in these bits, under any prefix.
    Find {
        /// All of the id below the shard's number, which a vehicle's name determines.
        within_shard: u64,
        /// Whether it is of [`QueryKind::Admin`].
        by_admin: bool,
        /// With the [rest of the name's hash](SessionId::rest_of_hash), it finds the name at any of its choices of id,
        /// and no vehicle that has another name.
        #[serde(default, with = "directory::since_v2::hint")]
        rest_of_hash: Option<u64>,
    },
    /// One page of a shard's feed, of about `max_bytes`, or less: 1 MiB, where the links are wide enough.
    Feed {
        /// Where the page begins. It also names the shard.
        cursor: Cursor,
        /// The size to aim for.
        max_bytes: u32,
        /// Whether to fill in [`FeedPage::names`](crate::FeedPage::names).
        names: bool,
        /// The reader has no use for reports with this date or a later one, so the feed may skip them.
        until: Option<WallTime>,
    },
    /// The shards at which the feed begins. A server that may have missed a new site's refuses.
    Roots,
    /// A run of a session's reports that have these dates. If dates have stepped back there are several, so ask again
    /// until the run has no positions.
    Between {
        /// Whose reports.
        session: SessionId,
        /// The earliest date.
        since: WallTime,
        /// The date just after the latest.
        until: WallTime,
        /// The position at which the last run ended, or 0 for the first.
        after: GroupTime,
    },
    /// One page of a shard's vehicles: at most 1,024, and about 256 KiB.
    Vehicles {
        /// Where the page begins. It also names the shard.
        cursor: VehicleCursor,
        /// Whether to give each one's latest report.
        latest: bool,
    },
}

/// Where in a session a page of reports begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At this sequence number.
    From(u64),
    /// This many before the end.
    Last(u64),
}

/// These tend to use different things: memory, disks or the archive. An excess of one must not throttle the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum QueryKind {
    /// A summary or a search, which reads no reports.
    Session,
    /// Reports counted back from a session's end, which are usually in memory.
    Latest,
    /// Reports from a given sequence number, which may be anywhere in history.
    Older,
    /// A page of a shard's feed.
    Feed,
    /// An admin's summary or search. Revoking a vehicle begins with one.
    Admin,
    /// A page of the list of vehicles.
    Vehicles,
}

impl QueryKind {
    /// How many queries it counts for at a server that has no time to spare. Readers must not be
    /// able to hold up the feed or an operator, and the callers of those wait for each answer.
    pub fn cost(self) -> u32 {
        match self {
            Self::Feed | Self::Admin => 0,
            Self::Session | Self::Latest | Self::Older => 1,
            Self::Vehicles => 100,
        }
    }
}

impl Query {
    /// The most reports that a page of one session holds, whatever its `limit`.
    pub const PAGE_REPORTS: u32 = 4096;

    /// A name gives all of a session's id but its prefix. [`Namesake::choose`](crate::Namesake::choose) takes the answer.
    pub fn find(name: &str, by_admin: bool) -> Self {
        Self::Find {
            within_shard: SessionId::of_name(Prefix(0), name).0,
            by_admin,
            rest_of_hash: Some(SessionId::rest_of_hash(name)),
        }
    }

    /// A page of the feed, with no names.
    pub fn feed(cursor: Cursor, max_bytes: u32) -> Self {
        Self::Feed {
            cursor,
            max_bytes,
            names: false,
            until: None,
        }
    }

    /// The session that it is about, when it is put to a shard of `prefix`.
    pub fn session(&self, prefix: Prefix) -> Option<SessionId> {
        match *self {
            Self::Reports { session, .. }
            | Self::Summary { session, .. }
            | Self::Between { session, .. } => Some(session),
            Self::Find { within_shard, .. } => Some(SessionId::new(prefix, within_shard)),
            Self::Feed { .. } | Self::Vehicles { .. } | Self::Roots => None,
        }
    }

    /// The shard that its cursor is a place in, if it has one.
    pub fn shard(&self) -> Option<ShardId> {
        match self {
            Self::Feed { cursor, .. } => Some(cursor.shard),
            Self::Vehicles { cursor, .. } => Some(cursor.shard),
            _ => None,
        }
    }

    /// Which kind it is throttled with.
    pub fn kind(&self) -> QueryKind {
        match self {
            Self::Summary { by_admin: true, .. } | Self::Find { by_admin: true, .. } => {
                QueryKind::Admin
            }
            Self::Summary { .. } | Self::Find { .. } => QueryKind::Session,
            Self::Reports {
                start: Start::Last(_),
                ..
            } => QueryKind::Latest,
            Self::Reports {
                start: Start::From(_),
                ..
            }
            | Self::Between { .. } => QueryKind::Older,
            Self::Vehicles { .. } => QueryKind::Vehicles,
            Self::Feed { .. } | Self::Roots => QueryKind::Feed,
        }
    }
}
