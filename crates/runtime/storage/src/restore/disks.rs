//! Reads stopped servers' data directories as sources of a restore. Nothing in them is changed.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io::ErrorKind,
    ops::{ControlFlow, Range},
    path::{Path, PathBuf},
    sync::Arc,
};

use archive::Error;
use bytes::Bytes;
use directory::{
    Description, Durable, Holders, LogId, PARTS, Piece, PieceId, Pieces, Segment, ServerId,
};
use host::fs::File;
use keys::GroupTime;
use segments::{CheckedPiece, FIRST_KEY, Part, Source, Writer};
use server::{
    Backup, GroupRecord, SavedDirectory, is_readable_checkpoint, reports_in,
    restore::{Holding, Place, Refill, Replayed, numbers_kept},
};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::Stores;
use crate::{
    Failure, OpenError,
    disk::{
        checkpoint_files::{self, CHECKPOINT},
        checksummed, data_dir,
        overtaken::OvertakenLogs,
    },
    list,
    log::Log,
    pieces::flush::for_history,
};

/// The data directory of a server that is not running. No server can start on it while this lives.
pub struct StoppedDisk {
    pub path: PathBuf,
    pub group: u64,
    pub server: ServerId,
    /// `None` if its file is missing or damaged.
    pub record: Option<Arc<GroupRecord>>,
    /// The last that it knows of.
    pub cure: keys::SeriesRank,
    _lock: File,
}

/// What a disk gives a restore.
pub struct Contents {
    pub replicas: Vec<(ShardId, Replayed)>,
    /// The files without which it has less than its server had.
    pub damaged: Vec<PathBuf>,
}

/// False if there is no such file.
fn can_read(file: &Path) -> Result<bool, Failure> {
    match host::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        read => read.map(|_| true).map_err(Failure::reading(file)),
    }
}

impl StoppedDisk {
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let lock = data_dir::lock_for_reading(path)?;
        let (group, server) =
            data_dir::owner_of(path)?.ok_or_else(|| OpenError::NotADataDir(path.to_owned()))?;
        let saved = checksummed::peek::<SavedDirectory>(&path.join(data_dir::DIRECTORY_FILE));
        let saved =
            saved.filter(|it| it.directory.group == group && it.directory.layout.is_well_formed());
        Ok(Self {
            path: path.to_owned(),
            group,
            server,
            cure: saved
                .as_ref()
                .map(|it| it.directory.cure())
                .unwrap_or_default(),
            record: saved.map(|it| Arc::new(GroupRecord::of(&it.directory))),
            _lock: lock,
        })
    }

    pub fn log_folder(&self) -> PathBuf {
        data_dir::log_folder(&self.path)
    }

    /// The files that it must do without, since they are damaged or missing. One that cannot be read is an error, since
    /// that may pass.
    fn damage(&self, unusable: Vec<LogId>) -> Result<Vec<PathBuf>, Failure> {
        let mut damaged = Vec::new();
        let directory = self.path.join(data_dir::DIRECTORY_FILE);
        if self.record.is_none() && can_read(&directory)? {
            damaged.push(directory);
        }
        if !Log::is_whole(&self.log_folder())? {
            damaged.push(self.log_folder());
        }
        for log in unusable {
            let folder = data_dir::replica_folder(&self.path, log);
            let files = list(&folder)?.into_iter();
            for file in files.filter(|it| it.to_string_lossy().ends_with(CHECKPOINT)) {
                can_read(&file)?;
            }
            damaged.push(folder.join(CHECKPOINT));
        }
        Ok(damaged)
    }

    /// Its replicas, as disk `number`. `record` stands in for its own. The log's engine makes a lock file even to read, so
    /// `log` is a folder of links to the files in [`Self::log_folder`].
    pub fn replay(
        &self,
        number: usize,
        record: &Arc<GroupRecord>,
        log: &Path,
    ) -> Result<Contents, Failure> {
        let mut logs = BTreeMap::from_iter(Log::peek(log)?);
        for log in data_dir::replica_folders(&self.path)? {
            logs.entry(log).or_default();
        }
        let (record, mut replicas, mut unusable) = (
            self.record.as_ref().unwrap_or(record),
            Vec::new(),
            Vec::new(),
        );
        for (log, saved) in logs {
            let LogId::Shard(shard) = log else { continue };
            let folder = self.folder_of(shard);
            let checkpoint = checkpoint_files::peek(&folder).filter(is_readable_checkpoint);
            let begins_late = saved.entries.first().is_some_and(|it| it.index > 1);
            if checkpoint.is_none() && (can_read(&folder.join(CHECKPOINT))? || begins_late) {
                unusable.push(log);
            }
            let replay = |(checkpoint, saved)| {
                Replayed::new(
                    (number, self.server),
                    shard,
                    checkpoint,
                    &saved,
                    record.clone(),
                )
            };
            let overtaken = OvertakenLogs::open(&folder)?.read().into_iter();
            replicas.extend(overtaken.filter_map(replay).map(|it| (shard, it)));
            let replica = replay((checkpoint, saved));
            if replica.as_ref().is_some_and(Replayed::has_a_gap) {
                unusable.push(log);
            }
            replicas.extend(replica.map(|it| (shard, it)));
        }
        let damaged = self.damage(unusable)?;
        Ok(Contents { replicas, damaged })
    }

    fn folder_of(&self, shard: ShardId) -> PathBuf {
        data_dir::replica_folder(&self.path, LogId::Shard(shard))
    }
}

/// Writes the segments that `refill` wants as objects of the group `to`, if one is given, and reads each back. Returns them
/// as they are to be listed. A part that no source has is listed as lost. `progress` is told of each object's length.
pub fn refill(
    (stores, to): (&Stores, Option<u64>),
    base: &Backup,
    refill: &Refill,
    disks: &[StoppedDisk],
    progress: impl Fn(u64),
) -> Result<Vec<Segment>, Error> {
    let (shard, manifest) = (base.shard, base.manifest().expect("it was read"));
    let reader = Reader {
        shard,
        disks,
        refill,
        stores,
        group: base.group.id,
        kept: numbers_kept(base),
    };
    let write = |(listed, positions): &(Segment, Range<GroupTime>)| {
        let (mut segment, mut checksums) = (*listed, [0; PARTS]);
        let mut parts = [Description::default(); PARTS];
        segment.id.purged = manifest
            .erasures
            .to_purge_from(segment.id.first)
            .max(segment.id.purged);
        segment.uploads = [super::new_upload(); PARTS];
        // The new group names its own, and no server holds any of an archived segment.
        let holders = Holders::among([ServerId(0); _], Default::default(), None);
        segment.durable = Some(Durable { parts, holders });
        // Another source may have a part that the base has given up.
        if !positions.is_empty() {
            segment.lost = Pieces::default();
        }
        for piece in (Pieces::PARTS - segment.lost).iter() {
            let id = PieceId {
                segment: segment.id,
                piece,
            };
            let inputs = refill.cover(positions, |it| reader.open_or_decode(it, id))?;
            let made = match inputs.and_then(|it| reader.merge(&it, positions, id).ok()) {
                Some((bytes, description)) => Some((xxh3_64(&bytes), description, bytes)),
                None => reader.as_stored(positions, id)?,
            };
            let Some((checksum, description, bytes)) = made else {
                segment.lost = segment.lost | piece.into();
                continue;
            };
            (parts[piece.index()], checksums[piece.index()]) = (description, checksum);
            segment.durable = Some(Durable { parts, holders });
            let (object, length) = segment.object(piece).expect("it is not lost");
            if let Some(to) = to {
                stores.upload(&object.path(to, shard), &bytes)?;
            }
            progress(length);
        }
        segment.archived = Some(checksums);
        Ok(segment)
    };
    refill.wanted.iter().map(write).collect()
}

struct Reader<'a> {
    shard: ShardId,
    disks: &'a [StoppedDisk],
    refill: &'a Refill,
    stores: &'a Stores<'a>,
    /// The old one.
    group: u64,
    kept: BTreeMap<SessionId, Range<u64>>,
}

impl Reader<'_> {
    /// Disks that were copied on either side of a flush or a compaction have pieces of different segments, which cannot be
    /// decoded together. So if a holding does not [open](Self::open), its other parts are made again from the others.
    fn open_or_decode(
        &self,
        holding: &Holding,
        output: PieceId,
    ) -> Result<Option<Part<'static>>, Error> {
        let opened = self.open(holding, output)?;
        let (None, Place::Segment { segment, .. }) = (&opened, &holding.place) else {
            return Ok(opened);
        };
        let Some(Durable { parts, .. }) = segment
            .durable
            .filter(|_| !segment.lost.contains(output.piece))
        else {
            return Ok(None);
        };
        let of = |piece| PieceId {
            segment: segment.id,
            piece,
        };
        let mut known = self.find_others(of(output.piece), &parts);
        let found = Pieces::from_iter(known.iter().map(|it| it.0));
        if Pieces::PARTS.contains(found) {
            return Ok(None);
        }
        for piece in (Pieces::PARTS - found - output.piece.into()).iter() {
            if known.len() < PARTS {
                let made = self.make_again(of(piece), &holding.positions, parts[piece.index()])?;
                known.extend(made.map(|it| (piece, it)));
            }
        }
        let id = of(output.piece);
        let decoded = self.derive(id, &parts, known);
        Ok(decoded.and_then(|it| Part::open(it, self.shard, id).ok()))
    }

    /// The very bytes of a part, if other holdings have its reports.
    fn make_again(
        &self,
        id: PieceId,
        positions: &Range<GroupTime>,
        description: Description,
    ) -> Result<Option<Source<'static>>, Error> {
        let Some(inputs) = self.refill.cover(positions, |it| self.open(it, id))? else {
            return Ok(None);
        };
        let write = |has_makings| {
            self.write(&inputs, positions, id, has_makings, |_, _| true)
                .ok()
        };
        let made = [false, true]
            .into_iter()
            .filter_map(write)
            .find(|it| it.1 == description);
        Ok(made.map(|it| Box::new(Bytes::from(it.0)) as _))
    }

    /// One part of a holding, for the making of `output`. Every byte of it has been checked.
    fn open(&self, holding: &Holding, output: PieceId) -> Result<Option<Part<'static>>, Error> {
        let of = |it: &Segment| PieceId {
            segment: it.id,
            ..output
        };
        let (source, id) = match &holding.place {
            Place::Log(entries) => (self.encode(entries, output).ok(), output),
            Place::Store(segment) => (self.download(segment, output.piece)?, of(segment)),
            Place::Segment { segment, .. } if segment.lost.contains(output.piece) => {
                return Ok(None);
            }
            Place::Segment { disk, segment } => {
                let id = of(segment);
                let source = match segment.durable {
                    Some(Durable { parts, .. }) => self
                        .find(id, &parts)
                        .or_else(|| self.derive(id, &parts, self.find_others(id, &parts))),
                    // With no fingerprint, another disk's file of that name might be of a fork.
                    None => self.checked(&self.disks[*disk], id).map(|it| it.0),
                };
                (source, id)
            }
        };
        Ok(source.and_then(|it| Part::open(it, self.shard, id).ok()))
    }

    /// `None` if it is missing or damaged. A store that fails may be back later, so that is an error.
    fn download(&self, segment: &Segment, part: Piece) -> Result<Option<Source<'static>>, Error> {
        let Some(((object, _), checksums)) = segment.object(part).zip(segment.archived) else {
            return Ok(None);
        };
        let path = object.path(self.group, self.shard);
        let found = self.stores.read_sound(&path, checksums[part.index()])?;
        Ok(found.map(|it| Box::new(Bytes::from(it)) as _))
    }

    /// The old group's object for just that part, with the checksum and description that it should have. One that is damaged
    /// and cannot be mended is worth having, since the rest of it can be read.
    fn as_stored(
        &self,
        positions: &Range<GroupTime>,
        id: PieceId,
    ) -> Result<Option<(u64, Description, Vec<u8>)>, Error> {
        let listed = (self.refill.stored(id.segment, positions))
            .and_then(|it| Some((it.object(id.piece)?, it.archived?, it.durable?.parts)));
        let Some(((object, length), checksums, parts)) = listed else {
            return Ok(None);
        };
        let bytes = match self
            .stores
            .own
            .read_whole(&object.path(self.group, self.shard))
        {
            Err(Error::Missing(_)) => return Ok(None),
            found => found?,
        };
        let part = id.piece.index();
        Ok((bytes.len() as u64 == length).then_some((checksums[part], parts[part], bytes)))
    }

    fn checked(&self, disk: &StoppedDisk, id: PieceId) -> Option<(Source<'static>, Description)> {
        let source = || segments::source_in(&disk.folder_of(self.shard), id).ok();
        let piece = CheckedPiece::open(source()?, self.shard, id).ok()?;
        piece.verify(&mut |_| Ok(())).ok()?;
        Some((source()?, piece.description()))
    }

    fn find(&self, id: PieceId, parts: &[Description; PARTS]) -> Option<Source<'static>> {
        let mut found = self.disks.iter().filter_map(|disk| self.checked(disk, id));
        Some(found.find(|it| it.1 == id.piece.description(parts))?.0)
    }

    /// No more than it takes to decode `id`.
    fn find_others(
        &self,
        id: PieceId,
        parts: &[Description; PARTS],
    ) -> Vec<(Piece, Source<'static>)> {
        let others = (Pieces::ALL - id.piece.into()).iter();
        let found =
            others.filter_map(|piece| Some((piece, self.find(PieceId { piece, ..id }, parts)?)));
        found.take(PARTS).collect()
    }

    fn derive(
        &self,
        id: PieceId,
        parts: &[Description; PARTS],
        known: Vec<(Piece, Source<'static>)>,
    ) -> Option<Source<'static>> {
        let known = known.try_into().ok()?;
        Some(segments::derive(self.shard, id, parts, known, false))
    }

    fn encode(&self, entries: &[Bytes], id: PieceId) -> Result<Source<'static>, segments::Error> {
        let reports = entries.iter().flat_map(|it| reports_in(it));
        let mut reports = Vec::from_iter(reports.filter(|it| Piece::of(it.session) == id.piece));
        reports.sort_unstable_by_key(|it| it.key());
        let has_makings = reports.iter().any(|it| it.making != Default::default());
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings)?;
        for report in reports {
            writer.push(for_history(report))?;
        }
        Ok(Box::new(Bytes::from(writer.finish(self.shard, id)?.0)))
    }

    /// Leaves out the reports that are erased, and any that the base does not count.
    fn merge(
        &self,
        inputs: &[Part<'_>],
        positions: &Range<GroupTime>,
        id: PieceId,
    ) -> Result<(Vec<u8>, Description), segments::Error> {
        let has_makings = inputs.iter().any(Part::has_makings);
        let is_kept = |session, seq| self.kept.get(&session).is_some_and(|it| it.contains(&seq));
        self.write(inputs, positions, id, has_makings, is_kept)
    }

    /// The inputs are in order of position, and may overlap.
    fn write(
        &self,
        inputs: &[Part<'_>],
        positions: &Range<GroupTime>,
        id: PieceId,
        has_makings: bool,
        is_kept: impl Fn(SessionId, u64) -> bool,
    ) -> Result<(Vec<u8>, Description), segments::Error> {
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings)?;
        let mut last = None;
        let ControlFlow::Continue(()) = segments::interleave(inputs, FIRST_KEY, |report| {
            let key = Some((report.session, report.seq));
            if key > last
                && positions.contains(&GroupTime(report.position_ms))
                && is_kept(report.session, report.seq)
            {
                last = key;
                writer.push(report)?;
            }
            Ok(ControlFlow::<Infallible>::Continue(()))
        })?;
        Ok(writer.finish(self.shard, id)?)
    }
}
