//! What a search for one session's reports has learned so far.
//!
//! A lookup runs again after each fetch, and its caller tries again after each timeout. A search of a thousand
//! segments on other servers outlasts both, and no cache holds all that it reads. So its findings are kept instead.
//! A segment never changes, so they never go stale.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use directory::SegmentId;
use host::{sync::Mutex, time::Instant};
use segments::Error;
use wire::{SessionId, ShardId};

use crate::lock;

/// Each takes a few kilobytes, and some 40 bytes for each term that it has passed. Beyond this, a search keeps its findings only for one try.
const MAX_SEARCHES: usize = 4096;
/// Longer than a caller waits between tries.
const KEEP_FOR: Duration = Duration::from_secs(60);
/// A search that is asked for again and again would otherwise gather findings for ever.
const MAX_AGE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Findings {
    /// The numbers of the session's reports in the segments that have any.
    held: Mutex<BTreeMap<SegmentId, Range<u64>>>,
    /// The ends of the runs of flushes that have none, by their segments' term and their first. Only segments of one
    /// term are surely of one log: a flush of another may never have been committed. A compaction leaves that true.
    gaps: Mutex<BTreeMap<(u64, u64), u64>>,
    /// The positions of some of those reports.
    positions: Mutex<BTreeMap<(SegmentId, u64), u64>>,
}

impl Findings {
    pub fn held_in(&self, segment: SegmentId) -> Option<Option<Range<u64>>> {
        let (gaps, term) = (lock(&self.gaps), segment.term);
        match gaps.range((term, 0)..=(term, segment.first)).next_back() {
            Some((_, &end)) if segment.last < end => Some(None),
            _ => lock(&self.held).get(&segment).cloned().map(Some),
        }
    }

    pub fn note_held(&self, segment: SegmentId, held: Option<Range<u64>>) {
        if let Some(held) = held {
            lock(&self.held).insert(segment, held);
            return;
        }
        let (mut gaps, term) = (lock(&self.gaps), segment.term);
        let Range { mut start, mut end } = segment.flushes();
        while let Some((&(_, first), &until)) = gaps.range((term, 0)..=(term, end)).next_back()
            && until >= start
        {
            gaps.remove(&(term, first));
            (start, end) = (start.min(first), end.max(until));
        }
        gaps.insert((term, start), end);
    }

    pub fn position_of(
        &self,
        report: (SegmentId, u64),
        read: impl FnOnce() -> Result<u64, Error>,
    ) -> Result<u64, Error> {
        let known = lock(&self.positions).get(&report).copied();
        let position = known.map_or_else(read, Ok)?;
        lock(&self.positions).insert(report, position);
        Ok(position)
    }
}

/// The searches that have had to fetch, by what they are for.
#[derive(Default)]
pub struct Searches(BTreeMap<(ShardId, SessionId), Search>);

struct Search {
    findings: Arc<Findings>,
    began: Instant,
    used: Instant,
    /// It then gives way to any other. Until that, the next page can use it.
    is_answered: bool,
}

impl Searches {
    pub fn resume(&self, key: (ShardId, SessionId)) -> Arc<Findings> {
        let search = self.0.get(&key).filter(|it| it.began.elapsed() < MAX_AGE);
        search.map_or_else(Arc::default, |it| it.findings.clone())
    }

    /// One that is under way is never displaced, or too many at once would keep each other from ending.
    pub fn keep(&mut self, key: (ShardId, SessionId), findings: &Arc<Findings>) {
        let (now, searches) = (Instant::now(), &mut self.0);
        if searches.len() == MAX_SEARCHES && !searches.contains_key(&key) {
            searches.retain(|_, it| !it.is_answered && now < it.used + KEEP_FOR);
            if searches.len() == MAX_SEARCHES {
                return;
            }
        }
        let same = searches
            .get(&key)
            .filter(|it| Arc::ptr_eq(&it.findings, findings));
        let search = Search {
            findings: findings.clone(),
            began: same.map_or(now, |it| it.began),
            used: now,
            is_answered: false,
        };
        searches.insert(key, search);
    }

    pub fn note_answered(&mut self, key: (ShardId, SessionId)) {
        self.0.entry(key).and_modify(|it| it.is_answered = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_without_the_session_take_no_room_and_vouch_for_no_others() {
        let segment = |first, last, term| SegmentId {
            first,
            last,
            term,
            purged: 0,
        };
        let findings = Findings::default();
        for flush in [9, 8, 6, 5, 7, 2, 3] {
            findings.note_held(segment(flush, flush, 1), None);
        }
        findings.note_held(segment(4, 4, 1), Some(1..3));

        let asked = [
            (5, 9, 1),
            (2, 2, 1),
            (4, 4, 1),
            (2, 9, 1),
            (9, 10, 1),
            (1, 1, 1),
            (9, 9, 2),
        ];
        let known = asked.map(|(first, last, term)| findings.held_in(segment(first, last, term)));
        assert_eq!(
            known,
            [
                Some(None),
                Some(None),
                Some(Some(1..3)),
                None,
                None,
                None,
                None
            ]
        );
        assert_eq!(lock(&findings.gaps).len(), 2);
    }

    #[test]
    fn a_flush_that_was_never_committed_says_nothing_of_the_one_that_took_its_place() {
        let flush = |flush, term| SegmentId {
            first: flush,
            last: flush,
            term,
            purged: 0,
        };
        let findings = Findings::default();
        findings.note_held(flush(5, 3), None);
        findings.note_held(flush(6, 4), None);

        // After a cut, the next term may be the lower.
        let known = [2, 3, 4].map(|term| findings.held_in(flush(5, term)));
        assert_eq!(known, [None, Some(None), None]);
    }
}
