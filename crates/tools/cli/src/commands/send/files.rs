//! The small files that are kept beside an outbox.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::Context;
use authority::AtomicFile;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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

/// Writes over the last pair, so it needs no more room on the disk, and one sync. Only the same `seed` reads it back.
pub fn store_pair(path: &Path, pair: (u64, u64), seed: u64) -> anyhow::Result<()> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path);
    (file.and_then(|it| {
        it.write_all_at(&sealed(pair, seed), 0)
            .and_then(|()| it.sync_data())
    }))
    .with_context(|| format!("cannot write {}", path.display()))
}

pub fn load_pair(path: &Path, seed: u64) -> Option<(u64, u64)> {
    let bytes = fs::read(path).ok()?;
    let [first, second, _] = bytes.as_chunks().0 else {
        return None;
    };
    let pair = (u64::from_le_bytes(*first), u64::from_le_bytes(*second));
    (sealed(pair, seed) == bytes).then_some(pair)
}

fn sealed((first, second): (u64, u64), seed: u64) -> Vec<u8> {
    let pair = [first, second].map(u64::to_le_bytes).concat();
    [&pair[..], &xxh3_64_with_seed(&pair, seed).to_le_bytes()].concat()
}
