//! How a vehicle learns that a command waits, fetches its [envelope](crate::Envelope), and says what became of it.
//!
//! ```text
//! in an ack:          extra 16 { waiting 1 }
//! in an empty packet: extra 17 { offset 2 }, extra 18 { id 16 | outcome 1 | result } with extra 19 or 20 { digest 8 }, or both
//! its reply:          kind 1 | packet number 2 | nonce 12 | sealed { waiting 1 | label 8 | total 2 | offset 2 | bytes } | tag 16
//! ```
//!
//! No reply is longer than its packet, so a vehicle pads a packet by as much as it wants to fetch.

use sha2::{Digest, Sha256};

use crate::{
    AckNonce, Buffer, CommandId, Envelope, Extra, Extras, ExtrasBuf, MAX_EXTRAS_BYTES, Malformed,
    Secret, Tag, Unreadable, reader::Reader,
};

/// The longest result. Its receipt then fits the narrowest path.
pub const MAX_RESULT_BYTES: usize = 192;
/// What a reply adds to the bytes of an envelope.
pub const PIECE_OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + 8 + 2 + 2 + Tag::BYTES;

const HEADER_BYTES: usize = 1 + 2 + AckNonce::BYTES;
const WAITING: u8 = 16;
const FETCH: u8 = 17;
const RECEIPT: u8 = 18;
const DIGEST: u8 = 19;
/// Takes the place of [`DIGEST`] for a command that has failed. So the receipt is no longer, and a server that does not
/// know of failures reads it as done.
const DIGEST_OF_A_FAILURE: u8 = 20;
/// Beside the longest result, the narrowest path has room for only this much of a receipt's digest.
const MIN_DIGEST_BYTES: usize = 4;

/// About how long the next envelope is, or 0 if none waits. One byte is all that the shortest packet's ack has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Waiting(pub u8);

impl Waiting {
    const UNIT_BYTES: usize = 8;

    /// For an envelope of at most this length.
    pub fn of(bytes: usize) -> Self {
        let units = bytes.div_ceil(Self::UNIT_BYTES);
        Self(units.try_into().unwrap_or(u8::MAX))
    }

    /// The most that the envelope's length is.
    pub fn bytes(self) -> usize {
        usize::from(self.0) * Self::UNIT_BYTES
    }

    /// What an ack's extras say.
    pub fn in_extras(mut extras: Extras<'_>) -> Self {
        let value = extras.find(|it| it.kind == WAITING).map(|it| it.value);
        Self(value.and_then(<[u8]>::first).copied().unwrap_or(0))
    }

    /// For an ack.
    pub fn to_extras(self) -> ExtrasBuf {
        let (kind, value) = (WAITING, &[self.0]);
        ExtrasBuf::new([Extra { kind, value }]).expect("it is short")
    }
}

/// What a vehicle has done with a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(rename_all = "snake_case")
)]
pub enum Handled {
    /// It is stored, and the application has yet to finish it.
    Received = 1,
    /// The application has finished it.
    Done = 2,
    /// No sender that the vehicle's root vouches for has signed it for this vehicle.
    Untrusted = 3,
    /// The vehicle has had a command with this id before.
    Repeat = 4,
    /// It was signed no later than one that the vehicle has since forgotten, so it may be a repeat.
    TooOld = 5,
    /// By the vehicle's own clock.
    Expired = 6,
    /// The application has finished it, and says that it failed. No packet has this number: it is sent as `Done`, with a mark.
    Failed = 7,
}

impl Handled {
    /// Whether the application has finished the command, and so has given a result.
    pub fn is_finished(self) -> bool {
        matches!(self, Self::Done | Self::Failed)
    }

    /// `None` for a number that this version does not define.
    pub fn numbered(number: u8) -> Option<Self> {
        use Handled::{Done, Expired, Received, Repeat, TooOld, Untrusted};
        let all = [Received, Done, Untrusted, Repeat, TooOld, Expired];
        all.into_iter().find(|it| *it as u8 == number)
    }
}

/// A vehicle's word on one command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Receipt<'a> {
    /// The command's.
    pub id: CommandId,
    /// How far it has got.
    pub handled: Handled,
    /// The application's bytes, if it is done. At most [`MAX_RESULT_BYTES`].
    pub result: &'a [u8],
    /// The start of [`digest_of`](Self::digest_of) the command. It is empty if the vehicle does not say.
    pub digest: &'a [u8],
}

impl Receipt<'_> {
    /// Tells a command from any other with its id, by its sender and its [fingerprint](crate::Command::fingerprint).
    pub fn digest_of(sender: &str, fingerprint: u64) -> [u8; 8] {
        let hash = Sha256::new().chain_update(fingerprint.to_be_bytes());
        let hash = hash.chain_update(sender).finalize();
        *hash.first_chunk().expect("SHA-256 gives 32 bytes")
    }
}

impl Envelope<'_> {
    /// See [`Receipt::digest_of`].
    pub fn receipt_digest(&self) -> [u8; 8] {
        let sender = self.sender().map_or("", |it| it.0);
        Receipt::digest_of(sender, self.command.fingerprint())
    }
}

/// What an empty packet asks of its vehicle's mailbox. With neither field it only asks whether a command waits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct MailRequest<'a> {
    /// It is saved before the mailbox is looked at.
    pub receipt: Option<Receipt<'a>>,
    /// Asks for as much of the next envelope, from this offset, as the reply has room for.
    pub fetch: Option<u16>,
}

impl<'a> MailRequest<'a> {
    /// `None` if the extras ask nothing of the mailbox, or have a receipt that cannot be read.
    pub fn in_extras(extras: Extras<'a>) -> Option<Self> {
        let (mut found, mut digest, mut has_failed) = (None, &[][..], false);
        for Extra { kind, value } in extras {
            let mut fields = Reader(value);
            match kind {
                FETCH => found.get_or_insert(Self::default()).fetch = fields.u16().ok(),
                RECEIPT => {
                    found.get_or_insert(Self::default()).receipt = Some(Receipt {
                        id: CommandId(fields.array().ok()?),
                        handled: Handled::numbered(fields.u8().ok()?)?,
                        result: Some(fields.0).filter(|it| it.len() <= MAX_RESULT_BYTES)?,
                        digest: &[],
                    })
                }
                DIGEST | DIGEST_OF_A_FAILURE => {
                    has_failed |= kind == DIGEST_OF_A_FAILURE;
                    if (MIN_DIGEST_BYTES..=8).contains(&value.len()) {
                        digest = value;
                    }
                }
                _ => {}
            }
        }
        if let Some(receipt) = found.as_mut().and_then(|it| it.receipt.as_mut()) {
            receipt.digest = digest;
            if has_failed && receipt.handled == Handled::Done {
                receipt.handled = Handled::Failed;
            }
        }
        found
    }

    /// Reads the bytes of [`to_extras`](Self::to_extras).
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        Self::in_extras(Extras::read(&mut Reader(bytes)))
    }

    /// For an empty packet.
    ///
    /// # Panics
    /// If the result is longer than [`MAX_RESULT_BYTES`].
    pub fn to_extras(&self) -> ExtrasBuf {
        let mut buffer = [0; 17 + MAX_RESULT_BYTES];
        let receipt = self.receipt.map(|it| {
            let value = &mut buffer[..17 + it.result.len()];
            value[..16].copy_from_slice(&it.id.0);
            value[16] = match it.handled {
                Handled::Failed => Handled::Done as u8,
                other => other as u8,
            };
            value[17..].copy_from_slice(it.result);
            let kind = RECEIPT;
            Extra { kind, value }
        });
        let offset = self.fetch.map(u16::to_be_bytes);
        let fetch = (offset.is_some() || receipt.is_none()).then(|| Extra {
            kind: FETCH,
            value: offset.as_ref().map_or(&[], |it| it),
        });
        let others = fetch.into_iter().chain(receipt);
        let used: usize = others.clone().map(|it| 2 + it.value.len()).sum();
        let room = MAX_EXTRAS_BYTES.saturating_sub(used + 2);
        let digest = self.receipt.and_then(|it| {
            let value = Some(&it.digest[..it.digest.len().min(room)]);
            let value = value.filter(|it| it.len() >= MIN_DIGEST_BYTES);
            let (kind, value) = match it.handled {
                Handled::Failed => (DIGEST_OF_A_FAILURE, value.unwrap_or_default()),
                _ => (DIGEST, value?),
            };
            Some(Extra { kind, value })
        });
        ExtrasBuf::new(others.chain(digest)).expect("the longest fit")
    }
}

/// The answer to a [`MailRequest`]. It also says that any receipt in that is saved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct MailReply<'a> {
    /// The next envelope.
    pub waiting: Waiting,
    /// If one was asked for, and an envelope waits.
    pub piece: Option<Piece<'a>>,
}

/// Some bytes of an envelope.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Piece<'a> {
    /// The start of the envelope's SHA-256, so that pieces of two are never mixed.
    pub label: u64,
    /// The envelope's length.
    pub total: u16,
    /// Where `bytes` begin in it.
    pub offset: u16,
    /// None, if the offset is beyond its end.
    pub bytes: &'a [u8],
}

#[cfg(feature = "std")]
impl<'a> Piece<'a> {
    /// As much as fits the reply to a packet of `packet_bytes`.
    pub fn of(envelope: &'a [u8], offset: u16, packet_bytes: usize) -> Self {
        let hash = Sha256::digest(envelope);
        let rest = envelope.get(offset.into()..).unwrap_or_default();
        let room = packet_bytes.saturating_sub(PIECE_OVERHEAD_BYTES);
        Self {
            label: u64::from_be_bytes(*hash.first_chunk().expect("SHA-256 gives 32 bytes")),
            total: envelope.len() as u16,
            offset,
            bytes: &rest[..rest.len().min(room)],
        }
    }
}

#[cfg(feature = "std")]
impl MailReply<'_> {
    /// What [`SealedMail::seal`] takes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = vec![self.waiting.0];
        if let Some(piece) = self.piece {
            body.extend(piece.label.to_be_bytes());
            body.extend(piece.total.to_be_bytes());
            body.extend(piece.offset.to_be_bytes());
            body.extend(piece.bytes);
        }
        body
    }
}

/// A [`MailReply`] as it arrived. It is sealed as an ack to the same packet would have been.
#[derive(Clone, Copy, Debug)]
pub struct SealedMail<'a> {
    /// The packet that it answers.
    pub packet_number: u16,
    /// From the same ranges as acks'.
    pub nonce: AckNonce,
    bytes: &'a [u8],
}

impl<'a> SealedMail<'a> {
    /// Servers call it only through their `AckSealer`, which sees to it that no nonce repeats.
    #[cfg(feature = "std")]
    pub fn seal(packet_number: u16, body: &[u8], key: &Secret, nonce: AckNonce) -> Vec<u8> {
        let (kind, nonce) = ([crate::Kind::Mail.byte()], nonce.to_bytes());
        let mut datagram = [&kind[..], &packet_number.to_be_bytes(), &nonce, body].concat();
        let (header, body) = datagram.split_at_mut(HEADER_BYTES);
        let tag = key.seal(nonce, header, body);
        datagram.extend(tag.0);
        datagram
    }

    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut fields = Reader(&bytes[1..]);
        let (packet_number, nonce) = (fields.u16()?, AckNonce::read(&mut fields)?);
        fields.slice(1 + Tag::BYTES)?;
        Ok(Self {
            packet_number,
            nonce,
            bytes,
        })
    }

    /// Authenticates it under its packet's ack key, and decrypts it into `scratch`.
    pub fn open<'b>(
        &self,
        key: &Secret,
        scratch: &'b mut Buffer,
    ) -> Result<MailReply<'b>, Unreadable> {
        let (header, sealed) = self.bytes.split_at(HEADER_BYTES);
        let mut fields = Reader(key.open(self.nonce.to_bytes(), header, sealed, scratch)?);
        let waiting = Waiting(fields.u8()?);
        let piece = match fields.0 {
            [] => None,
            _ => Some(Piece {
                label: fields.u64()?,
                total: fields.u16()?,
                offset: fields.u16()?,
                bytes: fields.0,
            }),
        };
        Ok(MailReply { waiting, piece })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_of_any_length_is_read_as_one_and_as_done_by_a_server_that_lacks_its_mark() {
        for (length, fetch) in [(0, None), (192, None), (192, Some(0))] {
            let receipt = Receipt {
                id: CommandId([7; 16]),
                handled: Handled::Failed,
                result: &[1; MAX_RESULT_BYTES][..length],
                digest: &[2; 8],
            };
            let receipt = Some(receipt);
            let sent = MailRequest { receipt, fetch }.to_extras();
            let known = sent.iter().filter(|it| it.kind < DIGEST);
            let known = ExtrasBuf::new(known).unwrap();
            for (extras, handled) in [(&sent, Handled::Failed), (&known, Handled::Done)] {
                let read = MailRequest::in_extras(extras.iter())
                    .unwrap()
                    .receipt
                    .unwrap();
                assert_eq!((read.handled, read.result.len()), (handled, length));
            }
        }
    }
}
