//! Reads one part of a segment. No byte is parsed or handed on before its checksum has matched.

use std::{mem, ops::ControlFlow, vec};

use bytes::Bytes;
use directory::{Description, PieceId};
use serde::de::DeserializeOwned;
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    columns::{COLUMNS, Page},
    index::{BadHeader, Extent, HEADER_BYTES, Header, PageEntry, RowGroupEntry},
};
use crate::{Error, Key, Source};

pub struct Part<'a> {
    source: Source<'a>,
    header: Header,
}

/// Where a report is, from the point of view of one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    Here,
    /// This part has only later reports of its session.
    Earlier,
    /// This part has only earlier ones.
    Later,
    /// This part has none of them.
    Unknown,
}

impl<'a> Part<'a> {
    /// Reads only the header.
    pub fn open(source: Source<'a>, shard: ShardId, id: PieceId) -> Result<Self, Error> {
        let bytes = source.bytes();
        let header = source.read_at(0, HEADER_BYTES.min(bytes as usize))?;
        let header = header.first_chunk().map_or(Err(BadHeader::Damaged), Header::decode);
        let header = header.map_err(|bad| match bad {
            BadHeader::Damaged => Error::damaged(id, "its header fails its checksum"),
            BadHeader::Version(version) => Error::UnknownVersion { id, version },
        })?;
        if (header.shard, header.id) != (shard, id) {
            return Err(Error::damaged(id, format_args!("it holds {} of shard {}", header.id, header.shard)));
        }
        if bytes != header.footer.end() {
            return Err(Error::damaged(
                id,
                format_args!("it is {bytes} bytes long, not {}", header.footer.end()),
            ));
        }
        Ok(Self { source, header })
    }

    pub fn id(&self) -> PieceId {
        self.header.id
    }

    pub fn description(&self) -> Description {
        self.header.description()
    }

    pub fn whereabouts(&self, key: Key) -> Result<Whereabouts, Error> {
        let (mut pages, mut whereabouts) = (self.pages(key)?, Whereabouts::Unknown);
        while let Some(page) = pages.next_page()? {
            for found in (0..).map_while(|row| page.key(row)) {
                match (found.0 == key.0, found >= key) {
                    (true, true) if found == key => return Ok(Whereabouts::Here),
                    (true, true) => return Ok(Whereabouts::Earlier),
                    (true, false) => whereabouts = Whereabouts::Later,
                    (false, true) => return Ok(whereabouts),
                    (false, false) => {}
                }
            }
        }
        Ok(whereabouts)
    }

    /// Starts at the page where `from` is, or would be.
    pub(crate) fn pages(&self, from: Key) -> Result<Pages<'_>, Error> {
        let mut row_groups: Vec<RowGroupEntry> = self.read_index(self.header.root)?;
        let before = position(&row_groups, from, |row_group| row_group.first);
        let offset = row_groups
            .drain(..before)
            .next_back()
            .map_or(HEADER_BYTES as u64, |row_group| row_group.index.end());
        let mut pages =
            Pages { part: self, row_groups: row_groups.into_iter(), offset, pages: Default::default() };
        let mut entries = pages.next_row_group()?.unwrap_or_default();
        entries.drain(..position(&entries, from, |page| page.first));
        Ok(Pages { pages: entries.into_iter(), ..pages })
    }

    /// Hands the file's bytes from `offset` on to `sink`, a checked extent at a time.
    pub(crate) fn stream<T>(
        &self,
        offset: u64,
        mut sink: impl FnMut(&[u8]) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T>, Error> {
        if let stop @ ControlFlow::Break(_) =
            sink(self.header.encode().get(offset as usize..).unwrap_or_default())
        {
            return Ok(stop);
        }
        let mut send = |extents: &[Extent]| {
            for extent in extents.iter().filter(|extent| extent.end() > offset) {
                let bytes = self.read(*extent)?;
                if let stop @ ControlFlow::Break(_) =
                    sink(&bytes[offset.saturating_sub(extent.offset) as usize..])
                {
                    return Ok(stop);
                }
            }
            Ok(ControlFlow::Continue(()))
        };
        let root: Vec<RowGroupEntry> = self.read_index(self.header.root)?;
        for row_group in root.iter().filter(|row_group| row_group.index.end() > offset) {
            let pages: Vec<PageEntry> = self.read_index(row_group.index)?;
            let columns = (0..COLUMNS).flat_map(|column| pages.iter().map(move |page| page.columns[column]));
            if let stop @ ControlFlow::Break(_) = send(&Vec::from_iter(columns.chain([row_group.index])))? {
                return Ok(stop);
            }
        }
        send(&[self.header.root, self.header.footer])
    }

    fn read_page(&self, entry: &PageEntry) -> Result<Page, Error> {
        let mut columns: [Bytes; COLUMNS] = Default::default();
        for (column, extent) in columns.iter_mut().zip(entry.columns) {
            *column = self.read(extent)?;
        }
        Page::decode(columns, entry.rows.into(), entry.codec)
            .map_err(|error| Error::damaged(self.id(), error))
    }

    fn read_index<T: DeserializeOwned>(&self, extent: Extent) -> Result<Vec<T>, Error> {
        postcard::from_bytes(&self.read(extent)?).map_err(|error| Error::damaged(self.id(), error))
    }

    fn read(&self, extent: Extent) -> Result<Bytes, Error> {
        let (id, Extent { offset, len, checksum }) = (self.id(), extent);
        if extent.end() > self.header.footer.end() {
            return Err(Error::damaged(id, "its index points past its end"));
        }
        let bytes = self.source.read_at(offset, len as usize)?;
        if xxh3_64(&bytes) != checksum {
            return Err(Error::damaged(id, format_args!("the {len} bytes at {offset} fail their checksum")));
        }
        Ok(bytes)
    }
}

/// A part's pages, in order.
pub struct Pages<'a> {
    part: &'a Part<'a>,
    row_groups: vec::IntoIter<RowGroupEntry>,
    /// Where the first of those begins.
    offset: u64,
    pages: vec::IntoIter<PageEntry>,
}

impl Pages<'_> {
    pub fn next_page(&mut self) -> Result<Option<Page>, Error> {
        loop {
            if let Some(entry) = self.pages.next() {
                return self.part.read_page(&entry).map(Some);
            }
            let Some(pages) = self.next_row_group()? else { return Ok(None) };
            self.pages = pages.into_iter();
        }
    }

    fn next_row_group(&mut self) -> Result<Option<Vec<PageEntry>>, Error> {
        let Some(RowGroupEntry { index, .. }) = self.row_groups.next() else { return Ok(None) };
        let start = mem::replace(&mut self.offset, index.end());
        if start < index.end() && index.end() <= self.part.header.footer.end() {
            self.part.source.prefetch(start..index.end())?;
        }
        self.part.read_index(index).map(Some)
    }
}

fn position<T>(entries: &[T], key: Key, first: impl Fn(&T) -> Key) -> usize {
    entries.partition_point(|entry| first(entry) <= key).saturating_sub(1)
}
