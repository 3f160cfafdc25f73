//! The datagram with which a machine asks its own server whether it hears an address, and is healthy.
//!
//! The question is derived from a secret and the server's id. So a stranger gets no answer, and nor does a machine
//! that lacks the anycast address, whose question goes to some other server.

use directory::{Directory, ServerId};

#[derive(Clone, Copy)]
pub struct SelfProbe(pub(super) blake3::Hash);

impl SelfProbe {
    pub fn new(founding: &Directory, id: ServerId) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("wrenfield self-probe");
        hasher.update(founding.pass_key.0.expose());
        Self(hasher.update(&id.0.to_be_bytes()).finalize())
    }

    pub fn question(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// Hashes are compared in constant time.
    pub(super) fn is_asked_by(&self, datagram: &[u8]) -> bool {
        blake3::Hash::from_slice(datagram).is_ok_and(|it| it == self.0)
    }

    /// It is shorter than the question, and cannot be taken for one.
    pub fn answer(healthy: bool) -> &'static [u8] {
        if healthy { b"healthy" } else { b"unhealthy" }
    }
}
