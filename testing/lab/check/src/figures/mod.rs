//! The figures of a run, as `workloads/README.md` defines them under "Results". A figure that the record
//! has nothing to say about is `None`, never 0.

mod disk;
mod distribution;
mod faults;
mod site_links;
mod traffic;
mod victims;
mod waits;

use std::collections::BTreeMap;

use serde::Serialize;
use types::Purpose;

pub(crate) use distribution::Summary;
pub(crate) use faults::Fault;
pub(crate) use site_links::Direction;
pub(crate) use waits::{ByClass, Second};

use crate::{
    Check, Finding,
    context::RunContext,
    history::History,
    record::{Attack, AttackKind, Item, Note, Usage},
};

const IP_AND_UDP_BYTES: u64 = 28;

/// Scripts rely on the names of these fields, as the keys of `result.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// Those in the record, which may be a slice of the fleet.
    pub vehicles: u64,
    pub due: u64,
    pub acked: u64,
    /// From time 0 on.
    pub handshakes: u64,
    /// Packets that were refused with a time to retry.
    pub told_busy: u64,
    pub cpu_us_per_report: Option<f64>,
    pub reports_per_cpu_second: Option<f64>,
    /// These two are of the last 20 s, among the servers that ran then.
    pub busiest_cpu_over_mean: Option<f64>,
    pub late_cpu_us: BTreeMap<String, u64>,
    pub peak_server_rss_mib: Option<f64>,
    pub worst_second_p99_ms: Option<f64>,
    pub backlog_cleared_s: Option<f64>,
    /// Over the whole seconds in which reports fell due, the first aside.
    pub lowest_acks_per_s: Option<u64>,
    pub wait_ms: ByClass<Summary>,
    /// Without the reports whose vehicle lost a datagram to the link's `loss` while they waited.
    pub wait_ms_without_loss: ByClass<Summary>,
    /// Urgent reports are in no other figure.
    pub urgent_wait_ms: Summary,
    pub query_ms: Queries,
    /// With `#` for each number in the message.
    pub query_errors_by_reason: BTreeMap<String, u64>,
    /// Both go by the second in which the queries were due.
    pub query_errors_by_second: BTreeMap<u64, u64>,
    pub query_p99_ms_by_second: BTreeMap<u64, Option<f64>>,
    pub driver_lag_ms: Summary,
    /// The longest that a driver put off a backlog's packet or a hello, to send fresh reports first.
    pub driver_put_off_ms: Option<f64>,
    /// Datagrams that the drivers' routers had no time for: of vehicles with no backlog, and with one.
    pub router_dropped: Option<u64>,
    pub router_dropped_bulk: Option<u64>,
    pub per_report: PerReport,
    pub disk: disk::Disk,
    pub wan: Option<site_links::Wan>,
    pub packet_overhead_bytes: Option<u64>,
    pub ack_bytes: Option<u64>,
    /// A vehicle has one session for life, so the nearest thing is a report read back under two sequence
    /// numbers. This counts the answers that had one, each of which is also a failure.
    pub stored_under_two_sessions: u64,
    pub attacks: BTreeMap<AttackKind, u64>,
    pub bytes_from_attackers: u64,
    pub bytes_to_attackers: u64,
    /// Planned handovers included. In a run with no fault and no move, every one was needless.
    pub elections: Option<u64>,
    pub faults: Vec<Fault>,
    pub per_second: Vec<Second>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Queries {
    /// The errors included. The percentiles are of those that were answered or timed out.
    pub count: u64,
    pub errors: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    /// How many were answered, by the second in which they were due.
    pub answers_by_second: BTreeMap<u64, u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PerReport {
    /// From vehicles, hellos aside.
    pub packets: Option<f64>,
    /// On the vehicle link, both ways.
    pub datagrams: Option<f64>,
    pub link_bytes: Option<f64>,
    /// The same, with 28 bytes of IPv4 and UDP for each datagram.
    pub radio_bytes: Option<f64>,
    pub peer_messages: Option<f64>,
    pub peer_bytes: Option<f64>,
    /// Frames and copies between sites, as the servers count them, and their shares.
    pub between_sites_bytes: Option<f64>,
    pub between_sites: BTreeMap<Purpose, Option<f64>>,
    /// Whole IP packets between sites, if the workload has a `[wan]`.
    pub wan_bytes: Option<f64>,
    /// One copy's share of history, the log aside.
    pub disk_bytes: Option<f64>,
    /// The mean report.
    pub payload_bytes: Option<f64>,
    /// By every server, until every report is in its long-term form.
    pub written_bytes: Option<f64>,
    /// All copies of every file that still holds a needed report at that point.
    pub stored_bytes: Option<f64>,
    /// The part of that which is in the archive, and on no server's disk.
    pub archived_bytes: Option<f64>,
}

/// What has been counted in some part of a record.
#[derive(Default)]
pub(crate) struct Tally {
    waits: waits::Waits,
    traffic: traffic::Traffic,
}

impl Tally {
    pub(crate) fn vehicle(&mut self, context: &RunContext, history: &History) {
        self.waits.vehicle(context, history);
        self.traffic.vehicle(context, history);
    }

    pub(crate) fn attacker(&mut self, attacks: &[Item<Attack>]) {
        self.traffic.attacker(attacks);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.waits.merge(other.waits);
        self.traffic.merge(other.traffic);
    }

    pub(crate) fn conclude(self, context: &RunContext, findings: &[Finding]) -> Figures {
        let Self { waits, traffic } = self;
        let per_second = waits.per_second();
        let due = per_second.iter().map(|second| second.due).sum();
        let acked = per_second.iter().map(|second| second.acks).sum();
        let usages = || {
            context.notes.iter().filter_map(|note| {
                if let Note::Usage(it) = note {
                    Some(it)
                } else {
                    None
                }
            })
        };
        let total = |field: fn(&Usage) -> u64| usages().map(field).reduce(u64::saturating_add);
        let total_if_known = |field: fn(&Usage) -> Option<u64>| {
            usages().map(field).reduce(|a, b| a?.checked_add(b?))?
        };
        let per_report = |total: Option<u64>| ratio(total?, acked);
        let between_sites = |purposes: &[Purpose]| {
            let each =
                usages().flat_map(|usage| purposes.iter().map(|it| usage.between_sites[*it]));
            per_report(each.reduce(u64::saturating_add))
        };
        let in_archive = context.notes.iter().find_map(|note| match *note {
            Note::Archive {
                reports,
                bytes,
                bytes_nowhere_else,
            } => Some([reports, bytes, bytes_nowhere_else]),
            _ => None,
        });
        let [archive_reports, archive_bytes, only_in_archive_bytes] =
            in_archive.unwrap_or_default();
        let stored_bytes = total_if_known(|usage| usage.stored_bytes)
            .map(|bytes| bytes.saturating_add(archive_bytes));
        let cpu_us = total(|usage| usage.cpu_us);
        let late_cpu_us = BTreeMap::from_iter(context.notes.iter().filter_map(|note| match note {
            Note::LateCpu { server, cpu_us } => Some((server.to_string(), *cpu_us)),
            _ => None,
        }));
        let strains = || {
            context.notes.iter().filter_map(|note| match *note {
                Note::Strain {
                    longest_put_off_us,
                    router_dropped,
                    router_dropped_bulk,
                } => Some([longest_put_off_us, router_dropped, router_dropped_bulk]),
                _ => None,
            })
        };
        let queries = traffic.query_times.summary();
        let wan = site_links::Wan::from_notes(context.notes);
        let acks_in = |second: u64| per_second.get(second as usize).map_or(0, |it| it.acks);

        Figures {
            vehicles: traffic.vehicles,
            due,
            acked,
            handshakes: traffic.handshakes,
            told_busy: traffic.told_busy,
            cpu_us_per_report: per_report(cpu_us),
            reports_per_cpu_second: cpu_us.and_then(|cpu_us| ratio(acked * 1_000_000, cpu_us)),
            busiest_cpu_over_mean: late_cpu_us.values().max().and_then(|most| {
                ratio(most * late_cpu_us.len() as u64, late_cpu_us.values().sum())
            }),
            late_cpu_us,
            peak_server_rss_mib: usages()
                .map(|usage| usage.peak_rss_bytes)
                .max()
                .and_then(|peak| ratio(peak, 1 << 20)),
            worst_second_p99_ms: per_second
                .iter()
                .filter_map(|second| second.p99_ms)
                .reduce(f64::max),
            backlog_cleared_s: waits.backlog_cleared().map(|took| took.as_secs_f64()),
            lowest_acks_per_s: (1..context.workload.duration.as_secs()).map(acks_in).min(),
            wait_ms: waits.all.summaries(),
            urgent_wait_ms: waits.urgent.summary(),
            wait_ms_without_loss: waits.without_loss.summaries(),
            query_ms: Queries {
                count: traffic.queries,
                errors: traffic.query_errors.values().sum(),
                p50: queries.p50,
                p99: queries.p99,
                answers_by_second: traffic.answers,
            },
            query_errors_by_reason: traffic.query_errors,
            query_errors_by_second: traffic.errors,
            query_p99_ms_by_second: (traffic.query_times_by_second.iter())
                .map(|(&second, times)| (second, times.summary().p99))
                .collect(),
            driver_lag_ms: traffic.lag.summary(),
            driver_put_off_ms: strains()
                .map(|[us, ..]| us)
                .max()
                .and_then(|us| ratio(us, 1000)),
            router_dropped: strains()
                .map(|[_, dropped, _]| dropped)
                .reduce(u64::saturating_add),
            router_dropped_bulk: strains()
                .map(|[.., dropped]| dropped)
                .reduce(u64::saturating_add),
            per_report: PerReport {
                packets: ratio(traffic.packets, acked),
                datagrams: ratio(traffic.datagrams, acked),
                link_bytes: ratio(traffic.bytes, acked),
                radio_bytes: ratio(traffic.bytes + IP_AND_UDP_BYTES * traffic.datagrams, acked),
                wan_bytes: per_report(wan.as_ref().map(site_links::Wan::bytes)),
                peer_messages: per_report(total(|usage| usage.peer_messages)),
                peer_bytes: per_report(total(|usage| usage.peer_bytes)),
                between_sites_bytes: between_sites(&Purpose::ALL),
                between_sites: Purpose::ALL.map(|it| (it, between_sites(&[it]))).into(),
                disk_bytes: total(|usage| usage.history_bytes)
                    .zip(total(|usage| usage.history_reports))
                    .and_then(|(bytes, reports)| {
                        ratio(
                            bytes.saturating_add(archive_bytes),
                            reports.saturating_add(archive_reports),
                        )
                    }),
                payload_bytes: ratio(traffic.payload_bytes, due),
                written_bytes: per_report(total_if_known(|usage| usage.written_bytes)),
                stored_bytes: per_report(stored_bytes),
                archived_bytes: per_report(stored_bytes.map(|_| only_in_archive_bytes)),
            },
            disk: disk::Disk::from_notes(context.notes),
            wan,
            packet_overhead_bytes: traffic.overheads.median(),
            ack_bytes: traffic.ack_sizes.median(),
            stored_under_two_sessions: findings[Check::StoredOnce as usize].failed,
            attacks: traffic.attacks,
            bytes_from_attackers: traffic.bytes_from_attackers,
            bytes_to_attackers: traffic.bytes_to_attackers,
            elections: victims::elections(context.notes),
            faults: faults::list(context, &per_second, &waits.victims),
            per_second,
        }
    }
}

/// To three decimal places.
fn ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| (numerator as f64 / denominator as f64 * 1e3).round() / 1e3)
}
