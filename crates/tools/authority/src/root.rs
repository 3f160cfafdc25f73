//! A root key, and all that is derived from it.

use std::path::Path;

use api::credentials::ROOT_FILE;
use keys::{GroupSecret, HandshakeSeed, SeriesSecret, StoreTerms};
use wire::{KeyId, RootKey, RootPublic, Secret};

use crate::{
    Error, Passphrase,
    certifier::{Certifier, RootSigner},
    files,
};

pub(crate) const ROOT_KEY_FILE: &str = "root.key";

pub(crate) struct Root {
    pub number: u8,
    signer: RootSigner,
}

impl Root {
    pub fn create(
        number: u8,
        key_file: &Path,
        passphrase: Option<Passphrase>,
    ) -> Result<Self, Error> {
        Ok(Self {
            number,
            signer: RootSigner::create(number, key_file, passphrase)?,
        })
    }

    pub fn load(number: u8, key_file: &Path) -> Result<Self, Error> {
        Ok(Self {
            number,
            signer: RootSigner::load(number, key_file)?,
        })
    }

    /// Its X.509 certificate, which is the same each time.
    pub fn certificate(&self) -> Result<String, Error> {
        self.signer.certificate()
    }

    /// What it issues will trust the roots that `folder` does.
    pub fn into_certifier(self, folder: &Path, group: u64) -> Result<Certifier, Error> {
        Ok(self
            .signer
            .into_certifier(files::read(&folder.join(ROOT_FILE))?.to_string(), group))
    }

    /// The key that certifies vehicles and handshake keys, and signs statements for the directory. It is derived,
    /// so that one file is all there is to guard, and the key that signs X.509 never signs anything else.
    pub fn for_handshakes(&self) -> RootKey {
        let seed = Secret::new(blake3::derive_key(
            "wrenfield 1 handshake root",
            self.signer.key_der(),
        ));
        RootKey::from_seed(seed.expose())
    }

    pub fn public(&self) -> RootPublic {
        self.for_handshakes().public()
    }

    /// A series that is after all of `used`, both by its number and by its date.
    pub fn series_after(
        &self,
        used: [KeyId; 2],
        today: u32,
        successor: RootPublic,
    ) -> Result<SeriesSecret, Error> {
        let first = KeyId {
            series: KeyId::first_series_of(self.number),
            date: 0,
        };
        let ours = used
            .into_iter()
            .filter(|it| it.root_number() == self.number);
        let last = ours.fold(first, |a, b| KeyId {
            series: a.series.max(b.series),
            date: a.date.max(b.date),
        });
        let next = last.next(today).ok_or(Error::NoSeriesLeft)?;
        Ok(self.series_secret(next, successor))
    }

    /// The key by which it takes over. That only leads vehicles on to the next key, so its secret is thrown away.
    pub fn rollover(&self, successor: RootPublic) -> wire::SignedHandshakeKey {
        let id = KeyId {
            series: KeyId::first_series_of(self.number),
            date: 0,
        };
        *self.series_secret(id, successor).handshake_key()
    }

    /// Certifies the store key of `series`.
    pub fn set_terms(&self, series: SeriesSecret, terms: StoreTerms) -> SeriesSecret {
        let SeriesSecret { handshake, secret } = series;
        let handshake = handshake.on_terms(terms, &secret, &self.for_handshakes());
        SeriesSecret { handshake, secret }
    }

    /// It owes nothing to the root key or to `id`, so a group that is restored from a backup, and counts its
    /// series again, still gets no key that it had before.
    pub fn series_secret(&self, id: KeyId, successor: RootPublic) -> SeriesSecret {
        let rng = &mut rand::rng();
        let secret = GroupSecret::random(rng);
        SeriesSecret {
            handshake: HandshakeSeed::new(id, &secret, &self.for_handshakes(), successor, rng),
            secret,
        }
    }
}
