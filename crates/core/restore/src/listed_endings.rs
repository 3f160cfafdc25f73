//! Gives a restored shard the endings in the operator's list, which may be later than every source.

use server::state::{
    State,
    endings::{Owed, Witness},
    foreign_erasure::{ForeignErasure, Reach},
    session_snapshot::decode,
};
use types::{Ending, Erased};

use crate::sources::Merged;

/// Nothing says which history each is of, so it is taken as a lost one's: it ends no key or report that came later.
pub fn take_listed_endings(bases: &mut Merged, endings: &[Ending]) {
    let mut later_stages = Vec::<crate::Stage>::new();
    // A child's id is above its parent's, and it has the last word on its sessions' keys.
    for (base, refill) in bases.values_mut().rev().filter(|_| !endings.is_empty()) {
        let ours = State::at(&base.checkpoint);
        for ending in endings
            .iter()
            .filter(|it| ours.stage.has_had(it.key.session))
        {
            let id = ending.key.session;
            let session = base
                .checkpoint
                .sessions
                .get(id)
                .map(decode)
                .unwrap_or_default();
            let is_last = !later_stages.iter().any(|it| it.has_had(id));
            if is_last && Owed::by(&session, &ending.key, Witness::Lost).revocation {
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
            }) = ending.erased.filter(|_| is_lacking)
            {
                let reach = if is_whole {
                    Reach::All
                } else {
                    Reach::OnlyItsNumbers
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
