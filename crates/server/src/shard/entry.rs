//! A shard's log entry: all that its leader accepted in one beat.
//!
//! Every report passes through five of these, so the layout is fixed-width and written by hand:
//!
//! ```text
//! version 1 | group time 8 | how many reports 4 | whether there are commands 1 | records to the end
//! ```
//!
//! The header is all that a follower need read of most entries, until it cuts them.

use bytes::{Buf, BufMut, Bytes};
use context::GroupTime;
use directory::ServerId;
use serde::{Deserialize, Serialize};
use wire::{Epoch, Generation, SessionId};

use super::{Command, KeyName};
use crate::{ReportKey, encoding};

const VERSION: u8 = 3;
const REPORTS_AT: usize = 9;
const HAS_COMMANDS_AT: usize = 13;
const HEADER_BYTES: usize = 14;

const REPORTS: u8 = 0;
const KEY: u8 = 1;
const REVOKE: u8 = 2;
const COMMAND: u8 = 3;

pub(crate) enum Record<'a> {
    /// A session's next reports, and the server that received them.
    Reports {
        session: SessionId,
        first_seq: u64,
        via: ServerId,
        reports: Run<'a>,
    },
    /// A session has moved to a newer key, which fences all its older ones.
    Key {
        session: SessionId,
        key: KeyName,
    },
    Revoke {
        session: SessionId,
    },
    Command(Command),
}

impl<'a> Record<'a> {
    /// The record that [`Records::placed_in`] found at `offset`.
    #[inline]
    pub fn at(entry: &'a [u8], offset: usize) -> Self {
        Self::take(&mut &entry[offset..]).expect("it was read before")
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
            KEY => {
                let (session, generation) = (session(&mut rest)?, Generation(rest.try_get_u64_le().ok()?));
                let epoch = Epoch::from_bytes(rest.split_off(..Epoch::BYTES)?.try_into().ok()?);
                Record::Key { session, key: KeyName { generation, epoch } }
            }
            REVOKE => Record::Revoke { session: session(&mut rest)? },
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

    /// Any reports that it holds.
    pub fn reports(&self, received: GroupTime) -> impl Iterator<Item = LoggedReport<'a>> + use<'a> {
        let (session, first_seq, reports) = match *self {
            Self::Reports { session, first_seq, reports, .. } => (session, first_seq, reports),
            _ => (SessionId(0), 0, Run(&[])),
        };
        (first_seq..).zip(reports).map(move |(seq, payload)| LoggedReport { session, seq, received, payload })
    }

    pub fn session(&self) -> Option<SessionId> {
        match self {
            Self::Reports { session, .. } | Self::Key { session, .. } | Self::Revoke { session } => {
                Some(*session)
            }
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
    bytes: Vec<u8>,
    reports: u32,
    not_before: GroupTime,
}

impl Draft {
    /// An earlier leader may have told the feed that the log's `last` millisecond is complete, and our
    /// clock may be a little behind that leader's.
    pub fn after(last: GroupTime) -> Self {
        Self { bytes: Vec::new(), reports: 0, not_before: GroupTime(last.0 + 1) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn push(&mut self, record: &Record<'_>, time: GroupTime) {
        let out = &mut self.bytes;
        if out.is_empty() {
            out.put_u8(VERSION);
            out.put_u64_le(time.max(self.not_before).0);
            out.resize(HEADER_BYTES, 0);
        }
        match record {
            Record::Reports { session, first_seq, via, reports } => {
                self.reports += reports.count() as u32;
                out[REPORTS_AT..HAS_COMMANDS_AT].copy_from_slice(&self.reports.to_le_bytes());
                out.put_u8(REPORTS);
                out.put_u64_le(session.0);
                // A sequence number has 40 bits on the wire, so the server's id fits above it.
                out.put_u64_le(first_seq | u64::from(via.0) << 48);
                out.put_u16_le(reports.0.len() as u16);
                out.extend_from_slice(reports.0);
            }
            Record::Key { session, key } => {
                out.put_u8(KEY);
                out.put_u64_le(session.0);
                out.put_u64_le(key.generation.0);
                out.extend_from_slice(&key.epoch.to_bytes());
            }
            Record::Revoke { session } => {
                out.put_u8(REVOKE);
                out.put_u64_le(session.0);
            }
            Record::Command(command) => {
                out[HAS_COMMANDS_AT] = 1;
                out.put_u8(COMMAND);
                encoding::put(command, out);
            }
        }
    }

    /// A copy with no spare capacity, since entries stay in memory until the next cut.
    pub fn to_entry(&self) -> Bytes {
        Bytes::copy_from_slice(&self.bytes)
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.reports = 0;
    }
}

/// `entry` itself or, in the rare case that it is dated before `earliest`, a copy dated then.
pub(crate) fn dated_from(earliest: GroupTime, entry: &Bytes) -> Bytes {
    if Records::of(entry).is_none_or(|records| records.time >= earliest) {
        return entry.clone();
    }
    [&[VERSION][..], &earliest.0.to_le_bytes(), &entry[REPORTS_AT..]].concat().into()
}

/// Reads an entry's records in order. It stops early at anything that it cannot read.
#[derive(Clone)]
pub(crate) struct Records<'a> {
    pub time: GroupTime,
    pub reports: u32,
    pub has_commands: bool,
    rest: &'a [u8],
}

impl<'a> Records<'a> {
    pub fn of(entry: &'a [u8]) -> Option<Self> {
        let mut rest = entry.strip_prefix(&[VERSION])?;
        let (time, reports) = (GroupTime(rest.try_get_u64_le().ok()?), rest.try_get_u32_le().ok()?);
        Some(Self { time, reports, has_commands: rest.try_get_u8().ok()? != 0, rest })
    }

    /// The records of a committed entry, each with its offset.
    ///
    /// # Panics
    /// If any is unreadable. To leave it out would lose what was acknowledged.
    pub fn placed_in(entry: &'a [u8]) -> impl Iterator<Item = (usize, Record<'a>)> {
        const UNREADABLE: &str = "a log entry is of an unknown version; upgrade this server";
        let mut records = Self::of(entry).expect(UNREADABLE);
        std::iter::from_fn(move || {
            let offset = entry.len() - records.rest.len();
            (offset < entry.len()).then(|| (offset, records.next().expect(UNREADABLE)))
        })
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
    pub received: GroupTime,
    pub payload: &'a [u8],
}

impl LoggedReport<'_> {
    pub fn key(&self) -> ReportKey {
        (self.session, self.seq)
    }
}

/// The reports in one of a shard's log entries, in the order that they were accepted.
pub fn reports_in(entry: &[u8]) -> impl Iterator<Item = LoggedReport<'_>> {
    Records::of(entry).into_iter().flat_map(|records| {
        let received = records.time;
        records.flat_map(move |record| record.reports(received))
    })
}
