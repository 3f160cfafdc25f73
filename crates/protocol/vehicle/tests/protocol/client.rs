//! The blocking client, on real sockets.

use std::{fs, net::UdpSocket, thread, time::Instant};

use wire::MAX_DATAGRAM_BYTES;
use wrenfield_vehicle::{Client, ClientError, DiskOutbox, MemoryOutbox};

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

    assert_eq!(deliver(start(), group, socket).session.saved, reports);
}

/// Has `group` answer on `socket` until the client's outbox is empty.
fn deliver(mut client: Client<DiskOutbox>, mut group: Group, socket: UdpSocket) -> Group {
    let address = socket.local_addr().unwrap();
    let server = thread::spawn(move || {
        let (began, mut buffer) = (Instant::now(), [0; MAX_DATAGRAM_BYTES]);
        // An empty datagram ends the test.
        while let Ok((length @ 1.., from)) = socket.recv_from(&mut buffer) {
            for reply in group.receive(&buffer[..length], began.elapsed()) {
                socket.send_to(&reply, from).unwrap();
            }
        }
        group
    });
    client.flush(secs(30)).unwrap();
    UdpSocket::bind("127.0.0.1:0")
        .unwrap()
        .send_to(&[], address)
        .unwrap();
    server.join().unwrap()
}

/// Bug 1001. The wall clock is an hour further on after a reboot of the machine.
#[test]
#[cfg(target_os = "linux")]
fn time_across_a_reboot_ages_a_report_only_if_the_wall_clock_is_trusted() {
    for is_trusted in [false, true] {
        let (mut group, directory) = (Group::new(1, HOUR), tempfile::tempdir().unwrap());
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, credentials) = (socket.local_addr().unwrap(), group.enroll());
        let boot = |hours_behind: u32| {
            let clock = format!("another-boot 0 {}", (hours_behind * HOUR).as_millis());
            fs::write(directory.path().join("clock"), clock).unwrap();
            let outbox = DiskOutbox::open(&directory, &credentials.certificate, 9).unwrap();
            Client::new(address, credentials.clone(), outbox).unwrap()
        };
        boot(1).push(b"north").unwrap();

        let mut client = boot(0);
        if is_trusted {
            client.trust_the_wall_clock();
        }
        let made_s = deliver(client, group, socket).session.made[0].0;
        assert_eq!((made_s / -3600.0).round(), f64::from(u8::from(is_trusted)));
    }
}

/// Bug 3022.
#[test]
fn it_gets_through_though_its_first_address_is_silent_and_its_first_four_ports_are_never_answered()
{
    let mut group = Group::new(1, HOUR);
    let [silent, socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = [&silent, &socket].map(|it| it.local_addr().unwrap());
    let mut client = Client::to_any(&addresses[..], group.enroll(), MemoryOutbox::new(1)).unwrap();
    client.push(b"a position").unwrap();

    let server = thread::spawn(move || {
        let (began, mut buffer, mut stuck) = (Instant::now(), [0; MAX_DATAGRAM_BYTES], Vec::new());
        while let Ok((length @ 1.., from)) = socket.recv_from(&mut buffer) {
            if !stuck.contains(&from) && stuck.len() < 4 {
                stuck.push(from);
            }
            if !stuck.contains(&from) {
                for reply in group.receive(&buffer[..length], began.elapsed()) {
                    socket.send_to(&reply, from).unwrap();
                }
            }
        }
        group.session.saved
    });
    client.flush(secs(120)).unwrap();
    silent.send_to(&[], addresses[1]).unwrap();

    assert_eq!(server.join().unwrap(), [b"a position"]);
}
