//! What a server can measure of itself. None of it is a verdict: its neighbours compare, and decide.

use std::time::Duration;

use super::{OUTAGE, disk::DiskTimer, rate::Rate, starvation::CpuTime, swamp::Swamp};
use crate::{context::Context, load::Load};

/// A loop that uses this much of a core is late because of its load. A starved one uses little.
const BUSY_SHARE: f32 = 0.75;
const CPU_WINDOW: Duration = Duration::from_millis(100);
/// An overloaded loop that shares its core never gets that much. So one that runs late is also busy if it gets this
/// many times the datagrams that it has usually handled on time.
const SWAMPED_AT: f32 = 2.0;
const USUAL_OVER: Duration = Duration::from_secs(3600);
/// After an outage it has all of that time's work to catch up on. One that follows another within this is no excuse.
const OUTAGES_RECUR_WITHIN: Duration = Duration::from_secs(30);
/// With this share of what it sends, bulk has filled a link that lags. A link that is really slow soon has far less,
/// since bulk gives way.
const BULK_SHARE: f32 = 0.25;
/// A turn this late is no mere jitter of the scheduler.
const STALLING_AFTER: Duration = Duration::from_millis(50);
/// Both outlast the time that neighbours take to notice.
const BUSY_FOR: Duration = Duration::from_secs(2);
const STALLING_FOR: Duration = Duration::from_secs(1);
/// A loop is halting once it has spent this much longer waiting for a core than not, with no load to explain that. It takes
/// several stalls, since each counts for at most a third of it.
const HALTING_AFTER: Duration = Duration::from_millis(900);

pub(crate) struct SelfChecks {
    pub disk: DiskTimer,
    pub swamp: Swamp,
    /// Copies of history are bulk too, but are in no frame.
    pub copied_bytes: u64,
    /// As last read.
    pub(super) cpu: CpuTime,
    /// When the present window began, and the CPU time then.
    cpu_window: Option<(Duration, Duration)>,
    busy_until: Duration,
    pub(super) datagrams: Rate,
    usual_datagrams: Rate,
    resumed_at: Option<Duration>,
    sent: Rate,
    bulk_sent: Rate,
    turn_due: Option<Duration>,
    stalling_until: Duration,
    /// Its balance towards [`HALTING_AFTER`], and when that was last reckoned.
    halted: (Duration, Duration),
    /// The lag that its [output](super::output) explains.
    pub(super) queue: Duration,
}

impl SelfChecks {
    pub fn new() -> Self {
        let (cpu_window, busy_until, turn_due, stalling_until) = Default::default();
        let [datagrams, sent, bulk_sent] = [(); 3].map(|()| Rate::over(Duration::from_secs(1)));
        Self {
            disk: DiskTimer::new(),
            swamp: Swamp::default(),
            copied_bytes: 0,
            cpu: CpuTime::default(),
            cpu_window,
            busy_until,
            datagrams,
            usual_datagrams: Rate::over(USUAL_OVER),
            resumed_at: None,
            sent,
            bulk_sent,
            turn_due,
            stalling_until,
            halted: Default::default(),
            queue: Duration::ZERO,
        }
    }

    pub fn on_cpu_time(&mut self, time: CpuTime, now: Duration) {
        let (balance, then) = self.halted;
        let waited = time.waited.saturating_sub(self.cpu.waited) * (!self.is_busy(now)).into();
        let balance = balance.saturating_sub(now.saturating_sub(then + waited));
        let balance = HALTING_AFTER.min(balance + waited.min(HALTING_AFTER / 3));
        (self.cpu, self.halted) = (time, (balance, now));
        let cpu = time.used;
        let (began, cpu_then) = *self.cpu_window.get_or_insert((now, cpu));
        if now >= began + CPU_WINDOW {
            self.cpu_window = Some((now, cpu));
            if cpu.saturating_sub(cpu_then) >= (now - began).mul_f32(BUSY_SHARE) {
                self.busy_until = self.busy_until.max(now + BUSY_FOR);
            }
        }
    }

    /// Call it every tick.
    pub(super) fn count_work(&mut self, cx: &Context, load: &Load) {
        self.swamp.tick(load.shedder.waited());
        let datagrams = load.counters.datagrams;
        self.datagrams.update(datagrams, cx.now);
        // Time out of the routes says nothing of what is usual.
        match self.is_stalling(cx.now) || self.datagrams.per_s < 1.0 {
            true => self.usual_datagrams.skip(datagrams, cx.now),
            false => self.usual_datagrams.update(datagrams, cx.now),
        }
        self.sent
            .update(load.counters.frame_bytes_sent + self.copied_bytes, cx.now);
        self.bulk_sent
            .update(load.bulk_bytes + self.copied_bytes, cx.now);
    }

    pub fn ended_turn(&mut self, next_due: Duration, now: Duration) {
        let late_by = self.late_by(now);
        if late_by > STALLING_AFTER {
            self.stalling_until = now + STALLING_FOR;
        }
        if self.is_resuming(now) {
            self.busy_until = now + BUSY_FOR + late_by.min(BUSY_FOR);
        }
        if late_by > OUTAGE {
            self.resumed_at = Some(now);
        }
        self.turn_due = Some(next_due.max(now));
    }

    fn late_by(&self, now: Duration) -> Duration {
        now.saturating_sub(self.turn_due.unwrap_or(now))
    }

    fn is_resuming(&self, now: Duration) -> bool {
        self.late_by(now) > OUTAGE
            && self
                .resumed_at
                .is_none_or(|at| now > at + OUTAGES_RECUR_WITHIN)
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        now < self.busy_until
            || self.is_resuming(now)
            || self.has_unusual_load() && self.is_stalling(now)
            || self.is_sending_bulk()
    }

    pub(super) fn has_unusual_load(&self) -> bool {
        self.datagrams.per_s > SWAMPED_AT * self.usual_datagrams.per_s.max(1.0)
    }

    pub fn is_sending_bulk(&self) -> bool {
        self.bulk_sent.per_s > BULK_SHARE * self.sent.per_s
    }

    pub(super) fn is_halting(&self) -> bool {
        self.halted.0 == HALTING_AFTER
    }

    /// Its loop has lately run late, or is doing so now.
    pub(super) fn is_stalling(&self, now: Duration) -> bool {
        now < self.stalling_until || self.turn_due.is_some_and(|due| now > due + STALLING_AFTER)
    }
}
