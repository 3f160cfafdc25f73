//! Where every key comes from: a secret that servers are given, and seeds that they pass around.
//!
//! A key needs both. Seeds lie in logs and on data disks, which alone reveal nothing; the secret
//! never changes, so it is erasing a seed that ends a key, and a fresh series that heals a theft.

use std::{collections::BTreeMap, time::Duration};

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use wire::{Epoch, PublicKey, RootKey, Secret, SignedHandshakeKey};

use crate::{GroupTime, Schedule};

/// Servers go on acknowledging for this long with the control group down, within the limits below.
const HORIZON: Duration = Duration::from_secs(24 * 3600);
/// Keeps the seeds near 9 kB when periods are short.
const HORIZON_PERIODS: u32 = 256;
/// Outranks [`HORIZON_PERIODS`], so that a short period does not make a short outage fatal.
const LEAST_HORIZON: Duration = Duration::from_secs(10 * 60);
/// Well beyond the ten seconds for which any packet under an old key may be accepted.
const ERASE_AFTER: Duration = Duration::from_secs(60);

/// The secret in every server's credentials. It is never sent, logged or kept with the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GroupSecret(pub Secret);

impl GroupSecret {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(Secret::random(rng))
    }

    /// `label` names the purpose, so that no two purposes share a key.
    pub(crate) fn derive(&self, label: &str, seed: &Secret, detail: &[u8]) -> Secret {
        let mut hasher = blake3::Hasher::new_keyed(self.0.expose());
        hasher.update(seed.expose()).update(label.as_bytes()).update(&[0]).update(detail);
        Secret::new(hasher.finalize().into())
    }

    pub(crate) fn handshake_key(&self, seed: &Secret) -> Secret {
        self.derive("handshake", seed, &[])
    }
}

/// The handshake key of one series. Making one takes the root key, so only an operator can.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandshakeSeed {
    pub(crate) seed: Secret,
    handshake_key: SignedHandshakeKey,
}

impl HandshakeSeed {
    pub fn new(series: u8, secret: &GroupSecret, root: &RootKey, rng: &mut impl CryptoRng) -> Self {
        let seed = Secret::random(rng);
        let handshake_key = root.sign_handshake_key(series, PublicKey::of(&secret.handshake_key(&seed)));
        Self { seed, handshake_key }
    }

    pub fn series(&self) -> u8 {
        self.handshake_key.series
    }

    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        &self.handshake_key
    }
}

/// The current series, and one random seed for each period from about now to the horizon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seeds {
    pub(crate) handshake: HandshakeSeed,
    periods: BTreeMap<u32, Secret>,
}

impl Seeds {
    /// Starts a series with seeds that owe nothing to any before: at founding, and at a fresh rekey.
    pub fn new(
        handshake: HandshakeSeed,
        schedule: &Schedule,
        now: GroupTime,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut seeds = Self { handshake, periods: BTreeMap::new() };
        seeds.mint_ahead(schedule, now, rng);
        seeds
    }

    pub fn series(&self) -> u8 {
        self.handshake.series()
    }

    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        self.handshake.handshake_key()
    }

    pub fn first_period(&self) -> Option<u32> {
        self.periods.first_key_value().map(|(period, _)| *period)
    }

    /// The last period with a seed. When it ends, a server that has heard of no more stops acknowledging.
    pub fn last_period(&self) -> Option<u32> {
        self.periods.last_key_value().map(|(period, _)| *period)
    }

    pub fn covers(&self, period: u32) -> bool {
        self.periods.contains_key(&period)
    }

    /// Mints seeds if they no longer reach the horizon, and says whether it did. It goes an eighth
    /// further than it must, because each change has to reach every server.
    pub fn mint_ahead(&mut self, schedule: &Schedule, now: GroupTime, rng: &mut impl CryptoRng) -> bool {
        let current = schedule.period_at(now);
        let periods_within = |span: Duration| schedule.period_at(now + span) - current + 1;
        let ahead = periods_within(HORIZON).min(HORIZON_PERIODS).max(periods_within(LEAST_HORIZON));
        if self.last_period().is_some_and(|last| last >= current + ahead) {
            return false;
        }
        // Only ever beyond the last seed: a period minted twice would have two keys.
        let first = self.last_period().map_or(current, |last| current.max(last + 1));
        self.periods
            .extend((first..=current + ahead + ahead / 8).map(|period| (period, Secret::random(rng))));
        true
    }

    /// Erases the seeds of periods that ended over a minute ago, and says whether there were any.
    pub fn erase_ended(&mut self, schedule: &Schedule, now: GroupTime) -> bool {
        // The last seed stays even then, to mark where minting must resume.
        let keep_from = schedule.period_at(now - ERASE_AFTER).min(self.last_period().unwrap_or(0));
        let before = self.periods.len();
        self.periods.retain(|period, _| *period >= keep_from);
        self.periods.len() < before
    }

    pub(crate) fn seed(&self, epoch: Epoch) -> Option<&Secret> {
        self.periods.get(&epoch.period).filter(|_| epoch.series == self.series())
    }

    /// Whether seeds that this server has yet to hear of could cover `epoch`.
    pub(crate) fn is_beyond(&self, epoch: Epoch) -> bool {
        (epoch.series, Some(epoch.period)) > (self.series(), self.last_period())
    }
}
