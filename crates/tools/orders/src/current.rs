//! A survey that is known to lack nothing which the group has confirmed.
//!
//! Most of what the root signs is merged with what the group has, so a stale survey costs nothing. But a new root's
//! statements replace the old one's, and a retirement cuts off whoever it has overlooked.

use std::{collections::BTreeSet, fmt, ops::Deref};

use directory::ServerId;

use crate::{Folder, Servers, Survey, text};

pub struct Current(Survey);

/// The servers that may know more than those that have answered. It may pass by itself.
#[derive(Debug)]
pub struct Unheard(pub Vec<ServerId>);

impl Current {
    /// Needs an answer from every server, but for those that the operator goes `without`. The control group's word is not
    /// enough, since a credential is revoked once any one server has the record. Otherwise it fails with [`Unheard`].
    pub fn take(
        folder: &impl Folder,
        group: &mut impl Servers,
        without: &BTreeSet<ServerId>,
    ) -> anyhow::Result<Self> {
        let (mut survey, roster) = (Survey::take(folder, group)?, folder.roster()?);
        let is_a_member = |id: &ServerId| !roster.retired.contains(id) && !survey.has_removed(*id);
        let mut unheard = BTreeSet::from_iter(roster.in_service().into_keys());
        unheard.extend(survey.latest().layout.in_service().into_keys());
        unheard.retain(|id| is_a_member(id) && !survey.has_heard(*id));
        if !unheard.is_empty()
            && let Some((leader, confirmed)) = group.confirmed_directory()
            && is_a_member(&leader)
            && survey.include(confirmed.clone())
        {
            // Once the group is under this root, nothing that the root signs replaces anything.
            let has_rolled = folder.verified(&confirmed.signed).root_number() > 0;
            unheard.retain(|id| !has_rolled && confirmed.layout.has_server(*id));
            unheard.retain(|id| !survey.of_other_histories.contains(id));
            // The folder may have another address for one, from an `add` that never reached the group.
            let mut theirs = confirmed.layout.in_service();
            theirs.retain(|id, _| unheard.contains(id) && !without.contains(id));
            for (id, directory) in group.directories(&theirs) {
                if survey.include(directory) {
                    unheard.remove(&id);
                }
            }
        }
        match Vec::from_iter(&unheard - without) {
            needed if needed.is_empty() => Ok(Self(survey)),
            needed => Err(Unheard(needed).into()),
        }
    }
}

impl Deref for Current {
    type Target = Survey;

    fn deref(&self) -> &Survey {
        &self.0
    }
}

impl std::error::Error for Unheard {}

impl fmt::Display for Unheard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "no answer has come from {}, so the others may be out of date. Start each, or let this machine reach it. If one \
             is lost for good or stolen, repeat this with --without {}, which gives up every revocation, \
             added site, store and recovery that only they know of",
            text::servers(&self.0),
            Vec::from_iter(self.0.iter().map(ServerId::to_string)).join(",")
        )
    }
}
