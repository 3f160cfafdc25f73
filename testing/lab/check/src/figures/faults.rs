//! The faults as they happened, and how soon after each the queue was back to normal.

use std::time::Duration;

use serde::Serialize;
use workload::{Action, ClockOf, Disk, Event, Run, ServerName, Workload};

use super::{
    Second,
    victims::{AFTERMATH_S, Lost, Victims},
};
use crate::context::RunContext;

/// A queue is normal if it holds no more than the reports of this long, plus a round trip. The run's own usual
/// queue would be no yardstick: a group that is behind from start to finish would pass for recovered at once.
const NORMAL_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    /// Which of the file's events it is a run of, from 1.
    pub event: usize,
    pub what: String,
    pub from_s: f64,
    /// Its last change.
    pub until_s: f64,
    /// Whether that change undid it.
    pub healed: bool,
    /// How long after the heal the queue was first seen to be normal, to the next whole second of the run.
    /// `None` if it was not healed, or the queue never was.
    pub queue_normal_after_s: Option<f64>,
    /// Among the reports due from the second before its start until [`AFTERMATH_S`] after its last change, or
    /// until the second before a later event.
    pub worst_second_p99_ms: Option<f64>,
    /// The same, among the vehicles whose receiver it struck as it began, and those of which it struck only the leader.
    pub lost_receiver_p99_ms: Option<f64>,
    pub lost_leader_p99_ms: Option<f64>,
}

pub(super) fn list(context: &RunContext, seconds: &[Second], victims: &Victims) -> Vec<Fault> {
    let normal = normal_queue(context.workload, seconds);
    let runs = context.timeline.runs.iter().zip(&context.spans);
    runs.enumerate()
        .map(|(nth, (run, span))| {
            let event = &context.workload.events[run.event];
            let until_s = context.seconds(span.end);
            // The record ends when the queue does, so its last second stands for all later ones.
            let after = &seconds[(until_s as usize).min(seconds.len().saturating_sub(1))..];
            let recovered = after
                .iter()
                .find(|second| online_queue(second) <= normal)
                .filter(|_| event.lasts.is_some());
            let from_s = context.seconds(span.start);
            let starts = context.spans.iter().map(|it| context.seconds(it.start));
            // Reports that fall due in the second before a fault feel it too.
            let next_s =
                (starts.map(|start| start - 1.0)).filter(|&next| next >= until_s.max(from_s + 1.0));
            let felt_until_s = next_s.fold(until_s + AFTERMATH_S, f64::min);
            let felt = (from_s - 1.0) as usize..felt_until_s as usize;
            let among = |lost| {
                let until = Duration::from_secs_f64((felt_until_s - from_s).floor());
                victims.worst_second_p99_ms(nth, lost, until)
            };
            let p99s = seconds
                .iter()
                .filter(|it| felt.contains(&it.second))
                .filter_map(|it| it.p99_ms);
            Fault {
                worst_second_p99_ms: p99s.reduce(f64::max),
                lost_receiver_p99_ms: among(Lost::Receiver),
                lost_leader_p99_ms: among(Lost::LeaderAlone),
                event: run.event + 1,
                what: describe(event, run),
                from_s,
                until_s,
                healed: event.lasts.is_some(),
                queue_normal_after_s: recovered
                    .map(|it| (((it.second + 1) as f64 - until_s).max(0.0) * 1e3).round() / 1e3),
            }
        })
        .collect()
}

/// No group can help a vehicle that is offline.
fn online_queue(second: &Second) -> u64 {
    second.queued.saturating_sub(second.queued_offline)
}

fn normal_queue(workload: &Workload, seconds: &[Second]) -> u64 {
    let mut rates: Vec<u64> = seconds
        .iter()
        .map(|second| second.due)
        .filter(|&due| due > 0)
        .collect();
    rates.sort_unstable();
    let median_rate = rates.get(rates.len() / 2).copied().unwrap_or(0);
    let round_trip =
        workload.link.rtt + workload.link.jitter + workload.cluster.rtt(1, workload.cluster.sites);
    (median_rate as f64 * (NORMAL_WAIT + round_trip).as_secs_f64()).ceil() as u64
}

fn describe(event: &Event, run: &Run) -> String {
    let servers = match &run.servers[..] {
        few if few.len() <= 3 => few
            .iter()
            .map(ServerName::to_string)
            .collect::<Vec<_>>()
            .join(" "),
        many => format!("{} servers", many.len()),
    };
    let detail = match &event.action {
        Action::Flap {
            per_packet: true, ..
        } => "per packet".to_owned(),
        Action::Pace { factor } => format!("x{factor}"),
        Action::Replay { copies, age, .. } => format!("x{copies}, {} s old", age.as_secs_f64()),
        Action::Starve { share } => format!("{servers} x{share}"),
        Action::Junk { kind, .. } => format!("{kind:?}"),
        Action::Stop { how, disk } => match (disk, event.lasts) {
            (_, None) => format!("{servers} ({how:?}, for good)"),
            (Disk::Kept, _) => format!("{servers} ({how:?})"),
            (Disk::Empty, _) => format!("{servers} ({how:?}, empty disk)"),
            (Disk::Old { .. }, _) => format!("{servers} ({how:?}, old disk)"),
        },
        Action::Clock {
            of: ClockOf::Servers,
            offset_s,
        } => format!("{servers} {offset_s:+} s"),
        Action::Clock { offset_s, .. } => format!("vehicles {offset_s:+} s"),
        Action::Partition { one_way: true } => format!("{servers} (one way)"),
        _ => servers,
    };
    format!("{} {detail}", event.kind).trim_end().to_lowercase()
}
