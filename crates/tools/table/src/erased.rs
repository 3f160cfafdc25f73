//! The erased reports that a shard's objects may still have, and which rows those are.

use std::{collections::BTreeMap, ops::Range};

use directory::Erasures;
use segments::Part;
use wire::SessionId;
use xxhash_rust::xxh3::Xxh3;

/// Each session's first report that is not erased.
#[derive(Default)]
pub struct Erased(BTreeMap<SessionId, u64>);

impl Erased {
    /// All of a shard's `erasures` but the first few, which are `absent` from some segment.
    pub fn after(absent: u32, erasures: &Erasures) -> Self {
        let later = erasures.all().iter().skip(absent as usize);
        Self(later.map(|it| (it.session, it.below)).collect())
    }

    /// The log keeps this with each file, so that no keeper reads an object twice for the same erasures.
    pub fn digest(&self) -> Option<String> {
        let mut hash = Xxh3::new();
        for (session, below) in &self.0 {
            hash.update([session.0, *below].map(u64::to_le_bytes).as_flattened());
        }
        (!self.0.is_empty()).then(|| format!("{:032x}", hash.digest128()))
    }

    /// Of a `part` that has this many `rows`.
    pub fn rows_in(&self, part: &Part, rows: u64) -> Result<Vec<Range<u64>>, segments::Error> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let (mut erased, mut row) = (Vec::new(), 0);
        for (session, seqs) in part.runs(rows)? {
            if let Some(below) = self.0.get(&session) {
                erased.push(row..row + (below.clamp(&seqs.start, &seqs.end) - seqs.start));
            }
            row += seqs.end - seqs.start;
        }
        Ok(erased)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use bytes::Bytes;
    use directory::{Manifest, Milestone, Piece, PieceId};
    use segments::{Report, Writer};
    use wire::ShardId;

    use super::*;

    /// The rows of a part with these sessions and sequence numbers, of which session 2's are erased below 7.
    fn erased_among(keys: &[(u64, u64)]) -> Vec<u64> {
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), false).unwrap();
        for &(session, seq) in keys {
            let report = Report {
                session: SessionId(session),
                seq,
                position_ms: 0,
                received_ms: 0,
                making: Default::default(),
                payload: &[][..],
            };
            writer.push(report).unwrap();
        }
        let segment = Manifest::default().flush(Milestone::default());
        let (shard, piece) = (ShardId(0), Piece::PARTS[0]);
        let id = PieceId { segment, piece };
        let (bytes, _) = writer.finish(shard, id).unwrap();
        let part = Part::open(Box::new(Bytes::from(bytes)), shard, id).unwrap();
        let rows = Erased([(SessionId(2), 7)].into()).rows_in(&part, keys.len() as u64);
        rows.unwrap().into_iter().flatten().collect()
    }

    #[test]
    fn just_the_erased_rows_are_found_even_beside_holes() {
        assert_eq!(
            erased_among(&[(1, 0), (2, 5), (2, 6), (2, 7), (3, 0)]),
            [1, 2]
        );
        assert_eq!(
            erased_among(&[(1, 0), (1, 9), (2, 1), (2, 6), (2, 8)]),
            [2, 3]
        );
        assert_eq!(erased_among(&[(2, 1), (2, 2), (3, 3)]), [0, 1]);
        assert!(erased_among(&[(1, 0), (2, 8)]).is_empty());
    }
}
