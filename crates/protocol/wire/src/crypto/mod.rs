//! AES-256-GCM-SIV, X25519 and Ed25519, from whichever library suits the machine.

#[cfg(feature = "std")]
mod aws_lc;
#[cfg(any(test, not(feature = "std")))]
mod portable;

#[cfg(feature = "std")]
pub(crate) use aws_lc::*;
#[cfg(not(feature = "std"))]
pub(crate) use portable::*;

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::{aws_lc, portable};
    use crate::{KeyId, PublicKey, RootKey, SignedHandshakeKey};

    #[test]
    fn firmware_and_servers_compute_the_same() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for length in 0..70 {
            let (key, other, nonce) = (rng.random(), rng.random(), rng.random());
            let plain: Vec<u8> = (0..length).map(|_| rng.random()).collect();
            let (mut ours, mut theirs) = (plain.clone(), plain.clone());
            let tag = portable::seal(&key, nonce, b"header", &mut ours);
            assert_eq!(
                (aws_lc::seal(&key, nonce, b"header", &mut theirs), &theirs),
                (tag, &ours)
            );

            let sealed = [&ours[..], &tag].concat();
            assert_eq!(
                portable::open(&key, nonce, b"header", &mut sealed.clone()),
                Some(&plain[..])
            );
            assert_eq!(
                portable::open(&key, nonce, b"other", &mut sealed.clone()),
                None
            );

            let public = portable::public_key(&other);
            assert_eq!(public, aws_lc::public_key(&other));
            assert_eq!(portable::agree(&key, &public), aws_lc::agree(&key, &public));
        }
    }

    #[test]
    fn both_refuse_a_point_of_low_order() {
        assert_eq!(
            [portable::agree, aws_lc::agree].map(|agree| agree(&[1; 32], &[0; 32])),
            [None; 2]
        );
    }

    #[test]
    fn both_take_a_signature_only_for_its_own_claim() {
        let root = RootKey::from_seed(&[1; 32]);
        let signed = root.sign_handshake_key(
            KeyId { series: 3, date: 0 },
            PublicKey([2; 32]),
            root.public(),
        );
        for verify in [portable::verify, aws_lc::verify] {
            let claim = |series| SignedHandshakeKey { series, ..signed }.claim();
            let verdicts =
                [3, 4].map(|series| verify(&root.public().0, &claim(series), &signed.signature));
            assert_eq!(verdicts, [true, false]);
        }
    }
}
