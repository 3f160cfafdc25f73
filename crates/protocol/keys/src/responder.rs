//! Answers handshakes, keeping nothing between one datagram and the next.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use aws_lc_rs::constant_time;
use wire::{
    Cookie, Greeted, GreetingKey, Hello, Reply, RootPublic, Secret, SignedHandshakeKey, Unwelcome,
    VehicleCertificate,
};

use crate::{GroupSecret, GroupTime, Seeds, Verified};

/// A cookie is good in its own minute of group time and those either side, whichever server made it.
const COOKIE_MS: u64 = 60_000;

/// The servers' side of the handshake, for one series. Cheap to clone for each worker thread.
#[derive(Clone, Debug)]
pub struct Responder(Arc<Keys>, Verified);

#[derive(Debug)]
struct Keys {
    issuers: Vec<RootPublic>,
    private: GreetingKey,
    public: SignedHandshakeKey,
    rollovers: Vec<SignedHandshakeKey>,
    cookie: Secret,
}

/// Why a hello gets no welcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The sender should get [`Responder::new_key`].
    #[error("it is sealed to a handshake key that has been replaced")]
    OlderSeries,
    /// This server is the one that is behind.
    #[error("it is sealed to a handshake key that has not reached this server")]
    NewerSeries,
    /// It is sealed to the right key, but is not from an enrolled vehicle.
    #[error(transparent)]
    Unwelcome(#[from] Unwelcome),
}

impl Responder {
    /// One that welcomes only vehicles which `root` itself certified.
    pub fn new(secret: &GroupSecret, seeds: &Seeds, root: RootPublic) -> Self {
        Self::trusting(secret, seeds, vec![root], Vec::new())
    }

    /// Any of `issuers` may have certified a vehicle. `rollovers` has a key from each root after the first.
    pub fn trusting(
        secret: &GroupSecret,
        seeds: &Seeds,
        issuers: Vec<RootPublic>,
        rollovers: Vec<SignedHandshakeKey>,
    ) -> Self {
        Self(
            Arc::new(Keys {
                issuers,
                rollovers,
                private: GreetingKey::new(secret.handshake_key(&seeds.handshake.seed)),
                public: *seeds.handshake_key(),
                cookie: secret.derive("cookie", &seeds.handshake.seed, &[]),
            }),
            Verified::default(),
        )
    }

    /// Has it share `verified`, which outlasts changes of keys and issuers.
    #[must_use]
    pub fn remembering(self, verified: &Verified) -> Self {
        Self(self.0, verified.clone())
    }

    /// The refusals that cost nothing, and so need not wait for a worker.
    pub fn check_series(&self, hello: &Hello) -> Result<(), Refusal> {
        match self.0.public.id() {
            ours if ours == hello.key => Ok(()),
            ours if ours.is_after(hello.key) => Err(Refusal::OlderSeries),
            _ => Err(Refusal::NewerSeries),
        }
    }

    /// All the curve work of one handshake: keep it off the report path. `ephemeral` must be fresh
    /// randomness each time.
    pub fn greet(&self, hello: &Hello, ephemeral: Secret) -> Result<Greeted, Refusal> {
        self.check_series(hello)?;
        let is_trusted = |it: &VehicleCertificate| {
            (self.0.issuers.iter())
                .find(|key| [key.issuer(), key.issuer().provisional()].contains(&it.issuer))
                .is_some_and(|key| self.1.is_signed_by(it, key))
        };
        Ok(hello.greet(&self.0.private, is_trusted, ephemeral)?)
    }

    /// The reply to a hello of an older series. A vehicle knows only the root that follows its own, so one
    /// that has slept through several rollovers is led through them in turn.
    pub fn new_key(&self, hello: &Hello) -> Reply {
        let Keys {
            public, rollovers, ..
        } = &*self.0;
        let between = hello.key.root_number().saturating_add(1)..public.id().root_number();
        Reply::new_key(
            hello.tag(),
            rollovers
                .iter()
                .find(|key| between.contains(&key.id().root_number()))
                .unwrap_or(public),
        )
    }

    /// The reply, under load, to a hello without a valid cookie.
    pub fn demand_cookie(&self, hello: &Hello, from: SocketAddr, now: GroupTime) -> Reply {
        Reply::cookie(hello.tag(), self.cookie(from, now.0 / COOKIE_MS))
    }

    /// Whether the sender has shown that it receives at `from`.
    pub fn has_cookie(&self, hello: &Hello, from: SocketAddr, now: GroupTime) -> bool {
        let minute = now.0 / COOKIE_MS;
        [minute, minute.wrapping_sub(1), minute + 1]
            .into_iter()
            .any(|minute| {
                constant_time::verify_slices_are_equal(
                    &self.cookie(from, minute).0[..Cookie::ADDRESS_BYTES],
                    &hello.cookie.0[..Cookie::ADDRESS_BYTES],
                )
                .is_ok()
            })
    }

    fn cookie(&self, from: SocketAddr, minute: u64) -> Cookie {
        // One form for both families, since one server may see as mapped IPv6 what another sees as IPv4.
        let ip = match from.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut cookie = Cookie::default();
        let mut hasher = blake3::Hasher::new_keyed(self.0.cookie.expose());
        hasher
            .update(&minute.to_be_bytes())
            .update(&ip.octets())
            .update(&from.port().to_be_bytes());
        hasher.finalize_xof().fill(&mut cookie.0);
        cookie
    }
}
