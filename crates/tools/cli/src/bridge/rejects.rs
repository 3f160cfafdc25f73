//! The file of messages that the group will never take. To leave one unacknowledged would in time stop the broker from
//! sending any, and to drop it would lose it.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::Context;
use api::gateway::Payload;

use super::Message;
use crate::{text::count, times};

pub struct Rejects {
    file: File,
    path: PathBuf,
    unwritten: Vec<(serde_json::Value, &'static str)>,
}

impl Rejects {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let open = || {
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
            io::Result::Ok(file)
        };
        Ok(Self {
            file: open().with_context(|| format!("cannot open {}", path.display()))?,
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
        let written = (self.file.write_all(lines.as_bytes())).and_then(|()| self.file.sync_data());
        written.with_context(|| format!("cannot write {path}"))?;
        writeln!(
            io::stderr(),
            "set {messages} aside in {path}, the first because {why}"
        )
        .ok();
        Ok(())
    }
}
