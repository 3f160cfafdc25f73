//! What is sealed comes back as it was, and nothing else comes back at all.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wrenfield_wire::*;

const HEADER: Header = Header {
    epoch: Epoch {
        series: 1,
        period: 0x02_0304,
        step: 0x15,
    },
    ticket: Ticket {
        seed: 31,
        sealed: [6; 16],
    },
    packet_number: 7,
};
const EXPECTED: Expected = Expected {
    packet_number: u16::MAX,
    reports: 2,
    end: Position {
        next: 1 << 39,
        hash: [9; 16],
    },
};
const NONCE: AckNonce = AckNonce {
    prefix: Prefix(1),
    grant: 2,
    counter: 3,
    salt: [4, 5, 6],
};

fn key() -> Secret {
    Secret::new([0xab; 32])
}

fn credentials() -> Credentials {
    let root = RootKey::from_seed(&[1; 32]);
    root.enroll(
        SessionId(9),
        key(),
        root.sign_handshake_key(
            KeyId::default(),
            PublicKey::of(&Secret::new([2; 32])),
            RootPublic([8; 32]),
        ),
    )
}

/// Returns the datagram, and how many of the reports fitted.
fn packet(reports: &[Vec<u8>], is_retry: bool) -> (Vec<u8>, usize) {
    let mut buffer = [0xff; MAX_DATAGRAM_BYTES];
    let mut writer = PacketWriter::new(&mut buffer, (1 << 40) - 256);
    let count = reports
        .iter()
        .take_while(|report| writer.push(report))
        .count();
    let (length, _) = writer.seal(HEADER, is_retry, &key());
    (buffer[..length].to_vec(), count)
}

fn one_of_each_kind() -> Vec<Vec<u8>> {
    let credentials = credentials();
    let hello = Initiator::new(&credentials, &credentials.handshake_key, key())
        .unwrap()
        .hello;
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let length = hello.write(&mut buffer);
    let greeted = hello
        .greet(
            &wrenfield_wire::GreetingKey::new(Secret::new([2; 32])),
            |it| it.verify(&credentials.handshake_key.root).is_ok(),
            Secret::new([3; 32]),
        )
        .unwrap();
    let ack = Ack {
        packet_number: 0,
        outcome: Outcome::Revoked,
        clock: None,
    };
    let replies = [
        ack.seal(0, &key(), NONCE),
        Reply::expired(hello.tag(), hello.key),
        greeted.welcome(&Welcome::Revoked),
        Reply::cookie(hello.tag(), Cookie([4; 16])),
        Reply::new_key(hello.tag(), &credentials.handshake_key),
    ];
    replies
        .iter()
        .map(|reply| reply.to_vec())
        .chain([packet(&[vec![1]], false).0, buffer[..length].to_vec()])
        .chain([AddressList::request(7), AddressList([1; _]).reply(7)].map(Vec::from))
        .collect()
}

#[test]
fn any_reports_come_back_from_their_packet() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5000 {
        let longest = [1, 100, MAX_REPORT_BYTES][rng.random_range(..3_usize)];
        let count = [0, 1, 2, 300][rng.random_range(..4_usize)];
        let reports: Vec<_> = (0..count)
            .map(|_| vec![rng.random_range(0..2); rng.random_range(1..=longest)])
            .collect();
        let is_retry = rng.random();
        let (bytes, fitted) = packet(&reports, is_retry);

        let Ok(Datagram::Packet(sealed)) = Datagram::parse(&bytes) else {
            panic!("not a packet")
        };
        let mut scratch = [0; _];
        let body = sealed.open(&key(), &mut scratch).unwrap();
        let header = (
            sealed.ticket,
            sealed.period_bits,
            sealed.step_bits,
            sealed.packet_number,
        );
        assert_eq!(
            (header, body.first),
            ((HEADER.ticket, 4, 5, 7), ShortSeq(0xff00))
        );
        assert!(bytes.len() >= LONG_ACK_BYTES || !is_retry && fitted > 0);
        assert!(bytes.len() >= MIN_PACKET_BYTES);
        assert!(body.reports.eq(&reports[..fitted]));
        assert!(fitted > 0 || count == 0);
    }
}

#[test]
fn every_outcome_comes_back_from_its_ack_and_all_but_a_position_fit_any_packet() {
    let (position, clock) = (
        EXPECTED.end,
        Clock {
            step: 1,
            period: 2,
            ends_in_ms: 3,
        },
    );
    for (outcome, clock, length) in [
        (
            Outcome::Saved {
                position,
                saved_now: 2,
            },
            None,
            ACK_BYTES,
        ),
        (
            Outcome::Saved {
                position,
                saved_now: 2,
            },
            Some(clock),
            39,
        ),
        (
            Outcome::Saved {
                position,
                saved_now: 1,
            },
            None,
            LONG_ACK_BYTES,
        ),
        (Outcome::Gap, None, 32),
        (
            Outcome::Busy {
                retry_ms: 60_000,
                reason: BusyReason::DiskFull,
            },
            None,
            35,
        ),
        (Outcome::Superseded, None, 32),
        (Outcome::Revoked, None, 32),
        (Outcome::Stale, Some(clock), MIN_PACKET_BYTES),
    ] {
        let ack = Ack {
            packet_number: EXPECTED.packet_number,
            outcome,
            clock,
        };
        let bytes = ack.seal(EXPECTED.reports, &key(), NONCE);
        let Ok(Datagram::Ack(sealed)) = Datagram::parse(&bytes) else {
            panic!("not an ack")
        };
        assert_eq!(
            (sealed.open(&key(), &EXPECTED), sealed.nonce, bytes.len()),
            (Ok(ack), NONCE, length)
        );
    }
    assert_eq!(PACKET_OVERHEAD_BYTES + ACK_BYTES, 67);
}

#[test]
fn a_short_ack_opens_only_for_its_own_packet_and_position() {
    let outcome = Outcome::Saved {
        position: EXPECTED.end,
        saved_now: 2,
    };
    let bytes = Ack {
        packet_number: EXPECTED.packet_number,
        outcome,
        clock: None,
    }
    .seal(2, &key(), NONCE);
    let Ok(Datagram::Ack(sealed)) = Datagram::parse(&bytes) else {
        panic!("not an ack")
    };
    for other in [
        Expected {
            packet_number: EXPECTED.packet_number - 64,
            ..EXPECTED
        },
        Expected {
            end: Position {
                next: 2,
                ..EXPECTED.end
            },
            ..EXPECTED
        },
        Expected {
            end: Position {
                hash: [8; 16],
                ..EXPECTED.end
            },
            ..EXPECTED
        },
    ] {
        assert_eq!(sealed.open(&key(), &other), Err(Unreadable::Forged));
    }
}

#[test]
fn an_ack_from_a_later_server_is_read_as_far_as_it_is_known() {
    use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit};
    let open = |body: &[u8]| {
        let (header, mut body) = (
            [0x42, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
            body.to_vec(),
        );
        let (cipher, nonce) = (Aes256GcmSiv::new(key().expose().into()), [0; 12]);
        let tag = cipher
            .encrypt_inout_detached(&nonce.into(), &header, (&mut body[..]).into())
            .unwrap();
        let bytes = [&header[..], &body, &tag].concat();
        let Ok(Datagram::Ack(sealed)) = Datagram::parse(&bytes) else {
            panic!("not an ack")
        };
        sealed
            .open(&key(), &EXPECTED)
            .map(|ack| (ack.outcome, ack.clock.is_some()))
    };
    let busy = |retry_ms| Outcome::Busy {
        retry_ms,
        reason: BusyReason::Unavailable,
    };
    assert_eq!(open(&[99; 40]), Ok((busy(1000), false)));
    assert_eq!(open(&[3, 0, 5, 99]), Ok((busy(5), false)));
    assert_eq!(open(&[6; 40]), Ok((Outcome::Stale, true)));
}

#[test]
fn extras_ride_in_a_packet_that_has_room_and_never_change_its_reports() {
    let extra = Extra {
        kind: 64,
        value: &[0; 198],
    };
    let extras = ExtrasBuf::new([extra]).unwrap();
    for (report_bytes, has_room) in [(1, true), (960, true), (961, false)] {
        let (mut buffer, report) = ([0xff; MAX_DATAGRAM_BYTES], vec![0xff; report_bytes]);
        let mut writer = PacketWriter::new(&mut buffer, 0);
        assert!(writer.push(&report));
        writer.attach(&extras.iter());
        let (length, _) = writer.seal(HEADER, false, &key());

        let Ok(Datagram::Packet(sealed)) = Datagram::parse(&buffer[..length]) else {
            panic!("not a packet")
        };
        let mut scratch = [0; _];
        let body = sealed.open(&key(), &mut scratch).unwrap();
        assert!(
            body.extras.eq(has_room.then_some(extra)) && body.reports.eq([&report]),
            "{report_bytes}"
        );
    }
    assert_eq!(ExtrasBuf::new([extra, extra]), Err(BadExtras));
    assert_eq!(
        ExtrasBuf::new([Extra {
            kind: 128,
            value: &[]
        }]),
        Err(BadExtras)
    );
}

#[test]
fn a_datagram_of_the_wrong_length_version_or_kind_is_refused_by_name() {
    for datagram in one_of_each_kind() {
        let refusal = |bytes: &[u8]| Datagram::parse(bytes).err();
        assert_eq!(refusal(&datagram), None);
        for length in 0..datagram.len() {
            assert_eq!(refusal(&datagram[..length]), Some(Malformed::Truncated));
        }
        assert_eq!(
            refusal(&[&datagram[..], &[0; MAX_DATAGRAM_BYTES]].concat()),
            Some(Malformed::Oversized)
        );
        assert_eq!(
            refusal(&[&[0x32], &datagram[1..]].concat()),
            Some(Malformed::UnknownVersion)
        );
        assert_eq!(
            refusal(&[&[0x4f], &datagram[1..]].concat()),
            Some(Malformed::UnknownKind)
        );
    }
}

#[test]
fn no_reply_is_longer_than_the_shortest_datagram_that_can_draw_it() {
    for datagram in one_of_each_kind() {
        let limit = match Kind::of(&datagram).unwrap() {
            Kind::Packet | Kind::Ack | Kind::Expired | Kind::Mail => MIN_PACKET_BYTES,
            Kind::Hello | Kind::Welcome | Kind::Cookie | Kind::NewKey => HELLO_BYTES,
            Kind::ListRequest | Kind::List => AddressList::request(0).len(),
        };
        assert!(datagram.len() <= limit);
    }
}

#[test]
fn credentials_survive_text_and_binary_but_never_show_in_debug() {
    let credentials = credentials();
    let (text, binary) = (
        serde_json::to_string(&credentials).unwrap(),
        postcard::to_stdvec(&credentials).unwrap(),
    );

    assert_eq!(
        serde_json::from_str::<Credentials>(&text).unwrap(),
        credentials
    );
    assert_eq!(
        postcard::from_bytes::<Credentials>(&binary).unwrap(),
        credentials
    );
    assert!(text.contains(&"ab".repeat(32)));
    assert!(!format!("{credentials:?}").contains("171, 171"));
    assert!(
        serde_json::from_str::<Secret>("\"abab\"")
            .unwrap_err()
            .to_string()
            .contains("expected 32 bytes")
    );
}

#[test]
fn credentials_of_an_unknown_version_are_refused_as_such() {
    let later = serde_json::to_string(&credentials())
        .unwrap()
        .replace(r#""version":4"#, r#""version":5,"novelty":0"#);
    assert!(
        serde_json::from_str::<Credentials>(&later)
            .unwrap_err()
            .to_string()
            .contains("of version 5")
    );
}
