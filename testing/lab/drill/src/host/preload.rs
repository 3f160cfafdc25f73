//! Slow or broken syncs and a stepped wall clock, imposed on a process from outside.
//!
//! `preload.c` stands between the process and the C library, and reads its settings from a file that
//! both sides map. The file outlives the process, so a setting holds across restarts.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{
        AtomicI64, AtomicU8,
        Ordering::{Relaxed, Release},
    },
    time::Duration,
};

use anyhow::Context;
use memmap2::MmapRaw;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));

/// The settings of one server's disk and clock.
pub struct Dials {
    library: PathBuf,
    file: PathBuf,
    mapped: MmapRaw,
}

/// The layout of `struct shared` in `preload.c`.
#[repr(C)]
struct Shared {
    sync_delay_ns: AtomicI64,
    clock_offset_ns: AtomicI64,
    syncs_seen: AtomicI64,
    breakage: AtomicI64,
    broken_path: [AtomicU8; 64],
}

/// What becomes of a sync.
#[derive(Clone, Copy, Debug)]
pub enum Syncs {
    Work,
    Hang,
    Fail,
}

impl Dials {
    /// Puts the library and its settings, all zero, in `dir`.
    pub fn create(dir: &Path) -> anyhow::Result<Self> {
        let (library, file) = (dir.join("preload.so"), dir.join("dials"));
        fs::write(&library, LIBRARY)?;
        fs::write(&file, [0; size_of::<Shared>()])?;
        let opened = File::options().read(true).write(true).open(&file)?;
        let mapped =
            MmapRaw::map_raw(&opened).with_context(|| format!("cannot map {}", file.display()))?;
        Ok(Self {
            library,
            file,
            mapped,
        })
    }

    pub fn attach(&self, command: &mut Command) {
        command
            .env("LD_PRELOAD", &self.library)
            .env("WRENFIELD_DRILL_DIALS", &self.file);
    }

    pub fn delay_syncs(&self, by: Duration) {
        self.shared()
            .sync_delay_ns
            .store(i64::try_from(by.as_nanos()).unwrap_or(i64::MAX), Relaxed);
    }

    /// It applies to the files whose paths contain `path`.
    pub fn set_syncs(&self, syncs: Syncs, path: &str) {
        let Shared {
            breakage,
            broken_path,
            ..
        } = self.shared();
        assert!(path.len() < broken_path.len(), "{path} is too long");
        broken_path
            .iter()
            .zip(path.bytes().chain([0]))
            .for_each(|(cell, byte)| cell.store(byte, Relaxed));
        breakage.store(syncs as i64, Release);
    }

    pub fn step_clock(&self, offset_s: f64) {
        self.shared()
            .clock_offset_ns
            .store((offset_s * 1e9) as i64, Relaxed);
    }

    /// The loader ignores a library that it cannot load, so only a sync seen proves that ours is in.
    pub fn is_attached(&self) -> bool {
        self.shared().syncs_seen.load(Relaxed) > 0
    }

    #[expect(unsafe_code)]
    fn shared(&self) -> &Shared {
        // SAFETY: the mapping is page-aligned, as long as `Shared`, and lives as long as `self`. Any
        // bytes are a valid `Shared`, and the other process touches it only with atomic operations.
        unsafe { &*self.mapped.as_ptr().cast() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Instant, SystemTime, UNIX_EPOCH};

    use super::*;

    fn run(dials: &Dials, program: &str, argument: impl AsRef<std::ffi::OsStr>) -> String {
        let mut command = Command::new(program);
        dials.attach(command.arg(argument));
        let output = command.output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    }

    #[test]
    fn a_stepped_clock_is_what_the_process_reads() {
        let dir = tempfile::tempdir().unwrap();
        let dials = Dials::create(dir.path()).unwrap();
        let true_s = || {
            SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap()
                .as_secs_f64()
        };
        for offset_s in [86_400.75, -3_600.75, 0.0] {
            dials.step_clock(offset_s);
            let before = true_s();
            let read: f64 = run(&dials, "date", "+%s.%N").trim().parse().unwrap();
            assert!(
                (before..=true_s()).contains(&(read - offset_s)),
                "offset {offset_s}: read {read}"
            );
        }
    }

    #[test]
    fn a_sync_takes_at_least_the_delay() {
        let dir = tempfile::tempdir().unwrap();
        let dials = Dials::create(dir.path()).unwrap();
        assert!(!dials.is_attached());
        let delay = Duration::from_millis(400);
        dials.delay_syncs(delay);
        let began = Instant::now();
        run(&dials, "sync", &dials.file);
        assert!(began.elapsed() >= delay);
        assert!(dials.is_attached());
    }
}
