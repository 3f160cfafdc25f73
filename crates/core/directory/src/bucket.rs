//! Which sessions a shard holds.

use std::fmt;

use serde::{Deserialize, Serialize};
use wire::{Prefix, SessionId};

/// The sessions of one prefix whose ids end in the same `depth` bits, as in extendible hashing.
///
/// A segment's parts go by the high bits of the id. Splitting by the low ones leaves every child with all three
/// parts equally full, so its history takes no more room than a root's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket {
    pub prefix: Prefix,
    pub depth: u8,
    pub low_bits: u32,
}

impl Bucket {
    /// One bucket in 16 million, of a fleet that has fewer vehicles than that.
    pub const MAX_DEPTH: u8 = 24;

    /// A root's.
    pub fn whole(prefix: Prefix) -> Self {
        Self {
            prefix,
            depth: 0,
            low_bits: 0,
        }
    }

    pub fn contains(self, session: SessionId) -> bool {
        let mask = (1 << self.depth.min(Self::MAX_DEPTH)) - 1;
        session.prefix() == self.prefix && session.0 & mask == u64::from(self.low_bits)
    }

    /// Its children's, in the order of [`Self::half_of`].
    pub fn halves(self) -> Option<[Self; 2]> {
        let half = |bit: u32| Self {
            prefix: self.prefix,
            depth: self.depth + 1,
            low_bits: self.low_bits | bit << self.depth,
        };
        (self.depth < Self::MAX_DEPTH).then(|| [half(0), half(1)])
    }

    /// Which of its halves has `session`, if it has it at all.
    pub fn half_of(self, session: SessionId) -> usize {
        (session.0 >> self.depth.min(Self::MAX_DEPTH) & 1) as usize
    }
}

/// As `7/*01`: the prefix, and the bits in which the ids end.
impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/*", self.prefix)?;
        match usize::from(self.depth) {
            0 => Ok(()),
            depth => write!(f, "{:0depth$b}", self.low_bits),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_session_of_a_bucket_is_in_exactly_one_half_down_to_the_last_depth() {
        let session = SessionId::of_name(Prefix(7), "van-17");
        let mut bucket = Bucket::whole(Prefix(7));
        assert!(!Bucket::whole(Prefix(8)).contains(session));
        while let Some(halves) = bucket.halves() {
            let half = bucket.half_of(session);
            assert!(halves[half].contains(session) && !halves[1 - half].contains(session));
            bucket = halves[half];
        }
        assert_eq!(bucket.depth, Bucket::MAX_DEPTH);
        assert!(session.choices().iter().all(|it| bucket.contains(*it)));
    }
}
