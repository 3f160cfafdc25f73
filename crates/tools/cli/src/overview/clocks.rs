//! Wrong clocks. Servers that are all wrong alike cannot tell, so this machine's clock is compared too.

use std::time::{Duration, SystemTime};

use api::WallTime;

use super::Overview;
use crate::text;

pub(super) fn ms_ahead_of_ours(date: WallTime) -> i64 {
    date.ms_ahead_of(WallTime::from_unix(
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    ))
}

impl Overview {
    pub(super) fn about_clocks(&self) -> impl Iterator<Item = String> {
        let dates = self.date_skew_ms.and_then(describe).map(|skew| {
            format!(
                "Reports are being dated {skew} this machine's clock, and will keep those dates. Unless this \
                 machine is wrong, put most servers' clocks right: new dates follow within seconds."
            )
        });
        let skewed = self
            .servers
            .iter()
            .filter_map(|it| Some((it.id, describe(it.clock_skew_ms?)?)));
        let skewed: Vec<_> = skewed
            .map(|(id, skew)| format!("server {id} is {skew} it"))
            .collect();
        let servers = (!skewed.is_empty()).then(|| {
            format!(
                "Clocks disagree with the group's date: {}. Check NTP.",
                text::list(skewed)
            )
        });
        dates.into_iter().chain(servers)
    }
}

/// `None` if it is too small to matter.
fn describe(skew_ms: i64) -> Option<String> {
    let size = Duration::from_millis(skew_ms.unsigned_abs());
    health::is_skewed(skew_ms).then(|| {
        format!(
            "{} {}",
            text::span(size),
            if skew_ms > 0 { "ahead of" } else { "behind" }
        )
    })
}
