//! Which of a ticket's keys is in force, and how a vehicle is told.

use core::fmt;

use sha2::{Digest, Sha256};

use crate::{Malformed, Reply, Secret, reader::Reader};

/// Names the keys of every session in a shard. Any kind of rekey makes it greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Epoch {
    /// Rises with each fresh rekey, which ends every ticket.
    pub series: u16,
    /// Counts forced rekeys and blackouts. It wraps.
    pub step: u16,
    /// Counts scheduled rekeys since the group was founded.
    pub period: u32,
}

impl Epoch {
    /// The key that seals a ticket's packets during this epoch.
    pub fn packet_key(self, ticket_secret: &Secret) -> Secret {
        self.derive(ticket_secret, b"wrenfield 3 packet", &[])
    }

    /// The key that seals the acks of one of those packets. Whoever has only the other cannot forge one.
    ///
    /// A vehicle hears of a forced rekey only from an ack, so it cannot end a key that serves a whole epoch and
    /// has leaked. It can end this one by itself.
    pub fn ack_key(self, ticket_secret: &Secret, packet_number: u16) -> Secret {
        self.derive(
            ticket_secret,
            b"wrenfield 3 ack",
            &packet_number.to_be_bytes(),
        )
    }

    /// The input fits one block, and neither label's is a prefix of the other's, so the bare hash is a sound
    /// derivation (the one-step KDF of NIST SP 800-56C) at a quarter of the cost of HMAC. Four bits of the
    /// step are enough, because a ticket does not outlive 16 of them.
    fn derive(self, ticket_secret: &Secret, label: &[u8], detail: &[u8]) -> Secret {
        let hash = Sha256::new()
            .chain_update(ticket_secret.expose())
            .chain_update(label);
        let hash = hash
            .chain_update(self.period.to_be_bytes())
            .chain_update([self.step as u8 % 16])
            .chain_update(detail);
        Secret::new(hash.finalize().into())
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.series, self.period, self.step)
    }
}

/// The epoch in force, and when it ends. That counts from its arrival, so a vehicle needs no wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    /// See [`Epoch::step`].
    pub step: u16,
    /// See [`Epoch::period`].
    pub period: u32,
    /// At most the length of a period.
    pub ends_in_ms: u32,
}

impl Clock {
    /// Whether the shard has yet to reach `epoch`.
    pub fn is_before(self, epoch: Epoch) -> bool {
        (epoch.step.wrapping_sub(self.step) as i16, epoch.period) > (0, self.period)
    }

    pub(crate) const BYTES: usize = 2 + 4 + 4;

    pub(crate) fn write(self, out: &mut Reply) {
        out.put(&self.step.to_be_bytes());
        out.put(&self.period.to_be_bytes());
        out.put(&self.ends_in_ms.to_be_bytes());
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            step: fields.u16()?,
            period: fields.u32()?,
            ends_in_ms: fields.u32()?,
        })
    }
}
