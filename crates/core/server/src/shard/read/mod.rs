//! Linearizable queries, by Raft's ReadIndex. A read is answered only after a quorum has confirmed, since the read arrived,
//! that this replica still leads; so it sees every report acknowledged before it began. A short one is looked up
//! meanwhile, and only its reply waits.

pub mod feed;
mod lineage;
mod listing;
mod read_index;
mod seek;
mod serving;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use directory::{LogId, ServerId};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use replication::Replica;
use wire::ShardId;

use self::{
    feed::{Feed, Window},
    listing::{Scans, Search},
    read_index::ReadIndex,
};
use crate::{
    Answer, Cursor, Found, Outbox, Page, Query, Refusal, Start, VehiclePage,
    context::Context,
    messages::{Inherited, Origin, Reply, Requester, Seek},
    overload::Queue,
    rpc::Rpc,
    shard::state::{State, index::Index},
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

/// What a leader remembers of one session, and its log does not.
#[derive(Clone, Copy, Default)]
pub(crate) struct Recalled {
    pub refusal: Option<crate::Refused>,
    pub welcome: Option<(keys::WallTime, ServerId)>,
    pub idle_packet: Option<crate::IdlePacket>,
}

#[derive(Clone, Copy)]
pub(crate) struct Read {
    pub requester: Requester,
    pub call: u64,
    pub wanted: Wanted,
    /// For a summary. The leader remembers it, and the log does not.
    pub recalled: Recalled,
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
