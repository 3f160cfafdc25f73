//! The page that one scrape fills.

use directory::LogId;
use prometheus::{GaugeVec, Opts, Registry};
use serde::Serialize;

pub struct Page(pub Registry);

impl Page {
    pub fn counter(&self, name: &str, help: &str, value: f64) {
        self.add(prometheus::Counter::new(name, help)).inc_by(value);
    }

    pub fn gauge(&self, name: &str, help: &str, value: f64) {
        self.add(prometheus::Gauge::new(name, help)).set(value);
    }

    pub fn gauges(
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

    pub fn add<M: prometheus::core::Collector + Clone + 'static>(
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

pub fn label(log: LogId) -> String {
    match log {
        LogId::Control => "control".into(),
        LogId::Shard(shard) => shard.to_string(),
    }
}

/// An enum's name as the rest of the API gives it.
pub fn word(variant: &impl Serialize) -> String {
    serde_json::to_value(variant)
        .unwrap_or_default()
        .as_str()
        .unwrap_or_default()
        .into()
}
