//! The header, and the two levels each of the index of pages and the index of sessions.
//! The indexes are `postcard` lists of the entries below.

use std::{mem, ops::Range};

use directory::{Description, PieceId};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::columns::{COLUMNS, Codec, MAKING_COLUMNS};
use crate::Key;

pub const VERSION: u32 = 6;
/// It has two more columns, and each row group's list of pages is followed by a list of their [`PageEntry::makings`].
const VERSION_WITH_MAKINGS: u32 = 7;
/// Those two, for a part that has been [spliced](super::splice).
const SPLICED_VERSION: u32 = 8;
const SPLICED_VERSION_WITH_MAKINGS: u32 = 9;
pub const MAGIC: &[u8; 4] = b"PAR1";

/// The magic, then the version, the fields padded with zeros, and a checksum of all those. Every
/// version keeps this frame, so that a newer format can be told from a flipped bit.
pub const HEADER_BYTES: usize = 160;

/// About 2 kB, and at the full size so is the list of a part's blocks.
const SESSIONS_IN_A_BLOCK: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub shard: ShardId,
    pub id: PieceId,
    pub root: Extent,
    pub footer: Extent,
    /// The list of the blocks of the session index.
    pub sessions: Extent,
    /// Where the row groups end, and the first of those blocks begins.
    pub indexes_offset: u64,
    #[serde(skip)]
    pub has_makings: bool,
    /// Its row groups may lie in any order, and elsewhere than their own indexes say.
    #[serde(skip)]
    pub is_spliced: bool,
}

/// A run of the file's bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RowGroupEntry {
    pub first: Key,
    pub index: Extent,
    /// Where its first page is. A reader works that out.
    #[serde(skip)]
    pub start: u64,
}

impl RowGroupEntry {
    /// Its pages and its index.
    pub fn range(&self) -> Range<u64> {
        self.start..self.index.end()
    }
}

/// All columns break their pages at the same rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageEntry {
    pub first: Key,
    pub rows: u16,
    pub codec: Codec,
    pub columns: [Extent; COLUMNS],
    #[serde(skip)]
    pub makings: Option<[Extent; MAKING_COLUMNS]>,
}

impl PageEntry {
    /// In the order of the file.
    pub fn column(&self, nth: usize) -> Option<Extent> {
        self.columns
            .iter()
            .chain(self.makings.iter().flatten())
            .nth(nth)
            .copied()
    }
}

#[derive(Serialize, Deserialize)]
pub struct SessionBlockEntry {
    pub first: SessionId,
    pub block: Extent,
}

/// Which of one session's reports a part holds.
#[derive(Serialize, Deserialize)]
pub struct SessionEntry {
    /// How far its id is above the one before it in its block, or above the block's first.
    pub id_step: u64,
    pub first_seq: u64,
    pub reports: u64,
}

/// Appends `entries` to `out`, which begins at `base` in its file.
fn put_index(out: &mut Vec<u8>, base: u64, entries: &impl Serialize) -> Extent {
    let bytes = postcard::to_stdvec(entries).expect("a Vec takes any length");
    let extent = Extent::of(&bytes, base + out.len() as u64);
    out.extend(bytes);
    extent
}

/// The session index and the root, as they lie from `offset` on, with the extents of the list of blocks and of the root.
pub fn encode_indexes(
    offset: u64,
    sessions: &[(SessionId, Range<u64>)],
    root: &[RowGroupEntry],
) -> (Vec<u8>, [Extent; 2]) {
    let (mut bytes, mut blocks) = (Vec::new(), Vec::new());
    for sessions in sessions.chunks(SESSIONS_IN_A_BLOCK) {
        let (first, mut previous) = (sessions[0].0, sessions[0].0);
        let entries = Vec::from_iter(sessions.iter().map(|(session, seqs)| SessionEntry {
            id_step: session.0 - mem::replace(&mut previous, *session).0,
            first_seq: seqs.start,
            reports: seqs.end - seqs.start,
        }));
        let block = put_index(&mut bytes, offset, &entries);
        blocks.push(SessionBlockEntry { first, block });
    }
    let sessions = put_index(&mut bytes, offset, &blocks);
    let root = put_index(&mut bytes, offset, &root);
    (bytes, [sessions, root])
}

pub enum BadHeader {
    Damaged,
    Version(u32),
}

impl Header {
    pub fn description(&self) -> Description {
        Description {
            bytes: self.footer.end(),
            fingerprint: xxh3_64(&self.encode()),
        }
    }

    /// The session index and the root index, which are all that it takes to know which row group to read.
    pub fn indexes(&self) -> Range<u64> {
        self.indexes_offset..self.root.end()
    }

    pub fn encode(&self) -> Vec<u8> {
        let version = match (self.is_spliced, self.has_makings) {
            (false, false) => VERSION,
            (false, true) => VERSION_WITH_MAKINGS,
            (true, false) => SPLICED_VERSION,
            (true, true) => SPLICED_VERSION_WITH_MAKINGS,
        };
        let frame = [*MAGIC, version.to_le_bytes()].concat();
        let mut bytes = postcard::to_extend(self, frame).expect("a Vec takes any length");
        bytes.resize(HEADER_BYTES - size_of::<u64>(), 0);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Self, BadHeader> {
        let (checked, checksum) = bytes.split_last_chunk().ok_or(BadHeader::Damaged)?;
        if xxh3_64(checked) != u64::from_le_bytes(*checksum) {
            return Err(BadHeader::Damaged);
        }
        let (version, fields) = checked[MAGIC.len()..]
            .split_first_chunk()
            .ok_or(BadHeader::Damaged)?;
        match u32::from_le_bytes(*version) {
            version @ VERSION..=SPLICED_VERSION_WITH_MAKINGS => Ok(Self {
                has_makings: matches!(version, VERSION_WITH_MAKINGS | SPLICED_VERSION_WITH_MAKINGS),
                is_spliced: version >= SPLICED_VERSION,
                ..postcard::from_bytes(fields).map_err(|_| BadHeader::Damaged)?
            }),
            unknown => Err(BadHeader::Version(unknown)),
        }
    }
}

impl Extent {
    pub fn of(bytes: &[u8], offset: u64) -> Self {
        let len = bytes
            .len()
            .try_into()
            .expect("pages, indexes and footers are a few megabytes at most");
        Self {
            offset,
            len,
            checksum: xxh3_64(bytes),
        }
    }

    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    /// `by` wraps, to move it back.
    pub fn shifted(self, by: u64) -> Self {
        Self {
            offset: self.offset.wrapping_add(by),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_format_is_told_from_a_flipped_bit() {
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&[*MAGIC, u32::MAX.to_le_bytes()].concat());
        assert!(matches!(Header::decode(&header), Err(BadHeader::Damaged)));

        let (checked, checksum) = header.split_last_chunk_mut().unwrap();
        *checksum = xxh3_64(checked).to_le_bytes();
        assert!(matches!(
            Header::decode(&header),
            Err(BadHeader::Version(u32::MAX))
        ));
    }

    #[test]
    fn indexes_keep_their_formats() {
        golden::check::<(
            Header,
            RowGroupEntry,
            PageEntry,
            SessionBlockEntry,
            SessionEntry,
        )>("indexes");
    }
}
