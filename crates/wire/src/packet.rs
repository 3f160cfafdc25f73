//! The packet: consecutive reports, from a vehicle to whichever server the route picks.
//!
//! ```text
//! kind 1 | epoch 5 | ticket 16 | packet number 4 | sealed { flags 1 | first 5 | reports } | tag 16
//! ```

use std::fmt;

use crate::{
    Buffer, Epoch, GRANTING_ACK_BYTES, Kind, MAX_DATAGRAM_BYTES, MAX_REPORT_BYTES, MAX_REPORTS_PER_PACKET,
    Malformed, Secret, Tag, Ticket, Unreadable,
    reader::{Reader, u40_bytes},
};

/// What a packet adds to a lone report, and so the length of an empty one.
pub const PACKET_OVERHEAD_BYTES: usize = REPORTS_AT + Tag::BYTES;

const HEADER_BYTES: usize = 1 + Epoch::BYTES + 16 + 4;
const REPORTS_AT: usize = HEADER_BYTES + 1 + 5;
const PREFIX_BYTES: usize = 2;

/// Each report has a length before it, and zeros may follow the last.
const FRAMED: u8 = 1;
const WANTS_GRANT: u8 = 2;

/// The part of a packet that travels in clear: enough for any server to derive its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub epoch: Epoch,
    pub ticket: Ticket,
    /// Counts transmissions under this ticket, retries included. It is the nonce.
    pub packet_number: u32,
}

impl Header {
    fn nonce(&self) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[8..].copy_from_slice(&self.packet_number.to_be_bytes());
        nonce
    }
}

/// A packet as it arrived.
#[derive(Clone, Copy, Debug)]
pub struct SealedPacket<'a> {
    pub header: Header,
    pub tag: Tag,
    bytes: &'a [u8],
}

impl<'a> SealedPacket<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let tag = bytes.last_chunk().filter(|_| bytes.len() >= PACKET_OVERHEAD_BYTES);
        let tag = Tag(*tag.ok_or(Malformed::Truncated)?);
        let mut fields = Reader(&bytes[1..]);
        let header = Header {
            epoch: Epoch::from_bytes(fields.array()?),
            ticket: Ticket(fields.array()?),
            packet_number: fields.u32()?,
        };
        Ok(Self { header, tag, bytes })
    }

    pub fn open<'b>(&self, packet_key: &Secret, scratch: &'b mut Buffer) -> Result<Body<'b>, Unreadable> {
        let (header, sealed) = self.bytes.split_at(HEADER_BYTES);
        let mut fields = Reader(packet_key.open(self.header.nonce(), header, sealed, scratch)?);
        let flags = fields.u8()?;
        if flags & !(FRAMED | WANTS_GRANT) != 0 {
            return Err(Malformed::UnknownField.into());
        }
        Ok(Body {
            wants_grant: flags & WANTS_GRANT != 0 && self.bytes.len() >= GRANTING_ACK_BYTES,
            first: fields.u40()?,
            reports: Reports::parse(fields.0, flags & FRAMED != 0)?,
        })
    }
}

/// What an authentic packet says.
#[derive(Clone, Debug)]
pub struct Body<'a> {
    /// The vehicle asked for a grant, *and* sent enough bytes to be answered with one.
    pub wants_grant: bool,
    /// The sequence number of the first report.
    pub first: u64,
    /// Empty in a packet that only opens a generation or asks for a grant.
    pub reports: Reports<'a>,
}

/// A packet's reports in order, already checked: at most 255, each of 1 to 1,024 bytes.
#[derive(Clone)]
pub struct Reports<'a> {
    rest: &'a [u8],
    framed: bool,
    left: usize,
}

impl<'a> Reports<'a> {
    fn parse(bytes: &'a [u8], framed: bool) -> Result<Self, Malformed> {
        let (mut count, mut rest) = (0, Reader(bytes));
        while let Some(report) = Self::split(&mut rest, framed) {
            count += 1;
            if report.len() > MAX_REPORT_BYTES || count > MAX_REPORTS_PER_PACKET {
                return Err(Malformed::BadReports);
            }
        }
        if rest.0.iter().any(|&padding| padding != 0) {
            return Err(Malformed::BadReports);
        }
        Ok(Self { rest: bytes, framed, left: count })
    }

    /// Takes one report off the front, or leaves `rest` as it was.
    fn split(rest: &mut Reader<'a>, framed: bool) -> Option<&'a [u8]> {
        let mut fields = Reader(rest.0);
        let length = if framed { fields.u16().ok()?.into() } else { fields.0.len() };
        let report = fields.slice(length).ok().filter(|report| !report.is_empty())?;
        *rest = fields;
        Some(report)
    }
}

impl<'a> Iterator for Reports<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let mut rest = Reader(self.rest);
        let report = Self::split(&mut rest, self.framed)?;
        (self.rest, self.left) = (rest.0, self.left - 1);
        Some(report)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Reports<'_> {}

/// Reports say where a driver is, so they stay out of logs.
impl fmt::Debug for Reports<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Reports({})", self.left)
    }
}

/// Builds a packet in the caller's buffer.
pub struct PacketWriter<'a> {
    buffer: &'a mut Buffer,
    end: usize,
    count: usize,
}

impl<'a> PacketWriter<'a> {
    /// Starts a packet whose first report has the sequence number `first`.
    pub fn new(buffer: &'a mut Buffer, first: u64) -> Self {
        buffer[HEADER_BYTES + 1..REPORTS_AT].copy_from_slice(&u40_bytes(first));
        Self { buffer, end: REPORTS_AT, count: 0 }
    }

    /// Adds the next report, or returns `false` if the packet has no room for it.
    ///
    /// # Panics
    /// If the report is empty or longer than [`MAX_REPORT_BYTES`].
    #[must_use]
    pub fn push(&mut self, report: &[u8]) -> bool {
        assert!((1..=MAX_REPORT_BYTES).contains(&report.len()), "a report of {} bytes", report.len());
        let (start, end) = (self.end + PREFIX_BYTES, self.end + PREFIX_BYTES + report.len());
        if end + Tag::BYTES > MAX_DATAGRAM_BYTES || self.count == MAX_REPORTS_PER_PACKET {
            return false;
        }
        self.buffer[self.end..start].copy_from_slice(&(report.len() as u16).to_be_bytes());
        self.buffer[start..end].copy_from_slice(report);
        (self.end, self.count) = (end, self.count + 1);
        true
    }

    /// Returns the datagram's length and tag. Never seal twice under one key and packet number.
    pub fn seal(self, header: Header, wants_grant: bool, packet_key: &Secret) -> (usize, Tag) {
        let Self { buffer, mut end, count } = self;
        // No reply may be longer than what it answers, so asking for a grant means paying for it.
        let least_end = if wants_grant { GRANTING_ACK_BYTES - Tag::BYTES } else { 0 };
        let mut flags = if wants_grant { WANTS_GRANT } else { 0 };
        if count == 1 && end - PREFIX_BYTES >= least_end {
            buffer.copy_within(REPORTS_AT + PREFIX_BYTES..end, REPORTS_AT);
            end -= PREFIX_BYTES;
        } else {
            flags |= FRAMED;
            let padded_end = end.max(least_end);
            buffer[end..padded_end].fill(0);
            end = padded_end;
        }

        let (clear, body) = buffer[..end].split_at_mut(HEADER_BYTES);
        clear[0] = Kind::Packet.byte();
        clear[1..6].copy_from_slice(&header.epoch.to_bytes());
        clear[6..22].copy_from_slice(&header.ticket.0);
        clear[22..].copy_from_slice(&header.packet_number.to_be_bytes());
        body[0] = flags;
        let tag = packet_key.seal(header.nonce(), clear, body);
        buffer[end..end + Tag::BYTES].copy_from_slice(&tag.0);
        (end + Tag::BYTES, tag)
    }
}

/// Only the holder of a key can send these, so they are built here, below the public interface.
#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Seals `reports` as they are, and counts what a server would find in them.
    fn count_reports(flags: u8, reports: &[u8]) -> Result<(usize, bool), Unreadable> {
        let key = Secret::new([1; 32]);
        let mut bytes =
            [&[Kind::Packet.byte()], &[0; HEADER_BYTES - 1][..], &[flags, 0, 0, 0, 0, 0], reports].concat();
        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        let tag = key.seal([0; 12], header, body);
        bytes.extend(tag.0);
        let mut scratch = [0; MAX_DATAGRAM_BYTES];
        let body = SealedPacket::parse(&bytes)?.open(&key, &mut scratch)?;
        assert_eq!(body.reports.len(), body.reports.clone().count());
        Ok((body.reports.len(), body.wants_grant))
    }

    #[test]
    fn a_vehicle_with_a_good_key_cannot_break_the_limits_on_reports() {
        let bad = Err(Malformed::BadReports.into());
        assert_eq!(count_reports(0, &[1; 1024]), Ok((1, false)));
        assert_eq!(count_reports(0, &[0; 1025]), bad);
        assert_eq!(count_reports(FRAMED, &[0, 1, 9].repeat(255)), Ok((255, false)));
        assert_eq!(count_reports(FRAMED, &[0, 1, 9].repeat(256)), bad);
        assert_eq!(count_reports(FRAMED, &[0, 3, 9, 9]), bad, "a report cut short");
        assert_eq!(count_reports(FRAMED, &[0, 1, 9, 0, 0, 0, 1, 9]), bad, "a report after the padding");
        assert_eq!(count_reports(4, &[9]), Err(Malformed::UnknownField.into()));
    }

    #[test]
    fn a_request_for_a_grant_counts_only_if_the_packet_is_as_long_as_the_reply() {
        let paid = GRANTING_ACK_BYTES - PACKET_OVERHEAD_BYTES;
        assert_eq!(count_reports(FRAMED | WANTS_GRANT, &vec![0; paid - 1]), Ok((0, false)));
        assert_eq!(count_reports(FRAMED | WANTS_GRANT, &vec![0; paid]), Ok((0, true)));
    }

    #[test]
    fn no_sealed_body_causes_a_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let opened = (0..50_000).filter(|_| {
            let reports: Vec<u8> = (0..rng.random_range(0..12)).map(|_| rng.random_range(0..3)).collect();
            count_reports(FRAMED, &reports).is_ok_and(|(count, _)| count > 1)
        });
        assert!(opened.count() > 0, "the inputs never got past the first report");
    }
}
