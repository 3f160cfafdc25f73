//! A disk that takes its time, tears what was not synced, fills, hangs, fails and is damaged.

mod file;
mod mount;
mod tree;

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use directory::{DiskSpace, ServerId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub(crate) use self::{
    mount::Mounted,
    tree::{Inode, Tree},
};
use crate::written::Written;

const UNLIMITED: DiskSpace = DiskSpace {
    total_bytes: 1 << 50,
    free_bytes: 1 << 50,
};

/// What is done to one file. It lasts until the server replaces that file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Flip {
        offset: usize,
        bit: u8,
    },
    /// Likewise, but beneath the page cache, which goes on giving what was written.
    Decay {
        offset: usize,
    },
    /// As a write that the disk lost leaves it.
    ZeroSector {
        offset: usize,
    },
    /// Reading it fails with this error.
    BadSector {
        offset: usize,
        errno: i32,
    },
    Truncate {
        len: usize,
    },
    Delete,
}

/// What befalls some of a disk's calls, until the disk is mended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskFault {
    pub calls: Calls,
    /// Only for paths that contain this, such as `log/`, `shards/` or `.parquet`. New files end in `.tmp`.
    pub paths: &'static str,
    /// So many such calls go well first.
    pub after: u32,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Calls {
    All,
    /// Opening a file and listing a folder too.
    Reads,
    /// Only reads of a file's bytes. Unlike the above, this lets a server set the file aside.
    Contents,
    Writes,
    Syncs,
    /// Those that create, rename or delete.
    Names,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Hang,
    /// With this error. A write may have been done in part, and a sync leaves any sectors unwritten.
    Fail(i32),
    /// Once, just before the call. The machine boots again at once.
    CutPower,
}

impl DiskFault {
    pub const fn of(calls: Calls, paths: &'static str, effect: Effect) -> Self {
        Self {
            calls,
            paths,
            after: 0,
            effect,
        }
    }

    /// If that lasts, storage may give up what it cannot read.
    pub(crate) fn fails_reads(self) -> bool {
        matches!(
            (self.calls, self.effect),
            (Calls::All | Calls::Reads | Calls::Contents, Effect::Fail(_))
        )
    }
}

/// What is on a disk, which can be copied and swapped, and what the checks know about it.
#[derive(Clone, Default)]
pub(crate) struct Image {
    pub tree: Tree,
    pub written: Written,
    /// It has had damage, or has given up a file, so nothing says any longer what recovery must find.
    pub is_suspect: bool,
    /// And no process has recovered the log since.
    pub is_log_damaged: bool,
    /// How many times its files have been copied one by one. A copy of the whole image is a snapshot, and does not count.
    pub copies: u32,
    /// Its log was copied at one, and the rest at another.
    pub is_of_two_moments: bool,
}

pub(crate) struct State {
    pub image: Image,
    pub faults: Vec<DiskFault>,
    /// As it would be with none of the server's own data. `None` is unlimited.
    pub empty: Option<DiskSpace>,
    pub longest_sync_ms: u64,
    /// Added to every sync.
    pub delay: Duration,
    /// A sync takes as long as the bytes written since the last one need at this rate.
    pub bytes_per_s: Option<u64>,
    unsynced_bytes: u64,
    /// Of files that had been written to.
    pub syncs: u64,
    /// Added to every save of the directory.
    pub directory_delay: Duration,
    /// Of every read of history.
    pub read_delay: Duration,
    rng: ChaCha8Rng,
}

/// The lock is never held while a simulated thread waits.
#[derive(Clone)]
pub(crate) struct Disk(Arc<Mutex<State>>);

impl Disk {
    pub fn new(seed: u64, server: ServerId, longest_sync_ms: u64) -> Self {
        let (image, faults, empty, delay, directory_delay, read_delay) = Default::default();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(server.0.into());
        Self(Arc::new(Mutex::new(State {
            image,
            faults,
            empty,
            longest_sync_ms,
            delay,
            bytes_per_s: None,
            unsynced_bytes: 0,
            syncs: 0,
            directory_delay,
            read_delay,
            rng,
        })))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        // A check may fail while it looks at the disk, and the world must still be cleared away.
        self.0
            .lock()
            .unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// What a thread waits for while its call hangs.
    pub fn wait_key(&self) -> host::WaitKey {
        host::WaitKey::of(&*self.0)
    }
}

impl State {
    /// Takes from `bytes` what can be written in a second, and returns how long that takes.
    fn write_for_a_second(&self, bytes: &mut u64) -> Duration {
        let written = self.bytes_per_s.map_or(*bytes, |rate| rate.min(*bytes));
        *bytes -= written;
        Duration::from_millis(self.bytes_per_s.map_or(0, |rate| written * 1000 / rate))
    }

    pub fn space(&self) -> DiskSpace {
        self.empty
            .map_or(UNLIMITED, |empty| empty.after(self.image.tree.used_bytes()))
    }

    pub fn cut_power(&mut self) {
        self.image.tree.cut_power(&mut self.rng);
    }

    /// As a snapshot of the device has it.
    pub fn copy(&mut self) -> Image {
        let mut copy = self.image.clone();
        copy.tree.cut_power(&mut self.rng);
        copy
    }

    /// Does nothing if there is no such file.
    pub fn damage(&mut self, path: &str, damage: Damage) {
        let Image {
            tree,
            written,
            is_suspect,
            is_log_damaged,
            ..
        } = &mut self.image;
        let Ok(inode) = tree.find(path) else { return };
        match damage {
            Damage::Delete => tree.lose(path).map(|()| written.deleted_files.push(inode)),
            _ => tree.file_mut(inode).map(|file| file.damage(damage)),
        }
        .expect("it is a file");
        *is_suspect = true;
        *is_log_damaged |= path.starts_with("log/");
    }
}
