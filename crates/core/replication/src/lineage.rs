//! Which run of a server a restarted replica claims to continue, and how others check that.
//!
//! A replica can prove by itself that its disk is the one that it last wrote. It cannot know whether the
//! same server has run somewhere else since, from a copy. But that run counted for nothing until it was
//! marked recovered, on three of the other four voters. Every quorum that the restarted replica is part of has
//! one of those three, and no candidate gets that one's vote without the entry. So the log can tell.
//!
//! It can tell in the same way that a process which never stopped has been replaced, as when a frozen machine wakes.
//!
//! A machine that reboots has no lineage, and its disk may lack its last mark for no worse reason than a blackout.
//! So a mark says whether it is for a new disk. Such a mark is a *join*, and a disk remembers its own. It has been
//! replaced if the log has a later one.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Index};

/// How many restarts in a row a lineage can outlast without being marked recovered.
const MAX_HEIRS: usize = 2;
/// How many committed marks for one server it takes to judge a lineage.
pub const MARKS_KEPT: usize = MAX_HEIRS + 1;

/// An entry that marks a replica. The index matters: a late message can make a leader mark it again
/// for an incarnation that is long dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecoveryMark {
    pub index: Index,
    pub incarnation: Incarnation,
}

impl RecoveryMark {
    /// Whether a log shows another run of the server after this mark. `marks` are that log's for the server, newest
    /// first, committed or not: a mark must not be committed with the help of the run that it replaces.
    ///
    /// A still later mark for our own incarnation changes nothing until it has been applied, and takes this one's place.
    pub fn is_replaced(self, marks: impl Iterator<Item = RecoveryMark>) -> bool {
        marks
            .take_while(|mark| mark.index > self.index)
            .any(|mark| mark.incarnation != self.incarnation)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The last that the replica applied for itself.
    root: RecoveryMark,
    /// The latest incarnations since then, each of which proved that it had the disk of the one before.
    heirs: [Option<Incarnation>; MAX_HEIRS],
}

impl Lineage {
    pub fn of(root: RecoveryMark) -> Self {
        Self {
            root,
            heirs: [None; MAX_HEIRS],
        }
    }

    pub fn root(&self) -> RecoveryMark {
        self.root
    }

    #[must_use]
    pub fn continued_by(mut self, heir: Incarnation) -> Self {
        self.heirs.rotate_right(1);
        self.heirs[0] = Some(heir);
        self
    }

    /// Whether a log shows no other run of the server since the root. `marks` are that log's for the
    /// server, newest first, committed or not.
    ///
    /// A mark for an heir proves nothing, since a deposed leader marks whoever it hears.
    pub fn is_unbroken(&self, mut marks: impl Iterator<Item = RecoveryMark>) -> bool {
        marks.find(|mark| !self.heirs.contains(&Some(mark.incarnation))) == Some(self.root)
    }
}
