//! A word means one vehicle or none, on whichever machine a command is run.

use std::fs;

use authority::Authority;
use directory::SiteId;
use wire::SessionId;

use crate::rig::{Group, assert_mentions};

const ADMIN: &str = "wrenfield-group/admin";

#[track_caller]
fn assert_revoked(group: &Group, name: &str) {
    assert_mentions(
        &group.start(&format!("send {name}"), "one more\n").fails(),
        &["revoked"],
    );
}

/// As on a machine with no network.
fn enroll_offline(group: &Group, name: &str) {
    Authority::open(group.paths.dir())
        .unwrap()
        .enroll(&name.parse().unwrap(), SiteId(2), None)
        .unwrap();
}

#[test]
fn a_name_of_sixteen_hex_digits_is_not_taken_for_a_session_id() {
    let group = Group::new();
    let away = group.away(ADMIN, 1);
    // As an id, the first names a shard that exists, and the second one that does not.
    for name in ["0004a30b001c0530", "70b3d57ed0001234"] {
        let mut van = group.enroll(name);
        van.report(group.router());
        assert_eq!(group.query(&format!("{name} {away}")), van.reports);
        assert_eq!(
            group.query(&format!("{} {away}", van.vehicle.session())),
            van.reports
        );

        group.run(&format!("revoke {name} {away}"));
        assert_revoked(&group, name);
        let id = van.vehicle.session();
        assert_mentions(
            &group.refuse(&format!("enroll {id}")),
            &["another vehicle's session id"],
        );
    }
}

#[test]
fn the_feed_names_a_vehicles_reports_once_it_has_been_registered() {
    let group = Group::new();
    enroll_offline(&group, "lorry");
    let (mut van, mut lorry) = (group.enroll("van"), group.van("lorry"));
    van.report(group.router());
    lorry.report(group.router());
    let away = group.away("wrenfield-group/reader", 1);
    let names = || {
        let name = |line: &str| {
            serde_json::from_str::<serde_json::Value>(line).unwrap()["name"].to_string()
        };
        let mut names = Vec::from_iter(group.run(&format!("feed {away}")).lines().map(name));
        names.sort();
        names.join(" ")
    };

    assert_eq!(names(), r#""van" null"#);
    group.run("register");
    assert_eq!(names(), r#""lorry" "van""#);
    let shown = group.run(&format!("vehicle {} {away}", lorry.vehicle.session()));
    assert_mentions(&shown, &["lorry: session"]);
}

#[test]
fn a_mistyped_session_id_is_an_error() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    let mistyped = SessionId(van.vehicle.session().0 ^ 1);

    for place in [String::new(), group.away(ADMIN, 1)] {
        for command in ["revoke", "query", "vehicle"] {
            assert_mentions(
                &group.refuse(&format!("{command} {mistyped} {place}")),
                &["no vehicle"],
            );
        }
    }
    assert_mentions(
        &group.api(1).revoke(mistyped).unwrap_err().to_string(),
        &["no vehicle"],
    );
}

#[test]
fn any_admin_can_revoke_a_vehicle_that_has_never_connected() {
    let group = Group::new();
    let away = group.away(ADMIN, 1);
    group.enroll("told");
    assert_mentions(
        &group.run(&format!("vehicle told {away}")),
        &["never connected"],
    );
    group.run(&format!("revoke told {away}"));
    assert_revoked(&group, "told");

    enroll_offline(&group, "told-later");
    assert_mentions(
        &group.refuse(&format!("revoke told-later {away}")),
        &["register", "--unregistered"],
    );
    group.run(&format!(
        "register wrenfield-group/authority/vehicles.csv {away}"
    ));
    group.run(&format!("revoke told-later {away}"));
    assert_revoked(&group, "told-later");

    enroll_offline(&group, "never-told");
    group.run(&format!("revoke never-told --unregistered {away}"));
    assert_revoked(&group, "never-told");
    assert_eq!(
        group.api(1).find("never-told").unwrap(),
        None,
        "a block does not tell which shard is its"
    );
}

#[test]
fn a_blocked_name_is_blocked_in_the_shard_of_a_site_that_is_added_later() {
    let group = Group::new();
    group.run("revoke ghost --unregistered");
    group.run("add --site north --location 2,1");
    let said = group.refuse("enroll ghost --home north");
    assert_mentions(&said, &["has blocked ghost", "--replace"]);
    assert_mentions(&group.run("vehicle ghost"), &["shard 6"]);
    assert_revoked(&group, "ghost");
}

#[test]
fn a_fleet_with_a_name_that_is_in_use_is_refused_whole_and_leaves_nothing_behind() {
    let group = Group::new();
    group.run("credential issue enroller factory");
    let factory = "--credentials wrenfield-group/credentials/factory.enroller";
    group.run("enroll by-root --home 1");
    group.run(&format!("enroll by-factory --home 1 {factory}"));

    for (taken, enroller) in [("by-root", factory), ("by-factory", "")] {
        let enroll = format!("enroll --csv fleet.csv --out {taken}.jsonl --home 2 {enroller}");
        let fresh = format!("name\nnot-{taken}\n");
        fs::write(group.path("fleet.csv"), format!("{fresh}{taken}\n")).unwrap();
        assert_mentions(&group.refuse(&enroll), &["nobody was enrolled", taken]);

        fs::write(group.path("fleet.csv"), fresh).unwrap();
        group.run(&enroll);
    }
}

/// As after a return to an older copy of the authority's folder, on a machine with no network.
#[test]
fn a_name_with_two_sessions_is_refused_until_the_operator_settles_it() {
    let group = Group::new();
    let away = group.away(ADMIN, 1);
    let ledger = group.paths.ledger();
    let mut first = group.enroll("van");
    first.report(group.router());
    fs::write(&ledger, "").unwrap();
    enroll_offline(&group, "van");
    let mut second = group.van("van");
    (0..2).for_each(|_| second.report(group.router()));
    let [false_id, true_id] = [&first, &second].map(|it| it.vehicle.session().to_string());

    let commands = ["query van", "vehicle van", "revoke van", "erase van --yes"];
    let elsewhere = commands.map(|command| format!("{command} {away}"));
    // Here both sessions are known to be that name's, so `revoke` would take both.
    let here = commands.into_iter().filter(|it| *it != "revoke van");
    let here = here.chain(["enroll van --replace"]);
    for line in here.chain(elsewhere.iter().map(String::as_str)) {
        assert_mentions(&group.refuse(line), &[&false_id, &true_id]);
    }
    assert_mentions(&group.refuse("register --over-revoked"), &[&false_id]);

    group.run(&format!("revoke {false_id}"));
    assert_mentions(&group.refuse("register"), &[&false_id]);
    group.run("register --over-revoked");
    assert_eq!(group.query("van"), second.reports);
    assert_eq!(group.query(&format!("van {away}")), second.reports);
    assert_eq!(group.query(&false_id), first.reports);

    group.run(&format!("enroll {true_id} --replace"));
    group.run("register");
}

#[test]
fn an_unregistered_vehicle_is_not_erased_on_the_word_of_a_hash() {
    let group = Group::new();
    enroll_offline(&group, "van-4275327");
    let mut van = group.van("van-4275327");
    van.report(group.router());

    assert_mentions(&group.refuse("query van-20624869"), &["no vehicle"]);
    let erase = format!("erase van-20624869 --yes {}", group.away(ADMIN, 1));
    assert_mentions(&group.refuse(&erase), &["never been registered"]);
    assert_eq!(group.query("van-4275327"), van.reports);
}

#[test]
fn no_command_reaches_a_vehicle_by_another_name_with_the_same_hash() {
    let group = Group::new();
    let away = group.away(ADMIN, 1);
    enroll_offline(&group, "van-4275327");
    let mut van = group.van("van-4275327");
    let session = van.vehicle.session().to_string();
    let block = |place: &str| group.refuse(&format!("revoke van-20624869 --unregistered {place}"));

    // Only the ledger knows of it.
    assert_mentions(&block(""), &["another vehicle", &session]);

    // The group knows only its hash.
    van.report(group.router());
    for command in ["query", "vehicle", "revoke"] {
        let said = group.refuse(&format!("{command} van-20624869 {away}"));
        assert_mentions(&said, &["never been registered", &session]);
    }
    assert_eq!(group.query(&format!("{session} {away}")), van.reports);

    group.run("register");
    assert_mentions(&block(&away), &["another vehicle", &session]);
    van.report(group.router());
    assert_eq!(group.query(&format!("van-4275327 {away}")), van.reports);
}

#[test]
fn names_with_the_same_hash_both_enrol_whoever_enrols_them() {
    let names = ["van-4275327", "van-20624869"];
    let [first, second] = names.map(|it| SessionId::of_name(wire::Prefix(0), it));
    assert_eq!(first, second);
    for way in ["in one file", "offline", "by an enroller"] {
        let group = Group::new();
        let away = group.away(ADMIN, 1);
        match way {
            "in one file" => {
                fs::write(
                    group.path("fleet.csv"),
                    format!("name\n{}", names.join("\n")),
                )
                .unwrap();
                group.run("enroll --csv fleet.csv --out fleet.jsonl");
                // Which also puts their credentials where the rig looks for them.
                names
                    .iter()
                    .for_each(|it| drop(group.run(&format!("enroll {it} --replace"))));
            }
            "offline" => names.iter().for_each(|it| enroll_offline(&group, it)),
            _ => {
                group.run("credential issue enroller factory");
                let factory = "--credentials wrenfield-group/credentials/factory.enroller";
                group.run(&format!("enroll {} --home 1", names[0]));
                group.run(&format!("enroll {} --home 2 {factory}", names[1]));
            }
        }
        let mut vans = names.map(|it| group.van(it));
        for (nth, van) in vans.iter_mut().enumerate() {
            (0..=nth).for_each(|_| van.report(group.router()));
        }
        for (name, van) in names.iter().zip(&vans) {
            assert_eq!(group.query(name), van.reports, "{way}");
        }
        group.run("register");
        for (name, van) in names.iter().zip(&vans) {
            assert_eq!(group.query(&format!("{name} {away}")), van.reports, "{way}");
            assert_mentions(
                &group.refuse(&format!("enroll {name}")),
                &["already enrolled"],
            );
        }
        group.run(&format!("revoke {} {away}", names[1]));
        assert_revoked(&group, names[1]);
        vans[0].report(group.router());
    }
}

#[test]
fn the_vehicles_of_up_have_their_names() {
    let group = Group::with("--vehicles 2");
    assert_mentions(&group.run("vehicles"), &["demo-1", "demo-2"]);
}
