//! `command feed`: gives out each command as it changes, and remembers how far they have been delivered.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use api::{
    Client, Refusal,
    commands::{CommandStatus, Cursor, CursorText, Reading},
};
use authority::{AtomicFile, Paths};
use directory::Bucket;
use wire::ShardId;

use super::tally::as_lines;
use crate::{
    cursor_file::lock_beside,
    delivery::Delivery,
    group::{Group, Target},
    signals::stop_on_signals,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A busy shard has a further page whenever it is asked, and meanwhile the others forget results. So each has a turn.
const TURN: Duration = Duration::from_millis(250);

/// Give every command as a line of JSON, and again whenever it has changed
///
/// A command that has changed twice since the last look is given once, as it is now. To carry on after a stop or a crash,
/// use --cursors with `>> FILE` or with --exec.
#[derive(clap::Args)]
pub struct Feed {
    /// Carry on from the cursors in this file, if it exists, and move them past each batch that is confirmed
    #[arg(long, value_name = "FILE")]
    cursors: Option<PathBuf>,
    /// Run this shell command for each batch, with that as its input. Exit status 0 confirms it
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Wait for changes until interrupted
    // It gives results as they are saved. Off by default, since the command then never ends.
    #[arg(long, short)]
    follow: bool,
    /// Go on past results that were forgotten before they were read, and say so, instead of failing
    // It lets a reader that fell behind go on. Off by default, since the feed then has a gap. Turn it on once you have
    // accepted that loss. See journal/bug-908-the-feed-of-commands-skipped-results.md.
    #[arg(long)]
    skip_lost: bool,
    #[command(flatten)]
    target: Target,
}

impl Feed {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut delivery = Delivery::of_feed(self.exec, self.cursors.is_some())?;
        if self.cursors.is_some() && !delivery.can_confirm() {
            eprintln!(
                "warning: a pipe or a terminal confirms nothing, so the cursors will not move. Use --exec COMMAND, or `>> FILE`"
            );
        }
        let moved = self.cursors.as_deref().filter(|_| delivery.can_confirm());
        let _lock = moved.map(|it| lock_beside(it, "feed")).transpose()?;
        let mut cursors = self
            .cursors
            .as_deref()
            .map(load)
            .transpose()?
            .unwrap_or_default();
        let (mut group, stop) = (self.target.connect(paths)?, stop_on_signals()?);
        // Only a group that has answered once is waited for.
        let roots = group.ask(|server| server.command_feed(None))?;
        if self.follow {
            group.watch_members();
        }
        let mut reader = Reader::new(&mut group, &stop);
        if cursors.is_empty() {
            let began = roots.now.map(|it| it.0.after);
            cursors.extend(roots.next.iter().map(|it| (it.0, began)));
            if let Some(file) = moved {
                save(file, &cursors)?;
            }
        }
        let has_ended = reader.read(&mut cursors, self.follow, |page, cursors, has_missed| {
            if has_missed {
                let missed =
                    "some results were forgotten that this reader is not known to have got";
                ensure!(
                    self.skip_lost,
                    "{missed}; to go on without them, give --skip-lost"
                );
                eprintln!("warning: {missed}");
            }
            if !page.is_empty() {
                delivery.write(&as_lines(page))?;
            }
            match &self.cursors {
                Some(file) if page.is_empty() && delivery.can_confirm() => save(file, cursors),
                Some(file) if !page.is_empty() && delivery.confirm()? => save(file, cursors),
                None if !page.is_empty() => delivery.confirm().map(drop),
                _ => Ok(()),
            }
        })?;
        ensure!(
            has_ended || self.follow,
            "it was stopped before the end of the feed"
        );
        Ok(())
    }
}

/// Each with the place at which the reader began, until it has passed that. Results that were forgotten earlier are excused.
type Cursors = BTreeMap<Cursor, Option<u64>>;

/// Shows `take` every page from the start. It outlasts any outage.
pub fn read_to_the_end(
    group: &mut Group,
    mut take: impl FnMut(&[CommandStatus]),
) -> anyhow::Result<()> {
    let never = AtomicBool::new(false);
    Reader::new(group, &never).read(&mut Cursors::new(), false, |page, _, _| {
        take(page);
        Ok(())
    })?;
    Ok(())
}

/// Shows `take` every page from the start, and then each new one, until it is told to stop.
pub fn follow(
    group: &mut Group,
    stop: &AtomicBool,
    mut take: impl FnMut(&[CommandStatus]),
) -> anyhow::Result<()> {
    let mut reader = Reader::new(group, stop);
    let take = |page: &[CommandStatus], _: &Cursors, _| {
        take(page);
        Ok(())
    };
    reader.read(&mut Cursors::new(), true, take).map(drop)
}

struct Reader<'a> {
    group: &'a mut Group,
    stop: &'a AtomicBool,
    /// When it last said that it is still trying.
    said_at: Instant,
    /// The shards from which it has gone back to a root. To be led to one again is an error.
    lost: BTreeSet<ShardId>,
}

impl<'a> Reader<'a> {
    fn new(group: &'a mut Group, stop: &'a AtomicBool) -> Self {
        Self {
            group,
            stop,
            said_at: Instant::now(),
            lost: BTreeSet::new(),
        }
    }

    fn is_stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    /// `None` once it has been told to stop.
    fn insist<T>(
        &mut self,
        call: impl Fn(&Client) -> Result<T, api::Error>,
    ) -> anyhow::Result<Option<T>> {
        let mut answer = None;
        while answer.is_none() && !self.is_stopped() {
            answer = self.group.attempt(&mut self.said_at, &call)?;
        }
        Ok(answer)
    }

    /// Shows `take` each page, with the cursors as they are after it, and whether the reader has missed results. A shard
    /// that does not answer only misses its turn. Returns whether it came to the end, before it was told to stop.
    fn read(
        &mut self,
        cursors: &mut Cursors,
        follows: bool,
        mut take: impl FnMut(&[CommandStatus], &Cursors, bool) -> anyhow::Result<()>,
    ) -> anyhow::Result<bool> {
        let mut ends = BTreeSet::new();
        while let Some(roots) = self.insist(|server| server.command_feed(None))? {
            let known = BTreeSet::from_iter(cursors.keys().map(|it| it.shard.prefix()));
            let new = roots.next.iter().map(|it| (it.0, None));
            cursors.extend(new.filter(|it| !known.contains(&it.0.shard.prefix())));
            for cursor in &BTreeSet::from_iter(cursors.keys().copied()) - &ends {
                ends.extend(self.take_turn(cursor, &roots.next, cursors, &mut take)?);
            }
            let has_ended = cursors.keys().all(|it| ends.contains(it));
            if has_ended && !follows {
                return Ok(true);
            } else if has_ended {
                thread::sleep(LOOK_EVERY);
                self.said_at = Instant::now();
            }
            ends.retain(|_| !follows);
        }
        Ok(false)
    }

    /// Returns the cursor at the end of the shard's changes, if it got there.
    fn take_turn(
        &mut self,
        mut cursor: Cursor,
        roots: &[CursorText],
        cursors: &mut Cursors,
        take: &mut impl FnMut(&[CommandStatus], &Cursors, bool) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<Cursor>> {
        let (began, shard) = (Instant::now(), cursor.shard);
        let root = roots
            .iter()
            .find(|it| it.0 != cursor && it.0.shard.prefix() == shard.prefix());
        let root = root.filter(|_| !self.lost.contains(&shard));
        while began.elapsed() < TURN && cursors.contains_key(&cursor) && !self.is_stopped() {
            let call = |server: &Client| match (server.command_feed(Some(cursor)), root) {
                (Err(api::Error::Refused(Refusal::ForeignCursor)), Some(root)) => Ok(Err(root.0)),
                (page, _) => page.map(Ok),
            };
            let page = match self.group.attempt(&mut self.said_at, call)? {
                Some(Ok(page)) => page,
                // A loss may have taken the cursor's place or its split. The root leads to whichever shards have the commands now.
                Some(Err(root)) => {
                    let lost = cursors.extract_if(.., |it, _| it.shard.prefix() == shard.prefix());
                    let (root, excused) = back_to(root, lost.collect());
                    cursors.insert(root, excused);
                    self.lost.insert(shard);
                    break;
                }
                None => break,
            };
            let next = Vec::from_iter(page.next.iter().map(|it| it.0));
            if next == [cursor] {
                return Ok(Some(cursor));
            }
            // A place in a lost history may be later than anything that has been forgotten since.
            let has_begun_again = next.iter().any(|it| is_of_another_history(it, &cursor));
            let excused = cursors
                .remove(&cursor)
                .flatten()
                .filter(|_| !has_begun_again);
            let is_excused = |it: &Cursor| excused.filter(|last| it.after < *last);
            cursors.extend(next.iter().map(|it| (*it, is_excused(it))));
            let has_missed = page.last_missed.map(|it| it.0.after) > excused;
            take(&page.commands, cursors, has_missed)?;
            let [only] = next[..] else { break };
            cursor = only;
        }
        Ok(None)
    }
}

fn is_of_another_history(one: &Cursor, other: &Cursor) -> bool {
    (one.reading.zip(other.reading)).is_some_and(|(one, other)| {
        (one.history, one.recoveries) != (other.history, other.recoveries)
    })
}

/// The cursor at `root` that takes the place of the `lost` ones below it, with what it is excused.
fn back_to(mut root: Cursor, lost: Cursors) -> (Cursor, Option<u64>) {
    let bucket = Reading::number_of(Bucket::whole(root.shard.prefix()));
    let readings = lost.keys().map(|it| it.reading);
    let least = readings.min_by_key(|it| it.map(|it| it.had)).flatten();
    root.reading = least.map(|it| Reading { bucket, ..it });
    let read = (lost.iter()).map(|(it, excused)| it.after.max(excused.unwrap_or(0)));
    // Numbers from an unknown history may be later than anything that has been forgotten in this one.
    (root, least.and(read.min()))
}

fn parse(word: &str) -> anyhow::Result<(Cursor, Option<u64>)> {
    Ok(match word.split_once('/') {
        Some((cursor, excused)) => (cursor.parse()?, Some(u64::from_str_radix(excused, 16)?)),
        None => (word.parse()?, None),
    })
}

fn load(file: &Path) -> anyhow::Result<Cursors> {
    let read = || match fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Cursors::new()),
        text => {
            let text = text?.replace('\u{feff}', "");
            anyhow::Ok(
                text.split_whitespace()
                    .map(parse)
                    .collect::<Result<_, _>>()?,
            )
        }
    };
    read().with_context(|| format!("cannot read {}", file.display()))
}

fn save(file: &Path, cursors: &Cursors) -> anyhow::Result<()> {
    let mut draft = AtomicFile::of(file)?;
    for (cursor, excused) in cursors {
        let excused = excused.map_or(String::new(), |it| format!("/{it:x}"));
        writeln!(draft, "{cursor}{excused}")?;
    }
    Ok(draft.commit()?)
}
