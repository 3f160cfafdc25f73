//! Keys change without handshakes, and old ones die.

use std::{fs, thread, time::Duration};

use directory::ServerId;
use hex::FromHex;
use keys::{GroupSecret, Keyring};
use wire::{Datagram, Outcome, Secret};

use crate::rig::{Group, assert_mentions, wait_until};

/// The promise: no packet under an old key is accepted this long after a rekey.
const GRACE: Duration = Duration::from_secs(10);

#[test]
fn an_active_vehicle_passes_scheduled_rekeys_without_a_handshake() {
    let group = Group::with("--vehicles 0 --rekey-period 5");
    let mut van = group.enroll("van");
    van.report(group.router());
    let (first, mut server) = (van.epoch(), (1..=6).cycle());

    wait_until("four rekeys", || {
        van.report(group.server(server.next().unwrap()));
        van.epoch().period >= first.period + 4
    });

    assert_eq!(van.hellos_answered, 1);
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn a_forced_rekey_needs_no_handshake_and_ends_the_old_key_within_ten_seconds() {
    let group = Group::new();
    let (mut active, mut parked) = (group.enroll("active"), group.enroll("parked"));
    active.report(group.router());
    parked.report(group.router());
    let (old, held_back) = (active.epoch(), parked.capture());

    group.run("rekey");
    thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the new key", || {
                active.report(group.router());
                active.epoch() > old
            });
        });
        thread::sleep(GRACE);
    });

    assert_eq!(active.hellos_answered, 1);
    for server in 1..=6 {
        let reply = parked.exchange(group.server(server), &held_back.bytes);
        assert_eq!(held_back.open(&reply).unwrap().outcome, Outcome::Stale);
    }
    assert_eq!(group.query("parked"), parked.acknowledged());
    parked.flush(group.router());
    assert_eq!(group.query("parked"), parked.reports);
    assert_eq!(
        parked.hellos_answered, 1,
        "missing the grace costs no handshake"
    );
}

#[test]
fn a_revoked_vehicle_saves_nothing_more_with_its_key_or_a_new_one() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());

    group.run("revoke van");

    let packet = van.capture();
    assert_eq!(
        packet
            .open(&van.exchange(group.server(4), &packet.bytes))
            .unwrap()
            .outcome,
        Outcome::Revoked
    );
    assert_mentions(&group.start("send van", "one more\n").fails(), &["revoked"]);
    assert_eq!(group.query("van"), van.acknowledged());
}

#[test]
fn a_replaced_key_stops_at_once_and_the_new_tracker_carries_on_the_session() {
    let group = Group::new();
    let mut old = group.enroll("van");
    old.report(group.router());
    // The same device, rebooted: it holds a ticket that it has not used yet.
    let mut offered = group.van("van");
    offered.vehicle.connect();
    wait_until("a welcome", || {
        offered.step(group.router());
        offered.hellos_answered > 0
    });
    let (unused, live) = (offered.transmit().unwrap().0, old.capture());

    assert_mentions(&group.run("enroll van --replace"), &["replaced"]);

    // Were this accepted, it would commit its generation and revive the old device.
    assert!(offered.exchange(group.server(2), &unused).len() < wire::LONG_ACK_BYTES);
    assert_eq!(
        live.open(&old.exchange(group.server(3), &live.bytes))
            .unwrap()
            .outcome,
        Outcome::Superseded
    );
    wait_until("the old device to be turned away", || {
        old.step(group.router());
        old.vehicle.is_revoked()
    });
    group.start("send van", "from the new tracker\n").succeeds();

    // A stolen tracker is revoked first, and replaced when a new one has been fitted.
    group.run("revoke van");
    group.run("enroll van --replace");
    group.run("register");
    group.start("send van", "from the third\n").succeeds();
    assert_eq!(
        group.query("van"),
        ["report 0", "from the new tracker", "from the third"]
    );
    assert_mentions(&group.refuse("enroll bike --replace"), &["no vehicle"]);
}

/// Whether the files in a server's folder open a packet.
fn stolen_files_open(group: &Group, server: ServerId, packet: &[u8]) -> bool {
    let folder = group.paths.server_folder(server);
    let founding = daemon::read_founding_file(&folder.join("founding.json")).unwrap();
    let secret = fs::read_to_string(folder.join(api::credentials::GROUP_SECRET_FILE)).unwrap();
    let secret = GroupSecret(Secret::new(FromHex::from_hex(secret.trim()).unwrap()));
    let Ok(Datagram::Packet(packet)) = Datagram::parse(packet) else {
        panic!("not a packet")
    };
    let keyring = Keyring::new(&secret, &founding.seeds, founding.schedule);
    keyring
        .open(&packet, founding.schedule.founded, &mut [0; _])
        .is_ok()
}

#[test]
fn a_fresh_rekey_locks_out_a_removed_server_that_kept_all_it_knew() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.server(6));
    assert!(stolen_files_open(&group, ServerId(6), &van.capture().bytes));
    let stolen = group.api(6);
    group.kill(6);

    group.run("remove 6");
    let _thief = group.start_server(6);
    wait_until("the stolen server to start", || stolen.directory().is_ok());
    group.run("rekey --fresh");
    wait_until("a key of the new series", || {
        van.report(group.router());
        van.epoch().series == 1
    });

    assert!(!stolen_files_open(
        &group,
        ServerId(6),
        &van.capture().bytes
    ));
    assert_eq!(stolen.directory().unwrap().series, 0);
    van.flush(group.router());
    assert_eq!(group.query("van"), van.reports);

    let mut newcomer = group.enroll("newcomer");
    newcomer.report(group.router());
    assert_eq!(
        newcomer.vehicle.into_parts().0.handshake_key.series,
        1,
        "it never trusts the stolen key"
    );
}

#[test]
fn a_hello_repeated_while_it_is_being_worked_on_is_not_worked_on_again() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.queue();
    let (hello, _) = van.transmit().unwrap();

    wait_until("a copy to be dropped", || {
        (0..2).for_each(|_| van.send(group.server(1), &hello));
        group
            .api(1)
            .counters()
            .unwrap()
            .server
            .dropped
            .contains_key(&api::Dropped::Replayed)
    });

    // The first welcome may have been lost, so a later copy is answered.
    while van.receive().is_some() {}
    van.flush(group.server(1));
}

#[test]
fn what_a_vehicle_declares_is_kept_with_its_session_and_its_extras_are_no_part_of_its_reports() {
    let mut group = Group::new();
    let mut van = group.enroll("van");
    van.vehicle.declare(0x8005);
    van.vehicle
        .set_extras([vehicle::Extra {
            kind: 64,
            value: b"ready",
        }])
        .unwrap();
    (1..=6).for_each(|id| van.report(group.server(id)));
    assert_mentions(&group.run("vehicle van"), &["0x8005"]);

    group.flush(1);
    group.stop();
    group.resume("--vehicles 0");
    assert_mentions(&group.run("vehicle van"), &["0x8005"]);
    assert_eq!(group.query("van"), van.reports);
}
