//! What an [`Inbox`](crate::Inbox) borrows from its vehicle: a ticket to send under, and what to do when that fails.
//!
//! Its packets have no reports, so they stay out of the flight, and their answers never move the outbox.

use core::time::Duration;

use rand::CryptoRng;
use wire::{
    Ack, Buffer, Expected, Extra, ExtrasBuf, Header, MAX_EXTRAS_BYTES, MailRequest, Outcome,
    PacketWriter, PrivateKey, SignedHandshakeKey,
};

use super::{HANDSHAKE_SPREAD, Stage, Vehicle};
use crate::{
    Outbox, Path, Sent, Transmit,
    paths::Steering,
    timing::{RoundTrip, up_to},
};

/// What one of the two has learnt, and the other has yet to act on.
#[derive(Default)]
pub(super) struct News {
    pub link_is_back: bool,
    /// The answer to a request has said so, and is about to be handed to the vehicle.
    pub is_revoked: bool,
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    pub(crate) fn trusted_key(&self) -> SignedHandshakeKey {
        Self::handshake_key(&self.credentials, &self.outbox)
    }

    /// The root's number and the list's serial that came with its ticket. Only an address book needs these two.
    pub(crate) fn addresses_at_welcome(&self) -> Option<(u8, u32)> {
        let keys = self.keys.as_ref()?;
        Some((keys.handshake_key().root_number(), keys.addresses))
    }

    pub(crate) fn path_that_worked(&self) -> crate::Path {
        self.flight.steering.last_to_work()
    }

    pub(crate) fn round_trip(&self) -> RoundTrip {
        self.flight.round_trip()
    }

    pub(crate) fn is_link_back(&self) -> bool {
        self.news.link_is_back
    }

    pub(crate) fn take_link_is_back(&mut self) -> bool {
        core::mem::take(&mut self.news.link_is_back)
    }

    /// A request that was `sent` by `path` has had its first answer.
    pub(crate) fn on_mail_answered(&mut self, (path, sent): (Path, Duration), now: Duration) {
        self.flight
            .on_other_answer(path, now.saturating_sub(sent), now);
    }

    pub(crate) fn on_late_mail_reply(&mut self, took: Duration) {
        self.flight.on_slow_round_trip(took);
    }

    pub(crate) fn steering(&mut self) -> &mut Steering {
        &mut self.flight.steering
    }

    /// An empty packet of at least `min_bytes`, and the end of its tag. `None` if a handshake must come first.
    pub(crate) fn seal_request(
        &mut self,
        request: &MailRequest<'_>,
        min_bytes: usize,
        path: Path,
        now: Duration,
        out: &mut Buffer,
    ) -> Option<(Transmit, Header, u64)> {
        let keys = self.keys.as_mut().filter(|_| self.stage == Stage::Open)?;
        let Some(header) = keys.next_header(now) else {
            self.close(now);
            return None;
        };
        let end = self.outbox.position().unwrap_or_default();
        let mut writer = PacketWriter::new(out, end.next);
        writer.attach(&request.to_extras().iter());
        while let missing @ 1.. = min_bytes.saturating_sub(writer.plain_bytes()) {
            let value = &[0; MAX_EXTRAS_BYTES][..missing.clamp(2, MAX_EXTRAS_BYTES) - 2];
            writer.attach(&ExtrasBuf::new([Extra { kind: 0, value }]).ok()?.iter());
        }
        let (len, tag) = writer.seal(header, false, &keys.packet_key(header.epoch));
        if keys.wants_renewal(self.sent_end, now) {
            self.handshakes.request(now);
        }
        let expected = Expected {
            packet_number: header.packet_number,
            reports: 0,
            end,
        };
        let sent = Sent::Packet { header, expected };
        Some((Transmit { len, sent, path }, header, tag.short()))
    }

    pub(crate) fn on_mail_reply(&mut self, packet: &Header) {
        self.handshakes.key_worked(packet.packet_number);
        self.handshakes.reports_saved();
    }

    /// Returns whether the packet may be sent again at once.
    pub(crate) fn on_mail_refused(
        &mut self,
        packet: &Header,
        ack: Ack,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let Some(keys) = &mut self.keys else {
            return false;
        };
        ack.clock.into_iter().for_each(|it| keys.advance(it, now));
        let was_early = ack.clock.is_some_and(|it| it.is_before(packet.epoch));
        match ack.outcome {
            Outcome::Revoked => {
                self.revoke(now, rng);
                self.news.is_revoked = true;
            }
            Outcome::Superseded => self.close(now + up_to(HANDSHAKE_SPREAD, rng)),
            Outcome::Stale if was_early => self.close(now),
            _ => return keys.epoch(now) != packet.epoch,
        }
        true
    }
}
