//! Keeps a client from making an overload worse.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use types::{Refusal, RetryBudget};

use crate::Error;

/// Each has a connection. A server allows an identity 256, and it takes a TLS handshake to be told so, which
/// costs both ends more than most reads do.
const MAX_READS_TO_A_SERVER: usize = 200;

const POISONED: &str = "no holder of the lock panics";

/// Shared by a client's clones.
pub struct Limiter {
    started: Instant,
    retries: Mutex<RetryBudget>,
    /// By address. Each read under way holds a clone.
    under_way: Mutex<HashMap<String, Arc<()>>>,
}

impl Limiter {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            retries: Mutex::default(),
            under_way: Mutex::default(),
        }
    }

    /// Tries `read`, which is given the time left, until it is not refused for overload or may not be retried.
    pub async fn read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        address: &str,
        timeout: Duration,
        is_patient: bool,
        mut read: impl FnMut(Duration) -> F,
    ) -> Result<T, Error> {
        let (began, retries) = (Instant::now(), || self.retries.lock().expect(POISONED));
        let time_left = || timeout.saturating_sub(began.elapsed());
        retries().on_first_try();
        loop {
            let outcome = match self.take_place(address) {
                Ok(_place) => read(time_left()).await,
                Err(refusal) => Err(refusal),
            };
            let Some(wait) = outcome.as_ref().err().and_then(Error::retry_after) else {
                return outcome;
            };
            // Up to twice as long, or callers that were refused together would come back together.
            let now = self.started.elapsed();
            let wait = wait.mul_f64(1.0 + f64::from(now.subsec_micros() % 1000) / 1000.0);
            if wait * 2 >= time_left() || !(is_patient || retries().spend(now)) {
                return outcome;
            }
            tokio::time::sleep(wait).await;
        }
    }

    fn take_place(&self, address: &str) -> Result<Arc<()>, Error> {
        let mut under_way = self.under_way.lock().expect(POISONED);
        let places = under_way.entry(address.into()).or_default();
        let has_room = Arc::strong_count(places) <= MAX_READS_TO_A_SERVER;
        has_room
            .then(|| places.clone())
            .ok_or(Error::Refused(Refusal::OVERLOADED))
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn only_a_patient_caller_outlasts_the_budget() {
        for is_patient in [false, true] {
            let mut refusals = 0..5000;
            let outcome = Limiter::new()
                .read("a", MINUTE, is_patient, |_| {
                    ready(match refusals.next() {
                        Some(_) => Err(Error::Refused(Refusal::Overloaded { retry_after_ms: 0 })),
                        None => Ok(()),
                    })
                })
                .await;
            assert_eq!(outcome.is_ok(), is_patient);
        }
    }

    #[tokio::test]
    async fn a_read_that_would_need_one_connection_too_many_is_refused_without_being_sent() {
        let limiter = Limiter::new();
        let mut places =
            Vec::from_iter(std::iter::from_fn(|| limiter.take_place("a").ok()).take(1000));
        let is_sent = async |address| {
            limiter
                .read(address, Duration::ZERO, false, |_| ready(Ok(())))
                .await
                .is_ok()
        };

        assert_eq!([is_sent("a").await, is_sent("b").await], [false, true]);
        places.pop();
        assert!(is_sent("a").await);
    }
}
