//! What a simulation provides in place of the kernel's scheduler.

use std::{
    cell::RefCell,
    ptr,
    rc::Rc,
    time::{Duration, Instant},
};

/// Runs one thread at a time, and switches only in [`wait`](Self::wait). So no wake-up is lost between
/// a look at some condition and the wait for it.
pub trait Scheduler {
    fn now(&self) -> Instant;

    fn since_1970(&self) -> Duration;

    fn spawn(&self, work: Box<dyn FnOnce()>);

    /// Blocks until `key` is woken or `timeout` has passed, as a futex does.
    fn wait(&self, key: WaitKey, timeout: Duration);

    /// Wakes all that wait for `key`.
    fn wake(&self, key: WaitKey);
}

/// The address of what a thread is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaitKey(usize);

impl WaitKey {
    /// Nobody wakes this.
    pub const NONE: Self = Self(0);

    pub fn of<T>(awaited: &T) -> Self {
        Self(ptr::from_ref(awaited).addr())
    }
}

thread_local! {
    static SCHEDULER: RefCell<Option<Rc<dyn Scheduler>>> = const { RefCell::new(None) };
}

/// Within `work`, this thread's clock, sleeps, locks and new threads are `scheduler`'s.
pub fn with_scheduler<T>(scheduler: Rc<dyn Scheduler>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Rc<dyn Scheduler>>);
    impl Drop for Restore {
        fn drop(&mut self) {
            SCHEDULER.set(self.0.take());
        }
    }
    let _restore = Restore(SCHEDULER.replace(Some(scheduler)));
    work()
}

/// `None` outside a simulation.
pub(crate) fn simulated() -> Option<Rc<dyn Scheduler>> {
    SCHEDULER.with_borrow(Clone::clone)
}

pub(crate) fn wake(key: WaitKey) {
    if let Some(scheduler) = simulated() {
        scheduler.wake(key);
    }
}
