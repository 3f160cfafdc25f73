//! One server's metrics, for Prometheus. They are worked out from a [`Snapshot`] at each scrape, so they
//! cost reports nothing and need no other server. `deploy/alerts.yml` puts the group's together.

use directory::{LogId, Phase};
use health::{Claim, Doubt, Roles, Standing};
use keys::WallTime;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder, proto};
use serde::Serialize;
use server::{Dropped, Health, LogStatus, ServerStatus, Slowness};

use super::Snapshot;
use crate::clock;

pub fn render(seen: &Snapshot) -> String {
    let page = Page(
        Registry::new_custom(Some("wrenfield".into()), None).expect("the prefix is not empty"),
    );
    page.claims(seen);
    page.condition(seen);
    page.traffic(&seen.counters);
    seen.counters.host.iter().for_each(|it| page.host(it));
    page.logs(seen);
    page.disk(&seen.counters.storage);
    page.archive(seen);
    let mut families = page.0.gather();
    families.extend(latencies(&seen.counters.server.latencies));
    TextEncoder
        .encode_to_string(&families)
        .expect("every gathered metric has a name and a sample")
}

fn latencies(
    server::Latencies { ack, commit, sync }: &server::Latencies,
) -> [proto::MetricFamily; 3] {
    [
        histogram(
            "ack_seconds",
            "From reading a packet to the ack that says saved.",
            ack,
        ),
        histogram(
            "commit_seconds",
            "From proposing an entry to applying it. Only from a leader.",
            commit,
        ),
        histogram(
            "sync_seconds",
            "From handing a write to the log until it is synced.",
            sync,
        ),
    ]
}

/// The library's own histogram takes one observation at a time, and the loop has already counted these.
fn histogram(name: &str, help: &str, counted: &server::Histogram) -> proto::MetricFamily {
    let bucket = |(bound, count): (std::time::Duration, u64)| {
        let mut bucket = proto::Bucket::default();
        bucket.set_upper_bound(bound.as_secs_f64());
        bucket.set_cumulative_count(count);
        bucket
    };
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(counted.cumulative().map(bucket).collect());
    histogram.set_sample_count(counted.count());
    histogram.set_sample_sum(counted.sum().as_secs_f64());
    let mut metric = proto::Metric::default();
    metric.set_histogram(histogram);
    let mut family = proto::MetricFamily::default();
    family.set_name(format!("wrenfield_{name}"));
    family.set_help(help.into());
    family.set_field_type(proto::MetricType::HISTOGRAM);
    family.set_metric([metric].into_iter().collect());
    family
}

struct Page(Registry);

impl Page {
    /// This server's share of the verdict that `wrenfield status` gives.
    fn claims(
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

    fn condition(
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

    fn host(&self, host: &api::HostCounters) {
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
        self.gauge(
            "restart_proof_kept",
            "1 if the server would count at once after a crash.",
            host.no_restart_proof.is_none().into(),
        );
    }

    fn traffic(
        &self,
        api::Counters {
            server,
            socket,
            peers,
            turns,
            ..
        }: &api::Counters,
    ) {
        for (name, help, count) in [
            (
                "datagrams_total",
                "From vehicles, or from anyone else.",
                server.datagrams,
            ),
            (
                "acks_total",
                "Acks that said saved, now or already.",
                server.acks,
            ),
            (
                "reports_saved_total",
                "Reports that were saved by way of this server.",
                server.reports_saved,
            ),
            (
                "handshakes_total",
                "Welcomes that carried a key.",
                server.handshakes,
            ),
            (
                "replies_dropped_total",
                "Replies that the kernel would not take.",
                socket.replies_dropped,
            ),
            (
                "entries_proposed_total",
                "By the shards that it leads.",
                server.entries_proposed,
            ),
            (
                "queries_total",
                "That callers asked of it, pages of the feed included.",
                server.queries,
            ),
            (
                "queries_refused_total",
                "Those that it told to retry because there were too many.",
                server.queries_refused,
            ),
            ("turns_total", "Of the loop.", *turns),
            ("peer_dials_total", "Connections begun.", peers.dials),
            (
                "peers_refused_total",
                "Callers that were not servers of this group.",
                peers.refused,
            ),
            (
                "peer_frames_sent_total",
                "To other servers.",
                peers.messages_sent,
            ),
            (
                "peer_frames_dropped_total",
                "For a peer that was slow or out of reach.",
                peers.messages_dropped,
            ),
            ("peer_sent_bytes_total", "In frames.", peers.bytes_sent),
            (
                "peer_received_bytes_total",
                "In frames.",
                peers.bytes_received,
            ),
        ] {
            self.counter(name, help, count as f64);
        }
        self.gauge(
            "peers_connected",
            "Peers with an open connection.",
            peers.connected as f64,
        );

        // A series that first appears above zero hides its first rise from `rate`, so the reasons that
        // alerts watch are there from the start.
        let watched = [
            Dropped::Busy,
            Dropped::DiskFull,
            Dropped::Unanswered,
            Dropped::NotReady,
            Dropped::BadFrame,
            Dropped::InvalidDirectory,
            Dropped::InvalidEntry,
        ]
        .map(|reason| (word(&reason), 0));
        let by_server = server
            .dropped
            .iter()
            .map(|(reason, &count)| (word(reason), count));
        let by_socket = [
            ("not_from_router", socket.not_from_router),
            ("bad_proxy_header", socket.bad_proxy_header),
        ];
        let dropped = CounterVec::new(
            Opts::new("dropped_total", "Input that saved nothing."),
            &["reason"],
        );
        let dropped = self.add(dropped);
        for (reason, count) in by_server
            .chain(watched)
            .chain(by_socket.map(|(why, count)| (why.into(), count)))
        {
            dropped.with_label_values(&[&reason]).inc_by(count as f64);
        }
        let help = "Commands that have entered each state, in the shards that it leads.";
        let commands = self.add(CounterVec::new(
            Opts::new("commands_total", help),
            &["state"],
        ));
        for state in server::mail::State::ALL {
            let count = server.commands.get(&state).copied().unwrap_or(0);
            (commands.with_label_values(&[&word(&state)])).inc_by(count as f64);
        }
    }

    fn logs(&self, Snapshot { logs, .. }: &Snapshot) {
        let of_each = |name, help, value: fn(&LogStatus) -> Option<u64>| {
            let samples = logs
                .iter()
                .filter_map(|(log, status)| Some((label(*log), value(status)? as f64)));
            self.gauges(name, help, "log", samples);
        };
        of_each(
            "log_leading",
            "1 if this replica leads, and what it proposes is being committed.",
            |it| Some(it.is_leading().into()),
        );
        of_each(
            "log_current_copies",
            "Voters that are live, recovered and caught up. Only from a leader.",
            |it| {
                it.is_leading()
                    .then(|| (it.replica.voters.len() - it.lagging().count()) as u64)
            },
        );
        of_each("log_term", "Rises with each election.", |it| {
            Some(it.replica.term)
        });
        of_each(
            "log_campaigns",
            "Rises while this replica hears from no leader.",
            |it| Some(it.replica.campaigns),
        );
        of_each(
            "log_applied",
            "The index of the last entry applied.",
            |it| Some(it.replica.applied),
        );
        of_each(
            "shard_out_of_space",
            "1 if it refuses reports for want of disk space. Only from a leader.",
            |it| {
                it.epoch
                    .filter(|_| it.is_leading())
                    .map(|_| it.out_of_space.into())
            },
        );
        of_each(
            "shard_segments_to_repair",
            "Those of which a server lacks its share. Only from a leader.",
            |it| {
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| it.history.segments_to_repair)
            },
        );
        of_each(
            "shard_spare_disks",
            "How many more its history could lose, up to 2. Only from a leader.",
            |it| {
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| it.history.spare_disks.unwrap_or(2).into())
            },
        );
        of_each(
            "shard_erasure_age_seconds",
            "Of the oldest erasure whose bytes may not be gone, or 0. Only from a leader.",
            |it| {
                let oldest = it.history.erasures.oldest.first();
                it.stage
                    .filter(|_| it.is_leading())
                    .map(|_| oldest.map_or(0, |it| it.age_s))
            },
        );
        of_each(
            "shard_alarms",
            "Vehicles that say that acknowledged reports are lost, until an operator clears that.",
            |it| it.epoch.map(|_| it.alarms.vehicles),
        );
        of_each(
            "shard_alarms_unexplained",
            "Those of them that no restore or unsafe recovery accounts for.",
            |it| it.epoch.map(|_| it.alarms.unexplained),
        );
        of_each(
            "shard_commands_pending",
            "That may yet be offered to vehicles.",
            |it| it.epoch.map(|_| it.commands.pending),
        );
        of_each(
            "shard_commands_held",
            "Those of them that wait for an operator.",
            |it| it.epoch.map(|_| it.commands.held),
        );
        of_each(
            "shard_mailbox_bytes",
            "At 32 MiB the shard refuses new commands.",
            |it| it.epoch.map(|_| it.commands.bytes),
        );
        of_each("shard_sessions", "Vehicles that have connected.", |it| {
            it.epoch.map(|_| it.sessions)
        });
        of_each("shard_reports", "Saved, expired ones included.", |it| {
            it.stage.map(|_| it.reports)
        });
        of_each("shard_key_series", "The series of its epoch.", |it| {
            Some(it.epoch?.series.into())
        });
        of_each("shard_key_period", "The period of its epoch.", |it| {
            Some(it.epoch?.period.into())
        });
        of_each(
            "shard_keys_since_seconds",
            "The group time of its last forced rekey or, if it has had none, of its first report.",
            |it| Some(it.epoch.and(it.keys_since)?.0 / 1000),
        );
        of_each(
            "shard_last_rekey",
            "32 bits of the id of the last forced rekey that it committed, or 0.",
            |it| it.epoch.map(|_| (it.last_rekey.unwrap_or(0) as u32).into()),
        );
    }

    fn disk(&self, storage: &storage::StorageStatus) {
        let storage::DiskStatus {
            space,
            used_bytes,
            seconds_left,
            has_forecast,
        } = storage.disk;
        self.gauge(
            "disk_size_bytes",
            "Of the filesystem, or tuning.capacity_mib.",
            space.total_bytes as f64,
        );
        self.gauge("disk_free_bytes", "Of that size.", space.free_bytes as f64);
        self.gauge(
            "disk_used_bytes",
            "By the data directory.",
            used_bytes as f64,
        );
        let seconds_left = seconds_left.map_or(
            if has_forecast {
                f64::INFINITY
            } else {
                f64::NAN
            },
            |seconds| seconds as f64,
        );
        self.gauge(
            "disk_left_seconds",
            "Until the disk is low, as it has been growing. NaN if it is too soon to say.",
            seconds_left,
        );
        let of_each = |name, help, value: fn(&storage::ReplicaStatus) -> u64| {
            self.gauges(
                name,
                help,
                "log",
                storage
                    .replicas
                    .iter()
                    .map(|it| (label(it.log), value(it) as f64)),
            );
        };
        of_each("history_bytes", "In segments.", |it| it.history_bytes);
        of_each(
            "history_tasks",
            "Pieces of history that it is about to rebuild or compact.",
            |it| it.tasks as u64,
        );
    }

    fn archive(
        &self,
        Snapshot {
            directory,
            logs,
            counters,
            ..
        }: &Snapshot,
    ) {
        if directory.archive.is_none() {
            return;
        }
        let storage::ArchiveStatus { failure, traffic } = &counters.storage.archive;
        self.gauge(
            "archive_usable",
            "0 while this server cannot reach the store, or is refused.",
            failure.is_none().into(),
        );
        self.counter(
            "archive_requests_total",
            "To the store.",
            traffic.requests as f64,
        );
        self.counter(
            "archive_failures_total",
            "Requests that failed or timed out.",
            traffic.failures as f64,
        );
        self.counter(
            "archive_read_bytes_total",
            "From the store.",
            traffic.bytes_read as f64,
        );
        self.counter(
            "archive_written_bytes_total",
            "To the store.",
            traffic.bytes_written as f64,
        );
        let of_each = |name, help, value: fn(&server::ArchiveProgress) -> u64| {
            let led = logs
                .iter()
                .filter(|(log, status)| *log != LogId::Control && status.is_leading());
            self.gauges(
                name,
                help,
                "log",
                led.map(|(log, status)| (label(*log), value(&status.archive) as f64)),
            );
        };
        of_each(
            "archive_bytes",
            "Of the shard's history in the store. Only from a leader.",
            |it| it.bytes,
        );
        of_each(
            "archive_behind_seconds",
            "Since its oldest local segment was due. Only from a leader.",
            |it| it.behind_s,
        );
        of_each(
            "archive_objects_damaged",
            "Missing or damaged, counting 16 at most. Only from a leader.",
            |it| it.damaged.len() as u64,
        );
    }

    fn counter(&self, name: &str, help: &str, value: f64) {
        self.add(prometheus::Counter::new(name, help)).inc_by(value);
    }

    fn gauge(&self, name: &str, help: &str, value: f64) {
        self.add(prometheus::Gauge::new(name, help)).set(value);
    }

    fn gauges(
        &self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (String, f64)>,
    ) {
        let gauges = self.add(GaugeVec::new(Opts::new(name, help), &[label]));
        samples
            .into_iter()
            .for_each(|(label, value)| gauges.with_label_values(&[&label]).set(value));
    }

    fn add<M: prometheus::core::Collector + Clone + 'static>(
        &self,
        metric: prometheus::Result<M>,
    ) -> M {
        let metric = metric.expect("the names above are valid");
        self.0
            .register(Box::new(metric.clone()))
            .expect("the names above are distinct");
        metric
    }
}

fn label(log: LogId) -> String {
    match log {
        LogId::Control => "control".into(),
        LogId::Shard(shard) => shard.to_string(),
    }
}

/// An enum's name as the rest of the API gives it.
fn word(variant: &impl Serialize) -> String {
    serde_json::to_value(variant)
        .unwrap_or_default()
        .as_str()
        .unwrap_or_default()
        .into()
}
