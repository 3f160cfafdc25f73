//! `feed`: prints the whole fleet's reports, and remembers how far it got.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::RecvTimeoutError,
    },
    time::{Duration, Instant},
};

use anyhow::Context;
use api::{Cursor, feed::FeedReport};
use authority::Paths;
use signal_hook::consts::{SIGINT, SIGTERM};
use wire::ShardId;

use crate::{
    group::Target,
    readers::{Selection, Until},
};

/// What is printed again after a crash. A signal or an error saves the cursors as they are.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const LOOK_FOR_SIGNALS_EVERY: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 256 << 10;

/// Print every saved report once, each vehicle's in order, as lines of JSON
///
/// Each line is {session, seq, received_ms, payload (base64)}.
#[derive(clap::Args)]
pub struct Feed {
    /// Carry on from the cursors in this file, if it exists, and keep them up to date
    #[arg(long, value_name = "FILE")]
    cursors: Option<PathBuf>,
    /// Wait for new reports until interrupted, through any outage that begins after it has connected
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    target: Target,
}

impl Feed {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let saved = self.cursors.as_deref().map_or(Ok(Vec::new()), load)?;
        let until = if self.follow { Until::Stopped } else { Until::Now };
        let pages = self.selection.read(&mut self.target.connect(paths)?, &saved, until)?;
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            // A second signal ends the process even if nobody is reading its output.
            signal_hook::flag::register_conditional_default(signal, stop.clone())?;
            signal_hook::flag::register(signal, stop.clone())?;
        }

        let mut cursors: BTreeMap<_, _> = saved.into_iter().map(|cursor| (cursor.shard, cursor)).collect();
        let save = |cursors: &_| self.cursors.as_deref().map_or(Ok(()), |file| save(file, cursors));
        let (mut out, mut saved_at) =
            (BufWriter::with_capacity(BUFFER_BYTES, io::stdout().lock()), Instant::now());
        while !stop.load(Ordering::Relaxed) {
            let page = match pages.recv_timeout(LOOK_FOR_SIGNALS_EVERY) {
                Ok(Ok(page)) => page,
                Ok(Err(error)) => return save(&cursors).and(Err(error)),
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => break,
            };
            for report in page.reports.iter() {
                serde_json::to_writer(&mut out, &FeedReport::from(report)).map_err(io::Error::from)?;
                writeln!(out)?;
            }
            // A cursor must never be ahead of the output.
            out.flush()?;
            cursors.insert(page.next.shard, page.next);
            if saved_at.elapsed() >= SAVE_EVERY {
                save(&cursors)?;
                saved_at = Instant::now();
            }
        }
        save(&cursors)
    }
}

/// One cursor a line.
fn load(file: &Path) -> anyhow::Result<Vec<Cursor>> {
    let cursors = match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        text => text
            .map_err(anyhow::Error::from)
            .and_then(|text| text.lines().map(|line| Ok(line.parse()?)).collect()),
    };
    cursors.with_context(|| format!("cannot read {}", file.display()))
}

fn save(file: &Path, cursors: &BTreeMap<ShardId, Cursor>) -> anyhow::Result<()> {
    let mut draft = crate::draft::Draft::of(file)?;
    cursors.values().try_for_each(|cursor| writeln!(draft, "{cursor}"))?;
    draft.commit()
}
