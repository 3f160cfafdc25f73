//! Decides which lost parts can be *salvaged* from the store's [tails](TailName), and from which.
//!
//! The sweep that finds them, the server that makes them and the round that must not delete those tails all ask here.

use directory::{Piece, SegmentId};
use keys::SeriesRank;

use super::tail::{TailName, uncovered};
use crate::state::State;

/// A part that was lost from the disks, and tails that together have just its reports at every one of its positions.
pub struct TailSalvage {
    pub segment: SegmentId,
    pub part: Piece,
    pub tails: Vec<TailName>,
}

/// Keys from before `cure` are believed only if the log has been taken back since, as for an object's voucher.
pub fn salvageable_from_tails(
    state: &State,
    tails: impl IntoIterator<Item = TailName>,
    cure: SeriesRank,
) -> Vec<TailSalvage> {
    let lost = Vec::from_iter(state.manifest.lost_from_the_disks());
    if lost.is_empty() {
        return Vec::new();
    }
    let is_believed = |it: &TailName| it.key >= cure || it.cut_after(state).is_some();
    let tails = tails.into_iter().filter(is_believed);
    let tails = Vec::from_iter(tails.filter_map(|it| Some((it, it.flushes_shared_with(state)?))));
    let salvage = |(segment, part): (SegmentId, Piece)| {
        let positions = state.positions_of(segment);
        let has_some = |(it, shared): &&(TailName, u64)| {
            segment.last < *shared
                && it.parts.contains(part)
                && it.from.max(positions.start) < it.until.min(positions.end)
        };
        let tails = Vec::from_iter(tails.iter().filter(has_some).map(|it| it.0));
        (!tails.is_empty() && uncovered(positions, &tails).is_empty()).then_some(TailSalvage {
            segment,
            part,
            tails,
        })
    };
    lost.into_iter().filter_map(salvage).collect()
}
