//! Where an inbox keeps its record: in raw flash, or in a file.

use core::cmp::Reverse;

use super::{InboxRecord, record::Stage};
use crate::{
    Flash, FlashError,
    flash::{reading, survey},
};

/// Keeps one [`InboxRecord`].
pub trait InboxStore {
    /// How its storage fails.
    type Error;

    /// Fills `record` with the last that was saved, or with zeros if none has been.
    fn load(&mut self, record: &mut InboxRecord) -> Result<(), Self::Error>;

    /// It must be durable before this returns. If this fails, or the power does, either it or the last must load.
    fn save(&mut self, record: &InboxRecord) -> Result<(), Self::Error>;
}

/// It divides every sector.
const CHUNK_BYTES: usize = 256;

/// The fewest with which flash that shows no record can be tried: one to stake, and two to take turns.
const LEAST_NEW_SLOTS: u32 = 3;

/// An [`InboxStore`] on a range of raw [`Flash`] of its own, with room for at least three records: 12 KiB, and three sectors.
/// With four, any one may be dead from the start. Room for two will do only if it already has a record.
///
/// Each save erases the next slot in a ring, and a command takes four. So four slots of 100,000 cycles last for
/// 100,000 commands. One wrong bit in a slot is corrected, and the loss of a whole slot repeats no command that is finished.
pub struct FlashStore<F> {
    flash: F,
    slot_bytes: u32,
    slots: u32,
    /// The slot of the last record, which no save may touch.
    current: Option<u32>,
}

impl<F: Flash> FlashStore<F> {
    /// Fails with [`FlashError::Geometry`] if the range is too small. So does a load, if it is too small for a new inbox.
    pub fn new(flash: F) -> Result<Self, FlashError> {
        let bytes = flash
            .geometry()
            .usable_bytes()
            .ok_or(FlashError::Geometry)?;
        let sector_bytes = flash.geometry().sector_bytes;
        let slot_bytes = (InboxRecord::BYTES as u32).next_multiple_of(sector_bytes);
        match bytes / slot_bytes {
            ..2 => Err(FlashError::Geometry),
            slots => Ok(Self {
                flash,
                slot_bytes,
                slots,
                current: None,
            }),
        }
    }

    /// Gives the flash back.
    pub fn into_flash(self) -> F {
        self.flash
    }

    /// Says whether the slot has a record, which is then in `record`.
    fn read(&self, slot: u32, record: &mut InboxRecord) -> bool {
        record.fill_with(|bytes| {
            for (address, chunk) in self.addresses(slot).zip(bytes.chunks_mut(CHUNK_BYTES)) {
                self.flash.read(address, chunk);
            }
        })
    }

    /// The serial and the slot of the last record. Of two copies it takes the lower, as that is the later of two slots.
    fn latest(&self, scratch: &mut InboxRecord) -> Result<Option<(u64, u32)>, FlashError> {
        reading::agreed(|| {
            let serial_in = |slot| self.read(slot, scratch).then(|| (scratch.serial(), slot));
            (0..self.slots)
                .filter_map(serial_in)
                .max_by_key(|&(serial, slot)| (serial, Reverse(slot)))
        })
    }

    /// Flash that seemed blank may only be misreading. So it must pass the surveys. Then it stakes an exposed slot, and looks
    /// again once that has answered.
    #[inline(never)] // Its buffer must not be on the stack of a caller that checks a signature.
    fn save_the_first(&mut self, record: &InboxRecord) -> Result<(), FlashError> {
        let scratch = &mut InboxRecord([0; _]);
        'slots: for slot in 0..self.slots {
            for _ in 0..survey::ROUNDS {
                if !self.is_exposed(slot)
                    || !survey::reads_its_cells(&mut self.flash, slot * self.slot_bytes)
                {
                    continue 'slots;
                } else if self.latest(scratch)?.is_some() {
                    return Err(FlashError::Unsteady);
                }
            }
            // Once each bit has read both ways, no fault that lasts can hide another record.
            (scratch.0.iter_mut().zip(&record.0)).for_each(|(to, it)| *to = !it);
            if self.write(slot, scratch) && self.write(slot, record) {
                let is_alone = self.latest(scratch)? == Some((record.serial(), slot));
                self.current = is_alone.then_some(slot);
                return self.current.map(drop).ok_or(FlashError::Unsteady);
            }
            // Or a record with one stuck bit would be taken for an earlier one.
            self.erase(slot);
        }
        Err(FlashError::NotWritten)
    }

    /// Whether a first save may erase this slot. No two in a row are exposed, and a finished record goes to another first.
    fn is_exposed(&self, slot: u32) -> bool {
        slot.is_multiple_of(2) && slot + 1 != self.slots && self.slots >= LEAST_NEW_SLOTS
    }

    /// Tries each slot but the current one, from `first` on.
    fn save_from(&mut self, first: u32, record: &InboxRecord) -> Result<u32, FlashError> {
        let (slots, current) = (self.slots, self.current);
        let ring = (first..first + slots).map(|it| it % slots);
        let mut others = ring.filter(|slot| Some(*slot) != current);
        let written = others.find(|slot| self.write(*slot, record));
        Ok(*self.current.insert(written.ok_or(FlashError::NotWritten)?))
    }

    fn erase(&mut self, slot: u32) {
        let (start, sector_bytes) = (slot * self.slot_bytes, self.flash.geometry().sector_bytes);
        let sectors = (start..start + self.slot_bytes).step_by(sector_bytes as usize);
        sectors.for_each(|it| self.flash.erase(it));
    }

    fn write(&mut self, slot: u32, record: &InboxRecord) -> bool {
        self.erase(slot);
        let chunks = |it: &Self| it.addresses(slot).zip(record.0.chunks(CHUNK_BYTES));
        // All of it, since a chip that only misreads would otherwise be left with one copy fewer.
        chunks(self).for_each(|(address, chunk)| self.flash.write(address, chunk));
        let is_kept = chunks(self).all(|(address, chunk)| {
            let read_back = &mut [0; CHUNK_BYTES][..chunk.len()];
            self.flash.read(address, read_back);
            read_back == chunk
        });
        is_kept && self.flash.sync()
    }

    fn addresses(&self, slot: u32) -> impl Iterator<Item = u32> + use<F> {
        let start = slot * self.slot_bytes;
        (start..start + self.slot_bytes).step_by(CHUNK_BYTES)
    }
}

impl<F: Flash> InboxStore for FlashStore<F> {
    type Error = FlashError;

    fn load(&mut self, record: &mut InboxRecord) -> Result<(), FlashError> {
        self.current = None;
        match self.latest(record)? {
            Some((_, slot)) if !self.read(slot, record) => return Err(FlashError::Unsteady),
            Some((_, slot)) => self.current = Some(slot),
            None if self.slots < LEAST_NEW_SLOTS => return Err(FlashError::Geometry),
            None => record.0.fill(0),
        }
        Ok(())
    }

    fn save(&mut self, record: &InboxRecord) -> Result<(), FlashError> {
        let Some(current) = self.current else {
            return self.save_the_first(record);
        };
        // The record before a finished one would hand the command over again. So a finished one has two copies, and the
        // first, which is enough to succeed, passes over an exposed slot.
        let (next, is_finished) = ((current + 1) % self.slots, record.stage() == Stage::Done);
        let slot = self.save_from(
            next + u32::from(is_finished && self.is_exposed(next)),
            record,
        )?;
        if is_finished {
            let _ = self.save_from(slot + 1, record);
        }
        Ok(())
    }
}

/// An [`InboxStore`] for tests and demos. It forgets everything when its process ends, and may then repeat a command.
#[cfg(feature = "std")]
#[derive(Default)]
pub struct MemoryStore(Option<Box<InboxRecord>>);

#[cfg(feature = "std")]
impl InboxStore for MemoryStore {
    type Error = core::convert::Infallible;

    fn load(&mut self, record: &mut InboxRecord) -> Result<(), Self::Error> {
        *record = self.0.as_deref().cloned().unwrap_or(InboxRecord([0; _]));
        Ok(())
    }

    fn save(&mut self, record: &InboxRecord) -> Result<(), Self::Error> {
        self.0 = Some(Box::new(record.clone()));
        Ok(())
    }
}

#[cfg(feature = "std")]
pub use file::FileStore;

#[cfg(feature = "std")]
mod file {
    use std::{
        fs::{self, File},
        io::{self, ErrorKind, Write},
        path::{Path, PathBuf},
    };

    use super::{InboxRecord, InboxStore};

    /// An [`InboxStore`] in a file called `inbox`, which is replaced whole.
    pub struct FileStore {
        directory: PathBuf,
        /// Two processes would each hand a command over.
        _lock: File,
    }

    impl FileStore {
        /// Makes `directory` if need be. It may be the outbox's.
        pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
            let directory = std::path::absolute(directory)?;
            crate::disk::create_directory(&directory)?;
            let lock = File::create(directory.join("inbox.lock"))?;
            lock.try_lock().map_err(|error| {
                let place = directory.display();
                io::Error::other(format!("another process has the inbox in {place}: {error}"))
            })?;
            Ok(Self {
                directory,
                _lock: lock,
            })
        }
    }

    impl InboxStore for FileStore {
        type Error = io::Error;

        fn load(&mut self, record: &mut InboxRecord) -> io::Result<()> {
            let file = self.directory.join("inbox");
            // The last process may have died between its rename and its sync.
            File::open(&self.directory)?.sync_all()?;
            *record = match fs::read(&file) {
                Err(error) if error.kind() == ErrorKind::NotFound => InboxRecord([0; _]),
                read => (read?.try_into().ok().map(InboxRecord))
                    .filter(InboxRecord::is_sound)
                    .ok_or_else(|| {
                        io::Error::other(format!(
                            "{} is damaged. Delete it to go on, but its last command may then be handed over again",
                            file.display()
                        ))
                    })?,
            };
            Ok(())
        }

        fn save(&mut self, record: &InboxRecord) -> io::Result<()> {
            let next = self.directory.join("inbox.next");
            let mut file = File::create(&next)?;
            file.write_all(&record.0)?;
            file.sync_all()?;
            fs::rename(next, self.directory.join("inbox"))?;
            File::open(&self.directory)?.sync_all()
        }
    }
}
