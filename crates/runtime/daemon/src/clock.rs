//! The two clocks that a server is told of, and the one that it is charged by.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Monotonic time. Unlike `Instant` it counts through a suspend, or a leader could wake up believing
/// that its lease and a key's grace were still running.
pub fn now() -> Duration {
    clock_gettime(ClockId::Boottime)
        .try_into()
        .expect("time since boot is not negative")
}

/// User and system time of all this process's threads.
pub fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .expect("time spent is not negative")
}

/// Of the calling thread alone.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("time spent is not negative")
}

/// Since 1970. It may be wrong, and may step.
pub fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
