//! One server's metrics, for Prometheus. They are worked out from a [`Snapshot`] at each scrape, so they
//! cost reports nothing and need no other server. `deploy/alerts.yml` puts the group's together.

mod condition;
mod page;
mod stored;
mod traffic;
mod vehicles;

use prometheus::{Registry, TextEncoder, proto};

use self::page::Page;
use super::call::Snapshot;

pub fn render(seen: &Snapshot) -> String {
    let page = Page(
        Registry::new_custom(Some("wrenfield".into()), None).expect("the prefix is not empty"),
    );
    page.claims(seen);
    page.condition(seen);
    page.traffic(&seen.counters);
    seen.counters.host.iter().for_each(|it| page.host(it));
    page.logs(seen);
    page.vehicles(seen);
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
