//! A file that appears whole or not at all, even after a power cut.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::TempPath;

use crate::Error;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// It replaces its path at [`commit`](Self::commit). If it is dropped first, it leaves nothing behind.
pub struct AtomicFile {
    file: io::BufWriter<File>,
    /// `None` while the file has no name, so that not even a process that is killed leaves it behind.
    draft: Option<TempPath>,
    path: PathBuf,
}

impl AtomicFile {
    /// Begins a file that only its owner can read. If `path` is a symbolic link, it replaces what that leads to.
    pub fn of(path: &Path) -> Result<Self, Error> {
        let target = regular_file_at(path).map_err(Error::io("write", path))?;
        Self::with(&target, 0o600, 256 << 10)
    }

    pub(crate) fn with(path: &Path, mode: u32, buffer_bytes: usize) -> Result<Self, Error> {
        let (file, draft) = begin(&folder_of(path), mode).map_err(Error::io("create", path))?;
        Ok(Self {
            file: io::BufWriter::with_capacity(buffer_bytes, file),
            draft,
            path: path.to_owned(),
        })
    }

    /// What a process that ended now would leave behind.
    pub fn draft_name(&self) -> Option<&Path> {
        self.draft.as_deref()
    }

    /// After this, committing needs no more room on the disk.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.sync_contents()?;
        self.draft = Some(self.take_name().map_err(Error::io("create", &self.path))?);
        Ok(())
    }

    fn sync_contents(&mut self) -> Result<(), Error> {
        (self.file.flush())
            .and_then(|()| self.file.get_ref().sync_all())
            .map_err(Error::io("write", &self.path))
    }

    /// Gives it a draft's name, if it has none.
    fn take_name(&mut self) -> io::Result<TempPath> {
        if let Some(name) = self.draft.take() {
            return Ok(name);
        }
        let link = |name: &Path| link(self.file.get_ref(), name);
        Ok(draft_namer()
            .make_in(folder_of(&self.path), link)?
            .into_temp_path())
    }

    pub fn commit(mut self) -> Result<(), Error> {
        self.sync_contents()?;
        // Only a rename can replace a file.
        if self.draft.is_some() || link(self.file.get_ref(), &self.path).is_err() {
            let persisted = self.take_name().and_then(|it| Ok(it.persist(&self.path)?));
            persisted.map_err(Error::io("replace", &self.path))?;
        }
        // Its count of links has changed.
        self.sync_contents()?;
        // Or a power cut could take the only copy of a fleet's keys, and leave their names enrolled.
        let synced = File::open(folder_of(&self.path)).and_then(|it| it.sync_all());
        synced.map_err(Error::io("sync the folder of", &self.path))
    }
}

impl Write for AtomicFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

fn folder_of(path: &Path) -> PathBuf {
    path.with_file_name(".")
}

/// Follows links to a file that need not exist. To rename over a link, a pipe or a device would destroy it.
pub fn regular_file_at(path: &Path) -> io::Result<PathBuf> {
    if fs::metadata(path).is_ok_and(|it| !it.is_file()) {
        return Err(io::Error::other(
            "it is not a regular file; give the name of one",
        ));
    }
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        match fs::read_link(&path) {
            Ok(target) => path.set_file_name(target),
            Err(_) => return Ok(path),
        }
    }
    Err(rustix::io::Errno::LOOP.into())
}

/// The file has a name only if it could not be given one later, as on NFS.
fn begin(folder: &Path, mode: u32) -> io::Result<(File, Option<TempPath>)> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    if let Ok(file) = rustix::fs::open(folder, flags, Mode::from_raw_mode(mode)).map(File::from)
        && path_in_proc(&file).exists()
    {
        return Ok((file, None));
    }
    let (file, name) = draft_namer()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder)?
        .into_parts();
    Ok((file, Some(name)))
}

/// A kill can leave a draft that has a name, so that is one which a listing shows.
fn draft_namer() -> tempfile::Builder<'static, 'static> {
    let mut namer = tempfile::Builder::new();
    namer.prefix("wrenfield-").suffix(".unfinished");
    namer
}

fn link(file: &File, name: &Path) -> io::Result<()> {
    Ok(rustix::fs::linkat(
        CWD,
        path_in_proc(file),
        CWD,
        name,
        AtFlags::SYMLINK_FOLLOW,
    )?)
}

fn path_in_proc(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileTypeExt, symlink};

    use super::*;

    /// Bug 1111.
    #[test]
    fn a_link_is_followed_and_a_pipe_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let [link, target, pipe] = ["link", "target", "pipe"].map(|it| folder.path().join(it));
        symlink("target", &link).unwrap();
        for text in ["made", "replaced"] {
            let mut file = AtomicFile::of(&link).unwrap();
            file.write_all(text.as_bytes()).unwrap();
            file.commit().unwrap();
            assert_eq!(fs::read_to_string(&target).unwrap(), text);
        }
        rustix::fs::mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        assert!(AtomicFile::of(&pipe).is_err());
        assert!(fs::metadata(&pipe).unwrap().file_type().is_fifo());
    }

    /// Bug 935. A process that is killed drops nothing.
    #[test]
    fn a_file_that_is_neither_committed_nor_dropped_leaves_nothing_behind() {
        let folder = tempfile::tempdir().unwrap();
        if rustix::fs::open(folder.path(), OFlags::TMPFILE | OFlags::WRONLY, Mode::RWXU).is_err() {
            return eprintln!("skipped: this file system has no O_TMPFILE");
        }
        let mut file = AtomicFile::of(&folder.path().join("all.parquet")).unwrap();
        file.write_all(&vec![1; 1 << 20]).unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    /// On NFS a file has its name from the start, and not only once it is synced.
    #[test]
    fn a_named_draft_that_is_never_dropped_shows_in_a_listing_as_unfinished() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = AtomicFile::of(&folder.path().join("all.parquet")).unwrap();
        file.sync().unwrap();
        let left = fs::read_dir(folder.path()).unwrap().next().unwrap();
        let name = left.unwrap().file_name().into_string().unwrap();
        assert!(
            !name.starts_with('.') && name.ends_with(".unfinished"),
            "{name}"
        );
    }
}
