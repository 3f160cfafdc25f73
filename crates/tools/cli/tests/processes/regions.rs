//! New sites get shards of their own, and regions keep their reports.

use std::{fs, path::Path, thread, time::Duration};

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Group, Shell, assert_mentions, signal, wait_for, wait_until};

/// The voters of the shard with this id.
fn voters(status: &Value, shard: u64) -> Vec<u64> {
    let mut shards = status["shards"].as_array().unwrap().iter();
    let shard = shards.find(|it| it["id"]["shard"] == shard).unwrap();
    let voters = shard["voters"].as_array().unwrap().iter();
    voters.map(|it| it.as_u64().unwrap()).collect()
}

#[test]
fn a_group_grows_a_second_region_which_keeps_its_own_reports_and_archive() {
    let group = Group::with("--vehicles 0");
    let said = group.run("add --site nyc --location 4,0 --region us");
    assert_mentions(&said, &["region us has 1 of the 5 servers"]);
    assert_mentions(&group.refuse("enroll cab --home nyc"), &["would leave it"]);
    assert_mentions(&group.refuse("enroll cab"), &["--home"]);
    group.run("add --site nyc --location 4,0 --region us");
    assert_mentions(
        &group.refuse("add --site nyc --region eu"),
        &["cannot change"],
    );
    let misspelt = "add --site boston --location 5,0 --region US";
    assert_mentions(&group.refuse(misspelt), &["there is region us already"]);
    group.run("add --site boston --location 5,0 --region us");
    group.run("add --site boston");
    let said = group.run("add --site miami --location 6,0 --region us");
    assert_mentions(
        &said,
        &["site nyc has a shard of its own, 6", "site miami has"],
    );

    assert_mentions(&group.run("enroll cab --home nyc"), &["under shard 6"]);
    let mut cab = group.van("cab");
    // Any server anywhere receives for it.
    cab.report(group.server(1));
    let status = group.wait_until_healthy();
    assert_eq!(voters(&status, 6), [7, 8, 9, 10, 11]);
    assert_eq!(voters(&status, 5).into_iter().find(|&id| id > 6), None);

    let [near, far] = ["here", "there"].map(|name| group.path(name));
    group.run(&format!("archive set {} --after 1s", near.display()));
    assert_mentions(&group.run("archive"), &["no store yet for region us"]);
    let shared = format!("archive set {} --region us", near.display());
    assert_mentions(&group.refuse(&shared), &["inside its own borders"]);
    group.run(&format!("archive set {} --region us", far.display()));
    let has_shard = |store| {
        let mut groups = fs::read_dir(store).unwrap().flatten();
        groups.any(|it| it.path().join("shard-6").exists())
    };
    wait_until("its report to be archived", || has_shard(&far));
    assert!(!has_shard(&near));
    let table_has_shard = |store: &Path| {
        let table = group.run(&format!("table {} --once", store.display()));
        let log = fs::read_dir(Path::new(table.trim()).join("_delta_log")).unwrap();
        let mut commits = log.map(|it| fs::read_to_string(it.unwrap().path()).unwrap());
        commits.any(|commit| commit.contains("shard-6/"))
    };
    wait_until("it to be in that region's table", || table_has_shard(&far));
    assert!(!table_has_shard(&near));

    assert_mentions(&group.refuse("drain 11"), &["region us would have only 4"]);
    group.kill(11);
    wait_until("status to say why nothing is repaired", || {
        group
            .run("status")
            .contains("The shards of region us cannot be repaired")
    });
    cab.report(group.server(2));
    assert_eq!(group.query("cab"), cab.acknowledged());
}

#[test]
fn a_new_sites_shard_outlasts_a_recovery_an_old_authority_and_the_site_itself() {
    let group = Group::with("--vehicles 0");
    group.run("credential issue enroller depot");
    group.run("add --site north --location 2,1");
    let by_delegate =
        "enroll van --home north --credentials wrenfield-group/credentials/depot.enroller";
    assert_mentions(&group.run(by_delegate), &["under shard 6"]);
    let mut van = group.van("van");
    van.report(group.router());

    // As if the authority's folder had been restored from before the shard was made.
    fs::remove_file(group.path("wrenfield-group/authority/prefixes.json")).unwrap();
    let mut far = group.start("enroll far --home north", "");
    far.succeeds();
    assert_mentions(&far.stderr(), &["no shard is known in site north"]);
    assert!(!group.run("add --resume 7").contains("shard of its own"));
    assert_mentions(&group.run("enroll near --home north"), &["under shard 6"]);

    group.run("recover");
    van.report(group.router());
    group.run("remove 7");
    van.report(group.router());
    assert!(!voters(&group.wait_until_healthy(), 6).contains(&7));
    assert_eq!(group.query("van"), van.acknowledged());
}

#[test]
fn a_plan_with_a_region_too_small_for_its_shards_is_refused() {
    let shell = Shell::new();
    let plan = shell
        .run("init --example")
        .replacen("# region = ", "region = ", 1);
    fs::write(shell.path("plan.toml"), plan).unwrap();
    assert_mentions(
        &shell.refuse("init plan.toml"),
        &["region eu would have only 2"],
    );
}

#[test]
fn a_site_whose_shard_has_split_retires_under_load_and_its_vehicle_never_notices() {
    let group = Group::with("--vehicles 0");
    group.run("add --site nyc --location 4,0 --region us");
    group.run("add --site nyc");
    for (site, x) in [("boston", 5), ("miami", 6), ("austin", 7)] {
        group.run(&format!("add --site {site} --location {x},0 --region us"));
        if site != "austin" {
            group.run(&format!("add --site {site}"));
        }
    }
    group.run("enroll cab --home nyc");
    group.under_load_of("cab", group.van("cab"), |root| {
        group.run(&format!("split {root}"));
        group.run("remove --site nyc");
    });

    group.wait_until_healthy();
    let layout = group.api(9).directory().unwrap().layout;
    let family = layout.shards.iter().filter(|(id, _)| id.prefix().0 == 6);
    let family = Vec::from_iter(family.map(|(_, it)| &it.placement));
    assert_eq!(family.len(), 3);
    for placement in family {
        assert!(placement.holders.iter().map(|it| it.0).eq(9..=13));
    }
    assert_mentions(
        &group.refuse("remove --site miami"),
        &["region us would have only"],
    );
    assert_mentions(
        &group.run("status"),
        &["us has 5 servers in 3 sites, and 5 shards"],
    );
}

#[test]
fn a_server_that_missed_a_new_site_does_not_leave_it_out_of_the_feed() {
    let group = Group::with("--vehicles 0");
    group.kill(1);
    group.run("add --site north --location 2,1");
    group.run("enroll van --home north");
    group.van("van").report(group.server(2));

    // Server 1 is the first that a command asks, and comes back while it can hear nobody.
    let pids = group.pids();
    let to_the_rest = |what| {
        let pid = |id: u16| pids["servers"][id.to_string()].as_u64().unwrap() as u32;
        (2..=7).for_each(|id| signal(pid(id), what));
    };
    to_the_rest(Signal::STOP);
    let _stale = group.start_server(1);
    wait_until("server 1 to answer", || group.api(1).health().is_ok());
    let mut feed = group.start("feed", "");
    thread::sleep(Duration::from_secs(1));
    to_the_rest(Signal::CONT);

    assert_eq!(feed.succeeds().lines().count(), 1);
}

/// Runs `change`, and then puts the authority's folder back as it was.
fn unknown_to_the_authority(group: &Group, change: impl FnOnce()) {
    let files = || {
        let entries = fs::read_dir(group.path("wrenfield-group/authority")).unwrap();
        let paths = entries.map(|it| it.unwrap().path());
        Vec::from_iter(paths.filter(|it| it.is_file()))
    };
    let backup = Vec::from_iter(files().into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    change();
    (files().into_iter()).for_each(|it| fs::remove_file(it).unwrap());
    (backup.into_iter()).for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
}

#[test]
fn recover_from_an_old_authority_keeps_the_shards_of_a_site_that_has_come_and_gone() {
    let group = Group::with("--vehicles 0");
    let mut van = None;
    unknown_to_the_authority(&group, || {
        group.run("add --site north --location 2,1");
        group.run("enroll van --home north");
        van.insert(group.van("van")).report(group.router());
        group.run("split 6");
        group.run("remove 7");
    });
    let mut van = van.unwrap();

    group.run("recover");
    let layout = group.api(1).directory().unwrap().layout;
    assert!(layout.roots().any(|it| it.0 == 6));
    van.report(group.router());
    group.wait_until_healthy();
    assert_eq!(group.query("van"), van.acknowledged());
}

/// A provisioner's servers come and go without the root key's records hearing of them.
#[test]
fn recover_keeps_the_place_of_a_child_that_began_on_a_server_which_it_never_knew() {
    let group = Group::with("--vehicles 0");
    group.run("credential issue provisioner ops");
    let mut van = group.enroll("van");
    unknown_to_the_authority(&group, || {
        let provisioner = "--provisioner wrenfield-group/credentials/ops.provisioner";
        group.run(&format!("add --site north --location 2,1 {provisioner}"));
        let _server = group.start_server(7);
        group.wait_until_healthy();
        (0..6).for_each(|root| drop(group.run(&format!("split {root}"))));
        group.run("remove 7");
    });
    let initial_voters = || {
        let shards = group.api(1).directory().unwrap().layout.shards;
        Vec::from_iter(shards.values().map(|it| it.placement.initial_voters))
    };
    let before = initial_voters();
    assert!(before.iter().flatten().any(|it| it.0 == 7));

    group.run("recover");
    van.report(group.router());
    group.wait_until_healthy();
    assert_eq!(initial_voters(), before);
}

#[test]
fn a_shard_that_was_claimed_for_a_site_which_then_retired_can_be_finished() {
    let group = Group::with("--vehicles 0");
    group.run("credential issue provisioner ops");
    group.run(
        "add --site north --location 2,1 --provisioner wrenfield-group/credentials/ops.provisioner",
    );
    let _server = group.start_server(7);
    let (server, root) = (group.api(1), wire::ShardId(6));
    let claim = wait_for("the root's log to start", || {
        let _progress = server.add_root(directory::SiteId(4)).ok()?;
        server.directory().ok()?.layout.claim_for(root)
    });
    let authority = authority::Authority::open(group.path("wrenfield-group")).unwrap();
    let claim = authority.sign(claim);
    drop(authority);
    wait_until("the claim to be recorded", || {
        server.claim_prefix(&claim).is_ok_and(|it| it.is_done())
    });
    group.run("remove --site north");
    assert_mentions(&group.run("status"), &["add --resume"]);

    group.run("add --resume 1");
    group.wait_until_healthy();
    assert!(!group.run("status").contains("add --resume"));
}
