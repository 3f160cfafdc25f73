//! The *session snapshot*: a shard's sessions as of a flush, in rows of one width, in order of id.

use bytes::{Buf, BufMut};
use wire::{Fingerprint, Position, SessionId};

use super::{
    entry::{Record, Records},
    session::{PackedGeneration, Session},
};

/// An id, the session, and how many reports it had when it came from the shard's parent.
pub(super) type Row = [u8; size_of::<SessionId>() + size_of::<Fields>() + size_of::<u64>()];
/// A [`Session`].
pub type Fields = [u8; 51];

pub fn rows(session_snapshot: &[u8]) -> &[Row] {
    session_snapshot.as_chunks().0
}

pub fn fields_in(row: &Row) -> &Fields {
    let after_id = &row[size_of::<SessionId>()..];
    after_id.first_chunk().expect("a row has them")
}

pub fn id_in(row: &Row) -> SessionId {
    SessionId((&row[..]).get_u64_le())
}

pub(super) fn inherited_in(row: &Row) -> u64 {
    u64::from_le_bytes(*row.last_chunk().expect("a row ends with it"))
}

#[inline]
pub(super) fn encode(id: SessionId, session: &Session, inherited: u64, row: &mut Row) {
    let mut rest = &mut row[..];
    rest.put_u64_le(id.0);
    rest.put_u64_le(session.position.next);
    rest.put_slice(&{ session.position.hash });
    rest.put_slice(&{ session.generation.0 });
    rest.put_u8(0);
    rest.put_u16_le(session.opened_at);
    rest.put_u64_le(session.public_key.map_or(0, |key| key.0.get()));
    rest.put_u8(session.revoked.into());
    rest.put_u16_le(session.via);
    rest.put_u32_le(session.heard_s);
    rest.put_u16_le(session.supports);
    rest.put_u64_le(inherited);
}

#[inline]
pub(super) fn set_hash(row: &mut Row, hash: [u8; 16]) {
    (&mut row[size_of::<SessionId>() + size_of::<u64>()..]).put_slice(&hash);
}

#[inline]
pub fn decode(row: &Row) -> Session {
    decode_fields(fields_in(row))
}

#[inline]
pub(super) fn decode_fields(fields: &Fields) -> Session {
    let mut rest = &fields[..];
    let position = Position {
        next: rest.get_u64_le(),
        hash: rest.get_u128_le().to_le_bytes(),
    };
    let [generation @ .., _] = rest.get_u64_le().to_le_bytes();
    let opened_at = rest.get_u16_le();
    let public_key = rest.get_u64_le().try_into().ok().map(Fingerprint);
    Session {
        position,
        generation: PackedGeneration(generation),
        opened_at,
        public_key,
        revoked: rest.get_u8() != 0,
        via: rest.get_u16_le(),
        heard_s: rest.get_u32_le(),
        supports: rest.get_u16_le(),
    }
}

/// How far each session that an entry imports had got in the shard's parent.
pub fn imported_in(entry: &[u8]) -> impl Iterator<Item = (SessionId, Position)> {
    Records::placed_in(entry).filter_map(|(_, record)| match record {
        Record::Import { session, fields } => Some((session, decode_fields(fields).position)),
        _ => None,
    })
}
