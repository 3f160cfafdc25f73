//! Reed-Solomon parity over a segment's three parts, so that any three of its five pieces give the others.
//!
//! The code works on the parts' files as they are, padded with zeros to one length. Each run of 64 bytes
//! is coded by itself, so any range of a piece follows from the same range of three others.
//!
//! ```text
//! a parity file:  header 128 | parity 16 KiB | checksum 8 | parity 16 KiB | checksum 8 | ...
//! ```

use std::ops::Range;

use bytes::Bytes;
use directory::{Description, PARITY_FILE, PARTS, Piece, PieceId};
use host::thread;
use wire::ShardId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Error, ReadAt, Source, reed_solomon::solve};

const MAGIC: &[u8; 4] = b"WRRS";
const VERSION: u32 = 2;
const CHECKSUM_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: u64 = PARITY_FILE.header_bytes;
const BLOCK_BYTES: u64 = PARITY_FILE.block_bytes;
const FRAMED_BYTES: u64 = BLOCK_BYTES + CHECKSUM_BYTES as u64;

/// Works out one piece of a segment from three others.
struct Derived<'a> {
    id: PieceId,
    bytes: u64,
    /// Parts as their files are, and parity without its framing.
    known: [(Piece, Source<'a>); PARTS],
    /// Whether they are slow enough to be worth a thread each.
    are_remote: bool,
}

/// The file of a piece, made from the files of three others. A lost part is an empty file.
pub fn derive<'a>(
    shard: ShardId,
    id: PieceId,
    parts: &[Description; PARTS],
    known: [(Piece, Source<'a>); PARTS],
    are_remote: bool,
) -> Source<'a> {
    let known = known.map(|(piece, file)| match piece.is_part() {
        true => (piece, file),
        false => {
            let (id, description) = (PieceId { piece, ..id }, piece.description(parts));
            (
                piece,
                Box::new(ParityFile {
                    file,
                    id,
                    description,
                }) as Source,
            )
        }
    });
    let description = id.piece.description(parts);
    if id.piece.is_part() {
        return Box::new(Derived {
            id,
            bytes: description.bytes,
            known,
            are_remote,
        });
    }
    let parity = Derived {
        id,
        bytes: parity_bytes(description.bytes),
        known,
        are_remote,
    };
    Box::new(Framed {
        header: header(shard, id, description),
        description,
        parity,
    })
}

/// Like [`derive()`], for a query. It reads no more of each file than it is asked for, and so cannot check blocks of
/// parity. Their holders have done that, and whoever reads the part checks the outcome.
pub fn derive_part<'a>(
    id: PieceId,
    parts: &[Description; PARTS],
    known: [(Piece, Source<'a>); PARTS],
) -> Source<'a> {
    assert!(id.piece.is_part(), "nothing would check parity");
    Box::new(Derived {
        id,
        bytes: id.piece.description(parts).bytes,
        known: known.map(|(piece, file)| match piece.is_part() {
            true => (piece, file),
            false => (piece, Box::new(Unframed(file)) as Source),
        }),
        are_remote: false,
    })
}

/// The parity in a file, unchecked.
struct Unframed<'a>(Source<'a>);

impl ReadAt for Unframed<'_> {
    fn bytes(&self) -> u64 {
        parity_bytes(self.0.bytes())
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        read_padded_parity(&*self.0, offset..offset + len as u64)
    }
}

impl ReadAt for Derived<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let unit = PARITY_FILE.unit_bytes;
        let range = offset / unit * unit..(offset + len as u64).next_multiple_of(unit);
        let read = |(_, source): &(Piece, Source)| read_padded(&**source, range.clone());
        let [first, second, third] = match self.are_remote {
            true => thread::map_in_parallel(self.known.each_ref(), read),
            false => self.known.each_ref().map(read),
        };
        let known = [first?, second?, third?];
        let known = std::array::from_fn(|nth| (self.known[nth].0, &known[nth][..]));
        let skipped = (offset - range.start) as usize;
        Ok(solve(known, self.id.piece).slice(skipped..skipped + len))
    }
}

fn read_padded(source: &dyn ReadAt, range: Range<u64>) -> Result<Bytes, Error> {
    let (len, there) = (
        range.end - range.start,
        source.bytes().clamp(range.start, range.end) - range.start,
    );
    let bytes = if there > 0 {
        source.read_at(range.start, there as usize)?
    } else {
        Bytes::new()
    };
    Ok(if there == len {
        bytes
    } else {
        [bytes, vec![0; (len - there) as usize].into()]
            .concat()
            .into()
    })
}

/// In one read of its file.
fn read_padded_parity(file: &dyn ReadAt, range: Range<u64>) -> Result<Bytes, Error> {
    let place = |at: u64| HEADER_BYTES + at / BLOCK_BYTES * FRAMED_BYTES + at % BLOCK_BYTES;
    let framed = read_padded(file, place(range.start)..place(range.end))?;
    let in_first_block = (BLOCK_BYTES - range.start % BLOCK_BYTES) as usize;
    let (first, rest) = framed.split_at(in_first_block.min(framed.len()));
    let rest = rest
        .chunks(FRAMED_BYTES as usize)
        .map(|it| &it[CHECKSUM_BYTES..]);
    Ok(Vec::from_iter([first].into_iter().chain(rest))
        .concat()
        .into())
}

/// What the code sees of a range of a piece, with no check of it.
pub(crate) fn read_unchecked(
    piece: Piece,
    file: &dyn ReadAt,
    range: Range<u64>,
) -> Result<Bytes, Error> {
    if piece.is_part() {
        return read_padded(file, range);
    }
    read_padded_parity(file, range)
}

/// How many of a parity file's bytes are parity.
pub(crate) fn parity_bytes(file_bytes: u64) -> u64 {
    let framed = file_bytes.saturating_sub(HEADER_BYTES);
    framed.saturating_sub(framed.div_ceil(FRAMED_BYTES) * CHECKSUM_BYTES as u64)
}

pub(crate) fn header(shard: ShardId, id: PieceId, description: Description) -> Vec<u8> {
    let frame = [*MAGIC, VERSION.to_le_bytes()].concat();
    let mut bytes =
        postcard::to_extend(&(shard, id, description), frame).expect("a Vec takes any length");
    bytes.resize(HEADER_BYTES as usize - CHECKSUM_BYTES, 0);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// It depends on the file and the place too, so a block that is intact but misplaced fails.
fn checksum(file: Description, block: u64, parity: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(parity, file.fingerprint ^ block).to_le_bytes()
}

/// Puts a checksum after each block of `parity`, of which the first is block `first` of the file.
pub(crate) fn frame(file: Description, first: u64, parity: &[u8]) -> Vec<u8> {
    let blocks = parity.chunks(BLOCK_BYTES as usize);
    let mut framed = Vec::with_capacity(blocks.len() * FRAMED_BYTES as usize);
    for (block, parity) in (first..).zip(blocks) {
        framed.extend_from_slice(parity);
        framed.extend_from_slice(&checksum(file, block, parity));
    }
    framed
}

/// The blocks that a range of a parity file lies in, not counting its header.
fn blocks_of(offset: u64, len: usize) -> Range<u64> {
    let [start, end] = [offset, offset + len as u64].map(|at| at.saturating_sub(HEADER_BYTES));
    start / FRAMED_BYTES..end.div_ceil(FRAMED_BYTES)
}

/// A range of a parity file, out of its header and the `framed` blocks that the range lies in.
fn cut_out(header: &[u8], framed: Bytes, offset: u64, len: usize) -> Bytes {
    match offset.checked_sub(HEADER_BYTES) {
        Some(past_header) => framed
            .slice((past_header % FRAMED_BYTES) as usize..)
            .slice(..len),
        None => Bytes::from([&header[offset as usize..], &framed].concat()).slice(..len),
    }
}

/// Puts parity in the form of a file.
struct Framed<'a> {
    header: Vec<u8>,
    description: Description,
    parity: Derived<'a>,
}

impl ReadAt for Framed<'_> {
    fn bytes(&self) -> u64 {
        self.description.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let blocks = blocks_of(offset, len);
        let (start, end) = (
            blocks.start * BLOCK_BYTES,
            self.parity.bytes.min(blocks.end * BLOCK_BYTES),
        );
        let parity = self.parity.read_at(start, (end - start) as usize)?;
        let framed = frame(self.description, blocks.start, &parity);
        Ok(cut_out(&self.header, framed.into(), offset, len))
    }
}

/// Reads the parity out of a file, checking it.
pub(crate) struct ParityFile<'a> {
    file: Source<'a>,
    id: PieceId,
    pub description: Description,
}

impl<'a> ParityFile<'a> {
    /// Reads only the header.
    pub fn open(file: Source<'a>, shard: ShardId, id: PieceId) -> Result<Self, Error> {
        let bytes = file.read_at(0, HEADER_BYTES.min(file.bytes()) as usize)?;
        let checked = bytes
            .split_last_chunk()
            .filter(|(checked, sum)| xxh3_64(checked).to_le_bytes() == **sum);
        let fields =
            checked.and_then(|(checked, _)| checked.strip_prefix(MAGIC)?.split_first_chunk());
        let (version, fields) =
            fields.ok_or(Error::damaged(id, "its header fails its checksum"))?;
        match (
            u32::from_le_bytes(*version),
            postcard::from_bytes::<(ShardId, PieceId, Description)>(fields),
        ) {
            (VERSION, Ok((.., description)))
                if description.bytes == file.bytes() && bytes == header(shard, id, description) =>
            {
                Ok(Self {
                    file,
                    id,
                    description,
                })
            }
            (VERSION, _) => Err(Error::damaged(
                id,
                "it is another piece, or the wrong length",
            )),
            (version, _) => Err(Error::UnknownVersion { id, version }),
        }
    }

    /// A range of the file as it is, checksums and all.
    pub fn read_file(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let header = if offset < HEADER_BYTES {
            self.file.read_at(0, HEADER_BYTES as usize)?
        } else {
            Bytes::new()
        };
        Ok(cut_out(
            &header,
            self.read_blocks(blocks_of(offset, len))?,
            offset,
            len,
        ))
    }

    fn read_blocks(&self, blocks: Range<u64>) -> Result<Bytes, Error> {
        let [start, end] = [blocks.start, blocks.end].map(|block| {
            self.description
                .bytes
                .min(HEADER_BYTES + block * FRAMED_BYTES)
        });
        let framed = self.file.read_at(start, (end - start) as usize)?;
        for (block, bytes) in blocks.zip(framed.chunks(FRAMED_BYTES as usize)) {
            if bytes
                .split_last_chunk()
                .is_none_or(|(parity, sum)| checksum(self.description, block, parity) != *sum)
            {
                return Err(Error::damaged(
                    self.id,
                    format_args!("block {block} fails its checksum"),
                ));
            }
        }
        Ok(framed)
    }
}

impl ReadAt for ParityFile<'_> {
    fn bytes(&self) -> u64 {
        parity_bytes(self.description.bytes)
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let framed =
            self.read_blocks(offset / BLOCK_BYTES..(offset + len as u64).div_ceil(BLOCK_BYTES))?;
        let blocks = framed
            .chunks(FRAMED_BYTES as usize)
            .map(|block| &block[..block.len() - CHECKSUM_BYTES]);
        let parity = Bytes::from(Vec::from_iter(blocks).concat());
        Ok(parity.slice((offset % BLOCK_BYTES) as usize..).slice(..len))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_header_keeps_its_format() {
        golden::check::<(ShardId, PieceId, Description)>("parity");
    }
}
