//! Decides which lost parts can be *salvaged* from the store's [tails](TailName), and from which.
//!
//! The sweep that finds them, the server that makes them and the round that must not delete those tails all ask here.

use std::ops::Range;

use directory::{GroupVersion, Piece, SegmentId};
use keys::{GroupTime, SeriesRank};

use super::tail::{TailName, uncovered};
use crate::state::State;

/// A part that was lost from the disks, and tails that together have just its reports at `positions`.
pub struct TailSalvage {
    pub segment: SegmentId,
    pub part: Piece,
    pub tails: Vec<TailName>,
    /// They begin where the part does.
    pub positions: Range<GroupTime>,
    /// Otherwise its last reports were never sent, and stay lost.
    pub is_whole: bool,
}

/// A part is salvaged only once, and its reports of a session are consecutive. So tails with a hole among them are left for
/// the one that is missing to turn up, or for a restore, which can end a segment anywhere.
pub fn salvageable_from_tails(
    state: &State,
    tails: impl IntoIterator<Item = TailName>,
    cure: SeriesRank,
) -> Vec<TailSalvage> {
    let lost = Vec::from_iter(state.manifest.lost_from_the_disks());
    if lost.is_empty() {
        return Vec::new();
    }
    let tails = tails.into_iter().filter(|it| it.is_believed(state, cure));
    let tails = Vec::from_iter(tails.filter_map(|it| Some((it, it.flushes_shared_with(state)?))));
    let salvage = |(segment, part): (SegmentId, Piece)| {
        let all = state.positions_of(segment);
        // A shard that has begun again from its backup never counted the reports that came after that.
        let uncounted = (state.unknown.iter().map(|it| &it.positions))
            .filter(|it| !it.is_empty() && it.end == all.end);
        let mut positions = all.start..uncounted.map(|it| it.start).fold(all.end, Ord::min);
        let has_some = |(it, shared): &&(TailName, u64)| {
            segment.last < *shared
                && it.parts.contains(part)
                && it.from.max(positions.start) < it.until.min(positions.end)
        };
        let tails = Vec::from_iter(tails.iter().filter(has_some).map(|it| it.0));
        positions.end = positions.end.min(tails.iter().map(|it| it.until).max()?);
        let is_whole = positions == all;
        let may_list_it = is_whole || state.ledger.version >= GroupVersion::V5;
        (may_list_it && uncovered(positions.clone(), &tails).is_empty()).then_some(TailSalvage {
            segment,
            part,
            tails,
            positions,
            is_whole,
        })
    };
    lost.into_iter().filter_map(salvage).collect()
}
