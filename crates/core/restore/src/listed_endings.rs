//! Gives a restored shard the endings in the operator's list, which may be later than every source, and the erasures of
//! the groups that it abandons.

use keys::GroupTime;
use server::{
    Backup,
    state::{
        State,
        endings::{Owed, Witness},
        foreign_erasure::{ForeignErasure, Reach},
        session_snapshot::decode,
    },
};
use types::{Ending, Erased};
use wire::SessionId;

use crate::{dated_erasure::dated_in, replay::after, sources::Merged};

/// Those of a group that has run since, as its list of endings would have them, each with the position at which that group
/// had parted from ours. A backup does not say whether one took all that its vehicle then had.
pub fn erasures_in(backup: &Backup) -> Vec<(Erased, Option<GroupTime>)> {
    let state = State::at(&backup.checkpoint);
    let restores = state.unknown.iter().filter(|it| !it.positions.is_empty());
    let listed = |it: &directory::Erasure| {
        let session = backup.checkpoint.sessions.get(it.session).map(decode);
        // A lost span begins at the last entry that was kept.
        let partings = restores.clone().map(|span| after(span.positions.start));
        (
            state.as_listed(*it, session.unwrap_or_default().position.next),
            partings.filter(|at| *at <= it.first_asked_at()).max(),
        )
    };
    dated_in(&state).map(listed).collect()
}

/// The sessions whose keys the list has ended, of shards that none of the `backups` is or precedes. Those begin empty, and
/// would take a vehicle's first key again.
pub fn ended_without_a_source<'a>(
    backups: impl Iterator<Item = &'a Backup>,
    endings: impl Iterator<Item = &'a Ending>,
) -> Vec<SessionId> {
    let stages = Vec::from_iter(backups.map(|it| State::at(&it.checkpoint).stage));
    let keys = endings.map(|it| &it.key);
    keys.filter(|it| it.revoked || it.key_serial > 0)
        .map(|it| it.session)
        .filter(|id| !stages.iter().any(|it| it.has_had(*id)))
        .collect()
}

/// Nothing says which history each is of, so it is taken as a lost one's: it ends no key or report that came later.
/// Of a group that is abandoned, only the `erasures` count.
pub fn take_listed_endings(
    bases: &mut Merged,
    endings: &[Ending],
    erasures: &[(Erased, Option<GroupTime>)],
) {
    let keys = (endings.iter()).map(|it| (it.key.session, Some(it), it.erased, None));
    let erasures =
        (erasures.iter()).map(|&(it, parted)| (it.erasure.session, None, Some(it), parted));
    let all = Vec::from_iter(keys.chain(erasures));
    let mut later_stages = Vec::<crate::Stage>::new();
    // A child's id is above its parent's, and it has the last word on its sessions' keys.
    for (base, refill) in bases.values_mut().rev().filter(|_| !all.is_empty()) {
        let ours = State::at(&base.checkpoint);
        for &(id, ending, erased, parted) in all.iter().filter(|it| ours.stage.has_had(it.0)) {
            let session = base
                .checkpoint
                .sessions
                .get(id)
                .map(decode)
                .unwrap_or_default();
            let is_last = !later_stages.iter().any(|it| it.has_had(id));
            if let Some(ending) = ending.filter(|_| is_last)
                && Owed::by(&session, &ending.key, Witness::Lost).revocation
            {
                let refill = refill.get_or_insert_default();
                match ending.key.key_serial > session.generation.key_replacements() {
                    true => refill.outnumbered.push((ending.key.clone(), ending.at)),
                    false => refill.ended.push(id),
                }
            }
            // Each ancestor has an erasure of its own for the same call.
            let is_lacking = is_last || ours.manifest.erasures.below(id) < session.position.next;
            if let Some(Erased {
                erasure,
                date,
                is_whole,
            }) = erased.filter(|_| is_lacking)
            {
                let reach = match is_whole {
                    true => Reach::All,
                    false => parted.map_or(Reach::OnlyItsNumbers, Reach::AllIfWholeAt),
                };
                if let Some(foreign) = ForeignErasure::new(erasure, date, reach, &ours) {
                    refill
                        .get_or_insert_default()
                        .foreign_erasures
                        .push(foreign);
                }
            }
        }
        later_stages.push(ours.stage);
    }
}
