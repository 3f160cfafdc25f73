//! Reads the reports of a span of time from a part whose bytes are dear.
//!
//! A part is sorted by session, so a span is a little of each session's run. This reads a row group's index, then its
//! columns of numbers, and then only those pages or [excerpts](super::excerpts) of its payloads that have a report of the
//! span. See `journal/a-span-of-the-archived-feed.md`.

use std::ops::{ControlFlow, Range};

use super::{
    Part,
    columns::{self, PAYLOAD_COLUMN},
    index::{Extent, RowGroupEntry},
    reader::{ToRead, position},
};
use crate::{Error, Key, Report};

/// Two ranges that are this close are fetched as one. It is about an excerpt, and about what a request costs.
const MAX_GAP_BYTES: u64 = 8 << 10;
/// A reader that must wait for a row group asks for what the next ones lack too, until it has reached one of these.
const REQUESTS_AHEAD: usize = 48;
const BYTES_AHEAD: u64 = 4 << 20;
const ROW_GROUPS_AHEAD: usize = 32;

pub enum Met<'a> {
    Wanted(Report<&'a [u8]>),
    /// The end of a row group, with its last key and how many of its reports were not wanted.
    Passed(Key, usize),
}

/// What a span needs of one row group.
struct Plan {
    reads: Vec<ToRead>,
    last: Option<Key>,
    unwanted: usize,
}

/// What has been asked of the source.
#[derive(Default)]
struct Asked {
    /// Those that it has yet to answer.
    requests: usize,
    bytes: u64,
}

impl Part<'_> {
    /// Shows `visit` the reports within `positions_ms`, in order of key from `from` on.
    pub fn scan_span<T>(
        &self,
        from: Key,
        positions_ms: &Range<u64>,
        mut visit: impl FnMut(Met<'_>) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T>, Error> {
        let row_groups = self.row_groups()?;
        for nth in position(&row_groups, from, |it| it.first)..row_groups.len() {
            let mut asked = Asked::default();
            let plan = self.fetch_span(&row_groups[nth], positions_ms, &mut asked);
            if matches!(plan, Err(Error::WouldBlock)) {
                for next in row_groups[nth + 1..].iter().take(ROW_GROUPS_AHEAD) {
                    if asked.requests < REQUESTS_AHEAD && asked.bytes < BYTES_AHEAD {
                        // Any other trouble is met again in its turn.
                        let _ = self.fetch_span(next, positions_ms, &mut asked);
                    }
                }
            }
            let mut plan = plan?;
            let reached = position(&plan.reads, from, |it| it.page.first);
            for read in plan.reads.drain(reached..) {
                let page = self.read_page(read)?;
                for report in (0..).map_while(|it| page.report(it)) {
                    if (report.session, report.seq) >= from
                        && positions_ms.contains(&report.position_ms)
                        && let stop @ ControlFlow::Break(_) = visit(Met::Wanted(report))
                    {
                        return Ok(stop);
                    }
                }
            }
            if let Some(last) = plan.last.filter(|it| *it >= from)
                && let stop @ ControlFlow::Break(_) = visit(Met::Passed(last, plan.unwanted))
            {
                return Ok(stop);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Once this succeeds, the source has all that the plan reads.
    fn fetch_span(
        &self,
        row_group: &RowGroupEntry,
        positions_ms: &Range<u64>,
        asked: &mut Asked,
    ) -> Result<Plan, Error> {
        self.prefetch([row_group.index], asked)?;
        let pages = self.pages_with_excerpts(row_group.index)?;
        let numbers = pages.iter().map(|(it, _)| &it.columns[..PAYLOAD_COLUMN]);
        self.prefetch(numbers.flatten().copied(), asked)?;

        let (mut reads, mut last, mut unwanted) = (Vec::new(), None, 0);
        for (page, excerpts) in pages {
            let [sessions, seqs, dates, offsets, _] = page.columns;
            let [sessions, seqs, dates, offsets] =
                [sessions, seqs, dates, offsets].map(|it| self.read(it));
            let numbers = [sessions?, seqs?, dates?, offsets?];
            let rows = columns::keys_and_positions(numbers, page.rows.into(), page.codec);
            let rows = rows.map_err(|error| Error::damaged(self.id(), error))?;
            let wanted = |rows: &[(Key, u64)]| {
                (rows.iter().filter(|(_, it)| positions_ms.contains(it))).count()
            };
            last = rows.last().map(|(key, _)| *key).or(last);
            unwanted += rows.len() - wanted(&rows);
            let (all, is_wanted) = (excerpts.len(), |it: &ToRead| {
                let held = it.excerpt.as_ref().and_then(|it| rows.get(it.0.clone()));
                held.is_none_or(|it| wanted(it) > 0)
            });
            match Vec::from_iter(excerpts.into_iter().filter(is_wanted)) {
                some if some.len() < all => reads.extend(some),
                _ => reads.extend((wanted(&rows) > 0).then_some(ToRead::whole(page))),
            }
        }
        let rest = reads.iter().flat_map(|ToRead { page, excerpt }| {
            let payloads = [page.columns[PAYLOAD_COLUMN]].into_iter();
            (payloads.chain(excerpt.as_ref().map(|it| it.1)))
                .chain(page.makings.into_iter().flatten())
        });
        self.prefetch(rest, asked)?;
        Ok(Plan {
            reads,
            last,
            unwanted,
        })
    }

    /// It tries them all before it gives [`Error::WouldBlock`], so that they are fetched together.
    fn prefetch(
        &self,
        extents: impl IntoIterator<Item = Extent>,
        asked: &mut Asked,
    ) -> Result<(), Error> {
        let mut ranges = Vec::from_iter(extents.into_iter().map(|it| it.offset..it.end()));
        ranges.retain(|it| !it.is_empty() && it.end <= self.header.indexes_offset);
        ranges.sort_unstable_by_key(|it| it.start);
        ranges.dedup_by(|next, range| {
            let is_near = next.start <= range.end + MAX_GAP_BYTES;
            range.end = range.end.max(if is_near { next.end } else { 0 });
            is_near
        });
        let mut outcome = Ok(());
        for range in ranges {
            asked.bytes += range.end - range.start;
            match self.source.prefetch(range) {
                Err(Error::WouldBlock) => {
                    (outcome, asked.requests) = (Err(Error::WouldBlock), asked.requests + 1)
                }
                fetched => fetched?,
            }
        }
        outcome
    }
}
