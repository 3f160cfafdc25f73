//! The root's record of who holds which key, and who no longer does.
//!
//! Certificates never expire, so that no clock can cut anyone off. Trust ends here instead. A name with no
//! record is open to any certificate that the root or a provisioner gave it, so a new one needs no news.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::RootPublic;

use crate::{Identity, Limits, Signed, Statement, since_v2};

/// An Ed25519 public key, like the root's.
pub type VerifyingKey = RootPublic;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    pub holder: Identity,
    /// Counts the keys that this name has been given.
    pub serial: u32,
    /// No other key counts for this name.
    pub key: VerifyingKey,
    /// The number of the root that certified the key. It stops working when that root is retired.
    pub root: u8,
    pub revoked: bool,
    /// Those in its certificate, if it has any.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub limits: Option<Box<Limits>>,
}

impl Statement for Credential {
    const KIND: &str = "credential";
}

impl Credential {
    /// Whether it revokes its name's key, or replaces an earlier one.
    pub fn ends_a_key(&self) -> bool {
        self.revoked || self.serial > 0
    }

    /// The key settles a tie, so that all servers choose alike between two copies of the authority.
    fn rank(&self) -> (u32, bool, [u8; 32]) {
        (self.serial, self.revoked, self.key.0)
    }

    /// Vehicles are known by their enroller's key. Two copies of the authority may each have given out its name, and
    /// neither record may displace the other.
    fn slot(&self) -> Slot {
        let key = self.holder.certifies_vehicles().then_some(self.key.0);
        (self.holder.clone(), key)
    }
}

type Slot = (Identity, Option<[u8; 32]>);

/// The latest record for each name, and for each key of an enroller.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Signed<Credential>>", into = "Vec<Signed<Credential>>")]
pub struct CredentialList(BTreeMap<Slot, Signed<Credential>>);

impl CredentialList {
    pub fn get(&self, holder: &Identity) -> Option<&Credential> {
        let slots = (holder.clone(), None)..=(holder.clone(), Some([u8::MAX; 32]));
        let records = self.0.range(slots).map(|(_, record)| &record.value);
        records.max_by_key(|it| it.rank())
    }

    /// The record of a name that has only ever one in force, as any but an enroller's has.
    pub fn signed(&self, holder: &Identity) -> Option<&Signed<Credential>> {
        self.0.get(&(holder.clone(), None))
    }

    /// The record that either displaces `credential` or is displaced by it.
    pub fn rival_of(&self, credential: &Credential) -> Option<&Credential> {
        self.0.get(&credential.slot()).map(|record| &record.value)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Credential> {
        self.0.values().map(|record| &record.value)
    }

    /// Whether the session, which has the key with this fingerprint, is a gateway's.
    pub fn has_a_gateway_for(
        &self,
        session: wire::SessionId,
        key: Option<wire::Fingerprint>,
    ) -> bool {
        self.iter().any(|it| match &it.holder {
            Identity::Gateway(name) => {
                key == Some(wire::Fingerprint::of(session, keys::key_of_gateway(name)))
            }
            _ => false,
        })
    }

    /// The record that counts for each name.
    pub fn in_force(&self) -> impl Iterator<Item = &Credential> {
        self.iter().filter(|it| self.get(&it.holder) == Some(it))
    }

    /// The keys of all that there have been.
    pub fn enrollers(&self) -> impl Iterator<Item = VerifyingKey> {
        self.iter()
            .filter(|it| matches!(it.holder, Identity::Enroller(_)))
            .map(|it| it.key)
    }

    /// Likewise, with those of workshops.
    pub fn certifiers_of_vehicles(&self) -> impl Iterator<Item = VerifyingKey> {
        let records = self.iter().filter(|it| it.holder.certifies_vehicles());
        records.map(|it| it.key)
    }

    pub fn insert(&mut self, record: Signed<Credential>) {
        if !self.has_reached(&record.value) {
            self.0.insert(record.value.slot(), record);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other
            .0
            .values()
            .for_each(|record| self.insert(record.clone()));
    }

    /// Whether merging `other` would change nothing.
    pub fn includes(&self, other: &Self) -> bool {
        other.iter().all(|credential| self.has_reached(credential))
    }

    fn has_reached(&self, credential: &Credential) -> bool {
        self.rival_of(credential)
            .is_some_and(|ours| ours.rank() >= credential.rank())
    }

    /// The records that are in `known` are not checked again.
    pub fn is_from(&self, group: u64, root: &RootPublic, known: &Self) -> bool {
        self.0
            .iter()
            .all(|(slot, record)| known.0.get(slot) == Some(record) || record.is_from(group, root))
    }
}

impl From<Vec<Signed<Credential>>> for CredentialList {
    fn from(records: Vec<Signed<Credential>>) -> Self {
        let mut list = Self::default();
        records.into_iter().for_each(|record| list.insert(record));
        list
    }
}

impl From<CredentialList> for Vec<Signed<Credential>> {
    fn from(list: CredentialList) -> Self {
        list.0.into_values().collect()
    }
}
