//! What the runs of one restore share. Each run deletes what earlier ones wrote under the new group's id, so only one at a
//! time may use that id: the one that holds the [`Lock`] of the very folder in which it was chosen.

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use authority::{AtomicFile, Paths};
use serde::{Deserialize, Serialize};

/// Keeps other restores out of a folder. It leaves nothing behind, not even the folder if that was made for it.
pub(super) struct Lock {
    path: PathBuf,
    new_folder: Option<PathBuf>,
    _file: File,
}

impl Lock {
    pub fn take(dir: &Path) -> anyhow::Result<Self> {
        // NFS would not tell other machines of a lock on the folder itself.
        let path = dir.join("restore.lock");
        let cannot = || format!("cannot lock {}", path.display());
        let new_folder = (!dir.exists()).then(|| dir.to_owned());
        let file = fs::create_dir_all(dir).and_then(|()| File::create(&path));
        let file = file.with_context(cannot)?;
        match file.try_lock() {
            Err(TryLockError::Error(error)) => Err(error).with_context(cannot),
            // The last holder may have deleted it since it was opened.
            Ok(())
                if fs::metadata(&path).ok().map(|it| it.ino()) == Some(file.metadata()?.ino()) =>
            {
                Ok(Self {
                    path,
                    new_folder,
                    _file: file,
                })
            }
            _ => bail!(
                "another `restore` is using {}, though it may be suspended. Nothing was changed. Let it finish, or kill it \
                 and run this again",
                dir.display()
            ),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
        _ = self.new_folder.as_ref().map(fs::remove_dir);
    }
}

/// Kept in the new group's folder until that is founded, so that a second run finds the objects that the first has copied.
#[derive(Serialize, Deserialize)]
pub(super) struct Unfinished {
    pub group: u64,
    /// Tells the folder from a copy of it.
    folder: u128,
    /// The URL of each store that any run may have written to.
    pub stores: BTreeSet<String>,
}

impl Unfinished {
    pub fn file(paths: &Paths) -> PathBuf {
        paths.dir().join("restoring")
    }

    pub fn read(paths: &Paths) -> Option<Self> {
        let text = fs::read_to_string(Self::file(paths)).ok()?;
        match text.parse() {
            // Release 0.2.0 wrote only the id.
            Ok(group) => Self::new(paths, group).ok(),
            Err(_) => serde_json::from_str(&text).ok(),
        }
    }

    fn new(paths: &Paths, group: u64) -> anyhow::Result<Self> {
        let folder = host::fs::metadata(paths.dir())?.identity;
        Ok(Self {
            group,
            folder,
            stores: BTreeSet::new(),
        })
    }

    /// Call it before anything is written to a store. The id is `fresh`, unless an earlier run here has chosen one.
    pub fn begin(
        paths: &Paths,
        fresh: u64,
        stores: impl Iterator<Item = String>,
    ) -> anyhow::Result<Self> {
        fs::create_dir_all(paths.dir())
            .with_context(|| format!("cannot create {}", paths.dir().display()))?;
        let mut ours = Self::new(paths, fresh)?;
        match Self::read(paths) {
            Some(earlier) if earlier.folder == ours.folder => ours = earlier,
            Some(Self { group, stores, .. }) => {
                ours.stores = stores;
                eprintln!(
                    "note: {} is a copy of the folder in which group {group:016x} was begun, so this begins another. Unless \
                 you finish that one, delete group-{group:016x}/ from the store",
                    paths.dir().display()
                );
            }
            None => {}
        }
        ours.stores.extend(stores);
        let mut file = AtomicFile::of(&Self::file(paths))?;
        file.write_all(&serde_json::to_vec(&ours)?)?;
        file.commit()?;
        Ok(ours)
    }
}
