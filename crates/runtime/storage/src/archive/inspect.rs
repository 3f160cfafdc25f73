//! What an archive really holds, worked out from the reports' own bytes. It reads the store as a folder.

use std::{
    cmp::Reverse,
    collections::HashMap,
    convert::Infallible,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use directory::{LogId, Object, PieceId};
use segments::{FIRST_KEY, Part};
use wire::{Position, SessionId, ShardId};

use crate::{Failure, disk::data_dir, list};

/// The objects that were in a store at some moment. They never change, so they can be read later.
#[derive(Clone, Default)]
pub struct ArchiveListing(Vec<(ShardId, Object, PathBuf)>);

#[derive(Default)]
pub struct ArchiveInspection {
    /// Each ends the session's unbroken run from its first report.
    pub positions: HashMap<SessionId, Position>,
    pub pieces: HashMap<ShardId, Vec<PieceId>>,
    pub reports: u64,
    pub bytes: u64,
    /// Of the objects of whose segments none of the given disks has a piece.
    pub bytes_nowhere_else: u64,
}

impl ArchiveListing {
    pub fn of(store: &Path) -> Result<Self, Failure> {
        let mut objects = Vec::new();
        for group in list(store)?
            .into_iter()
            .filter(|group| host::fs::is_dir(group))
        {
            for folder in list(&group)? {
                let Some(shard) = name_of(&folder)
                    .strip_prefix("shard-")
                    .and_then(|it| it.parse().ok())
                else {
                    continue;
                };
                let object = |file: PathBuf| {
                    Some((ShardId(shard), Object::from_name(name_of(&file))?, file))
                };
                objects.extend(list(&folder)?.into_iter().filter_map(object));
            }
        }
        objects.sort_by_key(|(shard, Object { id, .. }, _)| {
            (*shard, id.piece, id.segment.first, Reverse(id.segment.last))
        });
        Ok(Self(objects))
    }

    /// Damage is an error.
    pub fn inspect(&self, data_dirs: &[PathBuf]) -> Result<ArchiveInspection, Failure> {
        let mut found = ArchiveInspection::default();
        for (shard, Object { id, .. }, file) in &self.0 {
            let part = Part::open(segments::source_at(file, *id)?, *shard, *id)?;
            let bytes = part.description().bytes;
            let ControlFlow::Continue(()) = segments::interleave(&[part], FIRST_KEY, |report| {
                let position = found.positions.entry(report.session).or_default();
                if report.seq == position.next {
                    *position = position.after(report.payload);
                }
                found.reports += 1;
                Ok(ControlFlow::<Infallible>::Continue(()))
            })?;
            let folders = data_dirs
                .iter()
                .map(|data_dir| data_dir::replica_folder(data_dir, LogId::Shard(*shard)));
            let mut local =
                folders.flat_map(|folder| segments::pieces_in(&folder).unwrap_or_default());
            let is_local = local.any(|it| {
                it.segment.first <= id.segment.last && id.segment.first <= it.segment.last
            });
            found.pieces.entry(*shard).or_default().push(*id);
            found.bytes += bytes;
            found.bytes_nowhere_else += if is_local { 0 } else { bytes };
        }
        Ok(found)
    }
}

fn name_of(path: &Path) -> &str {
    path.file_name()
        .and_then(|name| name.to_str())
        .unwrap_or_default()
}
