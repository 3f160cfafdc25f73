//! What a log entry can hold.

use bytes::Bytes;
use directory::ServerId;
use raft::eraftpb::EntryType;
use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::{Entry, Incarnation};

pub(crate) enum Command {
    /// What `raft` appends when it becomes leader, and we do to have the commit index saved.
    Nothing,
    Application(Bytes),
    /// Whoever applies this has everything that was committed before that incarnation began.
    /// One that names [`AWAY`](crate::absence::AWAY) marks its server away instead.
    MarkRecovered(ServerId, Incarnation, OnDisk),
    Reconfigure(Membership),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum OnDisk {
    /// The one with which the server last joined.
    Same,
    /// The server joins with it, and its earlier disks count no more.
    New,
}

/// Which command an entry holds. In the entry itself, its `context` says so.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Nothing,
    Application,
    MarkRecovered,
    Reconfigure,
}

impl Command {
    pub fn into_entry(self) -> Entry {
        match self {
            Self::Nothing => Kind::Nothing.entry(Bytes::new()),
            Self::Application(data) => Kind::Application.entry(data),
            Self::MarkRecovered(server, incarnation, disk) => {
                Kind::MarkRecovered.entry(encode(&(server, incarnation, disk)))
            }
            Self::Reconfigure(membership) => Kind::Reconfigure.entry(encode(&membership)),
        }
    }

    pub fn parse(entry: &Entry) -> Option<Self> {
        Some(match Kind::of(entry)? {
            Kind::Nothing => Self::Nothing,
            Kind::Application => Self::Application(entry.data.clone()),
            Kind::MarkRecovered => {
                let (server, incarnation, disk) = postcard::from_bytes(&entry.data).ok()?;
                Self::MarkRecovered(server, incarnation, disk)
            }
            Kind::Reconfigure => Self::Reconfigure(postcard::from_bytes(&entry.data).ok()?),
        })
    }
}

/// The bytes that the application proposed, unless the entry is one of replication's own.
pub fn proposal_in(entry: &Entry) -> Option<&Bytes> {
    (Kind::of(entry)? == Kind::Application).then_some(&entry.data)
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value)
        .expect("plain data always serializes")
        .into()
}

impl Kind {
    pub fn of(entry: &Entry) -> Option<Self> {
        let kinds = [
            Self::Application,
            Self::Nothing,
            Self::MarkRecovered,
            Self::Reconfigure,
        ];
        kinds
            .into_iter()
            .find(|kind| kind.context() == entry.context)
    }

    pub fn entry(self, data: Bytes) -> Entry {
        // `raft` never reads a change's data from the log, but must know where the changes are.
        let entry_type = if self == Self::Reconfigure {
            EntryType::EntryConfChangeV2
        } else {
            EntryType::EntryNormal
        };
        Entry {
            entry_type,
            context: Bytes::from_static(self.context()),
            data,
            ..Entry::default()
        }
    }

    fn context(self) -> &'static [u8] {
        match self {
            Self::Nothing => b"",
            Self::Application => b"a",
            Self::MarkRecovered => b"v",
            Self::Reconfigure => b"r",
        }
    }
}
