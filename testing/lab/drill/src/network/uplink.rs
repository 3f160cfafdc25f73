//! A server's way out to the network, which can be made late and narrow.
//!
//! Its connections are spread over several relay processes, and its datagrams pass through the drill's
//! own. They must share one queue, so that lives in a file which all of them map.

use std::{
    fs::{self, File},
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::Context;
use memmap2::MmapRaw;
use rustix::time::{ClockId, clock_gettime};
use workload::SlowNet;

/// A queue this long is full.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

pub struct Uplink(MmapRaw);

#[repr(C)]
struct Shared {
    delay_ns: AtomicU64,
    /// 0 for no limit.
    bytes_per_s: AtomicU64,
    /// When all that is queued will have been sent.
    idle_at_ns: AtomicU64,
}

impl Uplink {
    /// One that holds nothing back.
    pub fn create(file: &Path) -> anyhow::Result<Self> {
        fs::write(file, [0; size_of::<Shared>()])?;
        Self::open(file)
    }

    pub fn open(file: &Path) -> anyhow::Result<Self> {
        let mapped = File::options()
            .read(true)
            .write(true)
            .open(file)
            .and_then(|it| MmapRaw::map_raw(&it));
        mapped
            .map(Self)
            .with_context(|| format!("cannot map {}", file.display()))
    }

    pub fn set(&self, SlowNet { delay, mbit_s }: SlowNet) {
        let bytes_per_s = mbit_s.map_or(0, |mbit_s| (mbit_s * 1e6 / 8.0).ceil() as u64);
        self.shared()
            .delay_ns
            .store(delay.as_nanos() as u64, Relaxed);
        self.shared().bytes_per_s.store(bytes_per_s, Relaxed);
    }

    pub fn is_narrow(&self) -> bool {
        self.shared().bytes_per_s.load(Relaxed) > 0
    }

    /// How long until the queue has room, if it is full.
    pub fn full_for(&self) -> Option<Duration> {
        let backlog_ns = self
            .shared()
            .idle_at_ns
            .load(Relaxed)
            .saturating_sub(now_ns());
        Duration::from_nanos(backlog_ns).checked_sub(MAX_BACKLOG)
    }

    /// Queues this many bytes, and returns how much later than usual they arrive.
    pub fn send(&self, bytes: usize) -> Duration {
        let (
            Shared {
                delay_ns,
                bytes_per_s,
                idle_at_ns,
            },
            now,
        ) = (self.shared(), now_ns());
        let sending_ns = (bytes as u64 * 1_000_000_000)
            .checked_div(bytes_per_s.load(Relaxed))
            .unwrap_or(0);
        let sent_at = |idle_at: u64| idle_at.max(now) + sending_ns;
        let (Ok(before) | Err(before)) =
            idle_at_ns.fetch_update(Relaxed, Relaxed, |it| Some(sent_at(it)));
        Duration::from_nanos(sent_at(before) - now + delay_ns.load(Relaxed))
    }

    #[expect(unsafe_code)]
    fn shared(&self) -> &Shared {
        // SAFETY: the mapping is page-aligned, as long as `Shared`, and lives as long as `self`. Any
        // bytes are a valid `Shared`, and other processes touch it only with atomic operations.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

/// Unlike an `Instant`, this means the same in every process.
fn now_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}
