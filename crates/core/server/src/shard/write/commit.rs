//! Group commit. All that a leader accepts in one batch interval goes into one entry, the *draft*. Its responses
//! are *withheld* until that entry has committed, and then *released*.

use std::time::Duration;

use directory::LogId;
use replication::Replica;

use super::leader::Leader;
use crate::{
    Counters,
    context::Context,
    messages::{Mail, Requester, ResponseBody, Uncommitted, Verdict},
    rpc::Rpc,
};

const FULL_ENTRY_BYTES: usize = 1 << 20;

/// What waits for one entry to commit.
#[derive(Default)]
pub(super) struct Withheld {
    /// `None` if there was no entry to propose.
    proposed_at: Option<Duration>,
    /// How many of the leader's `changes` the entry makes.
    pub changes: usize,
    pub has_bulk: bool,
    responses: Vec<(Requester, ResponseBody<Uncommitted>)>,
}

impl Leader {
    /// Tells `requester` once all that has been accepted so far has committed.
    pub fn withhold(&mut self, requester: Requester, body: ResponseBody<Uncommitted>) {
        self.withheld_count += body.count();
        self.withheld.next.responses.push((requester, body));
    }

    pub fn has_draft(&self) -> bool {
        !self.draft.is_empty() || !self.withheld.next.responses.is_empty()
    }

    /// Whether all that it has accepted has been applied.
    pub fn has_applied_all(&self) -> bool {
        self.draft.is_empty() && !self.withheld.has_proposed()
    }

    /// A full entry does not wait for the batch interval.
    pub fn propose_if_full(
        &mut self,
        replica: &mut Replica,
        cx: &Context,
        counters: &mut Counters,
    ) {
        if self.draft.bytes() >= FULL_ENTRY_BYTES {
            self.propose(replica, cx, counters);
        }
    }

    /// Proposes the draft. If the replica cannot take it just now, it stays for the next batch interval.
    pub fn propose(&mut self, replica: &mut Replica, cx: &Context, counters: &mut Counters) {
        if !self.draft.is_empty() {
            let is_work = self.lone_probe_bytes != Some(self.draft.bytes());
            let entry = self.compression.apply(self.draft.finish());
            let Some(withheld) = self.withheld.propose(entry, replica) else {
                return;
            };
            withheld.proposed_at = Some(cx.now);
            counters.entries_proposed += u64::from(is_work);
            self.mail.count_in(counters);
            self.lone_probe_bytes = None;
            self.draft.clear();
        } else if !self.withheld.next.responses.is_empty() {
            let mut responses = self.withheld.next.responses.iter();
            match responses.all(|(_, it)| outlasts_our_term(it)) {
                true => self.withheld.repeat(),
                false => self.withheld.propose_nothing(replica),
            }
        }
    }

    /// Sends the responses whose entries have committed.
    pub fn release(
        &mut self,
        replica: &Replica,
        log: LogId,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
    ) {
        while let Some((withheld, commit)) = self.withheld.pop_committed(replica) {
            if let Some(proposed_at) = withheld.proposed_at {
                let took = cx.now.saturating_sub(proposed_at);
                counters.latencies.commit.record(took);
                if withheld.has_bulk {
                    self.admission.on_bulk_committed(took, cx.now);
                }
            }
            self.changes.release(withheld.changes);
            for (requester, body) in withheld.responses {
                self.withheld_count -= body.count();
                rpc.respond(log, requester, body.committed(commit));
            }
        }
    }

    /// Our entries may or may not commit now. Either way the vehicles' retries will find out.
    pub fn resign(self, log: LogId, rpc: &mut Rpc) {
        let withheld = self.withheld.abandon();
        for (requester, body) in withheld.flat_map(|withheld| withheld.responses) {
            if let ResponseBody::Verdicts { verdicts, .. } = body {
                rpc.respond_without_leader(
                    log,
                    requester,
                    ResponseBody::no_leader(verdicts.into_iter().map(|(id, _)| id)),
                );
            }
        }
    }
}

/// What is saved stays so, and "not now" promises nothing. Those are the answers to an overload's retries, which must add
/// no traffic. A welcome only offers a generation, which the ticket's first packet must commit.
fn outlasts_our_term(response: &ResponseBody<Uncommitted>) -> bool {
    let ResponseBody::Verdicts { verdicts, mail, .. } = response else {
        return false;
    };
    let lasts = |(_, it): &(_, Verdict<_>)| {
        matches!(
            it,
            Verdict::Saved { .. }
                | Verdict::Known { .. }
                | Verdict::Busy { .. }
                | Verdict::OverQuota { .. }
                | Verdict::DiskFull
        )
    };
    verdicts.iter().all(lasts) && mail.iter().all(|(_, it)| matches!(it, Mail::Waiting(_)))
}
