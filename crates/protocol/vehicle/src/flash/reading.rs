//! How the outbox and the inbox read flash that may be misread, or have a wrong bit.

use super::{Flash, FlashError, checksum};

/// Nothing is taken for damaged until it has been read this many times.
pub const READS: usize = 3;
/// Enough for one spell of misreads: a sound scan, three that it spoils each in its own way, and two that agree.
const MAX_SCANS: usize = 6;
/// About as long as a checkpoint. Eight fill the least sector.
const PATTERN_BYTES: usize = 256;
const PATTERNS: u32 = 8;
const FIRST_SEED: u32 = 41;

/// Has `read` fill `bytes`, which end in a checksum of `N`. Says whether a bit was wrong, or gives `None` for worse.
pub fn checked<const N: usize>(
    salt: u64,
    bytes: &mut [u8],
    read: impl Fn(&mut [u8]),
) -> Option<bool> {
    (0..READS).find_map(|_| {
        read(bytes);
        let is_wrong = !checksum::holds::<N>(salt, bytes);
        (!is_wrong || checksum::correct::<N>(salt, bytes)).then_some(is_wrong)
    })
}

/// What two scans in a row have found.
pub fn agreed<T: Copy + PartialEq>(mut scan: impl FnMut() -> T) -> Result<T, FlashError> {
    let mut last = None;
    let agreed = (0..MAX_SCANS).find_map(|_| {
        let found = scan();
        last.replace(found).filter(|last| *last == found)
    });
    agreed.ok_or(FlashError::Unsteady)
}

/// Each 16 bytes are followed by their complement, so every line of a bus takes both values.
///
/// It also fills the unused part of a record that would be mostly zeros. Or a chip with a line stuck low could show that
/// record and hide the later ones.
pub fn fill_with_pattern(bytes: &mut [u8], seed: u8) {
    for (at, byte) in bytes.iter_mut().enumerate() {
        *byte = (73 * (at & !16) + usize::from(seed)) as u8 ^ [0, 0xff][at / 16 % 2];
    }
}

/// Whether the sector at `address` begins as [`answers`] leaves it.
pub fn was_tested(flash: &impl Flash, address: u32) -> bool {
    let (mut found, mut pattern) = ([0; 32], [0; 32]);
    flash.read(address, &mut found);
    fill_with_pattern(&mut pattern, FIRST_SEED as u8);
    found == pattern
}

/// Erases the sector at `address`, and says whether the chip reads well enough to show a record that it holds elsewhere.
///
/// Worn cells spoil only their own places, and always alike. A fault of the bus spoils every place, or each read in its own
/// way. So one of several patterns must read back exactly, and all must read the same twice.
#[inline(never)] // Its buffers must not stay on the stack of its callers.
pub fn answers(flash: &mut impl Flash, address: u32) -> bool {
    let pattern = |nth: u32| {
        let mut bytes = [0; PATTERN_BYTES];
        // Every other is the complement of the last, so that one passes a bad bit line.
        let (seed, flipped) = (FIRST_SEED + 37 * (nth / 2), [0, 0xff][nth as usize % 2]);
        fill_with_pattern(&mut bytes, seed as u8);
        (bytes.iter_mut()).for_each(|it| *it ^= flipped);
        bytes
    };
    let place = |nth| address + nth * PATTERN_BYTES as u32;
    flash.erase(address);
    (0..PATTERNS).for_each(|nth| flash.write(place(nth), &pattern(nth)));
    let (mut found, mut again, mut is_any_exact) = ([0; _], [0; PATTERN_BYTES], false);
    let is_steady = (0..PATTERNS).all(|nth| {
        flash.read(place(nth), &mut found);
        // In two parts, or a fault at one place in every read would pass for a worn cell.
        flash.read(place(nth), &mut again[..1]);
        flash.read(place(nth) + 1, &mut again[1..]);
        is_any_exact |= found == pattern(nth);
        found == again
    });
    is_steady && is_any_exact
}
