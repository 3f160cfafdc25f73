//! What only a backup has of revocations and replaced keys outlasts an unsafe recovery, whatever happens meanwhile.

use std::time::Duration;

use directory::{Archive, ServerId, SiteId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use server::{Answer, Query, Request, Summary};
use wire::Fingerprint;
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, StoreFault, World};

const LOST: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];
const KEPT: [ServerId; 2] = [ServerId(4), ServerId(5)];
const TIMEOUT: Duration = Duration::from_secs(120);
const OUTAGE: Duration = Duration::from_secs(60);

fn backed_up() -> World {
    backed_up_from(8)
}

fn backed_up_from(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(5, 1, 4));
    world.run_until_whole(TIMEOUT);
    // Cursors from the lost entries are refused.
    world.is_reading = false;
    world.command(world.registration(0..4, true));
    world.set_archive(Archive::new("lake".into(), 3600));
    world.run_for(Duration::from_secs(10));
    world
}

/// The store is away for [`OUTAGE`] from the recovery on. This returns halfway through that.
fn lose_after(world: &mut World, in_secret: impl FnOnce(&mut World)) {
    KEPT.into_iter()
        .for_each(|id| world.inflict(Fault::Kill(id)));
    in_secret(world);
    world.run_until_commands_are_done();
    world.run_for(Duration::from_secs(15));
    LOST.into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    KEPT.into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(5));
    world.inflict(Fault::Store(StoreFault::Down, OUTAGE));
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    world.run_for(OUTAGE / 2);
}

fn heal(world: &mut World) {
    world.run_for(OUTAGE);
    world.run_until_commands_are_done();
    world.push_reports(3, 1);
    world.run_until_acked(TIMEOUT);
}

fn replace_key(world: &mut World, vehicle: usize) {
    world.command(Request::ReplaceKey {
        session: world.session_of(vehicle),
        public_key: Fingerprint(std::num::NonZeroU64::MAX),
    });
}

fn summary(world: &mut World, vehicle: usize) -> Summary {
    let (session, by_admin) = (world.session_of(vehicle), true);
    match world.answer_to(Request::Query(Query::Summary { session, by_admin })) {
        Ok(Answer::Summary(Some(summary))) => summary,
        other => panic!("the summary of {session} is {other:?}"),
    }
}

fn end_two_keys(world: &mut World) {
    world.inflict(Fault::Revoke(0));
    replace_key(world, 1);
}

fn assert_both_have_ended(world: &mut World) {
    assert!(summary(world, 0).revoked);
    assert_eq!(summary(world, 1).key_replacements, 1);
}

#[test]
fn a_shard_that_splits_before_its_store_is_back_hands_its_endings_to_its_children() {
    let mut world = backed_up();
    let parents = [0, 1].map(|it| world.shard_of(it));
    lose_after(&mut world, end_two_keys);
    parents.into_iter().for_each(|it| world.split(it));
    heal(&mut world);

    assert_eq!(
        parents.map(|it| world.step_of(it)),
        [Some(SplitStep::Done); 2]
    );
    assert_both_have_ended(&mut world);
}

#[test]
fn a_revocation_after_the_recovery_outlasts_an_earlier_new_key_in_the_backup() {
    let mut world = backed_up();
    lose_after(&mut world, |world| replace_key(world, 0));
    world.inflict(Fault::Revoke(0));
    heal(&mut world);

    let van = summary(&mut world, 0);
    assert_eq!((van.revoked, van.key_replacements), (true, 1));
}

#[test]
fn a_revoked_credential_and_a_blocked_name_come_back_from_the_backups() {
    let mut world = backed_up();
    lose_after(&mut world, |world| {
        let record = directory::Credential {
            holder: directory::Identity::Reader("billing".into()),
            serial: 0,
            key: wire::RootKey::from_seed(&[7; 32]).public(),
            root: 0,
            revoked: true,
            limits: None,
        };
        world.command(Request::Credentials(vec![world.sign(record)].into()));
        world.command(Request::BlockName { within_prefix: 77 });
    });
    assert_eq!(world.directory().signed.credentials.iter().count(), 0);
    heal(&mut world);

    assert!(
        world
            .directory()
            .signed
            .credentials
            .iter()
            .any(|it| it.revoked)
    );
    assert!(world.directory().blocked_names.contains(77));
}

#[test]
fn a_store_that_only_the_lost_servers_knew_to_be_left_is_still_a_leftover() {
    let mut world = backed_up();
    let left = directory::Leftover::Store("lake".into());
    lose_after(&mut world, |world| {
        world.set_archive(Archive {
            paused: true,
            ..Archive::new("lake".into(), 3600)
        });
        world.run_until_commands_are_done();
        world.command(Request::SetArchive {
            wanted: None,
            if_epoch: None,
        });
        world.run_until_commands_are_done();
        world.set_archive(Archive::new("lake".into(), 3600));
    });
    assert!(!world.directory().leftovers().contains(&left));
    heal(&mut world);

    assert!(world.directory().leftovers().contains(&left));
}

/// The children are on two more servers, of which those that are left have never heard either.
#[test]
fn endings_in_the_children_of_a_split_that_was_lost_are_repeated_in_their_parent() {
    let (mut world, strangers) = (backed_up(), [ServerId(6), ServerId(7)]);
    let parents = [0, 1].map(|it| world.shard_of(it));
    lose_after(&mut world, |world| {
        (4..=5).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        world.run_for(OUTAGE);
        parents.into_iter().for_each(|it| world.split(it));
        world.run_until_commands_are_done();
        end_two_keys(world);
        world.run_for(Duration::from_secs(15));
        strangers
            .into_iter()
            .for_each(|id| world.inflict(Fault::CutPower(id)));
    });
    heal(&mut world);

    assert_both_have_ended(&mut world);
}

/// Whether each of three vehicles should be revoked, and how many new keys it has had.
type Model = [(bool, u8); 3];

/// Gives at most one command for each vehicle, and may split a shard.
fn end_some(world: &mut World, model: &mut Model, rng: &mut ChaCha8Rng, may_split: bool) {
    for (vehicle, (revoked, keys)) in model.iter_mut().enumerate() {
        let session = world.session_of(vehicle);
        match rng.random_range(0..3) {
            0 => {
                *revoked = true;
                world.inflict(Fault::Revoke(vehicle));
            }
            1 => {
                (*revoked, *keys) = (false, *keys + 1);
                let public_key = Fingerprint(rng.random());
                world.command(Request::ReplaceKey {
                    session,
                    public_key,
                });
            }
            _ => {}
        }
        if may_split && rng.random_bool(0.3) {
            world.split(world.shard_of(vehicle));
        }
    }
}

#[test]
fn the_last_ending_that_succeeded_stands_through_a_recovery_splits_restarts_and_a_restore() {
    for seed in 0..12 {
        let (mut world, mut model) = (backed_up_from(seed), Model::default());
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let check = |world: &mut World, model: Model, when| {
            let seen = [0, 1, 2].map(|it| summary(world, it));
            let seen = seen.map(|it| (it.revoked, it.key_replacements));
            assert_eq!(seen, model, "seed {seed}, {when}");
        };
        end_some(&mut world, &mut model, rng, true);
        world.run_until_commands_are_done();
        world.run_until_whole(TIMEOUT);
        lose_after(&mut world, |world| {
            for _ in 0..2 {
                end_some(world, &mut model, rng, false);
                world.run_until_commands_are_done();
            }
        });
        end_some(&mut world, &mut model, rng, true);
        // At about the time when the store comes back.
        let id = ServerId(rng.random_range(4..=8));
        let after = OUTAGE / 2 + Duration::from_millis(rng.random_range(0..2500));
        world.inflict_after(after, Fault::Kill(id));
        world.inflict_after(after + OUTAGE / 10, Fault::Restart(id, OnDisk::Kept));
        heal(&mut world);
        check(&mut world, model, "after the recovery");

        end_some(&mut world, &mut model, rng, true);
        heal(&mut world);
        let new = world.restore_from(world.backups());
        world.start_new_group(new);
        world.run_until_whole(TIMEOUT);
        check(&mut world, model, "after the restore");
    }
}
