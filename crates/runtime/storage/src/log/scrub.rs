//! Reads the log back while the server runs.
//!
//! Otherwise only a start would meet its damage, and a blackout would reveal at once all that had gathered since
//! the last. Found one disk at a time, it is mended from the other four.

use std::{
    io::{self, ErrorKind},
    path::Path,
    sync::atomic::Ordering,
    time::Duration,
};

use host::{fs, time::Instant};

use super::{Log, is_unreadable, prefix::Prefix, synced::SyncedLengths};
use crate::{Failure, lock, pacing::Throttle, shared::Shared};

/// How often it looks for files that have been deleted or cut short. Writes to those would go on succeeding.
const LISTING_INTERVAL: Duration = Duration::from_secs(2);
/// A log of the usual length takes half a minute.
const BYTES_PER_S: u64 = 8 << 20;

impl Log {
    /// Fails if anything that was synced is wrong. The next start finds out whether the replicas needed it.
    pub(super) fn keep_scrubbing(&self, shared: &Shared) -> Result<(), Failure> {
        let note = |_: &Failure| shared.is_log_damaged.store(true, Ordering::Relaxed);
        self.scrub_until_damaged(shared).inspect_err(note)
    }

    fn scrub_until_damaged(&self, shared: &Shared) -> Result<(), Failure> {
        let Some(synced) = &self.files.synced else {
            return Ok(());
        };
        let (interval, throttle) = (
            shared.data_dir.tuning().log_scrub_interval,
            Throttle::new(BYTES_PER_S),
        );
        let mut pace = |bytes| {
            throttle.spend(bytes);
            if shared.is_stopped() {
                Err(ErrorKind::Interrupted.into())
            } else {
                Ok(())
            }
        };
        let mut read_at = Instant::now();
        while shared.rest(None, LISTING_INTERVAL) {
            let should_read = read_at.elapsed() >= interval;
            let (copies, files) = {
                let synced = lock(synced);
                (synced.copies(), synced.prefixes())
            };
            let is_gone =
                |copy| fs::exists(copy).map_or_else(|error| is_unreadable(&error), |it| !it);
            if copies.iter().any(is_gone) {
                return Err(Failure::Log(
                    "its record of synced lengths has been deleted".into(),
                ));
            }
            for (path, prefix) in files {
                let expected = Prefix {
                    checksum: prefix.checksum.filter(|_| should_read),
                    ..prefix
                };
                // The engine may have deleted or reused the file meanwhile, but it never takes a name twice.
                if is_damaged(&path, expected, &mut pace) && lock(synced).expects(&path) {
                    self.record(|synced: &mut SyncedLengths| synced.distrust(&path))?;
                    return Err(Failure::Log(format!(
                        "{} is damaged or missing",
                        path.display()
                    )));
                }
            }
            if should_read {
                read_at = Instant::now();
            }
        }
        Ok(())
    }
}

/// Trouble that may pass, such as a lack of file descriptors, is no evidence of damage.
fn is_damaged(path: &Path, expected: Prefix, pace: impl FnMut(u64) -> io::Result<()>) -> bool {
    let differs = match expected.checksum {
        Some(_) => Prefix::read(path, expected.bytes, pace).map(|found| found != expected),
        None => fs::metadata(path).map(|found| found.len < expected.bytes),
    };
    differs.unwrap_or_else(|error| {
        is_unreadable(&error)
            || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
    })
}
