//! Reading and writing the authority's small files, with the path in every error.
//!
//! A file appears whole or not at all, and is synced: a server id or a name that was handed out and
//! then forgotten in a power cut would be given to someone else.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use api::{Ended, Identity, Revoked, credentials::REVOKED_FILE};
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{AtomicFile, Error};

pub(crate) fn write_public(path: &Path, contents: &str) -> Result<(), Error> {
    write_bytes(path, contents.as_bytes())
}

pub(crate) fn write_bytes(path: &Path, contents: &[u8]) -> Result<(), Error> {
    replace(path, contents, 0o644)
}

pub(crate) fn write_secret(path: &Path, contents: &str) -> Result<(), Error> {
    replace(path, contents.as_bytes(), 0o600)
}

pub(crate) fn write_secret_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let json = serde_json::to_string_pretty(value).expect("every field has a JSON form");
    write_secret(path, &Zeroizing::new(json + "\n"))
}

fn replace(path: &Path, contents: &[u8], mode: u32) -> Result<(), Error> {
    fs::create_dir_all(path.parent().unwrap_or(path)).map_err(Error::io("write", path))?;
    // A buffer would keep a copy of a secret.
    let mut draft = AtomicFile::with(path, mode, 0)?;
    (draft.write_all(contents)).map_err(Error::io("write", path))?;
    draft.commit()
}

pub(crate) fn read(path: &Path) -> Result<Zeroizing<String>, Error> {
    fs::read_to_string(path)
        .map(Zeroizing::new)
        .map_err(Error::io("read", path))
}

/// A file that a person has saved: UTF-8, or UTF-16 with a byte order mark.
pub(crate) fn read_edited(path: &Path) -> Result<String, Error> {
    let bytes = fs::read(path).map_err(Error::io("read", path))?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) if !text.contains('\0') => Ok(text.into()),
        _ => Err(Error::invalid(
            path,
            "it is not UTF-8 text; save it as that",
        )),
    }
}

pub(crate) fn delete_if_present(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            Err(Error::io("delete", path)(cause))
        }
        _ => Ok(()),
    }
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    serde_json::from_str(&read(path)?).map_err(|problem| Error::invalid(path, problem))
}

pub(crate) fn write_toml(file: &Path, text: Result<String, toml::ser::Error>) -> Result<(), Error> {
    write_public(
        file,
        &text.map_err(|problem| Error::invalid(file, problem))?,
    )
}

pub(crate) fn lock(folder: &Path) -> Result<File, Error> {
    File::open(folder)
        .and_then(|lock| lock.lock().map(|()| lock))
        .map_err(Error::io("lock", folder))
}

/// Adds to what `folder` lists as revoked, and keeps any that an operator has listed.
pub(crate) fn distrust(
    folder: &Path,
    names: impl IntoIterator<Item = (Identity, Ended)>,
) -> Result<(), Error> {
    let mut revoked = Revoked::load(folder)?;
    revoked.0.extend(names);
    write_public(&folder.join(REVOKED_FILE), &revoked.to_string())
}

/// Takes `name` off what `folder` lists as revoked, unless only its earlier keys are.
pub(crate) fn trust_again(folder: &Path, name: &Identity) -> Result<(), Error> {
    let mut revoked = Revoked::load(folder)?;
    if revoked.0.remove(name) != Some(Ended::All) {
        return Ok(());
    }
    write_public(&folder.join(REVOKED_FILE), &revoked.to_string())
}
