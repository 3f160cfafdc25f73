//! A whole group whose disks fill up, and the remedies that its operator has.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::Command,
    thread,
    time::Duration,
};

use api::Health;
use directory::ServerId;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;

use crate::rig::{Group, Process, assert_mentions, is_root_or_skip, skip, wait_for, wait_until};

const DISK_MIB: u64 = 64;
const BATCH_REPORTS: usize = 2000;

/// A group of five, so that every server holds every shard and no replica has anywhere else to go.
fn group() -> Group {
    let group = Group::with("--sites 5 --servers-per-site 1 --vehicles 0");
    group.run("quota --reports-per-s 1000000 --bytes-per-s 1000000000 --backlog 1000000");
    group.run("enroll lorry");
    group
}

fn is_refusing(status: &Value) -> bool {
    status["shards"]
        .as_array()
        .unwrap()
        .iter()
        .any(|shard| shard["out_of_space"] == true)
}

fn is_still_refusing(group: &Group) -> bool {
    thread::sleep(Duration::from_secs(2));
    is_refusing(&group.status())
}

/// Sends until the group refuses, and checks all that must still work then. Returns the sender and its reports.
fn fill(group: &Group) -> (Process, Vec<String>) {
    let mut reports = Vec::new();
    let (sender, status) = loop {
        assert!(
            reports.len() < 5 * 1024 * DISK_MIB as usize,
            "more was saved than all the disks hold"
        );
        let batch = Vec::from_iter(
            (0..BATCH_REPORTS).map(|_| Alphanumeric.sample_string(&mut rand::rng(), 1000)),
        );
        let mut sender = group.start("send lorry", &(batch.join("\n") + "\n"));
        reports.extend(batch);
        let outcome = || {
            if sender.has_ended() {
                Some(None)
            } else {
                Some(group.status()).filter(is_refusing).map(Some)
            }
        };
        match wait_for("acks or refusals", outcome) {
            // Refusals may stop by themselves, when a flush turns out smaller than was allowed for.
            Some(status) if is_still_refusing(group) && !sender.has_ended() => {
                break (sender, status);
            }
            _ => drop(sender.succeeds()),
        }
    };
    assert_eq!(status["condition"], "stalled");
    let forecast = || group.status()["servers"][0]["disk"]["days_left"].as_f64();
    assert!(wait_for("a forecast", forecast) < 1.0);
    assert_mentions(
        &group.run("status"),
        &["for want of disk space", "wrenfield retain", "free on each"],
    );
    wait_until("the vehicle to be named", || {
        group.run("vehicle lorry").contains("disks are nearly full")
    });

    let saved = group.query("lorry");
    assert!(
        saved.len() > 10_000 && saved[..] == reports[..saved.len()],
        "{} were read",
        saved.len()
    );
    group.run("export saved.parquet");
    assert!(fs::metadata(group.path("saved.parquet")).unwrap().len() > 5_000_000);
    assert!(
        group.status()["servers"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["health"] == "healthy")
    );
    (sender, reports)
}

fn retention_makes_room(group: &Group) {
    let (mut sender, reports) = fill(group);
    group.run("retain 5s --delete-older");
    sender.succeeds();
    group.run("retain forever");
    group.start("send lorry", "last\n").succeeds();
    let summary: Value = serde_json::from_str(&group.run("vehicle lorry --json")).unwrap();
    assert_eq!(summary["summary"]["reports"], reports.len() + 1);
    group.wait_until_healthy();
}

#[test]
fn a_group_at_its_capacity_refuses_reports_answers_queries_and_resumes_after_retain() {
    let mut group = group();
    group.restart_with(|tuning| tuning.capacity_mib = Some(DISK_MIB));
    retention_makes_room(&group);
}

/// It is restarted while it is out, so all that it knows of its peers is what its disk says.
#[test]
fn a_server_that_has_used_its_last_reserve_deletes_what_expires_and_comes_back() {
    let mut group = group();
    group.restart_with(|tuning| tuning.capacity_mib = Some(2 * DISK_MIB));
    let shard = group.van("lorry").vehicle.session().prefix().root();
    let noise = |_| Alphanumeric.sample_string(&mut rand::rng(), 1000) + "\n";
    group.send_many("lorry", &(0..22_000).map(noise).collect::<String>());
    group.flush(1);
    // The last voter holds parity, which is as long as the part that has the lorry's reports.
    let server = group.api(1).directory().unwrap().layout.shards[&shard]
        .placement
        .target[4]
        .0;
    let history_bytes = || {
        group
            .segments(server, shard)
            .iter()
            .flat_map(fs::metadata)
            .map(|it| it.len())
            .sum::<u64>()
    };
    wait_until("its piece", || history_bytes() > 15 << 20);
    group.wait_until_healthy();

    let (api, data_dir) = (group.api(server), group.paths.data_dir(ServerId(server)));
    let is_out = || {
        api.health()
            .is_err_and(|why| why.to_string().contains("full"))
    };
    let mut filler = File::create(data_dir.join("filler")).unwrap();
    while bytes_in(&data_dir) < (2 * DISK_MIB - 1) << 20 {
        filler.write_all(&[1; 1 << 19]).unwrap();
    }
    wait_until("it to step out", is_out);
    group.kill(server);
    let _restarted = group.start_server(server);
    wait_until("it to stay out", is_out);
    thread::sleep(Duration::from_secs(4));
    assert!(
        is_out() && history_bytes() > 15 << 20,
        "it deleted history that has not expired"
    );

    group.run("retain 1s --delete-older");
    wait_until("it to come back", || {
        api.health().is_ok_and(|health| health == Health::Healthy)
    });
}

fn bytes_in(folder: &Path) -> u64 {
    let du = Command::new("du")
        .arg("-sB1")
        .arg(folder)
        .output()
        .unwrap()
        .stdout;
    String::from_utf8(du)
        .unwrap()
        .split_whitespace()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
fn a_group_at_its_capacity_resumes_after_add_and_loses_nothing() {
    let mut group = group();
    group.restart_with(|tuning| tuning.capacity_mib = Some(DISK_MIB));
    let (mut sender, reports) = fill(&group);

    (1..=3).for_each(|site| drop(group.run(&format!("add --site {site}"))));
    sender.succeeds();
    assert!(group.query("lorry") == reports);
}

#[test]
fn a_group_on_small_filesystems_refuses_reports_answers_queries_and_resumes_after_retain() {
    struct Mounted(std::path::PathBuf);

    impl Drop for Mounted {
        fn drop(&mut self) {
            Command::new("umount")
                .arg("--lazy")
                .arg(&self.0)
                .status()
                .ok();
        }
    }

    if !is_root_or_skip() {
        return;
    }
    let (mut group, mut disks) = (group(), Vec::new());
    group.stop();
    for folder in (1..=5).map(|id| group.paths.data_dir(ServerId(id))) {
        let script = r#"mv "$0" "$0.old" && mkdir "$0" && mount -t tmpfs -o size=$1m small "$0" && cp -a "$0.old/." "$0" && rm -f "$0/origin""#;
        let mounted = Command::new("sh")
            .args(["-c", script])
            .arg(&folder)
            .arg(DISK_MIB.to_string())
            .status();
        disks.push(Mounted(folder));
        if !mounted.is_ok_and(|status| status.success()) {
            return skip("it cannot mount a tmpfs");
        }
    }
    group.resume("--vehicles 20");
    retention_makes_room(&group);
}
