//! How far a disk is behind, and when that sets its server apart.
//!
//! A disk has two kinds of write, and either can hang while the other goes on. A quorum hides a leader's late
//! log syncs. Nothing hides its late flushes: memtables pile up until it refuses every report.

use std::{collections::VecDeque, time::Duration};

use crate::{Histogram, messages::DiskLag, peers::Peak};

/// Syncs this slow are beyond any busy disk.
const MIN_SYNC_LAG: Duration = Duration::from_millis(200);
/// Flushes are paced, and may take 2 s by design. The busiest shard takes 11 s to fill its server's memtables.
const MIN_FLUSH_LAG: Duration = Duration::from_secs(5);
/// A holder of parity encodes three parts where others encode one, so a smaller factor could be mere workload.
const TIMES_SLOWER: u32 = 3;
/// A finished sync is reported for this long, which spans the gap until the next is as old.
const SYNC_REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// Where all disks are slow, the first to finish a flush must not take the others for slower than itself.
const FLUSH_REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// A disk that flushes more often than this may be what limits bulk.
const QUIET_AFTER: Duration = Duration::from_secs(2);

impl DiskLag {
    fn new(sync: Duration, flush: Duration) -> Self {
        let [sync_ms, flush_ms] =
            [sync, flush].map(|lag| lag.as_millis().try_into().unwrap_or(u32::MAX));
        Self { sync_ms, flush_ms }
    }

    pub fn is_far_beyond(self, usual: Self) -> bool {
        let ms = |ms: u32| Duration::from_millis(ms.into());
        ms(self.sync_ms) > MIN_SYNC_LAG + TIMES_SLOWER * ms(usual.sync_ms)
            || ms(self.flush_ms) > MIN_FLUSH_LAG + TIMES_SLOWER * ms(usual.flush_ms)
    }
}

/// This server's own writes.
pub(crate) struct DiskTimer {
    /// When each log write that is not yet synced was begun. Replicas bound how many there can be.
    unsynced: VecDeque<(u64, Duration)>,
    /// How long the last sync took, and when it ended.
    last_sync: (Duration, Duration),
    flush_lag: Duration,
    worst_flush_lag: Peak,
    /// From then on, if no other flush begins.
    pub(super) quiet_from: Duration,
}

impl DiskTimer {
    pub fn new() -> Self {
        let (unsynced, last_sync, flush_lag) = Default::default();
        Self {
            unsynced,
            last_sync,
            flush_lag,
            quiet_from: Duration::ZERO,
            worst_flush_lag: Peak::over(FLUSH_REMEMBERED_FOR),
        }
    }

    pub fn wrote(&mut self, batch: u64, now: Duration) {
        self.unsynced.push_back((batch, now));
    }

    pub fn synced(&mut self, batch: u64, now: Duration, times: &mut Histogram) {
        if let Some(&(_, began)) = self.unsynced.front().filter(|(oldest, _)| *oldest <= batch) {
            self.last_sync = (now - began, now);
        }
        while let Some((_, began)) = self.unsynced.pop_front_if(|(oldest, _)| *oldest <= batch) {
            times.record(now - began);
        }
    }

    /// Call it every tick, with when the oldest unfinished flush or checkpoint was given to the disk.
    pub(super) fn time_flushes(&mut self, oldest: Option<Duration>, now: Duration) {
        self.flush_lag = oldest.map_or(Duration::ZERO, |began| now - began);
        if oldest.is_some() {
            self.quiet_from = now + QUIET_AFTER;
        }
        self.worst_flush_lag.update(self.flush_lag, now);
    }

    pub(super) fn lag(&self, now: Duration) -> DiskLag {
        DiskLag::new(self.sync_lag(now), self.flush_lag)
    }

    pub fn sync_lag(&self, now: Duration) -> Duration {
        let (took, ended) = self.last_sync;
        let waiting = self
            .unsynced
            .front()
            .map_or(Duration::ZERO, |(_, began)| now - *began);
        if now < ended + SYNC_REMEMBERED_FOR {
            waiting.max(took)
        } else {
            waiting
        }
    }

    /// What to compare a neighbour with: the median of `others` and ourselves, but never less than our own.
    /// Our suspicion offers to take over the neighbour's work, so we must be far better at it.
    pub(super) fn usual_among(
        &self,
        others: impl Iterator<Item = DiskLag>,
        now: Duration,
    ) -> DiskLag {
        // A disk that has had nothing to sync lately is no quicker for that.
        let own = DiskLag::new(
            self.sync_lag(now).max(self.last_sync.0),
            self.worst_flush_lag.get(),
        );
        let all = Vec::from_iter(others.chain([own]));
        let usual = |part: fn(&DiskLag) -> u32| {
            let mut values = Vec::from_iter(all.iter().map(part));
            values.sort_unstable();
            values[values.len() / 2].max(part(&own))
        };
        DiskLag {
            sync_ms: usual(|lag| lag.sync_ms),
            flush_ms: usual(|lag| lag.flush_ms),
        }
    }
}
