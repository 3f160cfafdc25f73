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

/// With a thousand segments each, these take some 50 MB. Beyond that, a search keeps its findings only for one try.
const MAX_SEARCHES: usize = 512;
/// Longer than a caller waits between tries.
const KEEP_FOR: Duration = Duration::from_secs(60);
/// A search that is asked for again and again would otherwise gather findings for ever.
const MAX_AGE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Findings {
    /// The numbers of the session's reports in each segment.
    held: Mutex<BTreeMap<SegmentId, Option<Range<u64>>>>,
    /// The positions of some of those reports.
    positions: Mutex<BTreeMap<(SegmentId, u64), u64>>,
}

impl Findings {
    pub fn held_in(&self, segment: SegmentId) -> Option<Option<Range<u64>>> {
        lock(&self.held).get(&segment).cloned()
    }

    pub fn note_held(&self, segment: SegmentId, held: Option<Range<u64>>) {
        lock(&self.held).insert(segment, held);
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
