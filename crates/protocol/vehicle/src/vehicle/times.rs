//! When reports were made, by the vehicle's own clock. Packets give only ages, so that clock need not be right.

use core::time::Duration;

use wire::{Features, Making, PrivateKey};

use super::{
    Vehicle,
    note::{Note, Released},
};
use crate::Outbox;

/// No two clocks are read at one moment, so a smaller jump between dates means nothing.
const JITTER_MS: u64 = 100;

/// In seconds. A time of 0 means that none was given.
#[derive(Default)]
pub(super) struct Times {
    /// What the clock said when `now` was zero. To round that would cost each report that outlives a boot up to a second.
    at_boot_ms: u64,
    has_met_the_outbox: bool,
    has_date: bool,
    /// The times of the reports that this boot made before it had a date, and how far that put the clock forward.
    unset: [u32; 2],
    set_by_ms: u64,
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
    pub fn at(&self, now: Duration) -> u32 {
        seconds(self.at_boot_ms, now)
    }

    /// Both times are rounded down, so a second less is never too old. Most reports then have no age, which costs no byte.
    pub fn age_of(&self, made: u32, now: Duration) -> u32 {
        let set_by_ms = self.set_by_ms * u64::from((self.unset[0]..=self.unset[1]).contains(&made));
        let by_its_clock = seconds(self.at_boot_ms.saturating_sub(set_by_ms), now);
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
    /// Says what a clock that runs while the vehicle is off says at `now`. It need not be right, and only ever counts forward.
    /// Call it before the first push of each boot. Without it, time while off is not counted, so reports from before then
    /// are dated later than they were made. One that is pushed before the call, and outlives the boot, may be dated too early.
    /// A jump between two calls is taken for a sleep, so keep to one clock, and do not set it.
    pub fn set_date(&mut self, date: Duration, now: Duration) {
        let at_boot_ms = date.saturating_sub(now).as_millis() as u64;
        let is_first = !core::mem::replace(&mut self.times.has_date, true);
        if !is_first && at_boot_ms.abs_diff(self.times.at_boot_ms) < JITTER_MS {
            return;
        } else if is_first && self.times.unset[0] > 0 {
            self.times.set_by_ms = at_boot_ms.saturating_sub(self.times.at_boot_ms);
        }
        self.times.at_boot_ms = self.times.at_boot_ms.max(at_boot_ms);
    }

    #[cfg(feature = "std")]
    pub(crate) fn dates_alike(&self, first: Duration, last: Duration) -> bool {
        self.times.at(first) == self.times.at(last)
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
        let at_boot_ms =
            (1000 * u64::from(last.unwrap_or(0))).saturating_sub(now.as_millis() as u64);
        self.times.at_boot_ms = self.times.at_boot_ms.max(at_boot_ms);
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

/// What a clock says at `now`. It is never 0.
fn seconds(at_boot_ms: u64, now: Duration) -> u32 {
    (at_boot_ms.saturating_add(now.as_millis() as u64) / 1000).clamp(1, u32::MAX.into()) as u32
}

/// The time of the last report that has one. That is usually the very last, which spares a pass over them all.
fn last_made(outbox: &impl Outbox) -> Option<u32> {
    let last = outbox.with_dated_report(outbox.len().checked_sub(1)?, |_, made| made);
    (last.filter(|it| *it > 0)).or_else(|| Some(outbox.last_dated(u32::MAX)?.1))
}
