//! Threads that open and answer datagrams when there are too many for the loop.
//!
//! All read the one socket. With a socket each (`SO_REUSEPORT`) they could not sleep at low load, and the
//! kernel would divide a router's few ports among them unevenly.

use std::{
    io,
    sync::mpsc::{self, RecvTimeoutError, TryRecvError},
    thread::{self, JoinHandle},
    time::Duration,
};

use server::{Replies, ToWorker, Worker};

use crate::{
    clock,
    inbox::{self, Input},
    vehicles::VehicleSocket,
};

/// A thread reads only while datagrams come fast enough to fill its turns, so it polls and is never woken.
const TURN: Duration = Duration::from_millis(2);
/// Several seconds of messages. A thread never waits for the loop, so the loop can safely wait for room.
const QUEUE: usize = 4096;

pub struct Receivers {
    queues: Vec<mpsc::SyncSender<ToWorker>>,
    threads: Vec<JoinHandle<()>>,
}

impl Receivers {
    pub fn start(
        workers: Vec<Worker>,
        socket: &VehicleSocket,
        inbox: &inbox::Sender,
    ) -> io::Result<Self> {
        let mut receivers = Self {
            queues: Vec::new(),
            threads: Vec::new(),
        };
        for (index, worker) in workers.into_iter().enumerate() {
            let (queue, messages) = mpsc::sync_channel(QUEUE);
            let (socket, inbox) = (socket.try_clone()?, inbox.clone());
            let thread = thread::Builder::new().name("receiver".into());
            receivers
                .threads
                .push(thread.spawn(move || run(index, worker, socket, &messages, &inbox))?);
            receivers.queues.push(queue);
        }
        Ok(receivers)
    }

    pub fn send(&self, worker: usize, message: ToWorker) {
        self.queues[worker]
            .send(message)
            .expect("threads outlive their queues");
    }
}

fn run(
    index: usize,
    mut worker: Worker,
    mut socket: VehicleSocket,
    messages: &mpsc::Receiver<ToWorker>,
    inbox: &inbox::Sender,
) {
    let (mut replies, mut woken_by) = (Replies::default(), None);
    // When the first of the turns began that have each left datagrams unread.
    let mut behind_since = None;
    loop {
        let turn_began = clock::now();
        loop {
            match woken_by.take().map_or_else(|| messages.try_recv(), Ok) {
                Ok(message) => worker.on_message(clock::now(), message, &mut replies),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            }
        }
        let (now, began) = (clock::now(), behind_since.take().unwrap_or(turn_began));
        let reads = worker.reads_socket(now);
        if reads {
            worker.on_input_delay(now, now - began);
            socket.note_readable();
            socket
                .receive(worker.is_healthy(), |now, path, datagram| {
                    worker.on_datagram(now, path, datagram, &mut replies)
                })
                .expect("a bound socket can be read");
            behind_since = socket.is_backed_up().then_some(began);
        }
        let message = worker.end_turn(clock::now(), &mut replies);
        if let Some(message) = message {
            inbox.send(Input::Worker(
                index,
                Box::new(message),
                socket.take_counters(),
            ));
        }
        socket.send(&mut replies);

        let now = clock::now();
        let due = worker.next_turn(now).unwrap_or(Duration::MAX);
        if !reads {
            woken_by = match messages.recv_timeout(due.saturating_sub(now)) {
                Ok(message) => Some(message),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
        } else if behind_since.is_none() {
            thread::sleep(due.min(turn_began + TURN).saturating_sub(now));
        }
    }
}

/// Waits, so that nothing meant for this server can reach the one that replaces it.
impl Drop for Receivers {
    fn drop(&mut self) {
        self.queues.clear();
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}
