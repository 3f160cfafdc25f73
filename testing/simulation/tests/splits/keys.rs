//! What a parent knew of keys holds in its children. The world objects to an ack under a key that has ended.

use std::collections::BTreeSet;

use server::{Answer, Query};
use wire::SessionId;

use super::*;

/// Every datagram of the last while reaches every server again.
fn replay(world: &mut World) {
    for back in (0..2000).step_by(20) {
        world.inflict(Fault::Spray(back));
    }
    world.run_for(seconds(1));
}

#[test]
fn a_rekey_at_any_step_ends_the_old_keys_in_both_children() {
    for (seed, step) in (0..).zip(SplitStep::ALL) {
        for rekey in [Fault::Rekey, Fault::FreshRekey] {
            let mut world = reporting(seed, shape(5, 1));
            let parent = busiest(&world);
            split_until(&mut world, parent, step);
            world.inflict(rekey);
            world.run_until_whole(TIMEOUT);
            world.is_reporting = false;
            world.run_for(seconds(11));
            replay(&mut world);
            world.is_reporting = true;
            assert_heals(&mut world);
        }
    }
}

#[test]
fn a_vehicle_that_is_revoked_at_any_step_saves_nothing_more() {
    for (seed, step) in (0..).zip(SplitStep::ALL) {
        let mut world = reporting(seed, shape(5, 1));
        let parent = world.shard_of(0);
        split_until(&mut world, parent, step);
        world.inflict(Fault::Revoke(0));
        world.run_until_whole(TIMEOUT);
        let acked = world.acked(0);
        world.inflict(Fault::Reboot(0));
        world.run_for(seconds(12));
        assert_eq!(world.acked(0), acked);
    }
}

#[test]
fn a_blackout_between_close_and_open_ends_the_keys_from_before_it() {
    let mut world = reporting(1, shape(5, 1));
    let parent = busiest(&world);
    for _ in 0..3 {
        world.inflict(Fault::Rekey);
        world.run_until_whole(TIMEOUT);
    }
    let step = |world: &World| {
        let epochs = world
            .servers()
            .into_iter()
            .flat_map(|id| world.epochs_offered_by(id));
        BTreeSet::from_iter(epochs.map(|epoch| epoch.step))
    };
    let before = *step(&world).last().unwrap();
    split_until(&mut world, parent, SplitStep::Closed);
    black_out(&mut world, seconds(20));
    world.run_for(seconds(20));
    assert_heals(&mut world);
    assert_eq!(step(&world), [before + 1].into());
}

/// Each restart takes a new range.
#[test]
fn roots_that_have_all_closed_go_on_granting_nonces() {
    let mut world = reporting(1, shape(5, 1));
    for root in Vec::from_iter(world.directory().layout.roots()) {
        world.split(root);
    }
    assert_heals(&mut world);
    black_out(&mut world, seconds(1));
    world.run_for(seconds(2));
    assert_heals(&mut world);
}

/// A child has drafted its sessions some time before it can look them up.
#[test]
fn a_name_that_was_blocked_and_then_given_a_key_is_not_revoked_again_by_a_split() {
    let mut world = reporting(1, shape(5, 1));
    let within_prefix = 7;
    let session = SessionId::new(wire::Prefix(0), within_prefix);
    let is_revoked = |world: &mut World| {
        let by_admin = true;
        match world.answer_to(Request::Query(Query::Summary { session, by_admin })) {
            Ok(Answer::Summary(Some(summary))) => summary.revoked,
            other => panic!("{other:?}"),
        }
    };
    world.command(Request::BlockName { within_prefix });
    world.run_for(seconds(3));
    assert!(is_revoked(&mut world));
    world.command(Request::ReplaceKey {
        session,
        public_key: wire::Fingerprint(7.try_into().unwrap()),
    });
    world.run_for(seconds(3));
    assert!(!is_revoked(&mut world));

    for _ in 0..3 {
        let parent = world.directory().layout.shard_of(session).unwrap();
        split_until(&mut world, parent, SplitStep::Done);
        assert!(!is_revoked(&mut world));
    }
}

/// Bug 1621.
#[test]
fn a_server_that_restarts_gets_nonces_though_only_a_child_has_a_quorum() {
    let mut world = reporting(1, shape(5, 1));
    let roots = Vec::from_iter(world.directory().layout.roots());
    let sites = Vec::from_iter(world.directory().layout.sites.keys().copied());
    for site in sites {
        world.inflict(Fault::Add(site));
        world.run_until_whole(TIMEOUT);
    }
    world.split(roots[0]);
    world.run_until_whole(TIMEOUT);
    let (servers, children) = (world.servers(), world.children_of(roots[0]).unwrap());
    let chosen =
        |mask: u32| Vec::from_iter(servers.iter().copied().filter(|id| mask >> id.0 & 1 == 1));
    let leaves_only_a_child = |dead: &Vec<ServerId>| {
        let is_up = |shard: &ShardId| {
            let holders = world.holders(LogId::Shard(*shard));
            holders.iter().filter(|it| !dead.contains(it)).count() >= 3
        };
        children.iter().any(is_up) && !roots.iter().any(is_up)
    };
    let dead = (0..2 << servers.len())
        .map(chosen)
        .find(leaves_only_a_child)
        .unwrap();
    let survivor = *servers.iter().find(|it| !dead.contains(it)).unwrap();

    dead.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    world.inflict(Fault::Restart(survivor, OnDisk::Kept));
    world.run_for(seconds(30));

    assert!(
        world.health_of(survivor) != Some(server::Health::NoNonces),
        "it has no nonces"
    );

    // The world objects to any range that it has seen before.
    let all_seal_an_ack = |world: &mut World| {
        for id in servers.iter().filter(|it| !dead.contains(it)) {
            world.inflict(Fault::Restart(*id, OnDisk::Kept));
            world.run_for(seconds(10));
            assert_ne!(world.health_of(*id), Some(server::Health::NoNonces));
            replay(world);
        }
    };
    all_seal_an_ack(&mut world);
    all_seal_an_ack(&mut world);
    for &id in &dead {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    all_seal_an_ack(&mut world);
    assert_heals(&mut world);
}
