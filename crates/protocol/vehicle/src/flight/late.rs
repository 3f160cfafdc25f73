//! Copies a packet whose ack is late, and learns from whichever is answered.
//!
//! A copy is a retry that comes early: a new packet with the same reports. It cuts no window and earns no back-off.

use core::{mem, time::Duration};

use wire::MAX_DATAGRAM_BYTES;

use super::{Flight, Packet, SPARING_AFTER_BUSY};
use crate::{
    Path,
    collections::boxed,
    timing::{Backoff, LONGEST_WAIT},
};

/// A first try whose retry was answered before it. A slow group answers both at once, and either may arrive first.
pub(super) struct Overtaken {
    packet: Packet,
    was_refunded: bool,
}

impl Flight {
    /// When what is in flight is to be copied, if it is.
    pub(super) fn copy_at(&self) -> Option<Duration> {
        let oldest = self.in_flight().next()?;
        let was_lately_refused =
            !self.retry_at.is_zero() && oldest.sent_at < self.retry_at + SPARING_AFTER_BUSY;
        // A backlog's delay is of its own making, and its losses show as gaps.
        let is_one_packet = self.bytes() as usize <= MAX_DATAGRAM_BYTES
            && self.in_flight().all(|it| it.load.in_flight == 0);
        let may_copy = self.steering.paths().copies_early
            && is_one_packet
            && !was_lately_refused
            && !self.round_trip.is_queued()
            && (self.silence, self.refusals) == (Backoff::NONE, Backoff::NONE)
            && (oldest.is_urgent || !self.crowding.is_crowded())
            && !self.is_filling
            && !self.mtu.is_testing()
            && self.mtu.too_long().is_none();
        let wait = || {
            (self.copies).wait(
                oldest.is_urgent,
                self.steering.fan_out(),
                self.steering.is_trying_home(),
            )
        };
        let least = self.steering.patience_with(oldest.path);
        Some(oldest.sent_at + may_copy.then(wait)??.max(least))
    }

    /// Call it when the packet at `index` has been answered. Says whether the network seems to have lost one before it.
    pub(super) fn learn_path(&mut self, index: usize, now: Duration) -> bool {
        let packet = self.packets[index];
        let was_copied = mem::take(&mut self.copies.count) > 0;
        let was_lost = self.is_unanswered() || was_copied && !packet.is_first_try;
        // That home is still dead says nothing of the radio.
        let is_news = !self.steering.is_trying_home();
        match packet.is_first_try && self.steering.has_left(packet.path) {
            true => self.steering.on_heard(),
            false => self.steering.worked(packet.path, now),
        }
        self.steering
            .on_round_trip(now.saturating_sub(packet.sent_at));
        if was_copied && packet.leads && !self.is_unanswered() {
            // It has not been given up on, so a refusal of it is not stale.
            self.abandoned = self.abandoned.min(index);
        }
        if packet.is_first_try {
            self.copies.sample(now.saturating_sub(packet.sent_at));
            // Home's answer may yet come, and is the only way to learn that it is so much further off.
            (self.overtaken).take_if(|it| it.packet.path.address != 0 || packet.path.address == 0);
        } else if was_lost {
            if was_copied {
                self.copies.refund(!is_news);
            }
            let is_its_first_try = |it: &&Packet| it.is_first_try && it.leads;
            let first_try = self.packets[..index].iter().rfind(is_its_first_try);
            // A probe's answer matters more, since it brings the vehicle home.
            if !self.steering.is_home_dark() || first_try.is_some_and(|it| it.path.address == 0) {
                self.overtaken = first_try.map(|it| {
                    boxed(Overtaken {
                        packet: *it,
                        was_refunded: was_copied,
                    })
                });
            }
        }
        was_lost && is_news
    }

    /// A probe has gone home. Its answer, like an overtaken first try's, only shows that its path is sound.
    pub fn probed(&mut self, packet: Packet) {
        self.last_home = [packet.echo, self.last_home[0]];
        // On a slow link the first of two is answered after the second has gone.
        let awaited_for = 2 * LONGEST_WAIT + self.round_trip.queued();
        (self.overtaken).take_if(|it| {
            it.was_refunded
                || it.packet.path.address != 0
                || it.packet.sent_at + awaited_for < packet.sent_at
        });
        self.overtaken.get_or_insert(boxed(Overtaken {
            packet,
            was_refunded: false,
        }));
    }

    /// Call it when reports have been saved. Later ones that rode on other copies than the one that won may have gone nowhere.
    pub(super) fn follow_the_winner(&mut self) {
        let is_astray = |it: &Packet| !it.is_first_try && it.path != self.steering.last_to_work();
        let copies_won = self.overtaken.as_ref().is_some_and(|it| it.was_refunded);
        if copies_won && self.in_flight().next().is_some_and(is_astray) {
            self.go_back();
        }
    }

    /// Call it for an ack that answers no packet in flight. If it answers the overtaken one, that one's path was sound.
    pub(super) fn see_if_overtaken(
        &mut self,
        answers: impl Fn(&Packet) -> bool,
        from: Option<Path>,
        now: Duration,
    ) {
        if let Some(it) = self.overtaken.take_if(|it| answers(&it.packet)) {
            if it.was_refunded {
                self.copies.undo_refund();
            }
            let took = now.saturating_sub(it.packet.sent_at);
            self.copies.sample(took);
            if it.packet.path.address == 0 && from.is_none_or(|it| it.address == 0) {
                self.steering.lease.on_home_round_trip(took);
            }
            self.steering.worked(it.packet.path, now);
            self.lease_at = Duration::ZERO;
        }
    }
}
