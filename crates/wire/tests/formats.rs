//! What is sealed comes back as it was, and nothing else comes back at all.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wrenfield_wire::*;

const HEADER: Header = Header {
    epoch: Epoch { series: 1, period: 0x02_0304, step: 5 },
    ticket: Ticket([6; 16]),
    packet_number: 7,
};
const NONCE: AckNonce = AckNonce { shard: ShardId(1), grant: 2, counter: 3 };

fn key() -> Secret {
    Secret::new([0xab; 32])
}

fn grant() -> Grant {
    let (packet_key, ack_key) = (Secret::new([1; 32]), Secret::new([2; 32]));
    Grant { epoch: HEADER.epoch, ticket: HEADER.ticket, packet_key, ack_key, starts_in_ms: 3, ends_in_ms: 4 }
}

fn credentials() -> Credentials {
    let root = RootKey::from_seed(&[1; 32]);
    root.enroll(SessionId(9), key(), root.sign_handshake_key(0, PublicKey::of(&Secret::new([2; 32]))))
}

/// Returns the datagram, and how many of the reports fitted.
fn packet(reports: &[Vec<u8>], wants_grant: bool) -> (Vec<u8>, usize) {
    let mut buffer = [0xff; MAX_DATAGRAM_BYTES];
    let mut writer = PacketWriter::new(&mut buffer, (1 << 40) - 256);
    let count = reports.iter().take_while(|report| writer.push(report)).count();
    let (length, _) = writer.seal(HEADER, wants_grant, &key());
    (buffer[..length].to_vec(), count)
}

fn one_of_each_kind() -> Vec<Vec<u8>> {
    let credentials = credentials();
    let hello = Initiator::new(&credentials, &credentials.handshake_key, key()).unwrap().hello;
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let length = hello.write(&mut buffer);
    let greeted = hello.greet(&Secret::new([2; 32]), &credentials.root, Secret::new([3; 32])).unwrap();
    let ack = Ack { packet_number: 0, outcome: Outcome::Revoked, collect: false, grant: None };
    let replies = [
        ack.seal(&key(), NONCE),
        Reply::expired(hello.tag()),
        greeted.welcome(&Welcome::Revoked),
        Reply::cookie(hello.tag(), Cookie([4; 16])),
        Reply::new_key(&credentials.handshake_key),
    ];
    replies
        .iter()
        .map(|reply| reply.to_vec())
        .chain([packet(&[], false).0, buffer[..length].to_vec()])
        .collect()
}

#[test]
fn any_reports_come_back_from_their_packet() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5000 {
        let longest = [1, 100, MAX_REPORT_BYTES][rng.random_range(..3_usize)];
        let count = [0, 1, 2, 300][rng.random_range(..4_usize)];
        let reports: Vec<_> =
            (0..count).map(|_| vec![rng.random_range(0..2); rng.random_range(1..=longest)]).collect();
        let wants_grant = rng.random();
        let (bytes, fitted) = packet(&reports, wants_grant);

        let Ok(Datagram::Packet(sealed)) = Datagram::parse(&bytes) else { panic!("not a packet") };
        let mut scratch = [0; MAX_DATAGRAM_BYTES];
        let body = sealed.open(&key(), &mut scratch).unwrap();
        assert_eq!((sealed.header, body.first, body.wants_grant), (HEADER, (1 << 40) - 256, wants_grant));
        assert!(body.reports.eq(&reports[..fitted]));
        assert!(fitted > 0 || count == 0);
    }
}

#[test]
fn every_outcome_comes_back_from_an_ack_of_the_same_length() {
    let position = Position { next: 1 << 39, hash: u64::MAX };
    for outcome in [
        Outcome::Saved { position, saved_now: Span::EMPTY },
        Outcome::Saved { position, saved_now: Span { first: position.next - 40_000, count: 255 } },
        Outcome::Gap { position },
        Outcome::Busy { retry_ms: 60_000 },
        Outcome::Superseded,
        Outcome::Revoked,
    ] {
        for (collect, grant, length) in [(true, None, 48), (false, Some(grant()), 141)] {
            let ack = Ack { packet_number: u32::MAX, outcome, collect, grant };
            let bytes = ack.seal(&key(), NONCE);
            let Ok(Datagram::Ack(sealed)) = Datagram::parse(&bytes) else { panic!("not an ack") };
            assert_eq!((sealed.open(&key()), sealed.nonce, bytes.len()), (Ok(ack), NONCE, length));
        }
    }
}

#[test]
fn a_datagram_of_the_wrong_length_version_or_kind_is_refused_by_name() {
    for datagram in one_of_each_kind() {
        let refusal = |bytes: &[u8]| Datagram::parse(bytes).err();
        assert_eq!(refusal(&datagram), None);
        for length in 0..datagram.len() {
            assert_eq!(refusal(&datagram[..length]), Some(Malformed::Truncated));
        }
        assert_eq!(refusal(&[&datagram[..], &[0; MAX_DATAGRAM_BYTES]].concat()), Some(Malformed::Oversized));
        assert_eq!(
            refusal(&[&[datagram[0] + 0x10], &datagram[1..]].concat()),
            Some(Malformed::UnknownVersion)
        );
        assert_eq!(refusal(&[&[datagram[0] | 0x08], &datagram[1..]].concat()), Some(Malformed::UnknownKind));
    }
}

#[test]
fn no_reply_is_longer_than_the_shortest_datagram_that_can_draw_it() {
    for datagram in one_of_each_kind() {
        let limit = match Kind::of(&datagram).unwrap() {
            Kind::Packet | Kind::Ack | Kind::Expired => PACKET_OVERHEAD_BYTES,
            Kind::Hello | Kind::Welcome | Kind::Cookie | Kind::NewKey => HELLO_BYTES,
        };
        assert!(datagram.len() <= limit);
    }
}

#[test]
fn credentials_survive_text_and_binary_but_never_show_in_debug() {
    let credentials = credentials();
    let (text, binary) =
        (serde_json::to_string(&credentials).unwrap(), postcard::to_stdvec(&credentials).unwrap());

    assert_eq!(serde_json::from_str::<Credentials>(&text).unwrap(), credentials);
    assert_eq!(postcard::from_bytes::<Credentials>(&binary).unwrap(), credentials);
    assert!(text.contains(&"ab".repeat(32)));
    assert!(!format!("{credentials:?}").contains("171, 171"));
    assert!(
        serde_json::from_str::<Secret>("\"abab\"").unwrap_err().to_string().contains("expected 32 bytes")
    );
}

#[test]
fn credentials_of_an_unknown_version_are_refused_as_such() {
    let later = serde_json::to_string(&credentials())
        .unwrap()
        .replace(r#""version":1"#, r#""version":2,"novelty":0"#);
    assert!(serde_json::from_str::<Credentials>(&later).unwrap_err().to_string().contains("of version 2"));
}
