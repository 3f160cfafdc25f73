//! The servers' handshake key, as the root signs it. The latest is all that a vehicle needs to trust its group.
//!
//! Each root names its successor in advance, and only that successor signs when it takes over. So a root
//! that is lost can still be replaced, and a root that is stolen cannot choose who comes next.

use arrayvec::ArrayVec;

use crate::{Malformed, PublicKey, Reply, RootPublic, Untrusted, reader::Reader};

/// Names a handshake key in a hello or a hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct KeyId {
    /// Its high byte is the number of the root that signed it, and its low byte counts that root's series.
    pub series: u16,
    /// When it was signed, in seconds since 1970, and later than that root's key before.
    pub date: u32,
}

impl KeyId {
    pub(crate) const BYTES: usize = 2 + 4;

    /// The series with which a root begins when it takes over.
    pub fn first_series_of(root: u8) -> u16 {
        u16::from(root) << 8
    }

    /// Which of the group's successive roots signed the key, counting from 0.
    pub fn root_number(self) -> u8 {
        (self.series >> 8) as u8
    }

    /// Nothing that a root can sign outranks its successor. Within a root the date decides and not the count,
    /// because a group that is restored from a backup has forgotten how far it had counted.
    pub fn is_after(self, other: Self) -> bool {
        self.rank() > other.rank()
    }

    /// What [`KeyId::is_after`] compares.
    pub fn rank(self) -> (u8, u32) {
        (self.root_number(), self.date)
    }

    /// The same root's next, if it has any left.
    pub fn next(self, today: u32) -> Option<Self> {
        let next = Self {
            series: self.series.checked_add(1)?,
            date: self.date.checked_add(1)?.max(today),
        };
        (next.root_number() == self.root_number()).then_some(next)
    }

    pub(crate) fn to_bytes(self) -> [u8; Self::BYTES] {
        let ([a, b], [c, d, e, f]) = (self.series.to_be_bytes(), self.date.to_be_bytes());
        [a, b, c, d, e, f]
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            series: fields.u16()?,
            date: fields.u32()?,
        })
    }
}

/// The root's word that every server answers hellos with this key during this series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct SignedHandshakeKey {
    /// These two are its [`KeyId`].
    pub series: u16,
    /// See [`KeyId::date`].
    pub date: u32,
    /// What hellos are sealed to.
    pub public: PublicKey,
    /// The root that signed this.
    pub root: RootPublic,
    /// The only key that may take over from `root`.
    pub successor: RootPublic,
    /// Ed25519, by `root`, over all the other fields.
    #[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))]
    pub signature: [u8; 64],
}

impl SignedHandshakeKey {
    /// Its length in a datagram, and in firmware's credentials.
    pub const BYTES: usize = KeyId::BYTES + 3 * 32 + 64;

    /// How a hello names this key.
    pub fn id(&self) -> KeyId {
        KeyId {
            series: self.series,
            date: self.date,
        }
    }

    /// Checks that `root` itself signed it. A key that its successor signed does not pass.
    pub fn verify(&self, root: &RootPublic) -> Result<(), Untrusted> {
        if self.root == *root {
            root.verify(&self.claim(), &self.signature)
        } else {
            Err(Untrusted)
        }
    }

    /// Whether it is signed by the root of `trusted`, and names the same successor, or by that successor.
    pub fn verify_after(&self, trusted: &Self) -> Result<(), Untrusted> {
        self.verify(self.signer_after(trusted).ok_or(Untrusted)?)
    }

    /// The root that must have signed it, if it is to follow `trusted`.
    pub(crate) fn signer_after<'a>(&self, trusted: &'a Self) -> Option<&'a RootPublic> {
        match self
            .id()
            .root_number()
            .checked_sub(trusted.id().root_number())
        {
            Some(0) if self.successor == trusted.successor => Some(&trusted.root),
            Some(1) => Some(&trusted.successor),
            _ => None,
        }
    }

    /// The label keeps its signature from passing for one of another kind.
    pub(crate) fn claim(&self) -> ArrayVec<u8, 128> {
        b"wrenfield 3 handshake key"
            .iter()
            .chain(&self.to_bytes()[..Self::BYTES - 64])
            .copied()
            .collect()
    }

    /// As a new key datagram ends, and as a vehicle saves it.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let parts = [
            &self.id().to_bytes()[..],
            &self.public.0,
            &self.root.0,
            &self.successor.0,
            &self.signature,
        ];
        parts.into_iter().fold(Reply::default(), Reply::and)[..]
            .try_into()
            .expect("each has a fixed length")
    }

    /// Reads it without verifying it.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self::read(&mut Reader(bytes)).expect("each field has a fixed length")
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        let KeyId { series, date } = KeyId::read(fields)?;
        Ok(Self {
            series,
            date,
            public: PublicKey(fields.array()?),
            root: RootPublic(fields.array()?),
            successor: RootPublic(fields.array()?),
            signature: fields.array()?,
        })
    }
}
