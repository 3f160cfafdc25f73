//! Decides which of the store's [tails](TailName) a restore takes reports from.
//!
//! That goes by their names. A tail's voucher is checked when it is read, and one that fails is a loss like any other.

use std::sync::Arc;

use directory::Roots;
use keys::SeriesRank;

use crate::{Holding, Place, Refill};
use server::{Backup, TailName, state::State, unarchived};

/// A busy shard has thousands of tails, and the new group keeps the segments that they end for good. So beyond this many,
/// neighbours share one. The new group is then without a damaged tail's neighbours, whose reports are
/// [left behind](crate::left_behind).
const MAX_SEGMENTS: usize = 256;

impl Refill {
    /// Call before [`Self::add_unlisted`]. Keys from before `cure` are not believed. Returns whether any is of use.
    pub fn add_stored_tails(
        &mut self,
        base: &Backup,
        mut tails: Vec<TailName>,
        (roots, cure): (&Roots, SeriesRank),
    ) -> bool {
        let state = State::at(&base.checkpoint);
        // A tail from within a gap is without any reports that were erased there, and the base would not say so.
        let is_before_any_gap = |it: &TailName| {
            (self.gap_from).is_none_or(|gap| state.calendar.date_of(it.made_at) < gap)
        };
        tails.retain(|it| it.serves(&state, cure) && is_before_any_gap(it));
        tails.sort_by_key(|it| (it.from, it.until));
        let (roots, local_from) = (Arc::new(roots.clone()), unarchived(&state).start);
        let to_a_segment = tails.len().div_ceil(MAX_SEGMENTS);
        let mut reached = None;
        for (nth, &name) in tails.iter().enumerate() {
            let is_after_a_gap = reached < Some(name.from);
            reached = reached.max(Some(name.until));
            let is_before_a_gap = tails.get(nth + 1).is_none_or(|it| reached < Some(it.from));
            let start = is_after_a_gap.then_some(name.from);
            let end = reached.filter(|_| is_before_a_gap || nth % to_a_segment == 0);
            (self.ends).extend(start.into_iter().chain(end).filter(|it| *it > local_from));
            // No log has reports from before it opened, but its first flush begins there.
            let from = match name.from <= state.inherited_until {
                true => Default::default(),
                false => name.from,
            };
            let roots = roots.clone();
            self.holdings.push(Holding {
                positions: from..name.until,
                place: Place::Tail { name, roots },
            });
        }
        !tails.is_empty()
    }
}
