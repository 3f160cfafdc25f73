//! Which of the packets that would not open are told so.
//!
//! A quarter of all random datagrams look like packets, and to answer one costs several times what refusing it does.
//! But a vehicle whose ticket has ended waits for that hint. It differs from junk in that it retries, from one address
//! and with one ticket. So beyond a budget, only such a retry is answered, and only a few times a second.

use std::{hash::BuildHasher, mem, net::IpAddr, time::Duration};

use foldhash::quality::FixedState;
use types::TokenBucket;

/// 5,000 a second, which take about 2% of a core.
const ONE_EVERY: Duration = Duration::from_micros(200);
const BURST: Duration = Duration::from_secs(1);
/// 2 MiB. Under a million forgeries a second, three senders in five are still here after half a second.
const SLOTS: usize = 1 << 20;
/// A retry is answered if it comes in another tick than the packet before it. Sixteen ticks are told apart.
const TICK_MS: u128 = 127;
const TICKS: u16 = 16;

#[derive(Default)]
pub(super) struct Hints {
    budget: TokenBucket,
    /// Twelve bits of the last sender's hash that fell in each slot, and its tick. Empty until the budget first runs out.
    seen: Vec<u16>,
}

impl Hints {
    /// `ticket` is any eight bytes of the sealed ticket.
    pub fn admit(&mut self, from: IpAddr, ticket: u64, now: Duration) -> bool {
        if self.budget.owed(now) < BURST {
            self.budget.spend(ONE_EVERY, now);
            return true;
        }
        if self.seen.is_empty() {
            self.seen = vec![0; SLOTS];
        }
        let hash = FixedState::default().hash_one((from, ticket));
        let tick = (now.as_millis() / TICK_MS) as u16 % TICKS;
        let sighting = (hash >> 48) as u16 / TICKS * TICKS + tick;
        let last = mem::replace(&mut self.seen[hash as usize % SLOTS], sighting);
        last != sighting && last / TICKS == sighting / TICKS
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;

    #[test]
    fn a_flood_is_answered_only_within_the_budget_and_vehicles_that_retry_are_still_told() {
        for is_all_alike in [false, true] {
            let (mut hints, mut rng) = (Hints::default(), crate::test_group::rng());
            let from = IpAddr::from([192, 0, 2, 1]);
            let mut untold = Vec::from_iter((0..1000).map(|_| rng.random()));
            let mut junk_answered = 0;
            // A million a second for 5 s, and the vehicles try every half second.
            for nth in 1..=5_000_000 {
                let now = Duration::from_micros(nth);
                let junk = if is_all_alike { 7 } else { rng.random() };
                junk_answered += u32::from(hints.admit(from, junk, now));
                if nth % 500_000 == 0 {
                    untold.retain(|&ticket| !hints.admit(from, ticket, now));
                }
            }
            assert!((25_000..32_000).contains(&junk_answered), "{junk_answered}");
            assert!(untold.len() <= 1, "{} were never told", untold.len());
        }
    }
}
