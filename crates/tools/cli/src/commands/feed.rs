//! `feed`: gives out the whole fleet's reports, and remembers how far they have been delivered.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{atomic::Ordering, mpsc::RecvTimeoutError},
    time::{Duration, Instant},
};

use anyhow::anyhow;
use api::{Cursor, FeedPage, feed::FeedReport};
use authority::Paths;
use wire::ShardId;

use crate::{
    cursor_file::CursorFile,
    delivery::Delivery,
    group::Target,
    readers::cursor_moves,
    selection::{Saved, Selection, Starts, Until},
    signals::{LOOK_FOR_SIGNALS_EVERY, stop_on_signals},
};

/// How long a batch lasts, and so how much is given again after a crash.
const BATCH_INTERVAL: Duration = Duration::from_secs(1);

/// Give every saved report, each vehicle's in order, as lines of JSON
///
/// Each line is {session, name, seq, received_ms, made_ms (if earlier), payload (base64)}. To carry on after a stop or a crash, use
/// --cursors with `>> FILE` or with --exec. No report is then skipped, though a crash repeats the last batch.
#[derive(clap::Args)]
pub struct Feed {
    /// Carry on from the cursors in this file, if it exists, and move them past each batch that is confirmed
    #[arg(long, value_name = "FILE")]
    cursors: Option<PathBuf>,
    /// Run this shell command for each second's reports, with them as its input. Exit status 0 confirms them
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Wait for new reports until interrupted, through any outage or change of servers after it has connected
    // It delivers reports as they are saved. The gain was not measured. Off by default, since the command then never
    // ends. Turn it on for a consumer that runs all the time. See journal/feed-delivery.md.
    #[arg(long, short)]
    follow: bool,
    /// Go on though the credentials have been given more vehicles, whose earlier reports the cursors have passed
    // Off by default, since those reports are then never given. Turn it on for one run, after that refusal. See
    // journal/bug-923-cursors-skipped-a-vehicle-that-was-added.md.
    #[arg(long)]
    skip_earlier: bool,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    target: Target,
}

impl Feed {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut delivery = Delivery::of_feed(self.exec.clone(), self.cursors.is_some())?;
        if self.cursors.is_some() && !delivery.can_confirm() {
            eprintln!(
                "warning: a pipe or a terminal cannot confirm that reports have arrived, so the cursors will not \
                 move, and the next run gives all of these again. Use --exec COMMAND, or `>> FILE`"
            );
        }
        // Whoever keeps cursors or follows wanted more, unlike `wrenfield feed | head`.
        self.deliver(&mut delivery, paths).map_err(|error| match error.downcast_ref().map(io::Error::kind) {
            Some(io::ErrorKind::BrokenPipe) if self.follow || self.cursors.is_some() => {
                anyhow!("the reader of the feed has gone, perhaps with reports that it had not handled")
            }
            _ => error,
        })
    }

    fn deliver(&self, delivery: &mut Delivery, paths: &Paths) -> anyhow::Result<()> {
        let mut progress = Progress::load(self.cursors.as_deref())?;
        let mut group = self.target.connect(paths)?;
        let until = match self.follow {
            true => Until::Stopped,
            false => Until::Now,
        };
        let saved = self.cursors.is_some().then_some(&progress.confirmed);
        let layout = self.selection.layout(&mut group, until, saved)?;
        let starts = self.selection.starts(&layout, &progress.confirmed)?;
        (progress.confirmed).take_scope(group.scope(), &starts, self.skip_earlier)?;
        progress.begin(&self.selection, &starts)?;
        if self.follow {
            group.watch_members();
        }
        let pages = self.selection.read(&group, &layout, &starts, until);
        let stop = stop_on_signals()?;

        let (mut lines, mut batch_began) = (Vec::new(), Instant::now());
        let outcome = loop {
            match pages.receiver.recv_timeout(LOOK_FOR_SIGNALS_EVERY) {
                _ if stop.load(Ordering::Relaxed) && self.follow => break Ok(()),
                _ if stop.load(Ordering::Relaxed) => {
                    break Err(anyhow!("interrupted before the end of the feed"));
                }
                Ok(Ok(page)) => {
                    progress.add(&page)?;
                    lines.clear();
                    for report in FeedReport::all_in(&page) {
                        serde_json::to_writer(&mut lines, &report)?;
                        lines.push(b'\n');
                    }
                    delivery.write(&lines)?;
                }
                Ok(Err(error)) => break Err(error),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break Ok(()),
            }
            if batch_began.elapsed() >= BATCH_INTERVAL {
                progress.end_batch(delivery)?;
                batch_began = Instant::now();
            }
        };
        progress.end_batch(delivery).and(outcome)
    }
}

/// How far each shard's reports have got.
#[derive(Default)]
struct Progress {
    /// Holds `confirmed`.
    file: Option<CursorFile>,
    confirmed: Saved,
    /// `None` for a shard that has been read to its end, and whose children's cursors take the place of its own.
    unconfirmed: BTreeMap<ShardId, Option<Cursor>>,
    /// The shards that are read from their oldest report, and have yet to give one or to reach their end.
    at_their_start: BTreeSet<ShardId>,
}

impl Progress {
    fn load(file: Option<&Path>) -> anyhow::Result<Self> {
        let Some(file) = file else {
            return Ok(Self::default());
        };
        let (file, confirmed) = CursorFile::open(file)?;
        Ok(Self {
            file: Some(file),
            confirmed,
            ..Self::default()
        })
    }

    /// Or a rerun would take `--since 15min` for a later time.
    fn begin(&mut self, selection: &Selection, starts: &Starts) -> anyhow::Result<()> {
        // Another share's would grow stale here, and spoil the next joining of the files.
        (self.confirmed.cursors).retain(|shard, _| selection.is_in_share(*shard));
        self.confirmed.roots.clear();
        if !selection.is_everything() {
            self.confirmed.roots.extend(&starts.roots);
        }
        self.note_starts(starts.cursors.iter().copied());
        self.save(starts.cursors.iter().map(|it| (it.shard, Some(*it))))
    }

    fn note_starts(&mut self, cursors: impl Iterator<Item = Cursor>) {
        (self.at_their_start).extend(cursors.filter(Cursor::wants_oldest).map(|it| it.shard));
    }

    /// For a page that is about to be written.
    fn add(&mut self, page: &FeedPage) -> anyhow::Result<()> {
        let shard = page.next.shard;
        let moves = cursor_moves(page);
        // A reader of "the oldest kept" first sends its true place. There is nothing to confirm until a report comes.
        if self.at_their_start.remove(&shard) && page.reports.0.is_empty() {
            match page.children {
                Some(_) => self.note_starts(moves.iter().filter_map(|it| it.1)),
                None => self
                    .at_their_start
                    .extend(page.end.is_none().then_some(shard)),
            }
            return self.save(moves);
        }
        self.unconfirmed.extend(moves);
        Ok(())
    }

    fn end_batch(&mut self, delivery: &mut Delivery) -> anyhow::Result<()> {
        let batch = std::mem::take(&mut self.unconfirmed);
        if !batch.is_empty() && delivery.confirm()? {
            self.save(batch)
        } else {
            Ok(())
        }
    }

    fn save(
        &mut self,
        moves: impl IntoIterator<Item = (ShardId, Option<Cursor>)>,
    ) -> anyhow::Result<()> {
        for (shard, cursor) in moves {
            match cursor {
                Some(cursor) => self.confirmed.cursors.insert(shard, cursor),
                None => self.confirmed.cursors.remove(&shard),
            };
        }
        (self.file.iter()).try_for_each(|file| file.save(&self.confirmed))
    }
}
