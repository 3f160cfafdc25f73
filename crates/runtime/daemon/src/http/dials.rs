//! Paces callers' TLS handshakes while reports need the CPU.
//!
//! A connection carries one call at a time, so a reader whose answers are late dials more. Each handshake costs as much
//! as several queries, which makes the answers later still. A dial that waits here costs nothing, and its client
//! meanwhile sends the call on the first of its connections to come free.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{sync::Mutex as Line, time};
use types::Pressure;

/// While the CPU is short. At about 0.4 ms each, it is under a tenth of a core.
const ONE_EVERY: Duration = Duration::from_millis(5);
/// The floor, while it is full. Queries are then being refused, so more connections would carry no more of them.
const ONE_EVERY_WHEN_FULL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Dials {
    are_paced: AtomicBool,
    is_full: AtomicBool,
    /// Each address has one dial at most in the common line, so an operator's does not wait behind a reader's thousand.
    by_address: Mutex<HashMap<IpAddr, Arc<Line<()>>>>,
    common: Line<()>,
}

impl Dials {
    pub fn follow(&self, pressure: Pressure) {
        self.pace(pressure >= Pressure::Short);
        self.is_full.store(pressure == Pressure::Full, Relaxed);
    }

    fn pace(&self, are_paced: bool) {
        self.are_paced.store(are_paced, Relaxed);
    }

    pub async fn wait_for_turn(&self, from: IpAddr) {
        if !self.are_paced.load(Relaxed) {
            return;
        }
        let own = {
            let mut lines = self.by_address.lock().expect("no holder panics");
            lines.retain(|_, it| Arc::strong_count(it) > 1);
            lines.entry(from).or_default().clone()
        };
        let _places = (own.lock().await, self.common.lock().await);
        if self.is_full.load(Relaxed) {
            time::sleep(ONE_EVERY_WHEN_FULL).await;
        } else if self.are_paced.load(Relaxed) {
            time::sleep(ONE_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// The order in which a reader's 50 dials, and then an operator's one, get their turns.
    async fn place_of_the_operator(dials: &Dials) -> usize {
        let (reader, operator) = ([127, 0, 0, 2].into(), [127, 0, 0, 3].into());
        let order = Mutex::new(Vec::new());
        let dial = async |from: IpAddr| {
            dials.wait_for_turn(from).await;
            order.lock().unwrap().push(from);
        };
        join_all([reader; 50].into_iter().chain([operator]).map(dial)).await;
        let order = order.into_inner().unwrap();
        order.iter().position(|it| *it == operator).unwrap()
    }

    #[tokio::test]
    async fn paced_dials_go_one_at_a_time_and_addresses_take_turns() {
        let dials = Dials::default();
        assert_eq!(place_of_the_operator(&dials).await, 50);

        dials.pace(true);
        let began = time::Instant::now();
        assert_eq!(place_of_the_operator(&dials).await, 1);
        assert!(began.elapsed() >= 50 * ONE_EVERY);
    }

    #[tokio::test]
    async fn they_are_further_apart_while_the_cpu_is_full() {
        let (dials, began) = (Dials::default(), time::Instant::now());
        dials.follow(Pressure::Full);
        assert_eq!(place_of_the_operator(&dials).await, 1);
        assert!(began.elapsed() >= 50 * ONE_EVERY_WHEN_FULL);
    }
}
