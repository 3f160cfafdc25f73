//! `wrenfield erase`, judged by searching every file of every server, and of the archive, for the reports' bytes.

use std::{
    collections::{BTreeSet, HashSet},
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use directory::ServerId;
use rand::Rng;
use wire::Outcome;

use crate::rig::{BINARY, Group, Route, Van, assert_mentions, skip, wait_for, wait_until};

/// Of random bytes, so that nothing compresses them, and a report is in a file just as it was sent.
const REPORT_BYTES: usize = 900;
const NEEDLE_BYTES: usize = 32;

/// The start of each report that a vehicle has sent.
#[derive(Default)]
struct Needles(HashSet<[u8; NEEDLE_BYTES]>);

impl Needles {
    fn report(&mut self, van: &mut Van, route: Route, count: usize) {
        for _ in 0..count {
            let mut report = [0; REPORT_BYTES];
            rand::rng().fill(&mut report[..]);
            // So that a search need look closely at few places.
            report[..2].copy_from_slice(b"@@");
            self.0.insert(*report.first_chunk().unwrap());
            van.vehicle.push(&report).unwrap();
        }
        van.flush(route);
    }

    /// The files under `folder` that have any.
    fn found_in(&self, folder: &Path) -> BTreeSet<PathBuf> {
        let has_one = |path: &PathBuf| {
            let bytes = fs::read(path).unwrap_or_default();
            let mut places = bytes.windows(NEEDLE_BYTES);
            places.any(|it| it[0] == b'@' && it[1] == b'@' && self.0.contains(it))
        };
        files_under(folder).into_iter().filter(has_one).collect()
    }
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .flat_map(|it| files_under(&it.path()))
            .collect(),
        Err(_) => vec![path.into()],
    }
}

fn any_is(files: &BTreeSet<PathBuf>, folder: &str, kind: &str) -> bool {
    let mut files = files.iter().filter_map(|it| it.to_str());
    files.any(|it| it.contains(folder) && it.ends_with(kind))
}

/// A vehicle whose reports share the van's files, and its name.
fn neighbour_of(van: &Van, group: &Group) -> (String, Van) {
    let place = |van: &Van| {
        let session = van.vehicle.session();
        (session.prefix(), directory::Piece::of(session))
    };
    let names = (0..).map(|number| format!("neighbour-{number}"));
    let mut vans = names.map(|name| (name.clone(), group.enroll(&name)));
    vans.find(|(_, it)| place(it) == place(van)).unwrap()
}

fn copy(from: &Path, to: &Path) {
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn a_cold_copy_from_before_a_purge_revives_nothing_and_loses_no_other_vehicles_reports() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let (mut van, mut needles) = (group.enroll("van"), Needles::default());
    let (name, mut neighbour) = neighbour_of(&van, &group);
    needles.report(&mut van, group.router(), 10);
    neighbour.report(group.router());
    wait_until("them to be archived", || {
        group.status()["archive"]["bytes"] != 0
    });
    group.run("archive set lake --after 1day");
    needles.report(&mut van, group.router(), 10);
    group.take_cold_copy();
    group.run("erase van --now --yes");

    group.return_to_cold_copy();
    let former = format!(
        "lake/group-{:016x}",
        group.api(1).directory().unwrap().group
    );
    group.restore("--from lake");
    fs::remove_dir_all(group.path(former)).unwrap();

    assert_eq!(group.query("van"), [] as [String; 0]);
    wait_until("the copies to be purged", || {
        (7..=12).all(|id| {
            needles
                .found_in(&group.paths.data_dir(ServerId(id)))
                .is_empty()
        }) && !group.run("status").contains("not yet gone")
    });
    assert_eq!(needles.found_in(&group.path("lake")), [].into());
    assert_eq!(group.query(&name), neighbour.reports);
    group.wait_until_healthy();
}

#[test]
fn no_byte_of_an_erased_vehicle_is_left_after_a_split_in_the_archive_or_on_an_old_disk() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let (everything, router) = (group.path(""), group.router());
    let mut van = group.enroll("van");
    let (session, root) = (van.vehicle.session(), van.vehicle.session().prefix().root());
    let (name, mut neighbour) = neighbour_of(&van, &group);
    let mut needles = Needles::default();
    let mut report = |van: &mut Van| {
        needles.report(van, router, 40);
        (0..3).for_each(|_| neighbour.report(router));
    };

    // The parent's reports go to the archive. Some of the child's go to segments, and the rest stay in its log.
    report(&mut van);
    group.run(&format!("split {root}"));
    wait_until("the parent to be archived", || {
        group.status()["archive"]["bytes"] != 0
    });
    group.run("archive set lake --after 1day");
    report(&mut van);
    group.flush(1);
    report(&mut van);
    let replay = van.capture();
    van.exchange(router, &replay.bytes);
    van.flush(router);
    let child = wait_for("server 1 to hear of the split", || {
        let layout = group.api(1).directory().ok()?.layout;
        Some(layout.shards[&layout.shard_of(session).filter(|it| *it != root)?].clone())
    });
    let old = child.placement.target[0];
    let data = |group: &Group, ServerId(id)| group.paths.data_dir(ServerId(id));
    let backups = tempfile::tempdir().unwrap();
    group.kill(old.0);
    copy(&data(&group, old), &backups.path().join("old"));
    let restarted = group.start_server(old.0);
    group.wait_until_healthy();
    let before = needles.found_in(&everything);
    for (folder, kind) in [
        ("lake/", ".parquet"),
        ("shards/", ".parquet"),
        ("log/", ".raftlog"),
    ] {
        assert!(
            any_is(&before, folder, kind),
            "no {kind} in {folder}: {before:#?}"
        );
    }
    // As if a scrub had found it damaged.
    let piece = before
        .iter()
        .find(|it| any_is(&[(*it).clone()].into(), "shards/", ".parquet"))
        .unwrap();
    fs::copy(piece, piece.with_extension("damaged")).unwrap();

    assert_mentions(
        &group.refuse("erase van"),
        &["destroys 121 reports of van", "nothing was changed"],
    );
    assert_eq!(group.api(1).summary(session).unwrap().unwrap().erased, 0);
    assert!(group.api_as("reader", 1).erase(session, 121).is_err());
    assert!(group.api(1).erase(session, 122).is_err());
    assert_mentions(
        &group.run("erase van --yes"),
        &["erased 121 reports", "within 30 days"],
    );

    let page = group.api(2).page(session, Default::default()).unwrap();
    assert_eq!(
        (page.erased, page.kept_from, page.reports),
        (true, Some(121), vec![])
    );
    assert!(!group.run("feed").contains(&session.to_string()));
    assert_mentions(
        &group.run("vehicles --latest --json"),
        &[r#""missing":"erased""#],
    );
    assert_mentions(&group.run("export all.parquet"), &["9 reports"]);
    assert_mentions(&group.run("vehicle van"), &["its first 121 reports"]);
    let outstanding = [
        &format!("not yet gone from shard {root}: session {session}"),
        "purge begins in",
    ];
    assert_mentions(&group.run("status"), &outstanding);

    assert_mentions(&group.run("erase van --now"), &["their bytes are gone"]);
    assert_eq!(needles.found_in(&everything), [].into());
    assert!(!group.run("status").contains("not yet gone"));
    let ack = replay.open(&van.exchange(router, &replay.bytes));
    assert!(!matches!(
        ack.map(|it| it.outcome),
        Some(Outcome::Saved { saved_now: 1.., .. })
    ));

    drop(restarted);
    fs::remove_dir_all(data(&group, old)).unwrap();
    copy(&backups.path().join("old"), &data(&group, old));
    assert_ne!(needles.found_in(&everything), [].into());
    let on_old_disk = group.start_server(old.0);
    wait_until("the old disk to be purged", || {
        needles.found_in(&everything).is_empty()
    });
    drop(on_old_disk);

    group.stop();
    (1..=6).for_each(|id| _ = group.run(&format!("inspect wrenfield-group/servers/{id}/data")));
    group.resume("");
    group.wait_until_healthy();
    van.report(router);
    assert_eq!(group.query("van"), van.reports[1..]);
    assert_eq!(group.query(&name), neighbour.reports);
    assert_eq!(needles.found_in(&everything), [].into());
}

/// A group in which `van` has reported, and a server whose log has those reports.
fn group_with_a_holder() -> (Group, Needles, u16) {
    let group = Group::with("--vehicles 0");
    let (mut van, mut needles) = (group.enroll("van"), Needles::default());
    needles.report(&mut van, group.router(), 10);
    let holder = (2..=6).find(|id| {
        let found = needles.found_in(&group.paths.data_dir(ServerId(*id)));
        any_is(&found, "log/", ".raftlog")
    });
    (group, needles, holder.unwrap())
}

#[test]
fn erase_now_has_a_former_holder_wipe_its_log() {
    let (group, needles, holder) = group_with_a_holder();
    group.run(&format!("drain {holder}"));

    group.run("erase van --now --yes");

    assert_eq!(needles.found_in(&group.path("")), [].into());
}

#[test]
fn erase_now_fails_until_a_former_holder_is_back() {
    let (group, needles, holder) = group_with_a_holder();
    let disk = group.paths.data_dir(ServerId(holder));
    group.run(&format!("drain {holder}"));
    group.kill(holder);

    assert_mentions(
        &group.refuse("erase van --now --yes"),
        &[&format!("server {holder}: no answer. Start it")],
    );
    assert_ne!(needles.found_in(&disk), [].into());
    assert_eq!(needles.found_in(&group.path("")), needles.found_in(&disk));
    assert_mentions(
        &group.refuse(&format!("declare-wiped {holder}")),
        &["is not a removed server"],
    );

    let _back = group.start_server(holder);
    wait_until("it to answer", || group.api(holder).directory().is_ok());
    group.run("erase van --now --yes");
    assert_eq!(needles.found_in(&group.path("")), [].into());
}

#[test]
fn erase_now_fails_until_a_removed_holder_is_declared_wiped() {
    let (group, needles, holder) = group_with_a_holder();
    let disk = group.paths.data_dir(ServerId(holder));
    group.run(&format!("drain {holder}"));
    group.kill(holder);
    group.run(&format!("remove {holder}"));

    let declare = format!("declare-wiped {holder}");
    assert_mentions(
        &group.refuse("erase van --now --yes"),
        &["Wipe its disk", &format!("`wrenfield {declare}`")],
    );
    assert_ne!(needles.found_in(&disk), [].into());

    fs::remove_dir_all(disk).unwrap();
    group.run(&declare);
    group.run("erase van --now --yes");
    assert_eq!(needles.found_in(&group.path("")), [].into());
}

#[test]
fn erase_now_fails_until_a_store_that_was_left_is_declared_wiped() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let (mut van, mut needles) = (group.enroll("van"), Needles::default());
    let (name, mut neighbour) = neighbour_of(&van, &group);
    neighbour.report(group.router());
    needles.report(&mut van, group.router(), 10);
    let lake = group.path("lake");
    wait_until("them to be archived", || {
        any_is(&needles.found_in(&lake), "lake/", ".parquet")
    });
    let seen = group.api(1).directory().unwrap();
    let (url, folder) = (
        seen.archive.unwrap().url.unwrap(),
        format!("group-{:016x}", seen.group),
    );
    group.run("archive pause");
    group.copy_live_store("lake", "pond");
    group.run("archive set pond");
    group.stop();
    group.resume("");

    assert_mentions(
        &group.refuse("erase van --now --yes"),
        &[
            &format!("delete {folder}/shard-*/"),
            &format!("`wrenfield declare-wiped --store '{url}'`"),
        ],
    );
    assert_ne!(needles.found_in(&lake), [].into());
    assert_eq!(needles.found_in(&group.path("")), needles.found_in(&lake));
    assert_mentions(
        &group.refuse("declare-wiped --store pond"),
        &["is not among the stores", &url],
    );

    for entry in fs::read_dir(lake.join(folder)).unwrap().flatten() {
        if entry.file_name().to_string_lossy().starts_with("shard-") {
            fs::remove_dir_all(entry.path()).unwrap();
        }
    }
    group.run(&format!("declare-wiped --store {url}"));
    group.run("erase van --now --yes");
    assert_eq!(needles.found_in(&group.path("")), [].into());
    assert_eq!(group.query(&name), neighbour.reports);
}

#[test]
fn a_purge_deletes_earlier_versions_from_a_real_s3_server() {
    let (Ok(url), Some(credentials)) = (
        std::env::var("WRENFIELD_TEST_VERSIONED_S3"),
        archive::credentials_in_environment(),
    ) else {
        return skip("it needs an S3 server, which tests/s3/check starts");
    };
    let group = Group::new();
    let mut van = group.enroll("van");
    let (name, mut neighbour) = neighbour_of(&van, &group);
    van.report(group.router());
    neighbour.report(group.router());
    let mut command = Command::new("env");
    command.args(credentials.lines()).arg(BINARY);
    group
        .start_with(command, &format!("archive set {url} --after 1s"), "")
        .succeeds();
    wait_until("them to be archived", || {
        group.status()["archive"]["bytes"] != 0
    });
    let id = group.api(1).directory().unwrap().group;
    let folder = directory::Object::folder(id, van.vehicle.session().prefix().root());
    let store = archive::Store::new(&url, Path::new("")).unwrap();
    let before = store.names(&folder).unwrap();
    // It shows that this bucket does keep versions, and that a purge takes only its own.
    let note = format!("{folder}/note");
    store.put(&note, b"an operator's").unwrap();
    store.delete(&note).unwrap();

    group.run("erase van --now --yes");

    let left = store.earlier_versions(&folder).unwrap();
    let is_left = |name: &str| left.iter().any(|it| it.name == name);
    let replaced = Vec::from_iter(before.iter().filter(|it| it.ends_with(".parquet")));
    assert!(is_left("note") && !replaced.is_empty());
    assert_eq!(replaced.into_iter().find(|it| is_left(it)), None);
    assert_eq!(group.query(&name), neighbour.reports);
}

/// Bugs 890 and 906.
#[test]
fn erase_asks_before_it_destroys_a_result_and_then_leaves_no_byte_of_it() {
    let group = Group::new();
    let result = format!("@@{:032x}", rand::rng().random::<u128>());
    let needles = Needles([*result.as_bytes().first_chunk().unwrap()].into());
    group.run("enroll van");
    group.start("send van", "its only report").succeeds();
    group.run("erase van --yes");
    group.run("credential issue sender dispatch");
    group.run(&format!("command send van --payload {result}"));
    group.run("receive van --exec cat");
    group.run("compact");

    assert_mentions(&group.start("erase van", "").fails(), &["1 result"]);
    assert!(any_is(
        &needles.found_in(&group.path("wrenfield-group/servers")),
        "shards",
        "checkpoint"
    ));

    group.run("erase van --now --yes");
    assert_eq!(
        needles.found_in(&group.path("wrenfield-group/servers")),
        BTreeSet::new()
    );
}
