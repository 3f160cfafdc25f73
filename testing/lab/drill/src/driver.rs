//! What driving a load takes, whoever runs the servers: a router's settings, and progress.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use load::{Phase, Progress, Remote};
use workload::{Action, Workload};

use crate::host::Usage;

/// What one of the router's threads forwards, acks included, with room to catch up after a stall of the machine.
const REPORTS_PER_S_PER_ROUTER_THREAD: f64 = 50_000.0;
/// After a fault every vehicle retries, collects a key or shakes hands within a few seconds, whatever its
/// usual rate. A router that fell behind then would be a fault that the workload does not name.
const TROUBLED_VEHICLES_PER_ROUTER_THREAD: usize = 25_000;
const MAX_ROUTER_THREADS_FOR_TROUBLE: usize = 8;
const MAX_ROUTER_THREADS: usize = 16;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

pub fn fit_router(config: &mut router::Config, workload: &Workload) -> anyhow::Result<()> {
    config.converge_ms = workload.cluster.converge.as_millis().try_into()?;
    let in_site = workload.cluster.converge_in_site;
    config.converge_in_site_ms = in_site.map(|it| it.as_millis().try_into()).transpose()?;
    config.further = Vec::from_iter(workload.cluster.announcers().map(|sites| router::Further {
        listen: (config.listen.ip(), 0).into(),
        sites: sites.into_iter().map(router::Site).collect(),
    }));
    let has_backlogs = workload
        .events
        .iter()
        .any(|event| matches!(event.action, Action::Offline { .. }));
    config.bulk_listen = has_backlogs.then(|| (config.listen.ip(), 0).into());
    let rates = workload
        .groups
        .iter()
        .map(|group| group.vehicles.len() as f64 / group.period.as_secs_f64());
    let wanted = (rates.sum::<f64>() / REPORTS_PER_S_PER_ROUTER_THREAD).round() as usize;
    let troubled = if workload.events.is_empty() {
        0
    } else {
        workload.vehicle_count() as usize
    };
    let for_trouble = troubled.div_ceil(TROUBLED_VEHICLES_PER_ROUTER_THREAD);
    let wanted = wanted.max(for_trouble.min(MAX_ROUTER_THREADS_FOR_TROUBLE));
    config.threads = wanted.clamp(
        1,
        thread::available_parallelism()?
            .get()
            .min(MAX_ROUTER_THREADS),
    );
    Ok(())
}

/// Prints how the load is getting on for as long as `work` takes. Times count from `zero`.
pub fn with_progress<T>(remote: &Remote, zero: Instant, work: impl FnOnce() -> T) -> T {
    let (working, done) = mpsc::sync_channel::<()>(0);
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut before = remote.progress();
            while done.recv_timeout(PROGRESS_EVERY) == Err(RecvTimeoutError::Timeout) {
                let now = remote.progress();
                eprintln!(
                    "{:5.0} s  {}",
                    zero.elapsed().as_secs_f64(),
                    describe(remote.phase(), before, now)
                );
                before = now;
            }
        });
        let outcome = work();
        drop(working);
        outcome
    })
}

/// Says how long each stage of a run took, and what the driver's own process used in it.
pub struct Stopwatch(Instant, Duration);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Instant::now(), Usage::own().cpu)
    }

    pub fn lap(&mut self, stage: &str) {
        let Self(began, cpu) = std::mem::replace(self, Self::start());
        eprintln!(
            "{stage} took {:.1} s; the driver used {:.1} s of CPU, and has held {} MiB",
            began.elapsed().as_secs_f64(),
            self.1.saturating_sub(cpu).as_secs_f64(),
            Usage::own().peak_rss_bytes >> 20,
        );
    }
}

fn describe(phase: Phase, before: Progress, now: Progress) -> String {
    match phase {
        Phase::Enrolling => format!("{} vehicles enrolled", now.enrolled),
        Phase::Handshaking => format!("{} vehicles have shaken hands", now.handshakes),
        Phase::Ready => "waiting for time 0".to_owned(),
        Phase::Running | Phase::Draining => format!(
            "{} acks/s, {} reports queued, {} of {} queries failed, worst driver lag {:.0?}{}",
            (now.acked - before.acked) / PROGRESS_EVERY.as_secs(),
            now.queued(),
            now.query_errors,
            now.queries,
            now.worst_lag,
            if phase == Phase::Draining {
                " (draining)"
            } else {
                ""
            },
        ),
        Phase::Auditing | Phase::Done => format!("{} vehicles read back", now.audited),
    }
}
