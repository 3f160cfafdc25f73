//! The first stage of a datagram's way through a server: parsing and decrypting it.
//!
//! It changes no state, so any thread can do it while the server gets on with the batch before. All that
//! depends on what else has arrived, such as shedding and the replay window, is left to the receiver.

use std::{ops::Range, sync::Arc, time::Duration};

use keys::{GroupTime, Keyring, Opened, Unopened};
use wire::{Datagram, Hello, KeyId, Malformed, Plaintext, Position, SealedPacket, Tag};

use super::{Now, pending::ToAnswer};
use crate::{Dropped, ReturnPath, shard::state::Run};

/// A server's keys and its group time, as they were at one moment. Take a new one for each batch.
///
/// Keys that have since been replaced do no harm: it is a packet's shard that says whether its key is in force.
/// The default has no keys, and opens nothing.
#[derive(Clone, Default)]
pub struct Opener {
    keyring: Option<Arc<Keyring>>,
    made: Now,
}

/// Opened datagrams in order of arrival, for [`Server::on_opened`](crate::Server::on_opened). That empties it,
/// and the caller keeps it for its buffers.
pub struct OpenedBatch {
    pub(super) datagrams: Vec<(ReturnPath, Arrival)>,
    /// Every packet's reports, packed as they will be forwarded.
    pub(super) runs: Vec<u8>,
    plaintext: Box<Plaintext>,
}

pub(super) enum Arrival {
    Packet(OpenedPacket),
    Hello(Box<Hello>),
    /// For the list of addresses, with its echo.
    ListRequest(u64),
    /// Its sender may get a [hint](super::hints) that it should shake hands again.
    Expired {
        reason: Dropped,
        tag: Tag,
        key: KeyId,
        ticket: u64,
    },
    Dropped(Dropped),
}

pub(super) struct OpenedPacket {
    pub to_answer: ToAnswer,
    /// When it reached this machine.
    pub came_at: Duration,
    pub age: Option<wire::Age>,
    pub supports: u16,
    pub is_falling_behind: bool,
    /// Boxed, since few packets have it.
    pub acknowledged: Option<Box<Position>>,
    /// A [`wire::MailRequest`].
    pub mail: Option<Box<wire::ExtrasBuf>>,
    /// Empty unless the packet has no report.
    pub preface: Box<[wire::Making]>,
    /// Where its reports are in the batch's `runs`.
    pub run: Range<usize>,
}

impl Default for OpenedBatch {
    fn default() -> Self {
        Self {
            datagrams: Vec::new(),
            runs: Vec::new(),
            plaintext: Box::new([0; _]),
        }
    }
}

impl OpenedBatch {
    /// Empties it for a caller that has no server to give it to, and says where each datagram came from.
    pub fn discard(&mut self) -> Vec<ReturnPath> {
        self.runs.clear();
        self.datagrams.drain(..).map(|(path, _)| path).collect()
    }
}

impl Opener {
    pub(super) fn new(keyring: Option<Arc<Keyring>>, made: Now) -> Self {
        Self { keyring, made }
    }

    /// Adds a datagram to `batch`. It `waited` from when it reached this machine until now, by the server's clock.
    /// Returns whether it is an authentic packet.
    pub fn open(
        &self,
        waited: Range<Duration>,
        path: ReturnPath,
        datagram: &[u8],
        batch: &mut OpenedBatch,
    ) -> bool {
        let arrival = match Datagram::parse(datagram) {
            Ok(Datagram::Packet(sealed)) => match (&self.keyring, self.group_time(waited.end)) {
                (Some(keyring), Some(time)) => {
                    open_packet(&sealed, keyring, time, waited.start, batch)
                }
                _ => Arrival::Dropped(Dropped::NotReady),
            },
            Ok(Datagram::Hello(hello)) => Arrival::Hello(Box::new(hello)),
            Ok(Datagram::ListRequest { echo }) => Arrival::ListRequest(echo),
            Err(Malformed::Oversized) => Arrival::Dropped(Dropped::Oversized),
            Ok(_) | Err(_) => Arrival::Dropped(Dropped::Malformed),
        };
        let is_authentic = matches!(arrival, Arrival::Packet(_));
        batch.datagrams.push((path, arrival));
        is_authentic
    }

    /// A ticket's age is checked only here, so a thread that was paused must not go by the time before.
    fn group_time(&self, now: Duration) -> Option<GroupTime> {
        Some(self.made.group? + now.saturating_sub(self.made.monotonic))
    }
}

fn open_packet(
    sealed: &SealedPacket<'_>,
    keyring: &Keyring,
    time: GroupTime,
    came_at: Duration,
    batch: &mut OpenedBatch,
) -> Arrival {
    let expired = |reason| Arrival::Expired {
        reason,
        tag: sealed.tag,
        key: keyring.key_id(),
        ticket: u128::from_le_bytes(sealed.ticket.sealed) as u64,
    };
    let Opened {
        session,
        generation,
        epoch,
        body,
        ack_key,
    } = match keyring.open(sealed, time, &mut batch.plaintext) {
        Ok(opened) => opened,
        Err(Unopened::Expired) => return expired(Dropped::Expired),
        Err(Unopened::Forged) => return expired(Dropped::Forged),
        Err(Unopened::NotYetKnown) => return Arrival::Dropped(Dropped::UnknownKey),
        Err(Unopened::Malformed(_)) => return Arrival::Dropped(Dropped::Malformed),
    };
    let (start, reports) = (batch.runs.len(), body.reports.len() as u8);
    let run = Run::append_made(body.made_reports(), &mut batch.runs);
    let run_bytes = run.0.len();
    let to_answer = ToAnswer {
        session,
        generation,
        first: body.first,
        epoch,
        ack_key,
        packet_number: sealed.packet_number,
        tag: sealed.tag,
        reports,
        bytes: sealed.bytes.len() as u16,
        mail: None,
        plain_bytes: sealed
            .bytes
            .len()
            .max(wire::PACKET_OVERHEAD_BYTES + run_bytes) as u16,
    };
    // A vehicle that packs knows of ages, so it need not spend bytes on one of 0.
    let age = body
        .extras
        .age()
        .or(body.is_packed.then(wire::Age::default));
    let supports = body.extras.supports();
    let is_falling_behind = body.extras.is_falling_behind();
    let acknowledged = body.extras.acknowledged().map(Box::new);
    let mail = super::mail::request_in(&body);
    Arrival::Packet(OpenedPacket {
        to_answer,
        came_at,
        age,
        supports,
        is_falling_behind,
        acknowledged,
        mail,
        preface: body.extras.preface().filter(|_| reports == 0).collect(),
        run: start..batch.runs.len(),
    })
}

#[cfg(test)]
mod tests {
    use keys::{GroupSecret, HandshakeSeed, Schedule, Seeds};
    use rand::SeedableRng;
    use wire::{Buffer, Epoch, Generation, Header, PacketWriter, Position, RootKey, SessionId};

    use super::*;

    const START: GroupTime = GroupTime(1_800_000_000_000);
    const HOUR: Duration = Duration::from_secs(3600);

    fn keyring() -> Keyring {
        let rng = &mut rand_chacha::ChaCha12Rng::seed_from_u64(1);
        let (root, secret) = (RootKey::from_seed(&[1; 32]), GroupSecret::random(rng));
        let schedule = Schedule::new(START, 100 * HOUR.as_millis() as u64);
        let handshake = HandshakeSeed::new(KeyId::default(), &secret, &root, root.public(), rng);
        let seeds = Seeds::new(handshake, &schedule, START, rng);
        Keyring::new(&secret, &seeds, schedule)
    }

    fn packet(keyring: &Keyring, report: &[u8]) -> Vec<u8> {
        let grant = keyring.grant(SessionId(7), Generation(1), Position::default(), 0, START);
        let (grant, mut buffer): (_, Buffer) = (grant.unwrap(), [0; _]);
        let mut writer = PacketWriter::new(&mut buffer, 0);
        assert!(writer.push(report));
        let epoch = Epoch {
            series: 0,
            step: 0,
            period: grant.clock.period,
        };
        let header = Header {
            epoch,
            ticket: grant.ticket,
            packet_number: 0,
        };
        let (length, _) = writer.seal(header, false, &epoch.packet_key(&grant.secret));
        buffer[..length].to_vec()
    }

    #[test]
    fn a_reader_that_was_paused_refuses_a_ticket_that_ended_meanwhile() {
        let (keyring, address) = (Arc::new(keyring()), ([127, 0, 0, 1], 1).into());
        let path = ReturnPath {
            vehicle: address,
            to: address,
            router: None,
        };
        let made = Now {
            monotonic: HOUR,
            group: Some(START),
        };
        let (opener, mut batch) = (
            Opener::new(Some(keyring.clone()), made),
            OpenedBatch::default(),
        );

        for (hours, report) in [(0, &b"first"[..]), (27, b"second"), (28, b"late")] {
            opener.open(
                HOUR..HOUR + hours * HOUR,
                path,
                &packet(&keyring, report),
                &mut batch,
            );
        }

        let reports = batch.datagrams.iter().map(|(_, arrival)| match arrival {
            Arrival::Packet(packet) => Run(&batch.runs[packet.run.clone()]).next(),
            _ => None,
        });
        assert!(reports.eq([Some(&b"first"[..]), Some(b"second"), None]));
    }
}
