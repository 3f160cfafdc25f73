//! A root shard, its descendants and the directory, with as little detail as still shows who has each session.

use directory::Bucket;
use wire::ShardId;

use crate::{control::Directory, reading::Reader};

/// Two are enough to be parted by a split, or to need two pages of an import.
pub const SESSIONS: usize = 2;

/// A place in [`State::logs`]. It stands for the random number with which a log begins.
pub type LogNumber = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub logs: Vec<Log>,
    /// Every directory that the control group has committed. A leader may act on any of them, at any time.
    pub directories: Vec<Directory>,
    /// The last that the root key has begun. A directory follows once the control group has minted its seeds.
    pub series: u8,
    pub call: Option<Call>,
    pub reader: Reader,
    pub record: Record,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Log {
    pub id: ShardId,
    /// The series in which it was listed, as its id shows.
    pub series: u8,
    pub parent: Option<LogNumber>,
    pub bucket: Bucket,
    pub life: Life,
    /// By the root key, in `recover`.
    pub is_abandoned: bool,
    /// What its committed entries come to.
    pub shard: Shard,
    /// The same for the two voters that have been cut off, which is all that an unsafe recovery would leave.
    pub survivors: Option<Shard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Life {
    Blank,
    Running,
    /// An unsafe recovery has left it fewer than three voters, so it answers nobody.
    Short,
    Deleted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    pub sessions: [Session; SESSIONS],
    pub keys: Keys,
    /// The number of the next range of nonces.
    pub grants: u32,
    /// The position of the last report of any shard before it. Positions count the reports of the whole run.
    pub inherited_until: u8,
    /// The same, with its own reports too.
    pub end: u8,
    pub import: Option<Import>,
    pub has_opened: bool,
    pub close: Option<Close>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Session {
    /// The shard itself holds the reports from `first` up to `next`.
    pub first: u8,
    pub next: u8,
    pub revoked: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Keys {
    pub series: u8,
    /// Whether it has taken the step that [`Command::Rekey`] asks for.
    pub is_rekeyed: bool,
}

/// Tells a `Close` from one that an unsafe recovery has lost.
pub type CloseId = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Close {
    pub id: CloseId,
    pub children: [LogNumber; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Import {
    pub from: CloseId,
    /// A page is one session.
    pub pages: [bool; SESSIONS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Rekey,
    /// Of the first session.
    Revoke,
}

/// An operator's command. It is done when a shard has answered for each session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub command: Command,
    /// The last series when it began.
    pub series: u8,
    pub answered: [bool; SESSIONS],
}

/// What an observer who saw everything would have noted. No step depends on it, except to stay within bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// For each session, a bit for each report that has been acknowledged, and not lost by an unsafe recovery.
    pub saved: [u8; SESSIONS],
    pub reports: u8,
    /// The first range of nonces that any shard has granted.
    pub granted: Option<(u16, u32)>,
    pub unsafe_recoveries: u8,
    pub recover: Recover,
    pub has_lost_directories: bool,
    pub has_lost_a_report: bool,
    pub has_lost_the_revocation: bool,
    pub has_accepted_twice: bool,
    pub has_granted_twice: bool,
}

/// How far `wrenfield recover` has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Recover {
    #[default]
    NotBegun,
    Waiting,
    Returned,
}

impl State {
    /// The first log to have had this id.
    pub fn number_of(&self, id: ShardId) -> LogNumber {
        self.logs
            .iter()
            .position(|log| log.id == id)
            .expect("it was listed")
    }

    pub fn directory(&self) -> &Directory {
        self.directories.last().expect("the first is never lost")
    }
}

impl Log {
    pub fn blank(id: ShardId, series: u8, parent: Option<LogNumber>, bucket: Bucket) -> Self {
        Self {
            id,
            series,
            parent,
            bucket,
            life: Life::Blank,
            is_abandoned: false,
            shard: Shard::default(),
            survivors: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.life == Life::Running
    }

    pub fn is_open(&self) -> bool {
        self.is_running() && self.shard.has_opened && self.shard.close.is_none()
    }

    /// Its `Close`, if it can answer.
    pub fn close(&self) -> Option<Close> {
        self.shard.close.filter(|_| self.is_running())
    }
}

impl Session {
    /// A bit for each report that the shard itself holds.
    pub fn held(self) -> u8 {
        below(self.next) & !below(self.first)
    }
}

/// A bit for each sequence number below `end`.
pub fn below(end: u8) -> u8 {
    (1 << end) - 1
}
