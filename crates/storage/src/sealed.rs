//! A value under a version and a checksum: the form of checkpoints, of the directory file, and of
//! the copy protocol's messages.
//!
//! ```text
//! version 4 | the value, in postcard | XXH3 of both 8
//! ```

use std::{
    fs,
    io::{ErrorKind, Write},
    path::Path,
};

use history::NewFile;
use postcard::ser_flavors::Size;
use rustix::io::Errno;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::Failure;

const VERSION: u32 = 2;
const PIECE_BYTES: usize = 512 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("it fails its checksum")]
    Damaged,
    #[error("it is in format {0}, and this wrenfield knows only format {VERSION}; upgrade the older one")]
    Version(u32),
}

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    // Measured first, since a checkpoint is megabytes and a growing vector would copy it twice.
    let length: usize =
        postcard::serialize_with_flavor(value, Size::default()).expect("our types all serialize");
    let mut bytes = Vec::with_capacity(size_of_val(&VERSION) + length + size_of::<u64>());
    bytes.extend(VERSION.to_le_bytes());
    postcard::to_io(value, &mut bytes).expect("it has just been measured");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    let (checked, checksum) = bytes.split_last_chunk().ok_or(Unreadable::Damaged)?;
    if xxh3_64(checked) != u64::from_le_bytes(*checksum) {
        return Err(Unreadable::Damaged);
    }
    let (version, value) = checked.split_first_chunk().ok_or(Unreadable::Damaged)?;
    match u32::from_le_bytes(*version) {
        VERSION => postcard::from_bytes(value).map_err(|_| Unreadable::Damaged),
        unknown => Err(Unreadable::Version(unknown)),
    }
}

/// Replaces the file at `path`, atomically and durably. `pace` is told each piece's length, and may sleep.
pub fn save(path: &Path, value: &impl Serialize, mut pace: impl FnMut(u64)) -> Result<(), Failure> {
    let mut file = NewFile::create(path.parent().expect("every file is in the data directory"))?.steady();
    for piece in seal(value).chunks(PIECE_BYTES) {
        file.write_all(piece).map_err(Failure::writing(path))?;
        pace(piece.len() as u64);
    }
    Ok(file.commit(path)?)
}

/// `None` if there is no such file, or if it was damaged and has now been set aside.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Failure> {
    let why = match fs::read(path).map(|bytes| unseal(&bytes)) {
        Ok(Ok(value)) => return Ok(Some(value)),
        Ok(Err(Unreadable::Version(version))) => {
            return Err(Failure::UnknownFormat { path: path.to_owned(), version });
        }
        Ok(Err(damaged)) => damaged.to_string(),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => error.to_string(),
        Err(error) => return Err(Failure::reading(path)(error)),
    };
    set_aside(path, &why)?;
    Ok(None)
}

/// Like [`load`], but it changes nothing, and takes a damaged file for none.
pub fn peek<T: DeserializeOwned>(path: &Path) -> Option<T> {
    unseal(&fs::read(path).ok()?).ok()
}

/// Keeps a damaged file for whoever investigates, under a name that nothing here reads.
pub fn set_aside(path: &Path, why: &str) -> Result<(), Failure> {
    let aside = path.with_added_extension("damaged");
    tracing::error!(file = %aside.display(), "a damaged file is set aside ({why}); what it held will be replaced");
    fs::rename(path, &aside).map_err(Failure::writing(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_a_later_format_is_refused_and_not_set_aside_as_damaged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let checked = [&3u32.to_le_bytes()[..], b"anything"].concat();
        fs::write(&file, [&checked[..], &xxh3_64(&checked).to_le_bytes()].concat()).unwrap();

        assert!(matches!(load::<u8>(file.path()), Err(Failure::UnknownFormat { version: 3, .. })));
        assert!(file.path().exists());
    }
}
