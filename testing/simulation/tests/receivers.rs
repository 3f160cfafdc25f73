//! Servers whose datagrams are read by several threads. Storms check the promises on them, and these the waits.

use std::time::Duration;

use wrenfield_simulation::{Fault, Shape, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// Every server gets enough datagrams to wake its threads.
fn busy() -> World {
    let shape = Shape {
        receiver_threads: 3,
        converge: ms(200),
        route_churn: 1.0,
        ..Shape::calm(5, 1, 200)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(ms(20_000));
    world.is_reporting = true;
    world.run_for(ms(5000));
    assert_eq!(world.servers_with_threads_reading(), 5);
    world
}

#[test]
fn threads_answer_through_a_fresh_rekey_and_a_failover_and_then_give_the_socket_back() {
    let mut world = busy();
    for fault in [
        Fault::FreshRekey,
        Fault::Kill(world.initial_voters_of(0)[0]),
    ] {
        world.inflict(fault);
        world.run_for(ms(15_000));
        assert!(world.servers_with_threads_reading() >= 4);
        let p99s = world.p99_by_second(world.now() - ms(3000));
        assert!(
            p99s.len() == 3 && p99s.iter().all(|p99| *p99 < ms(250)),
            "{p99s:?}"
        );
    }

    world.is_reporting = false;
    world.run_until_acked(ms(5000));
    world.run_for(ms(3000));
    assert_eq!(world.servers_with_threads_reading(), 0);
    world.push_reports(0, 1);
    world.run_until_acked(ms(1000));
    world.audit_queries();
}
