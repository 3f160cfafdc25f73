//! Numbers the bridge's connections to its broker, each before it is made.
//!
//! The journal hears of one only when its turn comes, which is never if the bridge dies first. The next number then
//! leaves a gap, which shows that the broker may have sent messages that the journal lacks.

use std::{fs, io::Write, path::PathBuf};

use anyhow::Context;
use authority::AtomicFile;

pub struct Connections {
    path: PathBuf,
    last: u64,
}

impl Connections {
    /// `noted` is the last that the journal has. If the file cannot say that there was none since, there may have been.
    pub fn after(noted: u64, path: PathBuf) -> Self {
        let last = fs::read_to_string(&path).ok();
        let last = last.and_then(|it| it.trim().parse().ok());
        let last = last.filter(|it| *it >= noted).unwrap_or(noted + 1);
        Self { path, last }
    }

    /// Gives the next number, once it would outlast a power cut.
    pub fn take(&mut self) -> anyhow::Result<u64> {
        self.last += 1;
        self.store().map(|()| self.last)
    }

    /// For a connection that is known not to have reached the broker.
    pub fn give_back(&mut self) -> anyhow::Result<()> {
        self.last -= 1;
        self.store()
    }

    fn store(&self) -> anyhow::Result<()> {
        let mut file = AtomicFile::of(&self.path)?;
        writeln!(file, "{}", self.last)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(file.commit()?)
    }
}
