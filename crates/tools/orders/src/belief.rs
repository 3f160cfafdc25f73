//! Whom a command believes. One server may be stolen, cut off or behind, so a claim counts only if most of those asked make it.

use std::collections::BTreeMap;

use api::PublicDirectory;
use directory::ServerId;

use crate::histories::Histories;

/// Whether more than half of `answers` bear out `claim`. With no answer, nothing is borne out.
pub fn most<T>(answers: impl IntoIterator<Item = T>, mut claim: impl FnMut(T) -> bool) -> bool {
    let vote = |it| if claim(it) { 1 } else { -1 };
    answers.into_iter().map(vote).sum::<i64>() > 0
}

/// The greatest that half of `answers` reach. A thief could claim the very greatest.
pub fn usual<T: Ord>(answers: impl IntoIterator<Item = T>) -> Option<T> {
    let mut answers = Vec::from_iter(answers);
    answers.sort_unstable();
    let middle = answers.len() / 2;
    answers.into_iter().nth(middle)
}

/// Whether most of the other servers say so. Its own word counts for nothing, since it is not told.
pub fn is_removed<'a>(
    id: ServerId,
    answers: impl IntoIterator<Item = (&'a ServerId, &'a PublicDirectory)>,
) -> bool {
    let others = answers.into_iter().filter(|(other, _)| **other != id);
    most(others, |(_, it)| it.layout.removed.contains(&id))
}

/// The latest directory of the history that goes on, for a command that has no root key to check them by.
pub fn latest(
    first: PublicDirectory,
    others: BTreeMap<ServerId, PublicDirectory>,
) -> PublicDirectory {
    let others = others.into_iter().map(|(id, it)| (Some(id), it));
    let mut seen = Vec::from_iter(others.chain([(None, first)]));
    let histories = Histories::of(seen.iter().map(|(id, it)| (*id, it)));
    seen.retain(|(_, it)| histories.goes_on(it));
    let latest = seen.into_iter().map(|it| it.1).reduce(|a, mut b| {
        // A removal needs no quorum, and without one it raises no version.
        if a.version == b.version {
            let members = b.layout.members.keys();
            let removed = members.filter(|id| a.layout.removed.contains(id));
            b.layout.removed.extend(removed);
        }
        if a.version > b.version { a } else { b }
    });
    latest.expect("some history goes on")
}
