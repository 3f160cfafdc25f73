//! The machine's own file systems.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::fs::StatVfs;

use super::{FileSystem, Metadata, OpenFile, OpenOptions, Space};

pub struct Real;

impl FileSystem for Real {
    fn open(&self, path: &Path, options: OpenOptions) -> io::Result<Box<dyn OpenFile>> {
        let OpenOptions {
            read,
            write,
            create,
            truncate,
            direct,
        } = options;
        let flags = if direct {
            rustix::fs::OFlags::DIRECT.bits().cast_signed()
        } else {
            0
        };
        let mut options = File::options();
        options
            .read(read)
            .write(write)
            .create(create)
            .truncate(truncate)
            .custom_flags(flags);
        Ok(Box::new(RealFile(options.open(path)?)))
    }

    fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        describe(fs::metadata(path)?)
    }

    fn read_dir(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(folder)?
            .map(|entry| Ok(entry?.path()))
            .collect()
    }

    fn create_dir_all(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_dir_all(&self, folder: &Path) -> io::Result<()> {
        fs::remove_dir_all(folder)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn space(&self, path: &Path) -> io::Result<Space> {
        rustix::fs::statvfs(path)
            .map(|disk| space_of(&disk))
            .map_err(Into::into)
    }

    fn show_names_to_std(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

/// A disk is as full as its blocks or its inodes are, whichever is worse. Some file systems have no count of inodes.
fn space_of(disk: &StatVfs) -> Space {
    let total_bytes = disk.f_blocks * disk.f_frsize;
    let by_inodes = (u128::from(total_bytes) * u128::from(disk.f_favail))
        .checked_div(disk.f_files.into())
        .and_then(|bytes| bytes.try_into().ok());
    Space {
        total_bytes,
        free_bytes: (disk.f_bavail * disk.f_frsize).min(by_inodes.unwrap_or(u64::MAX)),
    }
}

fn describe(found: fs::Metadata) -> io::Result<Metadata> {
    Ok(Metadata {
        len: found.len(),
        allocated_bytes: found.blocks() * 512,
        is_dir: found.is_dir(),
        modified: found.modified()?,
        // A file system soon gives an inode's number out again, so that is only for those that keep no birth time.
        identity: found
            .created()
            .ok()
            .and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok())
            .filter(|born| !born.is_zero())
            .map_or(found.ino().into(), |born| born.as_nanos()),
    })
}

struct RealFile(File);

impl OpenFile for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.0.write_at(bytes, offset)
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.0.set_len(bytes)
    }

    fn metadata(&self) -> io::Result<Metadata> {
        describe(self.0.metadata()?)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn sync_all(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    fn write_back(&self) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_BEFORE;
        // SAFETY: the call takes no pointers, and the borrow of the file keeps the descriptor open.
        match unsafe { libc::sync_file_range(self.0.as_raw_fd(), 0, 0, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn write_back(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn forget_cached(&self) {
        // Nothing more can be done if this fails too.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.0, 0, None, rustix::fs::Advice::DontNeed);
    }

    fn try_lock(&self) -> Result<(), TryLockError> {
        self.0.try_lock()
    }

    fn try_lock_shared(&self) -> Result<(), TryLockError> {
        self.0.try_lock_shared()
    }

    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let (ours, found) = (self.0.metadata()?, fs::metadata(path)?);
        Ok((ours.dev(), ours.ino()) == (found.dev(), found.ino()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_short_of_inodes_is_short_of_room() {
        let free_bytes = |f_files, f_favail| {
            let disk = StatVfs {
                f_frsize: 1000,
                f_blocks: 100,
                f_bavail: 60,
                f_files,
                f_favail,
                ..rustix::fs::statvfs("/").unwrap()
            };
            space_of(&disk).free_bytes
        };
        let found = [(50, 49), (50, 5), (50, 0), (0, 0)].map(|(all, free)| free_bytes(all, free));
        assert_eq!(found, [60_000, 10_000, 0, 60_000]);
    }
}
