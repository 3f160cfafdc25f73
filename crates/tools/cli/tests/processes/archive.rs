//! History in an archive: a folder, the drill's small S3 server, or a real one.

use std::{
    env,
    fs::{self, File},
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use drill::S3Server;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;
use tempfile::TempDir;

use crate::rig::{BINARY, Group, assert_mentions, skip, wait_until};

/// Compressed, these are more than one part of a multipart upload.
const MANY: usize = 13_000;

struct StandIn {
    server: S3Server,
    _folder: TempDir,
}

fn stand_in(group: &Group) -> StandIn {
    let folder = TempDir::new().unwrap();
    group
        .paths
        .set_archive_credentials(
            &group.paths.read_plan().unwrap(),
            &Default::default(),
            Some(S3Server::CREDENTIALS),
        )
        .unwrap();
    StandIn {
        server: S3Server::start(folder.path(), Ipv4Addr::LOCALHOST.into()).unwrap(),
        _folder: folder,
    }
}

/// Adds to what "lorry" has saved.
fn send(group: &Group, saved: &mut Vec<String>, count: usize) {
    if saved.is_empty() {
        group.run("enroll lorry");
    }
    let reports =
        Vec::from_iter((0..count).map(|_| Alphanumeric.sample_string(&mut rand::rng(), 1000)));
    group.send_many("lorry", &(reports.join("\n") + "\n"));
    saved.extend(reports);
}

fn archive(group: &Group) -> Value {
    group.status()["archive"].clone()
}

fn local_pieces(group: &Group) -> usize {
    let shards = || (0..6).map(wire::ShardId);
    (1..=6)
        .map(|server| {
            shards()
                .map(|shard| group.segments(server, shard).len())
                .sum::<usize>()
        })
        .sum()
}

/// Until the archive has all of `saved`, and no server has any of it.
fn wait_until_archived(group: &Group, saved: &[String]) {
    group.run("compact");
    wait_until("local disks to be empty", || local_pieces(group) == 0);
    assert!(archive(group)["bytes"].as_u64().unwrap() > 700 * saved.len() as u64);
}

/// The Parquet files under `folder`, largest first.
pub fn objects_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder)
        .into_iter()
        .flatten()
        .map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(entries.flat_map(|path| {
        if path.is_dir() {
            objects_in(&path)
        } else {
            vec![path]
        }
    }));
    files.retain(|file| file.extension().is_some_and(|kind| kind == "parquet"));
    files.sort_by_cached_key(|file| std::cmp::Reverse(fs::metadata(file).map_or(0, |it| it.len())));
    files
}

/// What must hold of any store. Ends with the archive emptied by retention.
fn history_moves_to(group: &Group, url: &str) {
    let mut saved = Vec::new();
    send(group, &mut saved, MANY);
    assert_mentions(
        &group.run(&format!("archive set {url} --after 1s")),
        &["takes history after"],
    );
    wait_until_archived(group, &saved);

    let _rebuilt = [1, 4].map(|server| {
        group.kill(server);
        fs::remove_dir_all(group.paths.data_dir(directory::ServerId(server))).unwrap();
        group.start_server(server)
    });
    group.wait_until_healthy();
    assert_eq!(local_pieces(group), 0, "a rebuild copied archived history");

    // These stay local, so the query goes from one to the other.
    group.run(&format!("archive set {url} --after 1day"));
    send(group, &mut saved, 10);
    group.run("compact");
    assert!(group.query("lorry") == saved);
    assert!(group.query("lorry --last 100") == saved[saved.len() - 100..]);
    assert_eq!(group.run("feed").lines().count(), saved.len());
    let mut export = group.start("export all.parquet", "");
    assert_mentions(&(export.succeeds() + &export.stderr()), &["13,010 reports"]);

    group.run("retain 1s --delete-older");
    let store = archive::Store::new(
        url,
        &group
            .paths
            .server_folder(directory::ServerId(1))
            .join(config::ARCHIVE_CREDENTIALS_FILE),
    )
    .unwrap();
    let group_folder = format!("group-{:016x}", group.api(2).directory().unwrap().group);
    let is_empty = |shard| {
        store
            .list(&format!("{group_folder}/shard-{shard}"))
            .unwrap()
            .is_empty()
    };
    wait_until("the archive to be empty", || (0..6).all(is_empty));
    group.wait_until_healthy();
}

#[test]
fn history_moves_to_a_folder_and_is_read_and_expired_there() {
    let group = Group::with("--vehicles 0 --archive lake");
    history_moves_to(
        &group,
        &format!(
            "file://{}",
            group.path("lake").canonicalize().unwrap().display()
        ),
    );
}

#[test]
fn history_moves_to_a_real_s3_server_and_is_read_and_expired_there() {
    let (Ok(url), Some(credentials)) = (
        env::var("WRENFIELD_TEST_S3"),
        archive::credentials_in_environment(),
    ) else {
        return skip("it needs an S3 server, which tests/s3/check starts");
    };
    let group = Group::new();
    let set_with = |secret: &str| {
        let mut command = Command::new("env");
        command
            .args(credentials.lines())
            .args([&format!("AWS_SECRET_ACCESS_KEY={secret}"), BINARY]);
        group.start_with(command, &format!("archive set {url}"), "")
    };
    assert_mentions(
        &set_with("wrong").fails(),
        &["refuses this server's credentials"],
    );
    set_with(&env::var("AWS_SECRET_ACCESS_KEY").unwrap()).succeeds();
    history_moves_to(&group, &url);
}

#[test]
fn while_the_store_is_silent_or_refuses_us_history_stays_local_and_old_reads_fail() {
    let (group, mut saved) = (Group::new(), Vec::new());
    let StandIn { server: store, .. } = &stand_in(&group);
    group.run(&format!("archive set {} --after 1s", store.url()));
    let refuse = || {
        group
            .paths
            .set_archive_credentials(
                &group.paths.read_plan().unwrap(),
                &Default::default(),
                Some("AWS_ACCESS_KEY_ID=x\nAWS_SECRET_ACCESS_KEY=y\n"),
            )
            .unwrap()
    };

    send(&group, &mut saved, 1000);
    wait_until_archived(&group, &saved);
    store.begin_outage();
    assert_mentions(
        &group.refuse("query lorry"),
        &["in the archive, which cannot be read"],
    );
    assert_mentions(
        &group.refuse("export all.parquet"),
        &["in the archive, which cannot be read"],
    );
    send(&group, &mut saved, 100);
    group.run("compact");
    assert!(group.query("lorry --last 100") == saved[1000..]);
    wait_until("it to fall behind", || {
        archive(&group)["behind_s"].as_u64() > Some(2)
    });
    assert_mentions(
        &group.run("status"),
        &["degraded", "cannot use the archive", "s behind, and "],
    );

    refuse();
    store.end_outage();
    wait_until("a refusal", || {
        group
            .run("status")
            .contains("refuses this server's credentials")
    });
    assert!(local_pieces(&group) > 0);

    // No server is restarted.
    group
        .paths
        .set_archive_credentials(
            &group.paths.read_plan().unwrap(),
            &Default::default(),
            Some(S3Server::CREDENTIALS),
        )
        .unwrap();
    wait_until_archived(&group, &saved);
    assert!(group.query("lorry") == saved);
    group.wait_until_healthy();
}

#[test]
fn a_group_that_is_killed_in_the_middle_of_an_upload_loses_nothing_and_finishes_it() {
    let (mut group, mut saved) = (Group::new(), Vec::new());
    let StandIn { server: store, .. } = &stand_in(&group);
    send(&group, &mut saved, MANY);
    store.begin_outage_after_a_part();
    group.run(&format!("archive set {} --after 1s", store.url()));
    wait_until("the first part of an object", || store.is_down());

    (1..=6).for_each(|server| group.kill(server));
    group.stop();
    assert!(
        objects_in(&store.objects())
            .iter()
            .all(|it| fs::metadata(it).unwrap().len() < 1 << 20)
    );
    // After a blackout, shards wait for their store.
    store.end_outage();
    group.resume("--vehicles 0");
    assert!(group.query("lorry") == saved);

    wait_until_archived(&group, &saved);
    assert!(group.query("lorry") == saved);

    // The part that was sent is in no listing, and has reports all the same.
    group.run("erase lorry --now --yes");
    assert_eq!(store.unfinished_uploads(), 0);
}

#[test]
fn a_damaged_or_missing_object_is_named_and_never_gives_a_short_answer() {
    let (group, mut saved) = (
        Group::with("--vehicles 0 --archive lake --archive-after 1s"),
        Vec::new(),
    );
    send(&group, &mut saved, 1000);
    wait_until_archived(&group, &saved);
    let object = objects_in(&group.path("lake")).remove(0);
    let (name, intact) = (
        object.file_name().unwrap().to_str().unwrap(),
        fs::read(&object).unwrap(),
    );
    let mut flipped = intact.clone();
    flipped[intact.len() / 2] ^= 1;
    let is_named = || archive(&group)["damaged"].to_string().contains(name);

    // What a server has read it may remember, so each kind of damage is met before any read succeeds.
    for damaged in [&flipped[..], &intact[..intact.len() / 2]] {
        fs::write(&object, damaged).unwrap();
        assert_mentions(&group.refuse("query lorry"), &[name, "missing or damaged"]);
        assert!(is_named());
    }
    fs::write(&object, &intact).unwrap();
    group.wait_until_healthy();
    fs::remove_file(&object).unwrap();
    wait_until("a sweep to miss it, with no read", is_named);
    assert_mentions(&group.refuse("export all.parquet"), &[name]);
    assert_mentions(&group.run("status"), &["Check the archive's store first"]);

    group.run("unsafe-recover --history --accept-data-loss");
    assert_mentions(&group.refuse("query lorry"), &["abandoned"]);
    send(&group, &mut saved, 5);
    group.run("compact");
    wait_until("archiving to go on", || local_pieces(&group) == 0);
    assert!(group.query("lorry --last 5") == saved[1000..]);
}

/// Makes a file beside `object`, unless there is one, and gives it an age.
fn plant(object: &Path, name: &str, age_s: u64) -> PathBuf {
    let path = object.with_file_name(name);
    let file = File::options()
        .create(true)
        .append(true)
        .open(&path)
        .unwrap();
    file.set_modified(SystemTime::now() - Duration::from_secs(age_s))
        .unwrap();
    path
}

#[test]
fn only_old_orphans_are_deleted_from_the_store() {
    let (group, mut saved) = (
        Group::with("--vehicles 0 --archive lake --archive-after 1s"),
        Vec::new(),
    );
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);
    let object = objects_in(&group.path("lake")).remove(0);
    let (stem, _fingerprint) = object
        .file_name()
        .unwrap()
        .to_str()
        .unwrap()
        .rsplit_once('-')
        .unwrap();
    let plant = |name: &str, age_s| plant(&object, name, age_s);
    let kept = [
        plant(object.file_name().unwrap().to_str().unwrap(), 7200),
        plant(&format!("{stem}-{:016x}.parquet", 1), 60),
        plant(
            &format!("0000000900-0000000900-1-0-{:016x}.parquet", 1),
            7200,
        ),
        plant("notes.parquet", 7200),
    ];
    let orphans = [
        format!("{stem}-{:016x}.parquet", 2),
        format!("{stem}.parquet#1"),
    ]
    .map(|name| plant(&name, 7200));

    wait_until("a sweep", || orphans.iter().all(|orphan| !orphan.exists()));
    assert!(kept.iter().all(|file| file.exists()));
}

/// Survivors that were behind the archive use its flushes' numbers again, for other reports.
#[test]
fn no_orphan_is_deleted_after_an_unsafe_recovery_since_it_may_be_the_only_copy_of_its_reports() {
    let (group, mut saved) = (
        Group::with("--vehicles 0 --archive lake --archive-after 1s"),
        Vec::new(),
    );
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);
    let lost: [_; 3] = *group.voters("/control").first_chunk().unwrap();
    lost.into_iter().for_each(|server| group.kill(server));
    let [a, b, c] = lost;
    let mut unsafe_recovery = group.start(
        &format!("unsafe-recover {a} {b} {c} --accept-data-loss"),
        "",
    );
    wait_until("the unsafe recovery", || {
        unsafe_recovery.stdout().contains("abandoned")
    });
    for server in lost {
        group.run(&format!("add --site {}", server.div_ceil(2)));
    }
    unsafe_recovery.succeeds();

    let object = objects_in(&group.path("lake")).remove(0);
    let (stem, _fingerprint) = object
        .file_name()
        .unwrap()
        .to_str()
        .unwrap()
        .rsplit_once('-')
        .unwrap();
    let orphan = plant(&object, &format!("{stem}-{:016x}.parquet", 2), 7200);
    let receipt = plant(&object, "0.receipt", 7200);
    wait_until("a sweep", || !receipt.exists());
    // This goes last in a sweep, so that one has then done all that it will.
    let unfinished = plant(&object, &format!("{stem}.parquet#1"), 7200);
    wait_until("the sweep to end", || !unfinished.exists());
    assert!(orphan.exists());
    assert!(group.query("lorry") == saved);
}

#[test]
fn a_store_that_is_not_shared_or_lacks_history_is_refused_and_a_copy_is_accepted() {
    let (group, mut saved) = (Group::new(), Vec::new());
    group.kill(3);
    fs::create_dir_all(group.path("elsewhere/lake")).unwrap();
    let mut elsewhere = Command::new("env");
    elsewhere.args(["--chdir=elsewhere", BINARY]);
    let _server = group.start_with(
        elsewhere,
        "server --config ../wrenfield-group/servers/3/server.toml",
        "",
    );
    group.wait_until_healthy();
    // To each server, this is a folder in its own working directory.
    assert_mentions(
        &group.refuse("archive set /proc/self/cwd/lake"),
        &["do not share that store"],
    );
    assert_eq!(archive(&group), Value::Null);

    group.run("archive set first --after 1s");
    group.run("archive off");
    group.run("archive set first --after 1s");
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);
    assert_mentions(
        &group.refuse("archive set second"),
        &["would strand history"],
    );
    assert_mentions(&group.refuse("archive off"), &["would strand"]);
    assert_eq!(archive(&group)["paused"], false);

    assert_mentions(&group.run("archive pause"), &["paused"]);
    group.copy_live_store("first", "second");
    group.run("archive set second");
    fs::remove_dir_all(group.path("first")).unwrap();
    send(&group, &mut saved, 10);
    wait_until_archived(&group, &saved);
    assert!(group.query("lorry") == saved);

    group.run("archive set third --accept-data-loss");
    assert_mentions(&group.refuse("query lorry"), &["missing or damaged"]);
}

#[test]
fn nothing_is_archived_to_a_mount_point_whose_folder_has_gone() {
    let (group, mut saved) = (
        Group::with("--vehicles 0 --archive lake --archive-after 1s"),
        Vec::new(),
    );
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);

    fs::rename(group.path("lake"), group.path("unmounted")).unwrap();
    fs::create_dir(group.path("lake")).unwrap();
    send(&group, &mut saved, 100);
    wait_until("it to be noticed", || {
        assert_eq!(objects_in(&group.path("lake")), [] as [PathBuf; 0]);
        group.run("status").contains("is it mounted")
    });

    fs::rename(group.path("unmounted"), group.path("lake")).unwrap();
    wait_until_archived(&group, &saved);
    assert!(group.query("lorry") == saved);
}

#[test]
fn inspect_lists_a_shard_whose_history_was_archived_after_its_last_checkpoint() {
    let (mut group, mut saved) = (
        Group::with("--vehicles 0 --archive lake --archive-after 1s"),
        Vec::new(),
    );
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);
    group.stop();

    let inspect = |server| group.run(&format!("inspect wrenfield-group/servers/{server}/data"));
    assert_eq!(
        (1..=6)
            .filter(|server| inspect(*server).contains("100 reports of 1 session"))
            .count(),
        5
    );
}

#[test]
fn a_bucket_that_shows_nothing_is_unavailable_and_none_of_its_objects_can_be_abandoned() {
    let (group, mut saved) = (Group::new(), Vec::new());
    let StandIn { server: store, .. } = &stand_in(&group);
    group.run(&format!("archive set {} --after 1s", store.url()));
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);

    let ours = store.objects().join(format!(
        "group-{:016x}",
        group.api(2).directory().unwrap().group
    ));
    let hidden = store.objects().join("hidden");
    fs::rename(&ours, &hidden).unwrap();
    wait_until("a sweep", || {
        let seen = archive(&group);
        assert_eq!(seen["damaged"], serde_json::json!([]));
        seen["failures"] != serde_json::json!({})
    });
    assert_mentions(
        &group.refuse("query lorry"),
        &["in the archive, which cannot be read"],
    );
    let page = group.run("status");
    assert_mentions(&page, &["is it mounted, and the right one?"]);
    assert!(!page.contains("unsafe-recover"), "{page}");
    assert_mentions(
        &group.refuse("unsafe-recover --history --accept-data-loss"),
        &["no history is known"],
    );

    fs::rename(&hidden, &ours).unwrap();
    group.wait_until_healthy();
    assert!(group.query("lorry") == saved);
}

#[test]
fn after_a_recovery_commands_say_that_history_is_in_the_forgotten_store() {
    let (group, mut saved) = (
        Group::with("--vehicles 0 --archive lake --archive-after 1s"),
        Vec::new(),
    );
    send(&group, &mut saved, 100);
    wait_until_archived(&group, &saved);
    group.run("recover --forget-archive");

    assert_mentions(
        &group.run("archive"),
        &["KiB of history is only in the store"],
    );
    let mut vehicle = group.start("vehicle lorry", "");
    vehicle.fails();
    assert_mentions(
        &vehicle.stdout(),
        &[
            "100 reports saved",
            "last heard",
            "last report  cannot be read",
        ],
    );

    group.run("archive set lake");
    wait_until("its last report", || {
        group.start("vehicle lorry", "").wait().success()
    });
}

#[test]
fn a_server_with_no_credentials_is_told_from_a_store_that_is_down() {
    let group = Group::new();
    let set = "archive set s3://lake?endpoint=http://127.0.0.1:1";
    // As on a machine that is in no cloud, but without asking the network for a role.
    group
        .paths
        .set_archive_credentials(
            &group.paths.read_plan().unwrap(),
            &Default::default(),
            Some("AWS_METADATA_ENDPOINT=http://127.0.0.1:1"),
        )
        .unwrap();
    assert_mentions(&group.refuse(set), &["no credentials", "archive.env"]);

    group
        .paths
        .set_archive_credentials(
            &group.paths.read_plan().unwrap(),
            &Default::default(),
            Some(S3Server::CREDENTIALS),
        )
        .unwrap();
    assert_mentions(&group.refuse(set), &["the store is unavailable"]);
}
