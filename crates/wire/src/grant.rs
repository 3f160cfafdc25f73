//! All that a vehicle needs to send during one epoch.

use crate::{Epoch, Malformed, Reply, Secret, reader::Reader};

/// A session and its generation, encrypted so that only servers can read them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub [u8; 16]);

/// A ticket and its keys. Times count from its arrival, so the vehicle needs no wall clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub epoch: Epoch,
    pub ticket: Ticket,
    /// Seals the vehicle's packets.
    pub packet_key: Secret,
    /// Seals the servers' acks.
    pub ack_key: Secret,
    /// Zero if the epoch has begun.
    pub starts_in_ms: u32,
    pub ends_in_ms: u32,
}

impl Grant {
    pub(crate) const BYTES: usize = Epoch::BYTES + 16 + 32 + 32 + 4 + 4;

    pub(crate) fn write(&self, out: &mut Reply) {
        out.put(&self.epoch.to_bytes());
        out.put(&self.ticket.0);
        out.put(self.packet_key.expose());
        out.put(self.ack_key.expose());
        out.put(&self.starts_in_ms.to_be_bytes());
        out.put(&self.ends_in_ms.to_be_bytes());
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            epoch: Epoch::from_bytes(fields.array()?),
            ticket: Ticket(fields.array()?),
            packet_key: Secret::new(fields.array()?),
            ack_key: Secret::new(fields.array()?),
            starts_in_ms: fields.u32()?,
            ends_in_ms: fields.u32()?,
        })
    }
}
