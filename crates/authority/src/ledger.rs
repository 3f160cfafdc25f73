//! The record of every vehicle enrolled: one `name,session` line each, only ever appended to.
//!
//! A session id holds 48 bits of a name's hash, and one fleet of 2 million in 140 has two names that
//! collide. A look-up by name could then find either, and in one shard they would fence each other's
//! keys for ever. The ledger is what refuses the second of them.

use std::{
    collections::{HashMap, HashSet},
    fs::{File, OpenOptions},
    io::{Read, Write},
    path::{Path, PathBuf},
};

use wire::{SessionId, ShardId};

use crate::{Error, Name};

/// Holds the file's lock, so that two enrolments at once cannot both take a name.
pub(crate) struct Ledger {
    path: PathBuf,
    file: File,
    by_name: HashMap<Name, SessionId>,
    /// Without their shards.
    sessions: HashSet<SessionId>,
    unwritten: String,
}

impl Ledger {
    pub(crate) fn lock(path: &Path) -> Result<Self, Error> {
        let mut text = String::new();
        let opened =
            OpenOptions::new().read(true).append(true).create(true).open(path).and_then(|mut file| {
                file.lock()?;
                file.read_to_string(&mut text)?;
                // A line torn by a crash was never synced, so its credentials were never handed out.
                text.truncate(text.rfind('\n').map_or(0, |end| end + 1));
                file.set_len(text.len() as u64)?;
                Ok(file)
            });
        let file = opened.map_err(Error::io("open", path))?;

        let entry = |line: &str| {
            let (name, session) = line.split_once(',')?;
            Some((name.parse().ok()?, session.parse().ok()?))
        };
        let by_name: HashMap<Name, SessionId> = (1..)
            .zip(text.lines())
            .map(|(number, line)| {
                entry(line)
                    .ok_or_else(|| Error::invalid(path, format!("line {number} is not `name,session`")))
            })
            .collect::<Result<_, _>>()?;
        let sessions = by_name.values().copied().map(in_any_shard).collect();
        Ok(Self { path: path.into(), file, by_name, sessions, unwritten: String::new() })
    }

    pub(crate) fn session(&self, name: &Name) -> Option<SessionId> {
        self.by_name.get(name).copied()
    }

    /// The entry counts only once it is committed.
    pub(crate) fn record(&mut self, name: &Name, session: SessionId) -> Result<(), Error> {
        if self.by_name.contains_key(name) {
            return Err(Error::NameTaken(name.clone()));
        }
        if self.sessions.contains(&in_any_shard(session)) {
            return Err(Error::SessionTaken(name.clone(), session));
        }
        self.unwritten += &format!("{name},{session}\n");
        self.by_name.insert(name.clone(), session);
        self.sessions.insert(in_any_shard(session));
        Ok(())
    }

    pub(crate) fn commit(mut self) -> Result<(), Error> {
        let appended = self.file.write_all(self.unwritten.as_bytes()).and_then(|()| self.file.sync_data());
        appended.map_err(Error::io("write", &self.path))
    }
}

fn in_any_shard(session: SessionId) -> SessionId {
    SessionId::new(ShardId(0), session.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(name: &str) -> Name {
        name.parse().unwrap()
    }

    fn enter(file: &Path, vehicle: &str, session: u64) {
        let mut ledger = Ledger::lock(file).unwrap();
        ledger.record(&name(vehicle), SessionId(session)).unwrap();
        ledger.commit().unwrap();
    }

    #[test]
    fn neither_a_name_nor_a_session_is_given_twice() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "van", 1);

        let mut ledger = Ledger::lock(file.path()).unwrap();
        assert!(matches!(ledger.record(&name("van"), SessionId(2)), Err(Error::NameTaken(..))));
        assert!(matches!(ledger.record(&name("bike"), SessionId(1)), Err(Error::SessionTaken(..))));
        let elsewhere = SessionId::new(ShardId(3), 1);
        assert!(matches!(ledger.record(&name("bike"), elsewhere), Err(Error::SessionTaken(..))));
        assert_eq!(ledger.session(&name("van")), Some(SessionId(1)));
    }

    #[test]
    fn a_torn_last_line_is_forgotten() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), "van,0000000000000001\nbike,00").unwrap();
        enter(file.path(), "bike", 2);

        assert_eq!(Ledger::lock(file.path()).unwrap().session(&name("bike")), Some(SessionId(2)));
    }
}
