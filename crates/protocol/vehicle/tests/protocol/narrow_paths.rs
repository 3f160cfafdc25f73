//! A link that silently drops long datagrams only slows a vehicle down.

use wrenfield_vehicle::{MemoryOutbox, Outbox};

use crate::world::{HOUR, Link, World, ms, secs};

#[test]
fn a_backlog_finds_a_size_that_passes_handshake_included() {
    for (seed, mtu) in (0..).zip([256, 257, 300, 590, 600, 1000, 1181]) {
        for reports in [20, 100, 3000] {
            let mut world = World::new(seed, HOUR);
            world.link.mtu = Some(mtu);
            (0..reports).for_each(|_| world.push(60));

            let took = world.drain();
            assert!(
                took < secs(8),
                "{reports} reports took {took:?} within {mtu} bytes"
            );
            world.assert_all_saved_once();
            assert_eq!(
                (world.hellos(), world.vehicle.too_long_for_path()),
                (1, None)
            );
        }
    }
}

#[test]
fn a_report_that_cannot_fit_is_named_retried_slowly_and_saved_on_a_wider_path() {
    let mut world = World::connected(1, HOUR);
    world.link.mtu = Some(256);
    [218, 219, 10]
        .into_iter()
        .for_each(|length| world.push(length));
    world.run_for(secs(10));
    assert_eq!(
        (
            world.vehicle.too_long_for_path(),
            world.vehicle.outbox().len()
        ),
        (Some(257), 2)
    );

    world.sent.clear();
    world.run_for(secs(60));
    assert!(world.sent.len() < 50, "{}", world.sent.len());

    world.link.mtu = None;
    world.assert_all_saved_once();
    assert_eq!(world.vehicle.too_long_for_path(), None);
}

#[test]
fn an_outage_is_not_taken_for_a_narrow_path() {
    for length in [60, 1024] {
        let mut world = World::connected(1, HOUR);
        world.link = Link::DOWN;
        (0..200).for_each(|_| world.push(length));
        world.run_for(secs(30));
        world.link = Link::default();
        world.sent.clear();
        world.drain();

        assert!(world.sent[1].bytes.len() > 1000);
    }
}

#[test]
fn the_full_size_is_tried_again_later() {
    let mut world = World::connected(1, HOUR);
    let mut longest_within = |mtu, pause| {
        world.run_for(pause);
        world.link.mtu = mtu;
        world.sent.clear();
        (0..100).for_each(|_| world.push(60));
        world.drain();
        world
            .sent
            .iter()
            .map(|sent| sent.bytes.len())
            .max()
            .unwrap()
    };

    longest_within(Some(1000), ms(0));
    assert!(longest_within(Some(1000), ms(0)) <= 600);
    // Each failure puts the next try further off, but never beyond ten minutes.
    (0..12).for_each(|_| assert!(longest_within(Some(1000), secs(600)) > 1000));
    assert!(longest_within(None, secs(60)) <= 1000);
    assert!(longest_within(None, secs(600)) > 1000);
}

/// Bug 1360.
#[test]
fn a_report_that_fits_a_slow_path_is_never_said_to_be_too_long() {
    let is_refused = |&(seed, mtu, spare): &(u64, usize, usize)| {
        let mut world = World::new(seed, HOUR);
        (world.vehicle.set_urgent_outbox(MemoryOutbox::new(9))).unwrap();
        world.report_every(secs(1), 1);
        (world.link.mtu, world.link.extra) = (Some(mtu), secs(2 + seed));
        world.reboot();
        world.push_urgent(&vec![7; mtu - 38 - spare]);
        (0..3).for_each(|_| world.push_dated(mtu - 38 - spare));
        (0..3000).any(|_| {
            world.run_for(ms(100));
            world.vehicle.too_long_for_path().is_some()
        })
    };
    let paths = (0..6).flat_map(|seed| [256, 400, 1062].map(|mtu| (seed, mtu)));
    let cases = paths.flat_map(|(seed, mtu)| [0, 13, 40].map(|spare| (seed, mtu, spare)));
    assert_eq!(Vec::from_iter(cases.filter(is_refused)), []);
}
