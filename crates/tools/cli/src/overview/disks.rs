//! How much disk space the servers have, how long it will last, and what to do as it runs out.

use std::time::Duration;

use directory::{DiskLevel, DiskUsage};
use serde::Serialize;

use super::{Overview, Server};
use crate::text;

const DAY_S: f64 = 24.0 * 3600.0;
const REMEDIES: &str =
    "Free some space, or run `wrenfield retain`, `wrenfield add` or `wrenfield archive set`.";

#[derive(Serialize)]
pub struct Disk {
    total_bytes: u64,
    pub free_bytes: u64,
    /// Until it is low, at the rate at which its data has lately grown. `None` if that has not grown.
    days_left: Option<f64>,
    /// Whether it has been watched for long enough to say that.
    has_forecast: bool,
    level: DiskLevel,
    /// It has no room to spare for compactions or for copies of other replicas.
    nearly_full: bool,
}

impl Disk {
    pub fn new(usage: &DiskUsage, counters: Option<&api::Counters>) -> Self {
        // A server judges by what will be free after its next flushes.
        let (judged, measured) = (
            usage.space,
            counters.map_or(usage.space, |it| it.storage.disk.space),
        );
        Self {
            total_bytes: measured.total_bytes,
            free_bytes: measured.free_bytes,
            days_left: usage.seconds_left.map(|seconds| seconds as f64 / DAY_S),
            has_forecast: usage.seconds_left.is_some()
                || counters.is_some_and(|it| it.storage.disk.has_forecast),
            level: judged.level(),
            nearly_full: !judged.can_spare(0),
        }
    }

    pub fn lasts(&self) -> Option<Duration> {
        self.days_left
            .and_then(|days| Duration::try_from_secs_f64(days * DAY_S).ok())
    }
}

impl Overview {
    fn disks(&self) -> impl Iterator<Item = (&Server, &Disk)> {
        self.servers
            .iter()
            .filter_map(|server| Some((server, server.disk.as_ref()?)))
    }

    /// How long the first disk to fill up will last, and whose it is.
    pub(super) fn shortest_forecast(&self) -> Option<String> {
        let forecasts = self
            .disks()
            .filter_map(|(server, disk)| Some((disk.lasts()?, server.id)));
        let (lasts, id) = forecasts.min()?;
        Some(format!(
            "server {id} has room for {} at the present rate",
            text::span(lasts)
        ))
    }

    pub(super) fn outlook(&self) -> String {
        self.shortest_forecast().unwrap_or_else(|| {
            match self.disks().all(|(_, disk)| disk.has_forecast) {
                true => "no disk is filling up".into(),
                false => "it is too soon to say how long the disks will last".into(),
            }
        })
    }

    pub(super) fn disks_line(&self) -> Option<String> {
        let least = self.disks().map(|(_, disk)| disk.free_bytes).min()?;
        let forecast = self.outlook();
        Some(format!(
            "at least {} free on each; {forecast}",
            text::bytes(least)
        ))
    }

    /// It is given long before the claim of room fails, since a remedy may take hours.
    pub(super) fn about_forecasts(&self) -> Option<String> {
        let soon = self
            .disks()
            .filter(|(_, disk)| !disk.nearly_full && disk.days_left.is_some_and(|days| days < 1.0));
        let (ids, shortest) = (
            Vec::from_iter(soon.map(|(server, _)| server.id)),
            self.shortest_forecast()?,
        );
        (!ids.is_empty()).then(|| {
            format!(
                "Disks are filling up on {}: {shortest}. {REMEDIES}",
                text::servers(&ids)
            )
        })
    }

    pub(super) fn about_full_disks(&self) -> Vec<String> {
        let mut advice = Vec::new();
        for (level, consequence) in [
            (
                DiskLevel::Full,
                "is full, so shards that can are going on without it",
            ),
            (
                DiskLevel::Low,
                "is nearly full, and no longer counts as having room for reports",
            ),
            (
                DiskLevel::Ample,
                "is nearly full, so nothing is compacted or rebuilt there",
            ),
        ] {
            let short = self
                .disks()
                .filter(|(_, disk)| disk.nearly_full && disk.level == level);
            let ids = Vec::from_iter(short.map(|(server, _)| server.id));
            if !ids.is_empty() {
                let servers = if ids.len() == 1 {
                    "server"
                } else {
                    "each of servers"
                };
                advice.push(format!(
                    "The disk of {servers} {} {consequence}. {REMEDIES}",
                    text::list(ids)
                ));
            }
        }
        advice
    }
}
