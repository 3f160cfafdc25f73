//! A value under a version and a checksum: the form of checkpoints, of the directory file, and of
//! the copy protocol's messages.
//!
//! ```text
//! version 4 | the value, in postcard | XXH3 of both 8
//! ```
//!
//! Each value is in the earliest group version that has room for it, so the disk need not know the group's.

use std::{
    io::{self, BufWriter, ErrorKind, Write},
    path::{Path, PathBuf},
};

use directory::{FormatNumbers, GroupVersion};
use host::fs;
use postcard::ser_flavors::Flavor;
use segments::{NewFile, sync_folder};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{Failure, error::is_unreadable};

pub const FORMATS: FormatNumbers<u32> = FormatNumbers([12, 13, 14, 15, 16, 17]);
/// Enough for what is encoded at every write of the log.
const USUAL_BYTES: usize = 512;
const PIECE_BYTES: usize = 512 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("it fails its checksum")]
    Damaged,
    #[error("it is in format {0}, which this wrenfield does not know; upgrade the older one")]
    Version(u32),
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_after(Vec::new(), value)
}

pub fn encode_after(mut bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    let (start, version) = (bytes.len(), GroupVersion::layout_for(value));
    bytes.reserve(USUAL_BYTES);
    bytes.extend(FORMATS.of(version).to_le_bytes());
    (version.scope(|| postcard::to_io(value, &mut bytes))).expect("our types all serialize");
    bytes.extend(xxh3_64(&bytes[start..]).to_le_bytes());
    bytes
}

/// A checkpoint is megabytes, which this hands to `put` from where they lie.
fn encode_in_pieces(
    value: &impl Serialize,
    put: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<u64> {
    let mut pieces = Pieces {
        put,
        checksum: Xxh3::new(),
        outcome: Ok(()),
    };
    let version = GroupVersion::layout_for(value);
    pieces.add(&FORMATS.of(version).to_le_bytes());
    version
        .scope(|| postcard::serialize_with_flavor(value, pieces))
        .expect("our types all serialize")
}

struct Pieces<P> {
    put: P,
    checksum: Xxh3,
    /// Kept for the end, since postcard would not pass on why a write failed.
    outcome: io::Result<()>,
}

impl<P: FnMut(&[u8]) -> io::Result<()>> Pieces<P> {
    fn add(&mut self, bytes: &[u8]) {
        if self.outcome.is_ok() {
            self.outcome = bytes.chunks(PIECE_BYTES).try_for_each(|piece| {
                self.checksum.update(piece);
                (self.put)(piece)
            });
        }
    }
}

impl<P: FnMut(&[u8]) -> io::Result<()>> Flavor for Pieces<P> {
    /// The checksum.
    type Output = io::Result<u64>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.add(bytes);
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Self::Output> {
        let checksum = self.checksum.digest();
        self.add(&checksum.to_le_bytes());
        Ok(self.outcome.map(|()| checksum))
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    let (version, value) = value_in(bytes)?;
    version
        .scope(|| postcard::from_bytes(value))
        .map_err(|_| Unreadable::Damaged)
}

/// Checked, but still encoded.
pub fn value_in(bytes: &[u8]) -> Result<(GroupVersion, &[u8]), Unreadable> {
    let (checked, checksum) = bytes.split_last_chunk().ok_or(Unreadable::Damaged)?;
    if xxh3_64(checked) != u64::from_le_bytes(*checksum) {
        return Err(Unreadable::Damaged);
    }
    let (format, value) = checked.split_first_chunk().ok_or(Unreadable::Damaged)?;
    let format = u32::from_le_bytes(*format);
    let version = FORMATS.version_of(format);
    Ok((version.ok_or(Unreadable::Version(format))?, value))
}

/// Replaces the file at `path`, atomically and durably. `pace` is told each piece's length, and may sleep.
pub fn save(path: &Path, value: &impl Serialize, pace: impl FnMut(u64)) -> Result<(), Failure> {
    save_as(path, |_| path.to_owned(), value, pace).map(drop)
}

/// Likewise, for a file `beside` another that is named by its checksum, which is returned.
pub fn save_as(
    beside: &Path,
    path: impl FnOnce(u64) -> PathBuf,
    value: &impl Serialize,
    mut pace: impl FnMut(u64),
) -> Result<u64, Failure> {
    let mut file = NewFile::create(
        beside
            .parent()
            .expect("every file is in the data directory"),
    )?;
    let mut buffered = BufWriter::new(&mut file);
    let put = |piece: &[u8]| buffered.write_all(piece).map(|()| pace(piece.len() as u64));
    let checksum = encode_in_pieces(value, put)
        .and_then(|checksum| buffered.flush().map(|()| checksum))
        .map_err(Failure::writing(beside))?;
    drop(buffered);
    file.commit(&path(checksum))?;
    Ok(checksum)
}

/// `None` if there is no such file, or if it was damaged and has now been set aside.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Failure> {
    load_or_give_up(path, false)
}

/// Like [`load`], but if it `may_give_up`, a file that the disk [cannot read](super::unreadable) counts as damaged.
pub fn load_or_give_up<T: DeserializeOwned>(
    path: &Path,
    may_give_up: bool,
) -> Result<Option<T>, Failure> {
    load_with(path, may_give_up, decode)
}

/// Likewise, for a file that has more to be checked.
pub fn load_with<T>(
    path: &Path,
    may_give_up: bool,
    decode: impl FnOnce(&[u8]) -> Result<T, Unreadable>,
) -> Result<Option<T>, Failure> {
    let why = match fs::read(path).map(|bytes| decode(&bytes)) {
        Ok(Ok(value)) => return Ok(Some(value)),
        Ok(Err(Unreadable::Version(version))) => {
            return Err(Failure::UnknownFormat {
                path: path.to_owned(),
                version,
            });
        }
        Ok(Err(damaged)) => damaged.to_string(),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) if may_give_up && is_unreadable(&error) => error.to_string(),
        Err(error) => return Err(Failure::reading(path)(error)),
    };
    set_aside(path, &why)?;
    Ok(None)
}

/// Like [`load`], but it changes nothing, and takes a damaged file for none.
pub fn peek<T: DeserializeOwned>(path: &Path) -> Option<T> {
    decode(&fs::read(path).ok()?).ok()
}

/// Keeps a damaged file for whoever investigates, under a name that nothing here reads.
pub fn set_aside(path: &Path, why: &str) -> Result<(), Failure> {
    let aside = unused_name_for(path).map_err(Failure::reading(path))?;
    tracing::error!(file = %aside.display(), "a damaged file is set aside ({why}); what it held will be replaced");
    fs::rename(path, &aside).map_err(Failure::writing(path))?;
    // A file of the log that a power cut brought back would follow entries that have since been written anew.
    Ok(sync_folder(
        path.parent().expect("every file is in the data directory"),
    )?)
}

/// A log uses its files' names again after damage, and what was set aside before may be a last copy.
pub fn unused_name_for(damaged: &Path) -> io::Result<PathBuf> {
    let (mut aside, mut number) = (damaged.with_added_extension("damaged"), 1);
    while damaged.extension().is_some() && fs::exists(&aside)? {
        number += 1;
        aside = damaged.with_added_extension(format!("{number}.damaged"));
    }
    Ok(aside)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_a_later_format_is_refused_and_not_set_aside_as_damaged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let checked = [&99u32.to_le_bytes()[..], b"anything"].concat();
        fs::write(
            &file,
            [&checked[..], &xxh3_64(&checked).to_le_bytes()].concat(),
        )
        .unwrap();

        assert!(matches!(
            load::<u8>(file.path()),
            Err(Failure::UnknownFormat { version: 99, .. })
        ));
        assert!(file.path().exists());
    }

    #[test]
    fn a_file_of_an_unknown_version_is_refused_by_name() {
        let checked = [10, 0, 0, 0, 7];
        let file = [&checked[..], &xxh3_64(&checked).to_le_bytes()].concat();
        assert!(matches!(decode::<u8>(&file), Err(Unreadable::Version(10))));
    }
}
