//! A vehicle's private key, wherever it is kept.

use crate::{PublicKey, Secret, crypto};

/// An X25519 private key. A [`Secret`] is one in memory. Implement this for a secure element, and the key
/// need never leave it.
pub trait PrivateKey {
    /// It must be the key in the vehicle's certificate.
    fn public_key(&self) -> PublicKey;

    /// The X25519 of this key and `peer`. It is needed once for a hello, and once for each welcome that
    /// arrives, forged or not. `None` is taken for a lost datagram, so the handshake is tried again.
    fn agree(&self, peer: &PublicKey) -> Option<Secret>;
}

impl PrivateKey for Secret {
    fn public_key(&self) -> PublicKey {
        PublicKey::of(self)
    }

    fn agree(&self, peer: &PublicKey) -> Option<Secret> {
        crypto::agree(self.expose(), &peer.0).map(Secret::new)
    }
}
