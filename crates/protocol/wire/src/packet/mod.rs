//! The packet: consecutive reports, from a vehicle to whichever server the route picks.
//!
//! ```text
//! 10, framed 1 bit, seed 5 bits | ticket 16 | period 4 bits, step 4 bits | packet number 2
//!     | sealed { first sequence number 2 | extras | reports } | tag 16
//! ```

mod lz4;
mod packer;

use core::fmt;

use arrayvec::ArrayVec;
pub use packer::Packer;

use crate::{
    Buffer, Epoch, Extras, LONG_ACK_BYTES, MAX_DATAGRAM_BYTES, MAX_REPORT_BYTES,
    MAX_REPORTS_PER_PACKET, MAX_UNPACKED_BYTES, MIN_PACKET_BYTES, Making, Malformed, Secret, Tag,
    Ticket, Unreadable, kind::PACKET, reader::Reader,
};

/// What a packet adds to a lone report.
pub const PACKET_OVERHEAD_BYTES: usize = REPORTS_AT + Tag::BYTES;

/// A packet that is no longer is taken for fresh, unless it gives an [`Age`](crate::Age) that says otherwise.
pub const SHORT_PACKET_BYTES: usize = MAX_DATAGRAM_BYTES / 2;

const HEADER_BYTES: usize = 1 + 16 + 1 + 2;
const REPORTS_AT: usize = HEADER_BYTES + 2;
const PREFIX_BYTES: usize = 2;
/// The two bits of a report's length from this one up count the bytes of the step in age that follows it.
const STEP_BYTES_SHIFT: u32 = 11;

/// Extras may come first, each report has a length before it, and zeros may follow the last.
const FRAMED: u8 = 0b0010_0000;

/// Where a framed packet's reports would start: the rest is one LZ4 block, of what they would have been. No report's
/// length starts so, and a server that does not know of packing refuses it.
const PACKED: u8 = 0x7f;

/// Room for a packet's body, and for what that unpacks to.
pub type Plaintext = [u8; MAX_DATAGRAM_BYTES + MAX_UNPACKED_BYTES];

/// Names a packet and its key. Only the low four bits of the period and of the step are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// With the ticket's secret, it gives the key that seals the packet.
    pub epoch: Epoch,
    /// From the vehicle's latest handshake.
    pub ticket: Ticket,
    /// Counts transmissions under this ticket, through all its epochs, retries included. It is the nonce.
    pub packet_number: u16,
}

fn nonce(packet_number: u16) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[10..].copy_from_slice(&packet_number.to_be_bytes());
    nonce
}

/// A packet as it arrived.
#[derive(Clone, Copy, Debug)]
pub struct SealedPacket<'a> {
    /// A server derives the packet's key from this.
    pub ticket: Ticket,
    /// The low four bits of the period, and of the step.
    pub period_bits: u8,
    /// See `period_bits`.
    pub step_bits: u8,
    /// See [`Header::packet_number`].
    pub packet_number: u16,
    /// Its last bytes, which a hint must echo.
    pub tag: Tag,
    /// The whole datagram.
    pub bytes: &'a [u8],
}

impl<'a> SealedPacket<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let tag = bytes
            .last_chunk()
            .filter(|_| bytes.len() >= MIN_PACKET_BYTES);
        let tag = Tag(*tag.ok_or(Malformed::Truncated)?);
        let mut fields = Reader(bytes);
        let ticket = Ticket {
            seed: fields.u8()? % Ticket::SEED_NUMBERS,
            sealed: fields.array()?,
        };
        let (epoch, packet_number) = (fields.u8()?, fields.u16()?);
        Ok(Self {
            ticket,
            period_bits: epoch >> 4,
            step_bits: epoch % 16,
            packet_number,
            tag,
            bytes,
        })
    }

    /// Authenticates it under its epoch's packet key, and decrypts it into `scratch`.
    pub fn open<'b>(
        &self,
        key: &Secret,
        scratch: &'b mut Plaintext,
    ) -> Result<Body<'b>, Unreadable> {
        let (header, sealed) = self.bytes.split_at(HEADER_BYTES);
        let (scratch, unpacked) = scratch.split_at_mut(MAX_DATAGRAM_BYTES);
        let mut fields = Reader(key.open(nonce(self.packet_number), header, sealed, scratch)?);
        let (first, framed) = (ShortSeq(fields.u16()?), header[0] & FRAMED != 0);
        let extras = if framed {
            Extras::read(&mut fields)
        } else {
            Extras::default()
        };
        let (reports, is_packed) = match fields.0 {
            [PACKED, block @ ..] if framed => (unpack(block, unpacked)?, true),
            plain => (plain, false),
        };
        Ok(Body {
            first,
            extras,
            is_packed,
            reports: Reports::parse(reports, framed)?,
        })
    }
}

#[cfg(feature = "std")]
fn unpack<'b>(block: &[u8], out: &'b mut [u8]) -> Result<&'b [u8], Malformed> {
    let length = lz4_flex::block::decompress_into(block, out);
    Ok(&out[..length.map_err(|_| Malformed::BadReports)?])
}

/// Firmware opens no packets.
#[cfg(not(feature = "std"))]
fn unpack<'b>(_: &[u8], _: &'b mut [u8]) -> Result<&'b [u8], Malformed> {
    Err(Malformed::BadReports)
}

/// What an authentic packet says.
#[derive(Clone, Debug)]
pub struct Body<'a> {
    /// The sequence number of its first report.
    pub first: ShortSeq,
    /// Servers pass over every type that they do not know.
    pub extras: Extras<'a>,
    /// Whether its reports came packed.
    pub is_packed: bool,
    /// Empty in a packet that only asks for the session's position.
    pub reports: Reports<'a>,
}

impl<'a> Body<'a> {
    /// Its reports, each with what is said of its making.
    pub fn made_reports(&self) -> impl Iterator<Item = (Making, &'a [u8])> + use<'a> {
        let (mut reports, overtaken_by) = (self.reports.clone(), self.extras.overtaken_by());
        core::iter::from_fn(move || {
            let report = reports.next()?;
            let making = Making {
                age_s: reports.age_s.clamp(0, Making::MAX_AGE_S as i32) as u32,
                overtaken_by: overtaken_by * u32::from(reports.left == 0),
            };
            Some((making, report))
        })
    }
}

/// The low 16 bits of a sequence number. Only the session's shard can supply the rest.
///
/// A ticket is used for at most [`MAX_REPORTS_PER_TICKET`](crate::MAX_REPORTS_PER_TICKET) numbers from where
/// it opened, and while it is accepted the session's `next` lies among them too. So the nearest match
/// is the right one, and a replay can never pass for a packet from one wrap later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct ShortSeq(pub u16);

impl ShortSeq {
    /// `None` if it would be negative, which only a session that has lost reports can see.
    pub fn nearest(self, next: u64) -> Option<u64> {
        next.checked_add_signed((self.0.wrapping_sub(next as u16) as i16).into())
    }
}

/// A packet's reports in order, already checked: at most 255, each of 1 to 1,024 bytes.
#[derive(Clone)]
pub struct Reports<'a> {
    rest: &'a [u8],
    framed: bool,
    left: usize,
    /// Of the report last given. No 255 steps can overflow it.
    age_s: i32,
}

impl<'a> Reports<'a> {
    fn parse(bytes: &'a [u8], framed: bool) -> Result<Self, Malformed> {
        let (mut count, mut rest) = (0, Reader(bytes));
        while let Some((_, report)) = Self::split(&mut rest, framed) {
            count += 1;
            if report.len() > MAX_REPORT_BYTES || count > MAX_REPORTS_PER_PACKET {
                return Err(Malformed::BadReports);
            }
        }
        if rest.0.iter().any(|&padding| padding != 0) {
            return Err(Malformed::BadReports);
        }
        Ok(Self {
            rest: bytes,
            framed,
            left: count,
            age_s: 0,
        })
    }

    /// Takes one report and its step in age off the front, or leaves `rest` as it was.
    fn split(rest: &mut Reader<'a>, framed: bool) -> Option<(i32, &'a [u8])> {
        let mut fields = Reader(rest.0);
        let (mut length, mut step) = (fields.0.len(), 0);
        if framed {
            let prefix = usize::from(fields.u16().ok()?);
            let step_bytes = prefix >> STEP_BYTES_SHIFT & 3;
            length = prefix - (step_bytes << STEP_BYTES_SHIFT);
            if let [first, others @ ..] = fields.slice(step_bytes).ok()? {
                let more = |step: i32, byte: &u8| step << 8 | i32::from(*byte);
                step = others.iter().fold(first.cast_signed().into(), more);
            }
        }
        let report = fields
            .slice(length)
            .ok()
            .filter(|report| !report.is_empty())?;
        *rest = fields;
        Some((step, report))
    }
}

impl<'a> Iterator for Reports<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let mut rest = Reader(self.rest);
        let (step, report) = Self::split(&mut rest, self.framed)?;
        self.age_s += step;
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

/// What goes before a report in a framed packet, given its age and that of the one before it.
fn frame(report: &[u8], age_s: u32, last_age_s: u32) -> ArrayVec<u8, { PREFIX_BYTES + 3 }> {
    assert!(
        (1..=MAX_REPORT_BYTES).contains(&report.len()) && age_s <= Making::MAX_AGE_S,
        "a report is empty, too long or too old"
    );
    let step = age_s as i32 - last_age_s as i32;
    let step_bytes = match step {
        0 => 0,
        -0x80..0x80 => 1,
        -0x8000..0x8000 => 2,
        _ => 3,
    };
    let prefix = (report.len() | step_bytes << STEP_BYTES_SHIFT) as u16;
    let step = step.to_be_bytes().into_iter().skip(4 - step_bytes);
    prefix.to_be_bytes().into_iter().chain(step).collect()
}

/// Builds a packet in the caller's buffer.
pub struct PacketWriter<'a> {
    buffer: &'a mut Buffer,
    max_bytes: usize,
    end: usize,
    count: usize,
    has_extras: bool,
    /// Of the last report.
    age_s: u32,
    /// 0 if it is not packed.
    saved_by_packing: usize,
}

impl<'a> PacketWriter<'a> {
    /// Starts a packet whose first report has the sequence number `first`.
    pub fn new(buffer: &'a mut Buffer, first: u64) -> Self {
        buffer[HEADER_BYTES..REPORTS_AT].copy_from_slice(&(first as u16).to_be_bytes());
        Self {
            buffer,
            max_bytes: MAX_DATAGRAM_BYTES,
            end: REPORTS_AT,
            count: 0,
            has_extras: false,
            age_s: 0,
            saved_by_packing: 0,
        }
    }

    /// Keeps the datagram within `max_bytes`, unless its first report alone makes it longer.
    pub fn within(self, max_bytes: usize) -> Self {
        Self {
            max_bytes: max_bytes.min(MAX_DATAGRAM_BYTES),
            ..self
        }
    }

    /// Adds the next report, or returns `false` if the packet has no room for it.
    ///
    /// # Panics
    /// If the report is empty or longer than [`MAX_REPORT_BYTES`].
    #[must_use]
    pub fn push(&mut self, report: &[u8]) -> bool {
        self.push_aged(report, 0)
    }

    /// The same for one that was made so long ago, under a ticket that [allows it](crate::Features::AGES).
    #[must_use]
    pub fn push_aged(&mut self, report: &[u8], age_s: u32) -> bool {
        let frame = frame(report, age_s, self.age_s);
        let start = self.end + frame.len();
        let end = start + report.len();
        if self.count > 0
            && (end + Tag::BYTES > self.max_bytes || self.count == MAX_REPORTS_PER_PACKET)
        {
            return false;
        }
        self.buffer[self.end..start].copy_from_slice(&frame);
        self.buffer[start..end].copy_from_slice(report);
        (self.end, self.count, self.age_s) = (end, self.count + 1, age_s);
        true
    }

    /// How long the datagram would be, if it were sealed with an extra now and were not packed.
    pub fn plain_bytes(&self) -> usize {
        self.end + self.saved_by_packing + Tag::BYTES
    }

    /// Whether a [`Packer`] has found it worth while to pack its reports.
    pub fn is_packed(&self) -> bool {
        self.saved_by_packing > 0
    }

    /// Adds `extras` if the reports have left room for them all. They never hold a report up.
    pub fn attach(&mut self, extras: &Extras<'_>) {
        let extras = extras.bytes();
        if !extras.is_empty() && self.end + extras.len() + Tag::BYTES <= self.max_bytes {
            self.buffer
                .copy_within(REPORTS_AT..self.end, REPORTS_AT + extras.len());
            self.buffer[REPORTS_AT..][..extras.len()].copy_from_slice(extras);
            (self.end, self.has_extras) = (self.end + extras.len(), true);
        }
    }

    /// Returns the datagram's length and tag. Never seal twice under one ticket and packet number.
    ///
    /// No reply may be longer than what it answers, so a retry or an empty packet, either of which may
    /// draw a position, is padded to the length of that ack.
    pub fn seal(mut self, header: Header, is_retry: bool, key: &Secret) -> (usize, Tag) {
        let min_end = if is_retry || self.count == 0 {
            LONG_ACK_BYTES - Tag::BYTES
        } else {
            MIN_PACKET_BYTES - Tag::BYTES
        };
        let (is_packed, has_age) = (self.is_packed(), self.age_s > 0);
        // Nothing may follow a block.
        while is_packed && self.end < min_end {
            self.max_bytes = MAX_DATAGRAM_BYTES;
            self.attach(&Extras::FILLER);
        }
        let Self {
            buffer,
            mut end,
            count,
            has_extras,
            ..
        } = self;
        let mut first_byte = PACKET | (header.ticket.seed % Ticket::SEED_NUMBERS);
        if count == 1 && !has_extras && !is_packed && !has_age && end - PREFIX_BYTES >= min_end {
            buffer.copy_within(REPORTS_AT + PREFIX_BYTES..end, REPORTS_AT);
            end -= PREFIX_BYTES;
        } else {
            first_byte |= FRAMED;
            let padded_end = end.max(min_end);
            buffer[end..padded_end].fill(0);
            end = padded_end;
        }

        let (clear, body) = buffer[..end].split_at_mut(HEADER_BYTES);
        clear[0] = first_byte;
        clear[1..17].copy_from_slice(&header.ticket.sealed);
        clear[17] = ((header.epoch.period as u8) << 4) | (header.epoch.step as u8 % 16);
        clear[18..].copy_from_slice(&header.packet_number.to_be_bytes());
        let tag = key.seal(nonce(header.packet_number), clear, body);
        buffer[end..end + Tag::BYTES].copy_from_slice(&tag.0);
        (end + Tag::BYTES, tag)
    }
}

/// Only the holder of a key can send these, so they are built here, below the public interface.
#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::MAX_REPORTS_PER_TICKET;

    /// Seals `reports` as they are, and counts what a server would find in them.
    fn count_reports(flags: u8, reports: &[u8]) -> Result<usize, Unreadable> {
        let key = Secret::new([1; 32]);
        let mut bytes = [&[PACKET | flags], &[0; REPORTS_AT - 1][..], reports].concat();
        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        let tag = key.seal([0; 12], header, body);
        bytes.extend(tag.0);
        let mut scratch = [0; _];
        let body = SealedPacket::parse(&bytes)?.open(&key, &mut scratch)?;
        assert_eq!(body.reports.len(), body.reports.clone().count());
        Ok(body.reports.len())
    }

    #[test]
    fn a_vehicle_with_a_good_key_cannot_break_the_limits_on_reports() {
        let bad = Err(Malformed::BadReports.into());
        assert_eq!(count_reports(0, &[1; 1024]), Ok(1));
        assert_eq!(count_reports(0, &[0; 1025]), bad);
        assert_eq!(count_reports(FRAMED, &[0, 1, 9].repeat(255)), Ok(255));
        assert_eq!(count_reports(FRAMED, &[0, 1, 9].repeat(256)), bad);
        assert_eq!(
            count_reports(FRAMED, &[0, 3, 9, 9]),
            bad,
            "a report cut short"
        );
        assert_eq!(
            count_reports(FRAMED, &[0, 1, 9, 0, 0, 0, 1, 9]),
            bad,
            "a report after the padding"
        );
        assert_eq!(
            count_reports(FRAMED, &[0x80, 0, 0xff, 1, 7, 0, 1, 9]),
            Ok(1),
            "two extras first"
        );
        assert_eq!(
            count_reports(FRAMED, &[0, 1, 9, 0xff, 1, 7]),
            bad,
            "an extra after a report"
        );
        assert_eq!(
            count_reports(FRAMED, &[0xff, 3, 7, 7]),
            bad,
            "an extra cut short"
        );
    }

    #[test]
    fn a_packet_unpacks_to_at_most_2_kib_and_within_the_same_limits() {
        let count = |plain: &[u8]| {
            let mut block = [0; 2 * MAX_UNPACKED_BYTES];
            let length = lz4_flex::block::compress_into(plain, &mut block).unwrap();
            count_reports(FRAMED, &[&[PACKED], &block[..length]].concat())
        };
        let (bad, long) = (
            Err(Malformed::BadReports.into()),
            [&[3, 254][..], &[9; 1022]].concat(),
        );
        assert_eq!(count(&long.repeat(2)), Ok(2));
        assert_eq!(count(&[&long.repeat(2)[..], &[0]].concat()), bad);
        assert_eq!(count(&[0, 1, 9].repeat(256)), bad);
        assert_eq!(count(&[PACKED, 0x30, 0, 1, 9]), bad, "packed twice");
        assert_eq!(
            count_reports(FRAMED, &[PACKED, 0x10, 0, 9, 0, 0]),
            bad,
            "a match from before its start"
        );
    }

    #[test]
    fn whatever_is_packed_comes_out_the_same_and_fits() {
        let (mut rng, key) = (
            rand_chacha::ChaCha8Rng::seed_from_u64(1),
            Secret::new([1; 32]),
        );
        let epoch = Epoch {
            series: 0,
            step: 0,
            period: 0,
        };
        let ticket = Ticket {
            seed: 0,
            sealed: [0; 16],
        };
        let (mut buffer, mut scratch, mut packed) = ([0; _], [0; _], 0);
        for _ in 0..5000 {
            let (max_bytes, longest) =
                (rng.random_range(256..=1200), 1 << rng.random_range(0..=10));
            let (mut report, noise) = (vec![0; 1024], rng.random::<f64>().powi(4));
            let shift = rng.random_range(0..2) * 31;
            let mut writer = PacketWriter::new(&mut buffer, 0).within(max_bytes);
            let (mut packer, mut taken) = (Packer::new(&mut writer), Vec::new());
            for _ in 0..1 << rng.random_range(0..10) {
                let report = &mut report[..rng.random_range(1..=longest)];
                for byte in report.iter_mut() {
                    *byte = if rng.random_bool(noise) {
                        rng.random()
                    } else {
                        *byte
                    };
                }
                let age_s =
                    rng.random_range(0..=Making::MAX_AGE_S) >> rng.random_range(0..32) >> shift;
                if !packer.push_aged(report, age_s) {
                    break;
                }
                taken.push((age_s, report.to_vec()));
            }
            packer.finish();
            let header = Header {
                epoch,
                ticket,
                packet_number: 0,
            };
            let (length, _) = writer.seal(header, true, &key);

            let plain_bytes = taken
                .iter()
                .map(|it| it.1.len() + if shift == 0 { 5 } else { 2 })
                .sum::<usize>()
                + PACKET_OVERHEAD_BYTES;
            assert!((LONG_ACK_BYTES..=plain_bytes.max(LONG_ACK_BYTES + 1)).contains(&length));
            assert!(length <= max_bytes || taken.len() == 1);
            let sealed = SealedPacket::parse(&buffer[..length]).unwrap();
            let body = sealed.open(&key, &mut scratch).unwrap();
            packed += usize::from(body.is_packed);
            let read = body
                .made_reports()
                .map(|(it, report)| (it.age_s, report.to_vec()));
            assert!(read.eq(taken));
        }
        assert!((2000..4900).contains(&packed), "{packed}");
    }

    #[test]
    fn any_two_numbers_within_one_tickets_reach_resolve_exactly() {
        for opened_at in [0, 1, 32_768, 65_535, 65_536, (1 << 39) + 40_000] {
            let reach = [0, 1, 20_000, MAX_REPORTS_PER_TICKET].map(|offset| opened_at + offset);
            for (first, next) in reach
                .into_iter()
                .flat_map(|first| reach.map(|next| (first, next)))
            {
                assert_eq!(ShortSeq(first as u16).nearest(next), Some(first));
            }
        }
    }

    #[test]
    fn no_sealed_body_causes_a_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let opened = (0..50_000).filter(|_| {
            let reports: Vec<u8> = (0..rng.random_range(0..12))
                .map(|_| rng.random_range(0..3))
                .collect();
            count_reports(FRAMED, &reports).is_ok_and(|count| count > 1)
        });
        assert!(
            opened.count() > 0,
            "the inputs never got past the first report"
        );
    }
}
