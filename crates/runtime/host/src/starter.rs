//! Starts threads on a machine that may have no room for one, as when a unit has reached its `TasksMax`.

use std::{
    io,
    sync::{Arc, Mutex, OnceLock, mpsc},
    thread::{self, Builder, JoinHandle},
    time::Duration,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// A thread that is running, has ended, or has yet to start.
pub struct Started(Arc<OnceLock<Mutex<Option<JoinHandle<()>>>>>);

/// Work that outlasts a failure to start its thread, which drops all that it was given.
pub struct Pending<F>(Mutex<Option<F>>);

impl<T, F: FnOnce() -> T> Pending<F> {
    pub fn new(work: F) -> Self {
        Self(Mutex::new(Some(work)))
    }

    pub fn run(&self) -> T {
        let work = self.0.lock().expect("no holder panics").take();
        work.expect("only one thread starts")()
    }
}

/// Tries until there is room.
pub fn patiently<T>(mut start: impl FnMut() -> io::Result<T>) -> T {
    start().unwrap_or_else(|error| {
        tracing::warn!(%error, "work waits, since no thread can be started; raise TasksMax or the limit on processes");
        loop {
            thread::sleep(RETRY_INTERVAL);
            if let Ok(started) = start() {
                return started;
            }
        }
    })
}

/// Returns at once, since a server's loop calls it. If there is no room, the work begins as soon as there is.
pub fn start(name: &str, work: impl FnOnce() + Send + 'static) -> Started {
    let (name, work) = (name.to_owned(), Arc::new(Pending::new(work)));
    start_by(move || {
        let work = work.clone();
        Builder::new().name(name.clone()).spawn(move || work.run())
    })
}

fn start_by(mut attempt: impl FnMut() -> io::Result<JoinHandle<()>> + Send + 'static) -> Started {
    // Each caller bounds how many threads it has, and so this queue.
    static LATER: OnceLock<mpsc::Sender<Box<dyn FnOnce() + Send>>> = OnceLock::new();
    // Its thread begins with the first of all, while there is room.
    let later = LATER.get_or_init(|| {
        patiently(|| {
            let (later, waiting) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
            let starter = Builder::new().name("starter".into());
            starter.spawn(|| waiting.into_iter().for_each(|start| start()))?;
            Ok(later)
        })
    });
    let place = Arc::new(OnceLock::new());
    let started = Started(place.clone());
    let note = move |thread| _ = place.set(Mutex::new(Some(thread)));
    match attempt() {
        Ok(thread) => note(thread),
        Err(_) => (later.send(Box::new(move || note(patiently(attempt))))).expect("it never ends"),
    }
    started
}

impl Started {
    pub fn is_finished(&self) -> bool {
        let thread = self.0.get().map(|it| it.lock().expect("no holder panics"));
        thread.is_some_and(|it| it.as_ref().is_none_or(JoinHandle::is_finished))
    }

    pub fn join(self) {
        let thread = self.0.wait().lock().expect("no holder panics").take();
        // A panic has already been printed, and in a server has ended the process.
        drop(thread.map(JoinHandle::join));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    /// Bug 4011.
    #[test]
    fn work_that_finds_no_room_for_its_thread_holds_nobody_up_and_is_done_once_there_is() {
        static HAS_ROOM: AtomicBool = AtomicBool::new(false);
        static IS_DONE: AtomicBool = AtomicBool::new(false);
        let started = start_by(|| match HAS_ROOM.load(SeqCst) {
            true => Builder::new().spawn(|| IS_DONE.store(true, SeqCst)),
            false => Err(io::ErrorKind::WouldBlock.into()),
        });
        assert!(!started.is_finished());

        HAS_ROOM.store(true, SeqCst);
        started.join();

        assert!(IS_DONE.load(SeqCst));
    }
}
