//! Whatever a thief does with a stolen server, the holder of the root key can restore service.

use std::fs;

use authority::Authority;
use directory::{Directory, ServerId, SiteId};
use keys::SeriesSecret;
use serde_json::{Value, json};
use wire::{RootKey, Secret};

use crate::rig::{Group, Process, Van, assert_mentions, wait_until};

/// Runs server 6 on an empty disk and an edited founding file, until an honest server has either taken its
/// directory or refused it. Returns whether it was taken.
fn steal(group: &Group, edit: impl FnOnce(&mut Value)) -> bool {
    group.kill(6);
    fs::remove_dir_all(group.paths.data_dir(ServerId(6))).unwrap();
    let file = group.paths.server_folder(ServerId(6)).join("founding.json");
    let mut founding: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    founding["version"] = 1_000_000.into();
    edit(&mut founding);
    fs::write(file, founding.to_string()).unwrap();

    let _thief = group.start_server(6);
    let has_spread = || (1..=5).any(|id| group.api(id).directory().unwrap().version >= 1_000_000);
    let has_refused = |id| {
        let dropped = group.api(id).counters().unwrap().server.dropped;
        serde_json::to_value(dropped)
            .unwrap()
            .get("invalid_directory")
            .is_some()
    };
    wait_until("the thief to be heard", || {
        has_spread() || (1..=5).any(has_refused)
    });
    has_spread()
}

fn restart(group: &Group, servers: impl Iterator<Item = u16> + Clone) -> Vec<Process> {
    servers.clone().for_each(|id| group.kill(id));
    servers.map(|id| group.start_server(id)).collect()
}

#[test]
fn a_false_series_does_not_disable_a_fresh_rekey() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.server(1));

    assert!(!steal(
        &group,
        |it| it["seeds"]["handshake"]["handshake_key"]["series"] = 255.into()
    ));
    group.run("remove --now 6");
    group.run("rekey --fresh");

    van.report(group.server(1));
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn a_thiefs_root_is_never_believed_even_after_the_control_group_fails_over() {
    let group = Group::new();
    let (thiefs_root, authority) = (
        RootKey::from_seed(&[6; 32]),
        Authority::open(group.paths.dir()).unwrap(),
    );
    let session = authority.enroller().session("victim", SiteId(1));
    let credentials = thiefs_root.enroll(session, Secret::new([7; 32]), *authority.handshake_key());

    assert!(!steal(&group, |it| it["root"] = json!(thiefs_root.public())));
    let leader = authority.directory().layout.control.target[0].0;
    let _restarted = restart(&group, leader..=leader);
    group.run("remove --now 6");

    let mut forger = Van::new(credentials);
    forger.queue();
    for id in 1..=5 {
        wait_until("the forger to be turned away", || {
            forger.step(group.server(id));
            group
                .api(id)
                .counters()
                .is_ok_and(|it| it.server.dropped.contains_key(&api::Dropped::Stranger))
        });
    }
    assert_eq!(forger.hellos_answered, 0);
}

#[test]
fn a_fresh_rekey_outranks_the_highest_version_that_a_thief_can_give() {
    let group = Group::new();
    let mut van = group.enroll("van");
    assert!(steal(&group, |it| {
        it["version"] = (Directory::first_version_of(1) - 1).into();
        it["seeds"]["hours"] = json!({ "16777215": "06".repeat(32) });
    }));

    // The control group cannot outbid that version to record the removal, so this goes on waiting.
    let mut removal = group.start("remove --now 6", "");
    wait_until("the removal", || {
        removal.stdout().contains("removed server 6")
    });
    group.run("rekey --fresh");

    removal.succeeds();
    van.report(group.server(1));
}

#[test]
fn recovery_undoes_false_removals_addresses_and_placements_and_loses_nothing() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.server(1));
    assert!(steal(&group, |it| {
        let layout = &mut it["layout"];
        layout["removed"] = json!([1, 2, 3]);
        (1..=5).for_each(|id| {
            layout["members"][id.to_string()]["addresses"]["peers"] = "127.0.0.1:1".into()
        });
        layout["members"]["7"] = layout["members"]["1"].clone();
        layout["control"]["settled_at"] =
            json!({ "generation": u32::MAX, "term": u64::MAX, "index": u64::MAX });
    }));
    let _restarted = restart(&group, 1..=5);
    (1..=5).for_each(|id| wait_until("a restart", || group.api(id).health().is_ok()));

    assert_mentions(
        &group.refuse("recover 6"),
        &["servers 1, 2 and 3 have been removed", "--reinstate"],
    );
    assert_mentions(
        &group.run("recover --reinstate 1,2,3"),
        &["leaving out server 7", "recovered"],
    );

    van.report(group.server(2));
    assert_eq!(group.query("van"), van.reports);
    assert_eq!(
        group.wait_until_healthy()["servers"]
            .as_array()
            .unwrap()
            .len(),
        5
    );
}

#[test]
fn a_fresh_rekey_replaces_the_group_secret_and_no_data_disk_shows_the_new_one() {
    let group = Group::new();
    let mut van = group.enroll("van");
    let stolen =
        fs::read_to_string(group.paths.server_folder(ServerId(6)).join("group.secret")).unwrap();
    let secret = Authority::open(group.paths.dir())
        .unwrap()
        .unsurveyed_series(Default::default())
        .unwrap();
    let rekey = api::FreshRekey {
        surveyed: None,
        secret,
        removed: [].into(),
        signed: Default::default(),
    };
    wait_until("the rekey", || {
        group
            .api(1)
            .rekey_fresh(&rekey)
            .is_ok_and(|it| it.is_done())
    });
    (1..=6).for_each(|id| van.report(group.server(id)));

    let root = group.api(1).directory().unwrap().root;
    let with_the_old = SeriesSecret {
        secret: serde_json::from_value(stolen.trim().into()).unwrap(),
        ..rekey.secret.clone()
    };
    assert!(rekey.secret.matches_its_key() && !with_the_old.matches_its_key());
    rekey.secret.handshake_key().verify(&root).unwrap();

    // After a blackout each has only its own disk, and one of them not even that.
    (1..=6).for_each(|id| group.kill(id));
    let new = rekey.secret.secret.0.expose();
    for (file, bytes) in crate::attacks::contents(&group.paths.dir().join("servers")) {
        let shows = |form: &[u8]| bytes.windows(form.len()).any(|window| window == form);
        assert!(
            !shows(new) && !shows(hex::encode(new).as_bytes()),
            "{file:?}"
        );
    }
    fs::remove_dir_all(group.paths.data_dir(ServerId(6))).unwrap();
    let _restarted = Vec::from_iter((1..=6).map(|id| group.start_server(id)));
    (1..=6).for_each(|id| van.report(group.server(id)));
}

#[test]
fn a_stolen_server_is_removed_by_its_id_or_its_name_whatever_its_thief_has_named_the_others() {
    for by_name in [false, true] {
        let group = Group::new();
        let members = group.paths.read_founding_file().unwrap().layout.members;
        let wanted = if by_name {
            &members[&ServerId(6)].name
        } else {
            "6"
        };
        assert!(steal(&group, |it| {
            it["layout"]["members"]["2"]["name"] = wanted.into();
            it["layout"]["members"]["6"]["name"] = members[&ServerId(2)].name.as_str().into();
        }));
        let directory = |id| group.api(id).directory().unwrap();
        wait_until("the lie to spread", || {
            (1..=5).all(|id| directory(id).version >= 1_000_000)
        });

        // The control group cannot outbid the thief's version, so this goes on waiting for the repair.
        let removal = group.start(&format!("remove --now {wanted} --yes"), "");
        wait_until("the removal", || {
            removal.stdout().contains("removed server")
        });

        wait_until("it to spread", || !directory(1).layout.removed.is_empty());
        assert_eq!(directory(1).layout.removed, [ServerId(6)].into());
    }
}

#[test]
fn a_name_that_the_plan_has_copied_from_the_group_removes_no_stolen_server() {
    let group = Group::new();
    let mut layout = group.api(1).directory().unwrap().layout;
    let mut copied = layout.members[&ServerId(1)].clone();
    copied.name = "forged.1".into();
    (copied.addresses.api, copied.addresses.peers) = (
        "127.0.0.1:1".parse().unwrap(),
        "127.0.0.1:2".parse().unwrap(),
    );
    layout.members.insert(ServerId(7), copied);
    let mut authority = Authority::open(group.paths.dir()).unwrap();
    authority.servers().catch_up(&layout).unwrap();
    drop(authority);

    assert_mentions(
        &group.refuse("remove --now forged.1 --yes"),
        &["know of no server forged.1", "give each one's id"],
    );
}
