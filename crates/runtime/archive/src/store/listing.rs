//! Listings, which in a bucket with versioning must pass over a delete marker for each object that has ever been deleted.
//!
//! MinIO takes 20 µs for each, and says nothing meanwhile. So a listing that is not answered in time is asked for again
//! with more patience, as long as the store answers one that passes over nothing.
//! See journal/bug-4083-delete-markers-stop-a-restore.md.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use futures_util::TryStreamExt;
use object_store::{ObjectMeta, path::Path as Key};

use super::{Backend, Listed, POISONED, READ_TIMEOUT, Store, TRANSFER_TIMEOUT};
use crate::{Error, Location};

/// A folder whose listing is silent for this long is *crowded*. That is some 250,000 markers.
pub const CROWDED_AFTER: Duration = Duration::from_secs(5);
/// For one answer. It passes over 400 million, which is more than five years of a whole group's backups.
const MAX_PATIENCE: Duration = Duration::from_secs(7680);
const PATIENCE_GROWS_BY: u32 = 4;
/// Beyond this many slow folders, any others begin with the usual patience each time.
const MAX_SLOW_FOLDERS: usize = 8192;
const PAGE_OBJECTS: u64 = 1000;

impl Store {
    pub fn list(&self, folder: &str) -> Result<Vec<Listed>, Error> {
        self.list_after(folder, "")
    }

    /// Those whose names sort after `start`. The store need not pass over any earlier marker.
    pub fn list_after(&self, folder: &str, start: &str) -> Result<Vec<Listed>, Error> {
        let mut found = Vec::new();
        let is_whole = start.is_empty();
        self.patiently(folder, is_whole, |patience| {
            self.go_on_listing((folder, start), patience, &mut found)
        })?;
        Ok(self.as_listed(folder, found))
    }

    /// As [`Self::names`], or `None` if the folder is [crowded](CROWDED_AFTER), for a caller that can ask for less.
    pub fn names_unless_crowded(&self, folder: &str) -> Result<Option<Vec<String>>, Error> {
        if !self.may_have_markers() {
            return self.names(folder).map(Some);
        }
        let mut found = Vec::new();
        let ended = self.go_on_listing((folder, ""), CROWDED_AFTER, &mut found)?;
        let names = self.as_listed(folder, found).into_iter().map(|it| it.name);
        Ok(ended.map(|()| names.collect()))
    }

    /// The names of the folders at the top of the store.
    pub fn folders(&self) -> Result<Vec<String>, Error> {
        self.folders_in("")
    }

    /// Likewise within `folder`.
    pub fn folders_in(&self, folder: &str) -> Result<Vec<String>, Error> {
        let within = Some(Key::from(folder)).filter(|_| !folder.is_empty());
        let found = self.patiently(folder, false, |patience| {
            self.counts.requests.fetch_add(1, Relaxed);
            let objects = self.objects()?;
            self.answer_within(patience, objects.list_with_delimiter(within.as_ref()))
        })?;
        let names = found.common_prefixes.iter().filter_map(Key::filename);
        Ok(names.map(String::from).collect())
    }

    fn may_have_markers(&self) -> bool {
        matches!(
            self.backend,
            Backend::Real {
                location: Location::S3 { .. },
                ..
            }
        )
    }

    /// Repeats `attempt` until that has had its answer. How long a `whole` listing took is remembered for the next.
    fn patiently<T>(
        &self,
        folder: &str,
        is_whole: bool,
        mut attempt: impl FnMut(Duration) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        let slow = || self.slow_folders.lock().expect(POISONED);
        let took_last = slow().get(folder).copied().filter(|_| is_whole);
        let mut patience = took_last.unwrap_or_default() * PATIENCE_GROWS_BY;
        loop {
            patience = patience.clamp(TRANSFER_TIMEOUT, MAX_PATIENCE);
            let began = Instant::now();
            if let Some(answer) = attempt(patience)? {
                let (took, mut slow) = (began.elapsed(), slow());
                if is_whole {
                    slow.remove(folder);
                    if took > CROWDED_AFTER && slow.len() < MAX_SLOW_FOLDERS {
                        slow.insert(folder.into(), took);
                    }
                }
                return Ok(answer);
            } else if patience == MAX_PATIENCE || !self.lists_nothing_at_once(folder) {
                return Err(Error::Unavailable(format!("no answer in {patience:?}")));
            }
            patience *= PATIENCE_GROWS_BY;
        }
    }

    /// A failure counts as the store's.
    fn lists_nothing_at_once(&self, folder: &str) -> bool {
        let nowhere = Key::from(format!("{folder}/nothing"));
        let listed = (self.objects())
            .and_then(|it| self.request(READ_TIMEOUT * 2, it.list(Some(&nowhere)).try_next()));
        listed.is_ok()
    }

    /// Adds to `found` from where that ends. `None` if it ran out of `patience` between two objects.
    fn go_on_listing(
        &self,
        (folder, start): (&str, &str),
        patience: Duration,
        found: &mut Vec<ObjectMeta>,
    ) -> Result<Option<()>, Error> {
        let (objects, within) = (self.objects()?, Key::from(folder));
        let start = (!start.is_empty()).then(|| Key::from(format!("{folder}/{start}")));
        let mut rest = match found.last().map(|it| it.location.clone()).or(start) {
            Some(offset) => objects.list_with_offset(Some(&within), &offset),
            None => objects.list(Some(&within)),
        };
        // No error may be passed over: the stream ends at its first, so the rest would seem absent.
        loop {
            match self.answer_within(patience, rest.try_next())? {
                Some(Some(object)) => found.push(object),
                ended => return Ok(ended.map(drop)),
            }
        }
    }

    /// `None` if a bucket is silent for that long, which is no failure yet. Any other store's silence is one.
    fn answer_within<T>(
        &self,
        patience: Duration,
        step: impl Future<Output = object_store::Result<T>>,
    ) -> Result<Option<T>, Error> {
        if !self.may_have_markers() {
            return self.wait_for(TRANSFER_TIMEOUT, step).map(Some);
        }
        let step = async { tokio::time::timeout(patience, step).await.ok().transpose() };
        self.wait_for(patience * 2, step)
    }

    fn as_listed(&self, folder: &str, found: Vec<ObjectMeta>) -> Vec<Listed> {
        let requests = 1 + found.len() as u64 / PAGE_OBJECTS;
        self.counts.requests.fetch_add(requests, Relaxed);
        let listed = |object: ObjectMeta| {
            let name = object.location.as_ref().strip_prefix(folder);
            let name = name.unwrap_or_default().trim_start_matches('/');
            // Many programs write an empty object, `FOLDER/`, to stand for the folder itself.
            (!name.is_empty()).then(|| Listed {
                name: name.into(),
                bytes: object.size,
                modified: match &self.backend {
                    Backend::Real { .. } => object.last_modified.into(),
                    Backend::InMemory { date_of, .. } => date_of(&object.location),
                },
            })
        };
        found.into_iter().filter_map(listed).collect()
    }
}
