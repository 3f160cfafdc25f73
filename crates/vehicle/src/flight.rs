//! The packets that await an answer, and when more may be sent.
//!
//! A shard saves only the next report in sequence, and soon drops what arrives beyond a gap. So after
//! any loss the vehicle goes back, and sends again from the first report that is not acknowledged.
//! With a backlog that wastes a whole window, so for a while afterwards each packet gets a twin with
//! the same reports: on a lossy link that is several times quicker, for about as many bytes.

use std::{collections::VecDeque, time::Duration};

use rand::Rng;
use wire::{Header, MAX_DATAGRAM_BYTES, Span, Tag};

use crate::timing::{Backoff, RoundTrip};

/// Counted in bytes, so that a vehicle with many small reports need not wait between them while one
/// with a backlog starts gently: 600,000 may come back into coverage together.
const LEAST_WINDOW_BYTES: u32 = 2 * MAX_DATAGRAM_BYTES as u32;
/// Carries 5,000 of the longest reports over a 100 ms link in seven seconds. With many more, mere
/// jitter overflows the 64 that a shard holds behind a gap.
const MOST_IN_FLIGHT: usize = 96;
const MOST_REMEMBERED: usize = 2 * MOST_IN_FLIGHT;
/// A gap among fewer packets than this wasted too little to be worth insuring against.
const TWINS_FROM_IN_FLIGHT: usize = 4;
/// Twins pay only at losses above 1%, so they stop after this many and must be earned again.
const TWINS_AFTER_GAP: u8 = 200;

pub(crate) struct Flight {
    /// Oldest first. The first `abandoned` are no longer waited for, but are remembered so that a
    /// late answer still teaches the round trip.
    packets: VecDeque<Packet>,
    abandoned: usize,
    window_bytes: u32,
    twins_left: u8,
    /// The next packet is to repeat the last one's reports. Twins count against the window.
    twin_is_due: bool,
    round_trip: RoundTrip,
    silence: Backoff,
    refusals: Backoff,
    /// While packets are in flight, when to give up on them. Otherwise, the end of a Busy's pause.
    timer: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Packet {
    pub header: Header,
    pub tag: Tag,
    pub reports: Span,
    pub bytes: u32,
    pub sent_at: Duration,
    pub asks_for_grant: bool,
    /// Every report before its first had been acknowledged, so the shard can have no gap before it.
    pub leads: bool,
}

/// A packet that has been answered.
pub(crate) struct Answered {
    pub packet: Packet,
    /// If not, the vehicle has already gone back, and bad news about it is stale.
    pub was_in_flight: bool,
}

impl Flight {
    pub fn new() -> Self {
        Self {
            packets: VecDeque::new(),
            abandoned: 0,
            window_bytes: LEAST_WINDOW_BYTES,
            twins_left: 0,
            twin_is_due: false,
            round_trip: RoundTrip::default(),
            silence: Backoff::NONE,
            refusals: Backoff::NONE,
            timer: Duration::ZERO,
        }
    }

    /// When another packet may be sent, or `None` if that waits on an answer.
    pub fn room_at(&self) -> Option<Duration> {
        if self.is_empty() {
            return Some(self.timer);
        }
        // Until a packet gets through, a second would only add to whatever stopped the first.
        let probing = self.silence != Backoff::NONE || self.refusals != Backoff::NONE;
        let full = self.in_flight().len() >= MOST_IN_FLIGHT || self.bytes() >= self.window_bytes;
        (!probing && !full).then_some(Duration::ZERO)
    }

    pub fn timeout_at(&self) -> Option<Duration> {
        (!self.is_empty()).then_some(self.timer)
    }

    pub fn is_empty(&self) -> bool {
        self.abandoned == self.packets.len()
    }

    /// The sequence number that the next packet should start at, if any is in flight.
    pub fn resume_at(&self) -> Option<u64> {
        let last = self.in_flight().next_back()?.reports.range();
        Some(if self.twin_is_due { last.start } else { last.end })
    }

    pub fn is_asking_for_grant(&self) -> bool {
        self.in_flight().any(|packet| packet.asks_for_grant)
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    pub fn sent(&mut self, packet: Packet, has_backlog: bool, rng: &mut impl Rng) {
        let is_twin = self.twin_is_due && !self.is_empty();
        self.twin_is_due = !is_twin && has_backlog && self.twins_left > 0;
        self.twins_left -= u8::from(self.twin_is_due);
        if self.is_empty() {
            self.timer = packet.sent_at + self.silence.wait(self.round_trip.timeout(), rng);
        }
        if self.packets.len() == MOST_REMEMBERED {
            self.remove(0);
        }
        if self.packets.capacity() == 0 {
            self.packets.reserve_exact(1); // Most vehicles never have a second.
        }
        self.packets.push_back(packet);
    }

    pub fn check_timeout(&mut self, now: Duration) {
        if self.timeout_at().is_some_and(|at| at <= now) {
            self.silence.fail();
            self.lost();
        }
    }

    /// Takes note of an authentic ack, whatever it says.
    pub fn answered(&mut self, header: &Header, now: Duration) -> Option<Answered> {
        let index = self.packets.iter().position(|packet| packet.header == *header)?;
        let answered = Answered { packet: self.packets[index], was_in_flight: index >= self.abandoned };
        self.round_trip.sample(now.saturating_sub(answered.packet.sent_at));
        self.silence = Backoff::NONE;
        Some(answered)
    }

    /// The packet in flight that ended in `tag`.
    pub fn find(&self, tag: Tag) -> Option<Header> {
        self.in_flight().find(|packet| packet.tag == tag).map(|packet| packet.header)
    }

    /// Forgets the packets that have nothing left to say, now that all before `next` is saved.
    pub fn saved(&mut self, next: u64, now: Duration, rng: &mut impl Rng) {
        let (count_before, bytes_before) = (self.packets.len(), self.bytes());
        for index in (0..count_before).rev() {
            if self.packets[index].reports.range().end <= next {
                self.remove(index);
            }
        }
        if self.packets.len() == count_before {
            return;
        }
        (self.silence, self.refusals) = (Backoff::NONE, Backoff::NONE);
        // Doubles each round trip, but only while it is what holds the vehicle back.
        if 2 * bytes_before >= self.window_bytes {
            self.window_bytes += bytes_before - self.bytes();
        }
        if !self.is_empty() {
            self.timer = now + self.silence.wait(self.round_trip.timeout(), rng);
        } else if bytes_before > 0 {
            self.timer = Duration::ZERO;
        }
        if self.packets.is_empty() {
            self.packets = VecDeque::new();
        }
    }

    pub fn gap(&mut self) {
        if self.in_flight().len() >= TWINS_FROM_IN_FLIGHT {
            self.twins_left = TWINS_AFTER_GAP;
        }
        self.lost();
    }

    fn lost(&mut self) {
        self.window_bytes = (self.window_bytes / 2).max(LEAST_WINDOW_BYTES);
        self.go_back();
    }

    pub fn refused(&mut self, retry_ms: u16, now: Duration, rng: &mut impl Rng) {
        self.lost();
        self.timer = now + self.refusals.wait_when_busy(retry_ms, rng);
        self.refusals.fail();
    }

    /// Stops waiting for what is in flight, so that it is sent again at once.
    pub fn go_back(&mut self) {
        (self.abandoned, self.timer) = (self.packets.len(), Duration::ZERO);
    }

    /// A handshake has succeeded, so the group is there, and older packets are about to be fenced off.
    pub fn restart(&mut self) {
        *self = Self { round_trip: self.round_trip, ..Self::new() };
    }

    fn in_flight(&self) -> impl DoubleEndedIterator<Item = &Packet> + ExactSizeIterator {
        self.packets.range(self.abandoned..)
    }

    fn bytes(&self) -> u32 {
        self.in_flight().map(|packet| packet.bytes).sum()
    }

    fn remove(&mut self, index: usize) {
        self.packets.remove(index);
        self.abandoned -= usize::from(index < self.abandoned);
    }
}
