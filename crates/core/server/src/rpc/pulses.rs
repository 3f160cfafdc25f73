//! A leader under load promises each follower its next frame within a few milliseconds, so that silence soon means something.
//!
//! The promise is the longest of the last few gaps between entries, so entries keep it at no cost. If one is late, a
//! *pulse* goes instead: a frame with only the next promise, which is twice as long. So when load stops the promises taper, and
//! they end on reaching a tick. Raft's heartbeats go on at every tick regardless, and they alone renew the lease.

use std::{collections::BTreeMap, time::Duration};

use directory::ServerId;
use replication::TICK;

/// Of entries that come at random, about one in this many is late enough to need a pulse.
const GAPS_KEPT: usize = 8;
/// A batch is proposed as soon as its receivers have been heard, which may be this much sooner than the next is.
const SLACK: Duration = Duration::from_millis(6);
/// A shorter promise would gain little beside the margin that followers allow.
const SHORTEST_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Pulses {
    /// Those that have been sent entries within a tick, or are owed a frame.
    followers: BTreeMap<ServerId, Follower>,
    silent_until: Duration,
}

struct Follower {
    entries_at: Duration,
    /// Newest first.
    gaps: [Duration; GAPS_KEPT],
    owed_by: Option<Duration>,
}

impl Pulses {
    pub fn on_entries(&mut self, to: ServerId, now: Duration) {
        let follower = self.followers.entry(to).or_insert(Follower {
            entries_at: now,
            gaps: [TICK; GAPS_KEPT],
            owed_by: None,
        });
        let gap = now - std::mem::replace(&mut follower.entries_at, now);
        // Several logs may send theirs in one turn.
        if gap > Duration::ZERO {
            follower.gaps.rotate_right(1);
            follower.gaps[0] = gap;
        }
    }

    /// Takes back every promise in this turn, and makes none before `until`.
    pub fn suspend(&mut self, until: Duration) {
        self.silent_until = self.silent_until.max(until);
    }

    /// Ends the turn. Returns each follower that has a frame or is owed one, with what to promise it.
    pub fn end_turn(
        &mut self,
        has_frame: impl Fn(ServerId) -> bool,
        now: Duration,
    ) -> Vec<(ServerId, Option<Duration>)> {
        let (is_suspended, mut promises) = (now < self.silent_until, Vec::new());
        self.followers.retain(|&to, it| {
            let since = now - it.entries_at;
            if has_frame(to) || it.owed_by.is_some_and(|by| now >= by || is_suspended) {
                let usual = it.gaps.into_iter().fold(SHORTEST_GAP, Duration::max);
                let within =
                    Some(usual.max(since) + SLACK).filter(|it| *it < TICK && !is_suspended);
                if within.is_some() || it.owed_by.is_some() {
                    promises.push((to, within));
                }
                it.owed_by = within.map(|it| now + it);
            }
            it.owed_by.is_some() || since < TICK
        });
        promises
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.followers.values().filter_map(|it| it.owed_by).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_entries_need_no_pulse_and_promises_taper_when_they_stop() {
        let (mut pulses, mut alone) = (Pulses::default(), Vec::new());
        for ms in 0..1000 {
            let (now, has_entries) = (Duration::from_millis(ms), ms <= 200 && ms % 10 == 0);
            if has_entries {
                pulses.on_entries(ServerId(2), now);
            }
            let promises = pulses.end_turn(|_| has_entries, now).into_iter();
            alone.extend(
                (promises.filter(|_| !has_entries)).map(|it| (ms, it.1.map(|it| it.as_millis()))),
            );
        }
        assert_eq!(
            alone,
            [
                (216, Some(22)),
                (238, Some(44)),
                (282, Some(88)),
                (370, None)
            ]
        );
        assert!(pulses.followers.is_empty());
    }
}
