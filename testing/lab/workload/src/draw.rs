//! The seeded draws. They are specified to the bit, so that any driver of a file hits the same vehicles
//! and servers.

use crate::Workload;

/// What SplitMix64 adds to its state for each output.
pub(crate) const GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// SplitMix64's first output from `state`.
pub(crate) fn mix(state: u64) -> u64 {
    let z = state.wrapping_add(GAMMA);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

/// `draw / 2^64`, rounded down so that it is never 1.
pub(crate) fn fraction(draw: u64) -> f64 {
    (draw >> 11) as f64 / (1u64 << 53) as f64
}

/// The index on which `draw` falls, when each takes a share of the range in proportion to its weight.
pub(crate) fn by_weight(draw: u64, weights: impl Iterator<Item = f64> + Clone) -> usize {
    let point = fraction(draw) * weights.clone().sum::<f64>();
    let mut cumulative = 0.0;
    let mut chosen = 0;
    for (index, weight) in weights.enumerate().filter(|&(_, weight)| weight > 0.0) {
        chosen = index;
        cumulative += weight;
        if point < cumulative {
            break;
        }
    }
    chosen
}

impl Workload {
    /// The specification's `h(a, b)`. Streams 0 to 2 are ranks, homes and payloads, and those from 1000
    /// are `random:N`; a driver may use the ones between for draws of its own.
    pub fn draw(&self, stream: u64, item: u64) -> u64 {
        mix(mix(self.seed.wrapping_add(stream)).wrapping_add(item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mix_is_splitmix64() {
        assert_eq!(mix(0), 0xe220_a839_7b1d_cdaf);
        assert_eq!(mix(GAMMA), 0x6e78_9e6a_a1b9_65f4);
    }

    #[test]
    fn a_weight_of_zero_is_never_drawn() {
        let weights = [0.0, 1.0, 0.0, 3.0, 0.0];
        let drawn = [0, u64::MAX / 4, u64::MAX / 4 + 1, u64::MAX]
            .map(|draw| by_weight(draw, weights.into_iter()));
        assert_eq!(drawn, [1, 1, 3, 3]);
    }
}
