//! Copies a range of one object into the upload of another, so that its bytes do not pass through this machine.
//!
//! A bucket does that itself. In a folder it is the kernel's `copy_file_range`, which a network filesystem may pass to
//! its server.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::PathBuf,
};

use object_store::{path::Path as Key, signer::Method};
use percent_encoding::utf8_percent_encode;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Store,
    clock::RESERVED,
    folder::{Folder, Opened},
    versions::{Versions, failure},
};
use crate::Error;

/// S3 wants every part of an upload but the last to be this long, whether it is sent or copied.
pub const MIN_PART_BYTES: u64 = 5 << 20;

/// The example in RFC 1321.
const SAMPLE: &[u8] = b"abc";
const MD5_OF_SAMPLE: &str = "900150983cd24fb0d6963f7d28e17f72";

/// Whether a store does as [`Upload::copy`](super::Upload::copy) asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeCopies {
    /// It cannot, or it copies other bytes than it is asked to.
    Not,
    /// Its tags are not to be relied on. SeaweedFS gives those of the chunks in which the range lies.
    Unhashed,
    /// Its tag is a hash of just the bytes that it has copied.
    Hashed,
}

impl Store {
    /// Finds out by trying, with harmless bytes, in two objects that it then deletes. S3 may refuse a range of an object that
    /// is no longer than `min_bytes`.
    pub fn try_range_copies(
        &self,
        [from, to]: &[String; 2],
        min_bytes: u64,
    ) -> Result<RangeCopies, Error> {
        if !self.is_a_bucket()? {
            return Ok(RangeCopies::Unhashed);
        }
        let copy = || {
            self.put(from, &[b".", SAMPLE, &vec![0; min_bytes as usize]].concat())?;
            let mut upload = self.upload(to).with_copies();
            let tag = upload.copy(from, 1..1 + SAMPLE.len() as u64)?;
            upload.finish()?;
            let is_a_hash =
                |it: String| it.trim_matches('"') == MD5_OF_SAMPLE || it == tag_in_memory(SAMPLE);
            Ok(match self.read_whole(to)? == SAMPLE {
                true if tag.is_some_and(is_a_hash) => RangeCopies::Hashed,
                true => RangeCopies::Unhashed,
                false => RangeCopies::Not,
            })
        };
        let found = copy();
        [from, to].into_iter().for_each(|it| drop(self.delete(it)));
        found
    }
}

pub(super) fn tag_in_memory(bytes: &[u8]) -> String {
    format!("{:032x}", xxh3_128(bytes))
}

/// A failure may come as a success that lacks this.
#[derive(Deserialize)]
struct CopyPartResult {
    #[serde(rename = "ETag")]
    tag: String,
}

impl Versions {
    /// S3's `UploadPartCopy`, which `object_store` does not offer. Returns the part's ETag.
    pub(super) async fn copy_part(
        &self,
        (from, range): (&Key, Range<u64>),
        (to, upload, part): (&Key, &str, usize),
    ) -> object_store::Result<String> {
        let within = |name: &Key| Key::from_iter(self.prefix.parts().chain(name.parts()));
        let (from, number) = (within(from), (part + 1).to_string());
        let source = [self.bucket.as_str()].into_iter();
        let source = source.chain(from.as_ref().split('/'));
        let source = Vec::from_iter(source.map(|it| utf8_percent_encode(it, RESERVED).to_string()));
        let range = format!("bytes={}-{}", range.start, range.end - 1);
        let headers = [
            ("x-amz-copy-source", source.join("/")),
            ("x-amz-copy-source-range", range),
            ("content-length", "0".into()),
        ];
        let query = [("partNumber", number.as_str()), ("uploadId", upload)];
        let body = self
            .send(Method::PUT, &within(to), &query, &headers)
            .await?;
        let body = body.ok_or_else(|| failure("it cannot copy a range of an object"))?;
        let copied: CopyPartResult = quick_xml::de::from_reader(&body[..]).map_err(failure)?;
        Ok(copied.tag)
    }
}

/// An upload to a folder that can take ranges. It has the name that the library would give it, so that a purge aborts
/// it in the same way. Every call blocks for as long as the mount hangs.
pub(super) struct Staged {
    /// It is finished in the folder in which it began.
    opened: Opened,
    file: File,
    name: Key,
}

impl Staged {
    pub fn create(folder: &Folder, name: Key) -> io::Result<Self> {
        let opened = folder.open(name.as_ref())?;
        let file = File::create_new(opened.path.join(format!("{name}#1")))?;
        Ok(Self { opened, file, name })
    }

    fn path(&self) -> PathBuf {
        self.opened.path.join(format!("{}#1", self.name))
    }

    pub fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.file).write_all(bytes)
    }

    pub fn copy(&self, from: &Key, Range { start, end }: Range<u64>) -> io::Result<()> {
        let mut original = File::open(self.opened.path.join(from.as_ref()))?;
        original.seek(SeekFrom::Start(start))?;
        if io::copy(&mut original.take(end - start), &mut &self.file)? != end - start {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // Here, where there is time for it.
        self.file.sync_data()
    }

    /// This fails if somebody has deleted the file.
    pub fn complete(&self) -> io::Result<()> {
        let finished = self.opened.path.join(self.name.as_ref());
        self.file.sync_all()?;
        fs::rename(self.path(), &finished)?;
        File::open(finished.parent().expect("it is in the folder"))?.sync_all()
    }

    pub fn abort(&self) -> io::Result<()> {
        fs::remove_file(self.path())
    }
}
