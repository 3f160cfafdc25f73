//! Refuses a query at the server that was called, if its shard would refuse it or reports are waiting for this loop.
//!
//! A backlog keeps a loop busy, but gives way at [`BULK_LAG`]. So queries go ahead of it, and give way only if input
//! still waits far longer than that. They then keep a share of the loop's work, which suits any machine.
//! If that is still too much, and the CPU is full, they are [rationed](super::ration).

use std::{collections::BTreeMap, mem, time::Duration};

use directory::LogId;
use types::{Answer, BULK_LAG, Pressure, QueryKind, Refusal, Throttle};

use super::{QueueDelay, ration::Ration};

/// Input may wait for longer than twice [`BULK_LAG`] for this long, as it does behind a flush, and nothing is refused.
const BURST: Duration = Duration::from_millis(750);
/// Then each query must wait for this many reports to be applied here, which take the loop several times as long as it does.
const REPORTS_A_QUERY: i64 = 64;
/// Enough for the queries that come during one long turn.
const MAX_SAVED: i64 = 1024 * REPORTS_A_QUERY;
/// A run of refusals is over after this long without one.
const REFUSALS_LINGER: Duration = Duration::from_secs(1);

pub(crate) struct QueryGate {
    throttles: BTreeMap<(LogId, QueryKind), Throttle>,
    input: QueueDelay,
    ration: Ration,
    /// In reports. A query that counts for several may overdraw its share. So those have their own, or the ordinary ones
    /// would wait for that to be made up.
    earned: [i64; 2],
    reports_applied: u64,
    /// The first and the last of the latest run of refusals.
    refusing: Option<(Duration, Duration)>,
}

/// A query that has been let through.
#[derive(Clone, Copy)]
pub(crate) struct Pass {
    pub log: LogId,
    kind: QueryKind,
    /// If so, its refusal does not count against the shard.
    pub was_refused_by_archive: bool,
    /// Its page was waiting for a link, so if it is late, that is an overload and no outage.
    pub was_delayed: bool,
}

impl Default for QueryGate {
    fn default() -> Self {
        Self {
            throttles: BTreeMap::new(),
            input: QueueDelay::new(2 * BULK_LAG, BURST),
            ration: Ration::default(),
            earned: [0; 2],
            reports_applied: 0,
            refusing: None,
        }
    }
}

impl QueryGate {
    /// Takes how long input has waited for the loop, and the reports applied so far. Call it once a turn.
    pub fn on_turn(&mut self, waited: Duration, reports_applied: u64, now: Duration) {
        self.input.observe(waited, now);
        let reports = reports_applied - mem::replace(&mut self.reports_applied, reports_applied);
        // However few the reports, each turn earns a little, and has room for one ordinary query.
        let [small, large] = self.earned.map(|it| it + reports as i64 + 1);
        self.earned = [small.max(REPORTS_A_QUERY), large].map(|it| it.min(MAX_SAVED));
    }

    /// See [`Ration::follow`].
    pub fn follow(&mut self, pressure: Pressure, waited: Duration, now: Duration) {
        self.ration.follow(pressure, waited, now);
    }

    /// Whether there is CPU for a query. A leader asks this of those that other servers pass to it, too.
    pub fn has_room_for(&mut self, kind: QueryKind, now: Duration) -> bool {
        self.ration.spend(kind.cost(), now)
    }

    /// If it does, [`close`](Self::close) must follow.
    pub fn open(&mut self, log: LogId, kind: QueryKind, now: Duration) -> Option<Pass> {
        if kind.cost() > 0 && self.input.is_standing(now) {
            let earned = &mut self.earned[usize::from(kind.cost() > 1)];
            *earned -=
                (*earned >= REPORTS_A_QUERY).then(|| REPORTS_A_QUERY * i64::from(kind.cost()))?;
        }
        if !self.has_room_for(kind, now) {
            return None;
        }
        let throttle = self.throttles.entry((log, kind)).or_default();
        throttle.admits(now).then_some(Pass {
            log,
            kind,
            was_refused_by_archive: false,
            was_delayed: false,
        })
    }

    pub fn close(&mut self, pass: Pass, answer: &Result<Answer, Refusal>) {
        let throttle = self.throttles.entry((pass.log, pass.kind)).or_default();
        match answer {
            Err(_) if pass.was_refused_by_archive => {}
            Err(Refusal::Overloaded { .. }) => throttle.on_refused(),
            Err(Refusal::Unavailable(_)) => {}
            _ => throttle.on_accepted(),
        }
    }

    /// For each query that a caller is told to retry, whoever refused it.
    pub fn on_refused(&mut self, now: Duration) {
        self.refusing = Some((self.run(now).map_or(now, |(first, _)| first), now));
    }

    pub fn has_refused_for(&self, now: Duration) -> Duration {
        self.run(now)
            .map_or(Duration::ZERO, |(first, last)| last - first)
    }

    fn run(&self, now: Duration) -> Option<(Duration, Duration)> {
        self.refusing
            .filter(|(_, last)| now < *last + REFUSALS_LINGER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_go_ahead_of_a_backlog_and_through_a_stall_and_keep_a_share_while_reports_wait() {
        let admitted_in_the_last_turn = |(waited_ms, turns, reports): (u64, u64, u64)| {
            let (mut gate, at) = (QueryGate::default(), |it| Duration::from_millis(10 * it));
            let waited = Duration::from_millis(waited_ms);
            (1..=turns)
                .for_each(|it| gate.on_turn(waited, reports * u64::from(it == turns), at(it)));
            let open = |_| gate.open(LogId::Control, QueryKind::Latest, at(turns));
            (0..100).filter_map(open).count()
        };
        let loops = [(60, 1000, 0), (900, 70, 0), (90, 100, 0), (90, 100, 640)];
        assert_eq!(loops.map(admitted_in_the_last_turn), [100, 100, 2, 12]);
    }

    #[test]
    fn a_machine_with_nothing_to_spare_still_answers_some_and_all_soon_after() {
        let (mut gate, ms) = (QueryGate::default(), Duration::from_millis);
        let mut each_s = [0; 8];
        for turn in 0..800 {
            let (now, waited) = (ms(10 * turn), ms(if turn < 700 { 95 } else { 0 }));
            gate.on_turn(waited, 320 * turn, now);
            let open = |_| gate.open(LogId::Control, QueryKind::Latest, now);
            each_s[turn as usize / 100] += (0..100).filter_map(open).count();
        }
        assert!(
            (490..510).contains(&each_s[6]) && each_s[7] == 10_000,
            "{each_s:?}"
        );
    }
}
