//! How much of each log file has been synced, kept apart from the log, so that damage cannot pass for a torn write.
//!
//! Both leave a bad checksum. But a torn write was promised to nobody, and a replica that has lost a synced one
//! must not count as if it remembered. So each file's synced length is recorded after every sync, and a log that
//! turns out shorter than that is damaged.
//!
//! The record is synced after the log and before the write counts. Synced together, either could reach the disk
//! first, and a power cut would look like damage. But the log's next write may overlap it.
//!
//! There are two copies, written in turn, so a power cut always leaves one. A
//! [critical](replication::LogWrite::is_critical) write goes in both.
//!
//! If the newer copy is torn or damaged, the older is a write behind. So each begins with a [`Stamp`], in a sector
//! of its own, which a power cut cannot tear. If that is lost too, the log may have lost anything.
//!
//! ```text
//! length 4 | stamp | zeros to byte 512 | length 4 | record | zeros to a multiple of 4 KiB
//! ```

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use host::fs::File;
use segments::sync_folder;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::prefix::Prefix;
use crate::{
    Failure,
    disk::{checksummed, unreadable::GiveUp},
};

/// A copy is written in whole blocks, so that it seldom grows, and a full disk seldom refuses it.
const BLOCK_BYTES: usize = 4096;

const SECTOR_BYTES: usize = 512;

const COPIES: [&str; 2] = ["synced.0", "synced.1"];

/// Where the log ended when a record was written.
#[derive(Serialize, Deserialize)]
struct Stamp {
    serial: u64,
    newest: Option<(String, Prefix)>,
}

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
    is_saved: bool,
}

impl SyncedLengths {
    /// A log that `has_files` but has lost a whole copy of its record may have lost anything, so it counts as damaged.
    pub fn open(folder: &Path, has_files: bool, give_up: GiveUp) -> Result<Self, Failure> {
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
            Ok::<_, Failure>((
                read(&file, give_up).map_err(Failure::reading(&path))?,
                (path, file),
            ))
        };
        let mut found = [open(COPIES[0])?, open(COPIES[1])?];
        sync_folder(folder)?;
        found.sort_by_key(|((_, record), _)| record.as_ref().map(|record| record.serial));
        let [((stamp, spare), older), ((_, record), newer)] = found;
        let is_any_lost = record.is_none() || spare.is_none() && stamp.is_none();
        let mut record = record.unwrap_or_default();
        record.is_damaged |= has_files && is_any_lost;
        if let Some(stamp) = stamp.filter(|stamp| stamp.serial > record.serial) {
            record.files.extend(stamp.newest);
        }
        Ok(Self {
            folder: folder.to_owned(),
            record,
            copies: [older, newer],
            recovering: Some(BTreeMap::new()),
            is_saved: true,
        })
    }

    /// What the later copy says was synced, without changing either. `None` if there is no sound copy.
    pub fn peek(folder: &Path) -> Result<Option<Vec<(PathBuf, Prefix)>>, Failure> {
        let mut records = Vec::<Record>::new();
        for path in COPIES.map(|it| folder.join(it)) {
            match host::fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                read => records.extend(unframe(
                    &read.map_err(Failure::reading(&path))?,
                    SECTOR_BYTES,
                )),
            }
        }
        let in_folder = |(name, prefix)| (folder.join(name), prefix);
        let later = records.into_iter().max_by_key(|it| it.serial);
        Ok(later.map(|it| it.files.into_iter().map(in_folder).collect()))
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

    /// That much of `file` is durable. The next save records it.
    pub fn set(&mut self, file: &Path, prefix: Prefix) {
        let name = name_of(file);
        if let Some(gathered) = &mut self.recovering {
            gathered.insert(name.to_owned(), prefix);
            return;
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
        self.is_saved &= before == prefix;
    }

    pub fn save_if_changed(&mut self) -> Result<(), Failure> {
        if self.is_saved { Ok(()) } else { self.save() }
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
        let mut files = self.record.files.iter();
        let newest = files.rfind(|(name, _)| name.ends_with(".raftlog"));
        let mut bytes = frame(&Stamp {
            serial: self.record.serial,
            newest: newest.map(|(name, prefix)| (name.clone(), *prefix)),
        });
        bytes.resize(SECTOR_BYTES, 0);
        bytes.extend(frame(&self.record));
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let (path, file) = &self.copies[0];
        file.write_all_at(&bytes, 0)
            .and_then(|()| file.sync_data())
            .map_err(Failure::writing(path))?;
        self.copies.reverse();
        self.is_saved = true;
        Ok(())
    }
}

fn frame(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = checksummed::encode_after(vec![0; 4], value);
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

fn unframe<T: DeserializeOwned>(bytes: &[u8], offset: usize) -> Option<T> {
    let (length, rest) = bytes.get(offset..)?.split_first_chunk()?;
    checksummed::decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()
}

/// Each is `None` if it is new, torn or damaged.
fn read(file: &File, give_up: GiveUp) -> io::Result<(Option<Stamp>, Option<Record>)> {
    let mut bytes = vec![0; file.metadata()?.len as usize];
    match file.read_exact_at(&mut bytes, 0) {
        Err(error) if give_up.covers(&error) => Ok((None, None)),
        read => read.map(|()| (unframe(&bytes, 0), unframe(&bytes, SECTOR_BYTES))),
    }
}

fn name_of(file: &Path) -> &str {
    file.file_name()
        .and_then(|name| name.to_str())
        .expect("the engine names its files in ASCII")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_keeps_its_format() {
        golden::check::<(Stamp, Record)>("synced");
    }
}
