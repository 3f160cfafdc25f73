//! Hours without coverage cost few transmissions, and end as soon as the application says so.

use crate::world::{HOUR, Link, World, ms, secs};

/// One that has a ticket, and one that has just booted.
fn out_of_coverage() -> [World; 2] {
    [World::connected(1, HOUR), World::new(1, HOUR)].map(|mut world| {
        world.link = Link::DOWN;
        world.push(100);
        world
    })
}

#[test]
fn twenty_hours_without_coverage_cost_under_500_transmissions() {
    for mut world in out_of_coverage() {
        world.report_every(secs(60), 20 * 60);
        assert!(world.sent.len() < 500, "{}", world.sent.len());
        println!("{} transmissions", world.sent.len());

        world.link = Link::default();
        world.run_for(secs(305));
        assert_eq!(world.group.session.saved, world.pushed);
    }
}

#[test]
fn an_outage_of_up_to_nine_minutes_ends_within_eight_seconds_and_a_longer_one_within_a_sixth_of_its_length()
 {
    for outage_s in [1, 30, 120, 540, 700, 1200, 2400] {
        for mut world in out_of_coverage() {
            world.run_for(secs(outage_s));
            world.link = Link::default();

            let most = if outage_s <= 540 {
                ms(8300)
            } else {
                secs(outage_s / 6)
            };
            assert!(world.drain() <= most, "after {outage_s} s");
        }
    }
}

#[test]
fn the_application_can_say_that_the_link_is_back() {
    for mut world in out_of_coverage() {
        world.run_for(2 * HOUR);
        // A modem says so a little before datagrams pass.
        world.vehicle.link_is_back();
        world.run_for(ms(100));
        world.link = Link::default();

        assert!(world.drain() < secs(1));
    }
}

#[test]
fn a_group_that_says_busy_for_hours_is_neither_hurried_nor_taken_for_out_of_reach() {
    for mut world in out_of_coverage() {
        (world.link, world.group.busy_ms) = (Link::default(), Some(3000));
        world.run_for(ms(200));
        world.vehicle.link_is_back();
        world.run_for(secs(2));
        assert_eq!(world.sent.len(), 1);

        world.run_for(2 * HOUR);
        world.link = Link::DOWN;
        world.run_for(secs(20));
        (world.link, world.group.busy_ms) = (Link::default(), None);
        assert!(world.drain() < secs(9));
    }
}
