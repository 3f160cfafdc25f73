//! Credentials on their way to the file that was asked for. They and the ledger's new lines cannot be committed in one step.
//!
//! So a note beside the ledger names a draft, the credentials go to that draft, and then the lines are committed. Whoever
//! next locks the ledger gives the draft its place if the ledger has those lines, and deletes it if not.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{self, Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::lines::{self, Line};
use crate::{Error, files};

#[derive(Serialize, Deserialize)]
struct Note {
    to: PathBuf,
    /// Otherwise any file that is there has appeared since, and is somebody else's.
    replaces_a_file: bool,
    /// The name, session and key in the first of the new lines.
    first_line: String,
}

pub(crate) fn draft_of(to: &Path) -> PathBuf {
    to.with_added_extension("unfinished")
}

fn note_of(ledger: &Path) -> PathBuf {
    ledger.with_added_extension("handout")
}

/// Call it before the draft has its name.
pub(super) fn begin(ledger: &Path, lines: &str, to: &Path) -> Result<(), Error> {
    let note = Note {
        to: path::absolute(to).map_err(Error::io("write", to))?,
        replaces_a_file: to.exists(),
        first_line: Vec::from_iter(lines.split([',', '\n']).take(3)).join(","),
    };
    match note.to.to_str() {
        Some(_) => files::write_secret_json(&note_of(ledger), &note),
        // JSON cannot hold that path. The draft's name still says what it is.
        None => Ok(()),
    }
}

/// For lines that are committed.
pub(super) fn finish(ledger: &Path, to: &Path) -> Result<(), Error> {
    fs::rename(draft_of(to), to)
        .and_then(|()| File::open(to.with_file_name("."))?.sync_all())
        .map_err(Error::io("write", to))?;
    // A note that has no draft does no harm.
    fs::remove_file(note_of(ledger)).ok();
    Ok(())
}

/// Ends one that failed, or whose process was stopped. The caller holds the ledger's lock.
pub(super) fn recover(ledger: &Path) -> Result<(), Error> {
    if !note_of(ledger).exists() {
        return Ok(());
    }
    let note: Note = files::read_json(&note_of(ledger))?;
    let (mut place, mut is_committed) = (draft_of(&note.to), false);
    if place.exists() {
        let file = File::open(ledger).map_err(Error::io("read", ledger))?;
        lines::scan(
            &file,
            ledger,
            |Line {
                 name,
                 session,
                 public_key,
                 ..
             }| {
                is_committed |= note.first_line.starts_with(name)
                    && note.first_line == format!("{name},{session},{}", hex::encode(public_key.0));
            },
        )?;
    }
    if is_committed {
        if note.replaces_a_file || !note.to.exists() {
            finish(ledger, &note.to)?;
            place = note.to;
        }
        let news = format!(
            "note: an earlier enrolment was stopped just after it took effect. Its credentials are in {}, so keep that \
             file, and run `wrenfield register`",
            place.display()
        );
        writeln!(io::stderr(), "{news}").ok();
    } else {
        files::delete_if_present(&place)?;
    }
    files::delete_if_present(&note_of(ledger))
}
