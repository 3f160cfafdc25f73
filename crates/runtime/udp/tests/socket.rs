use std::{
    io::{self, ErrorKind, Write},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use wrenfield_udp::{BATCH, Incoming, Options, Outgoing, Sent, Socket};

fn bind(address: &str) -> io::Result<Socket> {
    Socket::bind(
        address.parse().unwrap(),
        Options {
            packet_info: true,
            ..Options::default()
        },
    )
}

fn receive(socket: &Socket, incoming: &mut Incoming) -> usize {
    socket.wait(Duration::from_secs(10)).unwrap();
    socket.receive(incoming).unwrap()
}

#[test]
fn many_batches_arrive_in_order_over_ipv4_and_ipv6() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let Ok(socket) = bind(address) else {
            // The harness would hide an `eprintln!`.
            writeln!(
                io::stderr(),
                "skipped the test of {address}: this machine cannot bind it"
            )
            .ok();
            continue;
        };
        let (mut incoming, mut outgoing) = (Incoming::new(8), Outgoing::default());
        let (here, count) = (socket.local_addr(), 2 * BATCH + 3);
        for number in 0..count {
            outgoing.push(here, Some(here.ip()), &[&[number as u8]]);
        }
        assert_eq!(
            socket.send(&mut outgoing),
            Sent {
                datagrams: count,
                dropped: 0
            }
        );

        let mut numbers = Vec::new();
        while numbers.len() < count && receive(&socket, &mut incoming) > 0 {
            assert!(
                incoming
                    .iter()
                    .all(|datagram| datagram.from == here && datagram.to == Some(here.ip()))
            );
            numbers.extend(
                incoming
                    .iter()
                    .map(|datagram| usize::from(datagram.bytes[0])),
            );
        }
        assert_eq!(numbers, Vec::from_iter(0..count));
        assert_eq!(socket.receive(&mut incoming).unwrap(), 0);
    }
}

#[test]
fn a_reply_leaves_from_the_address_that_the_request_came_to() {
    let options = Options {
        packet_info: true,
        loopback_only: true,
        ..Options::default()
    };
    let server = Socket::bind("0.0.0.0:0".parse().unwrap(), options).unwrap();
    let client = bind("127.0.0.1:0").unwrap();
    let anycast = SocketAddr::new(IpAddr::from([127, 1, 2, 3]), server.local_addr().port());
    let (mut incoming, mut outgoing) = (Incoming::new(8), Outgoing::default());

    outgoing.push(anycast, None, &[b"ask"]);
    client.send(&mut outgoing);
    receive(&server, &mut incoming);
    let request = incoming.iter().next().unwrap();
    outgoing.push(request.from, request.to, &[b"answer"]);
    server.send(&mut outgoing);
    receive(&client, &mut incoming);

    assert_eq!(incoming.iter().next().unwrap().from, anycast);
}

#[test]
fn a_refused_datagram_holds_up_no_other_and_a_long_one_is_marked() {
    let socket = bind("127.0.0.1:0").unwrap();
    let (mut incoming, mut outgoing) = (Incoming::new(4), Outgoing::default());
    outgoing.push("127.0.0.1:0".parse().unwrap(), None, &[b"to no port"]);
    outgoing.push(socket.local_addr(), None, &[b"too long"]);
    assert_eq!(
        socket.send(&mut outgoing),
        Sent {
            datagrams: 1,
            dropped: 1
        }
    );

    receive(&socket, &mut incoming);
    let datagram = incoming.iter().next().unwrap();
    assert_eq!((datagram.bytes, datagram.truncated), (&b"too "[..], true));
}

#[test]
fn shared_sockets_do_not_join_those_already_on_the_port() {
    let first = Socket::bind_shared("127.0.0.1:0".parse().unwrap(), Options::default(), 2).unwrap();
    let second = Socket::bind_shared(first[1].local_addr(), Options::default(), 2);
    assert_eq!(second.unwrap_err().kind(), ErrorKind::AddrInUse);
}

#[test]
fn gso_buffers_change_nothing_that_a_receiver_sees() {
    let any_port = "127.0.0.1:0".parse().unwrap();
    let sender = Socket::bind(
        any_port,
        Options {
            gso: true,
            ..Options::default()
        },
    )
    .unwrap();
    let receivers = [false, true].map(|gro| {
        Socket::bind(
            any_port,
            Options {
                gro,
                ..Options::default()
            },
        )
        .unwrap()
    });
    let lengths = [[48; 70].as_slice(), &[0, 0, 47, 48, 48, 96, 48, 48]].concat();
    let datagrams = Vec::from_iter(
        (0..)
            .zip(lengths)
            .map(|(number, length)| vec![number; length]),
    );
    let mut outgoing = Outgoing::default();
    for datagram in &datagrams {
        receivers
            .iter()
            .for_each(|receiver| outgoing.push(receiver.local_addr(), None, &[datagram]));
        outgoing.push(any_port, None, &[datagram]);
    }
    assert_eq!(
        sender.send(&mut outgoing),
        Sent {
            datagrams: 2 * datagrams.len(),
            dropped: datagrams.len()
        }
    );

    for receiver in receivers {
        let (mut incoming, mut received) = (Incoming::for_gro(100), Vec::new());
        while received.len() < datagrams.len() && receive(&receiver, &mut incoming) > 0 {
            received.extend(incoming.iter().map(|datagram| datagram.bytes.to_vec()));
        }
        assert_eq!(received, datagrams);
    }
}
