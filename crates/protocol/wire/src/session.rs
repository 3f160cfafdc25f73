//! A session's name, which handshake it is on, and how far it has got.

use core::{fmt, str::FromStr};

use sha2::{Digest, Sha256};

use crate::{Malformed, Prefix, reader::Reader};

/// A vehicle's one session for life. The top 16 bits are its [`Prefix`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct SessionId(pub u64);

impl SessionId {
    /// Only the low 48 bits of `within_prefix` are used.
    pub fn new(prefix: Prefix, within_prefix: u64) -> Self {
        Self(u64::from(prefix.0) << 48 | within_prefix & ((1 << 48) - 1))
    }

    /// The first of the [choices](Self::choices) for a vehicle enrolled under `name`: the first 48 bits of its SHA-256.
    pub fn of_name(prefix: Prefix, name: &str) -> Self {
        let hash = Sha256::digest(name);
        let first = hash.first_chunk().expect("SHA-256 gives 32 bytes");
        Self::new(prefix, u64::from_be_bytes(*first) >> 16)
    }

    /// The last 64 bits of that hash, which tell apart two names that have the same first choice.
    pub fn rest_of_hash(name: &str) -> u64 {
        let hash = Sha256::digest(name);
        u64::from_be_bytes(*hash.last_chunk().expect("SHA-256 gives 32 bytes"))
    }

    /// The ids that a name may have, in order, if this is its first choice. It takes the first that no other name has.
    ///
    /// They differ only in two bits that no split goes by, so one shard has them all. Each has the same four as its own.
    pub fn choices(self) -> [Self; 4] {
        [0, 1, 2, 3].map(|nth| Self(self.0 ^ nth << 24))
    }

    /// Which of the choices for `name` this is, under its prefix.
    pub fn choice_for(self, name: &str) -> Option<usize> {
        let choices = Self::of_name(self.prefix(), name).choices();
        choices.iter().position(|it| *it == self)
    }

    /// Whether `name` may have this id.
    pub fn is_named(self, name: &str) -> bool {
        self.choice_for(name).is_some()
    }

    /// Where it was enrolled. The directory says which shard has it now.
    pub fn prefix(self) -> Prefix {
        Prefix((self.0 >> 48) as u16)
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Text that is not a [`SessionId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a session id is 16 hex digits")]
pub struct BadSessionId;

/// With a digit dropped it would be some other session's id, so it takes all 16.
impl FromStr for SessionId {
    type Err = BadSessionId;

    fn from_str(hex: &str) -> Result<Self, BadSessionId> {
        let is_whole = hex.len() == 16 && hex.bytes().all(|digit| digit.is_ascii_hexdigit());
        u64::from_str_radix(hex, 16)
            .ok()
            .filter(|_| is_whole)
            .map(Self)
            .ok_or(BadSessionId)
    }
}

/// Which handshake a ticket comes from: 4 bits that count the session's replaced keys, 16 that count its
/// handshakes, and 32 of salt that tell apart two handshakes racing for the same count. Zero means none yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Generation(pub u64);

impl Generation {
    /// How many of its low bits are used, and so how many a ticket carries.
    pub const BITS: u32 = 4 + 16 + 32;

    fn new(key_serial: u8, count: u16, salt: u32) -> Self {
        Self(u64::from(key_serial % 16) << 48 | u64::from(count) << 32 | u64::from(salt))
    }

    /// How many times the session's key has been replaced, modulo 16.
    pub fn key_serial(self) -> u8 {
        (self.0 >> 48) as u8
    }

    fn count(self) -> u16 {
        (self.0 >> 32) as u16
    }

    /// The generation that a handshake offers to a session now on `self`. The count wraps, so that a
    /// vehicle caught in a reboot loop is not locked out. Shards meter handshakes, so a lap outlasts a ticket.
    pub fn successor(self, salt: u32) -> Self {
        Self::new(self.key_serial(), self.count().wrapping_add(1), salt)
    }

    /// Whether it is of the very next handshake after `earlier`, whatever its salt.
    pub fn succeeds(self, earlier: Self) -> bool {
        self == earlier.successor(self.0 as u32)
    }

    /// A generation that no ticket of the old key can succeed. Two things see to that, and each is enough:
    /// the key's serial, which no handshake can move, and a count beyond any that has been offered in this lap.
    pub fn for_a_new_key(self) -> Self {
        Self::new(self.key_serial() + 1, self.count().wrapping_add(2), 0)
    }
}

/// How far a session has got: how many reports it has saved, and a running hash of their bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Position {
    /// The sequence number of the next report. A session's first is 0.
    pub next: u64,
    /// Chained over every report before `next`, so equal positions mean equal histories.
    pub hash: [u8; 16],
}

impl Position {
    pub(crate) const BYTES: usize = 5 + 16;

    /// The position once `report` is saved. A vehicle erases what the hash vouches for, so it must resist
    /// a second preimage: a clone could otherwise save other bytes in the place of a report.
    #[must_use]
    pub fn after(self, report: &[u8]) -> Self {
        let hash = Sha256::new()
            .chain_update(self.hash)
            .chain_update(report)
            .finalize();
        Self {
            next: self.next + 1,
            hash: *hash.first_chunk().expect("SHA-256 gives 32 bytes"),
        }
    }

    /// Whether a session that stands here must lack a report that led to `acknowledged`. One that has got further may
    /// lack some too, but two positions cannot show that.
    pub fn lacks_some_of(self, acknowledged: Self) -> bool {
        self.next <= acknowledged.next && self != acknowledged
    }

    /// Sequence numbers travel as 40 bits, which last 174 years at 200 reports a second.
    pub(crate) fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..5].copy_from_slice(&self.next.to_be_bytes()[3..]);
        bytes[5..].copy_from_slice(&self.hash);
        bytes
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            next: fields.u40()?,
            hash: fields.array()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_ticket_from_a_whole_lap_of_the_count_can_open_the_session_of_a_new_key() {
        let lap = Vec::from_iter(
            core::iter::successors(Some(Generation::default()), |it| Some(it.successor(7)))
                .take(1 << 17),
        );
        let replaced = lap[lap.len() - 1].for_a_new_key();

        for session in [
            replaced,
            replaced.successor(9),
            replaced.successor(9).successor(9),
        ] {
            assert!(
                !lap.iter()
                    .any(|kept| *kept == session || kept.succeeds(session))
            );
        }
    }
}
