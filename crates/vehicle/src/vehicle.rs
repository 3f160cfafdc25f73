//! The vehicle's side of the protocol, with time, randomness and datagrams as inputs.

use std::{io, ops::Range, time::Duration};

use rand::CryptoRng;
use wire::{
    Buffer, Credentials, Datagram, Header, Outcome, PacketWriter, Position, SealedAck, SealedWelcome, Secret,
    SessionId, SignedHandshakeKey, Span, Tag, Welcome,
};

use crate::{
    Acked, Event, Ignored, Outbox, PushError, Renumbered, Sent, Transmit,
    flight::{Answered, Flight, Packet},
    handshake::Handshakes,
    keys::Keys,
    timing::up_to,
};

/// A blackout or a fresh rekey sends the whole fleet to handshake, and this takes the edge off.
const HANDSHAKE_SPREAD: Duration = Duration::from_millis(250);

/// One vehicle's session, as a state machine.
///
/// After each [`push`](Self::push) or [`handle_datagram`](Self::handle_datagram), and at the
/// [`next_deadline`](Self::next_deadline), call [`poll_transmit`](Self::poll_transmit) until it
/// returns `None`. `now` is any monotonic clock; the wall clock is never used.
pub struct Vehicle<O> {
    outbox: O,
    stage: Stage,
    keys: Option<Keys>,
    flight: Flight,
    handshakes: Handshakes,
    /// No report from this sequence number on has ever been sent, so no ack can be about it.
    sent_end: u64,
    credentials: Box<Credentials>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It has no key that it may send under.
    Closed,
    /// An empty packet is to commit the new generation. That fences off every older packet, so the
    /// position in its ack is final, and is the only one that may renumber reports.
    Opening,
    Open,
    Revoked,
}

impl<O: Outbox> Vehicle<O> {
    /// Sends nothing until there is a report, or [`connect`](Self::connect) is called.
    pub fn new(credentials: Credentials, outbox: O) -> Self {
        let mut vehicle = Self {
            sent_end: outbox.position().map_or(0, |position| position.next + outbox.len() as u64),
            outbox,
            stage: Stage::Closed,
            keys: None,
            flight: Flight::new(),
            handshakes: Handshakes::new(),
            credentials: Box::new(credentials),
        };
        if !vehicle.outbox.is_empty() {
            vehicle.connect();
        }
        vehicle
    }

    /// All that a reboot keeps.
    pub fn into_parts(self) -> (Credentials, O) {
        (*self.credentials, self.outbox)
    }

    /// Handshakes now if it has no session key, so that the first report need not wait for that.
    pub fn connect(&mut self) {
        if self.stage == Stage::Closed {
            self.handshakes.request(Duration::ZERO);
        }
    }

    /// Puts a report of 1 to 1,024 bytes in the outbox, where it stays until it is acknowledged.
    pub fn push(&mut self, report: &[u8]) -> Result<(), PushError> {
        self.outbox.push(report)?;
        self.connect();
        Ok(())
    }

    pub fn session(&self) -> SessionId {
        self.credentials.session()
    }

    /// The reports that are not yet acknowledged.
    pub fn outbox(&self) -> &O {
        &self.outbox
    }

    /// Whether a report would be sent without a handshake first.
    pub fn is_connected(&self) -> bool {
        self.stage == Stage::Open
    }

    pub fn is_revoked(&self) -> bool {
        self.stage == Stage::Revoked
    }

    /// The key that opens the acks for a packet lately sent. It is for test rigs that replay the
    /// packet from elsewhere and judge the replies; a vehicle has no need of it.
    pub fn ack_key(&self, packet: &Header) -> Option<&Secret> {
        self.keys.as_ref()?.ack_key(packet)
    }

    /// When `poll_transmit` may next have something. `None` while there is nothing to do.
    pub fn next_deadline(&self) -> Option<Duration> {
        [self.handshakes.due_at(), self.flight.timeout_at(), self.packet_due_at()].into_iter().flatten().min()
    }

    /// Writes the next datagram that is due into `out`.
    pub fn poll_transmit(
        &mut self,
        now: Duration,
        rng: &mut impl CryptoRng,
        out: &mut Buffer,
    ) -> Option<Transmit> {
        self.flight.check_timeout(now);
        self.poll_packet(now, rng, out).or_else(|| {
            let key = || Self::handshake_key(&self.credentials, &self.outbox);
            let round_trip = self.flight.round_trip();
            let len = self.handshakes.poll_hello(&self.credentials, key, round_trip, now, rng, out)?;
            Some(Transmit { len, sent: Sent::Hello })
        })
    }

    /// Fails only if the outbox does, and then as if the datagram had been lost.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        rng: &mut impl CryptoRng,
        datagram: &[u8],
    ) -> io::Result<Event> {
        Ok(match Datagram::parse(datagram) {
            Ok(Datagram::Ack(ack)) => self.on_ack(&ack, now, rng)?,
            Ok(Datagram::Expired { echo }) => self.on_hint(echo, now, rng),
            Ok(Datagram::Welcome(welcome)) => self.on_welcome(&welcome, now, rng),
            Ok(Datagram::NewKey(key)) => self.on_new_key(key, now)?,
            Ok(Datagram::Cookie { echo, cookie }) if self.handshakes.on_cookie(echo, cookie, now) => {
                Event::Deferred
            }
            Ok(_) => Event::Ignored(Ignored::Unexpected),
            Err(how) => Event::Ignored(Ignored::Malformed(how)),
        })
    }

    /// The sequence numbers of the reports in the outbox.
    fn held(&self) -> Range<u64> {
        let first = self.outbox.position().map_or(0, |position| position.next);
        first..first + self.outbox.len() as u64
    }

    /// The reports that are neither acknowledged nor in flight, and may be sent.
    fn unsent(&self) -> Range<u64> {
        let held = self.held();
        let first = self.flight.resume_at().map_or(held.start, |first| first.max(held.start));
        first..if self.stage == Stage::Open { held.end } else { first }
    }

    fn packet_due_at(&self) -> Option<Duration> {
        let wanted_at = match self.stage {
            Stage::Opening if self.flight.is_empty() => Duration::ZERO,
            Stage::Open if !self.unsent().is_empty() => Duration::ZERO,
            Stage::Open => self.keys.as_ref()?.urgent_at().filter(|_| !self.flight.is_asking_for_grant())?,
            _ => return None,
        };
        Some(wanted_at.max(self.flight.room_at()?))
    }

    fn poll_packet(&mut self, now: Duration, rng: &mut impl CryptoRng, out: &mut Buffer) -> Option<Transmit> {
        self.keys.as_mut()?.advance(now, rng);
        self.packet_due_at().filter(|at| *at <= now)?;
        let (front, unsent) = (self.held().start, self.unsent());
        let keys = self.keys.as_mut()?;
        let asks_for_grant = keys.wants_grant(now) && !self.flight.is_asking_for_grant();
        let Some((header, key)) = keys.next_packet() else {
            self.close(now);
            return None;
        };

        let mut writer = PacketWriter::new(out, unsent.start);
        let fits = |seq: &u64| self.outbox.with_report((seq - front) as usize, |report| writer.push(report));
        let reports = Span { first: unsent.start, count: unsent.clone().take_while(fits).count() as u8 };
        let (len, tag) = writer.seal(header, asks_for_grant, key);

        let (bytes, leads) = (len as u32, reports.first == front);
        let packet = Packet { header, tag, reports, bytes, sent_at: now, asks_for_grant, leads };
        self.flight.sent(packet, reports.range().end < unsent.end, rng);
        self.sent_end = self.sent_end.max(reports.range().end);
        self.handshakes.renew_if_due(now);
        Some(Transmit { len, sent: Sent::Packet { header, reports } })
    }

    fn on_ack(
        &mut self,
        sealed: &SealedAck<'_>,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> io::Result<Event> {
        let Some((ack, answers)) = self.keys.as_ref().and_then(|keys| keys.open(sealed)) else {
            return Ok(Event::Ignored(Ignored::Unreadable));
        };
        let is_current = self.keys.as_ref().is_some_and(|keys| keys.is_current(&answers));
        let answered = self.flight.answered(&answers, now);
        let front = self.held().start;
        let (outcome, nonce) = (ack.outcome, sealed.nonce);
        let mut acked = Acked { answers, nonce, outcome, released: front..front, renumbered: None };

        if let Some(position) = outcome.position() {
            self.on_position(position, is_current, &mut acked, now, rng)?;
        }
        match (outcome, &answered) {
            (Outcome::Gap { .. }, Some(Answered { packet, was_in_flight: true })) => {
                self.flight.gap();
                if packet.leads && packet.reports.count > 0 {
                    // The shard lacks reports that it once acknowledged, so ask it afresh where we are.
                    self.close(now);
                }
            }
            (Outcome::Busy { retry_ms }, Some(Answered { was_in_flight: true, .. })) => {
                self.flight.refused(retry_ms, now, rng);
            }
            (Outcome::Superseded, _) if is_current => self.close(now + up_to(HANDSHAKE_SPREAD, rng)),
            (Outcome::Revoked, _) => self.revoke(),
            _ => {}
        }

        if let (Some(keys), Outcome::Saved { .. }, true) = (&mut self.keys, outcome, is_current) {
            self.handshakes.key_worked(answers.packet_number);
            let had_asked = answered.is_some_and(|answered| answered.packet.asks_for_grant);
            keys.note_collect(ack.collect, had_asked, now, rng);
            if let Some(grant) = ack.grant {
                keys.accept(grant, now, rng);
            }
        }
        Ok(Event::Acked(acked))
    }

    /// Erases reports on a match, and on nothing else.
    fn on_position(
        &mut self,
        position: Position,
        is_current: bool,
        acked: &mut Acked,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> io::Result<()> {
        let opens = is_current && self.stage == Stage::Opening;
        if let Some(count) = self.reports_up_to(position) {
            if count > 0 {
                self.outbox.release(count, position)?;
                acked.released.end = position.next;
                self.handshakes.reports_saved();
            }
        } else if opens {
            acked.renumbered = self.outbox.position().map(|from| Renumbered { from, to: position });
            self.outbox.number_from(position)?;
            (self.sent_end, acked.released) = (position.next, position.next..position.next);
        } else {
            // An older position is only a late ack. Any other is a true mismatch, but packets with
            // the old numbers may still be on their way, so they are fenced off before renumbering.
            if is_current && position.next >= self.held().start {
                self.close(now);
            }
            return Ok(());
        }

        if opens {
            self.stage = Stage::Open;
            self.flight.restart();
        } else if self.stage == Stage::Open {
            self.flight.saved(position.next, now, rng);
        }
        Ok(())
    }

    /// How many of the outbox's reports take the session to `position`, if its very bytes do.
    fn reports_up_to(&self, position: Position) -> Option<usize> {
        let front = self.outbox.position()?;
        let count =
            position.next.checked_sub(front.next).filter(|_| position.next <= self.sent_end)? as usize;
        let ours = (0..count).fold(front, |at, index| self.outbox.with_report(index, |it| at.after(it)));
        (ours == position).then_some(count)
    }

    /// A hint is not authenticated, so the key is kept, and retries go on under it.
    fn on_hint(&mut self, echo: Tag, now: Duration, rng: &mut impl CryptoRng) -> Event {
        let (Some(header), Some(keys)) = (self.flight.find(echo), &mut self.keys) else {
            return Event::Ignored(Ignored::Unexpected);
        };
        keys.advance(now, rng);
        if !keys.is_current(&header) {
            self.flight.go_back();
        } else if keys.has_ended(now) {
            // It overslept, as its own clock confirms. Vehicles do not wake in step.
            self.handshakes.request_on_hint(now, header.packet_number);
        } else {
            // If the hint is forged, the real ack arrives first and calls this off.
            let at = now + self.flight.round_trip().mean() + up_to(HANDSHAKE_SPREAD, rng);
            self.handshakes.request_on_hint(at, header.packet_number);
        }
        Event::Hinted
    }

    fn on_welcome(&mut self, sealed: &SealedWelcome<'_>, now: Duration, rng: &mut impl CryptoRng) -> Event {
        if !self.handshakes.awaits_welcome() {
            return Event::Ignored(Ignored::Unexpected);
        }
        match self.handshakes.on_welcome(sealed, now, rng) {
            Some(Welcome::Granted(grant)) => {
                let epoch = grant.epoch;
                self.keys = Some(Keys::new(grant, self.keys.take(), now, rng));
                self.stage = Stage::Opening;
                self.flight.restart();
                Event::Welcomed { epoch }
            }
            Some(Welcome::Busy { .. }) => Event::Deferred,
            Some(Welcome::Revoked) => {
                self.revoke();
                Event::Revoked
            }
            None => Event::Ignored(Ignored::Unreadable),
        }
    }

    fn on_new_key(&mut self, key: SignedHandshakeKey, now: Duration) -> io::Result<Event> {
        let known = Self::handshake_key(&self.credentials, &self.outbox);
        if !self.handshakes.awaits_welcome() || key.series <= known.series {
            return Ok(Event::Ignored(Ignored::Unexpected));
        }
        if key.verify(&self.credentials.root).is_err() {
            return Ok(Event::Ignored(Ignored::Unreadable));
        }
        self.outbox.save_handshake_key(key)?;
        self.handshakes.on_new_key(now);
        Ok(Event::NewHandshakeKey { series: key.series })
    }

    /// The newest that it knows. One saved under other credentials is no use with these.
    fn handshake_key(credentials: &Credentials, outbox: &O) -> SignedHandshakeKey {
        let enrolled = credentials.handshake_key;
        let is_better = |saved: &SignedHandshakeKey| {
            saved.series > enrolled.series && saved.verify(&credentials.root).is_ok()
        };
        outbox.handshake_key().filter(is_better).unwrap_or(enrolled)
    }

    /// Stops sending under this generation, and handshakes at `at`.
    fn close(&mut self, at: Duration) {
        self.stage = Stage::Closed;
        self.flight.restart();
        self.handshakes.request(at);
    }

    fn revoke(&mut self) {
        (self.stage, self.keys) = (Stage::Revoked, None);
        (self.flight, self.handshakes) = (Flight::new(), Handshakes::new());
    }
}
