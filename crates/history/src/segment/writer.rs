//! Writes a segment from reports in order, holding one row group in memory.

use std::{io, mem, os::unix::fs::FileExt, path::Path};

use bytes::Bytes;
use parquet::{
    data_type::{ByteArray, ByteArrayType, Int64Type},
    errors::ParquetError,
    file::writer::SerializedFileWriter,
};
use serde::Serialize;
use wire::{SessionId, ShardId};

use super::{
    columns::{self, PAGE_ROWS, PAYLOAD_COLUMN, PROPERTIES, SCHEMA},
    index::{Extent, HEADER_BYTES, Header, Key, MAGIC, PageEntry, RowGroupEntry},
};
use crate::{CutRange, NewFile, Report, WriteError};

/// About 2 MB of typical reports, and 17 MB of the longest.
const ROW_GROUP_ROWS: usize = 32 * PAGE_ROWS;

pub struct Writer<'a> {
    folder: &'a Path,
    parquet: SerializedFileWriter<NewFile>,
    root: Vec<RowGroupEntry>,
    last: Option<Key>,
    /// The open row group's sessions, sequence numbers and times.
    numbers: [Vec<i64>; PAYLOAD_COLUMN],
    payloads: Vec<u8>,
    payload_ends: Vec<usize>,
}

impl<'a> Writer<'a> {
    pub fn create(folder: &'a Path) -> Result<Self, WriteError> {
        let file = NewFile::create(folder)?;
        let mut parquet = SerializedFileWriter::new(file, SCHEMA.root_schema_ptr(), PROPERTIES.clone())
            .map_err(failed(folder))?;
        parquet.write_all(&[0; HEADER_BYTES][MAGIC.len()..]).map_err(WriteError::at(folder))?;
        Ok(Self {
            folder,
            parquet,
            root: Vec::new(),
            last: None,
            numbers: Default::default(),
            payloads: Vec::new(),
            payload_ends: Vec::new(),
        })
    }

    /// Returns how many bytes this sent to the disk, which is usually none.
    pub fn push(&mut self, report: Report<&[u8]>) -> Result<u64, WriteError> {
        let key = Some((report.session, report.seq));
        assert!(self.last < key, "{report:?} is repeated or out of order, so lookups would miss it");
        self.last = key;
        for (column, number) in
            self.numbers.iter_mut().zip([report.session.0, report.seq, report.received_ms])
        {
            column.push(number.cast_signed());
        }
        self.payloads.extend_from_slice(report.payload);
        self.payload_ends.push(self.payloads.len());
        if self.payload_ends.len() < ROW_GROUP_ROWS {
            return Ok(0);
        }
        let before = self.offset();
        self.write_row_group().map_err(failed(self.folder))?;
        Ok(self.offset() - before)
    }

    /// Returns the finished file, for the caller to commit, and its length.
    pub fn finish(self, shard: ShardId, cuts: CutRange) -> Result<(NewFile, u64), WriteError> {
        let failed = failed(self.folder);
        self.write_ends(shard, cuts).map_err(failed)
    }

    fn write_ends(mut self, shard: ShardId, cuts: CutRange) -> Result<(NewFile, u64), ParquetError> {
        if !self.payload_ends.is_empty() {
            self.write_row_group()?;
        }
        let root = mem::take(&mut self.root);
        let root = self.write_index(&root)?;
        let new = self.parquet.into_inner()?;
        let bytes = new.file().metadata()?.len();
        let mut footer = vec![0; (bytes - root.end()) as usize];
        new.file().read_exact_at(&mut footer, root.end())?;
        let header = Header { shard, cuts, root, footer: Extent::of(&footer, root.end()) };
        new.file().write_all_at(&header.encode(), 0)?;
        Ok((new, bytes))
    }

    fn write_row_group(&mut self) -> Result<(), ParquetError> {
        let mut chunks = Vec::new();
        for (column, numbers) in self.numbers.iter().enumerate() {
            chunks.push(columns::encode::<Int64Type>(column, numbers, size_of_val(&numbers[..]))?);
        }
        let payloads = Bytes::from(mem::take(&mut self.payloads));
        let mut start = 0;
        let values: Vec<ByteArray> = self
            .payload_ends
            .drain(..)
            .map(|end| payloads.slice(mem::replace(&mut start, end)..end).into())
            .collect();
        chunks.push(columns::encode::<ByteArrayType>(
            PAYLOAD_COLUMN,
            &values,
            payloads.len() + 4 * values.len(),
        )?);
        drop(values);
        // No slice is left, so this takes the buffer back without a copy.
        self.payloads = payloads.into();
        self.payloads.clear();

        let [sessions, seqs, _] = &self.numbers;
        let mut pages: Vec<PageEntry> = (sessions.chunks(PAGE_ROWS).zip(seqs.chunks(PAGE_ROWS)))
            .map(|(sessions, seqs)| PageEntry {
                first: (SessionId(sessions[0].cast_unsigned()), seqs[0].cast_unsigned()),
                rows: sessions.len() as u16,
                columns: Default::default(),
            })
            .collect();
        self.numbers.iter_mut().for_each(Vec::clear);

        let mut offset = self.offset();
        let mut row_group = self.parquet.next_row_group()?;
        for (column, (chunk, mut closed)) in chunks.into_iter().enumerate() {
            let offset_index = closed.offset_index.take().expect("the properties leave the offset index on");
            assert_eq!(offset_index.page_locations().len(), pages.len(), "the columns' pages must line up");
            for (page, location) in pages.iter_mut().zip(offset_index.page_locations()) {
                let bytes = &chunk[location.offset as usize..][..location.compressed_page_size as usize];
                page.columns[column] = Extent::of(bytes, offset + location.offset as u64);
            }
            offset += chunk.len() as u64;
            row_group.append_column(&chunk, closed)?;
        }
        row_group.close()?;
        let index = self.write_index(&pages)?;
        self.root.push(RowGroupEntry { first: pages[0].first, index });
        Ok(())
    }

    fn write_index(&mut self, entries: &[impl Serialize]) -> io::Result<Extent> {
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
            ParquetError::External(cause) => cause.downcast().map_or_else(io::Error::other, |cause| *cause),
            other => io::Error::other(other),
        };
        WriteError::at(folder)(source)
    }
}
