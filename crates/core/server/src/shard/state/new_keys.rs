//! When sessions were last given a key. A count of keys cannot tell a restore whether ours came after a lost history's.

use std::collections::BTreeMap;

use directory::Bucket;
use keys::GroupTime;
use serde::{Deserialize, Serialize};
use wire::SessionId;

/// Twice the sessions of a shard of the full fleet, in about 130 KB. One more displaces the oldest, whose key a lost
/// history can then end.
const MAX_NOTED: usize = 8192;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct NewKeys(BTreeMap<SessionId, GroupTime>);

impl NewKeys {
    pub fn note(&mut self, session: SessionId, at: GroupTime) {
        self.0.insert(session, at);
        if self.0.len() > MAX_NOTED {
            let (&oldest, _) = (self.0.iter().min_by_key(|it| it.1)).expect("there are many");
            self.0.remove(&oldest);
        }
    }

    /// Its present key is no older than this.
    pub fn last_of(&self, session: SessionId) -> Option<GroupTime> {
        self.0.get(&session).copied()
    }

    pub fn within(&self, bucket: Bucket) -> Self {
        let mut its = self.clone();
        its.0.retain(|session, _| bucket.contains(*session));
        its
    }
}
