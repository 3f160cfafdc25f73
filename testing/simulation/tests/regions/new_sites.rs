//! A site that is added gets a root of its own. The world checks every nonce, so a prefix with two logs would fail.

use directory::{Phase, Placement, PrefixClaim, PrefixClaims};
use server::Answer;
use wire::{Prefix, SessionId, ShardId};
use wrenfield_simulation::OnDisk;

use super::*;

/// A root can be added for a site that has had one since the founding, which spares these tests more servers.
const SITE: SiteId = SiteId(1);

fn one_region(seed: u64) -> World {
    reporting(seed, &[2, 2, 2, 2, 2], &[])
}

fn enroll(world: &mut World, root: ShardId) -> usize {
    world.enroll(root, Duration::from_millis(200))
}

fn assert_is_served(world: &mut World, vehicle: usize) {
    let acked = world.acked(vehicle);
    world.run_until(seconds(20), |world| {
        (world.acked(vehicle) < acked + 5).then(|| "the new site's vehicle gets no acks".into())
    });
}

fn black_out(world: &mut World) {
    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
        world.inflict_after(seconds(1), Fault::Restart(id, OnDisk::Kept));
    }
}

/// One that does not hold `root`, nor the control group unless those two take up every server.
fn outsider(world: &World, root: ShardId) -> ServerId {
    let [of_root, of_control] = [LogId::Shard(root), LogId::Control].map(|log| world.holders(log));
    let servers = world.servers().into_iter().rev();
    let outsiders = servers.filter(|id| !of_root.contains(id));
    outsiders.min_by_key(|id| of_control.contains(id)).unwrap()
}

#[test]
fn a_new_region_gets_a_root_that_serves_it_while_the_old_one_is_down_and_can_split() {
    let mut world = reporting(1, &[2, 2, 1], &["eu", "eu", "eu", "us", "us", "us"]);
    let eu = world.servers();
    for site in [4, 4, 5, 5] {
        world.inflict(Fault::Add(SiteId(site)));
    }
    world.run_until_whole(TIMEOUT);
    let refusal = world.answer_to(Request::AddRoot { site: SiteId(4) }).err();
    assert_eq!(
        refusal,
        Some(LayoutError::NoPlaceForShard(region("us")).into())
    );

    world.inflict(Fault::Add(SiteId(6)));
    world.run_until_whole(TIMEOUT);
    let root = world.add_root(SiteId(4));
    assert_eq!(world.directory().layout.roots_near(SiteId(5)), [root]);
    let vehicle = enroll(&mut world, root);
    assert_is_served(&mut world, vehicle);

    // A server that restarts needs new nonces, and only the new root can grant them.
    let us = Vec::from_iter(world.servers().into_iter().filter(|id| !eu.contains(id)));
    eu.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    for &id in &us {
        world.inflict(Fault::Kill(id));
        world.inflict(Fault::Restart(id, OnDisk::Kept));
        world.run_for(seconds(4));
    }
    assert_is_served(&mut world, vehicle);
    eu.iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.split(root);
    assert_heals(&mut world);
}

#[test]
fn a_root_is_added_through_a_blackout_at_any_step() {
    for step in 0..4 {
        let mut world = one_region(10 + step);
        let black_out_at = |world: &mut World, now| {
            if now == step {
                black_out(world);
            }
        };
        world.command(Request::AddRoot { site: SITE });
        while world.directory().layout.added_roots().next().is_none() {
            world.run_for(Duration::from_millis(1));
        }
        black_out_at(&mut world, 0);
        let claim = world.start_root(SITE);
        black_out_at(&mut world, 1);
        let confirmed = world.publish_claim(claim);
        black_out_at(&mut world, 2);
        world.publish_claim(confirmed);
        let vehicle = enroll(&mut world, claim.prefix.root());
        black_out_at(&mut world, 3);
        assert_is_served(&mut world, vehicle);
        assert_heals(&mut world);
    }
}

#[test]
fn a_root_that_is_never_claimed_holds_up_no_rekey_and_is_dropped_and_its_prefix_never_returns() {
    let mut world = one_region(2);
    let claim = world.start_root(SITE);
    let root = claim.prefix.root();
    world.inflict(Fault::Rekey);
    world.run_until_whole(seconds(10));
    world.run_for(seconds(65));
    assert_eq!(world.directory().layout.phase(root), None);
    assert!(!world.shards_on_disks().contains(&root));
    let late = world.answer_to(Request::ClaimPrefix(world.sign_claim(claim)));
    assert_eq!(late.err(), Some(LayoutError::RootGone(root).into()));
    assert!(world.add_root(SITE) > root);
}

/// Returns the root, and one of its servers, which is stopped before the log can begin.
fn list_a_root_that_cannot_begin(world: &mut World) -> (ShardId, ServerId) {
    world.command(Request::AddRoot { site: SITE });
    while world.directory().layout.added_roots().next().is_none() {
        world.run_for(Duration::from_millis(1));
    }
    world.forget_commands();
    let (root, _) = world.directory().layout.added_roots().next().unwrap();
    let absent = *world.holders(LogId::Shard(root)).last().unwrap();
    world.inflict(Fault::Kill(absent));
    (root, absent)
}

#[test]
fn a_root_whose_log_never_begins_holds_up_no_rekey() {
    let mut world = one_region(8);
    let (root, absent) = list_a_root_that_cannot_begin(&mut world);
    world.inflict(Fault::Rekey);
    world.inflict(Fault::FreshRekey);
    world.run_until(seconds(10), |world| {
        (!world.has_done_all_commands()).then(|| "a rekey waits".into())
    });
    assert_eq!(world.directory().layout.phase(root), Some(Phase::Pending));
    world.inflict(Fault::Restart(absent, OnDisk::Kept));
    assert_heals(&mut world);
}

/// Rekeys would wait for that one, and `recover` is itself a rekey.
#[test]
fn recover_forgets_a_root_whose_log_never_began_and_that_a_thief_calls_open() {
    let mut world = one_region(8);
    let (root, absent) = list_a_root_that_cannot_begin(&mut world);
    world.steal(outsider(&world, root), |directory| {
        directory.version += 1000;
        directory.layout.shards.get_mut(&root).unwrap().phase = Phase::Open;
    });
    world.inflict(Fault::Restart(absent, OnDisk::Kept));
    world.run_for(seconds(5));
    assert_eq!(world.directory().layout.phase(root), Some(Phase::Open));
    world.recover();
    assert_heals(&mut world);
    assert_eq!(world.directory().layout.phase(root), None);
}

#[test]
fn a_root_serves_only_once_its_claim_is_confirmed_whatever_a_thief_lists() {
    let mut world = one_region(3);
    let claim = world.start_root(SITE);
    let root = claim.prefix.root();
    let confirmed = world.publish_claim(claim);
    world.steal(outsider(&world, root), |directory| {
        directory.version += 1000;
        directory.layout.shards.get_mut(&root).unwrap().phase = Phase::Open;
    });
    world.run_for(seconds(3));
    let vehicle = enroll(&mut world, root);
    world.run_for(seconds(8));
    assert_eq!(world.directory().layout.phase(root), Some(Phase::Open));
    assert_eq!(world.acked(vehicle), 0);

    world.publish_claim(confirmed);
    assert_is_served(&mut world, vehicle);
}

#[test]
fn a_thief_cannot_begin_a_second_log_for_a_prefix_or_hide_the_root_and_recovery_keeps_it() {
    for is_hidden in [false, true] {
        let mut world = one_region(4);
        let root = world.add_root(SITE);
        let vehicle = enroll(&mut world, root);
        assert_is_served(&mut world, vehicle);
        let (thief, holders) = (outsider(&world, root), world.holders(LogId::Shard(root)));
        let others = Vec::from_iter(
            world
                .servers()
                .into_iter()
                .filter(|id| !holders.contains(id)),
        );
        world.steal(thief, |directory| {
            (directory.version, directory.signed.prefixes) =
                (directory.version + 1000, Default::default());
            let shard = directory.layout.shards.get_mut(&root).unwrap();
            let target = others.try_into().unwrap();
            shard.phase = Phase::Pending;
            shard.placement = Placement {
                initial_voters: target,
                target,
                holders: target.into(),
                ..shard.placement
            };
            if is_hidden {
                directory.layout.shards.remove(&root);
            }
        });
        world.run_for(seconds(8));
        assert_is_served(&mut world, vehicle);
        world.recover();
        assert_heals(&mut world);
        assert_is_served(&mut world, vehicle);
    }
}

#[test]
fn an_added_root_goes_on_after_an_unsafe_recovery() {
    let mut world = one_region(5);
    let root = world.add_root(SITE);
    let vehicle = enroll(&mut world, root);
    assert_is_served(&mut world, vehicle);
    world.is_reporting = false;
    world.run_until_acked(seconds(10));
    world.run_for(seconds(2));
    let lost = world.holders(LogId::Shard(root))[..3].to_vec();
    lost.iter()
        .for_each(|&id| world.inflict(Fault::Abandon(id)));
    world.run_for(seconds(3));
    world.inflict(Fault::UnsafeRecovery(lost));
    world.run_for(seconds(10));
    world.is_reporting = true;
    assert_is_served(&mut world, vehicle);
}

/// Adds a root while `stale` hears nothing, and runs until just before it hears again. It keeps running, since a server
/// that has just started takes no command at all.
fn add_root_unheard_by(world: &mut World, stale: ServerId) -> (ShardId, usize) {
    let (began, lasts) = (world.now(), seconds(30));
    let others = Vec::from_iter(world.servers().into_iter().filter(|&id| id != stale));
    world.inflict(Fault::Partition {
        from: others,
        to: vec![stale],
        lasts,
        one_way: false,
        stalls: false,
    });
    world.run_for(seconds(5));
    let root = world.add_root(SITE);
    let vehicle = enroll(world, root);
    assert_is_served(world, vehicle);
    world.run_for(began + lasts - world.now() - Duration::from_millis(1));
    (root, vehicle)
}

#[test]
fn a_server_that_has_not_heard_of_a_root_cannot_finish_a_rekey() {
    let (mut world, stale) = (one_region(6), ServerId(10));
    let (root, _) = add_root_unheard_by(&mut world, stale);

    let answer = world.answer_at(stale, Request::Rekey { id: 1 });
    assert_eq!(answer.err(), Some(Refusal::Unavailable(LogId::Shard(root))));
    world.run_for(seconds(2));
    let answer = world.answer_at(stale, Request::Rekey { id: 1 });
    assert!(matches!(answer, Ok(Answer::WaitingFor(logs)) if logs.is_empty()));
}

#[test]
fn a_server_that_has_not_heard_of_a_root_does_not_disown_its_vehicles() {
    let (mut world, stale) = (one_region(8), ServerId(10));
    let (root, vehicle) = add_root_unheard_by(&mut world, stale);

    let revoke = |session| Request::Revoke { session };
    let answer = world.answer_at(stale, revoke(world.session_of(vehicle)));
    assert!(
        matches!(answer, Err(Refusal::Unavailable(_))),
        "{:?}",
        answer.err()
    );

    let foreign = SessionId::new(Prefix(root.prefix().0 + 1), 0);
    assert_eq!(
        world.answer_to(revoke(foreign)).err(),
        Some(Refusal::NoSuchShard(foreign))
    );
}

#[test]
fn an_old_copy_of_the_authority_cannot_confirm_a_prefix_for_a_second_log() {
    let mut world = one_region(7);
    let first = world.start_root(SITE);
    let second = PrefixClaim {
        log_number: !first.log_number,
        ..first
    };
    let holding = |claims: &[PrefixClaim], servers| {
        vec![PrefixClaims::from_iter(claims.iter().map(|&it| world.sign_claim(it))); servers]
    };
    assert_eq!(first.confirm(&holding(&[first], 6), 9), None);
    assert!(first.confirm(&holding(&[first], 7), 9).is_some());
    // Two servers never heard of the first, and four more lie.
    let seen = [holding(&[second], 6), holding(&[first, second], 1)].concat();
    assert_eq!(second.confirm(&seen, 9), None);
}

#[test]
fn a_root_that_is_claimed_and_never_confirmed_holds_up_no_rekey_or_retirement() {
    let mut world = one_region(9);
    let claim = world.start_root(SITE);
    let confirmed = world.publish_claim(claim);
    world.run_for(seconds(65));
    world.inflict(Fault::Rekey);
    for id in &claim.initial_voters[1..4] {
        world.inflict(Fault::Retire(*id));
    }
    world.run_until_whole(TIMEOUT);

    world.publish_claim(confirmed);
    let vehicle = enroll(&mut world, claim.prefix.root());
    assert_is_served(&mut world, vehicle);
    assert_heals(&mut world);
}

#[test]
fn a_root_that_the_directory_leaves_out_keeps_its_reports() {
    let mut world = one_region(1);
    let root = world.add_root(SITE);
    let vehicle = enroll(&mut world, root);
    world.forget_last_reader();
    assert_is_served(&mut world, vehicle);
    let holders = |world: &World| {
        let replicas = world.replica_reports().into_values().flatten();
        replicas
            .filter(|it| it.log == LogId::Shard(root) && it.applied.index > 0)
            .count()
    };

    let mut roll = world.plan_roll(&Default::default()).unwrap();
    if let Request::FreshRekey { signed, .. } = &mut roll {
        signed.prefixes = PrefixClaims::default();
    }
    world.command(roll);
    world.run_for(seconds(5));
    world.forget_commands();
    world.recover();
    world.run_for(seconds(15));
    assert!(world.directory().has_dropped_root(root));
    assert_eq!(holders(&world), 5);
    black_out(&mut world);
    world.run_for(seconds(20));
    assert_eq!(holders(&world), 5);
}

/// Bug 3621. Three of a region's five servers go on by themselves, and hear nothing more of a root that is added there.
#[test]
fn a_regions_list_of_roots_is_whole_or_refused_though_its_servers_have_missed_a_new_one() {
    for has_the_claim_reached_them in [false, true] {
        let mut world = two_regions(9);
        let layout = world.directory().layout.clone();
        let of_control = layout.region_of_server(world.holders(LogId::Control)[0]);
        let is_ours = |id: &ServerId| layout.region_of_server(*id) != of_control;
        let ours = Vec::from_iter(world.servers().into_iter().filter(is_ours));
        let is_reached = |it: &ShardId| is_ours(&world.holders(LogId::Shard(*it))[0]);
        let reached = Vec::from_iter(layout.roots().filter(is_reached));
        let site = layout.members[&ours[0]].site;
        let claim = world.start_root(site);
        let root = claim.prefix.root();
        if has_the_claim_reached_them {
            world.publish_claim(claim);
            world.run_for(seconds(2));
        }
        let (stale, others) = (world.servers().into_iter()).partition(|it| ours[..3].contains(it));
        world.inflict(Fault::Partition {
            from: stale,
            to: others,
            lasts: seconds(25),
            one_way: false,
            stalls: false,
        });
        world.want_root(site);
        world.run_for(seconds(12));

        let is_open = |world: &World| world.directory().layout.roots().any(|it| it == root);
        let was_open = is_open(&world);
        let list =
            |world: &mut World| world.answer_at(ours[0], Request::RootsBeside(reached.clone()));
        match list(&mut world) {
            Ok(Answer::Roots(roots)) => assert!(!was_open || roots.contains(&root), "{roots:?}"),
            other => assert!(was_open, "{:?}", other.err()),
        }
        assert_eq!(was_open, has_the_claim_reached_them);

        // Once they have heard of it, they need no other region.
        world.run_until(TIMEOUT, |world| {
            (!is_open(world)).then(|| "it is not open".into())
        });
        assert_heals(&mut world);
        let dark = world.servers().into_iter().filter(|it| !ours.contains(it));
        dark.for_each(|id| world.inflict(Fault::Kill(id)));
        world.run_for(seconds(5));
        let mut reached = reached.clone();
        reached.push(root);
        let answer = world.answer_at(ours[0], Request::RootsBeside(reached));
        assert!(matches!(answer, Ok(Answer::Roots(it)) if it.contains(&root)));
    }
}
