//! The operator's list of revocations, replaced keys and erasures. It only grows, a line at a time, so two lists are
//! joined by putting one after the other.

use std::{
    fs::File,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use api::Ending;

use crate::{Error, files};

#[derive(Clone, Debug)]
pub struct EndingList {
    pub file: PathBuf,
    /// The operator has named the file, so that it is a mistake if there is none to read.
    pub is_named: bool,
}

impl EndingList {
    /// They are on the disk when it returns.
    pub fn add(&self, endings: &[Ending]) -> Result<(), Error> {
        let line = |it| serde_json::to_string(it).expect("it has no map") + "\n";
        // A crash may have cut the last line short.
        let lines = String::from_iter(["\n".into()].into_iter().chain(endings.iter().map(line)));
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
        let mut endings = Vec::new();
        for (line, number) in files::read_edited(&self.file)?.lines().zip(1..) {
            match serde_json::from_str::<Ending>(line.trim_start_matches('\u{feff}')) {
                Ok(ending) => endings.extend((ending.group == group).then_some(ending)),
                Err(error) if error.is_eof() => {}
                Err(error) => {
                    let why = format!(
                        "line {number} is damaged ({error}); mend it, or take it out and repeat its command afterwards"
                    );
                    return Err(Error::invalid(&self.file, why));
                }
            }
        }
        Ok(endings)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use api::{GroupTime, KeyRecord};
    use wire::SessionId;

    use super::*;

    fn revocation(group: u64, session: u64) -> Ending {
        Ending {
            group,
            recovery: 0,
            at: GroupTime(1),
            key: KeyRecord {
                session: SessionId(session),
                name: None,
                public_key: None,
                key_serial: 0,
                revoked: true,
                replacements: Vec::new(),
            },
            erased: None,
        }
    }

    #[test]
    fn a_list_outlasts_a_crash_and_an_editor_but_names_a_damaged_line() {
        let folder = tempfile::tempdir().unwrap();
        let (file, is_named) = (folder.path().join("list"), true);
        let list = EndingList { file, is_named };
        assert!(list.of_group(1).is_err());

        list.add(&[revocation(1, 7), revocation(2, 8)]).unwrap();
        let text = fs::read_to_string(&list.file).unwrap();
        let saved = format!("\u{feff}{}{}", text.replace('\n', "\r\n"), &text[1..30]);
        fs::write(&list.file, saved).unwrap();
        list.add(&[revocation(1, 9)]).unwrap();
        assert_eq!(
            list.of_group(1).unwrap(),
            [revocation(1, 7), revocation(1, 9)]
        );

        fs::write(&list.file, text.replace("revoked", "revolted")).unwrap();
        assert!(list.of_group(1).unwrap_err().to_string().contains("line 2"));
    }
}
