//! Follows one query for a session's reports from its open shard to the ancestor that has them.
//!
//! Each step is one call to one shard, and all of them share the query's deadline. See `shard/read/lineage.rs`.

use std::collections::BTreeSet;

use directory::LogId;
use wire::{SessionId, ShardId};

use crate::{
    Answer, Page, Query, Refusal, Start,
    messages::{Call, Inherited},
};

/// A page of the latest reports goes on across splits until it is this large.
const JOIN_PAGES_BELOW_BYTES: usize = 64 << 10;

pub(super) struct Trail {
    /// The shard that was open when last asked, and the count that it first gave.
    open_shard: ShardId,
    end: u64,
    session: SessionId,
    start: Start,
    limit: u32,
    /// What an ancestor has been asked for. `None` while it is the open shard's turn.
    asked: Option<Inherited>,
    /// The page so far.
    page: Page,
}

pub(super) enum Step {
    Call(ShardId, Call),
    CallEach(BTreeSet<LogId>, Call),
    Finish(Result<Answer, Refusal>),
}

impl Trail {
    /// For when `shard` is the first to send `call` on to its parent.
    pub fn begin(call: &Call, shard: ShardId, end: u64) -> Option<Self> {
        let Call::Query(Query::Reports {
            session,
            start,
            limit,
        }) = *call
        else {
            return None;
        };
        Some(Self {
            open_shard: shard,
            end,
            session,
            start,
            limit: limit.min(Query::PAGE_REPORTS),
            asked: None,
            page: Page {
                reports: Vec::new(),
                end,
                kept_from: None,
                erased: false,
                perhaps_incomplete: false,
                unconfirmed_after: None,
            },
        })
    }

    /// Only the open shard knows these, so they stand whatever its ancestors say.
    pub fn flag(&mut self, perhaps_incomplete: bool, unconfirmed_after: Option<keys::WallTime>) {
        self.page.perhaps_incomplete |= perhaps_incomplete;
        self.page.unconfirmed_after = self.page.unconfirmed_after.or(unconfirmed_after);
    }

    pub fn on_sent_to_parent(
        &mut self,
        by: ShardId,
        parent: ShardId,
        wanted: Inherited,
        erased: Option<u64>,
    ) -> Step {
        if erased.is_some() && !self.page.reports.is_empty() {
            return self.finish();
        } else if erased.is_some() {
            (self.page.kept_from, self.page.erased) = (erased, true);
        }
        if self.asked.replace(wanted).is_none() {
            self.open_shard = by;
        }
        Step::Call(parent, Call::Inherited(wanted))
    }

    pub fn on_answer(&mut self, answer: Result<Answer, Refusal>) -> Step {
        let asked = self.asked.take();
        let next = self.page.reports.last().map(|report| report.seq + 1);
        let page = match answer {
            Ok(Answer::Reports(page)) if next.is_none() || page.kept_from.is_none() => page,
            // What has been gathered is a page by itself, and the query for the next will meet this again.
            _ if next.is_some() => return self.finish(),
            other => return Step::Finish(other),
        };
        self.page.kept_from = page.kept_from.or(self.page.kept_from);
        self.page.erased |= page.erased;
        self.flag(page.perhaps_incomplete, page.unconfirmed_after);
        let before_end = page.reports.into_iter().filter(|it| it.seq < self.end);
        self.page.reports.extend(before_end);
        let Some(asked) = asked else {
            return self.finish();
        };
        match (self.page.reports.last(), page.kept_from) {
            // All that this ancestor had has expired or been erased.
            (None, Some(first)) => self.ask_again_from(first),
            // Whoever asks for the last few expects them in one page, wherever a split fell among them.
            (Some(last), _) if last.seq + 1 == asked.until && self.wants_more() => {
                self.ask_again_from(asked.until)
            }
            _ => self.finish(),
        }
    }

    fn wants_more(&self) -> bool {
        let reports = &self.page.reports;
        matches!(self.start, Start::Last(_))
            && reports.len() < self.limit as usize
            && reports.last().is_some_and(|last| last.seq + 1 < self.end)
            && reports.iter().map(|it| it.payload.len()).sum::<usize>() < JOIN_PAGES_BELOW_BYTES
    }

    fn ask_again_from(&self, seq: u64) -> Step {
        let room = self.limit.saturating_sub(self.page.reports.len() as u32);
        let query = Query::Reports {
            session: self.session,
            start: Start::From(seq),
            limit: room.min(self.end.saturating_sub(seq).try_into().unwrap_or(u32::MAX)),
        };
        Step::Call(self.open_shard, Call::Query(query))
    }

    fn finish(&mut self) -> Step {
        Step::Finish(Ok(self.take_page()))
    }

    /// For when time is up.
    pub fn page_so_far(mut self) -> Option<Answer> {
        (!self.page.reports.is_empty()).then(|| self.take_page())
    }

    fn take_page(&mut self) -> Answer {
        Answer::Reports(Page {
            reports: std::mem::take(&mut self.page.reports),
            end: self.end.max(self.page.kept_from.unwrap_or(0)),
            kept_from: self.page.kept_from,
            erased: self.page.erased,
            perhaps_incomplete: self.page.perhaps_incomplete,
            unconfirmed_after: self.page.unconfirmed_after,
        })
    }
}
