//! The values that one end echoes to the other.

/// The last 16 bytes of a packet or hello. They name it, and only someone on the path can echo them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub [u8; 16]);

impl Tag {
    pub(crate) const BYTES: usize = 16;

    /// The second half of the tag: enough to tell packets apart where many are remembered.
    pub fn short(self) -> u64 {
        u128::from_be_bytes(self.0) as u64
    }
}

/// Proof that a vehicle receives at its source address. Only servers know how it is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie(pub [u8; 16]);
