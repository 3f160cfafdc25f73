//! A vehicle behind a link that drops some datagrams and says nothing.

use std::{
    net::{SocketAddr, UdpSocket},
    thread,
};

use wire::{MAX_DATAGRAM_BYTES, MIN_PATH_BYTES, Outcome};

use crate::rig::{DEADLINE, Group, Route, assert_mentions, wait_for};

/// Relays between one vehicle at a time and the group's router, until nobody has spoken for a while.
fn narrow_link(group: &Group, mtu: usize) -> SocketAddr {
    let Route::Address(router) = group.router() else {
        panic!("the router has an address")
    };
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    let address = socket.local_addr().unwrap();
    thread::spawn(move || {
        let (mut buffer, mut vehicle) = ([0; MAX_DATAGRAM_BYTES], router);
        while let Ok((len, from)) = socket.recv_from(&mut buffer) {
            let to = if from == router { vehicle } else { router };
            vehicle = if from == router { vehicle } else { from };
            if len <= mtu {
                socket.send_to(&buffer[..len], to).unwrap();
            }
        }
    });
    address
}

#[test]
fn a_packet_that_was_told_of_a_gap_is_saved_once_that_is_filled() {
    let group = Group::new();
    group.run("enroll van");
    let (mut van, route) = (group.van("van"), group.router());

    // A shard promises to keep nothing, so one that has stalled gets another chance.
    wait_for("a packet to be kept", || {
        van.report(route);
        let [first, second, third] = [(); 3].map(|()| {
            van.queue();
            van.transmit().map(|(datagram, _)| datagram)
        });
        let outcomes = [second?, first?, third?].map(|datagram| {
            let before = van.acks.len();
            van.send(route, &datagram);
            (0..200).find_map(|_| {
                van.hear();
                van.acks.get(before).map(|it| it.outcome)
            })
        });
        matches!(
            outcomes,
            [Some(Outcome::Gap), _, Some(Outcome::Saved { .. })]
        )
        .then_some(())
    });

    assert_eq!(group.query("van"), van.acknowledged());
}

#[test]
fn small_reports_cross_the_narrowest_path_and_one_that_cannot_is_named_and_kept() {
    let group = Group::new();
    group.run("enroll van");
    let send = format!("send van --to {}", narrow_link(&group, MIN_PATH_BYTES));
    let mut reports = Vec::from_iter((0..100).map(|nth| format!("small report {nth}")));

    group.start(&send, &(reports.join("\n") + "\n")).succeeds();
    assert_eq!(group.query("van"), reports);

    reports.push("x".repeat(300));
    assert_mentions(
        &group.start(&send, &format!("{}\n", reports[100])).fails(),
        &["drops datagrams of 338 bytes"],
    );
    group.start("send van", "").succeeds();
    assert_eq!(group.query("van"), reports);
}
