//! The test vectors in `docs/protocol.md` are what this code really sends.

use rand::{CryptoRng, RngCore};
use wire::*;
use wrenfield_context::*;

const DOCUMENT: &str = include_str!("../../../docs/protocol.md");

/// Every secret input of the vectors is one byte, 32 times over.
struct Repeat(u8);

impl RngCore for Repeat {
    fn next_u32(&mut self) -> u32 {
        u32::from_be_bytes([self.0; 4])
    }

    fn next_u64(&mut self) -> u64 {
        u64::from_be_bytes([self.0; 8])
    }

    fn fill_bytes(&mut self, out: &mut [u8]) {
        out.fill(self.0);
    }
}

impl CryptoRng for Repeat {}

/// The document's layout: a name, then hex in lines of 32 bytes.
fn row(name: &str, bytes: &[u8]) -> String {
    let lines: Vec<_> = bytes.chunks(32).map(hex::encode).collect();
    format!("{name:<18}{}\n", lines.join(&format!("\n{:18}", "")))
}

#[test]
fn the_documents_vectors_are_what_the_code_makes() {
    let (root, secret) = (RootKey::from_seed(&[1; 32]), GroupSecret(Secret::new([2; 32])));
    let schedule = Schedule { founded: GroupTime(0), period_ms: 3_600_000 };
    let now = schedule.start_of(258) + std::time::Duration::from_secs(600);
    let seeds =
        Seeds::new(HandshakeSeed::new(0, &secret, &root, &mut Repeat(3)), &schedule, now, &mut Repeat(4));
    let session = SessionId::of_name(ShardId(7), "van-17");
    let credentials = root.enroll(session, Secret::new([5; 32]), *seeds.handshake_key());
    let generation = Generation::default().successor(0x08_0808_0808);
    let mut keyring = Keyring::new(&secret, &seeds);
    let [grant, next_grant] = [258, 259].map(|period| {
        keyring.grant(session, generation, Epoch { series: 0, period, step: 0 }, &schedule, now).unwrap()
    });

    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let hello = Initiator::new(&credentials, seeds.handshake_key(), Secret::new([6; 32])).unwrap().hello;
    let responder = Responder::new(&secret, &seeds, root.public());
    let greeted = responder.greet(&hello, Secret::new([7; 32])).unwrap();
    let length = hello.write(&mut buffer);
    let mut rows = vec![
        row("root public key", &root.public().0),
        row("session", &session.0.to_be_bytes()),
        row("vehicle public", &credentials.certificate.public.0),
        row("certificate", &credentials.certificate.signature),
        row("new key", &responder.new_key()),
        row("hello", &buffer[..length]),
        row("welcome", &greeted.welcome(&Welcome::Granted(grant.clone()))),
        row("ticket", &grant.ticket.0),
        row("packet key", grant.packet_key.expose()),
        row("ack key", grant.ack_key.expose()),
    ];

    let mut sealer = AckSealer::new(NonceRange { shard: ShardId(3), grant: 9 });
    let mut position = Position::default();
    let exchanges: [(&[&str], _); 3] =
        [(&[], None), (&["north"], None), (&["east", "south"], Some(next_grant))];
    for (packet_number, (reports, offered)) in (0..).zip(exchanges) {
        let saved_now = Span { first: position.next, count: reports.len() as u8 };
        let mut writer = PacketWriter::new(&mut buffer, position.next);
        for report in reports {
            assert!(writer.push(report.as_bytes()));
            position = position.after(report.as_bytes());
        }
        let header = Header { epoch: grant.epoch, ticket: grant.ticket, packet_number };
        let (length, _) = writer.seal(header, offered.is_some(), &grant.packet_key);
        let ack = Ack {
            packet_number,
            outcome: Outcome::Saved { position, saved_now },
            collect: false,
            grant: offered,
        };
        rows.push(row(&format!("packet {packet_number}"), &buffer[..length]));
        rows.push(row(&format!("ack {packet_number}"), &sealer.seal(&grant.ack_key, &ack).unwrap()));
        rows.push(row(&format!("hash after {packet_number}"), &position.hash.to_be_bytes()));
    }

    let vectors = rows.concat();
    assert!(DOCUMENT.contains(&vectors), "the format has changed, and now gives:\n{vectors}");
}
