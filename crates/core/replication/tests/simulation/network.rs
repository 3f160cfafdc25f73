//! One-way links that delay, lose, repeat and reorder messages.

use std::collections::BTreeMap;
use std::time::Duration;

use directory::ServerId;
use rand::Rng;

use crate::world::ms;

#[derive(Default)]
pub struct Network {
    pub delay: Duration,
    /// Of being lost, of being repeated, and of being held up for seconds while others pass.
    pub mishap_chance: f64,
    pub links: BTreeMap<(ServerId, ServerId), Link>,
    pub messages_sent: u64,
}

#[derive(Default)]
pub struct Link {
    pub cut_until: Duration,
    /// As a stuck TCP connection does, it keeps everything and delivers it late.
    pub stalled_until: Duration,
    last_arrival: Duration,
}

impl Network {
    pub fn link(&mut self, from: ServerId, to: ServerId) -> &mut Link {
        self.links.entry((from, to)).or_default()
    }

    /// When each copy of a message sent `now` arrives.
    pub fn arrivals(
        &mut self,
        from: ServerId,
        to: ServerId,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Vec<Duration> {
        let (delay, chance) = (
            self.delay.mul_f64(rng.random_range(0.5..1.0)),
            self.mishap_chance,
        );
        let link = self.link(from, to);
        if now < link.cut_until || rng.random_bool(chance) {
            return Vec::new();
        }
        link.last_arrival = link.last_arrival.max(now.max(link.stalled_until) + delay);
        let (in_order, late) = (link.last_arrival, now + ms(rng.random_range(0..4000)));
        if rng.random_bool(chance) {
            vec![in_order, late]
        } else if rng.random_bool(chance) {
            vec![late]
        } else {
            vec![in_order]
        }
    }
}
