//! Keeps what a receiver has under way to one shard within what that shard answers in good time.
//!
//! Fresh reports need no credit. So if the way to a leader, or from it to its followers, carries fewer than arrive,
//! they queue there, until every verdict is for a packet that has been forgotten and sent again. The path is then full
//! and saves nothing. Instead, once a queue stands, the excess is refused here, before it has cost a link anything.
//! The limit is then what the path holds with a short queue, by Little's law.
//!
//! A shard that is silent or has slow disks is late too, but no refusal would help it. So neither counts.

use std::{mem, time::Duration};

use wire::SessionId;

use super::{Claim, QueueDelay, Waitlist};

/// The floor: so many packets may always be under way. Their round trip is taken to have met no queue of our making.
const FLOOR_PACKETS: u32 = 2048;
/// The queue that it allows. It is over what bulk may cause, so bulk has given way first.
const TARGET: Duration = Duration::from_millis(250);
/// What a failover has held up is answered within this.
const BURST: Duration = Duration::from_millis(400);
/// The limit holds until the shard has gone this long without both answering and causing a refusal.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(2);

pub(crate) struct Window {
    pub waitlist: Waitlist,
    /// The round trip with no queue.
    base: Duration,
    answered_at: Duration,
    delay: QueueDelay,
    overloaded_until: Duration,
    limit: u32,
    /// Since the last answer.
    has_refused: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            waitlist: Waitlist::default(),
            base: Duration::ZERO,
            answered_at: Duration::ZERO,
            delay: QueueDelay::new(TARGET, BURST),
            overloaded_until: Duration::ZERO,
            limit: FLOOR_PACKETS,
            has_refused: false,
        }
    }
}

impl Window {
    /// A batch has been answered, which was sent with so many packets `ahead` of it.
    pub fn on_answer(&mut self, round_trip: Duration, ahead: u32, now: Duration) {
        if ahead <= FLOOR_PACKETS || round_trip < self.base {
            self.base = round_trip;
        }
        self.answered_at = now;
        let fits = (self.base + TARGET).div_duration_f32(round_trip) * ahead as f32;
        self.limit = FLOOR_PACKETS.max(fits as u32);
        if mem::take(&mut self.has_refused) {
            self.overloaded_until = now + OVERLOAD_LINGERS;
        }
    }

    /// Takes how many packets are under way, and when the oldest was sent. Call it after each answer, and each tick.
    pub fn judge(&mut self, packets: u32, oldest: Duration, now: Duration) {
        // Round trips may vary by as much again as the base, as they do with slow disks.
        let queued_for = match packets > FLOOR_PACKETS {
            true => self.answered_at.saturating_sub(oldest + 2 * self.base),
            false => Duration::ZERO,
        };
        self.delay.observe(queued_for, now);
        if self.delay.is_standing(now) {
            self.overloaded_until = self.answered_at + OVERLOAD_LINGERS;
        }
    }

    /// Takes a fresh packet beside the `packets` that are under way, or says how long its vehicle should wait.
    pub fn admit(
        &mut self,
        session: SessionId,
        packets: u32,
        now: Duration,
    ) -> Result<(), Duration> {
        match self.takes(packets, now) {
            true => Ok(()),
            false => Err(self.waitlist.join(session, now)),
        }
    }

    /// The same, once vehicles are taking [turns](super::Turns). It is wider for a stronger claim.
    pub fn admit_in_turn(
        &mut self,
        session: SessionId,
        claim: Claim,
        packets: u32,
        now: Duration,
    ) -> Result<(), Duration> {
        let quarters = match claim {
            Claim::None => 4,
            Claim::New => 5,
            Claim::Waited => 6,
        };
        match self.takes(packets * 4 / quarters, now) {
            true => Ok(()),
            false => Err(self.waitlist.join_for_a_turn(session, now)),
        }
    }

    fn takes(&mut self, packets: u32, now: Duration) -> bool {
        let is_full = now < self.overloaded_until && packets >= self.limit;
        match is_full {
            true => self.has_refused = true,
            false => self.waitlist.on_admitted(now),
        }
        !is_full
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it ever refuses in 5 s, with 100 packets a millisecond. `answered` says when one that is sent at some time is.
    fn refuses(answered: fn(u64) -> u64) -> bool {
        let (mut window, ms) = (Window::default(), Duration::from_millis);
        let mut under_way = std::collections::VecDeque::new();
        (0..5000).any(|now| {
            under_way.push_back((now, 100 * under_way.len() as u32));
            while let Some((sent, ahead)) = under_way.pop_front_if(|it| answered(it.0) <= now) {
                window.on_answer(ms(now - sent), ahead, ms(now));
            }
            let oldest = under_way.front().map_or(now, |it| it.0);
            window.judge(100 * under_way.len() as u32, ms(oldest), ms(now));
            window
                .admit(SessionId(now), 100 * under_way.len() as u32, ms(now))
                .is_err()
        })
    }

    #[test]
    fn only_a_queue_that_stands_closes_it() {
        let narrow = |sent| 30 + sent * 3 / 2;
        let slow_disks = |sent| 1200 + sent;
        let failover = |sent: u64| match sent {
            1000..3000 => 3030 + (sent - 1000) / 10,
            _ => sent + 30,
        };
        assert_eq!(
            [narrow, slow_disks, failover].map(refuses),
            [true, false, false]
        );
    }
}
