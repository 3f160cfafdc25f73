//! A thread that works on batches for the loop, and sleeps when it has none.

use std::{
    io,
    sync::mpsc,
    thread::{self, JoinHandle},
};

/// Its queues need no bounds, since each batch comes back and the loop has only a few.
pub struct Helper<B> {
    /// `None` only while dropping.
    thread: Option<(mpsc::Sender<B>, JoinHandle<()>)>,
    done: mpsc::Receiver<B>,
}

impl<B: Send + 'static> Helper<B> {
    /// `notify` is called once a worked batch can be taken.
    pub fn start(
        name: &str,
        mut work: impl FnMut(&mut B) + Send + 'static,
        notify: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let ((to_do, queue), (finished, done)) = (mpsc::channel(), mpsc::channel());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            for mut batch in queue {
                work(&mut batch);
                finished.send(batch).expect("dropping waits for the thread");
                notify();
            }
        })?;
        Ok(Self {
            thread: Some((to_do, thread)),
            done,
        })
    }

    pub fn give(&self, batch: B) {
        let (to_do, _) = self.thread.as_ref().expect("it is not being dropped");
        to_do.send(batch).expect("the thread outlives its queue");
    }

    pub fn take(&self) -> Option<B> {
        self.done.try_recv().ok()
    }
}

/// Waits, so that a server that stops sends the acks that it has decided on.
impl<B> Drop for Helper<B> {
    fn drop(&mut self) {
        if let Some((to_do, thread)) = self.thread.take() {
            drop(to_do);
            thread.join().ok();
        }
    }
}
