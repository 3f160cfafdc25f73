//! What happens to the servers: written to the record for the judge, and to the terminal for people.

use std::{io, path::Path, sync::Mutex};

use check::record::{Note, Time, Writer};
use wire::{Position, SessionId};
use workload::{ServerName, Workload};

use crate::Locked;

pub struct Logbook(Mutex<Writer>);

impl Logbook {
    pub fn create(record: &Path, name: &str, workload: &Workload) -> io::Result<Self> {
        Writer::create(record, name, workload)
            .map(Mutex::new)
            .map(Self)
    }

    pub fn note(&self, note: Note) {
        match &note {
            Note::Changed { what, .. } => eprintln!("         {what}"),
            Note::Exited { server, how, .. } => {
                eprintln!("         server {server} EXITED UNASKED: {how}")
            }
            Note::Unfinished { command } => eprintln!("         UNFINISHED: {command}"),
            _ => {}
        }
        self.0.locked().note(note);
    }

    /// A run of the timeline has just had this effect.
    pub fn changed(&self, run: usize, what: String) {
        self.note(Note::Changed {
            at: Time::now(),
            run,
            what,
        });
    }

    pub fn disk(&self, survey: u32, server: ServerName, held: Vec<(SessionId, Position)>) {
        self.0.locked().disk(survey, server, held);
    }

    pub fn finish(self) -> io::Result<()> {
        self.0
            .into_inner()
            .expect("a panic ends the drill")
            .finish()
    }
}
