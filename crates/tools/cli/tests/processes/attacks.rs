//! Attackers with captured datagrams, a vehicle's keys, or a removed server's credentials.

use std::{
    fs,
    io::Read,
    net::TcpStream,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use api::Credentials;
use aws_lc_rs::cipher::{
    AES_256, DecryptingKey, DecryptionContext, EncryptingKey, UnboundCipherKey,
};
use directory::ServerId;
use wire::{
    BusyReason, Datagram, Epoch, Expected, Grant, Header, Initiator, Kind, Outcome, PacketWriter,
    Secret, Tag, Welcome,
};

use crate::rig::{DEADLINE, Group, Route, Van, assert_mentions, wait_for, wait_until};

#[test]
fn sprayed_replays_are_answered_in_no_more_bytes_and_cause_no_disk_write() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.queue();
    let (hello, _) = van.transmit().unwrap();
    let attacker = group.enroll("attacker");

    // An election or a late follower writes too, so one round that writes nothing is the proof. Each
    // has a new packet, which no server's window can keep from the shard.
    wait_until("a spray that leaves every disk as it was", || {
        van.flush(group.server(1));
        let packet = van.capture().bytes;
        van.send(group.server(1), &packet);
        van.flush(group.server(1));

        let before = contents(&group.paths.dir().join("servers"));
        for server in 2..=6 {
            for (replayed, answer) in [(&packet, Kind::Ack), (&hello, Kind::Welcome)] {
                let reply = attacker.exchange(group.server(server), replayed);
                assert!(Kind::of(&reply) == Ok(answer) && reply.len() <= replayed.len());
            }
        }
        contents(&group.paths.dir().join("servers")) == before
    });
    assert_eq!(van.hellos_answered, 1);
    assert_eq!(group.query("van"), van.reports);
}

/// Every file under `path`. One that goes while it is being read counts as empty.
pub fn contents(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .flat_map(|entry| contents(&entry.path()))
            .collect(),
        Err(_) => vec![(path.into(), fs::read(path).unwrap_or_default())],
    }
}

#[test]
fn a_short_packet_with_a_long_ones_tag_does_not_draw_the_long_ones_reply() {
    let group = Group::new();
    let (credentials, _) = group.enroll("van").vehicle.into_parts();
    let van = Van::new(credentials.clone());
    let grant = wait_for("a key", || {
        match handshake(&van, &credentials, group.server(1)) {
            Some(Welcome::Granted(grant)) => Some(grant),
            _ => None,
        }
    });
    // The first saves a report, so the long one is a retry, whose answer spells out a position.
    van.exchange(group.server(1), &seal(&grant, 1, b"first").0);
    let (short, tag) = seal(&grant, 0, b"x");
    let long = twin(&grant, tag);

    van.send(group.server(1), &long);
    van.send(group.server(1), &short);

    wait_for("the long one's reply", || van.receive());
    wait_until("the short one to be judged", || {
        group.api(1).counters().unwrap().server.acks == 3
    });
    // Replies keep their order, so any to the short one would come before this one's.
    van.send(group.server(1), &seal(&grant, 2, &[0; 20]).0);
    assert_eq!(
        wait_for("the last one's reply", || van.receive())[..3],
        [0x42, 0, 2]
    );
}

#[test]
fn a_thief_is_held_to_its_share_of_tickets_and_none_that_it_kept_works_once_its_key_is_replaced() {
    let group = Group::new();
    let (credentials, _) = group.enroll("van").vehicle.into_parts();
    let (thief, route) = (Van::new(credentials.clone()), group.server(1));
    let (mut kept, began) = (Vec::new(), Instant::now());
    loop {
        match handshake(&thief, &credentials, route) {
            Some(Welcome::Granted(grant)) => {
                thief.exchange(route, &seal(&grant, 0, &[0; 20]).0);
                kept.push(grant);
            }
            Some(Welcome::Busy {
                reason: BusyReason::OverQuota,
                ..
            }) => break,
            _ => {}
        }
        assert!(
            kept.len() < 1100 + began.elapsed().as_secs() as usize / 4,
            "its handshakes are not metered"
        );
    }

    group.run("revoke van");
    group.run("enroll van --replace");
    let mut tracker = group.van("van");
    tracker.report(route);
    for grant in kept.iter().rev().take(20) {
        let expected = Expected {
            packet_number: 1,
            reports: 1,
            end: Default::default(),
        };
        let reply = thief.exchange(route, &seal(grant, 1, &[1; 20]).0);
        let Ok(Datagram::Ack(ack)) = Datagram::parse(&reply) else {
            panic!("not an ack")
        };
        assert_eq!(
            ack.open(&epoch(grant).ack_key(&grant.secret, 1), &expected)
                .unwrap()
                .outcome,
            Outcome::Superseded
        );
    }
    tracker.report(route);
    assert_eq!(tracker.hellos_answered, 1);
}

fn handshake(van: &Van, credentials: &wire::Credentials, route: Route) -> Option<Welcome> {
    let ephemeral = Secret::random(&mut rand::rng());
    let initiator = Initiator::new(credentials, &credentials.handshake_key, ephemeral).unwrap();
    let mut hello = [0; _];
    let len = initiator.hello.write(&mut hello);
    let reply = van.exchange(route, &hello[..len]);
    let Ok(Datagram::Welcome(welcome)) = Datagram::parse(&reply) else {
        return None;
    };
    initiator.open(&welcome, &credentials.private_key).ok()
}

fn epoch(grant: &Grant) -> Epoch {
    Epoch {
        series: 0,
        step: grant.clock.step,
        period: grant.clock.period,
    }
}

/// Packet 0's nonce is zeros.
fn seal(grant: &Grant, packet_number: u16, report: &[u8]) -> (Vec<u8>, Tag) {
    let mut buffer = [0; _];
    let mut packet = PacketWriter::new(&mut buffer, 0);
    assert!(packet.push(report));
    let header = Header {
        epoch: epoch(grant),
        ticket: grant.ticket,
        packet_number,
    };
    let (len, tag) = packet.seal(header, false, &header.epoch.packet_key(&grant.secret));
    (buffer[..len].into(), tag)
}

/// A packet that ends in `tag`. An AES-GCM-SIV tag is one AES block over a linear function of
/// the text (RFC 8452, section 4), so the holder of the key can solve for any tag.
fn twin(grant: &Grant, tag: Tag) -> Vec<u8> {
    let aes = |key: &[u8]| UnboundCipherKey::new(&AES_256, key).unwrap();
    let key = epoch(grant).packet_key(&grant.secret);
    let mut blocks = [2, 3, 4, 5].map(u128::to_le_bytes);
    EncryptingKey::ecb(aes(key.expose()))
        .unwrap()
        .encrypt(blocks.as_flattened_mut())
        .unwrap();
    let tag_key =
        DecryptingKey::ecb(aes(&blocks.map(|block| block[..8].to_vec()).concat())).unwrap();
    let linear = |Tag(mut tag)| {
        tag_key.decrypt(&mut tag, DecryptionContext::None).unwrap();
        u128::from_le_bytes(tag)
    };
    // The filler puts the 128 free bits in a block of their own, after the sequence number.
    let packet = |bits: u128| seal(grant, 0, &[&[0; 14][..], &bits.to_le_bytes()].concat());
    let origin = linear(packet(0).1);

    // Gaussian elimination over pairs of an effect on the tag, and the bits that have it.
    let reduce = |row, basis: &[(u128, u128)]| {
        basis.iter().fold(row, |row: (u128, u128), by| {
            row.min((row.0 ^ by.0, row.1 ^ by.1))
        })
    };
    let mut basis = Vec::new();
    for bits in (0..128).map(|bit| 1 << bit) {
        basis.push(reduce((linear(packet(bits).1) ^ origin, bits), &basis));
    }
    let (twin, its_tag) = packet(reduce((linear(tag) ^ origin, 0), &basis).1);
    assert_eq!(its_tag, tag);
    twin
}

#[test]
fn a_removed_servers_certificate_opens_nothing_even_at_a_server_that_lost_its_disk() {
    let group = Group::new();
    group.enroll("van").report(group.router());
    group.kill(6);
    group.run("remove 6");
    let stolen = group.paths.server_folder(ServerId(6));

    assert_peer_port_refuses(&group, 1, &stolen);
    assert_peer_port_refuses(&group, 1, &group.paths.admin());
    group.refuse("query van --server 1 --credentials wrenfield-group/servers/6");

    // Alone and on an empty disk, it has heard of no removal. It would take the thief's word for
    // the directory, and pass that on to the whole group.
    (1..=5).for_each(|server| group.kill(server));
    fs::remove_dir_all(group.paths.data_dir(ServerId(1))).unwrap();
    let _wiped = group.start_server(1);
    wait_until("it to start", || group.api(1).counters().is_ok());
    assert_peer_port_refuses(&group, 1, &stolen);
}

/// For frames, and for file copies.
#[track_caller]
pub fn assert_peer_port_refuses(group: &Group, server: u16, credentials: &Path) {
    let config = Arc::new(Credentials::load(credentials).unwrap().dialling());
    let refused = || group.api(server).counters().unwrap().peers.refused;
    for protocol in ["wrenfield-frames/1", "wrenfield-copies/1"] {
        let (name, before) = (
            format!("{server}.server.wrenfield").try_into().unwrap(),
            refused(),
        );
        let tls =
            rustls::ClientConnection::new_with_alpn(config.clone(), name, vec![protocol.into()])
                .unwrap();
        let socket = TcpStream::connect(group.listens(server).peers).unwrap();
        socket.set_read_timeout(Some(DEADLINE)).unwrap();

        assert!(
            rustls::StreamOwned::new(tls, socket)
                .read(&mut [0])
                .is_err(),
            "{protocol} gave a byte"
        );
        assert!(refused() > before, "{protocol} let it in");
    }
}

#[test]
fn an_operator_tells_nothing_to_a_removed_server() {
    let group = Group::new();
    let stolen = group.api(6);
    group.kill(6);
    group.run("remove 6");
    let _thief = group.start_server(6);
    wait_until("the stolen server to start", || stolen.directory().is_ok());

    // As if it had taken another server's address. The call holds the next series' handshake seed.
    let refusal = group
        .start(&format!("rekey --fresh --api {}", group.api_address(6)), "")
        .fails();
    assert_mentions(&refusal, &["revoked or replaced"]);
}
