//! The parts of the directory that only the root key can write.
//!
//! Any server can say anything, so all that must outlast a theft is signed. Each part only grows, and so
//! copies merge without a quorum: the control group may be just what the thief has broken.

use std::{cmp::Ordering, collections::BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{KeyId, RootKey, RootPublic, ShardId, Signature, SignedHandshakeKey};

use crate::{
    CredentialList, GroupVersion, Identity, Mandate, PrefixClaims, Published, Restoration, Roots,
    ServerId, UnsafeRecoveries, since_v2,
};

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
        Self {
            signature: root.sign_statement(&encode(&value, group)),
            value,
        }
    }

    pub fn is_from(&self, group: u64, root: &RootPublic) -> bool {
        root.verify_statement(&encode(&self.value, group), &self.signature)
            .is_ok()
    }

    /// The bytes that the root has signed, and its signature, for a vehicle to check.
    pub fn as_signed(&self, group: u64) -> (Vec<u8>, Signature) {
        (encode(&self.value, group), self.signature)
    }
}

/// The same bytes could mean another value in another version, so a later one is named. No kind has a length of 0.
fn encode<T: Statement>(value: &T, group: u64) -> Vec<u8> {
    match GroupVersion::encode(&(T::KIND, group, value)) {
        (GroupVersion::V1, bytes) => bytes,
        (later, bytes) => [&[0, later.into()], &bytes[..]].concat(),
    }
}

/// The root's word that the layout was rebuilt as this series began. Earlier removals count for nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub series: u16,
    /// Children that can never open, with those of earlier recoveries. Only on the root's word may a parent that has closed name another in its place.
    pub abandoned: BTreeSet<ShardId>,
}

impl Statement for Recovery {
    const KIND: &str = "recovery";
}

/// The root's word that a restore has founded this `group` in the place of the one that it is signed for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredAs {
    pub group: u64,
}

impl Statement for RestoredAs {
    const KIND: &str = "restored as";
}

/// The root's word that the group which it is signed for is being bootstrapped, and has this `key`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bootstrapped {
    pub key: KeyId,
}

impl Statement for Bootstrapped {
    const KIND: &str = "bootstrapped";
}

/// The root's word that a server is to be removed, though no quorum can vouch for the admin who asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub server: ServerId,
    /// As [`Statements::recovered_in`], since a recovery can take a removal back.
    pub recovered_in: u16,
}

impl Statement for Removal {
    const KIND: &str = "removal";
}

impl Statement for UnsafeRecoveries {
    const KIND: &str = "unsafe recoveries";
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")] // This is the JSON form. `signed_encoding` has the other.
pub struct Statements {
    /// A key from each root after the first, by which it names its own successor. The last of them has signed
    /// all the rest of these. Vehicles that slept through a rollover are shown them.
    pub rollovers: Vec<SignedHandshakeKey>,
    /// The latest series after the first. It spreads by gossip, and the control group then mints its seeds.
    pub series: Option<SignedHandshakeKey>,
    /// The layout has a copy.
    pub unsafe_recoveries: Option<Signed<UnsafeRecoveries>>,
    pub recovery: Option<Signed<Recovery>>,
    pub credentials: CredentialList,
    pub prefixes: PrefixClaims,
    pub restoration: Option<Signed<Restoration>>,
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub mandate: Option<Box<Signed<Mandate>>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub addresses: Option<Box<Signed<Published>>>,
}

impl Statements {
    /// Of the root that has signed them.
    pub fn root_number(&self) -> u8 {
        self.rollovers
            .last()
            .map_or(0, |key| key.id().root_number())
    }

    pub fn is_retired(&self, root_number: u8) -> bool {
        self.credentials
            .get(&Identity::Root(root_number))
            .is_some_and(|it| it.revoked)
    }

    /// Of the latest series, or zeros during the first.
    pub fn key_id(&self) -> KeyId {
        self.series.map(|key| key.id()).unwrap_or_default()
    }

    pub fn series(&self) -> u16 {
        self.key_id().series
    }

    /// The series with which the layout was last rebuilt, or 0.
    pub fn recovered_in(&self) -> u16 {
        self.recovery
            .as_ref()
            .map_or(0, |recovery| recovery.value.series)
    }

    pub fn has_abandoned(&self, child: ShardId) -> bool {
        self.recovery
            .iter()
            .any(|it| it.value.abandoned.contains(&child))
    }

    pub fn unsafe_recoveries(&self) -> UnsafeRecoveries {
        self.unsafe_recoveries
            .as_ref()
            .map(|signed| signed.value.clone())
            .unwrap_or_default()
    }

    /// Whether an unsafe recovery has forgotten the root that a `confirmed` claim names, if these are all the servers'
    /// statements. Over two thirds of the servers held that claim, and no thief can take it from them.
    pub fn has_forgotten(&self, confirmed: &crate::PrefixClaim) -> bool {
        self.unsafe_recoveries().count > 0 && !self.prefixes.has_claim_for(confirmed)
    }

    /// Unless it has a later one.
    pub fn take_mandate(&mut self, signed: &Signed<Mandate>) {
        if self
            .mandate
            .as_ref()
            .is_none_or(|ours| ours.value < signed.value)
        {
            self.mandate = Some(Box::new(signed.clone()));
        }
    }

    /// A later root has signed again all that it stands by, so its statements replace an earlier one's.
    pub fn merge(&mut self, other: &Self) {
        match other.root_number().cmp(&self.root_number()) {
            Ordering::Less => return,
            Ordering::Equal => {}
            Ordering::Greater => return self.clone_from(other),
        }
        // Two copies of the authority's folder can each sign one series. Any order will do, if all use it.
        let rank = |it: &Self| it.series.map(|key| key.to_bytes());
        if rank(other) > rank(self) {
            self.series = other.series;
        }
        let rank = |it: UnsafeRecoveries| (it.count, it.servers, it.shards, it.control);
        if rank(other.unsafe_recoveries()) > rank(self.unsafe_recoveries()) {
            self.unsafe_recoveries.clone_from(&other.unsafe_recoveries);
        }
        if other.recovered_in() > self.recovered_in() {
            self.recovery.clone_from(&other.recovery);
        }
        if other.restoration_rank() > self.restoration_rank() {
            self.restoration.clone_from(&other.restoration);
        }
        other.mandate.iter().for_each(|it| self.take_mandate(it));
        (other.addresses.iter()).for_each(|it| self.take_addresses(it));
        self.credentials.merge(&other.credentials);
        self.prefixes.merge(&other.prefixes);
    }

    /// Whether merging `other` would change nothing.
    pub fn includes(&self, other: &Self) -> bool {
        let mut both = self.clone();
        both.merge(other);
        both == *self
    }

    /// Whether they are all from one of `roots`, or from a later root that their rollovers lead to.
    /// A signature takes 50 µs of the loop, so those in `known` are not checked again.
    pub fn are_from(&self, group: u64, roots: &Roots, known: &Self) -> bool {
        let (theirs, number) = (roots.as_of(&self.rollovers), self.root_number());
        let is_rollover = |(key, nth): (&SignedHandshakeKey, usize)| {
            usize::from(key.id().root_number()) == nth
                && (known.rollovers.contains(key) || theirs.have_signed(key))
        };
        if !theirs.agree_with(roots) || !self.rollovers.iter().zip(1..).all(is_rollover) {
            return false;
        }
        let (root, nothing) = (&theirs.current(), Self::default());
        let known = if known.root_number() == number {
            known
        } else {
            &nothing
        };
        self.key_id().root_number() == number
            && (self.series == known.series || self.series.is_none_or(|key| theirs.have_signed(&key)))
            && (self.unsafe_recoveries == known.unsafe_recoveries
                || self.unsafe_recoveries.iter().all(|it| it.is_from(group, root)))
            && (self.recovery == known.recovery || self.recovery.iter().all(|it| it.is_from(group, root)))
            && (self.restoration == known.restoration || self.restoration.iter().all(|it| it.is_from(group, root)))
            && (self.mandate == known.mandate || self.mandate.iter().all(|it| it.is_from(group, root)))
            && (self.addresses == known.addresses || self.addresses.iter().all(|it| it.is_from(group, root)))
            && self.credentials.is_from(group, root, &known.credentials)
            && self.prefixes.are_from(group, root, &known.prefixes)
            // A stolen root must not be able to reach into its successor's time.
            && self.recovered_in() <= self.series()
            && self.restoration.iter().all(|it| it.value.key.series <= self.series())
            && self.credentials.iter().all(|it| !matches!(it.holder, Identity::Root(its) if its >= number))
    }
}
