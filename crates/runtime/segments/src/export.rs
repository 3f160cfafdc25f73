//! A Parquet file for other people's tools. Unlike a segment it takes reports in any order, and gives
//! sessions and times as people see them elsewhere: in hex, and as timestamps.

use std::{io::Write, sync::Arc};

use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    data_type::{BoolType, ByteArray, ByteArrayType, DataType, Int64Type},
    errors::Result,
    file::{
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::parser::parse_message_type,
};

use wire::SessionId;

const SCHEMA: &str = "message report {
    required binary session (STRING);
    optional binary name (STRING);
    required int64 seq;
    required int64 received (TIMESTAMP(MILLIS, true));
    required binary payload;
    required boolean perhaps_incomplete;
    required int64 made (TIMESTAMP(MILLIS, true));
}";

/// What DuckDB gives to each of its threads. It is all that is held in memory.
const ROW_GROUP_ROWS: usize = 122_880;
/// Long payloads end a row group sooner.
const ROW_GROUP_PAYLOAD_BYTES: usize = 32 << 20;

/// The fastest, since one thread compresses all that every shard's reader fetches.
const ZSTD_LEVEL: i32 = 1;

pub struct Export<W: Write + Send> {
    parquet: SerializedFileWriter<W>,
    sessions: Vec<ByteArray>,
    /// Of the rows that have one. Those have definition level 1.
    names: Vec<ByteArray>,
    name_levels: Vec<i16>,
    seqs: Vec<i64>,
    received_ms: Vec<i64>,
    made_ms: Vec<i64>,
    payloads: Vec<ByteArray>,
    payload_bytes: usize,
    flags: Vec<bool>,
}

impl<W: Write + Send> Export<W> {
    /// Its pages are compressed with zstd.
    pub fn new(out: W) -> Result<Self> {
        Self::with(out, Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL)?))
    }

    pub fn uncompressed(out: W) -> Result<Self> {
        Self::with(out, Compression::UNCOMPRESSED)
    }

    fn with(out: W, compression: Compression) -> Result<Self> {
        let properties = WriterProperties::builder()
            .set_compression(compression)
            .set_dictionary_enabled(false)
            .set_column_encoding("session".into(), Encoding::DELTA_BYTE_ARRAY)
            .set_column_encoding("name".into(), Encoding::DELTA_BYTE_ARRAY)
            .set_column_encoding("made".into(), Encoding::DELTA_BINARY_PACKED)
            .set_column_encoding("seq".into(), Encoding::DELTA_BINARY_PACKED)
            .set_column_encoding("received".into(), Encoding::DELTA_BINARY_PACKED);
        let parquet = SerializedFileWriter::new(
            out,
            Arc::new(parse_message_type(SCHEMA)?),
            Arc::new(properties.build()),
        )?;
        Ok(Self {
            parquet,
            sessions: vec![],
            names: vec![],
            name_levels: vec![],
            seqs: vec![],
            received_ms: vec![],
            made_ms: vec![],
            payloads: vec![],
            payload_bytes: 0,
            flags: vec![],
        })
    }

    pub fn push(
        &mut self,
        session: SessionId,
        name: Option<&str>,
        seq: u64,
        [made_ms, received_ms]: [u64; 2],
        payload: &[u8],
        perhaps_incomplete: bool,
    ) -> Result<()> {
        self.sessions.push(session.to_string().into_bytes().into());
        self.names.extend(name.map(ByteArray::from));
        self.name_levels.push(name.is_some().into());
        self.seqs.push(seq.cast_signed());
        self.received_ms.push(received_ms.cast_signed());
        self.made_ms.push(made_ms.cast_signed());
        // A copy, since a slice would keep its whole page in memory.
        self.payloads.push(payload.to_vec().into());
        self.payload_bytes += payload.len();
        self.flags.push(perhaps_incomplete);
        if self.seqs.len() == ROW_GROUP_ROWS || self.payload_bytes >= ROW_GROUP_PAYLOAD_BYTES {
            self.write_row_group()
        } else {
            Ok(())
        }
    }

    /// Adds to the file's metadata.
    pub fn annotate(&mut self, key: &str, value: impl ToString) {
        let pair = parquet::file::metadata::KeyValue::new(key.into(), value.to_string());
        self.parquet.append_key_value_metadata(pair);
    }

    pub fn finish(mut self) -> Result<W> {
        if !self.seqs.is_empty() {
            self.write_row_group()?;
        }
        self.parquet.into_inner()
    }

    fn write_row_group(&mut self) -> Result<()> {
        let mut row_group = self.parquet.next_row_group()?;
        write_column::<ByteArrayType, _>(&mut row_group, &mut self.sessions, None)?;
        write_column::<ByteArrayType, _>(&mut row_group, &mut self.names, Some(&self.name_levels))?;
        self.name_levels.clear();
        self.payload_bytes = 0;
        write_column::<Int64Type, _>(&mut row_group, &mut self.seqs, None)?;
        write_column::<Int64Type, _>(&mut row_group, &mut self.received_ms, None)?;
        write_column::<ByteArrayType, _>(&mut row_group, &mut self.payloads, None)?;
        write_column::<BoolType, _>(&mut row_group, &mut self.flags, None)?;
        write_column::<Int64Type, _>(&mut row_group, &mut self.made_ms, None)?;
        row_group.close().map(drop)
    }
}

fn write_column<T: DataType, W: Write + Send>(
    row_group: &mut SerializedRowGroupWriter<'_, W>,
    values: &mut Vec<T::T>,
    levels: Option<&[i16]>,
) -> Result<()> {
    let mut column = row_group
        .next_column()?
        .expect("the schema has a column for each list");
    column.typed::<T>().write_batch(values, levels, None)?;
    values.clear();
    column.close()
}
