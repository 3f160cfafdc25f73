//! Which of a shard's histories a restore went on from, so that a disk of another can be told from it.

use std::sync::Arc;

use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::parting::parting;
use server::{Checkpoint, Gap, Loss, losses_at, state::State};

#[derive(Serialize, Deserialize)]
pub struct Line {
    /// A state that has only what tells where two logs part.
    outline: Vec<u8>,
    /// What that history had given up, and no source had.
    given_up: Vec<Gap>,
}

fn abandoned(shard: ShardId, checkpoint: &Checkpoint) -> Vec<Gap> {
    let losses = losses_at([(shard, checkpoint)].into_iter())
        .into_iter()
        .flatten();
    Vec::from_iter(losses.filter(|it| it.1 == Loss::Abandoned).map(|it| it.0))
}

impl Line {
    pub fn of(shard: ShardId, base: &Checkpoint, restored: &Checkpoint) -> Self {
        let (state, mut outline) = (State::at(base), State::new(shard));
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
        }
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
        let parted =
            State::decode(self.outline.clone().into()).and_then(|it| parting(&theirs, &it));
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
