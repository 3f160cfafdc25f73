//! What a receiver asks a shard about each datagram, and what the shard decides.

use std::time::Duration;

use replication::Committed;
use serde::{Deserialize, Serialize};
use wire::{Epoch, Fingerprint, Generation, Position, SessionId, ShortSeq};

use crate::{Dropped, overload::Class, shard::state::Run};

/// More than one datagram's reports take, with their lengths. A forged packet could otherwise make an entry that no frame can carry.
const MAX_RUN_BYTES: usize = 2 * wire::MAX_UNPACKED_BYTES;
/// Most packets take more of a batch than this.
const SHORT_PACKET_BYTES: usize = 96;

/// `id` is the receiver's, and comes back with the verdict.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Forwarded<'a> {
    Packet {
        id: u64,
        #[serde(borrow)]
        packet: Packet<'a>,
    },
    Hello {
        id: u64,
        session: SessionId,
        public_key: Fingerprint,
        /// Its certificate is from a root that is still in service, and not from an enroller.
        by_root: bool,
    },
    /// A packet in which the vehicle says how far acks have taken it.
    Opening {
        id: u64,
        #[serde(borrow)]
        packet: Packet<'a>,
        acknowledged: Position,
    },
    /// An empty packet that asks something of its vehicle's mailbox. Likewise.
    Mail {
        id: u64,
        #[serde(borrow)]
        packet: Packet<'a>,
        /// A [`wire::MailRequest`].
        request: &'a [u8],
        /// The packet's length, which its reply must not exceed.
        bytes: u16,
    },
}

/// A packet whose tag has verified.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Packet<'a> {
    pub session: SessionId,
    pub generation: Generation,
    pub epoch: Epoch,
    pub first: ShortSeq,
    /// It counts only in the packet that commits the generation.
    pub supports: u16,
    /// As its receiver ranked it.
    pub class: Class,
    /// Its vehicle says that its backlog is growing.
    pub is_falling_behind: bool,
    #[serde(borrow)]
    pub reports: Run<'a>,
}

impl<'a> Forwarded<'a> {
    pub fn all_in(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let forwarded;
            (forwarded, bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(forwarded)
        })
        .filter(|it| !matches!(it, Self::Packet { packet, .. } | Self::Opening { packet, .. } | Self::Mail { packet, .. } if packet.reports.0.len() > MAX_RUN_BYTES))
    }

    /// Into a vector that seldom has to grow.
    pub fn collect_from(bytes: &'a [u8]) -> Vec<Self> {
        let mut all = Vec::with_capacity(bytes.len() / SHORT_PACKET_BYTES);
        all.extend(Self::all_in(bytes));
        all
    }

    /// Adds to the ages in `batch` how long the packet with each id has waited.
    pub fn add_waits(batch: &mut bytes::Bytes, wait: impl Fn(u64) -> Duration) {
        let has_aged = |it: Forwarded<'_>| {
            matches!(it, Forwarded::Packet { id, packet } | Forwarded::Opening { id, packet, .. }
                if wait(id).as_secs() > 0 && packet.reports.has_makings())
        };
        if !Forwarded::all_in(batch).any(has_aged) {
            return;
        }
        let mut bytes = Vec::with_capacity(batch.len());
        for it in Forwarded::all_in(batch) {
            let (mut older, mut it) = (Vec::new(), it);
            if let Forwarded::Packet { id, packet } | Forwarded::Opening { id, packet, .. } =
                &mut it
            {
                packet.reports = packet.reports.after(wait(*id), &mut older);
            }
            crate::encoding::put(&it, &mut bytes);
        }
        *batch = bytes.into();
    }

    pub fn bulk_bytes(&self) -> usize {
        match self {
            Self::Packet { packet, .. } if packet.class != Class::Fresh => packet.reports.0.len(),
            _ => 0,
        }
    }

    pub fn id(&self) -> u64 {
        let (Self::Packet { id, .. }
        | Self::Opening { id, .. }
        | Self::Mail { id, .. }
        | Self::Hello { id, .. }) = self;
        *id
    }

    pub fn session(&self) -> SessionId {
        match self {
            Self::Packet { packet, .. }
            | Self::Opening { packet, .. }
            | Self::Mail { packet, .. } => packet.session,
            Self::Hello { session, .. } => *session,
        }
    }

    /// The number of its first report, in a session that has saved those before `next`.
    pub fn first_seq(&self, next: u64) -> Option<u64> {
        match self {
            Self::Packet { packet, .. } | Self::Opening { packet, .. } => {
                (packet.first.nearest(next)).filter(|_| !packet.reports.0.is_empty())
            }
            Self::Mail { .. } | Self::Hello { .. } => None,
        }
    }

    pub fn acknowledged(&self) -> Option<&Position> {
        match self {
            Self::Opening { acknowledged, .. } => Some(acknowledged),
            _ => None,
        }
    }
}

/// What a shard has for a vehicle, beside a verdict of [`Verdict::Saved`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Mail {
    /// It goes in the ack, if there is room.
    Waiting(wire::Waiting),
    /// A [`wire::MailReply`], which goes in place of the ack.
    Reply(bytes::Bytes),
}

/// Stands where [`Committed`] will go, in a verdict that its leader must still withhold. It cannot be encoded.
#[derive(Clone, Copy)]
pub(crate) struct Uncommitted;

/// A leader decides on a `Verdict<Uncommitted>`. Only a `Verdict<Committed>` fits in a message or an ack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict<Commit = Committed> {
    /// All up to `position` is committed. The packet's last `saved_now` reports were new.
    Saved {
        position: Position,
        saved_now: u8,
        #[serde(rename = "proof")]
        commit: Commit,
    },
    /// Reports between `next` and the packet's are missing.
    Gap {
        next: u64,
    },
    /// For a hello: the session's present generation and position.
    Known {
        generation: Generation,
        position: Position,
    },
    Busy {
        retry_ms: u16,
    },
    /// To the vehicle this is the same as `Busy`.
    OverQuota {
        retry_ms: u16,
    },
    /// The shard's disks have no room for its reports. The vehicle is told to retry.
    DiskFull,
    /// The ticket is of an earlier series.
    Expired,
    /// The epoch is not in force.
    Stale,
    Superseded,
    Revoked,
}

impl Verdict<Uncommitted> {
    pub fn committed(self, commit: Committed) -> Verdict {
        match self {
            Self::Saved {
                position,
                saved_now,
                ..
            } => Verdict::Saved {
                position,
                saved_now,
                commit,
            },
            Self::Gap { next } => Verdict::Gap { next },
            Self::Known {
                generation,
                position,
            } => Verdict::Known {
                generation,
                position,
            },
            Self::Busy { retry_ms } => Verdict::Busy { retry_ms },
            Self::OverQuota { retry_ms } => Verdict::OverQuota { retry_ms },
            Self::DiskFull => Verdict::DiskFull,
            Self::Expired => Verdict::Expired,
            Self::Stale => Verdict::Stale,
            Self::Superseded => Verdict::Superseded,
            Self::Revoked => Verdict::Revoked,
        }
    }
}

impl<Commit> Verdict<Commit> {
    /// Vehicles get this only when a failover is overdue, or when routes are about to take them elsewhere.
    pub const NO_LEADER: Self = Self::Busy { retry_ms: 150 };

    /// A packet that has waited, or is behind another, has no place of its own in a queue. It is told this, which is under a vehicle's
    /// own first backoff, so that it costs no time.
    const LEAST_WAIT: Duration = Duration::from_millis(100);

    pub fn overloaded(wait: Duration) -> Self {
        let wait = wait.max(Self::LEAST_WAIT);
        Self::Busy {
            retry_ms: wait.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    pub fn over_quota(wait: Duration) -> Self {
        Self::OverQuota {
            retry_ms: wait.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    /// Why it saves nothing, if it is a refusal.
    pub fn refusal(self) -> Option<Dropped> {
        match self {
            Self::Saved { .. } | Self::Known { .. } => None,
            Self::Gap { .. } => Some(Dropped::Gap),
            Self::Busy { .. } => Some(Dropped::Busy),
            Self::OverQuota { .. } => Some(Dropped::OverQuota),
            Self::DiskFull => Some(Dropped::DiskFull),
            Self::Expired => Some(Dropped::Expired),
            Self::Stale => Some(Dropped::Stale),
            Self::Superseded => Some(Dropped::Superseded),
            Self::Revoked => Some(Dropped::Revoked),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_that_no_datagram_could_hold_is_never_judged() {
        let is_read = |reports: usize, report_bytes: usize| {
            let (report, mut run, mut batch) = (vec![7; report_bytes], Vec::new(), Vec::new());
            let packet = Packet {
                session: SessionId(1),
                generation: Generation(1),
                epoch: Epoch {
                    series: 0,
                    step: 0,
                    period: 0,
                },
                first: ShortSeq(0),
                supports: 0,
                class: Class::Fresh,
                is_falling_behind: false,
                reports: Run::append(std::iter::repeat_n(&report[..], reports), &mut run),
            };
            crate::encoding::put(&Forwarded::Packet { id: 0, packet }, &mut batch);
            Forwarded::all_in(&batch).count() == 1
        };
        assert!(is_read(1, wire::MAX_REPORT_BYTES) && is_read(wire::MAX_REPORTS_PER_PACKET, 4));
        assert!(!is_read(1, 1 << 20));
    }
}
