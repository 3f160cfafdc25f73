//! How much of the limit on open files callers may take. About a quarter is always left for storage and peers.
//!
//! The kernel gives out the lowest number that is free. So whoever is kept to low numbers cannot hold more than
//! that many, and gives way when others need more. The limit is read each time, since `prlimit` can change it.

use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

pub fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// For the connections at one port that have yet to show a certificate.
pub fn for_strangers() -> usize {
    (limit() / 16).max(1) as usize
}

/// For the extra connections to peers whose packets are being lost.
pub fn for_stripes() -> usize {
    (limit() / 8) as usize
}

/// Whether a caller may keep it, beyond the few that are reserved for its key.
pub fn can_spare(socket: &impl AsRawFd) -> bool {
    (socket.as_raw_fd() as u64) < limit() / 2
}

/// Whether it may be kept for long enough to give a refusal.
pub fn can_spare_briefly(socket: &impl AsRawFd) -> bool {
    (socket.as_raw_fd() as u64) < limit() / 8 * 5
}
