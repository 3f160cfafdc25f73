//! Reports' bytes, as a function of the seed, the vehicle and its report counter. Neither the driver nor
//! the record has to keep them: whoever needs a report makes it again.

use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::{
    Error, Vehicle, Workload,
    draw::{self, GAMMA},
    keys::{Amount, Keys},
    track,
};

/// The vehicle's number and its report counter, each 8 bytes, little-endian.
const HEADER_BYTES: usize = 16;
const MAX_BYTES: usize = 1024;
const PAYLOAD_STREAM: u64 = 2;

/// A vehicle's urgent reports are counted apart, from here.
pub const FIRST_URGENT_COUNTER: u64 = 1 << 32;

/// Room for any payload.
pub type PayloadBuffer = [u8; MAX_BYTES];

/// What follows the header in a group's reports.
#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    /// Bytes that do not compress, in sizes drawn from these.
    Random(Vec<Bucket>),
    /// A position and a few readings, as JSON.
    Track,
}

impl Content {
    pub(crate) fn parse(keys: &mut Keys) -> Result<Self, Error> {
        #[derive(Deserialize)]
        #[serde(rename_all = "lowercase")]
        enum Kind {
            Random,
            Track,
        }

        let (kind, buckets) = (keys.optional("content")?, Bucket::parse_all(keys)?);
        Ok(match kind {
            None | Some(Kind::Random) => Self::Random(buckets),
            Some(Kind::Track) => Self::Track,
        })
    }
}

/// A range of report sizes, and how often it is picked.
#[derive(Clone, Debug, PartialEq)]
pub struct Bucket {
    pub weight: f64,
    pub bytes: RangeInclusive<usize>,
}

impl Bucket {
    fn parse_all(keys: &mut Keys) -> Result<Vec<Self>, Error> {
        let rows: Vec<(Amount, usize, usize)> =
            keys.optional("payload")?
                .unwrap_or(vec![(Amount(1.0), 40, 200)]);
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
        Ok(rows
            .into_iter()
            .map(|(Amount(weight), min, max)| Self {
                weight,
                bytes: min..=max,
            })
            .collect())
    }
}

impl Workload {
    /// The report that `vehicle` makes after `counter` earlier ones.
    pub fn payload<'a>(
        &self,
        vehicle: Vehicle,
        counter: u64,
        buffer: &'a mut PayloadBuffer,
    ) -> &'a [u8] {
        let vehicle_seed = self.draw(PAYLOAD_STREAM, vehicle.into());
        let seed = draw::mix(vehicle_seed.wrapping_add(counter));
        let (words, _) = buffer.as_chunks_mut::<8>();
        words[0] = u64::from(vehicle).to_le_bytes();
        words[1] = counter.to_le_bytes();
        let len = match &self.group_of(vehicle).content {
            Content::Random(buckets) => {
                let (len, mut state) = (draw_len(buckets, seed), seed);
                for word in &mut words[HEADER_BYTES / 8..len.div_ceil(8)] {
                    state = state.wrapping_add(GAMMA);
                    *word = draw::mix(state).to_le_bytes();
                }
                len
            }
            Content::Track => {
                HEADER_BYTES
                    + track::write(vehicle_seed, seed, counter, &mut buffer[HEADER_BYTES..])
            }
        };
        &buffer[..len]
    }

    pub fn payload_len(&self, vehicle: Vehicle, counter: u64) -> usize {
        self.payload(vehicle, counter, &mut [0; _]).len()
    }
}

fn draw_len(buckets: &[Bucket], seed: u64) -> usize {
    let bytes = &buckets[draw::by_weight(seed, buckets.iter().map(|bucket| bucket.weight))].bytes;
    let sizes = bytes.end() - bytes.start() + 1;
    bytes.start() + (draw::fraction(draw::mix(seed)) * sizes as f64) as usize
}

/// The vehicle and counter that a payload claims, if it is long enough to claim any.
pub fn payload_owner(payload: &[u8]) -> Option<(u64, u64)> {
    let (vehicle, rest) = payload.split_first_chunk()?;
    Some((
        u64::from_le_bytes(*vehicle),
        u64::from_le_bytes(*rest.first_chunk()?),
    ))
}
