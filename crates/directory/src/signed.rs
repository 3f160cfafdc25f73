//! The parts of the directory that only the root key can write.
//!
//! Any server can say anything, so all that must outlast a theft is signed. Each part only grows, and so
//! copies merge without a quorum: the control group may be just what the thief has broken.

use serde::{Deserialize, Serialize};
use wire::{RootKey, RootPublic, Signature, SignedHandshakeKey};

use crate::{CredentialList, WriteOffs};

pub trait Statement: Serialize {
    /// Keeps a statement of one kind from passing for another.
    const KIND: &str;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    pub value: T,
    signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(value: T, group: u64, root: &RootKey) -> Self {
        Self { signature: root.sign_statement(&encode(&value, group)), value }
    }

    pub fn is_from(&self, group: u64, root: &RootPublic) -> bool {
        root.verify_statement(&encode(&self.value, group), &self.signature).is_ok()
    }
}

fn encode<T: Statement>(value: &T, group: u64) -> Vec<u8> {
    postcard::to_stdvec(&(T::KIND, group, value)).expect("every statement has this form")
}

/// The root's word that the layout was rebuilt as this series began. Earlier removals count for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub series: u8,
}

impl Statement for Recovery {
    const KIND: &str = "recovery";
}

impl Statement for WriteOffs {
    const KIND: &str = "write-offs";
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statements {
    /// The latest series after the first. It spreads by gossip, and the control group then mints its seeds.
    pub series: Option<SignedHandshakeKey>,
    /// The layout has a copy.
    pub write_offs: Option<Signed<WriteOffs>>,
    pub recovery: Option<Signed<Recovery>>,
    pub credentials: CredentialList,
}

impl Statements {
    pub fn series(&self) -> u8 {
        self.series.map_or(0, |key| key.series)
    }

    /// The series with which the layout was last rebuilt, or 0.
    pub fn recovered_in(&self) -> u8 {
        self.recovery.as_ref().map_or(0, |recovery| recovery.value.series)
    }

    pub fn write_offs(&self) -> WriteOffs {
        self.write_offs.as_ref().map(|signed| signed.value.clone()).unwrap_or_default()
    }

    pub fn merge(&mut self, other: &Self) {
        if other.series() > self.series() {
            self.series = other.series;
        }
        let rank = |WriteOffs { count, servers }| (count, servers);
        if rank(other.write_offs()) > rank(self.write_offs()) {
            self.write_offs.clone_from(&other.write_offs);
        }
        if other.recovered_in() > self.recovered_in() {
            self.recovery.clone_from(&other.recovery);
        }
        self.credentials.merge(&other.credentials);
    }

    /// A signature takes 50 µs of the loop, so those in `known` are not checked again.
    pub fn are_from(&self, group: u64, root: &RootPublic, known: &Self) -> bool {
        (self.series == known.series || self.series.is_none_or(|key| key.verify(root).is_ok()))
            && (self.write_offs == known.write_offs
                || self.write_offs.iter().all(|it| it.is_from(group, root)))
            && (self.recovery == known.recovery || self.recovery.iter().all(|it| it.is_from(group, root)))
            && self.credentials.is_from(group, root, &known.credentials)
    }
}
