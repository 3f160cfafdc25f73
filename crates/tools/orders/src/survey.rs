//! What the group's servers say of it, for the commands that use the root key.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use anyhow::ensure;
use api::PublicDirectory;
use directory::{Layout, LogId, Member, ServerId, Statements};

use crate::{Folder, Servers, belief, histories::Histories, text};

/// A thief may have listed thousands of servers.
const MAX_ASKED: usize = 1024;

/// All that the present root has signed, of what the servers have answered. Only a survey makes one, and the authority
/// needs one to begin a series.
pub struct Verified(pub(crate) Statements);

impl Verified {
    pub(crate) fn of(folder: &impl Folder, seen: &[PublicDirectory]) -> Self {
        let mut signed = Statements::default();
        for directory in seen {
            signed.merge(&folder.verified(&directory.signed));
        }
        Self(signed)
    }
}

impl Deref for Verified {
    type Target = Statements;

    fn deref(&self) -> &Statements {
        &self.0
    }
}

/// The directory of each server that answers, but for those of another history. There is at least one.
pub struct Survey {
    seen: Vec<PublicDirectory>,
    /// The servers on record here that have answered, whose directories come first. A thief could list one server many times.
    on_record: Vec<ServerId>,
    /// Likewise for those that only a directory lists.
    listed: BTreeSet<ServerId>,
    /// They have answered, and know nothing of this one.
    pub(crate) of_other_histories: BTreeSet<ServerId>,
}

impl Survey {
    /// Asks the servers that are on record here, and those that the first to answer lists. `group` is kept from any
    /// that is of another history.
    pub fn take(folder: &impl Folder, group: &mut impl Servers) -> anyhow::Result<Self> {
        let first = group.any_directory()?;
        folder.check_group(first.group)?;
        let listed = first.layout.servers().map(|(id, it)| (id, it.clone()));
        let mut members = BTreeMap::from_iter(listed.take(MAX_ASKED));
        let recorded = folder.roster()?.in_service();
        members.extend(recorded.clone());
        let mut answers = group.directories(&members);
        answers.retain(|_, it| it.group == first.group);
        let all = answers
            .iter()
            .map(|(id, it)| (Some(*id).filter(|id| recorded.contains_key(id)), it));
        let histories = Histories::verified(folder, all.chain([(None, &first)]));
        let goes_on = |it: &PublicDirectory| histories.goes_on(it);
        let mut of_other_histories = BTreeSet::new();
        for (id, _) in answers.extract_if(.., |_, it| !goes_on(it)) {
            of_other_histories.insert(id);
            group.shun(Some(&members[&id]));
        }
        if !goes_on(&first) {
            // Only that one's list was asked.
            let layout = answers.values().max_by_key(|it| it.version);
            let listed = layout.into_iter().flat_map(|it| it.layout.servers());
            let others = listed.filter(|(id, _)| !members.contains_key(id));
            let others = others.take(MAX_ASKED).map(|(id, it)| (id, it.clone()));
            let mut more = group.directories(&others.collect());
            more.retain(|_, it| it.group == first.group && goes_on(it));
            answers.extend(more);
            // It may have been named with --api, under another address.
            group.shun(None);
        }
        let on_record = recorded.keys().filter_map(|id| answers.remove_entry(id));
        let (on_record, mut seen): (Vec<_>, Vec<_>) = on_record.unzip();
        let listed = answers.keys().copied().collect();
        seen.extend(answers.into_values().chain(Some(first).filter(goes_on)));
        Ok(Self {
            seen,
            on_record,
            listed,
            of_other_histories,
        })
    }

    pub(crate) fn has_heard(&self, id: ServerId) -> bool {
        self.on_record.contains(&id) || self.listed.contains(&id)
    }

    /// Adds a later answer. Returns false if it is of another history.
    pub(crate) fn include(&mut self, later: PublicDirectory) -> bool {
        let is_like = |it: &PublicDirectory| {
            it.group == later.group && it.signed.is_of_the_history_of(&later.signed)
        };
        let belongs = self.seen.iter().any(is_like);
        self.seen.extend(belongs.then_some(later));
        belongs
    }

    /// Whether most of the other servers say so.
    pub fn has_removed(&self, id: ServerId) -> bool {
        match self.on_record.len() {
            _ if !self.on_record.contains(&id) => self.most_say(|it| it.removed.contains(&id)),
            1 => self.seen.iter().any(|it| it.layout.removed.contains(&id)),
            _ => belief::is_removed(id, self.on_record.iter().zip(&self.seen)),
        }
    }

    /// Any one server may be lying, or behind.
    pub fn most_say(&self, claim: impl Fn(&Layout) -> bool) -> bool {
        let asked = match self.on_record.len() {
            0 => &self.seen[..],
            count => &self.seen[..count],
        };
        belief::most(asked, |it| claim(&it.layout))
    }

    pub fn latest(&self) -> &PublicDirectory {
        let latest = self.seen.iter().max_by_key(|it| it.version);
        latest.expect("there is at least one")
    }

    /// Every server that any directory has in service, unless most have it as removed. So no one server can hide another.
    pub fn members(&self) -> BTreeMap<ServerId, Member> {
        let listed = self.seen.iter().flat_map(|it| it.layout.servers());
        let listed = BTreeMap::from_iter(listed).into_iter();
        let kept = listed.filter(|(id, _)| !self.has_removed(*id));
        kept.map(|(id, member)| (id, member.clone())).collect()
    }

    pub fn statements(&self) -> Vec<Statements> {
        self.seen.iter().map(|it| it.signed.clone()).collect()
    }

    pub fn seen(&self) -> &[PublicDirectory] {
        &self.seen
    }

    pub fn signed(&self, folder: &impl Folder) -> Verified {
        Verified::of(folder, &self.seen)
    }

    /// The servers that are on record here as removed, unless telling the group so would stop a log.
    pub fn removals(&self, folder: &impl Folder) -> anyhow::Result<BTreeSet<ServerId>> {
        let retired = folder.roster()?.retired;
        let is_in_service =
            |id: &ServerId| !self.seen.iter().any(|it| it.layout.removed.contains(id));
        let mut layout = self.latest().layout.clone();
        let news = BTreeSet::from_iter(retired.iter().copied().filter(is_in_service));
        layout.removed.extend(&retired);
        let (stopped, lost) = stopped_by(&layout, &news);
        let ids = Vec::from_iter(lost.iter().map(ServerId::to_string));
        ensure!(
            stopped.is_empty(),
            "the records here have servers {} as removed, but the group has them in service, and removing them would \
             stop {}. Nothing was changed. To keep them, run `wrenfield recover --reinstate {}`. If they are gone for \
             good, run `wrenfield unsafe-recover {}`",
            text::list(&ids),
            text::logs(&stopped),
            ids.join(","),
            ids.join(" ")
        );
        Ok(retired)
    }
}

/// The logs of `layout` that have lost more holders than they can spare, with those of `news` that are among them.
pub(crate) fn stopped_by(
    layout: &Layout,
    news: &BTreeSet<ServerId>,
) -> (Vec<LogId>, BTreeSet<ServerId>) {
    let (mut stopped, mut lost) = (Vec::new(), BTreeSet::new());
    for (log, _) in layout.placements() {
        if let Some(holders) = layout.lost_holders(log).filter(|it| !it.is_disjoint(news)) {
            stopped.push(log);
            lost.extend(holders.intersection(news));
        }
    }
    (stopped, lost)
}
