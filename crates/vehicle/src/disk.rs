//! An outbox that survives a power cut: a [`MemoryOutbox`], and a file of checksummed records.
//!
//! ```text
//! file:   "wrenfield outbox" | version 1 | records
//! record: length 2 | postcard of Record | XXH3 of both 8
//! ```
//!
//! Each report costs one synced write. A release costs none: it rides on the next record, and if
//! power fails first, the next ack releases the same reports again.

use std::{
    collections::VecDeque,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use wire::{MAX_REPORT_BYTES, Position, SignedHandshakeKey};
use xxhash_rust::xxh3::xxh3_64;

use crate::{MemoryOutbox, Outbox, PushError};

const MAGIC: &[u8] = b"wrenfield outbox";
const VERSION: u8 = 2;
const FILE: &str = "reports";
const LONGEST_RECORD_BYTES: usize = MAX_REPORT_BYTES + 256;
/// The file is rewritten once it has grown by its own size and this much more.
const SLACK_BYTES: usize = 256 << 10;

/// A bounded outbox in a directory of its own.
pub struct DiskOutbox {
    directory: PathBuf,
    capacity: usize,
    memory: MemoryOutbox,
    /// The front report's serial number. Unlike its sequence number, it is known from the start.
    front: u64,
    /// `None` after a failed write, when what the file holds is in doubt and it must be rewritten.
    file: Option<File>,
    room_bytes: usize,
    has_unwritten_release: bool,
    damaged_bytes: usize,
    _lock: File,
}

/// Every record says where the front is, so any one of them can be lost without misleading the rest.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record<'a> {
    front: u64,
    position: Option<Position>,
    handshake_key: Option<SignedHandshakeKey>,
    /// A serial number, and the report.
    #[serde(borrow)]
    report: Option<(u64, &'a [u8])>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using the outbox in {0}; stop it, or give this one its own directory")]
    InUse(PathBuf),
    #[error("{0} is not an outbox of version {VERSION}; use the program that wrote it, or move it away")]
    UnknownFormat(PathBuf),
    #[error("cannot open the outbox in {0}: {1}")]
    Storage(PathBuf, io::Error),
}

impl DiskOutbox {
    /// Opens the outbox in `directory`, or makes one. It takes no more while it holds `capacity` reports.
    pub fn open(directory: impl AsRef<Path>, capacity: usize) -> Result<Self, OpenError> {
        let directory = directory.as_ref();
        let failed = |error| OpenError::Storage(directory.into(), error);
        create_directory(&std::path::absolute(directory).map_err(failed)?).map_err(failed)?;
        let lock = File::create(directory.join("lock")).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(directory.into()),
            TryLockError::Error(error) => failed(error),
        })?;

        let mut outbox = Self {
            directory: directory.into(),
            capacity,
            memory: MemoryOutbox::new(usize::MAX),
            front: 0,
            file: None,
            room_bytes: 0,
            has_unwritten_release: false,
            damaged_bytes: 0,
            _lock: lock,
        };
        match read_durable(&directory.join(FILE)) {
            Ok(bytes) => match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
                Some((&VERSION, records)) => outbox.recover(records).map_err(failed)?,
                _ => return Err(OpenError::UnknownFormat(directory.join(FILE))),
            },
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(failed(error)),
        }
        Ok(outbox)
    }

    /// How much of the file was unreadable when it was opened, and so may have held reports. A broken
    /// last record is not counted: it looks just like a push that a power cut stopped from returning.
    pub fn damaged_bytes(&self) -> usize {
        self.damaged_bytes
    }

    /// Steps over damage rather than refuse to start: nobody is there to repair a vehicle's flash.
    fn recover(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let mut reports = VecDeque::new();
        let mut skipped_bytes = 0;
        while let Some((_, rest)) = bytes.split_first() {
            let Some((record, after)) = Record::read(bytes) else {
                (bytes, skipped_bytes) = (rest, skipped_bytes + 1);
                continue;
            };
            bytes = after;
            self.damaged_bytes = skipped_bytes;
            reports.extend(record.report);
            while reports.pop_front_if(|(serial, _)| *serial < record.front).is_some() {}
            record.position.map(|position| self.memory.number_from(position)).transpose()?;
            record.handshake_key.map(|key| self.memory.save_handshake_key(key)).transpose()?;
        }
        if skipped_bytes - self.damaged_bytes > LONGEST_RECORD_BYTES {
            self.damaged_bytes = skipped_bytes;
        }
        reports.into_iter().try_for_each(|(_, report)| self.memory.push(report)).map_err(io::Error::other)
    }

    /// A record of the outbox as it stands.
    fn state(&self) -> Record<'static> {
        Record { front: self.front, position: self.memory.position(), handshake_key: None, report: None }
    }

    fn append(&mut self, record: Record<'_>) -> io::Result<()> {
        let mut bytes = Vec::new();
        record.write(&mut bytes);
        let mut file = match self.file.take() {
            Some(file) if bytes.len() <= self.room_bytes => file,
            _ => self.rewrite()?,
        };
        file.write_all(&bytes)?;
        file.sync_data()?;
        self.room_bytes -= bytes.len();
        (self.file, self.has_unwritten_release) = (Some(file), false);
        Ok(())
    }

    /// Replaces the file, all or nothing, with one that holds only what is still wanted.
    fn rewrite(&mut self) -> io::Result<File> {
        let mut bytes = [MAGIC, &[VERSION]].concat();
        Record { handshake_key: self.memory.handshake_key(), ..self.state() }.write(&mut bytes);
        for (index, serial) in (self.front..).take(self.len()).enumerate() {
            let write =
                |report: &[u8]| Record { report: Some((serial, report)), ..self.state() }.write(&mut bytes);
            self.with_report(index, write);
        }
        let draft = self.directory.join(FILE).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(draft, self.directory.join(FILE))?;
        File::open(&self.directory)?.sync_all()?;
        self.room_bytes = bytes.len() + SLACK_BYTES;
        Ok(file)
    }
}

impl Outbox for DiskOutbox {
    type Error = io::Error;

    fn push(&mut self, report: &[u8]) -> Result<(), PushError<io::Error>> {
        PushError::check(report, self.len(), self.capacity)?;
        self.append(Record { report: Some((self.front + self.len() as u64, report)), ..self.state() })?;
        self.memory.push(report)
    }

    fn len(&self) -> usize {
        self.memory.len()
    }

    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> R {
        self.memory.with_report(index, read)
    }

    fn position(&self) -> Option<Position> {
        self.memory.position()
    }

    fn number_from(&mut self, position: Position) -> io::Result<()> {
        self.append(Record { position: Some(position), ..self.state() })?;
        self.memory.number_from(position)
    }

    fn release(&mut self, count: usize, position: Position) -> io::Result<()> {
        self.front += count as u64;
        self.has_unwritten_release = true;
        self.memory.release(count, position)
    }

    fn handshake_key(&self) -> Option<SignedHandshakeKey> {
        self.memory.handshake_key()
    }

    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> io::Result<()> {
        self.append(Record { handshake_key: Some(key), ..self.state() })?;
        self.memory.save_handshake_key(key)
    }
}

impl Drop for DiskOutbox {
    fn drop(&mut self) {
        if self.has_unwritten_release {
            // A failure here is no worse than a power cut.
            let _ = self.append(self.state());
        }
    }
}

impl<'a> Record<'a> {
    fn write(&self, out: &mut Vec<u8>) {
        let body = postcard::to_stdvec(self).expect("a record has nothing that cannot be encoded");
        let start = out.len();
        out.extend((body.len() as u16).to_be_bytes());
        out.extend(body);
        out.extend(xxh3_64(&out[start..]).to_be_bytes());
    }

    /// The record at the start of `bytes`, if there is a sound one, and what follows it.
    fn read(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let length = 2 + usize::from(u16::from_be_bytes(*bytes.first_chunk()?));
        let (checked, rest) = bytes.split_at_checked(length).filter(|_| length <= LONGEST_RECORD_BYTES)?;
        let (checksum, rest) = rest.split_first_chunk()?;
        if xxh3_64(checked) != u64::from_be_bytes(*checksum) {
            return None;
        }
        Some((postcard::from_bytes(&checked[2..]).ok()?, rest))
    }
}

/// The last process may have died between a write and its sync, and what is read here will be sent.
fn read_durable(path: &Path) -> io::Result<Vec<u8>> {
    File::open(path)?.sync_data()?;
    fs::read(path)
}

/// Like `create_dir_all`, but what it makes survives a power cut.
fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    fs::create_dir(path)?;
    File::open(parent)?.sync_all()
}
