//! A file's bytes: those that a read sees, and those that a power cut would leave.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use rand::Rng;

use super::Damage;

/// The most that a disk writes atomically.
const SECTOR_BYTES: usize = 512;
/// The least that the kernel reads, and so what one bad sector makes unreadable.
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct File {
    pub cached: Vec<u8>,
    pub durable: Vec<u8>,
    /// What has been written since the last sync.
    dirty: Vec<Range<usize>>,
    /// The error that reading each of these pages gives, until it is written again.
    bad_pages: BTreeMap<usize, i32>,
    /// Once it has been damaged, what it would otherwise hold. No server can see that.
    pub undamaged: Option<Vec<u8>>,
    /// Whoever has it open holds a clone.
    pub handles: Arc<()>,
}

fn sectors(bytes: &Range<usize>) -> Range<usize> {
    bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES)
}

impl File {
    pub fn read(&self, buffer: &mut [u8], offset: usize) -> io::Result<usize> {
        let [start, end] =
            [offset, offset.saturating_add(buffer.len())].map(|at| at.min(self.cached.len()));
        if let Some((_, errno)) = self
            .bad_pages
            .range(start / PAGE_BYTES..end.div_ceil(PAGE_BYTES))
            .next()
            .filter(|_| start < end)
        {
            return Err(io::Error::from_raw_os_error(*errno));
        }
        buffer[..end - start].copy_from_slice(&self.cached[start..end]);
        Ok(end - start)
    }

    pub fn write(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        self.set_len(self.cached.len().max(range.end));
        self.cached[range.clone()].copy_from_slice(bytes);
        self.bad_pages.retain(|page, _| {
            !(offset.div_ceil(PAGE_BYTES)..range.end / PAGE_BYTES).contains(page)
        });
        if let Some(undamaged) = &mut self.undamaged {
            undamaged.resize(undamaged.len().max(range.end), 0);
            undamaged[range.clone()].copy_from_slice(bytes);
        }
        self.dirty.push(range);
    }

    pub fn set_len(&mut self, len: usize) {
        if len > self.cached.len() {
            self.dirty.push(self.cached.len()..len);
        }
        self.cached.resize(len, 0);
        self.bad_pages.retain(|page, _| page * PAGE_BYTES < len);
    }

    pub fn is_clean(&self) -> bool {
        self.dirty.is_empty() && self.cached.len() == self.durable.len()
    }

    /// Returns the span of the bytes that have become durable.
    pub fn sync(&mut self) -> Range<usize> {
        self.durable.resize(self.cached.len(), 0);
        let dirty = std::mem::take(&mut self.dirty);
        dirty.iter().for_each(|range| self.persist(range.clone()));
        let span = dirty
            .into_iter()
            .reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
            .unwrap_or_default();
        span.start.min(self.durable.len())..span.end.min(self.durable.len())
    }

    /// Any of the dirty sectors reach the disk, and the rest never will. They are still read from the cache,
    /// which is how Linux leaves a file after a failed sync.
    pub fn tear(&mut self, rng: &mut impl Rng) {
        let (old, new) = (self.durable.len(), self.cached.len());
        if self.is_clean() {
            return;
        }
        let between = rng.random_range(old.min(new)..=old.max(new)) / SECTOR_BYTES * SECTOR_BYTES;
        self.durable.resize(
            [old, new, between.max(old.min(new))][rng.random_range(0..3)],
            0,
        );
        let luck = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut dirty = Vec::from_iter(self.dirty.drain(..).flat_map(|range| sectors(&range)));
        dirty.sort_unstable();
        dirty.dedup();
        for sector in dirty.into_iter().filter(|_| rng.random_bool(luck)) {
            self.persist(sector * SECTOR_BYTES..(sector + 1) * SECTOR_BYTES);
        }
    }

    fn persist(&mut self, range: Range<usize>) {
        let [start, end] =
            [range.start, range.end].map(|at| at.min(self.cached.len()).min(self.durable.len()));
        self.durable[start..end].copy_from_slice(&self.cached[start..end]);
    }

    /// Its length is not in the page cache, and stays as it is.
    pub fn forget_cached(&mut self) {
        if self.dirty.is_empty() {
            let len = self.cached.len();
            self.cached.clone_from(&self.durable);
            self.cached.resize(len, 0);
        }
    }

    pub fn cut_power(&mut self, rng: &mut impl Rng) {
        self.tear(rng);
        self.cached.clone_from(&self.durable);
    }

    /// What would be read after a power cut, unless some of it cannot be.
    pub fn readable(&self) -> Option<&[u8]> {
        self.bad_pages.is_empty().then_some(&self.durable)
    }

    pub fn damage(&mut self, damage: Damage) {
        self.undamaged.get_or_insert_with(|| self.cached.clone());
        let (damage, unharmed) = match damage {
            Damage::Decay { offset } => (Damage::Flip { offset, bit: 0 }, 1),
            damage => (damage, 0),
        };
        for bytes in [&mut self.cached, &mut self.durable]
            .into_iter()
            .skip(unharmed)
        {
            match damage {
                Damage::Flip { offset, bit } => bytes
                    .get_mut(offset)
                    .into_iter()
                    .for_each(|byte| *byte ^= 1 << bit),
                Damage::ZeroSector { offset } => bytes
                    .chunks_mut(SECTOR_BYTES)
                    .nth(offset / SECTOR_BYTES)
                    .unwrap_or_default()
                    .fill(0),
                Damage::Truncate { len } => bytes.truncate(len),
                Damage::BadSector { offset, errno } => {
                    _ = self.bad_pages.insert(offset / PAGE_BYTES, errno)
                }
                Damage::Delete | Damage::Decay { .. } => unreachable!("that is done elsewhere"),
            }
        }
    }
}
