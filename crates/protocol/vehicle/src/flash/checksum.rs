//! Checksums that can also find one wrong bit, which is how flash usually begins to fail.
//!
//! A CRC is linear: what a wrong bit does to it depends only on how far that bit is from the end. With 64
//! bits, worse damage to the longest report passes for one wrong bit once in 2^51 times.

use crc::{CRC_64_XZ, Crc};

static CRC: Crc<u64> = Crc::<u64>::new(&CRC_64_XZ);

/// Fills the last `N` bytes with the checksum of the rest. It holds only under the same `salt`.
pub fn write<const N: usize>(salt: u64, bytes: &mut [u8]) {
    let (data, checksum) = bytes.split_at_mut(bytes.len() - N);
    checksum.copy_from_slice(&of(salt, data).to_le_bytes()[..N]);
}

pub fn holds<const N: usize>(salt: u64, bytes: &[u8]) -> bool {
    syndrome::<N>(salt, bytes) == 0
}

/// Says whether just one bit was wrong, and puts it right.
pub fn correct<const N: usize>(salt: u64, bytes: &mut [u8]) -> bool {
    let syndrome = syndrome::<N>(salt, bytes);
    if syndrome.is_power_of_two() {
        return true; // It is in the checksum itself.
    }
    let mut effect = 1_u64;
    for bit in (0..8 * (bytes.len() - N)).rev() {
        effect = (effect >> 1) ^ ((effect & 1) * CRC_64_XZ.poly.reverse_bits());
        if low::<N>(effect) == syndrome {
            bytes[bit / 8] ^= 1 << (bit % 8);
            return true;
        }
    }
    false
}

fn syndrome<const N: usize>(salt: u64, bytes: &[u8]) -> u64 {
    let (data, checksum) = bytes.split_at(bytes.len() - N);
    let mut stored = [0; 8];
    stored[..N].copy_from_slice(checksum);
    low::<N>(of(salt, data)) ^ u64::from_le_bytes(stored)
}

fn low<const N: usize>(value: u64) -> u64 {
    value & (u64::MAX >> (64 - 8 * N))
}

fn of(salt: u64, data: &[u8]) -> u64 {
    let mut digest = CRC.digest();
    digest.update(&salt.to_le_bytes());
    digest.update(data);
    digest.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check<const N: usize>(length: usize) {
        let mut good = Vec::from_iter((0..length + N).map(|at| (at * 7) as u8));
        write::<N>(1, &mut good);
        let flipped = |bytes: &[u8], bit: usize| {
            let mut bytes = bytes.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        for bit in 0..8 * good.len() {
            let mut bad = flipped(&good, bit);
            for second in (0..bit).rev().take(96) {
                assert!(length > 8 || !correct::<N>(1, &mut flipped(&bad, second)));
            }
            assert!(!holds::<N>(1, &bad) && correct::<N>(1, &mut bad));
            assert_eq!(bad[..length], good[..length]);
        }
    }

    #[test]
    fn any_one_bit_is_corrected_and_no_two_in_a_header_are_taken_for_one() {
        check::<4>(8);
        check::<8>(1024);
    }
}
