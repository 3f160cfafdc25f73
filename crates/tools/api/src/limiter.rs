//! Keeps a client from making an overload worse.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use types::{QueryKind, Refusal, RetryBudget, Throttle};
use wire::{SessionId, ShardId};

use crate::{
    Error,
    connections::{Connections, MAX_READS_TO_A_SERVER},
};

/// Each also takes a descriptor here, and when every server is slow at once they must not take them all.
const MAX_READS: usize = 8000;

/// A patient caller that has longer left than this asks again for a shard that did not answer. With less, its time is
/// better spent at another server.
const OUTAGE_NEEDS: Duration = Duration::from_secs(10);

const POISONED: &str = "no holder of the lock panics";

/// Shared by a client's clones.
pub struct Limiter {
    started: Instant,
    retries: Mutex<RetryBudget>,
    /// By address. Each read under way holds a clone.
    under_way: Mutex<HashMap<String, Arc<Connections>>>,
    /// Likewise, for every address.
    all_under_way: Arc<()>,
    /// A refusal costs both ends nearly as much HTTP as an answer, so most of an excess is refused here.
    throttles: Mutex<HashMap<(String, Lane), Throttle>>,
}

/// Reads that are likely to be refused together. Some have no one shard.
pub type Lane = (QueryKind, Option<ShardId>);

/// A client does not know how shards have split, so all the sessions of one root share a lane. Servers have one for
/// each shard.
pub fn lane_of(kind: QueryKind, session: SessionId) -> Lane {
    (kind, Some(session.prefix().root()))
}

impl Limiter {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            retries: Mutex::default(),
            under_way: Mutex::default(),
            all_under_way: Arc::default(),
            throttles: Mutex::default(),
        }
    }

    /// Tries `read`, which is given the time left, until it is not refused for overload or may not be retried.
    pub async fn read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        address: &str,
        lane: Lane,
        timeout: Duration,
        is_patient: bool,
        mut read: impl FnMut(Duration) -> F,
    ) -> Result<T, Error> {
        let (began, retries) = (Instant::now(), || self.retries.lock().expect(POISONED));
        let time_left = || timeout.saturating_sub(began.elapsed());
        retries().on_first_try();
        loop {
            let mut read_on = async |connections: &Connections| {
                let outcome = connections.run(time_left(), || read(time_left())).await;
                outcome.unwrap_or(Err(Error::Refused(Refusal::OVERLOADED)))
            };
            let outcome = match self.take_place(address) {
                Some((connections, _place)) if is_patient => read_on(&connections).await,
                Some((connections, _place))
                    if self.throttle(address, lane, |it| it.admits(self.started.elapsed())) =>
                {
                    let outcome = read_on(&connections).await;
                    self.throttle(
                        address,
                        lane,
                        match outcome.as_ref().err().and_then(Error::retry_after) {
                            Some(_) => Throttle::on_refused,
                            None => Throttle::on_accepted,
                        },
                    );
                    outcome
                }
                // The server has been refusing most, so a retry would fare no better.
                Some(_) => return Err(Error::Refused(Refusal::OVERLOADED)),
                None => Err(Error::Refused(Refusal::OVERLOADED)),
            };
            let wait = match &outcome {
                Err(Error::Refused(Refusal::Unavailable(_)))
                    if is_patient && time_left() > OUTAGE_NEEDS =>
                {
                    Refusal::OVERLOADED.retry_after()
                }
                outcome => outcome.as_ref().err().and_then(Error::retry_after),
            };
            let Some(wait) = wait else {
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

    fn throttle<T>(&self, address: &str, lane: Lane, with: impl FnOnce(&mut Throttle) -> T) -> T {
        with(
            self.throttles
                .lock()
                .expect(POISONED)
                .entry((address.into(), lane))
                .or_default(),
        )
    }

    fn take_place(&self, address: &str) -> Option<(Arc<Connections>, Arc<()>)> {
        let mut under_way = self.under_way.lock().expect(POISONED);
        let places = under_way.entry(address.into()).or_default();
        let has_room = Arc::strong_count(places) <= MAX_READS_TO_A_SERVER
            && Arc::strong_count(&self.all_under_way) <= MAX_READS;
        has_room.then(|| (places.clone(), self.all_under_way.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const LANE: Lane = (QueryKind::Latest, None);

    #[tokio::test]
    async fn few_reads_are_sent_to_a_server_that_refuses_them_and_other_kinds_still_are() {
        let (limiter, mut sent) = (Limiter::new(), 0);
        for _ in 0..5000 {
            let refuse = |_| {
                sent += 1;
                ready(Err::<(), _>(Error::Refused(Refusal::OVERLOADED)))
            };
            limiter
                .read("a", LANE, Duration::ZERO, false, refuse)
                .await
                .unwrap_err();
        }
        assert!(sent < 2500, "{sent}");
        let other = limiter.read("a", (QueryKind::Older, None), MINUTE, false, |_| {
            ready(Ok(()))
        });
        assert!(other.await.is_ok());
    }

    #[tokio::test]
    async fn only_a_patient_caller_outlasts_the_budget() {
        for is_patient in [false, true] {
            let mut refusals = 0..1000;
            let outcome = Limiter::new()
                .read("a", LANE, MINUTE, is_patient, |_| {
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
    async fn only_a_patient_caller_with_time_to_spare_asks_again_for_a_silent_shard() {
        for (is_patient, timeout) in [(true, MINUTE), (true, OUTAGE_NEEDS), (false, MINUTE)] {
            let mut refusal = Some(Refusal::Unavailable(directory::LogId::Control));
            let read = |_| ready(refusal.take().map_or(Ok(()), |it| Err(Error::Refused(it))));
            let outcome = Limiter::new()
                .read("a", LANE, timeout, is_patient, read)
                .await;
            assert_eq!(outcome.is_ok(), (is_patient, timeout) == (true, MINUTE));
        }
    }

    #[test]
    fn reads_at_many_servers_are_bounded_together() {
        let limiter = Limiter::new();
        let place = |nth: usize| limiter.take_place(&(nth % 30).to_string());
        assert_eq!(
            Vec::from_iter((0..20_000).filter_map(place)).len(),
            MAX_READS
        );
    }

    #[tokio::test]
    async fn a_read_that_would_need_one_connection_too_many_is_refused_without_being_sent() {
        let limiter = Limiter::new();
        let mut places = Vec::from_iter(std::iter::from_fn(|| limiter.take_place("a")).take(4000));
        let is_sent = async |address| {
            limiter
                .read(address, LANE, Duration::ZERO, false, |_| ready(Ok(())))
                .await
                .is_ok()
        };

        assert_eq!([is_sent("a").await, is_sent("b").await], [false, true]);
        places.pop();
        assert!(is_sent("a").await);
    }
}
