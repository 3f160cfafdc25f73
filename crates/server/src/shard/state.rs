//! A shard's replicated state: what applying its log builds, the same on every replica.

use bytes::{Buf, BufMut, Bytes};
use context::GroupTime;
use directory::ServerId;
use serde::{Deserialize, Serialize};
use wire::{Epoch, Generation, Position, SessionId};

use super::{
    Command, KeyName, Ledger,
    entry::{Record, Records, dated_from},
    recent::{Link, Recent},
    timeline::Timeline,
};
use crate::{Checkpoint, Refused, Summary, encoding};

/// Session ids are certified by the root, so nobody can choose them to collide.
pub(crate) type BySession<T> = std::collections::HashMap<SessionId, T, foldhash::fast::FixedState>;

const CHECKPOINT_VERSION: u8 = 1;
const SESSION_BYTES: usize = 44;

/// This is the replay state: only the report at `position.next` can be saved.
#[derive(Clone, Copy, Default)]
pub(crate) struct Session {
    pub position: Position,
    /// The newest key that it has used.
    pub key: KeyName,
    pub revoked: bool,
    /// The server that received its last reports, or 0; and when, in seconds of group time.
    via: u16,
    heard_s: u32,
    /// Its last reports in [`Recent`]. Means nothing outside this process.
    pub last: Link,
}

impl Session {
    /// None of its reports was received after this.
    pub fn heard_by(&self) -> GroupTime {
        GroupTime(u64::from(self.heard_s) * 1000 + 999)
    }

    pub fn summary(&self, last_refusal: Option<Refused>) -> Summary {
        let heard = (GroupTime(u64::from(self.heard_s) * 1000), ServerId(self.via));
        Summary {
            reports: self.position.next,
            last_heard: (self.via != 0).then_some(heard),
            epoch: self.key.epoch,
            revoked: self.revoked,
            last_refusal,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub ledger: Ledger,
    /// The time of the latest entry.
    pub time: GroupTime,
    pub reports: u64,
    pub timeline: Timeline,
    #[serde(skip)]
    pub sessions: BySession<Session>,
}

impl State {
    /// Returns whether the entry asks for a cut.
    ///
    /// # Panics
    /// If the entry cannot follow those before it. Its leader judged it against exactly them, so
    /// this replica's state would be wrong, and to go on would spread that.
    pub fn apply(&mut self, entry: &Bytes, recent: &mut Recent) -> bool {
        const UNREADABLE: &str = "a log entry is of an unknown version; upgrade this server";
        let entry = &dated_from(self.time.max(self.timeline.last_cut_end()), entry);
        let mut records = Records::of(entry).expect(UNREADABLE);
        let heard_s = (records.time.0 / 1000) as u32;
        self.time = records.time;
        recent.push_entry(entry.clone(), self.time);

        self.warm(records.clone().filter_map(|record| record.session()));

        let mut cut = false;
        loop {
            let offset = records.offset();
            match records.next() {
                Some(Record::Reports { session: id, first_seq, via, reports }) => {
                    let session = self.sessions.entry(id).or_default();
                    assert_eq!(first_seq, session.position.next, "session {id} would have a gap or a repeat");
                    session.position = reports.fold(session.position, Position::after);
                    (session.via, session.heard_s) = (via.0, heard_s);
                    session.last = recent.link(offset, session.last);
                    self.reports += session.position.next - first_seq;
                    self.timeline.add_reports(self.time);
                }
                Some(Record::Key { session, key }) => self.sessions.entry(session).or_default().key = key,
                Some(Record::Revoke { session }) => self.sessions.entry(session).or_default().revoked = true,
                Some(Record::Command(command)) => {
                    cut |= matches!(command, Command::Cut | Command::Expire { .. });
                    self.ledger.apply(command);
                }
                None => {
                    assert!(offset == entry.len(), "{UNREADABLE}");
                    return cut;
                }
            }
        }
    }

    /// Brings sessions into the cache. A busy shard's table is far larger than that, and met one by one
    /// each lookup waits alone for memory. In this tight loop the waits overlap.
    pub fn warm(&self, ids: impl Iterator<Item = SessionId>) {
        let ids: Vec<_> = ids.collect();
        let found = ids.iter().filter_map(|id| self.sessions.get(id));
        // A session may straddle two cache lines, so both its ends are read.
        std::hint::black_box(
            found.fold(0, |sum, session| sum ^ session.position.next ^ u64::from(session.revoked)),
        );
    }

    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(512 + self.sessions.len() * SESSION_BYTES);
        encoding::put(&(CHECKPOINT_VERSION, self), &mut out);
        for (id, session) in &self.sessions {
            let mut row = [0; SESSION_BYTES];
            let mut rest = &mut row[..];
            rest.put_u64_le(id.0);
            rest.put_u64_le(session.position.next);
            rest.put_u64_le(session.position.hash);
            rest.put_u64_le(session.key.generation.0);
            rest.put_slice(&session.key.epoch.to_bytes());
            rest.put_u8(session.revoked.into());
            rest.put_u16_le(session.via);
            rest.put_u32_le(session.heard_s);
            out.extend_from_slice(&row);
        }
        out.into()
    }

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let (CHECKPOINT_VERSION, mut state) = encoding::take::<(u8, Self)>(&mut bytes)? else { return None };
        let (rows, []) = bytes.as_chunks::<SESSION_BYTES>() else { return None };
        state.sessions.reserve(rows.len());
        for row in rows {
            let mut row = &row[..];
            let id = SessionId(row.get_u64_le());
            let position = Position { next: row.get_u64_le(), hash: row.get_u64_le() };
            let generation = Generation(row.get_u64_le());
            let key = KeyName { generation, epoch: Epoch::from_bytes(std::array::from_fn(|_| row.get_u8())) };
            let (revoked, via, heard_s) = (row.get_u8() != 0, row.get_u16_le(), row.get_u32_le());
            state
                .sessions
                .insert(id, Session { position, key, revoked, via, heard_s, last: Link::default() });
        }
        Some(state)
    }
}

/// How far each session had got at a shard's checkpoint, or `None` if its version is unknown.
pub fn positions_at(checkpoint: &Checkpoint) -> Option<Vec<(SessionId, Position)>> {
    let sessions = State::decode(checkpoint.state.clone())?.sessions;
    Some(sessions.into_iter().map(|(id, session)| (id, session.position)).collect())
}
