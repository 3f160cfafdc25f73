//! A leader's count of its silent vehicles, for the metrics.
//!
//! It goes through the sessions in order of id, a few at each tick, so a pass meets each once and no turn is long.
//! It reads only what is replicated, so a new leader counts the same. See journal/seeing-the-fleet.md.

use std::time::Duration;

use keys::WallTime;
use types::RollCall;
use wire::SessionId;

use crate::shard::state::{Index, calendar::Calendar};

/// A pass is spread over this long. It is less than the time between two scrapes.
const PERIOD: Duration = Duration::from_secs(10);
/// Fewer are not worth the search for where the pass had got to.
const MIN_STEP: usize = 64;
/// As many as a page of the list of vehicles. A very large shard's pass takes longer instead.
const MAX_STEP: usize = 1024;

pub(crate) struct RollCaller {
    /// `None` until this leader has finished a pass.
    pub last: Option<RollCall>,
    began: Duration,
    after: Option<SessionId>,
    passed: usize,
    so_far: RollCall,
}

impl RollCaller {
    pub fn new(now: Duration) -> Self {
        Self {
            last: None,
            began: now,
            after: None,
            passed: 0,
            so_far: RollCall::default(),
        }
    }

    pub fn tick(&mut self, index: &Index, calendar: &Calendar, date: WallTime, now: Duration) {
        let share = (now - self.began).div_duration_f64(PERIOD);
        let due = match share < 1.0 {
            true => ((share * index.sessions() as f64) as usize).saturating_sub(self.passed),
            false => MAX_STEP,
        };
        if due < MIN_STEP {
            return;
        }
        let step = due.min(MAX_STEP);
        let ids = Vec::from_iter(index.ids_after(self.after).take(step));
        ids.iter().for_each(|&id| index.prefetch(id));
        let sessions = ids.iter().filter_map(|&id| index.session(id));
        for session in sessions.filter(|it| !it.revoked) {
            if let Some((heard, _)) = session.last_heard(calendar) {
                self.so_far.add(heard, date);
            }
        }
        (self.after, self.passed) = (ids.last().copied(), self.passed + ids.len());
        if ids.len() < step {
            *self = Self {
                last: Some(self.so_far),
                ..Self::new(now)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::ShardId;

    use super::*;
    use crate::{
        Checkpoint,
        shard::state::{Memtable, SessionSnapshot, session::Session},
    };

    const NOW_S: u32 = 1_000_000;

    /// Of every ten, one is revoked, one has never reported, and three were last heard 20 minutes ago.
    fn index_of(sessions: u64) -> Index {
        let session = |nth: u64| Session {
            revoked: nth.is_multiple_of(10),
            via: (nth % 10 != 1).into(),
            heard_s: NOW_S - if nth % 10 < 5 { 1200 } else { 0 },
            ..Session::default()
        };
        let all = (0..sessions).map(|nth| (SessionId(nth * 7919), session(nth)));
        let checkpoint = Checkpoint {
            sessions: SessionSnapshot::of_sessions(all),
            ..Checkpoint::default()
        };
        Index::of(&Memtable::new(ShardId(0), 1 << 20, Some(&checkpoint)))
    }

    #[test]
    fn every_pass_counts_each_vehicle_once_in_short_steps_and_none_is_given_unfinished() {
        let date = WallTime(u64::from(NOW_S) * 1000);
        for sessions in [0, 10, 10 * MAX_STEP as u64, 300_000] {
            let (index, calendar) = (index_of(sessions), Calendar::default());
            let (mut caller, mut passes) = (RollCaller::new(Duration::ZERO), 0);
            let silent = sessions / 10 * 3;
            let expected = RollCall {
                vehicles: sessions / 10 * 8,
                silent: [silent, silent, silent, 0, 0, 0],
            };
            for tick in 1..700 {
                let (now, before) = (replication::TICK * tick, caller.passed);
                caller.tick(&index, &calendar, date, now);
                passes += u32::from(caller.began == now);
                let even_step = MIN_STEP + sessions as usize / 100 + 1;
                assert!(caller.passed <= before + even_step.min(MAX_STEP));
                assert_eq!(caller.last, (passes > 0).then_some(expected));
            }
            assert!((2..=7).contains(&passes), "{passes} of {sessions}");
        }
    }
}
