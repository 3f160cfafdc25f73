//! An *excerpt* is a run of a page's payloads with a checksum of its own, so that a lookup need not read the rest.
//!
//! That matters most while a part's holder is away, when two bytes cross links for each one that is read. A page that is
//! compressed has none, and is smaller already. Their list comes last in a row group's index, where release 0.1.0
//! passes over it. See `journal/queries-in-the-dark.md`.

use serde::{Deserialize, Serialize};

use super::index::Extent;
use crate::Key;

/// About as much as the page's other columns, which a lookup reads too. Each takes 26 bytes of the index.
const EXCERPT_BYTES: usize = 6 << 10;

/// Of one page.
#[derive(Serialize, Deserialize)]
pub struct Excerpts {
    /// Of all its payloads, as a page of integers.
    pub lengths: Extent,
    pub entries: Vec<ExcerptEntry>,
}

#[derive(Serialize, Deserialize)]
pub struct ExcerptEntry {
    pub first: Key,
    pub rows: u16,
    pub payloads: Extent,
}

impl Excerpts {
    /// `body` is at `offset` in the file. It is the encoded lengths of these `rows`, and then their payloads.
    pub fn of(body: &[u8], offset: u64, rows: &[(Key, usize)]) -> Self {
        let extent = |start, end| Extent::of(&body[start..end], offset + start as u64);
        let mut start = body.len() - rows.iter().map(|(_, len)| len).sum::<usize>();
        let (lengths, mut entries) = (extent(0, start), Vec::new());
        let (mut first_row, mut end) = (0, start);
        for (row, (_, len)) in (1..).zip(rows) {
            end += len;
            if end - start >= EXCERPT_BYTES || row == rows.len() {
                entries.push(ExcerptEntry {
                    first: rows[first_row].0,
                    rows: (row - first_row) as u16,
                    payloads: extent(start, end),
                });
                (first_row, start) = (row, end);
            }
        }
        Self { lengths, entries }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn their_list_keeps_its_format() {
        golden::check_since_v3::<Excerpts>("excerpts");
    }
}
