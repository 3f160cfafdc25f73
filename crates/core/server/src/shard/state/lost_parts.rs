//! Where a shard or its ancestors have given up reports that sessions still count.
//!
//! A vehicle that missed the ack of such a report has the only copy, and would erase it on being shown the running hash.
//! A leader knows only when each session last reported, so a session is *in doubt* if that was between the start of the loss
//! and the entry that took note of it.

use std::ops::Range;

use directory::{PARTS, Piece, Pieces};
use keys::GroupTime;
use serde::{Deserialize, Serialize};
use wire::SessionId;

use super::State;

/// For each part, from the first position that is lost to the last. They never shrink, even if the reports are salvaged.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LostParts([Range<GroupTime>; PARTS]);

impl LostParts {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Range::is_empty)
    }

    #[inline]
    pub fn of(&self, session: SessionId) -> &Range<GroupTime> {
        &self.0[Piece::of(session).index()]
    }

    pub fn add(&mut self, parts: Pieces, new: Range<GroupTime>) {
        for (part, known) in Piece::PARTS.into_iter().zip(&mut self.0) {
            if parts.contains(part) && !new.is_empty() {
                *known = match Range::is_empty(known) {
                    true => new.clone(),
                    false => known.start.min(new.start)..known.end.max(new.end),
                };
            }
        }
    }

    #[must_use]
    pub fn with(&self, other: &Self) -> Self {
        let mut both = self.clone();
        for (part, positions) in Piece::PARTS.into_iter().zip(&other.0) {
            both.add(part.into(), positions.clone());
        }
        both
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.with(other) == *self
    }
}

impl State {
    /// Those in its own manifest, apart from the flushes that a restore found no trace of. It has changed those hashes itself.
    pub fn lost_parts(&self) -> LostParts {
        let mut lost = LostParts::default();
        for segment in self.manifest.segments_with_losses() {
            let is_inherited = segment.id.last < self.manifest.inherited_flushes;
            if !(is_inherited && segment.archived == Some([0; PARTS])) {
                lost.add(segment.lost, self.positions_of(segment.id));
            }
        }
        lost
    }
}
