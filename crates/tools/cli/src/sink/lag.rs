//! How far each lane has been delivered, as a file of metrics.
//!
//! It gives a date and no lag, so that the lag which Prometheus works out goes on growing if the sink has stopped.

use std::{
    collections::BTreeMap,
    fmt::Write,
    fs, io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

use api::{FeedPage, WallTime};
use wire::ShardId;

const METRIC: &str = "wrenfield_sink_delivered_until_seconds";

/// How far a lane has read each of its shards. One that is not here has yet to be heard from.
#[derive(Default)]
pub struct Read(BTreeMap<ShardId, WallTime>);

impl Read {
    pub fn add(&mut self, page: &FeedPage, now: WallTime) {
        // A page from a segment is in order of vehicle, so only its oldest report says anything of the rest.
        let oldest = page.reports.iter().map(|it| it.received).min();
        let date = oldest.or(page.end.map(|_| now));
        self.0.extend(date.map(|it| (page.next.shard, it)));
    }

    /// That of the hindmost of `shards`.
    pub fn until(
        &self,
        mut shards: impl Iterator<Item = ShardId>,
        now: WallTime,
    ) -> Option<WallTime> {
        shards.try_fold(now, |so_far, it| Some(so_far.min(*self.0.get(&it)?)))
    }
}

/// What the other system has committed, by lane. Clones share it.
#[derive(Clone, Default)]
pub struct Delivered(Arc<Mutex<BTreeMap<String, WallTime>>>);

impl Delivered {
    pub fn set(&self, lane: String, until: WallTime) {
        self.lanes().insert(lane, until);
    }

    /// In Prometheus's text format. A reader never sees half of the file.
    pub fn write(&self, file: &Path, topic: &str) -> io::Result<()> {
        let mut text = format!(
            "# HELP {METRIC} About the date up to which reports have been committed.\n# TYPE {METRIC} gauge\n"
        );
        for (lane, until) in self.lanes().iter() {
            let seconds = until.0 as f64 / 1e3;
            _ = writeln!(
                text,
                "{METRIC}{{topic={topic:?},lane=\"{lane}\"}} {seconds}"
            );
        }
        let partial = file.with_added_extension("partial");
        fs::write(&partial, text)?;
        fs::rename(partial, file)
    }

    fn lanes(&self) -> MutexGuard<'_, BTreeMap<String, WallTime>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
