//! Writes an LZ4 block a report at a time, so that it can stop when a packet is full.
//!
//! Servers read it with `lz4_flex`. That library's writer is not used: it takes all its input at once, and needs a table
//! of 8 KiB and room for the worst case, which a microcontroller does not have.

use core::ops::Range;

use arrayvec::ArrayVec;

use crate::MAX_UNPACKED_BYTES;

const MIN_MATCH: usize = 4;
/// The format wants a block to end in this many literals, and no match to start within its last 12 bytes.
const LAST_LITERALS: usize = 5;
const LAST_MATCH_STARTS: usize = 12;
const TABLE_BITS: u32 = 9;

pub(crate) struct Encoder {
    pub plain: ArrayVec<u8, MAX_UNPACKED_BYTES>,
    /// Where each hash of four bytes was last seen.
    table: [u16; 1 << TABLE_BITS],
    pub progress: Progress,
}

/// To take back what was added, restore this and shorten `plain`. Only `finish` may follow that.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// The bytes of the block that are written, and the bytes of `plain` that they stand for.
    written: usize,
    anchor: usize,
    /// All before this has been searched.
    cursor: usize,
    /// The last match and its distance. It is not written yet, since more input may lengthen it.
    last: Option<(Range<usize>, usize)>,
}

impl Encoder {
    pub const NEW: Self = Self {
        plain: ArrayVec::new_const(),
        table: [0; _],
        progress: Progress {
            written: 0,
            anchor: 0,
            cursor: 0,
            last: None,
        },
    };

    /// Takes in what has been added to `plain`. Gives the length that the block would now have, if `out` has room for that.
    pub fn advance(&mut self, out: &mut [u8]) -> Option<usize> {
        let (plain, progress) = (&self.plain[..], &mut self.progress);
        let match_limit = plain.len().saturating_sub(LAST_LITERALS);
        let reach = |mut end: usize, distance: usize| {
            while end < match_limit && plain[end] == plain[end - distance] {
                end += 1;
            }
            end
        };
        if let Some((matched, distance)) = &mut progress.last {
            matched.end = reach(matched.end, *distance);
        }
        while progress.cursor + LAST_MATCH_STARTS <= plain.len() {
            let at = progress.cursor;
            progress.cursor += 1;
            let word = u32::from_le_bytes(*plain[at..].first_chunk()?);
            let slot =
                &mut self.table[(word.wrapping_mul(0x9e37_79b1) >> (32 - TABLE_BITS)) as usize];
            let distance = at - usize::from(core::mem::replace(slot, at as u16));
            let free_from = progress
                .last
                .as_ref()
                .map_or(progress.anchor, |it| it.0.end);
            if at < free_from || distance == 0 {
                continue;
            }
            // Reports are alike field by field, so the last distance is often better than the table's.
            let same = progress.last.as_ref().map_or(distance, |it| it.1);
            let (end, distance) = (reach(at, distance), distance).max((reach(at, same), same));
            if end - at >= MIN_MATCH {
                let mut start = at;
                while start > free_from.max(distance)
                    && plain[start - 1] == plain[start - 1 - distance]
                {
                    start -= 1;
                }
                progress.write_last(plain, out)?;
                progress.last = Some((start..end, distance));
            }
        }
        let (matched_bytes, literals_from) = match &progress.last {
            Some((matched, _)) => (
                literals_bytes(matched.start - progress.anchor)
                    + 2
                    + count_bytes(matched.len() - MIN_MATCH),
                matched.end,
            ),
            None => (0, progress.anchor),
        };
        let bytes = progress.written + matched_bytes + literals_bytes(plain.len() - literals_from);
        (bytes <= out.len()).then_some(bytes)
    }

    /// Completes the block in the same `out`, and gives its length.
    pub fn finish(&mut self, out: &mut [u8]) -> Option<usize> {
        self.progress.write_last(&self.plain, out)?;
        let literals = &self.plain[self.progress.anchor..];
        self.progress.write_literals(literals, 0, out)?;
        Some(self.progress.written)
    }
}

impl Progress {
    fn write_last(&mut self, plain: &[u8], out: &mut [u8]) -> Option<()> {
        if let Some((matched, distance)) = self.last.take() {
            let count = matched.len() - MIN_MATCH;
            self.write_literals(&plain[self.anchor..matched.start], count, out)?;
            self.put(&(distance as u16).to_le_bytes(), out)?;
            self.put_rest_of_count(count, out)?;
            self.anchor = matched.end;
        }
        Some(())
    }

    fn write_literals(
        &mut self,
        literals: &[u8],
        match_count: usize,
        out: &mut [u8],
    ) -> Option<()> {
        self.put(
            &[(literals.len().min(15) << 4 | match_count.min(15)) as u8],
            out,
        )?;
        self.put_rest_of_count(literals.len(), out)?;
        self.put(literals, out)
    }

    fn put_rest_of_count(&mut self, count: usize, out: &mut [u8]) -> Option<()> {
        (0..count_bytes(count))
            .try_for_each(|nth| self.put(&[(count - 15 - 255 * nth).min(255) as u8], out))
    }

    fn put(&mut self, bytes: &[u8], out: &mut [u8]) -> Option<()> {
        out.get_mut(self.written..self.written + bytes.len())?
            .copy_from_slice(bytes);
        self.written += bytes.len();
        Some(())
    }
}

/// The token has room for a count of up to 14.
fn count_bytes(count: usize) -> usize {
    count.checked_sub(15).map_or(0, |rest| rest / 255 + 1)
}

/// With their token.
fn literals_bytes(count: usize) -> usize {
    1 + count_bytes(count) + count
}
