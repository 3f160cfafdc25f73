//! Appends that bypass the page cache (`O_DIRECT`).
//!
//! The log is synced after every write and read only at start, so the cache can only cost. It copies each
//! byte, and an append to a large folio makes the kernel count the whole folio as written again.

use std::{io, path::Path};

use host::fs::File;
/// Direct writes must be of whole blocks, from memory that is aligned likewise. No disk's are larger.
const BLOCK_BYTES: usize = 4096;

pub struct DirectFile {
    file: File,
    /// From its first aligned byte: what the file holds between a block's start and `end`.
    buffer: Vec<u8>,
    /// Where the last write ended.
    end: Option<u64>,
    /// How long the file is meant to be. Padding beyond this is cut off again, since the log's engine
    /// would not know that it was there.
    pub length: u64,
}

impl DirectFile {
    /// `None` if the file system has no direct I/O.
    pub fn open(path: &Path) -> Option<Self> {
        let file = File::options().write(true).direct(true).open(path).ok()?;
        Some(Self {
            length: file.metadata().ok()?.len,
            file,
            buffer: Vec::new(),
            end: None,
        })
    }

    /// Also writes zeros from the end of `bytes` to the end of its block. `cached` is the same file, from
    /// which to read the start of the first block unless the last write ended there.
    pub fn write_at(&mut self, bytes: &[u8], offset: u64, cached: &File) -> io::Result<()> {
        let kept = offset as usize % BLOCK_BYTES;
        let (start, filled) = (offset - kept as u64, kept + bytes.len());
        let follows_last = self.end.take() == Some(offset);
        let blocks = aligned(&mut self.buffer, filled.next_multiple_of(BLOCK_BYTES));
        if !follows_last {
            cached.read_exact_at(&mut blocks[..kept], start)?;
        }
        blocks[kept..filled].copy_from_slice(bytes);
        blocks[filled..].fill(0);
        self.file.write_all_at(blocks, start)?;
        let end = offset + bytes.len() as u64;
        self.length = self.length.max(end);
        if start + blocks.len() as u64 > self.length {
            self.file.set_len(self.length)?;
        }

        blocks.copy_within(filled - filled % BLOCK_BYTES..filled, 0);
        self.end = Some(end);
        Ok(())
    }
}

/// `bytes` of `buffer` from a block boundary. If it has to grow, the first block's contents move with it.
fn aligned(buffer: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    let start_of = |buffer: &[u8]| buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    if buffer.len() < bytes + 2 * BLOCK_BYTES {
        let mut larger = vec![0; 2 * (bytes + BLOCK_BYTES)];
        if !buffer.is_empty() {
            let (from, to) = (start_of(buffer), start_of(&larger));
            larger[to..][..BLOCK_BYTES].copy_from_slice(&buffer[from..][..BLOCK_BYTES]);
        }
        *buffer = larger;
    }
    let start = start_of(buffer);
    &mut buffer[start..][..bytes]
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn appends_of_any_length_give_the_same_file_as_plain_writes_would() {
        let cached = tempfile::NamedTempFile::new().unwrap();
        let Some(mut direct) = DirectFile::open(cached.path()) else {
            return eprintln!("skipped: the temporary folder has no direct I/O");
        };
        let (mut rng, mut expected) = (StdRng::seed_from_u64(0), Vec::new());
        for step in 0..300 {
            let length = if step % 7 == 0 {
                BLOCK_BYTES - expected.len() % BLOCK_BYTES
            } else {
                rng.random_range(0..=100 * step)
            };
            let bytes = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            direct
                .write_at(
                    &bytes,
                    expected.len() as u64,
                    &File::open(cached.path()).unwrap(),
                )
                .unwrap();
            expected.extend(bytes);
            // As recovery does when it drops a torn tail.
            if step % 20 == 19 {
                expected.truncate(expected.len() - 50);
                cached.as_file().set_len(expected.len() as u64).unwrap();
                direct.length = expected.len() as u64;
            }
        }
        assert!(fs::read(cached.path()).unwrap() == expected);
    }
}
