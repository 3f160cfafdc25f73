//! Keeps commands from believing a server of another history than the one that goes on. Such a server may still run, and
//! be on record, and its versions and series may be the later ones.

use std::{cmp::Reverse, collections::BTreeSet};

use api::PublicDirectory;
use directory::{ServerId, Statements};

use crate::Folder;

/// A directory, and the server that gave it if that is one which counts. A thief could list one server many times.
pub type Answer<'a> = (Option<ServerId>, &'a PublicDirectory);

/// The histories that go on, of those that servers have answered with. There are two while a restore shuts the group.
pub struct Histories(Vec<History>);

#[derive(Clone, Default)]
struct History {
    signed: Statements,
    answered: BTreeSet<ServerId>,
    members: BTreeSet<ServerId>,
}

impl Histories {
    /// Goes only by what a root has signed.
    pub fn verified<'a>(
        folder: &impl Folder,
        answers: impl IntoIterator<Item = Answer<'a>>,
    ) -> Self {
        let mut answers = Vec::from_iter(answers);
        let is_one = (answers.windows(2))
            .all(|pair| pair[0].1.signed.is_of_the_history_of(&pair[1].1.signed));
        answers.retain(|(_, it)| !is_one && folder.is_from_some_root(&it.signed));
        Self::of(answers)
    }

    pub fn of<'a>(answers: impl IntoIterator<Item = Answer<'a>>) -> Self {
        let mut all = Vec::<History>::new();
        for (id, seen) in answers.into_iter().filter(|(_, it)| !is_empty(it)) {
            let is_its = |it: &History| it.signed.is_of_the_history_of(&seen.signed);
            let at = all.iter().position(is_its).unwrap_or_else(|| {
                all.push(History::default());
                all.len() - 1
            });
            all[at].signed.merge(&seen.signed);
            all[at].answered.extend(id);
            all[at].members.extend(seen.layout.members.keys());
        }
        all.sort_by_key(|it| {
            let History {
                signed, answered, ..
            } = it;
            let rank = (signed.root_number(), signed.history_rank());
            Reverse((answered.len(), !signed.is_still_a_copy(), rank))
        });
        let mut kept = Vec::<History>::new();
        for it in all {
            if !kept.iter().any(|other| other.is_a_rival_of(&it)) {
                kept.push(it);
            }
        }
        let has_ended =
            |it: &History| (kept.iter()).any(|other| other.signed.has_ended_history_of(&it.signed));
        Self(kept.iter().filter(|it| !has_ended(it)).cloned().collect())
    }

    /// Whether no answer has ended the history of `seen`, and no rival of it has more servers. At least one answer passes.
    pub fn goes_on(&self, seen: &PublicDirectory) -> bool {
        is_empty(seen)
            || self.0.is_empty()
            || (self.0.iter()).any(|it| it.signed.is_of_the_history_of(&seen.signed))
    }
}

impl History {
    /// As for servers, news of a restore must come from a member. Otherwise the group may have gone back to its copies
    /// again, and it is the restored history that is lost.
    fn is_a_rival_of(&self, other: &Self) -> bool {
        let is_hearsay = |later: &Self, earlier: &Self| {
            later.signed.has_ended_history_of(&earlier.signed)
                && later.answered.is_disjoint(&earlier.members)
        };
        self.signed.is_a_rival_of(&other.signed)
            || is_hearsay(self, other)
            || is_hearsay(other, self)
    }
}

/// A server that knows only the founding file is of no history yet.
fn is_empty(seen: &PublicDirectory) -> bool {
    seen.version == 0 && seen.signed.restoration.is_none()
}
