//! The record of every vehicle enrolled: one `name,session,public key` line each, only ever appended to.
//!
//! A session id holds 48 bits of a name's hash, and one fleet of 2 million in 140 has two names that
//! collide. A look-up by name could then find either, and in one shard they would fence each other's
//! keys for ever. The ledger is what refuses the second of them. Commands take a name or a session id,
//! so it also refuses to let one vehicle's name be another's id.

use std::{
    collections::{HashMap, HashSet},
    fs::{File, OpenOptions},
    io::{Read, Write},
    path::{Path, PathBuf},
};

use api::Registration;
use hex::FromHex;
use wire::{Prefix, PublicKey, SessionId};

use crate::{Error, Name, files};

/// Holds the file's lock, so that two enrolments at once cannot both take a name.
pub(crate) struct Ledger {
    path: PathBuf,
    file: File,
    by_name: HashMap<String, SessionId>,
    /// By their bits within the shard.
    sessions: HashMap<SessionId, SessionId>,
    /// The names that can be read as session ids.
    names_like_ids: HashSet<SessionId>,
    unwritten: String,
}

/// All that a ledger, or a copy of one, lists. A session whose key was replaced has the last one.
pub fn read_ledger(path: &Path) -> Result<Vec<Registration>, Error> {
    let (mut entries, mut seen) = (
        parse(path, whole_lines(&files::read(path)?))?,
        HashSet::new(),
    );
    entries.reverse();
    entries.retain(|entry| seen.insert(entry.session));
    entries.reverse();
    Ok(entries)
}

/// A line torn by a crash was never synced, so its credentials were never handed out.
fn whole_lines(text: &str) -> &str {
    &text[..text.rfind('\n').map_or(0, |end| end + 1)]
}

fn parse(path: &Path, text: &str) -> Result<Vec<Registration>, Error> {
    let entry = |line: &str| {
        let (name, rest) = line.split_once(',')?;
        let (session, public_key) = rest.split_once(',')?;
        let public_key = PublicKey(FromHex::from_hex(public_key).ok()?);
        Some(Registration {
            name: name.into(),
            session: session.parse().ok()?,
            public_key,
        })
    };
    let invalid = |number| {
        Error::invalid(
            path,
            format!("line {number} is not `name,session,public key`"),
        )
    };
    (1..)
        .zip(text.lines())
        .map(|(number, line)| entry(line).ok_or_else(|| invalid(number)))
        .collect()
}

impl Ledger {
    pub(crate) fn lock(path: &Path) -> Result<Self, Error> {
        let mut text = String::new();
        let opened = OpenOptions::new()
            .read(true)
            .append(true)
            .create(true)
            .open(path)
            .and_then(|mut file| {
                file.lock()?;
                file.read_to_string(&mut text)?;
                file.set_len(whole_lines(&text).len() as u64)?;
                Ok(file)
            });
        let file = opened.map_err(Error::io("open", path))?;
        let (by_name, sessions, names_like_ids, unwritten) = Default::default();
        let mut ledger = Self {
            path: path.into(),
            file,
            by_name,
            sessions,
            names_like_ids,
            unwritten,
        };
        parse(path, whole_lines(&text))?
            .into_iter()
            .for_each(|entry| ledger.index(entry.name, entry.session));
        Ok(ledger)
    }

    fn index(&mut self, name: String, session: SessionId) {
        self.names_like_ids.extend(name.parse::<SessionId>());
        self.sessions.insert(in_any_shard(session), session);
        self.by_name.insert(name, session);
    }

    pub(crate) fn session(&self, name: &Name) -> Option<SessionId> {
        self.by_name.get(name.as_str()).copied()
    }

    /// The session that has `word` as its id.
    pub(crate) fn session_by_id(&self, word: &Name) -> Option<SessionId> {
        word.as_session()
            .filter(|id| self.sessions.get(&in_any_shard(*id)) == Some(id))
    }

    /// The entry counts only once it is committed.
    pub(crate) fn record(
        &mut self,
        name: &Name,
        session: SessionId,
        key: PublicKey,
    ) -> Result<(), Error> {
        if self.session(name).is_some() {
            return Err(Error::NameTaken(name.clone()));
        }
        if self.session_by_id(name).is_some() {
            return Err(Error::NameIsSession(name.clone()));
        }
        if self.sessions.contains_key(&in_any_shard(session))
            || self.names_like_ids.contains(&session)
        {
            return Err(Error::SessionTaken(name.clone(), session));
        }
        self.record_key(name, session, key);
        Ok(())
    }

    /// Likewise, but the name may be here already.
    pub(crate) fn record_key(&mut self, name: &Name, session: SessionId, key: PublicKey) {
        self.unwritten += &format!("{name},{session},{}\n", hex::encode(key.0));
        self.index(name.to_string(), session);
    }

    pub(crate) fn commit(mut self) -> Result<(), Error> {
        let appended = self
            .file
            .write_all(self.unwritten.as_bytes())
            .and_then(|()| self.file.sync_data());
        appended.map_err(Error::io("write", &self.path))
    }
}

fn in_any_shard(session: SessionId) -> SessionId {
    SessionId::new(Prefix(0), session.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PublicKey = PublicKey([7; 32]);

    fn name(name: &str) -> Name {
        name.parse().unwrap()
    }

    fn enter(file: &Path, vehicle: &str, session: u64) {
        let mut ledger = Ledger::lock(file).unwrap();
        ledger
            .record(&name(vehicle), SessionId(session), KEY)
            .unwrap();
        ledger.commit().unwrap();
    }

    #[test]
    fn neither_a_name_nor_a_session_is_given_twice() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "van", 1);

        let mut ledger = Ledger::lock(file.path()).unwrap();
        assert!(matches!(
            ledger.record(&name("van"), SessionId(2), KEY),
            Err(Error::NameTaken(..))
        ));
        assert!(matches!(
            ledger.record(&name("bike"), SessionId(1), KEY),
            Err(Error::SessionTaken(..))
        ));
        let elsewhere = SessionId::new(Prefix(3), 1);
        assert!(matches!(
            ledger.record(&name("bike"), elsewhere, KEY),
            Err(Error::SessionTaken(..))
        ));
        assert_eq!(ledger.session(&name("van")), Some(SessionId(1)));
    }

    #[test]
    fn no_name_is_another_vehicles_session_id_whichever_came_first() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "00000000000000AB", 0xcd);

        let mut ledger = Ledger::lock(file.path()).unwrap();
        let refused = ledger.record(&name("00000000000000cd"), SessionId(1), KEY);
        assert!(matches!(refused, Err(Error::NameIsSession(..))));
        assert!(matches!(
            ledger.record(&name("van"), SessionId(0xab), KEY),
            Err(Error::SessionTaken(..))
        ));
    }

    #[test]
    fn a_torn_last_line_is_forgotten() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "van", 1);
        OpenOptions::new()
            .append(true)
            .open(file.path())
            .unwrap()
            .write_all(b"bike,00")
            .unwrap();
        enter(file.path(), "bike", 2);

        assert_eq!(
            Ledger::lock(file.path()).unwrap().session(&name("bike")),
            Some(SessionId(2))
        );
    }
}
