//! Threads.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use crate::{
    Scheduler, WaitKey,
    scheduler::{simulated, wake},
    starter::{self, Pending, Started, patiently},
    with_scheduler,
};

pub struct JoinHandle(Thread);

enum Thread {
    Real(Started),
    Simulated { is_finished: Arc<AtomicBool> },
}

/// It neither fails nor waits. If the machine has no room for a thread, the work begins once it has.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle {
    let Some(scheduler) = simulated() else {
        return JoinHandle(Thread::Real(starter::start(name, work)));
    };
    let is_finished = Arc::new(AtomicBool::new(false));
    let handle = JoinHandle(Thread::Simulated {
        is_finished: is_finished.clone(),
    });
    scheduler.spawn(Box::new(move || {
        work();
        is_finished.store(true, Ordering::Relaxed);
        wake(WaitKey::of(&*is_finished));
    }));
    handle
}

impl JoinHandle {
    pub fn is_finished(&self) -> bool {
        match &self.0 {
            Thread::Real(thread) => thread.is_finished(),
            Thread::Simulated { is_finished } => is_finished.load(Ordering::Relaxed),
        }
    }

    pub fn join(self) {
        match self.0 {
            Thread::Real(thread) => thread.join(),
            Thread::Simulated { is_finished } => {
                let scheduler = simulated().expect("a simulated thread is joined by another");
                while !is_finished.load(Ordering::Relaxed) {
                    scheduler.wait(WaitKey::of(&*is_finished), Duration::MAX);
                }
            }
        }
    }
}

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// From now on a panic on any thread ends the process, unless it is within [`catch_panic`].
pub fn abort_on_panic() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if IS_CATCHING.get() {
            return print(panic);
        }
        crate::stderr::before_last_words(std::process::abort);
        print(panic);
        std::process::abort();
    }));
}

/// For a library that panics when the disk fails beneath it, or at false input. `None` if it did.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Option<T> {
    IS_CATCHING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(false);
    outcome.ok()
}

/// Gives the calling thread a third of an ordinary thread's share of a busy processor. With much less, it could
/// hold up an ordinary one that wants a lock from it.
pub fn lower_priority() {
    if simulated().is_none() {
        // On Linux, niceness belongs to the thread. A failure costs only the preference.
        rustix::process::nice(5).ok();
        ask_for_slices(Duration::ZERO);
    }
}

/// Lets the calling thread, and those that it starts, take a core sooner from one of [lower priority](lower_priority).
/// Their share stays the same. Linux heeds this from 6.12 on.
pub fn wake_promptly() {
    ask_for_slices(Duration::from_micros(500));
}

/// Zero asks for the usual length. A failure costs only the preference.
#[expect(unsafe_code, reason = "rustix has no sched_setattr")]
fn ask_for_slices(length: Duration) {
    // SAFETY: it holds only integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes, which `attributes` has.
    let read = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    if read == 0 && attributes.sched_policy == libc::SCHED_OTHER as u32 {
        attributes.sched_runtime = length.as_nanos() as u64;
        // SAFETY: the kernel reads only as many bytes as it has said there that it wrote.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

pub fn sleep(span: Duration) {
    match simulated() {
        Some(_) if span.is_zero() => {}
        Some(scheduler) => scheduler.wait(WaitKey::NONE, span),
        None => thread::sleep(span),
    }
}

/// Gives each input a thread, for work that mostly waits. Those for which there is no room are taken in turn, as all are in a simulation.
pub fn map_in_parallel<T: Send, U: Send, const N: usize>(
    inputs: [T; N],
    work: impl Fn(T) -> U + Sync,
) -> [U; N] {
    if simulated().is_some() {
        return inputs.map(work);
    }
    let all = inputs.map(|input| Pending::new(|| work(input)));
    thread::scope(|scope| {
        let start = |it| thread::Builder::new().spawn_scoped(scope, move || Pending::run(it));
        let threads = all.each_ref().map(|it| (it, start(it)));
        threads.map(|(it, thread)| match thread {
            Ok(thread) => (thread.join()).expect("a panic on any thread stops the server"),
            Err(_) => it.run(),
        })
    })
}

/// Fails unless so many more threads could run just now.
pub fn check_room_for(count: usize) -> std::io::Result<()> {
    let gate = std::sync::RwLock::new(());
    thread::scope(|scope| {
        let closed = gate.write();
        let start = |_| thread::Builder::new().spawn_scoped(scope, || drop(gate.read()));
        let threads = Vec::from_iter((0..count).map(start));
        drop(closed);
        threads
            .into_iter()
            .try_for_each(|it| it.map(|it| drop(it.join())))
    })
}

/// Does `work` on a new thread of the machine's own, for a library that keeps state in thread-locals.
/// A simulation stands still meanwhile, so `work` must wait for no other thread. It waits until there is room for one.
pub fn with_fresh_locals<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let stopped_at = simulated().map(|scheduler| (scheduler.now(), scheduler.since_1970()));
    let work = Pending::new(|| match stopped_at {
        Some((now, since_1970)) => with_scheduler(Rc::new(Standstill { now, since_1970 }), work),
        None => work(),
    });
    thread::scope(|scope| {
        patiently(|| thread::Builder::new().spawn_scoped(scope, || work.run())).join()
    })
    .unwrap_or_else(|panic| panic::resume_unwind(panic))
}

/// Keeps the real clock out of a simulation, and turns what would be a deadlock into a panic.
struct Standstill {
    now: Instant,
    since_1970: Duration,
}

impl Scheduler for Standstill {
    fn now(&self) -> Instant {
        self.now
    }

    fn since_1970(&self) -> Duration {
        self.since_1970
    }

    fn spawn(&self, _: Box<dyn FnOnce()>) {
        panic!("a thread was started while the simulation stood still");
    }

    fn wait(&self, _: WaitKey, _: Duration) {
        panic!("a thread waited while the simulation stood still");
    }

    fn wake(&self, _: WaitKey) {}
}
