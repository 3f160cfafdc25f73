//! A *tail* is a log that begins later than its disk's checkpoint ends.
//!
//! A running server leaves one if it flushes while it is being copied, and so does a damaged checkpoint. It cannot be
//! replayed. But it has reports that the base counts, or that come after the base. So has a log that was copied
//! before its checkpoint: that disk may have only a piece of the segment that those entries have since become.
//! See journal/bug-865-a-restore-dropped-a-log-after-a-gap.md.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use directory::Milestone;
use keys::{GroupTime, WallTime};
use replication::SavedLog;
use wire::ShardId;

use crate::{
    refill::{Holding, Place},
    replay::{Drafted, Replayed, after},
};
use server::{
    Backup, Checkpoint, GroupRecord, decompress, has_reports,
    state::{
        State,
        bridge::{Lacking, bridge, saves_anything},
        entry::{Records, dated_from},
        is_readable,
    },
};

pub struct Tail {
    pub(crate) group: Arc<GroupRecord>,
    /// That of its disk's checkpoint.
    pub(crate) earlier: Option<State>,
    /// Of the checkpoint that it goes on from, which ended a flush.
    follows_index: u64,
    committed_index: u64,
    /// It is made of [other shards' logs](Self::of_descendants), so it need not have every report of its dates.
    is_of_descendants: bool,
    /// Their times are their leaders'. Applying one may make it a millisecond later.
    pub(crate) entries: Vec<Drafted>,
}

impl Tail {
    /// Whether `log` has let go of entries that `checkpoint` does not cover.
    pub fn follows_a_gap(checkpoint: Option<&Checkpoint>, log: &SavedLog) -> bool {
        let covered = checkpoint.map_or(0, |it| it.at.milestone().index);
        (log.entries.first()).map_or(log.hard_state.commit > covered, |it| it.index > covered + 1)
    }

    /// Takes the entries of `log` that do not follow on from `checkpoint`. `None` if no leader drafted any such.
    pub fn new(
        checkpoint: Option<&Checkpoint>,
        log: &SavedLog,
        group: Arc<GroupRecord>,
    ) -> Option<Self> {
        let follows_index = log.entries.first()?.index - 1;
        let until = match Self::follows_a_gap(checkpoint, log) {
            true => u64::MAX,
            false => checkpoint?.at.milestone().index,
        };
        let proposals = (log.entries.iter().take_while(|it| it.index <= until))
            .filter_map(|it| Some((it, replication::proposal_in(it)?)));
        let entries = Vec::from_iter(proposals.map_while(|(entry, proposal)| {
            let bytes = decompress(proposal).filter(|it| is_readable(it))?;
            let (term, index) = (entry.term, entry.index);
            Some(Drafted {
                at: Milestone { term, index },
                time: Records::of(&bytes)?.time,
                bytes,
            })
        }));
        (!entries.is_empty()).then(|| Self {
            group,
            earlier: checkpoint.map(State::at),
            follows_index,
            is_of_descendants: false,
            committed_index: log.hard_state.commit,
            entries,
        })
    }

    /// For a shard that no directory lists: the one that has its sessions, as far as the sources show.
    pub(crate) fn listed_ancestor(&self) -> Option<ShardId> {
        let mut records = self
            .entries
            .iter()
            .filter_map(|it| Records::of(&it.bytes))
            .flatten();
        self.group
            .layout
            .shard_of(records.find_map(|it| it.session())?)
    }

    /// One for their ancestor, from the tails of each of some such shards. The restore forgets their split.
    pub(crate) fn of_descendants(shards: impl Iterator<Item = Vec<Self>>) -> Option<Self> {
        let (mut entries, mut group) = (Vec::new(), None);
        for mut tails in shards {
            tails.sort_by_key(Self::order);
            let mut last = Milestone::default();
            for tail in tails {
                for entry in tail.entries {
                    if entry.at > last {
                        last = entry.at;
                        entries.push(Drafted {
                            at: Milestone::default(),
                            ..entry
                        });
                    }
                }
                group = Some(tail.group);
            }
        }
        entries.sort_by_key(|it| it.time);
        Some(Self {
            group: group?,
            earlier: None,
            follows_index: 0,
            committed_index: 0,
            is_of_descendants: true,
            entries,
        })
    }

    /// The oldest first, and of those that begin alike, the one that Raft would elect.
    pub(crate) fn order(&self) -> impl Ord + use<> {
        let last = self.entries.last().map(|it| it.at);
        (self.entries[0].time, Reverse(last))
    }

    /// How many of its entries come before the end of a `base` whose last is `last`, if it has or directly follows that one.
    fn joins(&self, base: &State, last: Milestone) -> Option<usize> {
        let covered = self.entries.partition_point(|it| it.at.index <= last.index);
        let joins = match self.entries[..covered].last() {
            Some(it) => it.at == last && it.time <= base.time,
            None => self.follows_index <= last.index && self.entries[0].at.term == last.term,
        };
        (joins && !self.is_of_descendants).then_some(covered)
    }

    /// Those of its entries that are later than all of that base's.
    pub(crate) fn beyond(&self, base: &State, last: Milestone) -> &[Drafted] {
        let by_time = || self.entries.partition_point(|it| it.time <= base.time);
        &self.entries[self.joins(base, last).unwrap_or_else(by_time)..]
    }

    /// What it has of the reports that `base` counts. `commits` are as for a whole log.
    pub(crate) fn holding(
        &self,
        (base, last): (&State, Milestone),
        forked_at: Option<GroupTime>,
        commits: &[(Milestone, GroupTime)],
        replicas: &[Replayed],
    ) -> Option<Holding> {
        if self.is_of_descendants {
            return None;
        }
        let within = self.entries.len() - self.beyond(base, last).len();
        let ends = segment_ends(base, replicas);
        let entries = as_applied(&self.entries[..within], &ends);
        // If it has the entry that ends one of the base's blackouts, it went through that too.
        let ends_a_break = |it: &&Drafted| base.line_ends_after(GroupTime(it.time.0 - 1)).is_none();
        let starts = entries
            .first()
            .into_iter()
            .chain(entries.iter().filter(ends_a_break));
        let limit = starts
            .filter_map(|it| base.line_ends_after(it.time))
            .max()?;
        let limit = forked_at.map_or(limit, |it| it.min(limit));
        let joins = self.joins(base, last).is_some();
        let is_in_the_base = |&Drafted { at, time, .. }: &Drafted| {
            let follows_it = |&(last, limit): &(Milestone, GroupTime)| {
                last.term == at.term && at.index <= last.index && time < limit
            };
            time < limit
                && (joins || at.index <= self.committed_index || commits.iter().any(follows_it))
        };
        let (kept, rest) = entries.split_at(entries.iter().rposition(is_in_the_base)? + 1);
        let end = after(kept.last()?.time).min(after(base.time));
        let end = rest.first().map_or(end, |it| it.time.min(end));
        let start = start_of(kept, base, &ends);
        Some(Holding {
            positions: start..end,
            place: Place::Log(kept.iter().map(|it| it.bytes.clone()).collect()),
        })
    }

    /// Takes `base`, whose last drafted entry is `last`, on to the last thing that this log saves, and adds those entries to
    /// `taken`. Returns the reports that it gains, and the date at which it ended if there is a gap before them.
    pub(crate) fn extend(
        &self,
        base: &mut Backup,
        last: &mut Milestone,
        taken: &mut BTreeSet<Bytes>,
    ) -> Option<(Holding, Option<WallTime>)> {
        let state = State::at(&base.checkpoint);
        let beyond = self.beyond(&state, *last);
        // A later entry may be from after the shard closed, when its positions had passed to its children.
        let beyond = &beyond[..=beyond.iter().rposition(|it| saves_anything(&it.bytes))?];
        let end = beyond.last()?.at;
        let is_overruled = end.term < last.term && self.group.recency() <= base.group.recency();
        if is_overruled && !self.is_of_descendants || state.stage.children().is_some() {
            return None;
        }
        let entries = Vec::from_iter(beyond.iter().map(|it| &it.bytes));
        let lacking = match self.joins(&state, *last) {
            Some(_) => Lacking::Nothing,
            None if self.is_of_descendants => Lacking::Anywhere,
            None => Lacking::Before,
        };
        taken.extend(entries.iter().copied().cloned());
        let bridged = bridge(&base.checkpoint, &entries, lacking);
        let (gap_from, state) = (
            bridged.has_a_gap.then_some(base.date),
            State::at(&bridged.checkpoint),
        );
        let position = &mut base.rank.position;
        position.term = position.term.max(end.term);
        position.index = position.index.max(end.index);
        (base.rank.time, base.date) = (state.time, state.calendar.date_of(state.time));
        (base.checkpoint, *last) = (bridged.checkpoint, end);
        let holding = Holding {
            positions: bridged.positions,
            place: Place::Log(bridged.entries),
        };
        Some((holding, gap_from))
    }
}

/// Where each source's segments end, with the index of the entry that ended each, in order.
fn segment_ends(base: &State, replicas: &[Replayed]) -> Vec<(GroupTime, u64)> {
    let listed = base.manifest.segments().iter();
    let listed = listed.map(|it| (base.timeline.end_of(it.id.last), it.last_index));
    let on_disks = replicas.iter().flat_map(|it| &it.segments);
    let mut ends = Vec::from_iter(listed.chain(on_disks.map(|it| (it.1.end, it.0.last_index))));
    ends.sort_unstable();
    ends
}

/// The position from which `entries`, the first of which follows a flush, have every report.
fn start_of(entries: &[Drafted], base: &State, ends: &[(GroupTime, u64)]) -> GroupTime {
    let (first, timeline) = (entries[0].time, &base.timeline);
    let mut at_first = entries.iter().take_while(|it| it.time == first);
    let first = match at_first.any(|it| has_reports(&it.bytes)) {
        true => first,
        false => after(first),
    };
    let flush = timeline.flush_at(first);
    // Its flush may have been joined to others. Or one ended in its millisecond, and nothing says on which side of it.
    let is_in_doubt = flush < base.manifest.flushes()
        && (!timeline.knows_start_of(flush + 1)
            || timeline.end_of(flush) == after(first)
                && ends.iter().all(|it| it.0 != after(first)));
    if is_in_doubt {
        first
    } else {
        timeline.start_of(flush)
    }
}

/// With the times that [`State::apply`] gave them. An entry that follows a flush within its millisecond is moved to the
/// next. That matters only at the `ends` of sources' segments.
fn as_applied(entries: &[Drafted], ends: &[(GroupTime, u64)]) -> Vec<Drafted> {
    let (mut time, mut last_offset) = (GroupTime(0), None);
    let apply = |entry: &Drafted| {
        let offset = Records::of(&entry.bytes).expect("it is readable").offset;
        if last_offset.replace(offset).is_some_and(|it| it != offset) {
            time = after(time);
        }
        time = time.max(entry.time);
        let next_end = ends.get(ends.partition_point(|it| it.0 <= time));
        if next_end.is_some_and(|&(end, index)| end == after(time) && index < entry.at.index) {
            time = after(time);
        }
        Drafted {
            at: entry.at,
            time,
            bytes: dated_from(time, &entry.bytes),
        }
    };
    entries.iter().map(apply).collect()
}
