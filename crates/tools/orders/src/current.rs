//! A survey that is known to lack nothing which the group has confirmed.
//!
//! Most of what the root signs is merged with what the group has, so a stale survey costs nothing. But a new root's
//! statements replace the old one's, and a retirement cuts off whoever it has overlooked.

use std::{collections::BTreeSet, fmt, ops::Deref};

use directory::{LogId, ServerId};

use crate::{Folder, Servers, Survey, text};

pub struct Current(Survey);

/// The servers that may know more than those that have answered. It may pass by itself.
#[derive(Debug)]
pub struct Unheard(Vec<ServerId>);

impl Current {
    /// Needs the word of the control group's leader. A thief may have left it with none, so it is also enough that every
    /// server answers which is on record or holds that log, but for those that the operator goes `without`.
    /// Otherwise it fails with [`Unheard`].
    pub fn take(
        folder: &impl Folder,
        group: &mut impl Servers,
        without: &BTreeSet<ServerId>,
    ) -> anyhow::Result<Self> {
        let (mut survey, roster) = (Survey::take(folder, group)?, folder.roster()?);
        let is_a_member = |id: &ServerId| !roster.retired.contains(id) && !survey.has_removed(*id);
        let control = survey.latest().layout.placement(LogId::Control);
        let mut needed = BTreeSet::from_iter(roster.in_service().into_keys());
        needed.extend(control.into_iter().flat_map(|it| &it.holders));
        needed.retain(|id| is_a_member(id) && !survey.has_heard(*id) && !without.contains(id));
        if needed.is_empty() {
            return Ok(Self(survey));
        }
        let confirmed = group
            .confirmed_directory()
            .filter(|(leader, _)| is_a_member(leader));
        match confirmed.is_some_and(|(_, directory)| survey.include(directory)) {
            true => Ok(Self(survey)),
            false => Err(Unheard(needed.into_iter().collect()).into()),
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
            "neither the control group's leader nor {} can be reached, so those that answer may be out of date. Start \
             them. If they are lost for good or stolen, repeat this with --without {}, which gives up every revocation, \
             added site, store and recovery that only they know of",
            text::servers(&self.0),
            Vec::from_iter(self.0.iter().map(ServerId::to_string)).join(",")
        )
    }
}
