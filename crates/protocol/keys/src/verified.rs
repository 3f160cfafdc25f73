//! The vehicles' certificates that this server has lately verified. A vehicle's route seldom changes, so its next
//! handshake usually comes here too, and need not pay for the signature again.

use std::{
    fmt, mem,
    sync::{Arc, Mutex},
};

use foldhash::HashSet;
use wire::{RootPublic, VehicleCertificate};

/// In each of two sets, which then take 9 MB. It is more than one server's share of ten million vehicles on 30.
const CAPACITY: usize = 450_000;

/// It remembers only that a key made a signature, which stays true. Whether that key is still trusted is asked
/// each time. Forgetting is always safe. Clones share one memory.
#[derive(Clone, Default)]
pub struct Verified(Arc<Mutex<Sets>>);

#[derive(Default)]
struct Sets {
    newer: HashSet<u128>,
    older: HashSet<u128>,
}

impl Verified {
    /// The same answer as [`VehicleCertificate::verify`] gives.
    pub(crate) fn is_signed_by(&self, certificate: &VehicleCertificate, key: &RootPublic) -> bool {
        let (digest, sets) = (digest(certificate, key), || {
            self.0.lock().expect("nothing that holds it panics")
        });
        let is_known = sets().has(digest);
        let is_signed = is_known || certificate.verify(key).is_ok();
        if is_signed {
            sets().add(digest, CAPACITY);
        }
        is_signed
    }
}

impl fmt::Debug for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verified(..)")
    }
}

impl Sets {
    fn has(&self, digest: u128) -> bool {
        self.newer.contains(&digest) || self.older.contains(&digest)
    }

    fn add(&mut self, digest: u128, capacity: usize) {
        if self.newer.len() >= capacity {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(digest);
    }
}

/// Of all that verifying reads. To match any of a full memory's would take a forger 2^108 tries.
fn digest(certificate: &VehicleCertificate, key: &RootPublic) -> u128 {
    let VehicleCertificate {
        session,
        public,
        issuer: _,
        signature,
    } = certificate;
    let mut hasher = blake3::Hasher::new();
    hasher.update(&key.0).update(&session.0.to_be_bytes());
    let hash = hasher.update(&public.0).update(signature).finalize();
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use wire::{KeyId, PublicKey, RootKey, Secret, SessionId};

    use super::*;

    #[test]
    fn a_certificate_that_was_verified_vouches_for_no_other_and_under_no_other_key() {
        let [root, other] = [1, 2].map(|seed| RootKey::from_seed(&[seed; 32]));
        let key = root.sign_handshake_key(KeyId::default(), PublicKey([9; 32]), root.public());
        let real = (root.enroll(SessionId(7), Secret::new([3; 32]), key)).certificate;
        let changes: [fn(&mut VehicleCertificate); 3] = [
            |it| it.session.0 += 1,
            |it| it.public.0[0] ^= 1,
            |it| it.signature[63] ^= 1,
        ];

        let verified = Verified::default();
        for _ in 0..2 {
            assert!(verified.is_signed_by(&real, &root.public()));
            assert!(!verified.is_signed_by(&real, &other.public()));
            for change in changes {
                let mut forged = real;
                change(&mut forged);
                assert!(!verified.is_signed_by(&forged, &root.public()));
            }
        }
        assert_eq!(verified.0.lock().unwrap().newer.len(), 1);
    }

    #[test]
    fn it_keeps_the_latest_and_no_more_than_twice_its_capacity() {
        let mut sets = Sets::default();
        (0..100).for_each(|digest| sets.add(digest, 10));
        assert!((0..100).filter(|it| sets.has(*it)).eq(80..100));
    }
}
