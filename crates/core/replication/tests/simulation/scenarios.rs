//! One promise at a time, on the same simulated world. Every time here is simulated time.

use std::time::Duration;

use directory::ServerId;

use crate::disk::Contents;
use crate::server::SLOW_SYNC_MS;
use crate::world::{INITIAL_VOTERS, SERVERS, World, ms, secs};

const MIB: usize = 1 << 20;

/// A working group of five recovered replicas, led by `LEADER`.
fn founded(seed: u64) -> World {
    let mut world = World::new(seed);
    world.expect_recovery(secs(2));
    world.run_for(secs(1));
    world
}

const LEADER: ServerId = INITIAL_VOTERS[0];
const FOLLOWERS: [ServerId; 4] = [
    INITIAL_VOTERS[1],
    INITIAL_VOTERS[2],
    INITIAL_VOTERS[3],
    INITIAL_VOTERS[4],
];

#[track_caller]
fn wait_for_new_leader(world: &mut World, limit: Duration) -> Duration {
    world.run_until("a new leader", limit, |world| {
        world.leader().is_some_and(|leader| leader != LEADER)
    })
}

/// Returns the median and the 99th percentile.
fn print_spread(what: &str, mut times: Vec<Duration>) -> (Duration, Duration) {
    times.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{what}: median {median:?}, p99 {p99:?}, most {most:?}");
    (median, p99)
}

#[test]
fn the_first_initial_voter_leads_a_new_group_within_a_second() {
    for seed in 0..100 {
        let mut world = World::new(seed);
        world.run_for(secs(1));
        assert_eq!(world.leader(), Some(INITIAL_VOTERS[0]), "seed {seed}");
    }
}

#[test]
fn a_group_that_has_run_is_not_founded_again_on_empty_disks() {
    let mut world = founded(0);
    INITIAL_VOTERS
        .into_iter()
        .for_each(|id| world.replace_disk(id, Contents::default()));
    INITIAL_VOTERS.into_iter().for_each(|id| world.start(id));
    world.run_for(secs(20));
    assert_eq!(world.leader(), None);
    assert_eq!(world.status(LEADER).unwrap().blank.len(), 5);
}

#[test]
fn a_silent_leader_is_replaced_in_about_two_thirds_of_a_second() {
    let failovers = (0..500).map(|seed| {
        let mut world = founded(seed);
        world.kill_for_good(LEADER);
        wait_for_new_leader(&mut world, secs(5))
    });
    let (median, p99) = print_spread("failover", failovers.collect());
    assert!(median <= ms(650) && p99 <= ms(1000));
}

#[test]
fn a_leader_whose_connections_close_is_replaced_in_three_round_trips() {
    let failovers = (0..500).map(|seed| {
        let mut world = founded(seed);
        world.kill_for_good(LEADER);
        FOLLOWERS
            .into_iter()
            .for_each(|id| world.close_connection(LEADER, id));
        wait_for_new_leader(&mut world, secs(5))
    });
    let (median, p99) = print_spread("failover after a crash", failovers.collect());
    assert!(median <= ms(300) && p99 <= ms(700));
}

#[test]
fn two_candidates_that_are_heard_but_cannot_hear_do_not_stop_an_election() {
    let failovers = (0..300).map(|seed| {
        // With equal logs the lowest ids have the strongest claims, which others give way to.
        let mut world = founded(seed);
        world.workload.chance = 0.0;
        world.run_for(secs(1));
        for (from, deaf) in INITIAL_VOTERS
            .into_iter()
            .flat_map(|from| [(from, LEADER), (from, FOLLOWERS[0])])
        {
            world.network.link(from, deaf).cut_until = Duration::MAX;
        }
        wait_for_new_leader(&mut world, secs(10))
    });
    print_spread("failover past deaf candidates", failovers.collect());
}

#[test]
fn a_group_recovers_from_a_blackout_with_two_empty_disks() {
    let recoveries = (0..500).map(|seed| {
        let mut world = founded(seed);
        INITIAL_VOTERS
            .into_iter()
            .for_each(|id| world.restart(id, 100));
        INITIAL_VOTERS[..2]
            .iter()
            .for_each(|&id| world.replace_disk(id, Contents::default()));
        world.expect_recovery(secs(10))
    });
    print_spread("blackout", recoveries.collect());
}

#[test]
fn elections_finish_when_syncs_take_seconds() {
    let failovers = (0..200).map(|seed| {
        let mut world = founded(seed);
        // Worst of all is one fast disk, whose owner runs out of patience first.
        FOLLOWERS[seed as usize % 2..]
            .iter()
            .for_each(|&id| world.server(id).sync_ms = SLOW_SYNC_MS);
        world.kill_for_good(LEADER);
        wait_for_new_leader(&mut world, secs(30))
    });
    print_spread("failover on slow disks", failovers.collect());
}

#[test]
fn two_stuck_disks_delay_no_commit_even_if_one_is_the_leaders() {
    let mut world = founded(0);
    INITIAL_VOTERS[..2]
        .iter()
        .for_each(|&id| world.server(id).sync_ms = 60_000..60_001);
    for _ in 0..20 {
        world.propose(LEADER);
        let proposal = world.proposals_made;
        world.run_for(ms(200));
        assert!(world.process(LEADER).last_proposal >= proposal);
    }
}

#[test]
fn a_lease_is_renewed_while_every_disk_is_stuck() {
    let mut world = founded(0);
    INITIAL_VOTERS
        .into_iter()
        .for_each(|id| world.server(id).sync_ms = 60_000..60_001);
    world.run_for(secs(10));
    assert!(world.now - world.process(LEADER).replica.quorum_heard_at().unwrap() < ms(200));
}

#[test]
fn a_dead_server_and_two_reboots_wait_for_the_operator_who_is_told_for_whom() {
    let mut world = founded(0);
    let [dead, restarted @ .., survivor] = FOLLOWERS;
    world.kill_for_good(dead);
    restarted.into_iter().for_each(|id| world.reboot(id, 100));
    world.run_for(secs(1));
    let applied = world.checker.applied;

    world.run_for(secs(600));
    assert_eq!(world.checker.applied, applied);
    assert_eq!(world.status(survivor).unwrap().waiting_for, [dead]);

    world.remove(dead);
    world.set_target(INITIAL_VOTERS.map(|id| if id == dead { ServerId(6) } else { id }));
    world.expect_recovery(secs(15));
}

#[test]
fn any_three_that_crash_and_restart_on_their_own_disks_go_on_without_the_other_two() {
    for seed in 0..100 {
        let mut world = founded(seed);
        INITIAL_VOTERS[..2]
            .iter()
            .for_each(|&id| world.kill_for_good(id));
        for _ in 0..3 {
            // Twice, so that the second start comes before anyone has marked recovered the first.
            for _ in 0..2 {
                INITIAL_VOTERS[2..]
                    .iter()
                    .for_each(|&id| world.crash(id, 100));
                world.run_for(ms(200));
            }
            let made = world.proposals_made;
            world.run_until("a commit", secs(5), |world| {
                INITIAL_VOTERS[2..]
                    .iter()
                    .all(|id| world.servers[id].process.as_ref().unwrap().last_proposal > made)
            });
            world.run_for(secs(1));
        }
    }
}

#[test]
fn an_idle_group_sends_only_heartbeats_and_writes_nothing() {
    let mut world = founded(0);
    world.workload.chance = 0.0;
    world.run_for(secs(1));
    let writes = |world: &World| SERVERS.map(|id| world.servers[&id].writes);
    let (messages_before, writes_before) = (world.network.messages_sent, writes(&world));

    world.run_for(secs(10));
    assert!((792..=808).contains(&(world.network.messages_sent - messages_before)));
    assert_eq!(writes(&world), writes_before);
}

#[test]
fn a_follower_with_a_stuck_disk_is_sent_a_bounded_amount_and_later_catches_up() {
    let mut world = founded(0);
    world.workload.proposal_bytes = MIB;
    world.workload.proposals_per_checkpoint = u64::MAX;
    let slow = FOLLOWERS[0];
    world.server(slow).sync_ms = 8000..8001;

    world.run_for(secs(7));
    assert!(world.process(LEADER).replica.uncommitted_bytes() < 3 * MIB);
    assert!((15 * MIB..18 * MIB).contains(&world.process(slow).replica.unsynced_bytes()));

    world.end_faults();
    world.expect_recovery(secs(3));
}

#[test]
fn a_live_follower_that_is_behind_a_checkpoint_catches_up_without_fetching() {
    let mut world = founded(0);
    world.workload.proposals_per_checkpoint = 3;
    // More than may be in flight, so that the leader has yet to send what it checkpoints.
    world.workload.proposal_bytes = MIB;
    world.server(FOLLOWERS[0]).sync_ms = 6000..6001;
    world.run_for(secs(5));
    world.end_faults();
    world.expect_recovery(secs(5));
    assert_eq!(world.checker.seen.get("install"), None);
}

#[test]
fn a_group_moves_off_its_leader_and_two_others_while_it_commits() {
    for seed in 0..50 {
        let mut world = founded(seed);
        world.set_target([4, 5, 6, 7, 8].map(ServerId));
        world.expect_recovery(secs(8));
        assert_eq!(world.checker.seen["election"], 2, "seed {seed}");
    }
}

#[test]
fn recovering_voters_in_either_half_of_a_joint_membership_stop_commits() {
    for half in [[3, 4, 5], [6, 7, 8]] {
        let mut world = founded(0);
        world.set_target([1, 2, 6, 7, 8].map(ServerId));
        world.run_until("a joint change", secs(5), |world| {
            !world.status(LEADER).unwrap().outgoing.is_empty()
        });
        let [dead, restarted @ ..] = half.map(ServerId);
        world.kill_for_good(dead);
        restarted.into_iter().for_each(|id| world.reboot(id, 10));
        let proposals_made = world.proposals_made;

        world.run_for(secs(10));
        assert!(world.process(LEADER).last_proposal <= proposals_made);
    }
}

#[test]
fn a_leadership_transfer_that_fails_stops_proposals_for_only_half_a_second() {
    let mut world = founded(0);
    world.kill_for_good(FOLLOWERS[0]);
    assert!(
        world
            .process(LEADER)
            .replica
            .transfer_leadership(Some(FOLLOWERS[0]))
    );
    assert!(!world.process(LEADER).replica.can_propose());

    world.run_for(ms(500));
    assert!(world.process(LEADER).replica.can_propose());
    world.run_for(secs(5));
    assert!(
        !world
            .process(LEADER)
            .replica
            .transfer_leadership(Some(FOLLOWERS[0]))
    );

    assert!(world.process(LEADER).replica.transfer_leadership(None));
    wait_for_new_leader(&mut world, ms(500));
}
