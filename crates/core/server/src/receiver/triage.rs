//! What to do with a packet, given what else its session has lately sent to this server.

use std::{ops::RangeInclusive, time::Duration};

use wire::ShardId;

use super::{
    lane::gate_of,
    lanes::Lanes,
    opener::OpenedPacket,
    pending::{Earlier, Passage, Pending, Rank},
};
use crate::{
    ReturnPath,
    overload::{Claim, Class, MAX_FRESH_BYTES, MAX_FRESH_WAIT, Shedder},
};

/// By how many packets a vehicle's early copies follow their original. A replay can shadow no later retry than these.
const EARLY_COPIES: RangeInclusive<u16> = 1..=3;

pub(super) enum Triage {
    Forward(Rank),
    /// It shares the verdict of the packet with this id.
    CopyOf(u64),
    /// An earlier packet has the same reports on their way, and its ack will do.
    Drop,
    /// With how long its vehicle should wait.
    Refuse(Duration),
}

pub(super) fn triage(
    opened: &OpenedPacket,
    path: &ReturnPath,
    shard: ShardId,
    pending: &mut Pending,
    lanes: &mut Lanes,
    shedder: &mut Shedder,
    now: Duration,
) -> Triage {
    let packet = &opened.to_answer;
    let earlier = || pending.packets_of(packet.session);
    let last = earlier().next();
    let ahead_by = last.map(|it| packet.first.0.wrapping_sub(it.packet.end()) as i16);

    let mut left_out = 0;
    if ahead_by.is_some_and(|it| it < 0) {
        let mut on_their_way = Vec::new();
        // A retry that was already in the socket when the ack left does not show that the ack was lost.
        let queued_at = now.saturating_sub(shedder.waited());
        let has_crossed = |it: &Earlier<'_>| shedder.is_behind() && it.was_acked_since(queued_at);
        for other in earlier().filter(|it| it.is_waiting || has_crossed(it)) {
            if other.packet.tag == packet.tag && other.packet.bytes == packet.bytes {
                return Triage::CopyOf(other.id);
            } else if other.packet.tag == packet.tag {
                // No retry has its original's tag, and a forged one must shadow nothing.
                continue;
            }
            let overlap = other.packet.overlap(packet);
            // From another address its ack would go astray, and an attacker's copy could silence the vehicle. But an early
            // copy changes only the port, and if each were served in full, one late moment could fill the server (bug 3681).
            let is_an_early_copy = other.slot.path.vehicle.ip() == path.vehicle.ip()
                && EARLY_COPIES.contains(
                    &packet
                        .packet_number
                        .wrapping_sub(other.packet.packet_number),
                );
            if overlap > 0
                && (other.slot.path.vehicle == path.vehicle || is_an_early_copy)
                && (!other.is_waiting || lanes.expects(other.slot.place))
            {
                let before = packet.first.0.wrapping_sub(other.packet.first.0) as u8;
                on_their_way.push(other.rank.left_out.saturating_sub(before)..overlap);
            }
        }
        // Oldest first. A packet that was trimmed saves nothing unless what it left out is still on its way too.
        for reports in on_their_way.into_iter().rev() {
            if reports.contains(&left_out) {
                left_out = reports.end;
            }
        }
    }
    let new = packet.reports - left_out;
    if new == 0 && left_out > 0 {
        return Triage::Drop;
    }

    let bytes =
        usize::from(packet.plain_bytes) * usize::from(new) / usize::from(packet.reports.max(1));
    let mut class = Class::of(bytes, new, opened.age);
    let claim = shedder.turns.claim_of(packet.session, now);
    // Or a vehicle that was refused as fresh would come back to a lower class, and stay there.
    if class == Class::CatchingUp && claim.is_some_and(|it| it != Claim::None) {
        class = Class::Fresh;
    }
    if last.is_some() {
        let waiting = earlier().take_while(|it| it.is_waiting);
        let mut bytes_ahead = waiting.scan(0, |sum, it| {
            *sum += usize::from(it.packet.plain_bytes);
            Some(*sum)
        });
        if class == Class::Fresh && bytes_ahead.any(|it| it >= MAX_FRESH_BYTES) {
            class = Class::CatchingUp;
        }
        class = lanes.queued_class(shard, packet.session).unwrap_or(class);
    }

    let served = last.filter(|it| it.rank.class != Class::Fresh || ahead_by <= Some(0));
    let streak = served.map(|it| it.rank.streak.wrapping_add(1));
    let admitted =
        if ahead_by > Some(0) && last.is_some_and(|it| it.rank.ends_a_flight && it.is_waiting) {
            Err(Duration::ZERO)
        } else if class != Class::Backlog
            && let Err(wait) = match claim {
                Some(claim) => shedder.admit_in_turn(packet.session, claim, now),
                None => shedder.admit(packet.session, new, now),
            }
        {
            lanes.on_shed(shard);
            Err(shedder.turns.on_refused(packet.session, wait, now))
        } else if let Some(gate) = gate_of(class) {
            // A turn can outlast the pause that verdicts began, and what it lets through makes the next as long.
            if class == Class::Backlog
                && shedder.is_behind()
                && let Some(lane) = lanes.get_mut(shard)
            {
                lane.gates[gate].pause(true, now);
            }
            let gives_way = class == Class::Backlog && shedder.is_far_behind();
            lanes.admit((shard, gate), packet.session, streak, gives_way, now)
        } else {
            (lanes.admit_fresh(shard, packet.session, claim, now))
                .map_err(|wait| shedder.turns.on_refused(packet.session, wait, now))
        };
    if let Err(wait) = admitted {
        if let Some(id) = last.map(|it| it.id) {
            pending.end_flight_at(id);
        }
        return Triage::Refuse(match class {
            Class::Backlog => wait,
            _ => wait.min(MAX_FRESH_WAIT),
        });
    }
    shedder.turns.on_served(packet.session, now);
    if let Some(gate) = gate_of(class).filter(|_| ahead_by.is_some_and(|it| it != 0))
        && earlier().take_while(|it| it.is_waiting).any(|it| {
            it.slot.place.batch.is_some()
                && it.packet.first.0.wrapping_sub(packet.end()) as i16 >= 0
        })
        && let Some(lane) = lanes.get_mut(shard)
    {
        lane.gates[gate].hurry(packet.session);
    }
    Triage::Forward(Rank {
        class,
        streak: streak.unwrap_or(0),
        left_out,
        passage: Passage::Whole,
        ends_a_flight: false,
        acked_after_ms: None,
    })
}

#[cfg(test)]
mod tests {
    use wire::{Age, MAX_DATAGRAM_BYTES, Secret, SessionId, ShortSeq, Tag};

    use super::*;
    use crate::receiver::pending::ToAnswer;

    fn full_packet(session: u64, age: Age) -> OpenedPacket {
        OpenedPacket {
            came_at: Duration::ZERO,
            to_answer: ToAnswer {
                session: SessionId(session),
                generation: wire::Generation(0),
                first: ShortSeq(0),
                epoch: wire::Epoch {
                    series: 0,
                    step: 0,
                    period: 0,
                },
                ack_key: Secret::new([0; _]),
                packet_number: 0,
                tag: Tag([0; _]),
                reports: 1,
                bytes: MAX_DATAGRAM_BYTES as u16,
                mail: None,
                plain_bytes: MAX_DATAGRAM_BYTES as u16,
            },
            age: Some(age),
            supports: 0,
            is_falling_behind: false,
            acknowledged: None,
            mail: None,
            preface: Box::default(),
            run: 0..0,
        }
    }

    /// Of a hundred vehicles with backlogs and a hundred with fresh reports, once input has waited so long for so many turns.
    fn forwarded(waited_ms: u64, turns: u64) -> [usize; 2] {
        let (mut pending, mut lanes, mut shedder): (Pending, Lanes, Shedder) = Default::default();
        let (ms, address) = (Duration::from_millis, ([127, 0, 0, 1], 1).into());
        (1..=turns).for_each(|turn| shedder.observe(ms(waited_ms), ms(10 * turn)));
        let path = ReturnPath {
            vehicle: address,
            to: address,
            router: None,
        };
        [(0..100, u8::MAX), (100..200, 0)].map(|(sessions, seconds)| {
            let age = Age {
                seconds,
                away_seconds: seconds,
            };
            let is_forwarded = |&session: &u64| {
                let (packet, shard) = (full_packet(session, age), ShardId(0));
                let outcome = triage(
                    &packet,
                    &path,
                    shard,
                    &mut pending,
                    &mut lanes,
                    &mut shedder,
                    ms(10 * turns),
                );
                matches!(outcome, Triage::Forward(_))
            };
            sessions.filter(is_forwarded).count()
        })
    }

    /// Full cores show only as input that waits for the loop.
    #[test]
    fn backlogs_give_way_when_reports_have_filled_the_cores() {
        assert_eq!(forwarded(5, 100), [100, 100]);
        assert_eq!(forwarded(190, 1), [0, 100]);
        assert_eq!(forwarded(190, 100), [0, 50]);
    }
}
