//! Turns a shard's verdict into the one datagram that a vehicle gets back.

use context::{AckSealer, Keyring};
use wire::{Ack, Epoch, Generation, Grant, Greeted, Outcome, Reply, SessionId, Span, Welcome};

use super::pending::ToAnswer;
use crate::{
    local::Local,
    shard::{Offer, Verdict},
};

/// Room takes an operator, or retention, so retries need come no faster than reports usually do.
const DISK_FULL_RETRY_MS: u16 = 5000;

/// `None` if this server cannot seal.
pub(super) fn to_packet(
    packet: &ToAnswer,
    (verdict, offer): (Verdict, Offer),
    keyring: &mut Keyring,
    sealer: Option<&mut AckSealer>,
    local: &mut Local,
) -> Option<Reply> {
    count(verdict, local);
    let outcome = match verdict {
        Verdict::Saved { position, now: 0 } => Outcome::Saved { position, saved_now: Span::EMPTY },
        Verdict::Saved { position, now } => Outcome::Saved {
            position,
            saved_now: Span { first: position.next.checked_sub(now.into())?, count: now },
        },
        Verdict::Gap { position } => Outcome::Gap { position },
        Verdict::Busy { retry_ms } | Verdict::OverQuota { retry_ms } => Outcome::Busy { retry_ms },
        Verdict::DiskFull => Outcome::Busy { retry_ms: DISK_FULL_RETRY_MS },
        Verdict::Superseded => Outcome::Superseded,
        Verdict::Revoked => Outcome::Revoked,
        Verdict::Expired => return Some(Reply::expired(packet.tag)),
        Verdict::Known { .. } => return None,
    };

    let (saved, used) = (matches!(outcome, Outcome::Saved { .. }), packet.key.epoch);
    let in_grace = saved && used < offer.current;

    let grant = (saved && packet.wants_grant)
        .then(|| grant(packet.session, packet.key.generation, offer.after(used), keyring, local))
        .flatten();
    let ack =
        Ack { packet_number: packet.packet_number, outcome, collect: in_grace && grant.is_none(), grant };
    sealer?.seal(&packet.ack_key, &ack).ok()
}

pub(super) fn to_hello(
    greeted: Greeted,
    (verdict, offer): (Verdict, Offer),
    keyring: &mut Keyring,
    local: &mut Local,
) -> Option<Reply> {
    count(verdict, local);
    let welcome = match verdict {
        Verdict::Known { generation } => {
            let generation = generation.successor(rand::Rng::random(&mut local.rng));
            let grant = grant(greeted.session(), generation, offer.current, keyring, local)?;
            local.counters.handshakes += 1;
            Welcome::Granted(grant)
        }
        Verdict::Busy { retry_ms } => Welcome::Busy { retry_ms },
        Verdict::Revoked => Welcome::Revoked,
        _ => return None,
    };
    Some(greeted.welcome(&welcome))
}

fn grant(
    session: SessionId,
    generation: Generation,
    epoch: Epoch,
    keyring: &mut Keyring,
    local: &Local,
) -> Option<Grant> {
    keyring.grant(session, generation, epoch, &local.directory().schedule, local.stamp()?.time())
}

fn count(verdict: Verdict, local: &mut Local) {
    if let Verdict::Saved { now, .. } = verdict {
        local.counters.acks += 1;
        local.counters.reports_saved += u64::from(now);
    } else if let Some(reason) = verdict.refusal() {
        local.counters.count(reason);
    }
}
