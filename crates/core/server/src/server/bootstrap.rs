//! This server's part in `wrenfield bootstrap`, the one act by which a group's logs begin.
//!
//! The command first asks every server who its replicas are, and then names those same incarnations as
//! founders. A server that has restarted or been wiped in between is therefore never founded.

use replication::{Incarnation, quorum::Trust};

use super::Server;
use crate::{Answer, Refusal};

impl Server {
    pub(super) fn offer_founders(&self) -> Result<Answer, Refusal> {
        let founders: Option<_> = self
            .hosted
            .values()
            .map(|hosted| hosted.replica.as_founder())
            .collect();
        founders
            .filter(|_| self.directory().version == 0)
            .map(Answer::Founders)
            .ok_or(Refusal::HasRun)
    }

    pub(super) fn found(&mut self, founders: &[Incarnation]) -> Result<Answer, Refusal> {
        let (mut unsaved, mut can_take_part) = (Vec::new(), self.hosted.is_empty());
        for (&log, hosted) in &mut self.hosted {
            let (is_named, is_blank) = (
                hosted.replica.found(founders),
                hosted.replica.trust() == Trust::Blank,
            );
            can_take_part |= is_named || !is_blank;
            unsaved.extend((is_named && is_blank).then_some(log));
        }
        if can_take_part {
            Ok(Answer::WaitingFor(unsaved))
        } else {
            Err(Refusal::NotAFounder)
        }
    }
}
