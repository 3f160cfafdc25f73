//! How much of each log file has been synced, kept apart from the log, so that damage cannot pass for a torn write.
//!
//! Both leave a bad checksum. But a torn write was promised to nobody, and a replica that has lost a synced one
//! must not count as if it remembered. So each file's synced length is recorded after every sync, and a log that
//! turns out shorter than that is damaged.
//!
//! To sync the record each time would double the syncs that an ack waits for. It is synced within a second,
//! whenever the set of files changes, and before a [critical](replication::LogWrite::is_critical) write counts.
//!
//! There are two copies. Unsynced writes go to only one of them, so a power cut always leaves the other.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::Duration,
};

use history::sync_folder;
use host::{fs::File, time::Instant};
use serde::{Deserialize, Serialize};

use crate::{Failure, sealed};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// A copy is written in whole blocks, so that it seldom grows, and a full disk seldom refuses it.
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Record {
    /// Rises with each write. The higher of the two copies holds.
    serial: u64,
    /// Damage has been found, and the replicas have yet to be made blank.
    is_damaged: bool,
    /// By file name.
    bytes: BTreeMap<String, u64>,
}

pub struct SyncedLengths {
    record: Record,
    /// The first is written next. The second is durable.
    copies: [(PathBuf, File); 2],
    /// While the log is being recovered, the record stays as it was found, and lengths are gathered here.
    recovering: Option<BTreeMap<String, u64>>,
    unsynced_since: Option<Instant>,
}

impl SyncedLengths {
    /// A log that `has_files` but no readable record may have lost anything, so it counts as damaged.
    pub fn open(folder: &Path, has_files: bool) -> Result<Self, Failure> {
        let open = |name| {
            let path = folder.join(name);
            let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
            // A killed process may have left it in the page cache, and we are about to rely on it being durable.
            let file =
                file.and_then(|file| file.sync_data().map(|()| file)).map_err(Failure::writing(&path))?;
            Ok::<_, Failure>((read(&file).map_err(Failure::reading(&path))?, (path, file)))
        };
        let mut found = [open("synced.0")?, open("synced.1")?];
        sync_folder(folder)?;
        found.sort_by_key(|(record, _)| record.as_ref().map(|record| record.serial));
        let [(_, older), (record, newer)] = found;
        Ok(Self {
            record: record.unwrap_or(Record { is_damaged: has_files, ..Record::default() }),
            copies: [older, newer],
            recovering: Some(BTreeMap::new()),
            unsynced_since: None,
        })
    }

    pub fn of(&self, file: &Path) -> u64 {
        self.record.bytes.get(name_of(file)).copied().unwrap_or(0)
    }

    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.record.bytes.keys().map(String::as_str)
    }

    pub fn is_damaged(&self) -> bool {
        self.record.is_damaged
    }

    /// Call before anything damaged is cut or set aside, since that destroys the evidence.
    pub fn mark_damaged(&mut self) -> Result<(), Failure> {
        if std::mem::replace(&mut self.record.is_damaged, true) { Ok(()) } else { self.sync_both() }
    }

    /// Starts afresh from a recovered log, whose replicas have been made blank if it was damaged. `lengths` are
    /// those of its files, which the engine may since have padded if it has written to them.
    pub fn finish_recovery(&mut self, lengths: Vec<(&Path, u64)>) -> Result<(), Failure> {
        let mut bytes =
            BTreeMap::from_iter(lengths.into_iter().map(|(file, len)| (name_of(file).into(), len)));
        bytes.extend(self.recovering.take().into_iter().flatten());
        (self.record.bytes, self.record.is_damaged) = (bytes, false);
        self.sync_both()
    }

    /// The first `bytes` of `file` are durable.
    pub fn set(&mut self, file: &Path, bytes: u64) -> Result<(), Failure> {
        let name = name_of(file);
        if let Some(gathered) = &mut self.recovering {
            gathered.insert(name.to_owned(), bytes);
            return Ok(());
        }
        let is_new = self.record.bytes.insert(name.to_owned(), bytes).is_none();
        self.write()?;
        if is_new { self.sync() } else { Ok(()) }
    }

    /// Call before the engine deletes or reuses `file`.
    pub fn forget(&mut self, file: &Path) -> Result<(), Failure> {
        if self.record.bytes.remove(name_of(file)).is_none() {
            return Ok(());
        }
        self.write().and_then(|()| self.sync())
    }

    /// When [`Self::sync`] is next due, if anything awaits it.
    pub fn sync_due(&self) -> Option<Instant> {
        self.unsynced_since.map(|since| since + SYNC_INTERVAL)
    }

    pub fn sync(&mut self) -> Result<(), Failure> {
        if self.unsynced_since.is_some() {
            let (path, file) = &self.copies[0];
            file.sync_data().map_err(Failure::writing(path))?;
            self.unsynced_since = None;
            self.copies.reverse();
        }
        Ok(())
    }

    /// Afterwards even the loss of either copy hides nothing that has been synced so far.
    pub fn sync_both(&mut self) -> Result<(), Failure> {
        (0..2).try_for_each(|_| self.write().and_then(|()| self.sync()))
    }

    fn write(&mut self) -> Result<(), Failure> {
        self.record.serial += 1;
        let mut bytes = sealed::seal_after(vec![0; 4], &self.record);
        let length = bytes.len() as u32 - 4;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        self.unsynced_since.get_or_insert_with(Instant::now);
        let (path, file) = &self.copies[0];
        file.write_all_at(&bytes, 0).map_err(Failure::writing(path))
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
    let checksummed =
        bytes.split_first_chunk().and_then(|(len, rest)| rest.get(..u32::from_le_bytes(*len) as usize));
    Ok(checksummed.and_then(|checksummed| sealed::unseal(checksummed).ok()))
}

fn name_of(file: &Path) -> &str {
    file.file_name().and_then(|name| name.to_str()).expect("the engine names its files in ASCII")
}
