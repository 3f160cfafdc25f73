//! Reads the same part of consecutive segments as if they were one, holding a page of each.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::ControlFlow,
};

use wire::SessionId;

use crate::{
    Error, Key, Part, Report,
    segment::{Page, Pages},
};

/// Shows `visit` the reports of `inputs`, which are oldest first, in order of key from `from` on.
pub fn interleave<T>(
    inputs: &[Part<'_>],
    from: Key,
    mut visit: impl FnMut(Report<&[u8]>) -> Result<ControlFlow<T>, Error>,
) -> Result<ControlFlow<T>, Error> {
    interleave_numbered(inputs, from, |_, report| visit(report))
}

/// Likewise, with the number of the input that each report is from.
pub fn interleave_numbered<T>(
    inputs: &[Part<'_>],
    from: Key,
    visit: impl FnMut(usize, Report<&[u8]>) -> Result<ControlFlow<T>, Error>,
) -> Result<ControlFlow<T>, Error> {
    Interleaved::new(inputs, from)?.visit(visit)
}

/// For a reader that breaks off, and goes on later.
pub(crate) struct Interleaved<'a> {
    cursors: Vec<Cursor<'a>>,
    /// The next session of each input that has one, and that input's number.
    heads: BinaryHeap<Reverse<(SessionId, usize)>>,
}

impl<'a> Interleaved<'a> {
    pub fn new(inputs: &'a [Part<'a>], from: Key) -> Result<Self, Error> {
        let mut cursors = Vec::new();
        let mut heads = BinaryHeap::new();
        for input in inputs {
            let mut pages = input.pages(from)?;
            let mut cursor = Cursor {
                page: pages.next_page()?.unwrap_or_default(),
                pages,
                row: 0,
            };
            while cursor.page.key(cursor.row).is_some_and(|key| key < from) {
                cursor.advance()?;
            }
            heads.extend(
                cursor
                    .page
                    .key(cursor.row)
                    .map(|(session, _)| Reverse((session, cursors.len()))),
            );
            cursors.push(cursor);
        }
        Ok(Self { cursors, heads })
    }

    /// The report at which `visit` breaks off is the first that the next call shows.
    pub fn visit<T>(
        &mut self,
        mut visit: impl FnMut(usize, Report<&[u8]>) -> Result<ControlFlow<T>, Error>,
    ) -> Result<ControlFlow<T>, Error> {
        let Self { cursors, heads } = self;
        // An older input holds a session's earlier reports, so the input's number stands in for `seq` and
        // the heap is touched once a session rather than once a report.
        while let Some(mut head) = heads.peek_mut() {
            let Reverse((session, input)) = *head;
            let cursor = &mut cursors[input];
            while let Some(report) = cursor
                .page
                .report(cursor.row)
                .filter(|report| report.session == session)
            {
                if let stop @ ControlFlow::Break(_) = visit(input, report)? {
                    return Ok(stop);
                }
                cursor.advance()?;
            }
            match cursor.page.key(cursor.row) {
                Some((next, _)) => *head = Reverse((next, input)),
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

struct Cursor<'a> {
    pages: Pages<'a>,
    page: Page,
    row: usize,
}

impl Cursor<'_> {
    fn advance(&mut self) -> Result<(), Error> {
        self.row += 1;
        if self.page.key(self.row).is_none() {
            self.page = self.pages.next_page()?.unwrap_or_default();
            self.row = 0;
        }
        Ok(())
    }
}
