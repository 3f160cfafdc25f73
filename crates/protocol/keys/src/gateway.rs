//! The stand-in for the key of a vehicle that has none.

use wire::PublicKey;

/// What a vehicle that is given to this gateway has in place of its key. It is a hash, so nobody has its private half, and
/// it goes by the name, so a gateway keeps its vehicles when its credential is replaced.
pub fn key_of_gateway(name: &str) -> PublicKey {
    PublicKey(blake3::derive_key("wrenfield 1 gateway", name.as_bytes()))
}
