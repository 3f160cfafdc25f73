//! This server's dealings with the archive.
//!
//! A query's requests to the store hold no thread. Every other call is made on a thread of its own, which no flush
//! or repair shares. So a store that is slow or silent delays only what needs it.

mod back_up;
mod backup_bases;
mod check;
pub(crate) mod checksums;
pub mod copies;
mod earlier_backups;
mod earlier_versions;
pub(crate) mod fence;
pub(crate) mod footprints;
pub mod indexes;
mod inspect;
mod known_tails;
mod last_backup;
mod names;
mod object;
mod old_tails;
mod owner;
mod probe;
mod purge;
mod ranks;
mod rivals;
mod salvage_tails;
mod sample;
mod scrub_tails;
mod send_tails;
mod splice;
mod strays;
mod sweep;
mod tail_writer;
mod traces;
mod transfer;
mod upload;
pub mod vouchers;

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use archive::{Error, Store};
use directory::Object;
use host::{sync::Mutex, thread, time::Instant};
use types::ArchiveStatus;
use wire::ShardId;

pub use self::{
    back_up::{back_up, look_for_backup},
    check::check,
    footprints::leave_footprint,
    inspect::{ArchiveInspection, ArchiveListing},
    last_backup::{read_backup, read_endings},
    probe::probe,
    sample::sample,
    send_tails::send_tails,
    sweep::sweep,
    traces::find_traces,
    transfer::transfer,
};
use crate::{Threads, lock, pacing::Throttle, pieces::cache::Cache, shared::Shared};

/// For uploads and read-backs together. It is a hundred times what a server of the full fleet needs.
const TRANSFER_BYTES_PER_S: u64 = 64 << 20;
/// Splices may take this much of that, so that new history goes on being archived through a purge of many days.
const SPLICE_BYTES_PER_S: u64 = 48 << 20;
/// So that `status` knows of a store's trouble, or of bad credentials, before a reader does.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);
const CHECK_INTERVAL_WHILE_FAILING: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const BRIEF_PING_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_PROBES: usize = 4;
/// Of row groups that queries have read, which is some 500 of them.
const CACHE_BYTES: usize = 256 << 20;

pub struct ArchiveClient {
    pub opener: Mutex<Option<Opener>>,
    connection: Mutex<Option<Arc<Connection>>>,
    throttle: Throttle,
    splice_throttle: Throttle,
    transfers: Mutex<transfer::Recent>,
    comparisons: Mutex<probe::Comparisons>,
    /// The paths of the objects whose earlier versions are all that each shard's last sweep had left to purge.
    awaited_versions: Mutex<BTreeMap<ShardId, Vec<String>>>,
    settled: Mutex<rivals::Settled>,
    running: Mutex<BTreeMap<Work, usize>>,
    threads: Mutex<Threads>,
}

type Opener = Box<dyn Fn(&str) -> Result<Store, Error> + Send>;

/// Lasts for as long as the archive's URL does.
pub struct Connection {
    url: String,
    group: u64,
    store: Store,
    bases: Mutex<backup_bases::Bases>,
    /// The last backup that this server stored of each shard, and the paths of the objects that it cannot be read without.
    pieces_of_backups: Mutex<BTreeMap<ShardId, (server::Rank, Vec<String>)>>,
    cache: Mutex<Cache>,
    /// Taken before `cache`.
    fetches: Mutex<object::Fetches>,
    failure: Mutex<Option<Error>>,
    /// The history that was last seen to own the store, and when.
    owned: Mutex<Option<(u64, Instant)>>,
    /// For each shard, a range that a query could not get, until a sample has got it.
    refused: Mutex<BTreeMap<ShardId, (Object, Range<u64>)>>,
    scrubs: Mutex<BTreeMap<ShardId, scrub_tails::Scrub>>,
    known_tails: Mutex<BTreeMap<ShardId, known_tails::Known>>,
    /// What the store last showed, and when.
    range_copies: Mutex<Option<(archive::RangeCopies, Instant)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Probe,
    Transfer(ShardId, directory::Piece),
    /// In one of a few lanes, since a shard purges several segments at once.
    Purge(ShardId, directory::Piece, u64),
    ReadPurged(ShardId, directory::Piece, u64),
    Compare(ShardId),
    CheckLosses(ShardId),
    CheckPurge(ShardId),
    Sweep(ShardId),
    Sample(ShardId),
    BackUp(ShardId),
    Tails(ShardId),
    FindBackup(ShardId),
    LeaveFootprint(ShardId),
}

impl Default for ArchiveClient {
    fn default() -> Self {
        Self {
            opener: Mutex::default(),
            connection: Mutex::default(),
            throttle: Throttle::new(TRANSFER_BYTES_PER_S),
            splice_throttle: Throttle::new(SPLICE_BYTES_PER_S),
            transfers: Mutex::default(),
            comparisons: Mutex::default(),
            awaited_versions: Mutex::default(),
            settled: Mutex::default(),
            running: Mutex::default(),
            threads: Mutex::default(),
        }
    }
}

impl ArchiveClient {
    fn open(&self, url: &str) -> Result<Store, Error> {
        lock(&self.opener)
            .as_ref()
            .ok_or_else(|| Error::Invalid("this server is starting".into()))?(url)
    }

    pub fn status(&self) -> ArchiveStatus {
        let Some(connection) = lock(&self.connection).clone() else {
            return ArchiveStatus::default();
        };
        let failure = lock(&connection.failure).as_ref().map(Error::to_string);
        ArchiveStatus {
            failure,
            traffic: connection.store.traffic(),
        }
    }

    pub fn forget_idle(&self) {
        let connection = lock(&self.connection).clone();
        if let Some(it) = connection {
            lock(&it.cache).forget_idle();
            lock(&it.bases).forget_idle();
        }
    }

    /// Abandons every request, and waits for the threads. Call once the storage has been told to stop.
    pub fn close(&self) {
        lock(&self.connection)
            .iter()
            .for_each(|connection| connection.store.close());
        let threads = mem::take(&mut *lock(&self.threads));
        drop(threads);
    }
}

/// Does `job` on a new thread, unless too much such work is under way. Returns whether it began.
pub fn spawn(shared: &Arc<Shared>, work: Work, job: impl FnOnce(&Shared) + Send + 'static) -> bool {
    let limit = match work {
        Work::Probe | Work::FindBackup(_) | Work::LeaveFootprint(_) => MAX_PROBES,
        Work::Transfer(..)
        | Work::Purge(..)
        | Work::ReadPurged(..)
        | Work::Compare(_)
        | Work::CheckLosses(_)
        | Work::CheckPurge(_)
        | Work::Sweep(_)
        | Work::Sample(_)
        | Work::Tails(_)
        | Work::BackUp(_) => 1,
    };
    let (mut threads, mut running) = (lock(&shared.archive.threads), lock(&shared.archive.running));
    let count = running.entry(work).or_default();
    if *count == limit || shared.is_stopped() {
        return false;
    }
    *count += 1;
    let shared = shared.clone();
    threads.spawn("archive", move || {
        thread::lower_priority();
        job(&shared);
        lock(&shared.archive.running)
            .entry(work)
            .and_modify(|count| *count -= 1);
    });
    true
}

/// The store that this server's directory names for its region. Whoever means to change it gives an `epoch`, and gets
/// it only under those very settings, and if this history owns it. That may take a request.
pub fn connect(shared: &Shared, epoch: Option<u64>) -> Result<Arc<Connection>, Error> {
    if epoch.is_some()
        && let Some(directory) = shared.directory()
    {
        connection_under(shared, epoch)?.check_is_ours(&directory)?;
    }
    connection_under(shared, epoch)
}

fn connection_under(shared: &Shared, epoch: Option<u64>) -> Result<Arc<Connection>, Error> {
    let directory = shared.directory();
    let named = directory
        .as_ref()
        .and_then(|directory| Some((directory, directory.archive.as_ref()?)));
    let (directory, _) = named
        .filter(|(_, archive)| epoch.is_none_or(|epoch| epoch == archive.epoch))
        .ok_or_else(|| {
            Error::Invalid("it has yet to hear of the archive's latest settings".into())
        })?;
    let url = directory
        .store_of(shared.data_dir.server())
        .ok_or_else(|| Error::Invalid("its region has no archive".into()))?;
    let mut connection = lock(&shared.archive.connection);
    if shared.is_stopped() {
        return Err(Error::Unavailable("this server is stopping".into()));
    }
    if let Some(former) = connection.take_if(|connection| connection.url != *url) {
        former.store.close();
    }
    if let Some(connection) = &*connection {
        return Ok(connection.clone());
    }
    let store = shared.archive.open(url)?;
    store.require_mark(directory.group);
    Ok(connection
        .insert(Arc::new(Connection {
            url: url.clone(),
            group: directory.group,
            store,
            bases: Mutex::default(),
            pieces_of_backups: Mutex::default(),
            cache: Mutex::new(Cache::new(CACHE_BYTES)),
            fetches: Mutex::default(),
            failure: Mutex::default(),
            owned: Mutex::default(),
            refused: Mutex::default(),
            scrubs: Mutex::default(),
            known_tails: Mutex::default(),
            range_copies: Mutex::default(),
        }))
        .clone())
}

impl Connection {
    /// The mark is checked afterwards, since the wrong bucket lacks every object. A folder [checks it](Store::require_mark)
    /// within each request.
    fn call<T>(&self, call: impl FnOnce(&Store) -> Result<T, Error>) -> Result<T, Error> {
        self.store.block_on(self.check_is_back())?;
        let outcome = match call(&self.store) {
            outcome @ (Ok(_) | Err(Error::Missing(_))) => {
                self.store.ping(self.group, PING_TIMEOUT).and(outcome)
            }
            failure => failure,
        };
        outcome.inspect_err(|error| self.note(Some(error)))
    }

    fn note(&self, error: Option<&Error>) {
        if matches!(error, Some(Error::Missing(_))) {
            return;
        }
        match (
            mem::replace(&mut *lock(&self.failure), error.cloned()),
            error,
        ) {
            (None, Some(error)) => tracing::warn!("cannot use the archive: {error}"),
            (Some(_), None) => tracing::info!("the archive can be used again"),
            _ => {}
        }
    }
}

/// Finds out when a store that was failing works again, and now and then whether one still does.
pub fn keep_checking(shared: &Shared) {
    let mut checked: Option<(String, Instant)> = None;
    let mut lookout = owner::Lookout::default();
    while shared.rest(None, CHECK_INTERVAL_WHILE_FAILING) {
        let Ok(connection) = connect(shared, None) else {
            // Or the failure of a store that has been given up would be reported for good.
            let me = shared.data_dir.server();
            let is_off = shared
                .directory()
                .is_some_and(|it| it.store_of(me).is_none());
            if let Some(former) = lock(&shared.archive.connection).take_if(|_| is_off) {
                former.store.close();
            }
            continue;
        };
        if shared.data_dir.tuning().answers_roll_calls {
            lookout.tick(shared, &connection);
        }
        rivals::settle_root(shared, &connection);
        let is_fresh = checked
            .as_ref()
            .is_some_and(|(url, at)| *url == connection.url && at.elapsed() < CHECK_INTERVAL);
        if !is_fresh || lock(&connection.failure).is_some() {
            connection.note(
                connection
                    .store
                    .ping(connection.group, PING_TIMEOUT)
                    .err()
                    .as_ref(),
            );
            checked = Some((connection.url.clone(), Instant::now()));
        }
    }
}
