//! What a part's Parquet footer says of its reports, for a table that lists the part.

use std::ops::RangeInclusive;

use bytes::Bytes;
use parquet::{
    errors::Result,
    file::{
        metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData},
        statistics,
    },
};

/// A part is longer than this if and only if it has a report, since one row group takes more than this to describe.
pub const MAX_EMPTY_PART_BYTES: u64 = 512;

pub struct Statistics(pub(super) ParquetMetaData);

impl Statistics {
    pub(super) fn in_footer(footer: &Bytes) -> Result<Self> {
        let reader = ParquetMetaDataReader::new();
        reader.parse_and_finish(footer).map(Self)
    }

    pub fn rows(&self) -> u64 {
        self.0.file_metadata().num_rows().cast_unsigned()
    }

    /// The least and greatest values of a column of numbers, unless there are no rows.
    pub fn range_of(&self, column: &str) -> Option<RangeInclusive<i64>> {
        let ends_in = |row_group: &RowGroupMetaData| {
            let mut chunks = row_group.columns().iter();
            let chunk = chunks.find(|it| it.column_descr().name() == column)?;
            match chunk.statistics()? {
                statistics::Statistics::Int64(it) => Some([*it.min_opt()?, *it.max_opt()?]),
                _ => None,
            }
        };
        let ends = self.0.row_groups().iter().map(ends_in);
        let ends = ends.collect::<Option<Vec<_>>>()?.into_flattened();
        Some(*ends.iter().min()?..=*ends.iter().max()?)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use directory::{Milestone, Piece, PieceId};
    use wire::{SessionId, ShardId};

    use super::*;
    use crate::{Part, Report, Writer};

    /// Of a part with a row group for each of these sessions and dates.
    fn length_and_statistics(reports: &[(u64, u64)], has_makings: bool) -> (u64, Statistics) {
        let writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings).unwrap();
        let mut writer = writer.with_row_group_rows(1);
        for &(session, received_ms) in reports {
            let report = Report {
                session: SessionId(session),
                seq: 0,
                position_ms: received_ms,
                received_ms,
                making: Default::default(),
                payload: &[][..],
            };
            writer.push(report).unwrap();
        }
        let segment = directory::Manifest::default().flush(Milestone::default());
        let (shard, piece) = (ShardId(0), Piece::PARTS[0]);
        let id = PieceId { segment, piece };
        let (bytes, description) = writer.finish(shard, id).unwrap();
        let part = Part::open(Box::new(Bytes::from(bytes)), shard, id).unwrap();
        (description.bytes, part.statistics().unwrap())
    }

    #[test]
    fn a_parts_length_says_whether_it_has_a_report() {
        assert!(length_and_statistics(&[], true).0 <= MAX_EMPTY_PART_BYTES);
        assert!(length_and_statistics(&[(0, 0)], false).0 > MAX_EMPTY_PART_BYTES);
    }

    #[test]
    fn a_range_covers_every_row_group_and_is_signed_as_readers_see_it() {
        let reports = [(u64::MAX - 2, 5), (u64::MAX - 1, 9), (u64::MAX, 3)];
        let (_, statistics) = length_and_statistics(&reports, true);
        assert_eq!(statistics.rows(), 3);
        assert_eq!(statistics.range_of("session"), Some(-3..=-1));
        assert_eq!(statistics.range_of("received_ms"), Some(3..=9));
        assert_eq!(statistics.range_of("made_ms"), Some(3..=9));
    }
}
