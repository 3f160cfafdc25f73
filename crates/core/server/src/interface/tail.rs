//! A *tail* is a copy in the store of the reports at some positions that a shard has yet to archive.
//!
//! No manifest lists one. Its name says all that is needed to decide which logs it holds for, so a listing tells a leader
//! what the store lacks, a sweep what a purge must wait for, and a restore what it can take.
//! See journal/tails-in-the-store.md.

use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use directory::{Cut, Manifest, Piece, Pieces};
use keys::{GroupTime, SeriesRank, WallTime};
use wire::{SessionId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::State;

/// Loses ten minutes at most, even if one round fails or its leader dies and the next is as late again.
pub const USUAL_TAIL_AFTER: std::time::Duration = std::time::Duration::from_secs(240);

/// Any other line is a hash.
const LINE_OF_A_LOST_SHARD: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TailName {
    pub from: GroupTime,
    pub until: GroupTime,
    /// The last entry that its writer had applied. It has no report of that millisecond.
    pub made_at: GroupTime,
    /// Tells that entry from one of a fork.
    line: u64,
    /// How many times that log had been taken back.
    cuts: u32,
    /// It is without the reports of this many erasures.
    pub erasures: u32,
    /// Of the key that vouches for it.
    pub key: SeriesRank,
    /// The others had been given up.
    pub parts: Pieces,
}

/// One round of a leader's work on its tails.
pub struct TailRound {
    pub shard: ShardId,
    /// Of the archive's settings.
    pub epoch: u64,
    /// As for a [`Sweep`](crate::Sweep).
    pub generation: u32,
    pub state: Arc<State>,
    /// Committed, and with every report from `entries_from` on.
    pub entries: Vec<Bytes>,
    pub entries_from: GroupTime,
    /// Retention has let go of the earlier reports of any history.
    pub expired_until: GroupTime,
    /// How long a report may wait for its tail.
    pub tail_after: std::time::Duration,
    pub errand: TailErrand,
}

#[derive(Clone, PartialEq, Eq)]
pub enum TailErrand {
    /// Sends all that the store lacks, and deletes what it no longer needs.
    CatchUp,
    /// Likewise, but sends nothing that is later than the last tail.
    Tidy,
    /// Only sends these positions, so that their memory can go.
    Unload(Range<GroupTime>),
}

/// What the store had after a round.
#[derive(Clone, Debug, Default)]
pub struct Tailed {
    /// Every earlier report is archived, or in a tail.
    pub whole_until: GroupTime,
    /// A restore can use those tails only with a backup that is later than this.
    pub made_by: Option<GroupTime>,
    /// There are more segments to send, or more tails to delete.
    pub has_more: bool,
    /// All that it wanted of the round's entries is in the store.
    pub has_entries: bool,
    /// The first of its steps that failed. The others have been done.
    pub failure: Option<String>,
    pub is_empty: bool,
    /// No tail had a report of this many erasures. It is 0 if one had any that has been purged.
    pub clean_of: u32,
}

impl TailName {
    pub fn new(state: &State, positions: Range<GroupTime>, parts: Pieces, key: SeriesRank) -> Self {
        Self {
            from: positions.start,
            until: positions.end,
            made_at: state.time,
            line: line_at(state, state.time),
            cuts: state.manifest.cuts.len() as u32,
            erasures: state.manifest.erasures.count(),
            key,
            parts,
        }
    }

    /// `None` for a name that no tail has.
    pub fn parse(name: &str) -> Option<Self> {
        let [
            from,
            until,
            made_at,
            line,
            cuts,
            erasures,
            root,
            date,
            parts,
        ] = Vec::from_iter(name.split('-'))[..]
        else {
            return None;
        };
        let has = |it: &Piece| parts.as_bytes().get(it.index()) == Some(&b'1');
        let parsed = Self {
            from: GroupTime(from.parse().ok()?),
            until: GroupTime(until.parse().ok()?),
            made_at: GroupTime(made_at.parse().ok()?),
            line: u64::from_str_radix(line, 16).ok()?,
            cuts: cuts.parse().ok()?,
            erasures: erasures.parse().ok()?,
            key: (root.parse().ok()?, date.parse().ok()?),
            parts: Piece::PARTS.into_iter().filter(has).collect(),
        };
        let is_in_order = parsed.from < parsed.until && parsed.until <= parsed.made_at;
        (is_in_order && parsed.to_string() == name).then_some(parsed)
    }

    pub fn positions(&self) -> Range<GroupTime> {
        self.from..self.until
    }

    /// Whether the log that ends in `state` has every entry that its writer had. It then has just the tail's reports at
    /// those positions, and every erasure that the tail is without. Two logs may part within a millisecond, so one that
    /// breaks off in the writer's last does not count.
    pub fn is_of(&self, state: &State) -> bool {
        let goes_on = |end: GroupTime| self.made_at.0.saturating_add(1) < end.0;
        self.made_at <= state.time
            && self.erasures <= state.manifest.erasures.count()
            && self.line == line_at(state, self.made_at)
            && state.line_ends_after(self.made_at).is_some_and(goes_on)
    }

    /// Its writer's log and the one that ends in `state` do not part before this position, though either may end sooner.
    /// It is 0 if the writer was in a run of entries that `state` never had.
    pub fn shared_until(&self, state: &State) -> GroupTime {
        let mut starts = starts_of_runs(state);
        let began = starts.find(|it| line_from(state, *it) == self.line);
        began.map_or(GroupTime(0), |it| state.line_ends_after(it).unwrap_or(it))
    }

    /// Whether its voucher counts, for reports that may be nowhere else. A key from before `cure` does only if the log has
    /// been taken back, as for an object's voucher, since a lost history has no later one.
    pub fn is_believed(&self, state: &State, cure: SeriesRank) -> bool {
        self.key >= cure
            || self.cut_after(state).is_some()
            // A purge has written it again since the cut, and no segment is left to send it from under a later key.
            || state.manifest.cuts.iter().any(|it| self.from < it.at) && self.has_lost_reports_of(state)
            || !state.manifest.cuts.is_empty() && !self.is_of(state)
    }

    /// Where the log that ends in `state` was first taken back after this was made.
    pub(super) fn cut_after<'a>(&self, state: &'a State) -> Option<&'a Cut> {
        state.manifest.cuts.get(self.cuts as usize)
    }

    /// In this many of `state`'s flushes, it has just that log's reports at its positions, but for some that it has erased.
    ///
    /// Its writer may have gone on beyond a cut. If that was in the very run of entries which the cut ended, the two logs
    /// agree on all that had been committed. But an erasure from beyond the cut would leave a hole of which nothing tells.
    pub fn flushes_shared_with(&self, state: &State) -> Option<u64> {
        let whole = self.is_of(state).then_some(u64::MAX);
        let Some(cut) = self.cut_after(state) else {
            return whole;
        };
        let is_run_before =
            |end: GroupTime| self.line == line_at(state, GroupTime(end.0.saturating_sub(1)));
        let erased = (state.manifest.erasures.all()).partition_point(|it| it.at < cut.at);
        whole
            .or((is_run_before(cut.end) || is_run_before(cut.at)).then_some(cut.settled))
            .filter(|_| self.erasures as usize <= erased)
    }

    /// Whether a restore from a backup of `state` may take it, if it believes no key from before `cure`.
    pub fn serves(&self, state: &State, cure: SeriesRank) -> bool {
        self.made_at < state.time && self.key >= cure && self.is_of(state)
    }

    /// Whether it may have reports that `manifest` has purged. Another stretch's count of erasures says nothing of ours.
    pub fn has_purged(&self, manifest: &Manifest) -> bool {
        let erasures = &manifest.erasures;
        let rewritten = erasures.rewritten();
        let last = erasures.all()[..rewritten as usize].last();
        self.erasures < rewritten
            || last.is_some_and(|it| self.made_at < it.at)
            || erasures.finished() < rewritten && self.cuts as usize != manifest.cuts.len()
    }

    /// Whether it has reports that `state` has given up, and that have not expired. It may be their last copy.
    pub fn has_lost_reports_of(&self, state: &State) -> bool {
        let (timeline, manifest) = (&state.timeline, &state.manifest);
        let overlaps = |flushes: Range<u64>| {
            let [from, until] = [flushes.start, flushes.end].map(|it| timeline.start_of(it));
            from.max(self.from) < until.min(self.until)
        };
        let mut parts = manifest.segments_with_losses();
        let mut sessions = manifest.lost_reports_in(0..u64::MAX);
        parts.any(|it| overlaps(it.id.flushes()) && !(self.parts - it.lost).contains(self.parts))
            || sessions.any(|it| overlaps(it.flushes.clone()))
    }
}

/// What a purge keeps of a tail that may be the last copy of some reports.
impl TailName {
    /// The tails that take its place, if these of its parts are `sound`. There are none if `state`'s log has all its reports.
    ///
    /// One is of that log, for the reports that it has given up, so a salvage or a restore can still use it. The other is
    /// for those of another history. That is of no log, since it lacks what that history never erased.
    pub fn successors(&self, state: &State, sound: Pieces, key: SeriesRank) -> Vec<Self> {
        let own_until = match self
            .flushes_shared_with(state)
            .filter(|_| sound == self.parts)
        {
            Some(u64::MAX) => self.until,
            Some(flushes) => state.timeline.start_of(flushes),
            None => self.from,
        };
        let own_until = own_until.clamp(self.from, self.until);
        let own = Self::new(state, self.from..own_until, sound, key);
        let other = Self {
            from: own_until,
            until: self.until,
            made_at: state.time.max(self.until),
            line: xxh3_64(&self.line.to_le_bytes()),
            ..own
        };
        let has_forked = self.until > self.shared_until(state);
        let is_kept = |(it, has_forked): &(Self, bool)| {
            let has_any = it.from < it.until && !sound.is_empty();
            has_any && (*has_forked || it.has_lost_reports_of(state))
        };
        let both = [(own, false), (other, has_forked)].into_iter();
        both.filter(is_kept).map(|it| it.0).collect()
    }

    /// Likewise in a shard that no longer exists, for a purge by the `manifest` of the root that looks after it.
    pub fn for_a_lost_shard(
        &self,
        manifest: &Manifest,
        sound: Pieces,
        key: SeriesRank,
    ) -> Option<Self> {
        let erased_at = manifest.erasures.all().iter().map(|it| it.at);
        (!sound.is_empty()).then(|| Self {
            made_at: erased_at.fold(self.until, Ord::max),
            line: LINE_OF_A_LOST_SHARD,
            cuts: manifest.cuts.len() as u32,
            erasures: manifest.erasures.count(),
            key,
            parts: sound,
            ..*self
        })
    }

    /// If so, it counts that root's erasures and cuts.
    pub fn is_purged_for_a_lost_shard(&self) -> bool {
        self.line == LINE_OF_A_LOST_SHARD
    }

    /// Whether it is an earlier try at that [successor](Self::successors), which will do.
    pub fn stands_in_for(&self, successor: &Self, manifest: &Manifest) -> bool {
        (self.positions(), self.line) == (successor.positions(), successor.line)
            && self.parts.contains(successor.parts)
            && !self.has_purged(manifest)
    }

    /// Tells which of its reports `state` has erased, by their sessions, numbers, positions and dates.
    pub fn erased_by<'a>(
        &self,
        state: &'a State,
    ) -> impl Fn(SessionId, u64, (GroupTime, WallTime)) -> bool + use<'a> {
        let (shared_until, Manifest { erasures, cuts, .. }) =
            (self.shared_until(state), &*state.manifest);
        let last_cut = cuts.last().map(|it| it.at);
        let uncounted = Vec::from_iter(state.lost_spans().map(|it| it.positions));
        move |session, seq, saved @ (position, _)| {
            // With no cut, it is of a fork of which the erasure knew nothing, and nothing says what its numbers mean.
            let means_it = |it: &directory::Erasure| {
                it.asked.means(seq, saved, last_cut)
                    || last_cut.is_none() && it.asked.until.is_none() && position <= it.at
            };
            let is_foreign =
                position >= shared_until || uncounted.iter().any(|it| it.contains(&position));
            match is_foreign {
                true => erasures.of(session).any(means_it),
                false => seq < erasures.below(session),
            }
        }
    }
}

/// Names the run of entries that has `position`. Logs part only at a blackout or a cut, and each begins a new run.
fn line_at(state: &State, position: GroupTime) -> u64 {
    let began = starts_of_runs(state).filter(|it| *it <= position).max();
    line_from(state, began.unwrap_or_default())
}

fn starts_of_runs(state: &State) -> impl Iterator<Item = GroupTime> {
    let blackouts = state.calendar.blackouts().iter().map(|it| it.end);
    let cuts = state.manifest.cuts.iter().map(|it| it.at);
    [GroupTime(0)].into_iter().chain(blackouts).chain(cuts)
}

fn line_from(state: &State, began: GroupTime) -> u64 {
    let log = state.ledger.log_number.unwrap_or_default();
    xxh3_64([began.0.to_le_bytes(), log.to_le_bytes()].as_flattened())
}

/// The positions of the reports that are neither archived nor expired, but for those of the last millisecond, which may
/// not be over.
pub fn unarchived(state: &State) -> Range<GroupTime> {
    let start = state.timeline.start_of(state.manifest.first_local());
    start.max(state.inherited_until)..state.timeline.end.min(state.time)
}

/// The runs of `positions` that none of `tails` has, in order.
pub fn uncovered<'a>(
    positions: Range<GroupTime>,
    tails: impl IntoIterator<Item = &'a TailName>,
) -> Vec<Range<GroupTime>> {
    let mut spans = Vec::from_iter(tails.into_iter().map(|it| (it.from, it.until)));
    spans.sort_unstable();
    let (mut reached, mut gaps) = (positions.start, Vec::new());
    for (from, until) in spans.into_iter().chain([(positions.end, positions.end)]) {
        gaps.extend(Some(reached..from.min(positions.end)).filter(|it| !it.is_empty()));
        reached = reached.max(until);
    }
    gaps
}

impl fmt::Display for TailName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [from, until, made_at] = [self.from, self.until, self.made_at].map(|it| it.0);
        let (line, cuts, erasures, (root, date)) = (self.line, self.cuts, self.erasures, self.key);
        write!(
            f,
            "{from}-{until}-{made_at}-{line:016x}-{cuts}-{erasures}-{root}-{date}-"
        )?;
        let mut parts = Piece::PARTS.into_iter();
        parts.try_for_each(|it| write!(f, "{}", u8::from(self.parts.contains(it))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log that has had these blackouts, and ends at `time`.
    fn log(blackouts: &[(u64, u64)], time: u64) -> State {
        let mut state = State::new(ShardId(0));
        for &(from, until) in blackouts {
            (state.calendar).add_blackout(GroupTime(from)..GroupTime(until));
        }
        state.time = GroupTime(time);
        state
    }

    fn tail(state: &State, from: u64, until: u64) -> TailName {
        let positions = GroupTime(from)..GroupTime(until);
        TailName::new(state, positions, Pieces::PARTS, (1, 7))
    }

    #[test]
    fn a_tails_name_keeps_its_format() {
        let name = "20-30-40-00000000000000ff-1-2-3-4-101";
        let parsed = TailName::parse(name).unwrap();
        assert_eq!(parsed.positions(), GroupTime(20)..GroupTime(30));
        assert_eq!((parsed.cuts, parsed.erasures, parsed.key), (1, 2, (3, 4)));
        assert_eq!(
            Vec::from_iter(parsed.parts.iter().map(Piece::index)),
            [0, 2]
        );
        let bytes = [10, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        assert_eq!(tail(&log(&[(0, 10)], 40), 20, 30).line, xxh3_64(&bytes));
        for other in [
            "",
            "30-20-40-00000000000000ff-1-2-3-4-101",
            &name[..name.len() - 1],
        ] {
            assert_eq!(TailName::parse(other), None);
        }
    }

    #[test]
    fn a_tail_serves_only_a_later_backup_of_its_own_log_under_a_key_that_is_believed() {
        let made = tail(&log(&[(0, 10)], 40), 20, 30);
        let serves = |blackouts: &[_], time| made.serves(&log(blackouts, time), (1, 7));
        assert!(serves(&[(0, 10)], 41) && serves(&[(0, 10), (41, 50)], 60));
        assert!(!serves(&[(0, 10)], 40) && !serves(&[(0, 10)], 35));
        for went_back_to in [(25, 28), (35, 50), (40, 50)] {
            assert!(!serves(&[(0, 10), went_back_to], 60));
        }
        assert!(!made.serves(&log(&[(0, 10)], 41), (1, 8)));
    }

    #[test]
    fn what_no_tail_has_is_found_however_they_overlap() {
        let tails = [(40, 60), (0, 15), (20, 50), (25, 30), (95, 99)];
        let tails = tails.map(|(from, until)| tail(&log(&[], 99), from, until));
        let gaps = uncovered(GroupTime(10)..GroupTime(90), &tails);
        let gaps = Vec::from_iter(gaps.iter().map(|it| (it.start.0, it.end.0)));
        assert_eq!(gaps, [(15, 20), (60, 90)]);
    }
}
