//! Lost spans: where any session may have had reports that its shard never knew of, since that went on from a backup, a
//! cold copy or an unsafe recovery. See journal/lost-spans.md.

use std::{ops::Range, time::Duration};

use directory::{ClockSteps, GroupVersion};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use super::{State, ledger::ColdCopy, session::Session};
use crate::Gap;

/// How slow every clock at a restore may have been. A restore is refused if it is dated before a backup, so to be slower
/// takes as long without one. Without this bound, a vehicle that never reports again could never be asked about by date.
const SLOWEST_CLOCKS: Duration = Duration::from_secs(30 * 86_400);

/// From a backup or a cold copy until the shard went on from it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unknown {
    /// Those of the lost flush that stands for the reports. A restore in place makes none, so its span has only dates.
    pub positions: Range<GroupTime>,
    /// The dates that come after those. A restore from the archive is dated by the operator's clock, which may be slow.
    /// So the loss runs on to the date of the new servers' first entry.
    pub overrun: Range<WallTime>,
}

impl Unknown {
    const NOT_YET: WallTime = WallTime(u64::MAX);

    /// For positions that end at a time which a running server has given.
    pub fn exactly(positions: Range<GroupTime>) -> Self {
        let overrun = WallTime(0)..WallTime(0);
        Self { positions, overrun }
    }

    /// For positions that end at `date`, when no server was running.
    pub fn at_least(positions: Range<GroupTime>, date: WallTime) -> Self {
        let overrun = date..Self::NOT_YET;
        Self { positions, overrun }
    }

    /// Whether only clocks say where it ends.
    fn is_dated_by_a_restore(&self) -> bool {
        !self.positions.is_empty() && self.overrun.start > WallTime(0)
    }

    /// As it is for a session whose last report has position `heard` or a later one. A vehicle that has lost reports raises
    /// an alarm before it saves another. Until it is heard, nothing but those clocks speaks for it.
    pub fn for_a_session(mut self, heard: GroupTime) -> Self {
        if self.is_dated_by_a_restore() && heard <= self.positions.start {
            self.overrun.end = self.dates_in_doubt().end;
        }
        self
    }

    /// The dates after it that its reports would have, if every clock at the restore was slow.
    fn dates_in_doubt(&self) -> Range<WallTime> {
        let end = self.overrun.end;
        end..WallTime(end.0.saturating_add(SLOWEST_CLOCKS.as_millis() as u64))
    }

    /// One that has only dates has the position of its end.
    pub fn began(&self) -> GroupTime {
        let dated = self.overrun.end.0.saturating_sub(self.overrun.start.0);
        match self.positions.is_empty() {
            true => GroupTime(self.positions.end.0.saturating_sub(dated)),
            false => self.positions.start,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.overrun.end != Self::NOT_YET
    }
}

impl State {
    /// Call for each entry, once the calendar has it. The first fixes where a span ends: clocks that are wrongly set back
    /// look just like fast ones being mended, so no later step may bring that nearer. But a step forwards may be slow
    /// clocks being mended, so the span then runs on to the date that they would now give that entry.
    pub(super) fn end_lost_spans(&mut self, is_step: bool) {
        let date = self.calendar.date_of(self.time);
        // Release 0.1.0 did move it, and its logs must replay as they did there.
        let may_shrink = is_step && self.ledger.version < GroupVersion::V2;
        for span in &mut self.unknown {
            if !span.has_ended() || may_shrink && span.overrun.contains(&date) {
                span.overrun.end = date;
            } else if is_step && !may_shrink && span.is_dated_by_a_restore() {
                let (restored_at, mut gaps) =
                    (span.positions.end, self.calendar.blackouts().iter());
                let began = gaps
                    .find(|it| it.start == restored_at)
                    .map_or(restored_at, |it| it.end);
                span.overrun.end = span.overrun.end.max(self.calendar.offset().date_at(began));
            }
        }
    }

    /// The ledger knows only the last restore in place, and is about to have the `next`. If both are of one copy, the last
    /// was a rehearsal, and the history that is lost has run on beside it.
    pub(super) fn keep_the_last_restores_span(&mut self, next: ColdCopy) {
        if let Some(last) = self.ledger.copy
            && self.ledger.version >= GroupVersion::V2
        {
            // A child inherits no history, so its log begins by repeating its parent's last restore.
            let was_rehearsed = last.taken_in == next.taken_in && self.ledger.history != 0;
            let rehearsed = was_rehearsed.then(|| self.span_of_dates(last.until..self.time));
            let spans = [self.span_before_a_restore_at(last.until), rehearsed];
            self.unknown.extend(spans.into_iter().flatten());
        }
    }

    /// Those of the last restore in place follow from the ledger, so they need no group version.
    pub fn lost_spans(&self) -> impl Iterator<Item = Unknown> {
        let restored_at = self.ledger.copy.map(|it| it.until);
        // A return to a copy is always a blackout. Nothing says which, since snapshots may run and stop before a restore.
        let blackouts = (self.calendar.blackouts().iter())
            .filter(move |it| it.start > GroupTime(0) && Some(it.start) <= restored_at)
            .map(|it| self.span_of_dates(it.clone()));
        let last = restored_at.and_then(|at| self.span_before_a_restore_at(at));
        let stored = self.unknown.iter().cloned();
        (stored.chain(blackouts).chain(last)).chain(self.spans_before_recoveries())
    }

    /// Those in which, for all that is known, no server ran.
    pub fn unmeasured_blackouts(&self) -> Vec<Range<GroupTime>> {
        let blackouts = self.calendar.unmeasured_blackouts().cloned();
        Vec::from_iter(blackouts.filter(|_| !self.has_always_run()))
    }

    /// The last of those in which this group's disks may have gone back. A restore's own, and earlier ones, were another group's.
    pub fn last_possible_fork(&self) -> Option<Range<GroupTime>> {
        self.possible_forks().next_back()
    }

    fn possible_forks(&self) -> impl DoubleEndedIterator<Item = Range<GroupTime>> {
        let restores = self.unknown.iter().filter(|it| it.is_dated_by_a_restore());
        let restored_at = restores.map(|it| it.positions.end).max();
        (self.unmeasured_blackouts().into_iter()).filter(move |it| Some(it.start) > restored_at)
    }

    /// The date of the first of those that a read of `positions` passes over. Snapshots that are later than the last
    /// footprint look just like a power cut, so reports from after it may be gone.
    pub fn unconfirmed_within(&self, positions: Range<GroupTime>) -> Option<WallTime> {
        let mut forks = self.possible_forks();
        let first = forks.find(|it| positions.start < it.end && it.start < positions.end)?;
        Some(self.calendar.date_of(first.start))
    }

    /// Likewise for a session that has saved nothing since. Its vehicle would first have raised an alarm.
    pub fn unconfirmed_for(&self, id: SessionId, session: &Session) -> Option<WallTime> {
        let first = (self.possible_forks()).find(|it| session.heard_from() <= it.start)?;
        (self.stage.accepts(id)).then(|| self.calendar.date_of(first.start))
    }

    /// Before group version 3 only the count of key steps shows that, and the first real blackout would hide it.
    pub(super) fn note_measured_blackouts(&mut self) {
        if self.has_always_run() {
            for end in Vec::from_iter(self.calendar.unmeasured_blackouts().map(|it| it.end)) {
                self.calendar.note_as_measured(end);
            }
        }
    }

    /// A restored group keeps the calendar, but counts its steps afresh.
    fn has_always_run(&self) -> bool {
        self.ledger.has_only_rekeyed()
            && self.unknown.is_empty()
            && self.manifest.inherited_flushes == 0
    }

    /// When the log, or an ancestor's, last went on after a loss.
    pub fn last_loss(&self) -> Option<GroupTime> {
        let end = self.lost_spans().map(|it| it.positions.end).max()?;
        let wait_for_servers = self.calendar.blackouts().iter().find(|it| it.start == end);
        Some(wait_for_servers.map_or(end, |it| it.end))
    }

    /// The end of the last span that only clocks keep apart from `dates`. A read of those is whole only if the clocks were
    /// right. Nothing may ever show that they were not, so every such read is told.
    pub fn loss_near(&self, dates: Range<WallTime>) -> Option<WallTime> {
        self.loss_within(|_| SLOWEST_CLOCKS, dates)
    }

    /// Likewise for a session whose last report has position `heard`. Its vehicle raises an alarm before it saves another,
    /// and until then no date is too far off.
    pub fn loss_for(&self, heard: GroupTime, dates: Range<WallTime>) -> Option<WallTime> {
        let error = |it: &Unknown| match heard <= it.positions.start {
            true if self.ledger.expire_before < it.positions.end => Duration::MAX,
            _ => SLOWEST_CLOCKS,
        };
        self.loss_within(error, dates)
    }

    /// The clocks at a restore may have been slow. Those of the servers that an unsafe recovery lost may have been wrong
    /// either way. A read that reaches across a span is refused, so only its two ends matter.
    fn loss_within(
        &self,
        error: impl Fn(&Unknown) -> Duration,
        dates: Range<WallTime>,
    ) -> Option<WallTime> {
        let is_near = |it: &Unknown| {
            let Range { start, end } = it.overrun;
            let is_after = end <= dates.start && dates.start.since(end) < error(it);
            match it.positions.is_empty() {
                true if dates.start < end => {
                    start.since(dates.start) <= error(it)
                        || dates.end <= start && start.since(dates.end) < error(it)
                }
                true => is_after,
                false => is_after && it.is_dated_by_a_restore(),
            }
        };
        let spans = (self.unknown.iter().cloned()).chain(self.spans_before_recoveries());
        spans.filter(is_near).map(|it| it.overrun.end).max()
    }

    /// Those that a child cannot tell from the ledger and the calendar, which it inherits.
    pub fn spans_for_a_child(&self) -> Vec<Unknown> {
        let mut spans = self.unknown.clone();
        // Release 0.1.0 had readers of the feed skip what is before a span that has only dates.
        if self.ledger.version >= GroupVersion::V2 {
            spans.extend(self.spans_before_recoveries());
        }
        spans
    }

    /// A child that was split off on group version 1 was not handed the spans of its parent's unsafe recoveries, and
    /// nothing records that. So once there has been a recovery, a query of its ancestors' positions asks them too.
    ///
    /// Such a child may have no cut of its own, so the caller says if a group that began on that version `has_recovered`.
    pub fn parent_with_lost_spans(
        &self,
        positions: Range<GroupTime>,
        has_recovered: bool,
    ) -> Option<ShardId> {
        let may_have_some = positions.start < positions.end.min(self.inherited_until)
            && !self.timeline.has_expired_any()
            && (has_recovered || self.manifest.cuts.iter().any(|it| it.recovery > 0));
        self.stage.parent().filter(|_| may_have_some)
    }

    /// An ancestor's answer to that. A child's own first cut speaks for the time after the ancestor's last report, unless
    /// the recovery may have come before the split, which was over by `split_by`.
    pub fn lost_in_a_recovery(
        &self,
        session: SessionId,
        positions: Range<GroupTime>,
        split_by: Option<GroupTime>,
    ) -> Option<Gap> {
        let from = positions.start.max(self.ledger.expire_before);
        let lost = self.positions_before_recoveries().find(|it| {
            (it.start < self.reports_end() || Some(it.end) <= split_by)
                && it.start.max(from) < it.end.min(positions.end)
        })?;
        let dates = self.calendar.dates_of(lost);
        Some(Gap {
            first_session: session,
            last_session: session,
            from: dates.start,
            until: dates.end,
        })
    }

    fn spans_before_recoveries(&self) -> impl Iterator<Item = Unknown> {
        self.positions_before_recoveries().map(|it| Unknown {
            positions: it.end..it.end,
            overrun: self.calendar.dates_of(it),
        })
    }

    /// From the last report that each unsafe recovery kept, or from the log's first entry if that is later.
    fn positions_before_recoveries(&self) -> impl Iterator<Item = Range<GroupTime>> {
        let began = self.began();
        (self.manifest.cuts.iter())
            .filter(|it| it.recovery > 0)
            .map(move |it| it.end.max(began)..it.at)
            .filter(|it| !it.is_empty())
    }

    /// The history that is lost may have run until the restore, or the clocks have been slow until then. `None` if the
    /// log only began there.
    fn span_before_a_restore_at(&self, at: GroupTime) -> Option<Unknown> {
        let last = self
            .calendar
            .blackouts()
            .iter()
            .rfind(|it| it.start <= at)?;
        let had_begun = last.start > GroupTime(0) || last.end < at;
        had_begun.then(|| self.span_of_dates(last.start..last.end.max(at)))
    }

    /// For a site that was lost, and has been added again: all the time before its new log began.
    pub fn span_before_the_log(&self) -> Option<Unknown> {
        Some(self.span_of_dates(self.calendar.blackouts().first()?.clone()))
    }

    /// Those that entries from `since` until `now` may have had, by steps of the clocks that this log has not seen.
    pub fn unseen_dates(
        &self,
        steps: &ClockSteps,
        since: GroupTime,
        now: GroupTime,
    ) -> Vec<Range<WallTime>> {
        steps.other_dates_of(since..now, self.calendar.dates_of(since..now))
    }

    /// Likewise for the entries that the last unsafe recovery lost.
    pub fn unseen_before_the_last_recovery(&self, steps: &ClockSteps) -> Vec<Range<WallTime>> {
        let Some(cut) = self.manifest.cuts.iter().rfind(|it| it.recovery > 0) else {
            return Vec::new();
        };
        // A shard that was given up has a lost flush, which counts as its last reports.
        let given_up = self
            .unknown
            .iter()
            .filter(|it| !it.positions.is_empty() && it.positions.end >= cut.end);
        let since = given_up.fold(cut.end.max(self.began()), |since, it| {
            since.min(it.positions.start)
        });
        self.unseen_dates(steps, since, cut.at)
    }

    pub(super) fn lose_dates(&mut self, overrun: Range<WallTime>) {
        let positions = self.time..self.time;
        self.unknown.push(Unknown { positions, overrun });
    }

    /// No report that the log has lost is from before this.
    pub fn whole_until(&self) -> GroupTime {
        self.reports_end().max(self.began())
    }

    fn began(&self) -> GroupTime {
        let before_the_log =
            (self.calendar.blackouts().first()).filter(|it| it.start == GroupTime(0));
        before_the_log.map_or(GroupTime(0), |it| it.end)
    }

    pub(super) fn span_of_dates(&self, Range { start, end }: Range<GroupTime>) -> Unknown {
        Unknown {
            positions: end..end,
            overrun: self.calendar.date_of(start)..self.calendar.date_of(end),
        }
    }
}

#[cfg(test)]
mod tests {
    use keys::ClockOffset;

    use super::*;
    use crate::{
        shard::state::{
            Command,
            entry::{Draft, Record},
        },
        time::Era,
    };

    fn apply(state: &mut State, time: u64, date: u64, commands: impl IntoIterator<Item = Command>) {
        let (time, mut draft) = (
            GroupTime(time),
            Draft::after(state.time, state.calendar.offset()),
        );
        draft.follow_clock(time, ClockOffset::between(time, WallTime(date)));
        for command in commands {
            draft.push(&Record::Command(command));
        }
        state.apply(&draft.finish());
    }

    fn is_lost(state: &State, date: u64) -> bool {
        state
            .lost_spans()
            .any(|it| it.overrun.contains(&WallTime(date)))
    }

    fn restored(history: u64, taken_in: u32, until: u64) -> Command {
        let (taken_in, until) = ((0, taken_in), GroupTime(until));
        let copy = ColdCopy { taken_in, until };
        Command::Restored { history, copy }
    }

    /// The true date is 1,000 at a restore whose clock says 100. The new servers start right, and are later set back.
    #[test]
    fn no_step_of_the_clocks_shortens_a_span_once_every_replica_knows_that_rule() {
        for (version, end) in [(GroupVersion::V1, 200), (GroupVersion::V2, 1_010)] {
            let mut state = State::new(ShardId(0));
            state.ledger.version = version;
            state.unknown = vec![Unknown::at_least(
                GroupTime(0)..GroupTime(100),
                WallTime(100),
            )];
            for (time, date) in [(1_010, 1_010), (1_020, 200), (1_025, 50), (1_030, 1_030)] {
                apply(&mut state, time, date, [Command::Probe]);
            }
            assert_eq!(state.unknown[0].overrun, WallTime(100)..WallTime(end));
        }
    }

    /// The copy ends at 100. Its servers start at 200, and are restored at 300 and again at 500.
    #[test]
    fn a_later_restore_keeps_the_span_and_lengthens_that_of_a_rehearsal() {
        for was_rehearsed in [false, true] {
            let mut state = State::new(ShardId(0));
            state.ledger.version = GroupVersion::V2;
            apply(&mut state, 10, 10, [Command::EnterEra(Era(1))]);
            apply(&mut state, 100, 100, [Command::Probe]);
            apply(&mut state, 200, 200, [Command::EnterEra(Era(2))]);
            assert!(!is_lost(&state, 150), "a blackout alone loses nothing");
            apply(&mut state, 300, 300, [restored(7, 0, 300)]);
            let (taken_in, until) = if was_rehearsed { (0, 300) } else { (1, 500) };
            apply(&mut state, 400, 400, [Command::Probe]);
            apply(
                &mut state,
                500,
                500,
                [restored(8, taken_in, until), Command::EnterEra(Era(3))],
            );

            let lost = [5, 50, 150, 250, 350, 450, 500].map(|date| is_lost(&state, date));
            assert_eq!(lost, [false, false, true, true, was_rehearsed, true, false]);
        }
    }

    /// Bug 1720.
    #[test]
    fn a_change_of_era_is_a_doubtful_blackout_only_if_its_leader_did_not_count_through_it() {
        let mut state = State::new(ShardId(0));
        state.ledger.version = GroupVersion::V3;
        let end_tickets = |era| Command::EndTickets {
            series: None,
            rollovers: Default::default(),
            era: Era(era),
        };
        apply(&mut state, 10, 10, [end_tickets(1)]);
        apply(&mut state, 20, 20, [Command::EnterEra(Era(2))]);
        apply(&mut state, 30, 30, [end_tickets(3)]);

        let doubtful = Vec::from_iter(state.calendar.unmeasured_blackouts());
        assert_eq!(doubtful, [&(GroupTime(20)..GroupTime(30))]);
    }

    /// Bug 455. This is the state of a child that was split off on group version 1, and so has only its parent's cuts.
    #[test]
    fn a_child_that_was_handed_no_spans_asks_the_parent_that_had_the_recovery() {
        let (van, between) = (SessionId(1), |from, until| {
            GroupTime(from)..GroupTime(until)
        });
        let mut parent = State::new(ShardId(0));
        let (count, history) = (1, 0);
        parent.timeline.end = GroupTime(100);
        apply(&mut parent, 100, 100, []);
        apply(
            &mut parent,
            200,
            200,
            [Command::UnsafeRecovery { count, history }],
        );
        parent.timeline.end = GroupTime(300);
        let mut child = State::new(ShardId(0));
        child.inherited_until = GroupTime(300);
        child.stage = super::super::Stage::Open {
            bucket: directory::Bucket::whole(van.prefix()),
            parent: Some(ShardId(0)),
        };
        assert_eq!(child.parent_with_lost_spans(between(150, 160), false), None);

        child.manifest = parent.manifest.clone();
        assert_eq!(
            child.parent_with_lost_spans(between(150, 160), false),
            Some(ShardId(0))
        );
        assert_eq!(child.parent_with_lost_spans(between(300, 400), false), None);
        let is_lost =
            |from| (parent.lost_in_a_recovery(van, between(from, from + 10), None)).is_some();
        assert_eq!([50, 150, 250].map(is_lost), [false, true, false]);

        // Bug 3171. It saved nothing after the recovery, which concerns only a child that may have begun later.
        parent.timeline.end = GroupTime(100);
        let is_lost =
            |at| (parent.lost_in_a_recovery(van, between(150, 160), Some(GroupTime(at)))).is_some();
        assert_eq!([190, 210].map(is_lost), [false, true]);
    }

    /// Its first leader begins an era of its own, and then joins the group's.
    fn founded_by_an_earlier_release() -> State {
        let mut state = State::new(ShardId(0));
        let first = Command::EndTickets {
            series: None,
            rollovers: Default::default(),
            era: Era(1),
        };
        apply(&mut state, 10, 10, [first]);
        apply(&mut state, 20, 20, [Command::EnterEra(Era(2))]);
        apply(&mut state, 30, 30, [Command::Rekey { id: 1, period: 0 }]);
        state
    }

    fn end_a_blackout(state: &mut State) {
        let (era, retirement) = (Era(3), None);
        apply(state, 50, 50, [Command::Retire { era, retirement }]);
    }

    /// Bug 1720.
    #[test]
    fn an_earlier_releases_founding_is_no_blackout() {
        let mut state = founded_by_an_earlier_release();
        assert_eq!(state.unmeasured_blackouts(), []);

        apply(&mut state, 40, 40, [Command::Upgrade(GroupVersion::V4)]);
        end_a_blackout(&mut state);
        assert_eq!(state.unmeasured_blackouts(), [GroupTime(40)..GroupTime(50)]);
    }

    /// Bug 1720. Nothing says which change of era was the real blackout, so reads of either are refused after a restore.
    #[test]
    fn a_blackout_before_the_upgrade_puts_the_founding_in_doubt_too() {
        let mut state = founded_by_an_earlier_release();
        end_a_blackout(&mut state);

        let doubted = state.unmeasured_blackouts();
        assert_eq!(doubted.len(), 2);
        assert_eq!(doubted[1], GroupTime(30)..GroupTime(50));
    }

    /// Bugs 1113 and 3270. The recovery lost day 100.
    #[test]
    fn a_read_with_either_end_near_a_recovery_is_flagged_and_so_is_any_of_a_silent_vehicle() {
        let (mut parent, day) = (State::new(ShardId(0)), 86_400_000);
        let upgrade = Command::Upgrade(GroupVersion::V4);
        apply(&mut parent, 100 * day, 100 * day, [upgrade]);
        let cut = directory::Cut {
            flush: 0,
            settled: 0,
            end: GroupTime(100 * day),
            at: GroupTime(101 * day),
            history: 0,
            recovery: 1,
            is_inherited: false,
        };
        std::sync::Arc::make_mut(&mut parent.manifest)
            .cuts
            .push(cut);
        let mut child = State::new(ShardId(0));
        child.unknown = parent.spans_for_a_child();

        let reads = [(10, 60), (60, 99), (99, 100), (110, 200), (140, 200)];
        let reads = reads.map(|(since, until)| WallTime(since * day)..WallTime(until * day));
        let near = [false, true, true, true, false];
        for state in [parent, child] {
            let of_the_feed = reads.clone().map(|it| state.loss_near(it).is_some());
            let of_a_van = |heard| {
                (reads.clone()).map(|it| state.loss_for(GroupTime(heard * day), it).is_some())
            };
            assert_eq!(
                [of_the_feed, of_a_van(102), of_a_van(99)],
                [near, near, [true; 5]]
            );
        }
    }

    /// Bug 2271. The backup ends at 100, and the restored group's servers start at 200.
    #[test]
    fn the_disks_may_have_gone_back_only_in_a_blackout_since_the_last_restore() {
        let mut state = State::new(ShardId(0));
        state.ledger.version = GroupVersion::V3;
        let resume_at = |state: &mut State, time, era| {
            let (era, retirement) = (Era(era), None);
            apply(state, time, time, [Command::Retire { era, retirement }]);
        };
        resume_at(&mut state, 10, 1);
        resume_at(&mut state, 50, 2);
        let before = GroupTime(10)..GroupTime(50);
        assert_eq!(state.last_possible_fork(), Some(before));

        state.time = GroupTime(150);
        let lost = GroupTime(100)..state.time;
        state.unknown.push(Unknown::at_least(lost, WallTime(150)));
        resume_at(&mut state, 200, 3);
        let restores = GroupTime(150)..GroupTime(200);
        assert_eq!(state.unmeasured_blackouts().pop(), Some(restores));
        assert_eq!(state.last_possible_fork(), None);

        resume_at(&mut state, 300, 4);
        let since = GroupTime(200)..GroupTime(300);
        assert_eq!(state.last_possible_fork(), Some(since));
    }

    #[test]
    fn a_log_that_begins_after_a_restore_has_lost_nothing() {
        let mut state = State::new(ShardId(0));
        apply(
            &mut state,
            301,
            301,
            [restored(7, 0, 300), Command::EnterEra(Era(2))],
        );
        assert_eq!(state.lost_spans().count(), 0);
    }
}
