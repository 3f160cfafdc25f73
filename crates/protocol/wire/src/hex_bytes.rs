//! Serde for byte arrays: hex in files that people read, raw bytes between programs.

use serde::{Deserialize, Deserializer, Serializer, de::Error};
use zeroize::Zeroizing;

pub fn serialize<S: Serializer, const N: usize>(
    bytes: &[u8; N],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        serializer.serialize_str(&Zeroizing::new(hex::encode(bytes)))
    } else {
        serializer.serialize_bytes(bytes)
    }
}

pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    let bytes = Zeroizing::new(if deserializer.is_human_readable() {
        hex::decode(Zeroizing::new(String::deserialize(deserializer)?)).map_err(D::Error::custom)?
    } else {
        Vec::deserialize(deserializer)?
    });
    let wrong_length =
        |_| D::Error::custom(format_args!("expected {N} bytes, found {}", bytes.len()));
    bytes.as_slice().try_into().map_err(wrong_length)
}
