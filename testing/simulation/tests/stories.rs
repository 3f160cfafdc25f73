//! The three failures that the design targets, one at a time. The world checks every promise throughout; each story adds
//! what is special to it.

use std::time::Duration;

use directory::{LogId, ServerId};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A healthy group whose every vehicle has had a report acknowledged.
fn running(shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(1, shape);
    world.run_until_whole(seconds(10));
    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(seconds(5));
    world
}

#[test]
fn a_report_sprayed_to_fifty_servers_is_accepted_once_and_written_once() {
    let mut world = running(Shape::calm(10, 5, 1));
    let entries = world.count(|counters| counters.entries_proposed);

    world.push_reports(0, 1);
    for _ in 0..3 {
        world.inflict(Fault::Spray(0));
        world.run_for(seconds(6));
    }

    assert_eq!(world.acceptances(0), 2);
    assert_eq!(
        world.count(|counters| counters.entries_proposed),
        entries + 1
    );
    assert!(
        world.count(|counters| counters.acks) > 50,
        "the copies were never judged"
    );
    world.audit();
}

#[test]
fn a_session_outlives_the_server_that_ran_its_handshake() {
    let mut world = running(Shape::calm(3, 2, 1));
    let hellos = world.hellos_sent();

    world.inflict(Fault::Kill(world.route_of(0).unwrap()));
    world.push_reports(0, 3);
    world.run_until_acked(seconds(5));

    assert_eq!(world.hellos_sent(), hellos);
}

#[test]
fn a_server_that_reaches_none_of_a_far_shards_replicas_goes_through_a_neighbour() {
    cut_off_from_a_far_shard(Shape::calm(10, 5, 8), false);
}

/// Bug 810.
#[test]
fn if_its_whole_site_reaches_none_it_goes_through_another_site() {
    cut_off_from_a_far_shard(Shape::calm(10, 1, 8), true);
    cut_off_from_a_far_shard(Shape::calm(10, 3, 8), true);
}

fn cut_off_from_a_far_shard(shape: Shape, is_the_whole_site: bool) {
    let mut world = running(shape);
    let site_of = |server| world.directory().layout.members[&server].site;
    let is_far = |&vehicle: &usize| {
        let receiver = world.route_of(vehicle).unwrap();
        let far = world.shard_servers(vehicle);
        // Or it would be cut off from most replicas of its own site's shards too, and would rightly leave the routes.
        let placements = world.directory().layout.shards.values();
        let mut own =
            (placements.map(|it| &it.placement)).filter(|it| it.home == site_of(receiver));
        far.iter().all(|&it| site_of(it) != site_of(receiver))
            && own.all(|it| far.iter().filter(|id| it.holders.contains(id)).count() <= 2)
    };
    let vehicle = (0..8).find(is_far).unwrap();
    let (receiver, to) = (
        world.route_of(vehicle).unwrap(),
        world.shard_servers(vehicle),
    );

    let mut from = world.servers();
    from.retain(|&it| it == receiver || is_the_whole_site && site_of(it) == site_of(receiver));

    world.inflict(Fault::Partition {
        from,
        to,
        lasts: seconds(40),
        one_way: false,
        stalls: false,
    });
    world.push_reports(vehicle, 1);
    world.run_until_acked(seconds(10));
    world.push_reports(vehicle, 1);
    world.run_until_acked(seconds(1));

    assert_eq!(
        world.route_of(vehicle),
        Some(receiver),
        "the route moved, so nothing was shown"
    );
    world.run_for(seconds(40));
    world.audit();
}

#[test]
fn a_vehicle_that_waits_for_each_ack_is_not_held_to_a_quiet_groups_longest_batch_interval() {
    const VEHICLES: usize = 12;
    let mut world = running(Shape::calm(5, 1, VEHICLES));
    // Only a vehicle whose route leads to its own shard's leader is near enough to tell.
    while !(0..VEHICLES).any(|it| world.route_of(it) == Some(world.initial_voters_of(it)[0])) {
        world.inflict(Fault::Flap);
        (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(seconds(5));
    }
    let (until, before) = (world.now() + seconds(4), world.acceptances(0) - 1);
    let mut sent = [1; VEHICLES];
    while world.now() < until {
        for (vehicle, sent) in sent.iter_mut().enumerate() {
            if world.acceptances(vehicle) == before + *sent {
                world.push_reports(vehicle, 1);
                *sent += 1;
            }
        }
        world.run_for(Duration::from_millis(1));
    }
    // The longest batch interval allows ten a second. Distance alone holds some of these vehicles to that.
    assert!(
        sent.iter().any(|sent| *sent > 4 * 15),
        "only {sent:?} reports in four simulated seconds"
    );
}

#[test]
fn routes_that_move_with_every_packet_cause_no_handshake() {
    let mut world = running(Shape {
        route_churn: 1.0,
        ..Shape::calm(5, 3, 16)
    });
    let hellos = world.hellos_sent();

    world.is_reporting = true;
    world.run_for(seconds(20));
    world.run_until_acked(seconds(1));

    assert_eq!(world.hellos_sent(), hellos);
}

#[test]
fn rekeys_cause_no_handshake_from_active_vehicles() {
    // The first four report at least every 7.5 s, and most of them far more often.
    let mut world = running(Shape {
        rekey_period: seconds(30),
        ..Shape::calm(3, 2, 4)
    });
    let hellos = world.hellos_sent();

    world.is_reporting = true;
    world.run_for(seconds(100));
    world.inflict(Fault::Rekey);
    world.run_for(seconds(60));
    world.run_until_acked(seconds(1));

    assert_eq!(world.hellos_sent(), hellos);
}

#[test]
fn reports_are_acknowledged_while_the_control_group_is_down() {
    let mut world = running(Shape::calm(5, 3, 30));
    let control = world.holders(LogId::Control);
    // Shards that share those servers are down too, so only the other vehicles can be served.
    let served: Vec<_> = (0..30)
        .filter(|&vehicle| {
            world
                .shard_servers(vehicle)
                .iter()
                .all(|id| !control.contains(id))
        })
        .collect();
    assert!(!served.is_empty());

    control
        .iter()
        .for_each(|&id| world.inflict(Fault::Kill(id)));
    let restarted = world.shard_servers(served[0])[0];
    world.inflict(Fault::Restart(restarted, OnDisk::Empty));
    served
        .iter()
        .for_each(|&vehicle| world.push_reports(vehicle, 1));
    world.run_for(seconds(15));

    assert!(
        served
            .iter()
            .all(|&vehicle| world.acceptances(vehicle) == 2)
    );
    assert!(world.is_healthy(restarted));
}

#[test]
fn a_shard_waits_for_a_dead_server_after_a_blackout_until_it_is_removed() {
    let mut world = running(Shape::calm(5, 1, 1));
    let dead = ServerId(3);

    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world
        .servers()
        .into_iter()
        .filter(|&id| id != dead)
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.push_reports(0, 1);
    world.run_for(seconds(120));
    assert_eq!(
        world.acceptances(0),
        1,
        "no timeout may stand in for the operator"
    );

    world.inflict(Fault::Remove(dead));
    world.run_until_acked(seconds(10));
    world.audit();
}

#[test]
fn a_server_that_stays_away_is_replaced_by_itself() {
    let mut world = running(Shape {
        flush_bytes: 16 << 10,
        ..Shape::calm(5, 2, 8)
    });
    world.is_reporting = true;
    world.run_for(seconds(20));
    let away = world.shard_servers(0)[0];

    world.inflict(Fault::Kill(away));
    world.run_for(seconds(50));
    assert!(world.shard_servers(0).contains(&away));
    world.run_for(seconds(25));

    assert!(!world.shard_servers(0).contains(&away));
    world.audit();
}

#[test]
fn a_quiet_shard_is_flushed_before_it_holds_up_the_log_that_it_shares_with_a_busy_one() {
    let mut world = running(Shape {
        flush_bytes: 32 << 10,
        ..Shape::calm(5, 1, 8)
    });
    let busy = (1..8)
        .find(|&vehicle| world.initial_voters_of(vehicle) != world.initial_voters_of(0))
        .unwrap();
    world.push_reports(0, 20);
    world.run_until_acked(seconds(5));

    while world.flushes_of(busy) < 10 {
        assert!(
            world.flushes_of(busy) > 4 || world.flushes_of(0) == 0,
            "it was flushed before it was in the way"
        );
        world.push_reports(busy, 50);
        world.run_until_acked(seconds(5));
    }
    world.run_for(seconds(1));

    assert_eq!(world.flushes_of(0), 1);
    world.audit();
}

#[test]
fn retention_frees_the_disks_but_one_wrong_clock_cannot_hurry_it() {
    let mut world = running(Shape {
        retention: Some(seconds(60)),
        ..Shape::calm(5, 1, 8)
    });
    let control_leader = world.holders(LogId::Control)[0];
    world.inflict(Fault::WallClock(control_leader, 10 * 365 * 86_400));
    // A blackout is the one time that wall clocks set the group's.
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_until_whole(seconds(15));
    world.inflict(Fault::ClockLeap(control_leader, seconds(90)));

    world.run_for(seconds(30));
    world.audit();
    assert!(world.reports_on_disks() >= 8);

    for _ in 0..4 {
        world.push_reports(0, 1);
        world.run_for(seconds(90 + 80));
    }
    world.audit();
    assert!(world.reports_on_disks() < 8);
}

/// Five idle minutes, which leave no time in any shard's log. Then a blackout resets every wall clock.
fn idle_and_then_lose_the_time(world: &mut World) {
    world.run_for(seconds(300));
    for id in world.servers() {
        world.inflict(Fault::WallClock(id, -86_400));
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    world.push_reports(0, 1);
    world.run_until_acked(seconds(15));
}

#[test]
fn an_idle_group_that_loses_the_time_does_not_go_back_to_keys_that_it_has_erased() {
    let mut world = running(Shape {
        rekey_period: seconds(30),
        seed_period: seconds(2),
        ..Shape::calm(5, 1, 1)
    });

    idle_and_then_lose_the_time(&mut world);

    world.audit();
}

#[test]
fn an_idle_group_that_loses_the_time_does_not_take_new_reports_for_old() {
    let mut world = running(Shape {
        retention: Some(seconds(60)),
        ..Shape::calm(5, 1, 1)
    });

    idle_and_then_lose_the_time(&mut world);

    world.run_for(seconds(30));
    world.audit();
    assert_eq!(
        world.expired(0),
        1,
        "only the report from before the blackout is old"
    );
}

/// The blackout hides the end of a period, so that group time has yet to reach keys that are already old.
#[test]
fn a_key_derived_ahead_does_not_outlive_its_period_when_a_blackout_sets_the_time_back() {
    let mut world = running(Shape {
        rekey_period: seconds(30),
        ..Shape::calm(5, 1, 1)
    });
    world.push_reports(0, 1);
    world.run_until_acked(seconds(1));
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    // The vehicle moves on to the next period's key by its own clock, and is heard by nobody.
    world.run_for(seconds(35));
    world.push_reports(0, 1);
    world.inflict(Fault::Offline(0, seconds(120)));
    world.run_for(seconds(30));

    for id in world.servers() {
        world.inflict(Fault::WallClock(id, -60));
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    // The world objects if any of these is acknowledged.
    for _ in 0..20 {
        world.run_for(seconds(4));
        world.inflict(Fault::Spray(0));
    }
    world.run_until_acked(seconds(30));
}

/// The period outlasts the ticket here, so only the ticket's own age can end the captured packet.
#[test]
fn servers_refuse_a_ticket_that_has_outlived_its_seed() {
    let mut world = running(Shape {
        seed_period: seconds(1),
        ..Shape::calm(5, 1, 1)
    });
    world.push_reports(0, 1);
    world.run_until_acked(seconds(1));

    // The world objects if any of these is acknowledged after 28 seconds.
    for _ in 0..20 {
        world.run_for(seconds(2));
        world.inflict(Fault::Spray(0));
    }
    world.push_reports(0, 1);
    world.run_until_acked(seconds(1));
}

#[test]
fn rekeys_repeated_for_a_shard_that_is_down_do_not_use_up_the_others_steps() {
    let mut world = running(Shape::calm(5, 2, 1));
    let down = world.shard_servers(0);
    down.iter().for_each(|&id| world.inflict(Fault::Kill(id)));

    for _ in 0..20 {
        world.inflict(Fault::Rekey);
        world.run_for(seconds(1));
    }
    world.run_for(seconds(20));

    down.iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_until_whole(seconds(15));
}

#[test]
fn a_drain_is_done_only_when_the_server_that_says_so_would_show_it() {
    let mut world = running(Shape::calm(5, 3, 1));

    for id in [1, 4, 7, 10, 13].map(ServerId) {
        world.inflict(Fault::Retire(id));
        world.run_until_whole(seconds(30));
    }

    assert_eq!(world.servers().len(), 10);
}

#[test]
fn a_server_that_wakes_from_a_pause_does_not_hand_out_the_time_from_before_it() {
    let mut world = running(Shape {
        rekey_period: seconds(30),
        ..Shape::calm(5, 1, 1)
    });
    let (keeper, others) = (ServerId(1), [2, 3, 4, 5].map(ServerId));

    world.inflict(Fault::Pause(keeper));
    others
        .into_iter()
        .for_each(|id| world.inflict(Fault::Kill(id)));
    world.run_for(seconds(60));
    others
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_millis(50));
    // It answers the questions that are waiting, and dies before it can correct itself.
    world.inflict(Fault::Resume(keeper));
    world.run_for(Duration::from_micros(1));
    world.inflict(Fault::Restart(keeper, OnDisk::Kept));
    world.run_until_whole(seconds(10));

    // The world objects if the packet from before the pause is acknowledged, since its key is long dead.
    world.inflict(Fault::Spray(0));
    world.run_for(seconds(1));
    world.push_reports(0, 1);
    world.run_until_acked(seconds(10));
}

/// Random faults seldom line up like this, and it is what recovering acks and heartbeats are distrusted for.
#[test]
fn a_deposed_leader_gets_no_quorum_from_a_replica_that_forgot_electing_its_successor() {
    let mut world = running(Shape::calm(5, 1, 1));
    let [leader, loyal, b, c, forgetful] = world.initial_voters_of(0);
    let cut = |from: &[ServerId], to: &[ServerId], lasts| Fault::Partition {
        from: from.to_vec(),
        to: to.to_vec(),
        lasts,
        one_way: false,
        stalls: false,
    };

    // The leader gets a report onto one follower, and then sleeps through its own replacement.
    world.inflict(cut(&[leader, loyal], &[b, c], seconds(20)));
    world.inflict(cut(
        &[leader, loyal],
        &[forgetful],
        Duration::from_millis(8200),
    ));
    world.push_reports(0, 1);
    world.inflict(Fault::Spray(0));
    world.run_for(Duration::from_millis(200));
    world.inflict(Fault::Pause(leader));
    world.push_reports(0, 3);
    world.run_for(seconds(8));
    assert_eq!(
        world.acceptances(0),
        5,
        "the other three should have carried on"
    );

    // With the forgetful one it has three of five again. Readers keep asking all the while.
    world.inflict(cut(&[b, c], &[forgetful], seconds(10)));
    world.inflict(Fault::Restart(forgetful, OnDisk::Empty));
    world.inflict(Fault::Resume(leader));
    world.run_for(seconds(12));

    world.run_until_whole(seconds(20));
    world.audit();
}

#[test]
fn a_vehicle_over_its_quota_goes_at_that_rate_through_replays_and_a_rekey() {
    let mut world = running(Shape::calm(3, 2, 2));
    let quota = directory::Quota {
        reports_per_s: 20.try_into().unwrap(),
        backlog: 100,
        ..Default::default()
    };
    world.command(server::Request::SetQuota(quota));
    world.run_for(seconds(3));

    world.push_reports(0, 1300);
    world.command(server::Request::Rekey { id: 1 });
    for _ in 0..6 {
        world.inflict(Fault::Spray(0));
        world.push_reports(1, 1);
        world.run_for(seconds(5));
    }
    // The backlog and 30 seconds' worth, give or take a packet or a wait.
    assert!(
        (600..800).contains(&world.acceptances(0)),
        "{} were saved",
        world.acceptances(0)
    );
    assert_eq!(world.acceptances(1), 7);
    world.run_until_acked(seconds(35));
    world.audit();
}

#[test]
fn a_bootstrap_that_reaches_servers_before_their_first_turn_founds_their_replicas() {
    let mut world = World::new(1, Shape::calm(5, 1, 1));
    world.start_all_now();
    world.bootstrap();
    world.run_until_whole(seconds(30));
}
