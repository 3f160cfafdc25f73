//! Which of two histories goes on, when a server or a command hears of both.
//!
//! Signatures settle it where they can: an open restoration ends the histories before it, and nothing is taken from
//! those. Where they cannot, the two are *rivals*. Neither then takes anything from the other, or stops for it, and the
//! one that has the servers goes on.

use crate::Statements;

impl Statements {
    fn history(&self) -> Option<u64> {
        self.restoration.as_ref().map(|it| it.value.history)
    }

    pub fn is_of_the_history_of(&self, other: &Self) -> bool {
        self.history() == other.history()
    }

    /// Whether these are of another history than `other`, which a later restoration began.
    fn is_restored_after(&self, other: &Self) -> bool {
        !self.is_of_the_history_of(other) && self.restoration_rank() > other.restoration_rank()
    }

    /// An earlier root may be in a thief's hands, so what it has signed outranks nothing of a later one's.
    pub fn outranks_history_of(&self, other: &Self) -> bool {
        self.is_restored_after(other) && self.root_number() >= other.root_number()
    }

    /// Whether these are of a restoration that has opened, and `other` of a history that is thereby lost.
    pub fn has_ended_history_of(&self, other: &Self) -> bool {
        self.restoration.iter().any(|it| it.value.is_open)
            && self.outranks_history_of(other)
            && !self.is_a_rival_of(other)
    }

    pub fn is_a_rival_of(&self, other: &Self) -> bool {
        let disputes = |one: &Self, other| one.rehearses_after(other) || one.outlives(other);
        disputes(self, other) || disputes(other, self)
    }

    /// A rehearsal ends nothing, since the history that it was copied from goes on beside it.
    fn rehearses_after(&self, other: &Self) -> bool {
        self.restoration.iter().any(|it| it.value.is_rehearsal) && self.is_restored_after(other)
    }

    /// Whether these were opened after the last key of `other`, which has the later root. Either the restore was run from
    /// a folder that had missed a roll, or a thief has the earlier root.
    fn outlives(&self, other: &Self) -> bool {
        let goes_on_from_ours =
            (other.restoration.iter()).any(|it| it.value.copied_in >= self.history_rank());
        self.restoration.iter().any(|it| {
            it.value.is_open && !it.value.is_rehearsal && it.value.key.date > other.key_id().date
        }) && !self.is_of_the_history_of(other)
            && !self.outranks_history_of(other)
            && !goes_on_from_ours
    }
}
