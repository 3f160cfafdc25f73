//! Storage's threads, as coroutines on simulated time.
//!
//! One runs at a time, until it sleeps or waits for a lock, a disk or a peer. So a seed fixes their order, and a
//! process can be paused or killed in the middle of any job.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ptr::NonNull,
    rc::Rc,
    time::{Duration, Instant},
};

use corosensei::{Coroutine, CoroutineResult, Yielder};
use directory::GroupVersion;
use host::{Scheduler, WaitKey};

use crate::{stacks::Stack, world::FOUNDED};

/// Numbers a world's processes, on all its machines.
pub(crate) type Pid = u32;
type Wait = (WaitKey, Duration);
type Timer = (Duration, u64);

struct Thread {
    pid: Pid,
    coroutine: Coroutine<(), Wait, (), Stack>,
}

struct Blocked {
    thread: Thread,
    key: WaitKey,
    timer: Timer,
}

pub(crate) struct Threads {
    epoch: Instant,
    now: Cell<Duration>,
    /// Of the code that is running, which new threads inherit.
    pid: Cell<Pid>,
    queues: RefCell<Queues>,
}

#[derive(Default)]
struct Queues {
    ready: VecDeque<Thread>,
    /// By the number of the wait, which also breaks ties between timers.
    blocked: BTreeMap<u64, Blocked>,
    waits: u64,
    waiters: BTreeMap<WaitKey, Vec<u64>>,
    timers: BTreeSet<Timer>,
    /// The threads of each paused process that would otherwise be ready.
    paused: BTreeMap<Pid, Vec<Thread>>,
    spare_stacks: Vec<Stack>,
}

thread_local! {
    /// Of the coroutine that is running, if one is.
    static YIELDER: Cell<Option<NonNull<Yielder<(), Wait>>>> = const { Cell::new(None) };
}

/// Blocks the simulated thread that calls it, and returns true. It returns false at once on a real one, such as
/// those on which the log's engine recovers and purges.
pub(crate) fn wait(key: WaitKey, timeout: Duration) -> bool {
    let Some(yielder) = YIELDER.take() else {
        return false;
    };
    #[allow(unsafe_code)]
    // SAFETY: it is set only while its coroutine runs, which is therefore the caller, and it lives as long as that.
    let running = unsafe { yielder.as_ref() };
    GroupVersion::outside_any_scope(|| running.suspend((key, timeout)));
    YIELDER.set(Some(yielder));
    true
}

impl Threads {
    pub fn new() -> Rc<Self> {
        let (now, pid, queues) = Default::default();
        Rc::new(Self {
            epoch: Instant::now(),
            now,
            pid,
            queues,
        })
    }

    /// Does `work` as the main loop of a process, which may start and wake threads but never waits.
    pub fn as_process<T>(self: &Rc<Self>, pid: Pid, work: impl FnOnce() -> T) -> T {
        self.pid.set(pid);
        host::with_scheduler(self.clone(), work)
    }

    pub fn next_timer(&self) -> Option<Duration> {
        self.queues.borrow().timers.first().map(|(at, _)| *at)
    }

    pub fn advance_to(&self, now: Duration) {
        self.now.set(now);
        let mut queues = self.queues.borrow_mut();
        while let Some(&(_, wait)) = queues.timers.first().filter(|(at, _)| *at <= now) {
            queues.unblock(wait);
        }
    }

    /// Runs one thread until it blocks or ends. Returns whether any was ready.
    pub fn step(self: &Rc<Self>) -> bool {
        let Some(mut thread) = self.queues.borrow_mut().ready.pop_front() else {
            return false;
        };
        if let Some(paused) = self.queues.borrow_mut().paused.get_mut(&thread.pid) {
            paused.push(thread);
            return true;
        }
        // The engine keeps these figures for each real thread, and asserts that no other write added to them.
        raft_engine::take_perf_context();
        let outcome = self.as_process(thread.pid, || thread.coroutine.resume(()));
        let mut queues = self.queues.borrow_mut();
        match outcome {
            CoroutineResult::Yield((key, timeout)) => {
                queues.block(thread, key, self.now.get().saturating_add(timeout))
            }
            CoroutineResult::Return(()) => queues.spare_stacks.push(thread.coroutine.into_stack()),
        }
        true
    }

    pub fn pause(&self, pid: Pid) {
        self.queues.borrow_mut().paused.entry(pid).or_default();
    }

    pub fn resume(&self, pid: Pid) {
        let mut queues = self.queues.borrow_mut();
        let threads = queues.paused.remove(&pid);
        queues.ready.extend(threads.into_iter().flatten());
    }

    /// Lets time pass until the threads have ended, as they do once every process has been killed.
    /// `ignore` is to drop what they have said.
    pub fn run_out(self: &Rc<Self>, ignore: impl Fn()) {
        let limit = self.now.get() + Duration::from_secs(600);
        // During a panic, each lock that they released would be poisoned.
        while !std::thread::panicking() {
            self.as_process(0, &ignore);
            if !self.step() {
                let Some(at) = self.next_timer().filter(|at| *at < limit) else {
                    break;
                };
                self.advance_to(at);
            }
        }
        // Unwinding them would run destructors that wait.
        let Queues {
            ready,
            blocked,
            paused,
            ..
        } = self.queues.take();
        let is_clean = blocked.is_empty();
        mem::forget((ready, blocked, paused));
        assert!(
            is_clean || std::thread::panicking(),
            "a thread outlived its storage"
        );
    }
}

impl Queues {
    fn block(&mut self, thread: Thread, key: WaitKey, until: Duration) {
        self.waits += 1;
        let timer = (until, self.waits);
        if until != Duration::MAX {
            self.timers.insert(timer);
        }
        if key != WaitKey::NONE {
            self.waiters.entry(key).or_default().push(self.waits);
        }
        self.blocked
            .insert(self.waits, Blocked { thread, key, timer });
    }

    fn unblock(&mut self, wait: u64) {
        let Blocked { thread, key, timer } = self.blocked.remove(&wait).expect("it is blocked");
        self.timers.remove(&timer);
        if let Some(waiters) = self.waiters.get_mut(&key) {
            waiters.retain(|other| *other != wait);
            if waiters.is_empty() {
                self.waiters.remove(&key);
            }
        }
        self.ready.push_back(thread);
    }
}

impl Scheduler for Threads {
    fn now(&self) -> Instant {
        self.epoch + self.now.get()
    }

    fn since_1970(&self) -> Duration {
        FOUNDED + self.now.get()
    }

    fn spawn(&self, work: Box<dyn FnOnce()>) {
        struct Running;
        impl Drop for Running {
            fn drop(&mut self) {
                YIELDER.set(None);
            }
        }
        let mut queues = self.queues.borrow_mut();
        let stack = queues
            .spare_stacks
            .pop()
            .unwrap_or_else(|| Stack::new(queues.ready.len() + queues.blocked.len()));
        let coroutine = Coroutine::with_stack(stack, move |yielder, ()| {
            YIELDER.set(Some(yielder.into()));
            let _running = Running;
            work();
        });
        queues.ready.push_back(Thread {
            pid: self.pid.get(),
            coroutine,
        });
    }

    fn wait(&self, key: WaitKey, timeout: Duration) {
        assert!(
            wait(key, timeout),
            "a server's main loop waited for its storage"
        );
    }

    fn wake(&self, key: WaitKey) {
        let mut queues = self.queues.borrow_mut();
        for wait in queues.waiters.remove(&key).into_iter().flatten() {
            queues.unblock(wait);
        }
    }
}
