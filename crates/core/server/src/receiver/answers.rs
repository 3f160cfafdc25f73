//! Turns a shard's verdict into the one datagram that a vehicle gets back.

use directory::{Directory, GroupVersion};
use keys::{AckSealer, GroupTime, Keyring, steps_behind};
use rand::Rng;
use wire::{Ack, BusyReason, Features, Greeted, KeyId, Outcome, Reply, Welcome};

use super::{Output, pending::ToAnswer};
use crate::{Counters, ReturnPath, messages::Verdict, shard::state::KeyStep};

/// Room takes an operator, or retention, so retries need come no faster than reports usually do.
const DISK_FULL_RETRY_MS: u16 = 5000;

/// There is no answer if this server cannot seal, or if it would be longer than the packet.
pub(super) fn to_packet(
    packet: &ToAnswer,
    path: ReturnPath,
    (verdict, key_step): (Verdict, KeyStep),
    time: Option<GroupTime>,
    directory: &Directory,
    sealer: Option<&mut AckSealer>,
    out: &mut Output<'_>,
) {
    count(verdict, out.counters);
    let outcome = match verdict {
        Verdict::Saved {
            position,
            saved_now,
            ..
        } => Outcome::Saved {
            position,
            saved_now,
        },
        Verdict::Gap { .. } => Outcome::Gap,
        Verdict::Busy { retry_ms } => Outcome::Busy {
            retry_ms,
            reason: BusyReason::Unavailable,
        },
        Verdict::OverQuota { retry_ms } => Outcome::Busy {
            retry_ms,
            reason: BusyReason::OverQuota,
        },
        Verdict::DiskFull => Outcome::Busy {
            retry_ms: DISK_FULL_RETRY_MS,
            reason: BusyReason::DiskFull,
        },
        Verdict::Superseded => Outcome::Superseded,
        Verdict::Revoked => Outcome::Revoked,
        Verdict::Stale => Outcome::Stale,
        Verdict::Expired => {
            // The shard may be in a series that we have yet to hear of. Its date is then later than this one.
            let KeyId { series, date } = directory.latest_key().id();
            let series = series.max(key_step.series);
            let hint = Reply::expired(packet.tag, KeyId { series, date });
            return out.replies.push(path, &hint);
        }
        Verdict::Known { .. } => return,
    };
    let (Some(sealer), Some(time)) = (sealer, time) else {
        return;
    };

    // Only these verdicts come with a step that has committed.
    let clock = directory.schedule.clock(key_step.step, time);
    let is_in_force =
        steps_behind(packet.epoch, clock.step) == 0 && packet.epoch.period == clock.period;
    let tells_time = match verdict {
        Verdict::Stale => true,
        // The long form is as long as a padded packet already, and a later ack will tell.
        Verdict::Saved { saved_now, .. } => {
            !is_in_force && saved_now == packet.reports && saved_now > 0
        }
        _ => false,
    };
    let ack = Ack {
        packet_number: packet.packet_number,
        outcome,
        clock: tells_time.then_some(clock),
    };
    if packet.mail.is_some()
        && let Some(reply) = super::mail::seal(packet, ack, clock, sealer)
    {
        out.replies.push(path, &reply);
    } else if let Ok(ack) = sealer.prepare(&packet.ack_key, &ack, packet.reports) {
        out.replies.push_ack(path, ack, packet.bytes);
    }
}

pub(super) fn to_hello(
    greeted: Greeted,
    (verdict, key_step): (Verdict, KeyStep),
    time: Option<GroupTime>,
    (keyring, directory): (&Keyring, &Directory),
    rng: &mut impl Rng,
    counters: &mut Counters,
) -> Option<Reply> {
    count(verdict, counters);
    let welcome = match verdict {
        // A fresh rekey may have reached either end since the hello came. The vehicle's retry will find out.
        Verdict::Known {
            generation,
            position,
        } if [key_step.series, keyring.series()] == [greeted.key.series; 2] => {
            let generation = generation.successor(rng.random());
            let mut grant = keyring.grant(
                greeted.session(),
                generation,
                position,
                key_step.step,
                time?,
            )?;
            grant.features = match directory.group_version() >= GroupVersion::V4 {
                true => Features::ALL,
                false => Features::OF_VERSION_2,
            };
            grant.addresses = directory.signed.address_list().map_or(0, |it| it.serial());
            counters.handshakes += 1;
            Welcome::Granted(grant)
        }
        Verdict::Busy { retry_ms } => Welcome::Busy {
            retry_ms,
            reason: BusyReason::Unavailable,
        },
        Verdict::OverQuota { retry_ms } => Welcome::Busy {
            retry_ms,
            reason: BusyReason::OverQuota,
        },
        Verdict::Revoked => Welcome::Revoked,
        _ => return None,
    };
    Some(greeted.welcome(&welcome))
}

fn count(verdict: Verdict, counters: &mut Counters) {
    if let Verdict::Saved { saved_now, .. } = verdict {
        counters.acks += 1;
        counters.reports_saved += u64::from(saved_now);
    } else if let Some(reason) = verdict.refusal() {
        counters.count(reason);
    }
}
