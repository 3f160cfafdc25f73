//! Finds a size of datagram that gets through, in the manner of RFC 8899.
//!
//! A link that drops long datagrams says nothing, and neither does a saturated server. The sign of a narrow
//! path is that long packets are always lost while short ones pass. To mistake overload for that makes it
//! worse, since short packets cost a server more for each report. So any sign of overload calls for more
//! evidence, and a guess that the path is narrow is soon put to the test again.

use core::time::Duration;

use wire::{MAX_DATAGRAM_BYTES, MIN_PATH_BYTES};

/// Losses of a long packet, in a row, before a short one is tried.
const LOSSES_BEFORE_TEST: u8 = 2;
/// The same, after a sign that loss has nothing to do with length. If half of all packets are lost, ten
/// long ones in a row are lost once in a thousand times.
const LOSSES_BEFORE_TEST_IN_DOUBT: u8 = 5;
const DOUBT_FOR_S: u32 = 30;
/// The first short packet to pass may only mark the end of an outage.
const TESTS_BEFORE_NARROWING: u8 = 2;
/// Only this many show that a report cannot pass, since the application is then told.
const TESTS_BEFORE_GIVING_UP: u8 = 3;
/// The full size is tried again after this long, and twice as long after each failure.
const FIRST_PROBE_AFTER_S: u16 = 2;
/// A vehicle moves, so it never stops trying (RFC 8899, section 5.1.1).
const MAX_PROBE_AFTER_S: u16 = 600;

#[derive(Clone, Copy, Default)]
pub(crate) struct Mtu {
    guess: Option<Guess>,
    evidence: Evidence,
    doubt_until_s: u32,
}

/// That the path is narrow.
#[derive(Clone, Copy)]
struct Guess {
    limit: u16,
    /// The length that would not pass. An answer to one as long ends the guess.
    too_long: u16,
    probe_at_s: u32,
    probe_after_s: u16,
}

/// Against the long packet that was last lost. An answer to one as long clears it.
#[derive(Clone, Copy, Default)]
struct Evidence {
    bytes: u16,
    /// It carried a single report, and cannot be made shorter.
    is_lone: bool,
    /// Since a short packet last passed, and since one was last tried.
    losses: u8,
    untested_losses: u8,
    /// A short packet that was sent before this is not the last test, since on a slow link the long ones may still be on their way.
    tests_from_ms: u32,
    /// Short packets that have passed while long ones did not; and how many of those were lone.
    tests: u8,
    lone_tests: u8,
    is_testing: bool,
}

impl Mtu {
    /// The longest packet to fill with reports.
    pub fn limit(&self, now: Duration) -> usize {
        match self.guess {
            _ if self.is_testing() => MIN_PATH_BYTES,
            Some(guess) if seconds(now) < guess.probe_at_s => guess.limit.into(),
            _ => MAX_DATAGRAM_BYTES,
        }
    }

    /// The same, but never a probe of the full size.
    pub fn safe_limit(&self, now: Duration) -> usize {
        (self.guess.map_or(usize::MAX, |it| it.limit.into())).min(self.limit(now))
    }

    /// Whether a packet of so many bytes may pass, while one with up to `more` is known not to.
    pub fn is_tight(&self, bytes: usize, more: usize, now: Duration) -> bool {
        let is_just_too_long =
            |guess: Guess| (bytes + 1..=bytes + more).contains(&guess.too_long.into());
        // The application is not told that a report cannot pass until it has been tried with nothing added.
        let is_last_try =
            self.evidence.lone_tests >= TESTS_BEFORE_GIVING_UP - 1 && bytes + more > MIN_PATH_BYTES;
        is_last_try || bytes + more > self.limit(now) && self.guess.is_some_and(is_just_too_long)
    }

    /// The next packet must be short, even if that leaves it empty.
    pub fn is_testing(&self) -> bool {
        self.evidence.is_testing
    }

    /// The length of a packet that the path keeps dropping, and that has only one report in it.
    pub fn too_long(&self) -> Option<usize> {
        (self.evidence.lone_tests >= TESTS_BEFORE_GIVING_UP).then_some(self.evidence.bytes.into())
    }

    /// The oldest packet in flight has had no answer.
    pub fn lost(&mut self, bytes: u16, is_lone: bool, now: Duration) {
        if usize::from(bytes) <= MIN_PATH_BYTES {
            return self.doubt(now);
        }
        let is_in_doubt = seconds(now) < self.doubt_until_s;
        if let Some(guess) = self
            .guess
            .as_mut()
            .filter(|guess| bytes > guess.limit && !is_lone)
        {
            // While short packets are lost too, the loss of a long one says little.
            let longer = if is_in_doubt {
                guess.probe_after_s + 1
            } else {
                2 * guess.probe_after_s
            };
            guess.probe_after_s = longer.min(MAX_PROBE_AFTER_S);
            guess.probe_at_s = seconds(now).saturating_add(guess.probe_after_s.into());
            return;
        }
        let needed = if is_in_doubt {
            LOSSES_BEFORE_TEST_IN_DOUBT
        } else {
            LOSSES_BEFORE_TEST
        };
        let evidence = &mut self.evidence;
        (evidence.bytes, evidence.is_lone) = (bytes, is_lone);
        evidence.losses = evidence.losses.saturating_add(1);
        if evidence.losses == LOSSES_BEFORE_TEST {
            evidence.tests_from_ms = now.as_millis() as u32;
        }
        evidence.untested_losses = evidence.untested_losses.saturating_add(1);
        evidence.is_testing = evidence.untested_losses >= needed;
    }

    /// Any answer shows that the packet arrived, even one that refuses it or comes late.
    pub fn passed(&mut self, bytes: u16, sent_at: Duration, now: Duration) {
        let sent_ms = sent_at.as_millis() as u32;
        let is_early = self.evidence.lone_tests >= TESTS_BEFORE_GIVING_UP - 1
            && sent_ms
                .wrapping_sub(self.evidence.tests_from_ms)
                .cast_signed()
                < 0;
        let is_test = self.evidence.losses >= LOSSES_BEFORE_TEST
            && usize::from(bytes) <= MIN_PATH_BYTES
            && !is_early;
        self.guess = self.guess.filter(|guess| bytes < guess.too_long);
        if let Some(guess) = &mut self.guess {
            guess.limit = guess.limit.max(bytes);
        }
        if bytes >= self.evidence.bytes {
            if self.evidence.losses > 0 && self.guess.is_none() {
                self.doubt(now);
            }
            self.evidence = Evidence::default();
        } else if is_test {
            self.test_passed(now);
        }
    }

    /// The group has said that it is overloaded, which explains the silence as well as a narrow path does.
    /// Call this before [`Self::passed`].
    pub fn overloaded(&mut self, now: Duration) {
        self.doubt(now);
        self.evidence.losses = 0;
        if let Some(guess) = &mut self.guess {
            (guess.probe_at_s, guess.probe_after_s) = (0, FIRST_PROBE_AFTER_S);
        }
    }

    /// The oldest report was saved after all, so it was its acks that were lost.
    pub fn progressed(&mut self) {
        self.evidence.lone_tests = 0;
    }

    fn test_passed(&mut self, now: Duration) {
        let Evidence {
            bytes,
            is_lone,
            tests,
            lone_tests,
            ..
        } = self.evidence;
        let (tests, lone_tests) = (
            tests.saturating_add(1),
            if is_lone {
                lone_tests.saturating_add(1)
            } else {
                0
            },
        );
        self.evidence = Evidence {
            bytes,
            is_lone,
            tests,
            lone_tests,
            ..Evidence::default()
        };
        if tests >= TESTS_BEFORE_NARROWING {
            let limit = self
                .guess
                .map_or(u16::MAX, |guess| guess.limit)
                .min(bytes / 2);
            self.guess = Some(Guess {
                limit: limit.max(MIN_PATH_BYTES as u16),
                too_long: bytes,
                probe_at_s: seconds(now).saturating_add(FIRST_PROBE_AFTER_S.into()),
                probe_after_s: FIRST_PROBE_AFTER_S,
            });
        }
    }

    /// Something other than length is losing packets, so a test is worth less and the next is put off.
    fn doubt(&mut self, now: Duration) {
        self.doubt_until_s = seconds(now).saturating_add(DOUBT_FOR_S);
        (self.evidence.untested_losses, self.evidence.is_testing) = (0, false);
    }
}

fn seconds(time: Duration) -> u32 {
    time.as_secs() as u32
}
