//! Commands from the group: fetches each, checks it, stores it, hands it over, and says what became of it.

mod exchange;
mod record;
mod store;

use core::time::Duration;

use exchange::{Exchange, Said};
use rand::CryptoRng;
pub use record::InboxRecord;
use record::Stage;
#[cfg(feature = "std")]
pub use store::{FileStore, MemoryStore};
pub use store::{FlashStore, InboxStore};
use wire::{
    Buffer, Command, CommandId, Datagram, Envelope, Expected, Handled, MAX_ENVELOPE_BYTES,
    MAX_RESULT_BYTES, MailRequest, Outcome, PIECE_OVERHEAD_BYTES, PrivateKey, Receipt, SealedMail,
    SessionId, Waiting,
};

use crate::{Event, Outbox, Path, Transmit, Vehicle, vehicle::Doubt};

/// Storage that has failed is not tried again for this long.
const STORAGE_RETRY: Duration = Duration::from_secs(5);

/// One vehicle's commands, one at a time and in order. It sends nothing while none waits.
///
/// [`command`](Self::command) gives the same command, through any reboots, until [`finish`](Self::finish) has returned,
/// and never after. The power may fail between the work and that call, so do work that is safe to repeat, or store the
/// command's id with its effect.
///
/// A [`Client`](crate::Client) drives it by itself:
///
/// ```no_run
/// # use std::time::Duration;
/// # use wrenfield_vehicle::{Client, DiskOutbox, FileStore, Inbox};
/// # fn carry_out(_: &[u8]) -> Vec<u8> { Vec::new() }
/// # fn run(mut client: Client<DiskOutbox>) -> Result<(), Box<dyn std::error::Error>> {
/// let store = FileStore::open("/var/lib/wrenfield/outbox")?;
/// client.take_commands(Inbox::open(store, client.vehicle().session())?);
/// loop {
///     client.run_for(Duration::from_secs(5))?;
///     if let Some(inbox) = client.inbox()
///         && let Some(received) = inbox.command()
///     {
///         let result = carry_out(received.command.payload);
///         inbox.finish(&result)?;
///     }
/// }
/// # }
/// ```
///
/// With a bare [`Vehicle`], call [`poll_transmit`](Self::poll_transmit) and [`next_deadline`](Self::next_deadline) in
/// place of the vehicle's own. Give each datagram to [`receive`](Self::receive).
pub struct Inbox<S> {
    store: S,
    record: InboxRecord,
    exchange: Exchange,
    waiting: Waiting,
    wants_to_check: bool,
    /// The group has saved that the open command is here.
    has_told: bool,
    /// It need not outlive a reboot, since the command would be fetched and rejected again.
    rejected: Option<(CommandId, Handled)>,
    /// The date at time 0, in milliseconds.
    booted_ms: Option<u64>,
}

/// A command that a sender has signed for this vehicle.
#[derive(Clone, Copy, Debug)]
pub struct Received<'a> {
    /// What the application is to do.
    pub command: Command<'a>,
    /// The name of the credential that signed it, as the root vouches.
    pub sender: &'a str,
}

/// Why a command is not finished. It is still the one that [`Inbox::command`] gives.
#[derive(Debug, thiserror::Error)]
pub enum FinishError<E> {
    /// There is none.
    #[error("there is no command to finish")]
    NoCommand,
    /// The result has this many bytes.
    #[error("a result is at most {MAX_RESULT_BYTES} bytes, but this one is {0}")]
    Length(usize),
    /// The inbox's storage failed.
    #[error("the inbox could not store the result: {0}")]
    Storage(E),
}

/// Whose storage failed. It is then as if the datagram had been lost.
#[derive(Debug, thiserror::Error)]
pub enum ReceiveError<I, O> {
    /// The inbox's.
    #[error("the inbox failed: {0}")]
    Inbox(I),
    /// An outbox's.
    #[error("the outbox failed: {0}")]
    Outbox(O),
}

impl<S: InboxStore> Inbox<S> {
    /// Takes up whatever `store` has of this session's.
    pub fn open(store: S, session: SessionId) -> Result<Self, S::Error> {
        let mut inbox = Self {
            store,
            record: InboxRecord([0; _]),
            exchange: Exchange::new(Duration::ZERO),
            waiting: Waiting::default(),
            wants_to_check: false,
            has_told: false,
            rejected: None,
            booted_ms: None,
        };
        inbox.store.load(&mut inbox.record)?;
        inbox.record.give_to(session);
        Ok(inbox)
    }

    /// All that a reboot keeps.
    pub fn into_store(self) -> S {
        self.store
    }

    /// The one that the application has yet to finish.
    pub fn command(&self) -> Option<Received<'_>> {
        let bytes = (self.record.stage() == Stage::Open).then(|| self.record.envelope())?;
        let envelope = Envelope::parse(bytes).ok()?;
        Some(Received {
            command: envelope.command,
            sender: envelope.sender()?.0,
        })
    }

    /// Says that the command is done. The group saves `result`, of up to 192 bytes.
    pub fn finish(&mut self, result: &[u8]) -> Result<(), FinishError<S::Error>> {
        self.end(result, false)
    }

    /// As [`finish`](Self::finish), but its sender is told that it `failed`. A group before version 4 says `done`.
    pub fn fail(&mut self, result: &[u8]) -> Result<(), FinishError<S::Error>> {
        self.end(result, true)
    }

    fn end(&mut self, result: &[u8], has_failed: bool) -> Result<(), FinishError<S::Error>> {
        if self.record.stage() != Stage::Open {
            return Err(FinishError::NoCommand);
        } else if result.len() > MAX_RESULT_BYTES {
            return Err(FinishError::Length(result.len()));
        }
        self.record.finish(result, has_failed);
        self.enter(Stage::Done).map_err(FinishError::Storage)
    }

    /// Asks whether a command waits. A vehicle that is reporting need not, since its acks say so. It costs 86 bytes.
    pub fn check(&mut self) {
        self.wants_to_check = true;
    }

    /// Whether it has nothing to send or to wait for, so that the vehicle may sleep.
    pub fn is_idle(&self) -> bool {
        self.next_request().is_none()
    }

    /// Gives it the true date, in milliseconds since 1970. It then rejects a command that has expired, even from a
    /// server that has been stolen. Without this it takes the group's word.
    pub fn set_date(&mut self, date_ms: u64, now: Duration) {
        self.booted_ms = Some(date_ms.saturating_sub(now.as_millis() as u64));
    }

    /// As [`Vehicle::next_deadline`], for the two together.
    pub fn next_deadline<O: Outbox, K: PrivateKey>(
        &self,
        vehicle: &Vehicle<O, K>,
    ) -> Option<Duration> {
        let its = vehicle.next_deadline();
        let awaits_a_ticket = !vehicle.is_connected() && its.is_some();
        let is_asking = !self.is_idle() && self.exchange.late.is_none();
        let ours =
            (is_asking && !awaits_a_ticket).then(|| self.exchange.due_at(vehicle.is_link_back()));
        its.into_iter().chain(ours).min()
    }

    /// As [`Vehicle::poll_transmit`], for the two together. Reports go first.
    pub fn poll_transmit<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        now: Duration,
        rng: &mut impl CryptoRng,
        out: &mut Buffer,
    ) -> Option<Transmit> {
        self.settle(vehicle, now);
        if vehicle.take_link_is_back() {
            self.exchange.hurry();
        }
        if let Some((doubt, _)) = self.exchange.late {
            vehicle.ask_about(doubt, rng);
            return vehicle.poll_transmit(now, rng, out);
        }
        if !self.is_idle() {
            vehicle.connect();
        }
        (vehicle.poll_transmit(now, rng, out)).or_else(|| self.poll_request(vehicle, now, rng, out))
    }

    /// As [`Vehicle::handle_datagram_on`], for the two together. `None` if the datagram concerned only the inbox.
    pub fn receive<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        path: Option<Path>,
        now: Duration,
        rng: &mut impl CryptoRng,
        datagram: &[u8],
    ) -> Result<Option<Event>, ReceiveError<S::Error, O::Error>> {
        if (self.take(vehicle, path, now, rng, datagram)).map_err(ReceiveError::Inbox)? {
            return Ok(None);
        }
        let event = vehicle.handle_datagram_on(path, now, rng, datagram);
        let event = event.map_err(ReceiveError::Outbox)?;
        self.handle_event(&event);
        self.settle(vehicle, now);
        Ok(Some(event))
    }

    /// The first step of [`receive`](Self::receive). Returns whether the datagram concerned only the inbox. If not, give it to the vehicle, and give what that makes of it
    /// to [`handle_event`](Self::handle_event). Fails only if the store does, and then as if the datagram had been lost.
    pub fn handle_datagram<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        now: Duration,
        rng: &mut impl CryptoRng,
        datagram: &[u8],
    ) -> Result<bool, S::Error> {
        self.take(vehicle, None, now, rng, datagram)
    }

    fn take<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        from: Option<Path>,
        now: Duration,
        rng: &mut impl CryptoRng,
        datagram: &[u8],
    ) -> Result<bool, S::Error> {
        match Datagram::parse(datagram) {
            Ok(Datagram::Mail(sealed)) => {
                let Some(said) = self.on_reply(vehicle, &sealed, from, now) else {
                    return Ok(false);
                };
                said.map_or(Ok(()), |it| self.believe(vehicle, it, now))?;
                Ok(true)
            }
            Ok(Datagram::Ack(sealed)) => {
                let answered = self.exchange.asked().find_map(|asked| {
                    let (header, packet_number) = (asked.header, asked.header.packet_number);
                    let key = (sealed.may_answer(packet_number)).then(|| vehicle.ack_key(&header));
                    let expected = Expected {
                        packet_number,
                        reports: 0,
                        end: Default::default(),
                    };
                    Some((asked, sealed.open(&key??, &expected).ok()?))
                });
                if let Some((asked @ exchange::Asked { header, .. }, ack)) = answered {
                    self.exchange.forget(&header);
                    if asked.is_late(now) {
                        // A new ticket cures any refusal but Busy.
                        if !matches!(ack.outcome, Outcome::Busy { .. }) {
                            vehicle.ask_about(Doubt::new(&header, now), rng);
                        }
                    } else if let Outcome::Busy { retry_ms, .. } = ack.outcome {
                        self.exchange.pause(retry_ms, now, rng);
                    } else if !self.believes(vehicle, &asked, from, now) {
                        // It is asked again.
                    } else if vehicle.on_mail_refused(&header, ack, now, rng) {
                        self.exchange.go_again();
                    }
                }
                // It is the vehicle that tells its caller of a revocation.
                Ok(answered.is_some() && !vehicle.is_revoked())
            }
            Ok(Datagram::Expired { echo, key }) => {
                let asked = self.exchange.asked().find(|it| it.echo == echo);
                vehicle.on_hint(asked.map(|it| it.header.packet_number), key, now, rng);
                Ok(asked.is_some())
            }
            _ => Ok(false),
        }
    }

    /// Learns from the vehicle's acks that a command waits.
    pub fn handle_event(&mut self, event: &Event) {
        match event {
            Event::Acked(acked) => {
                let told = Waiting::in_extras(acked.extras());
                if told != Waiting::default() && self.record.stage() == Stage::Idle {
                    self.waiting = told;
                }
                self.exchange.on_coverage();
            }
            Event::Welcomed { .. } => self.exchange.go_again(),
            _ => {}
        }
    }

    /// With a round trip over 10 s, replies are believed only once a welcome has borne them out. Call this after
    /// [`handle_event`](Self::handle_event), or a command that they have brought is not ready until the next poll.
    /// If the store fails, they are asked for again.
    pub fn settle<O: Outbox, K: PrivateKey>(&mut self, vehicle: &Vehicle<O, K>, now: Duration) {
        let Some((doubt, said)) = self.exchange.late else {
            return;
        };
        match vehicle.bears_out(doubt) {
            Some(true) => {
                self.exchange.late = None;
                self.exchange.go_again();
                let _ = self.believe(vehicle, said, now);
            }
            Some(false) => self.exchange.drop_late(),
            None => {}
        }
    }

    /// Its offset and its digest are left until it is sent.
    fn next_request(&self) -> Option<MailRequest<'_>> {
        let receipt = |id, handled, result| MailRequest {
            receipt: Some(Receipt {
                id,
                handled,
                result,
                digest: &[],
            }),
            fetch: None,
        };
        match (self.rejected, self.record.stage()) {
            (Some((id, why)), _) => Some(receipt(id, why, &[])),
            (_, Stage::Open) if self.has_told => None,
            (_, Stage::Open) => Some(receipt(self.command()?.command.id, Handled::Received, &[])),
            (_, Stage::Done) => {
                let (id, result) = self.record.last();
                Some(receipt(id, self.record.last_outcome(), result))
            }
            (_, Stage::Idle) => {
                let (receipt, fetch) = (None, (self.waiting.bytes() > 0).then_some(0));
                (fetch.is_some() || self.wants_to_check).then_some(MailRequest { receipt, fetch })
            }
        }
    }

    #[inline(never)] // Firmware's stack is deepest while the caller checks a signature.
    fn poll_request<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        now: Duration,
        rng: &mut impl CryptoRng,
        out: &mut Buffer,
    ) -> Option<Transmit> {
        let is_due = vehicle.is_connected() && self.exchange.due_at(false) <= now;
        let is_a_fetch = self.next_request().filter(|_| is_due)?.fetch.is_some();
        let length = if is_a_fetch { self.waiting.bytes() } else { 0 };
        let (round_trip, steering) = (vehicle.round_trip(), vehicle.steering());
        let range = (self.exchange).next_range(length, round_trip, steering, now, rng);
        let receipt = self.next_request()?.receipt;
        let digest = (receipt.filter(|_| self.rejected.is_none())).and_then(|_| {
            Some(
                Envelope::parse(self.record.envelope())
                    .ok()?
                    .receipt_digest(),
            )
        });
        let digest = digest.as_ref().map_or(&[][..], |it| it);
        let request = MailRequest {
            fetch: is_a_fetch.then_some(range.start as u16),
            receipt: receipt.map(|it| Receipt { digest, ..it }),
        };
        let min_bytes = PIECE_OVERHEAD_BYTES + range.len();
        let (transmit, header, echo) =
            vehicle.seal_request(&request, min_bytes, self.exchange.path, now, out)?;
        self.exchange.sent(header, echo, now);
        Some(transmit)
    }

    /// `None` if it answers nothing. Otherwise what it says, if that can be believed at once.
    #[inline(never)] // As for `poll_request`.
    fn on_reply<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        sealed: &SealedMail<'_>,
        from: Option<Path>,
        now: Duration,
    ) -> Option<Option<Said>> {
        let (asked, key) = (self.exchange.asked())
            .filter(|it| it.header.packet_number == sealed.packet_number)
            .find_map(|it| Some((it, vehicle.ack_key(&it.header)?)))?;
        let scratch = &mut [0; _];
        let reply = sealed.open(&key, scratch).ok()?;
        self.exchange.forget(&asked.header);
        vehicle.on_mail_answered((asked.path, asked.sent_at), now);
        if !self.believes(vehicle, &asked, from, now) {
            return Some(None);
        }
        let doubt = if asked.is_late(now) {
            vehicle.on_late_mail_reply(now - asked.sent_at);
            let doubt = (self.exchange.late).map_or(Doubt::new(&asked.header, now), |it| it.0);
            if !doubt.covers(&asked.header, now) {
                return Some(None);
            }
            Some(doubt)
        } else {
            vehicle.on_mail_reply(&asked.header);
            self.exchange.drop_late();
            None
        };
        let takes_pieces = self.rejected.is_none() && self.record.stage() == Stage::Idle;
        let piece = (reply.piece)
            .filter(|it| takes_pieces && (16..=MAX_ENVELOPE_BYTES).contains(&it.total.into()));
        let said = Said {
            waiting: reply.waiting,
            is_whole: piece
                .map(|it| (self.exchange).take(&it, self.record.envelope_mut(it.total.into()))),
        };
        self.exchange.late = doubt.map(|it| (it, said));
        Some(doubt.is_none().then_some(said))
    }

    /// As for an ack, an answer counts only if no removed server can have made it.
    fn believes<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &mut Vehicle<O, K>,
        asked: &exchange::Asked,
        from: Option<Path>,
        now: Duration,
    ) -> bool {
        let only_home_has_heard = || self.exchange.asked().all(|it| it.path.address == 0);
        let from = from.filter(|it| it.address < vehicle.steering().paths().addresses);
        let came_from_home = from.map_or_else(only_home_has_heard, |it| it.address == 0);
        let sent = (asked.path, asked.sent_at);
        let is_believed = vehicle.steering().believes(sent, came_from_home, now);
        if !is_believed {
            self.exchange.hurry();
        }
        is_believed
    }

    /// If the store fails, it is as if the reply had been lost.
    #[inline(never)] // As for `poll_request`.
    fn believe<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &Vehicle<O, K>,
        said: Said,
        now: Duration,
    ) -> Result<(), S::Error> {
        let was_a_fetch = self.next_request().is_some_and(|it| it.fetch.is_some());
        (self.waiting, self.wants_to_check) = (said.waiting, false);
        // The exchange begins anew whenever the request changes, so this answers a copy of the present one.
        let stored = match (self.rejected.take(), self.record.stage(), said.is_whole) {
            (None, Stage::Done, _) => {
                self.record.envelope_mut(MAX_ENVELOPE_BYTES).fill(0);
                self.enter(Stage::Idle)
            }
            (None, Stage::Idle, Some(true)) => self.on_envelope(vehicle, now),
            (None, Stage::Idle, Some(false)) => Ok(()),
            // One waits that the server cannot give yet, so it goes on backing off.
            (None, Stage::Idle, None) if was_a_fetch && said.waiting.bytes() > 0 => Ok(()),
            (rejected, stage, _) => {
                self.has_told |= rejected.is_none() && stage == Stage::Open;
                self.begin_anew();
                Ok(())
            }
        };
        stored.inspect_err(|_| self.exchange = Exchange::new(now + STORAGE_RETRY))
    }

    #[inline(never)] // As for `poll_request`.
    fn on_envelope<O: Outbox, K: PrivateKey>(
        &mut self,
        vehicle: &Vehicle<O, K>,
        now: Duration,
    ) -> Result<(), S::Error> {
        let (bytes, trusted) = (self.record.envelope(), vehicle.trusted_key());
        let id = CommandId(*bytes.first_chunk().expect("its length was checked"));
        let is_genuine = |it: &Envelope<'_>| it.verify(vehicle.session(), &trusted).is_ok();
        let date_ms = (self.booted_ms).map(|it| it.saturating_add(now.as_millis() as u64));
        let handled = match Envelope::parse(bytes).ok().filter(is_genuine) {
            Some(it) => (self.record.recall(&it))
                .or((date_ms >= Some(it.command.expires_ms)).then_some(Handled::Expired)),
            None => Some(Handled::Untrusted),
        };
        self.waiting = Waiting::default();
        match handled {
            None if self.record.serial() == 0 => {
                return self
                    .enter(Stage::Open)
                    .inspect_err(|_| self.load_again(vehicle.session()));
            }
            None => return self.enter(Stage::Open),
            // The group has lost the result.
            Some(Handled::Done) => self.record.set_stage(Stage::Done),
            Some(why) => self.rejected = Some((id, why)),
        }
        self.begin_anew();
        Ok(())
    }

    /// A store that seemed empty may have refused its first record because it has woken, and has an earlier one.
    fn load_again(&mut self, session: SessionId) {
        if self.store.load(&mut self.record).is_err() {
            self.record.0.fill(0);
        }
        self.record.give_to(session);
    }

    /// If the store fails, it stays in the stage that it was.
    fn enter(&mut self, stage: Stage) -> Result<(), S::Error> {
        let before = self.record.stage();
        self.record.set_stage(stage);
        self.record.seal();
        (self.store.save(&self.record)).inspect_err(|_| self.record.set_stage(before))?;
        self.has_told = false;
        self.begin_anew();
        Ok(())
    }

    fn begin_anew(&mut self) {
        self.exchange = Exchange::new(self.exchange.retry_at);
    }
}
