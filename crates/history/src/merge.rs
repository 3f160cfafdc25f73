//! Merges consecutive segments into one, holding a page of each.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use crate::{
    Error, Pace, Segment,
    segment::{Page, Pages, Writer},
};

pub fn merge(inputs: Vec<Segment>, output: &mut Writer<'_>, pace: Pace<'_>) -> Result<(), Error> {
    let mut cursors = Vec::new();
    let mut heads = BinaryHeap::new();
    for input in inputs {
        let mut pages = input.into_pages()?;
        let page = pages.next_page()?.unwrap_or_default();
        heads.extend(page.key(0).map(|(session, _)| Reverse((session, cursors.len()))));
        cursors.push(Cursor { pages, page, row: 0 });
    }
    // An older input holds a session's earlier reports, so the input's number stands in for `seq` and
    // the heap is touched once a session rather than once a report.
    while let Some(mut head) = heads.peek_mut() {
        let Reverse((session, input)) = *head;
        let cursor = &mut cursors[input];
        while let Some(report) = cursor.page.report(cursor.row).filter(|report| report.session == session) {
            let written = output.push(report)?;
            if written > 0 {
                pace(written)?;
            }
            cursor.advance()?;
        }
        match cursor.page.key(cursor.row) {
            Some((next, _)) => *head = Reverse((next, input)),
            None => drop(PeekMut::pop(head)),
        }
    }
    Ok(())
}

struct Cursor {
    pages: Pages,
    page: Page,
    row: usize,
}

impl Cursor {
    fn advance(&mut self) -> Result<(), Error> {
        self.row += 1;
        if self.page.key(self.row).is_none() {
            self.page = self.pages.next_page()?.unwrap_or_default();
            self.row = 0;
        }
        Ok(())
    }
}
