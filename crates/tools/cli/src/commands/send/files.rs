//! The small files of JSON that are kept beside an outbox.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use anyhow::Context;
use authority::AtomicFile;
use serde::{Serialize, de::DeserializeOwned};

pub fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let loaded = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        json => json.and_then(|it| Ok(serde_json::from_slice(&it)?)),
    };
    loaded.with_context(|| {
        format!(
            "cannot read {}; if it is damaged, delete it, and repeat no earlier run",
            path.display()
        )
    })
}

pub fn store(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let mut file = AtomicFile::of(path)?;
    (file.write_all(&serde_json::to_vec(value)?))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(file.commit()?)
}
