//! Delivering the feed exactly once, to a system that can commit reports and cursors together.
//!
//! The feed is divided into [lanes](Lane). Each has a thread that reads it, and a [helper](Helper) process that speaks
//! to the other system. Nothing is kept here: after any failure, a lane begins again from the cursors that were committed.

mod helper;
mod lag;

use std::{
    collections::BTreeMap,
    process::Command,
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::RecvTimeoutError,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use api::{Cursor, WallTime, share::Lane};
use wire::ShardId;

use self::helper::{Helper, TryAgain};
pub use self::{helper::find_helper, lag::Delivered};
use crate::{
    group::Group,
    readers::cursor_moves,
    selection::{Selection, Until, layout_with_every_root},
    times,
};

/// Consumers see a report only once it is committed, and a commit costs several round trips.
const COMMIT_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What one lane's thread needs.
pub struct Sink {
    pub lane: Lane,
    pub group: Group,
    pub helper: Command,
    /// Where to start, if the lane has never committed.
    pub since: Option<WallTime>,
    pub skip_lost: bool,
    pub skip_earlier: bool,
    pub delivered: Delivered,
}

impl Sink {
    /// Ends when it is told to stop, or at a failure that only an operator can mend.
    pub fn run(mut self, stop: &AtomicBool) -> anyhow::Result<()> {
        while !stop.load(Ordering::Relaxed) {
            match self.deliver(stop) {
                Err(error) if error.is::<TryAgain>() => thread::sleep(RETRY_AFTER),
                outcome => return outcome,
            }
        }
        Ok(())
    }

    /// For as long as one helper lasts.
    fn deliver(&mut self, stop: &AtomicBool) -> anyhow::Result<()> {
        let (delivered, lane) = (self.delivered.clone(), self.lane);
        let on_commit = move |until| delivered.set(lane.to_string(), until);
        let (mut helper, committed) = Helper::start(&mut self.helper, on_commit)?;
        // A topic has only records, so the next one tells of a blackout. Until then its date is committed with the cursors.
        let (mut saved, mut blackout) = (committed.saved, committed.untold_blackout);
        let selection = Selection::of_lane(self.lane, self.since, self.skip_lost);
        // A root that the first commit lacks is taken for one that came later.
        let layout = match saved.has_run {
            true => self.group.insist(api::Client::directory)?.layout,
            false => self.group.insist(layout_with_every_root)?,
        };
        let starts = selection.starts(&layout, &saved)?;
        saved.take_scope(self.group.scope(), &starts, self.skip_earlier)?;
        let pages = selection.read(&self.group, &layout, &starts, Until::Stopped);

        let mut cursors = by_shard(starts.cursors);
        // Or a rerun would take `--since 15min` for a later time.
        helper.commit(cursors.values(), &saved.reaches, blackout, None)?;
        let (mut committed_at, mut read) = (Instant::now(), lag::Read::default());
        let scope = self.group.scope();
        let is_read = |it: &ShardId| scope.reaches_under(it.prefix(), &layout) != Some(false);
        loop {
            match pages
                .receiver
                .recv_timeout(COMMIT_EVERY.saturating_sub(committed_at.elapsed()))
            {
                Ok(page) => {
                    let page = page.context("cannot read the feed")?;
                    let began = page.flagged.as_ref().and_then(|it| it.unconfirmed_after);
                    blackout = blackout.into_iter().chain(began).min();
                    helper.add(&page, &mut blackout)?;
                    read.add(&page, times::now());
                    for (shard, cursor) in cursor_moves(&page) {
                        match cursor {
                            Some(cursor) => cursors.insert(shard, cursor),
                            None => cursors.remove(&shard),
                        };
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => bail!("its readers have ended"),
            }
            // Even with nothing new, since only a commit shows that the lane is still ours.
            if committed_at.elapsed() >= COMMIT_EVERY {
                let until = read.until(cursors.keys().copied().filter(is_read), times::now());
                helper.commit(cursors.values(), &saved.reaches, blackout, until)?;
                committed_at = Instant::now();
                if stop.load(Ordering::Relaxed) {
                    return helper.finish();
                }
            }
        }
    }
}

fn by_shard(cursors: Vec<Cursor>) -> BTreeMap<ShardId, Cursor> {
    cursors.into_iter().map(|it| (it.shard, it)).collect()
}
