//! The root key, and all that is derived from it.

use std::path::Path;

use context::{GroupSecret, HandshakeSeed, SeriesSecret};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use wire::{RootKey, Secret};

use crate::{Error, certifier::Certifier};

const ROOT_KEY_FILE: &str = "root.key";

pub(crate) struct Root {
    pub certifier: Certifier,
}

impl Root {
    pub(crate) fn create(folder: &Path) -> Result<Self, Error> {
        Certifier::create_root(folder, &folder.join(ROOT_KEY_FILE))?;
        Self::load(folder)
    }

    pub(crate) fn load(folder: &Path) -> Result<Self, Error> {
        Ok(Self { certifier: Certifier::root(folder, &folder.join(ROOT_KEY_FILE))? })
    }

    /// The key that certifies vehicles and handshake keys, and signs statements for the directory.
    pub(crate) fn for_handshakes(&self) -> RootKey {
        RootKey::from_seed(self.derive("wrenfield 1 handshake root").expose())
    }

    /// The same each time, so that an interrupted command cannot leave two. One tells nothing of another.
    pub(crate) fn series_secret(&self, series: u8) -> SeriesSecret {
        let mut rng = ChaCha20Rng::from_seed(*self.derive("wrenfield 1 series").expose());
        rng.set_stream(series.into());
        let secret = GroupSecret::random(&mut rng);
        SeriesSecret {
            handshake: HandshakeSeed::new(series, &secret, &self.for_handshakes(), &mut rng),
            secret,
        }
    }

    /// A secret for one purpose that only the holder of the root key can compute. So one file is all
    /// there is to guard, and the key that signs X.509 never signs anything else.
    pub(crate) fn derive(&self, purpose: &str) -> Secret {
        Secret::new(blake3::derive_key(purpose, self.certifier.issuer.key().serialized_der()))
    }
}
