//! Where every key comes from: a secret that servers are given, and seeds that they pass around.
//!
//! A key needs both. Seeds lie in logs and on data disks, which alone reveal nothing; the secret
//! lasts as long as its series, so it is erasing a seed that ends a key, and a fresh series that heals a theft.

use std::{collections::BTreeMap, time::Duration};

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use wire::{KeyId, PublicKey, RootKey, RootPublic, Secret, SignedHandshakeKey};

use crate::{GroupTime, Schedule, StoreCertificate, StoreTerms};

/// Seeds are minted this many ahead, so servers go on for a day with the control group down.
const HORIZON_SEEDS: u32 = 24;
/// So that a simulation's short seeds do not make a short outage fatal.
const MIN_HORIZON: Duration = Duration::from_secs(10 * 60);

/// The secret that all servers share for one series. It is never logged, or saved unwrapped with the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GroupSecret(pub Secret);

impl GroupSecret {
    /// A secret for a new series.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(Secret::random(rng))
    }

    /// `label` names the purpose, so that no two purposes share a key.
    pub(crate) fn derive(&self, label: &str, seed: &Secret, detail: &[u8]) -> Secret {
        let mut hasher = blake3::Hasher::new_keyed(self.0.expose());
        hasher
            .update(seed.expose())
            .update(label.as_bytes())
            .update(&[0])
            .update(detail);
        Secret::new(hasher.finalize().into())
    }

    pub(crate) fn handshake_key(&self, seed: &Secret) -> Secret {
        self.derive("handshake", seed, &[])
    }

    pub(crate) fn store_key(&self, seed: &Secret) -> Secret {
        self.derive("store", seed, &[])
    }
}

/// The handshake key of one series. Making one takes the root key, so only an operator can.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandshakeSeed {
    pub(crate) seed: Secret,
    handshake_key: SignedHandshakeKey,
    store_certificate: StoreCertificate,
}

impl HandshakeSeed {
    /// Makes the handshake key of the series that `id` names, and has `root` sign it. Its store key is for no group
    /// until it has been [given terms](Self::on_terms).
    pub fn new(
        id: KeyId,
        secret: &GroupSecret,
        root: &RootKey,
        successor: RootPublic,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let seed = Secret::random(rng);
        let handshake_key =
            root.sign_handshake_key(id, PublicKey::of(&secret.handshake_key(&seed)), successor);
        let store_key = secret.store_key(&seed);
        Self {
            seed,
            handshake_key,
            store_certificate: StoreCertificate::new(id, StoreTerms::default(), &store_key, root),
        }
    }

    /// Has `root` certify the series' store key on these terms.
    #[must_use]
    pub fn on_terms(mut self, terms: StoreTerms, secret: &GroupSecret, root: &RootKey) -> Self {
        let (id, store_key) = (self.handshake_key.id(), secret.store_key(&self.seed));
        self.store_certificate = StoreCertificate::new(id, terms, &store_key, root);
        self
    }

    /// Has `root` sign its handshake key again, so that no vehicle will move to it.
    #[must_use]
    pub fn for_servers_only(mut self, root: &RootKey) -> Self {
        self.handshake_key = root.sign_for_servers_only(self.handshake_key);
        self
    }

    /// Of the series' [`StoreKey`](crate::StoreKey).
    pub fn store_certificate(&self) -> &StoreCertificate {
        &self.store_certificate
    }

    /// The series that it is the key of.
    pub fn series(&self) -> u16 {
        self.handshake_key.series
    }

    /// The public half, as vehicles are given it.
    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        &self.handshake_key
    }
}

/// The current series, and one random seed for each hour from the oldest live ticket's to the horizon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seeds {
    pub(crate) handshake: HandshakeSeed,
    hours: BTreeMap<u32, Secret>,
}

impl Seeds {
    /// Starts a series with seeds that owe nothing to any before: at founding, and at a fresh rekey.
    pub fn new(
        handshake: HandshakeSeed,
        schedule: &Schedule,
        now: GroupTime,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut seeds = Self {
            handshake,
            hours: BTreeMap::new(),
        };
        seeds.mint_ahead(schedule, now, rng);
        seeds
    }

    /// The series that all these seeds are for.
    pub fn series(&self) -> u16 {
        self.handshake.series()
    }

    /// That series' public handshake key.
    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        self.handshake.handshake_key()
    }

    /// With the group's secret, it gives the private handshake key.
    pub fn handshake(&self) -> &HandshakeSeed {
        &self.handshake
    }

    /// The number of the oldest seed that has not been erased.
    pub fn first(&self) -> Option<u32> {
        self.hours.first_key_value().map(|(number, _)| *number)
    }

    /// The number of the last seed that has been minted.
    pub fn last(&self) -> Option<u32> {
        self.hours.last_key_value().map(|(number, _)| *number)
    }

    /// After this, a server that has heard of no more seeds can issue no tickets.
    pub fn last_until(&self, schedule: &Schedule) -> Option<GroupTime> {
        self.last()
            .map(|last| schedule.seed_starts(last.saturating_add(1)))
    }

    /// Whether a ticket could be issued at `now`.
    pub fn covers(&self, schedule: &Schedule, now: GroupTime) -> bool {
        self.hours.contains_key(&schedule.seed_at(now))
    }

    /// Mints seeds if they no longer reach the horizon, and says whether it did. It goes an eighth
    /// further than it must, because each change has to reach every server.
    pub fn mint_ahead(
        &mut self,
        schedule: &Schedule,
        now: GroupTime,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let current = schedule.seed_at(now);
        let ahead = HORIZON_SEEDS.max(schedule.seed_at(now + MIN_HORIZON) - current) + 1;
        if self.last().is_some_and(|last| last >= current + ahead) {
            return false;
        }
        // Only ever beyond the last seed: an hour minted twice would have two keys.
        let first = self.last().map_or(current, |last| current.max(last + 1));
        self.hours.extend(
            (first..=current + ahead + ahead / 8).map(|number| (number, Secret::random(rng))),
        );
        true
    }

    /// Erases the seeds whose tickets have all died, and says whether there were any.
    pub fn erase_ended(&mut self, schedule: &Schedule, now: GroupTime) -> bool {
        let oldest_alive = (schedule.seed_at(now) + 1).saturating_sub(Schedule::TICKET_SEEDS);
        // The last seed stays even then, to mark where minting must resume.
        let (keep_from, before) = (oldest_alive.min(self.last().unwrap_or(0)), self.hours.len());
        self.hours.retain(|number, _| *number >= keep_from);
        self.hours.len() < before
    }

    pub(crate) fn numbers(&self) -> impl Iterator<Item = u32> {
        self.hours.keys().copied()
    }

    pub(crate) fn seed(&self, number: u32) -> Option<&Secret> {
        self.hours.get(&number)
    }
}
