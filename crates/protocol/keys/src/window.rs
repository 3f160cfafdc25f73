//! The packets that this server has lately seen, so that copies of one cost its shard nothing.

use std::{collections::hash_map::Entry, mem, time::Duration};

use foldhash::HashMap;
use wire::Tag;

/// Remembers each authentic packet for one to two spans, or less when it fills up. Forgetting is
/// always safe: a packet that is not known here is not taken for new, but put to its shard.
#[derive(Debug)]
pub struct Window {
    newer: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
    capacity: usize,
    span: Duration,
    newer_since: Duration,
}

/// What a [`Window`] remembers of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// Not seen lately, which does not make it new.
    Unknown,
    /// A copy of the packet that was given this request id.
    CopyOf(u64),
}

impl Window {
    /// Holds at most twice `capacity` packets, in memory that grows only as they come.
    pub fn new(capacity: usize, span: Duration) -> Self {
        let (newer, older) = Default::default();
        Self {
            newer,
            older,
            capacity,
            span,
            newer_since: Duration::ZERO,
        }
    }

    /// Looks a packet up, and if it is unknown remembers it as `request`. Call this only once its tag
    /// has verified, or a forgery could shadow the real packet.
    pub fn sight(&mut self, tag: Tag, request: u64, now: Duration) -> Sighting {
        self.age(now);
        if let Some(first) = self.older.get(&tag.short()) {
            return Sighting::CopyOf(*first);
        }
        match self.newer.entry(tag.short()) {
            Entry::Occupied(first) => Sighting::CopyOf(*first.get()),
            Entry::Vacant(slot) => {
                slot.insert(request);
                Sighting::Unknown
            }
        }
    }

    /// For a packet that is about to be sighted. The maps cannot prefetch, but lookups that follow each other closely overlap.
    pub fn warm(&self, tag: Tag) {
        std::hint::black_box([&self.older, &self.newer].map(|it| it.contains_key(&tag.short())));
    }

    fn age(&mut self, now: Duration) {
        let age = now.saturating_sub(self.newer_since);
        if age < self.span && self.newer.len() < self.capacity {
            return;
        }
        mem::swap(&mut self.newer, &mut self.older);
        self.newer.clear();
        if age >= 2 * self.span {
            self.older.clear();
        }
        self.newer_since = now;
    }
}
