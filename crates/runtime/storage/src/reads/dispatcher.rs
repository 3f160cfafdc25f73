//! Decides where each lookup is done and when, and which are refused.
//!
//! Work that is nearly done goes first. New work waits in queues that shed by delay, so that however much is
//! asked, all that is done is still awaited.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    mem,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use directory::{LogId, PieceId, Pieces, ServerId};
use host::{sync::mpsc, time::Instant};
use segments::Error;
use server::{
    CallId, Done, Found, HistoryRead, ReadMessage, ReadReply, ReadRequest, overload::Queue,
};

use super::{
    input::Input,
    peers::{CALL_TIMEOUT, Calls},
    pending::{Outcome, PendingLookup},
    remote::{File, Want},
    workers::{RangeForPeer, Work, Workers},
};
use crate::{lock, pieces::cache::Fetched, shared::Shared};

/// How long new work may wait during an overload, and during a burst.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_millis(500);
/// Short lookups that may be reading from peers at once. Each holds a few pages. When a holder goes silent, all that
/// were sent to it meanwhile come back together, and find the cache cold.
const SLOTS_FOR_PEERS: isize = 1024;
/// Likewise from the archive. At 30 ms a request, that is 4,000 requests a second.
const SLOTS_FOR_ARCHIVE: isize = 128;
/// How often timeouts are looked at, while there are any.
const TICK: Duration = Duration::from_millis(25);
/// The caches let go of what nobody has read for this long, or twice that. They would otherwise fill, in time, with parts
/// that have been compacted or have expired.
const CACHE_IDLE_AFTER: Duration = Duration::from_secs(120);

pub struct Dispatcher {
    shared: Arc<Shared>,
    inputs: Arc<mpsc::Sender<Input>>,
    started: Instant,
    workers: Workers,
    /// Lookups whose bytes have come, and the bytes that peers' lookups lack. Slots bound both.
    nearly_done: VecDeque<Work>,
    new: Queue<Box<PendingLookup>>,
    /// For peers, and for the archive. So a store in trouble holds up nothing else.
    slots: [Slots; 2],
    /// The lookups that are fetching, each with how many answers it awaits.
    fetching: BTreeMap<u64, (Box<PendingLookup>, usize)>,
    last_key: u64,
    /// The ranges that peers have been asked for, each with the other lookups that await it. When a holder goes, all its
    /// lookups lack the same indexes at once.
    asked: BTreeMap<RangeKey, Vec<u64>>,
    answered_for_at: Instant,
    calls: Calls<Purpose>,
}

struct Slots {
    /// The last lookup to be let in may overdraw them.
    free: isize,
    waiting: Queue<(Box<PendingLookup>, Vec<Want>)>,
}

/// A peer, the fingerprint of its file, and a range of that.
type RangeKey = (ServerId, PieceId, u64, u64, u64);

fn range_key(want: &Want) -> Option<RangeKey> {
    let Want::Range(File::AtPeer(peer, id, file), range) = want else {
        return None;
    };
    Some((*peer, *id, file.fingerprint, range.start, range.end))
}

enum Purpose {
    Lookup(Box<PendingLookup>),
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
            asked: BTreeMap::new(),
            answered_for_at: Instant::now(),
            calls: Calls::new(),
        }
    }

    pub fn run(mut self, inputs: &mpsc::Receiver<Input>) {
        let mut tidied_at = Instant::now();
        loop {
            if tidied_at.elapsed() >= CACHE_IDLE_AFTER {
                tidied_at = Instant::now();
                lock(&self.shared.decoded).forget_idle();
                self.shared.session_filters.forget_idle();
                self.shared.archive.forget_idle();
            }
            let wait = match self.has_timeouts() {
                true => TICK,
                false => CACHE_IDLE_AFTER,
            };
            match inputs.recv_timeout(wait).ok() {
                Some(Input::Stop) => return,
                Some(Input::Read { id, read, came }) => {
                    self.route(PendingLookup::new(id, None, read, came))
                }
                Some(Input::Message {
                    from,
                    message: ReadMessage::Request { call, request },
                    came,
                }) => self.on_request((from, call), request, came),
                Some(Input::Message {
                    from,
                    message:
                        ReadMessage::Reply {
                            call,
                            reply: ReadReply::Delayed(()),
                        },
                    ..
                }) => self.calls.on_delayed(from, call),
                Some(Input::Message {
                    from,
                    message: ReadMessage::Reply { call, reply },
                    ..
                }) => {
                    if let Some(purpose) = self.calls.close(from, call) {
                        self.on_call_ended(from, purpose, Some(reply));
                    }
                }
                Some(Input::Worked { pending }) => {
                    self.workers.on_worked();
                    pending
                        .into_iter()
                        .for_each(|(outcome, pending)| self.on_outcome(pending, outcome));
                }
                Some(Input::FromArchive { key, file, fetched }) => {
                    self.on_fetched(key, |pending| pending.remote.on_fetched(file, fetched))
                }
                None => {}
            }
            while let Some((peer, purpose)) = self.calls.take_overdue() {
                self.on_call_ended(peer, purpose, None);
            }
            self.answer_for_the_slow();
            self.give_out_work();
            (0..self.slots.len()).for_each(|kind| self.give_out_slots(kind));
        }
    }

    fn has_timeouts(&self) -> bool {
        let are_slots_awaited = self.slots.iter().any(|slots| !slots.waiting.is_empty());
        !self.calls.is_empty()
            || !self.new.is_empty()
            || !self.nearly_done.is_empty()
            || !self.fetching.is_empty()
            || self.workers.has_any_waiting()
            || are_slots_awaited
    }

    /// Neither a slow store nor a long search on other disks must make this server seem silent to the peer that asked.
    /// That peer would avoid it for every lookup, and might be left with too few holders to decode from.
    fn answer_for_the_slow(&mut self) {
        let now = Instant::now();
        if now < self.answered_for_at + TICK {
            return;
        }
        self.answered_for_at = now;
        let mut replies = Vec::new();
        for (pending, _) in self.fetching.values_mut() {
            let is_slow = (pending.page_due..pending.deadline).contains(&now);
            let Some(asker) = pending.asker.filter(|_| is_slow) else {
                continue;
            };
            if pending.is_beyond_request {
                // It ends when its bytes come, with a reply that the peer ignores.
                pending.deadline = now;
                let found = pending.gathered.take().unwrap_or(Found::ArchiveUnavailable);
                replies.push((asker, ReadReply::Found(found)));
            } else if !pending.is_in_archive && !mem::replace(&mut pending.is_promised, true) {
                replies.push((asker, ReadReply::Delayed(())));
            }
        }
        for (asker, reply) in replies {
            self.reply(asker, reply);
        }
    }

    fn route(&mut self, mut pending: Box<PendingLookup>) {
        pending.silent.extend(self.calls.avoided());
        let time_left = pending.deadline - Instant::now();
        let is_stuck = self.workers.is_any_stuck();
        pending
            .silent
            .extend(is_stuck.then(|| self.shared.data_dir.server()));
        // Any peer can decode what this disk cannot give.
        let stand_in = || is_stuck.then(|| pending.untried_peers(&self.shared).next())?;
        match pending
            .next_holder(&self.shared)
            .or_else(stand_in)
            .filter(|_| pending.asker.is_none() && !time_left.is_zero())
        {
            Some(holder) => self.pass_on(pending, holder),
            None if self.workers.are_all_stuck() => self.finish(pending, None),
            None => self.new.push(pending, self.started.elapsed()),
        }
    }

    /// To a peer that may have the copies of indexes that this disk lacks.
    fn route_to_copies(&mut self, mut pending: Box<PendingLookup>) {
        pending.silent.extend(self.calls.avoided());
        if pending.asker.is_some() || Instant::now() >= pending.deadline {
            return self.finish(pending, None);
        }
        let peer = pending.untried_peers(&self.shared).next();
        match peer {
            Some(peer) => self.pass_on(pending, peer),
            None => {
                pending.needs_copies = false;
                self.new.push(pending, self.started.elapsed());
            }
        }
    }

    fn pass_on(&mut self, pending: Box<PendingLookup>, peer: ServerId) {
        // A peer that is decoding says so, and has longer. Either way there is time to try another.
        let patience = CALL_TIMEOUT * if pending.is_in_archive { 1 } else { 2 };
        let read = HistoryRead {
            shard: pending.shard,
            lookup: pending.lookup.clone(),
            is_in_archive: pending.is_in_archive,
            silent: pending.silent.clone(),
            time_left: (pending.deadline - Instant::now()).min(patience),
        };
        self.call(
            peer,
            pending.id,
            ReadRequest::Lookup(read),
            Purpose::Lookup(pending),
        );
    }

    fn call(&mut self, to: ServerId, read: u64, request: ReadRequest, purpose: Purpose) {
        let call = self.calls.open(to, read, purpose);
        let message = ReadMessage::Request { call, request };
        self.shared.done(Done::Send { to, message });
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
                self.route(PendingLookup::new(asker.1.read, Some(asker), read, came))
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

    fn on_call_ended(&mut self, peer: ServerId, purpose: Purpose, reply: Option<ReadReply>) {
        if let Purpose::Fetch { want, .. } = &purpose {
            let others = range_key(want).and_then(|it| self.asked.remove(&it));
            for key in others.into_iter().flatten() {
                let copy = reply.as_ref().map(|reply| match reply {
                    ReadReply::Range(file, bytes) => ReadReply::Range(*file, bytes.clone()),
                    ReadReply::Found(Found::Overloaded) => ReadReply::Found(Found::Overloaded),
                    _ => ReadReply::Nothing,
                });
                let want = want.clone();
                self.on_reply(peer, Purpose::Fetch { key, want }, copy);
            }
        }
        self.on_reply(peer, purpose, reply);
    }

    /// `reply` is `None` if none came in time.
    fn on_reply(&mut self, peer: ServerId, purpose: Purpose, reply: Option<ReadReply>) {
        match (purpose, reply) {
            // Even if it is a refusal. To decode round a busy holder would ask three servers for much more.
            (Purpose::Lookup(pending), Some(ReadReply::Found(found)))
                if pending.is_answered_by(&found) =>
            {
                self.finish(pending, Some(found))
            }
            (Purpose::Lookup(mut pending), _) => {
                pending.tried.push(peer);
                match pending.is_in_archive {
                    true => self.route_to_copies(pending),
                    false => self.route(pending),
                }
            }
            // Likewise.
            (Purpose::Fetch { key, .. }, Some(ReadReply::Found(Found::Overloaded))) => {
                self.on_fetched(key, |pending| pending.is_refused = true)
            }
            (Purpose::Fetch { key, .. }, None) => {
                self.on_fetched(key, |pending| pending.silent.push(peer))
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
                self.on_fetched(key, |pending| {
                    pending.remote.on_described(segment, peer, pieces)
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
                self.on_fetched(key, |pending| {
                    if fetched.is_err() {
                        pending.remote.on_refused(file, range);
                    }
                    pending.remote.on_fetched(file, fetched)
                });
            }
        }
    }

    fn give_out_work(&mut self) {
        let (now, elapsed) = (Instant::now(), self.started.elapsed());
        while let Some(pending) = self.new.shed(elapsed) {
            self.finish(pending, Some(Found::Overloaded));
        }
        while let Some(work) = self.workers.take_back() {
            if let Work::Lookup(pending) = work {
                self.finish(pending, None);
            }
        }
        while let Some(work) = self.next_work(now) {
            match work {
                work if now < work.deadline() => self.workers.give(work),
                Work::Lookup(pending) => self.finish(pending, None),
                Work::Range(_) => {}
            }
        }
    }

    /// While the workers have no room, it gives only work whose time is up.
    fn next_work(&mut self, now: Instant) -> Option<Work> {
        match self.workers.has_room() {
            true => self
                .nearly_done
                .pop_front()
                .or_else(|| self.new.pop().map(Work::Lookup)),
            false => self.nearly_done.pop_front_if(|work| now >= work.deadline()),
        }
    }

    fn on_outcome(&mut self, pending: Box<PendingLookup>, outcome: Outcome) {
        match outcome {
            Outcome::Finished(found) => self.finish(pending, found),
            Outcome::LacksCopy => self.route_to_copies(pending),
            Outcome::Lacks(wants) if pending.slots > 0 => self.fetch(pending, wants),
            Outcome::Lacks(wants) => {
                if let Some(holder) = pending.holder_of_wanted(&wants, &self.shared) {
                    return self.pass_on(pending, holder);
                }
                let slots = &mut self.slots[usize::from(pending.is_in_archive)];
                slots.waiting.push((pending, wants), self.started.elapsed());
            }
        }
    }

    fn give_out_slots(&mut self, kind: usize) {
        while let Some((mut pending, _)) = self.slots[kind].waiting.shed(self.started.elapsed()) {
            let refusal = match pending.is_in_archive {
                true => Found::ArchiveOverloaded,
                false => Found::Overloaded,
            };
            let found = pending.gathered.take().unwrap_or(refusal);
            self.finish(pending, Some(found));
        }
        while self.slots[kind].free > 0
            && let Some((mut pending, wants)) = self.slots[kind].waiting.pop()
        {
            pending.slots = pending.slots_wanted();
            self.slots[kind].free -= pending.slots;
            self.fetch(pending, wants);
        }
    }

    fn fetch(&mut self, pending: Box<PendingLookup>, wants: Vec<Want>) {
        if Instant::now() >= pending.deadline {
            return self.finish(pending, None);
        }
        self.last_key += 1;
        let key = self.last_key;
        match wants
            .into_iter()
            .map(|want| self.ask_for(want, key, &pending))
            .sum()
        {
            0 => self.finish(pending, None),
            awaited => drop(self.fetching.insert(key, (pending, awaited))),
        }
    }

    /// Returns how many answers will come.
    fn ask_for(&mut self, want: Want, key: u64, pending: &PendingLookup) -> usize {
        let shard = pending.shard;
        match range_key(&want).map(|it| self.asked.entry(it)) {
            Some(Entry::Occupied(others)) => {
                others.into_mut().push(key);
                return 1;
            }
            Some(Entry::Vacant(first)) => _ = first.insert(Vec::new()),
            None => {}
        }
        match want.clone() {
            Want::Descriptions(segment) => {
                let mut peers = self.shared.peers_of(LogId::Shard(shard));
                peers.retain(|peer| !pending.silent.contains(peer));
                for &peer in &peers {
                    let purpose = Purpose::Fetch {
                        key,
                        want: want.clone(),
                    };
                    self.call(
                        peer,
                        pending.id,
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
                self.call(peer, pending.id, request, Purpose::Fetch { key, want });
            }
            Want::Range(File::Decoded(_), _) => unreachable!("it is never fetched"),
            Want::Range(file @ File::Archived(object), range) => {
                let (connection, inputs) = (pending.connection.clone(), self.inputs.clone());
                let then =
                    move |fetched| drop(inputs.send(Input::FromArchive { key, file, fetched }));
                connection
                    .expect("it was reading the archive")
                    .begin_fetch(shard, object, range, then);
            }
        }
        1
    }

    fn on_fetched(&mut self, key: u64, take: impl FnOnce(&mut PendingLookup)) {
        let (mut pending, awaited) = self
            .fetching
            .remove(&key)
            .expect("it waits for every answer");
        take(&mut pending);
        match awaited - 1 {
            0 if pending.is_refused => {
                let found = pending.gathered.take().unwrap_or(Found::Overloaded);
                self.finish(pending, Some(found))
            }
            0 => self.nearly_done.push_back(Work::Lookup(pending)),
            awaited => drop(self.fetching.insert(key, (pending, awaited))),
        }
    }

    fn finish(&mut self, mut pending: Box<PendingLookup>, found: Option<Found>) {
        self.slots[usize::from(pending.is_in_archive)].free += mem::take(&mut pending.slots);
        if let Some(search) = pending.search().filter(|_| found.is_some()) {
            lock(&self.shared.searches).note_answered(search);
        }
        match (pending.asker, found) {
            (None, Some(Found::ArchiveUnavailable)) if !pending.is_in_archive => {
                pending.turn_to_archive();
                self.new.push(pending, self.started.elapsed());
            }
            (None, found) => self.shared.done(Done::Read {
                shard: pending.shard,
                id: pending.id,
                found,
            }),
            // The peer then tries the archive, and judges for itself what is wrong there.
            (Some(asker), found) if pending.is_beyond_request => {
                let found =
                    found.filter(|it| matches!(it, Found::Reports(_)) || it.is_overloaded());
                let found = found.unwrap_or(Found::ArchiveUnavailable);
                self.reply(asker, ReadReply::Found(found))
            }
            (Some(asker), found) => {
                self.reply(asker, found.map_or(ReadReply::Nothing, ReadReply::Found))
            }
        }
    }
}
