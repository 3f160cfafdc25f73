//! Finds where a span of dates begins among a session's reports. From there on it is an ordinary query.
//!
//! The open shard's calendar turns the dates into positions, which never fall along a session. The first report at the
//! earlier one is then in an ancestor, in a segment or in memory.

use std::ops::Range;

use directory::{Directory, GroupVersion, Piece};
use keys::GroupTime;
use wire::{SessionId, ShardId};

use super::feed::Feed;
use crate::{
    Answer, Kept, Lookup, Span,
    messages::{Onward, Reply, Seek},
    shard::state::{State, index::Index},
};

pub(super) enum Sought {
    At(u64),
    InParent(ShardId),
    /// The lookup takes the reports before the span for expired, and so names the first that is not. If it finds
    /// none, the answer is `first_in_memory`.
    OnDisk {
        lookup: Lookup,
        first_in_memory: u64,
    },
}

pub(super) fn seek(
    Seek {
        session: id,
        from,
        until,
        ..
    }: Seek,
    index: &Index,
    feed: &Feed,
    directory: &Directory,
) -> Sought {
    let Feed {
        state, memtable, ..
    } = *feed;
    let (session, timeline) = (index.session(id).unwrap_or_default(), &state.timeline);
    let (end, inherited) = (session.position.next, index.inherited(id, memtable));
    if let Some(parent) = state.parent_with_lost_spans(from..until, may_lack_spans(directory)) {
        return Sought::InParent(parent);
    } else if from > until || from > session.heard_by() {
        return Sought::At(end);
    } else if from < timeline.starts.max(GroupTime(1)) {
        // A query from there is told where the session's history now starts.
        return Sought::At(0);
    } else if let Some(parent) = state.stage.parent()
        && from < state.inherited_until
        && inherited > 0
    {
        return Sought::InParent(parent);
    }
    let first_in_memory = index.read(id, 0..0, memtable).1.unwrap_or(end);
    let first = partition_point(first_in_memory..end, |seq| {
        let (reports, _) = index.read(id, seq..seq + 1, memtable);
        reports.iter().all(|report| report.position < from)
    });
    let last_wanted = match erased_since(id, from, state) {
        Some(_) => session.heard_by(),
        None => session.heard_by().min(GroupTime(until.0 - 1)),
    };
    // If the span has no report, the answer is the first one beyond it. But a loss out there must not refuse the query.
    let flushes_end = next_loss(id, timeline.flush_after(last_wanted), state)
        .min(timeline.flush_after(session.heard_by()))
        .min(memtable.flushes_written());
    let flushes = timeline.flush_at(from)..flushes_end;
    if first > first_in_memory || inherited >= first_in_memory || flushes.is_empty() {
        return Sought::At(first);
    }
    let lookup = Lookup::Session {
        session: id,
        seqs: inherited..inherited + 1,
        kept: Kept {
            flushes,
            since: from,
        },
        max_bytes: 1,
    };
    Sought::OnDisk {
        lookup,
        first_in_memory,
    }
}

/// Whether a shard may have been split on group version 1, after an unsafe recovery.
fn may_lack_spans(directory: &Directory) -> bool {
    directory.founded_on() == GroupVersion::V1 && directory.layout.unsafe_recoveries.count > 0
}

/// The first flush, from `first` on, that may have lost some of a session's reports.
fn next_loss(id: SessionId, first: u64, state: &State) -> u64 {
    let parts = (state.manifest.segments_with_losses())
        .filter(|it| it.lost.iter().any(|part| part == Piece::of(id)))
        .map(|it| it.id.flushes());
    let alone = (state.manifest.lost_reports_in(first..u64::MAX))
        .filter(|it| it.lack.is_about(id))
        .map(|it| it.flushes.clone());
    let later = parts.chain(alone).filter(|it| it.end > first);
    later.map(|it| it.start.max(first)).fold(u64::MAX, Ord::min)
}

/// How many of a session's reports are erased, if any of those could have position `from` or a later one.
fn erased_since(id: SessionId, from: GroupTime, state: &State) -> Option<u64> {
    let erasures = &state.manifest.erasures;
    let latest = erasures.all()[..erasures.count_through(id) as usize].last()?;
    (from <= latest.at).then_some(latest.below)
}

/// `first` is the first report that was found. A purge leaves no trace of what came before it, so if that is the first
/// that is kept, the reader is sent back to be told of the erasure.
pub(super) fn span(
    seek @ Seek {
        session,
        from,
        until,
        ..
    }: Seek,
    first: u64,
    state: &State,
) -> Span {
    let follows_erased = erased_since(session, from, state).is_some_and(|below| first <= below);
    let first = if follows_erased { 0 } else { first };
    Span {
        first,
        from,
        until,
        follows_loss: (seek.follows_loss)
            .or_else(|| state.loss_near(state.calendar.dates_of(from..from))),
        precedes_loss: next_loss(session, state.timeline.flush_at(from), state) != u64::MAX,
        // A search from the very start ends at once, without asking any ancestor.
        is_whole: has_lost_none(seek, state)
            && !follows_erased
            && from >= state.timeline.starts.max(GroupTime(1)),
    }
}

pub(super) fn ask_the_parent(
    parent: ShardId,
    seek: Seek,
    state: &State,
    directory: &Directory,
) -> Reply {
    let onward = Onward::Seek(Seek {
        whole_from: has_lost_none(seek, state).then_some(state.inherited_until),
        split_by: may_lack_spans(directory).then(|| split_by(seek, state)),
        ..seek
    });
    Reply::Onward { parent, onward }
}

/// Gives `span`, unless it begins so early that an ancestor which saved nothing after an unsafe recovery may have lost it.
pub(super) fn conclude(seek: Seek, span: Span, state: &State, directory: &Directory) -> Reply {
    let may_be_lost = may_lack_spans(directory)
        && directory.group_version() >= GroupVersion::V4
        && !state.timeline.has_expired_any()
        && seek.from < seek.until.min(split_by(seek, state));
    match state.stage.parent().filter(|_| may_be_lost) {
        Some(parent) => {
            let found = Some(span);
            ask_the_parent(parent, Seek { found, ..seek }, state, directory)
        }
        None => Reply::Answer(Ok(Answer::Span(span))),
    }
}

/// Nothing records when a shard began, but that was before its first report.
fn split_by(seek: Seek, state: &State) -> GroupTime {
    let timeline = &state.timeline;
    let end_of_first_flush = timeline.start_of(timeline.flush_after(GroupTime(0)));
    let mut ends = [end_of_first_flush, timeline.end].into_iter();
    let own = ends.find(|it| *it > GroupTime(0)).unwrap_or(state.time);
    seek.split_by.map_or(own, |it| it.min(own))
}

/// Whether the span is clear of all that this shard and its descendants have given up, and of any lost end of its log.
fn has_lost_none(seek: Seek, state: &State) -> bool {
    let (timeline, from) = (&state.timeline, seek.from.max(state.inherited_until));
    let lost_from = match next_loss(seek.session, timeline.flush_at(from), state) {
        u64::MAX => seek.until,
        flush => timeline.start_of(flush).max(from),
    };
    let has_its_end = |counted: GroupTime| state.reports_end().max(from) >= counted.min(seek.until);
    lost_from >= seek.until && seek.whole_from.is_some_and(has_its_end)
}

/// The first of `seqs` that is not early, or their end.
fn partition_point(mut seqs: Range<u64>, is_early: impl Fn(u64) -> bool) -> u64 {
    while !seqs.is_empty() {
        let middle = seqs.start.midpoint(seqs.end);
        match is_early(middle) {
            true => seqs.start = middle + 1,
            false => seqs.end = middle,
        }
    }
    seqs.start
}
