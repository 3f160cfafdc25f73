//! What a stolen server can give a vehicle's inbox, and what a sender or a vehicle can give a server.

use std::{sync::LazyLock, time::Duration};

use api::commands::{Selection, SignedCommand};
use directory::{Credential, Identity, Signed};
use vehicle::{Inbox, MemoryOutbox, MemoryStore, Sent, Vehicle};
use wire::{
    Command, CommandId, Datagram, Envelope, MailReply, MailRequest, Piece, RootKey, Secret,
    Waiting, Welcome,
};

use super::{
    Target,
    datagrams::{GRANT, RESPONDER, ack_bodies, seal_ack, seal_reply},
    join, split,
};
use crate::group::{FOUNDING, SESSION, rng};

const MAIL: u8 = 0x48;
/// All that a sender has ever signed.
const SIGNED: [Command; 3] = [
    command(1, "", b""),
    command(2, "report/interval", b"30"),
    command(3, "", &[7; wire::MAX_COMMAND_BYTES]),
];

static ENVELOPES: LazyLock<[Vec<u8>; 3]> = LazyLock::new(|| {
    let (root, sender) = (RootKey::from_seed(&[1; 32]), RootKey::from_seed(&[7; 32]));
    let record = Credential {
        holder: Identity::Sender("dispatch".into()),
        serial: 0,
        key: sender.public(),
        root: 0,
        revoked: false,
        limits: None,
    };
    let group = FOUNDING.directory.group;
    let (record, root_signature) = Signed::new(record, group, &root).as_signed(group);
    SIGNED.map(|command| {
        let signature = sender.sign_command(&command.digest(), SESSION);
        Envelope {
            command,
            signature,
            root_signature: root_signature.0,
            record: &record,
        }
        .to_bytes()
    })
});

const fn command(id: u8, setting: &'static str, payload: &'static [u8]) -> Command<'static> {
    Command {
        id: CommandId([id; 16]),
        issued_ms: id as u64,
        expires_ms: u64::MAX,
        setting,
        payload,
    }
}

pub const ENVELOPE: Target = Target {
    name: "envelope",
    run: |input| {
        if let Ok(envelope) = Envelope::parse(input) {
            assert_eq!(envelope.to_bytes(), input);
            let is_trusted = envelope
                .verify(SESSION, &FOUNDING.vehicle.handshake_key)
                .is_ok();
            assert_eq!(is_trusted, ENVELOPES.iter().any(|it| it == input));
        }
    },
    seeds: || ENVELOPES.to_vec(),
};

pub const REPLIES_TO_INBOX: Target = Target {
    name: "replies-to-inbox",
    run: |input| _ = answer_an_inbox(input),
    seeds: || {
        let script = |packet_bytes: usize| {
            let mut replies = Vec::new();
            for envelope in &*ENVELOPES {
                let reply = |piece| {
                    MailReply {
                        waiting: Waiting::of(envelope.len()),
                        piece,
                    }
                    .to_bytes()
                };
                let offsets =
                    (0..envelope.len()).step_by(packet_bytes - wire::PIECE_OVERHEAD_BYTES);
                replies.push(reply(None));
                replies.extend(
                    offsets.map(|it| reply(Some(Piece::of(envelope, it as u16, packet_bytes)))),
                );
            }
            let script = join(&Vec::from_iter(
                replies.iter().flat_map(|it| [&[FINISH][..], it]),
            ));
            assert_eq!(answer_an_inbox(&script), SIGNED.len());
            script
        };
        // An inbox takes whole blocks of 192 bytes.
        [192, 960]
            .map(|it| script(wire::PIECE_OVERHEAD_BYTES + it))
            .into()
    },
};

/// A vehicle's request, and the bodies of a sender's calls.
pub const TO_MAILBOX: Target = Target {
    name: "to-mailbox",
    run: |input| {
        if let Some(request) = MailRequest::parse(input) {
            assert!(MailRequest::in_extras(request.to_extras().iter()) == Some(request));
        }
        if let Ok(signed) = serde_json::from_slice::<SignedCommand>(input)
            && signed.command().check().is_ok()
        {
            let envelope = Envelope {
                command: signed.command(),
                ..Envelope::parse(&ENVELOPES[0]).unwrap()
            }
            .to_bytes();
            assert!(envelope.len() <= wire::MAX_ENVELOPE_BYTES);
            assert_eq!(
                Envelope::parse(&envelope).unwrap().command,
                signed.command()
            );
        }
        serde_json::from_slice::<Selection>(input).ok();
        str::from_utf8(input)
            .map(str::parse::<api::commands::Cursor>)
            .ok();
    },
    seeds: || {
        let (id, session, signature) = (SIGNED[0].id, SESSION.to_string(), "ab".repeat(64));
        let send = serde_json::json!({
            "id": id, "issued_ms": 1, "expires_ms": 2, "setting": "interval", "payload": "MzA=",
            "vehicles": [{ "session": session, "signature": signature }],
        });
        let calls = [send, serde_json::json!({ "id": id, "vehicles": [session] })];
        let others: [&[u8]; 3] = [b"\x91\x02\0\0", b"\x92\x13sixteen-byte id.\x02ok", b"7-1f"];
        calls
            .map(|it| it.to_string().into())
            .into_iter()
            .chain(others.map(Vec::from))
            .collect()
    },
};

const FINISH: u8 = 1;
const REBOOT: u8 = 2;
const AS_AN_ACK: u8 = 4;

/// The input is pairs of some of those flags, and the body of a reply. Returns how many commands were finished.
fn answer_an_inbox(input: &[u8]) -> usize {
    let mut vehicle = Vehicle::new(FOUNDING.vehicle.clone(), MemoryOutbox::new(1));
    let Ok(mut inbox) = Inbox::open(MemoryStore::default(), SESSION);
    let (mut now, rng, mut buffer) = (Duration::ZERO, &mut rng(), [0; _]);
    let (mut pieces, mut finished) = (split(input), Vec::new());

    while let (Some(&[flags, ..]), Some(body)) = (pieces.next(), pieces.next()) {
        now += Duration::from_secs(1 + u64::from(flags >> 3));
        inbox.check();
        let mut asked = None;
        while let Some(transmit) = inbox.poll_transmit(&mut vehicle, now, rng, &mut buffer) {
            let reply = match (
                Datagram::parse(&buffer[..transmit.len]).unwrap(),
                transmit.sent,
            ) {
                (Datagram::Hello(hello), _) => {
                    let greeted = RESPONDER.greet(&hello, Secret::random(rng)).unwrap();
                    greeted.welcome(&Welcome::Granted(GRANT.clone())).to_vec()
                }
                (_, Sent::Packet { header, .. }) if !vehicle.is_connected() => seal_ack(
                    &vehicle.ack_key(&header).unwrap(),
                    header.packet_number,
                    &ack_bodies()[0],
                ),
                (_, Sent::Packet { header, .. }) => {
                    asked = asked.or(vehicle.ack_key(&header).zip(Some(header.packet_number)));
                    continue;
                }
                (other, _) => panic!("a vehicle sent {other:?}"),
            };
            inbox.handle_event(&vehicle.handle_datagram(now, rng, &reply).unwrap());
        }
        if let Some((key, number)) = asked {
            let reply = match flags & AS_AN_ACK {
                0 => seal_reply(MAIL, &key, number, body),
                _ => seal_ack(&key, number, body),
            };
            let Ok(_) = inbox.handle_datagram(&mut vehicle, now, rng, &reply);
        }
        if flags & REBOOT != 0 {
            let Ok(booted) = Inbox::open(inbox.into_store(), SESSION);
            inbox = booted;
        }
        if let Some(received) = inbox.command() {
            assert!(SIGNED.contains(&received.command) && received.sender == "dispatch");
            assert!(!finished.contains(&received.command.id));
            if flags & FINISH != 0 {
                finished.push(received.command.id);
                inbox.finish(b"done").unwrap();
            }
        }
    }
    finished.len()
}
