//! Readers of the feed, each held to its promise: every saved report once, and each session in order.
//!
//! They ask any server, often twice at once, and nap, so that cursors go stale across flushes and failovers.

use std::{collections::BTreeMap, time::Duration};

use keys::{GroupTime, WallTime};
use rand::{Rng, seq::IndexedRandom};
use server::{Cursor, FeedPage, Query, Refusal, Request};
use wire::{SessionId, ShardId};

use crate::{World, event_queue::ms, operator::Purpose, promises::report};

pub(crate) struct Reader {
    cursor: Cursor,
    /// The next sequence number of each session that it has seen.
    next: BTreeMap<SessionId, u64>,
    /// Whether its first page said that older reports had expired. `None` before that page.
    began_late: Option<bool>,
    pages_read: u64,
    naps_until: Duration,
    last_refusal: Option<Refusal>,
    /// An audit is waiting for it, and would take a reader that kept starting again for a feed that is stuck.
    is_awaited: bool,
}

/// What a request for a page must be checked against.
pub(crate) struct Asked {
    reader: usize,
    pages_read: u64,
    acked: BTreeMap<SessionId, u64>,
}

impl Reader {
    pub fn new(shard: ShardId) -> Self {
        let cursor = Cursor::new(shard, GroupTime(0));
        let (next, began_late, pages_read, naps_until, last_refusal, is_awaited) =
            Default::default();
        Self {
            cursor,
            next,
            began_late,
            pages_read,
            naps_until,
            last_refusal,
            is_awaited,
        }
    }

    fn start_again(&mut self) {
        *self = Self {
            pages_read: self.pages_read + 1,
            is_awaited: self.is_awaited,
            ..Self::new(self.cursor.shard)
        };
    }
}

impl World {
    /// Has one reader, at random, nap or start again or ask.
    pub(crate) fn stir_readers(&mut self) {
        let index = self.rng.random_range(0..self.readers.len());
        match self.rng.random_range(0..60) {
            0 if self.readers[index].is_awaited => {}
            0 => self.readers[index].start_again(),
            1..4 => {
                self.readers[index].naps_until =
                    self.event_queue.now + ms(self.rng.random_range(0..20_000))
            }
            _ => self.read_feed(index),
        }
    }

    fn read_feed(&mut self, index: usize) {
        let Reader {
            cursor,
            pages_read,
            naps_until,
            ..
        } = self.readers[index];
        if self.event_queue.now >= naps_until {
            let most_bytes = *[1, 500, 4000, 4000, u32::MAX]
                .choose(&mut self.rng)
                .expect("some");
            let asked = Asked {
                reader: index,
                pages_read,
                acked: self.acked_in(cursor.shard),
            };
            // As text, which is all that a real reader keeps.
            let cursor = cursor.to_string().parse().expect("it is a cursor");
            self.ask(
                Request::Query(Query::Feed { cursor, most_bytes }),
                Purpose::Feed(asked),
            );
        }
    }

    fn acked_in(&self, shard: ShardId) -> BTreeMap<SessionId, u64> {
        let sessions = self
            .fleet
            .iter()
            .map(|van| van.vehicle.session())
            .filter(|id| id.prefix().root() == shard);
        sessions
            .map(|session| (session, self.promises.acked(session)))
            .collect()
    }

    pub(crate) fn on_feed(&mut self, asked: Asked, answer: Result<FeedPage, Refusal>) {
        let has_abandoned = self.directory().layout.unsafe_recoveries.count > 0;
        let (reader, now) = (&mut self.readers[asked.reader], self.event_queue.now);
        reader.last_refusal = answer.as_ref().err().cloned();
        let page = match answer {
            _ if reader.pages_read != asked.pages_read => return,
            Ok(page) => page,
            Err(refusal) if refusal.is_transient() => return,
            Err(Refusal::ArchiveDamaged { .. }) if self.archive_url.is_some() => return,
            Err(Refusal::Expired { .. }) if self.shape.retention.is_some() => {
                return reader.start_again();
            }
            Err(Refusal::Lost { .. }) if has_abandoned => return,
            Err(refusal) => panic!("the feed refused {}: {refusal}", reader.cursor),
        };
        let began_late = *reader
            .began_late
            .get_or_insert(page.history_starts > WallTime(0));
        for found in page.reports.iter() {
            let (session, seq) = (found.session, found.seq);
            let next = reader.next.entry(session).or_insert_with(|| {
                let first = if began_late { seq } else { 0 };
                self.promises.has_expired(session, first, now);
                first
            });
            assert_eq!(
                seq, *next,
                "after {}, the feed skipped or repeated in {session}",
                reader.cursor
            );
            assert!(
                found.payload == report(session, seq),
                "the feed has wrong bytes in {session}"
            );
            self.promises.was_read(session, seq, found.received);
            self.operator.reports_fed += 1;
            *next += 1;
        }
        let has_caught_up = page.end.is_some_and(|end| page.next.from >= end);
        if has_caught_up {
            for (session, acked) in asked.acked {
                match reader.next.get(&session) {
                    None if began_late => self.promises.has_expired(session, acked, now),
                    read => assert!(
                        *read.unwrap_or(&0) >= acked,
                        "the feed ended early in {session}"
                    ),
                }
            }
        }
        let has_moved = std::mem::replace(&mut reader.cursor, page.next) != page.next;
        reader.pages_read += 1;
        if has_moved && !has_caught_up {
            self.read_feed(asked.reader);
        }
    }

    /// Runs until every reader has had all that is acknowledged now, or has found that it expired.
    pub(crate) fn audit_feed(&mut self) {
        let acked: Vec<_> = self
            .readers
            .iter()
            .map(|reader| self.acked_in(reader.cursor.shard))
            .collect();
        let mut unfinished = BTreeMap::from_iter(acked.into_iter().enumerate());
        self.run_until(Duration::from_secs(60), |world| {
            unfinished.retain(|&index, acked| {
                let read = |session| world.readers[index].next.get(session).copied().unwrap_or(0);
                let is_owed = |(session, &acked)| {
                    read(session) < acked
                        && !world
                            .promises
                            .may_have_expired(*session, acked - 1, world.now())
                };
                let is_awaited = acked.iter().any(is_owed);
                world.readers[index].is_awaited = is_awaited;
                is_awaited
            });
            for &index in unfinished.keys() {
                world.readers[index].naps_until = Duration::ZERO;
                world.read_feed(index);
            }
            let Reader {
                cursor,
                last_refusal,
                ..
            } = &world.readers[*unfinished.keys().next()?];
            Some(format!(
                "the feed is stuck at {cursor}, refused with {last_refusal:?}"
            ))
        });
    }
}
