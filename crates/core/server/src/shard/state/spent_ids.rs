//! The ids that a mailbox refuses: those of letters that it has forgotten, and those that a cancel has barred.

use std::collections::BTreeMap;

use keys::WallTime;
use serde::{Deserialize, Serialize};
use types::mail::{Heading, MAX_CLOCK_LEAD, MAX_LIFE};
use wire::CommandId;
use xxhash_rust::xxh3::xxh3_64;

use super::calendar::SureDate;

/// Of each [`Fate`], so that no kind pushes out another. It is enough for a setting that a parked vehicle has had
/// changed every minute for most of a day.
pub(super) const MAX_SPENT_IDS: usize = 1024;
/// The most that one takes in a checkpoint.
pub(super) const SPENT_ID_BYTES: u64 = 28;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SpentIds {
    /// Oldest first.
    ids: Vec<Spent>,
    /// For each fate, the latest `until` among the ids that were pushed out before it.
    pushed_out: BTreeMap<Fate, WallTime>,
    /// See [`Change::NoteUnlisted`](super::mail::Change::NoteUnlisted).
    #[serde(with = "directory::since_v4")]
    pub unlisted_until: Option<WallTime>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    pub id: CommandId,
    pub until: WallTime,
    pub fate: Fate,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    /// The vehicle has done it, or rejected it.
    Answered,
    /// The vehicle may have it, and has given no result.
    Unanswered,
    Cancelled,
    /// It ended in another way before it was offered.
    Unoffered,
    /// An admin's cancel came before any send.
    Barred,
    /// Likewise the cancel of the sender whose name has this hash. It binds no other.
    BarredBy([u8; 4]),
}

impl Fate {
    pub fn barred_by(sender: Option<&str>) -> Self {
        let hash = |name: &str| (xxh3_64(name.as_bytes()) as u32).to_le_bytes();
        sender.map(hash).map_or(Self::Barred, Self::BarredBy)
    }

    fn may_have_arrived(self) -> bool {
        matches!(self, Self::Answered | Self::Unanswered)
    }
}

impl SpentIds {
    pub fn ids(&self) -> impl Iterator<Item = CommandId> {
        self.ids.iter().map(|it| it.id)
    }

    pub fn bytes(&self) -> u64 {
        (self.ids.len() + self.pushed_out.len()) as u64 * SPENT_ID_BYTES
    }

    pub fn refuses(&self, heading: &Heading, date: SureDate) -> bool {
        let own = Fate::barred_by(Some(&heading.sender.name));
        let binds = |it: &Spent| it.fate == own || !matches!(it.fate, Fate::BarredBy(_));
        // A send that was on its way as a cancel came was signed before that.
        let is_behind_a_lost_bar = |fate| {
            (self.pushed_out.get(fate)).is_some_and(|until| until.since(heading.issued) >= MAX_LIFE)
        };
        self.with(heading.id, date).any(binds)
            || [Fate::Barred, own].iter().any(is_behind_a_lost_bar)
    }

    /// It is true too if the mailbox can no longer tell.
    pub fn may_have_arrived(&self, id: CommandId, date: SureDate) -> bool {
        self.with(id, date).any(|it| it.fate.may_have_arrived())
            || (self.pushed_out.iter())
                .any(|(fate, until)| fate.may_have_arrived() && date.is_before(*until))
    }

    /// Whether it has had no room for an id that it should still refuse.
    pub fn has_overflowed(&self, date: SureDate) -> bool {
        self.pushed_out.values().any(|until| date.is_before(*until))
    }

    /// Whether a letter that has yet to expire may have been forgotten under this id.
    pub fn may_have_forgotten(&self, id: CommandId, date: SureDate) -> bool {
        let is_of_a_letter = |fate| !matches!(fate, Fate::Barred | Fate::BarredBy(_));
        self.with(id, date).any(|it| is_of_a_letter(it.fate))
            || (self.pushed_out.iter())
                .any(|(fate, until)| is_of_a_letter(*fate) && date.is_before(*until))
    }

    pub fn has(&self, id: CommandId, fate: Fate, date: SureDate) -> bool {
        self.with(id, date).any(|it| it.fate == fate)
    }

    pub fn unanswered(&self, id: CommandId, date: SureDate) -> Option<Spent> {
        self.with(id, date)
            .find(|it| it.fate == Fate::Unanswered)
            .copied()
    }

    fn with(&self, id: CommandId, date: SureDate) -> impl Iterator<Item = &Spent> {
        self.ids
            .iter()
            .filter(move |it| it.id == id && date.is_before(it.until))
    }

    pub(super) fn add(&mut self, new: Spent, date: WallTime, sure: SureDate) {
        let is_outdated = |it: &Spent| {
            it.id == new.id
                && (it.fate == new.fate
                    || new.fate == Fate::Answered && it.fate == Fate::Unanswered)
        };
        self.ids
            .retain(|it| sure.is_before(it.until) && !is_outdated(it));
        self.ids
            .extend(Some(new).filter(|it| sure.is_before(it.until)));
        let mut alike = (0..self.ids.len()).filter(|it| self.ids[*it].fate == new.fate);
        if let Some(oldest) = alike.nth_back(MAX_SPENT_IDS) {
            let until = self.ids.remove(oldest).until;
            let known = self.pushed_out.entry(new.fate).or_default();
            *known = until.max(*known);
        }
        // Only a fast clock gives a later date, and it would shut the sender out.
        let latest = WallTime(
            date.0
                .saturating_add((MAX_LIFE + MAX_CLOCK_LEAD).as_millis() as u64),
        );
        self.pushed_out
            .values_mut()
            .for_each(|it| *it = latest.min(*it));
    }
}
