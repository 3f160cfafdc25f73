//! The metrics of silent vehicles. A shard that has not been counted gives no sample, and never a zero.

use directory::LogId;
use prometheus::{GaugeVec, Opts};
use server::RollCall;

use super::page::{Page, label};
use crate::http::call::Snapshot;

impl Page {
    pub fn vehicles(&self, seen: &Snapshot) {
        let gauges =
            |name, help, labels: &[&str]| self.add(GaugeVec::new(Opts::new(name, help), labels));
        let all = gauges(
            "shard_vehicles",
            "That have ever saved a report, and are not revoked. Only from a leader that has counted them.",
            &["log"],
        );
        let silent = gauges(
            "shard_vehicles_silent",
            "Those of them that have saved nothing for this span or longer.",
            &["log", "span"],
        );
        let superseded = gauges(
            "shard_superseded",
            "1 for each ancestor of a shard that is counted here. Leave its last count out of any sum.",
            &["log"],
        );
        // So whoever gives a child's count also counts both children in `wrenfield_shards`.
        let layout = &seen.directory.layout;
        for shard in layout.open_shards() {
            let log = LogId::Shard(shard);
            let status = seen.logs.iter().find(|(it, _)| *it == log);
            let Some(counted) = status.and_then(|(_, it)| it.roll_call) else {
                continue;
            };
            (all.with_label_values(&[&label(log)])).set(counted.vehicles as f64);
            let parent_of = |it: &_| layout.shards.get(it)?.parent;
            for ancestor in std::iter::successors(parent_of(&shard), parent_of) {
                (superseded.with_label_values(&[&label(LogId::Shard(ancestor))])).set(1.0);
            }
            for ((span, _), count) in RollCall::SPANS.into_iter().zip(counted.silent) {
                (silent.with_label_values(&[&label(log), span])).set(count as f64);
            }
        }
    }
}
