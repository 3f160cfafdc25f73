//! `command feed`: gives out each command as it changes, and remembers how far they have been delivered.

use std::{
    collections::BTreeSet,
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::atomic::Ordering,
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use api::commands::{CommandStatus, Cursor};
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

/// Shows `take` each page, with the cursors as they are after it, and whether results were forgotten since the last
/// reading. It outlasts any outage.
pub fn read_to_the_end(
    group: &mut Group,
    cursors: &mut BTreeSet<Cursor>,
    mut take: impl FnMut(&[CommandStatus], &BTreeSet<Cursor>, bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let known = BTreeSet::from_iter(cursors.iter().map(|it| it.shard.prefix()));
    let roots = group.insist(|server| server.command_feed(None))?.next;
    let roots = roots.into_iter().map(|it| it.0);
    cursors.extend(roots.filter(|it| !known.contains(&it.shard.prefix())));
    let mut unread = Vec::from_iter(cursors.iter().copied());
    while let Some(cursor) = unread.pop() {
        let page = group.insist(|server| server.command_feed(Some(cursor)))?;
        let next = Vec::from_iter(page.next.iter().map(|it| it.0));
        if next != [cursor] {
            cursors.remove(&cursor);
            cursors.extend(&next);
            unread.extend(next);
            let has_missed = page.results_missed && known.contains(&cursor.shard.prefix());
            take(&page.commands, cursors, has_missed)?;
        }
    }
    // A new root may have had nothing to give, and the next reading must still know that it is not the first.
    if cursors.iter().any(|it| !known.contains(&it.shard.prefix())) {
        take(&[], cursors, false)?;
    }
    Ok(())
}

fn load(file: &Path) -> anyhow::Result<BTreeSet<Cursor>> {
    let read = || match fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
        text => {
            let text = text?.replace('\u{feff}', "");
            anyhow::Ok(
                text.split_whitespace()
                    .map(str::parse)
                    .collect::<Result<_, _>>()?,
            )
        }
    };
    read().with_context(|| format!("cannot read {}", file.display()))
}

fn save(file: &Path, cursors: &BTreeSet<Cursor>) -> anyhow::Result<()> {
    let mut draft = AtomicFile::of(file)?;
    (cursors.iter()).try_for_each(|it| writeln!(draft, "{it}"))?;
    Ok(draft.commit()?)
}
