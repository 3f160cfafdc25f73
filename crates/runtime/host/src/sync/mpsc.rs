//! Channels whose senders never wait.

pub use std::sync::mpsc::{RecvError, RecvTimeoutError, SendError, TrySendError};
use std::{
    iter,
    sync::{
        Arc,
        mpsc::{self, TryRecvError},
    },
    time::Duration,
};

use crate::{
    WaitKey,
    scheduler::{simulated, wake},
    time::Instant,
};

pub struct Sender<T>(mpsc::Sender<T>, Waker);

pub struct SyncSender<T>(mpsc::SyncSender<T>, Waker);

/// The allocation gives the channel an address to wait for.
pub struct Receiver<T>(mpsc::Receiver<T>, Arc<u8>);

struct Waker(Arc<u8>);

impl Waker {
    fn wake(&self) {
        wake(WaitKey::of(&*self.0));
    }
}

impl Drop for Waker {
    fn drop(&mut self) {
        self.wake();
    }
}

pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let ((sender, receiver), address) = (mpsc::channel(), Arc::new(0));
    (
        Sender(sender, Waker(address.clone())),
        Receiver(receiver, address),
    )
}

pub fn sync_channel<T>(bound: usize) -> (SyncSender<T>, Receiver<T>) {
    assert!(bound > 0, "a simulated receiver cannot be met halfway");
    let ((sender, receiver), address) = (mpsc::sync_channel(bound), Arc::new(0));
    (
        SyncSender(sender, Waker(address.clone())),
        Receiver(receiver, address),
    )
}

impl<T> Sender<T> {
    pub fn send(&self, value: T) -> Result<(), SendError<T>> {
        self.0.send(value).map(|()| self.1.wake())
    }
}

impl<T> SyncSender<T> {
    pub fn try_send(&self, value: T) -> Result<(), TrySendError<T>> {
        self.0.try_send(value).map(|()| self.1.wake())
    }
}

impl<T> Receiver<T> {
    pub fn recv(&self) -> Result<T, RecvError> {
        let Some(scheduler) = simulated() else {
            return self.0.recv();
        };
        loop {
            match self.0.try_recv() {
                Err(TryRecvError::Empty) => scheduler.wait(WaitKey::of(&*self.1), Duration::MAX),
                received => return received.map_err(|_| RecvError),
            }
        }
    }

    pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
        let Some(scheduler) = simulated() else {
            return self.0.recv_timeout(timeout);
        };
        let began = Instant::now();
        loop {
            match (self.0.try_recv(), timeout.saturating_sub(began.elapsed())) {
                (Err(TryRecvError::Empty), Duration::ZERO) => {
                    return Err(RecvTimeoutError::Timeout);
                }
                (Err(TryRecvError::Empty), left) => scheduler.wait(WaitKey::of(&*self.1), left),
                (received, _) => return received.map_err(|_| RecvTimeoutError::Disconnected),
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        iter::from_fn(|| self.recv().ok())
    }

    pub fn try_iter(&self) -> impl Iterator<Item = T> {
        self.0.try_iter()
    }
}
