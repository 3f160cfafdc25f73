//! The messages that were passed on lately, by their hashes alone. It can show that a message is new, but never that it
//! is a repeat.

use std::{collections::HashSet, mem};

use api::gateway::Payload;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// At least so many different messages are known, and at most twice as many, in 20 MB. A broker that saves every 5 s
/// could go back further only at 200,000 messages a second.
pub const KNOWN: usize = 1 << 20;

/// The older half is forgotten when the newer is full. With 32 bits of each hash, one new message in 2,000 may seem known.
#[derive(Default)]
pub struct Recent([HashSet<u32>; 2]);

impl Recent {
    pub fn may_have(&self, hash: u64) -> bool {
        self.0.iter().any(|it| it.contains(&(hash as u32)))
    }

    pub fn add(&mut self, hash: u64) {
        let [older, newer] = &mut self.0;
        if newer.len() >= KNOWN {
            *older = mem::take(newer);
        }
        newer.insert(hash as u32);
    }
}

impl Serialize for Recent {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let pack = |half: &HashSet<u32>| {
            Payload(Vec::from_iter(half.iter().flat_map(|it| it.to_le_bytes())).into())
        };
        self.0.each_ref().map(pack).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Recent {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let unpack = |half: Payload| {
            let hashes = half.0.as_chunks().0.iter();
            hashes.map(|it| u32::from_le_bytes(*it)).collect()
        };
        Ok(Self(<[Payload; 2]>::deserialize(from)?.map(unpack)))
    }
}
