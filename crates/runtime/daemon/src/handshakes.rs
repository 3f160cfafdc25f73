//! Threads for the curve arithmetic of vehicles' handshakes, which takes some 300 µs each.

use std::{
    io,
    num::NonZero,
    ops::RangeInclusive,
    sync::{Arc, Mutex, mpsc},
    thread::{self, JoinHandle},
};

use server::Handshake;

use crate::inbox::{self, Input};

/// Few enough to spread over the threads and come back within a few turns.
const BATCH: usize = 16;
/// They give way to the loop, so each core can have one. Eight make some 45,000 handshakes a second.
const THREADS: RangeInclusive<usize> = 2..=8;

/// The server bounds how many handshakes are out, and so the queue.
pub struct Workers {
    /// `None` only while dropping.
    batches: Option<mpsc::Sender<Vec<Handshake>>>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(count: Option<usize>, inbox: &inbox::Sender) -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let count = count.unwrap_or(cores.clamp(*THREADS.start(), *THREADS.end()));
        let (batches, queue) = mpsc::channel();
        let queue = Arc::new(Mutex::new(queue));
        let threads = (0..count).map(|_| {
            let (queue, inbox) = (queue.clone(), inbox.clone());
            thread::Builder::new()
                .name("handshakes".into())
                .spawn(move || work(&queue, &inbox))
        });
        Ok(Self {
            batches: Some(batches),
            threads: threads.collect::<io::Result<_>>()?,
        })
    }

    pub fn submit(&self, handshakes: &mut Vec<Handshake>) {
        let mut handshakes = handshakes.drain(..);
        while let Some(batches) = &self.batches
            && handshakes.len() > 0
        {
            batches
                .send(handshakes.by_ref().take(BATCH).collect())
                .expect("workers outlive the queue");
        }
    }
}

fn work(queue: &Mutex<mpsc::Receiver<Vec<Handshake>>>, inbox: &inbox::Sender) {
    // Reports win a fight for the CPU, yet handshakes never starve.
    host::thread::lower_priority();
    let next = || queue.lock().ok()?.recv().ok();
    while let Some(batch) = next() {
        inbox.send(Input::Handshakes(
            batch.into_iter().map(Handshake::work).collect(),
        ));
    }
}

/// Waits, so that nothing meant for this server can reach the one that replaces it.
impl Drop for Workers {
    fn drop(&mut self) {
        self.batches = None;
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}
