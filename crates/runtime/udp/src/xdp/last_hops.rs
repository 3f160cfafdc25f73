//! The neighbour through which each address was last heard.

use std::{
    hash::BuildHasher,
    net::IpAddr,
    sync::atomic::{AtomicU64, Ordering},
};

use crate::Mac;

/// 2 MiB. A reply follows its datagram by some 10,000 others on a busy server, so about one in 25 finds its address
/// forgotten, and takes the socket.
const SLOTS: usize = 1 << 18;

/// A slot has two bytes of its address's hash, and then the neighbour. A newer address takes it over. If their two
/// bytes are equal too, a reply goes to the wrong neighbour, which may lose it.
pub struct LastHops {
    slots: Box<[AtomicU64]>,
    hasher: foldhash::quality::RandomState,
}

impl Default for LastHops {
    fn default() -> Self {
        Self {
            slots: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(),
            hasher: Default::default(),
        }
    }
}

impl LastHops {
    pub fn note(&self, address: IpAddr, [a, b, c, d, e, f]: Mac) {
        let (slot, [high, low]) = self.slot(address);
        let word = u64::from_be_bytes([high, low, a, b, c, d, e, f]);
        slot.store(word, Ordering::Relaxed);
    }

    pub fn of(&self, address: IpAddr) -> Option<Mac> {
        let (slot, check) = self.slot(address);
        let [high, low, neighbour @ ..] = slot.load(Ordering::Relaxed).to_be_bytes();
        ([high, low] == check && neighbour != Mac::default()).then_some(neighbour)
    }

    fn slot(&self, address: IpAddr) -> (&AtomicU64, [u8; 2]) {
        let hash = self.hasher.hash_one(address);
        let [high, low, ..] = hash.to_be_bytes();
        (&self.slots[hash as usize % SLOTS], [high, low])
    }
}
