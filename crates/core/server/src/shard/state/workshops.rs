//! The trackers that workshops have replaced in this shard, and in one shard of the group, how many each has replaced lately.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use directory::Bucket;
use keys::WallTime;
use serde::{Deserialize, Serialize};
use types::Replacement;
use wire::{Fingerprint, SessionId};

/// Twice the sessions of a shard of the full fleet, in about 400 KB of each checkpoint. One more displaces the oldest.
const MAX_RECORDED: usize = 8192;
/// A leader makes no replacement that would displace a younger one, so a thief cannot hide its own.
pub const KEPT_AT_LEAST: Duration = Duration::from_secs(90 * 24 * 3600);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Workshops {
    /// By session, and then in the order in which they were made.
    replacements: Vec<Replacement>,
    /// The keys that count against each workshop's limit, and since when.
    counted: BTreeMap<String, BTreeMap<u64, WallTime>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum WorkshopChange {
    /// One that is on record already can only become undone.
    Record(Replacement),
    Count {
        workshop: String,
        keys: Vec<Fingerprint>,
        at: WallTime,
        /// Keys that were counted on other dates count no more. With none, those do that were within a day of `at`.
        #[serde(with = "directory::since_v5")]
        last_day: Option<Range<WallTime>>,
    },
}

impl Workshops {
    pub fn apply(&mut self, change: &WorkshopChange) {
        match change {
            WorkshopChange::Record(record) => self.record(record),
            WorkshopChange::Count {
                workshop,
                keys,
                at,
                last_day,
            } => {
                self.counted.retain(|_, keys| {
                    keys.retain(|_, since| match last_day {
                        Some(dates) => dates.contains(since),
                        None => at.since(*since) < DAY,
                    });
                    !keys.is_empty()
                });
                let counted = self.counted.entry(workshop.clone()).or_default();
                counted.extend(keys.iter().map(|key| (key.0.get(), *at)));
            }
        }
    }

    pub fn record(&mut self, record: &Replacement) {
        let places = self.places_of(record.session);
        let its = &mut self.replacements[places.clone()];
        if let Some(known) = its.iter_mut().find(|it| it.key == record.key) {
            return known.undone |= record.undone;
        }
        // A restore may bring back one that is older than some that are here.
        let earlier = its.partition_point(|it| it.at <= record.at);
        self.replacements
            .insert(places.start + earlier, record.clone());
        if self.replacements.len() > MAX_RECORDED {
            let oldest = (0..self.replacements.len()).min_by_key(|&it| self.replacements[it].at);
            self.replacements.remove(oldest.expect("there are many"));
        }
    }

    fn places_of(&self, session: SessionId) -> Range<usize> {
        let all = &self.replacements;
        let start = all.partition_point(|it| it.session < session);
        start..start + all[start..].partition_point(|it| it.session == session)
    }

    pub fn all(&self) -> &[Replacement] {
        &self.replacements
    }

    /// Oldest first.
    pub fn of(&self, session: SessionId) -> &[Replacement] {
        &self.replacements[self.places_of(session)]
    }

    pub fn find(&self, session: SessionId, key: Fingerprint) -> Option<&Replacement> {
        self.of(session).iter().find(|it| it.key == key)
    }

    /// The key that a session should have in place of `current`, whose replacement is being undone. That passes over
    /// the keys of earlier replacements that are undone, unless an admin had given them again.
    pub fn key_before(&self, session: SessionId, current: Fingerprint) -> Option<Fingerprint> {
        let mut later = self.find(session, current)?;
        for earlier in self.of(session).iter().rev() {
            if earlier.undone
                && earlier.key == later.previous
                && self.could_give(earlier, later.key_replacements.wrapping_sub(1))
            {
                later = earlier;
            }
        }
        Some(later.previous)
    }

    /// Whether workshops alone explain that a session has the key of `record` at this `count` of replaced keys. Each
    /// later replacement adds one to the count, and its undoing at most one more.
    pub fn could_give(&self, record: &Replacement, count: u8) -> bool {
        let since = |count: u8| count.wrapping_sub(record.key_replacements);
        let all = self.of(record.session).iter();
        let between = all.filter(|it| (1..=since(count)).contains(&since(it.key_replacements)));
        usize::from(since(count)) <= 2 * between.count()
    }

    /// If those from `kept_from` on must stay.
    pub fn has_room_for(&self, count: usize, kept_from: WallTime) -> bool {
        let is_recent = |it: &&Replacement| it.at >= kept_from;
        self.replacements.iter().filter(is_recent).count() + count <= MAX_RECORDED
    }

    /// The keys that count against a workshop's limit now.
    pub fn counted_for(
        &self,
        workshop: &str,
        last_day: Range<WallTime>,
    ) -> impl Iterator<Item = u64> {
        let keys = self.counted.get(workshop).into_iter().flatten();
        keys.filter(move |(_, since)| last_day.contains(since))
            .map(|(key, _)| *key)
    }

    /// Those of the child that takes `bucket`. A root goes on counting after it has split.
    pub fn for_child(&self, bucket: Bucket) -> Self {
        let its = self.all().iter().filter(|it| bucket.contains(it.session));
        Self {
            replacements: its.cloned().collect(),
            counted: BTreeMap::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::shard::state::{Checkpoint, State, restore::Restored};

    const VAN: SessionId = SessionId(7);

    fn key(number: u64) -> Fingerprint {
        Fingerprint(number.try_into().unwrap())
    }

    fn record(workshops: &mut Workshops, session: SessionId, previous: u64, undone: bool) {
        workshops.apply(&WorkshopChange::Record(Replacement {
            session,
            workshop: "leeds".into(),
            at: WallTime(previous),
            first_seq: 0,
            key_replacements: previous as u8,
            key: key(previous + 1),
            previous: key(previous),
            undone,
        }));
    }

    #[test]
    fn undoing_a_later_replacement_never_brings_back_a_key_that_was_undone() {
        let mut workshops = Workshops::default();
        for previous in [3, 1, 2] {
            record(&mut workshops, VAN, previous, false);
        }
        record(&mut workshops, VAN, 2, true);
        record(&mut workshops, VAN, 3, true);
        // As a restore would, from an older backup.
        record(&mut workshops, VAN, 2, false);
        assert_eq!(workshops.key_before(VAN, key(4)), Some(key(2)));
    }

    #[test]
    fn undoing_a_replacement_stops_at_a_key_that_an_admin_gave_again() {
        let key_before = |is_by_an_admin: bool| {
            let mut workshops = Workshops::default();
            record(&mut workshops, VAN, 1, true);
            // Either way, two more changes lead back to key 2.
            if !is_by_an_admin {
                record(&mut workshops, VAN, 2, true);
            }
            workshops.record(&Replacement {
                at: WallTime(9),
                key_replacements: 4,
                key: key(9),
                previous: key(2),
                ..workshops.all()[0].clone()
            });
            workshops.key_before(VAN, key(9))
        };
        assert_eq!([true, false].map(key_before), [Some(key(2)), Some(key(1))]);
    }

    #[test]
    fn a_full_record_has_room_only_once_its_oldest_have_been_kept_long_enough() {
        let mut workshops = Workshops::default();
        (1..=MAX_RECORDED as u64).for_each(|it| record(&mut workshops, SessionId(it), it, false));
        let later = |ms: u64| WallTime(1 + ms);

        assert!(!workshops.has_room_for(1, later(0)));
        assert!(workshops.has_room_for(1, later(1)) && !workshops.has_room_for(2, later(1)));
        record(&mut workshops, SessionId(0), MAX_RECORDED as u64 + 1, false);
        assert_eq!(workshops.all().len(), MAX_RECORDED);
        assert!(workshops.of(SessionId(1)).is_empty());
    }

    #[test]
    fn a_restore_keeps_the_record_of_a_fork_that_it_does_not_go_on_from() {
        let checkpoint_with = |previous| {
            let mut state = State::new(wire::ShardId(0));
            record(
                Arc::make_mut(&mut state.ledger.workshops),
                VAN,
                previous,
                false,
            );
            Checkpoint {
                state: state.encode(),
                ..Checkpoint::default()
            }
        };
        let (base, fork) = (checkpoint_with(1), checkpoint_with(5));
        let mut restored = Restored::from_backup(&base, Default::default());

        restored.take_endings_of(
            &State::at(&fork),
            &fork,
            super::super::endings::Witness::Fork,
            None,
        );

        let state = State::at(&restored.into_checkpoint());
        let keys = state.ledger.workshops.of(VAN).iter().map(|it| it.key);
        assert_eq!(Vec::from_iter(keys), [key(2), key(6)]);
    }

    #[test]
    fn a_key_counts_against_its_workshop_for_24_hours() {
        let mut workshops = Workshops::default();
        workshops.apply(&WorkshopChange::Count {
            workshop: "leeds".into(),
            keys: vec![key(1), key(2), key(2)],
            at: WallTime(1),
            last_day: None,
        });
        let day = DAY.as_millis() as u64;
        let last_day = |ms: u64| WallTime((ms + 1).saturating_sub(day))..WallTime(ms + 1000);
        let counted = |name, ms| workshops.counted_for(name, last_day(ms)).count();

        assert_eq!([0, day, day + 1].map(|it| counted("leeds", it)), [2, 2, 0]);
        assert_eq!(counted("york", 1), 0);
    }
}
