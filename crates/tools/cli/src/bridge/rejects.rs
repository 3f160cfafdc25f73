//! The file of messages that the group will never take. To leave one unacknowledged would in time stop the broker from
//! sending any, and to drop it would lose it.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::Context;
use api::gateway::Payload;

use super::Message;
use crate::{text::count, times};

pub struct Rejects {
    path: PathBuf,
    unwritten: Vec<(serde_json::Value, &'static str)>,
}

impl Rejects {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self {
            path: path.into(),
            unwritten: Vec::new(),
        })
    }

    pub fn add(&mut self, message: &Message, why: &'static str) {
        let line = serde_json::json!({
            "at_ms": times::now(),
            "topic": message.topic,
            "why": why,
            "payload": Payload(message.payload.clone()),
        });
        self.unwritten.push((line, why));
    }

    /// Once this returns, the messages that were added may be acknowledged.
    pub fn sync(&mut self) -> anyhow::Result<()> {
        let Some(&(_, why)) = self.unwritten.first() else {
            return Ok(());
        };
        let (messages, path) = (count(self.unwritten.len(), "message"), self.path.display());
        let lines = String::from_iter(self.unwritten.drain(..).map(|it| format!("{}\n", it.0)));
        append(&self.path, &lines).with_context(|| format!("cannot write {path}"))?;
        writeln!(
            io::stderr(),
            "set {messages} aside in {path}, the first because {why}"
        )
        .ok();
        Ok(())
    }
}

/// An operator may move or delete the file at any moment, so lines count only if `path` still names it once they are synced.
fn append(path: &Path, lines: &str) -> io::Result<()> {
    let identity = |it: fs::Metadata| (it.dev(), it.ino());
    loop {
        let mut file = open(path)?;
        file.write_all(lines.as_bytes())?;
        file.sync_data()?;
        if fs::metadata(path).ok().map(identity) == Some(identity(file.metadata()?)) {
            return Ok(());
        }
    }
}

fn open(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let mut file = (options.read(true).append(true).create(true).mode(0o600)).open(path)?;
    // A crash may have cut the last line short. That message was not acknowledged, so it comes again.
    let mut last = *b"\n";
    if let Some(at) = file.metadata()?.len().checked_sub(1) {
        file.read_exact_at(&mut last, at)?;
    }
    if last != *b"\n" {
        file.write_all(b"\n")?;
    }
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_set_aside_where_an_operator_can_read_it_after_the_file_is_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("rejects.jsonl");
        let mut rejects = Rejects::open(&path).unwrap();
        for topic in ["first", "second"] {
            let message = Message {
                vehicle: Err(Message::NO_SUCH_VEHICLE),
                topic: topic.into(),
                payload: "1".into(),
            };
            rejects.add(&message, Message::NO_SUCH_VEHICLE);
            rejects.sync().unwrap();
            assert!(fs::read_to_string(&path).unwrap().contains(topic));
            fs::remove_file(&path).unwrap();
        }
    }
}
