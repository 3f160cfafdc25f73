//! A file system whose power can be cut.
//!
//! SIGKILL alone leaves the page cache, and so tests no `fsync`. A volume is ext4 on a loop device,
//! which can be stopped dead and mounted again with only what had reached its disk.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};

use super::sys;

/// The image is sparse, so this costs nothing until it is written.
const CAPACITY_BYTES: u64 = 256 << 30;

/// As unforgiving as ext4 can be made: its journal is committed only by a sync, and a rename does not
/// flush the file that it moves. The last option stops it zeroing gigabytes of inode tables.
const MOUNT_OPTIONS: &str = "loop,commit=3600,noauto_da_alloc,noinit_itable";

const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(5);
const IMAGE_EXTENSION: &str = "ext4";

pub struct Volume {
    mount_point: PathBuf,
}

/// Proof that mounts made from here on are ours alone, and will go when we do.
#[derive(Clone, Copy)]
pub struct PrivateMounts(());

impl PrivateMounts {
    /// Call it before starting threads or processes: those already running are left outside.
    pub fn enter() -> anyhow::Result<Self> {
        sys::make_mounts_private().context(
            "a power loss needs root, to mount a disk that can lose writes; run the drill as root",
        )?;
        Ok(Self(()))
    }
}

impl Volume {
    pub fn create(_: PrivateMounts, mount_point: &Path) -> anyhow::Result<Self> {
        let volume = Self {
            mount_point: mount_point.to_owned(),
        };
        fs::create_dir_all(mount_point)?;
        File::create(volume.image())?.set_len(CAPACITY_BYTES)?;
        let lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
        run(Command::new("mkfs.ext4")
            .args(["-q", "-E", lazily])
            .arg(volume.image()))
        .context("a power loss needs mkfs.ext4; install e2fsprogs")?;
        volume
            .mount()
            .context("a power loss needs a loop device, and `mount` from util-linux")?;
        Ok(volume)
    }

    /// Undoes whatever was not synced. The process that used it must be gone.
    pub fn lose_power(&self) -> anyhow::Result<()> {
        sys::halt_file_system(&File::open(&self.mount_point)?)?;
        // A child that another thread spawned just then holds a copy of that descriptor until it execs.
        let give_up_at = Instant::now() + UNMOUNT_TIMEOUT;
        while let Err(error) = run(Command::new("umount").arg(&self.mount_point)) {
            ensure!(Instant::now() < give_up_at, error);
            thread::sleep(UNMOUNT_TIMEOUT / 500);
        }
        self.mount()
    }

    /// Lets go of every volume that is mounted directly inside `dir`, so that it can be deleted.
    pub(super) fn unmount_all_under(dir: &Path) {
        for image in fs::read_dir(dir)
            .into_iter()
            .flatten()
            .flatten()
            .map(|entry| entry.path())
        {
            if image
                .extension()
                .is_some_and(|extension| extension == IMAGE_EXTENSION)
            {
                // If this fails, so does the deletion, which is reported.
                let _ = run(Command::new("umount")
                    .arg("--lazy")
                    .arg(image.with_extension("")));
            }
        }
    }

    fn mount(&self) -> anyhow::Result<()> {
        run(Command::new("mount")
            .args(["-o", MOUNT_OPTIONS])
            .arg(self.image())
            .arg(&self.mount_point))
    }

    fn image(&self) -> PathBuf {
        self.mount_point.with_added_extension(IMAGE_EXTENSION)
    }
}

/// Runs a system tool to its end.
pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let output = command
        .output()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{self, Write};

    use super::*;

    #[test]
    fn a_power_loss_undoes_exactly_what_was_not_synced() {
        let Ok(mounts) = PrivateMounts::enter() else {
            // The harness would hide an `eprintln!`.
            writeln!(
                io::stderr(),
                "skipped the test of a power loss: it needs root"
            )
            .ok();
            return;
        };
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().join("disk");
        let volume = Volume::create(mounts, &root).unwrap();
        for name in ["appended", "renamed", "deleted"] {
            fs::write(root.join(name), "synced").unwrap();
            File::open(root.join(name)).unwrap().sync_all().unwrap();
        }
        File::open(&root).unwrap().sync_all().unwrap();

        File::options()
            .append(true)
            .open(root.join("appended"))
            .unwrap()
            .write_all(b" and not")
            .unwrap();
        fs::rename(root.join("renamed"), root.join("new name")).unwrap();
        fs::remove_file(root.join("deleted")).unwrap();
        fs::write(root.join("created"), "not synced").unwrap();
        let lingering = File::open(&root).unwrap();
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(200));
            drop(lingering);
        });
        volume.lose_power().unwrap();

        for name in ["appended", "renamed", "deleted"] {
            assert_eq!(
                fs::read_to_string(root.join(name)).unwrap(),
                "synced",
                "{name}"
            );
        }
        assert!(!root.join("created").exists() && !root.join("new name").exists());
        Volume::unmount_all_under(dir.path());
        dir.close().unwrap();
    }
}
