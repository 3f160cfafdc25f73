//! A connection to a store. Its methods block, or are `async` for queries, and none outlasts its timeout.

mod bulk;
mod clock;
mod folder;
mod foreign_keys;
mod listing;
mod range_copies;
mod threads;
mod upload;
mod versions;

use std::{
    any::Any,
    collections::{BTreeMap, VecDeque},
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use futures_util::{FutureExt, TryStreamExt};
use object_store::{
    ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3ConfigKey, AwsCredentialProvider},
    memory::InMemory,
    multipart::MultipartStore,
    path::Path as Key,
    prefix::PrefixStore,
};
use tokio::{runtime, sync::watch};
use types::Traffic;
use url::{Host, Url};
use xxhash_rust::xxh3::Xxh3;

use self::{
    bulk::{Bulk, ReadBack},
    folder::{Folder, RequiredMarks},
    versions::Versions,
};
pub use self::{
    listing::CROWDED_AFTER,
    range_copies::{MIN_PART_BYTES, RangeCopies},
    upload::Upload,
    versions::EarlierVersion,
};
use crate::{Error, Location, credentials};

/// For a request that carries no bytes. Somebody is waiting, and will give up after 4 s. A good store takes a tenth of this.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A read that has taken this long goes on only while the store answers other requests.
const SLOW_READ: Duration = Duration::from_millis(500);
/// For each step of work that nobody waits for. One part of an upload must go in this time: 2 Mbit/s.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// A key in hand takes no time, and a cloud gives a role's from the same machine.
const CREDENTIALS_TIMEOUT: Duration = Duration::from_millis(500);
/// The largest object is under a gibibyte.
const COPY_TIMEOUT: Duration = Duration::from_secs(600);
const CLOSED_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REMEMBERED: usize = 8;

pub struct Store {
    backend: Backend,
    client: Mutex<Option<Client>>,
    is_on_credit: bool,
    is_closed: watch::Sender<bool>,
    counts: Counts,
    required_marks: RequiredMarks,
    /// By their hashes, the latest first.
    remembered: Mutex<VecDeque<Remembered>>,
    /// How long the last listing of each took.
    slow_folders: Mutex<BTreeMap<String, Duration>>,
}

type Remembered = ([u8; 32], Arc<dyn Any + Send + Sync>);

enum Backend {
    Real {
        location: Location,
        credentials_file: PathBuf,
        /// Taken only when this is dropped.
        runtime: Option<runtime::Runtime>,
    },
    InMemory {
        reach: Box<dyn Fn() -> Result<Arc<InMemory>, Error> + Send + Sync>,
        date_of: Box<dyn Fn(&Key) -> SystemTime + Send + Sync>,
    },
}

struct Client {
    handles: Handles,
    /// What the credentials file held when this was made.
    credentials: String,
    has_failed: bool,
}

#[derive(Clone)]
struct Handles {
    objects: Arc<dyn ObjectStore>,
    /// It never repeats a request. A write that seemed to fail could arrive after its repeat had been checked.
    sent_once: Arc<dyn ObjectStore>,
    /// `None` for a folder.
    bucket: Option<Arc<dyn MultipartStore>>,
    folder: Option<Folder>,
    /// `None` but for S3.
    versions: Option<Arc<Versions>>,
    /// `None` if requests are not signed.
    keys: Option<AwsCredentialProvider>,
}

impl Handles {
    fn local(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            sent_once: objects.clone(),
            bucket: None,
            folder: None,
            versions: None,
            objects,
            keys: None,
        }
    }
}

#[derive(Default)]
struct Counts {
    requests: AtomicU64,
    failures: AtomicU64,
    bytes_read: AtomicU64,
    pub bytes_written: AtomicU64,
}

pub struct Listed {
    /// Within the folder that was listed.
    pub name: String,
    pub bytes: u64,
    /// By the store's clock.
    pub modified: SystemTime,
}

impl Store {
    /// Sends nothing yet. `credentials_file` need not exist, and is read again after any failure.
    pub fn new(url: &str, credentials_file: &Path) -> Result<Self, Error> {
        Ok(Self::on(Backend::Real {
            location: url.parse()?,
            credentials_file: credentials_file.to_owned(),
            runtime: Some(threads::start().map_err(|error| {
                Error::Unavailable(format!("cannot start its threads: {error}"))
            })?),
        }))
    }

    /// For a server. Its uploads to a bucket, and its [checksums](Self::checksum), then give way to reports on the same links.
    #[must_use]
    pub fn on_credit(mut self) -> Self {
        self.is_on_credit = true;
        self
    }

    /// For a simulation. `reach` is called for each request, and stands for the network: it may wait, or fail.
    /// `date_of` says when an object was written, since the library goes by the machine's own clock.
    pub fn in_memory(
        reach: impl Fn() -> Result<Arc<InMemory>, Error> + Send + Sync + 'static,
        date_of: impl Fn(&Key) -> SystemTime + Send + Sync + 'static,
    ) -> Self {
        let (reach, date_of) = (Box::new(reach), Box::new(date_of));
        Self::on(Backend::InMemory { reach, date_of })
    }

    fn on(backend: Backend) -> Self {
        Self {
            backend,
            client: Mutex::default(),
            is_on_credit: false,
            is_closed: watch::Sender::new(false),
            counts: Counts::default(),
            required_marks: RequiredMarks::default(),
            remembered: Mutex::default(),
            slow_folders: Mutex::default(),
        }
    }

    /// Makes every request fail at once, those under way included.
    pub fn close(&self) {
        self.is_closed.send_replace(true);
    }

    pub fn traffic(&self) -> Traffic {
        let Counts {
            requests,
            failures,
            bytes_read,
            bytes_written,
        } = &self.counts;
        let [requests, failures, bytes_read, bytes_written] =
            [requests, failures, bytes_read, bytes_written].map(|count| count.load(Relaxed));
        Traffic {
            requests,
            failures,
            bytes_read,
            bytes_written,
        }
    }

    /// May return fewer bytes than were asked for, if the object ends first.
    pub fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.block_on(self.get_range(name, range))
    }

    /// [`Self::read`], for a task given to [`Self::spawn`]. It fails soon if the store is silent,
    /// and waits if the store is only slow.
    pub async fn get_range_while_up(
        &self,
        group: u64,
        name: &str,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        if self.runtime().is_none() {
            return self.get_range(name, range).await;
        }
        let until_silent = async {
            let mut pause = SLOW_READ;
            loop {
                tokio::time::sleep(std::mem::replace(&mut pause, READ_TIMEOUT)).await;
                let (objects, mark) = (self.objects()?, mark_of(group).into());
                match self.within(READ_TIMEOUT, objects.head(&mark)).await {
                    Ok(_) | Err(Error::Missing(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        };
        tokio::select! {
            read = self.get_range(name, range) => read,
            failure = until_silent => failure,
        }
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error> {
        // Each mebibyte has as long as a whole part of an upload had, so what the store took it has time to give.
        let timeout = TRANSFER_TIMEOUT * (1 + (range.end.saturating_sub(range.start) >> 20) as u32);
        let objects = self.objects()?;
        self.counts.requests.fetch_add(1, Relaxed);
        let bytes = self
            .within(timeout, objects.get_range(&name.into(), range))
            .await?;
        self.counts
            .bytes_read
            .fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes)
    }

    /// Marks the store as `group`'s archive. Until then, [`Self::ping`] takes it for the wrong one.
    pub fn mark(&self, group: u64) -> Result<(), Error> {
        let mark = mark_of(group);
        if self.size(&mark)?.is_some() {
            Ok(())
        } else {
            self.upload(&mark).finish()
        }
    }

    /// From now on, a request about `group` fails in a folder that lacks its mark, as one that is not mounted does.
    pub fn require_mark(&self, group: u64) {
        let mut required = self.required_marks.lock().expect(POISONED);
        required.insert(format!("group-{group:016x}"), mark_of(group));
    }

    /// Whether [`Self::mark`] has been called for `group`.
    pub fn is_marked(&self, group: u64) -> Result<bool, Error> {
        Ok(self.size(&mark_of(group))?.is_some())
    }

    /// Finds out whether the store works, and is the one that was marked for `group`.
    pub fn ping(&self, group: u64, timeout: Duration) -> Result<(), Error> {
        self.block_on(self.check_mark(group, timeout))
    }

    /// [`Self::ping`], for a task given to [`Self::spawn`].
    pub async fn check_mark(&self, group: u64, timeout: Duration) -> Result<(), Error> {
        let mark = mark_of(group);
        self.head(&mark, timeout)
            .await?
            .map(drop)
            .ok_or_else(|| Error::Unavailable(unmarked(&mark)))
    }

    /// `None` if there is no such object.
    pub fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        self.block_on(self.head(name, READ_TIMEOUT * 2))
    }

    /// Whether there is such an object. It is for a steady poll, which would hide the [traffic](Self::traffic) that matters.
    pub fn has_uncounted(&self, name: &str) -> Result<bool, Error> {
        match self.wait_for(READ_TIMEOUT, self.objects()?.head(&name.into())) {
            Err(Error::Missing(_)) => Ok(false),
            found => found.map(|_| true),
        }
    }

    async fn head(&self, name: &str, timeout: Duration) -> Result<Option<u64>, Error> {
        let objects = self.objects()?;
        self.counts.requests.fetch_add(1, Relaxed);
        match self.within(timeout, objects.head(&name.into())).await {
            Err(Error::Missing(_)) => Ok(None),
            found => Ok(Some(found?.size)),
        }
    }

    /// Reads the whole object in one request, and returns its XXH3. `pace` is told of each piece.
    pub fn checksum(&self, name: &str, mut pace: impl FnMut(u64)) -> Result<u64, Error> {
        let (mut checksum, mut options) = (Xxh3::new(), GetOptions::default());
        options.extensions.insert(ReadBack);
        self.stream(name, options, |piece| {
            checksum.update(piece);
            pace(piece.len() as u64);
            Ok(())
        })?;
        Ok(checksum.digest())
    }

    /// For an object that fits in memory, and that nobody is in a hurry for.
    pub fn read_whole(&self, name: &str) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        self.stream(name, GetOptions::default(), |piece| {
            bytes.extend_from_slice(piece);
            Ok(())
        })?;
        Ok(bytes)
    }

    fn stream(
        &self,
        name: &str,
        options: GetOptions,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut body = self
            .request(
                TRANSFER_TIMEOUT,
                self.objects()?.get_opts(&name.into(), options),
            )?
            .into_stream();
        while let Some(piece) = self.wait_for(TRANSFER_TIMEOUT, body.try_next())? {
            self.counts
                .bytes_read
                .fetch_add(piece.len() as u64, Relaxed);
            take(&piece)?;
        }
        Ok(())
    }

    /// The object appears whole or not at all, and replaces any of the same name.
    pub fn upload(&self, name: &str) -> Upload<'_> {
        Upload::new(self, name.into())
    }

    /// Otherwise it is a folder.
    pub fn is_a_bucket(&self) -> Result<bool, Error> {
        Ok(self.folder()?.is_none())
    }

    /// What `read` makes of an object that is named by its hash, and so never changes. The last few are read only once.
    pub fn remember<T: Any + Send + Sync>(
        &self,
        hash: &[u8; 32],
        read: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Arc<T>, Error> {
        let all = || self.remembered.lock().unwrap_or_else(|it| it.into_inner());
        let known = all().iter().find(|it| it.0 == *hash).cloned();
        if let Some(known) = known.and_then(|it| it.1.downcast().ok()) {
            return Ok(known);
        }
        let (value, mut all) = (Arc::new(read()?), all());
        all.push_front((*hash, value.clone()));
        all.truncate(MAX_REMEMBERED);
        Ok(value)
    }

    /// [Uploads](Self::upload) an object that is all in memory.
    pub fn put(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let mut upload = self.upload(name);
        upload.write(bytes)?;
        upload.finish()
    }

    /// Writes an object unless there is one of that name, and says whether it did. Servers never need this, so it is
    /// only for a table that a store must have conditional writes.
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        let objects = self.objects()?;
        self.request(TRANSFER_TIMEOUT, async {
            let (name, mode) = (name.into(), PutMode::Create);
            match objects.put_opts(&name, bytes.into(), mode.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                written => written.map(|_| true),
            }
        })
    }

    /// The names that [`list`](Self::list) would give. That reads a folder and then looks at each file, so of two
    /// objects of which one replaces the other meanwhile, it may give neither. This looks at no file.
    pub fn names(&self, folder: &str) -> Result<Vec<String>, Error> {
        let Some(root) = self.folder()? else {
            return Ok(self.list(folder)?.into_iter().map(|it| it.name).collect());
        };
        let within = folder.to_owned();
        let read = move || {
            let root = root.open(&within)?;
            fs::metadata(&root.path).and_then(|_| names_under(&root.path.join(within)))
        };
        self.counts.requests.fetch_add(1, Relaxed);
        let names = self.in_background(TRANSFER_TIMEOUT, read).and_then(|read| {
            read.map_err(|error| Error::Unavailable(format!("{folder} cannot be listed: {error}")))
        });
        names.inspect_err(|_| _ = self.counts.failures.fetch_add(1, Relaxed))
    }

    /// A bucket copies the object itself, so that its bytes do not pass through this machine. The request is never repeated.
    pub fn copy(&self, from: &str, to: &str) -> Result<(), Error> {
        if self.folder()?.is_some() {
            let mut upload = self.upload(to);
            self.stream(from, GetOptions::default(), |piece| upload.write(piece))?;
            return upload.finish();
        }
        self.request(
            COPY_TIMEOUT,
            self.objects_sent_once()?.copy(&from.into(), &to.into()),
        )
    }

    pub fn delete(&self, name: &str) -> Result<(), Error> {
        match self.request(TRANSFER_TIMEOUT, self.objects()?.delete(&name.into())) {
            Err(Error::Missing(_)) => Ok(()),
            deleted => deleted,
        }
    }

    /// Has S3 drop the parts of an unfinished upload of `name`, which was noted in `note`.
    pub fn abort_noted_upload(&self, name: &str, note: &str) -> Result<(), Error> {
        let Some(bucket) = self.bucket()? else {
            return Ok(());
        };
        let aborted = self.read_whole(note).and_then(|id| {
            let id = String::from_utf8_lossy(&id).into_owned();
            self.request(TRANSFER_TIMEOUT, bucket.abort_multipart(&name.into(), &id))
        });
        match aborted {
            Err(Error::Missing(_)) => Ok(()),
            aborted => aborted,
        }
    }

    /// Deletes what crashed uploads left in a folder, if `is_doomed` says so of the object's name and the file's
    /// date. The library names those files `NAME#1`
    /// and hides them. S3 has no such files.
    pub fn delete_unfinished_uploads(
        &self,
        folder: &str,
        is_doomed: impl Fn(&str, SystemTime) -> bool,
    ) -> Result<(), Error> {
        let Some(root) = self.folder()? else {
            return Ok(());
        };
        let (name, folder) = (folder.to_owned(), root.root.join(folder));
        let open = move || root.open(&name).map(|it| (it.path.join(&name), it));
        let open_to_find = open.clone();
        let find = move || {
            let (within, _kept_open) = open_to_find()?;
            let mut found = Vec::new();
            for entry in unless_gone(fs::read_dir(within))?.into_iter().flatten() {
                let entry = entry?;
                if let Some((name, _)) = entry.file_name().to_string_lossy().split_once('#')
                    && let Some(metadata) = unless_gone(entry.metadata())?
                {
                    found.push((name.to_owned(), metadata.modified()?, entry.file_name()));
                }
            }
            Ok(found)
        };
        let failed = |error: io::Error| {
            Error::Unavailable(format!(
                "unfinished uploads in {} cannot be deleted: {error}",
                folder.display()
            ))
        };
        for (name, modified, file) in self
            .in_background(TRANSFER_TIMEOUT, find)?
            .map_err(failed)?
        {
            if is_doomed(&name, modified) {
                let open = open.clone();
                let delete = move || open().and_then(|it| fs::remove_file(it.0.join(file)));
                let deleted = self.in_background(TRANSFER_TIMEOUT, delete)?;
                unless_gone(deleted).map_err(failed)?;
            }
        }
        Ok(())
    }

    /// For calls on a folder, which block for as long as its mount hangs. A task may use this too.
    fn in_background<T: Send + 'static>(
        &self,
        timeout: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let Some(runtime) = self.runtime() else {
            return Ok(work());
        };
        let ((sender, outcome), began) = (mpsc::channel(), Instant::now());
        let task = runtime.spawn_blocking(move || sender.send(work()).is_ok());
        while began.elapsed() < timeout && !*self.is_closed.borrow() {
            if let Ok(outcome) = outcome.recv_timeout(CLOSED_POLL_INTERVAL) {
                return Ok(outcome);
            }
        }
        task.abort();
        Err(match *self.is_closed.borrow() {
            true => stopping(),
            false => Error::Unavailable(format!("no answer in {timeout:?}")),
        })
    }

    fn request<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        self.counts.requests.fetch_add(1, Relaxed);
        self.wait_for(timeout, request)
    }

    fn wait_for<T>(
        &self,
        timeout: Duration,
        step: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        self.block_on(self.within(timeout, step))
    }

    /// Begins a task that makes requests of this store. It holds no thread while it waits for them.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        match self.runtime() {
            Some(runtime) => drop(runtime.spawn(task)),
            // A simulated network makes its caller sleep.
            None => drop(host::thread::spawn("archive-io", || {
                task.now_or_never().expect(NEVER_PENDING)
            })),
        }
    }

    pub fn block_on<T>(&self, task: impl Future<Output = T>) -> T {
        match self.runtime() {
            Some(runtime) => runtime.block_on(task),
            None => task.now_or_never().expect(NEVER_PENDING),
        }
    }

    fn runtime(&self) -> Option<&runtime::Runtime> {
        let Backend::Real { runtime, .. } = &self.backend else {
            return None;
        };
        runtime.as_ref()
    }

    async fn within<T>(
        &self,
        timeout: Duration,
        step: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        if self.runtime().is_none() {
            return Ok(step.await?);
        }
        let mut is_closed = self.is_closed.subscribe();
        let outcome = tokio::select! {
            outcome = step => outcome.map_err(Error::from),
            () = tokio::time::sleep(timeout) => Err(Error::Unavailable(format!("no answer in {timeout:?}"))),
            _ = is_closed.wait_for(|is_closed| *is_closed) => Err(stopping()),
        };
        if matches!(outcome, Err(Error::Unavailable(_) | Error::Denied(_))) {
            self.counts.failures.fetch_add(1, Relaxed);
            self.client
                .lock()
                .expect(POISONED)
                .iter_mut()
                .for_each(|client| client.has_failed = true);
        }
        let is_closed = *is_closed.borrow();
        match outcome {
            Err(Error::Unavailable(_)) if !is_closed && self.lacks_credentials().await => {
                Err(Error::NoCredentials)
            }
            outcome => outcome,
        }
    }

    /// With no key, the library asks the cloud for the machine's role, and reports that failure as the store's.
    async fn lacks_credentials(&self) -> bool {
        let keys = self
            .client
            .lock()
            .expect(POISONED)
            .as_ref()
            .and_then(|client| client.handles.keys.clone());
        let Some(keys) = keys else { return false };
        !matches!(
            tokio::time::timeout(CREDENTIALS_TIMEOUT, keys.get_credential()).await,
            Ok(Ok(_))
        )
    }

    fn objects(&self) -> Result<Arc<dyn ObjectStore>, Error> {
        Ok(self.handles()?.objects)
    }

    fn objects_sent_once(&self) -> Result<Arc<dyn ObjectStore>, Error> {
        Ok(self.handles()?.sent_once)
    }

    fn bucket(&self) -> Result<Option<Arc<dyn MultipartStore>>, Error> {
        Ok(self.handles()?.bucket)
    }

    fn folder(&self) -> Result<Option<Folder>, Error> {
        match self.backend {
            Backend::Real { .. } => Ok(self.handles()?.folder),
            Backend::InMemory { .. } => Ok(None),
        }
    }

    fn versions(&self) -> Result<Option<Arc<Versions>>, Error> {
        match self.backend {
            Backend::Real { .. } => Ok(self.handles()?.versions),
            Backend::InMemory { .. } => Ok(None),
        }
    }

    fn handles(&self) -> Result<Handles, Error> {
        let (location, credentials_file) = match &self.backend {
            Backend::Real {
                location,
                credentials_file,
                ..
            } => (location, credentials_file),
            Backend::InMemory { .. } if *self.is_closed.borrow() => return Err(stopping()),
            Backend::InMemory { reach, .. } => {
                let objects = reach()?;
                return Ok(Handles {
                    bucket: Some(objects.clone()),
                    ..Handles::local(objects)
                });
            }
        };
        let mut client = self.client.lock().expect(POISONED);
        if let Some(client) = client.as_ref().filter(|client| !client.has_failed) {
            return Ok(client.handles.clone());
        }
        // An operator may have mended the file, and should not have to restart the server too.
        let credentials = credentials::read(credentials_file)?;
        let handles = match client
            .take()
            .filter(|client| client.credentials == credentials)
        {
            Some(client) => client.handles,
            None => {
                let (location, credentials) = (location.clone(), credentials.clone());
                let (marks, is_on_credit) = (self.required_marks.clone(), self.is_on_credit);
                self.in_background(READ_TIMEOUT, move || {
                    connect(&location, &credentials, marks, is_on_credit)
                })??
            }
        };
        *client = Some(Client {
            handles: handles.clone(),
            credentials,
            has_failed: false,
        });
        Ok(handles)
    }
}

/// A folder that is not mounted, or the wrong bucket, looks like a store that has lost every object. This
/// object tells them apart.
fn mark_of(group: u64) -> String {
    format!("group-{group:016x}/.wrenfield-archive")
}

fn unmarked(mark: &str) -> String {
    format!("it has no {mark}; is it mounted, and the right one?")
}

fn names_under(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for (name, is_folder) in names_in(folder)? {
        if is_folder {
            let within = names_under(&folder.join(&name))?;
            names.extend(within.iter().map(|it| format!("{name}/{it}")));
        } else if !name.contains('#') {
            names.push(name);
        }
    }
    Ok(names)
}

/// Each with whether it is a folder.
fn names_in(folder: &Path) -> io::Result<Vec<(String, bool)>> {
    let mut names = Vec::new();
    // All are read before any is looked into, so that they are as of one moment.
    let entries = Vec::from_iter(unless_gone(fs::read_dir(folder))?.into_iter().flatten());
    for entry in entries {
        let entry = entry?;
        // A name that is no valid key is not ours.
        let name = entry.file_name().into_string().ok();
        let Some(name) = name.filter(|it| Key::parse(it).is_ok()) else {
            continue;
        };
        let kind = unless_gone(entry.file_type())?;
        let is_folder =
            kind.is_some_and(|it| it.is_dir() || it.is_symlink() && entry.path().is_dir());
        names.push((name, is_folder));
    }
    Ok(names)
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn stopping() -> Error {
    Error::Unavailable("this server is stopping".into())
}

const NEVER_PENDING: &str = "memory answers at once";
const POISONED: &str = "a panic on any thread stops the server";

impl Drop for Store {
    /// A thread that is stuck in a network filesystem must not keep the server from stopping.
    fn drop(&mut self) {
        if let Backend::Real { runtime, .. } = &mut self.backend {
            runtime
                .take()
                .into_iter()
                .for_each(runtime::Runtime::shutdown_background);
        }
    }
}

fn connect(
    location: &Location,
    credentials: &str,
    required: RequiredMarks,
    is_on_credit: bool,
) -> Result<Handles, Error> {
    let (bucket, prefix, endpoint, region) = match location {
        // It is not created, since a folder that is absent is most likely one that is not mounted.
        Location::Folder(folder) => {
            let absent = |_| {
                Error::Unavailable(format!(
                    "there is no folder {} on this machine",
                    folder.display()
                ))
            };
            let root = folder.canonicalize().map_err(absent)?;
            let folder = Folder { root, required };
            return Ok(Handles {
                folder: Some(folder.clone()),
                ..Handles::local(Arc::new(folder))
            });
        }
        Location::S3 {
            bucket,
            prefix,
            endpoint,
            region,
        } => (bucket, prefix, endpoint, region),
    };
    let client = |key| AmazonS3ConfigKey::Client(key);
    let builder = credentials::configure(credentials)?;
    let is_plain = endpoint.as_ref().is_some_and(|it| it.starts_with("http:"));
    let is_local = endpoint.as_deref().is_some_and(is_on_this_machine);
    let names_a_proxy = (builder.get_config_value(&client(ClientConfigKey::ProxyUrl))).is_some();
    let bulk = (is_on_credit && !names_a_proxy).then(|| Bulk::new(is_plain, !is_local));
    let clock = Arc::<clock::StoreClock>::default();
    let mut builder = builder
        .with_bucket_name(bucket)
        .with_http_connector(foreign_keys::WithoutForeignKeys(
            bulk.flatten().map(Arc::new),
            clock.clone(),
        ))
        // Our callers try again themselves, and set the deadlines.
        .with_retry(RetryConfig {
            max_retries: 1,
            ..RetryConfig::default()
        })
        .with_config(client(ClientConfigKey::Timeout), "1day")
        // Not every S3-compatible store has it, and we delete few objects.
        .with_disable_bulk_delete(true);
    if let Some(endpoint) = endpoint {
        builder = builder
            .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
            .with_allow_http(is_plain);
    }
    if is_plain {
        // Or a machine with no trusted certificates could not even build the client.
        builder = builder.with_config(client(ClientConfigKey::NoSystemCertificates), "true");
    }
    if is_local {
        // The only way to ignore the environment's proxy is to name one, and then exclude everything from it.
        builder = builder
            .with_proxy_url("http://proxy.invalid")
            .with_proxy_excludes("localhost,127.0.0.0/8,::1");
    }
    if let Some(region) = region {
        builder = builder.with_region(region);
    }
    let is_signed = builder
        .get_config_value(&AmazonS3ConfigKey::SkipSignature)
        .is_none_or(|skip| skip == "false");
    let invalid = |error: object_store::Error| Error::Invalid(error.to_string());
    let bucket = builder.clone().build().map_err(invalid)?;
    clock.sign_with(bucket.credentials());
    let never = RetryConfig {
        max_retries: 0,
        ..RetryConfig::default()
    };
    let sent_once = builder
        .clone()
        .with_credentials(bucket.credentials().clone());
    let sent_once = sent_once.with_retry(never).build().map_err(invalid)?;
    let prefix = Key::from_url_path(prefix).map_err(|error| Error::Invalid(error.to_string()))?;
    let keys = is_signed.then(|| bucket.credentials().clone());
    let versions = Versions::new(builder, keys.clone(), &clock, prefix.clone()).map_err(invalid)?;
    Ok(Handles {
        versions: Some(Arc::new(versions)),
        folder: None,
        bucket: Some(Arc::new(PrefixStore::new(bucket.clone(), prefix.clone()))),
        objects: Arc::new(PrefixStore::new(bucket, prefix.clone())),
        sent_once: Arc::new(PrefixStore::new(sent_once, prefix)),
        keys,
    })
}

fn is_on_this_machine(endpoint: &str) -> bool {
    Url::parse(endpoint).is_ok_and(|url| match url.host() {
        Some(Host::Ipv4(ip)) => ip.is_loopback(),
        Some(Host::Ipv6(ip)) => ip.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    })
}
