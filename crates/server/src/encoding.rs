//! Postcard, for everything but the few formats that each report passes through five times.

use bytes::{Buf, Bytes};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn put(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("our types all encode, and a vector never fills");
}

pub(crate) fn to_bytes(value: &impl Serialize) -> Bytes {
    let mut out = Vec::new();
    put(value, &mut out);
    out.into()
}

/// Decodes a value from the front of `bytes`, and moves past it.
pub(crate) fn take<T: DeserializeOwned>(bytes: &mut Bytes) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    bytes.advance(bytes.len() - rest.len());
    Some(value)
}
