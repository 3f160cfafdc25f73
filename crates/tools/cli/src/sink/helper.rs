//! The program that speaks to the other system for one lane, as a remote helper does for git. So no server links that
//! system's library. `sinks/kafka/src/main.rs` describes the lines that pass between us.

use std::{
    env, fmt,
    io::{self, BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
};

use anyhow::{Context, anyhow, ensure};
use api::{Cursor, FeedPage, WallTime, feed::FeedReport};

use crate::{local::die_with_this_process, reach::Reach, selection::Saved};

/// Among the committed cursors, this comes before the date of a blackout that no record has told of yet.
const UNTOLD_BLACKOUT: &str = "blackout-";

/// `EX_TEMPFAIL`, from sysexits.h.
const TRY_AGAIN: i32 = 75;

/// Whether any lane has been ready. All share their topics, so one that is unknown after that was not misspelt.
static HAS_RUN: AtomicBool = AtomicBool::new(false);

/// The helper has failed, and another may do better.
#[derive(Debug)]
pub struct TryAgain;

impl fmt::Display for TryAgain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the helper has failed")
    }
}

/// The program beside this one if it is there, and otherwise the one on the `PATH`.
pub fn find_helper(name: &str) -> Option<Command> {
    let beside = env::current_exe().ok().map(|it| it.with_file_name(name));
    let path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&path).map(|it| it.join(name));
    let mut command = Command::new(beside.into_iter().chain(on_path).find(|it| it.is_file())?);
    // Out of the reach of Ctrl-C, so that it can finish its transaction. But one that outlived its sink could
    // reach the broker late, and fence the sink's successor.
    die_with_this_process(command.process_group(0));
    Some(command)
}

/// What a lane last committed.
#[derive(Default)]
pub struct Committed {
    pub saved: Saved,
    pub untold_blackout: Option<WallTime>,
}

pub struct Helper {
    process: Child,
    lines: Vec<u8>,
    /// For each commit that is under way, how far it reaches.
    commits: mpsc::Sender<Option<WallTime>>,
}

impl Helper {
    /// Takes over the lane. Gives what it last committed, too. `on_commit` is told how far each later commit has reached.
    pub fn start(
        command: &mut Command,
        on_commit: impl Fn(WallTime) + Send + 'static,
    ) -> anyhow::Result<(Self, Committed)> {
        let had_run = HAS_RUN.load(Ordering::Relaxed);
        command.envs(had_run.then_some(("WRENFIELD_LANE_HAS_RUN", "1")));
        command.env("WRENFIELD_SINK_AWAITS_COMMITS", "1");
        let (commits, under_way) = mpsc::channel();
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut helper = Self {
            process: process.with_context(|| format!("cannot run {:?}", command.get_program()))?,
            lines: Vec::new(),
            commits,
        };
        let mut line = String::new();
        let mut output = BufReader::new(helper.process.stdout.take().expect("it is piped"));
        output.read_line(&mut line)?;
        let Some(line) = line.strip_suffix('\n') else {
            let was_misinformed = !had_run && HAS_RUN.load(Ordering::Relaxed);
            ensure!(!was_misinformed, TryAgain);
            return Err(helper.failure());
        };
        let saved = line.strip_prefix("ready ");
        let committed = match saved.context("its helper is of another version")? {
            "" => Committed::default(),
            saved => parse(saved).context("cannot read the committed cursors")?,
        };
        HAS_RUN.store(true, Ordering::Relaxed);
        command.env("WRENFIELD_SINK_HAS_HAD_LANE", "1");
        thread::spawn(move || {
            let commits = output.lines().map_while(Result::ok).zip(under_way);
            commits.filter_map(|(_, until)| until).for_each(on_commit);
        });
        Ok((helper, committed))
    }

    /// The key is the session and not the name, which may come later, and would then move a vehicle to another partition.
    /// The first record takes the date of any `blackout`.
    pub fn add(&mut self, page: &FeedPage, blackout: &mut Option<WallTime>) -> anyhow::Result<()> {
        for (report, mut json) in page.reports.iter().zip(FeedReport::all_in(page)) {
            json.unconfirmed_after_ms = blackout.take();
            write!(self.lines, "{} ", report.session)?;
            serde_json::to_writer(&mut self.lines, &json)?;
            self.lines.push(b'\n');
        }
        self.write()
    }

    /// It does not wait for the outcome. A helper that fails takes no more.
    pub fn commit<'c>(
        &mut self,
        cursors: impl Iterator<Item = &'c Cursor>,
        reaches: &[Reach],
        untold_blackout: Option<WallTime>,
        until: Option<WallTime>,
    ) -> anyhow::Result<()> {
        self.commits.send(until).ok();
        let cursors: Vec<_> = cursors
            .map(Cursor::to_string)
            .chain(reaches.iter().map(Reach::to_string))
            .chain(untold_blackout.map(|it| format!("{UNTOLD_BLACKOUT}{}", it.0)))
            .collect();
        writeln!(self.lines, "commit {}", serde_json::to_string(&cursors)?)?;
        self.write()
    }

    /// Waits for the last commit.
    pub fn finish(mut self) -> anyhow::Result<()> {
        match self.process.wait()?.success() {
            true => Ok(()),
            false => Err(self.failure()),
        }
    }

    fn write(&mut self) -> anyhow::Result<()> {
        let input = self.process.stdin.as_mut().expect("it is piped");
        let written = input.write_all(&self.lines);
        self.lines.clear();
        written.map_err(|_: io::Error| self.failure())
    }

    fn failure(&mut self) -> anyhow::Error {
        match self.process.wait().map(|status| status.code()) {
            // `None` means that it was killed.
            Ok(Some(TRY_AGAIN) | None) => anyhow!(TryAgain),
            Ok(_) => anyhow!("its helper cannot go on, for the reason above"),
            Err(error) => error.into(),
        }
    }
}

impl Drop for Helper {
    /// This closes its input, upon which it abandons whatever has not been committed.
    fn drop(&mut self) {
        self.process.wait().ok();
    }
}

fn parse(committed: &str) -> anyhow::Result<Committed> {
    let mut untold_blackout = None;
    let mut saved = Saved {
        has_run: true,
        ..Saved::default()
    };
    for text in serde_json::from_str::<Vec<&str>>(committed)? {
        if let Some(reach) = Reach::parse(text) {
            saved.reaches.push(reach?);
        } else if let Some(date) = text.strip_prefix(UNTOLD_BLACKOUT) {
            untold_blackout = Some(WallTime(date.parse()?));
        } else {
            let cursor: Cursor = text.parse()?;
            saved.cursors.insert(cursor.shard, cursor);
        }
    }
    Ok(Committed {
        saved,
        untold_blackout,
    })
}
