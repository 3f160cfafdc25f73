//! The test vectors in `docs/protocol.md` are what this code really sends.

use rand::{CryptoRng, RngCore};
use wire::*;
use wrenfield_keys::*;

const DOCUMENT: &str = include_str!("../../../../docs/protocol.md");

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
    let (root, secret) = (
        RootKey::from_seed(&[1; 32]),
        GroupSecret(Secret::new([2; 32])),
    );
    let schedule = Schedule::new(GroupTime(0), 3_600_000);
    let now = schedule.period_starts(258) + std::time::Duration::from_secs(600);
    let [successor, third] = [9, 10].map(|byte| RootKey::from_seed(&[byte; 32]));
    let signed = |root: &RootKey, series, date, successor: &RootKey| {
        HandshakeSeed::new(
            KeyId { series, date },
            &secret,
            root,
            successor.public(),
            &mut Repeat(3),
        )
    };
    let seeds = Seeds::new(
        signed(&root, 2, 1_800_000_000, &successor),
        &schedule,
        now,
        &mut Repeat(4),
    );
    let session = SessionId::of_name(Prefix(7), "van-17");
    let credentials = root.enroll(session, Secret::new([5; 32]), *seeds.handshake_key());
    let generation = Generation::default().successor(0x0808_0808);
    let keyring = Keyring::new(&secret, &seeds, schedule);
    let grant = keyring
        .grant(session, generation, Position::default(), 17, now)
        .unwrap();

    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let hello = Initiator::new(&credentials, seeds.handshake_key(), Secret::new([6; 32]))
        .unwrap()
        .hello;
    let responder = Responder::new(&secret, &seeds, root.public());
    let greeted = responder.greet(&hello, Secret::new([7; 32])).unwrap();
    let length = hello.write(&mut buffer);
    let pass_key = PassKey(Secret::new([12; 32]));
    let (pass, from) = (pass_key.pass_for(session), ([192, 0, 2, 1], 4000).into());
    let (demand, mut second) = (responder.demand_cookie(&hello, from, now), hello);
    second.cookie = pass.answer(Cookie(*demand.last_chunk().unwrap()), hello.tag());
    assert!(responder.has_cookie(&second, from, now));
    assert_eq!(pass_key.class_of(&second), Some(pass.0[0]));
    let mut second_buffer = [0; MAX_DATAGRAM_BYTES];
    second.write(&mut second_buffer);
    let mut rows = vec![
        row("root public key", &root.public().0),
        row("session", &session.0.to_be_bytes()),
        row("vehicle public", &credentials.certificate.public.0),
        row("certificate", &credentials.certificate.signature),
        row("handshake key", &seeds.handshake_key().to_bytes()),
        row(
            "new key",
            &Reply::new_key(
                hello.tag(),
                signed(&successor, 257, 1_700_000_000, &third).handshake_key(),
            ),
        ),
        row("hello", &buffer[..length]),
        row("pass", &pass.0),
        row("cookie", &demand),
        row("second hello", &second_buffer[..length]),
        row(
            "welcome",
            &greeted.welcome(&Welcome::Granted(grant.clone())),
        ),
        row("ticket", &grant.ticket.sealed),
        row("ticket secret", grant.secret.expose()),
    ];

    let (after_rekey, mut saved) = (
        Clock {
            step: 18,
            ..grant.clock
        },
        Position::default(),
    );
    let north = saved.after(b"north");
    let south = north.after(b"east").after(b"south");
    let extras = |list: &[(u8, &[u8])]| {
        ExtrasBuf::new(list.iter().map(|&(kind, value)| Extra { kind, value })).unwrap()
    };
    let (up, down) = (
        extras(&[(64, b"ready for a command")]),
        extras(&[(65, b"honk"), (66, b"")]),
    );
    let declared = ExtrasBuf::new([Extra::supports(&[0, 5])]).unwrap();
    // The step, where it starts, its reports, whether it is a retry, and the clock in its ack.
    let exchanges: [(_, _, &[&str], _, _); 7] = [
        (17, saved, &[], false, None),
        (17, saved, &["north"], false, None),
        (17, saved, &["north"], true, None),
        (17, north, &["east", "south"], false, Some(after_rekey)),
        (17, north, &["east", "south"], true, Some(after_rekey)),
        (18, south, &["west"], false, None),
        (
            18,
            south.after(b"west"),
            &["home"],
            false,
            Some(after_rekey),
        ),
    ];
    for (packet_number, (step, start, reports, is_retry, clock)) in (0..).zip(exchanges) {
        let mut writer = PacketWriter::new(&mut buffer, start.next);
        assert!(reports.iter().all(|report| writer.push(report.as_bytes())));
        let (up, down) = match packet_number {
            0 => (declared.iter(), Extras::default()),
            6 => (up.iter(), down.iter()),
            _ => Default::default(),
        };
        writer.attach(&up);
        let epoch = Epoch {
            series: 2,
            step,
            period: 258,
        };
        let (key, ack_key) = (
            epoch.packet_key(&grant.secret),
            epoch.ack_key(&grant.secret, packet_number),
        );
        let (length, _) = writer.seal(
            Header {
                epoch,
                ticket: grant.ticket,
                packet_number,
            },
            is_retry,
            &key,
        );

        let position = reports
            .iter()
            .fold(start, |at, report| at.after(report.as_bytes()));
        let saved_now = (position.next - std::mem::replace(&mut saved, position).next) as u8;
        let outcome = if is_retry && clock.is_some() {
            Outcome::Stale
        } else {
            Outcome::Saved {
                position,
                saved_now,
            }
        };
        let nonce = AckNonce {
            prefix: Prefix(3),
            grant: 9,
            counter: packet_number.into(),
            salt: [0x0b; 3],
        };
        let ack = Ack {
            packet_number,
            outcome,
            clock,
        }
        .seal_with(&down, reports.len() as u8, &ack_key, nonce);
        if [0, 5].contains(&packet_number) {
            rows.push(row(&format!("packet key {step}"), key.expose()));
            rows.push(row(&format!("ack key {packet_number}"), ack_key.expose()));
        }
        rows.push(row(&format!("packet {packet_number}"), &buffer[..length]));
        rows.push(row(&format!("ack {packet_number}"), &ack));
        if saved_now > 0 {
            rows.push(row(&format!("hash after {packet_number}"), &position.hash));
        }
    }

    let later = Welcome::Granted(Grant {
        features: Features(0x03),
        ..grant.clone()
    });
    let greeted = responder.greet(&hello, Secret::new([7; 32])).unwrap();
    rows.push(row("later welcome", &greeted.welcome(&later)));
    let epoch = Epoch {
        series: 2,
        step: 18,
        period: 258,
    };
    let header = |packet_number| Header {
        epoch,
        ticket: grant.ticket,
        packet_number,
    };
    let mut writer = PacketWriter::new(&mut buffer, 5);
    let mut packer = Packer::new(&mut writer);
    for door in 1..=3 {
        assert!(packer.push(format!("stopped at door {door} of the depot").as_bytes()));
    }
    packer.finish();
    let (length, _) = writer.seal(header(7), false, &epoch.packet_key(&grant.secret));
    rows.push(row("packet 7", &buffer[..length]));

    let mut writer = PacketWriter::new(&mut buffer, 8);
    for (report, age_s) in [("gate", 3600), ("yard", 3595), ("dock", 3595)] {
        assert!(writer.push_aged(report.as_bytes(), age_s));
    }
    writer.attach(&ExtrasBuf::overtaken_by(3).iter());
    let (length, _) = writer.seal(header(8), false, &epoch.packet_key(&grant.secret));
    rows.push(row("packet 8", &buffer[..length]));

    let addresses = ["192.0.2.1:7100", "198.51.100.1:7100", "[2001:db8::1]:7100"];
    let serial = 1_800_000_001.try_into().unwrap();
    let list = root.sign_addresses(serial, &addresses.map(|it| it.parse().unwrap()));
    let naming = Welcome::Granted(Grant {
        features: Features(0x07),
        addresses: list.serial(),
        ..grant.clone()
    });
    let greeted = responder.greet(&hello, Secret::new([7; 32])).unwrap();
    rows.push(row("naming welcome", &greeted.welcome(&naming)));
    rows.push(row("list", &list.reply(0x0d0d_0d0d_0d0d_0d0d)));

    let vectors = rows.concat();
    assert!(
        DOCUMENT.contains(&vectors),
        "the format has changed, and now gives:\n{vectors}"
    );
}
