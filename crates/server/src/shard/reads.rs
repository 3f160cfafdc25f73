//! Linearizable queries. A read is served only after a quorum has confirmed, since the read arrived,
//! that this replica still leads; so it sees every report acknowledged before it began.

use std::collections::{BTreeMap, VecDeque};

use directory::LogId;
use replication::{Index, Replica};
use wire::{SessionId, ShardId};

use super::{recent::Recent, state::State};
use crate::{
    Answer, Job, Outbox, Page, Report, Start,
    local::Local,
    peers::{Asker, Reply},
};

/// Small enough that a page does not hold up the heartbeats behind it on a link.
const PAGE_BYTES: usize = 256 << 10;
const PAGE_REPORTS: u32 = 4096;
/// When this many are waiting, or on the disk, more are dropped, and their callers ask again.
const MOST_WAITING: usize = 4096;
const MOST_ON_DISK: usize = 256;

pub(crate) struct Read {
    pub asker: Asker,
    pub call: u64,
    pub wanted: Wanted,
}

#[derive(Clone, Copy)]
pub(crate) enum Wanted {
    Reports { session: SessionId, start: Start, limit: u32 },
    Summary(SessionId),
    Presence(SessionId),
}

/// A read whose first reports are being fetched from segments.
struct OnDisk {
    read: Read,
    wanted_from_disk: u64,
    /// What follows them.
    rest: Page,
}

pub(crate) struct Reads {
    shard: ShardId,
    /// Each with the token of the confirmation that it needs.
    waiting: VecDeque<(u64, Read)>,
    /// The last token that the replica was asked to confirm.
    token: u64,
    /// The last token confirmed, and how much of the log its reads must see.
    confirmed: (u64, Index),
    on_disk: BTreeMap<u64, OnDisk>,
}

impl Reads {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, waiting: VecDeque::new(), token: 0, confirmed: (0, 0), on_disk: BTreeMap::new() }
    }

    pub fn push(&mut self, read: Read) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push_back((self.token + 1, read));
        }
    }

    pub fn need_confirming(&self) -> bool {
        self.waiting.back().is_some_and(|(token, _)| *token > self.token)
    }

    /// One confirmation serves all the reads of a beat.
    pub fn ask_to_confirm(&mut self, replica: &mut Replica) {
        if self.need_confirming() {
            self.token += 1;
            replica.confirm(self.token);
        }
    }

    pub fn confirmed(&mut self, token: u64, index: Index) {
        self.confirmed = self.confirmed.max((token, index));
    }

    pub fn abandon(&mut self) {
        self.waiting.clear();
    }

    pub fn serve(
        &mut self,
        applied: Index,
        state: &State,
        recent: &Recent,
        local: &mut Local,
        out: &mut Outbox,
    ) {
        let (confirmed, index) = self.confirmed;
        while let Some((_, read)) =
            self.waiting.pop_front_if(|(token, _)| *token <= confirmed && index <= applied)
        {
            let (session_id, start, limit) = match read.wanted {
                Wanted::Reports { session, start, limit } => (session, start, limit),
                Wanted::Summary(id) => {
                    let summary = state.sessions.get(&id).map(|session| session.summary());
                    self.answer(&read, Answer::Summary(summary), local);
                    continue;
                }
                Wanted::Presence(id) if state.sessions.contains_key(&id) => {
                    self.answer(&read, Answer::Found(Some(id)), local);
                    continue;
                }
                Wanted::Presence(_) => {
                    local.reply(LogId::Shard(self.shard), read.asker, read.call, Reply::Done);
                    continue;
                }
            };
            let session = state.sessions.get(&session_id).copied().unwrap_or_default();
            let end = session.position.next;
            let from = match start {
                Start::From(seq) => seq.min(end),
                Start::Last(count) => end.saturating_sub(count),
            };
            let to = end.min(from + u64::from(limit.clamp(1, PAGE_REPORTS)));
            let rest = Page { reports: recent.read(session.last, from..to), end };
            let seqs = from..rest.reports.first().map_or(to, |first| first.seq);
            if seqs.is_empty() {
                self.answer_page(&read, rest, local);
            } else if self.on_disk.len() < MOST_ON_DISK {
                let id = u64::from(self.shard.0) << 48 | rand::Rng::random::<u64>(&mut local.rng) >> 16;
                let (shard, session) = (self.shard, session_id);
                self.on_disk.insert(id, OnDisk { read, wanted_from_disk: seqs.end - seqs.start, rest });
                out.jobs.push(Job::Read { id, shard, session, seqs, most_bytes: PAGE_BYTES });
            }
        }
    }

    /// The shard that asked for the disk read `id`.
    pub fn shard_of(id: u64) -> ShardId {
        ShardId((id >> 48) as u16)
    }

    /// If a segment is damaged the caller gets no answer, and asks again while it is repaired.
    pub fn read_from_disk(&mut self, id: u64, reports: Option<Vec<Report>>, local: &mut Local) {
        let Some(OnDisk { read, wanted_from_disk, rest }) = self.on_disk.remove(&id) else { return };
        let Some(mut reports) = reports.filter(|reports| !reports.is_empty()) else { return };
        if reports.len() as u64 == wanted_from_disk {
            reports.extend(rest.reports);
        }
        self.answer_page(&read, Page { reports, end: rest.end }, local);
    }

    fn answer_page(&self, read: &Read, mut page: Page, local: &mut Local) {
        let mut bytes = 0;
        page.reports.retain(|report| {
            bytes += report.payload.len();
            bytes <= PAGE_BYTES
        });
        self.answer(read, Answer::Reports(page), local);
    }

    fn answer(&self, read: &Read, answer: Answer, local: &mut Local) {
        local.reply(LogId::Shard(self.shard), read.asker, read.call, Reply::Answer(Ok(answer)));
    }
}
