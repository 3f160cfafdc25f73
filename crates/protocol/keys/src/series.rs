//! What begins a series, and how a server keeps it.
//!
//! Every series has a group secret of its own. A server is given it by an operator or a peer, and saves it
//! wrapped under a key that is not on its data disk. So a data disk opens nothing, even for someone who
//! once stole a whole server.

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use serde::{Deserialize, Serialize};
use wire::{PublicKey, Secret, SignedHandshakeKey};

use crate::{GroupSecret, HandshakeSeed, StoreKey};

/// Only the holder of the root key can make one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeriesSecret {
    /// Names the series, and bears the root's signature.
    pub handshake: HandshakeSeed,
    /// Every key of the series depends on it.
    pub secret: GroupSecret,
}

/// A [`SeriesSecret`] under AES key wrap (RFC 3394).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedSecret {
    handshake: HandshakeSeed,
    wrapped: Vec<u8>,
}

impl SeriesSecret {
    /// The series that it begins.
    pub fn series(&self) -> u16 {
        self.handshake.series()
    }

    /// That series' public handshake key.
    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        self.handshake.handshake_key()
    }

    /// Whether its handshake key derives from its two secrets. The root's signature on that key then covers them.
    /// That root must have certified its store key too.
    pub fn matches_its_key(&self) -> bool {
        let (key, StoreKey { seed, certificate }) = (self.handshake_key(), self.store_key());
        PublicKey::of(&self.secret.handshake_key(&self.handshake.seed)) == key.public
            && certificate.is_of(&seed)
            && certificate.is_from(&key.root)
    }

    /// What tags this series' writes to the archive's store.
    pub fn store_key(&self) -> StoreKey {
        StoreKey {
            seed: self.secret.store_key(&self.handshake.seed),
            certificate: *self.handshake.store_certificate(),
        }
    }

    /// Encrypts it for a data disk, under a `key` that is kept elsewhere.
    pub fn wrap(&self, key: &Secret) -> WrappedSecret {
        let mut wrapped = vec![0; 40];
        kek(key)
            .wrap(self.secret.0.expose(), &mut wrapped)
            .expect("wrapping adds 8 bytes");
        WrappedSecret {
            handshake: self.handshake.clone(),
            wrapped,
        }
    }
}

impl WrappedSecret {
    /// The series whose secret this is. Reading it takes no key.
    pub fn series(&self) -> u16 {
        self.handshake.series()
    }

    /// `None` if it was wrapped under another key.
    pub fn unwrap(&self, key: &Secret) -> Option<SeriesSecret> {
        let mut secret = [0; 32];
        kek(key).unwrap(&self.wrapped, &mut secret).ok()?;
        Some(SeriesSecret {
            handshake: self.handshake.clone(),
            secret: GroupSecret(Secret::new(secret)),
        })
    }
}

fn kek(key: &Secret) -> AesKek {
    AesKek::new(&AES_256, key.expose()).expect("the key is 32 bytes")
}
