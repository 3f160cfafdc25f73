//! What the mesh keeps for one peer: the frames waiting for it, which link to use, and when to give
//! up on that link and dial again.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;

use super::{LinkKey, framing::MAX_FRAME_BYTES};

/// About a second of a busy server's whole output. Frames beyond it are dropped.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// By this age the sender has retried, so a frame would only delay fresher ones.
const MAX_QUEUED_FOR: Duration = Duration::from_secs(1);

/// A partition that drops packets stalls TCP, whose retransmissions then back off for minutes. So a
/// peer that leaves our frames unanswered for this long is cut off and dialled again.
pub const SILENCE: Duration = Duration::from_secs(2);
/// If we have had nothing to say for this long after a frame, we send an empty one as a receipt.
/// Leaves room within `SILENCE` for a sweep and a round trip.
const RECEIPT_AFTER: Duration = Duration::from_secs(1);

const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Peer {
    /// Open links, with the one that we send on last. At most two, one from each end's dialling:
    /// when both dial at once, closing either could close the one that the other end chose.
    pub links: Vec<LinkKey>,
    pub dialling: bool,
    /// Something else answered at its address, and the operator has been told.
    pub impersonated: bool,
    queue: VecDeque<(Duration, Bytes)>,
    queued_bytes: usize,
    unanswered_since: Option<Duration>,
    receipt_owed_since: Option<Duration>,
    backoff: Duration,
    dial_not_before: Duration,
}

impl Peer {
    /// Returns whether there was room.
    pub fn enqueue(&mut self, frame: Bytes, now: Duration) -> bool {
        let room = if self.queue.is_empty() {
            MAX_FRAME_BYTES
        } else {
            MAX_QUEUED_BYTES.saturating_sub(self.queued_bytes)
        };
        if frame.len() > room {
            return false;
        }
        self.queued_bytes += frame.len();
        self.queue.push_back((now, frame));
        true
    }

    /// The next frame, which the caller must put on a link.
    pub fn dequeue(&mut self, now: Duration) -> Option<Bytes> {
        let (_, frame) = self.queue.pop_front()?;
        self.queued_bytes -= frame.len();
        self.receipt_owed_since = None;
        if !frame.is_empty() {
            self.unanswered_since.get_or_insert(now);
        }
        Some(frame)
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns how many frames were dropped.
    pub fn drop_stale(&mut self, now: Duration) -> usize {
        let stale = self
            .queue
            .partition_point(|&(queued_at, _)| queued_at + MAX_QUEUED_FOR < now);
        self.queued_bytes -= self
            .queue
            .drain(..stale)
            .map(|(_, frame)| frame.len())
            .sum::<usize>();
        stale
    }

    pub fn heard(&mut self, wants_receipt: bool, now: Duration) {
        self.unanswered_since = None;
        // Not when a link opens: a peer that refuses us does so only after our handshake is done.
        self.backoff = Duration::ZERO;
        if wants_receipt {
            self.receipt_owed_since.get_or_insert(now);
        }
    }

    /// Bytes have come that complete no frame. On a narrow link even one TLS record may take longer than [`SILENCE`].
    pub fn heard_part(&mut self, now: Duration) {
        self.unanswered_since = None;
        self.receipt_owed_since.get_or_insert(now);
    }

    pub fn is_silent(&self, allowance: Duration, now: Duration) -> bool {
        self.unanswered_since
            .is_some_and(|since| since + SILENCE + allowance <= now)
    }

    pub fn is_owed_receipt(&self, now: Duration) -> bool {
        !self.has_queued()
            && self
                .receipt_owed_since
                .is_some_and(|since| since + RECEIPT_AFTER <= now)
    }

    pub fn link(&self) -> Option<LinkKey> {
        self.links.last().copied()
    }

    pub fn prefer(&mut self, link: LinkKey) {
        self.links.retain(|&other| other != link);
        self.links.push(link);
    }

    pub fn opened(&mut self, link: LinkKey) {
        self.prefer(link);
        self.unanswered_since = None;
        self.impersonated = false;
    }

    pub fn closed(&mut self, link: LinkKey, now: Duration) {
        self.links.retain(|&other| other != link);
        if self.links.is_empty() {
            (self.unanswered_since, self.receipt_owed_since) = (None, None);
            self.back_off(now);
        }
    }

    pub fn may_dial(&self, now: Duration) -> bool {
        self.links.is_empty() && !self.dialling && now >= self.dial_not_before
    }

    /// Whether a link or a dial has failed since it was last heard.
    pub fn has_failed(&self) -> bool {
        !self.backoff.is_zero()
    }

    pub fn back_off(&mut self, now: Duration) {
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.dial_not_before = now + rand::random_range(self.backoff / 2..=self.backoff);
    }
}
