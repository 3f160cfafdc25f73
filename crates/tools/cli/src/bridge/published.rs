//! The file of the commands that the bridge has published. By it the bridge keeps a vehicle's rule that none is handed
//! over again once it has ended, whatever a stolen server or a restore offers.
//!
//! A vehicle keeps 32 ids and a floor. The bridge knows the date, so it keeps each id until its command has expired.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use api::commands::{Base64, CommandId};
use authority::AtomicFile;
use serde::{Deserialize, Serialize};
use wire::SessionId;

use crate::{cursor_file::lock_beside, times};

/// After its expiry, for a result that comes late.
const KEPT_FOR_MS: u64 = 7 * 24 * 3600 * 1000;
/// The file is written afresh once it has twice the lines that it last began with, and this many more.
const SPARE_LINES: usize = 10_000;

/// One line of the file, in JSON. A later one for the same command takes its place.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub session: SessionId,
    pub name: String,
    pub id: CommandId,
    pub digest: Base64,
    pub expires_ms: u64,
    /// It is finished, or a later one has been published.
    pub has_ended: bool,
    /// It has not ended, but the broker has emptied its topic since.
    #[serde(default)]
    pub is_withdrawn: bool,
    /// [`Published::admit`] gives it. Release 0.4.0 gave none.
    #[serde(default)]
    pub turn: Option<Turn>,
}

/// A command's place among those of its vehicle. By it a tracker knows an old one, which a broker that has crashed shows again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    /// A file that has none of the vehicle's commands begins a new one, so no tracker takes the next command for old.
    series: String,
    number: u64,
}

impl Turn {
    /// It keeps up with the clock, so that it rises even if the file has gone back to a copy.
    fn after(last: Option<&Self>) -> Self {
        Self {
            series: last.map_or_else(
                || format!("{:016x}", rand::random::<u64>()),
                |it| it.series.clone(),
            ),
            number: last.map_or(0, |it| it.number + 1).max(times::now().0),
        }
    }
}

pub struct Published {
    path: PathBuf,
    file: File,
    vehicles: HashMap<SessionId, Vec<Entry>>,
    unsynced: Vec<Entry>,
    lines_left: usize,
    _lock: File,
}

impl Published {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let lock = lock_beside(path, "bridge")?;
        let text = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut vehicles = HashMap::new();
        // A line that a crash has torn was never synced, so nothing was published on its word.
        let lines = text.split(|it| *it == b'\n');
        (lines.filter_map(|it| serde_json::from_slice(it).ok()))
            .for_each(|it| put(&mut vehicles, it));
        let (file, lines_left) = begin_with(&mut vehicles, path)?;
        Ok(Self {
            path: path.into(),
            file,
            vehicles,
            unsynced: Vec::new(),
            lines_left,
            _lock: lock,
        })
    }

    /// Those that the broker may be keeping a command for.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.vehicles.keys().copied()
    }

    pub fn name_of(&self, session: SessionId) -> Option<&str> {
        Some(&self.vehicles.get(&session)?.last()?.name)
    }

    pub fn find(&self, session: SessionId, id: CommandId) -> Option<&Entry> {
        self.vehicles.get(&session)?.iter().find(|it| it.id == id)
    }

    /// Gives its turn if the command may be published, once [`Self::sync`] has returned.
    pub fn admit(&mut self, mut entry: Entry) -> Option<Turn> {
        match self.find(entry.session, entry.id) {
            Some(known) if known.has_ended || known.digest.0 != entry.digest.0 => return None,
            Some(known) if known.turn.is_some() && !known.is_withdrawn => {
                return known.turn.clone();
            }
            _ => {}
        }
        let last = self.vehicles.get(&entry.session).and_then(|it| it.last());
        let turn = Turn::after(last.and_then(|it| it.turn.as_ref()));
        entry.turn = Some(turn.clone());
        self.note(entry);
        Some(turn)
    }

    /// Whether the last command that it published for this vehicle may still be waiting in its topic.
    pub fn may_be_on_offer(&self, session: SessionId) -> bool {
        let last = self.vehicles.get(&session).and_then(|it| it.last());
        last.is_some_and(|it| !it.has_ended && !it.is_withdrawn)
    }

    pub fn withdraw(&mut self, session: SessionId) {
        if let Some(mut entry) = self
            .vehicles
            .get(&session)
            .and_then(|it| it.last().cloned())
        {
            entry.is_withdrawn = true;
            self.note(entry);
        }
    }

    pub fn end(&mut self, session: SessionId, id: CommandId) {
        if let Some(mut entry) = self.find(session, id).filter(|it| !it.has_ended).cloned() {
            entry.has_ended = true;
            self.note(entry);
        }
    }

    fn note(&mut self, entry: Entry) {
        self.unsynced.push(entry.clone());
        put(&mut self.vehicles, entry);
    }

    pub fn sync(&mut self) -> anyhow::Result<()> {
        let entries = std::mem::take(&mut self.unsynced);
        if entries.len() > self.lines_left {
            (self.file, self.lines_left) = begin_with(&mut self.vehicles, &self.path)?;
        } else if !entries.is_empty() {
            self.lines_left -= entries.len();
            (self.file.write_all(&as_lines(entries.iter())?))
                .and_then(|()| self.file.sync_data())
                .with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        Ok(())
    }
}

fn put(vehicles: &mut HashMap<SessionId, Vec<Entry>>, entry: Entry) {
    let all = vehicles.entry(entry.session).or_default();
    if let Some(known) = all.iter_mut().find(|it| it.id == entry.id) {
        *known = entry;
    } else {
        all.iter_mut().for_each(|it| it.has_ended = true);
        all.reserve_exact(1);
        all.push(entry);
    }
}

fn as_lines<'a>(entries: impl Iterator<Item = &'a Entry>) -> serde_json::Result<Vec<u8>> {
    let mut lines = Vec::new();
    for entry in entries {
        serde_json::to_writer(&mut lines, entry)?;
        lines.push(b'\n');
    }
    Ok(lines)
}

/// Drops the old entries. Gives the file, and how many lines it may gain.
fn begin_with(
    vehicles: &mut HashMap<SessionId, Vec<Entry>>,
    path: &Path,
) -> anyhow::Result<(File, usize)> {
    let oldest = times::now().0.saturating_sub(KEPT_FOR_MS);
    vehicles.retain(|_, all| {
        // The last has the highest number, and so stays for as long as any other.
        let last = all.last().map(|it| it.id);
        let is_needed = all.iter().any(|it| it.expires_ms > oldest);
        all.retain(|it| it.expires_ms > oldest || Some(it.id) == last);
        is_needed
    });
    let (mut draft, failed) = (AtomicFile::of(path)?, || {
        format!("cannot write {}", path.display())
    });
    draft
        .write_all(&as_lines(vehicles.values().flatten())?)
        .with_context(failed)?;
    draft.commit()?;
    let file = File::options()
        .append(true)
        .open(path)
        .with_context(failed)?;
    Ok((
        file,
        SPARE_LINES + vehicles.values().map(Vec::len).sum::<usize>(),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(session: u64, id: u8) -> Entry {
        Entry {
            session: SessionId(session),
            name: "van".into(),
            id: CommandId([id; 16]),
            digest: Base64(vec![id; 8].into()),
            expires_ms: times::now().0,
            has_ended: false,
            is_withdrawn: false,
            turn: None,
        }
    }

    /// Bug 4040.
    #[test]
    fn a_vehicles_numbers_rise_through_restarts_whatever_the_clock_says() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("published");
        let publish = |entry| {
            let mut published = Published::open(&path).unwrap();
            let turn = published.admit(entry).unwrap();
            published.sync().unwrap();
            turn
        };
        // As release 0.4.0 wrote it.
        let line = serde_json::to_string(&entry(1, 1)).unwrap();
        fs::write(&path, line.replace(r#","turn":null"#, "")).unwrap();
        let first = publish(entry(1, 1));
        assert_eq!(publish(entry(1, 1)), first);

        // The clock was fast for that one, and the next is forgotten first.
        let (text, fast) = (fs::read_to_string(&path).unwrap(), 2 * first.number);
        let [from, to] = [first.number, fast].map(|it| format!(r#""number":{it}"#));
        fs::write(&path, text.replace(&from, &to)).unwrap();
        let brief = Entry {
            expires_ms: 0,
            ..entry(1, 2)
        };
        for (entry, number) in [(brief, fast + 1), (entry(1, 3), fast + 2)] {
            let series = first.series.clone();
            assert_eq!(publish(entry), Turn { series, number });
        }

        fs::remove_file(&path).unwrap();
        assert_ne!(publish(entry(1, 4)).series, first.series);
    }

    #[test]
    fn only_the_last_unfinished_command_is_published_again_after_a_crash() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("published");
        let all = [entry(1, 1), entry(1, 2), entry(2, 1)];
        let mut published = Published::open(&path).unwrap();
        assert_eq!(
            all.clone().map(|it| published.admit(it).is_some()),
            [true; 3]
        );
        published.end(SessionId(2), CommandId([1; 16]));
        published.sync().unwrap();
        published.file.write_all(b"{\"sess").unwrap();
        drop(published);

        for _ in 0..2 {
            let mut published = Published::open(&path).unwrap();
            assert_eq!(
                all.clone().map(|it| published.admit(it).is_some()),
                [false, true, false]
            );
        }
    }
}
