//! Finds the answer to one read whose turn has come, in memory or on disk.

use std::ops::Range;

use keys::{GroupTime, WallTime};
use wire::SessionId;

use super::{
    BYTES_A_LISTING, OnDisk, Read, Reads, Wanted,
    feed::{Feed, Next},
    lineage,
    listing::{self, MAX_SCANS, Search, Step},
    page_bytes, refusal_for_overload,
    seek::{self, Sought},
};
use crate::{
    Answer, Batch, FeedPage, Found, HistoryRead, Job, Kept, Lookup, Outbox, Page, Query, QueryKind,
    Refusal, Scan, Span, Start, Summary,
    context::Context,
    messages::{Inherited, Onward, Reply, Seek},
    overload::BYTES_A_REPORT,
    rpc::Rpc,
    shard::state::{Stage, State, index::Index},
};

impl Reads {
    pub(super) fn serve_one(
        &mut self,
        read: Read,
        index: &Index,
        feed: &Feed,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let stage = &feed.state.stage;
        let query = match read.wanted {
            _ if cx.now >= read.deadline || *stage == Stage::Importing => return,
            Wanted::Query(query) => query,
            // A parent that has lost its closing is about to close again.
            Wanted::Inherited(_) | Wanted::Seek(_) if stage.children().is_none() => return,
            Wanted::Seek(seek) => return self.serve_seek(read, seek, index, feed, cx, rpc, out),
            Wanted::Latest => unreachable!("it is admitted with its page"),
            Wanted::Inherited(Inherited {
                session,
                from,
                until,
            }) => {
                return self.serve_reports(read, (session, from..until), index, feed, cx, rpc, out);
            }
        };
        if let Some(session) = query.session(self.shard.prefix())
            && !stage.accepts(session)
        {
            // Its count is frozen, and its children's are not.
            if let Some(children) = stage.children() {
                self.reply(read, Reply::Closed { children }, rpc);
            }
            return;
        }
        let log = directory::LogId::Shard(self.shard);
        let to = read.requester.through;
        match query {
            Query::Feed { .. } | Query::Vehicles { .. }
                if rpc.pages.refuses(to, query.kind(), 0..u64::MAX, cx.now) =>
            {
                self.answer(read, Err(Refusal::OVERLOADED), rpc)
            }
            Query::Summary { session, .. }
                if cx.layout().has_given_up(log) && index.session(session).is_none() =>
            {
                self.answer(read, Err(directory::LayoutError::GivenUp(log).into()), rpc)
            }
            // A restored shard is about to commit its first entry, which says up to which date reports are lost.
            Query::Between { .. } | Query::Feed { .. }
                if !feed.state.unknown.iter().all(|it| it.has_ended()) => {}
            Query::Between { since, until, .. }
                if let Err(refusal) = feed.state.calendar.check_exact(since, until) =>
            {
                self.answer(read, Err(refusal), rpc)
            }
            Query::Between {
                session,
                since,
                until,
                after,
            } => {
                let run = feed.state.calendar.next_run(since..until, after);
                let run = run.map(|it| it.start.max(after)..it.end);
                if run.is_none() && after > GroupTime(0) {
                    let none = Span {
                        first: 0,
                        from: after,
                        until: after,
                        follows_loss: None,
                        precedes_loss: false,
                        is_whole: true,
                    };
                    return self.answer(read, Ok(Answer::Span(none)), rpc);
                }
                // If the clocks leapt over these dates, their run is an empty one where they did so.
                let run = run.unwrap_or_else(|| {
                    let leap = feed.state.calendar.first_dated(since, GroupTime(0));
                    leap..leap
                });
                let heard = index.session(session).unwrap_or_default().heard_from();
                if let Some(gap) = feed.unknown_within((session, heard), run.clone(), since..until)
                {
                    return self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc);
                }
                let follows_loss = feed.state.loss_for(heard, since..until);
                let (from, until) = (run.start, run.end);
                self.serve_seek(
                    read,
                    Seek {
                        session,
                        from,
                        until,
                        whole_from: Some(GroupTime(0)),
                        follows_loss,
                        split_by: None,
                        found: None,
                    },
                    index,
                    feed,
                    cx,
                    rpc,
                    out,
                );
            }
            Query::Vehicles { latest: true, .. } if !self.has_room_for_a_search() => {
                self.answer(read, Err(Refusal::OVERLOADED), rpc)
            }
            Query::Vehicles { cursor, latest } => {
                let page = listing::page_after(cursor, page_bytes(read, rpc), index, feed, cx);
                if latest {
                    let search = Search::begin(page, index, feed, cx.now);
                    self.go_on_with(read, search, feed.state, cx, rpc, out);
                } else {
                    self.bytes_given += page.vehicles.len() * BYTES_A_LISTING;
                    self.answer(read, Ok(Answer::Vehicles(page)), rpc);
                }
            }
            Query::Reports {
                session,
                start,
                limit,
            } => {
                let count = index.session(session).unwrap_or_default().position.next;
                let (mut read, end) = (read, self.end_after(count, cx));
                let mut seqs = lineage::page_of(start, limit, end);
                // The session may have grown while the disk was finding that its last few had expired.
                if let (Start::Last(_), Some(first)) = (start, read.kept_from) {
                    if seqs.start < first {
                        seqs = lineage::page_of(Start::From(first), limit, end);
                    } else {
                        (read.kept_from, read.erased) = (None, false);
                    }
                }
                self.serve_reports(read, (session, seqs), index, feed, cx, rpc, out);
            }
            Query::Summary { session: id, .. } => {
                let summary = index.session(id).map(|session| Summary {
                    last_refusal: read.recalled.refusal,
                    last_welcome: read.recalled.welcome,
                    last_idle_packet: read.recalled.idle_packet,
                    has_a_gateway: (cx.directory().signed.credentials)
                        .has_a_gateway_for(id, session.public_key),
                    ..feed.state.summary(id, &session, index.name(id))
                });
                self.answer(read, Ok(Answer::Summary(summary)), rpc);
            }
            Query::Find {
                within_shard,
                rest_of_hash,
                ..
            } => {
                let id = SessionId::new(self.shard.prefix(), within_shard);
                self.answer(read, Ok(Answer::Found(index.find(id, rest_of_hash))), rpc);
            }
            // A refusal would also end a call that the control group is about to answer.
            Query::Roots
                if (cx.layout())
                    .awaits_a_confirmation(self.shard, &cx.directory().signed.prefixes) => {}
            // Its caller would have been refused by now, had it missed any.
            Query::Roots => self.reply(read, Reply::Done, rpc),
            Query::Feed {
                cursor,
                max_bytes,
                until,
                ..
            } => {
                if let Some(refusal) = feed.beyond_a_cut(cursor) {
                    return self.answer(read, Err(refusal), rpc);
                }
                let page_bytes = rpc.pages.page_bytes(to);
                match feed.after(cursor, until, (max_bytes as usize).clamp(1, page_bytes)) {
                    Ok(Next::Page(page)) => {
                        self.answer_feed(read, page, feed.state, Some(index), rpc)
                    }
                    Ok(Next::OnDisk(window, scan)) => {
                        self.look_up([Lookup::Scan(scan)], read, OnDisk::Feed(window), cx, out)
                    }
                    // Either we have been deposed or the cursor is not ours, and a quorum can tell which.
                    Ok(Next::Later) if feed.end.is_none() => self.push(read),
                    Ok(Next::Later) => {}
                    Err(refusal) => self.answer(read, Err(refusal), rpc),
                }
            }
        }
    }

    #[expect(clippy::too_many_arguments)]
    fn serve_seek(
        &mut self,
        read: Read,
        seek: Seek,
        index: &Index,
        feed: &Feed,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let (state, directory, positions) = (feed.state, cx.directory(), seek.from..seek.until);
        if let Some(gap) = state.lost_in_a_recovery(seek.session, positions, seek.split_by) {
            return self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc);
        } else if let Some(span) = seek.found {
            return self.reply(read, seek::conclude(seek, span, state, directory), rpc);
        }
        match seek::seek(seek, index, feed, directory) {
            Sought::At(first) => {
                let span = seek::span(seek, first, state);
                self.reply(read, seek::conclude(seek, span, state, directory), rpc)
            }
            Sought::InParent(parent) => {
                let onward = seek::ask_the_parent(parent, seek, state, directory);
                self.reply(read, onward, rpc)
            }
            Sought::OnDisk {
                lookup,
                first_in_memory,
            } => self.look_up([lookup], read, OnDisk::Seek(seek, first_in_memory), cx, out),
        }
    }

    pub(super) fn go_on_with(
        &mut self,
        read: Read,
        search: Search,
        state: &State,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        self.bytes_given += search.len() * BYTES_A_LISTING;
        match search.step(state, cx.now) {
            _ if cx.now >= read.deadline => {}
            Step::Scan(scans) => {
                let (lookups, due) = (scans.lookups(), cx.now + (read.deadline - cx.now) / 2);
                self.look_up(lookups, read, OnDisk::Search(scans, due), cx, out)
            }
            Step::InParent(parent, page) => {
                let onward = Onward::Vehicles(page.into());
                self.reply(read, Reply::Onward { parent, onward }, rpc)
            }
            Step::Finish(page) => self.answer(read, Ok(Answer::Vehicles(page)), rpc),
        }
    }

    /// Where a session with `count` reports is said to end. In a shard that has been given up it may have had more, so
    /// a reader is led one further, and is there told of the loss.
    fn end_after(&self, count: u64, cx: &Context) -> u64 {
        count
            + u64::from(
                cx.layout()
                    .has_given_up(directory::LogId::Shard(self.shard)),
            )
    }

    /// Answers at once if all of the page is in memory or in an ancestor. Otherwise it waits for the disk.
    #[expect(clippy::too_many_arguments)]
    fn serve_reports(
        &mut self,
        read: Read,
        (id, seqs): (SessionId, Range<u64>),
        index: &Index,
        &Feed {
            state, memtable, ..
        }: &Feed,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let (session, timeline) = (index.session(id).unwrap_or_default(), &state.timeline);
        let end = session.position.next;
        let first_kept = state.manifest.erasures.below(id);
        let erased = seqs.start < first_kept;
        let seqs = match read.wanted {
            _ if !erased => seqs,
            Wanted::Query(Query::Reports { limit, .. }) => {
                lineage::page_of(Start::From(first_kept), limit, self.end_after(end, cx))
            }
            _ => first_kept.min(seqs.end)..seqs.end,
        };
        let read = Read {
            kept_from: erased.then_some(seqs.start).or(read.kept_from),
            erased: read.erased || erased,
            ..read
        };
        if let Some(parent) = state.stage.parent()
            && let Some(wanted) =
                lineage::in_parent(id, &seqs, index.inherited(id, memtable), state)
        {
            return self.reply(
                read,
                Reply::AskParent {
                    parent,
                    wanted,
                    end: self.end_after(end, cx),
                    erased: erased.then_some(seqs.start),
                    perhaps_incomplete: state.is_perhaps_incomplete(id),
                    unconfirmed_after: state.unconfirmed_for(id, &session),
                },
                rpc,
            );
        } else if seqs.start >= end && !seqs.is_empty() {
            let gap = lineage::lost_with_the_log(id, &session, state);
            return self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc);
        }
        let (from, to, reader) = (seqs.start, seqs.end.min(end), read.requester.through);
        if (rpc.pages).refuses(reader, QueryKind::Older, from..to, cx.now) {
            return self.answer(read, Err(Refusal::OVERLOADED), rpc);
        }
        let (reports, first_in_memory) = index.read(id, from..to, memtable);
        self.bytes_given += reports.len() * BYTES_A_REPORT;
        let (rest, first_in_memory) = (
            Page {
                reports,
                end: self.end_after(end, cx),
                kept_from: read.kept_from,
                erased: read.erased,
                perhaps_incomplete: state.is_perhaps_incomplete(id),
                unconfirmed_after: state.unconfirmed_for(id, &session),
            },
            first_in_memory.unwrap_or(end),
        );
        let seqs = from..first_in_memory.min(to);
        if seqs.is_empty() {
            return self.answer_page(read, rest, rpc);
        }
        let on_disk = OnDisk::Reports {
            count: seqs.end - seqs.start,
            rest,
            first_in_memory,
        };
        // Or a parked vehicle would be looked for in every segment written since.
        let flushes_end = memtable
            .flushes_written()
            .min(timeline.flush_after(session.heard_by()));
        let kept = Kept {
            flushes: timeline.expired_flushes..flushes_end,
            since: timeline.starts,
        };
        let lookup = Lookup::Session {
            session: id,
            seqs,
            kept,
            max_bytes: page_bytes(read, rpc),
        };
        self.look_up([lookup], read, on_disk, cx, out);
    }

    /// The ids of a read's lookups follow on from its own, which is a multiple of [`MAX_SCANS`].
    fn look_up(
        &mut self,
        lookups: impl IntoIterator<Item = Lookup>,
        read: Read,
        on_disk: OnDisk,
        cx: &Context,
        out: &mut Outbox,
    ) {
        if self
            .calls_on_disk
            .insert((read.requester.origin, read.call))
        {
            let due = match on_disk {
                OnDisk::Search(.., due) => due,
                _ => read.deadline,
            };
            let first_id = rand::Rng::random::<u64>(&mut self.rng) / MAX_SCANS * MAX_SCANS;
            self.on_disk.insert(first_id, (read, on_disk));
            for (lookup, nth) in lookups.into_iter().zip(0..) {
                let read = HistoryRead {
                    shard: self.shard,
                    lookup,
                    is_in_archive: false,
                    silent: self.silent.clone(),
                    time_left: due - cx.now,
                };
                out.jobs.push(Job::Read {
                    id: first_id + nth,
                    read,
                });
            }
        }
    }

    /// If no server could give what was needed, the caller gets no answer and asks again.
    pub fn read_from_disk(
        &mut self,
        id: u64,
        mut found: Option<Found>,
        state: &State,
        index: Option<&Index>,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        let (id, nth) = (id - id % MAX_SCANS, (id % MAX_SCANS) as usize);
        if let Some((_, OnDisk::Search(scans, _))) = self.on_disk.get_mut(&id)
            && !scans.on_ended(nth, found.take())
        {
            return;
        }
        let Some((read, on_disk)) = self.on_disk.remove(&id) else {
            return;
        };
        self.calls_on_disk
            .remove(&(read.requester.origin, read.call));
        if let OnDisk::Search(scans, _) = on_disk {
            match scans.end(state) {
                Ok(search) => self.searches.push_back((read, search)),
                Err(Some(refusal)) => self.reply(read, refusal, rpc),
                Err(None) => {}
            }
            return;
        }
        let Some(found) = found.filter(|_| cx.now < read.deadline) else {
            return;
        };
        match (on_disk, found) {
            (OnDisk::Reports { count, rest, .. }, Found::Reports(mut reports))
                if !reports.is_empty() =>
            {
                if reports.len() as u64 == count {
                    reports.extend(rest.reports);
                }
                self.answer_page(read, Page { reports, ..rest }, rpc);
            }
            (
                OnDisk::Reports {
                    first_in_memory, ..
                },
                Found::Expired { first_kept },
            ) => {
                let first = first_kept.unwrap_or(first_in_memory);
                let mut read = Read {
                    kept_from: Some(first),
                    ..read
                };
                match &mut read.wanted {
                    Wanted::Query(Query::Reports {
                        start: Start::From(seq),
                        ..
                    }) => *seq = first,
                    Wanted::Inherited(wanted) => wanted.from = first,
                    _ => {}
                }
                self.push(read);
            }
            (
                OnDisk::Feed(window),
                Found::Scanned {
                    reports,
                    stopped_after,
                },
            ) => match window.page_up_to_a_loss(reports, stopped_after, state) {
                Ok(page) => self.answer_feed(read, page, state, index, rpc),
                Err(refusal) => self.answer(read, Err(refusal), rpc),
            },
            (_, Found::LostAlone { session, flushes })
                if flushes.end <= state.manifest.flushes() =>
            {
                let mut lost = state.manifest.lost_reports_in(flushes.clone());
                let listed = lost.find(|it| it.flushes == flushes && it.lack.is_about(session));
                let alone = directory::Lack {
                    session,
                    below: u64::MAX,
                    asked: None,
                    is_exact: false,
                };
                let gap = state.gap_of(self.shard, &listed.map_or(alone, |it| it.lack), flushes);
                self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc)
            }
            (OnDisk::Seek(seek, _), Found::Reports(reports)) if !reports.is_empty() => {
                let span = seek::span(seek, reports[0].seq, state);
                self.reply(read, seek::conclude(seek, span, state, cx.directory()), rpc)
            }
            (OnDisk::Seek(seek, first_in_memory), Found::Expired { first_kept }) => {
                let span = seek::span(seek, first_kept.unwrap_or(first_in_memory), state);
                self.reply(read, seek::conclude(seek, span, state, cx.directory()), rpc)
            }
            (_, found) if let Some(refusal) = refusal_for_overload(&found) => {
                self.reply(read, refusal, rpc)
            }
            (_, Found::ArchiveUnavailable) => {
                self.answer(read, Err(Refusal::ArchiveUnavailable), rpc)
            }
            // Otherwise it has expired and been deleted since, and the caller's next try is told so.
            (_, Found::ArchiveDamaged(object)) if state.manifest.checksum_of(object).is_some() => {
                let object = object.path(cx.directory().group, self.shard);
                self.answer(read, Err(Refusal::ArchiveDamaged { object }), rpc)
            }
            (on_disk, Found::Lost { segment, part }) if segment.last < state.manifest.flushes() => {
                let resume = match on_disk {
                    OnDisk::Feed(window) => Some(
                        window
                            .page(Batch::default(), Scan::end_of(part, self.shard))
                            .next,
                    ),
                    _ => None,
                };
                let gap = state.gap(self.shard, part, segment.flushes());
                self.answer(
                    read,
                    Err(Refusal::Lost {
                        gap,
                        resume: resume.map(Box::new),
                    }),
                    rpc,
                )
            }
            _ => {}
        }
    }

    /// The cursor moves past erased reports, whether or not their segment has been purged.
    fn answer_feed(
        &mut self,
        read: Read,
        mut page: FeedPage,
        state: &State,
        index: Option<&Index>,
        rpc: &mut Rpc,
    ) {
        let erasures = &state.manifest.erasures;
        if erasures.count() > 0 {
            page.reports
                .retain(|it| it.seq >= erasures.below(it.session));
        }
        let sessions = || page.reports.iter().map(|it| it.session);
        page.flagged = match read.wanted {
            Wanted::Query(Query::Feed { cursor, .. })
                if cursor == types::Cursor::new(cursor.shard, types::Flagged::LISTED_AT) =>
            {
                state.flagged_among(state.alarms.sessions(), None)
            }
            Wanted::Query(Query::Feed { cursor, until, .. })
                if cursor.since.or(until).is_some() =>
            {
                let dates = cursor.since.unwrap_or_default()..until.unwrap_or(WallTime(u64::MAX));
                state.flagged_among(sessions(), Some(dates))
            }
            _ => state.flagged_among(sessions(), None),
        };
        if let Wanted::Query(Query::Feed { cursor, .. }) = read.wanted {
            let first_dated = |since| state.calendar.first_dated(since, cursor.from);
            let from = cursor.since.map_or(cursor.from, first_dated);
            // A child's feed begins where its parent's ended.
            if let Some(date) =
                state.unconfirmed_within(from.max(state.inherited_until)..page.next.from)
            {
                page.flagged.get_or_insert_default().unconfirmed_after = Some(date);
            }
        }
        page.kept_from =
            (page.history_starts.0 > 0).then(|| state.timeline.starts.max(state.inherited_until));
        if let Wanted::Query(Query::Feed { names: true, .. }) = read.wanted {
            // A replica that has been deposed may have dropped it. The caller then asks the new leader.
            let Some(index) = index else { return };
            page.names = Some(index.names(page.reports.iter().map(|it| it.session)).into());
        }
        self.answer(read, Ok(Answer::Feed(page)), rpc);
    }

    fn answer_page(&mut self, read: Read, mut page: Page, rpc: &mut Rpc) {
        let (mut bytes, max_bytes) = (0, page_bytes(read, rpc));
        page.reports.retain(|report| {
            bytes += report.payload.len();
            bytes <= max_bytes
        });
        self.answer(read, Ok(Answer::Reports(page)), rpc);
    }
}
