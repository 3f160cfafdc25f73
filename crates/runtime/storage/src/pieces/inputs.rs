//! What a holder of parity keeps of each flush, so that a compaction sends nothing between servers.
//!
//! It has encoded all three parts for the flush's parity anyway. With that parity, two of them give the third. So it
//! keeps two as [inputs](segments::Inputs), and later [merges](segments::write_parity_of) all three for itself. Nothing
//! depends on them: without them it fetches the merged parts. See `journal/compaction-without-the-network.md`.

use directory::{
    Description, FLUSHES_IN_A_SEGMENT, GroupVersion, PARTS, Piece, PieceId, Pieces, Segment,
};
use segments::{Error, Folder, NewFile, Pace, Part, Source, WriteError};

use super::sources::Sources;
use crate::shared::Shared;

/// The parts that are kept.
pub const KEPT: [Piece; PARTS - 1] = [Piece::PARTS[0], Piece::PARTS[1]];
/// Those of a compaction that is under way, and of two more.
const MAX_FILES: usize = 3 * FLUSHES_IN_A_SEGMENT as usize * KEPT.len();

/// Whether `bytes` more of them are worth writing.
pub fn are_wanted(shared: &Shared, folder: &Folder, bytes: u64) -> bool {
    // The previous release would not delete them.
    let is_finalised =
        (shared.directory()).is_some_and(|it| it.group_version() >= GroupVersion::V4);
    is_finalised
        && shared.data_dir.tuning().keeps_inputs
        && folder.inputs().count() < MAX_FILES
        // Twice as much as they are deleted for, so that they are seldom written in vain.
        && has_room(shared, 2 * (folder.inputs().bytes() + bytes))
}

/// Deletes them all well before the disk is too full for a repair or a compaction.
pub fn make_room(shared: &Shared, folder: &Folder) -> Result<(), WriteError> {
    match folder.inputs().bytes() {
        bytes if bytes == 0 || has_room(shared, bytes) => Ok(()),
        _ => folder.delete_inputs(|_| true),
    }
}

fn has_room(shared: &Shared, bytes: u64) -> bool {
    (shared.data_dir.space()).is_ok_and(|it| it.after(bytes).has_headroom())
}

/// Three files of a segment that is being compacted, which give its parts.
pub struct Stripe<'a> {
    segment: &'a Segment,
    parts: [Description; PARTS],
    files: Vec<(Piece, Source<'static>)>,
    /// Each is deleted when this is dropped.
    fetched: Vec<NewFile>,
}

impl<'a> Stripe<'a> {
    /// With those that are on this disk, which may be too few.
    pub fn here(folder: &Folder, segment: &'a Segment) -> Option<Self> {
        let parts = segment.durable.filter(|_| segment.lost.is_empty())?.parts;
        let open = |piece: Piece| {
            let (segment, expected) = (segment.id, piece.description(&parts));
            let id = PieceId { segment, piece };
            if folder.description(id) == Some(expected) {
                return folder.source(id).ok();
            }
            // A power cut may have cut it short, and another build's parts may have been marked durable.
            let file = folder.inputs().source(id).ok()?;
            (file.bytes() == expected.bytes && Part::description_in(&file) == Some(expected))
                .then_some(file)
        };
        let files = (Pieces::ALL.iter()).filter_map(|piece| Some((piece, open(piece)?)));
        Some(Self {
            segment,
            parts,
            files: files.take(PARTS).collect(),
            fetched: Vec::new(),
        })
    }

    fn lacking(&self) -> Vec<PieceId> {
        let (segment, here) = (self.segment.id, self.files.iter().map(|it| it.0));
        let parts = (Pieces::PARTS - here.collect()).iter();
        Vec::from_iter(
            (parts.take(PARTS - self.files.len())).map(|piece| PieceId { segment, piece }),
        )
    }

    pub fn bytes_lacking(&self) -> u64 {
        let lacking = self.lacking().into_iter();
        lacking.map(|id| self.parts[id.piece.index()].bytes).sum()
    }

    /// Copies what it lacks to this disk, since a merge's small reads would each take a round trip.
    pub fn complete(
        &mut self,
        sources: &Sources<'_>,
        range_bytes: usize,
        pace: Pace<'_>,
    ) -> Result<(), Error> {
        for id in self.lacking() {
            let source = sources.piece(self.segment, id, Some(self.parts))?;
            let mut file = NewFile::create(sources.folder.path())?;
            for offset in (0..source.bytes()).step_by(range_bytes) {
                let len = range_bytes.min((source.bytes() - offset) as usize);
                file.append(&source.read_at(offset, len)?)?;
                pace(len as u64)?;
            }
            self.files.push((id.piece, file.source(id)?));
            self.fetched.push(file);
        }
        Ok(())
    }

    /// Call once it is complete. An error from reading the part does not say which file is at fault.
    pub fn open(&self, folder: &Folder, piece: Piece) -> Result<Part<'_>, Error> {
        let segment = self.segment.id;
        let id = PieceId { segment, piece };
        let file = |nth: usize| (self.files[nth].0, Box::new(&*self.files[nth].1) as Source);
        let source = match self.files.iter().position(|it| it.0 == piece) {
            Some(nth) => file(nth).1,
            None => segments::derive_part(id, &self.parts, std::array::from_fn(file)),
        };
        Part::open(source, folder.shard(), id)
    }
}
