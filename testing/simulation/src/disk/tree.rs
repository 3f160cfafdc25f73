//! Folders and names: those that a process sees, and those that a power cut would leave.
//!
//! It promises no more than POSIX does. Syncing a file does not make its name durable, and of a folder's unsynced
//! changes any may survive without the others. A rename is atomic.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use rand::Rng;

use super::file::File;

pub(crate) type Inode = u32;

const ROOT: Inode = 0;

/// Paths are relative to its root, which is the empty path.
#[derive(Clone)]
pub(crate) struct Tree {
    files: BTreeMap<Inode, File>,
    folders: BTreeMap<Inode, Folder>,
    inodes: Inode,
}

#[derive(Clone, Default)]
struct Folder {
    cached: BTreeMap<String, Inode>,
    durable: BTreeMap<String, Inode>,
    unsynced: Vec<Change>,
}

/// What some names mean from now on.
type Change = Vec<(String, Option<Inode>)>;

fn apply(names: &mut BTreeMap<String, Inode>, change: &Change) {
    for (name, inode) in change {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}

fn not_found() -> io::Error {
    io::Error::from_raw_os_error(libc::ENOENT)
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            files: BTreeMap::new(),
            folders: [(ROOT, Folder::default())].into(),
            inodes: ROOT,
        }
    }
}

impl Tree {
    pub fn find(&self, path: &str) -> io::Result<Inode> {
        self.follow(path, |folder| &folder.cached)
            .ok_or_else(not_found)
    }

    /// Where `path` would lead after a power cut, unless a later change of names got there.
    pub fn find_durable(&self, path: &str) -> Option<Inode> {
        self.follow(path, |folder| &folder.durable)
    }

    fn follow(
        &self,
        path: &str,
        names: impl Fn(&Folder) -> &BTreeMap<String, Inode>,
    ) -> Option<Inode> {
        path.split_terminator('/').try_fold(ROOT, |at, name| {
            names(self.folders.get(&at)?).get(name).copied()
        })
    }

    /// `None` for a folder.
    pub fn file(&self, inode: Inode) -> Option<&File> {
        self.files.get(&inode)
    }

    pub fn file_mut(&mut self, inode: Inode) -> io::Result<&mut File> {
        self.files
            .get_mut(&inode)
            .ok_or_else(|| io::Error::from_raw_os_error(libc::EISDIR))
    }

    /// Oldest first. The order of names would depend on other worlds, which share a count of temporary files.
    pub fn list(&self, folder: &str) -> io::Result<Vec<(&str, Inode)>> {
        let folder = self
            .folders
            .get(&self.find(folder)?)
            .ok_or_else(not_found)?;
        let mut names = Vec::from_iter(
            folder
                .cached
                .iter()
                .map(|(name, inode)| (name.as_str(), *inode)),
        );
        names.sort_unstable_by_key(|(_, inode)| *inode);
        Ok(names)
    }

    /// Every file under a folder, with its path.
    pub fn files_under(&self, folder: &str) -> Vec<(String, &File)> {
        let found = self
            .list(folder)
            .into_iter()
            .flatten()
            .flat_map(|(name, inode)| {
                let path = if folder.is_empty() {
                    name.to_owned()
                } else {
                    format!("{folder}/{name}")
                };
                self.file(inode).map_or_else(
                    || self.files_under(&path),
                    |file| vec![(path.clone(), file)],
                )
            });
        found.collect()
    }

    pub fn used_bytes(&self) -> u64 {
        self.bytes_in(ROOT)
    }

    fn bytes_in(&self, inode: Inode) -> u64 {
        match self.file(inode) {
            Some(file) => file.cached.len() as u64,
            None => self.folders[&inode]
                .cached
                .values()
                .map(|inode| self.bytes_in(*inode))
                .sum(),
        }
    }

    pub fn create_file(&mut self, path: &str) -> io::Result<Inode> {
        self.create(path)
            .inspect(|inode| drop(self.files.insert(*inode, File::default())))
    }

    pub fn create_folders(&mut self, path: &str) -> io::Result<()> {
        if self.find(path).is_ok() {
            return Ok(());
        }
        self.create_folders(split(path).0)?;
        self.create(path)
            .map(|inode| drop(self.folders.insert(inode, Folder::default())))
    }

    fn create(&mut self, path: &str) -> io::Result<Inode> {
        let (folder, name) = split(path);
        self.inodes += 1;
        self.change(folder, vec![(name.to_owned(), Some(self.inodes))])?;
        Ok(self.inodes)
    }

    /// A folder's contents go first, one by one.
    pub fn remove(&mut self, path: &str) -> io::Result<()> {
        self.find(path)?;
        let inside = self
            .list(path)
            .into_iter()
            .flatten()
            .map(|(name, _)| format!("{path}/{name}"));
        Vec::from_iter(inside)
            .iter()
            .try_for_each(|path| self.remove(path))?;
        let (folder, name) = split(path);
        self.change(folder, vec![(name.to_owned(), None)]).map(drop)
    }

    /// Removes a file as damage does: for good, and at once.
    pub fn lose(&mut self, path: &str) -> io::Result<()> {
        let (folder, name) = split(path);
        let folder = self.change(folder, vec![(name.to_owned(), None)])?;
        folder.durable.remove(name);
        Ok(())
    }

    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let (inode, (folder, old), (other, new)) = (self.find(from)?, split(from), split(to));
        assert_eq!(folder, other, "a rename between folders is not simulated");
        self.change(
            folder,
            vec![(old.to_owned(), None), (new.to_owned(), Some(inode))],
        )
        .map(drop)
    }

    fn change(&mut self, folder: &str, change: Change) -> io::Result<&mut Folder> {
        let inode = self.find(folder)?;
        let folder = self.folders.get_mut(&inode).ok_or_else(not_found)?;
        apply(&mut folder.cached, &change);
        folder.unsynced.push(change);
        Ok(folder)
    }

    /// Frees the files that this leaves with no name, unless they are open.
    pub fn sync_folder(&mut self, inode: Inode) {
        let folder = self.folders.get_mut(&inode).expect("it is a folder");
        let mut displaced = BTreeSet::new();
        for change in folder.unsynced.drain(..) {
            displaced.extend(
                change
                    .iter()
                    .filter_map(|(name, _)| folder.durable.get(name)),
            );
            apply(&mut folder.durable, &change);
        }
        for named in folder.durable.values().chain(folder.cached.values()) {
            displaced.remove(named);
        }
        for inode in displaced {
            let is_closed = |file: &File| Arc::strong_count(&file.handles) == 1;
            if self.file(inode).is_some_and(is_closed) {
                self.files.remove(&inode);
            }
        }
    }

    /// As the kernel does by itself within half a minute.
    pub fn sync_everything(&mut self) {
        self.files.values_mut().for_each(|file| _ = file.sync());
        Vec::from_iter(self.folders.keys().copied())
            .into_iter()
            .for_each(|inode| self.sync_folder(inode));
    }

    pub fn cut_power(&mut self, rng: &mut impl Rng) {
        for Folder {
            cached,
            durable,
            unsynced,
        } in self.folders.values_mut()
        {
            let luck = [0.0, 0.5, 1.0][rng.random_range(0..3)];
            unsynced
                .drain(..)
                .filter(|_| rng.random_bool(luck))
                .for_each(|change| apply(durable, &change));
            // A file that survives under its new name no longer has its old one.
            cached.retain(|name, inode| durable.get(name) == Some(inode));
            let renamed = BTreeSet::from_iter(cached.values().copied());
            durable.retain(|name, inode| cached.contains_key(name) || !renamed.contains(inode));
            cached.clone_from(durable);
        }
        let mut reachable = BTreeSet::from([ROOT]);
        // A folder is older than all that is in it.
        for (inode, folder) in &self.folders {
            if reachable.contains(inode) {
                reachable.extend(folder.durable.values());
            }
        }
        self.folders.retain(|inode, _| reachable.contains(inode));
        self.files.retain(|inode, _| reachable.contains(inode));
        self.files.values_mut().for_each(|file| file.cut_power(rng));
    }
}
