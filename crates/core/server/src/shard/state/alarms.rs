//! The sessions whose vehicles say that the shard has lost reports which it had acknowledged.
//!
//! Servers that have all gone back to snapshots may have no way to know it, but a vehicle does. It may also lie, so an
//! alarm only flags that session's answers.

use std::collections::BTreeMap;

use directory::{Bucket, GroupVersion, since_v3};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use types::{Alarm, AlarmStatus, Flagged, Name};
use wire::{SessionId, ShardId};

use super::State;
use crate::Gap;

const MAX_LISTED: usize = Flagged::MAX_LISTED;
const MAX_EXAMPLES: usize = 3;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Alarms {
    listed: BTreeMap<SessionId, Raised>,
    /// The latest `heard_by` among those that there was no room for.
    overflow: Option<GroupTime>,
    /// The parent's [`State::last_declared_loss`], and the history that its log was in.
    inherited_loss: (GroupTime, u64),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Raised {
    pub alarm: Alarm,
    /// The reports that the shard still had of the session end here, so only a later loss can have taken the others.
    pub heard_by: GroupTime,
    /// That of the session's first alarm, if a declared loss lies between the two.
    #[serde(with = "since_v3")]
    first_heard_by: Option<GroupTime>,
}

impl Raised {
    fn first_heard_by(&self) -> GroupTime {
        self.first_heard_by.unwrap_or(self.heard_by)
    }
}

impl Alarms {
    /// A second alarm widens the first.
    pub fn raise(&mut self, session: SessionId, mut raised: Raised) {
        if let Some(Raised { alarm, .. }) = self.listed.remove(&session) {
            raised.alarm.found = raised.alarm.found.min(alarm.found);
            raised.alarm.acknowledged = raised.alarm.acknowledged.max(alarm.acknowledged);
        }
        if self.listed.len() < MAX_LISTED {
            self.listed.insert(session, raised);
        } else {
            self.overflow = self.overflow.max(Some(raised.heard_by));
        }
    }

    /// `None` stands for every session.
    pub fn clear(&mut self, session: Option<SessionId>) {
        match session {
            Some(session) => _ = self.listed.remove(&session),
            None => (self.listed, self.overflow) = Default::default(),
        }
    }

    /// Those that found no room count as one.
    fn count(&self) -> u64 {
        self.listed.len() as u64 + u64::from(self.overflow.is_some())
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.listed.keys().copied()
    }

    pub fn of(&self, session: SessionId) -> Option<Alarm> {
        self.listed.get(&session).map(|it| it.alarm)
    }
}

impl State {
    /// A closed shard keeps its alarms only to hand them over, so it flags nothing.
    pub fn is_perhaps_incomplete(&self, session: SessionId) -> bool {
        (self.alarms.overflow.is_some() || self.alarms.listed.contains_key(&session))
            && self.stage.accepts(session)
    }

    /// For a page of the feed that has reports of `sessions`, and whose reader may want only some `dates`.
    pub fn flagged_among(
        &self,
        sessions: impl Iterator<Item = SessionId>,
        dates: Option<std::ops::Range<WallTime>>,
    ) -> Option<Box<Flagged>> {
        let mut flagged = Flagged {
            follows_loss: dates.and_then(|it| self.loss_near(it)),
            ..Flagged::default()
        };
        if self.stage.children().is_some() {
            return Some(flagged.into());
        }
        if self.alarms.count() > 0 {
            flagged.alarms = self.alarms.count();
            (flagged.sessions).extend(sessions.filter(|it| self.is_perhaps_incomplete(*it)));
        }
        flagged.if_any()
    }

    /// The record of a new alarm. An earlier one's [`Raised::heard_by`] stays, so that the gap covers
    /// both losses. It is kept apart if a declared loss lies between them, which would seem to explain the new one too.
    pub fn new_alarm(&self, session: SessionId, alarm: Alarm, heard_by: GroupTime) -> Raised {
        let (declared, earlier) = (self.last_declared_loss(), self.alarms.listed.get(&session));
        let alike = earlier.filter(|it| (it.heard_by < declared) == (heard_by < declared));
        let heard_by = alike.map_or(heard_by, |it| it.heard_by.min(heard_by));
        let first = earlier.map(Raised::first_heard_by);
        Raised {
            alarm,
            heard_by,
            first_heard_by: first.filter(|it| *it < heard_by),
        }
    }

    /// For each alarm, from the last report that the shard still had until the vehicle said so. If a restore lost them, the
    /// clocks that dated the alarm may be slow.
    pub(super) fn alarmed_gaps(&self, shard: ShardId) -> impl Iterator<Item = Gap> {
        let listed = self.alarms.listed.iter().map(|(&session, it)| {
            // It is rounded up to a whole second.
            let [first, heard] =
                [it.first_heard_by(), it.heard_by].map(|by| GroupTime(by.0.saturating_sub(1000)));
            let spans = self.unknown.iter().cloned();
            let ends = spans.map(|span| span.for_a_session(heard).overrun.end);
            Gap {
                first_session: session,
                last_session: session,
                from: self.calendar.dates_of(first..heard).start,
                until: ends.fold(it.alarm.raised, Ord::max),
            }
        });
        let dates = WallTime(0)..self.calendar.date_of(self.time);
        let others = (self.alarms.overflow).map(|_| Gap::of_prefix(shard.prefix(), dates));
        (listed.chain(others)).filter(|_| self.stage.children().is_none())
    }

    /// Those of the child that takes `bucket`.
    pub fn alarms_for(&self, bucket: Bucket) -> Alarms {
        let mut alarms = Alarms::clone(&self.alarms);
        alarms.listed.retain(|id, _| bucket.contains(*id));
        if self.ledger.version >= GroupVersion::V2 {
            alarms.inherited_loss = (self.last_declared_loss(), self.ledger.history);
        }
        alarms
    }

    /// Where the log, or an ancestor's, last went on from a restore or an unsafe recovery.
    fn last_declared_loss(&self) -> GroupTime {
        let (inherited, history) = self.alarms.inherited_loss;
        // A child's log is cut for its parent's restore too, and loses nothing by that.
        let cut = (self.manifest.cuts.last()).filter(|it| it.recovery > 0 || it.history != history);
        let ends = self.unknown.iter().map(|it| it.positions.end);
        ends.chain(cut.map(|it| it.at)).fold(inherited, Ord::max)
    }

    pub fn alarm_status(&self, name_of: impl Fn(SessionId) -> Option<Name>) -> AlarmStatus {
        let Alarms {
            listed, overflow, ..
        } = &*self.alarms;
        let declared = self.last_declared_loss();
        let whose_is = |explained: bool| {
            let matching = listed
                .iter()
                .filter(move |it| (it.1.heard_by < declared) == explained);
            matching.map(|(id, _)| *id)
        };
        let examples = whose_is(false).chain(whose_is(true)).take(MAX_EXAMPLES);
        AlarmStatus {
            vehicles: self.alarms.count(),
            unexplained: whose_is(false).count() as u64 + u64::from(*overflow >= Some(declared)),
            overflowed: overflow.is_some(),
            examples: examples.map(|id| (id, name_of(id))).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wire::Prefix;

    use super::*;

    fn raise(state: &mut State, session: u64, found: u64, acknowledged: u64) {
        let (raised, heard_by) = (WallTime(0), GroupTime(999));
        let alarm = Alarm {
            found,
            acknowledged,
            raised,
        };
        let raised = state.new_alarm(SessionId(session), alarm, heard_by);
        Arc::make_mut(&mut state.alarms).raise(SessionId(session), raised);
    }

    #[test]
    fn one_vehicle_takes_one_place_however_many_alarms_it_raises() {
        let mut state = State::new(ShardId(0));
        (5..2 * MAX_LISTED as u64).for_each(|it| raise(&mut state, 1, it, it + 1));

        let alarm = state.alarms.of(SessionId(1)).unwrap();
        assert_eq!(
            (alarm.found, alarm.acknowledged),
            (5, 2 * MAX_LISTED as u64)
        );
        assert_eq!(state.alarm_status(|_| None).vehicles, 1);
        assert!(!state.is_perhaps_incomplete(SessionId(2)));
    }

    #[test]
    fn an_alarm_that_finds_no_room_flags_every_session_until_all_are_cleared() {
        let (mut state, last) = (State::new(ShardId(0)), SessionId(MAX_LISTED as u64));
        (0..=last.0).for_each(|session| raise(&mut state, session, 1, 3));
        assert_eq!(state.alarms.listed.len(), MAX_LISTED);

        state.alarms = state
            .alarms_for(Bucket::whole(Prefix(0)).halves().unwrap()[0])
            .into();
        Arc::make_mut(&mut state.alarms).clear(Some(SessionId(0)));
        assert!(state.is_perhaps_incomplete(last) && state.alarm_status(|_| None).overflowed);

        Arc::make_mut(&mut state.alarms).clear(None);
        assert!(!state.is_perhaps_incomplete(last));
    }

    /// Bug 925.
    #[test]
    fn a_gap_covers_alarms_on_both_sides_of_a_restore_which_explains_only_the_first() {
        let (mut state, van) = (State::new(ShardId(0)), SessionId(1));
        let alarm = Alarm {
            found: 1,
            acknowledged: 2,
            raised: WallTime(20_000),
        };
        for heard_by in [2_000, 9_000, 12_000].map(GroupTime) {
            let raised = state.new_alarm(van, alarm, heard_by);
            Arc::make_mut(&mut state.alarms).raise(van, raised);
            state.unknown = vec![super::super::Unknown::exactly(
                GroupTime(5_000)..GroupTime(6_000),
            )];
        }
        let gap = state.alarmed_gaps(ShardId(0)).next().unwrap();
        assert_eq!((gap.from.0, gap.until.0), (1_000, 20_000));
        assert_eq!(state.alarm_status(|_| None).unexplained, 1);
    }
}
