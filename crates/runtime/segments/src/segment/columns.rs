//! The Parquet schema, and the way from values to pages and back.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    column::{
        page::{self, CompressedPage, PageMetadata, PageReader, PageWriter},
        reader::ColumnReaderImpl,
        writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer},
    },
    data_type::{DataType, Int32Type, Int64Type},
    errors::{ParquetError, Result},
    file::{
        metadata::{ColumnChunkMetaData, ColumnChunkMetaDataBuilder, SortingColumn},
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        serialized_reader::SerializedPageReader,
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::{
        parser::parse_message_type,
        types::{ColumnDescPtr, SchemaDescriptor},
    },
};
use serde::{Deserialize, Serialize};
use wire::{Making, SessionId};

use crate::{Key, Report};

pub const COLUMNS: usize = 5;
pub const PAYLOAD_COLUMN: usize = 4;
/// These follow the others, in a part that has any report with a [`Making`].
pub const MAKING_COLUMNS: usize = 2;

/// The delta encoding puts one value in the page's header and pads the rest to whole blocks, so this
/// wastes nothing. It is about 60 kB of typical reports, which is what one lookup reads.
pub const PAGE_ROWS: usize = 513;

/// Twice what a page of the longest reports has.
const MAX_PAGE_BYTES: u64 = (2 * PAGE_ROWS * wire::MAX_REPORT_BYTES) as u64;

const ZSTD_LEVEL: i32 = 1;
/// Several of the longest reports, and a hundredth of a typical row group.
const SAMPLE_BYTES: usize = 4 << 10;

/// A position is `received_ms - clock_offset_ms`. The offset hardly ever changes, so it takes no room.
/// Table formats need field ids, and have no unsigned integers. All of a shard's sessions have one sign.
const FIELDS: &str = "
    required int64 session = 1;
    required int64 seq = 2;
    required int64 received_ms = 3;
    required int64 clock_offset_ms = 4;
    required binary payload = 5;";
const MAKING_FIELDS: &str = "
    required int64 made_ms = 6;
    required int64 overtaken_by = 7;";

pub static SCHEMA: LazyLock<SchemaDescriptor> =
    LazyLock::new(|| schema(&format!("message report {{ {FIELDS} }}")));
pub static SCHEMA_WITH_MAKINGS: LazyLock<SchemaDescriptor> =
    LazyLock::new(|| schema(&format!("message report {{ {FIELDS} {MAKING_FIELDS} }}")));

/// Never in a file: see [`encode_payloads`].
static LENGTHS: LazyLock<SchemaDescriptor> =
    LazyLock::new(|| schema("message of { required int32 length; }"));

fn schema(text: &str) -> SchemaDescriptor {
    SchemaDescriptor::new(Arc::new(
        parse_message_type(text).expect("the schema is a constant"),
    ))
}

/// How a row group's pages are stored.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Plain,
    Zstd,
}

impl Codec {
    /// Tries the start of a row group's payloads, so that those which vehicles have compressed or
    /// encrypted themselves cost next to nothing.
    pub fn best_for(payloads: &[u8]) -> Result<Self> {
        let sample = &payloads[..payloads.len().min(SAMPLE_BYTES)];
        let pays =
            zstd::bulk::compress(sample, ZSTD_LEVEL)?.len() < sample.len() - sample.len() / 8;
        Ok(if pays { Self::Zstd } else { Self::Plain })
    }

    pub fn properties(self) -> WriterPropertiesPtr {
        static PLAIN: LazyLock<WriterPropertiesPtr> = LazyLock::new(|| properties(Codec::Plain));
        static ZSTD: LazyLock<WriterPropertiesPtr> = LazyLock::new(|| properties(Codec::Zstd));
        match self {
            Self::Plain => PLAIN.clone(),
            Self::Zstd => ZSTD.clone(),
        }
    }

    fn compression(self) -> Compression {
        match self {
            Self::Plain => Compression::UNCOMPRESSED,
            Self::Zstd => {
                Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL).expect("the level is a constant"))
            }
        }
    }
}

fn properties(codec: Codec) -> WriterPropertiesPtr {
    let ascending = |column_idx| SortingColumn {
        column_idx,
        descending: false,
        nulls_first: false,
    };
    let properties = WriterProperties::builder()
        .set_sorting_columns(Some(vec![ascending(0), ascending(1)]))
        .set_compression(codec.compression())
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::DELTA_BINARY_PACKED)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        // Only the count of rows may end a page, or the columns' pages would not line up.
        .set_write_batch_size(PAGE_ROWS)
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_data_page_size_limit(usize::MAX);
    Arc::new(properties.build())
}

/// One column of a row group, encoded.
pub struct Chunk {
    pub bytes: Bytes,
    /// Where each page lies in `bytes`.
    pub pages: Vec<Range<usize>>,
    pub closed: ColumnCloseResult,
}

pub fn encode_numbers(column: usize, numbers: &[i64], codec: Codec) -> Result<Chunk> {
    encode::<Int64Type>(SCHEMA_WITH_MAKINGS.column(column), numbers, codec)
}

/// A page of this encoding is its values' lengths as a page of integers, and then their bytes end to
/// end, as `payloads` already has them. Given the values one by one, the library would count references
/// to each and copy it three more times.
pub fn encode_payloads(lengths: &[i32], mut payloads: &[u8], codec: Codec) -> Result<Chunk> {
    let encoded_lengths = encode::<Int32Type>(LENGTHS.column(0), lengths, Codec::Plain)?.bytes;
    let mut sink = TrackedWrite::new(Vec::with_capacity(
        encoded_lengths.len() * 2 + payloads.len(),
    ));
    let mut writer = SerializedPageWriter::new(&mut sink);
    let mut pages = Vec::new();
    let mut zstd = (codec == Codec::Zstd)
        .then(|| zstd::bulk::Compressor::new(ZSTD_LEVEL))
        .transpose()?;
    let mut uncompressed_bytes = 0;
    let prefixes = pages_in(LENGTHS.column(0), encoded_lengths)?;
    for (prefix, lengths) in prefixes.zip(lengths.chunks(PAGE_ROWS)) {
        let bytes;
        (bytes, payloads) = payloads.split_at(lengths.iter().sum::<i32>() as usize);
        let mut buf = [prefix?.buffer(), bytes].concat();
        let page_bytes = buf.len();
        if let Some(zstd) = &mut zstd {
            buf = zstd.compress(&buf)?;
        }
        let page = page::Page::DataPage {
            buf: buf.into(),
            num_values: lengths.len() as u32,
            encoding: Encoding::DELTA_LENGTH_BYTE_ARRAY,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let written = writer.write_page(CompressedPage::new(page, page_bytes))?;
        pages.push(written.offset as usize..(written.offset + written.bytes_written) as usize);
        uncompressed_bytes += written.uncompressed_size as i64;
    }
    let bytes = Bytes::from(sink.into_inner()?);
    let metadata = whole_chunk(SCHEMA.column(PAYLOAD_COLUMN), &bytes, codec)
        .set_total_uncompressed_size(uncompressed_bytes)
        .set_encodings(vec![Encoding::DELTA_LENGTH_BYTE_ARRAY])
        .set_num_values(lengths.len() as i64)
        .build()?;
    let closed = ColumnCloseResult {
        bytes_written: bytes.len() as u64,
        rows_written: lengths.len() as u64,
        metadata,
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    Ok(Chunk {
        bytes,
        pages,
        closed,
    })
}

fn encode<T: DataType>(column: ColumnDescPtr, values: &[T::T], codec: Codec) -> Result<Chunk> {
    let mut sink = TrackedWrite::new(Vec::with_capacity(size_of_val(values)));
    let writer = get_column_writer(
        column,
        codec.properties(),
        Box::new(SerializedPageWriter::new(&mut sink)),
    );
    let mut writer = get_typed_column_writer::<T>(writer);
    writer.write_batch(values, None, None)?;
    let mut closed = writer.close()?;
    // Taken, because our own index stands in for it in the file.
    let offset_index = closed
        .offset_index
        .take()
        .expect("the properties leave the offset index on");
    let locations = offset_index.page_locations().iter();
    let pages = locations
        .map(|at| at.offset as usize..at.offset as usize + at.compressed_page_size as usize);
    Ok(Chunk {
        bytes: sink.into_inner()?.into(),
        pages: pages.collect(),
        closed,
    })
}

/// Some of a page's rows, and their payloads.
pub type Excerpt = (Range<usize>, Bytes);

/// The same rows of every column, decoded.
#[derive(Default)]
pub struct Page {
    sessions: Vec<i64>,
    seqs: Vec<i64>,
    received_ms: Vec<i64>,
    clock_offsets_ms: Vec<i64>,
    /// Empty if its part has no such columns.
    makings: Vec<Making>,
    /// The rows whose payloads it has. It counts from the first of those, and shows no others.
    held: Range<usize>,
    /// End to end, each from its place in `offsets` to the next.
    payloads: Bytes,
    offsets: Vec<usize>,
}

impl Page {
    /// The library panics at some false pages, and a peer that lies can give one a true checksum.
    ///
    /// With an `excerpt`, the last of `columns` is only the payloads' lengths, and the page has only those rows.
    pub(super) fn decode(
        columns: [Bytes; COLUMNS],
        excerpt: Option<Excerpt>,
        rows: usize,
        codec: Codec,
    ) -> Result<Self> {
        host::thread::catch_panic(|| Self::decode_or_panic(columns, excerpt, rows, codec))
            .unwrap_or_else(|| Err(ParquetError::General("a page makes no sense".into())))
    }

    fn decode_or_panic(
        columns: [Bytes; COLUMNS],
        excerpt: Option<Excerpt>,
        rows: usize,
        codec: Codec,
    ) -> Result<Self> {
        let [sessions, seqs, received_ms, clock_offsets_ms, last] = columns;
        let (lengths, (held, payloads)) = match excerpt {
            Some(excerpt) => (last, excerpt),
            None => body_of(PAYLOAD_COLUMN, last, codec).map(|it| (it.clone(), (0..rows, it)))?,
        };
        let lengths = values_in::<Int32Type>(LENGTHS.column(0), lengths, rows)?;
        let offsets = (lengths.get(held.clone()))
            .and_then(|lengths| offsets_of(lengths, payloads.len()))
            .ok_or_else(|| {
                ParquetError::General("a page's payloads are not of the lengths given".into())
            })?;
        Ok(Self {
            sessions: decode::<Int64Type>(0, sessions, rows, codec)?,
            seqs: decode::<Int64Type>(1, seqs, rows, codec)?,
            received_ms: decode::<Int64Type>(2, received_ms, rows, codec)?,
            clock_offsets_ms: decode::<Int64Type>(3, clock_offsets_ms, rows, codec)?,
            makings: Vec::new(),
            held,
            payloads,
            offsets,
        })
    }

    pub(super) fn decode_makings(
        &mut self,
        columns: [Bytes; MAKING_COLUMNS],
        codec: Codec,
    ) -> Result<()> {
        let ([made_ms, overtaken_by], rows) = (columns, self.seqs.len());
        let [made_ms, overtaken_by] = [(0, made_ms), (1, overtaken_by)].map(|(nth, page)| {
            host::thread::catch_panic(|| decode::<Int64Type>(COLUMNS + nth, page, rows, codec))
                .unwrap_or_else(|| Err(ParquetError::General("a page makes no sense".into())))
        });
        let rows = self.received_ms.iter().zip(made_ms?).zip(overtaken_by?);
        self.makings = Vec::from_iter(rows.map(|((received_ms, made_ms), overtaken_by)| Making {
            age_s: (received_ms.wrapping_sub(made_ms) / 1000) as u32,
            overtaken_by: overtaken_by as u32,
        }));
        Ok(())
    }

    pub fn key(&self, nth: usize) -> Option<Key> {
        let row = self.held.clone().nth(nth)?;
        Some((
            SessionId(self.sessions[row].cast_unsigned()),
            self.seqs[row].cast_unsigned(),
        ))
    }

    pub fn report(&self, nth: usize) -> Option<Report<&[u8]>> {
        let ((session, seq), row) = (self.key(nth)?, self.held.start + nth);
        let received_ms = self.received_ms[row].cast_unsigned();
        let position_ms = received_ms.wrapping_sub_signed(self.clock_offsets_ms[row]);
        Some(Report {
            session,
            seq,
            position_ms,
            received_ms,
            making: self.makings.get(row).copied().unwrap_or_default(),
            payload: &self.payloads[self.offsets[nth]..self.offsets[nth + 1]],
        })
    }
}

/// Of each of a page's rows, from its columns of numbers alone.
pub fn keys_and_positions(
    numbers: [Bytes; PAYLOAD_COLUMN],
    rows: usize,
    codec: Codec,
) -> Result<Vec<(Key, u64)>> {
    let [sessions, seqs, dates, offsets] = std::array::from_fn(|column| {
        host::thread::catch_panic(|| {
            decode::<Int64Type>(column, numbers[column].clone(), rows, codec)
        })
        .unwrap_or_else(|| Err(ParquetError::General("a page makes no sense".into())))
    });
    let keys = sessions?.into_iter().zip(seqs?);
    let keys = keys.map(|(session, seq)| (SessionId(session.cast_unsigned()), seq.cast_unsigned()));
    let positions = dates?.into_iter().zip(offsets?);
    let positions = positions.map(|(date, offset)| date.wrapping_sub(offset).cast_unsigned());
    Ok(keys.zip(positions).collect())
}

fn decode<T: DataType>(column: usize, page: Bytes, rows: usize, codec: Codec) -> Result<Vec<T::T>> {
    values_in::<T>(
        SCHEMA_WITH_MAKINGS.column(column),
        body_of(column, page, codec)?,
        rows,
    )
}

/// The library is not left to decompress it, since it would go on for as long as the page's header claims, up to 2 GiB.
pub fn body_of(column: usize, page: Bytes, codec: Codec) -> Result<Bytes> {
    let page = pages_in(SCHEMA_WITH_MAKINGS.column(column), page)?.get_next_page()?;
    let page = page.ok_or_else(|| ParquetError::General("a page is missing".into()))?;
    let body = page.buffer();
    if codec == Codec::Plain {
        return Ok(body.clone());
    }
    let claimed = zstd::zstd_safe::get_frame_content_size(body).ok().flatten();
    let room = claimed.unwrap_or(u64::MAX).min(MAX_PAGE_BYTES);
    Ok(zstd::bulk::decompress(body, room as usize)?.into())
}

/// Where each payload begins, and where the last ends. Asked for the values, the library would count a reference to each,
/// which was a seventh of the cost of a lookup.
fn offsets_of(lengths: &[i32], end: usize) -> Option<Vec<usize>> {
    // From the end, since the library does not say where the lengths stop.
    let mut offsets = vec![end; lengths.len() + 1];
    for (row, length) in lengths.iter().enumerate().rev() {
        offsets[row] = offsets[row + 1].checked_sub(*length as usize)?;
    }
    Some(offsets)
}

/// Hands a page that is already in memory to the library's decoder.
struct OnePage(Option<page::Page>);

impl Iterator for OnePage {
    type Item = Result<page::Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageReader for OnePage {
    fn get_next_page(&mut self) -> Result<Option<page::Page>> {
        Ok(self.0.take())
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Ok(self.0.as_ref().map(|page| PageMetadata {
            num_rows: None,
            num_levels: Some(page.num_values() as usize),
            is_dict: false,
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0 = None;
        Ok(())
    }
}

/// A page's own header is not asked what kind it is, since the library would set aside room for whatever that claims.
fn values_in<T: DataType>(column: ColumnDescPtr, body: Bytes, rows: usize) -> Result<Vec<T::T>> {
    let pages = Box::new(OnePage(Some(page::Page::DataPage {
        buf: body,
        num_values: rows as u32,
        encoding: Encoding::DELTA_BINARY_PACKED,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    })));
    let mut values = Vec::with_capacity(rows);
    let mut reader = ColumnReaderImpl::<T>::new(column, pages);
    reader.read_records(rows, None, None, &mut values)?;
    if values.len() != rows {
        return Err(ParquetError::General(format!(
            "a page of {rows} rows holds {}",
            values.len()
        )));
    }
    Ok(values)
}

/// Reads any run of a column's pages, by presenting it to the library as a whole column chunk. It decompresses none.
fn pages_in(column: ColumnDescPtr, bytes: Bytes) -> Result<SerializedPageReader<Bytes>> {
    let chunk = whole_chunk(column, &bytes, Codec::Plain).build()?;
    // The count of rows is used only beside a list of page locations.
    SerializedPageReader::new(Arc::new(bytes), &chunk, 0, None)
}

fn whole_chunk(column: ColumnDescPtr, bytes: &[u8], codec: Codec) -> ColumnChunkMetaDataBuilder {
    ColumnChunkMetaData::builder(column)
        .set_compression(codec.compression())
        .set_data_page_offset(0)
        .set_total_compressed_size(bytes.len() as i64)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_short_page_cannot_unpack_to_far_more_than_the_longest_reports() {
        let is_read = |report_bytes: usize| {
            let (lengths, payloads) = (
                [report_bytes as i32; PAGE_ROWS],
                vec![7; report_bytes * PAGE_ROWS],
            );
            let columns = std::array::from_fn(|column| match column {
                PAYLOAD_COLUMN => encode_payloads(&lengths, &payloads, Codec::Zstd),
                _ => encode_numbers(column, &[0; PAGE_ROWS], Codec::Zstd),
            });
            Page::decode(
                columns.map(|it| it.unwrap().bytes),
                None,
                PAGE_ROWS,
                Codec::Zstd,
            )
            .is_ok()
        };

        assert!(is_read(wire::MAX_REPORT_BYTES));
        assert!(!is_read(10 * wire::MAX_REPORT_BYTES));
    }

    /// Checksums find damage, but a peer that lies can give a page of its own with a true one.
    #[test]
    fn no_false_page_crashes_its_reader() {
        const ROWS: usize = 200;
        let mut rng = StdRng::seed_from_u64(0);
        for codec in [Codec::Plain, Codec::Zstd] {
            let numbers = Vec::from_iter((0..ROWS).map(|_| rng.random_range(0..1000)));
            let real: [Bytes; COLUMNS] = std::array::from_fn(|column| match column {
                PAYLOAD_COLUMN => {
                    encode_payloads(&[1; ROWS], &[7; ROWS], codec)
                        .unwrap()
                        .bytes
                }
                _ => encode_numbers(column, &numbers, codec).unwrap().bytes,
            });
            assert!(Page::decode(real.clone(), None, ROWS, codec).is_ok());
            for _ in 0..20_000 {
                let (mut columns, column) = (real.clone(), rng.random_range(0..COLUMNS));
                let mut page = columns[column].to_vec();
                for _ in 0..rng.random_range(1..3) {
                    let (at, mut number) = (rng.random_range(0..page.len().min(48)), Vec::new());
                    let far = rng.random::<u64>() >> rng.random_range(0..64);
                    postcard::to_io(
                        &(1_u64 << far.leading_zeros().min(63) | far & 1),
                        &mut number,
                    )
                    .unwrap();
                    match rng.random() {
                        true => drop(page.splice(at..=at, number)),
                        false => page[at] = rng.random(),
                    }
                }
                columns[column] = page.into();
                if let Ok(page) = Page::decode(columns, None, ROWS, codec) {
                    (0..ROWS).for_each(|row| _ = page.report(row));
                }
            }
        }
    }
}
