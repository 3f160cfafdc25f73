//! The *session snapshot*: a shard's sessions as of a flush, in rows of one width, in order of id.

use bytes::{Buf, BufMut};
use wire::{Fingerprint, Generation, Position, SessionId};

use super::session::{PackedGeneration, Session};
use crate::Checkpoint;

pub(super) type Row = [u8; size_of::<SessionId>() + size_of::<Fields>()];
/// A row after its id.
pub type Fields = [u8; 51];

pub fn rows(session_snapshot: &[u8]) -> &[Row] {
    session_snapshot.as_chunks().0
}

pub fn fields_in(row: &Row) -> &Fields {
    row.last_chunk().expect("a row ends with them")
}

pub fn id_in(row: &Row) -> SessionId {
    SessionId((&row[..]).get_u64_le())
}

#[inline]
pub(super) fn encode(id: SessionId, session: &Session, row: &mut Row) {
    let mut rest = &mut row[..];
    rest.put_u64_le(id.0);
    rest.put_u64_le(session.position.next);
    rest.put_slice(&{ session.position.hash });
    rest.put_u64_le(session.generation.get().0);
    rest.put_u16_le(session.opened_at);
    rest.put_u64_le(session.public_key.map_or(0, |key| key.0.get()));
    rest.put_u8(session.revoked.into());
    rest.put_u16_le(session.via);
    rest.put_u32_le(session.heard_s);
    rest.put_u16_le(session.supports);
}

#[inline]
pub(super) fn decode(row: &Row) -> Session {
    decode_fields(fields_in(row))
}

#[inline]
pub(super) fn decode_fields(fields: &Fields) -> Session {
    let mut rest = &fields[..];
    let position = Position {
        next: rest.get_u64_le(),
        hash: rest.get_u128_le().to_le_bytes(),
    };
    let (generation, opened_at) = (Generation(rest.get_u64_le()), rest.get_u16_le());
    let public_key = rest.get_u64_le().try_into().ok().map(Fingerprint);
    Session {
        position,
        generation: PackedGeneration::new(generation),
        opened_at,
        public_key,
        revoked: rest.get_u8() != 0,
        via: rest.get_u16_le(),
        heard_s: rest.get_u32_le(),
        supports: rest.get_u16_le(),
    }
}

/// How far each session had got at a shard's checkpoint.
pub fn positions_at(checkpoint: &Checkpoint) -> impl Iterator<Item = (SessionId, Position)> {
    rows(&checkpoint.session_snapshot)
        .iter()
        .map(|row| (id_in(row), decode(row).position))
}
