//! Reports that one history has purged, and that another still counts.
//!
//! A shard whose log is taken back may have to make an object again from what a lost purge left. Usually it has repeated
//! that purge's erasures. If it has not, those reports are lost, though the rest of their part can be read.
//!
//! The same record serves for a part that has been salvaged [only as far as its tails go](Lack::of_the_end_of).

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use super::{Asked, Erasure, Manifest, Piece, PieceId};

/// Says that an object may be without a session's reports before `below`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lack {
    pub session: SessionId,
    pub below: u64,
    /// The erasure that took them.
    pub asked: Option<Asked>,
    /// The object did have the last of them. Otherwise `below` may be far beyond those that it had.
    pub is_exact: bool,
}

impl Lack {
    /// Says instead that a part may be without the last reports of any of its sessions. It is under the last of those, so a
    /// reader of the feed meets it after all that the part has. It needs group version 5.
    pub fn of_the_end_of(part: Piece, shard: ShardId) -> Self {
        Self {
            session: *part.sessions(shard).end(),
            below: 0,
            asked: None,
            is_exact: false,
        }
    }

    pub fn is_of_an_end(&self) -> bool {
        (self.below, self.asked, self.is_exact) == (0, None, false)
    }

    pub fn is_about(&self, session: SessionId) -> bool {
        self.session == session
            || self.is_of_an_end() && Piece::of(self.session) == Piece::of(session)
    }

    pub fn may_include(&self, session: SessionId, seq: u64) -> bool {
        self.is_about(session) && (self.is_of_an_end() || seq < self.below)
    }
}

/// What the segments of some flushes lack, though this history had not erased it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostReports {
    pub flushes: Range<u64>,
    pub lack: Lack,
}

impl Manifest {
    /// All that a part which is written now as `id` may lack, if it is made from the listed one.
    pub fn lacks_of(&self, id: PieceId) -> Vec<Lack> {
        let purged = self.erasures.all().iter().take(id.segment.purged as usize);
        let purged = purged.filter(|it| it.flushes > id.segment.first);
        let purged = purged.map(|it| Lack {
            session: it.session,
            below: it.below,
            asked: Some(it.asked),
            is_exact: false,
        });
        let lost = self.lost_reports.iter();
        let lost = lost.filter(|it| overlap(&it.flushes, &id.segment.flushes()));
        let all = purged.chain(lost.map(|it| it.lack));
        all.filter(|it| Piece::of(it.session) == id.piece).collect()
    }

    /// Whether no reader is given those reports in any case.
    pub fn has_erased(&self, lack: &Lack) -> bool {
        let known = &self.erasures.all()[..self.erasures.count_through(lack.session) as usize];
        let includes = |asked: Asked| {
            let includes_it =
                |it: &Erasure| it.session == lack.session && it.asked.includes(&asked);
            known.iter().rev().any(includes_it)
        };
        !lack.is_of_an_end() && lack.below <= self.erasures.below(lack.session)
            || lack.asked.is_some_and(includes)
    }

    /// Those of any of `flushes` that have been neither erased nor expired since.
    pub fn lost_reports_in(&self, flushes: Range<u64>) -> impl Iterator<Item = &LostReports> {
        let flushes = flushes.start.max(self.first_kept())..flushes.end;
        let all = self.lost_reports.iter();
        all.filter(move |it| overlap(&it.flushes, &flushes) && !self.has_erased(&it.lack))
    }

    /// One record serves all the segments that a purge has left without the same reports.
    pub(super) fn lose_reports(&mut self, flushes: Range<u64>, lack: Lack) {
        let first_kept = self.first_kept();
        self.lost_reports.retain(|it| it.flushes.end > first_kept);
        let is_the_same = |it: &&mut LostReports| {
            it.lack == lack && (!lack.is_of_an_end() || overlap(&it.flushes, &flushes))
        };
        match self.lost_reports.iter_mut().find(is_the_same) {
            Some(LostReports { flushes: known, .. }) => {
                *known = known.start.min(flushes.start)..known.end.max(flushes.end)
            }
            None => self.lost_reports.push(LostReports { flushes, lack }),
        }
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}
