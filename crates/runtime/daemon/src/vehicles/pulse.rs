//! The loop's beats, by which the announcer notices at once that it has stopped.
//!
//! Each beat promises the next. Only a server that has vehicles to lose wakes for them, so an idle one costs no more.
//! They do not wait behind vehicles' datagrams, as answers to probes do, so a busy server does not look dead.

use std::time::Duration;

use server::ReturnPath;

/// A loop that turns more often than this skips beats.
const MIN_PROMISE: Duration = Duration::from_millis(20);
/// For this long after it has answered a vehicle, it promises no more than that.
const SERVING_FOR: Duration = Duration::from_secs(1);
/// The announcer asks twice a second, and a full socket may drop many.
const WANTED_FOR: Duration = Duration::from_secs(10);
const TAG: &[u8] = b"beat";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beat {
    pub is_healthy: bool,
    /// The next will be sent within this.
    pub next_ms: u16,
}

impl Beat {
    pub fn encode(self) -> Vec<u8> {
        [TAG, &[self.is_healthy.into()], &self.next_ms.to_be_bytes()].concat()
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let &[is_healthy, high, low] = datagram.strip_prefix(TAG)? else {
            return None;
        };
        Some(Self {
            is_healthy: is_healthy == 1,
            next_ms: u16::from_be_bytes([high, low]),
        })
    }
}

#[derive(Default)]
pub(super) struct Pulse {
    /// Who wants beats, and until when.
    listener: Option<(ReturnPath, Duration)>,
    promised: Duration,
    was_healthy: bool,
    serving_until: Duration,
}

impl Pulse {
    pub fn on_request(&mut self, from: ReturnPath, now: Duration) {
        self.listener = Some((from, now + WANTED_FOR));
    }

    pub fn on_replies(&mut self, now: Duration) {
        self.serving_until = now + SERVING_FOR;
    }

    /// When to take a turn that is `due` then.
    pub fn next_turn(&self, due: Duration, now: Duration) -> Duration {
        match self
            .listener
            .is_some_and(|(_, until)| now < until.min(self.serving_until))
        {
            true if now < self.promised => due.min(self.promised),
            true => due.min(now + MIN_PROMISE),
            false => due,
        }
    }

    /// Call it after each turn, with when the next is due.
    pub fn beat(
        &mut self,
        is_healthy: bool,
        next_turn: Duration,
        now: Duration,
    ) -> Option<(ReturnPath, Beat)> {
        let (path, _) = self.listener.filter(|(_, until)| now < *until)?;
        if next_turn.max(now) <= self.promised && is_healthy == self.was_healthy {
            return None;
        }
        (self.promised, self.was_healthy) = (next_turn.max(now + MIN_PROMISE), is_healthy);
        let next_ms = (self.promised - now).as_millis().try_into();
        let beat = Beat {
            is_healthy,
            next_ms: next_ms.unwrap_or(u16::MAX),
        };
        Some((path, beat))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_beat_goes_when_the_last_promise_would_be_broken_or_health_changes() {
        let address = ([127, 0, 0, 1], 9).into();
        let mut pulse = Pulse::default();
        let path = ReturnPath {
            vehicle: address,
            to: address,
            router: None,
        };
        pulse.on_request(path, Duration::ZERO);
        let mut turn = |now, next, is_healthy| {
            let [now, next] = [now, next].map(Duration::from_millis);
            let (_, beat) = pulse.beat(is_healthy, next, now)?;
            assert_eq!(Beat::decode(&beat.encode()), Some(beat));
            Some(beat.next_ms)
        };

        assert_eq!([turn(0, 2, true), turn(2, 19, true)], [Some(20), None]);
        assert_eq!(
            [turn(19, 119, true), turn(50, 119, true)],
            [Some(100), None]
        );
        assert_eq!(turn(60, 119, false), Some(59));
        assert_eq!(turn(10_000, 10_100, true), None, "nobody has asked again");

        let [now, soon, due] = [20_000, 20_020, 20_100].map(Duration::from_millis);
        pulse.on_request(path, now);
        assert_eq!(pulse.next_turn(due, now), due, "it is idle");
        pulse.on_replies(now);
        assert_eq!(pulse.next_turn(due, now), soon);
    }
}
