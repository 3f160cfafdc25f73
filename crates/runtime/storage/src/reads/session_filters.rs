//! Which sessions the recent parts on this disk have, so that a search can pass over a part without opening it.
//!
//! A parked vehicle's latest reports lie dozens of segments apart, until those are compacted.

use directory::Object;
use host::sync::Mutex;
use segments::{Error, Part};
use wire::SessionId;

use crate::{
    lock,
    pieces::cache::{Cache, Fetched},
};

/// A filter takes 4 bytes a session, so this holds some 250 of the largest.
const MAX_BYTES: usize = 64 << 20;
/// To make a filter takes about as long as this many misses do. So one miss in so many makes it.
const MISSES_A_FILTER: u64 = 128;

/// Each is the low bytes of a part's ids, which are a hash, sorted.
pub struct SessionFilters(Mutex<Cache>);

impl Default for SessionFilters {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_BYTES)))
    }
}

fn mark_of(session: SessionId) -> [u8; 4] {
    (session.0 as u32).to_be_bytes()
}

impl SessionFilters {
    /// Whether `file` is known to have none of a session's reports.
    pub fn excludes(&self, file: Object, session: SessionId) -> bool {
        let filter = lock(&self.0).get(file, &(0..0));
        filter.is_some_and(|it| {
            it.bytes
                .as_chunks()
                .0
                .binary_search(&mark_of(session))
                .is_err()
        })
    }

    pub fn forget_idle(&self) {
        lock(&self.0).forget_idle();
    }

    /// For a part that has been opened, and has none.
    pub fn on_miss(&self, part: &Part<'_>, session: SessionId) -> Result<(), Error> {
        let (id, fingerprint) = (part.id(), part.description().fingerprint);
        if (session.0 ^ fingerprint).is_multiple_of(MISSES_A_FILTER) {
            let mut marks = Vec::from_iter(part.sessions()?.into_iter().map(mark_of));
            marks.sort_unstable_by_key(|it| u32::from_be_bytes(*it));
            let (file, bytes) = (
                Object {
                    id,
                    fingerprint,
                    upload: 0,
                },
                marks.into_flattened().into(),
            );
            lock(&self.0).insert(file, Fetched { offset: 0, bytes });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use bytes::Bytes;
    use directory::{Manifest, Piece, PieceId};
    use segments::{Report, Writer};
    use wire::ShardId;

    use super::*;

    #[test]
    fn after_enough_misses_a_part_is_passed_over_but_never_for_a_session_that_it_has() {
        let segment = Manifest::default().flush(Default::default());
        let (shard, piece) = (ShardId(0), Piece::PARTS[0]);
        let id = PieceId { segment, piece };
        // Their low bytes are not in their order.
        let session = |nth: u64| SessionId(nth * 0x0f_9e37_79b9);
        let mut writer = Writer::new(Vec::new(), Path::new("")).unwrap();
        for session in (0..2000).step_by(2).map(session) {
            let report = Report {
                making: Default::default(),
                session,
                seq: 0,
                position_ms: 0,
                received_ms: 0,
                payload: &b"north"[..],
            };
            writer.push(report).unwrap();
        }
        let (bytes, description) = writer.finish(shard, id).unwrap();
        let part = Part::open(Box::new(Bytes::from(bytes)), shard, id).unwrap();
        let (filters, fingerprint) = (SessionFilters::default(), description.fingerprint);
        let is_excluded = |nth| {
            filters.excludes(
                Object {
                    id,
                    fingerprint,
                    upload: 0,
                },
                session(nth),
            )
        };
        assert!(!is_excluded(1));

        (2000..2000 + MISSES_A_FILTER)
            .for_each(|nth| filters.on_miss(&part, session(nth)).unwrap());

        assert!((0..2000).all(|nth| is_excluded(nth) == (nth % 2 == 1)));
    }
}
