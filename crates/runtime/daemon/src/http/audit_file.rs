//! Writes the audit log on a thread of its own, so that a disk or a reader which stops holds up no call and no ack.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File, OpenOptions},
    io::{self, Write},
    mem,
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::{Duration, Instant, SystemTime},
};

use tracing::warn;

/// Seven seconds of 5,000 queries a second. Changes have as much again, so that no flood of reads can hide one.
const MAX_WAITING_BYTES: usize = 8 << 20;
/// A crash loses the lines of reads for this long.
const WRITE_EVERY: Duration = Duration::from_millis(100);
/// With nothing to write it sleeps this long, unless a line comes. Wake-ups are most of what an idle server costs.
const IDLE_SLEEP: Duration = Duration::from_secs(10);
/// With [`FILES_KEPT`], it bounds what callers can take of a disk that may also hold reports.
const MAX_FILE_BYTES: u64 = 256 << 20;
/// Likewise for the copies of one role's changes. Eight such files hold about half a million.
const MAX_CHANGES_FILE_BYTES: u64 = 16 << 20;
const FILES_KEPT: usize = 8;
/// A pipe mixes no other writer's bytes into a write of this size.
const PIPE_BUF: usize = 4096;
/// How long a process that is ending waits for the disk.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static LOST: AtomicU64 = AtomicU64::new(0);

/// Those for which there was no room, or that could not be written.
pub fn lost_lines() -> u64 {
    LOST.load(Relaxed)
}

pub struct AuditFile {
    waiting: Arc<Mutex<Waiting>>,
    writer: Thread,
    /// Unless the lines go to something that is never rotated.
    rotated_path: Option<PathBuf>,
    /// Changes are also kept by their callers' role, in files that nothing else can rotate.
    changes: Mutex<BTreeMap<&'static str, AuditFile>>,
}

#[derive(Default)]
struct Waiting {
    lines: Vec<u8>,
    lost: u64,
    is_writing: bool,
    is_idle: bool,
}

fn lock(waiting: &Mutex<Waiting>) -> MutexGuard<'_, Waiting> {
    waiting.lock().expect("no holder of the lock panics")
}

impl AuditFile {
    /// The path `-` is standard output. A wrong path is an error, but a full or failing disk must not keep a server down.
    pub fn open(path: &Path) -> io::Result<Self> {
        use io::ErrorKind::{IsADirectory, NotADirectory, NotFound, PermissionDenied};
        let sink = match Sink::open(path, MAX_FILE_BYTES) {
            Err(it)
                if matches!(
                    it.kind(),
                    NotFound | PermissionDenied | IsADirectory | NotADirectory
                ) =>
            {
                return Err(it);
            }
            opened => opened.ok(),
        };
        let is_rotated = sink.as_ref().is_none_or(|it| it.path.is_some());
        Ok(Self {
            rotated_path: is_rotated.then(|| path.into()),
            ..Self::writing_to(path.into(), MAX_FILE_BYTES, sink)?
        })
    }

    /// Without a `sink`, its own thread opens the file.
    fn writing_to(path: PathBuf, max_bytes: u64, mut sink: Option<Sink>) -> io::Result<Self> {
        Self::writing_with(move |lines| match &mut sink {
            Some(sink) => sink.write(lines),
            None => sink.insert(Sink::open(&path, max_bytes)?).write(lines),
        })
    }

    fn writing_with(
        write: impl FnMut(&mut &[u8]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let waiting = Arc::default();
        let theirs = Arc::downgrade(&waiting);
        let writer = thread::Builder::new().name("audit".into());
        let writer = writer.spawn(move || keep_writing(&theirs, write))?;
        let writer = writer.thread().clone();
        Ok(Self {
            waiting,
            writer,
            rotated_path: None,
            changes: Mutex::default(),
        })
    }

    /// Like [`Self::push`], for a call by that role which may have changed something.
    pub fn push_change(&self, line: &[u8], role: &'static str) {
        self.push(line, true);
        let Some(path) = &self.rotated_path else {
            return;
        };
        match self.changes().entry(role) {
            Entry::Occupied(file) => file.get().push(line, true),
            Entry::Vacant(place) => {
                let path = path.with_extension(format!("changes-by-{role}"));
                match Self::writing_to(path, MAX_CHANGES_FILE_BYTES, None) {
                    Ok(file) => place.insert(file).push(line, true),
                    Err(_) => _ = LOST.fetch_add(1, Relaxed),
                }
            }
        }
    }

    fn changes(&self) -> MutexGuard<'_, BTreeMap<&'static str, AuditFile>> {
        self.changes.lock().expect("no holder of the lock panics")
    }

    /// It never blocks or fails. `line` has its newline.
    pub fn push(&self, line: &[u8], is_a_change: bool) {
        let mut waiting = lock(&self.waiting);
        if waiting.lines.len() < MAX_WAITING_BYTES << u8::from(is_a_change) {
            waiting.lines.extend_from_slice(line);
        } else {
            waiting.lost += 1;
            LOST.fetch_add(1, Relaxed);
        }
        let was_idle = mem::take(&mut waiting.is_idle);
        drop(waiting);
        if is_a_change || was_idle {
            self.writer.unpark();
        }
    }

    /// Waits a moment for all that has been pushed to be written.
    pub fn flush(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        self.flush_by(deadline);
        self.changes().values().for_each(|it| it.flush_by(deadline));
    }

    fn flush_by(&self, deadline: Instant) {
        let is_done = |it: &Waiting| it.lines.is_empty() && !it.is_writing;
        self.writer.unpark();
        while !is_done(&lock(&self.waiting)) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// `write` leaves in its argument what it has not written.
fn keep_writing(
    waiting: &Weak<Mutex<Waiting>>,
    mut write: impl FnMut(&mut &[u8]) -> io::Result<()>,
) {
    let (mut lines, mut unreported, mut has_failed) = (Vec::new(), 0, false);
    while let Some(waiting) = waiting.upgrade() {
        {
            let mut waiting = lock(&waiting);
            mem::swap(&mut lines, &mut waiting.lines);
            unreported += mem::take(&mut waiting.lost);
            waiting.is_writing = true;
        }
        let mut rest = &lines[..];
        if let Err(error) = write(&mut rest) {
            let lost = rest.iter().filter(|it| **it == b'\n').count() as u64;
            unreported += lost;
            LOST.fetch_add(lost, Relaxed);
            if !mem::replace(&mut has_failed, true) {
                warn!(%error, "cannot write the audit log, so its lines are being lost");
            }
        } else if unreported > 0 {
            let time =
                humantime::format_rfc3339_millis(SystemTime::now().max(SystemTime::UNIX_EPOCH));
            let note = format!("{{\"time\":\"{time}\",\"lost\":{unreported}}}\n");
            if write(&mut note.as_bytes()).is_ok() {
                (unreported, has_failed) = (0, false);
            }
        }
        let is_idle = {
            let mut waiting = lock(&waiting);
            waiting.is_writing = false;
            waiting.is_idle = lines.is_empty() && waiting.lines.is_empty() && unreported == 0;
            waiting.is_idle
        };
        lines.clear();
        thread::park_timeout(if is_idle { IDLE_SLEEP } else { WRITE_EVERY });
    }
}

struct Sink {
    /// `None` for what is not a regular file, and so is never rotated.
    path: Option<PathBuf>,
    file: File,
    max_bytes: u64,
    /// A crash or a full disk has cut its last line short.
    is_torn: bool,
}

impl Sink {
    fn open(path: &Path, max_bytes: u64) -> io::Result<Self> {
        let is_stdout = path == Path::new("-");
        let mut options = OpenOptions::new();
        let file = match is_stdout {
            true => io::stdout().as_fd().try_clone_to_owned()?.into(),
            false => (options.read(true).append(true).create(true).mode(0o640)).open(path)?,
        };
        // A link such as /dev/stdout is not ours to rename.
        let is_ours = !is_stdout && fs::symlink_metadata(path)?.is_file();
        let mut last = *b"\n";
        if let Some(at) = file.metadata()?.len().checked_sub(1).filter(|_| is_ours) {
            file.read_exact_at(&mut last, at)?;
        }
        Ok(Self {
            path: is_ours.then(|| path.into()),
            file,
            max_bytes,
            is_torn: last != *b"\n",
        })
    }

    fn write(&mut self, lines: &mut &[u8]) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        self.rotate()?;
        if self.is_torn {
            self.file.write_all(b"\n")?;
            self.is_torn = false;
        }
        while !lines.is_empty() {
            let fits = lines.get(..PIPE_BUF).filter(|_| self.path.is_none());
            let end = fits.and_then(|it| it.iter().rposition(|it| *it == b'\n'));
            match self
                .file
                .write(&lines[..end.map_or(lines.len(), |it| it + 1)])
            {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => (self.is_torn, *lines) = (lines[count - 1] != b'\n', &lines[count..]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Begins another file if this one is full, or if someone has moved it.
    fn rotate(&mut self) -> io::Result<()> {
        let Some(path) = &self.path else {
            return Ok(());
        };
        let ours = self.file.metadata()?;
        if fs::metadata(path).is_ok_and(|it| (it.dev(), it.ino()) == (ours.dev(), ours.ino())) {
            if ours.len() < self.max_bytes {
                return Ok(());
            }
            let older = |age| path.with_added_extension(format!("{age}"));
            for age in (2..FILES_KEPT).rev() {
                fs::rename(older(age - 1), older(age)).ok();
            }
            fs::rename(path, older(1))?;
        }
        *self = Self::open(path, self.max_bytes)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_disk_that_hangs_holds_up_nobody_and_loses_reads_before_changes_and_says_how_many() {
        let ((release, released), (written, read)) = (mpsc::channel::<()>(), mpsc::channel());
        let file = AuditFile::writing_with(move |lines| {
            released.recv().ok();
            let lines = String::from_utf8(mem::take(lines).to_vec()).unwrap();
            written.send(lines).map_err(io::Error::other)
        });
        let (file, line) = (file.unwrap(), "r".repeat(1023) + "\n");
        let pushed = (3 * MAX_WAITING_BYTES) >> 10;

        (0..pushed).for_each(|_| file.push(line.as_bytes(), false));
        file.push(b"change\n", true);
        drop(release);

        let (mut reads, mut changes, mut lost) = (0, 0, 0);
        while reads + changes + lost <= pushed {
            for line in read.recv_timeout(Duration::from_secs(120)).unwrap().lines() {
                match serde_json::from_str::<serde_json::Value>(line) {
                    Ok(note) => lost += note["lost"].as_u64().unwrap() as usize,
                    _ if line == "change" => changes += 1,
                    _ => reads += 1,
                }
            }
        }
        assert_eq!((reads + lost, changes), (pushed, 1));
        assert!(lost > 0 && lost_lines() >= lost as u64);
    }

    #[test]
    fn files_are_bounded_and_go_on_after_a_torn_line_or_a_move() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.jsonl");
        let text = |name: &str| fs::read_to_string(folder.path().join(name)).unwrap();
        fs::write(&path, "tor").unwrap();
        let mut sink = Sink::open(&path, 10).unwrap();
        let mut write = |line: &str| sink.write(&mut line.as_bytes()).unwrap();

        write("a\n");
        fs::rename(&path, folder.path().join("moved")).unwrap();
        (0..20).for_each(|nth| write(&format!("line {nth:04}\n")));

        assert_eq!(text("moved"), "tor\na\n");
        assert_eq!(text("audit.jsonl"), "line 0019\n");
        assert_eq!(text("audit.jsonl.7"), "line 0012\n");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), FILES_KEPT + 1);
    }
}
