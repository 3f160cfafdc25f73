//! How the outbox and the inbox read flash that may be misread, or have a wrong bit.

use super::{FlashError, checksum};

/// Nothing is taken for damaged until it has been read this many times.
pub const READS: usize = 3;
/// Enough for one spell of misreads: a sound scan, three that it spoils each in its own way, and two that agree.
const MAX_SCANS: usize = 6;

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
