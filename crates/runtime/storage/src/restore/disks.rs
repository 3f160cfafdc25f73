//! Reads stopped servers' data directories as sources of a restore. Nothing in them is changed.

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use directory::{Description, LogId, PieceId, ServerId};
use host::fs::File;
use restore::{OnDisks, Replayed, Tail};
use segments::{CheckedPiece, Source};
use server::{GroupRecord, SavedDirectory, is_readable_checkpoint};
use wire::ShardId;

use crate::{
    Failure, OpenError,
    disk::{
        checkpoint_files::{self, CHECKPOINT},
        checksummed, data_dir,
        overtaken::OvertakenLogs,
    },
    list,
    log::Log,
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
    pub shards: Vec<(ShardId, OnDisks)>,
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
    /// that may pass. It `has_unlisted` if it has reports of a shard that no source's directory lists.
    fn damage(&self, unusable: Vec<LogId>, has_unlisted: bool) -> Result<Vec<PathBuf>, Failure> {
        let mut damaged = Vec::new();
        let directory = self.path.join(data_dir::DIRECTORY_FILE);
        if has_unlisted || self.record.is_none() && can_read(&directory)? {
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

    /// Its replicas, as disk `number`. `record` stands in for its own, if that is missing or was copied before a shard
    /// began. The log's engine makes a lock file even to read, so `log` is a folder of links to the files in [`Self::log_folder`].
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
        let (mut shards, mut unusable, mut has_unlisted) = (Vec::new(), Vec::new(), false);
        let mut latest = record.clone();
        // A parent comes before its children.
        for (log, saved) in logs {
            let LogId::Shard(shard) = log else { continue };
            let folder = self.folder_of(shard);
            let checkpoint = checkpoint_files::peek(&folder).filter(is_readable_checkpoint);
            let lists_it = |it: &&Arc<GroupRecord>| it.layout.shards.contains_key(&shard);
            let record = self.record.iter().find(lists_it).unwrap_or(&latest).clone();
            if !lists_it(&&record) {
                let mut proposals = saved.entries.iter().filter_map(replication::proposal_in);
                has_unlisted |= proposals.any(server::has_reports)
                    || checkpoint.as_ref().is_some_and(server::has_reports_at);
                let (replicas, tails) =
                    (Vec::new(), Vec::from_iter(Tail::new(None, &saved, record)));
                shards.push((shard, OnDisks { replicas, tails }));
                continue;
            }
            let is_unusable = match &checkpoint {
                Some(it) => Tail::follows_a_gap(Some(it), &saved),
                None => {
                    can_read(&folder.join(CHECKPOINT))?
                        || saved.entries.first().is_some_and(|it| it.index > 1)
                }
            };
            unusable.extend(is_unusable.then_some(log));
            let tails = Vec::from_iter(Tail::new(checkpoint.as_ref(), &saved, record.clone()));
            let replay = |(checkpoint, saved)| {
                let disk = (number, self.server);
                Replayed::new(disk, shard, checkpoint, &saved, record.clone())
            };
            let overtaken = OvertakenLogs::open(&folder)?.read().into_iter();
            let replicas = overtaken.chain([(checkpoint, saved)]).filter_map(replay);
            let replicas = Vec::from_iter(replicas);
            replicas
                .iter()
                .for_each(|it| it.list_children_in(shard, &mut latest));
            shards.push((shard, OnDisks { replicas, tails }));
        }
        let damaged = self.damage(unusable, has_unlisted)?;
        Ok(Contents { shards, damaged })
    }

    /// `None` unless it has that piece, and every byte is sound.
    pub(super) fn checked(
        &self,
        shard: ShardId,
        id: PieceId,
    ) -> Option<(Source<'static>, Description)> {
        let source = || segments::source_in(&self.folder_of(shard), id).ok();
        let piece = CheckedPiece::open(source()?, shard, id).ok()?;
        piece.verify(&mut |_| Ok(())).ok()?;
        Some((source()?, piece.description()))
    }

    pub(super) fn folder_of(&self, shard: ShardId) -> PathBuf {
        data_dir::replica_folder(&self.path, LogId::Shard(shard))
    }
}
