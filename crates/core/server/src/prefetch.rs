//! Asks for memory ahead of its use. A busy server's tables and logs are far larger than the cache, and
//! met one by one, each line of them would be waited for alone.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to bring `items` into the cache, and returns at once.
pub fn prefetch<T>(items: &[T]) {
    let start = items.as_ptr().cast::<u8>();
    for offset in
        (0..size_of_val(items) + start.addr() % CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES)
    {
        prefetch_line(start.wrapping_add(offset));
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
