//! A voter that the log has marked *away*, so that the other four can do without it after they reboot.
//!
//! Rebooted replicas wait for every voter, since the absent one may have committed something with two that are now on
//! old disks. Two rules take that possibility away, and neither reads a clock:
//!
//! - It is *barred* from the moment that a log holds the mark, until a later mark for it is known to be committed. It
//!   then counts as recovering at best. So three of the other four save every vote and entry, its return included.
//! - It is *excused* once the mark is known to be committed, until a log holds a later one. "Every voter" then means
//!   the other four. One of those has all that was committed or has the return, and votes for no log that lacks it.
//!
//! The price is that it cannot stand in for two voters that failed while it was away. `journal/absent-voters.md`
//! shows that no rule can give both.

use crate::lineage::RecoveryMark;
use crate::{Incarnation, Index};

/// A mark that names this says that its server is away. No replica has it.
pub const AWAY: Incarnation = Incarnation(u64::MAX);

/// `marks` are a log's for one server, newest first. That log is known to be committed as far as `committed`.
pub fn is_barred(mut marks: impl Iterator<Item = RecoveryMark>, committed: Index) -> bool {
    marks
        .find(|mark| mark.incarnation == AWAY || mark.index <= committed)
        .is_some_and(|mark| mark.incarnation == AWAY)
}

/// Takes the same as [`is_barred`], which it implies.
pub fn is_excused(mut marks: impl Iterator<Item = RecoveryMark>, committed: Index) -> bool {
    marks
        .next()
        .is_some_and(|mark| mark.incarnation == AWAY && mark.index <= committed)
}
