//! The calls that are out to peers, and which peers have lately let one go unanswered.

use std::{collections::BTreeMap, time::Duration};

use directory::ServerId;
use host::time::Instant;
use server::{CallId, HistoryRead};

/// Longer than a round trip and the longest wait in a peer's queue, so a peer that is only busy says so in time.
/// It leaves a lookup the time to find another way.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// By then the leader names the peer as silent itself, or else it gets another chance.
const AVOID_FOR: Duration = Duration::from_millis(1500);

/// `T` is what to do with a reply.
pub struct Calls<T> {
    /// Oldest first.
    sent: BTreeMap<u64, Sent<T>>,
    /// Those whose replies are waiting for a link, or for other disks. Their peers are not silent, so they have longer.
    delayed: BTreeMap<u64, Sent<T>>,
    avoided_until: BTreeMap<ServerId, Instant>,
    last_number: u64,
}

struct Sent<T> {
    peer: ServerId,
    call: CallId,
    at: Instant,
    purpose: T,
}

impl<T> Calls<T> {
    pub fn new() -> Self {
        Self {
            sent: BTreeMap::new(),
            delayed: BTreeMap::new(),
            avoided_until: BTreeMap::new(),
            last_number: 0,
        }
    }

    pub fn open(&mut self, peer: ServerId, read: u64, purpose: T) -> CallId {
        self.last_number += 1;
        let (number, at) = (self.last_number, Instant::now());
        let call = CallId { read, number };
        self.sent.insert(
            number,
            Sent {
                peer,
                call,
                at,
                purpose,
            },
        );
        call
    }

    /// `None` for a reply that is late, repeated, or meant for an earlier process.
    pub fn close(&mut self, peer: ServerId, call: CallId) -> Option<T> {
        self.take(peer, call).map(|sent| sent.purpose)
    }

    pub fn on_delayed(&mut self, peer: ServerId, call: CallId) {
        if let Some(sent) = self.take(peer, call) {
            self.delayed.insert(call.number, sent);
        }
    }

    fn take(&mut self, peer: ServerId, call: CallId) -> Option<Sent<T>> {
        let is_it = |sent: &Sent<T>| (sent.peer, sent.call) == (peer, call);
        let mut both = [&mut self.sent, &mut self.delayed].into_iter();
        let calls = both.find(|it| it.get(&call.number).is_some_and(is_it))?;
        self.avoided_until.remove(&peer);
        calls.remove(&call.number)
    }

    /// A peer that has let a call time out, with that call.
    pub fn take_overdue(&mut self) -> Option<(ServerId, T)> {
        let both = [
            (&mut self.sent, CALL_TIMEOUT),
            (&mut self.delayed, HistoryRead::MAX_TIME_LEFT),
        ];
        let sent = both.into_iter().find_map(|(calls, timeout)| {
            let oldest = calls.first_entry()?;
            (oldest.get().at.elapsed() >= timeout).then(|| oldest.remove())
        })?;
        self.avoided_until
            .insert(sent.peer, Instant::now() + AVOID_FOR);
        Some((sent.peer, sent.purpose))
    }

    pub fn avoided(&self) -> impl Iterator<Item = ServerId> {
        let peers = self.avoided_until.iter();
        peers.filter_map(|(id, until)| (Instant::now() < *until).then_some(*id))
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.delayed.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_to_an_earlier_process_or_from_another_peer_answers_nothing() {
        let earlier = Calls::new().open(ServerId(2), 7, ());
        let mut calls = Calls::new();
        let call = calls.open(ServerId(2), 8, ());

        let replies = [(2, earlier), (3, call), (2, call), (2, call)];
        let taken = replies.map(|(peer, call)| calls.close(ServerId(peer), call).is_some());

        assert_eq!(taken, [false, false, true, false]);
    }
}
