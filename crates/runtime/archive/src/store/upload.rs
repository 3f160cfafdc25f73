//! Writes one object of any size, holding one part of it in memory.

use std::{
    io, mem,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::FutureExt;
use object_store::{MultipartUpload, ObjectStoreExt, multipart::PartId, path::Path as Key};

use super::{
    COPY_TIMEOUT, MIN_PART_BYTES, Store, TRANSFER_TIMEOUT,
    range_copies::{Staged, tag_in_memory},
};
use crate::Error;

/// S3 wants at least 5 MiB, and some stores want every part but the last to be the same size.
const PART_BYTES: usize = 8 << 20;
/// An upload is abandoned mostly because the store is down, so it is not worth a long wait.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);
const IS_S3: &str = "a bucket began the upload";

/// Dropped before it is finished, it leaves no object.
pub struct Upload<'a> {
    store: &'a Store,
    name: Key,
    buffer: Vec<u8>,
    /// `None` while the object may yet fit in one request.
    multipart: Option<Multipart>,
    /// Where to write the id of a multipart upload.
    note: Option<String>,
    takes_copies: bool,
}

enum Multipart {
    /// S3 keeps these parts, unlisted, until somebody who knows the `id` aborts the upload.
    Hidden { id: String, parts: Vec<PartId> },
    /// In a folder. Its last step renames a file, and fails if somebody has deleted that.
    Local(Box<dyn MultipartUpload>),
    /// Likewise, for one that takes copies.
    Staged(Arc<Staged>),
}

impl<'a> Upload<'a> {
    pub(super) fn new(store: &'a Store, name: Key) -> Self {
        Self {
            store,
            name,
            buffer: Vec::new(),
            multipart: None,
            note: None,
            takes_copies: false,
        }
    }

    pub fn name(&self) -> &str {
        self.name.as_ref()
    }

    /// For an upload that will [copy](Self::copy).
    #[must_use]
    pub fn with_copies(mut self) -> Self {
        self.takes_copies = true;
        self
    }

    /// If S3 comes to keep parts of it, this writes the object `note`, for [`Store::abort_noted_upload`].
    #[must_use]
    pub fn noted_in(mut self, note: String) -> Self {
        self.note = Some(note);
        self
    }

    /// Begins it at once, and in such a way that anybody can keep it from ever being finished. On S3 that is by
    /// [`Store::abort_noted_upload`], for which this writes the object `note`. In a folder it is by
    /// [`Store::delete_unfinished_uploads`].
    pub fn abortable(mut self, note: String) -> Result<Self, Error> {
        self.note = Some(note);
        self.pinned()
    }

    /// Begins it at once, so that it can be finished only in the store that requests reach now. A store that has no
    /// multipart uploads cannot promise that.
    pub fn pinned(mut self) -> Result<Self, Error> {
        match self.begin() {
            Err(Error::Unavailable(why))
                if self.multipart.is_none() && why.contains("501 Not Implemented") => {}
            begun => begun?,
        }
        Ok(self)
    }

    /// False if it was not made [abortable](Self::abortable), or if the store has no multipart uploads.
    pub fn can_be_aborted(&self) -> bool {
        self.multipart.is_some()
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> Result<(), Error> {
        // What is left when a copy comes must be long enough for a part.
        let room = PART_BYTES + usize::from(self.takes_copies) * MIN_PART_BYTES as usize;
        while !bytes.is_empty() {
            if self.buffer.len() == room {
                let spare = self.buffer.split_off(PART_BYTES);
                self.send_part()?;
                self.buffer = spare;
            }
            let fitting;
            (fitting, bytes) = bytes.split_at(bytes.len().min(room - self.buffer.len()));
            self.buffer.extend_from_slice(fitting);
        }
        Ok(())
    }

    /// Appends a range of the object `from`, which the store copies by itself. Unless it is the end of the object, that
    /// range needs [`MIN_PART_BYTES`], and so does whatever was written since the last.
    ///
    /// A bucket gives a *tag*, which [may be](super::RangeCopies) a hash of those bytes.
    pub fn copy(&mut self, from: &str, range: Range<u64>) -> Result<Option<String>, Error> {
        assert!(self.takes_copies && !range.is_empty());
        if !self.buffer.is_empty() {
            self.send_part()?;
        } else if self.multipart.is_none() {
            self.begin()?;
        }
        let (store, from) = (self.store, Key::from(from));
        let (id, parts) = match self.multipart.as_mut().expect("it has begun") {
            Multipart::Hidden { id, parts } => (id, parts),
            Multipart::Staged(staged) => {
                let copy = move |it: &Staged| it.copy(&from, range);
                return on_staged(store, staged, COPY_TIMEOUT, copy).map(|()| None);
            }
            Multipart::Local(_) => unreachable!("it takes copies"),
        };
        let tag = match store.versions()? {
            Some(bucket) => {
                let copy = bucket.copy_part((&from, range), (&self.name, id, parts.len()));
                store.request(COPY_TIMEOUT, copy)?
            }
            // In memory.
            None => {
                let (objects, bucket) = (store.objects()?, store.bucket()?.expect(IS_S3));
                store.request(COPY_TIMEOUT, async {
                    let bytes = objects.get_range(&from, range).await?;
                    let tag = tag_in_memory(&bytes);
                    let sent = bucket.put_part(&self.name, id, parts.len(), bytes.into());
                    sent.await.map(|_| tag)
                })?
            }
        };
        parts.push(PartId {
            content_id: tag.clone(),
        });
        Ok(Some(tag))
    }

    pub fn finish(mut self) -> Result<(), Error> {
        if self.multipart.is_none() {
            let (bytes, objects) = (self.take_buffer(), self.store.objects_sent_once()?);
            return self
                .store
                .request(TRANSFER_TIMEOUT, objects.put(&self.name, bytes.into()))
                .map(drop);
        }
        // An empty part after a copy would make that one too short to be any but the last.
        if !self.buffer.is_empty() || !self.takes_copies {
            self.send_part()?;
        }
        let multipart = self.multipart.as_mut().expect("it was checked above");
        if let Multipart::Staged(staged) = multipart {
            on_staged(self.store, staged, TRANSFER_TIMEOUT, Staged::complete)?;
            self.forget();
            return Ok(());
        }
        let bucket = self.store.bucket()?;
        self.store.request(TRANSFER_TIMEOUT, async {
            match multipart {
                Multipart::Hidden { id, parts } => {
                    bucket
                        .expect(IS_S3)
                        .complete_multipart(&self.name, id, mem::take(parts))
                        .await
                }
                Multipart::Local(upload) => upload.complete().await,
                Multipart::Staged(_) => unreachable!("it is finished above"),
            }
        })?;
        self.forget();
        Ok(())
    }

    fn send_part(&mut self) -> Result<(), Error> {
        if self.multipart.is_none() {
            self.begin()?;
        }
        let part = self.take_buffer();
        if let Some(Multipart::Staged(staged)) = &self.multipart {
            return on_staged(self.store, staged, TRANSFER_TIMEOUT, move |it| {
                it.append(&part)
            });
        }
        let (part, bucket) = (part.into(), self.store.bucket()?);
        // Inside the future, because a folder's store looks for the runtime as soon as it is called.
        self.store.request(TRANSFER_TIMEOUT, async {
            match self.multipart.as_mut().expect("it has begun") {
                Multipart::Hidden { id, parts } => {
                    let bucket = bucket.expect(IS_S3);
                    let sent = bucket.put_part(&self.name, id, parts.len(), part).await;
                    sent.map(|it| parts.push(it))
                }
                Multipart::Local(upload) => upload.put_part(part).await,
                Multipart::Staged(_) => unreachable!("it is written above"),
            }
        })
    }

    fn begin(&mut self) -> Result<(), Error> {
        let store = self.store;
        if self.takes_copies
            && let Some(folder) = store.folder()?
        {
            let name = self.name.clone();
            let create = move || Staged::create(&folder, name);
            let staged = store.in_background(TRANSFER_TIMEOUT, create)?;
            self.multipart = Some(Multipart::Staged(Arc::new(staged.map_err(unavailable)?)));
            return Ok(());
        }
        let Some(bucket) = store.bucket()? else {
            // The library makes the file on its caller's thread, where no timeout could end that.
            let (objects, name) = (store.objects()?, self.name.clone());
            let begin = move || objects.put_multipart(&name).now_or_never();
            let begun = store.in_background(TRANSFER_TIMEOUT, begin)?;
            let upload =
                store.request(TRANSFER_TIMEOUT, async { begun.expect("it never waits") })?;
            self.multipart = Some(Multipart::Local(upload));
            return Ok(());
        };
        let id = store.request(TRANSFER_TIMEOUT, bucket.create_multipart(&self.name))?;
        self.multipart = Some(Multipart::Hidden {
            id: id.clone(),
            parts: Vec::new(),
        });
        self.note
            .iter()
            .try_for_each(|note| store.put(note, id.as_bytes()))
    }

    /// The store has no parts of it any longer.
    fn forget(&mut self) {
        if let (Some(Multipart::Hidden { .. }), Some(note)) = (self.multipart.take(), &self.note) {
            // A note of nothing does no harm.
            let _ = self.store.delete(note);
        }
    }

    fn take_buffer(&mut self) -> Vec<u8> {
        self.store
            .counts
            .bytes_written
            .fetch_add(self.buffer.len() as u64, Relaxed);
        mem::take(&mut self.buffer)
    }
}

fn on_staged(
    store: &Store,
    staged: &Arc<Staged>,
    timeout: Duration,
    step: impl FnOnce(&Staged) -> io::Result<()> + Send + 'static,
) -> Result<(), Error> {
    let staged = staged.clone();
    store.counts.requests.fetch_add(1, Relaxed);
    let outcome = store.in_background(timeout, move || step(&staged));
    let outcome = outcome.and_then(|it| it.map_err(unavailable));
    outcome.inspect_err(|_| _ = store.counts.failures.fetch_add(1, Relaxed))
}

fn unavailable(error: io::Error) -> Error {
    Error::Unavailable(error.to_string())
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        if let Some(Multipart::Staged(staged)) = &self.multipart {
            // Otherwise a sweep does it.
            let _ = on_staged(self.store, staged, ABORT_TIMEOUT, Staged::abort);
        } else if let Some(multipart) = &mut self.multipart
            && let Ok(bucket) = self.store.bucket()
        {
            let aborted = self.store.request(ABORT_TIMEOUT, async {
                match multipart {
                    Multipart::Hidden { id, .. } => {
                        bucket.expect(IS_S3).abort_multipart(&self.name, id).await
                    }
                    Multipart::Local(upload) => upload.abort().await,
                    Multipart::Staged(_) => unreachable!("it is aborted above"),
                }
            });
            // Otherwise the parts are left to whoever finds the note, or to the bucket's lifecycle rule.
            if aborted.is_ok() {
                self.forget();
            }
        }
    }
}
