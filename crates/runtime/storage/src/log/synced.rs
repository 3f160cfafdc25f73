//! How much of each log file has been synced, kept apart from the log, so that damage cannot pass for a torn write.
//!
//! Both leave a bad checksum. But a torn write was promised to nobody, and a replica that has lost a synced one
//! must not count as if it remembered. So each file's synced length is recorded after every sync, and a log that
//! turns out shorter than that is damaged.
//!
//! The record is synced after the log and before the write counts. Synced together, either could reach the disk
//! first, and a power cut would look like damage.
//!
//! There are two copies, written in turn, so a power cut always leaves one. A
//! [critical](replication::LogWrite::is_critical) write goes in both.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use host::fs::File;
use segments::sync_folder;
use serde::{Deserialize, Serialize};

use super::prefix::Prefix;
use crate::{Failure, disk::checksummed};

/// A copy is written in whole blocks, so that it seldom grows, and a full disk seldom refuses it.
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Record {
    /// Rises with each write. The higher of the two copies holds.
    serial: u64,
    /// Damage has been found, and the replicas have yet to be made blank.
    is_damaged: bool,
    /// By file name.
    files: BTreeMap<String, Prefix>,
}

pub struct SyncedLengths {
    folder: PathBuf,
    record: Record,
    /// The first is written next. The second is durable.
    copies: [(PathBuf, File); 2],
    /// While the log is being recovered, the record stays as it was found, and lengths are gathered here.
    recovering: Option<BTreeMap<String, Prefix>>,
}

impl SyncedLengths {
    /// A log that `has_files` but no readable record may have lost anything, so it counts as damaged.
    pub fn open(folder: &Path, has_files: bool) -> Result<Self, Failure> {
        let open = |name| {
            let path = folder.join(name);
            let file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path);
            // A killed process may have left it in the page cache, and we are about to rely on it being durable.
            let file = file
                .and_then(|file| file.sync_data().map(|()| file))
                .map_err(Failure::writing(&path))?;
            Ok::<_, Failure>((read(&file).map_err(Failure::reading(&path))?, (path, file)))
        };
        let mut found = [open("synced.0")?, open("synced.1")?];
        sync_folder(folder)?;
        found.sort_by_key(|(record, _)| record.as_ref().map(|record| record.serial));
        let [(_, older), (record, newer)] = found;
        Ok(Self {
            folder: folder.to_owned(),
            record: record.unwrap_or(Record {
                is_damaged: has_files,
                ..Record::default()
            }),
            copies: [older, newer],
            recovering: Some(BTreeMap::new()),
        })
    }

    pub fn of(&self, file: &Path) -> u64 {
        self.record
            .files
            .get(name_of(file))
            .map_or(0, |prefix| prefix.bytes)
    }

    /// Whether the next start would miss `file`. It would, even if nothing in it has been synced yet.
    pub fn expects(&self, file: &Path) -> bool {
        self.record.files.contains_key(name_of(file))
    }

    pub fn prefixes(&self) -> Vec<(PathBuf, Prefix)> {
        self.record
            .files
            .iter()
            .map(|(name, prefix)| (self.folder.join(name), *prefix))
            .collect()
    }

    /// The first `bytes` of `file`. They are read only if the record cannot say, as after a crash.
    pub fn prefix(&self, file: &Path, bytes: u64) -> Prefix {
        match self.record.files.get(name_of(file)) {
            _ if bytes == 0 => Prefix::EMPTY,
            Some(known) if known.bytes == bytes && known.checksum.is_some() => *known,
            _ => Prefix::read(file, bytes, |_| Ok(())).unwrap_or(Prefix {
                bytes,
                checksum: None,
            }),
        }
    }

    pub fn copies(&self) -> [PathBuf; 2] {
        self.copies.each_ref().map(|(path, _)| path.clone())
    }

    pub fn is_damaged(&self) -> bool {
        self.record.is_damaged
    }

    pub fn is_recovered(&self) -> bool {
        self.recovering.is_none()
    }

    /// Call before anything damaged is cut or set aside, since that destroys the evidence.
    pub fn mark_damaged(&mut self) -> Result<(), Failure> {
        if std::mem::replace(&mut self.record.is_damaged, true) {
            Ok(())
        } else {
            self.save_both()
        }
    }

    /// Starts afresh from a recovered log, whose replicas have been made blank if it was damaged. `lengths` are
    /// those of its files, which the engine may since have padded if it has written to them.
    pub fn finish_recovery(&mut self, lengths: Vec<(&Path, u64)>) -> Result<(), Failure> {
        let mut files = self.recovering.take().unwrap_or_default();
        for (file, bytes) in lengths {
            files
                .entry(name_of(file).into())
                .or_insert_with(|| self.prefix(file, bytes));
        }
        (self.record.files, self.record.is_damaged) = (files, false);
        self.save_both()
    }

    /// That much of `file` is durable.
    pub fn set(&mut self, file: &Path, prefix: Prefix) -> Result<(), Failure> {
        let name = name_of(file);
        if let Some(gathered) = &mut self.recovering {
            gathered.insert(name.to_owned(), prefix);
            return Ok(());
        }
        let is_distrusted = self
            .record
            .files
            .get(name)
            .is_some_and(|known| known.checksum.is_none());
        let prefix = Prefix {
            checksum: prefix.checksum.filter(|_| !is_distrusted),
            ..prefix
        };
        let before = self
            .record
            .files
            .insert(name.to_owned(), prefix)
            .unwrap_or(Prefix::EMPTY);
        if before == prefix {
            Ok(())
        } else {
            self.save()
        }
    }

    /// Call before the engine deletes or reuses `file`.
    pub fn forget(&mut self, file: &Path) -> Result<(), Failure> {
        self.record
            .files
            .remove(name_of(file))
            .map_or(Ok(()), |_| self.save())
    }

    /// Has the next start take `file` as it finds it. If the damage is in entries that no replica needs any more,
    /// every later scrub would otherwise find it again.
    pub fn distrust(&mut self, file: &Path) -> Result<(), Failure> {
        self.record
            .files
            .entry(name_of(file).into())
            .and_modify(|prefix| prefix.checksum = None);
        self.save_both()
    }

    /// Afterwards even the loss of either copy hides nothing that has been synced so far.
    pub fn save_both(&mut self) -> Result<(), Failure> {
        self.save().and_then(|()| self.save())
    }

    fn save(&mut self) -> Result<(), Failure> {
        self.record.serial += 1;
        let mut bytes = checksummed::encode_after(vec![0; 4], &self.record);
        let length = bytes.len() as u32 - 4;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let (path, file) = &self.copies[0];
        file.write_all_at(&bytes, 0)
            .and_then(|()| file.sync_data())
            .map_err(Failure::writing(path))?;
        self.copies.reverse();
        Ok(())
    }
}

/// `None` if the copy is new, torn or damaged.
fn read(file: &File) -> io::Result<Option<Record>> {
    let mut bytes = vec![0; file.metadata()?.len as usize];
    match file.read_exact_at(&mut bytes, 0) {
        Err(error) if super::is_unreadable(&error) || error.kind() == ErrorKind::UnexpectedEof => {
            return Ok(None);
        }
        outcome => outcome?,
    }
    let checksummed = bytes
        .split_first_chunk()
        .and_then(|(len, rest)| rest.get(..u32::from_le_bytes(*len) as usize));
    Ok(checksummed.and_then(|checksummed| checksummed::decode(checksummed).ok()))
}

fn name_of(file: &Path) -> &str {
    file.file_name()
        .and_then(|name| name.to_str())
        .expect("the engine names its files in ASCII")
}
