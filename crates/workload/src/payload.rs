//! Reports' bytes, as a function of the seed, the vehicle and its report counter. Neither the driver nor
//! the record has to keep them: whoever needs a report makes it again.

use std::ops::RangeInclusive;

use crate::{
    Error, Vehicle, Workload,
    draw::{self, GAMMA},
    keys::{Amount, Keys},
};

/// The vehicle's number and its report counter, each 8 bytes, little-endian.
const HEADER_BYTES: usize = 16;
const MAX_BYTES: usize = 1024;
const PAYLOAD_STREAM: u64 = 2;

/// Room for any payload.
pub type PayloadBuffer = [u8; MAX_BYTES];

/// A range of report sizes, and how often it is picked.
#[derive(Clone, Debug, PartialEq)]
pub struct Bucket {
    pub weight: f64,
    pub bytes: RangeInclusive<usize>,
}

impl Bucket {
    pub(crate) fn parse_all(keys: &mut Keys) -> Result<Vec<Self>, Error> {
        let rows: Vec<(Amount, usize, usize)> =
            keys.optional("payload")?.unwrap_or(vec![(Amount(1.0), 40, 200)]);
        keys.ensure(
            rows.iter().all(|&(_, min, max)| HEADER_BYTES <= min && min <= max && max <= MAX_BYTES),
            format!(
                "`payload` buckets are [weight, min, max], with {HEADER_BYTES} <= min <= max <= {MAX_BYTES}"
            ),
        )?;
        keys.ensure(
            rows.iter().any(|&(Amount(weight), ..)| weight > 0.0),
            "`payload` needs a weight above 0",
        )?;
        Ok(rows.into_iter().map(|(Amount(weight), min, max)| Self { weight, bytes: min..=max }).collect())
    }
}

impl Workload {
    /// The report that `vehicle` makes after `counter` earlier ones.
    pub fn payload<'a>(&self, vehicle: Vehicle, counter: u64, buffer: &'a mut PayloadBuffer) -> &'a [u8] {
        let mut state = self.payload_seed(vehicle, counter);
        let len = self.payload_len(vehicle, counter);
        let (words, _) = buffer.as_chunks_mut::<8>();
        words[0] = u64::from(vehicle).to_le_bytes();
        words[1] = counter.to_le_bytes();
        for word in &mut words[HEADER_BYTES / 8..len.div_ceil(8)] {
            state = state.wrapping_add(GAMMA);
            *word = draw::mix(state).to_le_bytes();
        }
        &buffer[..len]
    }

    pub fn payload_len(&self, vehicle: Vehicle, counter: u64) -> usize {
        let seed = self.payload_seed(vehicle, counter);
        let buckets = &self.group_of(vehicle).payload;
        let bytes = &buckets[draw::by_weight(seed, buckets.iter().map(|bucket| bucket.weight))].bytes;
        let sizes = bytes.end() - bytes.start() + 1;
        bytes.start() + (draw::fraction(draw::mix(seed)) * sizes as f64) as usize
    }

    fn payload_seed(&self, vehicle: Vehicle, counter: u64) -> u64 {
        draw::mix(self.draw(PAYLOAD_STREAM, vehicle.into()).wrapping_add(counter))
    }
}

/// The vehicle and counter that a payload claims, if it is long enough to claim any.
pub fn payload_owner(payload: &[u8]) -> Option<(u64, u64)> {
    let (vehicle, rest) = payload.split_first_chunk()?;
    Some((u64::from_le_bytes(*vehicle), u64::from_le_bytes(*rest.first_chunk()?)))
}
