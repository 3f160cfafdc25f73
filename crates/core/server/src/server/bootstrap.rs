//! This server's part in `wrenfield bootstrap`, the one act by which a group's logs begin.
//!
//! The command first asks every server who its replicas are, and then names those same incarnations as
//! initial voters. A server that has restarted or been wiped in between is therefore never bootstrapped.
//!
//! The root signs that list. An empty replica that is bootstrapped votes as if it had forgotten nothing, and an empty
//! server cannot know which admins have been revoked, so no admin's word is enough.

use directory::{Invalid, Signed};
use replication::quorum::RecoveryState;

use super::Server;
use crate::{Answer, InitialVoters, Refusal};

impl Server {
    pub(super) fn offer_initial_voters(&self) -> Result<Answer, Refusal> {
        let initial_voters: Option<_> = self
            .raft_groups
            .values()
            .map(|raft_group| raft_group.replica.untouched_incarnation())
            .collect();
        initial_voters
            .filter(|_| self.directory().version == 0)
            .map(Answer::InitialVoters)
            .ok_or(Refusal::HasRun)
    }

    pub(super) fn bootstrap(&mut self, signed: &Signed<InitialVoters>) -> Result<Answer, Refusal> {
        let directory = self.directory();
        if !signed.is_from(directory.group, &directory.roots().current()) {
            return Err(Invalid::Forged.into());
        }
        let initial_voters = &signed.value.incarnations;
        let (mut unsaved, mut can_take_part) = (Vec::new(), self.raft_groups.is_empty());
        for (&log, raft_group) in self.raft_groups.iter_mut() {
            let (is_named, is_blank) = (
                raft_group.replica.bootstrap(initial_voters),
                raft_group.replica.recovery() == RecoveryState::Blank,
            );
            can_take_part |= is_named || !is_blank;
            unsaved.extend((is_named && is_blank).then_some(log));
        }
        if can_take_part {
            Ok(Answer::WaitingFor(unsaved))
        } else {
            Err(Refusal::NotAnInitialVoter)
        }
    }
}
