//! One shard's part of the feed: what comes after a cursor.
//!
//! A reader that keeps up is given whole milliseconds from the log. One that has fallen behind the log
//! is given a *window*, as wide as a segment, in the segment's own order. Either way a session's reports
//! come in order, since their times never fall and each window is finished before the next is begun.
//!
//! A shard that has split ends its feed with a page that names its children's cursors. Readers come to a child only
//! that way, so they have had a session's earlier reports by then.

use std::ops::Range;

use keys::{GroupTime, WallTime};
use wire::{SessionId, ShardId};

use crate::{
    Batch, Cursor, FeedPage, Gap, Refusal, ReportKey, Scan,
    interface::PartlyRead,
    shard::state::{State, Unknown, memtable::Memtable, reports_in},
};

#[derive(Clone, Copy)]
pub(crate) struct Feed<'a> {
    pub state: &'a State,
    pub memtable: &'a Memtable,
    /// No more reports can have a position before this, by this leader or by any other.
    pub closed_before: GroupTime,
    /// See [`FeedPage::end`].
    pub end: Option<GroupTime>,
    /// Its prefix has had another log, which a restore or an unsafe recovery has lost.
    pub was_site_lost: bool,
}

pub(crate) enum Next {
    Page(FeedPage),
    /// The disk has the reports, and [`Window::page`] takes what it finds.
    OnDisk(Window, Scan),
    /// The window was begun on a replica that had applied or written more than this one has yet.
    Later,
}

/// A page but for its reports.
pub(crate) struct Window {
    start: Cursor,
    until: GroupTime,
    end: Option<GroupTime>,
    history_starts: WallTime,
}

impl Window {
    /// A [page](Self::page) that ends with the first session which has lost reports here. The next is then refused.
    pub fn page_up_to_a_loss(
        &self,
        mut reports: Batch,
        stopped_after: Option<ReportKey>,
        state: &State,
    ) -> Result<FeedPage, Refusal> {
        let (timeline, last) = (&state.timeline, GroupTime(self.until.0.saturating_sub(1)));
        let flushes = timeline.flush_at(self.start.from)..timeline.flush_after(last);
        let after = self.start.partly_read.map(|it| it.last);
        let lost = state.manifest.lost_reports_in(flushes.clone());
        let ends = lost.map(|it| ((it.lack.session, u64::MAX), it.lack));
        let passed =
            ends.filter(|(it, _)| after < Some(*it) && stopped_after.is_none_or(|end| *it <= end));
        let Some((end, lack)) = passed.min_by_key(|(end, lack)| (*end, !lack.is_of_an_end()))
        else {
            return Ok(self.page(reports, stopped_after));
        };
        reports.retain(|it| it.session <= end.0);
        match reports.iter().last().map(|it| (it.session, it.seq)) {
            None => Err(Refusal::Lost {
                gap: state.gap_of(self.start.shard, &lack, flushes),
                resume: Some(Box::new(self.page(reports, Some(end)).next)),
            }),
            last => Ok(self.page(reports, last)),
        }
    }

    /// `stopped_after` is `None` if these reports finish the window.
    pub fn page(&self, reports: Batch, stopped_after: Option<ReportKey>) -> FeedPage {
        let next = match stopped_after {
            Some(last) => Cursor {
                partly_read: Some(PartlyRead {
                    until: self.until,
                    last,
                }),
                ..self.start
            },
            None => Cursor::new(self.start.shard, self.until),
        };
        FeedPage {
            reports,
            next,
            children: None,
            end: self.end,
            history_starts: self.history_starts,
            kept_from: None,
            names: None,
            flagged: None,
        }
    }
}

impl Feed<'_> {
    /// A page ends with the first report, or millisecond of reports, that takes it to `max_bytes`. The reader has no use for
    /// those dated `until` or later.
    pub fn after(
        &self,
        cursor: Cursor,
        until: Option<WallTime>,
        max_bytes: usize,
    ) -> Result<Next, Refusal> {
        let mut cursor = until.map_or(cursor, |until| self.skip_from(until, cursor));
        let Self {
            state, memtable, ..
        } = *self;
        let (timeline, children) = (&state.timeline, state.stage.children());
        let history_starts = self.history_starts();
        let is_new = cursor.from == GroupTime(0) && cursor.partly_read.is_none();
        let wants_oldest = cursor.wants_oldest();
        // The first position that the reader would miss.
        let wanted = match cursor.since {
            _ if wants_oldest => cursor.from.max(timeline.starts),
            // This is the date that a refusal gives, so it must lead on even if the clocks have shown it before.
            Some(date) if is_new && date == history_starts => timeline.starts,
            // Clocks that once leapt over a later date have not shown it, and must not keep its readers out.
            Some(date) if is_new && date > history_starts => (state.calendar.first_shown(date))
                .unwrap_or_else(|| state.calendar.last_passed(date)),
            Some(date) => state.calendar.first_dated(date, cursor.from),
            None => cursor.from,
        };
        if wanted < timeline.starts {
            return Err(Refusal::Expired {
                shard: cursor.shard,
                history_starts,
            });
        } else if !is_new && wanted < state.inherited_until {
            return Err(self.lost_by_parent(cursor, wanted));
        } else if let Some(refusal) =
            (self.in_an_overrun(cursor)).or_else(|| self.across_a_restore(cursor, until))
        {
            return Err(refusal);
        }
        // A child compares this with where the feed ended when it opened. It is not 0, which is for a reader that
        // begins at the child.
        let into = |child, since| Cursor {
            since,
            ..Cursor::new(child, state.reports_end().max(GroupTime(1)))
        };
        if wants_oldest {
            if let Some(children) = children.filter(|_| !timeline.holds_reports()) {
                // It has been given nothing, so it begins with the oldest that they have kept.
                return Ok(self.last_page(cursor, children, |it| into(it, Some(WallTime(0)))));
            }
            cursor.since = None;
        }
        cursor.from = cursor.from.max(timeline.starts);
        if let Some(date) = cursor.since {
            let first = state.calendar.first_dated(date, cursor.from);
            if let Some(children) = children.filter(|_| first >= timeline.end) {
                return Ok(self.last_page(cursor, children, |it| into(it, Some(date))));
            }
            // Until the log gets there, a step of the clocks could bring that date sooner.
            if first >= self.closed_before {
                let next = Cursor {
                    from: (cursor.from.max(self.closed_before))
                        .max(state.inherited_until)
                        .max(GroupTime(1)),
                    ..cursor
                };
                return Ok(Next::Page(FeedPage {
                    reports: Batch::default(),
                    next,
                    children: None,
                    end: self.end_to_tell(),
                    history_starts,
                    kept_from: None,
                    names: None,
                    flagged: None,
                }));
            }
            cursor = Cursor::new(cursor.shard, first);
        }
        if let Some(children) = children.filter(|_| cursor.from >= timeline.end) {
            return Ok(self.last_page(cursor, children, |it| into(it, None)));
        }
        // Or the next cursor could be taken for one from a parent that has lost reports.
        if cursor.partly_read.is_none() {
            cursor.from = cursor.from.max(state.inherited_until);
        }
        let (first_flush, written) = (timeline.flush_at(cursor.from), memtable.flushes_written());
        let on_disk = |until, end_flush| {
            let after = cursor.partly_read.map(|partly| partly.last);
            let scan = Scan {
                flushes: first_flush..end_flush,
                positions: cursor.from..until,
                after,
                max_bytes,
                only: None,
            };
            Next::OnDisk(self.window(cursor, until), scan)
        };

        let Some(PartlyRead { until, .. }) = cursor.partly_read else {
            let segment = state
                .manifest
                .segment_of(first_flush)
                .filter(|_| first_flush < written);
            // Only from the archive does a narrower window cost less.
            let unwanted_from = (until.filter(|_| segment.is_some_and(|it| it.archived.is_some())))
                .map(|until| state.calendar.dated_within(WallTime(0)..until).end)
                .filter(|it| *it > cursor.from);
            let narrowed = |end: GroupTime| unwanted_from.map_or(end, |it| it.min(end));
            return Ok(
                match segment.map(|segment| segment.id.flushes().end.min(written)) {
                    Some(end_flush) => on_disk(narrowed(timeline.end_of(end_flush - 1)), end_flush),
                    None => Next::Page(self.whole_milliseconds(cursor, max_bytes)),
                },
            );
        };
        let end_flush = timeline.flush_after(GroupTime(until.0.saturating_sub(1)));
        let in_one_segment = state.manifest.overlapping(first_flush..end_flush).len() <= 1;
        if until <= cursor.from
            || !in_one_segment && self.end.is_some()
            || self.end.is_some_and(|end| until > end)
        {
            Err(Refusal::ForeignCursor)
        } else if until > timeline.end || !in_one_segment {
            Ok(Next::Later)
        } else if end_flush <= written {
            Ok(on_disk(until, end_flush))
        } else if until.0 == cursor.from.0 + 1 {
            Ok(Next::Page(self.part_of_a_millisecond(cursor, max_bytes)))
        } else {
            Ok(Next::Later)
        }
    }

    /// Moves `cursor` to the end of the shard's reports, if all that it has yet to read are dated `until` or later.
    fn skip_from(&self, until: WallTime, mut cursor: Cursor) -> Cursor {
        let wanted = self.state.calendar.dated_within(WallTime(0)..until);
        if cursor.from >= wanted.end && cursor.partly_read.is_none() && cursor.since.is_none() {
            cursor.from = cursor.from.max(self.state.reports_end());
        }
        cursor
    }

    fn last_page(
        &self,
        cursor: Cursor,
        children: [ShardId; 2],
        cursor_of: impl Fn(ShardId) -> Cursor,
    ) -> Next {
        Next::Page(FeedPage {
            reports: Batch::default(),
            next: cursor,
            children: Some(children.map(cursor_of).into()),
            end: None,
            history_starts: self.history_starts(),
            kept_from: None,
            names: None,
            flagged: None,
        })
    }

    /// The reader came here from a parent whose feed ended sooner than it had when this shard opened. So an unsafe
    /// recovery has taken the end of the parent's log.
    fn lost_by_parent(&self, cursor: Cursor, wanted: GroupTime) -> Refusal {
        let until = self.state.inherited_until;
        let resume = Cursor {
            since: cursor.since,
            ..Cursor::new(cursor.shard, until)
        };
        self.lost(wanted..until, resume)
    }

    /// Refuses a cursor that has passed the point to which an unsafe recovery has since taken the log back. Its reader
    /// may have had reports whose numbers have been given out again, and new reports may lie before it.
    pub fn beyond_a_cut(&self, cursor: Cursor) -> Option<Refusal> {
        let mut cuts = self.state.manifest.cuts.iter();
        let cut = cuts.find(|it| !it.is_inherited && it.recovery > cursor.recovery)?;
        let reached = cursor.partly_read.map_or(cursor.from, |it| it.until);
        // A child may have had to import its sessions again. And 0 would pass over whatever has expired.
        let end = cut.end.max(self.state.inherited_until).max(GroupTime(1));
        let resume = Cursor {
            from: cursor.from.min(end),
            partly_read: None,
            ..cursor
        };
        (cursor.history != 0 && reached > end).then(|| self.lost(end..reached.max(cut.at), resume))
    }

    /// Where a session may have had reports that a restored group never knew of, at these positions or dates. Its last
    /// report is from `heard` or later.
    pub fn unknown_within(
        &self,
        (session, heard): (SessionId, GroupTime),
        positions: Range<GroupTime>,
        dates: Range<WallTime>,
    ) -> Option<Gap> {
        let from = positions.start.max(self.state.ledger.expire_before);
        let spans = self.lost_spans().map(|it| it.for_a_session(heard));
        let spans = spans.filter(|it| {
            it.positions.start.max(from) < it.positions.end.min(positions.end)
                || self.overruns_into(it, &dates)
        });
        let dates = self.dates_of(spans)?;
        Some(Gap {
            first_session: session,
            last_session: session,
            from: dates.start,
            until: dates.end,
        })
    }

    fn lost_spans(&self) -> impl Iterator<Item = Unknown> {
        let of_the_site = (self.state.span_before_the_log()).filter(|_| self.was_site_lost);
        self.state.lost_spans().chain(of_the_site)
    }

    /// From the start of the first of `spans` to the end of the last.
    fn dates_of(&self, spans: impl Iterator<Item = Unknown>) -> Option<Range<WallTime>> {
        let dates = spans.map(|Unknown { positions, overrun }| {
            let dates = self.state.calendar.dates_of(positions.clone());
            match positions.is_empty() {
                true => overrun,
                false => dates.start..dates.end.max(overrun.end),
            }
        });
        dates.reduce(|all, it| all.start.min(it.start)..all.end.max(it.end))
    }

    /// Whether a report that `span` stands for could have one of `dates` in its overrun, and not have expired.
    fn overruns_into(&self, span: &Unknown, dates: &Range<WallTime>) -> bool {
        let expire_before = self.state.ledger.expire_before;
        let from = match expire_before < span.positions.end {
            true => dates.start,
            false => dates.start.max(self.state.calendar.date_of(expire_before)),
        };
        span.overrun.start.max(from) < span.overrun.end.min(dates.end)
    }

    /// Refuses a reader that begins after the lost flush of a restore, but before the new servers did.
    fn in_an_overrun(&self, cursor: Cursor) -> Option<Refusal> {
        let since = cursor.since?;
        let dates = since..WallTime(since.0.saturating_add(1));
        let mut spans = self.state.unknown.iter();
        let span = spans.find(|it| !it.positions.is_empty() && self.overruns_into(it, &dates))?;
        let first = (span.positions.end).max(self.state.inherited_until);
        let resume = Cursor::new(cursor.shard, first);
        Some(Self::lost_between(span.overrun.clone(), resume))
    }

    /// Refuses a reader by date whose dates reach into a span that a restore in place has lost. No lost flush would stop it
    /// there, and its later cursors have no date, so it is told as it begins. To go on from the refusal skips no report.
    fn across_a_restore(&self, cursor: Cursor, until: Option<WallTime>) -> Option<Refusal> {
        let since = match cursor.wants_oldest() {
            true => until.map(|_| WallTime(0))?,
            false => cursor.since?,
        };
        let (state, dates) = (self.state, since..until.unwrap_or(WallTime(u64::MAX)));
        let oldest = state.timeline.starts.max(state.inherited_until);
        let first = state
            .calendar
            .first_dated(since, cursor.from.max(oldest).max(GroupTime(1)));
        // The children are given the date, and know of the same spans.
        if state.stage.children().is_some() && first >= state.timeline.end {
            return None;
        }
        let is_met = |it: &Unknown| it.positions.is_empty() && self.overruns_into(it, &dates);
        let lost = self.dates_of(self.lost_spans().filter(is_met))?;
        Some(Self::lost_between(lost, Cursor::new(cursor.shard, first)))
    }

    fn lost(&self, span: Range<GroupTime>, resume: Cursor) -> Refusal {
        Self::lost_between(self.state.calendar.dates_of(span), resume)
    }

    fn lost_between(dates: Range<WallTime>, resume: Cursor) -> Refusal {
        let prefix = resume.shard.prefix();
        Refusal::Lost {
            gap: Gap {
                first_session: SessionId::new(prefix, 0),
                last_session: SessionId::new(prefix, u64::MAX),
                from: dates.start,
                until: dates.end,
            },
            resume: Some(Box::new(resume)),
        }
    }

    /// A reader that stopped at a closed shard's end would miss what its children have acknowledged.
    fn end_to_tell(&self) -> Option<GroupTime> {
        self.end.filter(|_| self.state.stage.children().is_none())
    }

    fn window(&self, start: Cursor, until: GroupTime) -> Window {
        Window {
            start,
            until,
            end: self.end_to_tell(),
            history_starts: self.history_starts(),
        }
    }

    fn history_starts(&self) -> WallTime {
        match self.state.timeline.starts {
            GroupTime(0) => WallTime(0),
            position => self.state.calendar.date_of(position),
        }
    }

    fn whole_milliseconds(&self, cursor: Cursor, max_bytes: usize) -> FeedPage {
        // Time 0 stands for the oldest report kept, so a reader left there would never be told of an expiry.
        let mut until = self.closed_before.max(cursor.from).max(GroupTime(1));
        let (mut reports, mut entry_bytes) = (Vec::new(), 0);
        // The millisecond being read, and where its reports begin.
        let mut open = (cursor.from, 0);
        for (time, entry) in self.memtable.entries_in(cursor.from..until) {
            if time > open.0 {
                if reports.len().max(entry_bytes) >= max_bytes {
                    until = time;
                    break;
                }
                open = (time, reports.len());
            }
            entry_bytes += entry.len();
            reports_in(entry).for_each(|report| Batch::put(&report, &mut reports));
            if reports.len() > 2 * max_bytes {
                if open.1 == 0 {
                    return self.part_of_a_millisecond(Cursor::new(cursor.shard, time), max_bytes);
                }
                reports.truncate(open.1);
                until = time;
                break;
            }
        }
        self.window(cursor, until).page(Batch(reports.into()), None)
    }

    /// A flood of backlogs can put megabytes in one millisecond. The log's order within it will be lost
    /// at the next flush, so it is given in a segment's order.
    fn part_of_a_millisecond(&self, cursor: Cursor, max_bytes: usize) -> FeedPage {
        let until = GroupTime(cursor.from.0 + 1);
        let read = cursor.partly_read.map(|partly| partly.last);
        let all = self
            .memtable
            .entries_in(cursor.from..until)
            .flat_map(|(_, entry)| reports_in(entry));
        let mut unread: Vec<_> = all.filter(|report| Some(report.key()) > read).collect();
        unread.sort_unstable_by_key(|report| report.key());

        let mut reports = Vec::new();
        let stopped_after = unread.iter().find_map(|report| {
            Batch::put(report, &mut reports);
            (reports.len() >= max_bytes).then(|| report.key())
        });
        self.window(cursor, until)
            .page(Batch(reports.into()), stopped_after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::state::{
        Command,
        entry::{Draft, Record, Records},
    };

    #[test]
    fn a_reader_that_began_on_an_empty_log_is_still_told_of_an_expiry() {
        let mut state = State::new(ShardId(0));
        let memtable = &Memtable::new(ShardId(0), 1 << 20, None);
        let after = |state: &_, cursor| {
            Feed {
                state,
                memtable,
                closed_before: GroupTime(0),
                end: None,
                was_site_lost: false,
            }
            .after(cursor, None, 1)
        };
        let Ok(Next::Page(page)) = after(&state, Cursor::new(ShardId(0), GroupTime(0))) else {
            panic!()
        };

        state.timeline.add_reports(GroupTime(5));
        state.timeline.flush(GroupTime(9));

        assert!(matches!(
            after(&state, page.next),
            Err(Refusal::Expired { .. })
        ));
    }

    fn page_after(state: &State, cursor: Cursor) -> Result<FeedPage, Refusal> {
        let feed = Feed {
            state,
            memtable: &Memtable::new(cursor.shard, 1 << 20, None),
            closed_before: state.reports_end(),
            end: Some(state.reports_end()),
            was_site_lost: false,
        };
        feed.after(cursor, None, 1).map(|next| match next {
            Next::Page(page) => page,
            _ => panic!("nothing is on disk"),
        })
    }

    #[test]
    fn a_reader_that_awaits_a_date_is_told_of_an_expiry_only_if_it_has_missed_reports() {
        let mut state = State::new(ShardId(0));
        let waiting = [30, 70].map(|date| {
            let cursor = Cursor::since(ShardId(0), WallTime(date));
            page_after(&state, cursor).unwrap().next
        });

        state.timeline.add_reports(GroupTime(50));
        state.timeline.flush(GroupTime(60));

        let [missed, missed_none] = waiting.map(|cursor| page_after(&state, cursor));
        assert!(matches!(missed, Err(Refusal::Expired { .. })));
        assert_eq!(missed_none.unwrap().next.since, Some(WallTime(70)));
    }

    /// Bug 4046. The clocks step at 1000 and are right again at 2000, and expiry has got to `starts`.
    #[test]
    fn a_new_reader_is_refused_if_its_date_has_expired_whatever_the_clocks_did_next() {
        let is_refused = |offset, starts, since| {
            let mut state = State::new(ShardId(0));
            state
                .calendar
                .add_entry(GroupTime(1000), keys::ClockOffset(offset));
            state
                .calendar
                .add_entry(GroupTime(2000), Default::default());
            state.timeline.add_reports(GroupTime(starts - 1));
            state.timeline.flush(GroupTime(starts));
            assert_eq!(state.timeline.starts.0, starts);
            match page_after(&state, Cursor::since(ShardId(0), WallTime(since))) {
                Err(Refusal::Expired { history_starts, .. }) => {
                    page_after(&state, Cursor::since(ShardId(0), history_starts)).unwrap();
                    true
                }
                other => other.is_err(),
            }
        };
        assert!(is_refused(-800, 1500, 900), "it came before the slow spell");
        assert!(!is_refused(-800, 1500, 1100), "it has come only since");
        assert!(
            !is_refused(50_000, 2500, 3000),
            "the fast spell leapt over it"
        );
        assert!(is_refused(50_000, 2500, 2400));
    }

    /// Bug 4264.
    #[test]
    fn a_date_in_a_kept_blackout_or_leap_is_not_refused_for_fast_clocks_that_have_expired() {
        let mut state = State::new(ShardId(0));
        for (at, offset) in [(1000, 50_000), (2000, 0), (6000, 500)] {
            (state.calendar).add_entry(GroupTime(at), keys::ClockOffset(offset));
        }
        state
            .calendar
            .add_blackout(GroupTime(4000)..GroupTime(5000));
        state.timeline.add_reports(GroupTime(2499));
        state.timeline.flush(GroupTime(2500));

        for since in [4500, 6200] {
            page_after(&state, Cursor::since(ShardId(0), WallTime(since))).unwrap();
        }
    }

    #[test]
    fn the_lost_end_of_a_parent_stops_every_reader_that_wants_any_of_it_and_no_other() {
        let (root, children) = (ShardId(0), [ShardId(10_000), ShardId(20_000)]);
        let mut child = State::new(children[0]);
        child.inherited_until = GroupTime(90);
        // What is left of the parent has no report, or its last is at 40.
        for (last_report, since) in [(None, 0), (None, 30), (Some(40), 60), (Some(40), 95)] {
            let mut parent = State::new(root);
            if let Some(last) = last_report {
                parent.timeline.add_reports(GroupTime(last));
            }
            parent.stage.apply(&Command::Close {
                children: children.map(|id| directory::Child {
                    id,
                    log_number: 1,
                    initial_voters: [directory::ServerId(1); 5],
                }),
                close_id: 1,
            });
            let last_page = page_after(&parent, Cursor::since(root, WallTime(since))).unwrap();
            let saved = last_page.children.unwrap()[0].to_string();

            match page_after(&child, saved.parse().unwrap()) {
                Err(Refusal::Lost { resume, .. }) if since < 90 => {
                    page_after(&child, *resume.unwrap()).unwrap();
                }
                Ok(_) if since >= 90 => {}
                other => panic!("since {since}: {other:?}"),
            }
        }
    }

    #[test]
    fn a_new_leader_with_a_slow_clock_adds_nothing_to_a_millisecond_that_readers_have_left() {
        let mut draft = Draft::after(GroupTime(100), Default::default());
        draft.follow_clock(GroupTime(98), Default::default());
        draft.push(&Record::Command(Command::Flush));
        assert_eq!(Records::of(&draft.finish()).unwrap().time, GroupTime(101));
    }

    #[test]
    fn a_window_beyond_the_last_report_is_refused_once_a_quorum_has_confirmed_that_it_is_the_last()
    {
        let cursor: Cursor = "v1-0-50-90-0000000000000abc-7".parse().unwrap();
        let mut state = State::new(cursor.shard);
        let memtable = Memtable::new(cursor.shard, 1 << 20, None);
        state.timeline.add_reports(GroupTime(60));
        let timeline = &state.timeline;
        let feed = |end| Feed {
            state: &state,
            memtable: &memtable,
            closed_before: timeline.end,
            end,
            was_site_lost: false,
        };

        assert!(matches!(feed(None).after(cursor, None, 1), Ok(Next::Later)));
        assert!(matches!(
            feed(Some(timeline.end)).after(cursor, None, 1),
            Err(Refusal::ForeignCursor)
        ));
    }
}
