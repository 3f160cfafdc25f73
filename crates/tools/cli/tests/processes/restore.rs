//! Every disk is lost, and the operator follows the guide to disaster recovery.

use std::{env, fs};

use directory::ServerId;
use vehicle::Outbox;

use crate::rig::{Group, Route, Van, assert_mentions, skip, wait_until};

/// Tries for long enough that a group which took the report would have said so.
fn assert_is_not_heard(van: &mut Van, route: Route) {
    let acks = van.acks.len();
    van.queue();
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 4 {
        van.step(route);
    }
    assert_eq!(van.acks.len(), acks);
}

/// Until every shard has a backup of an entry from after now. `prompt` is called meanwhile.
fn wait_for_backups(group: &Group, mut prompt: impl FnMut()) {
    let since = group.api(1).status().unwrap().date;
    wait_until("every shard to be backed up", || {
        prompt();
        let shards = group.api(1).status().unwrap().logs.into_iter().skip(1);
        shards.map(|(_, seen)| seen?.archive.backed_up).min() > Some(since)
    });
}

fn wait_until_archived(group: &Group) {
    group.run("compact");
    wait_until("local disks to be empty", || {
        let shards = group.api(1).directory().unwrap().layout.shards;
        (1..=6).all(|id| {
            shards
                .keys()
                .all(|&shard| group.segments(id, shard).is_empty())
        })
    });
}

/// The old group is never stopped, and goes on to delete all that it has archived.
fn restore_beside_the_old_group(url: &str, credentials: &str) {
    let old = Group::new();
    let plan = old.paths.read_plan().unwrap();
    let set = old
        .paths
        .set_archive_credentials(&plan, &Default::default(), Some(credentials));
    set.unwrap();
    let (mut van, mut stolen) = (old.enroll("van"), old.enroll("stolen"));
    old.run(&format!("archive set {url} --after 1s"));
    van.report(old.router());
    old.run(&format!("split {}", van.vehicle.session().prefix()));
    old.run("root roll wrenfield-group/successor/root-1.key");
    van.report(old.router());
    stolen.report(old.router());
    old.run("revoke stolen");
    old.run("credential issue reader leaked --out leaked");
    old.run("credential revoke leaked");
    wait_until_archived(&old);
    // This report is in a backup's count and in no object. The next is in neither.
    old.run(&format!("archive set {url} --after 1day"));
    van.report(old.router());
    old.run("rekey --fresh");
    // Any change of settings calls for a backup.
    let mut days = 1;
    wait_for_backups(&old, || {
        days += 1;
        old.run(&format!("archive set {url} --after {days}days"));
    });
    old.run("archive pause");

    // It is founded only for its addresses.
    let mut new = Group::new();
    new.stop();
    fs::rename(
        new.path("wrenfield-group/authority/plan.toml"),
        new.path("plan.toml"),
    )
    .unwrap();
    fs::remove_dir_all(new.paths.dir()).unwrap();
    fs::write(new.path("archive.env"), credentials).unwrap();
    let restore = format!(
        "restore --from {url} --store-credentials archive.env --old-dir {} --plan plan.toml",
        old.paths.dir().display()
    );
    assert_mentions(&new.refuse(&restore), &["still running", "--rehearse"]);
    let restore = format!("{restore} --despite-running");
    assert_mentions(&new.refuse(&restore), &["REPORTS UNTIL", "--yes"]);
    assert!(!new.paths.dir().exists());
    let store = archive::Store::new(url, &new.path("archive.env")).unwrap();
    let note = format!(
        "group-{:016x}/restored",
        old.api(1).directory().unwrap().group
    );
    let said = new.run(&format!("{restore} --yes"));
    // This would stop the old group.
    let signed = store.read_whole(&note).unwrap();
    store.delete(&note).unwrap();
    println!("{said}");
    // Not before, since a pause lets a backup that is owed land, and that might count this report.
    van.report(old.router());
    old.run("feed --cursors cursors --exec cat");
    old.run(&format!("archive set {url} --after 1s"));
    old.run("retain 1s --yes");
    wait_until("the old group to empty its archive", || {
        old.status()["archive"]["bytes"] == 0
    });
    store.put(&note, &signed).unwrap();
    new.resume("--vehicles 0");
    new.wait_until_healthy();

    van.report(new.router());
    assert!(van.acks.iter().any(|it| it.renumbered.is_some()));
    assert_is_not_heard(&mut stolen, new.router());
    assert_eq!(new.query("stolen"), ["report 0"]);
    let mut whole = new.start("query van --format text", "");
    assert_mentions(&whole.fails(), &["abandoned"]);
    assert_eq!(whole.stdout(), "report 0\nreport 1\n");
    assert_mentions(&new.refuse("query van --from 2"), &["abandoned"]);
    assert_eq!(new.query("van --from 3"), ["report 4"]);
    for dates in ["", "--since 1h"] {
        let left = new.query(&format!("van --skip-lost {dates}"));
        assert_eq!(left, ["report 0", "report 1", "report 4"]);
    }
    assert_eq!(new.query("van --last 2 --skip-lost"), ["report 4"]);
    let feed = new.run("feed --skip-lost");
    assert_eq!(feed.lines().count(), 4);
    assert_mentions(&feed, &["\"van\"", "\"stolen\""]);
    fs::copy(old.path("cursors"), new.path("cursors")).unwrap();
    assert_mentions(
        &new.refuse("feed --cursors cursors --exec cat"),
        &["another history", "only if you had caught up"],
    );

    let [was, is] = [old.api(1), new.api(7)].map(|it| it.directory().unwrap());
    assert!(was.group != is.group && was.handshake_key.public != is.handshake_key.public);
    assert!((1..=6).all(|id| is.layout.removed.contains(&ServerId(id))));
    let as_leaked = || {
        let leaked = api::Credentials::load(&old.path("leaked")).unwrap();
        api::Client::new(&leaked, new.api_address(7))
            .status()
            .unwrap_err()
    };
    assert_mentions(&as_leaked().to_string(), &["admin/group.id"]);
    fs::copy(
        new.paths.admin().join("group.id"),
        old.path("leaked/group.id"),
    )
    .unwrap();
    let leaked = api::Credentials::load(&old.path("leaked")).unwrap();
    let refusal = api::Client::new(&leaked, new.api_address(7)).status();
    assert_mentions(&refusal.unwrap_err().to_string(), &["revoked"]);
    // It is an ordinary group from here on.
    new.enroll("later").report(new.router());
    assert_mentions(&new.refuse("enroll van"), &["already enrolled"]);
    new.run("rekey --fresh");
    van.report(new.router());
}

#[test]
fn a_rehearsal_from_the_archive_has_the_reports_and_serves_only_its_own_vehicles() {
    let old = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let mut van = old.enroll("van");
    old.run("root roll wrenfield-group/successor/root-1.key");
    van.report(old.router());
    wait_until_archived(&old);
    let (lake, mut days) = (old.path("lake").display().to_string(), 1);
    wait_for_backups(&old, || {
        days += 1;
        old.run(&format!("archive set {lake} --after {days}days"));
    });

    // It is founded only for its addresses.
    let mut spare = Group::new();
    spare.stop();
    let plan = spare.path("wrenfield-group/authority/plan.toml");
    fs::rename(plan, spare.path("plan.toml")).unwrap();
    fs::remove_dir_all(spare.paths.dir()).unwrap();
    spare.run(&format!(
        "restore --from {lake} --old-dir {} --plan plan.toml --rehearse --yes",
        old.paths.dir().display()
    ));
    spare.resume("--vehicles 0");
    spare.wait_until_healthy();

    assert_eq!(spare.query("van"), ["report 0"]);
    spare.run("rekey --fresh");
    spare.enroll("tester").report(spare.router());
    assert_is_not_heard(&mut van, spare.router());
    let [real, rehearsed] =
        [old.api(1), spare.api(7)].map(|it| it.directory().unwrap().handshake_key);
    assert!(rehearsed.verify(&real.root).is_err());
    assert_eq!(van.vehicle.outbox().handshake_key(), Some(real));
}

#[test]
fn a_group_is_restored_from_a_folder_while_the_old_one_runs() {
    let lake = tempfile::tempdir().unwrap();
    restore_beside_the_old_group(&format!("file://{}", lake.path().display()), "");
}

#[test]
fn a_group_is_restored_from_a_real_s3_server() {
    let (Ok(url), Some(credentials)) = (
        env::var("WRENFIELD_TEST_S3"),
        archive::credentials_in_environment(),
    ) else {
        return skip("it needs an S3 server, which tests/s3/check starts");
    };
    restore_beside_the_old_group(&url, &credentials);
}

#[test]
fn a_cold_copy_waits_for_the_root_key_and_gets_its_revocations_back_from_the_archive() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let [mut van, mut stolen, mut old_device] =
        ["van", "stolen", "swapped"].map(|it| group.enroll(it));
    van.report(group.router());
    group.take_cold_copy();
    van.report(group.router());
    group.run("revoke stolen");
    group.run("enroll swapped --replace");
    let mut later = group.enroll("later");
    let mut new_device = group.van("swapped");
    group.run("feed --cursors cursors --exec cat");
    wait_for_backups(&group, || {});

    group.return_to_cold_copy();
    assert_is_not_heard(&mut van, group.server(1));
    group.restore("--from lake");

    van.flush(group.router());
    // The store counts report 1, and may have archived it.
    let read = group.query("van --skip-lost");
    let is_whole = read == ["report 0", "report 1", "report 2"];
    assert!(
        is_whole
            || read == ["report 0", "report 2"] && group.refuse("query van").contains("abandoned")
    );
    new_device.report(group.router());
    later.report(group.router());
    assert_mentions(&group.run("feed --skip-lost"), &["\"later\""]);
    assert_is_not_heard(&mut stolen, group.router());
    assert_is_not_heard(&mut old_device, group.router());
    assert_mentions(
        &group.refuse("feed --cursors cursors --exec cat"),
        &["another history"],
    );
    group.wait_until_healthy();
}

/// A backup from before the rekey has just the tag that the stolen key would give any other.
#[test]
fn after_a_fresh_rekey_no_restore_believes_a_backup_under_a_stolen_servers_key() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1s");
    let mut van = group.enroll("van");
    van.report(group.router());
    group.take_cold_copy();
    wait_for_backups(&group, || {});
    let id = group.api(1).directory().unwrap().group;
    let backups = |lake: &str| format!("{lake}/group-{id:016x}/backups");
    group.stop();
    group.copy("lake", "stolen");
    group.resume("--vehicles 0");
    group.run("rekey --fresh");
    wait_for_backups(&group, || {});
    group.stop();
    let from_the_archive = |group: &Group, old_dir: &str, lake: &str| {
        let lake = group.path(lake).display().to_string();
        format!("--dir new-{old_dir} restore --old-dir {old_dir} --from {lake} --yes")
    };
    let refusal = ["before the fresh rekey", "--trust-earlier-backups"];

    // The thief has replaced every backup, and the folder knows better.
    let command = from_the_archive(&group, "wrenfield-group", "stolen");
    assert_mentions(&group.refuse(&command), &refusal);
    group.run(&format!("{command} --trust-earlier-backups"));

    // A folder from before the rekey takes the later backups, and learns of it from them.
    group.run(&from_the_archive(&group, "backup", "lake"));
    let shard = van.vehicle.session().prefix().root();
    let [forged, genuine] = ["stolen", "lake"].map(|it| format!("{}/{shard}", backups(it)));
    // That restore is abandoned.
    fs::remove_file(group.path(format!("lake/group-{id:016x}/restored"))).unwrap();
    group.resume("--vehicles 0");
    group.return_to_cold_copy();
    group.copy(&forged, &genuine);
    let command = group.restoring("--from lake");
    assert_mentions(&group.refuse(&command), &refusal);
    group.restore("--from lake --trust-earlier-backups");
    van.report(group.router());
}

#[test]
fn with_no_archive_a_cold_copy_opens_only_once_the_operator_has_said_who_was_revoked() {
    let mut group = Group::new();
    let [mut van, mut stolen] = ["van", "stolen"].map(|it| group.enroll(it));
    group.take_cold_copy();
    group.run("revoke stolen");
    group.return_to_cold_copy();

    assert_is_not_heard(&mut stolen, group.server(1));
    let command = group.restoring("--to new-lake");
    assert_mentions(&group.refuse(&command), &["--revoked"]);
    fs::write(group.path("revoked"), "stolen\n").unwrap();
    group.restore("--to new-lake --revoked revoked");

    van.report(group.router());
    assert_is_not_heard(&mut stolen, group.router());
    group.stop();
    group.resume("--vehicles 0");
    van.report(group.router());
}

#[test]
fn a_cold_copy_takes_its_revocations_from_the_store_that_the_group_had_moved_to() {
    let mut group = Group::with("--vehicles 0 --archive lake --archive-after 1h");
    let [mut van, mut stolen] = ["van", "stolen"].map(|it| group.enroll(it));
    wait_until("every shard to be backed up", || {
        let mut shards = group.api(1).status().unwrap().logs.into_iter().skip(1);
        shards.all(|(_, seen)| seen.is_some_and(|it| it.archive.backed_up.is_some()))
    });
    let folder = format!("group-{:016x}", group.api(1).directory().unwrap().group);
    group.take_cold_copy();
    let next = group.path("next");
    fs::create_dir(&next).unwrap();
    group.run(&format!("archive set {} --after 1s", next.display()));
    group.run("revoke stolen");
    wait_for_backups(&group, || {});

    group.return_to_cold_copy();
    let command = group.restoring("");
    assert_mentions(
        &group.refuse(&format!("{command} --from lake")),
        &["out of date", &next.display().to_string(), "--from"],
    );
    // A list of revocations is no way round that, since it has no erasures.
    let refuse = |options: &str| {
        let said = group.refuse(&format!("{command} {options}"));
        assert_mentions(&said, &[&next.display().to_string(), "--from"]);
        assert!(!said.contains("--revoked"), "{said}");
    };
    // As with regions, of which one left its store before its first backup there.
    group.copy("lake", "other");
    fs::remove_dir_all(group.path(format!("other/{folder}/backups/0"))).unwrap();
    fs::remove_file(group.path(format!("other/{folder}/left"))).unwrap();
    let backups = group.path(format!("lake/{folder}/backups"));
    fs::rename(&backups, group.path("aside")).unwrap();
    refuse("--from lake --from other");
    fs::rename(group.path("aside"), &backups).unwrap();
    refuse("--from lake --revoked /dev/null");
    group.restore("--from next");

    van.report(group.router());
    assert_is_not_heard(&mut stolen, group.router());
}
