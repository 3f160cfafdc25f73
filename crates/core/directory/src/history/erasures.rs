//! The reports that a shard has been told to erase, and how far it has got with destroying them.
//!
//! An erasure hides its reports at once. Their bytes go later, in a *purge*, which writes every segment that may
//! hold them again. That is most of the shard's history, so one purge serves all the erasures that are waiting.
//!
//! The list only grows, so a count names a set of erasures. A segment's id [has one](SegmentId::purged), and so
//! does each stage of the work: a disk that is "clean of 3" has no report of the first three.

use std::{cmp::Ordering, collections::BTreeMap, sync::Arc, time::Duration};

use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::SessionId;

use super::{Manifest, Object, Segment, SegmentId};
use crate::HistoryRank;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Erasures {
    list: Arc<List>,
    /// This many are to be purged without waiting for more.
    due: u32,
    /// No segment that the manifest lists, or ever will, has a report of the first this many.
    rewritten: u32,
    /// For this many, a leader has also seen that the replaced files have left every holder and the archive.
    finished: u32,
    /// See [`PurgePace`](super::PurgePace).
    #[serde(with = "crate::since_v4_1")]
    pub(super) bytes_per_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    pub session: SessionId,
    /// The reports with lower sequence numbers are erased.
    pub below: u64,
    /// They all lie in earlier flushes than this. It never falls along the list.
    pub flushes: u64,
    pub at: GroupTime,
    pub asked: Asked,
    /// The results and held commands that are dated before this are erased, unless they came after `at`, as they can
    /// once a fast clock has been set right. They lie in checkpoints and backups
    /// too, so `flushes` then takes in the present flush, even if that has no report. It is 0 if no mail is meant.
    #[serde(with = "crate::since_v3")]
    pub mail_before: WallTime,
}

impl Erasure {
    /// As a call's date for mail, it means no letter, and says that the call repeats no other.
    pub const NO_MAIL_ANEW: WallTime = WallTime(2);

    /// A repeat is as old as what it repeats.
    pub fn first_asked_at(&self) -> GroupTime {
        match self.asked.at {
            GroupTime(0) => self.at,
            at => at,
        }
    }

    /// Whether `below` comes from an earlier erasure, which went further. [`Asked::until`] then does not bound those numbers.
    pub fn takes_in_more(&self) -> bool {
        self.below > self.asked.below
    }

    /// Whether it stopped at a date, and `other` may go beyond that in another history, though it has no more numbers.
    pub fn is_exceeded_by(&self, other: &Asked) -> bool {
        let is_later = |ours| other.until.is_none_or(|theirs| theirs > ours);
        self.asked.until.is_some_and(is_later) && other.below >= self.asked.below
    }

    pub fn is_of_mail(&self) -> bool {
        self.mail_before > WallTime(0)
    }
}

/// A stretch of a group's life in which no log was taken back: its history, and its count of unsafe recoveries.
/// Later ones compare greater, whatever the clocks said.
pub type Stretch = (HistoryRank, u8);

/// An erasure as it was first asked for. Every repetition keeps this, since a log that is taken back gives the same
/// sequence numbers to other reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    /// When that was.
    pub stretch: Stretch,
    /// In the numbers of that stretch.
    pub below: u64,
    /// No report that it meant has a later position.
    pub at: GroupTime,
    /// If it was for all the vehicle's reports, this is the shard's last cut. Those of any history that came before it
    /// are meant too, whatever their numbers. Otherwise it is 0. See also [`Asked::WITHOUT_A_CUT`].
    pub all_before: GroupTime,
    /// The call's date for mail, which with `below` names the call. It is 0 if the call had none, and `None` if the
    /// shard was not yet on group version 4.
    #[serde(
        default,
        with = "crate::since_v4",
        skip_serializing_if = "crate::since_v4::is_left_out"
    )]
    pub dated: Option<WallTime>,
    /// If it was for what came before a date, as at a handover. In another history it then means that, and nothing later,
    /// whatever the numbers. Before group version 5 no shard recorded it.
    #[serde(
        default,
        with = "crate::since_v5",
        skip_serializing_if = "crate::since_v5::is_left_out"
    )]
    pub until: Option<WallTime>,
}

/// Which reports of other histories an erasure is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasureScope {
    /// Those that have the same numbers.
    Numbered,
    /// All that have been saved so far.
    All,
    /// Those that it was for when it was first asked for.
    Repeated(Asked),
    /// Those that were received before this date.
    Until(#[serde(serialize_with = "crate::since_v5::variant")] WallTime),
}

impl ErasureScope {
    /// As in [`Asked::until`].
    pub fn until(self) -> Option<WallTime> {
        match self {
            Self::Until(date) => Some(date),
            Self::Repeated(asked) => asked.until,
            Self::Numbered | Self::All => None,
        }
    }
}

impl Asked {
    /// Stands for the last cut in a closed root that came whole through an unsafe recovery. That may have forgotten a split
    /// of its descendants, and the root looks after those shards' folders. No report has an earlier position.
    pub const WITHOUT_A_CUT: GroupTime = GroupTime(1);

    /// Whether a call with these two bounds is this one again. No clock decides that. If either lacks a date, the
    /// number must do, since to take a repeat for a new call destroys later reports.
    pub fn is_repeated_by(&self, below: u64, dated: WallTime) -> bool {
        let has_its_date = dated == WallTime(0) || self.dated.is_none_or(|it| it == dated);
        self.below == below && has_its_date && dated != Erasure::NO_MAIL_ANEW
    }

    /// With only the fields that the first group version had.
    #[must_use]
    pub fn undated(self) -> Self {
        Self {
            dated: None,
            until: None,
            ..self
        }
    }

    /// Whether such a root was asked for every report of a shard that ended in `stretch`.
    pub fn means_all_from(&self, stretch: Stretch) -> bool {
        self.all_before == Self::WITHOUT_A_CUT && stretch < self.stretch
    }

    /// Whether it meant a report that a lost history saved at `position`. If it was asked for since the `last_cut`, then
    /// all such reports came before it, and that history's clocks do not matter.
    pub fn means(
        &self,
        seq: u64,
        (position, received): (GroupTime, WallTime),
        last_cut: Option<GroupTime>,
    ) -> bool {
        if let Some(until) = self.until {
            return received < until && (seq < self.below || position <= self.at);
        }
        last_cut == Some(self.all_before)
            || position < self.all_before
            || seq < self.below && position <= self.at
    }

    /// Whether it means every report that `other` does.
    pub fn includes(&self, other: &Self) -> bool {
        let [is_all, other_is_all] = [self, other].map(|it| it.all_before > GroupTime(0));
        let has_its_dates = match (self.until, other.until) {
            (Some(ours), Some(theirs)) => ours >= theirs,
            // A voucher drops the date.
            (Some(_), None) => self.undated() == other.undated(),
            (None, theirs) => theirs.is_none(),
        };
        match self.stretch.cmp(&other.stretch) {
            Ordering::Less => false,
            Ordering::Equal => {
                self.below >= other.below && (is_all || !other_is_all && has_its_dates)
            }
            // A rehearsal ranks later than the real group, but runs beside it.
            Ordering::Greater => is_all && other.at < self.all_before,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Erasure>", into = "Vec<Erasure>")]
struct List {
    all: Vec<Erasure>,
    /// The place of each session's latest.
    places: BTreeMap<SessionId, u32>,
}

impl From<Vec<Erasure>> for List {
    fn from(all: Vec<Erasure>) -> Self {
        let places = all.iter().map(|it| it.session).zip(0..).collect();
        Self { all, places }
    }
}

impl From<List> for Vec<Erasure> {
    fn from(list: List) -> Self {
        list.all
    }
}

impl Erasures {
    /// What the law usually allows.
    pub const DEADLINE: Duration = DAY.saturating_mul(30);
    /// How long an erasure waits for others to share its purge, unless the archive is [large](super::PurgePace::wait).
    pub const PURGE_AFTER: Duration = DAY.saturating_mul(14);

    /// Oldest first.
    pub fn all(&self) -> &[Erasure] {
        &self.list.all
    }

    pub fn count(&self) -> u32 {
        self.all().len() as u32
    }

    pub fn due(&self) -> u32 {
        self.due
    }

    pub fn rewritten(&self) -> u32 {
        self.rewritten
    }

    pub fn finished(&self) -> u32 {
        self.finished
    }

    /// The session's first report that is not erased. Nothing before it may be given to any reader.
    pub fn below(&self, session: SessionId) -> u64 {
        let place = self.list.places.get(&session);
        place.map_or(0, |place| self.all()[*place as usize].below)
    }

    /// Those of one session, oldest first.
    pub fn of(&self, session: SessionId) -> impl Iterator<Item = &Erasure> {
        let known = self.all()[..self.count_through(session) as usize].iter();
        known.filter(move |it| it.session == session)
    }

    /// Whether `erasure`, of this list or another history's, came of a call that had been made here before, and takes no
    /// more. It then means only its numbers, however late it came.
    pub fn has_first_call_of(&self, erasure: &Erasure) -> bool {
        let Asked { below, dated, .. } = erasure.asked;
        let mut earlier = self.of(erasure.session).take_while(|it| *it != erasure);
        dated.is_some_and(|dated| {
            earlier.any(|it| it.asked.is_repeated_by(below, dated) && it.below >= erasure.below)
        })
    }

    /// The erasure that a call with these two bounds made when it first came.
    pub fn first_of_mail(
        &self,
        session: SessionId,
        below: u64,
        before: WallTime,
    ) -> Option<&Erasure> {
        (self.of(session))
            .find(|it| it.is_of_mail() && (it.asked.below, it.mail_before) == (below, before))
    }

    /// The last of the first `count` that is of mail. No checkpoint or backup from before it may stay.
    pub fn last_of_mail(&self, count: u32) -> Option<&Erasure> {
        (self.all()[..count as usize].iter()).rfind(|it| it.is_of_mail())
    }

    /// How many erasures there are up to and including the session's latest.
    pub fn count_through(&self, session: SessionId) -> u32 {
        self.list.places.get(&session).map_or(0, |place| place + 1)
    }

    /// The reports of the first `count` all lie in earlier flushes than this.
    pub fn flushes_of(&self, count: u32) -> u64 {
        let last = self.all()[..count as usize].last();
        last.map_or(0, |it| it.flushes)
    }

    /// How many a segment, or a file of it, surely holds no report of.
    pub fn absent_from(&self, id: SegmentId) -> u32 {
        id.purged.max(self.before(id.first))
    }

    /// How many have no report in `flush` or a later one.
    fn before(&self, flush: u64) -> u32 {
        self.all().partition_point(|it| it.flushes <= flush) as u32
    }

    /// What a segment that begins with `flush` is to leave out, if it is written now. Most need leave out nothing.
    pub fn to_purge_from(&self, flush: u64) -> u32 {
        match self.before(flush) == self.count() {
            true => 0,
            false => self.count(),
        }
    }

    /// Says whether a report belongs in the segment `id`. `None` if that is purged of erasures that this list lacks.
    pub fn filter_for(&self, id: SegmentId) -> Option<impl Fn(SessionId, u64) -> bool + use<>> {
        let below = self.bounds_for(id)?;
        Some(move |session, seq| below.get(&session).is_none_or(|below| seq >= *below))
    }

    /// The same, as the first report that belongs there of each session that has been erased.
    pub fn bounds_for(&self, id: SegmentId) -> Option<BTreeMap<SessionId, u64>> {
        let purged = self.all().get(..id.purged as usize)?;
        Some(purged.iter().map(|it| (it.session, it.below)).collect())
    }

    /// It never takes back any of an earlier one.
    pub fn add(&mut self, erasure: Erasure) {
        let (place, below) = (self.count(), erasure.below.max(self.below(erasure.session)));
        let flushes = erasure.flushes.max(self.flushes_of(place));
        let list = Arc::make_mut(&mut self.list);
        list.places.insert(erasure.session, place);
        list.all.push(Erasure {
            below,
            flushes,
            ..erasure
        });
    }

    /// For a child that is opening. It has none of those reports, so it has nothing to purge.
    pub fn inherit(&mut self, erasures: &[Erasure]) {
        for &erasure in erasures {
            let Erasure {
                session,
                asked,
                mail_before,
                ..
            } = erasure;
            if erasure.below > self.below(session)
                || self
                    .of(session)
                    .last()
                    .is_some_and(|it| it.is_exceeded_by(&asked))
                || erasure.is_of_mail()
                    && self
                        .first_of_mail(session, asked.below, mail_before)
                        .is_none()
            {
                self.add(Erasure {
                    flushes: 0,
                    ..erasure
                });
            }
        }
        let count = self.before(0);
        (self.due, self.rewritten, self.finished) = (count, count, count);
    }

    /// For a new group, which counts its stretches afresh, and has no lost history in its store.
    pub(super) fn forget_stretches(&mut self) {
        for erasure in &mut Arc::make_mut(&mut self.list).all {
            let Asked {
                below,
                dated,
                until,
                ..
            } = erasure.asked;
            erasure.asked = Asked {
                below: until.map_or(erasure.below, |_| below),
                dated,
                until,
                ..Asked::default()
            };
        }
    }

    pub(super) fn reopen(&mut self) {
        self.finished = 0;
    }

    pub(super) fn finish(&mut self, count: u32) {
        self.finished = self.finished.max(count.min(self.rewritten));
    }
}

impl Manifest {
    /// Makes every erasure so far due.
    pub fn begin_purge(&mut self) {
        self.erasures.due = self.erasures.count();
        self.note_purged();
    }

    /// Call before the shard moves to `store`. It may have been there before, and left objects that have missed a purge.
    pub fn purge_again_in(&mut self, store: u64) {
        if self.store != Some(store) {
            self.purge_the_store_again();
        }
    }

    /// No purge counts as finished until a sweep has confirmed it again. Nothing is written again.
    pub fn purge_the_store_again(&mut self) {
        if self.archive_epoch > 0 {
            self.erasures.reopen();
        }
    }

    /// The segments that may hold reports of the erasures that are due.
    pub fn unpurged(&self) -> impl Iterator<Item = &Segment> {
        self.unpurged_runs().flat_map(|(run, _)| run)
    }

    /// The same in runs, each with a count of erasures that are absent from them all.
    fn unpurged_runs(&self) -> impl Iterator<Item = (impl Iterator<Item = &Segment>, u32)> {
        let Erasures { due, rewritten, .. } = self.erasures;
        let end = match rewritten < due {
            true => self.erasures.flushes_of(due),
            false => 0,
        };
        // One that has been given up has nothing to write again, and there may be no store left to write it to.
        let is_gone = |it: &Segment| it.archived.is_some() && it.objects().next().is_none();
        let is_unpurged =
            move |it: &&Segment| it.id.first < end && it.id.purged < due && !is_gone(it);
        let runs = self.runs_by_purged().filter(|(run, _)| !run.is_empty());
        runs.take_while(move |(run, _)| run[0].id.first < end)
            .filter(move |(_, purged)| *purged < due)
            .map(move |(run, purged)| {
                let absent = purged.max(self.erasures.before(run[0].id.first));
                (run.iter().filter(is_unpurged), absent)
            })
    }

    /// The first `eligible` one from which the fewest erasures are absent, and how many those are. A purge asks this for
    /// each of up to a million segments, so it looks into no run that cannot have a better one.
    fn least_purged(&self, eligible: impl Fn(&Segment) -> bool) -> Option<(&Segment, u32)> {
        let mut least: Option<(&Segment, u32)> = None;
        for (run, absent) in self.unpurged_runs() {
            if least.is_none_or(|(_, it)| absent < it) {
                let run = run.filter(|it| eligible(it));
                let run = run.map(|it| (it, self.erasures.absent_from(it.id)));
                least = least.into_iter().chain(run).min_by_key(|it| it.1);
            }
        }
        least
    }

    /// Of those that are `eligible`, the one to write again first, and its next id. That is one which the oldest
    /// erasure waits for, so that later purges cannot keep that one waiting.
    pub fn next_to_purge(
        &self,
        eligible: impl Fn(&Segment) -> bool,
    ) -> Option<(&Segment, SegmentId)> {
        let (segment, _) = self.least_purged(eligible)?;
        let purged = self.erasures.due;
        Some((
            segment,
            SegmentId {
                purged,
                ..segment.id
            },
        ))
    }

    /// Whether an object may hold erased reports that all segments have been purged of. No later manifest can name it.
    pub fn has_purged(&self, object: Object) -> bool {
        self.erasures.absent_from(object.id.segment) < self.erasures.rewritten
    }

    /// Call after any change to the segments.
    pub(super) fn note_purged(&mut self) {
        let erasures = &self.erasures;
        if erasures.rewritten < erasures.due {
            let flushed = erasures.before(self.flushes()).min(erasures.due);
            let in_segments = self.least_purged(|_| true);
            self.erasures.rewritten = in_segments.map_or(flushed, |it| flushed.min(it.1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Durable, Holders, ManifestChange, Milestone, Piece, PieceId, Redundancy, ServerId,
    };

    fn durable() -> Durable {
        Durable {
            parts: Default::default(),
            holders: Holders::among([1, 2, 3, 4, 5].map(ServerId), Redundancy::Coded, None),
        }
    }

    fn flush(manifest: &mut Manifest) -> SegmentId {
        let id = manifest.flush(Milestone { term: 1, index: 1 });
        manifest.apply(ManifestChange::MarkDurable(id, durable()));
        id
    }

    fn erase(manifest: &mut Manifest, session: u64) {
        manifest.erasures.add(Erasure {
            session: SessionId(session),
            below: 10,
            flushes: manifest.flushes(),
            at: GroupTime(0),
            asked: Asked::default(),
            mail_before: WallTime(0),
        });
        manifest.begin_purge();
    }

    fn purge_one(manifest: &mut Manifest) -> u64 {
        let (_, id) = manifest.next_to_purge(|_| true).unwrap();
        manifest.apply(ManifestChange::Compact(id));
        manifest.apply(ManifestChange::MarkDurable(id, durable()));
        id.first
    }

    /// Two flushes, which the survivors have given up, and a lost history that had `more` and archived them all as one.
    fn survivors_and_backup(more: u64) -> (Manifest, Manifest) {
        let mut ours = Manifest::default();
        let ids = [(); 2].map(|()| flush(&mut ours));
        let mut backup = ours.clone();
        (0..more).for_each(|_| _ = flush(&mut backup));
        let id = SegmentId {
            last: 1 + more,
            ..ids[0]
        };
        backup.apply(ManifestChange::Compact(id));
        backup.apply(ManifestChange::MarkDurable(id, durable()));
        archive(&mut backup, id);
        for id in ids {
            ours.apply(ManifestChange::Lose(id, crate::Pieces::PARTS));
        }
        (ours, backup)
    }

    fn archive(manifest: &mut Manifest, id: SegmentId) {
        manifest.apply(ManifestChange::Archived {
            id,
            epoch: 0,
            parts: Default::default(),
            checksums: Default::default(),
            uploads: Default::default(),
        });
    }

    /// Returns whether it then has no losses.
    fn adopt(mut ours: Manifest, backup: &Manifest) -> bool {
        for change in Vec::from_iter(ours.adoptions_from(backup)) {
            ours.apply(change);
        }
        assert_eq!(ours.adoptions_from(backup).count(), 0);
        ours.segments_with_losses().count() == 0
    }

    /// Bug 791. The sweep goes by the backup that the store has, while a later one may be on its way.
    #[test]
    fn a_backup_keeps_the_objects_that_a_later_purge_makes() {
        let (_, stored) = survivors_and_backup(0);
        let mut later = stored.clone();
        erase(&mut later, 1);
        let (_, purged) = later.next_to_purge(|_| true).unwrap();
        archive(&mut later, purged);

        let (new, old) = (later.objects().next(), stored.objects().next());
        assert!(stored.may_yet_name(new.unwrap().0));
        assert!(!later.may_yet_name(old.unwrap().0));
    }

    #[test]
    fn a_compaction_is_adopted_from_a_backup_and_its_purge_only_after_the_same_erasure() {
        let (ours, mut backup) = survivors_and_backup(0);
        assert!(adopt(ours.clone(), &backup));

        erase(&mut backup, 1);
        let (_, purged) = backup.next_to_purge(|_| true).unwrap();
        archive(&mut backup, purged);
        assert!(!adopt(ours.clone(), &backup));
        for session in [1, 2] {
            let mut ours = ours.clone();
            erase(&mut ours, session);
            assert_eq!(adopt(ours, &backup), session == 1);
        }
    }

    fn cut(manifest: &mut Manifest, recovery: u8) {
        manifest.cuts.push(crate::Cut {
            flush: manifest.flushes(),
            settled: manifest.settled_flushes(),
            end: GroupTime(0),
            at: GroupTime(0),
            history: 0,
            recovery,
            is_inherited: false,
        });
    }

    #[test]
    fn a_lost_historys_object_is_salvaged_only_for_the_flushes_that_it_surely_shares() {
        let (mut ours, backup) = survivors_and_backup(3);
        let (object, _) = backup.objects().next().unwrap();
        // Only the survivors had this one, so the lost history's third flush is another.
        let uncommitted = ours.flush(Milestone { term: 1, index: 1 });
        cut(&mut ours, 1);
        ours.apply(ManifestChange::MarkDurable(uncommitted, durable()));
        let later = flush(&mut ours);
        cut(&mut ours, 2);
        for id in [uncommitted, later] {
            ours.apply(ManifestChange::Lose(id, crate::Pieces::PARTS));
        }
        assert!(!adopt(ours.clone(), &backup));

        let flushes = |term| {
            let mut object = object;
            object.id.segment.term = term;
            Vec::from_iter(ours.salvageable_from(object).map(|it| it.id.last))
        };
        assert_eq!(flushes(object.id.segment.term), [0, 1]);
        assert_eq!(flushes(later.term), [0, 1, 2, 3]);
        assert_eq!(flushes(later.term << 8), [0u64; 0]);
    }

    fn until(date: Option<u64>, at: u64) -> Asked {
        Asked {
            below: 5,
            at: GroupTime(at),
            until: date.map(WallTime),
            ..Asked::default()
        }
    }

    /// Bug 4244.
    #[test]
    fn an_erasure_with_a_date_goes_by_that_in_a_lost_history() {
        let means = |seq, position, received| {
            until(Some(50), 100).means(seq, (GroupTime(position), WallTime(received)), None)
        };
        assert!(means(9, 49, 49) && !means(2, 50, 50));
        // Slow clocks have dated these, which came after the erasure.
        assert!(means(2, 101, 49) && !means(9, 101, 49));
    }

    #[test]
    fn an_erasure_that_goes_beyond_an_earlier_ones_date_is_new_though_it_has_no_more_numbers() {
        let (mut manifest, session) = (Manifest::default(), SessionId(1));
        let mut is_new = |asked: Asked| {
            let is_new = manifest.would_erase(session, 5, &asked);
            if is_new {
                manifest.erasures.add(Erasure {
                    session,
                    below: 5,
                    flushes: 0,
                    at: asked.at,
                    asked,
                    mail_before: WallTime(0),
                });
            }
            is_new
        };
        let dates = [Some(50), Some(50), Some(40), Some(60), None, None, Some(70)];
        let news =
            Vec::from_iter((dates.into_iter().zip(100..)).map(|(it, at)| is_new(until(it, at))));
        assert_eq!(news, [true, false, false, true, true, false, false]);
    }

    #[test]
    fn a_salvage_that_a_purge_has_overtaken_is_not_listed() {
        let (mut ours, _) = survivors_and_backup(0);
        let id = ours.segment_of(0).unwrap().id;
        ours.apply(ManifestChange::MarkDurable(id, durable()));
        archive(&mut ours, id);
        ours.erasures.add(Erasure {
            session: SessionId(1),
            below: 10,
            flushes: 1,
            at: GroupTime(0),
            asked: Asked::default(),
            mail_before: WallTime(0),
        });
        ours.begin_purge();
        assert_eq!(ours.erasures.rewritten(), 1);

        for purged in [0, 1] {
            ours.apply(ManifestChange::Archived {
                id: SegmentId { purged, ..id },
                epoch: 0,
                parts: Default::default(),
                checksums: Default::default(),
                uploads: [7, 0, 7],
            });
            assert_eq!(ours.objects().count(), 2 * purged as usize);
        }
    }

    #[test]
    fn an_erasure_in_a_later_stretch_includes_only_those_from_before_its_cut() {
        let asked = |history, all_before, at| Asked {
            stretch: ((0, history), 0),
            below: 2,
            at: GroupTime(at),
            all_before: GroupTime(all_before),
            ..Asked::default()
        };
        let rehearsed = asked(1, 10, 30);
        let included = [5, 20, 40].map(|at| rehearsed.includes(&asked(0, 0, at)));
        assert_eq!(included, [true, false, false]);
    }

    #[test]
    fn a_stream_of_later_purges_does_not_keep_the_first_from_finishing() {
        let mut manifest = Manifest::default();
        (0..3).for_each(|_| _ = flush(&mut manifest));
        let order = [1, 2, 3].map(|session| {
            erase(&mut manifest, session);
            purge_one(&mut manifest)
        });
        assert_eq!((order, manifest.erasures.rewritten()), ([0, 1, 2], 1));
    }

    #[test]
    fn a_long_history_is_purged_in_order_of_need_without_a_look_at_every_segment() {
        let mut manifest = Manifest::default();
        for nth in 0..3000 {
            let id = flush(&mut manifest);
            archive(&mut manifest, id);
            if nth % 700 == 699 {
                erase(&mut manifest, nth);
            }
        }
        manifest.expire(50);
        for step in 0.. {
            if step == 1000 || step == 1500 {
                erase(&mut manifest, step);
            }
            let erasures = &manifest.erasures;
            let all = manifest.segments().iter().map(|it| it.id);
            let wanted = all.min_by_key(|it| erasures.absent_from(*it)).unwrap();
            assert_eq!(erasures.rewritten(), erasures.absent_from(wanted));
            let looks = std::cell::Cell::new(0);
            let next = manifest.next_to_purge(|_| looks.replace(looks.get() + 1) < usize::MAX);
            let Some((segment, id)) = next else { break };
            assert!(segment.id == wanted && looks.get() < 1000, "{step}");
            archive(&mut manifest, id);
        }
        assert_eq!(manifest.erasures.rewritten(), 6);
    }

    #[test]
    fn a_segment_with_a_lost_part_is_purged_too_and_still_lacks_that_part() {
        let mut manifest = Manifest::default();
        let (id, lost) = (flush(&mut manifest), Piece::PARTS[0].into());
        manifest.apply(ManifestChange::Lose(id, lost));
        manifest.apply(ManifestChange::MarkDurable(id, durable()));
        erase(&mut manifest, 1);
        flush(&mut manifest);

        purge_one(&mut manifest);

        assert_eq!(manifest.erasures.rewritten(), 1);
        assert_eq!(manifest.segment_of(0).unwrap().lost, lost);
    }

    #[test]
    fn a_sweep_with_an_older_manifest_keeps_the_object_that_a_purge_has_written() {
        let mut manifest = Manifest::default();
        let id = flush(&mut manifest);
        let archived = |id| ManifestChange::Archived {
            id,
            epoch: 0,
            parts: Default::default(),
            checksums: Default::default(),
            uploads: Default::default(),
        };
        manifest.apply(archived(id));
        let older = manifest.clone();
        erase(&mut manifest, 1);
        let (_, purged) = manifest.next_to_purge(|_| true).unwrap();
        manifest.apply(archived(purged));

        let [old, new] = [id, purged].map(|segment| Object {
            id: PieceId {
                segment,
                piece: Piece::PARTS[0],
            },
            fingerprint: 0,
            upload: 0,
        });
        let is_garbage = |it: &Manifest, object| it.is_superseded(object) || it.has_purged(object);
        assert!(!is_garbage(&older, old) && !is_garbage(&older, new));
        assert!(is_garbage(&manifest, old) && !is_garbage(&manifest, new));
    }
}
