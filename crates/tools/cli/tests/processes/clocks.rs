//! Servers whose wall clocks are really wrong, by way of the drill's preloaded library.

use std::{process::Command, time::SystemTime};

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{BINARY, Group, assert_mentions, signal, wait_for};

const DAY_MS: f64 = 86_400_000.0;

/// Each report's sequence number, and how many days ahead it is dated.
fn days_ahead(feed: &str) -> Vec<(u64, i64)> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as f64;
    let days =
        |line: &Value| ((line["received_ms"].as_f64().unwrap() - now_ms) / DAY_MS).round() as i64;
    let lines = feed
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines
        .map(|line| (line["seq"].as_u64().unwrap(), days(&line)))
        .collect()
}

#[test]
fn a_cold_start_with_fast_clocks_is_shown_and_misdates_reports_only_until_they_are_mended() {
    let mut group = Group::new();
    let (mut van, router) = (group.enroll("van"), group.router());
    group.run("retain 7days --delete-older");
    van.report(router);
    assert_eq!(days_ahead(&group.run("feed --cursors cursors")), [(0, 0)]);

    let (clocks, mut fast) = (
        drill::Dials::create(&group.path(".")).unwrap(),
        Command::new(BINARY),
    );
    clocks.step_clock(30.0 * DAY_MS / 1e3);
    clocks.attach(&mut fast);
    signal(group.up.pid(), Signal::INT);
    group.resume_with(fast, "--vehicles 0");
    van.report(router);
    assert_eq!(group.status()["condition"], "degraded");
    assert_mentions(
        &group.run("status"),
        &[
            "Reports are being dated",
            "days ahead of this machine's clock",
        ],
    );
    assert_eq!(days_ahead(&group.run("feed --cursors cursors")), [(1, 30)]);

    clocks.step_clock(0.0);
    group.wait_until_healthy();
    // Each server hears of the date by itself.
    let mut dated = vec![(0, 0), (1, 30)];
    wait_for("a report to be dated rightly", || {
        van.report(router);
        dated.extend(days_ahead(&group.run("feed --cursors cursors")));
        dated.last().filter(|(_, days)| *days == 0).map(drop)
    });

    assert_eq!(dated.len(), van.reports.len());
    assert_eq!(days_ahead(&group.run("feed")), dated);
    group.flush(1);
    assert_eq!(days_ahead(&group.run("feed")), dated);
    assert_eq!(days_ahead(&group.run("feed --since 1h")), dated);
}
