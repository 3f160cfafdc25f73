//! Keeps the restart proof in its file, makes that file again if it goes, and says why while there is none.

use std::{io, path::PathBuf, time::Duration};

use server::Proofs;
use storage::ProofFile;
use tracing::{info, warn};

use crate::Config;

/// It takes two system calls, so not every turn does it.
const CHECK_EVERY: Duration = Duration::from_secs(1);

pub struct ProofKeeper {
    /// For the next service of this process. The file is for the next process.
    latest: Proofs,
    /// `None` for good if the folder was no place for it. That may be a disk, on which the loop must not wait.
    file: Option<ProofFile>,
    open: Box<dyn Fn() -> io::Result<ProofFile> + Send>,
    folder: PathBuf,
    trouble: Option<String>,
    check_at: Duration,
}

impl ProofKeeper {
    pub fn open(config: &Config, group: u64) -> Self {
        let folder = config.runtime_dir.clone();
        let folder = folder.unwrap_or_else(ProofFile::default_folder);
        let (place, data_dir, id) = (folder.clone(), config.data_dir.clone(), config.id);
        let open = move || ProofFile::open(&place, &data_dir, group, id);
        let file = open().inspect_err(|why| {
            warn!(folder = %folder.display(), %why, "no proof of the disk can be kept, so a restart will be doubted");
        });
        Self {
            latest: file.as_ref().map(ProofFile::load).unwrap_or_default(),
            trouble: file
                .as_ref()
                .err()
                .map(|why| format!("{why}, when it started")),
            file: file.ok(),
            open: Box::new(open),
            folder,
            check_at: Duration::ZERO,
        }
    }

    pub fn latest(&self) -> &Proofs {
        &self.latest
    }

    /// Why the next process would find no proof.
    pub fn trouble(&self) -> Option<String> {
        Some(format!(
            "{}: {}",
            self.folder.display(),
            self.trouble.as_ref()?
        ))
    }

    /// To be called in every turn, before anything is sent. After an error the server must promise nothing more.
    pub fn keep(&mut self, changed: Option<Proofs>, now: Duration) -> io::Result<()> {
        let has_changed = changed.map(|it| self.latest = it).is_some();
        let is_due = now >= self.check_at;
        let Some(file) = self.file.as_mut().filter(|_| has_changed || is_due) else {
            return Ok(());
        };
        let mut kept = Ok(());
        if is_due && !file.is_in_place() {
            // It may only have been moved, and would be out of date if it came back.
            file.clear()?;
            kept = (self.open)().map(|new| *file = new);
        }
        let kept = kept.and_then(|()| file.replace(&self.latest));
        if kept.is_err() {
            file.clear()?;
        }
        if is_due {
            self.check_at = now + CHECK_EVERY;
            self.note(kept);
        }
        Ok(())
    }

    fn note(&mut self, kept: io::Result<()>) {
        let folder = self.folder.display();
        match (&kept, &self.trouble) {
            (Err(why), None) => {
                warn!(%folder, %why, "the proof of the disk cannot be written, so a restart will be doubted")
            }
            (Ok(()), Some(_)) => info!(%folder, "the proof of the disk is kept again"),
            _ => {}
        }
        self.trouble = kept.err().map(|why| why.to_string());
    }
}
