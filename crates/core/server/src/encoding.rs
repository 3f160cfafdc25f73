//! Postcard, for everything but the few formats that each report passes through five times.

use bytes::{Buf, Bytes};
use directory::{FormatNumbers, GroupVersion};
use postcard::ser_flavors::Flavor;
use serde::{Serialize, de::DeserializeOwned};

const MAX_VARINT_BYTES: usize = 10;

pub(crate) fn put(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(out)).expect("our types all encode");
}

/// The library's own flavours call `memcpy` for every integer, or copy a slice byte by byte.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=MAX_VARINT_BYTES => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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

/// One of `formats`, and then the value in the earliest group version that has room for it.
pub(crate) fn to_versioned(formats: FormatNumbers<u8>, value: &impl Serialize) -> Bytes {
    to_versioned_from(GroupVersion::V1, formats, value)
}

/// Likewise, but in `earliest` or later. A message needs this, since its hints are dropped wherever they have no room.
pub(crate) fn to_versioned_from(
    earliest: GroupVersion,
    formats: FormatNumbers<u8>,
    value: &impl Serialize,
) -> Bytes {
    let version = GroupVersion::layout_for(value).max(earliest);
    version.scope(|| to_bytes(&(formats.of(version), value)))
}

/// Reads what [`to_versioned`] wrote from the front of `bytes`, and moves past it.
pub(crate) fn take_versioned<T: DeserializeOwned>(
    formats: FormatNumbers<u8>,
    bytes: &mut Bytes,
) -> Option<T> {
    let version = formats.version_of(bytes.try_get_u8().ok()?)?;
    version.scope(|| take(bytes))
}

/// LEB128, as postcard writes its integers.
#[inline]
pub(crate) fn put_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    // Reports' lengths fall either side of 128 at random, so one byte or two is chosen without a branch.
    if let [first, second, ..] = **bytes
        && first & second < 0x80
    {
        let more = first >> 7;
        *bytes = &bytes[1 + usize::from(more)..];
        return Some(u64::from(first & 0x7f) | u64::from(second * more) << 7);
    }
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_of_every_length_are_read_back_whatever_follows_them() {
        for value in (0..64)
            .flat_map(|bits| [1 << bits, u64::MAX >> bits])
            .chain([0])
        {
            for after in [&[][..], &[0], &[0xff]] {
                let mut bytes = Vec::new();
                put_varint(value, &mut bytes);
                bytes.extend(after);
                let mut rest = &bytes[..];
                assert_eq!((take_varint(&mut rest), rest), (Some(value), after));
            }
        }
    }
}
