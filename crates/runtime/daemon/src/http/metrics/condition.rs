//! The metrics of a server's health, keys, clock and host.

use directory::Phase;
use health::{Claim, Doubt, Roles, Standing};
use keys::WallTime;
use prometheus::{GaugeVec, Opts};
use server::{Health, ServerStatus, Slowness};

use super::page::{Page, label, word};
use crate::{clock, http::call::Snapshot};

impl Page {
    /// This server's share of the assessment that `wrenfield status` gives.
    pub fn claims(
        &self,
        Snapshot {
            status,
            directory,
            logs,
            replicas,
            date,
            ..
        }: &Snapshot,
    ) {
        let set = |gauges: &GaugeVec, subject: &[&str], claim: Claim, doubts: &[Doubt]| {
            for standing in Standing::ALL {
                let (labels, is_so) = (
                    [word(&claim), word(&standing)],
                    Standing::of(claim, doubts) == standing,
                );
                gauges
                    .with_label_values(&[subject, &[&labels[0], &labels[1]]].concat())
                    .set(is_so.into());
            }
        };
        let help = "1 for how the claim stands. Only a leader can say more than unproven.";
        let of_logs = self.add(GaugeVec::new(
            Opts::new("log_claim", help),
            &["log", "claim", "standing"],
        ));
        let roles = Roles::new(
            &directory.layout,
            logs.iter().map(|(log, seen)| (*log, seen)),
        );
        for (log, seen) in logs {
            let role = roles.of(*log);
            let mut doubts = health::judge_log(
                (*log, role),
                Some(seen),
                &directory.layout,
                &Default::default(),
            );
            if seen
                .replica
                .leader
                .is_some_and(|leader| leader != seen.seen_by)
            {
                doubts
                    .iter_mut()
                    .for_each(|doubt| doubt.standing = Standing::Unproven);
            }
            let claims = Claim::ALL
                .into_iter()
                .filter(|claim| claim.is_made_of(role));
            claims.for_each(|claim| set(&of_logs, &[&label(*log)], claim, &doubts));
        }

        let help = "1 for how the claim stands, as far as this server goes.";
        let of_server = self.add(GaugeVec::new(
            Opts::new("server_claim", help),
            &["claim", "standing"],
        ));
        let skew_ms = date.map(|date| status.wall_clock.ms_ahead_of(date));
        let doubts = health::judge_server(replicas.server, status, skew_ms);
        [Claim::Room, Claim::Service]
            .into_iter()
            .for_each(|claim| set(&of_server, &[], claim, &doubts));
        self.gauge(
            "can_receive",
            "1 if it has the time, keys and nonces to answer a vehicle, even if routes should avoid it.",
            health::can_receive(status.health).into(),
        );
        let layout = &directory.layout;
        self.gauge(
            "shards_given_up",
            "That lost all five replicas, and take no vehicle again.",
            layout.unsafe_recoveries.shards.len() as f64,
        );
        self.gauge(
            "shards",
            "That are to take reports, in the group, by this server's directory.",
            layout.open_shards().count() as f64,
        );
        let phases = [Phase::Pending, Phase::Ready, Phase::Open, Phase::Closed].map(|phase| {
            let shards = layout.shards.iter();
            (
                word(&phase),
                shards.filter(|(_, it)| it.phase == phase).count() as f64,
            )
        });
        self.gauges(
            "shards_by_phase",
            "Likewise all that are listed. A split's children are pending and then ready, for seconds.",
            "phase",
            phases,
        );
        self.gauge(
            "shards_unreached",
            "That have not answered this server for seconds, counting 8 at most.",
            status.unreached.len() as f64,
        );
    }

    pub fn condition(
        &self,
        Snapshot {
            status,
            directory,
            counters,
            time,
            date,
            ..
        }: &Snapshot,
    ) {
        let ServerStatus { health, slow, .. } = status;
        self.gauges(
            "build_info",
            "Always 1.",
            "version",
            [(env!("CARGO_PKG_VERSION").into(), 1.0)],
        );
        let healthy = [(word(health), f64::from(*health == Health::Healthy))];
        self.gauges(
            "healthy",
            "1 if routes should lead here. Otherwise the label says why not.",
            "health",
            healthy,
        );
        let causes = [Slowness::Network, Slowness::Disk, Slowness::Cpu];
        let causes = causes.map(|cause| (word(&cause), f64::from(*slow == Some(cause))));
        self.gauges(
            "slow",
            "1 while its neighbours find it slow for this cause.",
            "cause",
            causes,
        );
        self.gauge(
            "directory_version",
            "Of this server's copy of the directory.",
            directory.version as f64,
        );
        self.gauge(
            "key_series",
            "The series of its keys: 256 for each rollover of the root, and one for each fresh rekey since.",
            directory.seeds.series().into(),
        );
        if let Some((until, now)) = directory.seeds.last_until(&directory.schedule).zip(*time) {
            let left = until.since(now);
            self.gauge(
                "keys_left_seconds",
                "Until the last key in hand runs out.",
                left.as_secs_f64(),
            );
        }
        if let Some(date) = date {
            let skew_ms = WallTime::from_unix(clock::wall()).ms_ahead_of(*date);
            self.gauge(
                "date_seconds",
                "What a report would be dated now.",
                date.0 as f64 / 1e3,
            );
            self.gauge(
                "clock_skew_seconds",
                "How far this wall clock is ahead of that.",
                skew_ms as f64 / 1e3,
            );
        }
        let process = counters.process;
        self.gauge(
            "start_time_seconds",
            "When the process started.",
            process.started_ms as f64 / 1e3,
        );
        self.gauge(
            "peak_memory_bytes",
            "The most that has been resident.",
            process.peak_rss_bytes as f64,
        );
        self.counter(
            "cpu_seconds_total",
            "User and system.",
            process.cpu_us as f64 / 1e6,
        );
    }

    pub fn host(&self, host: &api::HostCounters) {
        self.gauge(
            "receive_buffer_bytes",
            "Of the vehicles' socket. Under 32 MiB, net.core.rmem_max has cut it.",
            host.receive_buffer_bytes as f64,
        );
        self.gauge(
            "send_buffer_bytes",
            "Likewise, for net.core.wmem_max.",
            host.send_buffer_bytes as f64,
        );
        self.counter(
            "kernel_dropped_total",
            "Datagrams that the kernel dropped before they could be read.",
            host.kernel_dropped as f64,
        );
        self.gauge(
            "max_open_files",
            "The process's limit.",
            host.max_open_files as f64,
        );
        self.counter(
            "stderr_lines_dropped_total",
            "Lines of the log that its reader did not take.",
            host.log_lines_dropped as f64,
        );
        self.counter(
            "audit_lines_lost_total",
            "Lines of the audit log that could not be written.",
            crate::http::audit_file::lost_lines() as f64,
        );
        self.gauge(
            "restart_proof_kept",
            "1 if the server would count at once after a crash.",
            host.no_restart_proof.is_none().into(),
        );
    }
}
