//! The order in which bulk gets what fresh reports and Raft leave of a link.
//!
//! A link has one reading of pressure, which is its lag, and every sender on it sees that without being told. Each class
//! sends more while lag is under its own target, and less while it is over. So a class with a higher target pushes
//! those below it down to their floors, whichever servers of a site they are sent from.

use std::time::Duration;

use crate::{BULK_LAG, CATCHING_UP_LAG};

/// The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Reports and entries that vehicles are being kept waiting for.
    CatchingUp,
    /// Answers of a few kilobytes.
    SmallAnswers,
    /// Reports of vehicles that were away.
    Backlogs,
    /// Pages of reports or vehicles, and ranges of history.
    Reads,
    /// Copies of history, for a peer or for the archive.
    Copies,
}

impl Priority {
    /// The lag that it may cause. Only the first may cause the 75 ms at which a link counts as slow.
    pub const fn target(self) -> Duration {
        match self {
            Self::CatchingUp => CATCHING_UP_LAG,
            Self::SmallAnswers => Duration::from_millis(70),
            // A round trip meets several queues and may just miss a batch, so it lags while the links still have room.
            Self::Backlogs => Duration::from_millis(60),
            Self::Reads => BULK_LAG,
            Self::Copies => Duration::from_millis(20),
        }
    }
}
