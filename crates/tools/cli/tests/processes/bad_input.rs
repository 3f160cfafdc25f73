//! What strangers send is counted and changes nothing, and only the right credential opens the API.

use std::{collections::BTreeMap, fs};

use api::Dropped;
use authority::Authority;
use directory::SiteId;
use wire::Kind;

use crate::rig::{Group, Van, assert_mentions, wait_for, wait_until};

/// Another group, with the same shape and its own root.
fn found_a_stranger(group: &Group) -> Authority {
    Authority::found(group.path("stranger"), &group.paths.read_plan().unwrap()).unwrap()
}

#[test]
fn bad_datagrams_are_counted_by_reason_and_change_nothing() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.server(1));
    let packet = van.capture().bytes;
    let flipped = |at: usize| {
        let mut forged = packet.clone();
        forged[at] ^= 1;
        forged
    };
    // It knows the group's handshake key, which is public, but another root certified it.
    let mut credentials = found_a_stranger(&group).enroller().derive("van", SiteId(1));
    credentials.handshake_key = *Authority::open(group.paths.dir()).unwrap().handshake_key();
    let mut stranger = Van::new(credentials);
    stranger.queue();

    let attacks = [
        (Dropped::Malformed, vec![]),
        (Dropped::Malformed, b"GET / HTTP/1.1\r\n\r\n".into()),
        (Dropped::Malformed, packet[..20].into()),
        (Dropped::Oversized, [&packet[..], &[0; 1200]].concat()),
        (Dropped::Forged, flipped(10)),
        (Dropped::Forged, flipped(packet.len() - 20)),
        (Dropped::Forged, flipped(packet.len() - 1)),
        (Dropped::Stranger, stranger.transmit().unwrap().0),
    ];
    let entries = group.of_each_server("/counters/server/entries_proposed");
    let (server, mut expected) = (group.api(2), BTreeMap::new());
    for (reason, datagram) in attacks {
        stranger.send(group.server(2), &datagram);
        *expected.entry(reason).or_default() += 1;
        let dropped = || server.counters().unwrap().server.dropped;
        wait_until("it to be counted", || {
            dropped().values().sum::<u64>() >= expected.values().sum()
        });
        assert_eq!(dropped(), expected);
    }

    // A forgery looks like a ticket from before a fresh rekey, so each draws the hint, and nothing else does.
    for _ in 0..3 {
        assert_eq!(
            Kind::of(&wait_for("a hint", || stranger.receive())),
            Ok(Kind::Expired)
        );
    }
    assert_eq!(stranger.receive(), None);
    assert_eq!(
        group.of_each_server("/counters/server/entries_proposed"),
        entries
    );
    assert_eq!(group.query("van"), van.acknowledged());
    assert_mentions(
        &group.run("status"),
        &["3 malformed, 1 oversized, 3 forged, 1 stranger"],
    );
    van.flush(group.server(2));
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn the_api_opens_only_to_the_right_credential() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    // The stranger trusts our servers, so it is they who must do the refusing.
    let stranger = found_a_stranger(&group).paths().admin();
    fs::copy(
        group.paths.admin().join("root.pem"),
        stranger.join("root.pem"),
    )
    .unwrap();

    assert_eq!(
        group.query("van --credentials wrenfield-group/reader"),
        van.reports
    );
    for command in ["rekey", "revoke van", "drain 1"] {
        assert_mentions(
            &group.refuse(&format!("{command} --credentials wrenfield-group/reader")),
            &["403"],
        );
    }
    assert_mentions(
        &group.refuse("query van --credentials wrenfield-group/servers/2"),
        &["403"],
    );
    assert_mentions(
        &group.refuse("query van --credentials stranger/admin"),
        &["credentials"],
    );
    assert_mentions(
        &group.refuse("query van --credentials wrenfield-group/vehicles/van"),
        &["credentials"],
    );

    van.report(group.router());
    assert_eq!(van.epoch(), van.acks[0].answers.epoch);
}
