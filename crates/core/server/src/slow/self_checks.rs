//! What a server can measure of itself. None of it is a verdict: its neighbours compare, and decide.

use std::time::Duration;

use directory::REPLICAS;

use super::{disk::DiskTimer, rate::Rate};
use crate::{context::Context, load::Load};

/// A loop that uses this much of a core is late because of its load. A starved one uses little.
const BUSY_SHARE: f32 = 0.75;
const CPU_WINDOW: Duration = Duration::from_millis(100);
/// An overloaded loop that shares its core never gets that much. So one that runs late is also busy if it has
/// this many datagrams and reports to handle each second, which is six times a server's share of the fleet.
const HEAVY_WORK_PER_S: f32 = 10_000.0;
/// With this share of what it sends, bulk has filled a link that lags. A link that is really slow soon has far less,
/// since bulk gives way.
const BULK_SHARE: f32 = 0.25;
/// A turn this late is no mere jitter of the scheduler.
const STARVED_AFTER: Duration = Duration::from_millis(50);
/// Both outlast the time that neighbours take to notice.
const BUSY_FOR: Duration = Duration::from_secs(2);
const STARVED_FOR: Duration = Duration::from_secs(1);

pub(crate) struct SelfChecks {
    pub disk: DiskTimer,
    /// When the present window began, and the CPU time then.
    cpu_window: Option<(Duration, Duration)>,
    busy_until: Duration,
    work: Rate,
    sent: Rate,
    bulk_sent: Rate,
    turn_due: Option<Duration>,
    starved_until: Duration,
}

impl SelfChecks {
    pub fn new() -> Self {
        let (cpu_window, busy_until, turn_due, starved_until) = Default::default();
        let [work, sent, bulk_sent] = [(); 3].map(|()| Rate::over(Duration::from_secs(1)));
        Self {
            disk: DiskTimer::new(),
            cpu_window,
            busy_until,
            work,
            sent,
            bulk_sent,
            turn_due,
            starved_until,
        }
    }

    /// `cpu` is all that the thread which drives the server has used.
    pub fn used_cpu(&mut self, cpu: Duration, now: Duration) {
        let (began, cpu_then) = *self.cpu_window.get_or_insert((now, cpu));
        if now >= began + CPU_WINDOW {
            self.cpu_window = Some((now, cpu));
            if cpu.saturating_sub(cpu_then) >= (now - began).mul_f32(BUSY_SHARE) {
                self.busy_until = now + BUSY_FOR;
            }
        }
    }

    /// Call it every tick.
    pub(super) fn count_work(&mut self, cx: &Context, load: &Load) {
        self.work.update(
            load.counters.datagrams + load.reports_applied / REPLICAS as u64,
            cx.now,
        );
        self.sent.update(load.counters.frame_bytes_sent, cx.now);
        self.bulk_sent.update(load.bulk_bytes, cx.now);
    }

    pub fn ended_turn(&mut self, next_due: Duration, now: Duration) {
        if self
            .turn_due
            .replace(next_due.max(now))
            .is_some_and(|due| now > due + STARVED_AFTER)
        {
            self.starved_until = now + STARVED_FOR;
        }
    }

    pub(super) fn is_busy(&self, now: Duration) -> bool {
        now < self.busy_until
            || self.work.per_s >= HEAVY_WORK_PER_S && self.is_starved(now)
            || self.bulk_sent.per_s > BULK_SHARE * self.sent.per_s
    }

    /// Its loop has lately run late, or is doing so now.
    pub(super) fn is_starved(&self, now: Duration) -> bool {
        now < self.starved_until || self.turn_due.is_some_and(|due| now > due + STARVED_AFTER)
    }
}
