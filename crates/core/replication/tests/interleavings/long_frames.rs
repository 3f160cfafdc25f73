//! What bytes that are still arriving may put off, and what they may not stand in for.

use std::time::Duration;

use directory::ServerId;
use wrenfield_replication::TICK;

use crate::bench::{ALL, Bench};

/// Each tick of `id` follows part of a frame from `leader`, whose frames have been read `step` further each time.
fn trickle(bench: &mut Bench, id: u16, leader: u16, step: Duration, ticks: u32) {
    for tick in 0..ticks {
        (bench.server(id).replica).wait_for_leader(ServerId(leader), step * tick, TICK);
        bench.tick(id, 1);
    }
}

fn hold_up(bench: &mut Bench, followers: &[u16], ticks: u32) {
    for tick in 0..ticks {
        let replica = &mut bench.server(1).replica;
        for &follower in followers {
            replica.wait_for_follower(ServerId(follower));
        }
        replica.tick(TICK * (tick + 1));
        bench.end_turn(1);
    }
}

#[test]
fn a_leader_that_is_held_up_stays_but_has_no_lease_and_confirms_no_read() {
    let mut bench = Bench::founded();
    bench.round_trip(1, &ALL);
    let heard_at = bench.server(1).replica.quorum_heard_at();
    bench.server(1).replica.read_index(7);
    bench.end_turn(1);

    hold_up(&mut bench, &[2, 3], 100);

    assert!(bench.leads(1));
    assert_eq!(bench.server(1).replica.quorum_heard_at(), heard_at);
    assert_eq!(bench.server(1).events, []);
    bench.round_trip(1, &[2, 3]);
    assert_eq!(bench.server(1).events.len(), 1);
}

#[test]
fn a_leader_stands_down_unless_a_quorum_is_held_up() {
    let mut bench = Bench::founded();
    hold_up(&mut bench, &[2], 11);
    assert!(!bench.leads(1));

    let mut bench = Bench::founded();
    hold_up(&mut bench, &[2, 3], 100);
    bench.tick(1, 10);
    assert!(!bench.leads(1));
}

#[test]
fn a_follower_waits_for_as_long_as_a_frame_arrives_and_no_longer() {
    let mut bench = Bench::founded();
    trickle(&mut bench, 2, 1, Duration::ZERO, 100);
    assert_eq!(bench.status(2).campaigns, 0);

    bench.tick(2, 3);
    assert_eq!(bench.status(2).campaigns, 1);

    trickle(&mut bench, 2, 1, Duration::ZERO, 100);
    assert_eq!(
        bench.status(2).leader,
        Some(ServerId(1)),
        "the frame went on"
    );
}

#[test]
fn frames_that_bring_no_heartbeat_or_come_from_another_put_nothing_off() {
    let mut bench = Bench::founded();
    trickle(&mut bench, 2, 1, TICK, 5);
    trickle(&mut bench, 3, 4, Duration::ZERO, 4);
    assert_eq!([2, 3].map(|it| bench.status(it).campaigns), [1, 1]);
}

#[test]
fn voters_wait_for_a_new_leaders_first_frame() {
    let mut bench = Bench::leaderless();
    bench.elect(2, &[3, 4]);
    for voter in [3, 4] {
        trickle(&mut bench, voter, 2, Duration::ZERO, 100);
    }

    bench.elect(5, &[3, 4]);

    assert_eq!([3, 4].map(|it| bench.status(it).campaigns), [0, 0]);
    assert_eq!(
        [3, 4, 5].map(|it| bench.status(it).term).into_iter().max(),
        Some(2)
    );
}
