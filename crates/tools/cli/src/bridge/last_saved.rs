//! The position at which each vehicle's reports were last saved, kept from one bridge to the next.
//!
//! A group that has gone back to copies of its disks learns of a loss only from whoever was told that those reports were
//! saved. The file is not synced: a position that a power cut takes back only leaves its last reports unchecked.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use authority::AtomicFile;
use wire::{Position, SessionId};
use xxhash_rust::xxh3::xxh3_64;

/// A session, its count and its hash, and then a checksum.
const ROW_BYTES: usize = 40;
/// The file is written afresh once it has this many rows more than twice its sessions.
const SPARE_ROWS: usize = 100_000;

pub struct LastSaved {
    path: PathBuf,
    file: File,
    rows: usize,
    unwritten: Vec<u8>,
    positions: HashMap<SessionId, Position>,
}

impl LastSaved {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let positions = HashMap::from_iter(bytes.chunks_exact(ROW_BYTES).filter_map(decode));
        Ok(Self {
            path: path.into(),
            file: begin_with(&positions, path)?,
            rows: positions.len(),
            unwritten: Vec::new(),
            positions,
        })
    }

    /// Where to begin with a session that a claim has found at `found`. A part from beyond that raises its alarm.
    pub fn start_of(&self, session: SessionId, found: Position) -> Position {
        let last = self.positions.get(&session).copied();
        last.filter(|it| found.lacks_some_of(*it)).unwrap_or(found)
    }

    pub fn note(&mut self, session: SessionId, position: Position) {
        self.positions.insert(session, position);
        self.unwritten.extend(encode(session, position));
    }

    pub fn write(&mut self) -> anyhow::Result<()> {
        self.rows += self.unwritten.len() / ROW_BYTES;
        if self.rows > 2 * self.positions.len() + SPARE_ROWS {
            self.file = begin_with(&self.positions, &self.path)?;
            self.rows = self.positions.len();
        } else {
            (self.file.write_all(&self.unwritten))
                .with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        self.unwritten.clear();
        Ok(())
    }
}

fn begin_with(positions: &HashMap<SessionId, Position>, path: &Path) -> anyhow::Result<File> {
    let rows = Vec::from_iter(positions.iter().flat_map(|(id, at)| encode(*id, *at)));
    let mut draft = AtomicFile::of(path)?;
    let failed = || format!("cannot write {}", path.display());
    draft.write_all(&rows).with_context(failed)?;
    draft.commit()?;
    File::options().append(true).open(path).with_context(failed)
}

fn encode(session: SessionId, position: Position) -> [u8; ROW_BYTES] {
    let mut row = [0; ROW_BYTES];
    row[..8].copy_from_slice(&session.0.to_le_bytes());
    row[8..16].copy_from_slice(&position.next.to_le_bytes());
    row[16..32].copy_from_slice(&position.hash);
    let checksum = xxh3_64(&row[..32]);
    row[32..].copy_from_slice(&checksum.to_le_bytes());
    row
}

fn decode(row: &[u8]) -> Option<(SessionId, Position)> {
    let number = |at: usize| row[at..].first_chunk().copied().map(u64::from_le_bytes);
    let (session, next) = (SessionId(number(0)?), number(8)?);
    let hash = *row[16..].first_chunk()?;
    let position = Position { next, hash };
    (encode(session, position) == row).then_some((session, position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_bridge_begins_at_the_last_whole_row_only_if_the_group_lacks_some_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let (path, van) = (folder.path().join("positions"), SessionId(7));
        let [one, two, three] = [1, 2, 3].map(|next| Position {
            next,
            hash: [9; 16],
        });
        let mut last = LastSaved::open(&path).unwrap();
        for _ in 0..2 * SPARE_ROWS {
            last.note(van, one);
        }
        last.write().unwrap();
        last.note(van, two);
        last.note(van, three);
        last.write().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        assert_eq!(bytes.len(), 3 * ROW_BYTES);
        bytes[2 * ROW_BYTES + 9] ^= 1;
        bytes.extend([0; 7]);
        fs::write(&path, bytes).unwrap();

        let last = LastSaved::open(&path).unwrap();
        assert_eq!(last.start_of(van, one), two);
        assert_eq!(last.start_of(van, three), three);
        assert_eq!(last.start_of(SessionId(8), one), one);
    }
}
