//! Batches that reach a new leader before its first commit.
//!
//! It tells receivers as soon as it is elected, so that their batches travel while that commit is made. They wait here.

use std::time::Duration;

use directory::ServerId;

use super::Server;
use crate::{
    Outbox,
    messages::{Forwarded, PeerRequest, RequestBody},
    raft_group::Readiness,
};

/// A far round trip and a sync. After that they are refused, as by any replica that cannot take them.
const PARKED_FOR: Duration = Duration::from_millis(200);
/// A third of a second of the busiest shard's reports.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Parked {
    /// In order of arrival.
    requests: Vec<(ServerId, PeerRequest, Duration)>,
    bytes: usize,
}

impl Server {
    /// Gives `request` back unless it is to wait.
    pub(super) fn park(&mut self, from: ServerId, request: PeerRequest) -> Option<PeerRequest> {
        let RequestBody::Verdicts(batch) = &request.body else {
            return Some(request);
        };
        let raft_group = (self.raft_groups).get_for(&request.log, Readiness::Nothing);
        let waits = raft_group.is_some_and(|it| it.is_about_to_lead(&self.cx))
            || (self.parked.requests.iter()).any(|it| it.1.log == request.log);
        if !waits || self.parked.bytes + batch.len() > MAX_BYTES {
            return Some(request);
        }
        self.parked.bytes += batch.len();
        self.parked.requests.push((from, request, self.cx.now));
        None
    }

    /// Takes up the batches whose wait is over, and proposes them at once.
    pub(super) fn unpark(&mut self, out: &mut Outbox) {
        let mut logs = Vec::from_iter(self.parked.requests.iter().map(|it| (it.1.log, it.2)));
        logs.sort_unstable();
        logs.dedup_by_key(|it| it.0);
        for (log, since) in logs {
            if let Some(raft_group) = self.raft_groups.get_mut(&log) {
                raft_group.propose(&mut self.cx, &mut self.rpc, &mut self.load, out);
                if raft_group.is_about_to_lead(&self.cx) && self.cx.now < since + PARKED_FOR {
                    continue;
                }
            }
            let requests = (self.parked.requests).extract_if(.., |it| it.1.log == log);
            for (from, mut request, at) in Vec::from_iter(requests) {
                // This server may have been paused meanwhile.
                let wait = self.cx.now - at;
                if let (RequestBody::Verdicts(batch), 1..) = (&mut request.body, wait.as_secs()) {
                    Forwarded::add_waits(batch, |_| wait);
                }
                self.take_peer_request(from, request, out);
            }
            if let Some(raft_group) = self.raft_groups.get_mut(&log) {
                raft_group.propose(&mut self.cx, &mut self.rpc, &mut self.load, out);
            }
        }
        if self.parked.requests.is_empty() {
            self.parked.bytes = 0;
        }
    }
}
