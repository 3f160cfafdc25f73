//! Server nonces: a range that is granted once, ever, and a counter within it.
//!
//! A grant is only as good as the disks that remember it. If they are all put back from snapshots, the same range
//! is granted again, so each sealer also draws a salt and the counter's start, which come from no disk. A counter is only
//! as good as the memory that holds it, which can be put back too, so the salt is drawn again for each input.

use std::ops::Range;

use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use wire::{Ack, AckNonce, Extras, Prefix, Reply, SealedMail, Secret};

/// 2²⁴ nonces. Each shard numbers its own grants in its log, so no two ranges are equal. In a range from a split's
/// child, the two fields together spell out that shard and number, and the first is no root's prefix.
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
    salt: [u8; 3],
    /// Taken modulo [`AckNonce::COUNTERS`].
    unused: Range<u32>,
}

/// Every nonce of the range has been used, so nothing more may be sealed from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this nonce range is used up; ask a shard for another")]
pub struct NoncesSpent;

impl AckSealer {
    /// Ownership ends at a crash, so `range` must have been committed for a request that this very
    /// process made, and must be given to no other sealer.
    pub fn new(range: NonceRange, rng: &mut impl CryptoRng) -> Self {
        let start = rng.random_range(0..AckNonce::COUNTERS);
        Self {
            range,
            salt: rng.random(),
            unused: start..start + AckNonce::COUNTERS,
        }
    }

    /// Call between reading an input and answering it. Two lives of one process, resumed from a snapshot of its
    /// memory, count alike. But they read their inputs after they have parted, and so draw different salts.
    pub fn draw_salt(&mut self, rng: &mut impl CryptoRng) {
        rng.fill_bytes(&mut self.salt);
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
        Ok(UnsealedAck {
            key: key.clone(),
            ack: *ack,
            reports,
            nonce: self.next_nonce()?,
        })
    }

    /// Seals the body of a [`wire::MailReply`], which takes the place of that packet's ack.
    pub fn seal_mail(
        &mut self,
        key: &Secret,
        packet_number: u16,
        body: &[u8],
    ) -> Result<Vec<u8>, NoncesSpent> {
        Ok(SealedMail::seal(
            packet_number,
            body,
            key,
            self.next_nonce()?,
        ))
    }

    fn next_nonce(&mut self) -> Result<AckNonce, NoncesSpent> {
        let NonceRange { prefix, grant } = self.range;
        let counter = self.unused.next().ok_or(NoncesSpent)?;
        Ok(AckNonce {
            prefix,
            grant,
            counter: counter % AckNonce::COUNTERS,
            salt: self.salt,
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

    /// Likewise, with `extras` after its clock.
    pub fn seal_with(self, extras: &Extras<'_>) -> Reply {
        (self.ack).seal_with(extras, self.reports, &self.key, self.nonce)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand_chacha::ChaCha12Rng;
    use wire::Outcome;

    use super::*;

    const RANGE: NonceRange = NonceRange {
        prefix: Prefix(1),
        grant: 1,
    };

    fn nonces(seed: u64) -> impl Iterator<Item = AckNonce> {
        let mut sealer = AckSealer::new(RANGE, &mut ChaCha12Rng::seed_from_u64(seed));
        let ack = Ack {
            packet_number: 0,
            outcome: Outcome::Revoked,
            clock: None,
        };
        std::iter::from_fn(move || Some(sealer.prepare(&Secret::new([7; 32]), &ack, 0).ok()?.nonce))
    }

    #[test]
    fn processes_that_are_granted_the_same_range_use_different_nonces() {
        let used = BTreeSet::from_iter((0..500).flat_map(|seed| nonces(seed).take(1000)));
        assert_eq!(used.len(), 500 * 1000);
    }

    #[test]
    fn a_counter_goes_once_round_from_wherever_it_starts() {
        let mut seen = vec![false; AckNonce::COUNTERS as usize];
        for nonce in nonces(0) {
            assert!(!std::mem::replace(&mut seen[nonce.counter as usize], true));
        }
        assert!(!seen.contains(&false));
    }

    #[test]
    fn a_spent_range_seals_nothing_rather_than_wrap() {
        let range = NonceRange {
            prefix: Prefix(1),
            grant: 1,
        };
        let mut sealer = AckSealer {
            range,
            salt: [0; 3],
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
