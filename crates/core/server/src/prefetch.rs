//! Asks for memory ahead of its use. A busy server's tables and logs are far larger than the cache, and
//! met one by one, each line of them would be waited for alone.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to bring `items` into the cache, and returns at once.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    prefetch_bytes(items.as_ptr().cast(), size_of_val(items));
}

/// Likewise for the memory that lies so many `places` after `item`, whether or not anything is there yet.
#[inline]
pub fn prefetch_beyond<T>(item: &T, places: usize) {
    let start = std::ptr::from_ref(item).wrapping_add(places);
    prefetch_bytes(start.cast(), size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const u8, bytes: usize) {
    for offset in (0..bytes + start.addr() % CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// Likewise for about as much as a typical report takes, from where `bytes` begin. A loop over their true length
/// would be mispredicted.
#[inline]
pub fn prefetch_report(bytes: &[u8]) {
    for line in 0..3 {
        prefetch_line(bytes.as_ptr().wrapping_add(line * CACHE_LINE_BYTES));
    }
}

/// Likewise, for only the line in which `item` begins.
#[inline]
pub fn prefetch_start<T>(item: &T) {
    prefetch_line(std::ptr::from_ref(item).cast());
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

    // SAFETY: every x86-64 processor has the instruction, and it is a hint that reads nothing.
    unsafe { _mm_prefetch(address.cast(), _MM_HINT_T0) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
