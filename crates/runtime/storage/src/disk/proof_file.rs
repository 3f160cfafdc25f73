//! Keeps replicas' proofs in memory that outlives the process and dies with the machine: a file in a tmpfs.
//!
//! A file on a disk would prove nothing, since it could be rolled back together with the log. Every
//! failure here leaves no proof, and the next start is then doubted like one after a reboot.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use directory::ServerId;
use rustix::{fs::statfs, process::geteuid};
use server::Proofs;

use super::checksummed;

const TMPFS_MAGIC: u32 = 0x0102_1994;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Its length, and then the checksummed proofs with their owner.
pub struct ProofFile {
    file: File,
    path: PathBuf,
    /// The boot, the group and the server.
    owner: (String, u64, ServerId),
}

impl ProofFile {
    pub fn default_folder() -> PathBuf {
        format!("/dev/shm/wrenfield-{}", geteuid().as_raw()).into()
    }

    /// Creates `folder` if it is missing. The error says why it is no place for a proof.
    pub fn open(folder: &Path, data_dir: &Path, group: u64, server: ServerId) -> io::Result<Self> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;
        let found = fs::symlink_metadata(folder)?;
        let rules = [
            (
                statfs(folder)?.f_type as u32 == TMPFS_MAGIC,
                "it is not a tmpfs",
            ),
            (
                found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0,
                "other users can write to it",
            ),
            (
                !folder.canonicalize()?.starts_with(data_dir.canonicalize()?),
                "it is in the data directory",
            ),
        ];
        rules.into_iter().try_for_each(|(holds, why)| {
            if holds {
                Ok(())
            } else {
                Err(io::Error::other(why))
            }
        })?;

        let path = folder.join(format!("proof.group-{group:016x}.server-{server}"));
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&path)?;
        file.try_lock()?;
        Ok(Self {
            file,
            path,
            owner: (fs::read_to_string(BOOT_ID)?, group, server),
        })
    }

    /// None if they are another's, or if a crash tore the last write.
    pub fn load(&self) -> Proofs {
        let read = || {
            let mut bytes = vec![0; self.file.metadata().ok()?.len() as usize];
            self.file.read_exact_at(&mut bytes, 0).ok()?;
            let (length, rest) = bytes.split_first_chunk()?;
            let (owner, proofs): ((String, u64, ServerId), Proofs) =
                checksummed::decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()?;
            (owner == self.owner).then_some(proofs)
        };
        read().unwrap_or_default()
    }

    /// Whether the next process would find this file.
    pub fn is_in_place(&self) -> bool {
        let identity = |it: io::Result<fs::Metadata>| it.map(|it| (it.dev(), it.ino())).ok();
        identity(fs::metadata(&self.path)) == identity(self.file.metadata())
    }

    /// After an error the file may still hold older proofs, so the server must promise nothing more.
    pub fn clear(&self) -> io::Result<()> {
        self.file.set_len(0)
    }

    /// After an error the file must be [cleared](Self::clear).
    pub fn replace(&self, proofs: &Proofs) -> io::Result<()> {
        let checksummed = checksummed::encode(&(&self.owner, proofs));
        let bytes = [&(checksummed.len() as u32).to_le_bytes(), &checksummed[..]].concat();
        self.file.write_all_at(&bytes, 0)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_folder_that_could_be_restored_or_tampered_with_is_refused() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (folder, elsewhere) = (memory.path().join("proofs"), Path::new("/usr"));
        let refusal = |folder: &Path, data_dir| {
            ProofFile::open(folder, data_dir, 1, ServerId(1))
                .err()
                .map(|error| error.to_string())
        };
        assert_eq!(refusal(&folder, elsewhere), None);
        assert_eq!(
            refusal(Path::new("/proc"), elsewhere).unwrap(),
            "it is not a tmpfs"
        );
        assert_eq!(
            refusal(&folder, memory.path()).unwrap(),
            "it is in the data directory"
        );

        let first_process = ProofFile::open(&folder, elsewhere, 1, ServerId(1));
        assert!(first_process.is_ok() && refusal(&folder, elsewhere).is_some());
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert_eq!(
            refusal(&folder, elsewhere).unwrap(),
            "other users can write to it"
        );
    }
}
