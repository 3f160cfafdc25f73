//! A shard's log entry: all that its leader accepted in one beat.
//!
//! Every report passes through five of these, so the layout is fixed-width and written by hand:
//!
//! ```text
//! version 1 | position 8 | clock offset 8 | how many reports 4 | commands | other records, sorted by session
//! ```
//!
//! So a follower reads only the front of an entry until it is cut, and a cut is a merge of sorted runs.

use std::{ops::Range, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use context::{ClockOffset, GroupTime, WallTime};
use directory::ServerId;
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, Generation, SessionId};

use super::Command;
use crate::{ReportKey, encoding};

const VERSION: u8 = 6;
const TIME_ENDS_AT: usize = 1 + 8;
const HEADER_BYTES: usize = TIME_ENDS_AT + 8 + 4;

/// More than group time differs by between continents, so that a change of leader changes no offset.
const MAX_DATE_ERROR: Duration = Duration::from_millis(250);

const REPORTS: u8 = 0;
const OPEN: u8 = 1;
const REVOKE: u8 = 2;
const COMMAND: u8 = 3;
const REGISTER: u8 = 4;

pub(crate) enum Record<'a> {
    /// A session's next reports, and the server that received them.
    Reports {
        session: SessionId,
        first_seq: u64,
        via: ServerId,
        reports: Run<'a>,
    },
    /// A session has moved to a newer ticket, which fences all its older ones.
    Open {
        session: SessionId,
        generation: Generation,
    },
    Revoke {
        session: SessionId,
    },
    /// A vehicle has been enrolled with this public key.
    Register {
        session: SessionId,
        public_key: Fingerprint,
    },
    Command(Command),
}

impl<'a> Record<'a> {
    /// The record that [`Records::placed_in`] found at `offset`.
    #[inline]
    pub fn at(entry: &'a [u8], offset: usize) -> Self {
        Self::take(&mut &entry[offset..]).expect("it was read before")
    }

    /// `None` only at the end of `bytes`.
    ///
    /// # Panics
    /// If the record is unreadable. To leave it out would lose what was acknowledged.
    #[inline]
    pub fn take_committed(bytes: &mut &'a [u8]) -> Option<Self> {
        (!bytes.is_empty())
            .then(|| Self::take(bytes).expect("a log entry is unreadable; upgrade this server"))
    }

    /// The session of the next of an entry's sorted records, without reading the rest of it.
    pub fn next_session(bytes: &[u8]) -> Option<SessionId> {
        bytes.get(1..)?.try_get_u64_le().ok().map(SessionId)
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let mut rest = *bytes;
        let session = |rest: &mut &[u8]| rest.try_get_u64_le().ok().map(SessionId);
        let record = match rest.try_get_u8().ok()? {
            REPORTS => {
                let (session, packed) = (session(&mut rest)?, rest.try_get_u64_le().ok()?);
                let (first_seq, via) = (packed & ((1 << 48) - 1), ServerId((packed >> 48) as u16));
                Record::Reports { session, first_seq, via, reports: Run(take_sized(&mut rest)?) }
            }
            OPEN => Record::Open {
                session: session(&mut rest)?,
                generation: Generation(rest.try_get_u64_le().ok()?),
            },
            REVOKE => Record::Revoke { session: session(&mut rest)? },
            REGISTER => Record::Register {
                session: session(&mut rest)?,
                public_key: Fingerprint(rest.try_get_u64_le().ok()?.try_into().ok()?),
            },
            COMMAND => {
                let command;
                (command, rest) = postcard::take_from_bytes(rest).ok()?;
                Record::Command(command)
            }
            _ => return None,
        };
        *bytes = rest;
        Some(record)
    }

    /// Any reports that it holds, given its entry's time and offset.
    pub fn reports(
        &self,
        position: GroupTime,
        offset: ClockOffset,
    ) -> impl Iterator<Item = LoggedReport<'a>> + use<'a> {
        let (session, first_seq, reports) = match *self {
            Self::Reports { session, first_seq, reports, .. } => (session, first_seq, reports),
            _ => (SessionId(0), 0, Run(&[])),
        };
        let received = offset.date_at(position);
        (first_seq..).zip(reports).map(move |(seq, payload)| LoggedReport {
            session,
            seq,
            position,
            received,
            payload,
        })
    }

    pub fn session(&self) -> Option<SessionId> {
        match self {
            Self::Reports { session, .. }
            | Self::Open { session, .. }
            | Self::Revoke { session }
            | Self::Register { session, .. } => Some(*session),
            Self::Command(_) => None,
        }
    }
}

/// Consecutive reports, each after a two-byte length.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Run<'a>(#[serde(serialize_with = "as_bytes")] pub &'a [u8]);

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Run<'a> {
    pub fn pack<'r>(reports: impl Iterator<Item = &'r [u8]>, buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        for report in reports {
            buffer.put_u16_le(report.len() as u16);
            buffer.extend_from_slice(report);
        }
        Self(buffer)
    }
}

impl<'a> Iterator for Run<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let mut rest = self.0;
        let report = take_sized(&mut rest)?;
        self.0 = rest;
        Some(report)
    }
}

fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = bytes.try_get_u16_le().ok()?;
    bytes.split_off(..usize::from(length))
}

/// The entry that a leader is filling.
pub(crate) struct Draft {
    /// The records as they came, and where each lies.
    bytes: Vec<u8>,
    records: Vec<(Option<SessionId>, Range<u32>)>,
    reports: u32,
    time: GroupTime,
    not_before: GroupTime,
    offset: ClockOffset,
}

impl Draft {
    /// An earlier leader may have told the feed that the log's `last` millisecond is complete, and our
    /// clock may be a little behind that leader's.
    pub fn after(last: GroupTime, offset: ClockOffset) -> Self {
        let not_before = GroupTime(last.0 + 1);
        Self { bytes: Vec::new(), records: Vec::new(), reports: 0, time: not_before, not_before, offset }
    }

    /// Dates the next entry by `offset`, unless the last one's is near enough. It seldom changes, so it
    /// takes no room in segments or in the calendar.
    pub fn follow_offset(&mut self, offset: ClockOffset) {
        if self.is_empty() && offset.distance(self.offset) > MAX_DATE_ERROR {
            self.offset = offset;
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn push(&mut self, record: &Record<'_>, time: GroupTime) {
        if self.is_empty() {
            self.time = time.max(self.not_before);
        }
        let (start, out) = (self.bytes.len() as u32, &mut self.bytes);
        match record {
            Record::Reports { session, first_seq, via, reports } => {
                self.reports += reports.count() as u32;
                out.put_u8(REPORTS);
                out.put_u64_le(session.0);
                // A sequence number has 40 bits on the wire, so the server's id fits above it.
                out.put_u64_le(first_seq | u64::from(via.0) << 48);
                out.put_u16_le(reports.0.len() as u16);
                out.extend_from_slice(reports.0);
            }
            Record::Open { session, generation } => {
                out.put_u8(OPEN);
                out.put_u64_le(session.0);
                out.put_u64_le(generation.0);
            }
            Record::Revoke { session } => {
                out.put_u8(REVOKE);
                out.put_u64_le(session.0);
            }
            Record::Register { session, public_key } => {
                out.put_u8(REGISTER);
                out.put_u64_le(session.0);
                out.put_u64_le(public_key.0.get());
            }
            Record::Command(command) => {
                out.put_u8(COMMAND);
                encoding::put(command, out);
            }
        }
        self.records.push((record.session(), start..self.bytes.len() as u32));
    }

    /// The entry, with no spare capacity, since it stays in memory until the next cut. The draft remains,
    /// in case the replica cannot take it.
    pub fn finish(&mut self) -> Bytes {
        // Commands have no session, so they come first. Each session's records keep their order.
        self.records.sort_unstable_by_key(|(session, place)| (*session, place.start));
        let mut entry = Vec::with_capacity(HEADER_BYTES + self.bytes.len());
        entry.put_u8(VERSION);
        entry.put_u64_le(self.time.0);
        entry.put_i64_le(self.offset.0);
        entry.put_u32_le(self.reports);
        for (_, place) in &self.records {
            entry.extend_from_slice(&self.bytes[place.start as usize..place.end as usize]);
        }
        entry.into()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.records.clear();
        self.reports = 0;
    }
}

/// `entry` itself or, in the rare case that it is dated before `earliest`, a copy dated then.
pub(crate) fn dated_from(earliest: GroupTime, entry: &Bytes) -> Bytes {
    if Records::of(entry).is_none_or(|records| records.time >= earliest) {
        return entry.clone();
    }
    [&[VERSION][..], &earliest.0.to_le_bytes(), &entry[TIME_ENDS_AT..]].concat().into()
}

/// Reads an entry's records in order. It stops early at anything that it cannot read.
#[derive(Clone)]
pub(crate) struct Records<'a> {
    /// The position of all its reports.
    pub time: GroupTime,
    pub offset: ClockOffset,
    pub reports: u32,
    pub rest: &'a [u8],
}

impl<'a> Records<'a> {
    pub fn of(entry: &'a [u8]) -> Option<Self> {
        let mut rest = entry.strip_prefix(&[VERSION])?;
        let (time, offset) =
            (GroupTime(rest.try_get_u64_le().ok()?), ClockOffset(rest.try_get_i64_le().ok()?));
        Some(Self { time, offset, reports: rest.try_get_u32_le().ok()?, rest })
    }

    /// Moves past the commands at the front.
    pub fn commands(&mut self) -> impl Iterator<Item = Command> {
        std::iter::from_fn(|| {
            (self.rest.first() == Some(&COMMAND)).then(|| match Record::take_committed(&mut self.rest) {
                Some(Record::Command(command)) => command,
                _ => unreachable!("it is marked as one"),
            })
        })
    }

    /// The records of a committed entry, each with its offset.
    pub fn placed_in(entry: &'a [u8]) -> impl Iterator<Item = (usize, Record<'a>)> {
        let mut rest = &entry[HEADER_BYTES..];
        std::iter::from_fn(move || Some((entry.len() - rest.len(), Record::take_committed(&mut rest)?)))
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    #[inline]
    fn next(&mut self) -> Option<Record<'a>> {
        Record::take(&mut self.rest)
    }
}

/// A report as a shard's log holds it.
pub struct LoggedReport<'a> {
    pub session: SessionId,
    pub seq: u64,
    /// When its shard accepted it, by group time. It never falls, so cursors and expiry go by it.
    pub position: GroupTime,
    /// The same moment as a date.
    pub received: WallTime,
    pub payload: &'a [u8],
}

impl LoggedReport<'_> {
    pub fn key(&self) -> ReportKey {
        (self.session, self.seq)
    }
}

/// The reports in one of a shard's log entries, in order of key.
pub fn reports_in(entry: &[u8]) -> impl Iterator<Item = LoggedReport<'_>> {
    Records::of(entry).into_iter().flat_map(|records| {
        let Records { time, offset, .. } = records;
        records.flat_map(move |record| record.reports(time, offset))
    })
}
