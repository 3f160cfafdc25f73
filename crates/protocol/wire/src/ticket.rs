//! What a handshake gives a vehicle: all that it needs to send for about a day.

use crate::{Clock, Malformed, Position, Reply, Secret, reader::Reader};

/// Every packet carries it, and any server can work out the session and its keys from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    /// The number of the group's seed that it is sealed under, modulo [`Ticket::SEED_NUMBERS`].
    pub seed: u8,
    /// The session, generation and step, as one AES block. It is opaque to the vehicle.
    pub sealed: [u8; 16],
}

impl Ticket {
    /// More than the number of seeds whose tickets can be live at once.
    pub const SEED_NUMBERS: u8 = 32;
}

/// What every server of the group reads, beyond what the first release did. It holds for as long as the ticket does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features(pub u8);

impl Features {
    /// A packet's reports may be [packed](crate::Packer).
    pub const PACKING: Self = Self(0x01);
    /// Reports may have [ages](crate::Making).
    pub const AGES: Self = Self(0x02);
    /// A vehicle may say that it is [sure](crate::Making::SURE) of a newer report.
    pub const SURE_POINTERS: Self = Self(0x04);
    /// All that releases 0.2.0 and 0.3.0 know.
    pub const OF_VERSION_2: Self = Self(Self::PACKING.0 | Self::AGES.0);
    /// All that this library knows.
    pub const ALL: Self = Self(Self::OF_VERSION_2.0 | Self::SURE_POINTERS.0);

    /// Whether it includes all of `others`.
    pub fn has(self, others: Self) -> bool {
        self.0 & others.0 == others.0
    }
}

/// The body of a welcome. Times count from its arrival.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// To be put in every packet.
    pub ticket: Ticket,
    /// The keys of each [`Epoch`](crate::Epoch) are derived from this.
    pub secret: Secret,
    /// No server opens the ticket after this.
    pub expires_in_ms: u32,
    /// The length of every period. Never zero.
    pub period_ms: u32,
    /// The epoch to send under first.
    pub clock: Clock,
    /// Committed, but packets under the previous ticket may yet move it on.
    pub position: Position,
    /// They are left out if there are none, and nothing follows.
    pub features: Features,
    /// The serial of the group's [list of addresses](crate::AddressList). It is 0, and left out, if there is none.
    pub addresses: u32,
}

impl Grant {
    pub(crate) const BYTES: usize = 1 + 16 + 32 + 4 + 4 + Clock::BYTES + Position::BYTES;

    pub(crate) fn write(&self, out: &mut Reply) {
        out.put(&[self.ticket.seed]);
        out.put(&self.ticket.sealed);
        out.put(self.secret.expose());
        out.put(&self.expires_in_ms.to_be_bytes());
        out.put(&self.period_ms.to_be_bytes());
        self.clock.write(out);
        out.put(&self.position.to_bytes());
        if self.features != Features::default() || self.addresses != 0 {
            out.put(&[self.features.0]);
        }
        if self.addresses != 0 {
            out.put(&self.addresses.to_be_bytes());
        }
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        let grant = Self {
            ticket: Ticket {
                seed: fields.u8()?,
                sealed: fields.array()?,
            },
            secret: Secret::new(fields.array()?),
            expires_in_ms: fields.u32()?,
            period_ms: fields.u32()?,
            clock: Clock::read(fields)?,
            position: Position::read(fields)?,
            features: Features(fields.u8().unwrap_or(0)),
            addresses: fields.u32().unwrap_or(0),
        };
        let is_sound = grant.ticket.seed < Ticket::SEED_NUMBERS && grant.period_ms > 0;
        is_sound.then_some(grant).ok_or(Malformed::UnknownField)
    }
}
