//! The Parquet schema, and the way from values to pages and back.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::{
    basic::Encoding,
    column::{
        reader::ColumnReaderImpl,
        writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer},
    },
    data_type::{ByteArray, ByteArrayType, DataType, Int64Type},
    errors::{ParquetError, Result},
    file::{
        metadata::{ColumnChunkMetaData, SortingColumn},
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        serialized_reader::SerializedPageReader,
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::{parser::parse_message_type, types::SchemaDescriptor},
};
use wire::SessionId;

use super::index::Key;
use crate::Report;

pub const COLUMNS: usize = 4;
pub const PAYLOAD_COLUMN: usize = 3;

/// The delta encoding puts one value in the page's header and pads the rest to whole blocks, so this
/// wastes nothing. It is about 60 kB of typical reports, which is what one lookup reads.
pub const PAGE_ROWS: usize = 513;

pub static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let schema = "message report {
        required int64 session (INTEGER(64, false));
        required int64 seq;
        required int64 received_ms;
        required binary payload;
    }";
    SchemaDescriptor::new(Arc::new(parse_message_type(schema).expect("the schema is a constant")))
});

pub static PROPERTIES: LazyLock<WriterPropertiesPtr> = LazyLock::new(|| {
    let ascending = |column_idx| SortingColumn { column_idx, descending: false, nulls_first: false };
    let properties = WriterProperties::builder()
        .set_sorting_columns(Some(vec![ascending(0), ascending(1)]))
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::DELTA_BINARY_PACKED)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_column_encoding("payload".into(), Encoding::DELTA_LENGTH_BYTE_ARRAY)
        .set_column_statistics_enabled("payload".into(), EnabledStatistics::None)
        // Only the count of rows may end a page, or the columns' pages would not line up.
        .set_write_batch_size(PAGE_ROWS)
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_data_page_size_limit(usize::MAX);
    Arc::new(properties.build())
});

/// Encodes one column of a row group. The result's offset index locates each page in the bytes.
pub fn encode<T: DataType>(
    column: usize,
    values: &[T::T],
    expected_bytes: usize,
) -> Result<(Bytes, ColumnCloseResult)> {
    let mut sink = TrackedWrite::new(Vec::with_capacity(expected_bytes));
    let pages = Box::new(SerializedPageWriter::new(&mut sink));
    let writer = get_column_writer(SCHEMA.column(column), PROPERTIES.clone(), pages);
    let mut writer = get_typed_column_writer::<T>(writer);
    writer.write_batch(values, None, None)?;
    let closed = writer.close()?;
    Ok((sink.into_inner()?.into(), closed))
}

/// The same rows of every column, decoded.
#[derive(Default)]
pub struct Page {
    sessions: Vec<i64>,
    seqs: Vec<i64>,
    received_ms: Vec<i64>,
    payloads: Vec<ByteArray>,
}

impl Page {
    pub(super) fn decode(columns: [Bytes; COLUMNS], rows: usize) -> Result<Self> {
        let [sessions, seqs, received_ms, payloads] = columns;
        Ok(Self {
            sessions: decode::<Int64Type>(0, sessions, rows)?,
            seqs: decode::<Int64Type>(1, seqs, rows)?,
            received_ms: decode::<Int64Type>(2, received_ms, rows)?,
            payloads: decode::<ByteArrayType>(PAYLOAD_COLUMN, payloads, rows)?,
        })
    }

    pub fn key(&self, row: usize) -> Option<Key> {
        Some((SessionId(self.sessions.get(row)?.cast_unsigned()), self.seqs[row].cast_unsigned()))
    }

    pub fn report(&self, row: usize) -> Option<Report<&[u8]>> {
        let (session, seq) = self.key(row)?;
        let received_ms = self.received_ms[row].cast_unsigned();
        Some(Report { session, seq, received_ms, payload: self.payloads[row].data() })
    }

    pub fn reports(&self) -> impl Iterator<Item = Report<&[u8]>> {
        (0..).map_while(|row| self.report(row))
    }
}

/// Decodes one page by presenting it to the library as a whole column chunk.
fn decode<T: DataType>(column: usize, page: Bytes, rows: usize) -> Result<Vec<T::T>> {
    let chunk = ColumnChunkMetaData::builder(SCHEMA.column(column))
        .set_data_page_offset(0)
        .set_total_compressed_size(page.len() as i64)
        .build()?;
    let pages = SerializedPageReader::new(Arc::new(page), &chunk, rows, None)?;
    let mut values = Vec::with_capacity(rows);
    let mut reader = ColumnReaderImpl::<T>::new(SCHEMA.column(column), Box::new(pages));
    reader.read_records(rows, None, None, &mut values)?;
    if values.len() != rows {
        return Err(ParquetError::General(format!("a page of {rows} rows holds {}", values.len())));
    }
    Ok(values)
}
