//! What a shard's forgotten letters leave behind, besides the marks in their own mailboxes.

use std::collections::{BTreeMap, BTreeSet};

use directory::Bucket;
use keys::WallTime;
use serde::{Deserialize, Serialize};
use types::mail::{Counts, ShardCounts, State};
use wire::{CommandId, Prefix};

use super::calendar::SureDate;

/// Each page of a split has them all, which is about 120 kB.
const MAX_ROLLOUTS: usize = 4096;
/// Likewise about 60 kB. Beyond this, those of the commands that expire first go.
const MAX_TALLIES: usize = 1024;
/// The tallies under this id have no counts. Each says when the last letter expires that its sender has had forgotten
/// uncounted, or whose tally has gone.
pub(crate) const UNCOUNTED: CommandId = CommandId(*b"uncounted until.");
/// Stands for a sender whose name is forgotten or lost.
pub(crate) const ANY_SENDER: &str = "";
/// For each sender. Beyond this the oldest two become one, which may fail a first reading that has missed nothing.
const MAX_FORGETTINGS: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// For each sender, oldest first. None is kept once a later result has been forgotten after it.
    results: BTreeMap<String, Vec<Forgetting>>,
    /// Settings that were sent to many vehicles and replaced. One entry stands for that id in all their mailboxes.
    rollouts: BTreeMap<CommandId, Rollout>,
    /// The gateways that have ever asked this shard or its ancestors for commands. The root key bounds their number.
    #[serde(with = "directory::since_v4_1")]
    pub gateways: BTreeSet<String>,
    /// How the forgotten letters of commands for many vehicles had ended.
    #[serde(with = "directory::since_v4_1")]
    pub tallies: BTreeMap<CommandId, Vec<Tally>>,
}

/// Only the shard of `bucket` adds to it. Its children both keep it, and whoever adds theirs up counts it once.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub sender: String,
    pub bucket: Bucket,
    pub expires: WallTime,
    pub counts: Counts,
}

impl Tally {
    /// The counts of one that is begun before any letter is forgotten. No forgotten letter is pending, so this marks it.
    pub const FROM_THE_START: (State, u64) = (State::Queued, 0);

    pub fn is_from_the_start(&self) -> bool {
        self.counts.contains_key(&Self::FROM_THE_START.0)
    }

    /// See [`ShardCounts::BEGUN_AGAIN`].
    pub fn begun_again(&self) -> Option<WallTime> {
        (self.counts.get(&ShardCounts::BEGUN_AGAIN)).map(|it| WallTime(*it))
    }

    /// See [`ShardCounts::FIRST_EXPIRY`].
    pub fn first_expiry(&self) -> WallTime {
        (self.counts.get(&ShardCounts::FIRST_EXPIRY)).map_or(self.expires, |it| WallTime(!*it))
    }

    fn of_the_uncounted(sender: &str, expires: WallTime) -> Self {
        Self {
            sender: sender.into(),
            bucket: Bucket::whole(Prefix(0)),
            expires,
            counts: Counts::new(),
        }
    }

    pub fn is_of(&self, sender: &str, bucket: Bucket) -> bool {
        self.sender == sender && self.bucket == bucket
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    pub first_issued: WallTime,
    pub expires: WallTime,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Forgetting {
    /// The number of the change that forgot the result.
    pub at: u64,
    /// The result's place in the feed.
    pub result: u64,
    /// [`Self::first`], if that is not `result`.
    #[serde(with = "directory::since_v4")]
    pub first: Option<u64>,
}

impl Forgetting {
    /// Its place before any loss renumbered it, or the latest such place among the results that it stands for.
    pub fn first(&self) -> u64 {
        self.first.unwrap_or(self.result)
    }

    fn stand_for(&mut self, other: Self) {
        self.first = Some(self.first().max(other.first())).filter(|it| *it != self.result);
    }
}

impl Marks {
    pub(super) fn of_a_result(sender: &str, forgetting: Forgetting) -> Self {
        let results = [(sender.into(), vec![forgetting])].into();
        Self {
            results,
            ..Self::default()
        }
    }

    pub fn of_a_rollout(id: CommandId, rollout: Rollout) -> Self {
        let rollouts = [(id, rollout)].into();
        Self {
            rollouts,
            ..Self::default()
        }
    }

    pub fn of_a_gateway(name: &str) -> Self {
        Self {
            gateways: [name.into()].into(),
            ..Self::default()
        }
    }

    pub fn of_a_tally(id: CommandId, tally: Tally) -> Self {
        Self {
            tallies: [(id, vec![tally])].into(),
            ..Self::default()
        }
    }

    pub fn of_the_uncounted(sender: &str, expires: WallTime) -> Self {
        Self::of_a_tally(UNCOUNTED, Tally::of_the_uncounted(sender, expires))
    }

    /// Those of a command.
    pub fn tallies_of(&self, id: CommandId) -> &[Tally] {
        let all = self.tallies.get(&id).filter(|_| id != UNCOUNTED);
        all.map_or(&[], Vec::as_slice)
    }

    /// See `UNCOUNTED`.
    pub fn uncounted(&self) -> impl Iterator<Item = (&str, WallTime)> {
        let all = self.tallies.get(&UNCOUNTED).into_iter().flatten();
        all.map(|it| (it.sender.as_str(), it.expires))
    }

    /// Of the forgotten results that come `after` that place, these include the latest, and the last to be forgotten.
    pub fn results_after(
        &self,
        after: u64,
        only_from: Option<&str>,
    ) -> impl Iterator<Item = &Forgetting> + Clone {
        let wanted = (self.results.iter())
            .filter(move |it| only_from.is_none_or(|name| name == it.0 || it.0 == ANY_SENDER));
        wanted
            .flat_map(|it| it.1)
            .filter(move |it| it.result > after)
    }

    pub fn first_issued(&self, id: CommandId, date: SureDate) -> Option<WallTime> {
        let rollout = self
            .rollouts
            .get(&id)
            .filter(|it| date.is_before(it.expires));
        Some(rollout?.first_issued)
    }

    pub fn has_room_for_a_rollout(&self, date: SureDate) -> bool {
        self.rollouts.len() < MAX_ROLLOUTS
            || self.rollouts.values().any(|it| !date.is_before(it.expires))
    }

    pub fn add(&mut self, other: &Self) {
        for (sender, theirs) in &other.results {
            let ours = self.results.entry(sender.clone()).or_default();
            let mut all = std::mem::take(ours);
            all.extend(theirs);
            all.sort_unstable();
            for mut next in all {
                let covered = ours.drain(ours.partition_point(|it| it.result > next.result)..);
                covered.for_each(|it| next.stand_for(it));
                ours.push(next);
                if ours.len() > MAX_FORGETTINGS {
                    let second = ours.remove(1);
                    ours[0].at = second.at;
                    ours[0].stand_for(second);
                }
            }
        }
        for (&id, &rollout) in &other.rollouts {
            let ours = self.rollouts.entry(id).or_insert(rollout);
            ours.first_issued = ours.first_issued.min(rollout.first_issued);
            ours.expires = ours.expires.max(rollout.expires);
        }
        self.gateways.extend(other.gateways.iter().cloned());
        for (&id, theirs) in &other.tallies {
            theirs.iter().for_each(|it| self.add_tally(id, it));
        }
    }

    /// Counts only rise until they are begun again, so one that comes twice or late changes nothing.
    fn add_tally(&mut self, id: CommandId, theirs: &Tally) {
        let all = self.tallies.entry(id).or_default();
        if let Some(ours) = (all.iter_mut()).find(|it| it.is_of(&theirs.sender, theirs.bucket)) {
            if theirs.begun_again() < ours.begun_again() {
                return;
            } else if theirs.begun_again() > ours.begun_again() {
                *ours = theirs.clone();
            }
            for (&state, &count) in &theirs.counts {
                let ours = ours.counts.entry(state).or_default();
                *ours = count.max(*ours);
            }
            ours.expires = ours.expires.max(theirs.expires);
            return;
        }
        all.push(theirs.clone());
        let of_commands = self.tallies.iter().filter(|it| *it.0 != UNCOUNTED);
        if id != UNCOUNTED && of_commands.clone().map(|it| it.1.len()).sum::<usize>() > MAX_TALLIES
        {
            let expiries = of_commands.map(|(id, it)| (it.iter().map(|it| it.expires).max(), *id));
            let (_, first) = expiries.min().expect("it has many");
            for gone in self.tallies.remove(&first).into_iter().flatten() {
                if gone.counts.values().any(|it| *it > 0) {
                    self.add(&Self::of_the_uncounted(&gone.sender, gone.expires));
                }
            }
        }
    }

    pub fn make_room(&mut self, date: SureDate) {
        if self.rollouts.len() > MAX_ROLLOUTS {
            self.rollouts.retain(|_, it| date.is_before(it.expires));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tally_that_is_pushed_out_leaves_word_of_that() {
        let mut marks = Marks::default();
        let id = |nth: usize| CommandId((nth as u128).to_be_bytes());
        for nth in 1..=MAX_TALLIES + 2 {
            let tally = Tally {
                counts: [(State::Done, 9)].into(),
                ..Tally::of_the_uncounted("updates", WallTime(nth as u64))
            };
            marks.add(&Marks::of_a_tally(id(nth), tally));
        }

        assert_eq!([2, 3].map(|it| marks.tallies_of(id(it)).len()), [0, 1]);
        assert!(marks.uncounted().eq([("updates", WallTime(2))]));
    }

    #[test]
    fn no_reader_misses_a_result_untold_however_many_are_forgotten_newest_first() {
        let mut marks = Marks::default();
        for at in 1000..1200 {
            let result = 1200 - at;
            let first = None;
            marks.add(&Marks::of_a_result(
                "dispatch",
                Forgetting { at, result, first },
            ));
        }

        assert_eq!(marks.results_after(0, None).count(), MAX_FORGETTINGS);
        for after in 0..200 {
            let last = marks.results_after(after, None).map(|it| it.at).max();
            assert!(last >= Some(1199 - after));
        }
    }
}
