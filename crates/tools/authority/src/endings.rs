//! The operator's list of revocations, replaced keys and erasures. It only grows, a line at a time, so two lists are
//! joined by putting one after the other.

use std::{
    fs::File,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use api::{
    Ending,
    endings::{Admins, Entry},
};

use crate::{Error, files};

#[derive(Clone, Debug)]
pub struct EndingList {
    pub file: PathBuf,
    /// The operator has named the file, so that it is a mistake if there is none to read.
    pub is_named: bool,
    /// Where the folder may have the certificates of its roots, past and present.
    pub(crate) root_files: Vec<PathBuf>,
}

impl EndingList {
    /// They are on the disk when it returns.
    pub fn add(&self, entries: &[Entry]) -> Result<(), Error> {
        let line = |it| serde_json::to_string(it).expect("it has no map") + "\n";
        // A crash may have cut the last line short.
        let lines = String::from_iter(["\n".into()].into_iter().chain(entries.iter().map(line)));
        let append = || {
            let mut file =
                (File::options().append(true).create(true).mode(0o600)).open(&self.file)?;
            file.lock()?;
            file.write_all(lines.as_bytes())?;
            // It may be /dev/null.
            if file.metadata()?.is_file() {
                file.sync_all()?;
                let path = self.file.canonicalize()?;
                File::open(path.parent().unwrap_or(Path::new("/")))?.sync_all()?;
            }
            Ok(())
        };
        append().map_err(Error::io("write", &self.file))
    }

    /// Those of `group`, oldest first. A line that was cut short is of a command that did not succeed.
    pub fn of_group(&self, group: u64) -> Result<Vec<Ending>, Error> {
        if !self.is_named
            && !self
                .file
                .try_exists()
                .map_err(Error::io("read", &self.file))?
        {
            return Ok(Vec::new());
        }
        let refuse = |number: usize, why: &str| {
            let why = format!(
                "line {number} {why}; put it back as it was, or take it out and repeat its command afterwards"
            );
            Error::invalid(&self.file, why)
        };
        let mut entries = Vec::new();
        for (line, number) in files::read_edited(&self.file)?.lines().zip(1..) {
            match serde_json::from_str::<Entry>(line.trim_start_matches('\u{feff}')) {
                Ok(entry) => entries.extend((entry.group() == group).then_some((entry, number))),
                Err(error) if error.is_eof() => {}
                Err(error) => return Err(refuse(number, &format!("is damaged ({error})"))),
            }
        }
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let admins = self.admins()?;
        let why = "has been changed, or is not signed by an admin that this folder's roots have certified";
        let check = |(entry, number)| admins.ending_in(entry).ok_or_else(|| refuse(number, why));
        entries.into_iter().map(check).collect()
    }

    fn admins(&self) -> Result<Admins, Error> {
        let found = Vec::from_iter(self.root_files.iter().filter(|it| it.exists()).cloned());
        let refuse = |why| Error::invalid(&self.file, format!("it cannot be checked: {why}"));
        if found.is_empty() {
            return Err(refuse(
                "the folder has neither authority/ nor admin/".into(),
            ));
        }
        Admins::under(&found).map_err(|it| refuse(it.to_string()))
    }
}
