//! Servers' disks that can be restarted, damaged and joined to each other, and things to put on them.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read, Write},
    ops::Range,
    os::unix::{fs::FileExt, net::UnixStream},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use bytes::{BufMut, Bytes};
use directory::{
    Description, Directory, Durable, Holders, Layout, LogId, Manifest, ManifestChange, Milestone,
    PARTS, Piece, PieceId, Pieces, Placement, Redundancy, SegmentId, ServerId, SiteId,
};
use keys::{GroupSecret, GroupTime, HandshakeSeed, Schedule, Seeds};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use replication::{Checkpointed, Entry, HardState, LogWrite};
use server::{
    Checkpoint, Done, Found, HistoryRead, Job, Kept, LogBatch, LogChange, Lookup, ReadMessage,
    Saved, Task, TaskKind,
};
use tempfile::TempDir;
use wire::{RootKey, SessionId, ShardId};
use wrenfield_storage::{CopySource, DataDir, Event, ReplicaStatus, Storage, Tuning};

pub const SHARD: LogId = LogId::Shard(ShardId(0));
pub const SESSION: SessionId = SessionId(7);
pub const REPORTS_IN_A_FLUSH: u64 = 50;

/// Only ever waited out by a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Network {
    sources: Mutex<BTreeMap<ServerId, CopySource>>,
    /// Where messages go, as the servers would pass them on.
    storages: Mutex<BTreeMap<ServerId, Weak<Storage>>>,
    pub bytes_delivered: AtomicU64,
    /// One for each request of the copy protocol.
    pub writes: AtomicU64,
    /// Called with `bytes_delivered` before each read. An error breaks that connection.
    pub on_read: Mutex<Option<OnRead>>,
    /// Each leaves the connections that were open silent, so that their reads time out.
    pub power_cuts: AtomicU64,
}

impl Network {
    /// A server that is not there refuses at once, so that no test waits for a timeout.
    fn deliver(&self, from: ServerId, to: ServerId, message: ReadMessage) {
        let bytes = postcard::to_extend(&message, Vec::new()).unwrap().len();
        self.bytes_delivered
            .fetch_add(bytes as u64, Ordering::SeqCst);
        let storages = self.storages.lock().unwrap();
        let submit = |to, from, message| {
            storages
                .get(&to)
                .and_then(Weak::upgrade)
                .map(|it| it.submit(Job::Receive { from, message }))
        };
        match message {
            ReadMessage::Request { call, .. } if !storages.contains_key(&to) => submit(
                from,
                to,
                ReadMessage::Reply {
                    call,
                    reply: server::ReadReply::Nothing,
                },
            ),
            message => submit(to, from, message),
        };
    }
}

type OnRead = Box<dyn FnMut(u64) -> io::Result<()> + Send>;

/// With the number of power cuts before it was made.
struct Connection(UnixStream, Arc<Network>, u64);

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(socket, network, power_cuts) = self;
        if network.power_cuts.load(Ordering::SeqCst) > *power_cuts {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if let Some(on_read) = &mut *network.on_read.lock().unwrap() {
            on_read(network.bytes_delivered.load(Ordering::SeqCst))?;
        }
        socket.read(buffer).inspect(|read| {
            _ = network
                .bytes_delivered
                .fetch_add(*read as u64, Ordering::SeqCst)
        })
    }
}

impl Write for Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.writes.fetch_add(1, Ordering::SeqCst);
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Disk {
    running: Option<(Arc<Storage>, mpsc::Receiver<Event>)>,
    id: ServerId,
    pub network: Arc<Network>,
    batches: u64,
    /// For its next start.
    pub copy_bytes_per_s: u64,
    pub tuning: Tuning,
    pub capacity_bytes: Option<u64>,
    /// As the server would know them.
    pieces: Arc<Mutex<BTreeMap<PieceId, Description>>>,
    folder: TempDir,
}

pub fn read_job(lookup: Lookup) -> Job {
    Job::Read {
        id: 1,
        read: HistoryRead {
            shard: ShardId(0),
            lookup,
            is_in_archive: false,
            silent: Vec::new(),
            time_left: TIMEOUT,
        },
    }
}

/// Servers 1 to `N`.
pub fn group<const N: usize>() -> (Arc<Network>, [Disk; N]) {
    let network = Arc::default();
    let disks = std::array::from_fn(|at| Disk::new(at as u16 + 1, &network));
    (network, disks)
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Disk {
    pub fn alone() -> Self {
        Self::new(1, &Arc::default())
    }

    pub fn new(id: u16, network: &Arc<Network>) -> Self {
        Self::within(TempDir::new().unwrap(), id, network)
    }

    pub fn within(folder: TempDir, id: u16, network: &Arc<Network>) -> Self {
        let mut disk = Self {
            running: None,
            id: ServerId(id),
            network: network.clone(),
            batches: 0,
            copy_bytes_per_s: 1 << 30,
            tuning: Tuning::default(),
            capacity_bytes: None,
            pieces: Arc::default(),
            folder,
        };
        disk.restart();
        disk
    }

    pub fn stop(&mut self) {
        self.network.storages.lock().unwrap().remove(&self.id);
        self.running = None;
    }

    pub fn restart(&mut self) -> Saved {
        self.stop();
        let network = self.network.clone();
        let dial = Arc::new(move |peer, _| {
            let source = network.sources.lock().unwrap().get(&peer).cloned();
            let source = source.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (ours, theirs) = UnixStream::pair()?;
            thread::spawn(move || source.serve(theirs));
            let power_cuts = network.power_cuts.load(Ordering::SeqCst);
            Ok(Box::new(Connection(ours, network.clone(), power_cuts)) as _)
        });
        let (notify, events) = mpsc::channel();
        let (pieces, network, me) = (self.pieces.clone(), self.network.clone(), self.id);
        let notify = move |event| match event {
            Event::Done(Done::Pieces { changes, .. }) => {
                changes.into_iter().for_each(|(id, description)| {
                    let mut pieces = pieces.lock().unwrap();
                    pieces.remove(&id);
                    pieces.extend(description.map(|description| (id, description)));
                })
            }
            Event::Done(Done::Send { to, message }) => network.deliver(me, to, message),
            Event::Done(Done::Listed { .. }) => {}
            event => _ = notify.send(event),
        };
        let (storage, saved) =
            Storage::open(&self.lock(), self.copy_bytes_per_s, dial, notify).unwrap();
        *self.pieces.lock().unwrap() = saved
            .replicas
            .values()
            .flat_map(|it| it.pieces.clone())
            .collect();
        storage.set_directory(Arc::new(directory(0)));
        self.network
            .sources
            .lock()
            .unwrap()
            .insert(self.id, storage.copy_source());
        let storage = Arc::new(storage);
        self.network
            .storages
            .lock()
            .unwrap()
            .insert(self.id, Arc::downgrade(&storage));
        self.running = Some((storage, events));
        saved
    }

    /// Waits, since a copy that was being served holds the lock until it sees that we have stopped.
    pub fn lock(&self) -> DataDir {
        eventually(|| DataDir::lock(self.folder.path(), 1, self.id).ok())
            .with_capacity(self.capacity_bytes)
            .with_tuning(self.tuning)
    }

    pub fn storage(&self) -> &Storage {
        &self.running.as_ref().unwrap().0
    }

    pub fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join(within)
    }

    pub fn segment(&self, first: u64, last: u64) -> PathBuf {
        self.file(part(first, last))
    }

    pub fn file(&self, piece: PieceId) -> PathBuf {
        self.path("shards/0").join(segments::file_name(piece))
    }

    pub fn event(&self) -> Event {
        self.running
            .as_ref()
            .unwrap()
            .1
            .recv_timeout(TIMEOUT)
            .unwrap()
    }

    pub fn done(&self) -> Done {
        match self.event() {
            Event::Done(done) => done,
            Event::Failed(failure) => panic!("{failure}"),
        }
    }

    pub fn done_soon(&self) -> Option<Done> {
        match self
            .running
            .as_ref()?
            .1
            .recv_timeout(Duration::from_millis(200))
            .ok()?
        {
            Event::Done(done) => Some(done),
            Event::Failed(failure) => panic!("{failure}"),
        }
    }

    pub fn begin_write(&mut self, changes: Vec<(LogId, LogChange)>) {
        self.batches += 1;
        self.storage().write(LogBatch {
            provenance: None,
            number: self.batches,
            changes,
        });
    }

    pub fn wait_for_sync(&self) {
        while !matches!(self.done(), Done::Synced(batch) if batch == self.batches) {}
    }

    pub fn write(&mut self, log: LogId, write: LogWrite) {
        self.begin_write(vec![(log, LogChange::Write(write))]);
        self.wait_for_sync();
    }

    /// Flush N holds one entry, at index N + 1. Each is written whole, and then its checkpoint.
    pub fn flush(&self, flushes: Range<u64>) {
        for flush in flushes.clone() {
            self.storage().submit(flush_job(flush, Pieces::PARTS));
            let Done::Flushed { checkpoint, .. } = self.done() else {
                panic!("not a flush")
            };
            self.storage().submit(Job::SaveCheckpoint {
                log: SHARD,
                checkpoint,
            });
            assert!(matches!(self.done(), Done::Checkpointed { .. }));
        }
        self.show(&manifest(flushes.end));
    }

    pub fn show(&self, manifest: &Manifest) {
        self.storage().submit(Job::Manifest {
            shard: ShardId(0),
            manifest: Arc::new(manifest.clone()),
        });
    }

    /// Until its next start.
    pub fn use_archive(&self, lake: &Path) {
        let url = format!("file://{}", lake.display());
        archive::Store::new(&url, Path::new(""))
            .unwrap()
            .mark(1)
            .unwrap();
        self.storage()
            .open_archives_with(|url| archive::Store::new(url, Path::new("")));
        let archive = Some(directory::Archive::new(url, 1));
        self.storage().set_directory(Arc::new(Directory {
            archive,
            ..directory(0)
        }));
        // An upload is vouched for with it.
        let series = keys::SeriesSecret {
            handshake: directory(0).seeds.handshake().clone(),
            secret: GroupSecret::random(&mut StdRng::seed_from_u64(0)),
        };
        self.storage()
            .submit(Job::UseStoreKey(series.store_key().into()));
    }

    /// A sweep deletes no object until the store has a backup.
    pub fn back_up(&self, manifest: &Manifest) {
        let checkpoint = server::checkpoint_with(ShardId(0), manifest.clone());
        let backup = Box::new(server::Backup {
            shard: ShardId(0),
            rank: Default::default(),
            date: Default::default(),
            group: server::GroupRecord::of(&directory(0)),
            checkpoint: server::Flush::new(Vec::new(), checkpoint),
            tag: None,
        });
        self.storage().submit(Job::BackUp { epoch: 0, backup });
        let outcome = eventually(|| match self.done_soon()? {
            Done::BackedUp { outcome, .. } => Some(outcome),
            _ => None,
        });
        outcome.unwrap();
    }

    pub fn has(&self, piece: PieceId) -> bool {
        self.description(piece).is_some()
    }

    pub fn description(&self, piece: PieceId) -> Option<Description> {
        self.pieces.lock().unwrap().get(&piece).copied()
    }

    pub fn parts(&self, segment: SegmentId) -> [Description; PARTS] {
        Piece::PARTS.map(|piece| self.pieces.lock().unwrap()[&PieceId { segment, piece }])
    }

    pub fn order(&self, manifest: &Manifest, piece: PieceId, kind: TaskKind) {
        self.show(manifest);
        let tasks = vec![Task {
            piece,
            kind,
            spare_disks: 1,
        }];
        self.storage().submit(Job::Make {
            shard: ShardId(0),
            tasks,
            silent: Vec::new(),
        });
    }

    /// Returns whether that succeeded.
    pub fn make(&self, manifest: &Manifest, piece: PieceId, kind: TaskKind) -> bool {
        self.order(manifest, piece, kind);
        eventually(|| (self.status().tasks == 0).then(|| self.has(piece)))
    }

    /// Compacts `flushes` and marks them durable, and returns the part that holds the reports.
    pub fn compact(&self, manifest: &mut Manifest, flushes: Range<u64>) -> PieceId {
        let segment = part(flushes.start, flushes.end - 1).segment;
        manifest.apply(ManifestChange::Compact(segment));
        assert!(Piece::PARTS.into_iter().all(|piece| self.make(
            manifest,
            PieceId { segment, piece },
            TaskKind::Compact
        )));
        manifest.apply(ManifestChange::MarkDurable(
            segment,
            Durable {
                parts: self.parts(segment),
                holders: manifest.target.unwrap(),
            },
        ));
        self.show(manifest);
        part(segment.first, segment.last)
    }

    /// Returns how many flushes the fetched checkpoint comes after.
    pub fn fetch(&self, from: u16) -> Option<u64> {
        self.storage().submit(Job::Fetch {
            log: SHARD,
            from: ServerId(from),
            after: 0,
        });
        let Done::Fetched { checkpoint, .. } = self.done() else {
            panic!("not a fetch")
        };
        checkpoint.map(|checkpoint| checkpoint.flushes)
    }

    pub fn look_up(
        &self,
        seqs: Range<u64>,
        flushes: Range<u64>,
        since: GroupTime,
        max_bytes: usize,
    ) -> Option<Found> {
        let lookup = Lookup::Session {
            session: SESSION,
            seqs,
            kept: Kept { flushes, since },
            max_bytes,
        };
        self.storage().submit(read_job(lookup));
        let Done::Read { found, .. } = self.done() else {
            panic!("not a read")
        };
        found
    }

    /// Returns how many reports came, having checked that they are the right ones.
    pub fn read(&self, seqs: Range<u64>, max_bytes: usize) -> Option<u64> {
        let found = self.look_up(
            seqs.clone(),
            0..seqs.end.div_ceil(REPORTS_IN_A_FLUSH),
            GroupTime(0),
            max_bytes,
        )?;
        let Found::Reports(reports) = found else {
            panic!("nothing has expired")
        };
        for (report, seq) in reports.iter().zip(seqs) {
            assert_eq!((report.seq, &report.payload[..]), (seq, &payload(seq)[..]));
        }
        Some(reports.len() as u64)
    }

    /// A page at a time, as the server's callers do.
    pub fn can_read(&self, flushes: u64) -> bool {
        let end = flushes * REPORTS_IN_A_FLUSH;
        let mut pages = std::iter::successors(Some(0), |&next| {
            Some(next + (next < end).then(|| self.read(next..end, usize::MAX))??)
        });
        pages.any(|next| next == end)
    }

    pub fn status(&self) -> ReplicaStatus {
        self.storage()
            .status()
            .replicas
            .into_iter()
            .find(|replica| replica.log == SHARD)
            .unwrap()
    }
}

pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(started.elapsed() < TIMEOUT, "it never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

pub fn flip(path: &Path, offset: u64) {
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset)
        .unwrap();
}

pub fn payload(seq: u64) -> Vec<u8> {
    let mut payload = vec![0; 1000];
    StdRng::seed_from_u64(seq).fill_bytes(&mut payload);
    payload
}

/// A shard's entry, laid out as in `server`'s `shard/state/entry.rs`, that holds the reports of flush `flush`.
pub fn reports_of(flush: u64) -> Bytes {
    let mut entry = vec![12];
    entry.put_u64_le(time_of(flush).0);
    entry.put_i64_le(0);
    entry.put_u32_le(REPORTS_IN_A_FLUSH as u32);
    for seq in flush * REPORTS_IN_A_FLUSH..(flush + 1) * REPORTS_IN_A_FLUSH {
        let payload = payload(seq);
        entry.put_u8(8);
        entry.put_u64_le(if seq % REPORTS_IN_A_FLUSH == 0 {
            SESSION.0
        } else {
            0
        });
        entry.extend(postcard::to_stdvec(&(seq, 0_u16, payload.len())).unwrap());
        entry.extend(payload);
    }
    assert_eq!(
        server::reports_in(&entry).count() as u64,
        REPORTS_IN_A_FLUSH,
        "the entry's layout has changed"
    );
    entry.into()
}

pub fn time_of(flush: u64) -> GroupTime {
    GroupTime(1_800_000_000_000 + flush)
}

/// The part of a segment that holds the session's reports.
pub fn part(first: u64, last: u64) -> PieceId {
    PieceId {
        segment: SegmentId {
            first,
            last,
            term: 1,
            purged: 0,
        },
        piece: Piece::of(SESSION),
    }
}

/// With none of its flushes durable.
pub fn manifest(flushes: u64) -> Manifest {
    manifest_with(Redundancy::FiveCopies, flushes)
}

pub fn manifest_with(redundancy: Redundancy, flushes: u64) -> Manifest {
    let mut manifest = Manifest::default();
    manifest.apply(ManifestChange::Target(Holders::among(
        [1, 2, 3, 4, 5].map(ServerId),
        redundancy,
        None,
    )));
    (1..=flushes).for_each(|index| _ = manifest.flush(Milestone { term: 1, index }));
    manifest
}

/// Has each of `disks` write the first `flushes` whole, and marks them durable.
pub fn durable_manifest(disks: &[&Disk], flushes: u64) -> Manifest {
    disks.iter().for_each(|disk| disk.flush(0..flushes));
    let mut manifest = manifest(flushes);
    for id in (0..flushes).map(|flush| part(flush, flush).segment) {
        manifest.apply(ManifestChange::MarkDurable(
            id,
            Durable {
                parts: disks[0].parts(id),
                holders: manifest.target.unwrap(),
            },
        ));
    }
    disks.iter().for_each(|disk| disk.show(&manifest));
    manifest
}

pub fn flush_job(flush: u64, pieces: Pieces) -> Job {
    // The session's row, laid out as in `server`'s `shard/state/session_snapshot.rs`.
    let mut session_snapshot = [SESSION.0, flush * REPORTS_IN_A_FLUSH]
        .map(u64::to_le_bytes)
        .concat();
    session_snapshot.resize(67, 0);
    let checkpoint = Checkpoint {
        sessions: server::SessionSnapshot::new(session_snapshot.into(), Default::default()),
        ..checkpoint(flush + 1, flush + 1)
    };
    Job::Flush {
        shard: ShardId(0),
        flush: server::Flush::new(vec![reports_of(flush)], checkpoint),
        segment: part(flush, flush).segment,
        pieces,
    }
}

pub fn checkpoint_job(log: LogId, index: u64) -> Job {
    Job::SaveCheckpoint {
        log,
        checkpoint: checkpoint(index, 0),
    }
}

pub fn checkpoint(index: u64, flushes: u64) -> Checkpoint {
    let mut at = Checkpointed::default();
    at.index = index;
    Checkpoint {
        at,
        flushes,
        state: format!("the state at {index}").into(),
        sessions: Default::default(),
    }
}

/// Appends and commits an application's entries.
pub fn append(term: u64, indexes: Range<u64>, data: impl Fn(u64) -> Bytes) -> LogWrite {
    let mut write = LogWrite::default();
    write.hard_state = Some(HardState {
        term,
        commit: indexes.end - 1,
        joined: true,
        joined_at: 0,
    });
    let entry = |index| Entry {
        term,
        index,
        data: data(index),
        context: "a".into(),
        ..Entry::default()
    };
    write.entries = indexes.map(entry).collect();
    write
}

/// Servers 1 to 5 hold everything.
pub fn directory(version: u64) -> Directory {
    let mut rng = StdRng::seed_from_u64(version);
    let servers = [1, 2, 3, 4, 5].map(ServerId);
    let placement = Placement {
        home: SiteId(1),
        initial_voters: servers,
        target: servers,
        holders: servers.into(),
        revision: 0,
        settled_at: Default::default(),
    };
    // A server uses the archive of its own site's region.
    let member = |id| {
        let unused = "127.0.0.1:1";
        directory::Member {
            name: format!("server-{id}"),
            site: SiteId(1),
            addresses: directory::Addresses {
                vehicles: unused.into(),
                peers: unused.into(),
                api: unused.into(),
            },
            draining: false,
        }
    };
    let (root, schedule) = (
        RootKey::from_seed(&[1; 32]),
        Schedule::new(GroupTime(0), 3_600_000),
    );
    let handshake = HandshakeSeed::new(
        Default::default(),
        &GroupSecret::random(&mut rng),
        &root,
        root.public(),
        &mut rng,
    );
    Directory {
        format: Directory::FORMAT,
        group: 1,
        root: root.public(),
        successor: root.public(),
        version,
        layout: Layout {
            unsafe_recoveries: Default::default(),
            sites: Default::default(),
            founding_prefixes: 1,
            members: servers.map(|id| (id, member(id))).into(),
            removed: Default::default(),
            control: placement.clone(),
            shards: [(
                ShardId(0),
                directory::Shard::root(wire::Prefix(0), placement),
            )]
            .into(),
            last_serials: Default::default(),
            reservations: Default::default(),
            spread: Default::default(),
            gathers: false,
        },
        schedule,
        seeds: Seeds::new(handshake, &schedule, GroupTime(0), &mut rng),
        signed: Default::default(),
        flush_bytes: Directory::USUAL_FLUSH_BYTES,
        retention: None,
        quota: Default::default(),
        autosplit: Default::default(),
        blocked_names: Default::default(),
        pass_key: keys::PassKey(wire::Secret::new([5; 32])),
        finalisation: None,
        leftover_record: Default::default(),
        clock_steps: Default::default(),
        archive: None,
        redundancy: Default::default(),
    }
}
