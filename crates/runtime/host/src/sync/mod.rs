//! Locks and channels. None is poisoned: a panic on any thread stops the server.

pub mod mpsc;

use std::{
    ops::{Deref, DerefMut},
    sync::{self, TryLockError, TryLockResult},
    time::Duration,
};

use crate::{
    WaitKey,
    scheduler::{simulated, wake},
    time::Instant,
};

const POISONED: &str = "a panic on any thread stops the server";

#[derive(Default)]
pub struct Mutex<T>(sync::Mutex<T>);

pub struct MutexGuard<'a, T> {
    guard: sync::MutexGuard<'a, T>,
    mutex: &'a Mutex<T>,
    _waker: WakeOnDrop,
}

struct WakeOnDrop(WaitKey);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        wake(self.0);
    }
}

/// A simulated thread must not block the real one, which the lock's holder shares.
fn acquire<G>(
    key: WaitKey,
    try_lock: impl Fn() -> TryLockResult<G>,
    lock: impl FnOnce() -> sync::LockResult<G>,
) -> G {
    loop {
        match try_lock() {
            Ok(guard) => return guard,
            Err(TryLockError::Poisoned(_)) => panic!("{POISONED}"),
            Err(TryLockError::WouldBlock) => match simulated() {
                Some(scheduler) => scheduler.wait(key, Duration::MAX),
                None => return lock().expect(POISONED),
            },
        }
    }
}

impl<T> Mutex<T> {
    pub const fn new(value: T) -> Self {
        Self(sync::Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        let key = WaitKey::of(self);
        let guard = acquire(key, || self.0.try_lock(), || self.0.lock());
        MutexGuard {
            guard,
            mutex: self,
            _waker: WakeOnDrop(key),
        }
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.guard
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.guard
    }
}

#[derive(Default)]
pub struct Condvar(sync::Condvar);

impl Condvar {
    pub fn notify_all(&self) {
        self.0.notify_all();
        wake(WaitKey::of(self));
    }

    pub fn wait_timeout_while<'a, T>(
        &self,
        mut held: MutexGuard<'a, T>,
        timeout: Duration,
        mut condition: impl FnMut(&mut T) -> bool,
    ) -> MutexGuard<'a, T> {
        let Some(scheduler) = simulated() else {
            let (guard, _) = self
                .0
                .wait_timeout_while(held.guard, timeout, condition)
                .expect(POISONED);
            return MutexGuard { guard, ..held };
        };
        let (began, mutex) = (Instant::now(), held.mutex);
        while condition(&mut held) && began.elapsed() < timeout {
            drop(held);
            scheduler.wait(WaitKey::of(self), timeout - began.elapsed());
            held = mutex.lock();
        }
        held
    }
}

/// It guards no value, but only keeps a writer and readers apart.
#[derive(Default)]
pub struct RwLock(sync::RwLock<()>);

pub struct RwLockReadGuard<'a> {
    _guard: sync::RwLockReadGuard<'a, ()>,
    _waker: WakeOnDrop,
}

pub struct RwLockWriteGuard<'a> {
    _guard: sync::RwLockWriteGuard<'a, ()>,
    _waker: WakeOnDrop,
}

impl RwLock {
    pub fn try_read(&self) -> Option<RwLockReadGuard<'_>> {
        Some(RwLockReadGuard {
            _guard: self.0.try_read().ok()?,
            _waker: WakeOnDrop(WaitKey::of(self)),
        })
    }

    pub fn write(&self) -> RwLockWriteGuard<'_> {
        let key = WaitKey::of(self);
        let _guard = acquire(key, || self.0.try_write(), || self.0.write());
        RwLockWriteGuard {
            _guard,
            _waker: WakeOnDrop(key),
        }
    }
}
