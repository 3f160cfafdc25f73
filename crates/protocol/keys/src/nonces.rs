//! Server nonces: a range that is granted once, ever, and a counter within it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wire::{Ack, AckNonce, Prefix, Reply, Secret};

/// 2²⁴ nonces. Each root shard numbers its own grants in its log, so no two ranges are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NonceRange {
    /// That of the root shard whose log granted it.
    pub prefix: Prefix,
    /// Its number among that shard's grants.
    pub grant: u32,
}

/// This process's share of the nonce space. Not `Clone`, and never written to disk.
#[derive(Debug)]
pub struct AckSealer {
    range: NonceRange,
    unused: Range<u32>,
}

/// Every nonce of the range has been used, so nothing more may be sealed from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this nonce range is used up; ask a shard for another")]
pub struct NoncesSpent;

impl AckSealer {
    /// Ownership ends at a crash, so `range` must have been committed for a request that this very
    /// process made, and must be given to no other sealer.
    pub fn new(range: NonceRange) -> Self {
        Self {
            range,
            unused: 0..AckNonce::COUNTERS,
        }
    }

    /// A range lasts 10 minutes at 27,000 acks a second. Ask for the next well before it ends.
    pub fn remaining(&self) -> u32 {
        self.unused.end - self.unused.start
    }

    /// Gives a nonce to the answer to a packet that carried this many `reports`, under its epoch's ack key.
    pub fn prepare(
        &mut self,
        key: &Secret,
        ack: &Ack,
        reports: u8,
    ) -> Result<UnsealedAck, NoncesSpent> {
        let NonceRange { prefix, grant } = self.range;
        let counter = self.unused.next().ok_or(NoncesSpent)?;
        Ok(UnsealedAck {
            key: key.clone(),
            ack: *ack,
            reports,
            nonce: AckNonce {
                prefix,
                grant,
                counter,
            },
        })
    }

    /// Prepares an ack and seals it at once.
    pub fn seal(&mut self, key: &Secret, ack: &Ack, reports: u8) -> Result<Reply, NoncesSpent> {
        self.prepare(key, ack, reports).map(UnsealedAck::seal)
    }
}

/// An ack that has been given its nonce, so that any thread can seal it. Neither can be changed or copied.
#[derive(Debug)]
pub struct UnsealedAck {
    key: Secret,
    ack: Ack,
    reports: u8,
    nonce: AckNonce,
}

impl UnsealedAck {
    /// The datagram for the vehicle.
    pub fn seal(self) -> Reply {
        self.ack.seal(self.reports, &self.key, self.nonce)
    }
}

#[cfg(test)]
mod tests {
    use wire::Outcome;

    use super::*;

    #[test]
    fn a_spent_range_seals_nothing_rather_than_wrap() {
        let range = NonceRange {
            prefix: Prefix(1),
            grant: 1,
        };
        let mut sealer = AckSealer {
            range,
            unused: AckNonce::COUNTERS - 2..AckNonce::COUNTERS,
        };
        let ack = Ack {
            packet_number: 0,
            outcome: Outcome::Revoked,
            clock: None,
        };
        let mut seal = || sealer.seal(&Secret::new([7; 32]), &ack, 0);

        assert_ne!(seal().unwrap(), seal().unwrap());
        assert_eq!([seal(), seal()], [Err(NoncesSpent), Err(NoncesSpent)]);
    }
}
