//! Tells a data directory from a copy of it.
//!
//! Each process leaves a new file, which holds the identity that the file system gave it. A copy of that file, as by
//! `cp`, `rsync` or `tar`, has the same bytes and another identity. So has an earlier version that is written over it.
//! A snapshot of a whole device or file system keeps both, and is not noticed here.

use std::{
    io::{ErrorKind, Write},
    path::Path,
};

use host::fs;
use segments::NewFile;

use super::{checksummed, unreadable::GiveUp};
use crate::Failure;

const ORIGIN: &str = "origin";

/// A file that is missing or damaged shows nothing. One that cannot be read just now might, and is about to be replaced.
pub fn is_a_copy(data_dir: &Path, give_up: GiveUp) -> Result<bool, Failure> {
    let path = data_dir.join(ORIGIN);
    match fs::read(&path).and_then(|bytes| Ok((bytes, fs::metadata(&path)?.identity))) {
        Ok((bytes, actual)) => Ok(checksummed::decode(&bytes).is_ok_and(|it: u128| it != actual)),
        Err(error) if error.kind() == ErrorKind::NotFound || give_up.covers(&error) => Ok(false),
        Err(error) => Err(Failure::reading(&path)(error)),
    }
}

/// Makes this the original.
pub fn claim(data_dir: &Path) -> Result<(), Failure> {
    let (path, mut file) = (data_dir.join(ORIGIN), NewFile::create(data_dir)?);
    file.identity()
        .and_then(|identity| file.write_all(&checksummed::encode(&identity)))
        .map_err(Failure::writing(&path))?;
    Ok(file.commit(&path)?)
}

/// Tells the folder itself from any other, such as the one that its disk is mounted over. To empty it changes nothing.
pub fn disk_id(data_dir: &Path) -> Result<u32, Failure> {
    let folder = fs::metadata(data_dir).map_err(Failure::reading(data_dir))?;
    Ok((xxhash_rust::xxh3::xxh3_64(&folder.identity.to_le_bytes()) as u32).max(1))
}
