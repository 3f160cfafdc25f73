//! Whatever is lost, a restore accounts for every acknowledged report: the new group has it, or it is written out, or no
//! source has it and its loss is named.

use std::{collections::BTreeSet, time::Duration};

use directory::Archive;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use server::ReportKey;
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, World};

const VEHICLES: usize = 6;
const ERASED: usize = 1;
const TIMEOUT: Duration = Duration::from_secs(180);

fn report_for(world: &mut World, seconds: u64) {
    world.is_reporting = true;
    world.run_for(Duration::from_secs(seconds));
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
}

/// Deletes or garbles some tails and objects. Returns the reports that the rest have.
fn damage_the_store(world: &World, rng: &mut ChaCha8Rng) -> BTreeSet<ReportKey> {
    let (store, group) = (world.store_at("lake"), world.directory().group);
    let chance = *[0.0, 0.1, 0.4].choose(rng).unwrap();
    let (mut sound, names) = (BTreeSet::new(), world.names_at("lake"));
    for (path, reports) in world.tails() {
        if !rng.random_bool(chance) {
            let is_vouched = names.contains(&path.replace(".tail", ".voucher"));
            sound.extend(reports.into_iter().filter(|_| is_vouched));
        } else if rng.random() {
            store.delete(&path).unwrap();
        } else {
            let length = store.read_whole(&path).unwrap().len();
            store.put(&path, &vec![0; length]).unwrap();
        }
    }
    for (shard, object, _) in world.archived_at("lake") {
        if rng.random_bool(chance) {
            store.delete(&object.path(group, shard)).unwrap();
        }
    }
    for vehicle in 0..VEHICLES {
        let session = world.session_of(vehicle);
        sound.extend(
            world
                .archived_seqs(vehicle)
                .into_iter()
                .map(|it| (session, it)),
        );
    }
    sound
}

/// Returns how many reports were written out, and how many were in no source.
fn lose_and_restore(seed: u64) -> (usize, usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let shape = Shape {
        flush_bytes: 4 << 10,
        periods_ms: &[500, 1000],
        tail_after: Duration::from_secs(3),
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    let after_s = *[15, 86_400].choose(&mut rng).unwrap();
    world.set_archive(Archive::new("lake".into(), after_s));
    report_for(&mut world, 20);
    let erased = world.acked(ERASED);
    world.erase(ERASED);
    report_for(&mut world, 15);

    // The store may lose the later backups, and the disks may be of either moment.
    let (mut backups, mut disks) = (world.backups(), world.snapshots());
    let mut on_all_disks = Vec::from_iter((0..VEHICLES).map(|it| world.acked(it)));
    let has_blackout = rng.random();
    if has_blackout {
        for server in world.servers() {
            world.inflict(Fault::Restart(server, OnDisk::Kept));
        }
    }
    report_for(&mut world, 15);
    world.run_for(Duration::from_secs(rng.random_range(0..20)));
    world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(15)));
    report_for(&mut world, rng.random_range(4..8));
    let acked = Vec::from_iter((0..VEHICLES).map(|it| world.acked(it)));
    let is_last_backup = rng.random();
    if is_last_backup {
        backups = world.backups();
    }
    if rng.random() {
        (disks, on_all_disks) = (world.snapshots(), acked.clone());
    }
    disks.truncate(*[0, 0, 1, 2, 5].choose(&mut rng).unwrap());
    let in_the_store = damage_the_store(&world, &mut rng);

    println!(
        "seed {seed}: {} disks, archived after {after_s} s",
        disks.len()
    );
    let restored = world.restore_all_of(backups, &disks);

    world.run_for(Duration::from_secs(30));
    let left_behind = BTreeSet::from_iter(restored.left_behind.iter().copied());
    assert_eq!(left_behind.len(), restored.left_behind.len(), "seed {seed}");
    let (mut unexplained, mut lost) = (left_behind.clone(), 0);
    for vehicle in 0..VEHICLES {
        let (session, kept) = (world.session_of(vehicle), world.readable(vehicle));
        let first = if vehicle == ERASED { erased } else { 0 };
        assert!(kept.iter().all(|it| *it >= first), "seed {seed}");
        // An upload from after a blackout that its backup never saw may be taken. Nothing then shows that a tail agrees with it.
        if has_blackout && !is_last_backup {
            unexplained.retain(|it| it.0 != session || !kept.contains(&it.1));
        }
        for seq in (first..acked[vehicle]).filter(|it| !kept.contains(it)) {
            if !unexplained.remove(&(session, seq)) {
                let is_on_disks = disks.len() == 5 && after_s > 15 && seq < on_all_disks[vehicle];
                assert!(
                    !in_the_store.contains(&(session, seq)) && !is_on_disks,
                    "seed {seed}: report {seq} of {session} was dropped"
                );
                let mut named = restored.named_losses.iter();
                assert!(
                    named.any(|it| (it.first_session..=it.last_session).contains(&session)),
                    "seed {seed}: the loss of report {seq} of {session} is not named"
                );
                lost += 1;
            }
        }
    }
    assert!(
        unexplained.is_empty(),
        "seed {seed}: these were written out, though they are erased or kept: {unexplained:?}"
    );
    (left_behind.len(), lost)
}

/// Bugs 4081 and 4082.
#[test]
fn a_restore_keeps_or_writes_out_all_that_any_source_has_and_nothing_else() {
    let outcomes = Vec::from_iter((0..24).map(lose_and_restore));
    assert!(outcomes.iter().any(|it| it.0 > 0) && outcomes.iter().any(|it| it.1 > 0));
}
