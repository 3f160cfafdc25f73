//! One thread's pen.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    mem,
    path::Path,
    sync::mpsc::{self, Receiver, SyncSender},
    thread::{self, JoinHandle},
};

use serde::Serialize;
use wire::{Position, SessionId};
use workload::{ServerName, Vehicle, Workload};

use super::{
    Attack, NOTES_EXTENSION, Note, STREAM_EXTENSION, Seen, Time, WORKLOAD_FILE,
    stream::{self, Chunk, Lane},
};

/// With 256 busy lanes, a writer holds 4 MiB.
const CHUNK_BYTES: usize = 16 << 10;

/// 128 MiB rides out many seconds of a disk that the servers keep busy. After that the caller waits, which
/// shows as driver lag: no observation is ever dropped.
const QUEUED_CHUNKS: usize = 8 << 10;

/// Writes one stream of a record. Recording is an append to memory; a thread of its own waits for the
/// disk, and any error that it meets comes out of [`finish`](Self::finish).
pub struct Writer {
    chunks: Vec<Chunk>,
    queue: SyncSender<Job>,
    thread: JoinHandle<io::Result<()>>,
}

enum Job {
    Chunk(Lane, Vec<u8>),
    Note(Note),
    End,
}

impl Writer {
    /// Adds the stream `name` to the record in `dir`, which is made if need be. A name is used only once,
    /// so that two runs cannot be mixed up.
    pub fn create(dir: &Path, name: &str, workload: &Workload) -> io::Result<Self> {
        let create = |extension| {
            let path = dir.join(format!("{name}.{extension}"));
            File::create_new(&path).map_err(|error| {
                let advice = "record each run into an empty directory";
                io::Error::new(
                    error.kind(),
                    format!("cannot create {}: {error}; {advice}", path.display()),
                )
            })
        };
        fs::create_dir_all(dir)?;
        let (stream, notes) = (create(STREAM_EXTENSION)?, create(NOTES_EXTENSION)?);
        fs::write(dir.join(WORKLOAD_FILE), &workload.source)?;

        let (queue, jobs) = mpsc::sync_channel(QUEUED_CHUNKS);
        let thread = thread::Builder::new()
            .name("record".to_owned())
            .spawn(|| write_out(jobs, stream, notes))?;
        Ok(Self {
            chunks: (0..Lane::END.0).map(|_| Chunk::default()).collect(),
            queue,
            thread,
        })
    }

    /// Observations may come in any order of time, and from any of a record's writers.
    pub fn vehicle(&mut self, at: Time, vehicle: Vehicle, seen: &Seen) {
        self.push(Lane::of_vehicle(vehicle), at, vehicle, seen);
    }

    /// `address` is any number that tells this source address from the attackers' others.
    pub fn attack(&mut self, at: Time, address: u32, attack: &Attack) {
        self.push(Lane::of_attacker(address), at, address, attack);
    }

    /// What a server's disk held in a [`Note::Survey`].
    pub fn disk(
        &mut self,
        survey: u32,
        server: ServerName,
        held: impl IntoIterator<Item = (SessionId, Position)>,
    ) {
        for (session, position) in held {
            self.push(
                Lane::DISKS,
                Time::default(),
                survey,
                &(server, session, position),
            );
        }
    }

    pub fn note(&mut self, note: Note) {
        self.send(Job::Note(note));
    }

    /// A stream that was not finished counts as cut short, and its record cannot be judged.
    pub fn finish(mut self) -> io::Result<()> {
        for (lane, chunk) in (0..).zip(mem::take(&mut self.chunks)) {
            if !chunk.items.is_empty() {
                self.send(Job::Chunk(Lane(lane), chunk.items));
            }
        }
        self.note(Note::End);
        self.send(Job::End);
        self.thread
            .join()
            .expect("the record's thread does not panic")
    }

    fn push(&mut self, lane: Lane, at: Time, subject: u32, what: &impl Serialize) {
        let chunk = &mut self.chunks[lane.0 as usize];
        chunk.push(at, subject, what);
        if chunk.items.len() >= CHUNK_BYTES {
            let full = mem::take(chunk).items;
            chunk.items.reserve(CHUNK_BYTES + CHUNK_BYTES / 64);
            self.send(Job::Chunk(lane, full));
        }
    }

    fn send(&self, job: Job) {
        // The thread hangs up only on an error, which `finish` returns.
        let _ = self.queue.send(job);
    }
}

fn write_out(jobs: Receiver<Job>, stream: File, mut notes: File) -> io::Result<()> {
    let mut stream = BufWriter::with_capacity(1 << 20, stream);
    stream.write_all(stream::MAGIC)?;
    stream.write_all(&stream::VERSION.to_le_bytes())?;
    for job in jobs {
        match job {
            Job::Chunk(lane, items) => {
                stream.write_all(&stream::chunk_header(lane, &items))?;
                stream.write_all(&items)?;
            }
            Job::Note(note) => writeln!(notes, "{}", serde_json::to_string(&note)?)?,
            Job::End => {
                stream.write_all(&stream::chunk_header(Lane::END, &[]))?;
                break;
            }
        }
    }
    stream.flush()
}
