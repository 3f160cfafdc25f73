//! Tells a data directory from a copy of it.
//!
//! Each process leaves a new file, which holds the identity that the file system gave it. A copy of that file, as by
//! `cp`, `rsync` or `tar`, has the same bytes and another identity. So has an earlier version that is written over it.
//! A snapshot of a whole device or file system keeps both, and is not noticed here.

use std::{io::Write, path::Path};

use host::fs;
use segments::NewFile;

use super::checksummed;
use crate::Failure;

const ORIGIN: &str = "origin";

/// A file that is missing or damaged shows nothing.
pub fn is_a_copy(data_dir: &Path) -> bool {
    let path = data_dir.join(ORIGIN);
    let recorded = fs::read(&path).ok();
    let recorded = recorded.and_then(|bytes| checksummed::decode::<u128>(&bytes).ok());
    let actual = fs::metadata(&path).map(|it| it.identity);
    recorded.is_some_and(|recorded| actual.is_ok_and(|actual| actual != recorded))
}

/// Makes this the original.
pub fn claim(data_dir: &Path) -> Result<(), Failure> {
    let (path, mut file) = (data_dir.join(ORIGIN), NewFile::create(data_dir)?);
    file.identity()
        .and_then(|identity| file.write_all(&checksummed::encode(&identity)))
        .map_err(Failure::writing(&path))?;
    Ok(file.commit(&path)?)
}
