//! How long to wait before trying again. Every wait has jitter, or a fault would line the fleet up.

use core::{mem, ops::RangeInclusive, time::Duration};

use rand::Rng;

const FIRST_TIMEOUT: Duration = Duration::from_millis(400);
/// Above an ordinary commit and a gap's hold, so that a healthy group sees no needless retries.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
/// Two seconds with jitter, so that acks resume soon after a failover or a heal.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(1600);
/// The retries after which a failover and a move of routes usually end. Earlier ones come soon enough anyway.
const FAILOVER_TAKES: RangeInclusive<u8> = 3..=5;
/// After about a minute of failures the vehicle is probably out of coverage, and retries cost money.
const PATIENT_AFTER: u8 = 36;
/// Eight seconds with jitter: acks must still resume within ten of a blackout's end.
pub(crate) const PATIENT_WAIT: Duration = Duration::from_millis(6400);

/// Ten minutes of silence are far more than a blackout of the group, so the vehicle is out of coverage.
const OUT_OF_COVERAGE_AFTER: u8 = PATIENT_AFTER + 80;
/// Five minutes with jitter, which is some 300 transmissions a day.
const OUT_OF_COVERAGE_WAIT: Duration = Duration::from_secs(240);
/// No wait grows after this many failures.
const LONGEST_FROM: u8 = 160;

/// From a late ack to the handshake that it draws. After a mere stall, a retry is answered in time by then, and calls that off.
pub(crate) const HANDSHAKE_AFTER: Duration = Duration::from_secs(2);

/// A round trip longer than this is mostly queue, and retries may be what fills that.
const QUEUED_FROM: Duration = Duration::from_secs(1);
/// A longer one counts as this. Retries are by then too rare to fill a link, and each loss costs as long.
const LONGEST_QUEUE: Duration = Duration::from_secs(16);
/// Or as this, while the cause may be a pause that has ended. The wait is then still within [`PATIENT_WAIT`]'s eight seconds.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// A slow spell is forgotten within this long, however few packets follow it.
pub(crate) const FORGOTTEN_AFTER: Duration = Duration::from_secs(20);

/// The time from a packet to its ack, smoothed as in RFC 6298. Every transmission has its own packet
/// number, so retries give samples too.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundTrip {
    /// Zero until the first sample.
    mean_us: u32,
    deviation_us: u32,
    /// It wraps after 18 hours, which at worst has one sample count for too little.
    sampled_at_s: u16,
    /// The round trip of a link that is too slow to give samples, or 0.
    slow_s: u8,
    /// The last round trip, believed or not, if it was [long](QUEUED_FROM). Each loss halves it.
    queued_ms: u16,
    /// When that ended. It wraps.
    queued_at_ms: u16,
}

impl RoundTrip {
    pub fn sample(&mut self, took: Duration, now: Duration) {
        // One ack that sat out a failover must not slow a vehicle's retries for minutes afterwards.
        let took_us = took.min(2 * self.timeout()).as_micros().max(1) as u32;
        let (first_mean_us, first_deviation_us) = (took_us, took_us / 2);
        if self.mean_us == 0 {
            (self.mean_us, self.deviation_us) = (first_mean_us, first_deviation_us);
        } else {
            self.deviation_us = (3 * self.deviation_us + self.mean_us.abs_diff(took_us)) / 4;
            self.mean_us = (7 * self.mean_us + took_us) / 8;
        }
        // Samples may be minutes apart. So time too moves it, towards what this sample alone would say, if that is quicker.
        if self.mean_us + 4 * self.deviation_us > first_mean_us + 4 * first_deviation_us {
            let whole = FORGOTTEN_AFTER.as_secs() as u32;
            let part = (self.age(now).as_secs() as u32).min(whole);
            let towards = |from: u32, to: u32| (from * (whole - part) + to * part) / whole;
            self.mean_us = towards(self.mean_us, first_mean_us);
            self.deviation_us = towards(self.deviation_us, first_deviation_us);
        }
        (self.sampled_at_s, self.slow_s) = (now.as_secs() as u16, 0);
    }

    /// Any packet has had its first answer. It `was_overtaken` if one that went well after it has had its own.
    pub fn on_answer(&mut self, took: Duration, was_overtaken: bool, now: Duration) {
        // The answers that a pause has held up come together, and those from a queue in order, as far apart as their
        // packets went. Those of several paused servers come apart too, but in no order.
        let now_ms = now.as_millis() as u16;
        let since_ms = now_ms.wrapping_sub(mem::replace(&mut self.queued_at_ms, now_ms));
        let most = match self.is_queued()
            && !was_overtaken
            && Duration::from_millis(since_ms.into()) >= QUEUED_FROM
        {
            true => LONGEST_QUEUE,
            false => LONGEST_PAUSE.max(self.queued()),
        };
        self.queued_ms = took.min(most).as_millis() as u16;
    }

    /// The group has lately refused a packet. A delay of a few seconds is then its own, and it sets the pace itself.
    pub fn blame_the_group(&mut self) {
        if self.queued() < LONGEST_PAUSE {
            self.limit_queue(LONGEST_WAIT);
        }
    }

    /// Something has shown that the way takes no longer than this.
    pub fn limit_queue(&mut self, most: Duration) {
        self.queued_ms = most.as_millis().min(self.queued_ms.into()) as u16;
    }

    pub fn queued(self) -> Duration {
        Duration::from_millis(self.queued_ms.into())
    }

    pub fn is_queued(self) -> bool {
        self.queued() > QUEUED_FROM
    }

    /// The ordinary timeout cannot allow for so long a round trip, even with its jitter.
    pub fn outlasts_timeouts(self) -> bool {
        self.queued() > LONGEST_WAIT * 5 / 4
    }

    pub fn on_loss(&mut self) {
        self.queued_ms /= 2;
    }

    /// Nothing is sent again sooner than this, or it would only join the queue that its first try is still in. So a fleet
    /// offers a shared link little more than its reports, however deep the queue. See `journal/bug-4002-retries-kept-a-shared-link-full.md`.
    pub fn least_wait(self, rng: &mut impl Rng) -> Duration {
        let queued = self.queued();
        match self.outlasts_timeouts() {
            true => queued * 5 / 4 + up_to(queued / 4, rng),
            false => Duration::ZERO,
        }
    }

    pub fn slow(self) -> Duration {
        Duration::from_secs(self.slow_s.into())
    }

    pub fn set_slow(&mut self, took: Duration) {
        self.slow_s = took.min(FORGOTTEN_AFTER).as_secs() as u8;
    }

    /// The time since the last sample.
    pub fn age(self, now: Duration) -> Duration {
        Duration::from_secs(
            (now.as_secs() as u16)
                .wrapping_sub(self.sampled_at_s)
                .into(),
        )
    }

    pub fn mean(self) -> Duration {
        Duration::from_micros(self.mean_us.into())
    }

    pub fn timeout(self) -> Duration {
        if self.mean_us == 0 {
            return FIRST_TIMEOUT;
        }
        // A steady link drives the deviation to nothing, but a commit can always take a little longer.
        let margin = Duration::from_micros(4 * u64::from(self.deviation_us)).max(self.mean() / 4);
        (self.mean() + margin).clamp(MIN_TIMEOUT, LONGEST_WAIT)
    }
}

/// Counts failures in a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Backoff(u8);

impl Backoff {
    pub const NONE: Self = Self(0);

    /// The count picks the next path, so it never stands still.
    pub fn fail(&mut self) {
        self.0 = self.0.checked_add(1).unwrap_or(LONGEST_FROM);
    }

    pub fn count(self) -> u8 {
        self.0
    }

    pub fn add(&mut self, more: Self) {
        self.0 = self.0.saturating_add(more.0);
    }

    /// Of refusals. An election draws one or two from any server, but one that goes on refusing may be unable to reach the shard.
    pub fn beyond_an_election(self) -> u8 {
        self.0.saturating_sub(2)
    }

    pub fn may_be_a_failover(self) -> bool {
        FAILOVER_TAKES.contains(&self.0)
    }

    pub fn is_out_of_coverage(self) -> bool {
        self.0 > OUT_OF_COVERAGE_AFTER
    }

    /// `first`, and half as much again for each failure, up to `PATIENT_WAIT`.
    pub fn wait(self, first: Duration, rng: &mut impl Rng) -> Duration {
        let wait = self.least_wait(first);
        wait + up_to(wait / 4, rng)
    }

    /// The same, without its jitter.
    pub fn least_wait(self, first: Duration) -> Duration {
        match self.0 {
            0 => first,
            failures @ ..PATIENT_AFTER => {
                (0..failures).fold(first, |wait, _| (wait * 3 / 2).min(LONGEST_WAIT))
            }
            _ => PATIENT_WAIT,
        }
    }

    /// The same, when nothing at all has been heard. In the end the wait grows again, by an eighth each
    /// time, so that it never adds much more than an eighth to the outage.
    pub fn wait_in_silence(self, first: Duration, rng: &mut impl Rng) -> Duration {
        if !self.is_out_of_coverage() {
            return self.wait(first, rng);
        }
        let longer = |wait: Duration, _| (wait * 9 / 8).min(OUT_OF_COVERAGE_WAIT);
        let wait = (OUT_OF_COVERAGE_AFTER..self.0).fold(PATIENT_WAIT, longer);
        wait + up_to(wait / 4, rng)
    }

    /// The wait after a Busy: what the server asked for, or more if it keeps refusing.
    pub fn wait_when_busy(self, retry_ms: u16, rng: &mut impl Rng) -> Duration {
        let asked = Duration::from_millis(retry_ms.into());
        (asked + up_to(asked / 2, rng)).max(self.wait(MIN_TIMEOUT / 2, rng))
    }
}

pub(crate) fn up_to(most: Duration, rng: &mut impl Rng) -> Duration {
    Duration::from_micros(rng.random_range(0..=most.as_micros() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4401.
    #[test]
    fn servers_that_resume_one_after_another_are_not_taken_for_a_queue() {
        let queued_after = |were_overtaken| {
            let mut round_trip = RoundTrip::default();
            for (took_s, at_s) in [(8, 28), (14, 31), (20, 35)] {
                let [took, now] = [took_s, at_s].map(Duration::from_secs);
                round_trip.on_answer(took, were_overtaken, now);
            }
            round_trip.queued()
        };
        assert_eq!(
            [false, true].map(queued_after),
            [LONGEST_QUEUE, LONGEST_PAUSE]
        );
    }
}
