//! A piece put together range by range, when too few whole ones are left to give it.
//!
//! A flipped bit spoils one page of one piece. So a segment with three damaged pieces has usually lost nothing,
//! and one that is beyond repair in one place can still be read in all the others.

use std::ops::Range;

use bytes::Bytes;
use directory::{Description, PARITY_FILE, PARTS, Piece, PieceId, Pieces};
use segments::{Error, Folder, ReadAt, Source};

pub struct Patchwork<'a> {
    pub folder: &'a Folder,
    pub id: PieceId,
    pub parts: [Description; PARTS],
    /// Every file of the segment, whole or not. Each gives [`Error::Unavailable`] for a range that it has lost.
    pub files: Vec<(Piece, Source<'a>)>,
}

impl Patchwork<'_> {
    /// Whether there are enough files to be worth a try.
    pub fn is_possible(&self) -> bool {
        self.has(self.id.piece) || self.others().len() >= PARTS
    }

    fn has(&self, piece: Piece) -> bool {
        self.files.iter().any(|(of, _)| *of == piece)
    }

    fn others(&self) -> Vec<Piece> {
        let others = (Pieces::ALL - self.id.piece.into()).iter();
        others.filter(|piece| self.has(*piece)).collect()
    }

    fn copies(&self, piece: Piece) -> Source<'_> {
        Box::new(Copies { of: self, piece })
    }

    /// Where to halve a range that no three pieces can give: between two blocks of parity, which are checked apart.
    fn boundary_within(&self, range: Range<u64>) -> Option<u64> {
        let (header, block) = match self.id.piece.is_part() {
            true => (0, PARITY_FILE.block_bytes),
            false => (
                PARITY_FILE.header_bytes,
                PARITY_FILE.block_bytes + size_of::<u64>() as u64,
            ),
        };
        let [first, last] =
            [range.start, range.end.saturating_sub(1)].map(|at| at.saturating_sub(header) / block);
        (first < last).then(|| header + (first.midpoint(last) + 1) * block)
    }

    /// The piece's own files, and then each three of the others.
    fn ways(&self) -> impl Iterator<Item = Source<'_>> {
        let others = self.others();
        let trios = (0..=others.len()).filter_map(move |left_out| {
            let trio = (0..).zip(&others).filter(|(nth, _)| *nth != left_out);
            <[Piece; PARTS]>::try_from(Vec::from_iter(trio.map(|(_, it)| *it))).ok()
        });
        let derived = trios.map(|trio| {
            let known = trio.map(|piece| (piece, self.copies(piece)));
            segments::derive(self.folder.shard(), self.id, &self.parts, known, false)
        });
        [self.copies(self.id.piece)].into_iter().chain(derived)
    }
}

fn first_available(
    mut reads: impl Iterator<Item = Result<Bytes, Error>>,
) -> Option<Result<Bytes, Error>> {
    reads.find(|read| !matches!(read, Err(Error::Unavailable(_))))
}

impl ReadAt for Patchwork<'_> {
    fn bytes(&self) -> u64 {
        self.id.piece.description(&self.parts).bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        if let Some(read) = first_available(self.ways().map(|way| way.read_at(offset, len))) {
            return read;
        }
        let middle = self.boundary_within(offset..offset + len as u64);
        let middle = middle.ok_or(Error::Unavailable(self.id))?;
        let first = self.read_at(offset, (middle - offset) as usize)?;
        let second = self.read_at(middle, len - first.len())?;
        Ok([first, second].concat().into())
    }
}

/// The files of one piece, as if they were one.
struct Copies<'a> {
    of: &'a Patchwork<'a>,
    piece: Piece,
}

impl ReadAt for Copies<'_> {
    fn bytes(&self) -> u64 {
        self.piece.description(&self.of.parts).bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        // The empty file that stands for a lost part will not do for a piece that is said to be longer.
        let is_ours =
            |(of, file): &&(Piece, Source)| *of == self.piece && file.bytes() == self.bytes();
        let files = self.of.files.iter().filter(is_ours);
        first_available(files.map(|(_, file)| file.read_at(offset, len)))
            .unwrap_or(Err(Error::Unavailable(self.of.id)))
    }
}

/// A piece on this disk that is damaged or unreadable.
pub struct Salvaged<'a> {
    pub folder: &'a Folder,
    pub id: PieceId,
    pub description: Description,
}

impl ReadAt for Salvaged<'_> {
    fn bytes(&self) -> u64 {
        self.description.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        match self.folder.salvage(self.id, offset, len) {
            Some((description, bytes)) if description == self.description => Ok(bytes),
            _ => Err(Error::Unavailable(self.id)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_part_that_is_said_to_have_bytes_is_unavailable() {
        let path = tempfile::tempdir().unwrap();
        let (segment, piece) = (
            directory::Manifest::default().flush(Default::default()),
            Piece::PARTS[0],
        );
        let patchwork = Patchwork {
            folder: &Folder::open(path.path(), wire::ShardId(0), Box::new(drop)).unwrap(),
            id: PieceId { segment, piece },
            parts: [Description {
                bytes: 100,
                fingerprint: 0,
            }; PARTS],
            files: vec![(piece, Box::new(Bytes::new()))],
        };

        assert!(matches!(
            patchwork.read_at(0, 100),
            Err(Error::Unavailable(_))
        ));
    }
}
