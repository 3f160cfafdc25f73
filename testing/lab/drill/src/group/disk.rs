//! One server's data directory, and what can befall it while the server is down.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Context;

use crate::host::{self, PrivateMounts, Volume, remove_if_present};

pub struct Disk {
    root: PathBuf,
    /// Only a disk that will lose power pays for being one.
    volume: Option<Volume>,
}

impl Disk {
    pub fn create(root: PathBuf, loses_power: Option<PrivateMounts>) -> anyhow::Result<Self> {
        fs::create_dir_all(&root)?;
        Ok(Self {
            volume: loses_power
                .map(|mounts| Volume::create(mounts, &root))
                .transpose()?,
            root,
        })
    }

    pub fn data_dir(&self) -> PathBuf {
        self.root.join("data")
    }

    pub fn lose_power(&self) -> anyhow::Result<()> {
        self.volume
            .as_ref()
            .context("this disk was not set up to lose power")?
            .lose_power()
    }

    pub fn copy_aside(&self, label: &str) -> io::Result<()> {
        // A server that has yet to be added has none.
        fs::create_dir_all(self.data_dir())?;
        copy_tree(&self.data_dir(), &self.copy_dir(label))
    }

    pub fn roll_back(&self, label: &str) -> anyhow::Result<()> {
        remove_if_present(&self.data_dir())?;
        if self.volume.is_some() {
            copy_tree(&self.copy_dir(label), &self.data_dir())?;
        } else {
            fs::rename(self.copy_dir(label), self.data_dir())?;
        }
        self.settle()
    }

    pub fn wipe(&self) -> anyhow::Result<()> {
        remove_if_present(&self.data_dir())?;
        self.settle()
    }

    /// A later power loss must undo only what the server left unsynced, not what we did.
    fn settle(&self) -> anyhow::Result<()> {
        self.volume.as_ref().map_or(Ok(()), |_| {
            host::run(Command::new("sync").arg("-f").arg(&self.root))
        })
    }

    pub fn copy_dir(&self, label: &str) -> PathBuf {
        self.root.with_added_extension(label)
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_tree(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
