//! A segment on its way from a peer. It joins the history only once every byte has been checked.

use std::{fs, io::Write};

use crate::{Description, Error, History, NewFile, Pace, Segment, WriteError};

const PARTIAL: &str = "partial";

/// Dropping this keeps what has arrived, even across a restart.
pub struct Incoming<'a> {
    history: &'a History,
    description: Description,
    file: NewFile,
    received_bytes: u64,
}

impl History {
    /// Starts or resumes a copy. There is one at a time: it replaces any other that was left unfinished.
    pub fn receive(&self, description: Description) -> Result<Incoming<'_>, WriteError> {
        let folder = self.folder();
        let path = folder.join(format!("{:016x}.{PARTIAL}", description.fingerprint));
        for entry in fs::read_dir(folder).map_err(WriteError::at(folder))? {
            let other = entry.map_err(WriteError::at(folder))?.path();
            if other != path && other.extension().is_some_and(|extension| extension == PARTIAL) {
                fs::remove_file(&other).map_err(WriteError::at(&other))?;
            }
        }
        let (file, received_bytes) = NewFile::resume(path)?;
        Ok(Incoming { history: self, description, file, received_bytes })
    }
}

impl Incoming<'_> {
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), WriteError> {
        self.file.write_all(bytes).map_err(WriteError::at(self.file.temporary_path()))?;
        self.received_bytes += bytes.len() as u64;
        Ok(())
    }

    /// A copy that turns out damaged, as after a power cut in the middle of it, is deleted.
    pub fn finish(self, pace: Pace<'_>) -> Result<(), Error> {
        let Description { cuts, bytes, .. } = self.description;
        let segment = Segment::open(self.file.temporary_path(), self.history.shard(), cuts);
        match segment.and_then(|segment| segment.verify(pace)) {
            Ok(()) => Ok(self.history.add(cuts, self.file, bytes)?),
            Err(error) => {
                if matches!(error, Error::Damaged { .. }) {
                    self.file.discard();
                }
                Err(error)
            }
        }
    }
}
