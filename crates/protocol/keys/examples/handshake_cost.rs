//! Times a server's work for one hello, and each library call in it: `cargo run --release --example handshake_cost`.

use std::{hint::black_box, time::Instant};

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use rand::SeedableRng;
use wire::{Initiator, KeyId, RootKey, Secret, SessionId};
use wrenfield_keys::{GroupSecret, GroupTime, HandshakeSeed, Responder, Schedule, Seeds};

const ROUNDS: usize = 2000;

fn main() {
    let rng = &mut rand_chacha::ChaCha12Rng::seed_from_u64(1);
    let (root, secret) = (RootKey::from_seed(&[1; 32]), GroupSecret::random(rng));
    let start = GroupTime(1_800_000_000_000);
    let seed = HandshakeSeed::new(KeyId::default(), &secret, &root, root.public(), rng);
    let seeds = Seeds::new(seed, &Schedule::new(start, 3_600_000), start, rng);
    let (key, responder) = (
        seeds.handshake_key(),
        Responder::new(&secret, &seeds, root.public()),
    );
    let private = PrivateKey::from_private_key(&X25519, &[7; 32]).unwrap();

    // The steps take turns, so that a busy machine slows all alike.
    let mut times = [const { Vec::new() }; 5];
    for nth in 0..ROUNDS {
        let vehicle = root.enroll(SessionId(nth as u64), Secret::random(rng), *key);
        let initiator = Initiator::new(&vehicle, key, Secret::random(rng)).unwrap();
        let greet = || {
            drop(
                responder
                    .greet(&initiator.hello, Secret::new([5; 32]))
                    .unwrap(),
            )
        };
        let peer = UnparsedPublicKey::new(&X25519, vehicle.certificate.public.0);
        let steps: [&dyn Fn(); 5] = [
            &greet,
            &greet,
            &|| agreement::agree(&private, peer, (), |_| Ok(())).unwrap(),
            &|| drop(black_box(PrivateKey::from_private_key(&X25519, &[5; 32]))),
            &|| vehicle.certificate.verify(&root.public()).unwrap(),
        ];
        for (step, times) in steps.iter().zip(&mut times) {
            let began = Instant::now();
            step();
            times.push(began.elapsed());
        }
    }
    let names = [
        "a vehicle's first hello",
        "a later one",
        "X25519, of which each needs four",
        "a key pair, of which each needs one",
        "a certificate's signature",
    ];
    for (name, mut times) in names.into_iter().zip(times) {
        times.sort();
        println!("{:6.1?}  {name}", times[ROUNDS / 2]);
    }
}
