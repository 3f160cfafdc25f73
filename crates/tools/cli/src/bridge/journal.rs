//! The file in which the bridge notes each message, and then where it is to be saved, before it sends anything.
//!
//! So the next bridge can finish what this one began, by the very same parts, and knows those messages when the broker
//! delivers them again. Each line is one [`Record`], in JSON.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use api::gateway::Payload;
use authority::AtomicFile;
use serde::{Deserialize, Serialize};
use wire::{Position, SessionId};

use super::{
    connections::Connections,
    redeliveries::{Delivery, Echo, Redeliveries, Verdict},
};
use crate::cursor_file::lock_beside;

/// It is written afresh once it has grown by this much, which is about the most that its state takes.
const MAX_GROWTH_BYTES: usize = 16 << 20;

/// A message's place among those that are not settled.
pub type Nth = usize;

#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    pub topic: String,
    pub payload: Payload,
}

/// A part that may be on its way.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    pub session: SessionId,
    pub writer: u32,
    pub from: Position,
    pub messages: Vec<Nth>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    redeliveries: Redeliveries,
    /// Neither saved nor set aside.
    pub unsettled: BTreeMap<Nth, Kept>,
    pub sent: BTreeMap<SessionId, Sent>,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Connected {
        connection: u64,
        has_session: bool,
    },
    /// A batch, and those of its messages that are no repeats.
    Took(Vec<Delivery>, Vec<Kept>),
    Sending(Vec<Sent>),
    /// The sessions whose parts are no longer on their way, and the messages that are settled.
    Answered(Vec<SessionId>, Vec<Nth>),
    Acknowledging,
    /// As `Took`, while earlier messages are unsettled. Release 0.4.0 would forget those at a `Took`, and reads no further than this.
    TookMore(Vec<Delivery>, Vec<Kept>),
    /// The broker has read this connection's acknowledgements so far.
    Confirmed,
}

impl State {
    pub fn next_nth(&self) -> Nth {
        self.unsettled.last_key_value().map_or(0, |it| it.0 + 1)
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Connected {
                connection,
                has_session,
            } => self.redeliveries.on_connected(connection, has_session),
            Record::Took(_, messages) | Record::TookMore(_, messages) => {
                self.unsettled.extend((self.next_nth()..).zip(messages))
            }
            Record::Sending(parts) => self
                .sent
                .extend(parts.into_iter().map(|it| (it.session, it))),
            Record::Answered(sessions, settled) => {
                sessions.iter().for_each(|it| drop(self.sent.remove(it)));
                settled
                    .iter()
                    .for_each(|it| drop(self.unsettled.remove(it)));
            }
            Record::Confirmed => self.redeliveries.on_confirmed(),
            Record::Acknowledging => self.redeliveries.on_acknowledging(),
        }
    }

    /// The first line is a state. Whatever follows a line that a crash has torn was never synced, so nothing was sent on its word.
    fn replay(text: &[u8]) -> serde_json::Result<Self> {
        let mut lines = text.split(|it| *it == b'\n');
        let mut state: Self = serde_json::from_slice(lines.next().unwrap_or_default())?;
        for record in lines.map_while(|it| serde_json::from_slice(it).ok()) {
            if let Record::Took(deliveries, _) | Record::TookMore(deliveries, _) = &record {
                deliveries
                    .iter()
                    .for_each(|it| _ = state.redeliveries.judge(*it));
            }
            state.apply(record);
        }
        Ok(state)
    }
}

pub struct Journal {
    path: PathBuf,
    file: File,
    growth: usize,
    state: State,
    _lock: File,
}

impl Journal {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let lock = lock_beside(path, "bridge")?;
        let state = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(State::default()),
            text => text.and_then(|it| Ok(State::replay(&it)?)),
        };
        let state = state.with_context(|| {
            format!(
                "cannot read the journal {}; without it the bridge loses nothing, but may repeat what it was saving",
                path.display()
            )
        })?;
        Ok(Self {
            path: path.into(),
            file: begin_with(&state, path)?,
            growth: 0,
            state,
            _lock: lock,
        })
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn connections(&self) -> Connections {
        let path = self.path.with_added_extension("connections");
        Connections::after(self.state.redeliveries.connection(), path)
    }

    /// For a bridge that is stopping. Only [`Self::compact`] writes it down.
    pub fn recognise(&mut self, delivery: Delivery) {
        self.state.redeliveries.recognise(delivery);
    }

    pub fn echo(&self, delivery: Delivery) -> Option<Echo> {
        self.state.redeliveries.echo(delivery)
    }

    /// The next record must be the [`Record::Took`] or [`Record::TookMore`] that has it.
    pub fn judge(&mut self, delivery: Delivery) -> Verdict {
        self.state.redeliveries.judge(delivery)
    }

    /// It outlasts this process. It outlasts a power cut too, if anything is about to be sent on its word.
    pub fn note(&mut self, record: Record) -> anyhow::Result<()> {
        let is_last_of_batch = matches!(record, Record::Acknowledging);
        let must_sync = matches!(record, Record::Sending(_))
            || is_last_of_batch && self.state.redeliveries.must_know_of_acknowledgements();
        let line = serde_json::to_string(&record)? + "\n";
        (self.file.write_all(line.as_bytes()))
            .and_then(|()| {
                if must_sync {
                    self.file.sync_data()
                } else {
                    Ok(())
                }
            })
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.state.apply(record);
        self.growth += line.len();
        if is_last_of_batch && self.growth > MAX_GROWTH_BYTES {
            self.compact()?;
        }
        Ok(())
    }

    /// Rids the file of the messages that are settled. Call it between batches.
    pub fn compact(&mut self) -> anyhow::Result<()> {
        (self.file, self.growth) = (begin_with(&self.state, &self.path)?, 0);
        Ok(())
    }
}

fn begin_with(state: &State, path: &Path) -> anyhow::Result<File> {
    let mut draft = AtomicFile::of(path)?;
    let failed = || format!("cannot write {}", path.display());
    writeln!(draft, "{}", serde_json::to_string(state)?).with_context(failed)?;
    draft.commit()?;
    File::options().append(true).open(path).with_context(failed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_and_its_message_are_known_wherever_a_later_line_is_torn() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let delivery = |is_dup| Delivery {
            id: 1,
            hash: 7,
            is_dup,
        };
        let kept = Kept {
            topic: "fleet/van".into(),
            payload: Payload("on".into()),
        };
        let sent = Sent {
            session: SessionId(9),
            writer: 5,
            from: Position::default().after(b"off"),
            messages: vec![0],
        };
        let mut journal = Journal::open(&path).unwrap();
        assert!(Journal::open(&path).is_err());
        journal
            .note(Record::Connected {
                connection: 1,
                has_session: false,
            })
            .unwrap();
        assert_eq!(journal.judge(delivery(false)), Verdict::New);
        journal
            .note(Record::Took(vec![delivery(false)], vec![kept]))
            .unwrap();
        journal.note(Record::Sending(vec![sent.clone()])).unwrap();
        let synced = fs::read(&path).unwrap().len();
        journal
            .note(Record::Answered(vec![sent.session], vec![0]))
            .unwrap();
        drop(journal);

        let whole = fs::read(&path).unwrap();
        for length in synced..whole.len() - 1 {
            fs::write(&path, &whole[..length]).unwrap();
            drop(Journal::open(&path).unwrap());
            let mut journal = Journal::open(&path).unwrap();
            assert!(journal.state().sent.values().eq([&sent]));
            assert_eq!(journal.state().unsettled[&0].payload.0, "on");
            assert_eq!(journal.judge(delivery(true)), Verdict::Repeat);
        }
    }
}
