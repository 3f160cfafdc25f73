//! Notes, outside the data directory, that this server's group has begun.
//!
//! A wiped disk looks like a new one, and an old copy of the authority's folder has no record of the bootstrap. These notes
//! keep the two from founding the group again. Any may be missing: the server's folder is often read-only, the runtime
//! directory ends with the boot, and only systemd gives it a cache directory.

use std::{env, fs::File, path::PathBuf, thread};

use storage::ProofFile;
use tracing::debug;

use crate::Config;

pub struct HasRun {
    notes: Vec<PathBuf>,
    is_known: bool,
}

impl HasRun {
    pub fn read(config: &Config, group: u64) -> Self {
        let name = format!("has-run.server-{}.group-{group:016x}", config.id);
        let runtime_dir = config.runtime_dir.clone();
        let mut notes = vec![
            (runtime_dir.unwrap_or_else(ProofFile::default_folder)).join(&name),
            config.founding_file.with_file_name(&name),
        ];
        notes.extend(env::var_os("CACHE_DIRECTORY").map(|it| PathBuf::from(it).join(&name)));
        let is_known = notes.iter().any(|it| it.exists());
        Self { notes, is_known }
    }

    pub fn is_known(&self) -> bool {
        self.is_known
    }

    /// Another thread writes them, since the loop must wait for no disk.
    pub fn note(&mut self) {
        self.is_known = true;
        let notes = self.notes.clone();
        let write = move || {
            for note in notes {
                if let Err(why) = File::create_new(&note) {
                    debug!(note = %note.display(), %why, "not written");
                }
            }
        };
        drop(thread::Builder::new().name("has-run".into()).spawn(write));
    }
}
