//! Ten years in the field: a new root, a group that is put back from a backup, and vehicles that follow both.

use std::fs;

use api::{Client, Credentials, FreshRekey, Refusal};
use authority::Authority;
use vehicle::Outbox;
use wire::SignedHandshakeKey;

use crate::rig::{Group, Process, Van, assert_mentions, wait_for, wait_until};

fn latest_key(group: &Group, server: u16) -> SignedHandshakeKey {
    wait_for("a fresh rekey", || {
        group.api(server).directory().ok()?.signed.series
    })
}

fn known_to(van: &Van) -> SignedHandshakeKey {
    van.vehicle.outbox().handshake_key().unwrap()
}

/// The operating guide's steps between `root roll` and `root retire`.
fn replace_certificates(group: &Group) -> Vec<Process> {
    group.run("credential issue admin operator --replace --out wrenfield-group/admin");
    group.run("credential issue reader analyst --replace --out wrenfield-group/reader");
    assert_mentions(
        &group.refuse("root retire"),
        &["could cut off 1.server", "--yes"],
    );
    let replace = |id| {
        group.run(&format!("credential issue server {id}"));
        group.kill(id);
        let server = group.start_server(id);
        wait_until("it to be back", || {
            group
                .api(id)
                .health()
                .is_ok_and(|it| it == api::Health::Healthy)
        });
        group.wait_until_healthy();
        server
    };
    (1..=6).map(replace).collect()
}

#[test]
fn a_lost_root_is_replaced_on_a_running_group_and_vehicles_follow_though_they_slept_through_two() {
    let group = Group::new();
    let (mut van, mut sleeper, router) =
        (group.enroll("van"), group.enroll("sleeper"), group.router());
    van.report(router);
    let old_admin = Credentials::load(&group.paths.admin()).unwrap();
    let old_admin = Client::new(&old_admin, group.api_address(1));
    group.copy("wrenfield-group", "stolen");
    let thief = Authority::open(group.path("stolen")).unwrap();

    assert_mentions(
        &group.refuse("root roll wrenfield-group/authority/root.key"),
        &["not the successor"],
    );
    fs::remove_file(group.path("wrenfield-group/authority/root.key")).unwrap();
    for _once_and_again in 0..2 {
        group.run("root roll wrenfield-group/successor/root-1.key");
        van.report(router);
    }
    assert_eq!(known_to(&van).id().root_number(), 1);
    let secret = thief.unsurveyed_series(thief.handshake_key().id()).unwrap();
    let rekey = FreshRekey {
        surveyed: None,
        secret,
        removed: [].into(),
        signed: Default::default(),
    };
    assert!(matches!(
        old_admin.rekey_fresh(&rekey),
        Err(api::Error::Refused(Refusal::WrongHandshakeKey { .. }))
    ));
    assert_mentions(
        &group.refuse("root roll wrenfield-group/successor/root-2.key"),
        &["root retire"],
    );
    assert_mentions(&group.refuse("root retire"), &["from the old root"]);

    let _servers = replace_certificates(&group);
    van.report(router);
    let minted = thief.enroller().derive("minted", directory::SiteId(1));
    assert_mentions(
        &group.run("root retire"),
        &["that it certified and that are registered still work"],
    );
    van.report(router);
    assert!(old_admin.directory().is_err());
    let (mut minted, refusals) = (Van::new(minted), || {
        group.of_each_server("/counters/server/dropped/superseded")
    });
    minted.queue();
    wait_until("the old root's new vehicle to be refused", || {
        (0..50).for_each(|_| minted.step(router));
        assert_eq!(minted.hellos_answered, 0);
        refusals().iter().sum::<u64>() > 0
    });

    group.run("root roll wrenfield-group/successor/root-2.key");
    let mut newcomer = group.enroll("newcomer");
    for (name, van) in [
        ("van", &mut van),
        ("sleeper", &mut sleeper),
        ("newcomer", &mut newcomer),
    ] {
        van.report(router);
        assert_eq!(group.query(name), van.reports);
    }
    assert_eq!(known_to(&sleeper).id().root_number(), 2);
}

/// Takes a cold copy of the group and its authority, lets `change` happen, and then goes back to the copy.
fn lose(group: &mut Group, van: &mut Van, change: impl FnOnce(&Group)) {
    van.report(group.router());
    group.take_cold_copy();
    change(group);
    van.report(group.router());
    group.return_to_cold_copy();
}

/// A series is dated to the second, and a second after the one before at the least.
fn wait_to_be_after(key: SignedHandshakeKey) {
    wait_until("a later date", || {
        std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() > key.date.into()
    });
}

#[test]
fn a_restored_group_has_none_of_the_lost_ones_keys_and_serves_a_vehicle_that_saw_a_later_series() {
    let mut group = Group::new();
    let (mut van, mut lost) = (group.enroll("van"), Vec::new());
    lose(&mut group, &mut van, |group| {
        for _ in 0..2 {
            group.run("rekey --fresh");
            lost.push(latest_key(group, 1));
        }
    });
    assert_eq!(known_to(&van).series, 2);

    wait_to_be_after(known_to(&van));
    group.restore("--to new-lake --revoked /dev/null");
    van.report(group.router());

    let key = known_to(&van);
    assert!(key.id().is_after(lost[1].id()) && lost.iter().all(|it| it.public != key.public));
    assert!(
        van.acks.iter().any(|ack| ack.renumbered.is_some()),
        "the vehicle is told of the loss"
    );
    assert_eq!(group.query("van"), ["report 0", "report 2"]);
}

#[test]
fn a_group_restored_from_before_a_rollover_rolls_again_to_the_successor_that_vehicles_expect() {
    let mut group = Group::new();
    let mut van = group.enroll("van");
    lose(&mut group, &mut van, |group| {
        group.run("root roll wrenfield-group/successor/root-1.key");
        group.run("rekey --fresh");
        group.copy("wrenfield-group/successor", "safe");
    });
    group.copy("safe", "wrenfield-group/successor");

    wait_to_be_after(known_to(&van));
    assert_mentions(
        &group.refuse("root roll safe/root-1.key"),
        &["root-2.key exists", "--next"],
    );
    group.run("root roll safe/root-1.key --next safe/root-2.key");
    group.restore("--to new-lake --revoked /dev/null");
    van.report(group.router());
    assert_eq!(group.query("van"), ["report 0", "report 2"]);
}

#[test]
fn a_series_that_two_copies_of_the_authority_both_sign_ends_up_with_one_key() {
    let group = Group::new();
    let mut van = group.enroll("van");
    group.copy("wrenfield-group/authority", "copy");
    group.kill(6);
    group.run("rekey --fresh");
    let in_use = latest_key(&group, 1);

    // The second is later, and is given to a server that has missed the first.
    (1..=5).for_each(|id| group.kill(id));
    group.copy("copy", "wrenfield-group/authority");
    wait_to_be_after(in_use);
    let secret = Authority::open(group.paths.dir())
        .unwrap()
        .unsurveyed_series(Default::default())
        .unwrap();
    let rival = FreshRekey {
        surveyed: None,
        secret,
        removed: [].into(),
        signed: Default::default(),
    };
    let _behind = group.start_server(6);
    wait_until("it to start", || group.api(6).health().is_ok());
    group.api(6).rekey_fresh(&rival).ok();
    assert_eq!(latest_key(&group, 6), *rival.secret.handshake_key());
    let _rest = Vec::from_iter((1..=5).map(|id| group.start_server(id)));

    wait_until("the second to be refused", || {
        match group.api(6).rekey_fresh(&rival) {
            Ok(progress) => {
                assert!(
                    !progress.is_done(),
                    "it says that it has rekeyed, and has not"
                );
                false
            }
            Err(error) => matches!(
                error,
                api::Error::Refused(Refusal::WrongHandshakeKey { .. })
            ),
        }
    });
    for id in 1..=6 {
        van.report(group.server(id));
        assert_eq!(latest_key(&group, id), in_use);
    }
    group.run("rekey --fresh");
    van.report(group.server(6));
}

#[test]
fn retiring_a_stolen_root_ends_the_vehicles_that_its_thief_made_or_took_over_and_no_others() {
    let group = Group::new();
    group.run("credential issue enroller factory");
    let factory = "wrenfield-group/credentials/factory.enroller";
    let mut ours = group.enroll("ours");
    for name in ["taken", "spared"] {
        group.run(&format!("enroll {name} --credentials {factory}"));
    }
    let mut spared = group.van("spared");
    group.copy("wrenfield-group", "stolen");
    group.run("--dir stolen enroll ghost");
    group.run("--dir stolen enroll taken --replace");
    group.run("root roll wrenfield-group/successor/root-1.key");
    group.run("credential revoke factory");
    let _servers = replace_certificates(&group);

    let retire = format!("root retire --vehicles {factory}/vehicles.csv");
    let said = group.run(&retire);
    assert_mentions(&said, &["ghost (session", "taken (session", "--stolen"]);
    assert!(
        !said.contains("spared") && !said.contains("ours (session"),
        "{said}"
    );
    assert_mentions(
        &group.refuse(&format!("{retire} --stolen")),
        &["revoke 2 vehicles"],
    );
    group.run(&format!("{retire} --stolen --yes"));

    let vehicles = group.run("vehicles");
    let revoked = vehicles.lines().filter(|it| it.contains("revoked"));
    let mut revoked = Vec::from_iter(revoked.filter_map(|it| it.split(' ').next()));
    revoked.sort();
    assert_eq!(revoked, ["ghost", "taken"]);
    ours.report(group.router());
    spared.report(group.router());
    group.run("enroll taken --replace");
    group.van("taken").report(group.router());
}

#[test]
fn retiring_a_stolen_root_revokes_again_a_vehicle_whose_revocation_its_thief_undid() {
    let group = Group::new();
    let names = ["lost", "cycled", "found", "found-and-lost"];
    for name in names {
        group.run(&format!("enroll {name}"));
    }
    let listed = authority::read_ledger(&group.paths.ledger()).unwrap();
    let bring_back = |dir: &str, name: &str| {
        let key = listed.iter().find(|it| it.name == name).unwrap().public_key;
        let key = hex::encode(key.0);
        group.run(&format!("{dir}enroll {name} --replace --public-key {key}"));
    };
    for name in ["found", "found-and-lost"] {
        group.run(&format!("revoke {name}"));
        // The repeat adds a line to the list, and changes nothing in the group.
        (0..2).for_each(|_| bring_back("", name));
    }
    group.copy("wrenfield-group", "stolen");
    for name in ["lost", "cycled", "found-and-lost"] {
        group.run(&format!("revoke {name}"));
        if name == "cycled" {
            // Sixteen in all bring a ticket's count of keys round to where it was.
            for _ in 0..15 {
                group.run("--dir stolen enroll cycled --replace");
            }
        }
        bring_back("--dir stolen ", name);
    }
    group.run("root roll wrenfield-group/successor/root-1.key");
    let _servers = replace_certificates(&group);

    let said = group.run("root retire --stolen --yes");

    assert_mentions(&said, &["lost (session", "undone a revocation"]);
    let vehicles = group.run("vehicles");
    let revoked = vehicles.lines().filter(|it| it.contains("revoked"));
    let mut revoked = Vec::from_iter(revoked.filter_map(|it| it.split(' ').next()));
    revoked.sort();
    assert_eq!(revoked, ["cycled", "found-and-lost", "lost"]);
    group.run("enroll cycled --replace");
    group.van("cycled").report(group.router());
    assert_mentions(
        &group.run("root retire --stolen"),
        &["every vehicle in service"],
    );
}
