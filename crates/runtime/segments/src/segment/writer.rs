//! Writes one part of a segment from reports in order, holding one row group in memory.

use std::{
    io::{self, BufWriter, Write},
    ops::Range,
    path::Path,
};

use directory::{Description, PieceId};
use parquet::{errors::ParquetError, file::writer::SerializedFileWriter};
use serde::Serialize;
use wire::{SessionId, ShardId};

use super::{
    columns::{
        self, COLUMNS, Chunk, Codec, MAKING_COLUMNS, PAGE_ROWS, PAYLOAD_COLUMN, SCHEMA,
        SCHEMA_WITH_MAKINGS,
    },
    excerpts::Excerpts,
    index::{Extent, HEADER_BYTES, Header, MAGIC, PageEntry, RowGroupEntry, encode_indexes},
};
use crate::{Key, NewFile, Part, Report, WriteError};

/// Half a megabyte of typical reports, which stays in the processor's cache while it is encoded.
pub const ROW_GROUP_ROWS: usize = 8 * PAGE_ROWS;

/// The library writes 8 kB at a time, which nearly doubles the kernel's work.
const WRITE_BYTES: usize = 256 << 10;

/// Where a part is written. Its header comes first, but is known last.
pub trait Sink: Write + Send {
    fn read_from(&mut self, offset: u64) -> io::Result<Vec<u8>>;
    fn overwrite_start(&mut self, bytes: &[u8]) -> io::Result<()>;
}

impl Sink for Vec<u8> {
    fn read_from(&mut self, offset: u64) -> io::Result<Vec<u8>> {
        Ok(self[offset as usize..].to_vec())
    }

    fn overwrite_start(&mut self, bytes: &[u8]) -> io::Result<()> {
        self[..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}

impl Sink for BufWriter<NewFile> {
    fn read_from(&mut self, offset: u64) -> io::Result<Vec<u8>> {
        self.flush()?;
        let file = self.get_ref().file();
        let mut rest = vec![0; (file.metadata()?.len - offset) as usize];
        file.read_exact_at(&mut rest, offset).map(|()| rest)
    }

    fn overwrite_start(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.get_ref().file().write_all_at(bytes, 0)
    }
}

pub struct Writer<'a, S: Sink> {
    /// For errors.
    folder: &'a Path,
    parquet: SerializedFileWriter<S>,
    root: Vec<RowGroupEntry>,
    last: Option<Key>,
    sessions: Vec<(SessionId, Range<u64>)>,
    row_group_rows: usize,
    /// The open row group's sessions, sequence numbers, dates and clock offsets.
    numbers: [Vec<i64>; PAYLOAD_COLUMN],
    makings: Option<[Vec<i64>; MAKING_COLUMNS]>,
    payloads: Vec<u8>,
    lengths: Vec<i32>,
}

impl<'a> Writer<'a, BufWriter<NewFile>> {
    /// For reports that come from `inputs`.
    pub fn create_for(folder: &'a Path, inputs: &[Part<'_>]) -> Result<Self, WriteError> {
        let file = BufWriter::with_capacity(WRITE_BYTES, NewFile::create(folder)?);
        Self::for_inputs(file, folder, inputs)
    }

    pub fn create(folder: &'a Path) -> Result<Self, WriteError> {
        Self::create_for(folder, &[])
    }

    /// Returns the finished file, for the caller to commit.
    pub fn finish_file(
        self,
        shard: ShardId,
        id: PieceId,
    ) -> Result<(NewFile, Description), WriteError> {
        self.finish(shard, id)
            .map(|(file, description)| (file.into_parts().0, description))
    }
}

impl<'a, S: Sink> Writer<'a, S> {
    pub fn new(sink: S, folder: &'a Path) -> Result<Self, WriteError> {
        Self::with_makings(sink, folder, false)
    }

    /// For reports that come from `inputs`. Every sink gets the same bytes, which a compaction's parity rests on.
    pub fn for_inputs(sink: S, folder: &'a Path, inputs: &[Part<'_>]) -> Result<Self, WriteError> {
        Self::with_makings(sink, folder, inputs.iter().any(Part::has_makings))
    }

    /// It may lack the last few bytes that have been written.
    pub(crate) fn sink_mut(&mut self) -> &mut S {
        self.parquet.inner_mut()
    }

    /// Unless it `has_makings` it keeps none, and is laid out as release 0.1.0 had it.
    pub fn with_makings(sink: S, folder: &'a Path, has_makings: bool) -> Result<Self, WriteError> {
        let schema = if has_makings {
            &SCHEMA_WITH_MAKINGS
        } else {
            &SCHEMA
        };
        let mut parquet =
            SerializedFileWriter::new(sink, schema.root_schema_ptr(), Codec::Plain.properties())
                .map_err(failed(folder))?;
        parquet
            .write_all(&[0; HEADER_BYTES][MAGIC.len()..])
            .map_err(WriteError::at(folder))?;
        Ok(Self {
            folder,
            parquet,
            root: Vec::new(),
            last: None,
            sessions: Vec::new(),
            row_group_rows: ROW_GROUP_ROWS,
            numbers: Default::default(),
            makings: has_makings.then(Default::default),
            payloads: Vec::new(),
            lengths: Vec::new(),
        })
    }

    #[must_use]
    pub fn with_row_group_rows(self, row_group_rows: usize) -> Self {
        Self {
            row_group_rows,
            ..self
        }
    }

    /// Whether `report` comes after all that have been pushed.
    pub fn can_take(&self, report: &Report<&[u8]>) -> bool {
        self.last < Some((report.session, report.seq))
    }

    /// Returns how many bytes this sent to the disk, which is usually none.
    pub fn push(&mut self, report: Report<&[u8]>) -> Result<u64, WriteError> {
        assert!(
            self.can_take(&report),
            "{report:?} is repeated or out of order, so lookups would miss it"
        );
        self.last = Some((report.session, report.seq));
        let next = report.seq.saturating_add(1);
        match self.sessions.last_mut() {
            Some((session, seqs)) if *session == report.session => seqs.end = next,
            _ => self.sessions.push((report.session, report.seq..next)),
        }
        let clock_offset_ms = report.received_ms.wrapping_sub(report.position_ms);
        for (column, number) in self.numbers.iter_mut().zip([
            report.session.0,
            report.seq,
            report.received_ms,
            clock_offset_ms,
        ]) {
            column.push(number.cast_signed());
        }
        if let Some([made_ms, overtaken_by]) = &mut self.makings {
            let age_ms = 1000 * i64::from(report.making.age_s);
            made_ms.push(report.received_ms.cast_signed().wrapping_sub(age_ms));
            overtaken_by.push(report.making.overtaken_by.into());
        }
        self.payloads.extend_from_slice(report.payload);
        self.lengths.push(report.payload.len() as i32);
        if self.lengths.len() < self.row_group_rows {
            return Ok(0);
        }
        self.end_row_group()
    }

    /// Likewise. It does nothing if no report has been pushed since the last.
    pub(super) fn end_row_group(&mut self) -> Result<u64, WriteError> {
        let before = self.offset();
        if !self.lengths.is_empty() {
            self.write_row_group().map_err(failed(self.folder))?;
        }
        Ok(self.offset() - before)
    }

    pub fn finish(self, shard: ShardId, id: PieceId) -> Result<(S, Description), WriteError> {
        let failed = failed(self.folder);
        self.write_ends(shard, id).map_err(failed)
    }

    fn write_ends(mut self, shard: ShardId, id: PieceId) -> Result<(S, Description), ParquetError> {
        if !self.lengths.is_empty() {
            self.write_row_group()?;
        }
        let indexes_offset = self.offset();
        let (indexes, [sessions, root]) =
            encode_indexes(indexes_offset, &self.sessions, &self.root);
        self.parquet.write_all(&indexes)?;
        let mut sink = self.parquet.into_inner()?;
        let footer = Extent::of(&sink.read_from(root.end())?, root.end());
        let header = Header {
            shard,
            id,
            root,
            footer,
            sessions,
            indexes_offset,
            has_makings: self.makings.is_some(),
            is_spliced: false,
        };
        sink.overwrite_start(&header.encode())?;
        Ok((sink, header.description()))
    }

    fn write_row_group(&mut self) -> Result<(), ParquetError> {
        let codec = Codec::best_for(&self.payloads)?;
        let mut chunks = Vec::new();
        for (column, numbers) in self.numbers.iter().enumerate() {
            chunks.push(columns::encode_numbers(column, numbers, codec)?);
        }
        chunks.push(columns::encode_payloads(
            &self.lengths,
            &self.payloads,
            codec,
        )?);

        for (nth, numbers) in self.makings.iter_mut().flatten().enumerate() {
            chunks.push(columns::encode_numbers(COLUMNS + nth, numbers, codec)?);
            numbers.clear();
        }

        let [sessions, seqs, ..] = &self.numbers;
        let mut pages: Vec<PageEntry> = (sessions.chunks(PAGE_ROWS).zip(seqs.chunks(PAGE_ROWS)))
            .map(|(sessions, seqs)| PageEntry {
                first: (
                    SessionId(sessions[0].cast_unsigned()),
                    seqs[0].cast_unsigned(),
                ),
                rows: sessions.len() as u16,
                codec,
                columns: Default::default(),
                makings: None,
            })
            .collect();
        let excerpts = (codec == Codec::Plain)
            .then(|| self.excerpts_of(&chunks))
            .transpose()?;
        self.numbers.iter_mut().for_each(Vec::clear);
        self.lengths.clear();
        self.payloads.clear();

        let (start, mut offset) = (self.offset(), self.offset());
        let mut row_group = self.parquet.next_row_group()?;
        for (column, chunk) in chunks.into_iter().enumerate() {
            assert_eq!(
                chunk.pages.len(),
                pages.len(),
                "the columns' pages must line up"
            );
            for (page, at) in pages.iter_mut().zip(chunk.pages) {
                let extent = match column.checked_sub(COLUMNS) {
                    None => &mut page.columns[column],
                    Some(nth) => &mut page.makings.get_or_insert_default()[nth],
                };
                *extent = Extent::of(&chunk.bytes[at.clone()], offset + at.start as u64);
            }
            offset += chunk.bytes.len() as u64;
            row_group.append_column(&chunk.bytes, chunk.closed)?;
        }
        row_group.close()?;
        let makings = Vec::from_iter(pages.iter().filter_map(|it| it.makings));
        let index = match (&self.makings, excerpts) {
            (Some(_), Some(excerpts)) => self.write_index(&(&pages, makings, excerpts))?,
            (Some(_), None) => self.write_index(&(&pages, makings))?,
            (None, Some(excerpts)) => self.write_index(&(&pages, excerpts))?,
            (None, None) => self.write_index(&pages)?,
        };
        self.root.push(RowGroupEntry {
            first: pages[0].first,
            index,
            start,
        });
        Ok(())
    }

    /// For each page of the open row group, whose `chunks` are about to be written. Each is encoded apart, so that a
    /// lookup parses only its own.
    fn excerpts_of(&self, chunks: &[Chunk]) -> Result<Vec<Vec<u8>>, ParquetError> {
        let before = chunks[..PAYLOAD_COLUMN]
            .iter()
            .map(|it| it.bytes.len() as u64);
        let (chunk, offset) = (&chunks[PAYLOAD_COLUMN], self.offset() + before.sum::<u64>());
        let [sessions, seqs, ..] = &self.numbers;
        let rows = Vec::from_iter((0..self.lengths.len()).map(|row| {
            let session = SessionId(sessions[row].cast_unsigned());
            (
                (session, seqs[row].cast_unsigned()),
                self.lengths[row] as usize,
            )
        }));
        let of_page = |(at, rows): (&Range<usize>, _)| {
            let body =
                columns::body_of(PAYLOAD_COLUMN, chunk.bytes.slice(at.clone()), Codec::Plain)?;
            let excerpts = Excerpts::of(&body, offset + (at.end - body.len()) as u64, rows);
            Ok(postcard::to_stdvec(&excerpts).expect("a Vec takes any length"))
        };
        chunk
            .pages
            .iter()
            .zip(rows.chunks(PAGE_ROWS))
            .map(of_page)
            .collect()
    }

    fn write_index(&mut self, entries: &impl Serialize) -> io::Result<Extent> {
        let bytes = postcard::to_stdvec(entries).expect("a Vec takes any length");
        let extent = Extent::of(&bytes, self.offset());
        self.parquet.write_all(&bytes)?;
        Ok(extent)
    }

    fn offset(&self) -> u64 {
        self.parquet.bytes_written() as u64
    }
}

/// Digs out the system's own error, by which the caller tells a full disk from a broken one.
fn failed(folder: &Path) -> impl FnOnce(ParquetError) -> WriteError + '_ {
    |error| {
        let source = match error {
            ParquetError::External(cause) => cause
                .downcast()
                .map_or_else(io::Error::other, |cause| *cause),
            other => io::Error::other(other),
        };
        WriteError::at(folder)(source)
    }
}
