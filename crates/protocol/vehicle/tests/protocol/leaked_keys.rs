//! What someone on the path can do with the keys of one epoch, and for how long.

use wire::{
    Ack, AckNonce, Clock, Datagram, Expected, Extras, Header, Outcome, Position, Prefix, Reply,
    Secret,
};
use wrenfield_vehicle::{Event, Ignored, Outbox, Sent};

use crate::world::{HOUR, Link, World, ms, secs};

const NONCE: AckNonce = AckNonce {
    salt: [0; 3],
    prefix: Prefix(0),
    grant: 0,
    counter: 0,
};

/// Makes a report, and keeps its packet from the group.
pub fn intercept_packet(world: &mut World) -> (Header, Expected) {
    world.link = Link::DOWN;
    world.push(100);
    world.transmit();
    let Sent::Packet { header, expected } = world.sent.last().unwrap().what else {
        panic!("it sent a hello")
    };
    (header, expected)
}

/// Says that the packet is saved.
pub fn ack(expected: Expected, clock: Option<Clock>, extras: &Extras<'_>, key: &Secret) -> Reply {
    let outcome = Outcome::Saved {
        position: expected.end,
        saved_now: expected.reports,
    };
    Ack {
        packet_number: expected.packet_number,
        outcome,
        clock,
    }
    .seal_with(extras, expected.reports, key, NONCE)
}

/// Whether the vehicle takes a forged ack. The world itself would fail the test if it saw one taken.
fn is_fooled(world: &mut World, ack: &[u8]) -> bool {
    world
        .vehicle
        .handle_datagram(world.now, &mut world.rng, ack)
        .unwrap()
        != Event::Ignored(Ignored::Unreadable)
}

#[test]
fn the_key_of_packets_forges_no_ack() {
    let mut world = World::connected(1, HOUR);
    let (header, expected) = intercept_packet(&mut world);
    let leaked = header
        .epoch
        .packet_key(world.group.ticket_secret.as_ref().unwrap());
    let Ok(Datagram::Packet(packet)) = Datagram::parse(&world.sent[0].bytes) else {
        panic!("not a packet")
    };
    assert!(packet.open(&leaked, &mut [0; _]).is_ok());

    assert!(!is_fooled(
        &mut world,
        &ack(expected, None, &Extras::default(), &leaked)
    ));
    assert_eq!(world.vehicle.outbox().len(), 1);
}

#[test]
fn no_clock_holds_a_vehicle_in_an_epoch_whose_ack_key_has_leaked() {
    // For 49 days; for one more hour, again and again; and by way of the period that comes before 0.
    for (period, ends_in_ms) in [(0, u32::MAX), (0, 3_600_000), (u32::MAX, 0)] {
        let mut world = World::connected(1, HOUR);
        let (header, mut expected) = intercept_packet(&mut world);
        // Every ack key of that epoch has leaked.
        let secret = world.group.ticket_secret.clone().unwrap();
        let leaked = |it: Expected| header.epoch.ack_key(&secret, it.packet_number);
        let clock = Clock {
            step: 0,
            period,
            ends_in_ms,
        };

        while is_fooled(
            &mut world,
            &ack(expected, Some(clock), &Extras::default(), &leaked(expected)),
        ) {
            assert!(
                world.now < HOUR + secs(2),
                "{clock:?} has outlived its period"
            );
            world.run_for(secs(30));
            expected = intercept_packet(&mut world).1;
        }
    }
}

#[test]
fn no_clock_takes_a_vehicle_back_to_an_earlier_step() {
    let mut world = World::connected(1, HOUR);
    world.group.rekey(world.now);
    world.report_every(secs(1), 1);
    let (header, expected) = intercept_packet(&mut world);
    let (key, clock) = (
        world.vehicle.ack_key(&header).unwrap(),
        Clock {
            step: 0,
            period: 0,
            ends_in_ms: 3_600_000,
        },
    );
    assert!(is_fooled(
        &mut world,
        &ack(expected, Some(clock), &Extras::default(), &key)
    ));

    assert_eq!(intercept_packet(&mut world).0.epoch.step, 1);
}

#[test]
fn a_clock_that_names_a_step_or_a_period_too_soon_costs_one_handshake_and_mutes_nobody() {
    for (step, period) in [
        (1, 0),
        (7, 0),
        (15, 0),
        (16, 0),
        (0, 1),
        (0, 4),
        (0, 5),
        (1, 1),
    ] {
        let mut world = World::connected(1, HOUR);
        let (header, expected) = intercept_packet(&mut world);
        world.group.receive(&world.sent[0].bytes, world.now);
        let (key, clock) = (
            world.vehicle.ack_key(&header).unwrap(),
            Clock {
                step,
                period,
                ends_in_ms: 3_000_000,
            },
        );
        let event = world.deliver(&ack(expected, Some(clock), &Extras::default(), &key));
        assert!(matches!(event, Event::Acked(_)));

        world.link = Link::default();
        world.report_every(secs(5), 1);
        assert!(world.vehicle.outbox().is_empty(), "{clock:?} has muted it");
        assert_eq!(world.hellos(), 1);
    }
}

#[test]
fn a_leaked_ack_key_erases_nothing_ten_seconds_after_a_rekey_that_is_kept_from_the_vehicle() {
    let mut world = World::connected(1, HOUR);
    let (header, before) = intercept_packet(&mut world);
    let leaked = world.vehicle.ack_key(&header).unwrap();
    world.group.rekey(world.now);

    world.run_for(secs(10) + std::time::Duration::from_millis(1));

    let remembered = Vec::from_iter(world.vehicle.remembered().map(|(_, it)| it));
    assert!(remembered.len() > 1, "it has sent the report again");
    for expected in remembered.into_iter().chain([before]) {
        let forged = ack(expected, None, &Extras::default(), &leaked);
        assert!(!is_fooled(&mut world, &forged));
    }
    assert_eq!(world.vehicle.outbox().len(), 1);
    world.link = Link::default();
    world.run_for(secs(30));
    assert!(world.vehicle.outbox().is_empty());
}

#[test]
fn a_device_that_reads_an_ack_too_late_after_a_long_silence_soon_asks_again() {
    let mut world = World::connected(1, HOUR);
    intercept_packet(&mut world);
    world.run_for(secs(2400));
    let (header, expected) = world.vehicle.remembered().last().unwrap();
    let key = world.vehicle.ack_key(&header).unwrap();
    world.now += secs(11);

    assert!(!is_fooled(
        &mut world,
        &ack(expected, None, &Extras::default(), &key)
    ));

    let sent = world.sent.len();
    world.run_for(secs(3));
    assert!(world.sent.len() >= sent + 2, "it is still backing off");
}

#[test]
fn acks_that_come_too_late_draw_no_more_retries_than_silence_does() {
    let mut world = World::connected(1, HOUR);
    world.link.extra = secs(6);
    (0..20).for_each(|_| world.push(1000));
    world.run_for(secs(120));
    let before = world.sent.len();

    world.run_for(secs(320));

    let retries = world.sent.len() - before;
    assert!(retries <= 51, "{retries} packets, not one in 6.4 s");
    world.link = Link::default();
    world.assert_all_saved_once();
}

/// Bug 847.
#[test]
fn a_link_on_which_every_ack_comes_too_late_still_gets_its_reports_acknowledged() {
    for (seed, one_way) in [6, 6, 6, 10, 20].into_iter().enumerate() {
        let mut world = World::new(seed as u64, HOUR);
        let urgent = wrenfield_vehicle::MemoryOutbox::new(9);
        world.vehicle.set_urgent_outbox(urgent).unwrap();
        (world.link.extra, world.link.loss) = (secs(one_way), 0.05);
        let befallings: [fn(&mut World); 6] = [
            |_| {},
            World::reboot,
            |it| it.push_urgent(b"SOS"),
            |it| it.vehicle.declare(5),
            |it| it.group.rekey(it.now),
            |it| it.group.rekey_fresh(it.now),
        ];
        for (first, second) in befallings.iter().flat_map(|a| befallings.map(|b| (a, b))) {
            world.report_every(secs(5), 10);
            first(&mut world);
            second(&mut world);
            world.assert_all_saved_once();
        }
        assert!(world.acks().all(|it| it.renumbered.is_none()));
    }
}

#[test]
fn the_handshake_that_a_late_forgery_draws_erases_nothing() {
    let mut world = World::connected(1, HOUR);
    let (header, expected) = intercept_packet(&mut world);
    let leaked = world.vehicle.ack_key(&header).unwrap();
    world.run_for(secs(11));
    world.deliver(&ack(expected, None, &Extras::default(), &leaked));
    world.run_for(secs(3));

    let hello = world.sent.iter().find(|it| it.what == Sent::Hello).unwrap();
    let welcome = world.group.receive(&hello.bytes, world.now).remove(0);
    assert!(matches!(world.deliver(&welcome), Event::Welcomed { .. }));
    assert_eq!(world.vehicle.pending(), 1);
}

/// Bug 847.
#[test]
fn a_vehicle_is_renumbered_on_a_link_whose_acks_all_come_too_late() {
    let mut world = World::connected(1, HOUR);
    let earlier = world.vehicle.outbox().clone();
    world.report_every(secs(1), 3);
    world.drain();
    world.reboot_with(earlier);
    world.link.extra = secs(6);

    world.report_every(secs(1), 1);
    world.drain();
    assert_eq!(world.acks().filter(|it| it.renumbered.is_some()).count(), 1);
}

/// Lets a rebooted vehicle have its welcome, and keeps its opening packet from the group.
fn intercept_opening(world: &mut World) -> (Expected, Secret) {
    world.link = Link::default();
    world.run_for(ms(99));
    world.link = Link::DOWN;
    world.run_for(ms(2));
    let (header, opening) = world.vehicle.remembered().last().unwrap();
    assert_eq!(opening.reports, 0);
    (opening, world.vehicle.ack_key(&header).unwrap())
}

fn opening_ack(opening: Expected, position: Position, key: &Secret) -> Reply {
    let ack = Ack {
        packet_number: opening.packet_number,
        outcome: Outcome::Saved {
            position,
            saved_now: 0,
        },
        clock: None,
    };
    ack.seal(1, key, NONCE)
}

fn welcome_to_its_next_hello(world: &mut World) -> Reply {
    world.sent.clear();
    world.run_for(secs(4));
    let hello = world.sent.iter().find(|it| it.what == Sent::Hello).unwrap();
    world.group.receive(&hello.bytes, world.now).remove(0)
}

#[test]
fn a_late_opening_ack_is_believed_only_if_a_later_welcome_shows_that_its_key_had_not_been_replaced()
{
    for (has_rekeyed, is_welcome_older) in [(false, false), (true, false), (true, true)] {
        let mut world = World::connected(1, HOUR);
        let position = Position::default().after(b"another's");
        world.group.session.position = position;
        world.reboot();
        world.push(100);
        let (opening, leaked) = intercept_opening(&mut world);
        let older = is_welcome_older.then(|| {
            let echo = world.sent.last().unwrap().bytes.last_chunk().unwrap();
            let key = world.group.enroll().handshake_key.id();
            world.deliver(&wire::Reply::expired(wire::Tag(*echo), key));
            welcome_to_its_next_hello(&mut world)
        });
        if has_rekeyed {
            world.group.rekey(world.now);
        }
        world.run_for(secs(11));

        world.deliver(&opening_ack(opening, position, &leaked));
        let welcome = older.unwrap_or_else(|| welcome_to_its_next_hello(&mut world));
        world.deliver(&welcome);

        let is_believed = world.vehicle.outbox().position() == Some(position);
        assert_eq!(is_believed, !has_rekeyed);
    }
}

/// Bug 3300.
#[test]
fn a_late_opening_ack_erases_nothing_that_the_welcome_lacks_though_its_key_is_current() {
    let mut world = World::connected(1, HOUR);
    let (_, unsaved) = intercept_packet(&mut world);
    world.reboot();
    world.vehicle.declare(5);
    let (opening, leaked) = intercept_opening(&mut world);
    world.run_for(secs(30));

    world.deliver(&opening_ack(opening, unsaved.end, &leaked));
    let welcome = welcome_to_its_next_hello(&mut world);
    world.deliver(&welcome);

    world.link = Link::default();
    world.assert_all_saved_once();
}
