//! For how long a further address is believed.
//!
//! A server that has been removed keeps the secret of every ticket that it could open, and may still answer at a further
//! address. Nothing in its acks gives it away. But after a fresh rekey, home answers each packet with a hint that names
//! the later key, and the thief cannot stop that. So a further address is believed only while home has lately been sent
//! two packets, has had time to object to both, and has not. See `journal/bug-4061-a-removed-server-had-reports-erased.md`.

use core::{mem, time::Duration};

use crate::timing::LONGEST_WAIT;

/// As for an ack key: a rekey takes effect within ten seconds.
const LIFE_MS: u64 = 10_000;
/// Tries that nothing separates but waiting count as one question, even on the slowest link.
const LONGEST_QUESTION_MS: u64 = 120_000;
/// A silence that outlasts the first try of a further address by this much is taken for the radio's.
const FAILOVER_MS: u64 = 2_000;
/// Or by this, where each try takes many seconds.
const SLOW_FAILOVER_MS: u64 = 60_000;
/// Anyone who sees a packet can forge an objection, so one must not keep the vehicle from its further addresses for ever.
const OBJECTION_MS: u64 = 30_000;

#[derive(Clone, Copy, Default)]
pub(crate) struct Lease {
    until_ms: u64,
    /// When home was sent the last packet that it has had time to object to, and the first since that.
    passed_ms: Option<u64>,
    pending_ms: Option<u64>,
    /// When an answer was last believed.
    answered_ms: u64,
    /// When a further address was first tried, since any answer came.
    silent_since_ms: Option<u64>,
    pub is_link_slow: bool,
    /// An answer has not been believed. The radio works, then, so no silence takes back what home's says next.
    is_making_sure: bool,
    /// So much of the lease rests on that, or on home's own answer.
    sure_until_ms: u64,
    objection_until_ms: u64,
    /// The last two round trips to home, or 0. The quicker counts, since a hint waits for no commit.
    home_ms: [u16; 2],
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}

impl Lease {
    /// The time that home has to object. It goes by home's own acks, since a thief may be nearer.
    pub fn patience(&self) -> Duration {
        let took = self.home_ms.into_iter().filter(|it| *it > 0).min();
        let patience = |ms| Duration::from_millis(u64::from(ms) * 9 / 8).min(LONGEST_WAIT);
        // Two tries then give the first the longest wait.
        took.map_or(LONGEST_WAIT / 2, patience)
    }

    pub fn on_home_round_trip(&mut self, took: Duration) {
        let took_ms = ms(took).clamp(1, u16::MAX.into()) as u16;
        self.home_ms = [took_ms, self.home_ms[0]];
    }

    /// A packet is going home.
    pub fn on_asked(&mut self, now: Duration) {
        self.renew(now);
        self.pending_ms.get_or_insert(ms(now));
    }

    pub fn on_answer(&mut self, is_believed: bool, now: Duration) {
        if is_believed {
            (self.answered_ms, self.is_making_sure) = (ms(now), false);
        } else if !mem::replace(&mut self.is_making_sure, true) {
            (self.passed_ms, self.pending_ms) = (None, None);
        }
    }

    /// The ticket was still good when that packet was `sent`.
    pub fn on_home_answered(&mut self, sent: Duration) {
        self.sure_until_ms = self.sure_until_ms.max(ms(sent) + LIFE_MS);
        self.until_ms = self.until_ms.max(self.sure_until_ms);
    }

    pub fn is_sure(&self, now: Duration) -> bool {
        ms(now) < self.sure_until_ms
    }

    pub fn is_out_of_reach(&self, now: Duration) -> bool {
        let failover_ms = match self.is_link_slow {
            true => SLOW_FAILOVER_MS,
            false => FAILOVER_MS,
        };
        (self.silent_since_ms).is_some_and(|it| ms(now) > it + failover_ms) && !self.is_making_sure
    }

    pub fn on_heard(&mut self) {
        self.silent_since_ms = None;
    }

    /// A packet is going to a further address.
    pub fn on_tried(&mut self, now: Duration) {
        self.silent_since_ms.get_or_insert(ms(now));
    }

    /// When home will have had time to object to the last packet that counts, if it has yet to.
    pub fn pending_until(&self) -> Option<Duration> {
        Some(Duration::from_millis(
            self.pending_ms? + ms(self.patience()),
        ))
    }

    /// Home's silence says nothing while every address is silent, so the lease then ends. What was sent under it still counts.
    pub fn may_ask(&mut self, now: Duration) -> bool {
        let is_out_of_reach = self.is_out_of_reach(now);
        if is_out_of_reach {
            self.until_ms = self.until_ms.min(ms(now)).max(self.sure_until_ms);
            (self.passed_ms, self.pending_ms) = (None, None);
        }
        !is_out_of_reach
    }

    /// Whether a further address's word is good for a packet that was sent `at`.
    pub fn covers(&mut self, at: Duration, now: Duration) -> bool {
        self.renew(now);
        ms(at) < self.until_ms
    }

    fn renew(&mut self, now: Duration) {
        let (now_ms, patience_ms) = (ms(now), ms(self.patience()));
        let Some(asked_ms) = self.pending_ms.take_if(|it| *it + patience_ms <= now_ms) else {
            return;
        };
        if let Some(earlier_ms) = self.passed_ms.replace(asked_ms) {
            let is_one_question =
                earlier_ms >= self.answered_ms && now_ms <= earlier_ms + LONGEST_QUESTION_MS;
            let from_ms = if is_one_question { now_ms } else { earlier_ms };
            self.until_ms = self.until_ms.max(from_ms + LIFE_MS);
            if mem::take(&mut self.is_making_sure) {
                self.sure_until_ms = self.until_ms;
            }
        }
    }

    /// Some server has named a later key than the ticket's.
    pub fn on_objection(&mut self, now: Duration) {
        *self = Self {
            objection_until_ms: ms(now) + OBJECTION_MS,
            home_ms: self.home_ms,
            ..Self::default()
        };
    }

    pub fn has_objection(&self, now: Duration) -> bool {
        ms(now) < self.objection_until_ms
    }

    pub fn on_welcome(&mut self) {
        self.objection_until_ms = 0;
    }
}
