//! Disks that lose, damage or run out of room for what they hold, on servers and on vehicles.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use api::Health;
use directory::{LogId, ServerId};
use rand::distr::{Alphanumeric, SampleString};
use rustix::process::Signal;
use wire::ShardId;

use crate::rig::{BINARY, Group, assert_mentions, signal, skip, wait_for, wait_until};

const MIB: u64 = 1 << 20;

/// The server that leads `shard` whenever it is well, and so reads its own disk for queries.
fn preferred_leader(group: &Group, shard: ShardId) -> u16 {
    group
        .api(1)
        .directory()
        .unwrap()
        .layout
        .placement(LogId::Shard(shard))
        .unwrap()
        .target[0]
        .0
}

fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_torn_log_a_flipped_bit_and_a_missing_segment_are_repaired_from_peers() {
    let group = Group::with("--vehicles 20");

    group.under_load(|shard| {
        let server = preferred_leader(&group, shard);
        let segments = [1, 2].map(|count| {
            let saved = group.query("van").len();
            wait_until("more reports", || group.query("van").len() > saved + 5);
            group.flush(server);
            let is_new = |file: &PathBuf| {
                file.to_str()
                    .unwrap()
                    .contains(&format!("{:010}-{0:010}", count - 1))
            };
            let written = || {
                Some(Vec::from_iter(
                    group.segments(server, shard).into_iter().filter(is_new),
                ))
            };
            let written = wait_for("a segment", || written().filter(|files| !files.is_empty()));
            let newest = written
                .into_iter()
                .max_by_key(|file| file.metadata().unwrap().len())
                .unwrap();
            (fs::read(&newest).unwrap(), newest)
        });
        group.kill(server);

        edit(&segments[0].1, |bytes| bytes[20] ^= 1);
        fs::remove_file(&segments[1].1).unwrap();
        edit(
            &group
                .paths
                .data_dir(ServerId(server))
                .join("log/0000000000000001.raftlog"),
            |bytes| {
                bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap() - 2);
            },
        );
        let _restarted = group.start_server(server);

        wait_until("both segments to be as they were", || {
            // It may fail while the damage is found, but what it gives is right.
            let mut query = group.start("query van --format text", "");
            query.wait();
            assert!(
                query
                    .stdout()
                    .lines()
                    .enumerate()
                    .all(|(nth, line)| line == format!("report {nth}"))
            );
            segments
                .iter()
                .all(|(bytes, file)| fs::read(file).is_ok_and(|found| found == *bytes))
        });
        group.wait_until_healthy();
    });
}

#[test]
fn a_rebuild_is_throttled_shown_in_status_and_resumed_after_a_crash() {
    let mut group = Group::new();
    let shard = group.enroll("lorry").vehicle.session().prefix().root();
    let noise = |_| Alphanumeric.sample_string(&mut rand::rng(), 1000) + "\n";
    group.send_many("lorry", &(0..8000).map(noise).collect::<String>());
    group.flush(1);
    // The last voter holds parity, which is as long as the part that has the lorry's reports.
    let server = group.api(1).directory().unwrap().layout.shards[&shard]
        .placement
        .target[4]
        .0;
    let on_every_disk = || {
        (1..=6)
            .filter(|&server| !group.segments(server, shard).is_empty())
            .count()
            == 5
    };
    wait_until("five pieces of the segment", on_every_disk);
    let segment = group
        .segments(server, shard)
        .into_iter()
        .max_by_key(|file| file.metadata().unwrap().len())
        .unwrap();
    let bytes = fs::read(&segment).unwrap();
    group.restart_with(|tuning| tuning.repair_mib_per_s = 1);
    let received = || {
        let replicas = group.api(server).counters().ok()?.storage.replicas;
        let copy = replicas
            .iter()
            .find(|replica| replica.log == LogId::Shard(shard))?
            .copy?;
        Some(copy.bytes_received).filter(|bytes| *bytes > 0)
    };

    group.under_load(|_| {
        group.kill(server);
        fs::remove_dir_all(group.paths.data_dir(ServerId(server))).unwrap();
        let (began, wiped) = (Instant::now(), group.start_server(server));
        let progress = format!("is rebuilding its history of shard {shard}");
        wait_until("`status` to show it", || {
            group.run("status").contains(&progress)
        });
        let before = wait_for("2 MiB", || received().filter(|bytes| *bytes > 2 * MIB));
        drop(wiped);

        let _restarted = group.start_server(server);
        assert!(
            wait_for("the copy to go on", received) > before,
            "it began again"
        );
        wait_until("the segment", || {
            fs::read(&segment).is_ok_and(|found| found == bytes)
        });
        // Each run's last piece is not yet paid for.
        assert!(began.elapsed() >= Duration::from_secs(bytes.len() as u64 / MIB - 1));
        group.wait_until_healthy();
    });
}

/// Runs its arguments with a small disk of their own on `folder`, in namespaces that end with them.
fn on_a_small_disk(folder: &Path) -> Command {
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        r#"mount -t tmpfs -o size=64m small "$0" && exec "$@""#,
    ]);
    command.arg(folder);
    command
}

#[test]
fn a_full_disk_takes_its_server_out_until_there_is_room() {
    let group = Group::with("--vehicles 20");
    if !on_a_small_disk(&group.path(""))
        .arg("true")
        .status()
        .is_ok_and(|status| status.success())
    {
        return skip("a small disk needs `unshare` and user namespaces");
    }

    group.under_load(|shard| {
        let server = preferred_leader(&group, shard);
        let (api, folder) = (group.api(server), group.paths.data_dir(ServerId(server)));
        group.kill(server);
        let mut command = on_a_small_disk(&folder);
        command.arg(BINARY);
        let line = format!(
            "server --config {}",
            group.paths.server_config(ServerId(server)).display()
        );
        let process = group.start_with(command, &line, "");
        group.wait_until_healthy();

        let filler = PathBuf::from(format!(
            "/proc/{}/root{}/filler",
            process.pid(),
            folder.display()
        ));
        let filled = io::copy(&mut io::repeat(1), &mut File::create(&filler).unwrap());
        assert_eq!(filled.unwrap_err().kind(), ErrorKind::StorageFull);
        group.flush(server % 6 + 1);
        let page = wait_for("it to step out", || {
            Some(group.run("status")).filter(|it| it.contains("says:"))
        });
        assert_mentions(&page, &["out of service", "full"]);

        fs::remove_file(filler).unwrap();
        wait_until("it to rejoin", || {
            api.health().is_ok_and(|health| health == Health::Healthy)
        });
        group.wait_until_healthy();
    });
}

#[test]
fn a_failed_sync_takes_its_server_out_until_syncs_work() {
    let group = Group::with("--vehicles 20");

    group.under_load(|shard| {
        let server = preferred_leader(&group, shard);
        let (api, pid) = (
            group.api(server),
            &group.pids()["servers"][server.to_string()],
        );
        let line =
            format!("-f -e trace=fsync,fdatasync -e inject=fsync,fdatasync:error=EIO -p {pid}");
        if Command::new("strace").arg("--version").output().is_err() {
            return skip("failing a sync needs `strace`");
        }
        let mut strace = group.start_with(Command::new("strace"), &line, "");
        let complaint = || {
            api.health()
                .err()
                .map(|why| why.to_string())
                .filter(|why| why.contains("out of service"))
        };
        wait_until("it to step out", || {
            strace.has_ended() || complaint().is_some()
        });
        if strace.has_ended() {
            return skip(strace.stderr().trim());
        }
        assert_mentions(&wait_for("its reason", complaint), &["Input/output error"]);

        signal(strace.pid(), Signal::INT);
        wait_until("it to rejoin", || {
            api.health().is_ok_and(|health| health == Health::Healthy)
        });
        group.wait_until_healthy();
    });
}

#[test]
fn a_vehicle_whose_storage_was_rolled_back_loses_no_report() {
    let group = Group::new();
    group.run("enroll van");
    let outbox = group
        .paths
        .vehicle_credentials(&"van".parse().unwrap())
        .with_extension("outbox")
        .join("reports");
    group.start("send van", "one\n").succeeds();
    let backup = fs::read(&outbox).unwrap();
    group.start("send van", "two\nthree\n").succeeds();

    // It would give its next reports the numbers that those two have.
    fs::write(&outbox, backup).unwrap();
    group.start("send van", "four\nfive\nsix\n").succeeds();

    assert_eq!(
        group.query("van"),
        ["one", "two", "three", "four", "five", "six"]
    );
}
