//! Chooses times to retry, so that refused vehicles come back a little faster than they can be served.
//!
//! With a fixed time, the more vehicles are refused the more retries there are each second, until refusing is all
//! that a server does. So each refusal takes the next place in a virtual queue, of which only the end is stored.

use std::{ops::Range, time::Duration};

use wire::SessionId;

const MIN_WAIT: Duration = Duration::from_millis(200);
/// The queue may be this long, and a third of the time that it has stood. A rate that was measured for a moment says
/// little of the minute after, and a wait that is too long leaves the server idle.
const FIRST_MAX_WAIT: Duration = Duration::from_secs(3);
/// With the half that a vehicle may add, it is under a minute.
const MAX_WAIT: Duration = Duration::from_secs(40);
/// For a vehicle that has no backlog. With the half that it may add, it is back within 10 s of an overload's end.
pub(crate) const MAX_FRESH_WAIT: Duration = Duration::from_secs(6);
/// Once the queue for turns is full. So many come back together then that the last are refused 2 s after the end.
const WAITS_FOR_A_TURN: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(5);
const MEASURE_OVER: Duration = Duration::from_millis(500);
/// Fewer admissions than this say nothing of their rate.
const FEWEST_TO_GO_BY: u32 = 10;
/// So many are asked back for each that is admitted, so that room which appears is found.
const RETURNS_FOR_EACH: u32 = 2;
/// So returns fit beside fresh reports that take four fifths of a loop.
const ADMITTED_FOR_EACH_SPARING_RETURN: u32 = 4;
/// Those that wait for a turn are not refused again, so they may be more.
const ADMITTED_FOR_EACH_TURN: u32 = 3;
/// By then a vehicle that was refused has come back, with its jitter and any backoff of its own.
pub(super) const RETURNS_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Waitlist {
    run: Option<Run>,
    /// In the last span of [`MEASURE_OVER`], and so far in the one that ends at `measure_at`.
    admitted: (u32, u32),
    measure_at: Duration,
}

/// A span in which somebody has always been waiting.
#[derive(Clone, Copy)]
struct Run {
    since: Duration,
    until: Duration,
    /// The last refusal: whose it was, when, and its place.
    last: (SessionId, Duration, Duration),
}

impl Waitlist {
    pub fn on_admitted(&mut self, now: Duration) {
        self.measure(now);
        self.admitted.1 += 1;
    }

    /// Returns how long the vehicle should wait.
    pub fn join(&mut self, session: SessionId, now: Duration) -> Duration {
        self.take_a_place(
            MEASURE_OVER / RETURNS_FOR_EACH,
            self.spread(now),
            session,
            now,
        )
    }

    /// The same, where each return uses up some of the very room that it is looking for.
    pub fn join_sparingly(&mut self, session: SessionId, now: Duration) -> Duration {
        self.take_a_place(
            MEASURE_OVER * ADMITTED_FOR_EACH_SPARING_RETURN,
            self.spread(now),
            session,
            now,
        )
    }

    /// The same, for a vehicle that is to have a [turn](super::Turns) when it comes back.
    pub fn join_for_a_turn(&mut self, session: SessionId, now: Duration) -> Duration {
        self.take_a_place(
            MEASURE_OVER * ADMITTED_FOR_EACH_TURN,
            WAITS_FOR_A_TURN,
            session,
            now,
        )
    }

    fn spread(&self, now: Duration) -> Range<Duration> {
        let stood_for = (self.standing(now)).map_or(Duration::ZERO, |it| now - it.since);
        MIN_WAIT..MAX_WAIT.min(FIRST_MAX_WAIT + stood_for / 3)
    }

    /// As many come back in each `span` as were admitted in the last [`MEASURE_OVER`].
    fn take_a_place(
        &mut self,
        span: Duration,
        spread: Range<Duration>,
        session: SessionId,
        now: Duration,
    ) -> Duration {
        self.measure(now);
        let spacing = span / self.admitted.0.max(self.admitted.1).max(FEWEST_TO_GO_BY);
        let Run { since, until, last } = self.standing(now).unwrap_or(Run {
            since: now,
            until: now,
            last: (session, now, now),
        });
        // The packets of one flight share a place.
        let wait = (last.2 + spacing * u32::from(last.0 != session)).saturating_sub(now);
        // Beyond the end it begins again from the start of the spread, so a crowd is spread evenly and does not come back as one.
        let wait = if wait <= spread.end {
            wait.max(MIN_WAIT)
        } else {
            spread.start
        };
        self.run = Some(Run {
            since,
            until: until.max(now + wait),
            last: (session, now, now + wait),
        });
        wait
    }

    /// For how long it has been refusing vehicles, if it still is.
    pub fn has_stood_for(&self, now: Duration) -> Duration {
        let run = self.run.filter(|it| now < it.last.1 + RETURNS_WITHIN);
        run.map_or(Duration::ZERO, |it| it.until.min(now) - it.since)
    }

    /// Whether some vehicle is still keeping away, as it was told to.
    pub fn is_awaiting_any(&self, now: Duration) -> bool {
        self.run.is_some_and(|it| now < it.until)
    }

    fn standing(&self, now: Duration) -> Option<Run> {
        self.run.filter(|it| now < it.until + RETURNS_WITHIN)
    }

    fn measure(&mut self, now: Duration) {
        if now >= self.measure_at {
            let last = if now < self.measure_at + MEASURE_OVER {
                self.admitted.1
            } else {
                0
            };
            (self.admitted, self.measure_at) = ((last, 0), now + MEASURE_OVER);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_asked_back_evenly_at_twice_the_rate_of_admissions_and_a_lone_vehicle_soon() {
        let (mut waitlist, now) = (Waitlist::default(), Duration::from_secs(1));
        (0..2_500).for_each(|_| waitlist.on_admitted(now));

        let waits = Vec::from_iter((0..56_002).map(|nth| waitlist.join(SessionId(nth), now)));
        assert_eq!([waits[0], waits[10_000]], [MIN_WAIT, MIN_WAIT + now]);
        assert_eq!(waits[28_000], FIRST_MAX_WAIT);
        assert_eq!(waits[..28_001], waits[28_001..]);
        assert_eq!(waitlist.has_stood_for(2 * now), now);

        assert_eq!(waitlist.has_stood_for(10 * now), Duration::ZERO);
        let flight = [(); 50].map(|()| waitlist.join(SessionId(1), 10 * now));
        assert_eq!(flight, [MIN_WAIT; 50]);
    }
}
