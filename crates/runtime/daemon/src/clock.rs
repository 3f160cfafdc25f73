//! The two clocks that a server is told of, and the one that it is charged by.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, SystemTime},
};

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

/// How long the calling thread has been ready to run but without a core. Zero if the kernel does not count it.
pub fn thread_wait() -> Duration {
    thread_local!(static STATS: Option<File> = File::open("/proc/thread-self/schedstat").ok());
    let mut text = [0; 64];
    let len = STATS.with(|file| file.as_ref()?.read_at(&mut text, 0).ok());
    let nanos = str::from_utf8(&text[..len.unwrap_or(0)])
        .ok()
        .and_then(|text| text.split(' ').nth(1)?.parse().ok());
    Duration::from_nanos(nanos.unwrap_or(0))
}

/// Since 1970. It may be wrong, and may step.
pub fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
