//! A server's receiver threads. Each falls behind the loop at random, as a thread does that is short of CPU.

use std::{collections::VecDeque, time::Duration};

use rand::Rng;
use server::{FromWorker, Outbox, ReturnPath, Server, ToWorker, Worker};

/// Low enough for a few vehicles to wake the workers, and high enough for them to go back to sleep.
const WAKE_ABOVE_PER_S: u64 = 40;
const MISSES_A_TURN: f64 = 0.3;
/// More are dropped, as by a socket's buffer.
const MAX_WAITING: usize = 32_000;

pub(crate) struct Workers {
    each: Vec<(Worker, VecDeque<ToWorker>)>,
    /// The datagrams that the loop has left to them.
    waiting: VecDeque<(ReturnPath, Vec<u8>)>,
    to_loop: Vec<(usize, FromWorker)>,
}

impl Workers {
    pub fn start(server: &mut Server, count: usize) -> Self {
        let workers = server.add_workers(count, WAKE_ABOVE_PER_S).into_iter();
        Self {
            each: workers.map(|worker| (worker, VecDeque::new())).collect(),
            waiting: VecDeque::new(),
            to_loop: Vec::new(),
        }
    }

    pub fn push(&mut self, path: ReturnPath, datagram: Vec<u8>) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back((path, datagram));
        }
    }

    /// Gives the loop their messages, and any datagrams that they have left to it. Returns the paths of those.
    pub fn before_turn(
        &mut self,
        now: Duration,
        server: &mut Server,
        out: &mut Outbox,
    ) -> Vec<ReturnPath> {
        let mut read = Vec::new();
        for (worker, message) in self.to_loop.drain(..) {
            server.on_worker(now, worker, message, out);
        }
        while server.reads_socket()
            && let Some((path, datagram)) = self.waiting.pop_front()
        {
            server.on_datagram(now, path, &datagram, out);
            read.push(path);
        }
        read
    }

    /// Gives most of them a turn. Returns the paths of the datagrams that they read.
    pub fn after_turn(
        &mut self,
        now: Duration,
        out: &mut Outbox,
        rng: &mut impl Rng,
    ) -> Vec<ReturnPath> {
        for (worker, message) in out.to_workers.drain(..) {
            self.each[worker].1.push_back(message);
        }
        let mut read = Vec::new();
        for (index, (worker, messages)) in self.each.iter_mut().enumerate() {
            if rng.random_bool(MISSES_A_TURN) {
                continue;
            }
            for message in messages.drain(..) {
                worker.on_message(now, message, &mut out.replies);
            }
            if worker.reads_socket(now) {
                worker.on_input_delay(now, Duration::ZERO);
                let share = rng.random_range(0..=self.waiting.len());
                for (path, datagram) in self.waiting.drain(..share) {
                    worker.on_datagram(now, path, &datagram, &mut out.replies);
                    read.push(path);
                }
            }
            let message = worker.end_turn(now, &mut out.replies);
            self.to_loop.extend(message.map(|message| (index, message)));
        }
        read
    }

    pub fn next_turn(&self, now: Duration) -> Duration {
        let has_messages = self.each.iter().any(|(_, messages)| !messages.is_empty());
        if has_messages || !self.waiting.is_empty() || !self.to_loop.is_empty() {
            return now;
        }
        let due = self
            .each
            .iter()
            .filter_map(|(worker, _)| worker.next_turn(now));
        due.min().unwrap_or(Duration::MAX)
    }
}
