//! This server's part in `wrenfield bootstrap`, the one act by which a group's logs begin.
//!
//! The command first asks every server who its replicas are, and then names those same incarnations as
//! initial voters. A server that has restarted or been wiped in between is therefore never bootstrapped.

use replication::{Incarnation, quorum::RecoveryState};

use super::Server;
use crate::{Answer, Refusal};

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

    pub(super) fn bootstrap(&mut self, initial_voters: &[Incarnation]) -> Result<Answer, Refusal> {
        let (mut unsaved, mut can_take_part) = (Vec::new(), self.raft_groups.is_empty());
        for (&log, raft_group) in &mut self.raft_groups {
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
