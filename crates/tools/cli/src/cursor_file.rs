//! The file in which `feed --cursors` keeps its place.
//!
//! It has one cursor a line. A reader of only some shards adds a line like `roots 0 1 2`, with all the roots that it
//! knows of. A reader of only some vehicles adds its [`Reach`].
//! Several such files, end to end, are one too, which is how readers change their shares.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use api::Cursor;
use authority::{AtomicFile, regular_file_at};
use wire::ShardId;

use crate::{reach::Reach, selection::Saved};

const ROOTS: &str = "roots";

pub struct CursorFile {
    path: PathBuf,
    _lock: File,
}

/// Keeps a second process from a file of `command`'s. That is replaced at each save, so it cannot carry the lock itself.
pub fn lock_beside(path: &Path, command: &str) -> anyhow::Result<File> {
    let name = path.display();
    let lock = regular_file_at(path).and_then(|it| File::create(it.with_added_extension("lock")));
    let lock = lock.with_context(|| format!("cannot create a lock beside {name}"))?;
    ensure!(
        lock.try_lock().is_ok(),
        "another `{command}` is using {name}; give each process a file of its own"
    );
    Ok(lock)
}

impl CursorFile {
    /// The file need not exist.
    pub fn open(path: &Path) -> anyhow::Result<(Self, Saved)> {
        let (name, lock) = (path.display(), lock_beside(path, "feed")?);
        let saved = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Saved::default()),
            Err(error) => Err(error.into()),
            Ok(text) => parse(&text),
        };
        let saved = saved.with_context(|| format!("cannot read {name}"))?;
        let path = path.to_owned();
        Ok((Self { path, _lock: lock }, saved))
    }

    pub fn save(&self, saved: &Saved) -> anyhow::Result<()> {
        let mut draft = AtomicFile::of(&self.path)?;
        for cursor in saved.cursors.values() {
            writeln!(draft, "{cursor}")?;
        }
        if !saved.roots.is_empty() {
            let roots = String::from_iter(saved.roots.iter().map(|it| format!(" {it}")));
            writeln!(draft, "{ROOTS}{roots}")?;
        }
        for reach in &saved.reaches {
            writeln!(draft, "{reach}")?;
        }
        Ok(draft.commit()?)
    }
}

fn parse(text: &str) -> anyhow::Result<Saved> {
    let (mut saved, mut known_to_all) = (Saved::default(), None);
    let lines = text
        .lines()
        .map(|it| it.trim_start_matches('\u{feff}').trim());
    for line in lines.filter(|it| !it.is_empty()) {
        saved.has_run = true;
        if let Some(roots) = line.strip_prefix(ROOTS) {
            let roots = roots.split_whitespace().map(|it| it.parse().map(ShardId));
            let roots: Result<BTreeSet<_>, _> = roots.collect();
            let roots = roots.context("its line of roots is not like `roots 0 1 2`")?;
            known_to_all = Some(known_to_all.as_ref().unwrap_or(&roots) & &roots);
        } else if let Some(reach) = Reach::parse(line) {
            saved.reaches.push(reach?);
        } else {
            let cursor: Cursor = line.parse()?;
            saved.cursors.insert(cursor.shard, cursor);
        }
    }
    saved.roots = known_to_all.unwrap_or_default();
    Ok(saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1291.
    #[test]
    fn a_file_that_is_in_use_cannot_be_opened_through_a_link() {
        let folder = tempfile::tempdir().unwrap();
        let [file, link] = ["file", "link"].map(|it| folder.path().join(it));
        std::os::unix::fs::symlink("file", &link).unwrap();
        let _first = CursorFile::open(&file).unwrap();
        assert!(CursorFile::open(&link).is_err());
    }

    #[test]
    fn joined_files_have_every_cursor_and_only_the_roots_that_all_knew_however_they_were_saved() {
        let joined =
            parse("\u{feff}v1-0-7\r\nroots 0 1 5\r\n\r\n\u{feff}v1-1-9\nroots 0 1").unwrap();
        assert_eq!(joined, parse("v1-0-7\nv1-1-9\nroots 0 1\n").unwrap());
        assert_eq!((joined.cursors.len(), joined.roots.len()), (2, 2));
        assert!(parse("roots 0 x").is_err());
    }
}
