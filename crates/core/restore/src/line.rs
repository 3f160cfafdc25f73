//! Which of a shard's histories a restore went on from, so that a disk of another can be told from it.

use std::{ops::Range, sync::Arc};

use directory::{Object, PARTS, Piece};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::{Found, parting::parting};
use server::{Checkpoint, Gap, Loss, losses_at, state::State};

#[derive(Serialize, Deserialize)]
pub struct Line {
    /// A state that has only what tells where two logs part.
    outline: Vec<u8>,
    /// What that history had given up, and no source had.
    given_up: Vec<Gap>,
    /// Release 0.3.0 did not record it.
    #[serde(default)]
    pub(crate) kept: Kept,
}

/// Which of a history's reports the restored group has.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    /// That of the history's last report.
    pub end: GroupTime,
    pub expired_before: GroupTime,
    /// For each part, the longest runs of positions.
    runs: [Vec<Range<GroupTime>>; PARTS],
    /// At these positions, a session is without its reports below some number all the same. If that is 0, any of
    /// its part's may be missing.
    lacks: Vec<(Range<GroupTime>, SessionId, u64)>,
}

impl Kept {
    fn new(base: &State, restored: &State, damaged: &[Object]) -> Self {
        let (manifest, timeline) = (&restored.manifest, &restored.timeline);
        let runs = Piece::PARTS.map(|part| {
            let mut runs = Vec::<Range<GroupTime>>::new();
            for segment in manifest.segments().iter() {
                let is_it = |it: &Object| (it.id.segment, it.id.piece) == (segment.id, part);
                if segment.lost.contains(part) || damaged.iter().any(is_it) {
                    continue;
                }
                let positions = restored.positions_of(segment.id);
                match runs.last_mut().filter(|it| it.end >= positions.start) {
                    Some(last) => last.end = last.end.max(positions.end),
                    None => runs.push(positions),
                }
            }
            runs
        });
        let lacks = manifest.lost_reports_in(0..u64::MAX).map(|it| {
            let positions =
                timeline.start_of(it.flushes.start)..timeline.end_of(it.flushes.end - 1);
            (positions, it.lack.session, it.lack.below)
        });
        Self {
            end: base.timeline.end,
            expired_before: timeline.starts.max(restored.ledger.expire_before),
            runs,
            lacks: lacks.collect(),
        }
    }

    fn has_run(&self, part: Piece, positions: &Range<GroupTime>) -> bool {
        (self.runs[part.index()].iter())
            .any(|it| it.start <= positions.start && positions.end <= it.end)
    }

    pub fn has_all(&self, part: Piece, positions: &Range<GroupTime>) -> bool {
        let overlaps = |it: &Range<_>| it.start < positions.end && positions.start < it.end;
        self.has_run(part, positions) && !self.lacks.iter().any(|it| overlaps(&it.0))
    }

    pub fn has(
        &self,
        Found {
            session,
            seq,
            position,
            ..
        }: Found,
    ) -> bool {
        let is_lacked = |(positions, whose, below): &(Range<_>, _, _)| {
            let is_meant = match below {
                0 => Piece::of(*whose) == Piece::of(session),
                _ => *whose == session && seq < *below,
            };
            is_meant && positions.contains(&position)
        };
        self.has_run(Piece::of(session), &(position..GroupTime(position.0 + 1)))
            && !self.lacks.iter().any(is_lacked)
    }
}

fn abandoned(shard: ShardId, checkpoint: &Checkpoint) -> Vec<Gap> {
    let losses = losses_at([(shard, checkpoint)].into_iter())
        .into_iter()
        .flatten();
    Vec::from_iter(losses.filter(|it| it.1 == Loss::Abandoned).map(|it| it.0))
}

impl Line {
    /// The `damaged` objects have been copied as they were.
    pub fn of(
        shard: ShardId,
        base: &Checkpoint,
        restored: &Checkpoint,
        damaged: &[Object],
    ) -> Self {
        let (state, mut outline) = (State::at(base), State::new(shard));
        let kept = Kept::new(&state, &State::at(restored), damaged);
        outline.ledger.log_number = state.ledger.log_number;
        outline.ledger.version = state.ledger.version;
        Arc::make_mut(&mut outline.manifest).cuts = state.manifest.cuts.clone();
        outline.calendar = state.calendar;
        let (mut given_up, still_lost) = (abandoned(shard, base), abandoned(shard, restored));
        given_up.retain(|gap| {
            still_lost.iter().any(|it| {
                it.first_session <= gap.last_session
                    && gap.first_session <= it.last_session
                    && it.from < gap.until
                    && gap.from < it.until
            })
        });
        Self {
            outline: outline.encode().into(),
            given_up,
            kept,
        }
    }

    pub(crate) fn outline(&self) -> Option<State> {
        State::decode(self.outline.clone().into())
    }

    /// Tells, for a session that a replica last heard by some date, from when it may have reports that this line lost.
    pub fn losses_beside(
        &self,
        shard: ShardId,
        replica: &Checkpoint,
    ) -> impl Fn(SessionId, WallTime) -> Option<WallTime> + use<> {
        let (theirs, lost_there) = (State::at(replica), abandoned(shard, replica));
        let mut gaps = self.given_up.clone();
        gaps.retain(|it| !lost_there.contains(it));
        let parted = self.outline().and_then(|it| parting(&theirs, &it));
        if let Some(at) = parted.filter(|it| *it < theirs.timeline.end) {
            gaps.push(Gap::of_prefix(
                shard.prefix(),
                theirs.calendar.dates_of(at..theirs.timeline.end),
            ));
        }
        move |session, heard_by| {
            let its = gaps
                .iter()
                .filter(|it| (it.first_session..=it.last_session).contains(&session));
            its.map(|it| it.from).min().filter(|from| *from <= heard_by)
        }
    }
}
