//! When a leader sends the store a [tail](crate::TailName), and how much the store lacks meanwhile.
//!
//! A *round* is due once some report has been out of the store for a few minutes. That goes by the report's age, so a
//! failover does not put it off, and a report that is archived sooner needs no tail. A backup follows, since a restore
//! keeps only the reports that its backup counts. Nothing but a purge waits for any of this.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use directory::GroupVersion;
use keys::{GroupTime, SeriesRank};
use wire::ShardId;

use super::{
    backups::archive_for,
    state::{Memtable, Stage, State, entry::Records},
};
use crate::{Job, TailErrand, TailRound, Tailed, context::Context, unarchived};

/// As for backups.
const FIRST_AFTER: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_millis(500);
/// While a purge waits for tails to be replaced.
const AWAITED_REST: Duration = Duration::from_secs(2);
const LONGEST_REST: Duration = Duration::from_secs(8);
/// The disk always answers, unless it is stopping.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(900);
/// A store with no tails is looked at this many times less often, for one that a former leader sent late.
const IDLE_ROUNDS: u32 = 15;
/// A compaction that deletes a segment as it is read fails one round, and is no fault.
const FAILURES_TO_TELL: u32 = 3;
/// While backups fail, any further rounds wait for one with the last of these.
const MAX_AWAITED: usize = 8;
/// Flushed entries are kept until they are sent, since most of their segment is in other sites. This much is sent at once.
const WORTH_SENDING_BYTES: usize = 16 << 20;
/// Beyond this the oldest are let go, and a later round reads their segments.
const MAX_HELD_BYTES: usize = 96 << 20;

/// None of it outlives the leader's term. The store's listing is the only record.
pub(super) struct Tails {
    /// The archive's epoch and the last cure. What the store had under others counts for nothing.
    settings: Option<(u64, SeriesRank)>,
    held: Held,
    last: Option<Tailed>,
    /// A position, and that of the first report from there on, or one that is no later.
    first_from: Option<(GroupTime, GroupTime)>,
    /// Oldest first.
    awaited: Vec<AwaitedBackup>,
    under_way: Option<Round>,
    /// A name is never written twice, so each round needs a later entry.
    last_made_at: GroupTime,
    looked_at: Duration,
    not_before: Duration,
    failures: u32,
    failure: Option<String>,
}

/// The entries with reports that have been flushed and not sent.
#[derive(Default)]
struct Held {
    from: GroupTime,
    until: GroupTime,
    entries: Vec<Bytes>,
    bytes: usize,
}

struct AwaitedBackup {
    later_than: GroupTime,
    /// Until then, a restore would lack the reports from here on.
    lacks_from: Option<GroupTime>,
    /// That is from before it had listed the store, which may have lacked far less.
    is_a_guess: bool,
}

struct Round {
    began: Duration,
    made_at: GroupTime,
    until: GroupTime,
    errand: TailErrand,
}

fn time_of(entry: &Bytes) -> GroupTime {
    Records::of(entry).expect("it was applied").time
}

fn has_reports(entry: &Bytes) -> bool {
    Records::of(entry).expect("it was applied").reports > 0
}

impl Held {
    fn let_go_before(&mut self, position: GroupTime) {
        self.from = self.from.max(position).min(self.until);
        self.entries.retain(|it| time_of(it) >= position);
        self.bytes = self.entries.iter().map(Bytes::len).sum();
    }
}

impl Tails {
    pub fn new(now: Duration) -> Self {
        Self {
            settings: None,
            held: Held::default(),
            last: None,
            first_from: None,
            awaited: Vec::new(),
            under_way: None,
            last_made_at: GroupTime(0),
            looked_at: now,
            not_before: now + FIRST_AFTER,
            failures: 0,
            failure: None,
        }
    }

    /// `state` has just made its last flush, of `entries`.
    pub fn on_flush(&mut self, entries: &[Bytes], state: &State) {
        if self.settings.is_none() {
            return;
        }
        let (held, timeline) = (&mut self.held, &state.timeline);
        let from = timeline.start_of(state.manifest.flushes() - 1);
        if held.until != from || held.bytes > MAX_HELD_BYTES {
            (held.from, held.entries) = (from, Vec::new());
        }
        held.until = timeline.last_flush_end();
        (held.entries).extend(entries.iter().filter(|it| has_reports(it)).cloned());
        let sent = self.last.as_ref().map_or(GroupTime(0), |it| it.whole_until);
        held.let_go_before(sent.max(unarchived(state).start));
    }

    /// The position of the oldest report that is in no tail, or one that is no later.
    fn first_unsent(
        &self,
        state: &State,
        memtable: &Memtable,
        cx: &Context,
    ) -> Option<(GroupTime, GroupTime)> {
        let sent = self.last.as_ref().map_or(GroupTime(0), |it| it.whole_until);
        let (from, timeline) = (sent.max(unarchived(state).start), &state.timeline);
        if from >= timeline.end {
            return None;
        } else if let Some(known) = self.first_from.filter(|it| it.0 == from) {
            return Some(known);
        }
        let first = match from >= timeline.start_of(memtable.flushes_written()) {
            true => (memtable.entries_in(from..timeline.end))
                .find(|it| has_reports(it.1))
                .map_or(from, |it| it.0),
            false => from.max(cx.directory().schedule.founded),
        };
        Some((from, first))
    }

    /// How old the oldest report is that a restore from the store would lack. `None` if that is not known yet, or if
    /// there is no store.
    pub fn lack(
        &self,
        (state, memtable): (&State, &Memtable),
        do_backups_fail: bool,
        cx: &Context,
    ) -> Option<Duration> {
        let directory = cx.directory();
        directory.store_of(cx.me)?;
        let unsent = self.first_unsent(state, memtable, cx).map(|it| it.1);
        let unusable = self.awaited.iter().find_map(|it| it.lacks_from);
        let archived = unarchived(state).start;
        let unusable = unusable.map(|it| it.max(archived));
        let first = unusable.filter(|it| *it < state.timeline.end).or(unsent);
        let now = cx.stamp()?.time();
        let age = first.map_or(Duration::ZERO, |it| now.since(it));
        let is_a_guess = self.last.is_none() || self.awaited.iter().any(|it| it.is_a_guess);
        let will_soon_know = self.settings.is_some() && self.failures == 0 && !do_backups_fail;
        (!(is_a_guess && will_soon_know) || age < cx.tail_after).then_some(age)
    }

    pub fn obstacle(&self) -> Option<String> {
        (self.failure.clone()).filter(|_| self.failures >= FAILURES_TO_TELL)
    }

    /// The position that the next backup must be later than, if the last, which is of `backed_up`, is not.
    pub fn backup_wanted(&mut self, backed_up: Option<GroupTime>) -> Option<GroupTime> {
        self.awaited.retain(|it| Some(it.later_than) >= backed_up);
        self.awaited.first().map(|it| it.later_than)
    }

    /// Call only while the leader may propose.
    pub fn tick(
        &mut self,
        (shard, generation): (ShardId, u32),
        (state, memtable): (&State, &Memtable),
        cx: &Context,
    ) -> Option<Job> {
        let directory = cx.directory();
        let archive = archive_for(cx).filter(|it| {
            !it.paused
                && directory.group_version() >= GroupVersion::V4
                && state.stage != Stage::Importing
        });
        let settings = archive.map(|it| (it.epoch, directory.cure()));
        if self.settings != settings {
            // A pause leaves the store as it was.
            let is_paused = archive_for(cx).is_some_and(|it| it.paused);
            *self = Self {
                settings,
                last: self.last.take().filter(|_| is_paused),
                awaited: Vec::from_iter(self.awaited.drain(..).filter(|_| is_paused)),
                last_made_at: self.last_made_at,
                ..Self::new(cx.now)
            };
        }
        self.first_from = self.first_unsent(state, memtable, cx);
        let epoch = archive?.epoch;
        self.under_way
            .take_if(|it| cx.now >= it.began + ANSWER_TIMEOUT);
        if self.under_way.is_some() || cx.now < self.not_before || state.time <= self.last_made_at {
            return None;
        }

        let errand = self.errand_due(state, cx)?;
        let Held { from, until, .. } = self.held;
        let in_memtable = state.timeline.start_of(memtable.flushes_written());
        let entries_from = match until >= in_memtable {
            true => from.min(in_memtable),
            false => in_memtable,
        };
        let held = self.held.entries.iter();
        let held = held.filter(|it| (entries_from..in_memtable).contains(&time_of(it)));
        let later = memtable.entries_in(in_memtable..state.time).map(|it| it.1);
        self.last_made_at = state.time;
        self.under_way = Some(Round {
            began: cx.now,
            made_at: state.time,
            until: unarchived(state).end,
            errand: errand.clone(),
        });
        // A thief's retention counts for nothing.
        let retention = (directory.retention).filter(|it| it.expire_before <= state.time);
        let expired_until = retention.map(|it| state.calendar.expire_before(&it, state.time));
        Some(Job::SendTails(Box::new(TailRound {
            shard,
            epoch,
            generation,
            state: Arc::new(state.clone()),
            entries: held.chain(later).cloned().collect(),
            entries_from,
            expired_until: expired_until.unwrap_or_default(),
            tail_after: cx.tail_after,
            errand,
        })))
    }

    fn errand_due(&self, state: &State, cx: &Context) -> Option<TailErrand> {
        let (erasures, last) = (
            &state.manifest.erasures,
            self.last.clone().unwrap_or_default(),
        );
        let tidy_every = match erasures.finished() < erasures.rewritten() {
            true if last.clean_of < erasures.rewritten() => AWAITED_REST,
            false if last.is_empty => cx.tail_after * IDLE_ROUNDS,
            _ => cx.tail_after,
        };
        if (self.first_from).is_some_and(|it| state.time >= it.1 + cx.tail_after) {
            Some(TailErrand::CatchUp)
        } else if self.held.bytes >= WORTH_SENDING_BYTES {
            Some(TailErrand::Unload(
                self.held.from..self.held.until.min(state.time),
            ))
        } else {
            (last.has_more || cx.now >= self.looked_at + tidy_every).then_some(TailErrand::Tidy)
        }
    }

    pub fn on_done(&mut self, made_at: GroupTime, outcome: Result<Tailed, String>, now: Duration) {
        let Some(round) = self.under_way.take_if(|it| it.made_at == made_at) else {
            return;
        };
        self.failure =
            (outcome.as_ref()).map_or_else(|it| Some(it.clone()), |it| it.failure.clone());
        self.failures = self.failure.as_ref().map_or(0, |_| self.failures + 1);
        self.not_before = now + LONGEST_REST.min(REST * (1 << self.failures.min(8)));
        // What it did send needs a backup, whatever else has failed.
        if let Ok(tailed) = outcome {
            match round.errand {
                TailErrand::CatchUp if tailed.has_entries => self.held.let_go_before(round.until),
                TailErrand::CatchUp | TailErrand::Tidy => {}
                TailErrand::Unload(sent) => return self.held.let_go_before(sent.end),
            }
            let (is_full, last) = (self.awaited.len() >= MAX_AWAITED, self.awaited.last_mut());
            match (tailed.made_by, last) {
                (None, _) => {}
                (Some(made_by), Some(last)) if is_full || made_by <= last.later_than => {
                    last.later_than = last.later_than.max(made_by)
                }
                (Some(later_than), _) => self.awaited.push(AwaitedBackup {
                    later_than,
                    lacks_from: self.first_from.map(|it| it.1),
                    is_a_guess: self.last.is_none(),
                }),
            }
            (self.last, self.looked_at) = (Some(tailed), now);
        }
    }
}
