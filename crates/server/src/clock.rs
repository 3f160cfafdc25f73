//! Group time: what decides when a key's life is over.
//!
//! It runs on monotonic clocks, so stepping a wall clock does nothing to it. A starting server
//! learns it from any peer that has it, and from then on moves up to any peer that is ahead. It can
//! therefore run a little fast, which only shortens a key's life, but never slow and never back.
//!
//! Wall clocks are read only when nobody has kept time: at the founding, and after a blackout. That
//! starts a new *era*. Nobody can say for sure how long the gap was, so on seeing a new era each
//! shard moves to a new key. So does a jump to the time of some other era: within an era, all time has
//! been measured, which retention relies on too.
//!
//! The *date* is kept beside it, and decides nothing about keys. It too runs on the monotonic clock,
//! but it is set again and again to what most wall clocks say, backwards if need be.

use std::{collections::BTreeMap, time::Duration};

use context::{GroupTime, WallTime};
use directory::{Directory, Layout, ServerId};
use serde::{Deserialize, Serialize};

use crate::wall_clocks::Reading;

/// An answer that took longer may have sat out a pause, and would set this clock behind.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Clocks of one era differ by less than this, even just after a start.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);
/// How long a majority with no time waits for the rest, one of which may have kept it.
const WAIT_FOR_STRAGGLERS: Duration = Duration::from_secs(1);
/// Enough that a few wrong wall clocks are outvoted, and few enough that 480 servers can all ask them.
const MOST_TIMEKEEPERS: usize = 15;
/// How far ahead of our own wall clock, or the founding, anyone can put us. Time never goes back, and a
/// stolen server could otherwise take it to where it overflows. Each series adds a year, so a fresh rekey
/// leaves room above wherever a thief has put it. With all 255 that is the 24th century, and 64 bits of
/// nanoseconds last into the 26th.
const MAX_YEARS_AHEAD: u32 = 50;
const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// Named by the time at which it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Era(pub u64);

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

#[derive(Default)]
pub(crate) struct Clock {
    /// The era, once known.
    era: Option<Era>,
    /// The latest time known to have been reached, and when we knew it.
    reached_ns: u64,
    reached_at: Duration,
    /// The latest time heard of this turn. It counts from the turn's end, the one moment that is
    /// surely after it was sent.
    heard_ns: u64,
    /// Likewise, from sources that may belong to another era.
    foreign_ns: u64,
    /// Later times than this are not believed.
    ceiling_ns: u64,
    /// Wall clocks of peers that have no time either, and when each was read.
    walls: BTreeMap<ServerId, (Duration, Duration)>,
    majority_since: Option<Duration>,
    /// The date as it was last set, and when that was. It is known whenever the era is.
    date: Option<(WallTime, Duration)>,
}

impl Clock {
    pub fn read(&self, now: Duration) -> Option<Stamp> {
        self.era.map(|era| Stamp { era, since_1970_ns: self.nanos(now) })
    }

    pub fn date(&self, now: Duration) -> Option<WallTime> {
        self.date.map(|(date, set_at)| {
            WallTime(date.0.saturating_add(now.saturating_sub(set_at).as_millis() as u64))
        })
    }

    /// Takes the date on which most wall clocks have agreed.
    pub fn set_date(&mut self, agreed: Reading, now: Duration) {
        if let Some(date) = self.read(now).and_then(|stamp| agreed.date_at(stamp.time())) {
            self.date = Some((date, now));
        }
    }

    fn nanos(&self, now: Duration) -> u64 {
        self.reached_ns.saturating_add(now.saturating_sub(self.reached_at).as_nanos() as u64)
    }

    pub fn set_ceiling(&mut self, directory: &Directory, wall: Duration) {
        let base = wall.max(directory.schedule.founded.since(GroupTime(0)));
        let ceiling = base.saturating_add(YEAR * (MAX_YEARS_AHEAD + u32::from(directory.latest_series())));
        self.ceiling_ns = ceiling.as_nanos().try_into().unwrap_or(u64::MAX);
    }

    fn believes(&self, stamp: Stamp) -> bool {
        stamp.since_1970_ns.max(stamp.era.0) <= self.ceiling_ns
    }

    /// A peer's frame, of any age. A later era is not taken from it: the time since it was sent would go
    /// uncounted, and no shard would know to give up its keys. Its sender must be asked instead.
    pub fn hear(&mut self, stamp: Stamp) {
        if !self.believes(stamp) {
            return;
        }
        if self.era == Some(stamp.era) {
            self.heard_ns = self.heard_ns.max(stamp.since_1970_ns);
        } else if !self.is_of_later_era(stamp) {
            self.foreign_ns = self.foreign_ns.max(stamp.since_1970_ns);
        }
    }

    pub fn is_of_later_era(&self, stamp: Stamp) -> bool {
        self.era.is_some_and(|era| era < stamp.era)
    }

    /// A time found in a log, or in the directory.
    pub fn recall(&mut self, time: GroupTime) {
        self.foreign_ns = self.foreign_ns.max(time.0.saturating_mul(1_000_000));
    }

    /// A peer's answer to a question that this process sent at `asked_at`. `wall` is its date or, if it
    /// has no time yet, its wall clock.
    pub fn answered(
        &mut self,
        by: ServerId,
        asked_at: Duration,
        stamp: Option<Stamp>,
        wall: Duration,
        now: Duration,
    ) {
        let is_news = self.era.is_none() || stamp.is_some_and(|stamp| self.is_of_later_era(stamp));
        if !is_news || now.saturating_sub(asked_at) > LONGEST_ROUND_TRIP {
            return;
        }
        match stamp {
            Some(stamp) if !self.believes(stamp) => {}
            Some(stamp) => {
                self.era = Some(stamp.era);
                self.date = Some((WallTime::from_unix(wall), now));
                self.foreign_ns = self.foreign_ns.max(self.heard_ns).max(self.nanos(now));
                (self.reached_ns, self.reached_at) = (stamp.since_1970_ns, now);
                self.heard_ns = stamp.since_1970_ns;
                self.end_turn(now);
            }
            None => {
                self.walls.insert(by, (wall, now));
            }
        }
    }

    pub fn end_turn(&mut self, now: Duration) {
        if self.foreign_ns > self.ceiling_ns {
            self.foreign_ns = 0;
        }
        let measured_ns = self.nanos(now).max(self.heard_ns);
        if Duration::from_nanos(self.foreign_ns.saturating_sub(measured_ns)) > MAX_CLOCK_ERROR {
            self.era = self.era.map(|_| Era(self.foreign_ns));
        }
        (self.reached_ns, self.reached_at) = (measured_ns.max(self.foreign_ns), now);
    }

    /// Starts an era if most `timekeepers` have lately said that they have no time.
    pub fn try_to_found(&mut self, timekeepers: &[ServerId], now: Duration) {
        self.walls.retain(|_, (_, read_at)| now < *read_at + WAIT_FOR_STRAGGLERS);
        let readings = timekeepers.iter().filter_map(|id| self.walls.get(id));
        let mut walls: Vec<_> = readings.map(|&(wall, read_at)| wall.saturating_add(now - read_at)).collect();
        let majority = timekeepers.len() / 2 + 1;
        if walls.len() < majority {
            self.majority_since = None;
        } else if walls.len() == timekeepers.len()
            || now >= *self.majority_since.get_or_insert(now) + WAIT_FOR_STRAGGLERS
        {
            // The latest time that a majority of all timekeepers has reached. One of them is right,
            // so wrong clocks cannot push the group into a future that it could never come back from.
            walls.sort_unstable();
            self.heard_ns = self.heard_ns.max(walls[walls.len() - majority].as_nanos() as u64);
            self.end_turn(now);
            self.era = Some(Era(self.reached_ns + 1));
            // A wrong date can be taken back, so it gets the best guess rather than the cautious one.
            self.date = Some((WallTime::from_unix(walls[walls.len() / 2]), now));
        }
    }
}

/// The servers whose wall clocks count, spread evenly over the group.
pub(crate) fn timekeepers(layout: &Layout) -> Vec<ServerId> {
    let servers: Vec<_> = layout.servers().map(|(id, _)| id).collect();
    let count = servers.len().min(MOST_TIMEKEEPERS);
    (0..count).map(|nth| servers[nth * servers.len() / count]).collect()
}
