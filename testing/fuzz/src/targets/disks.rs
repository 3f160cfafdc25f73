//! A server's data directory, copies between two of them, and a vehicle's outbox.

use std::{
    fs,
    io::{self, Cursor, ErrorKind, Read, Write},
    sync::{Arc, LazyLock, Mutex, mpsc},
    time::Duration,
};

use ::segments::Folder;
use directory::{LogId, Manifest, Milestone, ServerId};
use serde::Serialize;
use server::{Checkpoint, Done, HistoryRead, Job, Kept, Lookup, ReadMessage, ReadReply};
use storage::{DataDir, Dial, Event, OpenError, Storage};
use tempfile::TempDir;
use vehicle::{DiskOutbox, Outbox};
use xxhash_rust::xxh3::xxh3_64;

use super::{Target, join, scratch, segments, split, write_in};
use crate::group::{FOUNDING, Group, SESSION, SHARD};

const LOG_FILE: &str = "log/0000000000000001.raftlog";

pub const COPY_REQUEST: Target = Target {
    name: "copy-request",
    run: |input| {
        static SOURCE: LazyLock<Mutex<(Storage, TempDir)>> = LazyLock::new(|| {
            let (folder, data_dir) = data_dir();
            write_in(
                &folder,
                "shards/0/checkpoint",
                &with_checksum(&postcard(&checkpoint_file())),
            );
            write_in(
                &folder,
                &format!("shards/0/{}", ::segments::file_name(segments::PIECE)),
                &segments::VALID,
            );
            let storage = open(&data_dir, no_peers()).unwrap().0;
            storage.submit(show_manifest());
            Mutex::new((storage, folder))
        });
        SOURCE
            .lock()
            .unwrap()
            .0
            .copy_source()
            .serve(Script::of(split(input).flat_map(message)));
    },
    seeds: || {
        let range = postcard(&(1u8, SHARD, segments::PIECE, 200u64, 100u32));
        vec![
            join(&[&postcard(&(0u8, LogId::Shard(SHARD), 0u64))]),
            join(&[&range]),
        ]
    },
};

pub const COPY_REPLY: Target = Target {
    name: "copy-reply",
    // The first piece of the input answers a fetch, and the others a query of history that is not here.
    run: |input| {
        let mut pieces = split(input);
        let fetch = Script::of(pieces.next().map(message).unwrap_or_default());
        let scripts = Mutex::new(vec![fetch]);
        let dial: Dial = Arc::new(move |_, _| {
            Ok(Box::new(
                scripts.lock().unwrap().pop().ok_or(ErrorKind::NotFound)?,
            ))
        });
        let (_folder, data_dir) = data_dir();
        let (storage, events) = open(&data_dir, dial).unwrap();
        storage.submit(Job::Fetch {
            log: LogId::Shard(SHARD),
            from: ServerId(2),
            after: 0,
        });
        assert!(
            matches!(events.recv(), Ok(Event::Done(Done::Fetched { .. }))),
            "a peer took us out of service"
        );
        storage.set_directory(Arc::new(FOUNDING.directory.clone()));
        storage.submit(show_manifest());
        let read = HistoryRead {
            shard: SHARD,
            lookup: lookup(),
            is_in_archive: false,
            silent: Vec::new(),
            time_left: Duration::MAX,
        };
        storage.submit(Job::Read { id: 1, read });
        loop {
            match events.recv() {
                Ok(Event::Done(Done::Send {
                    to,
                    message: ReadMessage::Request { call, .. },
                })) => {
                    let reply = pieces.next().and_then(|it| postcard::from_bytes(it).ok());
                    let message = ReadMessage::Reply {
                        call,
                        reply: reply.unwrap_or(ReadReply::Nothing),
                    };
                    storage.submit(Job::Receive { from: to, message });
                }
                Ok(Event::Done(Done::Read { .. })) => break,
                _ => panic!("a peer took us out of service"),
            }
        }
    },
    seeds: || {
        let path = scratch();
        write_in(
            &path,
            &::segments::file_name(segments::PIECE),
            &segments::VALID,
        );
        let description = Folder::open(path.path(), SHARD, Box::new(drop))
            .unwrap()
            .list()[0]
            .1;
        let pieces = postcard(&ReadReply::Pieces(vec![(
            segments::PIECE.piece,
            description,
        )]));
        let range = postcard(&ReadReply::Range(
            description,
            segments::VALID.to_vec().into(),
        ));
        let fetched = postcard(&(0u8, checkpoint()));
        vec![
            join(&[&fetched, &pieces, &pieces, &pieces, &pieces, &range]),
            join(&[&[2], &[3]]),
        ]
    },
};

pub const CHECKSUMMED_FILES: Target = Target {
    name: "checksummed-files",
    run: |input| {
        let (folder, data_dir) = data_dir();
        write_in(&folder, "directory", &with_checksum(input));
        write_in(&folder, "shards/0/checkpoint", &with_checksum(input));
        write_in(&folder, "control/checkpoint", input);
        open(&data_dir, no_peers()).ok();
    },
    seeds: || {
        vec![
            directory::GroupVersion::CURRENT.scope(|| postcard(&(&FOUNDING.directory, 0u8))),
            postcard(&checkpoint_file()),
            with_checksum(&postcard(&checkpoint_file())),
        ]
    },
};

pub const WRITE_AHEAD_LOG: Target = Target {
    name: "write-ahead-log",
    // This is damage: the checksums here are `raft-engine`'s, and are left as they fall.
    run: |input| {
        let (folder, data_dir) = data_dir();
        write_in(&folder, LOG_FILE, input);
        open(&data_dir, no_peers()).ok();
    },
    seeds: || {
        let (folder, data_dir) = data_dir();
        let (storage, events) = open(&data_dir, no_peers()).unwrap();
        for batch in Group::transcript().batches.into_iter().take(8) {
            storage.write(batch);
            events.recv().unwrap();
        }
        drop(storage);
        let mut log = fs::read(folder.path().join(LOG_FILE)).unwrap();
        log.truncate(log.iter().rposition(|&byte| byte != 0).unwrap() + 64);
        vec![log]
    },
};

/// The sectors of an outbox's file.
const OUTBOX_SECTOR_BYTES: usize = 16 << 10;

pub const OUTBOX: Target = Target {
    name: "outbox",
    // Every piece is the start of a sector. The outbox corrects one wrong bit, so some mutants still parse.
    run: |input| {
        let mut file = Vec::new();
        for (sector, piece) in split(input).take(8).enumerate() {
            file.resize(sector * OUTBOX_SECTOR_BYTES, 0);
            file.extend(piece);
        }
        let folder = scratch();
        write_in(&folder, "reports", &file);
        if let Ok(mut outbox) = DiskOutbox::open(folder.path(), &FOUNDING.vehicle.certificate, 99) {
            outbox.discard_holes().unwrap();
            if outbox.push(b"north").is_ok() {
                assert_eq!(
                    outbox.with_report(outbox.len() - 1, |report| report == b"north"),
                    Some(true)
                );
            }
        }
    },
    seeds: || {
        let folder = scratch();
        let mut outbox = DiskOutbox::open(folder.path(), &FOUNDING.vehicle.certificate, 9).unwrap();
        outbox.number_from(wire::Position::default()).unwrap();
        outbox
            .save_handshake_key(FOUNDING.vehicle.handshake_key)
            .unwrap();
        outbox.push(b"north").unwrap();
        outbox
            .release(1, wire::Position::default().after(b"north"))
            .unwrap();
        outbox.push(b"east").unwrap();
        drop(outbox);
        let file = fs::read(folder.path().join("reports")).unwrap();
        vec![join(&Vec::from_iter(
            file.chunks(OUTBOX_SECTOR_BYTES)
                .map(|sector| &sector[..640]),
        ))]
    },
};

fn data_dir() -> (TempDir, DataDir) {
    let folder = scratch();
    let data_dir = DataDir::lock(folder.path(), 1, ServerId(1)).unwrap();
    (folder, data_dir)
}

fn open(data_dir: &DataDir, dial: Dial) -> Result<(Storage, mpsc::Receiver<Event>), OpenError> {
    let (notify, events) = mpsc::channel();
    let notify = move |event| match event {
        Event::Done(Done::Listed { .. }) => {}
        event => _ = notify.send(event),
    };
    let (storage, _) = Storage::open(data_dir, 1 << 40, dial, notify)?;
    Ok((storage, events))
}

fn no_peers() -> Dial {
    Arc::new(|_, _| Err(ErrorKind::NotFound.into()))
}

/// A shard's, with one flush under it.
fn checkpoint_file() -> (Checkpoint, (u64, LogId)) {
    (checkpoint(), (1, LogId::Shard(SHARD)))
}

fn checkpoint() -> Checkpoint {
    Group::transcript()
        .checkpoints
        .into_iter()
        .find(|checkpoint| checkpoint.flushes == 1)
        .unwrap()
}

/// It lists the segment of [`segments::PIECE`].
fn show_manifest() -> Job {
    let mut manifest = Manifest::default();
    manifest.flush(Milestone { term: 1, index: 1 });
    Job::Manifest {
        shard: SHARD,
        manifest: Arc::new(manifest),
    }
}

fn lookup() -> Lookup {
    let kept = Kept {
        flushes: 0..1,
        since: Default::default(),
    };
    Lookup::Session {
        session: SESSION,
        seqs: 0..2,
        kept,
        max_bytes: 100,
    }
}

fn postcard(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

/// Puts storage's version and checksum around `value`.
fn with_checksum(value: &[u8]) -> Vec<u8> {
    let format = storage::FILE_FORMATS.of(directory::GroupVersion::V1);
    let checked = [&format.to_le_bytes(), value].concat();
    [&checked[..], &xxh3_64(&checked).to_le_bytes()].concat()
}

/// One of the copy protocol's. A `value` that starts with 255 is no message, and goes out bare.
fn message(value: &[u8]) -> Vec<u8> {
    if let [255, bare @ ..] = value {
        return bare.into();
    }
    let checksummed = with_checksum(value);
    [&(checksummed.len() as u32).to_le_bytes(), &checksummed[..]].concat()
}

/// A peer that says its piece, whatever it is told.
struct Script(Cursor<Vec<u8>>);

impl Script {
    fn of(bytes: impl IntoIterator<Item = u8>) -> Self {
        Self(Cursor::new(bytes.into_iter().collect()))
    }
}

impl Read for Script {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Script {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
