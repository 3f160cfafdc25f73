//! The file of messages that the group will never take. To leave one unacknowledged would in time stop the broker from
//! sending any, and to drop it would lose it. The messages that may be saved twice are listed in another such file.

use std::{
    io::{self, Write},
    path::Path,
};

use anyhow::Context;
use api::gateway::Payload;

use super::Message;
use crate::{rotated_file::RotatedFile, text::count, times};

pub struct Rejects {
    file: RotatedFile,
    /// What is said of its messages.
    fate: &'static str,
    unwritten: Vec<(serde_json::Value, &'static str)>,
}

impl Rejects {
    pub fn open(path: &Path, fate: &'static str) -> anyhow::Result<Self> {
        let file =
            RotatedFile::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self {
            file,
            fate,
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
        let messages = count(self.unwritten.len(), "message");
        let lines = String::from_iter(self.unwritten.drain(..).map(|it| format!("{}\n", it.0)));
        let saved = self
            .file
            .append(lines.as_bytes())
            .and_then(|()| self.file.sync());
        let path = self.file.path().display();
        saved.with_context(|| format!("cannot write {path}"))?;
        writeln!(
            io::stderr(),
            "{} {messages} in {path}, the first because {why}",
            self.fate
        )
        .ok();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_message_is_set_aside_where_an_operator_can_read_it_after_the_file_is_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("rejects.jsonl");
        let mut rejects = Rejects::open(&path, "set aside").unwrap();
        for topic in ["first", "second"] {
            let message = Message {
                vehicle: Err(Message::NO_SUCH_VEHICLE),
                topic: topic.into(),
                payload: "1".into(),
                made: None,
            };
            rejects.add(&message, Message::NO_SUCH_VEHICLE);
            rejects.sync().unwrap();
            assert!(fs::read_to_string(&path).unwrap().contains(topic));
            fs::remove_file(&path).unwrap();
        }
    }
}
