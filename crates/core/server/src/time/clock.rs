//! Group time: what decides when a key's life is over.
//!
//! It runs on monotonic clocks, so stepping a wall clock does nothing to it. A starting server
//! learns it from any peer that has it, and from then on moves up to any peer that is ahead. It can
//! therefore run a little fast, which only shortens a key's life, but never slow and never back.
//!
//! Wall clocks are read only at a [`ColdStart`]: at the founding, and after a blackout. That
//! starts a new *era*. Nobody can say for sure how long the gap was, so each shard moves to a new key,
//! unless its leader has counted through the gap. A jump to the time of some other era starts one too: within
//! an era, all time has been measured, which retention relies on.
//!
//! The *date* is kept beside it, and decides nothing about keys. It too runs on the monotonic clock,
//! but it is set again and again to what most wall clocks say, backwards if need be.

use std::{collections::VecDeque, time::Duration};

use directory::{Directory, LogId, ServerId};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};

use super::{Reading, cold_start::ColdStart};

/// An answer that took longer may have sat out a pause, and would set this clock behind.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Clocks of one era differ by less than this, even just after a start.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);
/// How far ahead of our own wall clock, or the founding, anyone can put us. Time never goes back, and a
/// stolen server could otherwise take it to where it overflows. Each series adds a day, so a fresh rekey
/// leaves room above wherever a thief has put it. With all 65,535 that is the 23rd century, and 64 bits of
/// nanoseconds last into the 26th.
const MAX_YEARS_AHEAD: u32 = 50;
/// How far past the founding wall clocks can start an era. Group time then stays well under the ceiling above
/// when they turn out to have been wrong. In an older group blackouts add no time, which nothing relies on.
const MAX_YEARS_FROM_WALL_CLOCKS: u32 = 25;
/// One cold start makes a few, as leaders begin them together. Forgetting one costs a shard a step.
const ERAS_REMEMBERED: usize = 16;
/// How often the monotonic clock's pace is compared with the wall clock's.
const PACE_INTERVAL: Duration = Duration::from_millis(100);
/// A server that hears some peer this often is in touch, and learns from their stamps whether its own pace is slow.
const IN_TOUCH_WITHIN: Duration = Duration::from_secs(2);
/// An older stamp may have waited in a queue, and says nothing of our pace.
const FRESH_WITHIN: Duration = Duration::from_millis(100);
const DAY: Duration = Duration::from_secs(86_400);
const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// Named by the time at which it began, plus up to [`MAX_CLOCK_ERROR`] at random. Two eras can begin at the
/// same group time, and a shard that took them for one would keep its keys through the gap between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

/// A reading of the clock. It has nanoseconds so that rounding cannot ratchet the group forward.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub era: Era,
    since_1970_ns: u64,
}

impl Stamp {
    pub fn since_1970(self) -> Duration {
        Duration::from_nanos(self.since_1970_ns)
    }

    pub fn time(self) -> GroupTime {
        GroupTime(self.since_1970_ns / 1_000_000)
    }
}

/// What a peer says when it is asked for the time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum TimeAnswer {
    /// `stamp` is read after the question came. The frame's own may date from before a pause.
    Known {
        stamp: Stamp,
        date: Duration,
    },
    Unknown {
        wall: Duration,
    },
}

#[derive(Default)]
pub(crate) struct Clock {
    /// What this process adds to the name of an era that it begins.
    salt_ns: u64,
    /// The era, once known.
    era: Option<Era>,
    /// Those that this process was in before, latest first.
    former_eras: VecDeque<Era>,
    /// The latest time known to have been reached, and when we knew it.
    reached_ns: u64,
    reached_at: Duration,
    /// The latest time heard of this turn. It counts from the turn's end, the one moment that is
    /// surely after it was sent.
    heard_ns: u64,
    /// Likewise, from sources that may belong to another era.
    foreign_ns: u64,
    /// Where it last landed, when it moved by more than a round trip explains.
    leapt_to: GroupTime,
    /// Later times than this are not believed.
    ceiling_ns: u64,
    /// Our own wall clock, as of this turn.
    wall: WallTime,
    cold_start: ColdStart,
    /// The date as it was last set, and when that was. It is known whenever the era is.
    date: Option<(WallTime, Duration)>,
    /// Both of our clocks when they were last compared. If the monotonic one had lost time, also how much of
    /// that the date has yet to make up.
    compared: (WallTime, Duration, Option<Duration>),
    /// Whether a peer of its era has been heard this turn, and when one last was before that.
    heard: (bool, Option<Duration>),
    /// What the date has gained since then on the word of our wall clock alone.
    made_up: Duration,
}

impl Clock {
    pub fn new(random: u64) -> Self {
        Self {
            salt_ns: random % MAX_CLOCK_ERROR.as_nanos() as u64,
            ..Self::default()
        }
    }

    pub fn read(&self, now: Duration) -> Option<Stamp> {
        self.era.map(|era| Stamp {
            era,
            since_1970_ns: self.nanos(now),
        })
    }

    pub fn date(&self, now: Duration) -> Option<WallTime> {
        self.date.map(|(date, set_at)| {
            WallTime(
                date.0
                    .saturating_add(now.saturating_sub(set_at).as_millis() as u64),
            )
        })
    }

    /// Takes the date on which most wall clocks have agreed.
    pub fn set_date(&mut self, agreed: Reading, now: Duration) {
        if let Some(date) = self
            .read(now)
            .filter(|_| self.can_age(&agreed))
            .and_then(|stamp| agreed.date_at(stamp.time()))
        {
            (self.date, self.made_up) = (Some((date, now)), Duration::ZERO);
        }
    }

    /// A reading from before a leap would seem older than it is, and put the date ahead by as much.
    pub fn can_age(&self, reading: &Reading) -> bool {
        reading.time >= self.leapt_to
    }

    fn nanos(&self, now: Duration) -> u64 {
        self.reached_ns
            .saturating_add(now.saturating_sub(self.reached_at).as_nanos() as u64)
    }

    pub fn set_ceiling(&mut self, directory: &Directory, wall: Duration) {
        self.wall = WallTime::from_unix(wall);
        let base = wall.max(directory.schedule.founded.since(GroupTime(0)));
        let ceiling = base
            .saturating_add(DAY * (365 * MAX_YEARS_AHEAD + u32::from(directory.latest_series())));
        self.ceiling_ns = ceiling.as_nanos().try_into().unwrap_or(u64::MAX);
    }

    fn believes(&self, stamp: Stamp) -> bool {
        stamp.since_1970_ns.max(stamp.era.0) <= self.ceiling_ns
    }

    pub fn is_above_ceiling(&self, time: GroupTime) -> bool {
        time.0 > self.ceiling_ns / 1_000_000
    }

    /// A peer's frame, of any age. A later era is not taken from it: the time since it was sent would go
    /// uncounted, and no shard would know to give up its keys. Its sender must be asked instead.
    pub fn hear(&mut self, stamp: Stamp) {
        if !self.believes(stamp) {
            return;
        }
        if self.era == Some(stamp.era) {
            self.heard_ns = self.heard_ns.max(stamp.since_1970_ns);
            self.heard.0 = true;
        } else if !self.is_of_later_era(stamp) {
            self.foreign_ns = self.foreign_ns.max(stamp.since_1970_ns);
        }
    }

    pub fn is_of_later_era(&self, stamp: Stamp) -> bool {
        self.era.is_some_and(|era| era < stamp.era)
    }

    /// Whether this process was once in `era`. If so it has missed no time since, whatever others have.
    pub fn has_counted_since(&self, era: Era) -> bool {
        self.former_eras.contains(&era)
    }

    fn enter(&mut self, era: Era) {
        self.era
            .replace(era)
            .into_iter()
            .for_each(|former| self.former_eras.push_front(former));
        self.former_eras.truncate(ERAS_REMEMBERED);
    }

    /// A time found in a log, or in the directory.
    pub fn recall(&mut self, time: GroupTime) {
        self.foreign_ns = self.foreign_ns.max(time.0.saturating_mul(1_000_000));
    }

    pub fn answer(&self, wall: Duration, now: Duration) -> TimeAnswer {
        match self.read(now).zip(self.date(now)) {
            Some((stamp, date)) => TimeAnswer::Known {
                stamp,
                date: date.since(WallTime(0)),
            },
            None => TimeAnswer::Unknown { wall },
        }
    }

    /// A peer's answer to a question that this process sent at `asked_at`. `wall` is our own wall clock.
    pub fn answered(
        &mut self,
        by: ServerId,
        asked_at: Duration,
        answer: TimeAnswer,
        wall: Duration,
        now: Duration,
    ) {
        let round_trip = now.saturating_sub(asked_at);
        match answer {
            _ if round_trip > MAX_ROUND_TRIP => {}
            TimeAnswer::Known { stamp, date }
                if self.era < Some(stamp.era) && self.believes(stamp) =>
            {
                // The date has aged by anything up to the round trip. If our own clock agrees, it knows how much.
                let date = wall.clamp(date, date.saturating_add(round_trip));
                let before_ns = self.nanos(now);
                self.enter(stamp.era);
                // One that we have kept is better than one that a few servers have just read from their clocks.
                self.date.get_or_insert((WallTime::from_unix(date), now));
                self.foreign_ns = self.foreign_ns.max(self.heard_ns).max(self.nanos(now));
                (self.reached_ns, self.reached_at) = (stamp.since_1970_ns, now);
                self.heard_ns = stamp.since_1970_ns;
                self.end_turn(now);
                self.note_any_leap(before_ns);
            }
            TimeAnswer::Unknown { wall } if self.era.is_none() => {
                self.cold_start.answered(by, wall, now)
            }
            _ => {}
        }
    }

    pub fn end_turn(&mut self, now: Duration) {
        if self.foreign_ns > self.ceiling_ns {
            self.foreign_ns = 0;
        }
        let measured_ns = self.nanos(now).max(self.heard_ns);
        self.prefer_peers_to_the_wall_clock(now);
        self.catch_date_up(Duration::from_nanos(measured_ns - self.nanos(now)), now);
        self.make_up_for_a_slow_pace(now);
        let jump = Duration::from_nanos(self.foreign_ns.saturating_sub(measured_ns));
        if self.era.is_some() && jump > MAX_CLOCK_ERROR {
            self.enter(Era(self.foreign_ns.saturating_add(self.salt_ns)));
        }
        let before_ns = self.nanos(now);
        (self.reached_ns, self.reached_at) = (measured_ns.max(self.foreign_ns), now);
        self.note_any_leap(before_ns);
    }

    /// Time falls only on joining a later era, and only from above the ceiling.
    fn note_any_leap(&mut self, from_ns: u64) {
        if Duration::from_nanos(self.reached_ns.abs_diff(from_ns)) > MAX_ROUND_TRIP {
            self.leapt_to = GroupTime(self.reached_ns / 1_000_000);
        }
    }

    /// A peer is ahead of our monotonic clock, which may have run slow and taken the date with it. Or the peer's
    /// may have leapt, so the date follows only as far as our wall clock agrees.
    fn catch_date_up(&mut self, missed: Duration, now: Duration) -> Duration {
        let behind = self.date(now).map(|date| self.wall.since(date));
        let gain = missed.min(behind.unwrap_or_default());
        if let Some((date, set_at)) = &mut self.date {
            // A young process's clock has too little behind it to take the whole gain.
            date.0 += gain.saturating_sub(*set_at).as_millis() as u64;
            *set_at = set_at.saturating_sub(gain);
        }
        gain
    }

    /// A wall clock that is being slewed looks just like a slow pace. So a server that turns out to have been in touch
    /// gives back what it has made up.
    fn prefer_peers_to_the_wall_clock(&mut self, now: Duration) {
        let age = Duration::from_nanos(self.nanos(now).saturating_sub(self.heard_ns));
        if !std::mem::take(&mut self.heard.0) || age > FRESH_WITHIN {
            return;
        }
        let before = self.heard.1.replace(now);
        let made_up = std::mem::take(&mut self.made_up);
        if let Some((_, set_at)) = &mut self.date
            && before.is_some_and(|it| now.saturating_sub(it) <= IN_TOUCH_WITHIN)
        {
            *set_at += made_up;
        }
    }

    /// With no peer in touch, only the wall clock shows that the monotonic one runs slow. It is believed if it had
    /// the date right, and has gained twice running: a step gains only once.
    fn make_up_for_a_slow_pace(&mut self, now: Duration) {
        let (wall, at, had_lost) = self.compared;
        let counted = now.saturating_sub(at);
        if counted < PACE_INTERVAL {
            return;
        }
        let lost = self.wall.since(wall).saturating_sub(counted);
        let has_lost = (counted / 50..=counted).contains(&lost);
        let owed = lost + had_lost.unwrap_or_default();
        let was_right = |date| self.wall.since(date) <= owed + MAX_CLOCK_ERROR / 2;
        if had_lost.is_some() && has_lost && self.date(now).is_some_and(was_right) {
            let gain = self.catch_date_up(owed, now);
            self.made_up += gain;
        }
        let left = had_lost.map_or(lost, |_| Duration::ZERO);
        self.compared = (self.wall, now, has_lost.then_some(left));
    }

    /// Whether a pause has just ended, and it is too soon to say that no slow clock has left the date behind.
    pub fn may_be_behind(&self, now: Duration) -> bool {
        let (_, at, had_lost) = self.compared;
        let is_in_doubt = had_lost.is_some_and(|owed| owed > PACE_INTERVAL);
        self.date.is_some() && (is_in_doubt || now.saturating_sub(at) > MAX_ROUND_TRIP)
    }

    /// Starts an era if enough servers have lately said that they have no time. We lead the logs in `led`.
    pub fn try_to_begin_era(&mut self, directory: &Directory, led: &[LogId], now: Duration) {
        let Some(walls) = self.cold_start.decide(&directory.layout, led, now) else {
            return;
        };
        // Before the founding, the first period would last until time got there.
        let earliest = directory.schedule.founded.since(GroupTime(0));
        let latest = earliest + YEAR * MAX_YEARS_FROM_WALL_CLOCKS;
        let start = walls.cautious.unwrap_or(earliest).clamp(earliest, latest);
        self.heard_ns = self
            .heard_ns
            .max(start.as_nanos().try_into().unwrap_or(u64::MAX));
        self.end_turn(now);
        self.enter(Era(self.reached_ns.saturating_add(self.salt_ns)));
        self.date = Some((WallTime::from_unix(walls.median), now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The date's error after a server has been alone for 5 s, and then paused for 10 s.
    fn error_alone_ms(pace_percent: u64, step_in_the_pause_ms: u64) -> i64 {
        let mut clock = Clock {
            date: Some((WallTime(0), Duration::ZERO)),
            ..Clock::new(0)
        };
        let monotonic = |ms| Duration::from_millis(ms * pace_percent / 100);
        for (ms, step) in (0..500)
            .map(|it| (it * 10, 0))
            .chain([(15_000, step_in_the_pause_ms)])
        {
            clock.wall = WallTime(ms + step);
            clock.end_turn(monotonic(ms));
        }
        let date = clock.date(monotonic(15_000)).unwrap();
        date.ms_ahead_of(WallTime(15_000))
    }

    /// Bug 4052. A peer is heard twice a second for 100 s, and no check-in sets the date.
    #[test]
    fn a_server_that_is_in_touch_keeps_the_date_whichever_of_its_clocks_has_the_wrong_pace() {
        for (wall_percent, monotonic_percent) in [(108, 100), (100, 60)] {
            let era = Era(0);
            let mut clock = Clock {
                era: Some(era),
                date: Some((WallTime(0), Duration::ZERO)),
                ceiling_ns: u64::MAX,
                ..Clock::new(0)
            };
            for ms in (0..100_000).step_by(10) {
                let now = Duration::from_millis(ms * monotonic_percent / 100);
                clock.wall = WallTime(ms * wall_percent / 100);
                if ms % 500 == 0 {
                    let since_1970_ns = ms * 1_000_000;
                    clock.hear(Stamp { era, since_1970_ns });
                }
                clock.end_turn(now);
                let error = clock.date(now).unwrap().ms_ahead_of(WallTime(ms));
                assert!(error.abs() < 250, "{error} ms out at {ms} ms");
            }
        }
    }

    #[test]
    fn a_server_that_is_alone_keeps_the_date_through_a_slow_pace_and_ignores_a_step() {
        assert!(error_alone_ms(60, 0).abs() < 250);
        assert_eq!(error_alone_ms(100, 4000), 0);
    }

    /// A clock that has leapt to `ours_s`, and then joins a later era whose time is `theirs_s`. Its ceiling is by then 100 s.
    fn after_joining(ours_s: u64, theirs_s: f64) -> Clock {
        let mut clock = Clock {
            era: Some(Era(1)),
            heard_ns: ours_s * 1_000_000_000,
            ceiling_ns: 100_000_000_000,
            ..Clock::new(0)
        };
        let (now, date) = (Duration::ZERO, Duration::ZERO);
        clock.end_turn(now);
        let stamp = Stamp {
            era: Era(2),
            since_1970_ns: (theirs_s * 1e9) as u64,
        };
        clock.answered(
            ServerId(2),
            now,
            TimeAnswer::Known { stamp, date },
            date,
            now,
        );
        clock
    }

    fn reading_at(time_ms: u64) -> Reading {
        Reading {
            time: GroupTime(time_ms),
            date: WallTime(7000),
        }
    }

    #[test]
    fn a_clock_that_has_fallen_from_above_its_ceiling_still_takes_the_agreed_date() {
        let mut clock = after_joining(200, 50.0);
        clock.set_date(reading_at(50_000), Duration::ZERO);
        assert_eq!(clock.date(Duration::ZERO), Some(WallTime(7000)));
    }

    #[test]
    fn a_leap_into_a_later_era_puts_no_date_ahead() {
        let mut clock = after_joining(50, 51.5);
        clock.set_date(reading_at(50_000), Duration::ZERO);
        assert_eq!(clock.date(Duration::ZERO), Some(WallTime(0)));
    }

    /// As when wall clocks are slow at two cold starts, and an idle shard's log is the latest that is known.
    #[test]
    fn two_processes_that_jump_to_the_same_time_begin_different_eras() {
        let era_after_jump = |random| {
            let mut clock = Clock {
                era: Some(Era(1)),
                ceiling_ns: u64::MAX,
                ..Clock::new(random)
            };
            clock.recall(GroupTime(60_000));
            clock.end_turn(Duration::ZERO);
            clock.era
        };
        assert_ne!(era_after_jump(1), era_after_jump(2));
    }
}
