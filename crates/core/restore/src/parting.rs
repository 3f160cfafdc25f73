//! Where two logs of a shard went their own ways.

use directory::Cut;
use keys::GroupTime;

use server::state::State;

/// The first position at which two logs may differ, apart from entries that were never committed. Logs part only where
/// every server has stopped, or at a cut, and each remembers both. `None` if they have had just the same of those.
pub(crate) fn parting(a: &State, b: &State) -> Option<GroupTime> {
    if a.ledger.log_number != b.ledger.log_number {
        return Some(GroupTime(0));
    }
    let only_in = |ours: &State, theirs: &State| {
        let is_theirs = |it: &Cut| {
            (theirs.manifest.cuts.iter())
                .any(|other| (other.at, other.recovery) == (it.at, it.recovery))
        };
        (ours.manifest.cuts.iter())
            .find(|it| !is_theirs(it))
            .map(|it| it.end)
    };
    let partings = [
        only_in(a, b),
        only_in(b, a),
        a.calendar.parting(&b.calendar),
    ];
    partings.into_iter().flatten().min()
}
