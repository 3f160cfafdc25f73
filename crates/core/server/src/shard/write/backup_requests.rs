//! Which of a leader's requests for a backup each session's last revocation, erasure or new key waits for.
//!
//! To wait for the latest request instead would never end while other sessions go on being changed.

use std::collections::BTreeSet;

use directory::CredentialList;
use wire::SessionId;

/// 32 KiB, taken only at the first change. A session that shares its slot may wait for one backup more.
const SLOTS: usize = 4096;

/// Of one leader's term. Requests are numbered from 1.
#[derive(Default)]
pub(crate) struct BackupRequests {
    drafted: u64,
    awaited: Vec<u64>,
    /// Those whose blocked names have had a request. The directory bounds their number.
    pub blocked: BTreeSet<SessionId>,
    /// The directory's credentials when a request was last made for them, and its number.
    credentials: (CredentialList, u64),
}

impl BackupRequests {
    pub fn on_drafted(&mut self) {
        self.drafted += 1;
    }

    /// Notes that the last one was for `session`.
    pub fn assign_last_to(&mut self, session: SessionId) {
        self.awaited.resize(SLOTS, 0);
        self.awaited[super::slot_of(session) % SLOTS] = self.drafted;
    }

    /// Notes that the last one followed every record in `known`.
    pub fn assign_last_to_credentials(&mut self, known: &CredentialList) {
        self.credentials = (known.clone(), self.drafted);
    }

    pub fn awaited_by_credentials(&self, list: &CredentialList) -> Option<u64> {
        let (known, request) = &self.credentials;
        known.includes(list).then_some(*request)
    }

    /// 0 if any backup of this term will do, since each has all that earlier terms committed.
    pub fn awaited_by(&self, session: SessionId) -> u64 {
        self.awaited
            .get(super::slot_of(session) % SLOTS)
            .copied()
            .unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use wire::ShardId;

    use super::{super::leader::Leader, *};
    use crate::{
        shard::state::{Command, State},
        test_group::context,
    };

    /// The archiver drafts its own. Were those left out, a backup from before a change would pass for one after it.
    #[test]
    fn every_request_that_replicas_will_count_is_numbered() {
        let mut leader = Leader::new(1, &State::new(ShardId(0)), &context());
        leader.draft_command(Command::BackUp);
        leader.back_up_for(SessionId(7));
        assert_eq!(leader.backup_requests.awaited_by(SessionId(7)), 2);
    }
}
