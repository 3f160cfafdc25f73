//! What the kernel has counted for the block device under a folder.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use check::record::{DiskTotals, Time};

const SECTOR_BYTES: u64 = 512;

/// `None` where no one device holds the folder, as on a tmpfs or an overlay.
pub fn disk_totals(folder: &Path) -> Option<DiskTotals> {
    let device = fs::metadata(folder).ok()?.dev();
    let file = format!(
        "/sys/dev/block/{}:{}/stat",
        libc::major(device),
        libc::minor(device)
    );
    // The fields are listed in the kernel's Documentation/block/stat.rst.
    let text = fs::read_to_string(file).ok()?;
    let field = |nth| text.split_whitespace().nth(nth)?.parse::<u64>().ok();
    Some(DiskTotals {
        at: Time::now(),
        writes: field(4)?,
        bytes: field(6)? * SECTOR_BYTES,
        write_ms: field(7)?,
    })
}
