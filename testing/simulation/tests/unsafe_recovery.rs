//! Three of five servers are lost for good, with entries that the other two never had.

use std::time::Duration;

use directory::{LayoutError, ReplicaState, ServerId, SiteId};
use server::Request;
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const LOST: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];
const KEPT: [ServerId; 2] = [ServerId(4), ServerId(5)];
const TIMEOUT: Duration = Duration::from_secs(60);

fn running(seed: u64) -> World {
    running_as(seed, Shape::calm(5, 1, 4))
}

fn running_as(seed: u64, shape: Shape) -> World {
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    report(&mut world);
    world
}

fn report(world: &mut World) {
    (0..4).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(TIMEOUT);
}

fn cut_off(world: &mut World, from: &[ServerId], lasts: Duration) {
    let to = world
        .servers()
        .into_iter()
        .filter(|id| !from.contains(id))
        .collect();
    world.inflict(Fault::Partition {
        from: from.into(),
        to,
        lasts,
        one_way: false,
        stalls: false,
    });
}

fn add_three(world: &mut World) {
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
}

/// The doomed three alone carry out the commands that `in_secret` gives, and then stop.
fn lose_after(world: &mut World, in_secret: impl FnOnce(&mut World)) {
    let until = world.now() + 5 * TIMEOUT;
    cut_off(world, &KEPT, 5 * TIMEOUT);
    in_secret(world);
    finish_commands(world);
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.run_for(until - world.now());
}

fn finish_commands(world: &mut World) {
    world.run_until(TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "a command waits".into())
    });
}

fn unsafe_recovery_and_repair(world: &mut World) {
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    add_three(world);
    finish_commands(world);
}

#[test]
fn a_third_removal_from_across_a_partition_stops_the_shards_until_the_loss_is_accepted() {
    let mut world = running(1);
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    cut_off(&mut world, &KEPT[..1], Duration::from_secs(20));
    // Each server allows two, and neither hears what the other was asked.
    for (id, asked) in LOST.into_iter().zip([KEPT[0], KEPT[1], KEPT[1]]) {
        world.command_once_at(asked, world.removal(id));
    }
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::Remove(id)));
    add_three(&mut world);
    world.push_reports(0, 1);
    world.run_for(Duration::from_secs(300));
    assert_eq!(world.directory().layout.removed, LOST.into());
    assert_eq!(world.acceptances(0), 1);

    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    world.run_until_whole(TIMEOUT);
    world.run_until_acked(TIMEOUT);
    world.audit();
}

#[test]
fn two_replicas_acknowledge_nothing_even_after_an_unsafe_recovery() {
    let mut world = running(1);
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    world.push_reports(0, 1);
    world.run_for(TIMEOUT);
    assert_eq!(world.acceptances(0), 1);

    world.inflict(Fault::Add(SiteId(1)));
    world.run_until_acked(TIMEOUT);
    world.audit();
}

/// The world objects to any nonce that it has seen before.
#[test]
fn nonces_that_only_the_lost_servers_knew_to_be_granted_are_not_granted_again() {
    for seed in 0..5 {
        let mut world = running(seed);
        let outage = Duration::from_secs(30);
        cut_off(&mut world, &KEPT, outage);
        world.run_for(Duration::from_secs(3));
        add_three(&mut world);
        world.run_for(Duration::from_secs(2));
        // Each new server seals an "already saved" from its range.
        world.inflict(Fault::Spray(0));
        world.run_for(Duration::from_millis(500));
        LOST.into_iter()
            .for_each(|id| world.inflict(Fault::CutPower(id)));
        world.run_for(outage);

        world.inflict(Fault::UnsafeRecovery(LOST.into()));
        world.run_until_whole(TIMEOUT);
        for id in world.servers() {
            world.inflict(Fault::Restart(id, OnDisk::Kept));
            world.run_until_whole(TIMEOUT);
            report(&mut world);
            world.inflict(Fault::Spray(0));
        }
        world.audit();
    }
}

/// The world objects to an ack under a key that a rekey ended over ten seconds before.
#[test]
fn a_key_that_only_the_lost_servers_knew_to_be_dead_stays_dead() {
    let mut world = running(1);
    cut_off(&mut world, &KEPT, TIMEOUT);
    world.inflict(Fault::Rekey);
    world.run_for(TIMEOUT - Duration::from_secs(1));
    assert!(world.has_done_all_commands());
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.run_for(Duration::from_secs(2));

    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    add_three(&mut world);
    world.run_until_whole(TIMEOUT);
    world.inflict(Fault::Spray(0));
    report(&mut world);
    world.audit();
}

/// A later handshake, which only the lost servers knew of, may have ended it.
#[test]
fn a_key_for_the_next_period_does_not_outlive_an_unsafe_recovery() {
    let period = Duration::from_secs(100);
    let mut world = running_as(
        1,
        Shape {
            rekey_period: period,
            ..Shape::calm(5, 1, 4)
        },
    );
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    unsafe_recovery_and_repair(&mut world);
    assert!(world.now() < period / 2);
    world.run_for(period);

    let hellos = world.hellos_sent();
    world.push_reports(0, 1);
    world.run_until_acked(TIMEOUT);
    assert!(world.hellos_sent() > hellos, "its ticket still worked");
    world.audit();
}

#[test]
fn reports_do_not_expire_by_an_age_that_only_the_lost_servers_knew_to_be_lifted() {
    let age = 10 * TIMEOUT;
    let mut world = running_as(
        1,
        Shape {
            retention: Some(age),
            ..Shape::calm(5, 1, 4)
        },
    );
    lose_after(&mut world, |world| {
        world.command(Request::Retain { age_s: None })
    });
    unsafe_recovery_and_repair(&mut world);

    world.run_for(age);
    world.audit();
    assert_eq!(world.expired(0), 0);
}

/// `unsafe-recover` cannot ask it to answer, since none of those that are left has heard of it.
#[test]
fn a_server_that_only_the_lost_knew_of_cannot_bring_their_directory_back() {
    let (mut world, stranger) = (running(1), ServerId(6));
    lose_after(&mut world, |world| {
        let with_stranger = KEPT.into_iter().map(|kept| Fault::Partition {
            from: vec![kept],
            to: vec![stranger],
            lasts: 5 * TIMEOUT,
            one_way: false,
            stalls: false,
        });
        with_stranger.for_each(|cut| world.inflict(cut));
        world.inflict(Fault::Add(SiteId(1)));
        // Enough versions that the repair does not overtake them.
        for days in 1..=40 {
            world.command(Request::Retain {
                age_s: Some(days * 24 * 3600),
            });
            finish_commands(world);
        }
        world.run_for(Duration::from_secs(3));
        world.inflict(Fault::CutPower(stranger));
    });
    unsafe_recovery_and_repair(&mut world);

    world.inflict(Fault::Restart(stranger, OnDisk::Kept));
    world.run_for(TIMEOUT);
    assert!(!world.directory().layout.members.contains_key(&stranger));
    report(&mut world);
    world.audit();
}

/// They are away for so long that the planner has named stand-ins, which never get anything.
#[test]
fn a_shard_that_has_lost_all_five_holds_up_no_other_and_no_rekey() {
    assert_eq!(
        give_up_the_first_shard(directory::Spread::Nearest),
        [0, 1, 2]
    );
}

#[test]
fn nor_does_it_under_the_default_spread() {
    assert!(give_up_the_first_shard(directory::Spread::default()).contains(&0));
}

/// Returns the shards that had the same five servers, which are just those that are given up.
fn give_up_the_first_shard(spread: directory::Spread) -> Vec<u64> {
    let shape = Shape {
        spread,
        ..Shape::calm(10, 1, 4)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(TIMEOUT);
    let mut doomed = world.directory().layout.shards.clone();
    let first = doomed[&wire::ShardId(0)].placement.holders.clone();
    doomed.retain(|_, it| it.placement.holders == first);
    let lost = Vec::from_iter(first);
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.run_for(15 * TIMEOUT);

    world.inflict(Fault::UnsafeRecovery(lost));
    finish_commands(&mut world);
    let given_up = &world.directory().layout.unsafe_recoveries.shards;
    assert!(given_up.keys().eq(doomed.keys()));
    for rekey in [Fault::Rekey, Fault::FreshRekey] {
        world.inflict(rekey);
        finish_commands(&mut world);
    }

    // Nor a name, though that concerns every prefix.
    let answer = world.answer_to(Request::Query(server::Query::find("van", true)));
    let given_up = directory::LayoutError::GivenUp(directory::LogId::Shard(wire::ShardId(0)));
    assert_eq!(answer.err(), Some(given_up.into()));
    let session = wire::SessionId::of_name(wire::Prefix(9), "van");
    let key = wire::Fingerprint(std::num::NonZeroU64::MAX);
    let (vehicles, by_admin) = (vec![(session, key, "van".parse().unwrap())], false);
    world.command(Request::Register { vehicles, by_admin });
    finish_commands(&mut world);
    Vec::from_iter(doomed.keys().map(|it| it.0))
}

/// The store is down at first, and the world objects to any erased report or revoked vehicle's ack.
#[test]
fn a_revocation_and_an_erasure_that_only_the_backup_has_are_repeated_before_anybody_is_served() {
    let mut world = running(8);
    world.set_archive(directory::Archive::new("lake".into(), 3600));
    world.run_for(Duration::from_secs(10));
    lose_after(&mut world, |world| {
        world.inflict(Fault::Revoke(0));
        world.erase(1);
        world.run_for(Duration::from_secs(40));
    });
    let down = wrenfield_simulation::StoreFault::Down;
    world.inflict(Fault::Store(down, Duration::from_secs(40)));
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    add_three(&mut world);
    [0, 2].into_iter().for_each(|it| world.push_reports(it, 1));
    world.run_for(Duration::from_secs(39));
    assert_eq!(world.acked(2), 1);

    world.run_for(TIMEOUT);

    assert_eq!([0, 2].map(|it| world.acked(it)), [1, 2]);
    assert_eq!(world.readable(1), [0u64; 0]);
}

fn backed_up(seed: u64) -> World {
    let mut world = running(seed);
    world.set_archive(directory::Archive::new("lake".into(), 3600));
    world.run_for(Duration::from_secs(10));
    world
}

#[test]
fn a_backup_under_a_key_that_a_fresh_rekey_has_ended_erases_nothing() {
    // The same seed gives the same keys, so this is what a thief could make.
    let mut thiefs = backed_up(8);
    thiefs.erase(1);
    thiefs.run_for(Duration::from_secs(20));
    let mut world = backed_up(8);
    world.inflict(Fault::FreshRekey);
    world.run_for(Duration::from_secs(20));
    lose_after(&mut world, |_| {});

    let folder = format!("group-{:016x}/backups", world.directory().group);
    let (theirs, ours) = (thiefs.store_at("lake"), world.store_at("lake"));
    for it in ours.list(&folder).unwrap() {
        ours.delete(&format!("{folder}/{}", it.name)).unwrap();
    }
    for it in theirs.list(&folder).unwrap() {
        let path = format!("{folder}/{}", it.name);
        let mut upload = ours.upload(&path);
        upload.write(&theirs.read_whole(&path).unwrap()).unwrap();
        upload.finish().unwrap();
    }
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    add_three(&mut world);
    world.run_for(TIMEOUT);

    assert_eq!(world.readable(1), [0]);
    report(&mut world);
}

#[test]
fn a_shard_that_was_down_during_a_fresh_rekey_still_repeats_the_erasures_of_its_backup() {
    let mut world = backed_up(8);
    lose_after(&mut world, |world| {
        world.erase(1);
        world.run_for(Duration::from_secs(40));
    });
    world.inflict(Fault::FreshRekey);
    world.run_for(Duration::from_secs(5));
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    add_three(&mut world);
    world.run_for(TIMEOUT);

    assert_ne!(world.directory().cure(), (0, 0));
    assert_eq!(world.readable(1), [0u64; 0]);
}

/// It could neither lead nor follow, so the recovery would never end.
#[test]
fn a_learner_that_is_ahead_of_the_voters_left_must_be_named_as_lost() {
    let (mut world, learner) = (running(1), ServerId(6));
    KEPT.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.run_for(Duration::from_secs(5));
    world.inflict(Fault::Add(SiteId(1)));
    world.inflict(Fault::Drain(LOST[0]));
    let is_learning = |it: &ReplicaState| it.applied.index > 0 && !it.voters.contains(&learner);
    world.run_until(TIMEOUT, |world| {
        let mut states = world
            .replica_reports()
            .remove(&learner)
            .into_iter()
            .flatten();
        (!states.any(|it| is_learning(&it))).then(|| "it has learnt nothing".into())
    });
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    KEPT.into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(10));

    let mut layout = world.directory().layout.clone();
    layout.removed.extend(LOST);
    let refusal = layout.give_up_the_emptied(&world.replica_reports());
    assert!(
        matches!(refusal, Err(LayoutError::AheadOfTheVoters(_, it)) if it == learner),
        "{refusal:?}"
    );

    world.inflict(Fault::CutPower(learner));
    world.inflict(Fault::UnsafeRecovery([&LOST[..], &[learner]].concat()));
    add_three(&mut world);
    finish_commands(&mut world);
    report(&mut world);
    world.audit();
}
