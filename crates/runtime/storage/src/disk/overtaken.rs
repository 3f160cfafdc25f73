//! A shard's logs that peers' checkpoints have replaced, each kept until this disk has its pieces of the same flushes.
//!
//! The checkpoint says that those flushes are durable on other servers. But if those have gone back to copies too, this
//! log is all that is left of its reports. Only a restore reads it, as one more replica.
//!
//! Each file is named like a piece of those flushes, so that an earlier release's purges and expiry delete it too.

use std::{
    collections::BTreeSet,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use directory::{Manifest, Piece, PieceId, Segment, SegmentId, ServerId};
use host::{fs, sync::Mutex};
use replication::{Entry, HardState, Index, SavedLog, proposal_in};
use segments::{Folder, sync_folder};
use serde::{Deserialize, Serialize};
use server::Checkpoint;

use super::checksummed;
use crate::{DataDir, Failure, list, lock};

const EXTENSION: &str = "overtaken";
/// A replica that is overtaken again and again has live peers, so it keeps only the earliest.
const MAX_FILES: usize = 2;

pub struct OvertakenLogs {
    folder: PathBuf,
    files: Mutex<BTreeSet<SegmentId>>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    checkpoint: Option<Checkpoint>,
    term: u64,
    commit: Index,
    /// The index, term, context and data of each. Raft's own are left empty.
    entries: Vec<(Index, u64, Bytes, Bytes)>,
}

impl OvertakenLogs {
    pub fn open(folder: &Path) -> Result<Self, Failure> {
        let id_of = |path: &PathBuf| {
            let piece = path.with_extension("parquet");
            let id = segments::id_of(piece.file_name()?.to_str()?)?;
            (path.extension()? == EXTENSION).then_some(id.segment)
        };
        Ok(Self {
            files: Mutex::new(list(folder)?.iter().filter_map(id_of).collect()),
            folder: folder.to_owned(),
        })
    }

    /// Saves `log`, which leads on from `checkpoint`, if it has reports and the disk has room. The replica is about to
    /// jump to a checkpoint of so many `flushes`.
    pub fn add(
        &self,
        checkpoint: Option<Checkpoint>,
        log: SavedLog,
        flushes: u64,
        data_dir: &DataDir,
        pace: impl FnMut(u64),
    ) -> Result<(), Failure> {
        let first = checkpoint.as_ref().map_or(0, |it| it.flushes);
        let proposals = || log.entries.iter().filter_map(proposal_in);
        if flushes <= first
            || lock(&self.files).len() >= MAX_FILES
            || !proposals().any(server::has_reports)
            || !data_dir.has_room_for(proposals().map(|it| it.len() as u64).sum())
        {
            return Ok(());
        }
        let fields = |it: Entry| match proposal_in(&it) {
            Some(_) => (it.index, it.term, it.context, it.data),
            None => (it.index, it.term, Bytes::new(), Bytes::new()),
        };
        let contents = Contents {
            checkpoint,
            term: log.hard_state.term,
            commit: log.hard_state.commit,
            entries: log.entries.into_iter().map(fields).collect(),
        };
        let id = SegmentId {
            first,
            last: flushes - 1,
            term: 0,
            purged: 0,
        };
        let saved = checksummed::save(&self.path_of(id), &contents, pace);
        // A save that fails may still leave the file.
        lock(&self.files).insert(id);
        saved
    }

    /// Each that is sound, with the checkpoint that it leads on from.
    pub fn read(&self) -> Vec<(Option<Checkpoint>, SavedLog)> {
        let entry = |(index, term, context, data)| Entry {
            index,
            term,
            context,
            data,
            ..Entry::default()
        };
        let read = |id: &SegmentId| {
            let Contents {
                checkpoint,
                term,
                commit,
                entries,
            } = checksummed::peek(&self.path_of(*id))?;
            let hard_state = HardState {
                term,
                commit,
                ..HardState::default()
            };
            let entries = entries.into_iter().map(entry).collect();
            Some((
                checkpoint,
                SavedLog {
                    hard_state,
                    entries,
                },
            ))
        };
        lock(&self.files).iter().filter_map(read).collect()
    }

    /// Deletes each whose flushes have begun to expire, or are all archived or among `me`'s `pieces`.
    pub fn delete_the_needless(
        &self,
        manifest: &Manifest,
        me: ServerId,
        pieces: &Folder,
    ) -> Result<(), Failure> {
        let is_here = |it: &Segment| {
            let ours = manifest.holders_wanted(it).map(|holders| holders.of(me));
            let segment = it.id;
            (ours.unwrap_or_default().iter())
                .all(|piece| pieces.description(PieceId { segment, piece }).is_some())
        };
        self.delete(|id| {
            id.first < manifest.first_kept()
                || manifest
                    .covering(id.flushes())
                    .is_some_and(|it| it.iter().all(is_here))
        })
    }

    pub fn delete(&self, is_doomed: impl Fn(&SegmentId) -> bool) -> Result<(), Failure> {
        let files = lock(&self.files).clone();
        for id in files.into_iter().filter(is_doomed) {
            let path = self.path_of(id);
            match fs::remove_file(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.map_err(Failure::writing(&path))?,
            }
            sync_folder(&self.folder)?;
            lock(&self.files).remove(&id);
        }
        Ok(())
    }

    fn path_of(&self, segment: SegmentId) -> PathBuf {
        let piece = Piece::PARTS[0];
        self.folder
            .join(segments::file_name(PieceId { segment, piece }))
            .with_extension(EXTENSION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_keeps_its_format() {
        golden::check_since_v3::<Contents>("overtaken");
        golden::check_since_v4::<Contents>("overtaken");
    }
}
