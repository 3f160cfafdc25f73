//! Credentials that cannot work are refused, and the private key may stay in a secure element.

use std::{cell::Cell, time::Duration};

use wire::{Credentials, MAX_DATAGRAM_BYTES, PrivateKey, PublicKey, Secret};
use wrenfield_vehicle::{BadCredentials, Client, ClientError, MemoryOutbox, Outbox, Vehicle};

use crate::{group::Group, world::HOUR};

/// It is slow to wake, and misses every other call.
struct SecureElement {
    key: Secret,
    is_awake: Cell<bool>,
}

impl PrivateKey for SecureElement {
    fn public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn agree(&self, peer: &PublicKey) -> Option<Secret> {
        self.is_awake
            .replace(!self.is_awake.get())
            .then(|| self.key.agree(peer))?
    }
}

#[test]
fn a_vehicle_handshakes_with_a_key_that_it_cannot_read_and_that_does_not_always_answer() {
    let mut group = Group::new(1, HOUR);
    let enrolled = group.enroll();
    let mut file = serde_json::to_value(&enrolled).unwrap();
    file.as_object_mut().unwrap().remove("private_key").unwrap();
    let keyless: Credentials<Option<Secret>> = serde_json::from_value(file).unwrap();
    let element = SecureElement {
        key: enrolled.private_key,
        is_awake: Cell::new(false),
    };
    let mut vehicle = Vehicle::new(keyless.with_private_key(element), MemoryOutbox::new(1));
    vehicle.push(b"north").unwrap();

    let (rng, mut buffer, mut now) = (&mut rand::rng(), [0; MAX_DATAGRAM_BYTES], Duration::ZERO);
    while !vehicle.outbox().is_empty() {
        now = vehicle.next_deadline().unwrap().max(now);
        assert!(now.as_secs() < 5);
        let Some(transmit) = vehicle.poll_transmit(now, rng, &mut buffer) else {
            continue;
        };
        for reply in group.receive(&buffer[..transmit.len], now) {
            vehicle.handle_datagram(now, rng, &reply).unwrap();
        }
    }
    assert_eq!(group.session.saved, [b"north"]);
}

#[test]
fn erased_or_zeroed_credentials_are_refused() {
    let good = Group::new(1, HOUR).enroll();
    let start = |credentials| {
        Client::new(
            "127.0.0.1:9".parse().unwrap(),
            credentials,
            MemoryOutbox::new(1),
        )
    };
    for blank in [0, 0xff] {
        let mut bad = [(); 4].map(|()| good.clone());
        bad[0].private_key = Secret::new([blank; _]);
        bad[1].certificate.signature = [blank; _];
        bad[2].handshake_key.root.0 = [blank; _];
        bad[3].handshake_key.public.0 = [blank; _];
        for (index, credentials) in bad.into_iter().enumerate() {
            let why = if index == 0 {
                BadCredentials::OtherKey
            } else {
                BadCredentials::Blank
            };
            assert!(matches!(start(credentials), Err(ClientError::Credentials(it)) if it == why));
        }
    }
    assert!(start(good).is_ok());
}
