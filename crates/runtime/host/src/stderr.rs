//! Standard error, written by a thread of its own, so that a reader which stops holds up nothing else.

use std::{
    io::{self, Write},
    sync::{
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};

/// About 2 MB. A further line is dropped, and counted.
const MAX_WAITING_LINES: usize = 8192;
/// How long a process that is ending waits for the reader.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static IS_QUEUED: AtomicBool = AtomicBool::new(false);
static WAITING: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);

/// Takes each write as one line. It never blocks or fails.
#[derive(Clone)]
pub struct Queue(SyncSender<Vec<u8>>);

impl Queue {
    pub fn start() -> io::Result<Self> {
        let (queue, lines) = sync_channel::<Vec<u8>>(MAX_WAITING_LINES);
        thread::Builder::new().name("stderr".into()).spawn(|| {
            for line in lines {
                settle(io::stderr().write_all(&line).is_err());
            }
        })?;
        IS_QUEUED.store(true, SeqCst);
        Ok(Self(queue))
    }
}

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        WAITING.fetch_add(1, SeqCst);
        if self.0.try_send(line.into()).is_err() {
            settle(true);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn settle(is_dropped: bool) {
    DROPPED.fetch_add(is_dropped.into(), SeqCst);
    WAITING.fetch_sub(1, SeqCst);
}

/// Those for which there was no room, or that could not be written.
pub fn dropped_lines() -> u64 {
    DROPPED.load(SeqCst)
}

/// Waits a moment for the queue to empty.
pub fn flush() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while WAITING.load(SeqCst) > 0 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Lets the queue empty before the process's last words. It calls `end` soon after, in case those block.
pub fn before_last_words(end: fn() -> !) {
    // Any other command may well be writing to a pager.
    if !IS_QUEUED.load(SeqCst) {
        return;
    }
    let deadline = thread::Builder::new().spawn(move || {
        thread::sleep(2 * FLUSH_TIMEOUT);
        end()
    });
    drop(deadline);
    flush();
}
