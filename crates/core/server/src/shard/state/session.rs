//! All that a shard knows about one session, and how a record changes it.

use bytes::{Buf, BufMut};
use directory::ServerId;
use keys::{GroupTime, WallTime};
use wire::{Fingerprint, Generation, MAX_REPORTS_PER_TICKET, Position};

use super::{
    Run,
    calendar::Calendar,
    entry::{Fields, Record},
};
use crate::Summary;

/// This is the replay state: only the report at `position.next` can be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
// Without padding it fits one cache line of a leader's table, together with its id and a link.
#[repr(Rust, packed)]
pub struct Session {
    pub position: Position,
    /// Of the only ticket that it accepts, and the low bits of where it stood when that was first used.
    pub generation: PackedGeneration,
    pub opened_at: u16,
    /// What the vehicle declared then.
    pub supports: u16,
    /// The only key that may handshake, if its enrolment was registered with the group.
    pub public_key: Option<Fingerprint>,
    pub revoked: bool,
    /// The server that received its last reports, or 0; and when, in seconds of group time.
    pub via: u16,
    pub heard_s: u32,
}

/// Its 52 bits, in seven bytes and not eight. The other four count how often its key serial has gone round, and stop
/// at 15, so that no number of new keys can pass for none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PackedGeneration(pub [u8; 7]);

impl PackedGeneration {
    fn set(&mut self, generation: Generation) {
        let mut rounds = self.key_replacements() & 0xf0;
        if generation.key_serial() < self.get().key_serial() {
            rounds = rounds.checked_add(0x10).unwrap_or(rounds);
        }
        let [a, b, c, d, e, f, g, _] = generation.0.to_le_bytes();
        self.0 = [a, b, c, d, e, f, g | rounds];
    }

    pub fn key_replacements(self) -> u8 {
        self.0[6]
    }

    /// How many more replacements would make `count`, unless it is the lesser. From 240 on, counts go round in sixteen.
    pub fn keys_behind(self, count: u8) -> Option<u8> {
        match self.key_replacements() {
            ours if ours.min(count) < 0xf0 => count.checked_sub(ours),
            ours => Some(count.wrapping_sub(ours) % 16).filter(|it| *it < 8),
        }
    }

    pub fn get(self) -> Generation {
        let [a, b, c, d, e, f, g] = self.0;
        Generation(u64::from_le_bytes([a, b, c, d, e, f, g & 0x0f, 0]))
    }
}

/// What a spoilt hash has taken in after the session's last report.
pub(super) const SPOILER: &[u8] = b"lost in a restore";

/// The same count, with a hash that no vehicle's reports lead to. So the vehicle erases none, and sends them under new numbers.
pub(crate) fn spoilt(position: Position) -> Position {
    Position {
        hash: position.after(SPOILER).hash,
        ..position
    }
}

impl Session {
    /// Whether a peer's count of its reports could be true. A leader would overflow as it counted on from one near the end.
    pub fn has_room_to_count(&self) -> bool {
        self.position.next < super::MAX_COUNT
    }

    /// Leaves it to the caller to carry the hash on over any reports, and to spoil it.
    #[inline]
    pub fn apply_but_for_the_hash(&mut self, record: &Record<'_>, time: GroupTime) {
        self.apply(record, time, |before, reports| Position {
            next: before.next + reports.count() as u64,
            ..before
        });
    }

    /// `judged` is a position that the leader which accepted the record worked out for this session. If the record's
    /// reports end there, they are not hashed again.
    #[inline]
    pub fn apply_judged(&mut self, record: &Record<'_>, time: GroupTime, judged: Option<Position>) {
        self.apply(record, time, |before, reports| {
            judged
                .filter(|judged| judged.next == before.next + reports.count() as u64)
                .unwrap_or_else(|| reports.fold(before, Position::after))
        });
        if let Record::SpoilHash { .. } = record {
            self.position = spoilt(self.position);
        }
    }

    /// # Panics
    /// If the record cannot follow those before it. Its leader judged it against exactly them, so
    /// this replica's state would be wrong, and to go on would spread that.
    #[inline]
    fn apply(
        &mut self,
        record: &Record<'_>,
        time: GroupTime,
        after: impl FnOnce(Position, Run<'_>) -> Position,
    ) {
        match *record {
            Record::Reports {
                session,
                first_seq,
                via,
                reports,
            } => {
                assert_eq!(
                    first_seq,
                    { self.position.next },
                    "session {session} would have a gap or a repeat"
                );
                self.position = after(self.position, reports);
                (self.via, self.heard_s) = (via.0, (time.0 / 1000) as u32);
            }
            Record::Open {
                generation,
                supports,
                ..
            } => self.open(generation, supports),
            Record::Revoke { .. } => self.revoked = true,
            Record::Register { public_key, .. } => self.public_key = Some(public_key),
            Record::ReplaceKey { public_key, .. } => {
                (self.public_key, self.revoked) = (Some(public_key), false);
                self.open(self.generation.get().for_a_new_key(), 0);
            }
            Record::Import { fields, .. } => *self = decode_fields(fields),
            // Names are kept apart, so that a session fits in a cache line.
            Record::Name { .. } => {}
            Record::SpoilHash { .. } => {}
            Record::Command(_) => unreachable!("a command is about no session"),
        }
    }

    pub fn is_on(&self, generation: Generation) -> bool {
        generation == self.generation.get()
    }

    pub fn open(&mut self, generation: Generation, supports: u16) {
        self.generation.set(generation);
        (self.opened_at, self.supports) = (self.position.next as u16, supports);
    }

    /// Whether the ticket in use may save this many more. Vehicles keep to the limit themselves, but one
    /// that did not would let a replay pass for the packet 65,536 reports later.
    pub fn has_numbers_for(&self, reports: u64) -> bool {
        u64::from((self.position.next as u16).wrapping_sub(self.opened_at)) + reports
            <= MAX_REPORTS_PER_TICKET
    }

    pub fn has_connected(&self) -> bool {
        !self.is_on(Generation::default())
    }

    /// A revocation alone does not show that a vehicle exists: one made by name goes to every shard.
    pub fn is_a_vehicles(&self) -> bool {
        ({ self.public_key }).is_some() || self.has_connected() || self.position.next > 0
    }

    /// Its last report was received no earlier than this.
    pub fn heard_from(&self) -> GroupTime {
        GroupTime(u64::from(self.heard_s) * 1000)
    }

    /// None of its reports was received after this.
    pub fn heard_by(&self) -> GroupTime {
        GroupTime(u64::from(self.heard_s) * 1000 + 999)
    }

    /// The date of its last report, rounded down, and the server that received that.
    pub fn last_heard(&self, calendar: &Calendar) -> Option<(WallTime, ServerId)> {
        let offset = calendar.offset_at(self.heard_by());
        (self.via != 0).then(|| (offset.date_at(self.heard_from()), ServerId(self.via)))
    }

    pub fn summary(&self, calendar: &Calendar) -> Summary {
        Summary {
            reports: self.position.next,
            erased: 0,
            last_heard: self.last_heard(calendar),
            connected: self.has_connected(),
            revoked: self.revoked,
            supports: self.supports,
            last_refusal: None,
            last_welcome: None,
            last_idle_packet: None,
            has_a_gateway: false,
            unconfirmed_after: None,
            name: None,
            perhaps_incomplete: false,
            alarm: None,
            key_replacements: self.generation.key_replacements(),
        }
    }
}

#[inline]
pub(super) fn encode_fields(session: &Session, rest: &mut &mut [u8]) {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::state::session_snapshot;

    #[test]
    fn the_count_of_replaced_keys_outlasts_handshakes_and_snapshots_and_never_comes_round() {
        let (mut session, mut row) = (Session::default(), [0; size_of::<session_snapshot::Row>()]);
        for count in 1..600_u32 {
            session.open(session.generation.get().for_a_new_key(), 0);
            session.open(session.generation.get().successor(count), 0);
            session_snapshot::encode(wire::SessionId(1), &session, 0, &mut row);
            session = session_snapshot::decode(&row);

            assert_eq!(u32::from(session.generation.get().key_serial()), count % 16);
            let limit = u32::from(Summary::MANY_KEY_REPLACEMENTS);
            let counted = u32::from(session.generation.key_replacements());
            assert_eq!(counted.min(limit), count.min(limit));
        }
    }
}
