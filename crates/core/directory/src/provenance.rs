//! Tells the disks of a cold copy from those that ran on after it.
//!
//! A cold copy is taken while every server is stopped, so whatever comes after it is in a new *era* of group time, whose
//! name is partly random. Each disk notes in its log the eras in which it has taken entries. A restoration lists those of
//! the copies, and a disk that ends in any other is of a history that has been lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{HistoryRank, SPARE_REPLICAS, ServerId};

/// Each blackout makes one. A disk that is older than all of them is taken for a sound one.
const ERAS_KEPT: usize = 16;

/// Group time keeps the pace of the fastest clock, so an era may seem a little older than it is.
const ERA_AGE_ERROR_MS: u64 = 1_000;

/// What a disk's log says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The last restoration that it joined: its rank, and its history.
    pub joined: Option<(HistoryRank, u64)>,
    /// Latest last.
    pub eras: Vec<u64>,
    /// While it is a copy that has yet to count, the era that was latest when it first started as one.
    pub copied_after: Option<u64>,
}

impl Provenance {
    pub fn note_era(&mut self, era: u64) {
        self.eras.push(era);
        self.eras.drain(..self.eras.len().saturating_sub(ERAS_KEPT));
    }
}

/// What a running server says of its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskPast {
    /// Those in which it has taken entries, latest last.
    pub eras: Vec<u64>,
    /// The one that was latest when this process started, or else [when it was copied](Provenance::copied_after).
    pub started_after: Option<u64>,
    /// It is a known copy, and counts for nothing yet.
    pub is_an_unproven_copy: bool,
    pub uptime_ms: u64,
    /// For how long this process has been in the last of `eras`, or 0 if that is from before it started.
    pub in_last_era_ms: u64,
    /// How long ago the last of `eras` began, to within a second, or 0 if this process is not in it.
    pub last_era_age_ms: u64,
}

impl DiskPast {
    /// Whether this took entries after `other` had stopped, and before it started again.
    fn has_run_without(&self, other: &Self) -> bool {
        let is_later = |era: u64| other.started_after.is_some_and(|it| era > it);
        let mut earlier = (self.eras.iter()).filter(|&&era| Some(era) <= self.started_after);
        earlier.any(|era| is_later(*era) && !other.eras.contains(era))
            || self.in_last_era_ms > other.uptime_ms
                && self.eras.last().is_some_and(|&era| is_later(era))
    }

    /// Whether most of `disks` have gone on to an era that began before they were started. Some server has then run on
    /// without them, though it may since have been stopped or emptied.
    pub fn have_followed_another(disks: &BTreeMap<ServerId, Self>) -> bool {
        let used = disks.values().filter(|it| !it.eras.is_empty());
        let followers = used.clone().filter(|it| {
            (it.started_after).is_some_and(|era| it.eras.last() > Some(&era))
                && !it.is_an_unproven_copy
                && it.last_era_age_ms.saturating_sub(ERA_AGE_ERROR_MS) > it.uptime_ms
        });
        2 * followers.count() > used.count()
    }

    /// Those of `disks` that ran on without most of the others, or without enough known copies to outvote them in a log.
    /// The others may have followed them since, and then end in the same era.
    pub fn that_ran_on(disks: &BTreeMap<ServerId, Self>) -> Vec<ServerId> {
        let used = || disks.values().filter(|it| !it.eras.is_empty());
        let has_run_on = |disk: &Self| {
            let behind = || used().filter(|it| disk.has_run_without(it));
            2 * behind().count() > used().count()
                || behind().filter(|it| it.is_an_unproven_copy).count() > SPARE_REPLICAS
        };
        let originals = disks.iter().filter(|(_, it)| !it.is_an_unproven_copy);
        Vec::from_iter(
            originals
                .filter(|(_, it)| has_run_on(it))
                .map(|(&id, _)| id),
        )
    }
}

/// The eras that the copies of a restoration have been in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopiedEras {
    /// Latest first, and then zeros.
    eras: [u64; ERAS_KEPT],
    /// Snapshots elect leaders without waiting for the restore, so they may begin an era just as it is signed.
    may_begin_more: bool,
}

impl CopiedEras {
    /// Goes by what most of `disks` have in common.
    pub fn of_most(disks: &BTreeMap<ServerId, DiskPast>) -> Self {
        let are_held_up = Self::are_held_up(disks);
        let mut used = Vec::from_iter(disks.values().filter(|it| !it.eras.is_empty()).cloned());
        // Such copies can have had entries only from a leader of the lost history.
        for disk in (used.iter_mut()).filter(|it| are_held_up && it.is_an_unproven_copy) {
            let is_later = |era: &mut u64| Some(*era) != disk.started_after;
            while disk.eras.pop_if(is_later).is_some() {}
        }
        let is_common =
            |era: &u64| 2 * used.iter().filter(|it| it.eras.contains(era)).count() > used.len();
        let sound = used
            .iter()
            .filter(|it| it.eras.last().is_some_and(is_common));
        // A lost history's disk that has been started among snapshots is in their era by now.
        let eras = sound.flat_map(|disk| {
            (disk.eras.iter()).filter(|&&era| Some(era) != disk.started_after || is_common(&era))
        });
        Self::new(eras.copied().collect(), !are_held_up)
    }

    /// For when the operator vouches for all of `disks`.
    pub fn of_all(disks: &BTreeMap<ServerId, DiskPast>) -> Self {
        let eras = disks.values().flat_map(|it| &it.eras);
        Self::new(eras.copied().collect(), true)
    }

    /// Whether most of `disks` are copies that can elect nobody until they are restored.
    pub fn are_held_up(disks: &BTreeMap<ServerId, DiskPast>) -> bool {
        let used = disks.values().filter(|it| !it.eras.is_empty());
        2 * used.clone().filter(|it| it.is_an_unproven_copy).count() > used.count()
    }

    fn new(all: BTreeSet<u64>, may_begin_more: bool) -> Self {
        let mut latest_first = all.into_iter().rev();
        Self {
            eras: std::array::from_fn(|_| latest_first.next().unwrap_or(0)),
            may_begin_more,
        }
    }

    /// Whether `disk` has nothing that came after the copies. `is_shut` is said of the restoration.
    pub fn admit(&self, disk: &DiskPast, is_shut: bool) -> bool {
        let listed = || self.eras.iter().filter(|&&it| it != 0);
        let is_ours = |era: &u64| listed().any(|it| it == era) || listed().all(|it| era < it);
        let is_just_begun = |era: &u64| is_shut && self.may_begin_more && *era > self.eras[0];
        disk.started_after.iter().all(is_ours)
            && (disk.eras.last()).is_none_or(|era| is_ours(era) || is_just_begun(era))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn copy(eras: &[u64]) -> DiskPast {
        DiskPast {
            eras: eras.into(),
            started_after: eras.last().copied(),
            is_an_unproven_copy: true,
            ..DiskPast::default()
        }
    }

    /// It has entered the last of `eras` since it started.
    fn running(eras: &[u64]) -> DiskPast {
        DiskPast {
            eras: eras.into(),
            started_after: eras.iter().rev().nth(1).copied(),
            ..DiskPast::default()
        }
    }

    fn of_most(disks: [DiskPast; 4]) -> CopiedEras {
        CopiedEras::of_most(&(1..).map(ServerId).zip(disks).collect())
    }

    #[test]
    fn copies_of_any_age_are_admitted_and_no_disk_that_left_their_line() {
        let ours = || copy(&[20, 40]);
        let eras = of_most([ours(), ours(), ours(), copy(&[20, 40, 50])]);

        for sound in [ours(), copy(&[20]), copy(&[10]), copy(&[])] {
            assert!(eras.admit(&sound, false), "{sound:?}");
        }
        for lost in [copy(&[40, 50]), running(&[40, 50]), copy(&[20, 30])] {
            assert!(!eras.admit(&lost, true), "{lost:?}");
        }
    }

    /// Whether the command would refuse four such disks.
    fn are_refused(disk: DiskPast) -> bool {
        let disks = BTreeMap::from_iter((1..=4).map(|id| (ServerId(id), disk.clone())));
        !CopiedEras::of_most(&disks).admit(&disk, true)
            || !DiskPast::that_ran_on(&disks).is_empty()
            || DiskPast::have_followed_another(&disks)
    }

    #[test]
    fn snapshots_may_begin_an_era_but_not_join_one_that_is_older_than_their_processes() {
        let in_an_era_of_age = |last_era_age_ms| DiskPast {
            uptime_ms: 8_000,
            last_era_age_ms,
            ..running(&[40, 50])
        };
        assert!(!are_refused(in_an_era_of_age(7_000)));
        assert!(are_refused(in_an_era_of_age(60_000)));
    }

    #[test]
    fn copies_that_a_lost_leader_has_fed_are_not_admitted() {
        let fed = || DiskPast {
            is_an_unproven_copy: true,
            ..running(&[40, 50])
        };
        let eras = of_most([fed(), fed(), fed(), running(&[40, 50])]);

        assert!(eras.admit(&copy(&[40]), true) && !eras.admit(&fed(), true));
    }

    #[test]
    fn snapshots_may_run_on_before_they_are_restored_and_a_lost_disk_cannot_hide_among_them() {
        let (ours, lost) = (|| running(&[40, 60]), || running(&[40, 50, 60]));
        let eras = of_most([ours(), ours(), ours(), lost()]);

        assert!(eras.admit(&ours(), true) && eras.admit(&running(&[40, 61]), true));
        assert!(!eras.admit(&lost(), true) && !eras.admit(&running(&[40, 50]), true));
    }
}
