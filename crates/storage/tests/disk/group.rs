//! Servers' disks that can be restarted, damaged and joined to each other, and things to put on them.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read, Write},
    ops::Range,
    os::unix::{fs::FileExt, net::UnixStream},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use bytes::{BufMut, Bytes};
use context::{GroupSecret, GroupTime, HandshakeSeed, Schedule, Seeds};
use directory::{Directory, Layout, LogId, Placement, ServerId, SiteId};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use replication::{Checkpointed, Entry, HardState, LogWrite};
use server::{Checkpoint, Done, Found, Job, Kept, LogBatch, LogChange, Saved};
use tempfile::TempDir;
use wire::{RootKey, SessionId, ShardId};
use wrenfield_storage::{CopySource, DataDir, Event, ReplicaStatus, Storage};

pub const SHARD: LogId = LogId::Shard(ShardId(0));
pub const SESSION: SessionId = SessionId(7);
pub const REPORTS_IN_A_CUT: u64 = 50;

/// Only ever waited out by a test that is failing.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Network {
    sources: Mutex<BTreeMap<ServerId, CopySource>>,
    pub bytes_delivered: AtomicU64,
    /// Called with `bytes_delivered` before each read. An error breaks that connection.
    pub on_read: Mutex<Option<OnRead>>,
}

type OnRead = Box<dyn FnMut(u64) -> io::Result<()> + Send>;

struct Connection(UnixStream, Arc<Network>);

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(socket, network) = self;
        if let Some(on_read) = &mut *network.on_read.lock().unwrap() {
            on_read(network.bytes_delivered.load(Ordering::SeqCst))?;
        }
        socket
            .read(buffer)
            .inspect(|read| _ = network.bytes_delivered.fetch_add(*read as u64, Ordering::SeqCst))
    }
}

impl Write for Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Disk {
    running: Option<(Storage, mpsc::Receiver<Event>)>,
    id: ServerId,
    network: Arc<Network>,
    batches: u64,
    folder: TempDir,
}

impl Disk {
    pub fn alone() -> Self {
        Self::new(1, &Arc::default())
    }

    pub fn new(id: u16, network: &Arc<Network>) -> Self {
        Self::within(TempDir::new().unwrap(), id, network)
    }

    pub fn within(folder: TempDir, id: u16, network: &Arc<Network>) -> Self {
        let mut disk = Self { running: None, id: ServerId(id), network: network.clone(), batches: 0, folder };
        disk.restart();
        disk
    }

    pub fn stop(&mut self) {
        self.running = None;
    }

    pub fn restart(&mut self) -> Saved {
        self.stop();
        let network = self.network.clone();
        let dial = Arc::new(move |peer| {
            let source = network.sources.lock().unwrap().get(&peer).cloned();
            let source = source.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (ours, theirs) = UnixStream::pair()?;
            thread::spawn(move || source.serve(theirs));
            Ok(Box::new(Connection(ours, network.clone())) as _)
        });
        let (notify, events) = mpsc::channel();
        let (storage, saved) =
            Storage::open(&self.lock(), 1 << 30, dial, move |event| _ = notify.send(event)).unwrap();
        storage.set_directory(Arc::new(directory(0)));
        self.network.sources.lock().unwrap().insert(self.id, storage.copy_source());
        self.running = Some((storage, events));
        saved
    }

    /// Waits, since a copy that was being served holds the lock until it sees that we have stopped.
    pub fn lock(&self) -> DataDir {
        eventually(|| DataDir::lock(self.folder.path(), 1, self.id).ok())
    }

    pub fn storage(&self) -> &Storage {
        &self.running.as_ref().unwrap().0
    }

    pub fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join(within)
    }

    pub fn segment(&self, first: u64, last: u64) -> PathBuf {
        self.path(&format!("shards/0/{first:010}-{last:010}.parquet"))
    }

    pub fn event(&self) -> Event {
        self.running.as_ref().unwrap().1.recv_timeout(PATIENCE).unwrap()
    }

    pub fn done(&self) -> Done {
        match self.event() {
            Event::Done(done) => done,
            Event::Failed(failure) => panic!("{failure}"),
        }
    }

    pub fn begin_write(&mut self, changes: Vec<(LogId, LogChange)>) {
        self.batches += 1;
        self.storage().write(LogBatch { number: self.batches, changes });
    }

    pub fn wait_for_sync(&self) {
        while !matches!(self.done(), Done::Synced(batch) if batch == self.batches) {}
    }

    pub fn write(&mut self, log: LogId, write: LogWrite) {
        self.begin_write(vec![(log, LogChange::Write(write))]);
        self.wait_for_sync();
    }

    /// Cut N holds one entry, at index N + 1.
    pub fn cut(&self, cuts: Range<u64>) {
        for cut in cuts {
            self.storage().submit(cut_job(cut, 0));
            assert!(matches!(self.done(), Done::Cut { cuts, .. } if cuts == cut + 1));
        }
    }

    /// Returns how many cuts the fetched checkpoint stands on.
    pub fn fetch(&self, from: u16) -> Option<u64> {
        self.storage().submit(Job::Fetch { log: SHARD, from: ServerId(from) });
        let Done::Fetched { checkpoint, .. } = self.done() else { panic!("not a fetch") };
        checkpoint.map(|checkpoint| checkpoint.cuts)
    }

    /// Returns how many reports came, having checked that they are the right ones.
    pub fn read(&self, seqs: Range<u64>, most_bytes: usize) -> Option<u64> {
        let kept = Kept { cuts: 0..seqs.end.div_ceil(REPORTS_IN_A_CUT), since: GroupTime(0) };
        let job =
            Job::Read { id: 1, shard: ShardId(0), session: SESSION, seqs: seqs.clone(), kept, most_bytes };
        self.storage().submit(job);
        let reports = self.found().map(|found| match found {
            Found::Reports(reports) => reports,
            _ => panic!("nothing has expired"),
        });
        for (report, seq) in reports.iter().flatten().zip(seqs) {
            assert_eq!((report.seq, &report.payload[..]), (seq, &payload(seq)[..]));
        }
        reports.map(|reports| reports.len() as u64)
    }

    pub fn found(&self) -> Option<Found> {
        let Done::Read { found, .. } = self.done() else { panic!("not a read") };
        found
    }

    pub fn can_read(&self, cuts: u64) -> bool {
        self.read(0..cuts * REPORTS_IN_A_CUT, usize::MAX) == Some(cuts * REPORTS_IN_A_CUT)
    }

    pub fn status(&self) -> ReplicaStatus {
        self.storage().status().replicas.into_iter().find(|replica| replica.log == SHARD).unwrap()
    }

    pub fn wait_for_segments(&self, count: usize) {
        eventually(|| (self.status().segments == count).then_some(()));
    }
}

pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(started.elapsed() < PATIENCE, "it never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

pub fn flip(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset).unwrap();
}

pub fn payload(seq: u64) -> Vec<u8> {
    let mut payload = vec![0; 1000];
    StdRng::seed_from_u64(seq).fill_bytes(&mut payload);
    payload
}

/// A shard's entry, laid out as in `server`'s `shard/entry.rs`, that holds the reports of cut `cut`.
pub fn reports_of(cut: u64) -> Bytes {
    let mut entry = vec![4];
    entry.put_u64_le(time_of(cut).0);
    entry.put_i64_le(0);
    entry.put_u32_le(REPORTS_IN_A_CUT as u32);
    for seq in cut * REPORTS_IN_A_CUT..(cut + 1) * REPORTS_IN_A_CUT {
        let payload = payload(seq);
        entry.put_u8(0);
        entry.put_u64_le(SESSION.0);
        entry.put_u64_le(seq);
        entry.put_u16_le(payload.len() as u16 + 2);
        entry.put_u16_le(payload.len() as u16);
        entry.extend(payload);
    }
    assert_eq!(server::reports_in(&entry).count() as u64, REPORTS_IN_A_CUT, "the entry's layout has changed");
    entry.into()
}

pub fn time_of(cut: u64) -> GroupTime {
    GroupTime(1_800_000_000_000 + cut)
}

/// Cut number `cut`, with which the first `expired_cuts` expire.
pub fn cut_job(cut: u64, expired_cuts: u64) -> Job {
    // The session's row, laid out as in `server`'s `shard/roll.rs`.
    let mut roll = [SESSION.0, cut * REPORTS_IN_A_CUT].map(u64::to_le_bytes).concat();
    roll.resize(52, 0);
    let checkpoint = Checkpoint { expired_cuts, roll: roll.into(), ..checkpoint(cut + 1, cut + 1) };
    Job::Cut { log: SHARD, cut: server::Cut::new(vec![reports_of(cut)], checkpoint) }
}

pub fn checkpoint_job(log: LogId, index: u64) -> Job {
    Job::Cut { log, cut: server::Cut::new(Vec::new(), checkpoint(index, 0)) }
}

pub fn checkpoint(index: u64, cuts: u64) -> Checkpoint {
    let mut at = Checkpointed::default();
    at.index = index;
    Checkpoint {
        at,
        expired_cuts: 0,
        cuts,
        state: format!("the state at {index}").into(),
        roll: Bytes::new(),
    }
}

/// Appends and commits an application's entries.
pub fn append(term: u64, indexes: Range<u64>, data: impl Fn(u64) -> Bytes) -> LogWrite {
    let mut write = LogWrite::default();
    write.hard_state = Some(HardState { term, commit: indexes.end - 1, joined: true });
    let entry = |index| Entry { term, index, data: data(index), context: "a".into(), ..Entry::default() };
    write.entries = indexes.map(entry).collect();
    write
}

/// Servers 1 to 5 hold everything.
pub fn directory(version: u64) -> Directory {
    let mut rng = StdRng::seed_from_u64(version);
    let servers = [1, 2, 3, 4, 5].map(ServerId);
    let placement = Placement {
        home: SiteId(1),
        founders: servers,
        target: servers,
        holders: servers.into(),
        revision: 0,
        settled_at: Default::default(),
    };
    let (root, schedule) = (RootKey::from_seed(&[1; 32]), Schedule::new(GroupTime(0), 3_600_000));
    let handshake = HandshakeSeed::new(0, &GroupSecret::random(&mut rng), &root, &mut rng);
    Directory {
        format: Directory::FORMAT,
        group: 1,
        root: root.public(),
        version,
        layout: Layout {
            write_offs: Default::default(),
            sites: Default::default(),
            members: Default::default(),
            removed: Default::default(),
            control: placement.clone(),
            shards: vec![placement],
        },
        schedule,
        seeds: Seeds::new(handshake, &schedule, GroupTime(0), &mut rng),
        write_off_key: None,
        cut_bytes: Directory::USUAL_CUT_BYTES,
        retention: None,
        quota: Default::default(),
    }
}
