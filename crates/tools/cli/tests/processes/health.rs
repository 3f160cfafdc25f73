//! `healthy` and "safe" are acted on, so each is tried here while it would be untrue.

use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use directory::ServerId;
use drill::S3Server;
use rand::distr::{Alphanumeric, SampleString};
use tempfile::TempDir;
use wire::ShardId;

use crate::archive::objects_in;
use crate::rig::{
    Group, INITIAL_VOTERS, ManualGroup, Shell, assert_mentions, wait_for, wait_until,
};

const NOT_SAFE: i32 = 3;
const DEGRADED: i32 = 4;
const STALLED: i32 = 5;

/// Returns the exit code and the output.
fn ask(shell: &Shell, line: &str) -> (i32, String) {
    let mut process = shell.start(line, "");
    (
        process.wait().code().unwrap(),
        process.stdout() + &process.stderr(),
    )
}

/// Has "lorry" save enough that the pieces which hold its reports are the largest by far.
fn fill(group: &Group) -> (ShardId, Vec<String>) {
    let shard = group.enroll("lorry").vehicle.session().prefix().root();
    let reports =
        Vec::from_iter((0..1000).map(|_| Alphanumeric.sample_string(&mut rand::rng(), 1000)));
    group.send_many("lorry", &(reports.join("\n") + "\n"));
    group.run("compact");
    (shard, reports)
}

fn is_large(file: &PathBuf) -> bool {
    fs::metadata(file).is_ok_and(|file| file.len() > 500_000)
}

/// The three servers that have the lorry's part or parity for it, once they have dropped their logs.
fn holders(group: &Group, shard: ShardId) -> [u16; 3] {
    let has_checkpoint = |id| {
        group
            .paths
            .data_dir(ServerId(id))
            .join(format!("shards/{shard}/checkpoint"))
            .exists()
    };
    let holders = wait_for("the lorry's pieces", || {
        let holders = (1..=6)
            .filter(|id| has_checkpoint(*id) && group.segments(*id, shard).iter().any(is_large));
        Vec::from_iter(holders).try_into().ok()
    });
    group.run("status --wait");
    holders
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[250_000] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn empty(group: &Group, server: u16) {
    group.kill(server);
    fs::remove_dir_all(group.paths.data_dir(ServerId(server))).unwrap();
}

fn assert_survives_a_wipe_once_it_is_safe(group: &Group, server: u16, reports: &[String]) {
    assert_mentions(
        &group.run(&format!("safe-to wipe {server} --wait")),
        &["safe to wipe"],
    );
    empty(group, server);
    let _restarted = group.start_server(server);

    assert_eq!(ask(group, "status --wait").0, 0);
    assert!(group.query("lorry") == reports);
}

#[test]
fn files_that_vanish_from_two_servers_are_rebuilt_before_a_third_is_safe_to_wipe() {
    let group = Group::new();
    let (shard, reports) = fill(&group);
    let [first, second, third] = holders(&group, shard);

    [first, second]
        .iter()
        .flat_map(|id| group.segments(*id, shard))
        .for_each(|it| fs::remove_file(it).unwrap());
    assert_survives_a_wipe_once_it_is_safe(&group, third, &reports);
}

/// No query, and so no sampled read, ever opens parity.
#[test]
fn parity_that_is_cut_short_on_two_servers_is_rebuilt_before_a_third_is_safe_to_wipe() {
    let group = Group::new();
    let (shard, reports) = fill(&group);
    let large =
        holders(&group, shard).map(|id| (id, group.segments(id, shard).into_iter().find(is_large)));
    let (parity, part): (Vec<_>, Vec<_>) = large
        .into_iter()
        .partition(|(_, file)| file.as_ref().unwrap().extension().unwrap() == "parity");
    let third = part[0].0;

    for (_, file) in parity {
        fs::File::options()
            .write(true)
            .open(file.unwrap())
            .unwrap()
            .set_len(1000)
            .unwrap();
    }
    assert_survives_a_wipe_once_it_is_safe(&group, third, &reports);
}

#[test]
fn servers_that_start_on_damaged_history_are_not_healthy_until_it_is_repaired() {
    let group = Group::new();
    let (shard, reports) = fill(&group);
    let [first, second, third] = holders(&group, shard);

    let _restarted = [first, second].map(|id| {
        group.kill(id);
        flip_a_bit(
            &group
                .segments(id, shard)
                .into_iter()
                .find(is_large)
                .unwrap(),
        );
        group.start_server(id)
    });
    assert_eq!(ask(&group, "status --wait").0, 0);
    empty(&group, third);
    let _emptied = group.start_server(third);

    assert_eq!(ask(&group, "status --wait").0, 0);
    assert!(group.query("lorry") == reports);
}

#[test]
fn a_servers_own_machine_can_ask_whether_it_may_go_even_while_it_is_down() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    let own = |id: u16| format!("--dir nowhere --config wrenfield-group/servers/{id}/server.toml");
    let page = group.shell.run(&format!("status --wait {}", own(1)));
    assert_mentions(
        &page,
        &[
            "healthy",
            "any two disks may be lost",
            env!("CARGO_PKG_VERSION"),
        ],
    );
    assert_eq!(
        ask(&group.shell, &format!("safe-to wipe --dry-run {}", own(1))),
        (0, "safe to wipe server 1\n".into())
    );
    assert_eq!(ask(&group.shell, "safe-to stop 1 2").0, NOT_SAFE);

    // It is asked at once, while the leaders may still believe in server 5.
    group.kill(&[5]);
    let (code, why) = ask(&group.shell, &format!("safe-to stop {}", own(1)));
    assert!(
        code == NOT_SAFE && why.starts_with("not safe to stop server 1\n* "),
        "{code}: {why}"
    );
    group
        .shell
        .run(&format!("safe-to stop --spare 0 --wait {}", own(1)));
    group
        .shell
        .run(&format!("safe-to stop --cancel {}", own(1)));
    group.shell.run(&format!("safe-to wipe --wait {}", own(5)));
    assert_eq!(ask(&group.shell, "status --wait --timeout 1s").0, DEGRADED);

    group.kill(&[3, 4]);
    assert_eq!(ask(&group.shell, "safe-to stop 1 --spare 0").0, NOT_SAFE);
    wait_until("a stall", || ask(&group.shell, "status").0 == STALLED);
}

#[test]
fn of_five_machines_that_ask_at_once_one_is_told_yes_and_the_rest_in_turn() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    let own = |id: u16| format!("--dir nowhere --config wrenfield-group/servers/{id}/server.toml");
    let reserved = |group: &ManualGroup| {
        let status = wait_for("a status", || group.api(1).status().ok());
        Vec::from_iter(status.layout.reservations.held.into_keys())
    };
    let line = |id| format!("safe-to wipe --wait --hold 1h {}", own(id));
    let mut asking = Vec::from_iter((1..=5).map(|id| (id, group.shell.start(&line(id), ""))));

    while !asking.is_empty() {
        let first = wait_for("a yes", || {
            asking.iter_mut().position(|it| it.1.has_ended())
        });
        let (id, mut asked) = asking.remove(first);
        asked.succeeds();
        // This takes as long as another yes would.
        let (code, why) = ask(
            &group.shell,
            &format!("safe-to wipe {} --dry-run", id % 5 + 1),
        );
        assert_eq!(code, NOT_SAFE, "{why}");
        assert!(asking.iter_mut().all(|it| !it.1.has_ended()));
        wait_until("one reservation", || reserved(&group) == [ServerId(id)]);
        group.restart_empty(&[id]);
    }

    // A yes that is never used runs out, and a server reserves nobody else.
    group.shell.run("safe-to stop 1 --wait --hold 3s");
    group.shell.run("safe-to stop 2 --wait");
    let refusal = group
        .shell
        .refuse(&format!("safe-to stop 2 --cancel {}", own(1)));
    assert_mentions(&refusal, &["may reserve only itself"]);
}

#[test]
fn no_shard_counts_as_acknowledging_while_no_server_has_keys() {
    let mut group = ManualGroup::init();
    for line in ["bootstrap", "status --wait", "rekey --fresh"] {
        group.shell.run(line);
    }
    group.kill(&INITIAL_VOTERS);
    // No server can then unwrap the group's secret.
    for id in INITIAL_VOTERS {
        ask(&group.shell, &format!("credential issue server {id} --yes"));
    }
    group.start(&INITIAL_VOTERS);

    let page = wait_for("every shard to have a leader, and no server keys", || {
        let status = group.api(1).status().ok()?;
        let is_led = status
            .logs
            .iter()
            .all(|(_, seen)| seen.as_ref().is_some_and(|it| it.is_leading()));
        let lacks_keys = |id| {
            group
                .api(id)
                .health()
                .is_ok_and(|it| it == api::Health::NoKeys)
        };
        (is_led && INITIAL_VOTERS.into_iter().all(lacks_keys)).then(|| group.shell.run("status"))
    });
    assert_mentions(
        &page,
        &[
            "stalled",
            "0 of 5 shards acknowledging",
            "has no current keys",
        ],
    );
    group.assert_acknowledges_nothing("report");
}

#[test]
fn a_store_that_lists_objects_but_will_not_give_them_is_noticed_and_nothing_is_abandoned() {
    let (group, folder) = (Group::new(), TempDir::new().unwrap());
    group
        .paths
        .set_archive_credentials(
            &group.paths.read_plan().unwrap(),
            &Default::default(),
            Some(S3Server::CREDENTIALS),
        )
        .unwrap();
    let store = S3Server::start(folder.path(), Ipv4Addr::LOCALHOST.into()).unwrap();
    group.run(&format!("archive set {} --after 1s", store.url()));
    let (shard, reports) = fill(&group);
    wait_until("the upload", || {
        group.status()["archive"]["bytes"].as_u64() > Some(500_000)
    });
    wait_until("local disks to be empty", || {
        (1..=6).all(|id| group.segments(id, shard).is_empty())
    });
    group.run("status --wait");

    store.refuse_objects(true);
    assert_eq!(
        ask(&group, "status --wait --timeout 1s").0,
        DEGRADED,
        "it went by a sample from before"
    );
    wait_until("the cause", || {
        group
            .run("status")
            .contains("does not give the archived history")
    });
    ask(&group, "unsafe-recover --history --accept-data-loss");
    group.run("safe-to wipe 1 --wait");

    store.refuse_objects(false);
    assert_eq!(ask(&group, "status --wait").0, 0);
    assert!(group.query("lorry") == reports);
}

#[test]
fn a_damaged_object_is_not_forgotten_when_its_shard_changes_leader() {
    let group = Group::with("--vehicles 0 --archive lake --archive-after 1day");
    let lake = group.path("lake").canonicalize().unwrap();
    let archive_after = |age| {
        group.run(&format!(
            "archive set file://{} --after {age}",
            lake.display()
        ))
    };
    // Only once it is compacted. Otherwise the reports may be spread over small objects, or an upload that the
    // compaction overtakes may leave a large one that nothing reads.
    let (shard, _) = fill(&group);
    archive_after("1s");
    wait_until("the upload", || {
        group.status()["archive"]["bytes"].as_u64() > Some(500_000)
    });
    wait_until("local disks to be empty", || {
        (1..=6).all(|id| group.segments(id, shard).is_empty())
    });
    // So that no sweep comes upon it by chance.
    archive_after("1day");
    group.run("status --wait");
    let large = Vec::from_iter(objects_in(&lake).into_iter().filter(is_large));
    let [object] = &large[..] else {
        panic!("all the reports should be in one object, not {large:?}")
    };
    flip_a_bit(object);
    assert_mentions(&group.refuse("query lorry"), &["missing or damaged"]);

    let leader = || group.status()["shards"][shard.0 as usize]["leader"].as_u64();
    // This takes seconds of probes, and so the finding has been committed.
    group.run("safe-to stop 1 --wait");
    let first = wait_for("a leader", leader);
    group.kill(first as u16);
    wait_until("another leader", || leader().is_some_and(|it| it != first));

    let name = object.file_name().unwrap().to_str().unwrap();
    wait_until("it to be named", || {
        group.status()["archive"]["damaged"]
            .to_string()
            .contains(name)
    });
}

#[test]
fn a_disk_that_is_about_to_fill_is_named_while_it_still_has_room() {
    let mut group = Group::with("--sites 5 --servers-per-site 1 --vehicles 0");
    group.restart_with(|tuning| tuning.capacity_mib = Some(256));
    // A server that gives its new capacity has taken the sample from which growth is counted.
    wait_until("every server to measure its disk", || {
        group.of_each_server("/disk/total_bytes") == [256 << 20; 5]
    });
    for server in (1..=5).map(ServerId) {
        let ballast = group.paths.data_dir(server).join("ballast");
        let mut noise = vec![0_u8; 30_000_000];
        rand::fill(&mut noise[..]);
        fs::write(ballast, noise).unwrap();
    }

    let page = wait_for("advice", || {
        Some(group.run("status")).filter(|it| it.contains("* Disks are filling up"))
    });
    assert_mentions(
        &page,
        &[
            "has room for",
            "wrenfield retain",
            "5 of 5 shards acknowledging",
        ],
    );
    assert!(!page.contains("nearly full"), "{page}");
}
