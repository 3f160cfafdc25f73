//! Turns a shard's state in a backup into the state with which a new group's shard begins.
//!
//! Sessions stay as they were, so counts, keys and revocations go on, and a replay is still refused. The reports that
//! had yet to be archived are given up, just as an unsafe recovery gives up history: a read that needs them says so.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use directory::{
    Asked, Bucket, Child, ClockSteps, Directory, Erasure, GivenUp, GroupVersion, Lack, LogPosition,
    ManifestChange, Milestone, Object, Piece, Pieces, REPLICAS, Segment, SegmentId, ServerId,
};
use keys::{ClockOffset, GroupTime, WallTime};
use replication::Checkpointed;
use types::KeyRecord;
use wire::{SessionId, ShardId};

use super::{
    Checkpoint, SessionSnapshot, Stage, State, Unknown,
    endings::{Owed, Witness},
    entry::{Draft, Record, Records},
    foreign_erasure::{ForeignErasure, Reach},
    mail_erasure::MailBound,
    session::spoilt,
    session_snapshot,
};
use crate::Flush;

/// Some erasures of one history, by session.
#[derive(Clone)]
pub struct Erased {
    all: BTreeMap<SessionId, Vec<Erasure>>,
    /// They are in entries that the state has taken, so it may have mail from after them.
    are_in_its_log: bool,
}

impl FromIterator<Erasure> for Erased {
    fn from_iter<I: IntoIterator<Item = Erasure>>(erasures: I) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for erasure in erasures {
            all.entry(erasure.session).or_default().push(erasure);
        }
        Self {
            all,
            are_in_its_log: false,
        }
    }
}

/// A shard that is being restored.
pub struct Restored {
    state: State,
    /// It has the sessions. Its other fields are made at the end.
    checkpoint: Checkpoint,
    /// The last entry of the log that it comes from. The new log goes on from there, since the manifest names entries.
    last: Milestone,
    /// The parts and positions of the segments that no source has sound, and of all that its ancestors have lost.
    newly_lost: Vec<(Pieces, Range<GroupTime>)>,
    /// As they were given. Each holds only for the reports that are counted so far.
    pub erasures_taken: Vec<Erased>,
    /// These are yet to be [taken](Self::erase_as), since only its reports can tell how far each goes.
    pub foreign_erasures: Vec<ForeignErasure>,
    /// As in the `restore` crate's `Refill::outnumbered`.
    pub outnumbered: Vec<(KeyRecord, GroupTime)>,
    /// For a child that is made from a closed parent: a position that is no later than the split.
    split_at: Option<GroupTime>,
}

impl Restored {
    /// A root that has never had a session.
    pub fn empty(root: ShardId) -> Self {
        Self {
            state: State::new(root),
            checkpoint: Checkpoint::default(),
            newly_lost: Vec::new(),
            erasures_taken: Vec::new(),
            foreign_erasures: Vec::new(),
            outnumbered: Vec::new(),
            split_at: None,
            last: Milestone::default(),
        }
    }

    pub fn from_backup(checkpoint: &Checkpoint, last: Milestone) -> Self {
        Self {
            state: State::at(checkpoint),
            checkpoint: checkpoint.clone(),
            newly_lost: Vec::new(),
            erasures_taken: Vec::new(),
            foreign_erasures: Vec::new(),
            outnumbered: Vec::new(),
            split_at: None,
            last,
        }
    }

    /// What a child of this shard, `parent`, would hold as it opened.
    pub fn child(&self, parent: ShardId, child: ShardId, bucket: Bucket) -> Self {
        let rows = self.checkpoint.sessions.rows();
        let rows = rows.filter(|row| bucket.contains(session_snapshot::id_in(row)));
        let rows = rows.map(|row| {
            let (id, session) = (session_snapshot::id_in(row), session_snapshot::decode(row));
            let mut row = *row;
            session_snapshot::encode(id, &session, session.position.next, &mut row);
            row
        });
        let names = self.checkpoint.sessions.names();
        let (mut opened, erasures) = (State::new(child), self.state.manifest.erasures.all().iter());
        let erasures = Vec::from_iter(erasures.filter(|it| bucket.contains(it.session)).copied());
        Arc::make_mut(&mut opened.manifest)
            .erasures
            .inherit(&erasures);
        Self {
            state: State {
                stage: Stage::Open {
                    bucket,
                    parent: Some(parent),
                },
                ledger: self.state.ledger.clone(),
                time: self.state.time,
                inherited_until: self.state.reports_end(),
                calendar: self.state.calendar.clone(),
                unknown: self.state.spans_for_a_child(),
                alarms: self.state.alarms_for(bucket).into(),
                mail: self.state.mail.within(bucket).into(),
                ..opened
            },
            checkpoint: Checkpoint {
                sessions: SessionSnapshot::from_rows(
                    rows,
                    names.filter(|(id, _)| bucket.contains(*id)).collect(),
                ),
                ..self.checkpoint.clone()
            },
            newly_lost: Vec::new(),
            erasures_taken: Vec::new(),
            foreign_erasures: Vec::new(),
            outnumbered: Vec::new(),
            // A parent's time goes on after it has closed, and nothing records when that was.
            split_at: (self.state.stage.children())
                .map(|_| self.state.reports_end().min(self.state.time))
                .or(self.split_at),
            last: Milestone::default(),
        }
    }

    /// For one that has no checkpoint, and is about to be taken on over what is left of its log.
    pub fn into_start_of_log(mut self, log_number: u64) -> Checkpoint {
        self.state.time = self.split_at.unwrap_or(self.state.time);
        self.state.calendar.forget_after(self.state.time);
        self.state.ledger.log_number = Some(log_number);
        self.into_checkpoint()
    }

    /// For a shard that has been given up. If it had no backup then, it has forgotten the sessions whose earlier reports
    /// its ancestors have. So it takes those of `opened`, which is itself as its parent would make it. They are revoked,
    /// like all that such a shard knows of.
    pub fn recall_sessions(&mut self, opened: &Self) {
        let (own, inherited) = (&self.checkpoint.sessions, &opened.checkpoint.sessions);
        let rows = inherited.rows().map(revoked).chain(own.rows().copied());
        let rows = BTreeMap::from_iter(rows.map(|row| (session_snapshot::id_in(&row), row)));
        let names = own.names().chain(inherited.names()).collect();
        self.checkpoint.sessions = SessionSnapshot::from_rows(rows.into_values(), names);
        // Without a lost flush to refuse it, a query by date must be sent on to the parent.
        if self.state.reports_end() == GroupTime(0) {
            self.state.inherited_until = opened.state.inherited_until;
        }
    }

    /// Takes on those of `erased` that are of its sessions, and has any that were new to it purged at once.
    pub fn erase(&mut self, erased: &Erased) {
        self.erasures_taken.push(erased.clone());
        let known = self.state.manifest.erasures.count();
        for (session, position) in super::positions_at(&self.checkpoint) {
            let Some(erasures) = erased.all.get(&session) else {
                continue;
            };
            let had = self.state.manifest.erasures.below(session);
            let new = (erasures.iter()).filter(|it| position.next.min(it.below) > had);
            // The new group's logs and backups never have this mail, so it needs no purge.
            if let Some(below) = new.clone().map(|it| position.next.min(it.below)).max() {
                let dates = new.map(|it| it.asked.until.unwrap_or(MailBound::ALL.before));
                let before = dates.fold(WallTime(0), Ord::max);
                let asked =
                    match self.recordable(Some(before).filter(|it| *it < MailBound::ALL.before)) {
                        None => Asked::default(),
                        until => Asked {
                            until,
                            ..ForeignErasure::as_asked(below)
                        },
                    };
                self.state.erase(session, below, asked, WallTime(0));
                let last = erasures.iter().map(|it| it.at).max();
                let until =
                    (last.filter(|_| erased.are_in_its_log)).unwrap_or(MailBound::ALL.until);
                self.state.erase_mail(session, MailBound { before, until });
            }
            for erasure in erasures {
                self.state.erase_mail(session, MailBound::of(erasure));
            }
        }
        if self.state.manifest.erasures.count() > known {
            Arc::make_mut(&mut self.state.manifest).begin_purge();
        }
    }

    /// `below` is in its own numbers.
    pub fn erase_as(&mut self, foreign: &ForeignErasure, below: u64) {
        self.erase_only_reports(&foreign.erasure, below);
        foreign.erase_mail(&mut self.state);
    }

    /// Likewise.
    pub fn erase_only_reports(&mut self, erasure: &Erasure, below: u64) {
        let session = erasure.session;
        let row = self.checkpoint.sessions.get(session);
        let below = below.min(row.map_or(0, |it| session_snapshot::decode(it).position.next));
        if below > self.state.manifest.erasures.below(session) {
            let until = self.recordable(erasure.asked.until);
            let asked = Asked {
                until,
                ..ForeignErasure::as_asked(match until {
                    Some(_) if erasure.takes_in_more() => below.min(erasure.asked.below),
                    _ => below,
                })
            };
            (self.state).erase(session, below, asked, WallTime(0));
            Arc::make_mut(&mut self.state.manifest).begin_purge();
        }
    }

    /// An erasure's date goes with it, for the next restore.
    fn recordable(&self, until: Option<WallTime>) -> Option<WallTime> {
        until.filter(|_| self.state.ledger.version >= GroupVersion::V5)
    }

    /// Those of `sessions` that are its own.
    pub fn revoke(&mut self, sessions: impl Iterator<Item = SessionId>) {
        let own = sessions.filter(|it| self.state.stage.has_had(*it));
        self.apply(own.map(|session| Record::Revoke { session }).collect());
    }

    pub fn has_revoked(&self, session: SessionId) -> bool {
        self.session(session).is_none_or(|it| it.revoked)
    }

    fn session(&self, id: SessionId) -> Option<super::Session> {
        self.checkpoint
            .sessions
            .get(id)
            .map(session_snapshot::decode)
    }

    fn apply(&mut self, records: Vec<Record<'_>>) {
        let mut draft = Draft::after(self.state.time, self.state.calendar.offset());
        for record in records {
            draft.push(&record);
        }
        if !draft.is_empty() {
            self.checkpoint =
                Flush::new(vec![draft.finish()], self.checkpoint.clone()).make_quietly();
        }
    }

    /// Takes on the erasures, the new keys and the record of workshops of another source, which this may not have gone on
    /// from. Returns the sessions to be revoked, which may be in its children by now.
    pub fn take_endings_of(
        &mut self,
        other: &State,
        sessions: &Checkpoint,
        witness: Witness,
        forked_at: Option<GroupTime>,
    ) -> Vec<SessionId> {
        let stage = self.state.stage;
        // A log that owes its backup's endings has given out no number again.
        if forked_at.is_some() && witness == Witness::Fork || witness == Witness::Lost {
            let counts = BTreeMap::from_iter(super::positions_at(sessions));
            let count = |id| counts.get(&id).map_or(0, |it| it.next);
            let all = ForeignErasure::all_of(
                other,
                count,
                &self.state,
                forked_at,
                witness == Witness::Fork,
            );
            (self.foreign_erasures).extend(
                all.into_iter()
                    .filter(|it| stage.has_had(it.erasure.session)),
            );
        } else {
            self.erase(&other.manifest.erasures.all().iter().copied().collect());
        }
        for record in (other.ledger.workshops.all().iter()).filter(|it| stage.has_had(it.session)) {
            Arc::make_mut(&mut self.state.ledger.workshops).record(record);
        }
        let rows = self.checkpoint.sessions.rows();
        let ours = BTreeMap::from_iter(
            rows.map(|it| (session_snapshot::id_in(it), session_snapshot::decode(it))),
        );
        let (mut keys, mut ended) = (Vec::new(), Vec::new());
        for theirs @ KeyRecord {
            session,
            public_key,
            ..
        } in key_records_at(sessions).filter(|it| stage.has_had(it.session))
        {
            let owed = Owed::by(
                &ours.get(&session).copied().unwrap_or_default(),
                &theirs,
                witness,
            );
            if let Some(public_key) = public_key {
                keys.extend((0..owed.keys).map(|_| Record::ReplaceKey {
                    session,
                    public_key,
                }));
            }
            let given = ours
                .get(&session)
                .map_or(0, |it| it.generation.key_replacements());
            match owed.revocation {
                true if witness == Witness::Lost && theirs.key_serial > given => {
                    let at = other.ledger.new_keys.last_of(session).unwrap_or(other.time);
                    // Its clocks may have been fast.
                    let cut = self.state.cut_that_gave_up(other);
                    self.outnumbered
                        .push((theirs, cut.map_or(at, |it| it.at.min(at))))
                }
                true => ended.push(session),
                false => {}
            }
        }
        self.apply(keys);
        ended
    }

    /// Likewise for `entries` that it lacks, or has taken after a gap. `before` has its sessions as they were before any of those.
    pub fn take_endings_in(
        &mut self,
        entries: &[&Bytes],
        are_in_its_log: bool,
        before: &Checkpoint,
    ) -> Vec<SessionId> {
        let (mut ended, mut erased) = (Vec::new(), Vec::new());
        if entries.is_empty() {
            return ended;
        }
        let key_serials = BTreeMap::from_iter(before.sessions.rows().map(|row| {
            let generation = session_snapshot::decode(row).generation.get();
            (session_snapshot::id_in(row), generation.key_serial())
        }));
        let entries = entries.iter().filter_map(|it| Records::of(it));
        for ((until, offset), record) in
            entries.flat_map(|it| std::iter::repeat((it.time, it.offset)).zip(it))
        {
            match record {
                Record::Revoke { session } | Record::ReplaceKey { session, .. } => {
                    ended.push(session)
                }
                // Its key was replaced in a gap.
                Record::Open {
                    session,
                    generation,
                    ..
                } if generation.key_serial() != *key_serials.get(&session).unwrap_or(&0)
                    && Some(generation.key_serial())
                        != self
                            .session(session)
                            .map(|it| it.generation.get().key_serial()) =>
                {
                    ended.push(session)
                }
                Record::Command(super::Command::Erase {
                    session,
                    below,
                    asked,
                    mail_before,
                }) => {
                    let erasure = Erasure {
                        session,
                        below,
                        flushes: 0,
                        at: until,
                        asked,
                        mail_before,
                    };
                    if until > self.state.time || self.state.line_ends_after(until).is_some() {
                        erased.push(erasure);
                        continue;
                    }
                    let (date, reach) = (offset.date_at(until), Reach::OnlyItsNumbers);
                    (self.foreign_erasures).extend(ForeignErasure::new(
                        erasure,
                        date,
                        reach,
                        &self.state,
                    ));
                }
                _ => {}
            }
        }
        if !erased.is_empty() {
            self.erase(&Erased {
                are_in_its_log,
                ..erased.into_iter().collect()
            });
        }
        ended
    }

    /// For reports that the log of `theirs` may have had at `positions`, and that no source gives.
    pub fn lose_the_dates_at(&mut self, theirs: &State, positions: Range<GroupTime>) {
        let at = positions.start.min(self.state.time);
        self.state.unknown.push(Unknown {
            positions: at..at,
            ..theirs.span_of_dates(positions)
        });
    }

    /// Any of them may have been a return to snapshots, which nothing records.
    pub fn doubt_every_blackout(&mut self) {
        let blackouts = self.state.unmeasured_blackouts().into_iter();
        let spans = Vec::from_iter(blackouts.map(|it| self.state.span_of_dates(it)));
        self.state.unknown.extend(spans);
    }

    /// Ends a segment at each position up to which some disk has its reports, so that what one disk lacks costs none of
    /// those. The segments from flush `first` on count as unarchived.
    pub fn end_segments_at(&mut self, first: u64, ends: &BTreeSet<GroupTime>) {
        let (state, last) = (&mut self.state, self.last);
        Arc::make_mut(&mut state.manifest).unarchive_from(first);
        let until = ends.last().copied().unwrap_or_default();
        // The flush that is lost then begins where the disks end, and not at their last report.
        if until > state.timeline.end && state.stage.children().is_none() {
            state.timeline.add_reports(GroupTime(until.0 - 1));
        }
        if state.timeline.last_flush_end() < state.timeline.end.min(until) {
            state.flush(last);
        }
        for &end in ends {
            let timeline = &state.timeline;
            let has_it = |it: &Segment| {
                timeline.start_of(it.id.first) < end && end < timeline.end_of(it.id.last)
            };
            if state.manifest.local().iter().any(has_it) {
                let flush = state.timeline.split_at(end);
                Arc::make_mut(&mut state.manifest).split_after(flush);
            }
        }
    }

    pub fn into_checkpoint(self) -> Checkpoint {
        Checkpoint {
            flushes: self.state.manifest.flushes(),
            state: self.state.encode(),
            ..self.checkpoint
        }
    }

    #[must_use]
    pub fn refilled_with(mut self, segments: &[Segment], lacks: &[(SegmentId, Lack)]) -> Self {
        for &(id, lack) in lacks {
            self.newly_lost
                .push((Piece::of(lack.session).into(), self.state.positions_of(id)));
            Arc::make_mut(&mut self.state.manifest).apply(ManifestChange::LoseReports(id, lack));
        }
        for segment in segments {
            let listed = self.state.manifest.segment_of(segment.id.last);
            let lost = segment.lost - listed.map_or(Pieces::NONE, |it| it.lost);
            self.newly_lost
                .push((lost, self.state.positions_of(segment.id)));
            Arc::make_mut(&mut self.state.manifest).refill(*segment);
        }
        self
    }

    #[must_use]
    pub fn lacking<'a>(mut self, objects: impl Iterator<Item = &'a Object>) -> Self {
        for Object { id, .. } in objects {
            let positions = self.state.positions_of(id.segment);
            self.newly_lost.push((id.piece.into(), positions));
        }
        self
    }

    /// Whether this, as shard `id`, goes on from `parent` and not from a fork of that.
    pub fn is_child_of(&self, parent: &Self, id: ShardId) -> bool {
        match parent.state.stage.closed_to() {
            Some(children) => (children.iter()).all(|it| {
                it.id != id
                    || self.last.index == 0
                    || Some(it.log_number) == self.state.ledger.log_number
            }),
            None => (parent.state.calendar.parting(&self.state.calendar))
                .is_none_or(|it| parent.state.time < it),
        }
    }

    pub fn descend_from(&mut self, parent: &Self) {
        self.newly_lost.extend(parent.lost());
        // The parent's source may be from before its last reports.
        let uncounted = parent.state.reports_end()..self.state.inherited_until;
        self.newly_lost.push((Pieces::PARTS, uncounted));
    }

    /// The parts and positions of the reports that it counts, and that this restore loses. An earlier restore has told
    /// vehicles of its own losses, and its last flush stands for reports that nobody counts.
    fn lost(&self) -> impl Iterator<Item = (Pieces, Range<GroupTime>)> {
        let State {
            timeline,
            manifest,
            inherited_until,
            ..
        } = &self.state;
        let own = timeline
            .start_of(manifest.first_local())
            .max(*inherited_until)..timeline.end;
        // Before version 3, a running group told no vehicle of what it gave up.
        let untold = (manifest.segments_with_losses())
            .filter(|it| {
                it.id.last >= manifest.inherited_flushes
                    && self.state.ledger.version < directory::GroupVersion::V3
            })
            .map(|it| (it.lost, self.state.positions_of(it.id)));
        (self.newly_lost.iter().cloned())
            .chain([(Pieces::PARTS, own)])
            .chain(untold)
            .filter(|(parts, positions)| !parts.is_empty() && !positions.is_empty())
    }

    /// For a shard that goes on taking reports, in a group that is restored at `date`.
    ///
    /// A vehicle that never had the ack of a lost report has the only copy, and would erase it on being shown the
    /// running hash. So that is changed, and the vehicle sends what it holds under new numbers, as after any loss.
    /// It may have missed any number of acks, so that holds even if its last report is sound.
    pub fn allow_for_loss(&mut self, date: WallTime, steps: &[ClockSteps]) {
        let lost = Vec::from_iter(self.lost());
        self.checkpoint.sessions = self.checkpoint.sessions.map(|&(mut row)| {
            let (id, mut session) = (
                session_snapshot::id_in(&row),
                session_snapshot::decode(&row),
            );
            if session.position.next > 0
                && lost
                    .iter()
                    .filter(|(parts, _)| parts.contains(Piece::of(id)))
                    .any(|(_, it)| it.start <= session.heard_by())
            {
                session.position = spoilt(session.position);
                session_snapshot::encode(
                    id,
                    &session,
                    session_snapshot::inherited_in(&row),
                    &mut row,
                );
            }
            row
        });

        // It may have acknowledged more after its backup, or at any time if it has none. A last flush, which is lost,
        // stands for those.
        let state = &mut self.state;
        let from = state.time;
        let until = state
            .calendar
            .offset()
            .time_at(date)
            .max(GroupTime(from.0 + 1));
        let since = self.split_at.unwrap_or(from);
        let known = state.calendar.dates_of(since..until);
        // `until` is by the last offset that this log saw, so it is out by any later step.
        let unseen = |it: &ClockSteps| it.other_dates_of(since..it.time_at(date), known.clone());
        for dates in steps.iter().flat_map(unseen) {
            state.lose_dates(dates);
        }
        state.timeline.add_reports(GroupTime(until.0 - 1));
        state.time = until;
        state.unknown.push(Unknown::at_least(
            self.split_at.unwrap_or(from)..until,
            date,
        ));
    }

    pub fn stage(&self) -> Stage {
        self.state.stage
    }

    /// The date up to which its sessions are known. `None` if it never had an entry.
    pub fn known_until(&self) -> Option<WallTime> {
        self.date_of(self.split_at.unwrap_or(self.state.time))
    }

    /// The date from which its reports were in no archive, unless it had no such report.
    pub fn lost_from(&self) -> Option<WallTime> {
        let State {
            timeline, manifest, ..
        } = &self.state;
        let kept_until = timeline.start_of(manifest.first_local());
        (kept_until < timeline.end).then(|| {
            self.date_of(kept_until.max(self.state.inherited_until))
                .unwrap_or_default()
        })
    }

    fn date_of(&self, time: GroupTime) -> Option<WallTime> {
        (time > GroupTime(0)).then(|| self.state.calendar.date_of(time))
    }

    pub fn sessions(&self) -> usize {
        self.checkpoint.sessions.len()
    }

    /// The first checkpoint of its new log, and where that is. `missing` are objects that the store has lost.
    pub fn finish(
        self,
        voters: [ServerId; REPLICAS],
        log_number: Option<u64>,
        children: Option<[Child; 2]>,
        copies: &[Object],
        missing: &[Object],
    ) -> (Checkpoint, Milestone) {
        let Self {
            mut state,
            checkpoint,
            last,
            ..
        } = self;
        let at = Milestone {
            term: last.term + 1,
            index: last.index + 1,
        };
        state.hold_all_mail();
        // A backup counts the reports that were still in the memtable, and those are in no segment.
        if state.timeline.end > state.timeline.last_flush_end() {
            state.flush(at);
        }
        let manifest = Arc::make_mut(&mut state.manifest);
        manifest.keep_only_the_archive(voters, copies, missing);
        manifest.pass_to_a_new_group();
        for cut in &mut manifest.cuts {
            cut.is_inherited = true;
        }
        state.term_ends.clear();
        // Some of them follow from the ledger.
        state.unknown = state.lost_spans().collect();
        // With no era, its first leader ends every ticket and takes up the new group's series.
        let old = std::mem::take(&mut state.ledger);
        state.ledger.workshops = old.workshops;
        state.ledger.lost_parts = old.lost_parts;
        state.ledger.lost_parts_noted_at = old.lost_parts_noted_at;
        (state.ledger.expire_before, state.ledger.log_number) = (old.expire_before, log_number);
        if let Some(children) = children {
            // Only an import that is under way looks at the id.
            let close_id = 0;
            state
                .stage
                .apply(&super::Command::Close { children, close_id });
        }
        let checkpoint = Checkpoint {
            at: Checkpointed::first(voters, at),
            flushes: state.manifest.flushes(),
            state: state.encode(),
            ..checkpoint
        };
        (checkpoint, at)
    }
}

/// The checkpoint with which the heir of a shard that has been given up begins its log again, at this time and date.
pub(crate) fn begin_again(
    shard: ShardId,
    given_up: &GivenUp,
    backup: Option<(&Checkpoint, LogPosition)>,
    directory: &Directory,
    (now, offset): (GroupTime, ClockOffset),
) -> Checkpoint {
    let (listed, voters) = (
        &directory.layout.shards[&shard],
        given_up.voters.expect("it has an heir"),
    );
    let (mut state, mut checkpoint) = match backup {
        Some((checkpoint, _)) => (State::at(checkpoint), checkpoint.clone()),
        None => {
            let (mut state, bucket, parent) = (State::new(shard), listed.bucket, listed.parent);
            state.stage = Stage::Open { bucket, parent };
            state.calendar.add_entry(GroupTime(0), offset);
            let is_numbered = !shard.is_root() || directory.layout.is_added_root(shard);
            state.ledger.log_number = is_numbered.then_some(listed.log_number);
            (state, Checkpoint::default())
        }
    };
    let (last, settled_at) = (
        backup.map(|(_, position)| position).unwrap_or_default(),
        listed.placement.settled_at,
    );
    let at = Milestone {
        term: last.term.max(settled_at.term) + 1,
        index: last.index.max(settled_at.index) + 1,
    };
    // A last flush, which is lost, stands for what it took after its backup. But the feed goes on in a child from the
    // end of its parent's, so a child that has opened must speak for that loss itself.
    if state.stage.children().is_none() && given_up.spared.is_empty() {
        let until = now.max(GroupTime(state.time.0 + 1));
        state.timeline.add_reports(GroupTime(until.0 - 1));
        state.unknown.push(Unknown::exactly(state.time..until));
        for dates in state.unseen_dates(&directory.clock_steps, state.time, until) {
            state.lose_dates(dates);
        }
        state.time = until;
        // So its summaries are true, and a group that is restored from its next backup refuses them too.
        checkpoint.sessions = checkpoint.sessions.map(revoked);
    }
    Arc::make_mut(&mut state.manifest).keep_only_the_archive(voters, &[], &[]);
    if state.timeline.end > state.timeline.last_flush_end() {
        // The lost log gave this flush's number to other reports, so it gets a mark that nothing in the store has.
        let history = (!directory.history()).wrapping_add(given_up.generation.into());
        state.cut(history, state.ledger.unsafe_recoveries());
        state.flush(at);
        Arc::make_mut(&mut state.manifest).keep_only_the_archive(voters, &[], &[]);
    }
    state.ledger.configuration = None;
    state.hold_all_mail();
    if !given_up.trusts_earlier_backups {
        // The store is read once more, for what an unsafe recovery repeats.
        state.ledger.backed_up_since = directory.cure();
    }
    Checkpoint {
        at: Checkpointed::first(voters, at).in_generation(given_up.generation),
        flushes: state.manifest.flushes(),
        state: state.encode(),
        ..checkpoint
    }
}

fn revoked(&(mut row): &session_snapshot::Row) -> session_snapshot::Row {
    let (id, inherited) = (
        session_snapshot::id_in(&row),
        session_snapshot::inherited_in(&row),
    );
    let mut session = session_snapshot::decode(&row);
    session.revoked = true;
    session_snapshot::encode(id, &session, inherited, &mut row);
    row
}

/// Who may write to each session at a shard's checkpoint, for those that are revoked or have a key on record.
pub fn key_records_at(checkpoint: &Checkpoint) -> impl Iterator<Item = KeyRecord> {
    let workshops = State::at(checkpoint).ledger.workshops;
    let record = move |row| {
        let (id, session): (SessionId, _) =
            (session_snapshot::id_in(row), session_snapshot::decode(row));
        KeyRecord {
            session: id,
            name: checkpoint.sessions.name(id).and_then(|it| it.parse().ok()),
            public_key: session.public_key,
            key_serial: session.generation.key_replacements(),
            revoked: session.revoked,
            replacements: workshops.of(id).to_vec(),
        }
    };
    checkpoint
        .sessions
        .rows()
        .map(record)
        .filter(|it| it.revoked || it.public_key.is_some())
}
