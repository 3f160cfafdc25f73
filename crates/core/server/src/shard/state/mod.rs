//! What a shard's log means: every replica applies the same entries, and so comes to the same state.
//!
//! An `entry` holds reports and commands. The reports stay in the `memtable` until a `flush` merges them into a
//! segment and the next `session_snapshot`. Only a leader keeps the sessions up to date meanwhile, in its `index`.
//! [`State`] is all the rest, which every replica keeps up to date.

pub mod alarms;
pub mod bridge;
pub mod calendar;
mod chains;
mod checkpoint;
pub mod compression;
mod contents;
pub mod endings;
pub mod entry;
pub mod facts;
mod flush;
pub mod foreign_erasure;
pub mod gateway_stops;
pub mod index;
mod layers;
pub mod ledger;
mod losses;
pub mod lost_parts;
pub mod mail;
pub mod mail_erasure;
pub mod mail_marks;
pub mod memtable;
mod merge;
mod names_encoding;
mod new_keys;
mod numbering;
pub mod restore;
pub mod retirement;
mod run;
pub mod session;
mod session_digests;
pub mod session_snapshot;
mod snapshot_encoding;
pub(crate) mod spent_ids;
pub mod stage;
mod table;
mod terms;
pub mod timeline;
mod unknown;
pub mod workshops;
pub mod writers;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use directory::{
    Asked, Cut, Erasure, FormatNumbers,
    GroupVersion::{V3, V4},
    Manifest, ManifestChange, Milestone, Piece, ReplicaStage, SegmentId,
};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use self::{
    calendar::Calendar,
    entry::{Records, dated_from},
    session::Session,
    timeline::Timeline,
};
pub use self::{
    checkpoint::Checkpoint,
    compression::decompress,
    contents::{inherited_at, positions_at, sessions_at},
    entry::reports_in,
    flush::Flush,
    layers::SessionSnapshot,
    losses::{Loss, losses_at},
    session_digests::SessionDigests,
    session_snapshot::imported_in,
};
pub(crate) use self::{
    index::Index,
    ledger::{KeyStep, Ledger},
    numbering::Numbering,
    run::Run,
    unknown::Unknown,
};
pub use self::{ledger::Command, memtable::Memtable, stage::Stage};
use crate::{Gap, Summary, encoding};

/// They cover the session snapshot too.
const FORMATS: FormatNumbers<u8> = FormatNumbers([22, 23, 24, 25, 26, 27]);

/// No true count or time is as great, so there is room to count on from any that is less, even in Parquet's signed
/// numbers. At a million reports a second, it takes 146,000 years.
const MAX_COUNT: u64 = 1 << 62;

#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub stage: Stage,
    pub ledger: Ledger,
    /// The time of the latest entry.
    pub time: GroupTime,
    pub reports: u64,
    /// Its ancestors' reports all lie before this, and its own do not.
    pub inherited_until: GroupTime,
    pub timeline: Timeline,
    pub manifest: Arc<Manifest>,
    pub calendar: Calendar,
    /// One for each backup that it was restored from.
    pub unknown: Vec<Unknown>,
    #[serde(with = "directory::since_v2")]
    pub alarms: Arc<alarms::Alarms>,
    #[serde(with = "directory::since_v2")]
    pub mail: Arc<mail::Mailboxes>,
    /// The last entry of each recent term, oldest first.
    #[serde(with = "directory::since_v2")]
    pub term_ends: Vec<Milestone>,
}

#[derive(Default)]
pub struct Effects {
    pub flush: bool,
    /// Even if there are no reports to flush.
    pub checkpoint: bool,
    pub compact: bool,
    pub probe: bool,
    /// How many times a backup is asked for. The leader numbers them as it drafts them.
    pub backups: u64,
    /// It begins an era after a span that nobody measured, and not on the word of a restoration.
    pub ends_a_blackout: bool,
    pub manifest_changes: Vec<ManifestChange>,
}

impl State {
    /// Before the first entry.
    pub fn new(shard: ShardId) -> Self {
        Self {
            stage: Stage::first_of(shard),
            ledger: Ledger::default(),
            time: GroupTime::default(),
            reports: 0,
            timeline: Timeline::default(),
            inherited_until: GroupTime::default(),
            manifest: Arc::default(),
            calendar: Calendar::default(),
            unknown: Vec::new(),
            alarms: Arc::default(),
            mail: Arc::default(),
            term_ends: Vec::new(),
        }
    }

    /// Returns the entry as it is to be kept, and what else it calls for.
    pub fn apply(&mut self, entry: &Bytes) -> (Bytes, Effects) {
        let entry = decompress(entry).expect("a log entry is unreadable; upgrade this server");
        // A step of the clocks begins a millisecond, so that each position has one date.
        let is_step = Records::of(&entry).is_some_and(|it| it.offset != self.calendar.offset());
        let earliest = GroupTime(self.time.0.saturating_add(is_step.into()));
        let entry = dated_from(earliest.max(self.timeline.last_flush_end()), &entry);
        let mut header =
            Records::of(&entry).expect("a log entry is of an unknown version; upgrade this server");
        let (mut previous_time, mut previous_era) = (self.time, self.ledger.era);
        self.time = header.time;
        self.calendar.add_entry(self.time, header.offset);
        self.end_lost_spans(is_step);
        if header.reports > 0 {
            self.reports += u64::from(header.reports);
            self.timeline.add_reports(self.time);
            self.ledger.keys_since.get_or_insert(self.time);
        }
        let (mut effects, mut is_accounted_for) = (Effects::default(), false);
        let mut is_measured = true;
        for command in header.commands() {
            match command {
                Command::Open(ref handover) => {
                    (previous_time, previous_era) = (handover.time, handover.ledger.era);
                    self.calendar = handover.calendar.clone();
                    self.unknown.clone_from(&handover.unknown);
                    self.alarms = handover.alarms.clone().into();
                    let erasures = &mut Arc::make_mut(&mut self.manifest).erasures;
                    erasures.inherit(&handover.erasures);
                    effects.checkpoint = true;
                }
                Command::Checkpoint => effects.checkpoint = true,
                Command::Flush | Command::Expire { .. } | Command::Close { .. } => {
                    effects.flush = true
                }
                Command::Compact { .. } => (effects.flush, effects.compact) = (true, true),
                Command::Erase {
                    session,
                    below,
                    asked,
                    mail_before,
                } => self.erase(session, below, asked, mail_before),
                Command::Purge => {
                    Arc::make_mut(&mut self.manifest).begin_purge();
                    (effects.flush, effects.compact) = (true, true);
                }
                Command::Import { reports_until, .. } => {
                    self.inherited_until = self.inherited_until.max(reports_until)
                }
                Command::Restored { history, copy } => {
                    self.keep_the_last_restores_span(copy);
                    self.cut(history, 0);
                }
                Command::UnsafeRecovery { count, history } => self.cut(history, count),
                Command::Rekey { .. } => self.ledger.keys_since = Some(self.time),
                Command::RaiseAlarm(session, raised) => {
                    Arc::make_mut(&mut self.alarms).raise(session, raised)
                }
                Command::ClearAlarms(session) => Arc::make_mut(&mut self.alarms).clear(session),
                Command::Mail(ref change) => Arc::make_mut(&mut self.mail).apply(change, |_| {}),
                Command::LoseDates(ref dates) => self.lose_dates(dates.clone()),
                Command::Upgrade(version) => {
                    let from = self.ledger.version;
                    let reaches = |it| from < it && version >= it;
                    if reaches(V4) {
                        self.note_measured_blackouts();
                    }
                    // Earlier releases called a purge finished without looking everywhere in the store.
                    if reaches(V3) {
                        Arc::make_mut(&mut self.manifest).purge_the_store_again()
                    }
                }
                Command::NoteLostParts(_) => self.ledger.lost_parts_noted_at = self.time,
                Command::Probe => effects.probe = true,
                Command::BackUp => effects.backups += 1,
                Command::Manifest(change) => {
                    if let ManifestChange::Store(Some(store)) = change
                        && self.ledger.version >= V3
                    {
                        Arc::make_mut(&mut self.manifest).purge_again_in(store);
                    }
                    Arc::make_mut(&mut self.manifest).apply(change);
                    effects.manifest_changes.push(change);
                }
                _ => {}
            }
            is_accounted_for |= matches!(command, Command::EnterEra(_) | Command::Restored { .. });
            let era = self.ledger.era;
            self.ledger.apply(&command);
            is_measured &= self.ledger.era == era || matches!(command, Command::EnterEra(_));
            self.stage.apply(&command);
        }
        if self.ledger.era != previous_era {
            self.calendar.add_blackout(previous_time..self.time);
            if is_measured && previous_time < self.time && self.ledger.version >= V3 {
                self.calendar.note_as_measured(self.time);
            }
            effects.ends_a_blackout = !is_accounted_for && previous_era != Default::default();
        }
        (entry, effects)
    }

    fn cut(&mut self, history: u64, recovery: u8) {
        let cut = Cut {
            flush: self.manifest.flushes(),
            settled: self.manifest.settled_flushes(),
            end: self.reports_end(),
            at: self.time,
            history,
            recovery,
            is_inherited: false,
        };
        Arc::make_mut(&mut self.manifest).cuts.push(cut);
    }

    fn erase(&mut self, session: SessionId, below: u64, asked: Asked, mail_before: WallTime) {
        if !self.manifest.would_erase(session, below, &asked) && mail_before == WallTime(0) {
            return;
        }
        let has_unflushed = self.timeline.end > self.timeline.last_flush_end();
        let manifest = Arc::make_mut(&mut self.manifest);
        manifest.erasures.add(Erasure {
            session,
            below,
            flushes: manifest.flushes() + u64::from(has_unflushed || mail_before > WallTime(0)),
            at: self.time,
            asked,
            mail_before,
        });
    }

    /// Ends a flush with the entry `at`, which has just been applied, and lets go of what has expired.
    pub fn flush(&mut self, at: Milestone) -> SegmentId {
        self.timeline.flush(self.ledger.expire_before);
        let manifest = Arc::make_mut(&mut self.manifest);
        let segment = manifest.flush(at);
        manifest.expire(self.timeline.expired_flushes);
        let old = manifest.flushes().checked_sub(timeline::EXACT_FLUSHES);
        if let Some(old) = old.and_then(|flush| manifest.segment_of(flush)) {
            self.timeline.join(old.id.flushes());
        }
        segment
    }

    /// Those of a segment's reports.
    pub fn positions_of(&self, segment: SegmentId) -> Range<GroupTime> {
        let start = self.timeline.start_of(segment.first);
        start.max(self.inherited_until)..self.timeline.end_of(segment.last)
    }

    /// The end of the last report that it or any ancestor has accepted.
    pub fn reports_end(&self) -> GroupTime {
        self.timeline.end.max(self.inherited_until)
    }

    /// A log that has this one's entry at `position` has all of them until the position returned, since logs part only
    /// at a blackout or a cut. `None` if this log had no entry then, so that the other has forked from it.
    pub fn line_ends_after(&self, position: GroupTime) -> Option<GroupTime> {
        let blackouts = self.calendar.blackouts().iter();
        let blackouts = blackouts.map(|it| GroupTime(it.start.0 + 1)..it.end);
        let breaks = blackouts.chain(self.manifest.cuts.iter().map(|it| it.end..it.at));
        let next = breaks.filter(|it| position < it.end).map(|it| it.start);
        Some(next.min().unwrap_or(GroupTime(u64::MAX))).filter(|it| position < *it)
    }

    /// What readers are told of a session.
    pub fn summary(&self, id: SessionId, session: &Session, name: Option<&str>) -> Summary {
        Summary {
            name: name.and_then(|name| name.parse().ok()),
            erased: self.manifest.erasures.below(id),
            perhaps_incomplete: self.is_perhaps_incomplete(id),
            alarm: self.alarms.of(id),
            unconfirmed_after: self.unconfirmed_for(id, session),
            ..session.summary(&self.calendar)
        }
    }

    /// Which reports one part of these flushes holds.
    pub fn gap(&self, shard: ShardId, part: Piece, flushes: Range<u64>) -> Gap {
        let (first_session, last_session) = part.sessions(shard).into_inner();
        let [start, end] = [flushes.start, flushes.end].map(|it| self.timeline.start_of(it));
        let dates = self.calendar.dates_of(start..end);
        let [from, until] = [(start, dates.start), (end, dates.end)].map(|it| match it {
            (GroupTime(0), _) => WallTime(0),
            (_, date) => date,
        });
        Gap {
            first_session,
            last_session,
            from,
            until,
        }
    }

    /// Likewise for what they `lack`.
    pub fn gap_of(&self, shard: ShardId, lack: &directory::Lack, flushes: Range<u64>) -> Gap {
        let flushes = flushes.start.max(self.manifest.first_kept())..flushes.end;
        let mut gap = self.gap(shard, Piece::of(lack.session), flushes);
        if !lack.is_of_an_end() {
            (gap.first_session, gap.last_session) = (lack.session, lack.session);
        }
        gap
    }

    /// How far the shard has got, by this state and the entries that a replica has yet to apply to it.
    pub fn replica_stage<'a>(&self, unapplied: impl Iterator<Item = &'a Bytes>) -> ReplicaStage {
        let mut log_number = self.ledger.log_number;
        match self.stage {
            Stage::Closed { children, .. } => return ReplicaStage::Closed(children),
            Stage::Open { .. } => return ReplicaStage::Open,
            Stage::Importing => {}
        }
        for command in unapplied.flat_map(commands_in) {
            match command {
                Command::Open(_) => return ReplicaStage::Open,
                Command::NameLog(number) => _ = log_number.get_or_insert(number),
                _ => {}
            }
        }
        ReplicaStage::Unopened { log_number }
    }

    /// Whether it has saved any, or will have once those entries are applied.
    pub fn has_reports<'a>(&self, unapplied: impl Iterator<Item = &'a Bytes>) -> bool {
        let mut entries = unapplied.filter_map(decompress);
        self.reports > 0 || entries.any(|it| entry::reports_in(&it).next().is_some())
    }

    /// Whether a peer's state is safe to go on from. It may still be false.
    fn is_well_formed(&self) -> bool {
        let counts = [self.reports, self.time.0, self.manifest.flushes()];
        counts.iter().all(|it| *it < MAX_COUNT)
            && self.manifest.is_well_formed()
            && self.timeline.is_well_formed(self.manifest.flushes())
    }

    pub fn at(checkpoint: &Checkpoint) -> Self {
        Self::decode(checkpoint.state.clone())
            .expect("a checkpoint is of an unknown version; upgrade this server")
    }

    pub fn encode(&self) -> Bytes {
        encoding::to_versioned(FORMATS, self)
    }

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let state = encoding::take_versioned(FORMATS, &mut bytes)?;
        bytes.is_empty().then_some(state)
    }
}

/// The segments that a log entry archives or abandons, so that a server may then hold no piece of them.
pub fn released_by(entry: &[u8]) -> Vec<SegmentId> {
    let released = |command| match command {
        Command::Manifest(ManifestChange::Archived { id, .. } | ManifestChange::Lose(id, _)) => {
            Some(id)
        }
        Command::Manifest(ManifestChange::Adopt(segment)) => Some(segment.id),
        _ => None,
    };
    Records::of(entry)
        .map(|mut records| records.commands().filter_map(released).collect())
        .unwrap_or_default()
}

/// Whether a peer's entry, once decompressed, can be read to its end and has its records in order.
pub fn is_readable(entry: &[u8]) -> bool {
    Records::of(entry).is_some_and(|mut records| {
        // Commands have no session, so they come first.
        records.by_ref().map(|it| it.session()).is_sorted() && records.rest.is_empty()
    })
}

/// Whether a shard can start from a checkpoint that a peer has sent.
pub fn is_readable_checkpoint(checkpoint: &Checkpoint) -> bool {
    let ids = checkpoint.sessions.rows().map(session_snapshot::id_in);
    State::decode(checkpoint.state.clone())
        .is_some_and(|it| it.is_well_formed() && it.manifest.flushes() == checkpoint.flushes)
        && ids.is_sorted_by(|a, b| a < b)
        && (checkpoint.sessions.rows()).all(|row| session_snapshot::decode(row).has_room_to_count())
}

/// Whether an entry that comes straight from a peer has a child's `Open`.
pub(crate) fn opens(entry: &Bytes) -> bool {
    decompress(entry).is_some_and(|it| is_readable(&it))
        && commands_in(entry)
            .iter()
            .any(|it| matches!(it, Command::Open(_)))
}

fn commands_in(entry: &Bytes) -> Vec<Command> {
    let commands = |entry: Bytes| Some(Records::of(&entry)?.commands().collect());
    decompress(entry).and_then(commands).unwrap_or_default()
}

/// Whether an entry, as it is in the log, saves any report.
pub fn has_reports(entry: &Bytes) -> bool {
    decompress(entry).is_some_and(|it| is_readable(&it) && reports_in(&it).next().is_some())
}

/// Whether a shard had saved any report by a checkpoint that [is readable](is_readable_checkpoint).
pub fn has_reports_at(checkpoint: &Checkpoint) -> bool {
    State::at(checkpoint).reports > 0
}

/// The manifest in a checkpoint, if it is a shard's.
pub fn manifest_at(checkpoint: &Checkpoint) -> Option<Arc<Manifest>> {
    Some(State::decode(checkpoint.state.clone())?.manifest)
}

/// A shard's checkpoint that has only `manifest`, for tests of what reads it.
pub fn checkpoint_with(shard: ShardId, manifest: Manifest) -> Checkpoint {
    let manifest = Arc::new(manifest);
    Checkpoint {
        flushes: manifest.flushes(),
        state: State {
            manifest,
            ..State::new(shard)
        }
        .encode(),
        ..Checkpoint::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "its ancestors"]
    fn known_issue_3722_a_childs_lost_span_leaves_out_what_it_inherited() {
        let (shard, inherited_until) = (ShardId(0x1_0000), GroupTime(5_000));
        let mut state = State::new(shard);
        state.inherited_until = inherited_until;
        state.timeline.add_reports(GroupTime(9_000));
        state.timeline.flush(GroupTime(0));

        let gap = state.gap(shard, Piece::of(SessionId(1)), 0..1);

        let split = state.calendar.date_of(inherited_until);
        assert!(gap.from >= split, "it covers the reports of its ancestors");
    }

    #[test]
    fn entries_and_states_of_an_unknown_version_are_not_read() {
        let entry = [&[10][..], &[0; entry::HEADER_BYTES]].concat();
        let state = encoding::to_bytes(&(20u8, State::new(ShardId(0))));
        let are_read = [
            entry::Records::of(&entry).is_some(),
            State::decode(state).is_some(),
        ];
        assert_eq!(are_read, [false; 2]);
    }
}
