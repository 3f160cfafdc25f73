//! The figures by which runs are most often compared, in a few lines.

use super::tables::{number, whole};
use crate::Verdict;

/// A second whose p99 is over one of these is counted.
const SLOW_MS: [f64; 2] = [500.0, 1000.0];

impl Verdict {
    pub(super) fn summary(&self) -> String {
        let (it, per) = (&self.figures, &self.figures.per_report);
        let seconds = || it.per_second.iter();
        let worst = seconds()
            .find(|second| second.p99_ms.is_some() && second.p99_ms == it.worst_second_p99_ms);
        let [slow, very_slow] =
            SLOW_MS.map(|ms| seconds().filter(|second| second.p99_ms > Some(ms)).count());
        let mut lines = vec![
            format!(
                "others:   worst second's p99 {} ms, at {} s; {slow} s over 500 ms, {very_slow} over 1 s; calm p99 {} ms",
                number(it.worst_second_p99_ms),
                number(worst.map(|second| second.second as f64)),
                number(it.wait_ms.calm.p99),
            ),
            format!(
                "acks:     lowest {}/s; backlog cleared in {} s; {} left; peak server memory {} MiB",
                number(it.lowest_acks_per_s.map(|acks| acks as f64)),
                number(it.backlog_cleared_s),
                whole(it.due - it.acked),
                number(it.peak_server_rss_mib),
            ),
            format!(
                "a report: {} µs of CPU; {} datagrams; bytes: {} by radio, {} in frames, {} between sites ({} to compact), {} of IP there",
                number(it.cpu_us_per_report),
                number(per.datagrams),
                number(per.radio_bytes),
                number(per.peer_bytes),
                number(per.between_sites_bytes),
                number(per.between_sites[&types::Purpose::Compaction]),
                number(per.wan_bytes),
            ),
            format!(
                "driver:   lag p99 {} ms, max {}; put off backlogs and hellos by up to {} ms; its router dropped {} fresh, {} bulk",
                number(it.driver_lag_ms.p99),
                number(it.driver_lag_ms.max),
                number(it.driver_put_off_ms),
                number(it.router_dropped.map(|count| count as f64)),
                number(it.router_dropped_bulk.map(|count| count as f64)),
            ),
        ];
        if it.urgent_wait_ms.count > 0 {
            lines.push(format!(
                "urgent:   {} reports; p50 {} ms, p99 {}, max {}",
                whole(it.urgent_wait_ms.count),
                number(it.urgent_wait_ms.p50),
                number(it.urgent_wait_ms.p99),
                number(it.urgent_wait_ms.max),
            ));
        }
        let reasons = it.query_errors_by_reason.iter();
        if let Some((reason, &count)) = reasons.max_by_key(|(_, count)| **count) {
            lines.push(format!(
                "queries:  p99 {} ms; {} of {} failed, {} with {reason:?}",
                number(it.query_ms.p99),
                whole(it.query_ms.errors),
                whole(it.query_ms.count),
                whole(count),
            ));
        }
        if let Some(wan) = &it.wan {
            let queues = || wan.links.iter().flat_map(|link| [&link.up, &link.down]);
            lines.push(format!(
                "links:    busiest full for {} s; {} packets dropped, {} lost; own lag max {} ms, {} overruns",
                queues().map(|queue| queue.full_s).max().unwrap_or(0),
                whole(queues().map(|queue| queue.dropped).sum()),
                whole(wan.links.iter().map(|link| link.lost).sum()),
                number(Some(wan.worst_lag_ms)),
                whole(wan.overruns),
            ));
        }
        lines.join("\n")
    }
}
