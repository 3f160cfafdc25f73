//! The room that is left for commands.

use wire::{Clock, ExtrasBuf};
use wrenfield_vehicle::{Event, Extra};

use crate::{
    leaked_keys::{ack, intercept_packet},
    world::{HOUR, World, secs},
};

const READY: Extra = Extra {
    kind: 64,
    value: b"ready",
};

#[test]
fn the_group_hears_what_a_vehicle_supports_and_its_extras_until_they_are_taken_off() {
    let mut world = World::new(1, HOUR);
    world.vehicle.declare(5);
    world.vehicle.set_extras([READY]).unwrap();
    world.report_every(secs(1), 2);
    assert_eq!(
        (
            world.group.supports,
            Vec::from_iter(world.group.extras.iter())
        ),
        (5, vec![READY])
    );

    world.vehicle.set_extras([]).unwrap();
    world.report_every(secs(1), 1);
    assert_eq!(world.sent.last().unwrap().bytes.len(), 138);
    world.assert_all_saved_once();
}

#[test]
fn a_declaration_arrives_though_reports_fill_every_packet_and_a_change_arrives_too() {
    let mut world = World::connected(1, HOUR);
    for supports in [5, 0x8001, 0] {
        world.vehicle.declare(supports);
        (0..4).for_each(|_| world.push(579));
        world.run_for(secs(5));
        assert_eq!(world.group.supports, supports);
    }
    world.assert_all_saved_once();
}

#[test]
fn an_acks_extras_reach_the_application() {
    let mut world = World::connected(1, HOUR);
    let (header, expected) = intercept_packet(&mut world);
    world.group.receive(&world.sent[0].bytes, world.now);
    let extras = [
        Extra {
            kind: 127,
            value: b"honk",
        },
        Extra {
            kind: 1,
            value: b"",
        },
    ];
    let (clock, key) = (
        Clock {
            step: 0,
            period: 0,
            ends_in_ms: 60_000,
        },
        world.vehicle.ack_key(&header).unwrap(),
    );

    let event = world.deliver(&ack(
        expected,
        Some(clock),
        &ExtrasBuf::new(extras).unwrap().iter(),
        &key,
    ));

    let Event::Acked(acked) = event else {
        panic!("{event:?}")
    };
    assert!(acked.extras().eq(extras) && acked.released == (0..1));
}
