//! The datagram with which a machine asks its own server whether it hears an address, and is healthy.
//!
//! The question is derived from a secret and the server's id. So a stranger gets no answer, and nor does a machine
//! that lacks the anycast address, whose question goes to some other server.

use directory::{Directory, ServerId};

const NO_ROUTE: &[u8] = b"no route";
const BEATS: &[u8] = b"beats";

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

    /// Of the question, and of all else that this machine says with it.
    pub(super) fn shape(&self) -> udp::Shape {
        let question = self.question();
        udp::Shape {
            first_byte: question[0]..=question[0],
            bytes: question.len()..=question.len() + NO_ROUTE.len().max(BEATS.len()),
        }
    }

    /// Hashes are compared in constant time.
    pub(super) fn is_asked_by(&self, datagram: &[u8]) -> bool {
        blake3::Hash::from_slice(datagram).is_ok_and(|it| it == self.0)
    }

    /// With this the announcer says that the machine's routes reach no router. It gets no answer.
    pub fn word_of_no_route(&self) -> Vec<u8> {
        [self.question(), NO_ROUTE].concat()
    }

    pub(super) fn is_word_of_no_route(&self, datagram: &[u8]) -> bool {
        (datagram.strip_suffix(NO_ROUTE)).is_some_and(|it| self.is_asked_by(it))
    }

    /// With this the announcer asks for the loop's [beats](super::Beat).
    pub fn request_for_beats(&self) -> Vec<u8> {
        [self.question(), BEATS].concat()
    }

    pub(super) fn is_request_for_beats(&self, datagram: &[u8]) -> bool {
        (datagram.strip_suffix(BEATS)).is_some_and(|it| self.is_asked_by(it))
    }

    /// It is shorter than the question, and cannot be taken for one.
    pub fn answer(healthy: bool) -> &'static [u8] {
        if healthy { b"healthy" } else { b"unhealthy" }
    }
}
