//! The blocking client, on real sockets.

use std::{net::UdpSocket, thread, time::Instant};

use wire::MAX_DATAGRAM_BYTES;
use wrenfield_vehicle::{Client, ClientError, DiskOutbox};

use crate::{
    group::Group,
    world::{HOUR, ms, secs},
};

#[test]
fn reports_taken_while_the_group_is_away_are_delivered_by_the_next_process() {
    let (mut group, directory) = (Group::new(1, HOUR), tempfile::tempdir().unwrap());
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (address, credentials) = (socket.local_addr().unwrap(), group.enroll());
    let start = || {
        Client::new(
            address,
            credentials.clone(),
            DiskOutbox::open(&directory, &credentials.certificate, 50).unwrap(),
        )
        .unwrap()
    };
    let reports: Vec<Vec<u8>> = (0..50).map(|number| vec![number; 300]).collect();

    let mut client = start();
    reports
        .iter()
        .for_each(|report| client.push(report).unwrap());
    assert!(matches!(
        client.flush(ms(50)),
        Err(ClientError::Stalled {
            unacknowledged: 50,
            ..
        })
    ));
    drop(client);

    let server = thread::spawn(move || {
        let (began, mut buffer) = (Instant::now(), [0; MAX_DATAGRAM_BYTES]);
        // An empty datagram ends the test.
        while let Ok((length @ 1.., from)) = socket.recv_from(&mut buffer) {
            for reply in group.receive(&buffer[..length], began.elapsed()) {
                socket.send_to(&reply, from).unwrap();
            }
        }
        group.session.saved
    });
    start().flush(secs(30)).unwrap();
    UdpSocket::bind("127.0.0.1:0")
        .unwrap()
        .send_to(&[], address)
        .unwrap();

    assert_eq!(server.join().unwrap(), reports);
}
