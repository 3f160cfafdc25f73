//! The verdict as words and rows, which the terminal and the page then lay out each in its own way.

use crate::{
    Failure, Finding, Status, Verdict,
    figures::{ByClass, Direction, Summary},
};

/// A fifth of the wait that nobody notices.
const TROUBLING_LAG_MS: f64 = 50.0;

pub(super) struct Table {
    /// The first row is the heading, and the first column the labels.
    pub(super) rows: Vec<Vec<String>>,
}

impl Verdict {
    pub(super) fn headline(&self) -> String {
        let with = |status| {
            self.checks
                .iter()
                .filter(|finding| finding.status == status)
                .count()
        };
        let mut line = match with(Status::Failed) {
            0 => format!(
                "PASSED {}: {} checks held",
                self.workload,
                with(Status::Held)
            ),
            failed => format!(
                "FAILED {}: {failed} of {} checks failed",
                self.workload,
                self.checks.len()
            ),
        };
        if with(Status::NoEvidence) > 0 {
            line += &format!(", {} had no evidence", with(Status::NoEvidence));
        }
        if self.figures.vehicles < self.fleet {
            line += &format!(
                " (on {} of {} vehicles)",
                whole(self.figures.vehicles),
                whole(self.fleet)
            );
        }
        line
    }

    /// Driver lag counts towards the waits, so a reader should know when it may be most of them.
    pub(super) fn caveat(&self) -> Option<String> {
        let lag = self
            .figures
            .driver_lag_ms
            .p99
            .filter(|&lag| lag > TROUBLING_LAG_MS)?;
        Some(format!(
            "The driver itself ran late (p99 {lag:.0} ms), so the waits measure its machine too."
        ))
    }

    /// The checks, by promise.
    pub(super) fn promises(&self) -> impl Iterator<Item = (&'static str, &[Finding])> {
        self.checks
            .chunk_by(|a, b| a.promise == b.promise)
            .map(|findings| (findings[0].promise, findings))
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = Table> {
        [self.waits(), self.costs(), self.site_links(), self.heals()]
            .into_iter()
            .filter(|table| table.rows.len() > 1)
    }

    fn waits(&self) -> Table {
        let row = |label: String, it: &Summary| {
            let [p50, p99, p999, max] = [it.p50, it.p99, it.p999, it.max].map(number);
            vec![
                label,
                whole(it.count),
                p50,
                p99,
                p999,
                max,
                whole(it.over_2s),
                whole(it.over_5s),
            ]
        };
        let heading = [
            "Wait, ms", "reports", "p50", "p99", "p99.9", "max", "over 2 s", "over 5 s",
        ];
        let mut rows = vec![heading.map(String::from).into()];
        let (
            ByClass {
                calm,
                disturbed,
                backlog,
            },
            lossless,
        ) = (&self.figures.wait_ms, &self.figures.wait_ms_without_loss);
        for (class, all, lossless) in [
            ("calm", calm, &lossless.calm),
            ("disturbed", disturbed, &lossless.disturbed),
            ("backlog", backlog, &lossless.backlog),
        ] {
            rows.extend((all.count > 0).then(|| row(class.to_owned(), all)));
            rows.extend(
                (lossless.count < all.count).then(|| row(format!("{class}, no loss"), lossless)),
            );
        }
        Table { rows }
    }

    fn costs(&self) -> Table {
        let it = &self.figures;
        let pair = |a: String, b: String| format!("{a} / {b}");
        let bytes = |bytes: Option<u64>| number(bytes.map(|bytes| bytes as f64));
        let (per, queries, lag) = (&it.per_report, &it.query_ms, &it.driver_lag_ms);
        let rows = [
            ("Figure", "value".to_owned()),
            (
                "reports due / acknowledged",
                pair(whole(it.due), whole(it.acked)),
            ),
            ("worst second's p99, ms", number(it.worst_second_p99_ms)),
            ("backlog cleared, s", number(it.backlog_cleared_s)),
            ("elections", bytes(it.elections)),
            ("handshakes", whole(it.handshakes)),
            ("packets told to retry later", whole(it.told_busy)),
            (
                "queries / errors",
                pair(whole(queries.count), whole(queries.errors)),
            ),
            (
                "query p50 / p99, ms",
                pair(number(queries.p50), number(queries.p99)),
            ),
            ("server CPU a report, µs", number(it.cpu_us_per_report)),
            (
                "busiest CPU over the mean, last 20 s",
                number(it.busiest_cpu_over_mean),
            ),
            ("peak server memory, MiB", number(it.peak_server_rss_mib)),
            (
                "link datagrams / bytes a report",
                pair(number(per.datagrams), number(per.link_bytes)),
            ),
            (
                "peer messages / bytes a report",
                pair(number(per.peer_messages), number(per.peer_bytes)),
            ),
            (
                "bytes between sites a report, all / to compact",
                pair(
                    number(per.between_sites_bytes),
                    number(per.between_sites[&types::Purpose::Compaction]),
                ),
            ),
            ("disk bytes a report a copy", number(per.disk_bytes)),
            ("bytes in a report", number(per.payload_bytes)),
            ("bytes written a report", number(per.written_bytes)),
            (
                "bytes stored a report, all copies",
                number(per.stored_bytes),
            ),
            ("of those, only in the archive", number(per.archived_bytes)),
            (
                "disk MB/s, mean / when saturated",
                pair(
                    number(it.disk.mean_mb_per_s),
                    number(it.disk.saturated_mb_per_s),
                ),
            ),
            (
                "seconds with the disk saturated",
                it.disk.saturated_s.to_string(),
            ),
            (
                "packet overhead / ack, bytes",
                pair(bytes(it.packet_overhead_bytes), bytes(it.ack_bytes)),
            ),
            (
                "bytes from / to attackers",
                pair(whole(it.bytes_from_attackers), whole(it.bytes_to_attackers)),
            ),
            (
                "driver lag p99 / max, ms",
                pair(number(lag.p99), number(lag.max)),
            ),
        ];
        Table {
            rows: rows
                .map(|(label, value)| vec![label.to_owned(), value])
                .into(),
        }
    }

    fn site_links(&self) -> Table {
        let heading = [
            "Site's link",
            "MB",
            "mean Mbit/s",
            "peak",
            "used, %",
            "seconds full",
            "packets",
            "dropped",
            "lost",
        ];
        let row = |label: String, it: &Direction, lost: Option<u64>| {
            vec![
                label,
                number(Some(it.bytes as f64 / 1e6)),
                number(it.mean_mbit_s),
                number(it.peak_mbit_s),
                number(it.used.map(|share| (share * 100.0).round())),
                it.full_s.to_string(),
                whole(it.packets),
                whole(it.dropped),
                lost.map_or("-".to_owned(), whole),
            ]
        };
        let links = || self.figures.wan.iter().flat_map(|wan| &wan.links);
        let mut rows = vec![heading.map(String::from).into()];
        rows.extend(links().map(|it| row(format!("{} up", it.site), &it.up, Some(it.lost))));
        rows.extend(links().map(|it| row(format!("{} down", it.site), &it.down, None)));
        Table { rows }
    }

    fn heals(&self) -> Table {
        let mut rows = vec![
            [
                "Heal",
                "at, s",
                "queue normal after, s",
                "worst second's p99, ms",
                "lost receiver",
                "lost leader",
            ]
            .map(String::from)
            .into(),
        ];
        rows.extend(
            self.figures
                .faults
                .iter()
                .filter(|fault| fault.healed)
                .map(|fault| {
                    let after = fault
                        .queue_normal_after_s
                        .map_or("never".to_owned(), |after| format!("{after:.1}"));
                    vec![
                        fault.what.clone(),
                        format!("{:.1}", fault.until_s),
                        after,
                        number(fault.worst_second_p99_ms),
                        number(fault.lost_receiver_p99_ms),
                        number(fault.lost_leader_p99_ms),
                    ]
                }),
        );
        Table { rows }
    }
}

impl Status {
    pub(super) fn label(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::Failed => "FAILED",
            Self::NoEvidence => "no evidence",
        }
    }
}

impl Finding {
    pub(super) fn tally(&self) -> String {
        match self.status {
            Status::Held => format!("{} {}", whole(self.examined), self.evidence),
            Status::Failed => {
                format!(
                    "failures: {}; {} {}",
                    whole(self.failed),
                    whole(self.examined),
                    self.evidence
                )
            }
            Status::NoEvidence => format!("no {}", self.evidence),
        }
    }
}

impl Failure {
    pub(super) fn sentence(&self) -> String {
        match self.vehicle.zip(self.session.as_ref()) {
            Some((vehicle, session)) => {
                format!("session {session} (vehicle {vehicle}): {}", self.evidence)
            }
            None => self.evidence.clone(),
        }
    }
}

/// With commas between thousands.
pub(super) fn whole(value: u64) -> String {
    match value {
        ..1000 => value.to_string(),
        _ => format!("{},{:03}", whole(value / 1000), value % 1000),
    }
}

/// With as many decimals as its size deserves.
pub(super) fn number(value: Option<f64>) -> String {
    match value {
        None => "-".to_owned(),
        Some(value) if value >= 100.0 || value.fract() == 0.0 => whole(value.round() as u64),
        Some(value) if value >= 10.0 => format!("{value:.1}"),
        Some(value) => format!("{value:.2}"),
    }
}
