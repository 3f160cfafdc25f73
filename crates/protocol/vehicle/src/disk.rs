//! An outbox in a file: a [`FlashOutbox`] whose flash is that file, so it survives the same faults.
//!
//! Each report, or batch of them, costs one sync. A release is not synced: if power fails first, the next ack releases
//! the same reports again.
//!
//! A read that fails says nothing of what the file holds. So nothing is written after one, until the outbox is opened again.

use std::{
    cell::RefCell,
    fs::{self, File, TryLockError},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use wire::{MAX_REPORT_BYTES, Position, SignedHandshakeKey, VehicleCertificate};

use crate::{
    Clock, Damage, Flash, FlashError, FlashOutbox, Geometry, Outbox, PushError, Reading,
    flash::OVERHEAD_BYTES,
};

const FILE: &str = "reports";
/// How the files of versions 1 and 2 began.
const OLD_HEADER: [u8; 16] = *b"wrenfield outbox";
const SECTOR_BYTES: u32 = 16 << 10;
const LONGEST_REPORTS_PER_SECTOR: usize =
    (SECTOR_BYTES as usize - 256) / (MAX_REPORT_BYTES + OVERHEAD_BYTES);
/// Two hold checkpoints, one at each end is part used, one is the spare, and one may be bad.
const SPARE_SECTORS: usize = 6;
/// The file is addressed with 32 bits.
const MAX_SECTORS: usize = (u32::MAX / SECTOR_BYTES) as usize;

/// A bounded outbox in a directory of its own.
pub struct DiskOutbox {
    outbox: FlashOutbox<FileFlash>,
    directory: PathBuf,
    capacity: usize,
    unreadable: Unreadable,
    last_lost: Range<u64>,
}

/// The error of the first read that failed.
type Unreadable = Arc<OnceLock<io::Error>>;

fn check_read(unreadable: &Unreadable) -> io::Result<()> {
    let Some(error) = unreadable.get() else {
        return Ok(());
    };
    let advice = format!(
        "{error}. The reports that it has taken are kept. If the disk does not recover, give up what it cannot read: \
         run `dd if={FILE} of=copy conv=noerror,sync && mv copy {FILE}` in the outbox's directory"
    );
    Err(io::Error::new(error.kind(), advice))
}

/// Why the outbox in a directory could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process holds its lock.
    #[error(
        "another process is using the outbox in {0}; stop it, or give this one its own directory"
    )]
    InUse(PathBuf),
    /// Its contents cannot be taken up.
    #[error("cannot use the outbox in {0}: {1}")]
    Refused(PathBuf, FlashError),
    /// The directory or the file could not be opened.
    #[error("cannot open the outbox in {0}: {1}")]
    Storage(PathBuf, io::Error),
}

impl DiskOutbox {
    /// Opens `owner`'s outbox in `directory`, or makes one. It takes no more while it holds `capacity`
    /// reports. Its file has room for that many of the longest, up to 4 GiB, and is all read at this point.
    pub fn open(
        directory: impl AsRef<Path>,
        owner: &VehicleCertificate,
        capacity: usize,
    ) -> Result<Self, OpenError> {
        let directory = directory.as_ref();
        let failed = |error| OpenError::Storage(directory.into(), error);
        let refused = |error| OpenError::Refused(directory.into(), error);
        create_directory(&std::path::absolute(directory).map_err(failed)?).map_err(failed)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(directory.join(FILE));
        let file = file.map_err(failed)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(directory.into()),
            TryLockError::Error(error) => failed(error),
        })?;
        let mut header = [0; _];
        if file.read_exact_at(&mut header, 0).is_ok() && header == OLD_HEADER {
            return Err(refused(FlashError::UnknownFormat));
        }
        let flash = FileFlash::new(file, capacity).map_err(failed)?;
        File::open(directory)
            .and_then(|directory| directory.sync_all())
            .map_err(failed)?;
        let unreadable = Arc::clone(&flash.unreadable);
        let outbox = FlashOutbox::open(flash, owner);
        check_read(&unreadable).map_err(failed)?;
        Ok(Self {
            outbox: outbox.map_err(refused)?,
            directory: directory.into(),
            capacity,
            unreadable,
            last_lost: 0..0,
        })
    }

    /// What failing storage has cost it so far.
    pub fn damage(&self) -> Damage {
        self.outbox.damage()
    }

    /// How many reports it has taken in its whole life. It is stored with each, so no crash can set the two apart.
    pub fn taken(&self) -> u64 {
        self.outbox.next_serial()
    }

    /// Which of those it last gave up for lost, since it was opened.
    pub fn last_lost(&self) -> Range<u64> {
        self.last_lost.clone()
    }

    /// Whether the file is known to lack the last that it took, as after a push that failed. That one is counted only until
    /// the outbox is opened again, unless it has been given up for lost by then.
    pub fn lacks_its_newest(&self) -> bool {
        let newest = self.len().checked_sub(1);
        newest.is_some_and(|it| self.with_report(it, |_| ()).is_none())
            && self.unreadable.get().is_none()
    }

    /// Makes a change, which counts for nothing if any read has failed.
    fn change<T>(
        &mut self,
        change: impl FnOnce(&mut FlashOutbox<FileFlash>) -> Result<T, FlashError>,
    ) -> io::Result<T> {
        check_read(&self.unreadable)?;
        let result = change(&mut self.outbox);
        check_read(&self.unreadable)?;
        result.map_err(|error| self.explain(error))
    }

    /// The system's own error says more than ours, such as that the disk is full.
    fn explain(&mut self, error: FlashError) -> io::Error {
        self.outbox
            .flash()
            .last_error
            .take()
            .unwrap_or_else(|| io::Error::other(error))
    }
}

impl Outbox for DiskOutbox {
    type Error = io::Error;

    fn push(&mut self, report: &[u8]) -> Result<(), PushError<io::Error>> {
        self.push_dated(report, 0)
    }

    fn push_dated(&mut self, report: &[u8], made: u32) -> Result<(), PushError<io::Error>> {
        PushError::check(report, self.len(), self.capacity)?;
        self.change(|outbox| match outbox.push_dated(report, made) {
            Ok(()) => Ok(Ok(())),
            Err(PushError::Length(length)) => Ok(Err(PushError::Length(length))),
            Err(PushError::Full) => Ok(Err(PushError::Full)),
            Err(PushError::Storage(error)) => Err(error),
        })?
    }

    fn together<T>(&mut self, pushes: impl FnOnce(&mut Self) -> T) -> io::Result<T> {
        self.outbox.flash().puts_off_syncs = true;
        let pushed = pushes(self);
        let flash = self.outbox.flash();
        flash.puts_off_syncs = false;
        match flash.sync() {
            true => Ok(pushed),
            false => Err(self.explain(FlashError::NotWritten)),
        }
    }

    fn len(&self) -> usize {
        self.outbox.len()
    }

    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> Option<R> {
        self.outbox.with_report(index, read)
    }

    fn with_dated_report<R>(&self, index: usize, read: impl FnOnce(&[u8], u32) -> R) -> Option<R> {
        self.outbox.with_dated_report(index, read)
    }

    fn examine<R>(&mut self, index: usize, read: impl Fn(&[u8]) -> R) -> io::Result<Reading<R>> {
        self.change(|outbox| outbox.examine(index, read))
    }

    fn last_dated(&self, latest: u32) -> Option<(usize, u32)> {
        self.outbox.last_dated(latest)
    }

    fn discard_holes(&mut self) -> io::Result<usize> {
        let front = self.taken() - self.len() as u64;
        let count = self.change(Outbox::discard_holes)?;
        self.last_lost = front..front + count as u64;
        Ok(count)
    }

    fn released(&self) -> Option<u64> {
        self.outbox.released()
    }

    fn countable(&self) -> usize {
        self.outbox.countable()
    }

    fn position(&self) -> Option<Position> {
        self.outbox.position()
    }

    fn number_from(&mut self, position: Position) -> io::Result<()> {
        self.change(|outbox| outbox.number_from(position))
    }

    fn release(&mut self, count: usize, position: Position) -> io::Result<()> {
        self.change(|outbox| outbox.release(count, position))
    }

    fn count_unchecked(&mut self, count: usize) {
        self.outbox.count_unchecked(count);
    }

    fn directory(&self) -> Option<&Path> {
        Some(&self.directory)
    }

    fn clock(&self) -> Clock {
        self.outbox.clock()
    }

    fn save_clock(&mut self, clock: Clock) -> io::Result<()> {
        self.change(|outbox| outbox.save_clock(clock))
    }

    fn handshake_key(&self) -> Option<SignedHandshakeKey> {
        self.outbox.handshake_key()
    }

    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> io::Result<()> {
        self.change(|outbox| outbox.save_handshake_key(key))
    }
}

/// Every bit is stored inverted, so that what the file has yet to use reads as erased.
struct FileFlash {
    file: File,
    sectors: u32,
    last_error: Option<io::Error>,
    unreadable: Unreadable,
    puts_off_syncs: bool,
    /// Until the first write, the sector last read and its bytes. A scan makes millions of short reads, and a new outbox
    /// scans again before it writes.
    scanned: Option<RefCell<(u32, Vec<u8>)>>,
}

impl FileFlash {
    /// The file never shrinks, since any sector may hold a report.
    fn new(file: File, capacity: usize) -> io::Result<Self> {
        let wanted = capacity.div_ceil(LONGEST_REPORTS_PER_SECTOR) + SPARE_SECTORS;
        let present = file.metadata()?.len().div_ceil(SECTOR_BYTES.into()) as usize;
        let sectors = wanted.max(present).min(MAX_SECTORS) as u32;
        file.set_len((sectors * SECTOR_BYTES).into())?;
        // The last process may have died between a write and its sync, and what is read here will be sent.
        file.sync_all()?;
        Ok(Self {
            file,
            sectors,
            last_error: None,
            unreadable: Unreadable::default(),
            puts_off_syncs: false,
            scanned: Some(RefCell::new((u32::MAX, vec![0; SECTOR_BYTES as usize]))),
        })
    }

    fn read_file(&self, address: u32, bytes: &mut [u8]) {
        match self.file.read_exact_at(bytes, address.into()) {
            Ok(()) => bytes.iter_mut().for_each(|byte| *byte = !*byte),
            Err(error) => {
                self.unreadable.get_or_init(|| error);
                bytes.fill(0);
            }
        }
    }
}

impl Flash for FileFlash {
    fn geometry(&self) -> Geometry {
        Geometry {
            sector_bytes: SECTOR_BYTES,
            sectors: self.sectors,
            write_bytes: 1,
        }
    }

    fn read(&self, address: u32, bytes: &mut [u8]) {
        let Some(scanned) = &self.scanned else {
            return self.read_file(address, bytes);
        };
        let ((start, sector), offset) = (&mut *scanned.borrow_mut(), address % SECTOR_BYTES);
        if std::mem::replace(start, address - offset) != address - offset {
            self.read_file(*start, sector);
        }
        bytes.copy_from_slice(&sector[offset as usize..][..bytes.len()]);
    }

    fn write(&mut self, address: u32, bytes: &[u8]) {
        self.scanned = None;
        if self.unreadable.get().is_some() {
            return;
        }
        let inverted = Vec::from_iter(bytes.iter().map(|byte| !byte));
        if let Err(error) = self.file.write_all_at(&inverted, address.into()) {
            self.last_error = Some(error);
        }
    }

    fn erase(&mut self, address: u32) {
        self.write(address, &[0xff; SECTOR_BYTES as usize]);
    }

    fn can_misread(&self) -> bool {
        false
    }

    fn sync(&mut self) -> bool {
        self.file
            .sync_data()
            .map_err(|error| self.last_error = Some(error))
            .is_ok()
    }

    fn sync_report(&mut self) -> bool {
        self.puts_off_syncs || self.sync()
    }
}

/// Like `create_dir_all`, but what it makes survives a power cut.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_directory(parent)?;
    fs::create_dir(path)?;
    File::open(parent)?.sync_all()
}
