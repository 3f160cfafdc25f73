//! An unsafe recovery that has given out no number again need not cost the reports that it gave up.
//!
//! Such a source gives way to one that has those reports, and then counts as a fork.
//! See journal/bug-1500-an-idle-recovery-outranked-a-snapshot.md.

use crate::{Tail, join::join, parting::parting};
use server::{
    Checkpoint,
    state::{State, bridge::saves_anything},
};

pub(crate) type Source<'a> = (&'a State, &'a Checkpoint);

/// A log that `could_serve` since its cut may have taken commands or vehicles, which the other must be able to [`join`].
pub(crate) fn is_forestalled<'a>(
    (state, checkpoint): Source<'_>,
    could_serve: bool,
    mut others: impl Iterator<Item = Source<'a>>,
    tails: &[Tail],
) -> bool {
    let end = state.reports_end();
    let last_cut = state.manifest.cuts.last();
    let Some(cut) = last_cut.filter(|it| it.recovery > 0 && !it.is_inherited && it.end == end)
    else {
        return false;
    };
    let can_take_all_of_it = |(theirs, sessions): Source<'_>| {
        let mut later = tails.iter().flat_map(|it| &it.entries);
        (theirs.stage, theirs.ledger.expire_before) == (state.stage, state.ledger.expire_before)
            && join(sessions, checkpoint).is_some()
            && !later.any(|it| it.time >= cut.at && saves_anything(&it.bytes))
    };
    others.any(|other @ (theirs, _)| {
        theirs.reports_end() > end
            && parting(theirs, state) >= Some(end)
            && (!could_serve || can_take_all_of_it(other) && lists_its_objects(theirs, state))
    })
}

/// What has been archived since the cut has left the recovered servers' disks.
fn lists_its_objects(ours: &State, of: &State) -> bool {
    let archived_until = |it: &State| it.timeline.start_of(it.manifest.first_local());
    archived_until(ours) >= archived_until(of)
}
