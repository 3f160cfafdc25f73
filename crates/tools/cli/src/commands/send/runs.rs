//! What earlier runs of `send` took, kept beside the outbox, so that a repeat of one saves nothing twice.
//!
//! A run notes what it is reading before it takes any of that. How much it took is what the outboxes' own counts have
//! gained since, so that is exact however it ended. See journal/bug-848-a-repeated-send-saves-lines-twice.md.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::Context;
use authority::AtomicFile;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const EARLIER: &str = "runs.json";
const CURRENT: &str = "run.json";
/// Those that had a key, or failed. One more displaces the oldest, and a finished one before any other.
const MAX_RUNS: usize = 1024;
/// An input is known by so many of its first lines. Each that comes by itself costs one more write.
const HEAD_LINES: usize = 32;

/// Of ordinary lines, and of urgent ones. Each kind is taken in order, but the second may overtake the first.
pub type Counts = [u64; 2];

/// One input, over all the runs that were given it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Run {
    pub key: Option<String>,
    pub urgent_prefix: Option<String>,
    /// The hashes of its first lines. It is empty once a repeat is no longer to be expected.
    head: Vec<u64>,
    /// How many lines are known to have been read, and their running hash.
    pub read: (u64, u64),
    pub taken: Counts,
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
    /// The outboxes' counts when this run began.
    from: Counts,
    noted_head: usize,
    /// The files have yet to be told of the last run in `earlier`.
    is_unfiled: bool,
    /// This run's count is filed, or is left to the next run.
    pub is_closed: bool,
}

impl Runs {
    /// Call it before anything is pushed. `counts` are the outboxes' own.
    pub fn open(folder: &Path, counts: Counts) -> anyhow::Result<Self> {
        let mut runs = Self {
            folder: folder.into(),
            earlier: load(&folder.join(EARLIER))?.unwrap_or_default(),
            progress: Progress::default(),
            from: counts,
            noted_head: 0,
            is_unfiled: false,
            is_closed: false,
        };
        if let Some((killed, from)) = load(&folder.join(CURRENT))? {
            // On a full disk it can still deliver what waits.
            runs.is_unfiled = runs.file_away(killed, from, counts).is_err();
        }
        Ok(runs)
    }

    /// Call it between reading a line and pushing it.
    pub fn note(&mut self) -> anyhow::Result<()> {
        let is_news = |it: &&Run| it.head.len() > self.noted_head;
        let run = self.progress.run().as_ref().filter(is_news).cloned();
        if let Some(run) = run {
            if self.is_unfiled {
                self.write()?;
                self.is_unfiled = false;
            }
            store(&self.folder.join(CURRENT), &(&run, self.from))?;
            self.noted_head = run.head.len();
        }
        Ok(())
    }

    /// How many lines of this input earlier runs took.
    pub fn taken_earlier(&self) -> u64 {
        self.progress.run().as_ref().map_or(0, Run::lines_taken)
    }

    pub fn close(&mut self, counts: Counts, has_succeeded: bool) -> anyhow::Result<()> {
        let was_closed = std::mem::replace(&mut self.is_closed, true);
        let Some(mut run) = self.progress.run().clone().filter(|_| !was_closed) else {
            return Ok(());
        };
        if has_succeeded {
            self.settle_repeats_by(&run);
            run.head.clear();
        }
        self.file_away(run, self.from, counts)
    }

    /// A run has gone on with any failed one that began alike, or was said to be new.
    fn settle_repeats_by(&mut self, run: &Run) {
        let is_settled = |it: &&mut Run| it.is_matched_by(run);
        (self.earlier.iter_mut().filter(is_settled)).for_each(|it| it.head.clear());
    }

    fn file_away(&mut self, mut run: Run, from: Counts, to: Counts) -> anyhow::Result<()> {
        run.taken = [0, 1].map(|it| run.taken[it] + to[it].saturating_sub(from[it]));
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
        self.write()
    }

    /// After a crash between its two steps, the next run files the same run again, which is safe.
    fn write(&self) -> anyhow::Result<()> {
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
        Ok(())
    }
}

fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let loaded = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        json => json.and_then(|it| Ok(serde_json::from_slice(&it)?)),
    };
    loaded.with_context(|| {
        format!(
            "cannot read {}; if it is damaged, delete it, and repeat no earlier run",
            path.display()
        )
    })
}

fn store(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let mut file = AtomicFile::of(path)?;
    (file.write_all(&serde_json::to_vec(value)?))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(file.commit()?)
}
