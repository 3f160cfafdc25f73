//! Queries, which go from a session's open shard up to the root, and the feed, which goes from the root down.

use crate::{
    Flaw, Scenario,
    state::{Log, LogNumber, Shard, State, below},
};

/// Follows the first session through the feed, and keeps its cursor whatever happens meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reader {
    cursor: Cursor,
    /// The sequence number that should come next.
    pub expects: u8,
    /// It has been given a report out of turn, and was not told why.
    pub is_misled: bool,
    /// It has been told that its cursor is of a shard that the group no longer has.
    pub is_refused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cursor {
    shard: LogNumber,
    /// How many of the shard's own reports lie before it.
    read: u8,
    /// The position at which the parent's feed ended.
    from: u8,
}

pub enum Answer {
    /// A bit for each report given, and the count that came with them.
    Reports {
        given: u8,
        end: u8,
    },
    Lost,
    Unavailable,
}

impl Reader {
    /// A real cursor is a time, so it lies before whatever the shard accepts after the loss.
    pub fn follow_loss(&mut self, number: LogNumber, left: &Shard) {
        if self.cursor.shard == number {
            let session = left.sessions[0];
            self.cursor.read = self.cursor.read.min(session.next - session.first);
        }
    }
}

impl Scenario {
    /// The reader after its next page, unless it has to wait.
    pub fn read_feed(&self, state: &State) -> Option<Reader> {
        let mut reader = state.reader;
        let log = &state.logs[reader.cursor.shard];
        if !self.bounds.reader || reader.is_refused {
            return None;
        }
        // A child that is merely not listed yet is of the directory's own series, or of a later one.
        let directory = state.directory();
        if directory.layout.phase(log.id).is_none()
            && log.series < directory.series
            && !self.has(Flaw::ReadersWaitForLostChildren)
        {
            reader.is_misled |= state.record.unsafe_recoveries == 0;
            return Some(Reader {
                is_refused: true,
                ..reader
            });
        }
        if !log.is_running() || !log.shard.has_opened {
            return None;
        }
        let (session, record) = (log.shard.sessions[0], state.record);
        let seq = session.first + reader.cursor.read;
        if reader.cursor.from < log.shard.inherited_until
            && !self.has(Flaw::ChildIgnoresTheCursorsPosition)
        {
            // It is told of a loss, and resumes. Only if `Ready` was lost too can the parent have taken more since.
            let passed_over = record.saved[0] & below(seq) & !below(reader.expects);
            reader.is_misled |=
                (passed_over != 0 || !record.has_lost_a_report) && !record.has_lost_directories;
            (reader.expects, reader.cursor.from) = (seq, log.shard.inherited_until);
        } else if seq < session.next {
            // A number that an unsafe recovery lost may be accepted again, and so come again.
            reader.is_misled |=
                seq > reader.expects || seq < reader.expects && !record.has_lost_a_report;
            reader.expects = seq + 1;
            reader.cursor.read += 1;
        } else {
            let close = log.shard.close?;
            reader.cursor = Cursor {
                shard: close.children[log.bucket.half_of(self.sessions[0])],
                read: 0,
                from: log.shard.end,
            };
        }
        Some(reader)
    }

    /// Asks `log` for all of a session's reports.
    pub fn query<'a>(&self, state: &'a State, mut log: &'a Log, session: usize) -> Answer {
        if !(log.is_open() || log.close().is_some() && self.has(Flaw::ParentAnswersQueries)) {
            return Answer::Unavailable;
        }
        let end = log.shard.sessions[session].next;
        let (mut given, mut wanted) = (0, end);
        loop {
            let held = log.shard.sessions[session];
            if held.next < wanted && !self.has(Flaw::QueryTrustsTheParentsCount) {
                return Answer::Lost;
            }
            given |= held.held() & below(wanted);
            wanted = wanted.min(held.first);
            match log.parent.filter(|_| wanted > 0) {
                None => return Answer::Reports { given, end },
                Some(parent) if state.logs[parent].close().is_some() => log = &state.logs[parent],
                Some(_) => return Answer::Unavailable,
            }
        }
    }
}
