//! A shared folder as a store.
//!
//! While it is unmounted, its path leads to an empty folder that takes every write and lacks every object. A look at the
//! mark before and after a request does not prove what lay between. So each request opens the folder, finds the mark in
//! what it has opened, and works through that descriptor. Its answer is then the marked store's, or else an error.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{File, OpenOptions},
    io,
    mem::ManuallyDrop,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::PathBuf,
    sync::{Arc, Mutex},
};

use async_trait::async_trait;
use futures_util::{
    StreamExt, TryFutureExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
    local::LocalFileSystem, path::Path as Key, prefix::PrefixStore,
};

/// A listing looks at this many files in each step, and each step has its own timeout.
const FILES_PER_STEP: usize = 1024;

/// For some folders at the top of the store, the mark without which nothing is done there.
pub(super) type RequiredMarks = Arc<Mutex<BTreeMap<String, String>>>;

#[derive(Clone, Debug)]
pub(super) struct Folder {
    pub root: PathBuf,
    pub required: RequiredMarks,
}

/// The folder as it was mounted at one moment.
#[derive(Debug)]
pub(super) struct Opened {
    /// It leads there for as long as this lives.
    pub path: PathBuf,
    _descriptor: Option<File>,
}

type Files = PrefixStore<LocalFileSystem>;

impl Folder {
    /// For a request about `name`. It blocks for as long as the mount hangs.
    pub fn open(&self, name: &str) -> io::Result<Opened> {
        let top = name.split('/').next().unwrap_or_default();
        let mark = self
            .required
            .lock()
            .expect(super::POISONED)
            .get(top)
            .cloned();
        let Some(mark) = mark.filter(|it| it != name) else {
            return Ok(Opened {
                path: self.root.clone(),
                _descriptor: None,
            });
        };
        let open = || {
            let descriptor = (OpenOptions::new().read(true))
                .custom_flags(libc::O_PATH | libc::O_DIRECTORY)
                .open(&self.root)?;
            let link = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
            // Without /proc, the mark can only be looked for just beforehand.
            let path = if link.is_symlink() {
                link
            } else {
                self.root.clone()
            };
            path.join(&mark).metadata()?;
            Ok(Opened {
                path,
                _descriptor: Some(descriptor),
            })
        };
        super::unless_gone(open())?.ok_or_else(|| io::Error::other(super::unmarked(&mark)))
    }

    async fn open_in_background(self, name: Key) -> Result<Opened> {
        let opened = tokio::task::spawn_blocking(move || self.open(name.as_ref()));
        opened.await?.map_err(failure)
    }

    /// The library's work goes on if its caller gives up. So that its descriptor's number is not reused meanwhile, this
    /// has a task of its own, and closes that only once the work has ended.
    async fn request<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        name: &Key,
        work: impl FnOnce(Files, Key) -> F + Send + 'static,
    ) -> Result<T> {
        let opened = self.clone().open_in_background(name.clone()).await?;
        let (files, name) = (opened.files()?, name.clone());
        let path = self.root.join(name.as_ref()).display().to_string();
        let outcome = tokio::spawn(async move {
            let opened = ManuallyDrop::new(opened);
            let outcome = work(files, name).await;
            drop(ManuallyDrop::into_inner(opened));
            outcome
        });
        outcome.await?.map_err(|error| match error {
            object_store::Error::NotFound { source, .. } => {
                object_store::Error::NotFound { path, source }
            }
            other => other,
        })
    }
}

impl Opened {
    fn folders_in(&self, within: &Key) -> Result<Vec<Key>> {
        let names = super::names_in(&self.path.join(within.as_ref())).map_err(failure)?;
        let folders = names.into_iter().filter(|(_, is_folder)| *is_folder);
        folders
            .map(|(name, _)| Ok(Key::parse(format!("{within}/{name}"))?))
            .collect()
    }

    /// Leaves out those that have been deleted.
    fn describe(&self, keys: Vec<Key>) -> io::Result<Vec<ObjectMeta>> {
        let mut objects = Vec::new();
        for location in keys {
            let found = super::unless_gone(self.path.join(location.as_ref()).metadata())?;
            if let Some(file) = found.filter(|it| it.is_file()) {
                objects.push(ObjectMeta {
                    location,
                    last_modified: file.modified()?.into(),
                    size: file.len(),
                    e_tag: None,
                    version: None,
                });
            }
        }
        Ok(objects)
    }

    fn files(&self) -> Result<Files> {
        let files = LocalFileSystem::new().with_fsync(true);
        Ok(PrefixStore::new(
            files,
            Key::from_absolute_path(&self.path)?,
        ))
    }
}

fn failure(error: io::Error) -> object_store::Error {
    object_store::Error::Generic {
        store: "folder",
        source: error.into(),
    }
}

#[async_trait]
impl ObjectStore for Folder {
    async fn put_opts(&self, name: &Key, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let put = |files: Files, name| async move { files.put_opts(&name, bytes, how).await };
        self.request(name, put).await
    }

    /// Like the library's own, it blocks and is never pending.
    async fn put_multipart_opts(
        &self,
        name: &Key,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let opened = self.open(name.as_ref()).map_err(failure)?;
        Ok(Box::new(Begun {
            upload: opened.files()?.put_multipart_opts(name, how).await?,
            _opened: opened,
        }))
    }

    async fn get_opts(&self, name: &Key, how: GetOptions) -> Result<GetResult> {
        let get = |files: Files, name| async move { files.get_opts(&name, how).await };
        self.request(name, get).await
    }

    fn delete_stream(
        &self,
        names: BoxStream<'static, Result<Key>>,
    ) -> BoxStream<'static, Result<Key>> {
        let folder = self.clone();
        let delete = |files: Files, name| async move { files.delete(&name).await.map(|()| name) };
        let deleted = names.and_then(move |name| {
            let folder = folder.clone();
            async move { folder.request(&name, delete).await }
        });
        deleted.boxed()
    }

    /// The library's own listing ends at the first name that is no valid key.
    fn list(&self, within: Option<&Key>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (folder, within) = (self.clone(), within.cloned().unwrap_or_default());
        let listing = async move {
            let opened = folder.open_in_background(within.clone()).await?;
            let walk = tokio::task::spawn_blocking(move || {
                let names = super::names_under(&opened.path.join(within.as_ref()));
                let names = names.map_err(failure)?.into_iter();
                let keys = names.map(|it| Key::parse(format!("{within}/{it}")));
                Result::<_>::Ok((keys.collect::<Result<Vec<_>, _>>()?, Arc::new(opened)))
            });
            let (keys, opened) = walk.await??;
            let steps = Vec::from_iter(keys.chunks(FILES_PER_STEP).map(<[_]>::to_vec));
            let steps = stream::iter(steps).then(move |keys| {
                let opened = opened.clone();
                let found = tokio::task::spawn_blocking(move || opened.describe(keys));
                async { Result::<_>::Ok(stream::iter(found.await?.map_err(failure)?).map(Ok)) }
            });
            Result::<_>::Ok(steps.try_flatten())
        };
        listing.try_flatten_stream().boxed()
    }

    /// Likewise. It gives only the folders, which are all that we ask it for.
    async fn list_with_delimiter(&self, within: Option<&Key>) -> Result<ListResult> {
        let within = within.cloned().unwrap_or_default();
        let opened = self.clone().open_in_background(within.clone()).await?;
        let list = tokio::task::spawn_blocking(move || {
            let folders = opened.folders_in(&within)?;
            Ok(ListResult {
                common_prefixes: folders,
                objects: Vec::new(),
                extensions: Default::default(),
            })
        });
        list.await?
    }

    /// The library would make a hard link, which is damaged or shredded together with its original.
    async fn copy_opts(&self, _: &Key, _: &Key, _: CopyOptions) -> Result<()> {
        Err(failure(io::ErrorKind::Unsupported.into()))
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

/// It is finished in the folder in which it began.
#[derive(Debug)]
struct Begun {
    upload: Box<dyn MultipartUpload>,
    _opened: Opened,
}

#[async_trait]
impl MultipartUpload for Begun {
    fn put_part(&mut self, bytes: PutPayload) -> UploadPart {
        self.upload.put_part(bytes)
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.upload.complete().await
    }

    async fn abort(&mut self) -> Result<()> {
        self.upload.abort().await
    }
}

#[cfg(test)]
mod tests {
    use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt, path::Path};

    use crate::{Error, Store};

    const FOLDER: &str = "group-0000000000000001/shard-0";
    const OLD: &str = "group-0000000000000001/shard-0/old";
    const NEW: &str = "group-0000000000000001/shard-0/new";

    fn store_in(lake: &Path) -> Store {
        fs::create_dir(lake).unwrap();
        let store = Store::new(&format!("file://{}", lake.display()), Path::new("")).unwrap();
        store.require_mark(1);
        store.mark(1).unwrap();
        store.put(OLD, b"reports").unwrap();
        store
    }

    #[test]
    fn a_bare_mount_point_takes_no_write_and_shows_nothing_to_be_absent() {
        let root = tempfile::tempdir().unwrap();
        let (lake, away) = (root.path().join("lake"), root.path().join("away"));
        let store = store_in(&lake);
        let begun = store.upload(NEW).abortable(String::new()).unwrap();

        fs::rename(&lake, &away).unwrap();
        fs::create_dir(&lake).unwrap();

        let outcomes = [
            store.put(NEW, b""),
            store.upload(NEW).abortable(String::new()).map(drop),
            store.create(NEW, "".into()).map(drop),
            store.copy(OLD, NEW),
            store.delete(OLD),
            store.read_whole(OLD).map(drop),
            store.read(OLD, 0..1).map(drop),
            store.size(OLD).map(drop),
            store.list(FOLDER).map(drop),
            store.names(FOLDER).map(drop),
            store.folders_in(FOLDER).map(drop),
            store.delete_unfinished_uploads(FOLDER, |_, _| true),
        ];
        for (nth, outcome) in outcomes.into_iter().enumerate() {
            let is_unknown =
                matches!(&outcome, Err(Error::Unavailable(it)) if it.contains("mounted"));
            assert!(is_unknown, "request {nth} gave {outcome:?}");
        }
        begun.finish().unwrap();
        assert!(away.join(NEW).exists());
        assert_eq!(fs::read_dir(&lake).unwrap().count(), 0);
    }

    #[test]
    fn names_that_are_no_keys_hide_no_object() {
        let root = tempfile::tempdir().unwrap();
        let lake = root.path().join("lake");
        let (store, folder) = (store_in(&lake), lake.join(FOLDER));
        let mut ours = Vec::from_iter((0..super::FILES_PER_STEP).map(|it| format!("{it:04}")));
        ours.extend(["inner/new".into(), "old".into()]);
        fs::create_dir(folder.join("inner")).unwrap();
        for name in &ours {
            for ending in [&b"\xe9"[..], b"", b"\r", b"#1"] {
                let name = [name.as_bytes(), ending].concat();
                fs::write(folder.join(OsStr::from_bytes(&name)), b"reports").unwrap();
            }
        }

        let listed = store.list(FOLDER).unwrap();

        assert!(listed.iter().all(|it| it.bytes == 7));
        let mut names = Vec::from_iter(listed.into_iter().map(|it| it.name));
        names.sort();
        assert_eq!(names, ours);
        assert_eq!(store.list("").unwrap().len(), ours.len() + 1);
        assert_eq!(store.folders_in(FOLDER).unwrap(), ["inner"]);
    }

    #[test]
    fn an_original_outlasts_the_shredding_of_its_copy() {
        let root = tempfile::tempdir().unwrap();
        let lake = root.path().join("lake");
        let store = store_in(&lake);

        store.copy(OLD, NEW).unwrap();
        assert_eq!(store.read_whole(NEW).unwrap(), b"reports");
        fs::write(lake.join(NEW), b"shredded").unwrap();

        assert_eq!(store.read_whole(OLD).unwrap(), b"reports");
    }
}
