//! The *session snapshot*: a shard's sessions as of a flush, in rows of one width, in order of id.

use bytes::{Buf, BufMut};
use wire::{Position, SessionId};

use super::{
    entry::{Fields, Record, Records},
    session::{Session, decode_fields, encode_fields},
};

/// An id, the session, and how many reports it had when it came from the shard's parent.
pub(super) type Row = [u8; size_of::<SessionId>() + size_of::<Fields>() + size_of::<u64>()];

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
    encode_fields(session, &mut rest);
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

/// How far each session that an entry imports had got in the shard's parent.
pub fn imported_in(entry: &[u8]) -> impl Iterator<Item = (SessionId, Position)> {
    Records::placed_in(entry).filter_map(|(_, record)| match record {
        Record::Import { session, fields } => Some((session, decode_fields(fields).position)),
        _ => None,
    })
}
