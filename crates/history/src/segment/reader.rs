//! Reads a segment. No byte is parsed or handed on before its checksum has matched.

use std::{
    fmt,
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    vec,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    columns::{COLUMNS, Page},
    index::{BadHeader, Extent, HEADER_BYTES, Header, PageEntry, RowGroupEntry},
};
use crate::{CutRange, Error, Key, Pace, Report};

/// An open segment. It stays readable even if a merge deletes the file.
pub struct Segment {
    file: File,
    path: PathBuf,
    header: Header,
}

/// What a peer needs to know in order to ask for a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub cuts: CutRange,
    pub bytes: u64,
    /// Depends on every byte, so a copy begun from one peer may be finished from any that matches.
    pub fingerprint: u64,
}

impl Segment {
    /// Reads only the header.
    pub(crate) fn open(path: &Path, shard: ShardId, cuts: CutRange) -> Result<Self, Error> {
        let failed = |source| read_failed(path, cuts, source);
        let file = File::open(path).map_err(failed)?;
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, 0).map_err(failed)?;
        let header = Header::decode(&header).map_err(|bad| match bad {
            BadHeader::Damaged => damaged(cuts, "its header fails its checksum"),
            BadHeader::Version(version) => Error::UnknownVersion { path: path.to_owned(), version },
        })?;
        if (header.shard, header.cuts) != (shard, cuts) {
            return Err(damaged(
                cuts,
                format_args!("it holds cuts {} of shard {}", header.cuts, header.shard),
            ));
        }
        let (bytes, written) = (file.metadata().map_err(failed)?.len(), header.footer.end());
        if bytes != written {
            return Err(damaged(cuts, format_args!("it is {bytes} bytes long, not {written}")));
        }
        Ok(Self { file, path: path.to_owned(), header })
    }

    pub fn description(&self) -> Description {
        let Header { cuts, footer, .. } = self.header;
        Description { cuts, bytes: footer.end(), fingerprint: xxh3_64(&self.header.encode()) }
    }

    /// The reports of `session` within `seqs` that this segment holds, in order.
    pub(crate) fn find(&self, session: SessionId, seqs: Range<u64>) -> Result<Vec<Report<Bytes>>, Error> {
        let keys = (session, seqs.start)..(session, seqs.end);
        let mut found = Vec::new();
        let root: Vec<RowGroupEntry> = self.read_index(self.header.root)?;
        for row_group in overlapping(&root, &keys, |row_group| row_group.first) {
            let pages: Vec<PageEntry> = self.read_index(row_group.index)?;
            for page in overlapping(&pages, &keys, |page| page.first) {
                let page = self.read_page(page)?;
                let wanted = page.reports().filter(|report| keys.contains(&(report.session, report.seq)));
                // Copied, or each report would keep its whole page in memory.
                found.extend(wanted.map(|Report { session, seq, position_ms, received_ms, payload }| {
                    Report {
                        session,
                        seq,
                        position_ms,
                        received_ms,
                        payload: Bytes::copy_from_slice(payload),
                    }
                }));
            }
        }
        Ok(found)
    }

    /// Starts at the page where `from` is, or would be.
    pub(crate) fn into_pages(self, from: Key) -> Result<Pages, Error> {
        let mut row_groups: Vec<RowGroupEntry> = self.read_index(self.header.root)?;
        row_groups.drain(..position(&row_groups, from, |row_group| row_group.first));
        let mut row_groups = row_groups.into_iter();
        let mut pages: Vec<PageEntry> =
            row_groups.next().map_or(Ok(Vec::new()), |first| self.read_index(first.index))?;
        pages.drain(..position(&pages, from, |page| page.first));
        Ok(Pages { segment: self, row_groups, pages: pages.into_iter() })
    }

    /// Hands the file's bytes from `offset` on to `sink`, a checked piece at a time.
    pub fn stream<E: From<Error>>(
        &self,
        offset: u64,
        mut sink: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        sink(self.header.encode().get(offset as usize..).unwrap_or_default())?;
        let mut send = |extent: Extent| {
            if extent.end() <= offset {
                return Ok(());
            }
            sink(&self.read(extent)?[offset.saturating_sub(extent.offset) as usize..])
        };
        let root: Vec<RowGroupEntry> = self.read_index(self.header.root)?;
        for row_group in root.iter().filter(|row_group| row_group.index.end() > offset) {
            let pages: Vec<PageEntry> = self.read_index(row_group.index)?;
            for column in 0..COLUMNS {
                pages.iter().try_for_each(|page| send(page.columns[column]))?;
            }
            send(row_group.index)?;
        }
        send(self.header.root)?;
        send(self.header.footer)
    }

    /// Checks every byte.
    pub(crate) fn verify(&self, pace: Pace<'_>) -> Result<(), Error> {
        self.stream(0, |piece| pace(piece.len() as u64))
    }

    fn read_page(&self, entry: &PageEntry) -> Result<Page, Error> {
        let mut columns: [Bytes; COLUMNS] = Default::default();
        for (column, extent) in columns.iter_mut().zip(entry.columns) {
            *column = self.read(extent)?.into();
        }
        Page::decode(columns, entry.rows.into(), entry.codec)
            .map_err(|error| damaged(self.header.cuts, error))
    }

    fn read_index<T: DeserializeOwned>(&self, extent: Extent) -> Result<Vec<T>, Error> {
        postcard::from_bytes(&self.read(extent)?).map_err(|error| damaged(self.header.cuts, error))
    }

    fn read(&self, extent: Extent) -> Result<Vec<u8>, Error> {
        let (cuts, Extent { offset, len, checksum }) = (self.header.cuts, extent);
        if extent.end() > self.header.footer.end() {
            return Err(damaged(cuts, "its index points past its end"));
        }
        let mut bytes = vec![0; len as usize];
        self.file
            .read_exact_at(&mut bytes, offset)
            .map_err(|source| read_failed(&self.path, cuts, source))?;
        if xxh3_64(&bytes) != checksum {
            return Err(damaged(cuts, format_args!("the {len} bytes at {offset} fail their checksum")));
        }
        Ok(bytes)
    }
}

/// A segment's pages, in order.
pub struct Pages {
    segment: Segment,
    row_groups: vec::IntoIter<RowGroupEntry>,
    pages: vec::IntoIter<PageEntry>,
}

impl Pages {
    pub fn next_page(&mut self) -> Result<Option<Page>, Error> {
        loop {
            if let Some(entry) = self.pages.next() {
                return self.segment.read_page(&entry).map(Some);
            }
            let Some(row_group) = self.row_groups.next() else { return Ok(None) };
            self.pages = self.segment.read_index(row_group.index)?.into_iter();
        }
    }
}

/// The entries that may hold any of `keys`, given that each runs up to the next one's first key.
fn overlapping<'a, T>(entries: &'a [T], keys: &Range<Key>, first: impl Fn(&T) -> Key) -> &'a [T] {
    let start = position(entries, keys.start, &first);
    let end = entries.partition_point(|entry| first(entry) < keys.end);
    entries.get(start..end).unwrap_or_default()
}

fn position<T>(entries: &[T], key: Key, first: impl Fn(&T) -> Key) -> usize {
    entries.partition_point(|entry| first(entry) <= key).saturating_sub(1)
}

fn damaged(cuts: CutRange, why: impl fmt::Display) -> Error {
    Error::Damaged { cuts, why: why.to_string() }
}

fn read_failed(path: &Path, cuts: CutRange, source: io::Error) -> Error {
    let is_gone = matches!(source.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof);
    if is_gone || source.raw_os_error() == Some(libc::EIO) {
        return damaged(cuts, source);
    }
    Error::Read { path: path.to_owned(), source }
}
