//! Decides where each lookup is done and when, and which are refused.
//!
//! Work that is nearly done goes first. New work waits in queues that shed by delay, so that however much is
//! asked, all that is done is still awaited.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use directory::{LogId, PieceId, Pieces, ServerId};
use host::{sync::mpsc, time::Instant};
use segments::Error;
use server::{
    CallId, Done, Found, HistoryRead, Lookup, ReadMessage, ReadReply, ReadRequest, overload::Queue,
};

use super::{
    peers::{CALL_TIMEOUT, Calls},
    query::{Outcome, Query},
    remote::{File, Want},
    workers::{RangeForPeer, Work, Workers},
};
use crate::{pieces::cache::Fetched, shared::Shared};

/// How long new work may wait during an overload, and during a burst.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_millis(500);
/// Queries that may be reading from peers at once. Each holds about a megabyte, and may take twenty round trips.
const SLOTS_FOR_PEERS: usize = 128;
/// Likewise from the archive. At 30 ms a request, that is 4,000 requests a second.
const SLOTS_FOR_ARCHIVE: usize = 128;
/// A larger page would hold up the log's entries behind it.
const MAX_PAGE_BYTES_ON_A_LINK: usize = 256 << 10;
/// How often timeouts are looked at, while there are any.
const TICK: Duration = Duration::from_millis(25);

pub enum Input {
    Read {
        id: u64,
        read: HistoryRead,
        came: Instant,
    },
    Message {
        from: ServerId,
        message: ReadMessage,
        came: Instant,
    },
    Worked {
        worker: usize,
        query: Option<(Outcome, Box<Query>)>,
    },
    FromArchive {
        key: u64,
        file: File,
        fetched: Result<Fetched, Error>,
    },
    Stop,
}

pub struct Dispatcher {
    shared: Arc<Shared>,
    inputs: Arc<mpsc::Sender<Input>>,
    started: Instant,
    workers: Workers,
    /// Queries whose bytes have come, and the bytes that peers' queries lack. Slots bound both.
    nearly_done: VecDeque<Work>,
    new: Queue<Box<Query>>,
    /// For peers, and for the archive. So a store in trouble holds up nothing else.
    slots: [Slots; 2],
    /// The queries that are fetching, each with how many answers it awaits.
    fetching: BTreeMap<u64, (Box<Query>, usize)>,
    last_key: u64,
    calls: Calls<Purpose>,
}

struct Slots {
    free: usize,
    waiting: Queue<(Box<Query>, Vec<Want>)>,
}

enum Purpose {
    Lookup(Box<Query>),
    Fetch { key: u64, want: Want },
}

impl Dispatcher {
    pub fn new(shared: &Arc<Shared>, inputs: &Arc<mpsc::Sender<Input>>) -> Self {
        let slots = |free| Slots {
            free,
            waiting: Queue::new(TARGET_DELAY, MAX_DELAY),
        };
        Self {
            shared: shared.clone(),
            inputs: inputs.clone(),
            started: Instant::now(),
            workers: Workers::start(shared, inputs),
            nearly_done: VecDeque::new(),
            new: Queue::new(TARGET_DELAY, MAX_DELAY),
            slots: [SLOTS_FOR_PEERS, SLOTS_FOR_ARCHIVE].map(slots),
            fetching: BTreeMap::new(),
            last_key: 0,
            calls: Calls::new(),
        }
    }

    pub fn run(mut self, inputs: &mpsc::Receiver<Input>) {
        loop {
            let input = if self.has_timeouts() {
                inputs.recv_timeout(TICK).ok()
            } else {
                inputs.recv().ok()
            };
            match input {
                Some(Input::Stop) => return,
                Some(Input::Read { id, read, came }) => {
                    self.route(Query::new(id, None, read, came))
                }
                Some(Input::Message {
                    from,
                    message: ReadMessage::Request { call, request },
                    came,
                }) => self.on_request((from, call), request, came),
                Some(Input::Message {
                    from,
                    message: ReadMessage::Reply { call, reply },
                    ..
                }) => {
                    if let Some(purpose) = self.calls.close(from, call) {
                        self.on_reply(from, purpose, Some(reply));
                    }
                }
                Some(Input::Worked { worker, query }) => {
                    self.workers.on_idle(worker);
                    query
                        .into_iter()
                        .for_each(|(outcome, query)| self.on_outcome(query, outcome));
                }
                Some(Input::FromArchive { key, file, fetched }) => {
                    self.on_fetched(key, |query| query.remote.on_fetched(file, fetched))
                }
                None => {}
            }
            while let Some((peer, purposes)) = self.calls.take_overdue() {
                purposes
                    .into_iter()
                    .for_each(|purpose| self.on_reply(peer, purpose, None));
            }
            self.give_out_work();
            (0..self.slots.len()).for_each(|kind| self.give_out_slots(kind));
            for (to, message) in self.calls.take_sendable() {
                self.shared.done(Done::Send { to, message });
            }
        }
    }

    fn has_timeouts(&self) -> bool {
        let are_slots_awaited = self.slots.iter().any(|slots| !slots.waiting.is_empty());
        !self.calls.is_empty()
            || !self.new.is_empty()
            || !self.nearly_done.is_empty()
            || are_slots_awaited
    }

    fn route(&mut self, mut query: Box<Query>) {
        query.silent.extend(self.calls.avoided());
        let time_left = query.deadline - Instant::now();
        let is_stuck = self.workers.is_any_stuck();
        query
            .silent
            .extend(is_stuck.then(|| self.shared.data_dir.server()));
        // Any peer can decode what this disk cannot give.
        let stand_in = || is_stuck.then(|| query.untried_peers(&self.shared).next())?;
        match query
            .next_holder(&self.shared)
            .or_else(stand_in)
            .filter(|_| query.asker.is_none() && !time_left.is_zero())
        {
            Some(holder) => {
                let (shard, mut lookup, silent) =
                    (query.shard, query.lookup.clone(), query.silent.clone());
                if let Lookup::Scan(scan) = &mut lookup {
                    scan.most_bytes = scan.most_bytes.min(MAX_PAGE_BYTES_ON_A_LINK);
                }
                let read = HistoryRead {
                    shard,
                    lookup,
                    silent,
                    time_left: time_left.min(CALL_TIMEOUT),
                };
                self.calls.make(
                    holder,
                    query.id,
                    ReadRequest::Lookup(read),
                    Purpose::Lookup(query),
                );
            }
            None if self.workers.are_all_stuck() => self.finish(query, None),
            None => self.new.push(query, self.started.elapsed()),
        }
    }

    fn reply(&self, (to, call): (ServerId, CallId), reply: ReadReply) {
        self.shared.done(Done::Send {
            to,
            message: ReadMessage::Reply { call, reply },
        });
    }

    fn on_request(&mut self, asker: (ServerId, CallId), request: ReadRequest, came: Instant) {
        match request {
            // Unlike a refusal, this sends the asker to other disks.
            _ if self.workers.are_all_stuck() => self.reply(asker, ReadReply::Nothing),
            ReadRequest::Lookup(read) => {
                self.route(Query::new(asker.1.read, Some(asker), read, came))
            }
            ReadRequest::Describe { shard, segment } => {
                let describe = |piece| {
                    Some((
                        piece,
                        self.shared.description(shard, PieceId { segment, piece })?,
                    ))
                };
                self.reply(
                    asker,
                    ReadReply::Pieces(Pieces::ALL.iter().filter_map(describe).collect()),
                );
            }
            ReadRequest::Range {
                shard,
                id,
                offset,
                len,
            } => {
                let range = RangeForPeer {
                    asker,
                    shard,
                    id,
                    offset,
                    len,
                    deadline: came + CALL_TIMEOUT,
                };
                self.nearly_done.push_back(Work::Range(range));
            }
        }
    }

    /// `reply` is `None` if none came in time.
    fn on_reply(&mut self, peer: ServerId, purpose: Purpose, reply: Option<ReadReply>) {
        match (purpose, reply) {
            // Even if it is a refusal. To decode round a busy holder would ask three servers for much more.
            (Purpose::Lookup(query), Some(ReadReply::Found(found)))
                if query.is_answered_by(&found) =>
            {
                self.finish(query, Some(found))
            }
            (Purpose::Lookup(mut query), _) => {
                query.tried.push(peer);
                self.route(query);
            }
            (Purpose::Fetch { key, .. }, None) => {
                self.on_fetched(key, |query| query.silent.push(peer))
            }
            (
                Purpose::Fetch {
                    key,
                    want: Want::Descriptions(segment),
                },
                Some(reply),
            ) => {
                let pieces = if let ReadReply::Pieces(pieces) = reply {
                    pieces
                } else {
                    Vec::new()
                };
                self.on_fetched(key, |query| {
                    query.remote.on_described(segment, peer, pieces)
                });
            }
            (
                Purpose::Fetch {
                    key,
                    want: Want::Range(file, range),
                },
                Some(reply),
            ) => {
                let File::AtPeer(_, id, expected) = file else {
                    unreachable!("a peer was asked")
                };
                let fetched = match reply {
                    ReadReply::Range(description, bytes)
                        if (description, bytes.len() as u64)
                            == (expected, range.end - range.start) =>
                    {
                        Ok(Fetched {
                            offset: range.start,
                            bytes,
                        })
                    }
                    _ => Err(Error::Unavailable(id)),
                };
                self.on_fetched(key, |query| query.remote.on_fetched(file, fetched));
            }
        }
    }

    fn give_out_work(&mut self) {
        let (now, elapsed) = (Instant::now(), self.started.elapsed());
        while let Some(query) = self.new.shed(elapsed) {
            self.finish(query, Some(Found::Overloaded));
        }
        while let Some(work) = self.next_work(now) {
            match work {
                work if now < work.deadline() => self.workers.give(work),
                Work::Query(query) => self.finish(query, None),
                Work::Range(_) => {}
            }
        }
    }

    /// With no worker idle, it gives only work whose time is up.
    fn next_work(&mut self, now: Instant) -> Option<Work> {
        match self.workers.has_idle() {
            true => self
                .nearly_done
                .pop_front()
                .or_else(|| self.new.pop().map(Work::Query)),
            false => self.nearly_done.pop_front_if(|work| now >= work.deadline()),
        }
    }

    fn on_outcome(&mut self, query: Box<Query>, outcome: Outcome) {
        match outcome {
            Outcome::Finished(found) => self.finish(query, found),
            Outcome::Lacks(wants) if query.has_slot => self.fetch(query, wants),
            Outcome::Lacks(wants) => {
                let slots = &mut self.slots[usize::from(query.is_in_archive)];
                slots.waiting.push((query, wants), self.started.elapsed());
            }
        }
    }

    fn give_out_slots(&mut self, kind: usize) {
        while let Some((mut query, _)) = self.slots[kind].waiting.shed(self.started.elapsed()) {
            let found = query.gathered.take().unwrap_or(Found::Overloaded);
            self.finish(query, Some(found));
        }
        while self.slots[kind].free > 0
            && let Some((mut query, wants)) = self.slots[kind].waiting.pop()
        {
            self.slots[kind].free -= 1;
            query.has_slot = true;
            self.fetch(query, wants);
        }
    }

    fn fetch(&mut self, query: Box<Query>, wants: Vec<Want>) {
        if Instant::now() >= query.deadline {
            return self.finish(query, None);
        }
        self.last_key += 1;
        let key = self.last_key;
        match wants
            .into_iter()
            .map(|want| self.ask_for(want, key, &query))
            .sum()
        {
            0 => self.finish(query, None),
            awaited => drop(self.fetching.insert(key, (query, awaited))),
        }
    }

    /// Returns how many answers will come.
    fn ask_for(&mut self, want: Want, key: u64, query: &Query) -> usize {
        let shard = query.shard;
        match want.clone() {
            Want::Descriptions(segment) => {
                let mut peers = self.shared.peers_of(LogId::Shard(shard));
                peers.retain(|peer| !query.silent.contains(peer));
                for &peer in &peers {
                    let purpose = Purpose::Fetch {
                        key,
                        want: want.clone(),
                    };
                    self.calls.make(
                        peer,
                        query.id,
                        ReadRequest::Describe { shard, segment },
                        purpose,
                    );
                }
                return peers.len();
            }
            Want::Range(File::AtPeer(peer, id, _), Range { start, end }) => {
                let request = ReadRequest::Range {
                    shard,
                    id,
                    offset: start,
                    len: (end - start) as u32,
                };
                self.calls
                    .make(peer, query.id, request, Purpose::Fetch { key, want });
            }
            Want::Range(file @ File::Archived(object), range) => {
                let (connection, inputs) = (query.connection.clone(), self.inputs.clone());
                let then =
                    move |fetched| drop(inputs.send(Input::FromArchive { key, file, fetched }));
                connection
                    .expect("it was reading the archive")
                    .begin_fetch(shard, object, range, then);
            }
        }
        1
    }

    fn on_fetched(&mut self, key: u64, take: impl FnOnce(&mut Query)) {
        let (mut query, awaited) = self
            .fetching
            .remove(&key)
            .expect("it waits for every answer");
        take(&mut query);
        match awaited - 1 {
            0 => self.nearly_done.push_back(Work::Query(query)),
            awaited => drop(self.fetching.insert(key, (query, awaited))),
        }
    }

    fn finish(&mut self, mut query: Box<Query>, found: Option<Found>) {
        self.slots[usize::from(query.is_in_archive)].free +=
            usize::from(std::mem::take(&mut query.has_slot));
        match (query.asker, found) {
            (None, Some(Found::ArchiveUnavailable)) if !query.is_in_archive => {
                query.turn_to_archive();
                self.new.push(query, self.started.elapsed());
            }
            (None, found) => self.shared.done(Done::Read {
                id: query.id,
                found,
            }),
            (Some(asker), found) => {
                self.reply(asker, found.map_or(ReadReply::Nothing, ReadReply::Found))
            }
        }
    }
}
