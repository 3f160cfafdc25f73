//! Linearizable queries, by Raft's ReadIndex. A read is answered only after a quorum has confirmed, since the read arrived,
//! that this replica still leads; so it sees every report acknowledged before it began. A short one is looked up
//! meanwhile, and only its reply waits.

pub mod feed;
mod lineage;
mod listing;
mod read_index;
mod seek;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use directory::{LogId, ServerId};
use keys::GroupTime;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use replication::Replica;
use wire::{SessionId, ShardId};

use self::{
    feed::{Feed, Next, Window},
    listing::{MAX_SCANS, Scans, Search, Step},
    read_index::ReadIndex,
    seek::Sought,
};
use crate::{
    Answer, Batch, Cursor, FeedPage, Found, HistoryRead, Job, Kept, Lookup, Outbox, Page, Query,
    QueryKind, Refusal, Refused, Scan, Span, Start, Summary, VehiclePage,
    context::Context,
    messages::{Inherited, Onward, Origin, Reply, Requester, Seek},
    overload::{BYTES_A_REPORT, Queue},
    rpc::Rpc,
    shard::state::{Stage, State, index::Index},
};

/// The longest page of a session's reports, or of the list of vehicles.
const PAGE_BYTES: usize = 256 << 10;
/// Bounds on memory, beyond which reads are refused. It is delay that usually refuses them, well before.
const MAX_WAITING: usize = 4096;
const MAX_CATCHING_UP: usize = 256;
const MAX_SEARCHES: usize = 64;
/// Pages from memory are copied on the loop, between reports. This much takes a millisecond or two.
const BYTES_A_TURN: usize = 2 << 20;
/// What a read counts for, besides its page.
const BYTES_A_READ: usize = 2 << 10;
/// What a vehicle in a page of the list counts for. It takes far longer than its bytes take to copy.
const BYTES_A_LISTING: usize = 1 << 10;
/// How long a read that has its index may wait for its turn during an overload, and during a burst.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_millis(500);
/// A read of up to this many of the latest reports is short, so that replies which wait take little memory.
const FEW_REPORTS: u64 = 16;
/// A feed's reader that is further behind needs no ReadIndex, and so need not wait for the batch interval.
/// What has committed is right whoever leads.
const FAR_BEHIND: Duration = Duration::from_millis(100);
/// Their pages are copied on the loop, between reports.
const MAX_CATCHING_UP_PER_TURN: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct Read {
    pub requester: Requester,
    pub call: u64,
    pub wanted: Wanted,
    /// For a summary. The leader remembers it, and the log does not.
    pub last_refusal: Option<Refused>,
    /// Set once the disk has said that the reports first asked for have expired, or they turn out to be erased.
    pub kept_from: Option<u64>,
    pub erased: bool,
    /// After this its caller has given up.
    pub deadline: Duration,
    /// If it is served ahead of its ReadIndex, the token that its reply must wait for. Otherwise 0.
    pub token: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Wanted {
    Query(Query),
    Inherited(Inherited),
    Seek(Seek),
    /// The latest reports that a child's page of vehicles lacks.
    Latest,
}

/// What to do with the disk's answer.
enum OnDisk {
    /// `rest` follows the `count` reports asked of the disk.
    Reports {
        count: u64,
        rest: Page,
        first_in_memory: u64,
    },
    Feed(Window),
    /// With the first report in memory, which is the answer unless the disk has an earlier one.
    Seek(Seek, u64),
    /// With the time at which the scans are given up, so that the rest of the page can still be answered.
    Search(Scans, Duration),
}

pub(crate) struct Reads {
    shard: ShardId,
    /// The holders of history that the disk should not wait for.
    pub silent: Vec<ServerId>,
    /// What every cursor that leaves is marked with.
    pub history: u64,
    pub recovery: u8,
    /// Each with the token of the ReadIndex that it needs.
    waiting: VecDeque<(u64, Read)>,
    /// These have their index, and are waiting for a turn with time to spare.
    ready: Queue<Read>,
    catching_up: VecDeque<Read>,
    /// Pages of vehicles that a child has left unfinished, and those that the disk has just added to.
    unfinished: VecDeque<(Read, VehiclePage)>,
    searches: VecDeque<(Read, Search)>,
    /// Of the pages given in this turn.
    bytes_given: usize,
    read_index: ReadIndex,
    /// Replies that were ready before their ReadIndex, by its token.
    unconfirmed: VecDeque<(Read, Reply)>,
    on_disk: BTreeMap<u64, (Read, OnDisk)>,
    /// The calls that those are for.
    calls_on_disk: BTreeSet<(Origin, u64)>,
    rng: ChaCha12Rng,
}

impl Reads {
    pub fn new(shard: ShardId, rng: &mut ChaCha12Rng) -> Self {
        Self {
            shard,
            silent: Vec::new(),
            history: 0,
            recovery: 0,
            waiting: VecDeque::new(),
            ready: Queue::new(TARGET_DELAY, MAX_DELAY),
            catching_up: VecDeque::new(),
            unfinished: VecDeque::new(),
            searches: VecDeque::new(),
            bytes_given: 0,
            read_index: ReadIndex::default(),
            unconfirmed: VecDeque::new(),
            on_disk: BTreeMap::new(),
            calls_on_disk: BTreeSet::new(),
            rng: ChaCha12Rng::from_rng(rng),
        }
    }

    pub fn admit(
        &mut self,
        read: Read,
        state: &State,
        replica: &Replica,
        now: Duration,
        rpc: &mut Rpc,
    ) {
        let under_way =
            self.waiting.len() + self.ready.len() + self.on_disk.len() + self.unconfirmed.len();
        match read.wanted {
            // A caller repeats its call while it waits, and a slow read would only be slower for being done twice.
            _ if self.is_under_way(read, rpc) => {}
            _ if under_way >= MAX_WAITING => self.answer(read, Err(Refusal::OVERLOADED), rpc),
            Wanted::Query(Query::Feed { cursor, .. })
                if cursor.from + FAR_BEHIND < state.timeline.end =>
            {
                match self.catching_up.len() < MAX_CATCHING_UP {
                    true => self.catching_up.push_back(read),
                    false => self.answer(read, Err(Refusal::OVERLOADED), rpc),
                }
            }
            // Nothing is added to a closed shard, so there is nothing that a deposed leader could lack.
            _ if state.stage.children().is_some() => self.waiting.push_front((0, read)),
            // Its ReadIndex would ask for no more of the log than this.
            Wanted::Query(Query::Reports {
                start: Start::Last(..=FEW_REPORTS),
                ..
            }) if replica.applied() == replica.commit() => {
                let token = self.read_index.want();
                self.ready.push(Read { token, ..read }, now)
            }
            _ => self.push(read),
        }
    }

    /// Only a shard that has closed is asked for this, so it needs no ReadIndex.
    pub fn admit_unfinished(&mut self, read: Read, page: VehiclePage, rpc: &mut Rpc) {
        if self.is_under_way(read, rpc) {
        } else if self.has_room_for_a_search() {
            self.unfinished.push_back((read, page));
        } else {
            self.answer(read, Err(Refusal::OVERLOADED), rpc);
        }
    }

    fn is_under_way(
        &self,
        Read {
            requester, call, ..
        }: Read,
        rpc: &mut Rpc,
    ) -> bool {
        let log = LogId::Shard(self.shard);
        let is_answering = rpc.pages.is_answering((log, requester.origin, call));
        if is_answering {
            rpc.reply(log, requester, call, Reply::Delayed);
        }
        is_answering || self.calls_on_disk.contains(&(requester.origin, call))
    }

    /// Each holds a page, of up to twice [`PAGE_BYTES`].
    fn has_room_for_a_search(&self) -> bool {
        let on_disk = self
            .on_disk
            .values()
            .filter(|(_, it)| matches!(it, OnDisk::Search(..)));
        self.unfinished.len() + self.searches.len() + on_disk.count() < MAX_SEARCHES
    }

    fn push(&mut self, read: Read) {
        self.waiting.push_back((self.read_index.want(), read));
    }

    /// Forgets the reads that nobody awaits, so that a disk or a quorum that never answers cannot fill the queues.
    pub fn drop_the_late(&mut self, now: Duration, state: &State) {
        // A store that hangs keeps a scan for its own timeout, whatever time the scan was given.
        let is_overdue = |_: &_, (_, it): &mut (_, _)| matches!(it, OnDisk::Search(scans, due) if now >= *due || scans.may_end(now));
        for (_, (read, on_disk)) in self.on_disk.extract_if(.., is_overdue) {
            self.calls_on_disk
                .remove(&(read.requester.origin, read.call));
            if let OnDisk::Search(scans, _) = on_disk
                && let Ok(search) = scans.end(state)
            {
                self.searches.push_back((read, search));
            }
        }
        self.waiting.retain(|(_, read)| now < read.deadline);
        self.catching_up.retain(|read| now < read.deadline);
        self.unconfirmed.retain(|(read, _)| now < read.deadline);
        for (_, (read, _)) in self
            .on_disk
            .extract_if(.., |_, (read, _)| now >= read.deadline)
        {
            self.calls_on_disk
                .remove(&(read.requester.origin, read.call));
        }
    }

    pub fn needs_read_index(&self) -> bool {
        self.read_index.is_wanted()
    }

    /// For a read that someone is waiting for.
    pub fn request_read_index(&mut self, replica: &mut Replica, now: Duration) {
        self.read_index.request_soon(replica, now);
    }

    pub fn on_proposal(&mut self, replica: &mut Replica, now: Duration) {
        self.read_index.on_proposal(replica, now);
    }

    pub fn on_read_index(&mut self, token: u64, index: replication::Index) {
        self.read_index.on_answer(token, index);
    }

    /// Whether [`Self::serve`] has left some for the next turn.
    pub fn has_more_to_serve(&self) -> bool {
        !self.ready.is_empty()
            || !self.catching_up.is_empty()
            || !self.unfinished.is_empty()
            || !self.searches.is_empty()
    }

    pub fn abandon(&mut self) {
        self.read_index.abandon();
        self.unconfirmed.clear();
        self.waiting.clear();
        self.ready.clear();
        self.catching_up.clear();
        self.unfinished.clear();
        self.searches.clear();
        // Only a leader serves the queues to which their answers would add.
        self.on_disk.clear();
        self.calls_on_disk.clear();
    }

    pub fn serve(
        &mut self,
        applied: replication::Index,
        index: &Index,
        feed: &Feed,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        while let Some((read, reply)) =
            (self.unconfirmed).pop_front_if(|(read, _)| self.read_index.has_confirmed(read.token))
        {
            self.reply(read, reply, rpc);
        }
        while let Some((_, read)) =
            (self.waiting).pop_front_if(|(token, _)| self.read_index.may_serve(*token, applied))
        {
            self.ready.push(read, cx.now);
        }
        while let Some(read) = self.ready.shed(cx.now) {
            self.answer(read, Err(Refusal::OVERLOADED), rpc);
        }
        self.bytes_given = 0;
        // One a turn, so that they neither starve nor hold up the reads that are new.
        if let Some((read, search)) = self.searches.pop_front() {
            self.go_on_with(read, search, feed.state, cx, rpc, out);
        } else if let Some((read, page)) = self.unfinished.pop_front()
            // A parent that has lost its closing is about to close again.
            && feed.state.stage.children().is_some()
        {
            let search = Search::begin(page, index, feed, cx.now);
            self.go_on_with(read, search, feed.state, cx, rpc, out);
        }
        while self.bytes_given < BYTES_A_TURN
            && let Some(read) = self.ready.pop()
        {
            self.bytes_given += BYTES_A_READ;
            self.serve_one(
                read,
                index,
                &Feed {
                    end: Some(feed.state.reports_end()),
                    ..*feed
                },
                cx,
                rpc,
                out,
            );
        }
        for _ in 0..MAX_CATCHING_UP_PER_TURN {
            let Some(read) = self.catching_up.pop_front() else {
                break;
            };
            self.serve_one(read, index, feed, cx, rpc, out);
        }
    }

    fn serve_one(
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
                if run.is_none() && after > GroupTime(0) {
                    let (first, from, until) = (0, after, after);
                    return self.answer(read, Ok(Answer::Span(Span { first, from, until })), rpc);
                }
                let run = run.unwrap_or_default();
                let was_site_lost = cx.directory().signed.prefixes.is_reserved(session.prefix());
                let heard = index.session(session).unwrap_or_default().heard_from();
                if let Some(gap) =
                    feed.unknown_within((session, heard), run.clone(), since..until, was_site_lost)
                {
                    return self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc);
                }
                let (from, until) = (run.start, run.end);
                self.serve_seek(
                    read,
                    Seek {
                        session,
                        from,
                        until,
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
                    last_refusal: read.last_refusal,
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
        if let Some(gap) = (feed.state).lost_in_a_recovery(seek.session, seek.from..seek.until) {
            return self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc);
        }
        match seek::seek(seek, index, feed) {
            Sought::At(first) => {
                let span = seek::span(seek, first, feed.state);
                self.answer(read, Ok(Answer::Span(span)), rpc)
            }
            Sought::InParent(parent) => {
                let onward = Onward::Seek(seek);
                self.reply(read, Reply::Onward { parent, onward }, rpc)
            }
            Sought::OnDisk {
                lookup,
                first_in_memory,
            } => self.look_up([lookup], read, OnDisk::Seek(seek, first_in_memory), cx, out),
        }
    }

    fn go_on_with(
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
                let gap = state.gap_of(self.shard, session, flushes);
                self.answer(read, Err(Refusal::Lost { gap, resume: None }), rpc)
            }
            (OnDisk::Seek(seek, _), Found::Reports(reports)) if !reports.is_empty() => {
                let span = seek::span(seek, reports[0].seq, state);
                self.answer(read, Ok(Answer::Span(span)), rpc)
            }
            (OnDisk::Seek(seek, first_in_memory), Found::Expired { first_kept }) => {
                let span = seek::span(seek, first_kept.unwrap_or(first_in_memory), state);
                self.answer(read, Ok(Answer::Span(span)), rpc)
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
        page.flagged = state.flagged_among(page.reports.iter().map(|it| it.session));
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

    fn answer(&mut self, read: Read, mut answer: Result<Answer, Refusal>, rpc: &mut Rpc) {
        let mark =
            |cursor: &mut Cursor| (cursor.history, cursor.recovery) = (self.history, self.recovery);
        match &mut answer {
            Ok(Answer::Feed(page)) => {
                mark(&mut page.next);
                page.children
                    .iter_mut()
                    .flat_map(|it| it.iter_mut())
                    .for_each(mark);
            }
            Err(Refusal::Lost {
                resume: Some(resume),
                ..
            }) => mark(resume),
            _ => {}
        }
        self.bytes_given += match &answer {
            Ok(Answer::Reports(page)) => {
                page.reports.iter().map(|report| report.payload.len()).sum()
            }
            Ok(Answer::Feed(page)) => page.reports.0.len(),
            _ => 0,
        };
        self.reply(read, Reply::Answer(answer), rpc);
    }

    fn reply(&mut self, read: Read, reply: Reply, rpc: &mut Rpc) {
        if !self.read_index.has_confirmed(read.token) {
            let place = (self.unconfirmed).partition_point(|(it, _)| it.token <= read.token);
            return self.unconfirmed.insert(place, (read, reply));
        }
        rpc.reply_to_a_read(LogId::Shard(self.shard), read.requester, read.call, reply);
    }
}

fn page_bytes(read: Read, rpc: &Rpc) -> usize {
    PAGE_BYTES.min(rpc.pages.page_bytes(read.requester.through))
}

fn refusal_for_overload(found: &Found) -> Option<Reply> {
    match found {
        Found::Overloaded => Some(Reply::Answer(Err(Refusal::OVERLOADED))),
        Found::ArchiveOverloaded => Some(Reply::ArchiveOverloaded),
        _ => None,
    }
}
