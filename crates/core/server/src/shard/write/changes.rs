//! The sessions as they will be once the leader's entries commit, for those that the entries change.
//!
//! Changes come and go in order, so they are a queue, and to let go of an entry's costs nothing. Each is chained to the
//! last one that fell in its bucket. In a hash map, every report waited for memory to go in, and again to come out.

use std::{collections::VecDeque, slice};

use wire::SessionId;

use super::slot_of;
use crate::{prefetch::prefetch, shard::state::session::Session};

/// Enough for a quiet shard. They double as needed, and the bound on what is uncommitted bounds them.
const MIN_BUCKETS: usize = 64;
/// Enough to keep memory busy, and few enough to stay in the nearest cache.
const LOOKUPS_AT_ONCE: usize = 64;

/// Changes are numbered from 1.
type Number = u64;

struct Change {
    id: SessionId,
    session: Session,
    previous_in_bucket: Number,
}

pub(super) struct Changes {
    queue: VecDeque<Change>,
    /// The last that has left the queue.
    released: Number,
    /// The latest change in each, which may have been released. There are at least twice as many as changes.
    buckets: Vec<Number>,
}

impl Changes {
    pub fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            released: 0,
            buckets: vec![0; MIN_BUCKETS],
        }
    }

    /// The session after its latest change, unless that has been released.
    pub fn get(&self, id: SessionId) -> Option<&Session> {
        let mut number = self.buckets[self.bucket(id)];
        loop {
            let change = self.numbered(number)?;
            if change.id == id {
                return Some(&change.session);
            }
            number = change.previous_in_bucket;
        }
    }

    pub fn push(&mut self, id: SessionId, session: Session) {
        if 2 * self.queue.len() >= self.buckets.len() {
            self.resize(2 * self.buckets.len());
        }
        self.queue.push_back(Change {
            id,
            session,
            previous_in_bucket: 0,
        });
        self.link(self.queue.len() - 1);
    }

    /// Lets go of the oldest `count`.
    pub fn release(&mut self, count: usize) {
        // After a surge, the buckets go back to fitting in the cache.
        if self.buckets.len() > MIN_BUCKETS.max(64 * self.queue.len()) && count > 0 {
            self.resize(self.buckets.len() / 2);
        }
        self.queue.drain(..count);
        self.released += count as Number;
    }

    /// For a session that is about to be looked up.
    pub fn prefetch(&self, id: SessionId) {
        prefetch(&self.buckets[self.bucket(id)..][..1]);
    }

    /// The second step, once the first has had time: for the change that its bucket names.
    pub fn prefetch_change(&self, id: SessionId) {
        if let Some(change) = self.numbered(self.buckets[self.bucket(id)]) {
            prefetch(slice::from_ref(change));
        }
    }

    /// [`Self::get`] for all of an entry's sessions, whose changes have left the cache since they were made.
    pub fn get_all(&self, ids: &[SessionId]) -> impl Iterator<Item = Option<&Session>> {
        ids.chunks(LOOKUPS_AT_ONCE).flat_map(|some| {
            some.iter().for_each(|&id| self.prefetch(id));
            some.iter().for_each(|&id| self.prefetch_change(id));
            some.iter().map(|&id| self.get(id))
        })
    }

    /// `None` if it has been released.
    fn numbered(&self, number: Number) -> Option<&Change> {
        Some(&self.queue[number.checked_sub(self.released + 1)? as usize])
    }

    fn bucket(&self, id: SessionId) -> usize {
        slot_of(id) & (self.buckets.len() - 1)
    }

    fn link(&mut self, place: usize) {
        let id = self.queue[place].id;
        let bucket = self.bucket(id);
        // A backlog's run of changes is one link, so that other sessions need not walk through it.
        self.queue[place].previous_in_bucket = match self.numbered(self.buckets[bucket]) {
            Some(latest) if latest.id == id => latest.previous_in_bucket,
            _ => self.buckets[bucket],
        };
        self.buckets[bucket] = self.released + 1 + place as Number;
    }

    fn resize(&mut self, buckets: usize) {
        self.buckets = vec![0; buckets];
        self.queue.shrink_to(buckets / 2);
        (0..self.queue.len()).for_each(|place| self.link(place));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_session_is_as_its_latest_change_left_it_until_that_is_released() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut changes, mut expected) = (Changes::new(), VecDeque::new());
        let mut max_buckets = 0;
        for step in 0..20_000 {
            // Few enough that many come again, and many share a bucket.
            let id = SessionId(rng.random_range(0..600) * 8);
            let latest = expected.iter().rfind(|(other, _)| *other == id);
            assert_eq!(changes.get(id), latest.map(|(_, session)| session));

            let session = Session {
                heard_s: step,
                ..Session::default()
            };
            changes.push(id, session);
            expected.push_back((id, session));
            let is_surging = step % 5_000 < 2_000;
            if rng.random_ratio(1, if is_surging { 1_000 } else { 3 }) {
                let count = rng.random_range(0..=expected.len());
                changes.release(count);
                expected.drain(..count);
            }
            max_buckets = max_buckets.max(changes.buckets.len());
        }
        assert!(max_buckets >= 16 * changes.buckets.len());
    }
}
