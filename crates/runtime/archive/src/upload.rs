//! Writes one object of any size, holding one part of it in memory.

use std::{mem, sync::atomic::Ordering::Relaxed, time::Duration};

use object_store::{MultipartUpload, ObjectStoreExt, path::Path as Key};

use crate::{Error, Store, store::TRANSFER_TIMEOUT};

/// S3 wants at least 5 MiB, and some stores want every part but the last to be the same size.
const PART_BYTES: usize = 8 << 20;
/// An upload is abandoned mostly because the store is down, so it is not worth a long wait.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropped before it is finished, it leaves no object.
pub struct Upload<'a> {
    store: &'a Store,
    name: Key,
    buffer: Vec<u8>,
    /// `None` while the object may yet fit in one request.
    multipart: Option<Box<dyn MultipartUpload>>,
}

impl<'a> Upload<'a> {
    pub(crate) fn new(store: &'a Store, name: Key) -> Self {
        Self {
            store,
            name,
            buffer: Vec::new(),
            multipart: None,
        }
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> Result<(), Error> {
        while !bytes.is_empty() {
            if self.buffer.len() == PART_BYTES {
                self.send_part()?;
            }
            let fitting;
            (fitting, bytes) = bytes.split_at(bytes.len().min(PART_BYTES - self.buffer.len()));
            self.buffer.extend_from_slice(fitting);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), Error> {
        if self.multipart.is_none() {
            let (bytes, objects) = (self.take_buffer(), self.store.objects_sent_once()?);
            return self
                .store
                .request(TRANSFER_TIMEOUT, objects.put(&self.name, bytes.into()))
                .map(drop);
        }
        self.send_part()?;
        let multipart = self.multipart.as_mut().expect("it was checked above");
        self.store.request(TRANSFER_TIMEOUT, multipart.complete())?;
        self.multipart = None;
        Ok(())
    }

    fn send_part(&mut self) -> Result<(), Error> {
        let (store, part) = (self.store, self.take_buffer());
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            none => none.insert(
                store.request(TRANSFER_TIMEOUT, store.objects()?.put_multipart(&self.name))?,
            ),
        };
        // Inside the future, because a folder's store looks for the runtime as soon as it is called.
        store.request(TRANSFER_TIMEOUT, async {
            multipart.put_part(part.into()).await
        })
    }

    fn take_buffer(&mut self) -> Vec<u8> {
        self.store
            .counts
            .bytes_written
            .fetch_add(self.buffer.len() as u64, Relaxed);
        mem::take(&mut self.buffer)
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        if let Some(multipart) = &mut self.multipart {
            // If this fails too, the parts are left to the bucket's lifecycle rule.
            let _ = self.store.request(ABORT_TIMEOUT, multipart.abort());
        }
    }
}
