//! The folder that holds the pieces of one shard's history which are on this server.
//!
//! It only stores files. The shard's manifest says which are needed, and its leader says which to make.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use directory::{Description, Piece, PieceId, Pieces, SegmentId};
use host::{
    fs,
    sync::{Mutex, MutexGuard},
};
use wire::ShardId;

use crate::{
    CheckedPiece, Error, NewFile, Pace, ReadAt, Source, WriteError, create_folder,
    inputs::{INPUT, Inputs},
    source::LocalFile,
    sync_folder, unless_gone,
};

const DAMAGED: &str = "damaged";
const SPARE: &str = "spare";
const SPARE_STEP_BYTES: usize = 1 << 20;
const SECTOR_BYTES: usize = 4 << 10;
const PARTIAL: &str = "partial";
const PARTIAL_TIMEOUT: Duration = Duration::from_secs(3600);

/// To be shared between threads. It keeps no file open and caches nothing.
pub struct Folder {
    path: PathBuf,
    shard: ShardId,
    /// Each is durable for as long as it is listed, unless it is damaged.
    pieces: Mutex<Listing>,
    /// Those whose reads have failed. They are not listed, but are left in place: one mistake in permissions,
    /// or one outage of a storage network, can make every copy unreadable for a while.
    unreadable: Mutex<BTreeSet<PieceId>>,
    /// Those that have been set aside, and not yet replaced. Most of their bytes are usually sound.
    damaged: Mutex<BTreeSet<PieceId>>,
    /// Those that have taken another file's place, so that a reader's error may be of that one.
    replacements: Mutex<BTreeSet<PieceId>>,
    /// Other files of listed pieces, which [may yet be wanted](Self::keep_spare).
    spares: Mutex<BTreeSet<(PieceId, PathBuf)>>,
    /// Those that may have an unfinished copy, and its file.
    copies: Mutex<BTreeSet<(PieceId, PathBuf)>>,
    inputs: Inputs,
    /// Held while files are renamed or deleted, which is too slow to do under `pieces`.
    changing: Mutex<OnChange>,
}

/// With their total, which `status` asks for on the server's loop.
#[derive(Default)]
struct Listing {
    pieces: BTreeMap<PieceId, Description>,
    bytes: u64,
}

impl Listing {
    fn insert(&mut self, id: PieceId, description: Description) {
        self.remove(&id);
        self.bytes += description.bytes;
        self.pieces.insert(id, description);
    }

    fn remove(&mut self, id: &PieceId) -> Option<Description> {
        self.pieces.remove(id).inspect(|it| self.bytes -= it.bytes)
    }
}

/// Told of each piece that is added or, with `None`, is gone, in the order in which that happens. It is also
/// called, if need be with none, whenever [`Folder::has_unreadable`] may have changed.
pub type OnChange = Box<dyn FnMut(Vec<(PieceId, Option<Description>)>) + Send>;

impl Folder {
    /// Opens or creates the folder, reading only each piece's header.
    pub fn open(path: &Path, shard: ShardId, on_change: OnChange) -> Result<Self, Error> {
        create_folder(path)?;
        NewFile::sweep(path)?;
        let (mut pieces, mut unreadable) = (Listing::default(), BTreeSet::new());
        for id in pieces_in(path)? {
            match open_piece(path, shard, id) {
                Ok(piece) => pieces.insert(id, piece.description()),
                Err(Error::Damaged { why, .. }) => move_aside(&path.join(file_name(id)), &why)?,
                Err(Error::Unreadable { source, .. }) => {
                    log_unreadable(&path.join(file_name(id)), &source);
                    unreadable.insert(id);
                }
                Err(other) => return Err(other),
            }
        }
        let of_kind = |kind| {
            named_in(path, |name| {
                let id = piece_named_in(name).filter(|_| name.ends_with(kind))?;
                Some((id, path.join(name)))
            })
        };
        let mut damaged = BTreeSet::from_iter(of_kind(DAMAGED)?.into_iter().map(|(id, _)| id));
        damaged.retain(|id| !pieces.pieces.contains_key(id));
        let (pieces, unreadable) = (Mutex::new(pieces), Mutex::new(unreadable));
        let folder = Self {
            path: path.to_owned(),
            shard,
            pieces,
            unreadable,
            damaged: Mutex::new(damaged),
            replacements: Mutex::default(),
            spares: Mutex::new(of_kind(SPARE)?.into_iter().collect()),
            copies: Mutex::new(of_kind(PARTIAL)?.into_iter().collect()),
            inputs: Inputs::of(path, of_kind(INPUT)?.into_iter().map(|(id, _)| id)),
            changing: Mutex::new(on_change),
        };
        folder.delete_inputs(|segment| !folder.has_parity_of(segment))?;
        Ok(folder)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// In order.
    pub fn list(&self) -> Vec<(PieceId, Description)> {
        locked(&self.pieces)
            .pieces
            .iter()
            .map(|(id, description)| (*id, *description))
            .collect()
    }

    pub fn count(&self) -> usize {
        locked(&self.pieces).pieces.len()
    }

    pub fn bytes(&self) -> u64 {
        locked(&self.pieces).bytes
    }

    pub fn description(&self, id: PieceId) -> Option<Description> {
        locked(&self.pieces).pieces.get(&id).copied()
    }

    /// The bytes of a piece, unchecked. Pass any error from reading them to [`Self::note`].
    pub fn source(&self, id: PieceId) -> Result<Source<'static>, Error> {
        self.description(id).ok_or(Error::Unavailable(id))?;
        LocalFile::open(&self.path.join(file_name(id)), id)
    }

    pub fn checked(&self, id: PieceId) -> Result<CheckedPiece<'static>, Error> {
        CheckedPiece::open(self.source(id)?, self.shard, id)
    }

    /// Checks every byte that the device holds of a piece.
    pub fn verify(&self, id: PieceId, pace: Pace<'_>) -> Result<(), Error> {
        self.description(id).ok_or(Error::Unavailable(id))?;
        self.verify_file(id, pace).map(drop)
    }

    fn verify_file(&self, id: PieceId, pace: Pace<'_>) -> Result<Description, Error> {
        let file = LocalFile::open_uncached(&self.path.join(file_name(id)), id)?;
        let piece = CheckedPiece::open(file, self.shard, id)?;
        piece.verify(pace).map(|()| piece.description())
    }

    /// A range of a piece that is damaged or unreadable, if that much of it passes its checksums.
    pub fn salvage(&self, id: PieceId, offset: u64, len: usize) -> Option<(Description, Bytes)> {
        let mut path = self.path.join(file_name(id));
        if !locked(&self.unreadable).contains(&id) {
            locked(&self.damaged).get(&id)?;
            path.set_extension(DAMAGED);
        }
        let piece = CheckedPiece::open(LocalFile::open(&path, id).ok()?, self.shard, id).ok()?;
        let len = len.min(piece.bytes().checked_sub(offset)? as usize);
        Some((piece.description(), piece.read_at(offset, len).ok()?))
    }

    /// A range of whatever file there is of a piece, unchecked, with zeros for what is missing or unreadable.
    pub fn remnant(&self, id: PieceId, offset: u64, len: usize) -> Option<Bytes> {
        let mut path = self.path.join(file_name(id));
        if self.description(id).is_none() && !locked(&self.unreadable).contains(&id) {
            locked(&self.damaged).get(&id)?;
            path.set_extension(DAMAGED);
        }
        read_remnant(&path, id, offset, len)
    }

    /// The pieces that [`Self::salvage`] may have some of.
    pub fn salvageable(&self) -> BTreeSet<PieceId> {
        let damaged = locked(&self.damaged).clone();
        damaged.into_iter().chain(self.unreadable()).collect()
    }

    /// Returns whether it was [salvageable](Self::salvageable).
    fn forget_trouble(&self, id: PieceId) -> bool {
        let was_damaged = locked(&self.damaged).remove(&id);
        locked(&self.unreadable).remove(&id) || was_damaged
    }

    fn set_aside(&self, id: PieceId, why: &str) -> Result<(), WriteError> {
        move_aside(&self.path.join(file_name(id)), why)?;
        locked(&self.damaged).insert(id);
        Ok(())
    }

    /// Once this returns, the piece can be read and will survive a power cut. It replaces any of that id.
    pub fn add(
        &self,
        id: PieceId,
        description: Description,
        file: NewFile,
    ) -> Result<(), WriteError> {
        self.add_all(vec![(id, description, file)])
    }

    /// Likewise for several pieces, with one sync of the folder between them.
    pub fn add_all(&self, mut new: Vec<(PieceId, Description, NewFile)>) -> Result<(), WriteError> {
        if new.is_empty() {
            return Ok(());
        }
        new.iter_mut().try_for_each(|(.., file)| file.sync())?;
        let (mut on_change, mut added) = (locked(&self.changing), Vec::new());
        for (id, description, file) in new {
            file.rename(&self.path.join(file_name(id)))?;
            added.push((id, description));
        }
        sync_folder(&self.path)?;
        for &(id, description) in &added {
            // Its inputs were of other parts. If some have been given up, no compaction would ever delete them.
            if !id.piece.is_part() && self.description(id).is_some_and(|it| it != description) {
                self.inputs.delete(id.segment)?;
            }
            if self.forget_trouble(id) || self.description(id).is_some() {
                locked(&self.replacements).insert(id);
            }
            locked(&self.pieces).insert(id, description);
        }
        on_change(
            added
                .into_iter()
                .map(|(id, description)| (id, Some(description)))
                .collect(),
        );
        Ok(())
    }

    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    /// Keeps a part that is `bytes` long as one of the [`Inputs`], unless its segment's parity has gone meanwhile.
    pub fn add_input(&self, id: PieceId, bytes: u64, file: NewFile) -> Result<(), WriteError> {
        let _changing = locked(&self.changing);
        match self.has_parity_of(id.segment) {
            true => self.inputs.add(id, bytes, file),
            false => Ok(()),
        }
    }

    pub fn delete_inputs(&self, is_doomed: impl Fn(SegmentId) -> bool) -> Result<(), WriteError> {
        for segment in self.inputs.segments() {
            if is_doomed(segment) {
                let _changing = locked(&self.changing);
                self.inputs.delete(segment)?;
            }
        }
        Ok(())
    }

    fn has_parity_of(&self, segment: SegmentId) -> bool {
        let mut parity = (Pieces::ALL - Pieces::PARTS).iter();
        parity.any(|piece| self.description(PieceId { segment, piece }).is_some())
    }

    /// Call whenever a piece stops being listed. Returns how many bytes it freed.
    fn delete_inputs_after(&self, PieceId { segment, .. }: PieceId) -> Result<u64, WriteError> {
        match self.has_parity_of(segment) {
            true => Ok(0),
            false => self.inputs.delete(segment),
        }
    }

    /// The file for a piece whose bytes come from elsewhere, and how many an earlier attempt left in it.
    pub fn begin_copy(
        &self,
        id: PieceId,
        expected: Description,
    ) -> Result<(NewFile, u64), WriteError> {
        // A fingerprint is not enough, since parity over nothing but lost parts always has the same one.
        let path = self.path.join(format!(
            "{:016x}-{}.{PARTIAL}",
            expected.fingerprint,
            file_name(id)
        ));
        locked(&self.copies).insert((id, path.clone()));
        NewFile::resume(path)
    }

    /// Adds that file if it proves to be the piece, and deletes it if not, as after a power cut.
    pub fn finish_copy(
        &self,
        id: PieceId,
        expected: Description,
        file: NewFile,
        pace: Pace<'_>,
    ) -> Result<(), Error> {
        let begun = (id, file.temporary_path().to_owned());
        let copy = LocalFile::open(file.temporary_path(), id)
            .and_then(|it| CheckedPiece::open(it, self.shard, id));
        match copy.and_then(|copy| copy.verify(pace).map(|()| copy.description() == expected)) {
            Ok(true) => {
                locked(&self.copies).remove(&begun);
                Ok(self.add(id, expected, file)?)
            }
            Ok(false) | Err(Error::Damaged { .. } | Error::Unreadable { .. }) => {
                tracing::warn!(
                    "a copy of {id} of shard {} arrived damaged, and is deleted",
                    self.shard
                );
                file.discard();
                Err(Error::Unavailable(id))
            }
            // If it were kept, every later try would go on from these bytes, and never ask for others.
            Err(error @ Error::UnknownVersion { .. }) => {
                file.discard();
                Err(error)
            }
            Err(other) => Err(other),
        }
    }

    /// Copies a piece that another build's file is about to replace. A durable mark that names this one may be on its way.
    pub fn keep_spare(&self, id: PieceId, pace: Pace<'_>) -> Result<(), Error> {
        let (piece, mut file) = (self.checked(id)?, NewFile::create(&self.path)?);
        let Description { bytes, fingerprint } = piece.description();
        for offset in (0..bytes).step_by(SPARE_STEP_BYTES) {
            let len = SPARE_STEP_BYTES.min((bytes - offset) as usize);
            file.append(&piece.read_at(offset, len)?)?;
            pace(len as u64)?;
        }
        let path = self
            .path
            .join(format!("{fingerprint:016x}-{}.{SPARE}", file_name(id)));
        let _changing = locked(&self.changing);
        file.commit(&path)?;
        locked(&self.spares).insert((id, path));
        Ok(())
    }

    pub fn spares(&self) -> Vec<(PieceId, PathBuf)> {
        locked(&self.spares).iter().cloned().collect()
    }

    /// Puts a spare back if it is the file that has turned out to be `wanted`, and otherwise deletes it.
    pub fn settle_spare(
        &self,
        spare: &(PieceId, PathBuf),
        wanted: Option<Description>,
    ) -> Result<(), Error> {
        let (id, path) = (spare.0, &spare.1);
        let read = || {
            let piece = CheckedPiece::open(LocalFile::open(path, id)?, self.shard, id)?;
            piece.verify(&mut |_| Ok(())).map(|()| piece.description())
        };
        match wanted
            .filter(|it| Some(*it) != self.description(id))
            .map(|_| read())
        {
            Some(Ok(found)) if Some(found) == wanted => {
                self.add(id, found, NewFile::resume(path.clone())?.0)?
            }
            None | Some(Ok(_) | Err(Error::Damaged { .. })) => {
                unless_gone(fs::remove_file(path)).map_err(WriteError::at(path))?
            }
            // It is tried again. The error must not be taken for the listed file's.
            Some(Err(_)) => return Err(Error::Unavailable(id)),
        }
        locked(&self.spares).remove(spare);
        Ok(())
    }

    pub fn unfinished_copies(&self) -> Vec<(PieceId, PathBuf)> {
        locked(&self.copies).iter().cloned().collect()
    }

    /// Nothing may be copying that piece meanwhile.
    pub fn delete_copy(&self, copy @ (_, path): &(PieceId, PathBuf)) -> Result<(), Error> {
        unless_gone(fs::remove_file(path)).map_err(WriteError::at(path))?;
        locked(&self.copies).remove(copy);
        Ok(())
    }

    /// Deletes the unfinished copies that nobody has come back to.
    pub fn sweep_copies(&self) -> Result<(), WriteError> {
        for path in fs::read_dir(&self.path).map_err(WriteError::at(&self.path))? {
            let age = || {
                host::time::date()
                    .duration_since(fs::metadata(&path).ok()?.modified)
                    .ok()
            };
            if path.extension().is_some_and(|it| it == PARTIAL) && age() > Some(PARTIAL_TIMEOUT) {
                unless_gone(fs::remove_file(&path)).map_err(WriteError::at(&path))?;
            }
        }
        Ok(())
    }

    /// Deletes, for good, the unlisted files of some segments: unfinished copies, spares, and what is unreadable or set aside.
    pub fn delete_strays(&self, is_doomed: impl Fn(SegmentId) -> bool) -> Result<(), WriteError> {
        let mut on_change = locked(&self.changing);
        for path in fs::read_dir(&self.path).map_err(WriteError::at(&self.path))? {
            let name = path.file_name().and_then(|it| it.to_str());
            if let Some(id) = name.and_then(piece_named_in)
                && is_doomed(id.segment)
                && self.description(id).is_none()
            {
                if self.forget_trouble(id) {
                    on_change(Vec::new());
                }
                unless_gone(fs::remove_file(&path)).map_err(WriteError::at(&path))?;
            }
        }
        sync_folder(&self.path)
    }

    /// Returns how many bytes that freed. The piece is reported gone even if it was never here.
    pub fn delete(&self, id: PieceId) -> Result<u64, WriteError> {
        let mut on_change = locked(&self.changing);
        let (path, description) = (
            self.path.join(file_name(id)),
            locked(&self.pieces).remove(&id),
        );
        self.forget_trouble(id);
        locked(&self.replacements).remove(&id);
        unless_gone(fs::remove_file(&path)).map_err(WriteError::at(&path))?;
        let input_bytes = self.delete_inputs_after(id)?;
        on_change(vec![(id, None)]);
        Ok(description.map_or(0, |it| it.bytes) + input_bytes)
    }

    /// Stops listing the piece that `error` says is damaged or unreadable, if it does. Returns whether it was here.
    pub fn note(&self, error: &Error) -> Result<bool, WriteError> {
        let (Error::Damaged { id, .. } | Error::Unreadable { id, .. }) = error else {
            return Ok(false);
        };
        let is_replacement = locked(&self.replacements).contains(id);
        if is_replacement && self.verify(*id, &mut |_| Ok(())).is_ok() {
            return Ok(false);
        }
        let mut on_change = locked(&self.changing);
        if locked(&self.pieces).remove(id).is_none() {
            return Ok(false);
        }
        let path = self.path.join(file_name(*id));
        match error {
            Error::Damaged { why, .. } => self.set_aside(*id, why)?,
            _ => {
                log_unreadable(&path, error);
                locked(&self.unreadable).insert(*id);
            }
        }
        self.delete_inputs_after(*id)?;
        on_change(vec![(*id, None)]);
        Ok(true)
    }

    pub fn has_unreadable(&self) -> bool {
        !locked(&self.unreadable).is_empty()
    }

    pub fn unreadable(&self) -> Vec<PieceId> {
        locked(&self.unreadable).iter().copied().collect()
    }

    /// Lists an unreadable piece again if all of it now reads. If not, and it is no longer needed, it is set aside.
    pub fn recheck(&self, id: PieceId, is_needed: bool, pace: Pace<'_>) -> Result<(), Error> {
        let checked = self.verify_file(id, pace);
        let (path, mut on_change) = (self.path.join(file_name(id)), locked(&self.changing));
        match checked {
            Err(Error::Unreadable { .. }) if is_needed => {}
            Err(error @ (Error::Damaged { .. } | Error::Unreadable { .. })) => {
                if locked(&self.unreadable).remove(&id) {
                    self.set_aside(id, &error.to_string())?;
                    on_change(Vec::new());
                }
            }
            Err(other) => return Err(other),
            // Otherwise it has been rebuilt or deleted meanwhile.
            Ok(description) if locked(&self.unreadable).remove(&id) => {
                tracing::info!(file = %path.display(), "a piece of history can be read again");
                locked(&self.pieces).insert(id, description);
                on_change(vec![(id, Some(description))]);
            }
            Ok(_) => {}
        }
        Ok(())
    }
}

/// The pieces named in a folder, in order.
pub fn pieces_in(folder: &Path) -> Result<Vec<PieceId>, Error> {
    named_in(folder, id_of)
}

fn named_in<T: Ord>(folder: &Path, id_of: impl Fn(&str) -> Option<T>) -> Result<Vec<T>, Error> {
    let failed = |source| Error::Read {
        path: folder.to_owned(),
        source,
    };
    let mut found = Vec::new();
    for path in fs::read_dir(folder).map_err(failed)? {
        found.extend(path.file_name().and_then(|name| id_of(name.to_str()?)));
    }
    found.sort_unstable();
    Ok(found)
}

/// The bytes of a piece in a folder that no server is using.
pub fn source_in(folder: &Path, id: PieceId) -> Result<Source<'static>, Error> {
    LocalFile::open(&folder.join(file_name(id)), id)
}

/// Where a folder may have a piece, or what has been set aside of it.
pub fn files_in(folder: &Path, id: PieceId) -> [PathBuf; 2] {
    let path = folder.join(file_name(id));
    let aside = path.with_extension(DAMAGED);
    [path, aside]
}

/// A range of a piece's file, unchecked, with zeros for what is missing or unreadable.
pub fn read_remnant(path: &Path, id: PieceId, offset: u64, len: usize) -> Option<Bytes> {
    let (file, mut bytes) = (LocalFile::open(path, id).ok()?, vec![0; len]);
    let (mut at, end) = (offset, file.bytes().min(offset.saturating_add(len as u64)));
    while at < end {
        let next = end.min((at + 1).next_multiple_of(SECTOR_BYTES as u64));
        if let Ok(sector) = file.read_at(at, (next - at) as usize) {
            bytes[(at - offset) as usize..][..sector.len()].copy_from_slice(&sector);
        }
        at = next;
    }
    Some(bytes.into())
}

/// The bytes of a piece in a file of any name.
pub fn source_at(file: &Path, id: PieceId) -> Result<Source<'static>, Error> {
    LocalFile::open(file, id)
}

fn open_piece(folder: &Path, shard: ShardId, id: PieceId) -> Result<CheckedPiece<'static>, Error> {
    CheckedPiece::open(source_in(folder, id)?, shard, id)
}

pub fn file_name(PieceId { segment, piece }: PieceId) -> String {
    let kind = if piece.is_part() { "parquet" } else { "parity" };
    format!("{segment}-{}.{kind}", piece.index())
}

/// The piece that a file of this name holds.
pub fn id_of(name: &str) -> Option<PieceId> {
    piece_named_in(name).filter(|id| file_name(*id) == name)
}

/// Likewise, even if the file is only an unfinished copy of it, or has been set aside.
fn piece_named_in(name: &str) -> Option<PieceId> {
    let fields = Vec::from_iter(name.split_once('.')?.0.split('-'));
    let [.., first, last, term, piece] = fields[..] else {
        return None;
    };
    Some(PieceId {
        segment: SegmentId::from_fields([first, last, term])?,
        piece: Piece::try_from(piece.parse::<u8>().ok()?).ok()?,
    })
}

fn move_aside(path: &Path, why: &str) -> Result<(), WriteError> {
    let aside = path.with_extension(DAMAGED);
    tracing::error!(file = %aside.display(), "a piece of history is damaged ({why}); it is set aside, to be rebuilt");
    unless_gone(fs::rename(path, &aside)).map_err(WriteError::at(&aside))
}

fn log_unreadable(path: &Path, why: &dyn std::error::Error) {
    tracing::error!(file = %path.display(), "a piece of history is unreadable ({why}); it will be rebuilt");
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock()
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_copy_that_claims_an_unknown_format_is_not_resumed() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path(), ShardId(0), Box::new(drop)).unwrap();
        let segment = directory::Manifest::default().flush(Default::default());
        let (piece, expected) = (Piece::PARTS[0], Description::default());
        let id = PieceId { segment, piece };
        let header = [&b"PAR1"[..], &[0xff; 148]].concat();
        let (mut file, _) = folder.begin_copy(id, expected).unwrap();
        file.append(&header).unwrap();
        file.append(&xxh3_64(&header).to_le_bytes()).unwrap();

        let finished = folder.finish_copy(id, expected, file, &mut |_| Ok(()));

        assert!(matches!(finished, Err(Error::UnknownVersion { .. })));
        assert_eq!(folder.begin_copy(id, expected).unwrap().1, 0);
    }
}
