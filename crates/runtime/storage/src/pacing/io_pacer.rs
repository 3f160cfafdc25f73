//! How busy the log has lately found the disk. Acks wait on the log, and on neither flushes nor compactions,
//! so those keep out of its way: they fall behind while the disk is slow, and catch up afterwards.

use std::time::Duration;

use host::{sync::Mutex, thread, time::Instant};

use crate::lock;

/// A sync on an idle disk takes a few milliseconds. One this long is half of the wait that we aim for.
const SLOW_SYNC: Duration = Duration::from_millis(25);
/// Long enough for a disk's cache to drain.
const BUSY_FOR: Duration = Duration::from_secs(5);
/// Compactions and purges slow down to this while the disk is busy. They never stop, since one slow sync in each
/// `BUSY_FOR` keeps it busy for good. This is an eighth of their least usual pace.
const COMPACTION_FLOOR_BYTES_PER_S: f64 = (4 << 20) as f64;

/// Flushes slow down to this much for each sync's length, between them.
const FLUSH_BYTES_A_SYNC: f64 = (128 << 10) as f64;
/// Quicker syncs than this do not slow them at all.
const QUICK_SYNC: Duration = Duration::from_millis(5);
/// So that a flush that is resting soon notices that it must hurry, or that the disk has recovered.
const LONGEST_FLUSH_REST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct IoPacer(Mutex<Syncs>);

#[derive(Default)]
struct Syncs {
    last_took: Duration,
    under_way_since: Option<Instant>,
    /// When a sync was last slow, or a flush was last behind.
    last_felt: Option<Instant>,
    flushes_rest_until: Option<Instant>,
}

impl IoPacer {
    pub fn time_write<T>(&self, write: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        lock(&self.0).under_way_since = Some(began);
        let outcome = write();
        let mut syncs = lock(&self.0);
        (syncs.last_took, syncs.under_way_since) = (began.elapsed(), None);
        if syncs.last_took >= SLOW_SYNC {
            syncs.last_felt = Some(Instant::now());
        }
        outcome
    }

    pub fn was_last_sync_slow(&self) -> bool {
        lock(&self.0).last_took >= SLOW_SYNC
    }

    /// Backlogs are refused until the flushes catch up, so compactions should leave them the disk.
    pub fn note_flush_behind(&self) {
        lock(&self.0).last_felt = Some(Instant::now());
    }

    pub fn is_disk_busy(&self) -> bool {
        lock(&self.0).is_disk_busy(Instant::now())
    }

    /// Sleeps for up to `at_most`, after a compaction has moved `bytes` on a busy disk. Returns for how long.
    pub fn slow_compaction(&self, bytes: u64, at_most: Duration) -> Duration {
        let rest = at_most.min(lock(&self.0).compaction_rest(bytes, Instant::now()));
        if !rest.is_zero() {
            thread::sleep(rest);
        }
        rest
    }

    /// Sleeps, after a flush has written `bytes`, for longer the slower the log is.
    pub fn slow_flush(&self, bytes: u64) {
        let rest = lock(&self.0).flush_rest(bytes, Instant::now());
        thread::sleep(rest);
    }
}

impl Syncs {
    fn is_disk_busy(&self, now: Instant) -> bool {
        self.last_felt.is_some_and(|at| now < at + BUSY_FOR)
    }

    fn compaction_rest(&self, bytes: u64, now: Instant) -> Duration {
        match self.is_disk_busy(now) {
            true => Duration::from_secs_f64(bytes as f64 / COMPACTION_FLOOR_BYTES_PER_S),
            false => Duration::ZERO,
        }
    }

    fn flush_rest(&mut self, bytes: u64, now: Instant) -> Duration {
        let sync = self.last_took.max(
            self.under_way_since
                .map_or(Duration::ZERO, |began| now - began),
        );
        let rest = sync
            .saturating_sub(QUICK_SYNC)
            .mul_f64(bytes as f64 / FLUSH_BYTES_A_SYNC);
        if rest.is_zero() {
            return rest;
        }
        let from = self.flushes_rest_until.map_or(now, |until| until.max(now));
        *self
            .flushes_rest_until
            .insert((from + rest).min(now + LONGEST_FLUSH_REST))
            - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_on_a_busy_disk_rests_in_proportion_to_its_bytes() {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let syncs = Syncs {
            last_felt: Some(now),
            ..Syncs::default()
        };
        assert_eq!(syncs.compaction_rest(1 << 20, now), ms(250));
        assert!(syncs.compaction_rest(1 << 10, now) < ms(1));
        assert_eq!(syncs.compaction_rest(1 << 20, now + BUSY_FOR), ms(0));
    }

    #[test]
    fn flushes_share_one_pace_that_falls_as_syncs_slow_and_never_stops() {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let rests = |last_took, under_way_since| {
            let mut syncs = Syncs {
                last_took,
                under_way_since,
                ..Syncs::default()
            };
            [(); 2].map(|()| syncs.flush_rest(128 << 10, now + ms(1000)))
        };
        assert_eq!(rests(ms(4), None), [ms(0); 2]);
        assert_eq!(rests(ms(25), None), [ms(20), ms(40)]);
        assert_eq!(
            rests(ms(1), Some(now)),
            [LONGEST_FLUSH_REST; 2],
            "a sync that has not ended counts too"
        );
    }
}
