//! When reports were made, by the vehicle's own clock. Packets give only ages, so that clock need not be right.

use core::time::Duration;

use wire::{Making, PrivateKey};

use super::{
    Vehicle,
    note::{Note, Released},
};
use crate::Outbox;

/// In seconds. A time of 0 means that none was given.
#[derive(Default)]
pub(super) struct Times {
    /// What the clock said when `now` was zero.
    at_boot: u32,
    has_met_the_outbox: bool,
    has_date: bool,
    /// The times of the reports that this boot made before it had a date, and how far that put the clock forward.
    unset: [u32; 2],
    set_by: u32,
    /// When the last urgent report was pushed, by `now` and in microseconds, if that was in this boot.
    urgent_pushed_us: u64,
    /// How many of the last reports to be pushed were made after it, which dates in whole seconds may not show.
    newer: u32,
    /// The sequence number and the time of the last urgent report that was saved.
    pub urgent: Option<(u64, u32)>,
}

impl Times {
    pub fn at(&self, now: Duration) -> u32 {
        self.at_boot.saturating_add(now.as_secs() as u32).max(1)
    }

    /// Both times are rounded down, so a second less is never too old. Most reports then have no age, which costs no byte.
    pub fn age_of(&self, made: u32, now: Duration) -> u32 {
        let set_by = self.set_by * u32::from((self.unset[0]..=self.unset[1]).contains(&made));
        let age_s = self
            .at(now)
            .saturating_sub(made)
            .saturating_sub(set_by.saturating_add(1));
        // A greater one means that the clock has been set since.
        age_s * u32::from(made > 0 && age_s <= Making::MAX_AGE_S)
    }

    fn is_after_urgent(&self, now: Duration) -> bool {
        now.as_micros() as u64 >= self.urgent_pushed_us
    }

    /// The outbox has grown by `count` reports, which were made at `now`.
    pub fn on_pushed(&mut self, count: usize, now: Option<Duration>) {
        if self.newer > 0 || now.is_none_or(|it| self.is_after_urgent(it)) {
            self.newer = self.newer.saturating_add(count as u32);
        }
    }

    pub fn on_urgent_pushed(&mut self, now: Duration) {
        (self.urgent_pushed_us, self.newer) = (now.as_micros() as u64, 0);
    }
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// Says what a clock that runs while the vehicle is off says at `now`. It need not be right, and only ever counts forward.
    /// Call it before the first push of each boot. Without it, time while off is not counted, so reports from before then
    /// are dated later than they were made. A jump between two calls is taken for a sleep, so keep to one clock, and do not set it.
    pub fn set_date(&mut self, date: Duration, now: Duration) {
        let at_boot = date.saturating_sub(now).as_secs().min(u32::MAX.into()) as u32;
        if !core::mem::replace(&mut self.times.has_date, true) && self.times.unset[0] > 0 {
            self.times.set_by = at_boot.saturating_sub(self.times.at_boot);
        }
        self.times.at_boot = self.times.at_boot.max(at_boot);
    }

    /// The time by the vehicle's clock, which after a boot goes on from its last report at least.
    pub(super) fn date(&mut self, now: Duration) -> u32 {
        if !core::mem::replace(&mut self.times.has_met_the_outbox, true) {
            self.recall_times(now);
        }
        self.times.at(now)
    }

    fn recall_times(&mut self, now: Duration) {
        let (held, mut last) = (self.held(), last_made(&self.outbox));
        let newer_from = match self.urgent.as_ref().and_then(|it| it.note()) {
            Some(Note::Waiting(it)) if self.has_urgent() => it.newer_from,
            Some(Note::Released(Released {
                next,
                made,
                overtaken,
            })) if !self.has_urgent() => {
                // Once those that it overtook have gone, the clock may have begun again.
                let end = overtaken.map(|it| held.end.min(next + u64::from(it)));
                let goes_by_the_clock = self.times.has_date || end.is_none();
                let is_current = goes_by_the_clock && made <= self.times.at(now)
                    || end.is_some_and(|end| (next..end).contains(&held.start));
                self.times.urgent = is_current.then_some((next.saturating_sub(1), made));
                last = last.max(is_current.then_some(made));
                end.unwrap_or(held.end) as u32
            }
            _ => held.end as u32,
        };
        // Holes that were given up may have brought the end nearer.
        self.times.newer = ((held.end as u32).wrapping_sub(newer_from) as i32).max(0) as u32;
        let last = last.max(self.urgent_outbox().and_then(last_made));
        let at_boot = last.unwrap_or(0).saturating_sub(now.as_secs() as u32);
        self.times.at_boot = self.times.at_boot.max(at_boot);
    }

    /// The outbox's reports from this sequence number on are known to be newer than every urgent one.
    pub(super) fn newer_from(&self) -> u64 {
        self.held().end.saturating_sub(self.times.newer.into())
    }

    /// How far back a newer report is than the outbox's at `seq`, or 0.
    pub(super) fn overtaken_by(&self, seq: u64, made: u32) -> u32 {
        let is_newer = |&(_, urgent): &(_, u32)| {
            made > 0 && (made < urgent || made == urgent && seq < self.newer_from())
        };
        let newer = self.times.urgent.filter(is_newer);
        newer.map_or(0, |(at, _)| seq.saturating_sub(at).try_into().unwrap_or(0))
    }

    /// The same, for a report that is being pushed.
    pub(super) fn date_report(&mut self, now: Duration) -> u32 {
        let date = self.date(now);
        if !self.times.has_date {
            let first = Some(self.times.unset[0]).filter(|it| *it > 0);
            self.times.unset = [first.unwrap_or(self.times.at(now)), date];
        }
        date
    }
}

fn last_made(outbox: &impl Outbox) -> Option<u32> {
    outbox.with_dated_report(outbox.len().checked_sub(1)?, |_, made| made)
}
