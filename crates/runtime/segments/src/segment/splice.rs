//! A *splice* makes a part that lacks some reports out of one that has them, and leaves most row groups unread.
//!
//! A store can copy ranges of one object into another, but only long ones. So whatever must be sent goes first, in one
//! piece, and the ranges follow:
//!
//! ```text
//! the original   header | A | B | C | D | E | F | G | indexes | footer        C and F have erased reports
//! its splice     header | C' | F' | G | A B | D E | indexes | footer
//!                `------ sent ------' `- copied -' `---- sent ----'
//! ```
//!
//! The root index and the Parquet footer still list the row groups in order of key, so every reader meets the reports
//! in that order. A row group's own index moves with it unchanged, and a reader adds the distance.
//! See `journal/purging-by-splices.md`.

use std::{collections::BTreeMap, ops::Range, path::Path};

use bytes::Bytes;
use directory::{Description, PieceId};
use parquet::{
    errors::ParquetError,
    file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData},
};
use wire::{SessionId, ShardId};

use super::{
    Part, Writer,
    index::{Extent, HEADER_BYTES, Header, RowGroupEntry, encode_indexes},
    reader::position,
};
use crate::{Error, FIRST_KEY, Pace};

/// The head is held in memory. This is some 130 typical row groups, or a quarter of a full part.
const MAX_HEAD_BYTES: u64 = 64 << 20;

/// The new part is these three, end to end.
pub struct Splice {
    pub head: Vec<u8>,
    /// Ranges of the original.
    pub copied: Vec<Range<u64>>,
    pub tail: Vec<u8>,
    pub description: Description,
}

/// What the header of a spliced part says that it is. `None` if `start` does not begin with such a header.
pub fn spliced_in(start: &[u8]) -> Option<(ShardId, PieceId, Description)> {
    let header = Header::decode(start.first_chunk()?).ok()?;
    (header.is_spliced).then(|| (header.shard, header.id, header.description()))
}

/// As both of a part's lists of them describe it.
#[derive(Clone)]
struct RowGroup {
    entry: RowGroupEntry,
    in_footer: RowGroupMetaData,
}

/// Row groups that lie end to end.
type Run = Vec<RowGroup>;
type Spans = Vec<(SessionId, Range<u64>)>;

impl Part<'_> {
    /// Plans the part `id`, which lacks each session's reports below its number in `erased`. The head and each range have
    /// at least `min_bytes`. `None` if so little could be copied that the part is better written again.
    pub fn splice(
        &self,
        id: PieceId,
        erased: &BTreeMap<SessionId, u64>,
        min_bytes: u64,
        pace: Pace<'_>,
    ) -> Result<Option<Splice>, Error> {
        let budget = MAX_HEAD_BYTES.min(self.description().bytes / 2);
        if min_bytes > budget {
            return Ok(None);
        }
        let (mut spans, (footer, all)) = (self.all_spans()?, self.described_row_groups()?);
        let (touched, kept) = divide(all, &spans, erased);
        let (mut runs, short): (Vec<_>, Vec<_>) =
            runs_of(kept).partition(|it| bytes_of(it) >= min_bytes);
        let mut moved = short.concat();
        if bytes_of(&touched) + bytes_of(&moved) > budget {
            return Ok(None);
        }

        let rewritten = self.without(erased, &touched, pace)?;
        let (_, new) = rewritten.described_row_groups()?;
        while HEADER_BYTES as u64 + bytes_of(&new) + bytes_of(&moved) < min_bytes
            && let Some(longest) = runs.iter_mut().max_by_key(|it| bytes_of(it))
        {
            moved.extend(longest.pop());
            if bytes_of(longest) < min_bytes {
                moved.append(longest);
            }
            runs.retain(|it| !it.is_empty());
        }
        if runs.is_empty() {
            return Ok(None);
        }
        // Neighbours stay together, so that the store can compare them in one go.
        moved.sort_by_key(|it| it.entry.start);
        let mut head = vec![0; HEADER_BYTES];
        for row_group in &new {
            head.extend(rewritten.read_row_group(&row_group.entry)?);
        }
        for row_group in &moved {
            head.extend(self.read_row_group(&row_group.entry)?);
            pace(bytes_of(std::slice::from_ref(row_group)))?;
        }

        let copied = runs
            .iter()
            .map(|run| run[0].entry.start..run[0].entry.start + bytes_of(run));
        let copied = copied.collect();
        let mut row_groups = [new, moved, runs.concat()].concat();
        let damaged = |why| Error::damaged(self.id(), why);
        let indexes_offset = lay_out(&mut row_groups).map_err(damaged)?;
        trim(&mut spans, erased, &rewritten.spans()?, &row_groups);
        let root = Vec::from_iter(row_groups.iter().map(|it| it.entry));
        let (mut tail, [sessions, root]) = encode_indexes(indexes_offset, &spans, &root);
        let footer = encode_footer(footer, row_groups).map_err(damaged)?;
        let header = Header {
            id,
            root,
            footer: Extent::of(&footer, root.end()),
            sessions,
            indexes_offset,
            is_spliced: true,
            ..self.header
        };
        head[..HEADER_BYTES].copy_from_slice(&header.encode());
        tail.extend(footer);
        Ok(Some(Splice {
            head,
            copied,
            tail,
            description: header.description(),
        }))
    }

    /// The ranges of this part that should have the same bytes as ranges of `original`, each with that other.
    pub fn shared_with(&self, original: &Part<'_>) -> Result<Vec<[Range<u64>; 2]>, Error> {
        // An index has the checksum of each of its pages.
        let name = |it: &RowGroupEntry| (it.first, it.index.checksum, it.index.end() - it.start);
        let theirs = original.row_groups()?;
        let theirs = BTreeMap::from_iter(theirs.iter().map(|it| (name(it), it.range())));
        let (mut ours, mut shared) = (self.row_groups()?, Vec::<[Range<u64>; 2]>::new());
        ours.sort_by_key(|it| it.start);
        for row_group in ours {
            let (here, Some(there)) = (row_group.range(), theirs.get(&name(&row_group))) else {
                continue;
            };
            match shared.last_mut() {
                Some([a, b]) if (a.end, b.end) == (here.start, there.start) => {
                    (a.end, b.end) = (here.end, there.end)
                }
                _ => shared.push([here, there.clone()]),
            }
        }
        Ok(shared)
    }

    /// Checks every byte against its checksum, but for the row groups that lie within `passed`.
    pub fn verify_all_but(&self, passed: &[Range<u64>], pace: Pace<'_>) -> Result<(), Error> {
        let last = self.header.indexes_offset..self.header.footer.end();
        let tail = self.with_only(last.clone())?;
        tail.check_filled(last.clone(), &tail.last_extents()?)?;
        pace(last.end - last.start)?;
        let mut row_groups = tail.row_groups()?;
        row_groups.sort_by_key(|it| it.start);
        let end = row_groups.last().map(|it| it.index.end());
        if end.unwrap_or(HEADER_BYTES as u64) != last.start {
            return Err(Error::damaged(self.id(), "its index leaves bytes out"));
        }
        for row_group in row_groups {
            let Range { start, end } = row_group.range();
            if !passed.iter().any(|it| it.start <= start && end <= it.end) {
                pace(self.read_row_group(&row_group)?.len() as u64)?;
            }
        }
        Ok(())
    }

    /// In one request at most, and not one for each block.
    fn all_spans(&self) -> Result<Spans, Error> {
        match self.indexes {
            Some(_) => self.spans(),
            None => self.with_only(self.header.indexes())?.spans(),
        }
    }

    fn described_row_groups(&self) -> Result<(FileMetaData, Vec<RowGroup>), Error> {
        let (entries, footer) = (self.row_groups()?, self.statistics()?.0);
        if entries.len() != footer.num_row_groups() {
            return Err(Error::damaged(self.id(), "its two indexes disagree"));
        }
        let both = entries.into_iter().zip(footer.row_groups().iter().cloned());
        let both = both.map(|(entry, in_footer)| RowGroup { entry, in_footer });
        Ok((footer.file_metadata().clone(), both.collect()))
    }

    /// A part in memory, with what is left of each of these row groups.
    fn without(
        &self,
        erased: &BTreeMap<SessionId, u64>,
        row_groups: &[RowGroup],
        pace: Pace<'_>,
    ) -> Result<Part<'static>, Error> {
        let writer = Writer::with_makings(Vec::new(), Path::new(""), self.has_makings())?;
        let mut writer = writer.with_row_group_rows(usize::MAX);
        for RowGroup { entry, .. } in row_groups {
            let held = self.with_only(entry.range())?;
            let mut pages = held.pages_of(vec![*entry], FIRST_KEY)?;
            while let Some(page) = pages.next_page()? {
                for report in (0..).map_while(|it| page.report(it)) {
                    if (erased.get(&report.session)).is_none_or(|below| report.seq >= *below) {
                        writer.push(report)?;
                    }
                }
            }
            writer.end_row_group()?;
            pace(entry.index.end() - entry.start)?;
        }
        let (bytes, _) = writer.finish(self.header.shard, self.id())?;
        Part::open(Box::new(Bytes::from(bytes)), self.header.shard, self.id())
    }

    /// In one request, and checked.
    fn read_row_group(&self, row_group: &RowGroupEntry) -> Result<Bytes, Error> {
        let range = row_group.range();
        let held = self.with_only(range.clone())?;
        held.check_filled(range.clone(), &held.extents_of(row_group)?)?;
        (held.source).read_at(range.start, (range.end - range.start) as usize)
    }

    /// Checks that `extents` are sound, and are all of `range`.
    fn check_filled(&self, range: Range<u64>, extents: &[Extent]) -> Result<(), Error> {
        let follows = |at, it: &Extent| (it.offset == at).then(|| it.end());
        if extents.iter().try_fold(range.start, follows) != Some(range.end) {
            return Err(Error::damaged(self.id(), "its index leaves bytes out"));
        }
        extents.iter().try_for_each(|it| self.read(*it).map(drop))
    }
}

/// Those of `all` that may have an erased report, and those that cannot. The session index and the root decide that.
fn divide(
    all: Vec<RowGroup>,
    spans: &Spans,
    erased: &BTreeMap<SessionId, u64>,
) -> (Vec<RowGroup>, Vec<RowGroup>) {
    let mut is_touched = vec![false; all.len()];
    for (session, seqs) in spans {
        if let Some(below) = erased.get(session).filter(|it| seqs.start < **it) {
            let [first, last] = [seqs.start, seqs.end.min(*below).saturating_sub(1)]
                .map(|seq| position(&all, (*session, seq), |it| it.entry.first));
            (is_touched.iter_mut().take(last + 1).skip(first)).for_each(|it| *it = true);
        }
    }
    let mut is_touched = is_touched.into_iter();
    all.into_iter()
        .partition(|_| is_touched.next() == Some(true))
}

fn runs_of(mut row_groups: Vec<RowGroup>) -> impl Iterator<Item = Run> {
    row_groups.sort_by_key(|it| it.entry.start);
    let runs = row_groups.chunk_by(|one, next| one.entry.index.end() == next.entry.start);
    Vec::from_iter(runs.map(<[_]>::to_vec)).into_iter()
}

fn bytes_of(row_groups: &[RowGroup]) -> u64 {
    let each = row_groups.iter().map(|it| it.entry.range());
    each.map(|it| it.end - it.start).sum()
}

/// Puts them end to end after the header, and then sorts the list by key. Returns where they end.
fn lay_out(row_groups: &mut [RowGroup]) -> Result<u64, ParquetError> {
    let mut end = HEADER_BYTES as u64;
    for RowGroup { entry, in_footer } in row_groups.iter_mut() {
        let shift = end.wrapping_sub(entry.start);
        (entry.start, entry.index) = (end, entry.index.shifted(shift));
        for column in in_footer.columns_mut() {
            let offset = column.data_page_offset().wrapping_add(shift.cast_signed());
            *column = (column.clone().into_builder())
                .set_data_page_offset(offset)
                .build()?;
        }
        end = entry.index.end();
    }
    row_groups.sort_by_key(|it| it.entry.first);
    Ok(end)
}

/// Takes the erased reports out of the session index. A session's first report that is left is either among the
/// `rewritten`, or the first of its row group.
fn trim(
    spans: &mut Spans,
    erased: &BTreeMap<SessionId, u64>,
    rewritten: &Spans,
    row_groups: &[RowGroup],
) {
    spans.retain_mut(|(session, seqs)| {
        if erased.get(session).is_none_or(|below| *below <= seqs.start) {
            return true;
        }
        let firsts = (rewritten
            .iter()
            .map(|(session, seqs)| (*session, seqs.start)))
        .chain(row_groups.iter().map(|it| it.entry.first));
        let first = firsts.filter(|it| it.0 == *session).min();
        first.inspect(|(_, seq)| seqs.start = *seq).is_some()
    });
}

fn encode_footer(file: FileMetaData, row_groups: Vec<RowGroup>) -> Result<Vec<u8>, ParquetError> {
    let placed = (0..).zip(row_groups).map(|(ordinal, it)| {
        (it.in_footer.into_builder().set_ordinal(ordinal))
            .set_file_offset(it.entry.start.cast_signed())
            .build()
    });
    let (footer, mut bytes) = (
        ParquetMetaData::new(file, placed.collect::<Result<_, _>>()?),
        Vec::new(),
    );
    ParquetMetaDataWriter::new(&mut bytes, &footer).finish()?;
    Ok(bytes)
}
