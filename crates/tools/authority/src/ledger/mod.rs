//! The record of every vehicle enrolled: one `name,session,public key` line each, only ever appended to.
//! A line that replaces a key has a fourth field, which is the group's count of that session's replacements.
//! For a vehicle that cannot report before it is registered, that field is `provisional`.
//!
//! A session id holds 48 bits of a name's hash, and among 20 million names two are as likely as not to share those. In
//! one shard they would fence each other's keys for ever, so the ledger gives the second its next choice of id. Commands
//! take a name or a session id, so it also refuses to let one vehicle's name be another's id.

mod handout;
mod lines;

use std::{
    collections::{HashMap, HashSet},
    fs::{File, OpenOptions},
    io::{self, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use api::Registration;
use wire::{Prefix, PublicKey, SessionId};

pub(crate) use self::handout::draft_of;
use self::lines::{End, PROVISIONAL, UNCOMMITTED};
use crate::{AtomicFile, Error, Name};

/// Holds the file's lock, so that two enrolments at once cannot both take a name.
pub(crate) struct Ledger {
    path: PathBuf,
    file: File,
    /// Of what has been committed. Only reading shows it.
    end: Option<End>,
    /// Whether the tables below have every line, and not only those that have been [read](Self::read).
    is_whole: bool,
    by_name: HashMap<String, SessionId>,
    /// By their bits within the shard.
    sessions: HashMap<SessionId, SessionId>,
    /// The names that can be read as session ids.
    names_like_ids: HashSet<SessionId>,
    /// Those that are spoken for, and not recorded. They too go by their bits within the shard.
    chosen: HashSet<SessionId>,
    unwritten: String,
    /// Of the vehicles that are being recorded.
    pub(crate) is_provisional: bool,
}

/// All that a ledger, or a copy of one, lists. A session whose key was replaced has the last one.
pub fn read_ledger(path: &Path) -> Result<Vec<Registration>, Error> {
    let (mut entries, mut seen) = (read_every_key(path)?, HashSet::new());
    entries.reverse();
    entries.retain(|entry| seen.insert(entry.session));
    entries.reverse();
    Ok(entries)
}

/// Likewise with the keys that were replaced, oldest first.
pub fn read_every_key(path: &Path) -> Result<Vec<Registration>, Error> {
    let mut entries = Vec::new();
    lines::scan(&open_to_read(path)?, path, |line| {
        entries.push(Registration {
            name: line.name.into(),
            session: line.session,
            public_key: line.public_key,
        });
    })?;
    Ok(entries)
}

/// How many replacements of each session's key the group had counted when its last line was written.
pub fn read_key_replacements(path: &Path) -> Result<HashMap<SessionId, u8>, Error> {
    let mut counts = HashMap::new();
    lines::scan(&open_to_read(path)?, path, |line| {
        counts.insert(line.session, line.replacements);
    })?;
    Ok(counts)
}

/// The keys that cannot report before they are registered.
pub fn read_provisional_keys(path: &Path) -> Result<HashSet<[u8; 32]>, Error> {
    let mut keys = HashSet::new();
    lines::scan(&open_to_read(path)?, path, |line| {
        keys.extend(line.is_provisional.then_some(line.public_key.0));
    })?;
    Ok(keys)
}

fn open_to_read(path: &Path) -> Result<File, Error> {
    File::open(path).map_err(Error::io("read", path))
}

/// Where the unfinished lines of the ledger at `path` are kept, once others have taken their place.
fn set_aside_in(path: &Path) -> PathBuf {
    path.with_added_extension("unfinished")
}

/// The lines that a caller needs. To keep all of 25 million would take gigabytes.
#[derive(Clone, Copy)]
pub(crate) enum About<'a> {
    All,
    /// Those that bear on a word as a name, with all its choices of id, or as a session id.
    Word(&'a Name),
    Session(SessionId),
}

impl Ledger {
    /// Reads nothing yet, unless it must end an enrolment that was stopped.
    pub(crate) fn lock(path: &Path) -> Result<Self, Error> {
        let opened = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)
            .and_then(|file| file.lock().map(|()| file));
        let ledger = Self::unread(path, opened.map_err(Error::io("open", path))?);
        handout::recover(path).map(|()| ledger)
    }

    /// For a look-up, which cannot write to the file.
    pub(crate) fn consult(path: &Path, about: About<'_>) -> Result<Self, Error> {
        let file = open_to_read(path)?;
        file.lock_shared().map_err(Error::io("lock", path))?;
        let mut ledger = Self::unread(path, file);
        ledger.read(about).map(|()| ledger)
    }

    fn unread(path: &Path, file: File) -> Self {
        let (by_name, sessions, names_like_ids, chosen, unwritten) = Default::default();
        Self {
            path: path.into(),
            file,
            end: None,
            is_whole: false,
            by_name,
            sessions,
            names_like_ids,
            chosen,
            unwritten,
            is_provisional: false,
        }
    }

    pub(crate) fn open(path: &Path, about: About<'_>) -> Result<Self, Error> {
        let mut ledger = Self::lock(path)?;
        ledger.read(about).map(|()| ledger)
    }

    /// Checks every line. Call it before asking anything.
    pub(crate) fn read(&mut self, about: About<'_>) -> Result<(), Error> {
        let ids = match about {
            _ if self.is_whole => return Ok(()),
            About::All => Vec::new(),
            About::Word(word) => {
                let choices = SessionId::of_name(Prefix(0), word.as_str()).choices();
                choices
                    .into_iter()
                    .chain(word.as_session().map(in_any_shard))
                    .collect()
            }
            About::Session(session) => vec![in_any_shard(session)],
        };
        let is_wanted = |name: &str, session| {
            let is_listed = |it| ids.contains(&in_any_shard(it));
            matches!(about, About::All)
                || matches!(about, About::Word(word) if word.as_str() == name)
                || is_listed(session)
                || name.parse().is_ok_and(is_listed)
        };
        let path = self.path.clone();
        let failed = |cause| Error::io("read", &path)(cause);
        let mut file = self.file.try_clone().map_err(failed)?;
        file.rewind().map_err(failed)?;
        let end = lines::scan(&file, &path, |line| {
            if is_wanted(line.name, line.session) {
                self.index(line.name.into(), line.session);
            }
        })?;
        (self.end, self.is_whole) = (Some(end), matches!(about, About::All));
        Ok(())
    }

    fn index(&mut self, name: String, session: SessionId) {
        self.names_like_ids.extend(name.parse::<SessionId>());
        self.sessions.insert(in_any_shard(session), session);
        self.by_name.insert(name, session);
    }

    pub(crate) fn session(&self, name: &Name) -> Option<SessionId> {
        self.by_name.get(name.as_str()).copied()
    }

    /// The name that `session` is listed under.
    pub(crate) fn name(&self, session: SessionId) -> Option<Name> {
        let is_its = |(name, id): &(&String, &SessionId)| **id == session && session.is_named(name);
        self.by_name.iter().find(is_its)?.0.parse().ok()
    }

    /// The session that has `word` as its id.
    pub(crate) fn session_by_id(&self, word: &Name) -> Option<SessionId> {
        word.as_session()
            .filter(|id| self.sessions.get(&in_any_shard(*id)) == Some(id))
    }

    /// Has [`Self::choose`] pass over the hash in `session`, which a vehicle that is listed elsewhere has.
    pub(crate) fn pass_over(&mut self, session: SessionId) {
        self.chosen.insert(in_any_shard(session));
    }

    /// The first choice that nobody has, which is then not chosen again.
    pub(crate) fn choose(&mut self, first_choice: SessionId) -> Option<SessionId> {
        let mut choices = first_choice.choices().into_iter();
        choices.find(|&it| !self.is_taken(it) && self.chosen.insert(in_any_shard(it)))
    }

    fn is_taken(&self, session: SessionId) -> bool {
        self.sessions.contains_key(&in_any_shard(session)) || self.names_like_ids.contains(&session)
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
        if self.is_taken(session) {
            return Err(Error::SessionTaken(name.clone(), session));
        }
        self.chosen.remove(&in_any_shard(session));
        self.record_key(name.as_str(), session, key, 0);
        Ok(())
    }

    /// Likewise, but the name may be here already.
    pub(crate) fn record_key(
        &mut self,
        name: &str,
        session: SessionId,
        key: PublicKey,
        replacements: u8,
    ) {
        self.unwritten += &format!("{name},{session},{}", hex::encode(key.0));
        if replacements > 0 {
            self.unwritten += &format!(",{replacements}");
        } else if self.is_provisional {
            self.unwritten += &format!(",{PROVISIONAL}");
        }
        self.unwritten.push('\n');
        self.index(name.to_string(), session);
    }

    pub(crate) fn commit(mut self) -> Result<(), Error> {
        self.commit_with(|| Ok(()))
    }

    /// Writes the new entries, and has their credentials appear as the file `to`, or else does neither. `draft` must be
    /// of [`draft_of`] that file.
    pub(crate) fn commit_handing_out(mut self, draft: AtomicFile, to: &Path) -> Result<(), Error> {
        let path = self.path.clone();
        let outcome = handout::begin(&path, &self.unwritten, to)
            .and_then(|()| draft.commit())
            .and_then(|()| self.commit_with(|| handout::finish(&path, to)));
        // If this fails too, the next to lock the ledger does it.
        outcome.inspect_err(|_| _ = handout::recover(&path))
    }

    /// Writes the new entries, and then calls `hand_out`. If either fails, the ledger is as it was.
    fn commit_with(&mut self, hand_out: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        if self.end.is_none() {
            self.read(About::Session(SessionId(0)))?;
        }
        let Some((&first, rest)) = self.unwritten.as_bytes().split_first() else {
            return hand_out();
        };
        let length = (self.prepare_to_append()).map_err(Error::io("write", &self.path))?;
        let write = |first: u8, rest: &[u8]| {
            let written = (self.file.write_all_at(&[first], length))
                .and_then(|()| self.file.write_all_at(rest, length + 1))
                .and_then(|()| self.file.sync_data());
            written.map_err(Error::io("write", &self.path))
        };
        let outcome = write(UNCOMMITTED, rest)
            .and_then(|()| write(first, &[]))
            .and_then(|()| hand_out());
        if outcome.is_err() {
            let undone = (self.file.set_len(length)).and_then(|()| self.file.sync_data());
            undone.map_err(Error::io("take the new lines out of", &self.path))?;
        }
        outcome
    }

    /// Sets any unfinished lines aside, and ends the last one that counts. Returns the file's length.
    fn prepare_to_append(&self) -> io::Result<u64> {
        let (mut file, end) = (&self.file, self.end.expect("it has been read"));
        if file.metadata()?.len() > end.length {
            let aside = set_aside_in(&self.path);
            let mut aside = File::options().create(true).append(true).open(aside)?;
            file.seek(SeekFrom::Start(end.length))?;
            io::copy(&mut file, &mut aside)?;
            aside.sync_all()?;
            file.set_len(end.length)?;
        }
        if end.lacks_line_end {
            file.write_all_at(b"\n", end.length)?;
            file.sync_data()?;
        }
        Ok(end.length + u64::from(end.lacks_line_end))
    }
}

fn in_any_shard(session: SessionId) -> SessionId {
    SessionId::new(Prefix(0), session.0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const KEY: PublicKey = PublicKey([7; 32]);

    fn name(name: &str) -> Name {
        name.parse().unwrap()
    }

    fn enter(file: &Path, vehicle: &str, session: u64) {
        let mut ledger = Ledger::open(file, About::All).unwrap();
        ledger
            .record(&name(vehicle), SessionId(session), KEY)
            .unwrap();
        ledger.commit().unwrap();
    }

    #[test]
    fn neither_a_name_nor_a_session_is_given_twice() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "van", 1);

        let mut ledger = Ledger::open(file.path(), About::All).unwrap();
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

        let mut ledger = Ledger::open(file.path(), About::All).unwrap();
        let refused = ledger.record(&name("00000000000000cd"), SessionId(1), KEY);
        assert!(matches!(refused, Err(Error::NameIsSession(..))));
        assert!(matches!(
            ledger.record(&name("van"), SessionId(0xab), KEY),
            Err(Error::SessionTaken(..))
        ));
    }

    #[test]
    fn a_word_alone_is_judged_as_the_whole_ledger_would_judge_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [first, second, third, _] = SessionId::of_name(Prefix(2), "van-4275327").choices();
        enter(file.path(), "van-4275327", first.0);
        enter(file.path(), &second.to_string(), 7);
        enter(file.path(), "bike", 8);
        let about = |word: &Name| Ledger::open(file.path(), About::Word(word)).unwrap();

        let mut ledger = about(&name("van-20624869"));
        assert_eq!(
            (ledger.by_name.len(), ledger.choose(first)),
            (2, Some(third))
        );
        drop(ledger);
        for (word, session) in [("bike", 8), ("0000000000000008", 8)] {
            let (word, ledger) = (name(word), about(&name(word)));
            assert_eq!(
                ledger.session(&word).or(ledger.session_by_id(&word)),
                Some(SessionId(session))
            );
        }
    }

    #[test]
    fn entries_whose_credentials_were_not_handed_out_are_taken_back() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "van", 1);
        let before = std::fs::read(file.path()).unwrap();

        let mut ledger = Ledger::open(file.path(), About::All).unwrap();
        ledger.record(&name("bike"), SessionId(2), KEY).unwrap();
        assert!(ledger.commit_with(|| Err(Error::NoSeriesLeft)).is_err());

        assert_eq!(std::fs::read(file.path()).unwrap(), before);
    }

    /// Bug 4035.
    #[test]
    fn an_enrolment_that_is_stopped_at_any_step_gives_every_key_or_none() {
        for steps in 1..=4 {
            let folder = tempfile::tempdir().unwrap();
            let [path, out] = ["vehicles.csv", "keys"].map(|it| folder.path().join(it));
            let mut ledger = Ledger::open(&path, About::All).unwrap();
            ledger.record(&name("van"), SessionId(1), KEY).unwrap();
            for step in 0..steps {
                match step {
                    0 => handout::begin(&path, &ledger.unwritten, &out).unwrap(),
                    1 => std::fs::write(draft_of(&out), "key").unwrap(),
                    2 => ledger.commit_with(|| Ok(())).unwrap(),
                    _ => std::fs::rename(draft_of(&out), &out).unwrap(),
                }
            }
            drop(ledger);

            enter(&path, "bus", 2);
            let is_enrolled = read_ledger(&path).unwrap().len() == 2;
            assert_eq!([is_enrolled, out.exists()], [steps > 2; 2]);
            let files = std::fs::read_dir(folder.path()).unwrap().count();
            assert_eq!(files, 1 + usize::from(is_enrolled));
        }
    }

    #[test]
    fn a_batch_that_a_crash_has_cut_short_is_forgotten_with_its_whole_lines() {
        let folder = tempfile::tempdir().unwrap();
        let file = tempfile::NamedTempFile::new_in(&folder).unwrap();
        enter(file.path(), "van", 1);
        let length = file.as_file().metadata().unwrap().len();
        enter(file.path(), "bike", 2);
        enter(file.path(), "bus", 3);
        let uncommitted = [UNCOMMITTED];
        file.as_file().write_all_at(&uncommitted, length).unwrap();

        assert_eq!(read_ledger(file.path()).unwrap().len(), 1);
        enter(file.path(), "bus", 3);
        assert_eq!(read_ledger(file.path()).unwrap().len(), 2);
        let aside = std::fs::read_to_string(set_aside_in(file.path())).unwrap();
        assert!(aside.starts_with("\0ike,") && aside.contains("\nbus,"));
    }

    #[test]
    fn a_torn_last_line_is_forgotten() {
        let folder = tempfile::tempdir().unwrap();
        let file = tempfile::NamedTempFile::new_in(&folder).unwrap();
        enter(file.path(), "van", 1);
        OpenOptions::new()
            .append(true)
            .open(file.path())
            .unwrap()
            .write_all(b"bike,00")
            .unwrap();
        enter(file.path(), "bike", 2);

        assert_eq!(
            Ledger::open(file.path(), About::All)
                .unwrap()
                .session(&name("bike")),
            Some(SessionId(2))
        );
    }

    #[test]
    fn a_ledger_keeps_every_row_however_an_editor_saves_it() {
        let rows = [("van", 1), ("bike", 2)]
            .map(|(name, id)| format!("{name},{},{}", SessionId(id), hex::encode(KEY.0)));
        for text in [
            rows.join("\n"),
            rows.join("\r"),
            format!("\u{feff}{}\r\n\r\n", rows.join("\r\n")),
            format!("{},\n", rows.join(",\n,,,\n")).replace(',', ";"),
            format!("\"{}\"", rows.join("\"\n\"").replace(',', "\",\"")),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, &text).unwrap();

            let ledger = Ledger::consult(file.path(), About::All).unwrap();
            assert_eq!(
                ledger.session(&name("bike")),
                Some(SessionId(2)),
                "{text:?}"
            );
            drop(ledger);
            assert_eq!(std::fs::read_to_string(&file).unwrap(), text);

            enter(file.path(), "bus", 3);
            let names = read_ledger(file.path())
                .unwrap()
                .into_iter()
                .map(|it| it.name);
            assert_eq!(Vec::from_iter(names), ["van", "bike", "bus"], "{text:?}");
        }
    }

    #[test]
    fn a_zero_byte_within_a_line_is_refused_and_costs_no_row() {
        let file = tempfile::NamedTempFile::new().unwrap();
        enter(file.path(), "van", 1);
        enter(file.path(), "bike", 2);
        file.as_file().write_all_at(&[0], 1).unwrap();
        let before = std::fs::read(&file).unwrap();

        let said = read_ledger(file.path()).unwrap_err().to_string();
        assert!(said.contains("line 1 is not"), "{said}");
        assert!(Ledger::open(file.path(), About::All).is_err());
        assert_eq!(std::fs::read(&file).unwrap(), before);
    }
}
