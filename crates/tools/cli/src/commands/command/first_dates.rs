//! The dates with which a sender first signed each command, so that a repeat is a copy of the first.
//!
//! A mailbox forgets ids, and a restore may lose them. It can then tell a repeat from a new command only by its dates,
//! which nobody but the sender still knows. Signatures are deterministic, so the same dates give the same bytes.
//! See journal/a-command-is-signed-once.md.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use wire::{Command, CommandId, SessionId};
use xxhash_rust::xxh3::xxh3_128;

const NEWER: &str = "sent";
const OLDER: &str = "sent.old";
/// A hash of the id and the vehicle, part of the command's fingerprint, and then the two dates.
const ENTRY_BYTES: usize = 32;
const HASH_BYTES: usize = 12;
/// Then the newer file replaces the older. It is enough for one command to each of two million vehicles.
const MAX_FILE_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dates {
    pub issued_ms: u64,
    pub expires_ms: u64,
}

impl Dates {
    /// To save these withdraws any that were saved before.
    pub const NONE: Self = Self {
        issued_ms: 0,
        expires_ms: 0,
    };

    fn of(entry: &[u8; ENTRY_BYTES]) -> Self {
        let number = |nth: usize| u64::from_le_bytes(entry.as_chunks().0[nth]);
        Self {
            issued_ms: number(2),
            expires_ms: number(3),
        }
    }
}

/// Those of one command, in its sender's folder.
pub struct FirstDates {
    folder: PathBuf,
    id: CommandId,
    fingerprint: [u8; 4],
}

/// What was first signed under an id, for one vehicle.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum First {
    Same(Dates),
    /// It had another payload or setting.
    Another,
}

impl FirstDates {
    pub fn of(command: &Command<'_>, folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            id: command.id,
            fingerprint: (command.fingerprint() as u32).to_le_bytes(),
        }
    }

    /// What was last saved for each of these vehicles.
    pub fn load(&self, sessions: &[SessionId]) -> io::Result<HashMap<SessionId, First>> {
        let wanted = HashMap::<_, _>::from_iter(sessions.iter().map(|it| (self.hash(*it), *it)));
        let mut found = HashMap::new();
        // In this order, an entry is found even if another process renames its file meanwhile.
        for name in [NEWER, OLDER] {
            let bytes = match fs::read(self.folder.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                read => read?,
            };
            for entry in bytes.as_chunks::<ENTRY_BYTES>().0.iter().rev() {
                if let Some(session) = wanted.get(&entry[..HASH_BYTES]) {
                    found.entry(*session).or_insert(match Dates::of(entry) {
                        Dates::NONE => None,
                        dates if entry[HASH_BYTES..16] == self.fingerprint => {
                            Some(First::Same(dates))
                        }
                        _ => Some(First::Another),
                    });
                }
            }
        }
        Ok(HashMap::from_iter(
            found
                .into_iter()
                .filter_map(|(session, it)| Some((session, it?))),
        ))
    }

    /// Since when the folder has had every command: its oldest, or the making of its file if that is a copy. A copy lacks
    /// whatever its original has signed meanwhile.
    pub fn begin_ms(&self) -> io::Result<Option<u64>> {
        for name in [OLDER, NEWER] {
            let mut entry = [0; ENTRY_BYTES];
            let read = |mut file: File| file.read_exact(&mut entry).and(file.metadata());
            match File::open(self.folder.join(name)).and_then(read) {
                Ok(file) if Dates::of(&entry) != Dates::NONE => {
                    // Some file systems do not say.
                    let made = file.created().unwrap_or(UNIX_EPOCH);
                    let made = made.duration_since(UNIX_EPOCH).unwrap_or_default();
                    let made_ms = made.as_millis() as u64;
                    return Ok(Some(Dates::of(&entry).issued_ms.max(made_ms)));
                }
                Err(error)
                    if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Call before any server sees the command.
    pub fn save(&self, sessions: &[SessionId], dates: Dates) -> io::Result<()> {
        let mut entries = Vec::new();
        for session in sessions {
            entries.extend(self.hash(*session));
            entries.extend(self.fingerprint);
            entries.extend(dates.issued_ms.to_le_bytes());
            entries.extend(dates.expires_ms.to_le_bytes());
        }
        let (file, length) = self.lock_the_newer()?;
        // A full disk may have left part of an entry.
        file.write_all_at(&entries, length - length % ENTRY_BYTES as u64)?;
        file.unlock()?;
        file.sync_data()?;
        File::open(&self.folder)?.sync_all()
    }

    /// Gives its length too.
    fn lock_the_newer(&self) -> io::Result<(File, u64)> {
        let path = self.folder.join(NEWER);
        loop {
            let file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)?;
            file.lock()?;
            let locked = file.metadata()?;
            match fs::metadata(&path) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                Ok(named) if named.ino() == locked.ino() => match locked.len() {
                    length @ ..MAX_FILE_BYTES => return Ok((file, length)),
                    _ => fs::rename(&path, self.folder.join(OLDER))?,
                },
                // Whoever had the lock has renamed it.
                _ => {}
            }
        }
    }

    fn hash(&self, session: SessionId) -> [u8; HASH_BYTES] {
        let hash = xxh3_128(&[&self.id.0[..], &session.0.to_le_bytes()].concat());
        hash.to_le_bytes().as_chunks().0[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATER_THAN_ANY_FILE: u64 = 1 << 50;

    #[test]
    fn dates_outlast_a_torn_entry_and_a_full_file_and_are_no_other_commands() {
        let folder = tempfile::tempdir().unwrap();
        let of = |id| FirstDates {
            folder: folder.path().into(),
            id: CommandId([id; _]),
            fingerprint: [1; _],
        };
        assert_eq!(of(7).begin_ms().unwrap(), None);
        let dates = |it: SessionId| Dates {
            issued_ms: LATER_THAN_ANY_FILE + it.0,
            expires_ms: LATER_THAN_ANY_FILE + it.0 + 9,
        };
        let sessions = [1, 2, 3].map(SessionId);
        for (session, length) in sessions.into_iter().zip([40, MAX_FILE_BYTES, 32]) {
            of(7).save(&[session], dates(session)).unwrap();
            let file = File::options().write(true).open(folder.path().join(NEWER));
            file.unwrap().set_len(length).unwrap();
        }

        assert_eq!(
            of(7).load(&sessions).unwrap(),
            sessions.map(|it| (it, First::Same(dates(it)))).into()
        );
        assert!(of(7).load(&[SessionId(4)]).unwrap().is_empty());
        assert!(of(8).load(&sessions).unwrap().is_empty());
        assert_eq!(of(8).begin_ms().unwrap(), Some(LATER_THAN_ANY_FILE + 1));
        let another = FirstDates {
            fingerprint: [2; _],
            ..of(7)
        };
        assert_eq!(
            another.load(&sessions).unwrap(),
            sessions.map(|it| (it, First::Another)).into()
        );
    }
}
