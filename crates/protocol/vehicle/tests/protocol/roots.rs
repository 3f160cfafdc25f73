//! A vehicle follows its group to a new root, and into a restored group, and follows nobody else.

use wire::{KeyId, PublicKey, Reply, RootKey, RootPublic, Tag};
use wrenfield_vehicle::{Event, Outbox};

use crate::{
    attacks::last_tag,
    world::{HOUR, World, secs},
};

/// Whether a vehicle that has just booted takes this key.
fn takes(
    world: &mut World,
    signer: &RootKey,
    series: u16,
    date: u32,
    successor: RootPublic,
) -> bool {
    world.reboot();
    world.vehicle.connect();
    world.transmit();
    let key = signer.sign_handshake_key(KeyId { series, date }, PublicKey([9; 32]), successor);
    matches!(
        world.deliver(&Reply::new_key(last_tag(world), &key)),
        Event::NewHandshakeKey { .. }
    )
}

#[test]
fn a_vehicle_that_slept_through_rollovers_is_led_through_each_and_remembers_the_last() {
    for rollovers in 1..=4 {
        let mut world = World::connected(1, HOUR);
        for _ in 0..rollovers {
            world.group.roll(world.now);
            world.group.rekey_fresh(world.now);
        }
        world.report_every(secs(5), 1);
        world.reboot();
        world.report_every(secs(5), 1);

        world.assert_all_saved_once();
        assert_eq!(world.hellos(), rollovers + 2);
        assert_eq!(
            world.vehicle.outbox().handshake_key().unwrap().id(),
            world.group.key_id()
        );
    }
}

#[test]
fn a_new_key_from_off_the_path_is_not_taken_though_the_root_signed_it() {
    let mut world = World::new(1, HOUR);
    world.push(100);
    world.transmit();
    let (id, successor) = (
        KeyId {
            series: 1,
            date: u32::MAX,
        },
        world.group.successor.public(),
    );
    let key = world
        .group
        .root
        .sign_handshake_key(id, PublicKey([9; 32]), successor);

    assert!(matches!(
        world.deliver(&Reply::new_key(Tag([7; 16]), &key)),
        Event::Ignored(_)
    ));
    world.run_for(secs(1));
    world.assert_all_saved_once();
}

#[test]
fn a_stolen_root_can_neither_name_a_successor_nor_use_up_the_series_nor_come_back() {
    let mut world = World::connected(1, HOUR);
    let (stolen, thief) = (world.group.roll(world.now), RootKey::from_seed(&[6; 32]));
    let (named, next) = (world.group.root.public(), world.group.successor.public());

    assert!(!takes(&mut world, &stolen, 1, 1, thief.public()));
    for signer in [&stolen, &thief] {
        assert!(
            [256, 512, u16::MAX]
                .iter()
                .all(|&series| !takes(&mut world, signer, series, 1, next))
        );
    }
    assert!(
        takes(&mut world, &stolen, 255, u32::MAX, named),
        "the most that it can do"
    );

    world.report_every(secs(5), 1);
    world.assert_all_saved_once();
    assert!(!takes(&mut world, &stolen, 255, u32::MAX, named));
    assert!(!takes(&mut world, &stolen, 257, u32::MAX, next));
}

#[test]
fn a_restored_group_that_counts_its_series_again_serves_a_vehicle_that_saw_a_later_one() {
    let mut world = World::connected(1, HOUR);
    world.group.begin_series(
        KeyId {
            series: 7,
            date: 1_000,
        },
        world.now,
    );
    world.report_every(secs(5), 1);
    world.group.begin_series(
        KeyId {
            series: 1,
            date: 2_000,
        },
        world.now,
    );
    world.report_every(secs(5), 1);

    world.assert_all_saved_once();
    let (root, successor) = (world.group.roll(world.now), world.group.root.public());
    assert!(
        !takes(&mut world, &root, 7, 1_000, successor),
        "it does not go back to the lost group"
    );
}
