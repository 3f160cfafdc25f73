//! Asks for memory ahead of its use. A busy server's tables and logs are far larger than the cache, and
//! met one by one, each line of them would be waited for alone.

use prefetch_index::prefetch_index;

const CACHE_LINE_BYTES: usize = 64;

/// Starts to bring `items` into the cache, and returns at once.
pub(crate) fn prefetch<T>(items: &[T]) {
    let step = (CACHE_LINE_BYTES / size_of::<T>()).max(1);
    (0..items.len()).step_by(step).for_each(|index| prefetch_index(items, index));
}
