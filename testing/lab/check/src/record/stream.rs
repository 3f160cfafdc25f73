//! The stream file: a header, chunks, and a last empty chunk that shows that nothing was cut off.
//!
//! A chunk holds items of one lane, and a vehicle's items all go to the same lane. The judge can so take
//! a lane at a time on each core, and never holds more than a sliver of a record of many gigabytes.
//!
//! ```text
//! file  = "wrenfield record" version:u32 chunk* end
//! chunk = lane:u32 length:u32 xxh3:u64 item*           little-endian
//! item  = postcard(time less the chunk's previous time, subject, what was seen)
//! ```

use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Time;

pub(super) const MAGIC: &[u8; 16] = b"wrenfield record";
pub(super) const VERSION: u32 = 3;
pub(super) const CHUNK_HEADER_BYTES: usize = 16;

/// Lanes of each kind.
pub(crate) const PARTS: u32 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lane(pub(super) u32);

impl Lane {
    pub(crate) const DISKS: Self = Self(2 * PARTS);
    pub(super) const END: Self = Self(2 * PARTS + 1);

    pub(crate) fn of_vehicle(vehicle: u32) -> Self {
        Self(vehicle % PARTS)
    }

    pub(crate) fn of_attacker(address: u32) -> Self {
        Self(PARTS + address % PARTS)
    }
}

/// A chunk being filled.
#[derive(Default)]
pub(super) struct Chunk {
    pub(super) items: Vec<u8>,
    previous: Time,
}

impl Chunk {
    pub(super) fn push(&mut self, at: Time, subject: u32, what: &impl Serialize) {
        let delta = at.0.wrapping_sub(self.previous.0).cast_signed();
        self.previous = at;
        postcard::to_io(&(delta, subject, what), &mut self.items)
            .expect("writing to memory cannot fail");
    }

    pub(super) fn push_encoded(&mut self, at: Time, subject: u32, what: &[u8]) {
        self.push(at, subject, &());
        self.items.extend_from_slice(what);
    }
}

pub(super) fn chunk_header(lane: Lane, items: &[u8]) -> [u8; CHUNK_HEADER_BYTES] {
    let checksum = xxh3_64_with_seed(items, lane.0.into());
    (u128::from(lane.0) | (items.len() as u128) << 32 | u128::from(checksum) << 64).to_le_bytes()
}

/// A chunk's lane and the length of its items.
pub(super) fn parse_chunk_header(header: [u8; CHUNK_HEADER_BYTES]) -> (Lane, usize) {
    let fields = u128::from_le_bytes(header);
    (Lane(fields as u32), (fields >> 32) as u32 as usize)
}

/// One observation, read back.
#[derive(Clone)]
pub struct Item<T> {
    pub at: Time,
    /// A vehicle, an attacker's address or a survey.
    pub subject: u32,
    pub what: T,
}

/// Gives `take` each of a chunk's items, and the bytes of what was seen.
pub(super) fn parse_items<T: DeserializeOwned>(
    mut bytes: &[u8],
    mut take: impl FnMut(Item<T>, &[u8]),
) -> postcard::Result<()> {
    let mut at = Time::default();
    while !bytes.is_empty() {
        let ((delta, subject), encoded) = postcard::take_from_bytes(bytes)?;
        let (what, rest) = postcard::take_from_bytes(encoded)?;
        at = Time(at.0.wrapping_add_signed(delta));
        take(
            Item { at, subject, what },
            &encoded[..encoded.len() - rest.len()],
        );
        bytes = rest;
    }
    Ok(())
}
