//! `send` behind a link that drops long datagrams and says nothing.

use std::{
    net::{SocketAddr, UdpSocket},
    thread,
};

use wire::{MAX_DATAGRAM_BYTES, MIN_PATH_BYTES};

use crate::rig::{DEADLINE, Group, Route, assert_mentions};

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
