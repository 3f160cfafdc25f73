//! What a server usually sends, and whether it or its site is now sending more.
//!
//! A link is slow only if it cannot carry the usual on time. Nobody knows its rate, but a server can work out the queue
//! that it would have on a link just that wide. A lag that is no longer than that queue shows only that the link is full.

use std::time::Duration;

use replication::TICK;

use super::rate::Rate;
use crate::load::Load;

/// So a greater load that its link has carried on time is soon no excuse.
const USUAL_OVER: Duration = Duration::from_secs(10);
/// A burst is forgotten over about this long, since a real link is wider, and has by then carried it.
const FORGOTTEN_OVER: Duration = Duration::from_secs(1);
/// A frame's TLS, TCP and IP headers, and an ack with its UDP and IP headers.
const FRAME_OVERHEAD_BYTES: u64 = 76;
const ACK_BYTES: u64 = 79;

pub(super) struct Output {
    /// While it is in service and on time, apart from bulk.
    pub usual: Rate,
    /// The part of that which is pages.
    pages: Rate,
    /// The bytes that would be queued as of the last tick: its own, and those of another server of its site.
    queued: [f32; 2],
    /// When that was, and all that it had sent by then.
    ticked: (Duration, u64),
    /// When either queue last grew.
    grew_at: Duration,
    /// Their sum at the last tick.
    last_total: f32,
}

pub(super) fn bytes_sent(load: &Load) -> u64 {
    let counters = &load.counters;
    counters.frame_bytes_sent
        + FRAME_OVERHEAD_BYTES * counters.frames_sent
        + ACK_BYTES * counters.acks
}

impl Output {
    pub fn new(now: Duration) -> Self {
        Self {
            usual: Rate::over(USUAL_OVER),
            pages: Rate::over(USUAL_OVER),
            queued: [0.0; 2],
            ticked: (now, 0),
            grew_at: now,
            last_total: 0.0,
        }
    }

    /// Takes all that it has `sent`, and how much of that was `bulk`.
    pub fn tick(&mut self, sent: u64, bulk: u64, is_usual: bool, now: Duration) {
        (self.queued, self.ticked) = (self.queued(sent, now), (now, sent));
        let total = self.queued.iter().sum();
        if total > std::mem::replace(&mut self.last_total, total) {
            self.grew_at = now;
        }
        match is_usual {
            true => self.usual.update(sent.saturating_sub(bulk), now),
            false => self.usual.skip(sent.saturating_sub(bulk), now),
        }
    }

    /// Call it with each tick.
    pub fn count_pages(&mut self, bytes: u64, is_usual: bool, now: Duration) {
        match is_usual {
            true => self.pages.update(bytes, now),
            false => self.pages.skip(bytes, now),
        }
    }

    /// What its link must carry in a second. Pages give way on a narrower one, and padding in their place would not.
    pub fn need(&self) -> f32 {
        (self.usual.per_s - self.pages.per_s).max(0.0)
    }

    /// Its own bytes and another's, once it has `sent` so many in all. A tick's usual output is no queue.
    pub fn queued(&self, sent: u64, now: Duration) -> [f32; 2] {
        let ((at, sent_then), [own, others]) = (self.ticked, self.queued);
        let elapsed = (now - at).max(TICK);
        let kept = 1.0 - elapsed.div_duration_f32(FORGOTTEN_OVER).min(1.0);
        let carried = self.usual.per_s * elapsed.as_secs_f32();
        let own = own * kept + sent.saturating_sub(sent_then) as f32 - carried;
        [own.max(0.0), others * kept]
    }

    /// A round trip to another site that began at `sent_at` met no queue. So the bursts before it explain no later lag.
    pub fn on_carried(&mut self, sent_at: Duration) {
        if sent_at >= self.grew_at {
            (self.queued, self.last_total) = ([0.0; 2], 0.0);
        }
    }

    pub fn on_anothers_burst(&mut self, bytes: u32) {
        self.queued[1] = self.queued[1].max(bytes as f32);
    }

    /// How long it usually takes to send so many bytes.
    pub fn time_for(&self, bytes: f32) -> Duration {
        let seconds = bytes / self.usual.per_s.max(1.0);
        Duration::from_secs_f32(seconds.clamp(0.0, USUAL_OVER.as_secs_f32()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_an_excuse_only_until_the_link_is_seen_to_have_carried_it() {
        let mut output = Output::new(Duration::ZERO);
        output.tick(40_000, 40_000, true, TICK);
        output.on_carried(TICK / 2);
        assert_eq!(output.queued, [40_000.0, 0.0]);

        output.tick(40_000, 40_000, true, 2 * TICK);
        output.on_carried(TICK);
        assert_eq!(output.queued, [0.0; 2]);
    }
}
