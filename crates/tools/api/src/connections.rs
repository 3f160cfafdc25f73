//! Keeps a client from dialling more connections just because a server's answers are late.
//!
//! A connection carries one read at a time, and its TLS handshake costs the server as much as several reads. So a read
//! waits for one to come free. Their number doubles in each round trip while answers are prompt, and otherwise creeps.

use std::{
    pin::pin,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::Semaphore,
    time::{self, Instant},
};

/// Each has a connection. A server allows an identity 2,048, and it takes a TLS handshake to be told so, which
/// costs both ends more than most reads do.
pub const MAX_READS_TO_A_SERVER: usize = 1800;
const FEWEST: usize = 128;
/// Longer than a read across an ocean takes.
const PROMPT: Duration = Duration::from_millis(400);
/// However late the answers are, there is one more this often. Reads of a silent shard then hold up no others for long.
const CREEP: Duration = Duration::from_millis(50);
/// Shorter than a server's, so that no call races the server's closing of its connection.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Those to one server.
pub struct Connections {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    allowed: usize,
    grew_at: Instant,
}

impl Default for Connections {
    fn default() -> Self {
        Self {
            free: Semaphore::new(FEWEST),
            state: Mutex::new(State {
                allowed: FEWEST,
                grew_at: Instant::now(),
            }),
        }
    }
}

impl Connections {
    /// Begins `read` once a connection is free for it. `None` if none was within `patience`.
    pub async fn run<F: Future>(
        &self,
        patience: Duration,
        read: impl FnOnce() -> F,
    ) -> Option<F::Output> {
        let asked = Instant::now();
        let (permit, has_waited) = match self.free.try_acquire() {
            Ok(permit) => (permit, false),
            Err(_) => {
                let mut waiting = pin!(self.free.acquire());
                loop {
                    let left = patience.checked_sub(asked.elapsed())?;
                    match time::timeout(left.min(CREEP), &mut waiting).await {
                        Ok(permit) => break (permit.expect("it is never closed"), true),
                        Err(_) => self.grow_after(CREEP),
                    }
                }
            }
        };
        let began = Instant::now();
        let outcome = read().await;
        if has_waited && began.elapsed() < PROMPT && self.free.available_permits() == 0 {
            self.grow_after(Duration::ZERO);
        }
        let mut state = self.state();
        let is_mostly_free = self.free.available_permits() > state.allowed / 2;
        if state.allowed > FEWEST && is_mostly_free && state.grew_at.elapsed() > IDLE_TIMEOUT {
            state.allowed -= 1;
            permit.forget();
        }
        Some(outcome)
    }

    fn grow_after(&self, pause: Duration) {
        let mut state = self.state();
        if state.allowed < MAX_READS_TO_A_SERVER && state.grew_at.elapsed() >= pause {
            (state.allowed, state.grew_at) = (state.allowed + 1, Instant::now());
            self.free.add_permits(1);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::future::{Either, join_all, select};

    use super::*;

    #[tokio::test]
    async fn a_server_that_does_not_answer_is_dialled_only_at_a_creep() {
        let (connections, began) = (Connections::default(), Instant::now());
        let dialled = std::cell::Cell::new(0);
        let read = || {
            dialled.set(dialled.get() + 1);
            pending::<()>()
        };
        let reads = join_all((0..1500).map(|_| connections.run(Duration::MAX, read)));
        let has_crept = async {
            while dialled.get() < FEWEST + 3 {
                time::sleep(CREEP).await;
            }
        };
        assert!(matches!(
            select(reads, pin!(has_crept)).await,
            Either::Right(_)
        ));
        let creeps = began.elapsed().div_duration_f32(CREEP) as usize;
        assert!(dialled.get() <= FEWEST + creeps, "{}", dialled.get());
    }

    #[tokio::test]
    async fn prompt_answers_earn_more_connections_while_reads_wait() {
        let connections = Connections::default();
        let reads = (0..5000).map(|_| connections.run(Duration::MAX, tokio::task::yield_now));
        assert!(join_all(reads).await.iter().all(Option::is_some));
        assert!(connections.state().allowed > 2 * FEWEST);
    }

    #[tokio::test]
    async fn a_read_with_no_time_left_is_not_begun_unless_a_connection_is_free() {
        let connections = Connections::default();
        let read = || connections.run(Duration::ZERO, async || ());
        let all = connections.free.acquire_many(FEWEST as u32).await;
        assert_eq!(read().await, None);
        drop(all);
        assert_eq!(read().await, Some(()));
    }
}
