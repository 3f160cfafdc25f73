//! `command feed`: gives out each command as it changes, and remembers how far they have been delivered.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::atomic::Ordering,
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use api::commands::{CommandStatus, Cursor, CursorText};
use authority::{AtomicFile, Paths};

use super::tally::as_lines;
use crate::{
    delivery::Delivery,
    group::{Group, Target},
    signals::stop_on_signals,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);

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
        let mut delivery =
            (self.exec).map_or_else(Delivery::to_stdout, |it| Ok(Delivery::to_command(it)))?;
        if self.cursors.is_some() && !delivery.can_confirm() {
            eprintln!(
                "warning: a pipe or a terminal confirms nothing, so the cursors will not move. Use --exec COMMAND, or `>> FILE`"
            );
        }
        let mut cursors = self
            .cursors
            .as_deref()
            .map(load)
            .transpose()?
            .unwrap_or_default();
        let (mut group, stop) = (self.target.connect(paths)?, stop_on_signals()?);
        // Only a group that has answered once is waited for.
        group.ask(|server| server.command_feed(None))?;
        if self.follow {
            group.watch_members();
        }
        if cursors.is_empty() {
            cursors = first_cursors(&mut group)?;
            if let Some(file) = self.cursors.as_ref().filter(|_| delivery.can_confirm()) {
                save(file, &cursors)?;
            }
        }
        loop {
            read_to_the_end(&mut group, &mut cursors, |page, cursors, has_missed| {
                if has_missed {
                    let missed = "some results were forgotten before this reader got them";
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
            if !self.follow || stop.load(Ordering::Relaxed) {
                return Ok(());
            }
            thread::sleep(LOOK_EVERY);
        }
    }
}

/// Each with the place at which a result was last forgotten before the reader began, until it has passed that.
type Cursors = BTreeMap<Cursor, Option<u64>>;

/// Where a new reader begins. It asks every shard before it delivers anything, since a delivery may take long.
fn first_cursors(group: &mut Group) -> anyhow::Result<Cursors> {
    let mut cursors = Cursors::new();
    let mut unasked = group.insist(|server| server.command_feed(None))?.next;
    while let Some(CursorText(cursor)) = unasked.pop() {
        let page = group.insist(|server| server.command_feed(Some(cursor)))?;
        match page.next.iter().any(|it| it.0.shard == cursor.shard) {
            true => _ = cursors.insert(cursor, page.last_missed.map(|it| it.0.after)),
            false => unasked.extend(page.next),
        }
    }
    Ok(cursors)
}

/// Shows `take` each page, with the cursors as they are after it, and whether the reader has missed results. It
/// outlasts any outage.
pub fn read_to_the_end(
    group: &mut Group,
    cursors: &mut Cursors,
    mut take: impl FnMut(&[CommandStatus], &Cursors, bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let known = BTreeSet::from_iter(cursors.keys().map(|it| it.shard.prefix()));
    let roots = group.insist(|server| server.command_feed(None))?.next;
    let roots = roots.into_iter().map(|it| (it.0, None));
    cursors.extend(roots.filter(|it| !known.contains(&it.0.shard.prefix())));
    let mut unread = Vec::from_iter(cursors.keys().copied());
    while let Some(cursor) = unread.pop() {
        let page = group.insist(|server| server.command_feed(Some(cursor)))?;
        let next = Vec::from_iter(page.next.iter().map(|it| it.0));
        if next != [cursor] {
            let excused = cursors.remove(&cursor).flatten();
            cursors.extend(
                next.iter()
                    .map(|it| (*it, excused.filter(|last| it.after < *last))),
            );
            unread.extend(next);
            let has_missed = page.last_missed.map(|it| it.0.after) > excused;
            take(&page.commands, cursors, has_missed)?;
        }
    }
    Ok(())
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
