//! What someone on the path can do to a vehicle with the datagrams that they see.

use wire::{Cookie, Datagram, KeyId, PublicKey, Reply, RootKey, Tag};
use wrenfield_vehicle::{Event, Ignored, MemoryOutbox, Outbox, Vehicle};

use crate::{
    group::Group,
    world::{HOUR, Link, World, ms, secs},
};

pub fn last_tag(world: &World) -> Tag {
    Tag(*world.sent.last().unwrap().bytes.last_chunk().unwrap())
}

/// Has the vehicle send what is due, and returns the group's reply without delivering it.
fn intercept_reply(world: &mut World) -> Vec<u8> {
    world.link = Link::DOWN;
    world.transmit();
    world.link = Link::default();
    world
        .group
        .receive(&world.sent.last().unwrap().bytes, world.now)[0]
        .to_vec()
}

#[test]
fn forged_hints_that_beat_every_ack_cause_no_handshake() {
    let mut world = World::connected(1, HOUR);
    for _ in 0..100 {
        world.push(100);
        world.transmit();
        assert_eq!(
            world.deliver(&Reply::expired(last_tag(&world), KeyId::default())),
            Event::Hinted
        );
        world.run_for(secs(5));
    }

    assert_eq!((world.hellos(), world.longest_wait()), (0, ms(100)));
}

#[test]
fn a_hint_from_off_the_path_is_ignored() {
    let mut world = World::connected(1, HOUR);
    world.link = Link::DOWN;
    world.report_every(ms(10), 1);
    world.deliver(&Reply::expired(Tag([7; 16]), KeyId::default()));
    world.run_for(secs(10));

    assert_eq!(world.hellos(), 0);
}

#[test]
fn swapping_every_ack_for_a_hint_causes_only_a_trickle_of_handshakes() {
    let mut world = World::connected(1, HOUR);
    world.push(100);
    while world.now < secs(60) {
        let before = world.sent.len();
        world.link = Link::DOWN;
        world.run_for(ms(5));
        for index in before..world.sent.len() {
            let datagram = world.sent[index].bytes.clone();
            let reply = match Datagram::parse(&datagram).unwrap() {
                Datagram::Packet(packet) => Reply::expired(packet.tag, KeyId::default()),
                _ => world.group.receive(&datagram, world.now).remove(0),
            };
            world.deliver(&reply);
        }
    }

    assert!((10..45).contains(&world.hellos()), "{}", world.hellos());
    world.link = Link::default();
    world.assert_all_saved_once();
}

#[test]
fn a_flood_of_forged_cookies_draws_one_more_hello() {
    let mut world = World::new(1, HOUR);
    world.push(100);
    for forgery in 0..100 {
        world.transmit();
        world.deliver(&Reply::cookie(last_tag(&world), Cookie([forgery; 16])));
    }

    assert_eq!(world.hellos(), 2);
    world.assert_all_saved_once();
}

#[test]
fn a_cookie_is_answered_with_the_vehicles_pass() {
    let mut world = World::new(1, HOUR);
    world.push(100);
    world.transmit();
    world.deliver(&Reply::cookie(last_tag(&world), Cookie([1; 16])));
    world.transmit();

    let Ok(Datagram::Hello(hello)) = Datagram::parse(&world.sent.last().unwrap().bytes) else {
        panic!("not a hello")
    };
    let expected = wire::Pass::default().answer(Cookie([1; 16]), hello.tag());
    assert_eq!(hello.cookie, expected);
}

#[test]
fn an_ack_with_any_bit_flipped_erases_nothing() {
    let mut world = World::connected(1, HOUR);
    world.push(100);
    let ack = intercept_reply(&mut world);

    for bit in 0..8 * ack.len() {
        let mut altered = ack.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(
            matches!(world.deliver(&altered), Event::Ignored(_)),
            "bit {bit}"
        );
    }
    assert_eq!(world.vehicle.outbox().len(), 1);
    world.deliver(&ack);
    assert!(world.vehicle.outbox().is_empty());
}

#[test]
fn an_altered_welcome_that_comes_first_does_not_spoil_the_real_one() {
    for byte in [1, 32, 33, 48, 49, 100, 153] {
        let mut world = World::new(1, HOUR);
        world.push(100);
        let welcome = intercept_reply(&mut world);
        let mut altered = welcome.clone();
        altered[byte] ^= 1;

        assert_eq!(world.deliver(&altered), Event::Ignored(Ignored::Unreadable));
        assert!(
            matches!(world.deliver(&welcome), Event::Welcomed { .. }),
            "byte {byte}"
        );
        world.assert_all_saved_once();
    }
}

#[test]
fn a_busy_welcome_fetched_by_replaying_the_hello_does_not_spoil_the_real_one() {
    let mut world = World::new(1, HOUR);
    world.push(100);
    let welcome = intercept_reply(&mut world);
    world.group.busy_ms = Some(60_000);
    let busy = intercept_reply(&mut world);

    assert_eq!(world.deliver(&busy), Event::Deferred);
    assert!(matches!(world.deliver(&welcome), Event::Welcomed { .. }));
}

#[test]
fn a_busy_welcome_that_is_replayed_does_not_hold_hellos_back() {
    let mut world = World::new(1, HOUR);
    world.push(100);
    world.group.busy_ms = Some(500);
    let busy = intercept_reply(&mut world);
    world.group.busy_ms = None;
    for _ in 0..20 {
        world.deliver(&busy);
        world.run_for(ms(100));
    }

    assert!(world.vehicle.outbox().is_empty());
}

#[test]
fn a_hint_from_a_server_that_has_not_heard_of_the_series_is_ignored() {
    let mut world = World::new(1, HOUR);
    world.group.rekey_fresh(world.now);
    world.report_every(secs(5), 1);
    world.push(100);
    world.transmit();

    assert_eq!(
        world.deliver(&Reply::expired(last_tag(&world), KeyId::default())),
        Event::Ignored(Ignored::Unexpected)
    );
}

#[test]
fn a_replayed_clock_does_not_restart_packet_numbers() {
    let mut world = World::connected(1, secs(60));
    world.group.rekey(world.now);
    world.report_every(secs(1), 3);

    // The world itself fails on any repeated key and nonce.
    for old in world.received.clone() {
        world.deliver(&old);
        world.report_every(secs(1), 2);
    }
    assert_eq!(world.hellos(), 0);
}

#[test]
fn replayed_hellos_and_packets_do_not_disturb_a_live_session() {
    let mut world = World::new(1, HOUR);
    world.report_every(secs(1), 3);
    world.reboot();
    world.report_every(secs(1), 3);

    for old in std::mem::take(&mut world.sent) {
        for reply in world.group.receive(&old.bytes, world.now) {
            world.deliver(&reply);
        }
        world.report_every(secs(1), 1);
    }
    assert_eq!(world.hellos(), 0);
    world.assert_all_saved_once();
}

#[test]
fn acks_held_back_from_the_last_generation_neither_renumber_nor_close_the_new_one() {
    let mut world = World::connected(1, HOUR);
    let oldest_ack = world.received.last().unwrap().clone();
    world.report_every(secs(1), 2);
    world.link = Link::DOWN;
    world.report_every(ms(1), 1);
    let old_packet = world.sent.last().unwrap().bytes.clone();
    world.deliver(&Reply::expired(last_tag(&world), KeyId::default()));
    while world.hellos() == 0 {
        world.run_for(ms(1));
    }
    let welcome = intercept_reply(&mut world);
    assert!(matches!(world.deliver(&welcome), Event::Welcomed { .. }));

    assert_eq!(
        world.deliver(&oldest_ack),
        Event::Ignored(Ignored::Unreadable)
    );
    world.assert_all_saved_once();

    let superseded = world.group.receive(&old_packet, world.now).remove(0);
    assert_eq!(
        world.deliver(&superseded),
        Event::Ignored(Ignored::Unreadable)
    );
    assert!(world.vehicle.is_connected());
}

#[test]
fn a_thief_with_the_credentials_fences_the_vehicle_off_only_until_it_handshakes() {
    let mut world = World::connected(1, HOUR);
    let thief = Vehicle::new(world.group.enroll(), MemoryOutbox::new(1));
    let victim = std::mem::replace(&mut world.vehicle, thief);
    world.report_every(secs(1), 1);
    world.vehicle = victim;
    world.report_every(secs(1), 1);

    world.assert_all_saved_once();
    assert_eq!(
        world
            .acks()
            .filter(|acked| acked.renumbered.is_some())
            .count(),
        1,
        "the vehicle is told"
    );
}

#[test]
fn other_bytes_that_a_clone_saved_in_a_reports_place_do_not_erase_it() {
    let mut world = World::connected(1, HOUR);
    let mut clones_disk = world.vehicle.outbox().clone();
    world.link = Link::DOWN;
    world.report_every(ms(1), 1);
    let own_disk = world.vehicle.outbox().clone();
    world.link = Link::default();
    clones_disk.push(b"forged").unwrap();
    for disk in [clones_disk, own_disk] {
        world.reboot_with(disk);
        world.drain();
    }

    assert_eq!(world.group.session.saved, [b"forged", &world.pushed[0][..]]);
}

#[test]
fn a_handshake_key_is_taken_only_if_the_root_signed_it_and_it_is_newer() {
    let mut world = World::new(1, HOUR);
    let stolen = world.group.enroll().handshake_key;
    world.group.rekey_fresh(world.now);
    world.report_every(secs(1), 1);
    world.reboot();
    world.push(100);
    world.transmit();

    let forged = RootKey::from_seed(&[6; 32]).sign_handshake_key(
        KeyId { series: 2, date: 2 },
        PublicKey([9; 32]),
        stolen.successor,
    );
    for key in [stolen, forged] {
        assert!(matches!(
            world.deliver(&Reply::new_key(last_tag(&world), &key)),
            Event::Ignored(_)
        ));
    }
    assert_eq!(world.vehicle.outbox().handshake_key().unwrap().series, 1);
}

#[test]
fn a_vehicle_of_another_group_gets_no_reply() {
    let mut world = World::new(1, HOUR);
    let mut stranger = Group::new(2, HOUR).enroll();
    stranger.handshake_key = world.group.enroll().handshake_key;
    world.vehicle = Vehicle::new(stranger, MemoryOutbox::new(1));
    world.report_every(secs(10), 1);

    assert!(world.hellos() > 1 && world.received.is_empty());
}
