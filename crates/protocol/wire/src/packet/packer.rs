//! Packs a packet's reports against each other, if that makes it shorter or lets it hold more.

use super::{PACKED, PREFIX_BYTES, PacketWriter, REPORTS_AT, frame, lz4::Encoder};
use crate::{MAX_REPORTS_PER_PACKET, Tag};

/// Stands in for [`PacketWriter::push`], under a ticket whose grant [allows it](crate::Features::PACKING). It takes 3 KiB.
pub struct Packer<'w, 'a> {
    writer: &'w mut PacketWriter<'a>,
    encoder: Encoder,
    /// The length of the block so far. `None` once it has outgrown the packet, though the plain reports may not have.
    packed_bytes: Option<usize>,
    is_full: bool,
}

impl<'w, 'a> Packer<'w, 'a> {
    /// `writer` must be empty.
    #[inline(always)] // Or firmware's stack has two copies.
    pub fn new(writer: &'w mut PacketWriter<'a>) -> Self {
        Self {
            writer,
            encoder: Encoder::NEW,
            packed_bytes: Some(0),
            is_full: false,
        }
    }

    /// As [`PacketWriter::push`]. Once it has refused one report it refuses all.
    #[must_use]
    pub fn push(&mut self, report: &[u8]) -> bool {
        self.push_aged(report, 0)
    }

    /// As [`PacketWriter::push_aged`].
    #[must_use]
    pub fn push_aged(&mut self, report: &[u8], age_s: u32) -> bool {
        let frame = frame(report, age_s, self.writer.age_s);
        let Self {
            writer, encoder, ..
        } = self;
        let room = writer.max_bytes.saturating_sub(REPORTS_AT + Tag::BYTES);
        let before = (encoder.plain.len(), encoder.progress.clone());
        self.is_full |= writer.count == MAX_REPORTS_PER_PACKET
            || frame.len() + report.len() > encoder.plain.remaining_capacity();
        if self.is_full {
            return false;
        }
        for part in [&frame[..], report] {
            encoder
                .plain
                .try_extend_from_slice(part)
                .expect("there is room");
        }
        let out = &mut writer.buffer[REPORTS_AT + 1..][..room.saturating_sub(1)];
        let packed_bytes = self.packed_bytes.and_then(|_| encoder.advance(out));
        self.is_full = packed_bytes.is_none() && encoder.plain.len() > room && writer.count > 0;
        if self.is_full {
            encoder.plain.truncate(before.0);
            encoder.progress = before.1;
        } else {
            (self.packed_bytes, writer.count) = (packed_bytes, writer.count + 1);
            writer.age_s = age_s;
        }
        !self.is_full
    }

    /// Gives the reports to the writer, in whichever form is shorter.
    pub fn finish(&mut self) {
        let Self {
            writer, encoder, ..
        } = self;
        let (body, plain_bytes) = (&mut writer.buffer[REPORTS_AT..], encoder.plain.len());
        // A lone report needs no length.
        let to_beat = plain_bytes - if writer.count == 1 { PREFIX_BYTES } else { 0 };
        let bytes = if self.packed_bytes.is_some_and(|it| 1 + it < to_beat) {
            body[0] = PACKED;
            let bytes = 1 + encoder.finish(&mut body[1..]).expect("it was measured");
            writer.saved_by_packing = plain_bytes - bytes;
            bytes
        } else {
            body[..plain_bytes].copy_from_slice(&encoder.plain);
            plain_bytes
        };
        writer.end = REPORTS_AT + bytes;
    }
}
