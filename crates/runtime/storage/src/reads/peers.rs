//! The calls that are out to peers, and which peers have lately let one go unanswered.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use directory::ServerId;
use host::time::Instant;
use server::{CallId, ReadMessage, ReadRequest};

/// Longer than a round trip and the longest wait in a peer's queue, so a peer that is only busy says so in time.
/// It leaves a lookup the time to find another way.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// By then the leader names the peer as silent itself, or else it gets another chance.
const AVOID_FOR: Duration = Duration::from_millis(1500);

/// Of ranges asked of one peer. They share a link with the log, and this is the most that they can put ahead of
/// an entry: 17 ms at 1 Gbit/s. At 45 ms a round trip it allows 46 MB/s.
const WINDOW_BYTES: u32 = 2 << 20;

/// `T` is what to do with a reply.
pub struct Calls<T> {
    /// Oldest first.
    sent: BTreeMap<u64, Sent<T>>,
    peers: BTreeMap<ServerId, Peer<T>>,
    last_number: u64,
}

struct Sent<T> {
    peer: ServerId,
    call: CallId,
    at: Instant,
    bytes: u32,
    purpose: T,
}

struct Peer<T> {
    /// Each with the id of its read. Only ranges wait here, and slots bound those.
    unsent: VecDeque<(u64, ReadRequest, T)>,
    bytes_asked: u32,
    avoided_until: Option<Instant>,
}

fn bytes_of(request: &ReadRequest) -> u32 {
    if let ReadRequest::Range { len, .. } = request {
        *len
    } else {
        0
    }
}

impl<T> Calls<T> {
    pub fn new() -> Self {
        Self {
            sent: BTreeMap::new(),
            peers: BTreeMap::new(),
            last_number: 0,
        }
    }

    pub fn make(&mut self, peer: ServerId, read: u64, request: ReadRequest, purpose: T) {
        let unsent = &mut self.peer(peer).unsent;
        unsent.insert(
            if bytes_of(&request) == 0 {
                0
            } else {
                unsent.len()
            },
            (read, request, purpose),
        );
    }

    pub fn take_sendable(&mut self) -> Vec<(ServerId, ReadMessage)> {
        let mut messages = Vec::new();
        for (
            &peer,
            Peer {
                unsent,
                bytes_asked,
                ..
            },
        ) in &mut self.peers
        {
            while let Some((read, request, purpose)) = unsent.pop_front_if(|(_, request, _)| {
                bytes_of(request) == 0 || *bytes_asked < WINDOW_BYTES
            }) {
                self.last_number += 1;
                let (call, bytes) = (
                    CallId {
                        read,
                        number: self.last_number,
                    },
                    bytes_of(&request),
                );
                *bytes_asked += bytes;
                self.sent.insert(
                    call.number,
                    Sent {
                        peer,
                        call,
                        at: Instant::now(),
                        bytes,
                        purpose,
                    },
                );
                messages.push((peer, ReadMessage::Request { call, request }));
            }
        }
        messages
    }

    /// `None` for a reply that is late, repeated, or meant for an earlier process.
    pub fn close(&mut self, peer: ServerId, call: CallId) -> Option<T> {
        self.sent
            .get(&call.number)
            .filter(|sent| (sent.peer, sent.call) == (peer, call))?;
        let (sent, peer) = (self.sent.remove(&call.number)?, self.peer(peer));
        (peer.bytes_asked, peer.avoided_until) = (peer.bytes_asked - sent.bytes, None);
        Some(sent.purpose)
    }

    /// A peer that has let a call time out, with that call and those that were waiting behind it.
    pub fn take_overdue(&mut self) -> Option<(ServerId, Vec<T>)> {
        let sent = self
            .sent
            .first_entry()
            .filter(|oldest| oldest.get().at.elapsed() >= CALL_TIMEOUT)?
            .remove();
        let peer = self.peer(sent.peer);
        (peer.bytes_asked, peer.avoided_until) = (
            peer.bytes_asked - sent.bytes,
            Some(Instant::now() + AVOID_FOR),
        );
        Some((
            sent.peer,
            peer.unsent
                .drain(..)
                .map(|(.., purpose)| purpose)
                .chain([sent.purpose])
                .collect(),
        ))
    }

    fn peer(&mut self, peer: ServerId) -> &mut Peer<T> {
        self.peers.entry(peer).or_insert_with(|| Peer {
            unsent: VecDeque::new(),
            bytes_asked: 0,
            avoided_until: None,
        })
    }

    pub fn avoided(&self) -> impl Iterator<Item = ServerId> {
        let is_avoided = |peer: &Peer<T>| {
            peer.avoided_until
                .is_some_and(|until| Instant::now() < until)
        };
        self.peers
            .iter()
            .filter(move |(_, peer)| is_avoided(peer))
            .map(|(id, _)| *id)
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use directory::{Piece, PieceId, SegmentId};
    use wire::ShardId;

    use super::*;

    /// Asks server 2 for a megabyte `count` times, and gives the calls that are sent.
    fn ask(calls: &mut Calls<()>, read: u64, count: usize) -> Vec<CallId> {
        let id = PieceId {
            segment: SegmentId {
                first: 0,
                last: 0,
                term: 1,
                purged: 0,
            },
            piece: Piece::PARTS[0],
        };
        for _ in 0..count {
            calls.make(
                ServerId(2),
                read,
                ReadRequest::Range {
                    shard: ShardId(0),
                    id,
                    offset: 0,
                    len: 1 << 20,
                },
                (),
            );
        }
        let call_of =
            |(_, ReadMessage::Request { call, .. } | ReadMessage::Reply { call, .. })| call;
        calls.take_sendable().into_iter().map(call_of).collect()
    }

    #[test]
    fn ranges_beyond_the_window_wait_for_replies() {
        let mut calls = Calls::new();
        let sent = ask(&mut calls, 7, 5);
        calls.close(ServerId(2), sent[0]);
        assert_eq!([sent.len(), ask(&mut calls, 7, 0).len()], [2, 1]);
    }

    #[test]
    fn a_reply_to_an_earlier_process_or_from_another_peer_answers_nothing() {
        let earlier = ask(&mut Calls::new(), 7, 1)[0];
        let mut calls = Calls::new();
        let call = ask(&mut calls, 8, 1)[0];

        let replies = [(2, earlier), (3, call), (2, call), (2, call)];
        let taken = replies.map(|(peer, call)| calls.close(ServerId(peer), call).is_some());

        assert_eq!(taken, [false, false, true, false]);
    }
}
