//! The folder that holds one shard's segments.
//!
//! There is no manifest: the file names are the truth. Only committed cuts are ever written, so any
//! intact segment is right whatever a crash left beside it, and one inside a larger one is redundant.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    convert::Infallible,
    fs, io,
    ops::{ControlFlow, Range},
    path::{Path, PathBuf},
    sync::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use bytes::Bytes;
use wire::{SessionId, ShardId};

use crate::{
    CutRange, Error, FIRST_KEY, Key, NewFile, Pace, Report, Segment, WriteError, create_folder,
    merge::interleave, segment::Writer,
};

/// A disk that is told of freed blocks takes time over them, so a merge paces its deletions too. Freeing
/// is taken to be this many times quicker than writing the same bytes.
const FREEING_IS_QUICKER_BY: u64 = 8;

const POISONED: &str = "a panic on any thread stops the server";

/// One shard's history, to be shared between threads. It keeps no file open and caches nothing, so
/// its age costs 24 bytes a segment.
///
/// Whatever finds a segment damaged sets it aside, after which its cuts are [`missing`](Self::missing).
pub struct History {
    folder: PathBuf,
    shard: ShardId,
    /// Disjoint ranges, and their files' lengths. No file is deleted while it is listed here.
    segments: RwLock<BTreeMap<CutRange, u64>>,
    /// Held while files are renamed or deleted, which is too slow to do under `segments`.
    changing: Mutex<()>,
}

/// A cut's segment while it is being written. Dropped, it leaves nothing.
pub struct NewCut<'a> {
    history: &'a History,
    cuts: CutRange,
    writer: Writer<'a>,
}

impl NewCut<'_> {
    /// Reports must come in order of key. Returns how many bytes this sent to the disk, which is usually none.
    pub fn push(&mut self, report: Report<&[u8]>) -> Result<u64, WriteError> {
        self.writer.push(report)
    }

    /// Once this returns, the segment can be read and will survive a power cut.
    pub fn commit(self) -> Result<(), WriteError> {
        let (file, bytes) = self.writer.finish(self.history.shard, self.cuts)?;
        self.history.add(self.cuts, file, bytes)
    }
}

impl History {
    /// Opens or creates the folder, reading only each segment's header.
    pub fn open(folder: &Path, shard: ShardId) -> Result<Self, Error> {
        create_folder(folder)?;
        NewFile::sweep(folder)?;
        let history = Self {
            folder: folder.to_owned(),
            shard,
            segments: RwLock::default(),
            changing: Mutex::default(),
        };
        for cuts in list(folder)? {
            if history.has_segment_around(cuts) {
                history.delete(cuts)?;
                continue;
            }
            match history.open_segment(cuts) {
                Ok(segment) => drop(history.segments_mut().insert(cuts, segment.description().bytes)),
                Err(Error::Damaged { why, .. }) => history.move_aside(cuts, &why)?,
                Err(other) => return Err(other),
            }
        }
        Ok(history)
    }

    /// Begins the segment of `cut`. Repeating a cut does no harm.
    pub fn begin_cut(&self, cut: u64) -> Result<NewCut<'_>, WriteError> {
        let writer = Writer::create(&self.folder)?;
        Ok(NewCut { history: self, cuts: CutRange::single(cut), writer })
    }

    /// Exactly the reports `seqs` of `session`, in order, or an error. They are looked for from the last
    /// of the first `cuts` cuts backwards, so a session's latest cost the same however long the history is.
    pub fn read(&self, session: SessionId, seqs: Range<u64>, cuts: u64) -> Result<Vec<Report<Bytes>>, Error> {
        let mut newest_first = Vec::new();
        let mut wanted = seqs;
        let mut damage = Vec::new();
        for (&cuts, _) in self.segments().range(..CutRange::single(cuts)).rev() {
            if wanted.is_empty() {
                break;
            }
            let found =
                match self.open_segment(cuts).and_then(|segment| segment.find(session, wanted.clone())) {
                    Ok(found) => found,
                    Err(error @ Error::Damaged { .. }) => {
                        damage.push(error);
                        continue;
                    }
                    Err(other) => return Err(other),
                };
            let Some(first) = found.first().map(|report| report.seq) else { continue };
            if found.len() as u64 != wanted.end - first {
                break;
            }
            wanted.end = first;
            newest_first.push(found);
        }
        for error in &damage {
            self.note(error)?;
        }
        if !wanted.is_empty() {
            return Err(Error::Incomplete(session));
        }
        Ok(newest_first.into_iter().rev().flatten().collect())
    }

    /// Shows `visit` the reports of the segments that hold `cuts`, in order of key from `from` on, and
    /// returns what it stops with. A merged segment brings the reports of its other cuts along.
    pub fn visit<T>(
        &self,
        cuts: Range<u64>,
        from: Key,
        mut visit: impl FnMut(Report<&[u8]>) -> ControlFlow<T>,
    ) -> Result<Option<T>, Error> {
        let inputs: Result<Vec<_>, _> = {
            let segments = self.segments();
            if let Some(gap) = gaps(&segments, cuts.clone()).first() {
                return Err(Error::Missing(gap.start));
            }
            overlapping(&segments, cuts).map(|cuts| self.open_segment(cuts)).collect()
        };
        let visited = inputs.and_then(|inputs| interleave(inputs, from, |report| Ok(visit(report))));
        self.noting(visited).map(ControlFlow::break_value)
    }

    /// The sequence number of the first report of `session` in `cuts` at position `since_ms` or later.
    pub fn first_since(
        &self,
        session: SessionId,
        mut cuts: Range<u64>,
        since_ms: u64,
    ) -> Result<Option<u64>, Error> {
        while !cuts.is_empty() {
            let holder =
                around(&self.segments(), CutRange::single(cuts.start)).ok_or(Error::Missing(cuts.start))?;
            let found =
                self.visit(holder.cuts(), (session, 0), |report| match report.session == session {
                    true if report.position_ms < since_ms => ControlFlow::Continue(()),
                    is_ours => ControlFlow::Break(is_ours.then_some(report.seq)),
                })?;
            if let Some(seq) = found.flatten() {
                return Ok(Some(seq));
            }
            cuts.start = holder.cuts().end;
        }
        Ok(None)
    }

    /// Deletes the segments that hold nothing after the first `cuts` cuts.
    pub fn expire(&self, cuts: u64) -> Result<(), WriteError> {
        let _changing = self.changing.lock().expect(POISONED);
        let expired: Vec<_> = self.segments_mut().extract_if(.., |held, _| held.cuts().end <= cuts).collect();
        expired.into_iter().try_for_each(|(cuts, _)| self.delete(cuts))
    }

    /// The segments that are ready to be merged into, oldest first: every block whose cuts are all here.
    pub fn merges_due(&self) -> Vec<CutRange> {
        let segments = self.segments();
        let mut due: Vec<CutRange> = Vec::new();
        for cuts in segments.keys() {
            if !due.last().is_some_and(|block| block.contains(*cuts)) {
                due.extend(cuts.enclosing().find(|block| gaps(&segments, block.cuts()).is_empty()));
            }
        }
        due
    }

    /// Replaces the segments within `block` by one, unless some have gone since it fell due.
    pub fn merge(&self, block: CutRange, pace: Pace<'_>) -> Result<(), Error> {
        let inputs: Result<Vec<_>, _> = {
            let segments = self.segments();
            let inputs: Vec<_> = within(&segments, block).collect();
            if inputs.len() < 2 || !gaps(&segments, block.cuts()).is_empty() {
                return Ok(());
            }
            inputs.into_iter().map(|cuts| self.open_segment(cuts)).collect()
        };
        let mut writer = Writer::create(&self.folder)?.compressing();
        let write = |report: Report<&[u8]>| {
            let written = writer.push(report)?;
            if written > 0 {
                pace(written)?;
            }
            Ok(ControlFlow::<Infallible>::Continue(()))
        };
        let ControlFlow::Continue(()) =
            self.noting(inputs.and_then(|inputs| interleave(inputs, FIRST_KEY, write)))?;
        let (file, bytes) = writer.finish(self.shard, block)?;
        let mut paced = Ok(());
        for (cuts, bytes) in self.put_in_place(block, file, bytes)? {
            self.delete_unless_listed(cuts)?;
            // Told to stop, it deletes the rest at once.
            paced = paced.and_then(|()| pace(bytes / FREEING_IS_QUICKER_BY));
        }
        paced
    }

    /// Checks every byte of the segment of `cuts`, unless it has gone.
    pub fn scrub(&self, cuts: CutRange, pace: Pace<'_>) -> Result<(), Error> {
        self.pin(cuts)?.map_or(Ok(()), |segment| self.noting(segment.verify(pace)))
    }

    /// Opens the segment that holds `cuts`, which is a larger one if they have since been merged.
    pub fn pin(&self, cuts: CutRange) -> Result<Option<Segment>, Error> {
        let segments = self.segments();
        let opened = around(&segments, cuts).map(|holder| self.open_segment(holder)).transpose();
        drop(segments);
        self.noting(opened)
    }

    /// Sets aside the segment that `error` says is damaged, if it does. This is for errors from a
    /// pinned [`Segment`]; the methods here do it themselves.
    pub fn note(&self, error: &Error) -> Result<(), WriteError> {
        let Error::Damaged { cuts, why } = error else { return Ok(()) };
        let _changing = self.changing.lock().expect(POISONED);
        let was_listed = self.segments_mut().remove(cuts).is_some();
        if was_listed { self.move_aside(*cuts, why) } else { Ok(()) }
    }

    /// The runs within `cuts` that no segment holds.
    pub fn missing(&self, cuts: Range<u64>) -> Vec<Range<u64>> {
        gaps(&self.segments(), cuts)
    }

    /// Every segment and its length in bytes, oldest first.
    pub fn list(&self) -> Vec<(CutRange, u64)> {
        self.segments().iter().map(|(cuts, bytes)| (*cuts, *bytes)).collect()
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Commits a finished segment, and only then deletes those that it makes redundant.
    pub(crate) fn add(&self, cuts: CutRange, file: NewFile, bytes: u64) -> Result<(), WriteError> {
        let redundant = self.put_in_place(cuts, file, bytes)?;
        redundant.into_iter().try_for_each(|(cuts, _)| self.delete_unless_listed(cuts))
    }

    /// Returns the segments that this one replaces, and their lengths.
    fn put_in_place(
        &self,
        cuts: CutRange,
        file: NewFile,
        bytes: u64,
    ) -> Result<Vec<(CutRange, u64)>, WriteError> {
        let _changing = self.changing.lock().expect(POISONED);
        if self.has_segment_around(cuts) {
            file.discard();
            return Ok(Vec::new());
        }
        file.commit(&self.path(cuts))?;
        let mut segments = self.segments_mut();
        let redundant = segments.extract_if(.., |other, _| cuts.contains(*other)).collect();
        segments.insert(cuts, bytes);
        Ok(redundant)
    }

    /// A repair may have brought it back, if its replacement has been found damaged since.
    fn delete_unless_listed(&self, cuts: CutRange) -> Result<(), WriteError> {
        let _changing = self.changing.lock().expect(POISONED);
        if self.segments().contains_key(&cuts) { Ok(()) } else { self.delete(cuts) }
    }

    fn noting<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if let Err(error) = &result {
            self.note(error)?;
        }
        result
    }

    fn move_aside(&self, cuts: CutRange, why: &str) -> Result<(), WriteError> {
        let path = self.path(cuts);
        let aside = path.with_extension("damaged");
        tracing::error!(
            shard = %self.shard, file = %aside.display(),
            "the segment of cuts {cuts} is damaged ({why}); it is set aside, to be copied from a peer"
        );
        unless_gone(fs::rename(&path, &aside)).map_err(WriteError::at(&aside))
    }

    fn delete(&self, cuts: CutRange) -> Result<(), WriteError> {
        let path = self.path(cuts);
        unless_gone(fs::remove_file(&path)).map_err(WriteError::at(&path))
    }

    fn has_segment_around(&self, cuts: CutRange) -> bool {
        around(&self.segments(), cuts).is_some()
    }

    fn open_segment(&self, cuts: CutRange) -> Result<Segment, Error> {
        Segment::open(&self.path(cuts), self.shard, cuts)
    }

    fn path(&self, cuts: CutRange) -> PathBuf {
        self.folder.join(cuts.file_name())
    }

    fn segments(&self) -> RwLockReadGuard<'_, BTreeMap<CutRange, u64>> {
        self.segments.read().expect(POISONED)
    }

    fn segments_mut(&self) -> RwLockWriteGuard<'_, BTreeMap<CutRange, u64>> {
        self.segments.write().expect(POISONED)
    }
}

/// Shows `visit` every report in a folder that no server is using, oldest segment first, changing
/// nothing. Returns the segments' total length in bytes.
pub fn scan(folder: &Path, shard: ShardId, mut visit: impl FnMut(Report<&[u8]>)) -> Result<u64, Error> {
    let mut segments = list(folder)?;
    segments.dedup_by(|next, kept| kept.contains(*next));
    let mut bytes = 0;
    for cuts in segments {
        let segment = Segment::open(&folder.join(cuts.file_name()), shard, cuts)?;
        bytes += segment.description().bytes;
        let mut pages = segment.into_pages(FIRST_KEY)?;
        while let Some(page) = pages.next_page()? {
            page.reports().for_each(&mut visit);
        }
    }
    Ok(bytes)
}

/// The segments named in `folder`, oldest first, each ahead of any that it contains.
fn list(folder: &Path) -> Result<Vec<CutRange>, Error> {
    let failed = |source| Error::Read { path: folder.to_owned(), source };
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).map_err(failed)? {
        found.extend(entry.map_err(failed)?.file_name().to_str().and_then(CutRange::from_file_name));
    }
    found.sort_unstable_by_key(|cuts| (cuts.first(), Reverse(cuts.cuts().end)));
    Ok(found)
}

fn around(segments: &BTreeMap<CutRange, u64>, cuts: CutRange) -> Option<CutRange> {
    cuts.enclosing().chain([cuts]).find(|holder| segments.contains_key(holder))
}

fn within(segments: &BTreeMap<CutRange, u64>, block: CutRange) -> impl Iterator<Item = CutRange> {
    let from_first = segments.range(CutRange::single(block.first())..).map(|(cuts, _)| *cuts);
    from_first.take_while(move |cuts| block.contains(*cuts))
}

fn overlapping(segments: &BTreeMap<CutRange, u64>, wanted: Range<u64>) -> impl Iterator<Item = CutRange> {
    let first = CutRange::single(wanted.start);
    let from_first = segments.range(around(segments, first).unwrap_or(first)..).map(|(cuts, _)| *cuts);
    from_first.take_while(move |held| held.first() < wanted.end)
}

fn gaps(segments: &BTreeMap<CutRange, u64>, wanted: Range<u64>) -> Vec<Range<u64>> {
    let mut gaps = Vec::new();
    let mut next = wanted.start;
    for held in overlapping(segments, wanted.clone()).map(CutRange::cuts) {
        gaps.push(next..held.start);
        next = held.end;
    }
    gaps.push(next..wanted.end);
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
