//! When reports were made, by the vehicle's own clock. Packets give only ages, so that clock need not be right.
//!
//! An age is a bound: the report is at least that old. So time counts only if it is known to have passed.

use core::time::Duration;

use wire::{Features, Making, PrivateKey};

use super::{
    Vehicle,
    note::{Note, Released},
};
use crate::{Clock, Outbox};

/// No two clocks are read at one moment, so a smaller jump between dates means nothing.
const JITTER_MS: u64 = 100;
/// A date that is further behind the last report than this is wrong. Both may have been rounded to seconds.
const ROUNDING_MS: i64 = 2000;

/// In seconds. A time of 0 means that none was given.
#[derive(Clone, Copy, Default)]
pub(super) struct Times {
    /// What the clock said when `now` was zero. To round that would cost each report that outlives a boot up to a second.
    /// It is negative if `now` began higher than the last stamp, since that may have any origin.
    at_boot_ms: i64,
    has_met_the_outbox: bool,
    /// It has been told a date in this boot that is not behind its last report.
    has_date: bool,
    /// What the date was when `now` was zero, if that was told before it had met the outbox.
    told_ms: Option<i64>,
    told_at_ms: u64,
    is_told_steady: bool,
    clock: Clock,
    /// The latest time that a report has, from this boot or another.
    last_stamp: u32,
    /// When the last urgent report was pushed, by `now` and in microseconds, if that was in this boot.
    urgent_pushed_us: u64,
    /// How many of the last reports to be pushed were made after it, which dates in whole seconds may not show.
    pub newer: u32,
    /// The sequence number and the time of the last urgent report that was saved.
    pub urgent: Option<(u64, u32)>,
    /// Release 0.2.0 saved that one, and did not count the reports that it overtook.
    pub is_uncounted: bool,
}

impl Times {
    pub fn new(clock: Clock) -> Self {
        Self {
            clock,
            ..Self::default()
        }
    }

    pub fn at(&self, now: Duration) -> u32 {
        let told_ms = (self.told_ms).map(|it| it.saturating_sub_unsigned(self.clock.lead_ms));
        seconds(self.at_boot_ms.max(told_ms.unwrap_or(i64::MIN)), now)
    }

    /// Takes a date, as it was when `now` was zero. Nothing but the caller knows whether a jump is time that `has_passed`.
    fn follow(&mut self, date_ms: i64, has_passed: bool) {
        let at_boot_ms = date_ms.saturating_sub_unsigned(self.clock.lead_ms);
        let jump_ms = at_boot_ms.saturating_sub(self.at_boot_ms).max(0) as u64;
        let passed_ms = jump_ms * u64::from(has_passed);
        if !self.has_date && at_boot_ms.saturating_add(ROUNDING_MS) >= self.at_boot_ms {
            self.clock.on_date(self.last_stamp, passed_ms);
            self.has_date = true;
        } else if jump_ms < JITTER_MS {
            return;
        }
        self.at_boot_ms = self.at_boot_ms.saturating_add_unsigned(passed_ms);
        self.clock.lead_ms += jump_ms - passed_ms;
    }

    /// Both times are rounded down, so a second less is never too old. Most reports then have no age, which costs no byte.
    pub fn age_of(&self, made: u32, now: Duration) -> u32 {
        let behind_ms = self.clock.behind_ms(made);
        let by_its_clock = seconds(self.at_boot_ms.saturating_sub_unsigned(behind_ms), now);
        let age_s = by_its_clock.saturating_sub(made).saturating_sub(1);
        // A greater one means that the clock has been set since.
        age_s * u32::from(made > 0 && age_s <= Making::MAX_AGE_S)
    }

    fn is_after_urgent(&self, now: Duration) -> bool {
        now.as_micros() as u64 >= self.urgent_pushed_us
    }

    /// The outbox has grown by `count` reports, which were made at `now`. Says whether any is older than an urgent one.
    pub fn on_pushed(&mut self, count: usize, now: Option<Duration>) -> bool {
        let are_newer = self.newer > 0 || now.is_none_or(|it| self.is_after_urgent(it));
        if are_newer {
            self.newer = self.newer.saturating_add(count as u32);
        }
        !are_newer && count > 0
    }

    pub fn on_urgent_saved(&mut self, next: u64, made: u32) {
        (self.urgent, self.is_uncounted) = (Some((next.saturating_sub(1), made)), false);
    }

    pub fn on_urgent_pushed(&mut self, now: Duration) {
        (self.urgent_pushed_us, self.newer) = (now.as_micros() as u64, 0);
    }
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// Says what a clock says at `now`, if it may have been set since the last date, in this boot or an earlier one.
    /// Its jump then ages no report, so those from before a spell off are dated late by that spell.
    pub fn set_date(&mut self, date: Duration, now: Duration) {
        self.take_date(date, now, false);
    }

    /// The same, if the clock has not been set since the last date. It need not be right. Its jump is then time spent off,
    /// or a sleep through which `now` stood still, and it counts. Call it early in each boot.
    pub fn set_steady_date(&mut self, date: Duration, now: Duration) {
        self.take_date(date, now, true);
    }

    fn take_date(&mut self, date: Duration, now: Duration, is_steady: bool) {
        let date_ms = at_boot_ms(date, now);
        // The urgent outbox may be yet to come.
        if !self.times.has_met_the_outbox && self.times.told_ms.is_none() {
            (self.times.told_ms, self.times.is_told_steady) = (Some(date_ms), is_steady);
            self.times.told_at_ms = now.as_millis() as u64;
            return self.store_a_setting();
        }
        self.date(now);
        self.follow_date(date_ms, is_steady);
    }

    /// The first date is not followed until both outboxes are known. But if the clock was set, that is stored meanwhile,
    /// or after a power cut the next boot's steady date would count the jump.
    pub(super) fn store_a_setting(&mut self) {
        if self.times.told_ms.is_some() && !self.times.is_told_steady && self.pending() > 0 {
            let unsettled = self.times;
            self.date(Duration::from_millis(unsettled.told_at_ms));
            self.times = unsettled;
        }
    }

    fn follow_date(&mut self, date_ms: i64, is_steady: bool) {
        // With no report to age, its clock may as well be the date, which spares a checkpoint.
        let has_reports = self.pending() > 0;
        self.times.follow(date_ms, is_steady || !has_reports);
        if has_reports {
            self.store_clock();
        }
    }

    /// If that fails, it is tried again at the next push or date.
    fn store_clock(&mut self) -> bool {
        self.outbox.clock() == self.times.clock || self.outbox.save_clock(self.times.clock).is_ok()
    }

    /// Has the first date, if that has yet to be followed, taken as a steady one.
    #[cfg(feature = "std")]
    pub(crate) fn trust_first_date(&mut self) {
        self.times.is_told_steady = true;
    }

    #[cfg(feature = "std")]
    pub(crate) fn dates_alike(&self, first: Duration, last: Duration) -> bool {
        self.times.at(first) == self.times.at(last)
    }

    /// The time by the vehicle's clock, which after a boot goes on from its last report at least.
    pub(super) fn date(&mut self, now: Duration) -> u32 {
        if !core::mem::replace(&mut self.times.has_met_the_outbox, true) {
            if self.pending() == 0 {
                self.times.clock = Clock::default();
            }
            self.recall_times(now);
            if let Some(date_ms) = self.times.told_ms.take() {
                self.follow_date(date_ms, self.times.is_told_steady);
            }
        }
        self.times.at(now)
    }

    fn recall_times(&mut self, now: Duration) {
        let (held, mut last) = (self.held(), last_made(&self.outbox));
        let newer_from = match self.urgent.as_ref().and_then(|it| it.note()) {
            Some(Note::Waiting(it)) if self.has_urgent() => it.newer_from,
            Some(Note::Saved(_)) if self.has_urgent() => self.newer_from() as u32,
            Some(Note::Released(Released {
                next,
                made,
                overtaken,
                ..
            })) if !self.has_urgent() => {
                // Once those that it overtook have gone, the clock may have begun again, or been set back.
                let end = overtaken.map(|it| held.end.min(next + u64::from(it)));
                let is_current = end.map_or(made <= self.times.at(now), |end| {
                    (next..end).contains(&held.start)
                });
                self.times.is_uncounted = end.is_none();
                self.times.urgent = is_current.then_some((next.saturating_sub(1), made));
                last = last.max(is_current.then_some(made));
                end.unwrap_or(held.end) as u32
            }
            _ if self.has_urgent() => (held.end as u32).wrapping_sub(self.newer_by_dates()),
            _ => held.end as u32,
        };
        // Holes that were given up may have brought the end nearer.
        self.times.newer = ((held.end as u32).wrapping_sub(newer_from) as i32).max(0) as u32;
        let last = last.max(self.urgent_outbox().and_then(last_made));
        self.times.last_stamp = last.unwrap_or(0);
        if let Some(last) = last {
            let at_least = Duration::from_millis(self.times.clock.at_least_ms(last));
            self.times.at_boot_ms = at_boot_ms(at_least, now);
        }
    }

    /// For when no note has counted the reports that followed the last urgent one. Only a date can then show one to be older.
    pub(super) fn newer_by_dates(&self) -> u32 {
        let urgent = self.urgent_outbox().and_then(last_made);
        let older = self.outbox.last_dated(urgent.unwrap_or(u32::MAX));
        (self.outbox.len() - older.map_or(0, |(index, _)| index + 1)) as u32
    }

    /// The outbox's reports from this sequence number on are known to be newer than every urgent one.
    pub(super) fn newer_from(&self) -> u64 {
        self.held().end.saturating_sub(self.times.newer.into())
    }

    /// How far back a newer report is than the outbox's at `seq`, or 0.
    pub(super) fn overtaken_by(&self, seq: u64, made: u32) -> u32 {
        let is_before = seq < self.newer_from();
        let is_counted_before = is_before && !self.times.is_uncounted;
        let is_newer = |&(_, urgent): &(_, u32)| match made {
            0 => is_counted_before,
            _ => made < urgent || made == urgent && is_before,
        };
        let newer = self.times.urgent.filter(is_newer);
        let is_sure = is_counted_before && self.may_use(Features::SURE_POINTERS);
        let places = newer.and_then(|(at, _)| seq.checked_sub(at)?.try_into().ok());
        let places = places.filter(|it| (1..Making::SURE).contains(it));
        places.map_or(0, |it| it + Making::SURE * u32::from(is_sure))
    }

    /// The time for a report that is being pushed. It is 0 if a later boot could take it for earlier than it is.
    pub(super) fn date_report(&mut self, now: Duration) -> u32 {
        let stamp = self.date(now);
        self.times.last_stamp = self.times.last_stamp.max(stamp);
        if !self.times.has_date {
            // With no other report to spare, the guess need not change from boot to boot.
            let first = if self.pending() == 0 { 1 } else { stamp };
            self.times.clock.guess(first);
        }
        stamp * u32::from(self.store_clock())
    }
}

/// What a clock said when `now` was zero, given what it `says` at `now`.
fn at_boot_ms(says: Duration, now: Duration) -> i64 {
    match says.checked_sub(now) {
        Some(ahead) => ahead.as_millis() as i64,
        None => -((now - says).as_millis() as i64),
    }
}

/// What a clock says at `now`. It is never 0.
fn seconds(at_boot_ms: i64, now: Duration) -> u32 {
    (at_boot_ms.saturating_add_unsigned(now.as_millis() as u64) / 1000).clamp(1, u32::MAX.into())
        as u32
}

/// The time of the last report that has one. That is usually the very last, which spares a pass over them all.
fn last_made(outbox: &impl Outbox) -> Option<u32> {
    let last = outbox.with_dated_report(outbox.len().checked_sub(1)?, |_, made| made);
    (last.filter(|it| *it > 0)).or_else(|| Some(outbox.last_dated(u32::MAX)?.1))
}
