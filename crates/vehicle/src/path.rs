//! Finds a size of datagram that gets through, in the manner of RFC 8899.
//!
//! A link that drops long datagrams says nothing, so at first it looks like any other loss. The test is
//! whether a short packet passes between two losses of a long one.

use core::time::Duration;

use wire::{MAX_DATAGRAM_BYTES, MIN_PATH_BYTES};

/// Losses of a long packet, in a row, before a short one is tried.
const LOSSES_BEFORE_TEST: u8 = 2;
/// The first short packet to pass may only mark the end of an outage.
const TESTS_BEFORE_NARROWING: u8 = 2;
/// Only this many show that a report cannot pass, since the application is then told.
const TESTS_BEFORE_GIVING_UP: u8 = 3;
/// A vehicle moves, so the full size is tried again after this long (RFC 8899, section 5.1.1).
const NARROW_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
pub(crate) struct Path {
    limit: u16,
    narrow_until_s: u32,
    /// The length of the long packet that was last lost, or 0 if one as long has passed since.
    suspect: u16,
    /// It carried a single report, so it cannot be made shorter.
    is_lone: bool,
    losses: u8,
    /// Short packets that have passed while long ones did not; and how many of those were lone.
    tests: u8,
    lone_tests: u8,
}

impl Path {
    pub const WIDE: Self = Self {
        limit: MAX_DATAGRAM_BYTES as u16,
        narrow_until_s: 0,
        suspect: 0,
        is_lone: false,
        losses: 0,
        tests: 0,
        lone_tests: 0,
    };

    /// The longest packet to fill with reports.
    pub fn limit(&self, now: Duration) -> usize {
        match self.is_testing() {
            true => MIN_PATH_BYTES,
            false if now.as_secs() < self.narrow_until_s.into() => self.limit.into(),
            false => MAX_DATAGRAM_BYTES,
        }
    }

    /// The next packet must be short, even if that leaves it empty.
    pub fn is_testing(&self) -> bool {
        self.losses >= LOSSES_BEFORE_TEST
    }

    /// The length of a packet that the path keeps dropping, and that has only one report in it.
    pub fn too_long(&self) -> Option<usize> {
        (self.lone_tests >= TESTS_BEFORE_GIVING_UP).then_some(self.suspect.into())
    }

    /// The oldest packet in flight has had no answer.
    pub fn lost(&mut self, bytes: u16, reports: u8) {
        if usize::from(bytes) > MIN_PATH_BYTES {
            (self.suspect, self.is_lone) = (bytes, reports == 1);
            self.losses = self.losses.saturating_add(1);
        }
    }

    pub fn passed(&mut self, bytes: u16, now: Duration) {
        if bytes >= self.suspect {
            *self = Self { limit: self.limit, narrow_until_s: self.narrow_until_s, ..Self::WIDE };
        } else if self.is_testing() {
            (self.losses, self.tests) = (0, self.tests.saturating_add(1));
            self.lone_tests = if self.is_lone { self.lone_tests.saturating_add(1) } else { 0 };
            if self.tests >= TESTS_BEFORE_NARROWING {
                self.limit = (self.suspect / 2).clamp(MIN_PATH_BYTES as u16, self.limit(now) as u16);
                self.narrow_until_s = (now + NARROW_FOR).as_secs() as u32;
            }
        }
    }

    /// The oldest report was saved after all, so it was its acks that were lost.
    pub fn progressed(&mut self) {
        self.lone_tests = 0;
    }
}
