//! The feed's terms: where a reader has got to in one shard, and what it is given next.
//!
//! A report moves from the log, which is in order of time, into segments, which are in order of
//! session and are compacted differently on each replica. So a cursor names no place in either. It
//! describes the reports already read by what never changes: each one's position, which is the group
//! time at which it was accepted, and its key. Dates would not do, since they can step back.

use std::{collections::BTreeSet, fmt, str::FromStr};

use bytes::{Buf, BufMut, Bytes};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{Making, SessionId, ShardId};

use crate::Names;

/// What segments are sorted by: a session, and a sequence number.
pub type ReportKey = (SessionId, u64);

/// A report as a shard's log holds it.
pub struct LoggedReport<'a> {
    /// The session that it belongs to.
    pub session: SessionId,
    /// Its place in its session, from 0.
    pub seq: u64,
    /// When its shard accepted it, by group time. It never falls, so cursors and expiry go by it.
    pub position: GroupTime,
    /// The same moment as a date.
    pub received: WallTime,
    /// What its vehicle said of when it was made.
    pub making: Making,
    /// The vehicle's bytes, as it sent them.
    pub payload: &'a [u8],
}

impl LoggedReport<'_> {
    /// Its place in a segment's order.
    pub fn key(&self) -> ReportKey {
        (self.session, self.seq)
    }
}

/// Good on any server, for as long as the reports after it are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The shard whose feed this is a place in.
    pub shard: ShardId,
    /// Every report before this position has been read.
    pub from: GroupTime,
    /// Set while the reader is part of the way through a span that is read in order of key.
    pub partly_read: Option<PartlyRead>,
    /// The reader has yet to begin, which it does at the first report with this date or a later one. With date 0 it
    /// begins at the oldest that is kept.
    pub since: Option<WallTime>,
    /// The [history](directory::Directory::history) that has been read, or 0 before the first page.
    pub history: u64,
    /// The latest of the group's unsafe recoveries that had taken the shard's log back when this was given out.
    pub recovery: u8,
    /// Stands for the list of the reader that this was given to, or is 0 if that had none. It has passed over all other
    /// vehicles' reports. Only the server that is called looks at it.
    #[serde(skip)]
    pub list: u64,
}

/// Of the reports from [`Cursor::from`] and before `until`, those up to `last` have been read too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartlyRead {
    /// The position at which the span ends.
    pub until: GroupTime,
    /// The greatest key that has been read in the span.
    pub last: ReportKey,
}

impl Cursor {
    /// At the first report at position `from` or later. From 0 means from the oldest that is kept.
    pub fn new(shard: ShardId, from: GroupTime) -> Self {
        Self {
            shard,
            from,
            partly_read: None,
            since: None,
            history: 0,
            recovery: 0,
            list: 0,
        }
    }

    /// At the first report dated `date` or later. Date 0 means the oldest that is kept.
    pub fn since(shard: ShardId, date: WallTime) -> Self {
        Self {
            since: Some(date).filter(|date| date.0 > 0),
            ..Self::new(shard, GroupTime(0))
        }
    }

    /// Whether it stands for the oldest report that is kept, whichever that is by then.
    pub fn wants_oldest(&self) -> bool {
        match self.since {
            Some(date) => date == WallTime(0),
            None => self.from == GroupTime(0) && self.partly_read.is_none(),
        }
    }
}

const CURSOR_VERSION: &str = "v1";

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{CURSOR_VERSION}-{}-{}", self.shard, self.from.0)?;
        match self.partly_read {
            Some(PartlyRead {
                until,
                last: (session, seq),
            }) => write!(f, "-{}-{session}-{seq}", until.0),
            None => self
                .since
                .map_or(Ok(()), |date| write!(f, "-since-{}", date.0)),
        }?;
        match self.history {
            0 => Ok(()),
            history => write!(f, "-of-{history:016x}"),
        }?;
        match self.recovery {
            0 => Ok(()),
            recovery => write!(f, "-after-{recovery}"),
        }?;
        match self.list {
            0 => Ok(()),
            list => write!(f, "-for-{list:016x}"),
        }
    }
}

/// Text that is not a [`Cursor`].
#[derive(Debug, thiserror::Error)]
#[error(
    "this is not a cursor of version {CURSOR_VERSION}; use one that the group gave, exactly as it was given"
)]
pub struct BadCursor;

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        fn field<T: FromStr>(text: &str) -> Result<T, BadCursor> {
            text.parse().map_err(|_| BadCursor)
        }
        let (text, list) = text.split_once("-for-").unwrap_or((text, "0"));
        let (text, recovery) = text.split_once("-after-").unwrap_or((text, "0"));
        let (text, history) = text.split_once("-of-").unwrap_or((text, "0"));
        let fields: Vec<_> = text.split('-').collect();
        let [CURSOR_VERSION, shard, from, ref rest @ ..] = fields[..] else {
            return Err(BadCursor);
        };
        let mut cursor = Self::new(ShardId(field(shard)?), GroupTime(field(from)?));
        cursor.history = u64::from_str_radix(history, 16).map_err(|_| BadCursor)?;
        cursor.recovery = field(recovery)?;
        cursor.list = u64::from_str_radix(list, 16).map_err(|_| BadCursor)?;
        match *rest {
            [] => {}
            ["since", date] => cursor.since = Some(WallTime(field(date)?)),
            [until, session, seq] => {
                let (until, last) = (GroupTime(field(until)?), (field(session)?, field(seq)?));
                cursor.partly_read = Some(PartlyRead { until, last });
            }
            _ => return Err(BadCursor),
        }
        Ok(cursor)
    }
}

/// Writes a cursor in JSON as the text that every call takes.
pub(crate) mod as_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    use super::Cursor;

    pub fn serialize<S: Serializer>(
        cursor: &Option<Box<Cursor>>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        cursor.as_ref().map(ToString::to_string).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<Box<Cursor>>, D::Error> {
        let parse = |text: String| text.parse().map(Box::new).map_err(D::Error::custom);
        Option::deserialize(from)?.map(parse).transpose()
    }
}

/// The next reports of one shard's feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedPage {
    /// Each session's are in order, and follow on from earlier pages. It may be empty with more to come.
    pub reports: Batch,
    /// Where to go on from. Save it only once these reports have been dealt with.
    pub next: Cursor,
    /// Set on the last page of a shard that has split, which holds no reports. Go on from both of these, in place
    /// of `next`, which would only give this page again.
    pub children: Option<Box<[Cursor; 2]>>,
    /// Every report acknowledged before the request lies before this position. A reader that is far
    /// behind is not told, since a quorum must be asked first. Nor is the reader of a shard that has split.
    pub end: Option<GroupTime>,
    /// The date of the point before which reports have expired. It is 0 if none has.
    pub history_starts: WallTime,
    /// That point itself, if any has. A date can come twice.
    #[serde(default, with = "directory::since_v3::hint")]
    pub kept_from: Option<GroupTime>,
    /// Of the vehicles whose reports these are, if the reader asked for them.
    pub names: Option<Box<Names>>,
    /// For a shard that has split, the server that was called adds the alarms, which its descendants have taken over.
    /// Such a shard always gives this, with no alarms, since that server's directory may not yet show the split.
    #[serde(default, with = "directory::since_v2::hint")]
    pub flagged: Option<Box<Flagged>>,
}

/// Why a page may lack reports that were acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Flagged {
    /// How many of the shard's vehicles have raised an alarm, and so are [perhaps incomplete](crate::Summary::perhaps_incomplete).
    pub alarms: u64,
    /// Those that have reports in the page.
    pub sessions: BTreeSet<SessionId>,
    /// The read has an end near this date, at which the lost span of a restore or an unsafe recovery ends. If every
    /// clock was wrong then, some of the lost reports belong in it.
    pub follows_loss: Option<WallTime>,
    /// The page passes over a blackout that began at this date. If that was a return to snapshots, the reports that were
    /// acknowledged just after it are gone, and only their vehicles can tell.
    #[serde(default, with = "directory::since_v4::hint")]
    pub unconfirmed_after: Option<WallTime>,
}

impl Flagged {
    /// The most alarms that a shard lists: twice the sessions of a shard of the full fleet, in about 250 KB of each
    /// checkpoint. One more flags every session.
    pub const MAX_LISTED: usize = 8192;
    /// A page from this position has no reports, and names every session that has an alarm.
    pub const LISTED_AT: GroupTime = GroupTime(u64::MAX);

    /// As [`FeedPage::flagged`] has it.
    pub fn if_any(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}

impl FeedPage {
    /// `None` if the vehicle has never been registered, or names were not asked for.
    pub fn name_of(&self, session: SessionId) -> Option<&str> {
        self.names.as_ref()?.get(session)
    }

    /// For a session that has reports here.
    pub fn is_perhaps_incomplete(&self, session: SessionId) -> bool {
        (self.flagged.as_ref()).is_some_and(|it| it.sessions.contains(&session))
    }
}

/// Reports end to end, so that a page crosses the group, and leaves by HTTP, as one piece of memory.
/// Each is its session (8 bytes), sequence number (8), date (8), length (2) and payload; little-endian.
/// If the length's top bit is set, the two fields of its [`Making`] (4 each) come before the payload.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Batch(pub Bytes);

/// One report of a [`Batch`], borrowed from it.
pub struct BatchedReport<'a> {
    /// The session that it belongs to.
    pub session: SessionId,
    /// Its place in its session, from 0.
    pub seq: u64,
    /// The date at which its shard accepted it. Dates can step back, so do not order by it.
    pub received: WallTime,
    /// What its vehicle said of when it was made.
    pub making: Making,
    /// The vehicle's bytes, as it sent them.
    pub payload: &'a [u8],
}

const HAS_MAKING: u16 = 1 << 15;

impl Batch {
    /// Appends a report to the bytes of a batch.
    pub fn put(report: &LoggedReport<'_>, out: &mut Vec<u8>) {
        out.put_u64_le(report.session.0);
        out.put_u64_le(report.seq);
        out.put_u64_le(report.received.0);
        if report.making == Making::default() {
            out.put_u16_le(report.payload.len() as u16);
        } else {
            out.put_u16_le(HAS_MAKING | report.payload.len() as u16);
            out.put_u32_le(report.making.age_s);
            out.put_u32_le(report.making.overtaken_by);
        }
        out.extend_from_slice(report.payload);
    }

    /// Drops the reports that are not wanted. If all are, nothing is copied.
    pub fn retain(&mut self, is_wanted: impl Fn(&BatchedReport<'_>) -> bool) {
        if !self.iter().all(|it| is_wanted(&it)) {
            *self = Self::of(self.iter().filter(is_wanted), self.0.len());
        }
    }

    /// Leaves the form that the first release had.
    pub fn forget_makings(&mut self) {
        let making = Making::default();
        if self.iter().any(|it| it.making != making) {
            *self = Self::of(
                self.iter().map(|it| BatchedReport { making, ..it }),
                self.0.len(),
            );
        }
    }

    fn of<'a>(reports: impl Iterator<Item = BatchedReport<'a>>, most_bytes: usize) -> Self {
        let mut kept = Vec::with_capacity(most_bytes);
        for it in reports {
            let report = LoggedReport {
                session: it.session,
                seq: it.seq,
                position: GroupTime(0),
                received: it.received,
                making: it.making,
                payload: it.payload,
            };
            Self::put(&report, &mut kept);
        }
        Self(kept.into())
    }

    /// Its reports in order. It stops at one that is cut short.
    pub fn iter(&self) -> impl Iterator<Item = BatchedReport<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (session, seq) = (
                SessionId(rest.try_get_u64_le().ok()?),
                rest.try_get_u64_le().ok()?,
            );
            let (received, length) = (
                WallTime(rest.try_get_u64_le().ok()?),
                rest.try_get_u16_le().ok()?,
            );
            let mut making = Making::default();
            if length & HAS_MAKING != 0 {
                making.age_s = rest.try_get_u32_le().ok()?;
                making.overtaken_by = rest.try_get_u32_le().ok()?;
            }
            Some(BatchedReport {
                making,
                session,
                seq,
                received,
                payload: rest.split_off(..usize::from(length & !HAS_MAKING))?,
            })
        })
    }
}

/// Leaves out the payloads, which say where vehicles were.
impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} reports", self.iter().count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_forgets_its_makings_is_as_the_first_release_reads_it() {
        let batch = |age_s| {
            let (mut bytes, making) = (
                Vec::new(),
                Making {
                    age_s,
                    overtaken_by: 0,
                },
            );
            let report = LoggedReport {
                session: SessionId(1),
                seq: 2,
                position: GroupTime(0),
                received: WallTime(3),
                making,
                payload: b"hi",
            };
            (0..2).for_each(|_| Batch::put(&report, &mut bytes));
            Batch(bytes.into())
        };
        let mut aged = batch(60);
        assert!(
            aged.iter()
                .map(|it| (it.making.age_s, it.payload))
                .eq([(60, &b"hi"[..]); 2])
        );

        aged.forget_makings();
        assert_eq!((aged.0.len(), &aged.0), (2 * 28, &batch(0).0));
    }

    #[test]
    fn a_saved_cursor_keeps_its_meaning_and_anything_else_is_refused() {
        let partly_read = Some(PartlyRead {
            until: GroupTime(90),
            last: (SessionId(0xabc), 7),
        });
        let whole = Cursor::new(ShardId(3), GroupTime(50));
        for (text, cursor) in [
            ("v1-3-50", whole),
            (
                "v1-3-50-of-00000000000000ab",
                Cursor {
                    history: 0xab,
                    ..whole
                },
            ),
            (
                "v1-3-50-of-00000000000000ab-after-2",
                Cursor {
                    history: 0xab,
                    recovery: 2,
                    ..whole
                },
            ),
            (
                "v1-3-50-for-00000000000000cd",
                Cursor {
                    list: 0xcd,
                    ..whole
                },
            ),
            ("v1-3-0-since-70", Cursor::since(ShardId(3), WallTime(70))),
            (
                "v1-3-50-90-0000000000000abc-7",
                Cursor {
                    partly_read,
                    ..whole
                },
            ),
        ] {
            assert_eq!(
                (text.parse().ok(), cursor.to_string()),
                (Some(cursor), text.into())
            );
        }
        for text in [
            "",
            "v2-3-50",
            "v1-3",
            "v1-3-50-of-",
            "v1-18446744073709551616-50",
            "v1-3-50-90",
            "v1-3-50-90-xyz-7",
        ] {
            assert!(text.parse::<Cursor>().is_err(), "{text:?}");
        }
    }
}
