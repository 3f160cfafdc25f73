//! What earlier runs of `send` took, kept beside the outbox, so that a repeat of one saves nothing twice.
//!
//! A run notes the hash of what it has read before it takes any of that. How much it took is what the outboxes' own counts
//! have gained since, so that is exact however it ended. See journal/bug-848-a-repeated-send-saves-lines-twice.md.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    files::{load, load_pair, store, store_pair},
    losses::{Gauges, Losses},
    places::Places,
};

const EARLIER: &str = "runs.json";
const CURRENT: &str = "run.json";
/// How far the current run has read, which is all that changes once its first lines are noted.
const READ: &str = "run.read";
/// Those that had a key, or failed. One more displaces the oldest, and a finished one before any other.
const MAX_RUNS: usize = 1024;
/// An input is known by so many of its first lines.
const HEAD_LINES: usize = 32;

/// Of ordinary lines, and of urgent ones. Each kind is taken in order, but the second may overtake the first.
pub type Counts = [u64; 2];

/// One input, over all the runs that were given it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub key: Option<String>,
    pub urgent_prefix: Option<String>,
    /// The hashes of its first lines. It is empty once a repeat is no longer to be expected.
    head: Vec<u64>,
    /// How many lines are known to have been read, and their running hash.
    pub read: (u64, u64),
    /// Some may have been lost since.
    pub taken: Counts,
    #[serde(default)]
    places: [Places; 2],
    /// Up to so many were lost that cannot be named.
    #[serde(default)]
    pub may_lack: u64,
}

impl Run {
    pub fn new(key: Option<String>, urgent_prefix: Option<String>) -> Self {
        Self {
            key,
            urgent_prefix,
            ..Self::default()
        }
    }

    pub fn on_read(&mut self, line: &[u8]) {
        if self.head.len() < HEAD_LINES {
            self.head.push(xxh3_64(line));
        }
        self.read = (self.read.0 + 1, xxh3_64_with_seed(line, self.read.1));
    }

    /// Tells its note in [`READ`] from an earlier run's.
    fn seed(&self, from: Counts) -> u64 {
        let words = self.head.iter().chain(&from);
        xxh3_64(&Vec::from_iter(words.flat_map(|it| it.to_le_bytes())))
    }

    pub fn go_on_from(&mut self, first: &Self) {
        (self.taken, self.may_lack) = (first.taken, first.may_lack);
        self.places = first.places.clone();
    }

    /// Whether that line of that kind is saved, or waits in the outbox.
    pub fn has(&self, kind: usize, number: u64) -> bool {
        number < self.taken[kind] && !self.places[kind].lacks(number)
    }

    pub fn lines_taken(&self) -> u64 {
        self.taken.iter().sum()
    }

    /// The first lines that it took, if it failed.
    fn failed_head(&self) -> &[u64] {
        &self.head[..self.head.len().min(self.lines_taken() as usize)]
    }

    /// Whether it failed, and `later` has read nothing to tell them apart, as two keys would.
    pub fn may_be(&self, later: &Self) -> bool {
        let mut pairs = self.failed_head().iter().zip(&later.head);
        let have_keys = self.key.is_some() && later.key.is_some();
        !have_keys && !self.failed_head().is_empty() && pairs.all(|(ours, theirs)| ours == theirs)
    }

    /// Likewise, and no more lines would.
    pub fn is_matched_by(&self, later: &Self) -> bool {
        self.may_be(later) && later.head.len() >= self.failed_head().len()
    }
}

/// What the thread that reads the input has made of it.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Option<Run>>>);

impl Progress {
    /// `None` until the input is known to be one that may be taken.
    pub fn run(&self) -> MutexGuard<'_, Option<Run>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// The outbox's lock guards its files.
pub struct Runs {
    folder: PathBuf,
    pub earlier: Vec<Run>,
    pub progress: Progress,
    pub losses: Losses,
    /// The outboxes' counts when this run began.
    from: Counts,
    /// How many lines the noted hash covers.
    noted: u64,
    /// The files have yet to be told of what `earlier` has.
    is_unfiled: bool,
    /// This run's count is filed, or is left to the next run.
    pub is_closed: bool,
}

impl Runs {
    /// Call it before anything is pushed.
    pub fn open(folder: &Path, gauges: &Gauges) -> anyhow::Result<Self> {
        let mut runs = Self {
            folder: folder.into(),
            earlier: load(&folder.join(EARLIER))?.unwrap_or_default(),
            progress: Progress::default(),
            losses: Losses::open(folder, gauges)?,
            from: gauges.each_ref().map(|it| it.held.end),
            noted: 0,
            is_unfiled: false,
            is_closed: false,
        };
        let (filed, killed) = (runs.earlier.clone(), load(&folder.join(CURRENT))?);
        let was_killed = killed.is_some();
        if let Some((mut run, from)) = killed {
            let later = load_pair(&folder.join(READ), Run::seed(&run, from));
            run.read = run.read.max(later.unwrap_or_default());
            runs.file_away(run, from, gauges);
        }
        // Damage that takes an outbox's newest reports puts its count back too.
        for run in &mut runs.earlier {
            for (places, from) in run.places.iter_mut().zip(runs.from) {
                runs.losses.add(places.on_lost(&(from..u64::MAX)));
            }
        }
        runs.file_losses(gauges);
        if was_killed || runs.earlier != filed || *runs.losses.unfiled() != Default::default() {
            // On a full disk it can still deliver what waits.
            runs.is_unfiled = runs.write().is_err();
        }
        Ok(runs)
    }

    /// Call it between reading the line of this number and pushing it. One note covers all that has been read by then.
    pub fn note(&mut self, number: u64) -> anyhow::Result<()> {
        let is_news = |_: &&Run| number > self.noted;
        let run = self.progress.run().as_ref().filter(is_news).cloned();
        if let Some(run) = run {
            if self.is_unfiled {
                self.write()?;
                self.is_unfiled = false;
            }
            store_pair(&self.folder.join(READ), run.read, run.seed(self.from))?;
            if self.noted < HEAD_LINES as u64 {
                store(&self.folder.join(CURRENT), &(&run, self.from))?;
            }
            self.noted = run.read.0;
        }
        Ok(())
    }

    /// How many lines of this input earlier runs took, and the outbox has not lost.
    pub fn taken_earlier(&self) -> u64 {
        let missing = |run: &Run| run.places.iter().map(Places::missing).sum::<u64>();
        (self.progress.run().as_ref()).map_or(0, |it| it.lines_taken() - missing(it))
    }

    pub fn may_lack(&self) -> u64 {
        self.progress.run().as_ref().map_or(0, |it| it.may_lack)
    }

    pub fn close(&mut self, gauges: &Gauges, has_succeeded: bool) -> anyhow::Result<()> {
        let was_closed = std::mem::replace(&mut self.is_closed, true);
        let Some(mut run) = self.progress.run().clone().filter(|_| !was_closed) else {
            return Ok(());
        };
        if has_succeeded {
            self.settle_repeats_by(&run);
            run.head.clear();
        }
        self.file_away(run, self.from, gauges);
        self.file_losses(gauges);
        self.write()
    }

    /// A run has gone on with any failed one that began alike, or was said to be new.
    fn settle_repeats_by(&mut self, run: &Run) {
        let is_settled = |it: &&mut Run| it.is_matched_by(run);
        (self.earlier.iter_mut().filter(is_settled)).for_each(|it| it.head.clear());
    }

    fn file_away(&mut self, mut run: Run, from: Counts, gauges: &Gauges) {
        for (kind, gauge) in gauges.iter().enumerate() {
            let serials = from[kind]..gauge.held.end.max(from[kind]);
            run.taken[kind] += run.places[kind].on_taken(serials, run.taken[kind]);
        }
        let listed = self.earlier.len();
        if run.lines_taken() > 0 {
            self.settle_repeats_by(&run);
            (self.earlier).retain(|it| it.key.is_none() || it.key != run.key);
            self.earlier.push(run.clone());
        }
        (self.earlier).retain(|it| it.key.is_some() || !it.head.is_empty());
        if self.earlier.len() > MAX_RUNS {
            let finished = self.earlier[..listed]
                .iter()
                .position(|it| it.head.is_empty());
            self.earlier.remove(finished.unwrap_or(0));
        }
    }

    /// Whatever else has left an outbox is saved.
    fn file_losses(&mut self, gauges: &Gauges) {
        let unfiled = self.losses.unfiled();
        for run in &mut self.earlier {
            for (kind, places) in run.places.iter_mut().enumerate() {
                let front = gauges[kind].held.start;
                (unfiled.serials[kind].iter()).for_each(|it| _ = places.on_lost(it));
                run.may_lack += unfiled.unplaced[kind] * u64::from(places.has_any_before(front));
                places.on_saved_before(front);
            }
        }
    }

    /// After a crash between its steps, the next run files the same run and losses again, which is safe.
    fn write(&mut self) -> anyhow::Result<()> {
        self.losses.store()?;
        let earlier = self.folder.join(EARLIER);
        if !self.earlier.is_empty() || earlier.exists() {
            store(&earlier, &self.earlier)?;
        }
        // If it came back after a power cut, the next run's lines would be counted as this one's.
        let current = self.folder.join(CURRENT);
        if current.exists() {
            (fs::remove_file(&current).and_then(|()| fs::File::open(&self.folder)?.sync_all()))
                .with_context(|| format!("cannot remove {}", current.display()))?;
        }
        self.losses.on_filed()
    }
}
