//! A word means one vehicle or none, on whichever machine a command is run.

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
    let said = group.run("enroll ghost --home north");
    assert_mentions(&said, &["under shard 6"]);
    assert_revoked(&group, "ghost");
}
