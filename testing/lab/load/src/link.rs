//! The network between a worker's vehicles and the router: its delays and losses.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use check::record::Time;
use rand::{Rng, rngs::SmallRng};
use workload::Link;

use crate::assignment::Seat;

/// A second of a worker's traffic at 15 times the fleet's load, each way. The link drops any more.
const MAX_IN_FLIGHT: usize = 1 << 20;

/// The delay of each copy of a datagram that arrives: none if it is lost, two if it is duplicated.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fate([Option<Duration>; 2]);

impl Fate {
    pub fn draw(link: &Link, rng: &mut SmallRng) -> Self {
        if rng.random::<f64>() < link.loss {
            return Self::default();
        }
        let is_duplicated = rng.random::<f64>() < link.duplicate;
        let mut delay = || {
            let held = if rng.random::<f64>() < link.reorder {
                link.reorder_delay
            } else {
                Duration::ZERO
            };
            let jitter = if link.jitter.is_zero() {
                link.jitter
            } else {
                link.jitter.mul_f64(rng.random())
            };
            link.rtt / 2 + jitter + held
        };
        Self([Some(delay()), is_duplicated.then(delay)])
    }

    pub fn delays(self) -> impl Iterator<Item = Duration> {
        self.0.into_iter().flatten()
    }
}

#[derive(Clone, Copy)]
pub enum Way {
    /// `place` is that of the group's address, in the vehicle's list.
    ToRouter {
        from: SocketAddr,
        place: u8,
        is_bulk: bool,
    },
    ToVehicle {
        seat: Seat,
        place: u8,
        at: SocketAddr,
    },
}

impl Way {
    /// The vehicle that it leads to, if any.
    pub fn seat(self) -> Option<Seat> {
        match self {
            Self::ToRouter { .. } => None,
            Self::ToVehicle { seat, .. } => Some(seat),
        }
    }
}

/// Datagrams that the link is holding.
#[derive(Default)]
pub struct InFlight {
    /// By time of arrival, then by order of departure.
    datagrams: BTreeMap<(Time, u64), (Way, Vec<u8>)>,
    departures: u64,
}

impl InFlight {
    pub fn push(&mut self, arrives: Time, way: Way, bytes: &[u8]) {
        if self.datagrams.len() < MAX_IN_FLIGHT {
            self.departures += 1;
            self.datagrams
                .insert((arrives, self.departures), (way, bytes.to_vec()));
        }
    }

    pub fn pop(&mut self, now: Time) -> Option<(Way, Vec<u8>)> {
        self.datagrams
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn each_setting_has_its_share_of_datagrams() {
        let ms = Duration::from_millis;
        let link = Link {
            rtt: ms(40),
            jitter: ms(10),
            loss: 0.2,
            duplicate: 0.5,
            reorder: 0.25,
            reorder_delay: ms(200),
            ..Link::default()
        };
        let mut rng = SmallRng::seed_from_u64(1);
        let fates: Vec<_> = (0..100_000).map(|_| Fate::draw(&link, &mut rng)).collect();
        let thousands = |count: usize| (count + 500) / 1000;

        let with_copies = |copies| {
            thousands(
                fates
                    .iter()
                    .filter(|fate| fate.delays().count() == copies)
                    .count(),
            )
        };
        assert_eq!([0, 1, 2].map(with_copies), [20, 40, 40]);
        let delays = || fates.iter().flat_map(|fate| fate.delays());
        let from = |start| {
            thousands(
                delays()
                    .filter(|delay| (ms(start)..ms(start + 5)).contains(delay))
                    .count(),
            )
        };
        assert_eq!([20, 25, 220, 225].map(from), [45, 45, 15, 15]);
    }
}
