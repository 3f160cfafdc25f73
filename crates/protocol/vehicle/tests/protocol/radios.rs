//! A backlog crosses a poor radio link without flooding it.

use crate::world::{HOUR, World};

/// Bug 388.
#[test]
fn a_backlog_crosses_a_link_that_loses_packets_in_a_pattern() {
    for period in 2..12 {
        let mut world = World::connected(1, HOUR);
        world.link.loses_every = Some(period);
        (0..100).for_each(|_| world.push(100));

        world.assert_all_saved_once();
        let packets = world.sent.len();
        assert!(packets < 60, "{packets} packets, losing one in {period}");
    }
}
