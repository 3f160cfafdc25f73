//! What anyone can send over UDP, and what the holder of a key can put behind a true tag.

use std::{
    sync::{LazyLock, Mutex},
    time::Duration,
};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use keys::Responder;
use udp::proxy;
use vehicle::{MemoryOutbox, Sent, Vehicle};
use wire::{Cookie, Datagram, Expected, Grant, Position, Reply, Secret, Tag, Welcome};

use super::{Target, join, split};
use crate::group::{FOUNDING, Group, header, key, rng};

const PACKET_HEADER_BYTES: usize = 20;
const FRAMED: u8 = 0x20;
/// Whether it is framed, the first sequence number, and then nothing, one report, two with lengths, extras, or an inbox's requests.
const PACKET_BODIES: [&[u8]; 6] = [
    b"\x20\0\0\0",
    b"\0\0\0north",
    b"\x20\0\x01\0\x01a\0\x02bc\0\0",
    b"\x20\0\0\x81\x02\0\x05\xc0\x02hi\x80\0\0\x01a",
    b"\x20\0\0\x91\x02\0\0\x80\x10padded to a size",
    b"\x20\0\0\x92\x13sixteen-byte id.\x02ok",
];

pub(super) static GRANT: LazyLock<Grant> = LazyLock::new(|| Group::start().1);
pub(super) static RESPONDER: LazyLock<Responder> = LazyLock::new(|| {
    Responder::new(
        &FOUNDING.secret,
        &FOUNDING.directory.seeds,
        FOUNDING.directory.root,
    )
});
static KEY: LazyLock<Secret> = LazyLock::new(|| key(&GRANT));
/// It lives on from one input to the next, so an input that breaks it may need its predecessors.
static GROUP: LazyLock<Mutex<Group>> = LazyLock::new(|| Mutex::new(Group::start().0));

pub const DATAGRAM: Target = Target {
    name: "datagram",
    run: |input| _ = Datagram::parse(input),
    seeds: every_kind_of_datagram,
};

pub const PACKET_BODY: Target = Target {
    name: "packet-body",
    run: |input| {
        let bytes = seal_packet(input);
        let Ok(Datagram::Packet(packet)) = Datagram::parse(&bytes) else {
            return;
        };
        match packet.open(&KEY, &mut [0; _]) {
            Ok(body) => {
                assert_eq!(body.reports.len(), body.reports.count());
                assert!(
                    body.extras
                        .map(|extra| 2 + extra.value.len())
                        .sum::<usize>()
                        < input.len()
                );
            }
            Err(error) => assert_ne!(error, wire::Unreadable::Forged),
        }
    },
    seeds: packet_bodies,
};

pub const ACK_BODY: Target = Target {
    name: "ack-body",
    run: |input| {
        if let Ok(Datagram::Ack(ack)) = Datagram::parse(&seal_ack(&KEY, 0, input)) {
            let expected = Expected {
                packet_number: 0,
                reports: 0,
                end: Position::default(),
            };
            assert_ne!(
                ack.open(&KEY, &expected).err(),
                Some(wire::Unreadable::Forged)
            );
        }
    },
    seeds: ack_bodies,
};

pub const DATAGRAM_TO_GROUP: Target = Target {
    name: "datagram-to-group",
    run: draws_no_more_than_itself,
    seeds: every_kind_of_datagram,
};

pub const PACKET_TO_GROUP: Target = Target {
    name: "packet-to-group",
    run: |input| draws_no_more_than_itself(&seal_packet(input)),
    seeds: packet_bodies,
};

pub const REPLIES_TO_VEHICLE: Target = Target {
    name: "replies-to-vehicle",
    run: answer_a_vehicle,
    seeds: || {
        let mut scripts: Vec<_> = every_kind_of_datagram()
            .iter()
            .map(|it| join(&[&[RAW], it]))
            .collect();
        for ack in ack_bodies() {
            scripts.push(join(&[
                &[WELCOME],
                &[],
                &[ACK],
                &ack_bodies()[0],
                &[ACK],
                &ack,
                &[HINT],
                &[],
            ]));
        }
        scripts
    },
};

pub const PROXY: Target = Target {
    name: "proxy",
    run: |input| {
        if let Ok(proxy::Message::Relayed { header, payload }) = proxy::parse(input) {
            let again = [&header.encode(), payload].concat();
            assert!(again.len() <= input.len());
            assert_eq!(proxy::parse(&again), proxy::parse(input));
        }
    },
    seeds: || {
        let header = |address: &str| {
            let address = address.parse().unwrap();
            proxy::Header {
                source: address,
                destination: address,
            }
            .encode()
            .to_vec()
        };
        vec![
            header("127.0.0.1:1"),
            header("[::1]:1"),
            proxy::PROBE.into(),
        ]
    },
};

fn draws_no_more_than_itself(datagram: &[u8]) {
    let replies = GROUP.lock().unwrap().exchange(datagram);
    assert!(replies.iter().map(Vec::len).sum::<usize>() <= datagram.len());
}

const RAW: u8 = 0;
const WELCOME: u8 = 1;
const ACK: u8 = 2;
const HINT: u8 = 3;

/// The input is pairs of an action and its bytes. The action's high bits are a wait.
fn answer_a_vehicle(input: &[u8]) {
    let mut vehicle = Vehicle::new(FOUNDING.vehicle.clone(), MemoryOutbox::new(usize::MAX));
    let (mut now, mut rng, mut buffer) = (Duration::ZERO, rng(), [0; _]);
    let (mut hello, mut last, mut echo) = (None, (KEY.clone(), 0), Tag([0; 16]));

    let mut pieces = split(input);
    while let (Some(&[action, ..]), Some(bytes)) = (pieces.next(), pieces.next()) {
        now += Duration::from_millis(u64::from(action >> 2).pow(4));
        vehicle.push(b"north").unwrap();
        while let Some(transmit) = vehicle.poll_transmit(now, &mut rng, &mut buffer) {
            match (
                Datagram::parse(&buffer[..transmit.len]).unwrap(),
                transmit.sent,
            ) {
                (Datagram::Hello(sent), _) => hello = Some(sent),
                (Datagram::Packet(sent), Sent::Packet { header, .. }) => {
                    (last, echo) = (
                        (vehicle.ack_key(&header).unwrap(), header.packet_number),
                        sent.tag,
                    );
                }
                (other, _) => panic!("a vehicle sent {other:?}"),
            }
        }
        let reply = match action & 3 {
            RAW => bytes.to_vec(),
            WELCOME => {
                let Some(hello) = hello.take() else { continue };
                let welcome = match *bytes {
                    [] => Welcome::Granted(GRANT.clone()),
                    [_] => Welcome::Revoked,
                    [high, low, ..] => Welcome::Busy {
                        retry_ms: u16::from_be_bytes([high, low]),
                        reason: wire::BusyReason::Unavailable,
                    },
                };
                RESPONDER
                    .greet(&hello, Secret::random(&mut rng))
                    .unwrap()
                    .welcome(&welcome)
                    .to_vec()
            }
            ACK => seal_ack(&last.0, last.1, bytes),
            _ => Reply::expired(echo, FOUNDING.vehicle.handshake_key.id()).to_vec(),
        };
        vehicle.handle_datagram(now, &mut rng, &reply).unwrap();
    }
}

fn every_kind_of_datagram() -> Vec<Vec<u8>> {
    let (echo, key) = (Tag([0; 16]), &FOUNDING.vehicle.handshake_key);
    let unsealed = [
        Reply::expired(echo, FOUNDING.vehicle.handshake_key.id()),
        Reply::cookie(echo, Cookie::default()),
        Reply::new_key(echo, key),
    ];
    Group::transcript()
        .datagrams
        .into_iter()
        .chain(unsealed.map(|reply| reply.to_vec()))
        .chain([wire::AddressList::request(0).into()])
        .collect()
}

fn packet_bodies() -> Vec<Vec<u8>> {
    PACKET_BODIES.map(Vec::from).into()
}

/// The bodies of long acks. The answer to an opening packet comes first.
pub(super) fn ack_bodies() -> Vec<Vec<u8>> {
    let saved = |at: Position| [&[1], &at.next.to_be_bytes()[3..], &at.hash, &[0]].concat();
    let positions = [Position::default(), Position::default().after(b"north")].map(saved);
    let with_extras = &[6, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0xc1, 2, 7, 7, 0x80, 0];
    let others: [&[u8]; 6] = [
        with_extras,
        &[2],
        &[3, 1, 244, 0],
        &[4],
        &[5],
        &[6, 0, 17, 0, 0, 0, 1, 0, 0, 1, 0],
    ];
    positions.into_iter().chain(others.map(Vec::from)).collect()
}

/// Packet number 0, whose nonce is zeros. The input's first byte says whether it is framed.
fn seal_packet(input: &[u8]) -> Vec<u8> {
    let (flags, body) = input.split_first().unwrap_or((&0, &[]));
    let mut buffer = [0; _];
    wire::PacketWriter::new(&mut buffer, 0).seal(header(&GRANT, 0), false, &KEY);
    buffer[0] = buffer[0] & !FRAMED | flags & FRAMED;
    seal(&KEY, &buffer[..PACKET_HEADER_BYTES], body)
}

pub(super) fn seal_ack(key: &Secret, packet_number: u16, body: &[u8]) -> Vec<u8> {
    seal_reply(0x42, key, packet_number, body)
}

pub(super) fn seal_reply(kind: u8, key: &Secret, packet_number: u16, body: &[u8]) -> Vec<u8> {
    seal(
        key,
        &[
            &[kind][..],
            &packet_number.to_be_bytes(),
            &[0; wire::AckNonce::BYTES],
        ]
        .concat(),
        body,
    )
}

fn seal(key: &Secret, header: &[u8], body: &[u8]) -> Vec<u8> {
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key.expose()).unwrap());
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    let mut sealed = body.to_vec();
    cipher
        .seal_in_place_append_tag(nonce, Aad::from(header), &mut sealed)
        .unwrap();
    [header, &sealed].concat()
}
