//! Which range of nonces a shard's grant stands for.
//!
//! Each shard numbers its own grants in its log, and no two logs that have opened share an id. So ranges are distinct
//! as long as a range spells out both the id and the number. It has 48 bits, which is just enough for any root's.
//! A child's id is far longer, but is made of numbers that are nearly always small.

use keys::NonceRange;
use wire::{Prefix, ShardId};

use crate::split::SERIALS_A_SERIES;

/// A grant's number is a count of unsafe recoveries and then this many bits: 16 million starts of a server.
pub const GRANT_BITS: u32 = 24;

const RANGE_BITS: u32 = u16::BITS + u32::BITS;
const LENGTH_BITS: u32 = 4;

// A child's range begins with a one, and no root's does.
const _: () = assert!(Prefix::LIMIT <= 1 << 15);

/// `None` if a child's id leaves no room for so high a number. Any other shard can grant instead.
///
/// No child's code is the beginning of another's, since each number in it comes after its length. Servers of different
/// releases seal under the same keys, so this must never change.
pub fn nonce_range(shard: ShardId, grant: u32) -> Option<NonceRange> {
    let (prefix, serial) = (shard.prefix(), shard.serial());
    if shard.is_root() {
        return Some(NonceRange { prefix, grant });
    }
    let (mut code, mut room) = (1_u64, RANGE_BITS - 1);
    let (series, nth) = (serial / SERIALS_A_SERIES, serial % SERIALS_A_SERIES);
    for number in [prefix.0.into(), series, nth, (grant >> GRANT_BITS).into()] {
        let length = Some((number + 1).ilog2()).filter(|it| *it < 1 << LENGTH_BITS)?;
        room = room.checked_sub(LENGTH_BITS + length)?;
        // The length implies the leading one.
        let digits = number + 1 - (1 << length);
        code = (code << LENGTH_BITS | u64::from(length)) << length | digits;
    }
    let count = u64::from(grant % (1 << GRANT_BITS));
    let range = (count >> room == 0).then_some(code << room | count)?;
    Some(NonceRange {
        prefix: Prefix((range >> u32::BITS) as u16),
        grant: range as u32,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn granter_of(range: NonceRange) -> (ShardId, u32) {
        if range.prefix.0 < Prefix::LIMIT {
            return (range.prefix.root(), range.grant);
        }
        let bits = format!("{:016b}{:032b}", range.prefix.0, range.grant);
        let mut bits = bits.strip_prefix('1').unwrap().bytes();
        let mut read = |first: u64, length| {
            (bits.by_ref().take(length)).fold(first, |sum, bit| 2 * sum + u64::from(bit - b'0'))
        };
        let [prefix, series, nth, recoveries] = [(); 4].map(|()| {
            let length = read(0, 4);
            read(1, length as usize) - 1
        });
        let shard = ShardId::new(Prefix(prefix as u16), series * SERIALS_A_SERIES + nth);
        (shard, (recoveries << 24 | read(0, usize::MAX)) as u32)
    }

    /// Those up to `most` that are beside a power of two, where a length changes.
    fn edges(most: u64) -> impl Iterator<Item = u64> + Clone {
        let all = (1..=24).flat_map(|bits| [(1 << bits) - 2, (1 << bits) - 1, 1 << bits]);
        all.filter(move |it| *it < most).chain([most])
    }

    #[test]
    fn a_range_says_which_shard_and_grant_it_is_from_so_no_two_are_equal() {
        let mut fitted = 0;
        for prefix in edges((Prefix::LIMIT - 1).into()) {
            for series in edges(u16::MAX.into()) {
                for nth in edges(SERIALS_A_SERIES - 1) {
                    let shard =
                        ShardId::new(Prefix(prefix as u16), series * SERIALS_A_SERIES + nth);
                    for recoveries in [0, 1, 2, 3, 254, 255] {
                        for count in edges((1 << GRANT_BITS) - 1) {
                            let grant = (recoveries << GRANT_BITS | count) as u32;
                            let Some(range) = nonce_range(shard, grant) else {
                                assert!(!shard.is_root());
                                continue;
                            };
                            assert_eq!(granter_of(range), (shard, grant));
                            fitted += 1;
                        }
                    }
                }
            }
        }
        assert!(fitted > 100_000, "{fitted}");
    }

    #[test]
    fn a_childs_ranges_keep_their_format() {
        let range = nonce_range(ShardId(20007), 9).unwrap();
        assert_eq!((range.prefix.0, range.grant), (0x9801, 0x8000_0009));
    }

    #[test]
    fn a_late_child_in_a_large_group_still_has_room() {
        let shard = ShardId::new(Prefix(479), 100 * SERIALS_A_SERIES + 60);
        assert!(nonce_range(shard, 4095).is_some());
        assert_eq!(nonce_range(shard, 4096), None);
    }
}
