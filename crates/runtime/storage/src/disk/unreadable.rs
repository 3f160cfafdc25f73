//! Decides when a file that cannot be read is given up.
//!
//! A bad sector and a storage network in trouble give the same error, and the second may strike every server at once.
//! So an error changes nothing: the server stays out, and tries again. A start may take it for damage only when
//!
//! 1. every start has failed so for [some time](crate::Tuning::give_up_after),
//! 2. the disk has meanwhile given back what was newly written to it, and
//! 3. each of the server's logs [has three intact voters without it](crate::copy::disk_states).

use std::{io, mem, time::Duration};

use host::time::Instant;

use crate::error::is_unreadable;

/// Which files a start may take for damaged, if they cannot be read.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum GiveUp {
    #[default]
    Nothing,
    /// Any three intact peers are leave enough. The control group has the original, but only such files have the group's secrets.
    TheDirectory,
    Anything,
}

impl GiveUp {
    /// For a file of the log, or a checkpoint.
    pub fn covers(self, error: &io::Error) -> bool {
        self == Self::Anything && is_unreadable(error)
    }
}

/// What lasts from one try at opening a disk to the next.
#[derive(Default)]
pub struct FailedReads {
    since: Option<Instant>,
    /// For the next try alone.
    pub leave: GiveUp,
    /// Peers timed out for so long that it is already time to ask them again.
    pub was_slow_to_ask: bool,
    /// What the last try had leave to give up.
    taken: GiveUp,
}

impl FailedReads {
    pub fn note(&mut self) {
        self.since.get_or_insert_with(Instant::now);
    }

    pub fn forget(&mut self) {
        self.since = None;
    }

    pub fn have_lasted(&self, span: Duration) -> bool {
        self.since.is_some_and(|since| since.elapsed() >= span)
    }

    pub fn take_leave(&mut self) -> GiveUp {
        self.taken = mem::take(&mut self.leave);
        self.taken
    }

    /// Whether the last try gave up the directory, only to meet another such file. That one has had its wait too.
    pub fn is_halfway(&self) -> bool {
        self.since.is_some() && self.taken == GiveUp::TheDirectory
    }
}
