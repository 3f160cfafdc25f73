//! Reads one part of a segment. No byte is parsed or handed on before its checksum has matched.

use std::{
    io,
    ops::{ControlFlow, Range},
    vec,
};

use bytes::Bytes;
use directory::{Description, Object, PieceId};
use serde::{Deserialize, de::DeserializeOwned};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Statistics,
    columns::{COLUMNS, MAKING_COLUMNS, PAYLOAD_COLUMN, Page},
    excerpts::{ExcerptEntry, Excerpts},
    index::{
        BadHeader, Extent, HEADER_BYTES, Header, PageEntry, RowGroupEntry, SessionBlockEntry,
        SessionEntry,
    },
};
use crate::{Error, FIRST_KEY, Key, Source, source::Window};

/// Typical reports, in two or three excerpts.
const MAX_REPORTS_IN_EXCERPTS: u64 = 64;

pub struct Part<'a> {
    pub(super) source: Source<'a>,
    pub(super) header: Header,
    /// A nearer [copy](Self::copy_indexes) of the header and the indexes.
    pub(super) indexes: Option<Source<'a>>,
    reads_excerpts: bool,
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

impl Whereabouts {
    /// `held` is what [`Part::seqs_of`] gave for the report's session.
    pub fn of(seq: u64, held: Option<&Range<u64>>) -> Self {
        match held {
            None => Self::Unknown,
            Some(seqs) if seq < seqs.start => Self::Earlier,
            Some(seqs) if seq < seqs.end => Self::Here,
            Some(_) => Self::Later,
        }
    }
}

impl<'a> Part<'a> {
    /// Reads only the header.
    pub fn open(source: Source<'a>, shard: ShardId, id: PieceId) -> Result<Self, Error> {
        let header = Self::read_header(&source, source.bytes(), shard, id)?;
        Ok(Self {
            source,
            header,
            indexes: None,
            reads_excerpts: false,
        })
    }

    /// For a file whose length is not known, as when it is decoded with no manifest.
    pub fn description_in(source: &Source<'_>) -> Option<Description> {
        let header = source.read_at(0, HEADER_BYTES).ok()?;
        Some(Header::decode(header.first_chunk()?).ok()?.description())
    }

    /// Reads only row groups from `source`. Any fault in `indexes` is [`Error::Unreadable`], so that it is
    /// never taken for damage to the part itself.
    pub fn open_with_indexes(
        source: Source<'a>,
        indexes: Source<'a>,
        shard: ShardId,
        Object {
            id, fingerprint, ..
        }: Object,
    ) -> Result<Self, Error> {
        let header =
            Self::read_header(&indexes, source.bytes(), shard, id).map_err(bad_copy(id))?;
        let Range { start, end } = header.indexes();
        let is_whole = indexes.bytes().checked_sub(HEADER_BYTES as u64) == end.checked_sub(start);
        if !is_whole || header.description().fingerprint != fingerprint {
            return Err(bad_copy(id)(Error::damaged(
                id,
                "its indexes are cut short, or another file's",
            )));
        }
        Ok(Self {
            source,
            header,
            indexes: Some(indexes),
            reads_excerpts: false,
        })
    }

    fn read_header(
        source: &Source<'_>,
        bytes: u64,
        shard: ShardId,
        id: PieceId,
    ) -> Result<Header, Error> {
        let header = source.read_at(0, HEADER_BYTES.min(source.bytes() as usize))?;
        let header = header
            .first_chunk()
            .map_or(Err(BadHeader::Damaged), Header::decode);
        let header = header.map_err(|bad| match bad {
            BadHeader::Damaged => Error::damaged(id, "its header fails its checksum"),
            BadHeader::Version(version) => Error::UnknownVersion { id, version },
        })?;
        if (header.shard, header.id) != (shard, id) {
            return Err(Error::damaged(
                id,
                format_args!("it holds {} of shard {}", header.id, header.shard),
            ));
        }
        if bytes != header.footer.end() {
            return Err(Error::damaged(
                id,
                format_args!("it is {bytes} bytes long, not {}", header.footer.end()),
            ));
        }
        if header.indexes().is_empty() || header.root.end() > bytes {
            return Err(Error::damaged(id, "its header points past its end"));
        }
        Ok(header)
    }

    /// For a reader of about `reports` in a row. If those are few, only excerpts of pages are read.
    #[must_use]
    pub fn for_reading(self, reports: u64) -> Self {
        Self {
            reads_excerpts: reports <= MAX_REPORTS_IN_EXCERPTS,
            ..self
        }
    }

    pub fn id(&self) -> PieceId {
        self.header.id
    }

    pub fn description(&self) -> Description {
        self.header.description()
    }

    /// Whether it has columns for what vehicles say of when reports were made.
    pub fn has_makings(&self) -> bool {
        self.header.has_makings
    }

    pub fn statistics(&self) -> Result<Statistics, Error> {
        Statistics::in_footer(&self.read(self.header.footer)?)
            .map_err(|error| Error::damaged(self.id(), error))
    }

    /// What [`open_with_indexes`](Self::open_with_indexes) needs. It is checked as it is used.
    pub fn copy_indexes(&self) -> Result<Vec<u8>, Error> {
        let Range { start, end } = self.header.indexes();
        Ok([
            &self.header.encode()[..],
            &self.source.read_at(start, (end - start) as usize)?,
        ]
        .concat())
    }

    /// The numbers of a session's reports that are here. It reads no row group.
    pub fn seqs_of(&self, session: SessionId) -> Result<Option<Range<u64>>, Error> {
        if self.indexes.is_none() {
            self.source.prefetch_indexes(self.header.indexes())?;
        }
        let is_reached = |entry: &SessionBlockEntry| entry.first <= session;
        let Some(SessionBlockEntry { first, block }) =
            self.last_while(self.header.sessions, is_reached)?
        else {
            return Ok(None);
        };
        let (mut next_id, mut id) = (first.0, None);
        let entry = self.last_while(block, |entry: &SessionEntry| {
            next_id = next_id.saturating_add(entry.id_step);
            let is_reached = next_id <= session.0;
            id = is_reached.then_some(next_id).or(id);
            is_reached
        })?;
        Ok(entry
            .filter(|_| id == Some(session.0))
            .map(|entry| entry.first_seq..entry.first_seq.saturating_add(entry.reports)))
    }

    /// Every session that has reports here, in order.
    pub fn sessions(&self) -> Result<Vec<SessionId>, Error> {
        Ok(self.spans()?.into_iter().map(|it| it.0).collect())
    }

    /// Each of those, with the numbers from its first report to its last.
    pub(super) fn spans(&self) -> Result<Vec<(SessionId, Range<u64>)>, Error> {
        let mut spans = Vec::new();
        for SessionBlockEntry { first, block } in self.read_index(self.header.sessions)? {
            let mut id = first.0;
            for entry in self.read_index::<SessionEntry>(block)? {
                id = id.saturating_add(entry.id_step);
                let end = entry.first_seq.saturating_add(entry.reports);
                spans.push((SessionId(id), entry.first_seq..end));
            }
        }
        Ok(spans)
    }

    /// All its `rows` in order, as runs of consecutive reports. It reads row groups only if some session's have a hole.
    pub fn runs(&self, rows: u64) -> Result<Vec<(SessionId, Range<u64>)>, Error> {
        let mut runs = self.spans()?;
        let spanned = runs.iter().map(|(_, seqs)| seqs.end - seqs.start);
        if spanned.fold(0, u64::saturating_add) == rows {
            return Ok(runs);
        }
        runs.clear();
        let mut pages = self.pages(FIRST_KEY)?;
        while let Some(page) = pages.next_page()? {
            for report in (0..).map_while(|it| page.report(it)) {
                let next = report.seq.saturating_add(1);
                match runs.last_mut() {
                    Some((id, seqs)) if (*id, seqs.end) == (report.session, report.seq) => {
                        seqs.end = next
                    }
                    _ => runs.push((report.session, report.seq..next)),
                }
            }
        }
        Ok(runs)
    }

    /// Shows `visit` the reports of every page that is not damaged, in order. Returns whether all were sound.
    pub fn visit_sound_pages(
        &self,
        mut visit: impl FnMut(crate::Report<&[u8]>) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let (mut pages, mut is_whole) = (self.pages(FIRST_KEY)?, true);
        loop {
            match pages.next_page() {
                Ok(Some(page)) => (0..)
                    .map_while(|it| page.report(it))
                    .try_for_each(&mut visit)?,
                Ok(None) => return Ok(is_whole),
                Err(Error::Damaged { .. }) => is_whole = false,
                Err(error) => return Err(error),
            }
        }
    }

    /// The last entry of an index before the first that `is_reached` refuses. It parses no further.
    fn last_while<T: DeserializeOwned>(
        &self,
        index: Extent,
        mut is_reached: impl FnMut(&T) -> bool,
    ) -> Result<Option<T>, Error> {
        let (bytes, damaged) = (self.read(index)?, |why| Error::damaged(self.id(), why));
        let (mut entries, mut last) = (postcard::Deserializer::from_bytes(&bytes), None);
        for _ in 0..usize::deserialize(&mut entries).map_err(damaged)? {
            match T::deserialize(&mut entries).map_err(damaged)? {
                entry if is_reached(&entry) => last = Some(entry),
                _ => break,
            }
        }
        Ok(last)
    }

    /// Starts at the page where `from` is, or would be.
    pub(crate) fn pages(&self, from: Key) -> Result<Pages<'_>, Error> {
        let mut row_groups = self.row_groups()?;
        row_groups.drain(..position(&row_groups, from, |row_group| row_group.first));
        self.pages_of(row_groups, from)
    }

    /// In order of key. Each begins where the one before it in the file ends.
    pub(super) fn row_groups(&self) -> Result<Vec<RowGroupEntry>, Error> {
        let mut row_groups: Vec<RowGroupEntry> = self.read_index(self.header.root)?;
        let (mut in_the_file, mut end) = (Vec::from_iter(&mut row_groups), HEADER_BYTES as u64);
        in_the_file.sort_by_key(|it| it.index.offset);
        for row_group in in_the_file {
            (row_group.start, end) = (end, row_group.index.end());
            if row_group.start > row_group.index.offset || end > self.header.indexes_offset {
                return Err(Error::damaged(self.id(), "its row groups overlap"));
            }
        }
        Ok(row_groups)
    }

    /// This part, but with only the bytes of `range`, which it reads in one go.
    pub(super) fn with_only(&self, range: Range<u64>) -> Result<Part<'static>, Error> {
        let bytes = (self.source).read_at(range.start, (range.end - range.start) as usize)?;
        Ok(Part {
            source: Box::new(Window {
                id: self.id(),
                whole: self.source.bytes(),
                offset: range.start,
                bytes,
            }),
            header: self.header,
            indexes: None,
            reads_excerpts: false,
        })
    }

    /// Those that fill a row group, in the order of the file.
    pub(super) fn extents_of(&self, row_group: &RowGroupEntry) -> Result<Vec<Extent>, Error> {
        let (pages, ..) = self.read_page_index(row_group.index)?;
        let columns = (0..COLUMNS + MAKING_COLUMNS)
            .flat_map(|column| pages.iter().filter_map(move |page| page.column(column)));
        Ok(columns.chain([row_group.index]).collect())
    }

    /// Likewise for all that follows the row groups.
    pub(super) fn last_extents(&self) -> Result<Vec<Extent>, Error> {
        let blocks: Vec<SessionBlockEntry> = self.read_index(self.header.sessions)?;
        let ends = [self.header.sessions, self.header.root, self.header.footer];
        Ok(blocks.iter().map(|it| it.block).chain(ends).collect())
    }

    pub(super) fn pages_of(
        &self,
        row_groups: Vec<RowGroupEntry>,
        from: Key,
    ) -> Result<Pages<'_>, Error> {
        let mut pages = Pages {
            part: self,
            row_groups: row_groups.into_iter(),
            pages: Default::default(),
        };
        let mut entries = pages.next_row_group(from)?.unwrap_or_default();
        entries.drain(..position(&entries, from, |it| it.page.first));
        Ok(Pages {
            pages: entries.into_iter(),
            ..pages
        })
    }

    /// Hands the file's bytes from `offset` on to `sink`, a checked extent at a time.
    pub(crate) fn stream<T>(
        &self,
        offset: u64,
        mut sink: impl FnMut(&[u8]) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T>, Error> {
        if let stop @ ControlFlow::Break(_) = sink(
            self.header
                .encode()
                .get(offset as usize..)
                .unwrap_or_default(),
        ) {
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
        let mut root = self.row_groups()?;
        root.sort_by_key(|it| it.start);
        for row_group in root
            .iter()
            .filter(|row_group| row_group.index.end() > offset)
        {
            if let stop @ ControlFlow::Break(_) = send(&self.extents_of(row_group)?)? {
                return Ok(stop);
            }
        }
        send(&self.last_extents()?)
    }

    pub(super) fn read_page(
        &self,
        ToRead {
            page: entry,
            excerpt,
        }: ToRead,
    ) -> Result<Page, Error> {
        // All are tried before any error is returned, so that a source which must fetch them can do so together.
        let read = entry.columns.map(|extent| self.read(extent));
        let makings = entry.makings.map(|it| it.map(|extent| self.read(extent)));
        let excerpt = excerpt.map(|(rows, payloads)| self.read(payloads).map(|it| (rows, it)));
        let mut columns: [Bytes; COLUMNS] = Default::default();
        for (column, read) in columns.iter_mut().zip(read) {
            *column = read?;
        }
        let damaged = |error| Error::damaged(self.id(), error);
        let mut page = Page::decode(
            columns,
            excerpt.transpose()?,
            entry.rows.into(),
            entry.codec,
        )
        .map_err(damaged)?;
        if let Some([made_ms, overtaken_by]) = makings {
            let columns = [made_ms?, overtaken_by?];
            page.decode_makings(columns, entry.codec).map_err(damaged)?;
        }
        Ok(page)
    }

    /// With the rest of the index, which lists their excerpts if they have any, and how far a splice has moved those.
    fn read_page_index(&self, extent: Extent) -> Result<(Vec<PageEntry>, Bytes, u64), Error> {
        let (bytes, damaged) = (self.read(extent)?, |why| Error::damaged(self.id(), why));
        let (mut pages, mut rest): (Vec<PageEntry>, _) =
            postcard::take_from_bytes(&bytes).map_err(damaged)?;
        if self.has_makings() {
            let makings: Vec<_>;
            (makings, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            (pages.iter_mut().zip(makings)).for_each(|(page, it)| page.makings = Some(it));
        }
        // The index was written straight after the last page, and they move together.
        let last = pages.last().filter(|_| self.header.is_spliced);
        let last = last.map(|it| it.makings.map_or(it.columns[COLUMNS - 1], |[.., it]| it));
        let shift = last.map_or(0, |it| extent.offset.wrapping_sub(it.end()));
        for page in &mut pages {
            let extents = (page.columns.iter_mut()).chain(page.makings.iter_mut().flatten());
            extents.for_each(|it| *it = it.shifted(shift));
        }
        Ok((pages, bytes.slice_ref(rest), shift))
    }

    /// A row group's pages from the one where `from` would be. A few reports lie in the first two, so those may
    /// come as excerpts.
    fn pages_to_read(&self, index: Extent, from: Key) -> Result<Vec<ToRead>, Error> {
        let (pages, rest, shift) = self.read_page_index(index)?;
        let (first, mut to_read) = (position(&pages, from, |it| it.first), Vec::new());
        let excerpts = self.excerpts_in(if self.reads_excerpts { &rest } else { &[] })?;
        let mut excerpts = excerpts.into_iter().skip(first).take(2);
        for page in pages.into_iter().skip(first) {
            match excerpts.next() {
                Some(encoded) => to_read.extend(self.excerpts_of(page, encoded, shift)?),
                None => to_read.push(ToRead::whole(page)),
            }
        }
        Ok(to_read)
    }

    /// Each of a row group's pages, with its excerpts if it has any.
    pub(super) fn pages_with_excerpts(
        &self,
        index: Extent,
    ) -> Result<Vec<(PageEntry, Vec<ToRead>)>, Error> {
        let (pages, rest, shift) = self.read_page_index(index)?;
        let mut excerpts = self.excerpts_in(&rest)?.into_iter();
        let with_excerpts = |page| {
            let its = excerpts.next().map(|it| self.excerpts_of(page, it, shift));
            Ok((page, its.transpose()?.unwrap_or_default()))
        };
        pages.into_iter().map(with_excerpts).collect()
    }

    /// Each page's, as yet unparsed.
    fn excerpts_in<'b>(&self, rest: &'b [u8]) -> Result<Vec<&'b [u8]>, Error> {
        match rest {
            [] => Ok(Vec::new()),
            _ => postcard::from_bytes(rest).map_err(|why| Error::damaged(self.id(), why)),
        }
    }

    fn excerpts_of(
        &self,
        mut page: PageEntry,
        encoded: &[u8],
        shift: u64,
    ) -> Result<Vec<ToRead>, Error> {
        let Excerpts { lengths, entries } =
            postcard::from_bytes(encoded).map_err(|why| Error::damaged(self.id(), why))?;
        page.columns[PAYLOAD_COLUMN] = lengths.shifted(shift);
        let (mut held, mut to_read) = (0..0, Vec::new());
        for ExcerptEntry {
            first,
            rows,
            payloads,
        } in entries
        {
            held = held.end..held.end + usize::from(rows);
            to_read.push(ToRead {
                page: PageEntry { first, ..page },
                excerpt: Some((held.clone(), payloads.shifted(shift))),
            });
        }
        Ok(to_read)
    }

    fn read_index<T: DeserializeOwned>(&self, extent: Extent) -> Result<Vec<T>, Error> {
        postcard::from_bytes(&self.read(extent)?).map_err(|error| Error::damaged(self.id(), error))
    }

    pub(super) fn read(&self, extent: Extent) -> Result<Bytes, Error> {
        let (id, copied) = (self.id(), self.header.indexes());
        if extent.end() > self.header.footer.end() {
            return Err(Error::damaged(id, "its index points past its end"));
        }
        match &self.indexes {
            Some(indexes) if copied.start <= extent.offset && extent.end() <= copied.end => {
                let offset = HEADER_BYTES as u64 + extent.offset - copied.start;
                read_checked(indexes, id, Extent { offset, ..extent }).map_err(bad_copy(id))
            }
            _ => read_checked(&self.source, id, extent),
        }
    }
}

fn read_checked(
    source: &Source<'_>,
    id: PieceId,
    Extent {
        offset,
        len,
        checksum,
    }: Extent,
) -> Result<Bytes, Error> {
    let bytes = source.read_expecting(offset, len as usize, checksum)?;
    if xxh3_64(&bytes) != checksum {
        return Err(Error::damaged(
            id,
            format_args!("the {len} bytes at {offset} fail their checksum"),
        ));
    }
    Ok(bytes)
}

fn bad_copy(id: PieceId) -> impl FnOnce(Error) -> Error {
    move |error| Error::Unreadable {
        id,
        source: io::Error::other(error),
    }
}

/// A part's pages, in order.
pub struct Pages<'a> {
    part: &'a Part<'a>,
    row_groups: vec::IntoIter<RowGroupEntry>,
    pages: vec::IntoIter<ToRead>,
}

pub(super) struct ToRead {
    pub page: PageEntry,
    /// Its rows and its payloads. The page's last column is then only the lengths.
    pub excerpt: Option<(Range<usize>, Extent)>,
}

impl ToRead {
    pub fn whole(page: PageEntry) -> Self {
        Self {
            page,
            excerpt: None,
        }
    }
}

impl Pages<'_> {
    pub fn next_page(&mut self) -> Result<Option<Page>, Error> {
        loop {
            if let Some(entry) = self.pages.next() {
                return self.part.read_page(entry).map(Some);
            }
            let Some(pages) = self.next_row_group(FIRST_KEY)? else {
                return Ok(None);
            };
            self.pages = pages.into_iter();
        }
    }

    fn next_row_group(&mut self, from: Key) -> Result<Option<Vec<ToRead>>, Error> {
        let Some(row_group) = self.row_groups.next() else {
            return Ok(None);
        };
        if !row_group.range().is_empty() {
            self.part.source.prefetch(row_group.range())?;
        }
        self.part.pages_to_read(row_group.index, from).map(Some)
    }
}

pub(super) fn position<T>(entries: &[T], key: Key, first: impl Fn(&T) -> Key) -> usize {
    entries
        .partition_point(|entry| first(entry) <= key)
        .saturating_sub(1)
}
