//! A stolen server says what it likes for a few seconds. The root key then restores service, and no
//! acknowledged report is lost.

use std::time::Duration;

use directory::{Directory, LogId, LogPosition, Placement, Quota, Retention, ServerId, SiteId};
use keys::{GroupSecret, GroupTime, HandshakeSeed, Seeds};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use wire::RootKey;
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const THIEF: ServerId = ServerId(10);
const TIMEOUT: Duration = Duration::from_secs(120);
const YEAR: Duration = Duration::from_secs(365 * 86_400);

type Lie = fn(&mut Directory);

/// Each is refused outright, whatever its version.
const FORGERIES: [Lie; 12] = [
    |it| it.version = u64::MAX,
    |it| it.root = RootKey::from_seed(&[6; 32]).public(),
    |it| it.schedule.period_ms = 1,
    |it| it.flush_bytes = 1,
    |it| it.seeds = seeds_of_the_thief(it, 255, it.schedule.founded),
    |it| it.layout.unsafe_recoveries.count = u8::MAX,
    |it| each_log(it, |log| log.revision = u32::MAX),
    |it| each_log(it, |log| log.target = [ServerId(99); 5]),
    |it| drop(it.layout.shards.pop_last()),
    |it| add_a_root(it, [0; 5]),
    |it| add_a_root(it, [1, 1, 3, 5, 7]),
    |it| {
        let member = it.layout.members[&THIEF].clone();
        it.layout.members.insert(ServerId(0), member);
    },
];

/// Each could have come from an honest control group, and so spreads.
const LIES: [Lie; 10] = [
    |it| it.version = Directory::first_version_of(1) - 1,
    |it| it.layout.removed.extend((1..=3).map(ServerId)),
    |it| it.layout.removed.extend((1..=7).map(ServerId)),
    |it| {
        it.layout
            .members
            .values_mut()
            .for_each(|member| member.draining = true)
    },
    |it| {
        each_log(it, |log| {
            log.settled_at = LogPosition {
                generation: u32::MAX,
                term: u64::MAX,
                index: u64::MAX,
            }
        })
    },
    |it| each_log(it, |log| log.revision = Directory::first_revision_of(1) - 1),
    // Every log is said to be on the five servers that do not hold it.
    |it| {
        each_log(it, |log| {
            log.holders = (1..=10)
                .map(ServerId)
                .filter(|id| !log.initial_voters.contains(id))
                .collect();
            log.target = Vec::from_iter(log.holders.iter().copied())
                .try_into()
                .unwrap();
        })
    },
    |it| {
        it.seeds = Seeds::new(
            it.seeds.handshake().clone(),
            &it.schedule,
            GroupTime(u64::MAX),
            &mut rng(),
        )
    },
    // Servers recall the time from the oldest seed.
    |it| {
        it.seeds = Seeds::new(
            it.seeds.handshake().clone(),
            &it.schedule,
            it.schedule.founded + YEAR * 40,
            &mut rng(),
        )
    },
    |it| {
        let mut retention = Retention::new(0);
        (retention.expire_before.0, retention.dated_before.0) = (u64::MAX, u64::MAX);
        (it.retention, it.quota) = (
            Some(retention),
            Quota {
                reports_per_s: 1.try_into().unwrap(),
                ..it.quota
            },
        );
    },
];

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

fn each_log(directory: &mut Directory, change: impl Fn(&mut Placement)) {
    directory
        .layout
        .shards
        .values_mut()
        .map(|it| &mut it.placement)
        .chain([&mut directory.layout.control])
        .for_each(change);
}

fn add_a_root(directory: &mut Directory, initial_voters: [u16; 5]) {
    let (layout, prefix) = (&mut directory.layout, wire::Prefix(100));
    let placement = Placement {
        initial_voters: initial_voters.map(ServerId),
        ..layout.shards[&wire::ShardId(0)].placement.clone()
    };
    layout
        .shards
        .insert(prefix.root(), directory::Shard::root(prefix, placement));
    layout.last_serials.insert(prefix, 0);
}

fn seeds_of_the_thief(directory: &Directory, series: u16, time: GroupTime) -> Seeds {
    let (secret, root) = (
        GroupSecret::random(&mut rng()),
        RootKey::from_seed(&[6; 32]),
    );
    let id = wire::KeyId {
        series,
        date: u32::MAX,
    };
    Seeds::new(
        HandshakeSeed::new(id, &secret, &root, directory.successor, &mut rng()),
        &directory.schedule,
        time,
        &mut rng(),
    )
}

/// Old enough that its servers will delete a replica that they no longer need.
fn running(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(5, 2, 6));
    world.run_until_whole(TIMEOUT);
    report(&mut world);
    world.run_for(Duration::from_secs(12));
    world
}

fn report(world: &mut World) {
    (0..6).for_each(|vehicle| world.push_reports(vehicle, 2));
    world.run_until_acked(TIMEOUT);
}

fn steal(world: &mut World, lies: &[Lie]) {
    world.steal(THIEF, |directory| {
        directory.version += 1000;
        lies.iter().for_each(|lie| lie(directory));
    });
    world.run_for(Duration::from_secs(4));
    world.inflict(Fault::Kill(THIEF));
}

fn assert_serves_through_a_blackout(world: &mut World) {
    for _ in 0..2 {
        world.run_until_whole(TIMEOUT);
        report(world);
        world.audit();
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    }
}

#[test]
fn a_forged_directory_is_refused_and_a_fresh_rekey_is_all_that_is_needed() {
    for (nth, forgery) in FORGERIES.into_iter().enumerate() {
        let mut world = running(nth as u64);
        steal(&mut world, &[forgery]);
        let mut forged = world.directory().clone();
        forgery(&mut forged);
        assert!(
            forged != *world.directory() && world.directory().layout.shards.len() == 10,
            "forgery {nth} spread"
        );

        world.inflict(Fault::Remove(THIEF));
        world.inflict(Fault::FreshRekey);
        assert_serves_through_a_blackout(&mut world);
    }
}

#[test]
fn recovery_undoes_any_lie_and_any_mixture_even_after_the_control_group_has_adopted_it() {
    for seed in 0..3 * LIES.len() {
        let lies = match LIES.get(seed) {
            Some(lie) => vec![*lie],
            None => LIES
                .choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed as u64), 3)
                .copied()
                .collect(),
        };
        println!("seed {seed}");
        let mut world = running(seed as u64);
        steal(&mut world, &lies);
        assert!(
            world.directory().version > 1000,
            "it did not spread, so this shows nothing"
        );
        if seed % 2 == 1 {
            let control = world.directory().layout.control.initial_voters;
            control
                .into_iter()
                .take(2)
                .filter(|id| *id != THIEF)
                .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        }
        world.run_for(Duration::from_secs(20));

        world.recover();
        assert_serves_through_a_blackout(&mut world);
    }
}

#[test]
fn no_clock_can_take_group_time_to_where_a_fresh_rekey_leaves_no_room() {
    for years in [49, 560] {
        let mut world = running(1);
        world.inflict(Fault::ClockLeap(THIEF, YEAR * years));
        world.run_for(Duration::from_secs(4));
        assert_a_fresh_rekey_cures_the_clock_of(THIEF, &mut world);
    }
}

/// Positions never fall, so a shard that took one which no clock will reach would never finish that millisecond.
#[test]
fn no_leader_can_take_its_shard_to_a_position_that_group_time_will_not_reach() {
    for years in [49, 50, 51, 560] {
        println!("{years} years");
        let mut world = running(1);
        let thief = world
            .status_of(LogId::Shard(world.session_of(0).prefix().root()))
            .seen_by;
        world.inflict(Fault::ClockLeap(thief, YEAR * years));
        world.push_reports(0, 2);
        world.run_for(Duration::from_secs(4));
        assert_a_fresh_rekey_cures_the_clock_of(thief, &mut world);
    }
}

fn assert_a_fresh_rekey_cures_the_clock_of(thief: ServerId, world: &mut World) {
    world.inflict(Fault::Kill(thief));
    world.inflict(Fault::Remove(thief));
    world.inflict(Fault::FreshRekey);
    assert_serves_through_a_blackout(world);

    world.run_until_whole(TIMEOUT);
    let before = world.status().time.unwrap();
    world.run_for(TIMEOUT);
    assert!(
        world.status().time.unwrap().since(before) >= TIMEOUT,
        "time stands still, so no key ends"
    );
}

/// Any vehicle is told the new series' signed key, and a server on an empty disk knows of no removal.
#[test]
fn a_removed_thief_cannot_undo_the_cure_through_a_server_that_starts_empty() {
    let in_the_new_series: Lie = |it| it.version = Directory::first_version_of(2) - 1;
    let in_the_old_series: Lie = |it| {
        (it.signed, it.version) = (Default::default(), 1000);
        it.layout.removed.insert(ServerId(2));
    };
    for lie in [in_the_new_series, in_the_old_series] {
        let mut world = running(1);
        let (old_seeds, empty) = (world.directory().seeds.clone(), ServerId(11));
        world.inflict(Fault::Kill(THIEF));
        world.inflict(Fault::Remove(THIEF));
        world.inflict(Fault::FreshRekey);
        world.run_until_whole(TIMEOUT);

        let (to, lasts) = (world.servers(), Duration::from_secs(4));
        world.inflict(Fault::Partition {
            from: vec![empty],
            to,
            lasts,
            one_way: false,
            stalls: false,
        });
        world.inflict(Fault::Add(SiteId(1)));
        world.steal(THIEF, |directory| {
            directory.seeds = old_seeds;
            directory.layout.removed.clear();
            lie(directory);
        });
        world.run_for(lasts);
        world.inflict(Fault::Kill(THIEF));

        assert_serves_through_a_blackout(&mut world);
        assert_eq!(world.directory().layout.removed, [THIEF].into());
        assert!(world.directory().version < Directory::first_version_of(1) + 1000);
    }
}

#[test]
fn a_new_series_waits_until_its_secret_would_survive_a_power_cut() {
    for after_ms in (0..5000).step_by(500) {
        let mut world = running(after_ms);
        world.delay_saving_directories(Duration::from_secs(2));
        world.inflict(Fault::FreshRekey);
        world.run_for(Duration::from_millis(after_ms));
        // The operator's machine is in the same blackout, and does not repeat the command.
        world.forget_commands();
        for id in world.servers() {
            world.inflict(Fault::CutPower(id));
            world.inflict(Fault::Restart(id, OnDisk::Kept));
        }
        world.run_until_whole(TIMEOUT);
        report(&mut world);
    }
}

#[test]
fn a_server_that_has_a_certificate_but_was_never_added_learns_nothing() {
    let mut world = running(1);
    world.inflict(Fault::Add(SiteId(1)));
    world.forget_commands();

    world.run_for(Duration::from_secs(20));

    assert_eq!(world.directory().layout.members.len(), 10);
    assert_eq!(world.oldest_directory_version(), 0);
}

/// Its log has the new series, and it is elected while every copy of the directory is lost on its way.
#[test]
fn a_leader_that_has_missed_rolls_of_the_root_does_not_take_its_shard_back_to_an_old_series() {
    for rolls in 1..=3 {
        let mut world = World::new(1, Shape::calm(5, 1, 6));
        world.run_until_whole(TIMEOUT);
        report(&mut world);
        let log = LogId::Shard(world.session_of(0).prefix().root());
        let behind = world.initial_voters_of(0)[0];
        world.withhold_rolls_from(Some(behind));
        world.inflict(Fault::Kill(behind));
        for _ in 0..rolls {
            world.roll_root();
            world.run_until(TIMEOUT, |world| {
                (!world.has_done_all_commands()).then(|| "it has yet to roll".into())
            });
        }
        let rolled = world.status_of(log).epoch;
        assert!(rolled.is_some());

        world.inflict(Fault::Restart(behind, OnDisk::Kept));
        world.run_for(TIMEOUT);
        assert_eq!(world.status_of(log).seen_by, behind);
        world.withhold_rolls_from(None);
        world.run_until_whole(TIMEOUT);
        assert_eq!(world.status_of(log).epoch, rolled, "after {rolls} rolls");
    }
}

/// No log can move without passing its ceiling, so each plan makes the control leader's draft invalid.
#[test]
fn a_draft_that_is_invalid_is_counted_and_stops_neither_seeds_nor_other_changes() {
    let shape = Shape {
        seed_period: Duration::from_secs(2),
        ..Shape::calm(5, 2, 6)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(TIMEOUT);
    steal(
        &mut world,
        &[|it| each_log(it, |log| log.revision = Directory::first_revision_of(1) - 1)],
    );
    // The next leader drafts from the lie.
    let leader = world.directory().layout.control.target[0];
    world.inflict(Fault::Restart(leader, OnDisk::Kept));
    world.run_for(Duration::from_secs(5));
    world.inflict(Fault::Remove(THIEF));
    world.run_for(Duration::from_secs(10));
    let keys_until = |it: &Directory| it.seeds.last_until(&it.schedule);
    let before = keys_until(world.directory());

    world.retain(YEAR);
    // Seeds are minted about 75 s' worth at a time.
    world.run_for(Duration::from_secs(90));

    assert!(keys_until(world.directory()) > before);
    assert!(world.directory().retention.is_some());
    let invalid = server::Dropped::InvalidDirectory;
    assert!(world.count(|it| it.dropped.get(&invalid).copied().unwrap_or(0)) > 0);
    world.inflict(Fault::FreshRekey);
    world.run_until_whole(TIMEOUT);
}
