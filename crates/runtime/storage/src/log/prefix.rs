//! The beginning of a log file, as a length and a checksum that can be extended by each write.

use std::{io, path::Path};

use host::fs::File;
use serde::{Deserialize, Serialize};

const READ_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub bytes: u64,
    /// CRC-32, unless some of those bytes are known to be bad. The log may have no more use for them.
    pub checksum: Option<u32>,
}

impl Prefix {
    pub const EMPTY: Self = Self {
        bytes: 0,
        checksum: Some(0),
    };

    /// Reads the first `bytes` of `path`, and calls `pace` with the size of each read.
    pub fn read(
        path: &Path,
        bytes: u64,
        mut pace: impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<Self> {
        let file = File::open(path)?;
        // The page cache would say what was written, and not what the disk holds.
        file.forget_cached();
        let (mut prefix, mut buffer) = (Self::EMPTY, vec![0; bytes.min(READ_BYTES) as usize]);
        while prefix.bytes < bytes {
            let chunk = &mut buffer[..(bytes - prefix.bytes).min(READ_BYTES) as usize];
            file.read_exact_at(chunk, prefix.bytes)?;
            prefix.extend(chunk);
            pace(chunk.len() as u64)?;
        }
        Ok(prefix)
    }

    pub fn extend(&mut self, appended: &[u8]) {
        self.bytes += appended.len() as u64;
        self.checksum = self.checksum.map(|so_far| {
            let mut hasher = crc32fast::Hasher::new_with_initial(so_far);
            hasher.update(appended);
            hasher.finalize()
        });
    }
}
