//! The key with which servers tag what they put in the archive's store, where others can write too.
//!
//! Each series has its own, which derives from its group secret. A tag is a signature, and carries the root's
//! certificate of its key. So whoever knows the roots can check the tags of every series, and keeps no old secret.

use serde::{Deserialize, Serialize};
use wire::{KeyId, RootKey, RootPublic, Secret, Signature};

/// Orders series, as [`KeyId::is_after`] does.
pub type SeriesRank = (u8, u32);

/// What the root says of a series, besides its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreTerms {
    /// Groups that are restored from one another have the same root.
    pub group: u64,
    /// The last series, up to this one, that was begun to shut a thief out, or zeros. It ends every earlier store key.
    pub cure: SeriesRank,
}

/// The root's word that a key is the store key of a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreCertificate {
    series: u16,
    date: u32,
    /// They count only once [`Self::is_from`] has held.
    pub terms: StoreTerms,
    public: RootPublic,
    signature: Signature,
}

/// One series' key, ready to make tags.
#[derive(Clone, Debug)]
pub struct StoreKey {
    pub(crate) seed: Secret,
    pub(crate) certificate: StoreCertificate,
}

/// Shows in which series some bytes were written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreTag {
    /// Of the key that made it.
    pub certificate: StoreCertificate,
    signature: Signature,
}

impl StoreCertificate {
    pub(crate) fn new(id: KeyId, terms: StoreTerms, seed: &Secret, root: &RootKey) -> Self {
        let public = RootKey::from_seed(seed.expose()).public();
        Self {
            series: id.series,
            date: id.date,
            terms,
            public,
            signature: root.sign_statement(&claim(id, terms, public)),
        }
    }

    /// Of its series.
    pub fn id(&self) -> KeyId {
        KeyId {
            series: self.series,
            date: self.date,
        }
    }

    /// Whether `root` has signed it.
    pub fn is_from(&self, root: &RootPublic) -> bool {
        let claim = claim(self.id(), self.terms, self.public);
        root.verify_statement(&claim, &self.signature).is_ok()
    }

    pub(crate) fn is_of(&self, seed: &Secret) -> bool {
        self.public == RootKey::from_seed(seed.expose()).public()
    }
}

impl StoreKey {
    /// What each of its tags carries.
    pub fn certificate(&self) -> &StoreCertificate {
        &self.certificate
    }

    /// `kind` keeps one sort of object from passing for another.
    pub fn tag(&self, kind: &str, bytes: &[u8]) -> StoreTag {
        StoreTag {
            certificate: self.certificate,
            signature: RootKey::from_seed(self.seed.expose()).sign_statement(&digest(kind, bytes)),
        }
    }
}

impl StoreTag {
    /// Whether the key in its certificate made it for these bytes. The certificate must be checked too.
    pub fn covers(&self, kind: &str, bytes: &[u8]) -> bool {
        let public = self.certificate.public;
        (public.verify_statement(&digest(kind, bytes), &self.signature)).is_ok()
    }
}

/// Every other statement begins with the length of its kind, which is never zero.
fn claim(id: KeyId, terms: StoreTerms, public: RootPublic) -> Vec<u8> {
    [
        &b"\0store key"[..],
        &id.series.to_be_bytes(),
        &id.date.to_be_bytes(),
        &terms.group.to_be_bytes(),
        &[terms.cure.0],
        &terms.cure.1.to_be_bytes(),
        &public.0,
    ]
    .concat()
}

fn digest(kind: &str, bytes: &[u8]) -> Vec<u8> {
    [kind.as_bytes(), blake3::hash(bytes).as_bytes()].concat()
}
