//! The sessions in a checkpoint, for those who read one without being its replica.

use wire::{Position, SessionId};

use super::{
    Checkpoint, State,
    session_snapshot::{decode, id_in, inherited_in},
};
use crate::Summary;

/// How far each session had got at a shard's checkpoint.
pub fn positions_at(checkpoint: &Checkpoint) -> impl Iterator<Item = (SessionId, Position)> {
    checkpoint
        .sessions
        .rows()
        .map(|row| (id_in(row), decode(row).position))
}

/// Every session at a shard's checkpoint, in order, with its name. `None` if the checkpoint is of an unknown version.
pub fn sessions_at(checkpoint: &Checkpoint) -> Option<impl Iterator<Item = (SessionId, Summary)>> {
    let state = State::decode(checkpoint.state.clone())?;
    Some(checkpoint.sessions.rows().map(move |row| {
        let id = id_in(row);
        (
            id,
            state.summary(id, &decode(row), checkpoint.sessions.name(id)),
        )
    }))
}

/// How many reports each session had when it came from the shard's parent, for those that had any.
pub fn inherited_at(checkpoint: &Checkpoint) -> impl Iterator<Item = (SessionId, u64)> {
    checkpoint
        .sessions
        .rows()
        .map(|row| (id_in(row), inherited_in(row)))
        .filter(|(_, reports)| *reports > 0)
}
