//! The store has every report within minutes, in tails that go once they are replaced, erased or expired.

use std::time::Duration;

use directory::Archive;
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, Trace, World, storms_of_tails};

const VEHICLES: usize = 6;
const TIMEOUT: Duration = seconds(120);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn group(after_s: u64, tail_after: Duration) -> World {
    let shape = Shape {
        flush_bytes: 16 << 10,
        periods_ms: &[1000],
        tail_after,
        ..Shape::calm(3, 2, VEHICLES)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(TIMEOUT);
    world.set_archive(Archive::new("lake".into(), after_s));
    world
}

fn report_for(world: &mut World, span: Duration) {
    world.is_reporting = true;
    world.run_for(span);
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
}

fn acked(world: &World) -> Vec<u64> {
    (0..VEHICLES).map(|it| world.acked(it)).collect()
}

fn lack_s(world: &mut World) -> Option<u64> {
    let logs = world.status().logs.into_iter();
    logs.filter_map(|it| it.1?.archive.lacks_s).max()
}

/// Returns each vehicle's reports that are left.
fn lose_every_server(world: &mut World) -> Vec<Vec<u64>> {
    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);
    (0..VEHICLES).map(|it| world.readable(it)).collect()
}

fn assert_begin_with(left: &[Vec<u64>], counts: &[u64]) {
    for (left, &count) in left.iter().zip(counts) {
        assert!(
            count > 0 && left.starts_with(&Vec::from_iter(0..count)),
            "{left:?} of {count}"
        );
    }
}

/// Bug 3029.
#[test]
fn with_the_usual_settings_the_store_never_lacks_five_minutes_however_often_leaders_change() {
    let mut world = group(Archive::DEFAULT_AFTER_S, server::USUAL_TAIL_AFTER);
    let mut counts = Vec::new();
    for minute in 0..12 {
        report_for(&mut world, seconds(60));
        assert!(
            lack_s(&mut world).is_some_and(|it| it < 300),
            "after {minute}"
        );
        counts.push(acked(&world));
        for server in world.servers().into_iter().skip(minute % 3).step_by(3) {
            world.inflict(Fault::Restart(server, OnDisk::Kept));
        }
    }
    assert_begin_with(&lose_every_server(&mut world), &counts[6]);
}

#[test]
fn acks_go_on_while_the_store_is_down_and_status_counts_what_it_lacks_until_it_has_caught_up() {
    let mut world = group(Archive::DEFAULT_AFTER_S, seconds(5));
    report_for(&mut world, seconds(20));
    let before = acked(&world);
    world.inflict(Fault::Store(StoreFault::Down, seconds(100)));
    report_for(&mut world, seconds(80));
    assert!(acked(&world)[0] > before[0] + 70 && lack_s(&mut world) >= Some(80));

    world.run_for(seconds(80));
    assert_eq!(lack_s(&mut world), Some(0));
    let counts = acked(&world);
    assert_begin_with(&lose_every_server(&mut world), &counts);
}

#[test]
fn tails_go_once_their_reports_are_archived_or_have_expired() {
    for expires in [false, true] {
        let mut world = group(if expires { 86_400 } else { 60 }, seconds(5));
        report_for(&mut world, seconds(30));
        assert!(!world.tails().is_empty());
        if expires {
            world.retain(seconds(10));
        }
        world.run_until(seconds(300), |world| {
            let mut names = world.names_at("lake").into_iter();
            names.find(|it| it.contains("/tails/"))
        });
        assert!(expires || world.archived_of(0) == world.acked(0));
    }
}

#[test]
fn a_purge_takes_one_vehicles_reports_from_the_tails_and_leaves_the_rest() {
    let mut world = group(Archive::DEFAULT_AFTER_S, seconds(5));
    report_for(&mut world, seconds(40));
    world.run_for(seconds(30));
    let (counts, session) = (acked(&world), world.session_of(0));
    let has_any =
        |world: &World| (world.tails().iter().flat_map(|it| &it.1)).any(|it| it.0 == session);
    assert!(has_any(&world));

    world.erase_now(0);
    world.run_until(TIMEOUT, |world| {
        world.is_purging().then(|| "it is purging".into())
    });

    assert!(!has_any(&world));
    let left = lose_every_server(&mut world);
    assert!(left[0].is_empty());
    assert_begin_with(&left[1..], &counts[1..]);
}

#[test]
fn a_tail_that_is_damaged_or_has_anothers_voucher_costs_its_own_reports_and_no_others() {
    for is_forged in [false, true] {
        let mut world = group(Archive::DEFAULT_AFTER_S, seconds(5));
        report_for(&mut world, seconds(40));
        world.run_for(seconds(30));
        let (counts, store, tails) = (acked(&world), world.store_at("lake"), world.tails());
        let [(other, _), (path, lost), ..] = &tails[..] else {
            panic!("there are too few tails")
        };
        let lost = lost.clone();
        if is_forged {
            for kind in [".tail", ".voucher"] {
                let bytes = store.read_whole(&other.replace(".tail", kind)).unwrap();
                store.put(&path.replace(".tail", kind), &bytes).unwrap();
            }
        } else {
            store
                .put(path, &vec![0; store.read_whole(path).unwrap().len()])
                .unwrap();
        }

        for (vehicle, left) in lose_every_server(&mut world).into_iter().enumerate() {
            let is_kept = |seq: &u64| !lost.contains(&(world.session_of(vehicle), *seq));
            assert_eq!(left, Vec::from_iter((0..counts[vehicle]).filter(is_kept)));
        }
        assert!(!lost.is_empty());
    }
}

#[test]
fn tails_are_sent_again_under_the_key_of_a_fresh_rekey() {
    let mut world = group(Archive::DEFAULT_AFTER_S, seconds(5));
    report_for(&mut world, seconds(30));
    world.run_for(seconds(20));
    let before = world.tails();
    world.inflict(Fault::FreshRekey);
    world.run_for(seconds(90));
    assert!(!before.is_empty() && world.tails().iter().all(|it| !before.contains(it)));
    let counts = acked(&world);
    assert_begin_with(&lose_every_server(&mut world), &counts);
}

#[test]
fn storms_in_which_every_server_is_lost_keep_what_the_store_was_said_to_have() {
    let (tally, failures) = storms_of_tails(0..6, Trace::default());
    assert!(failures.is_empty() && tally.purges > 0, "{failures:#?}");
}

#[test]
fn tails_and_disks_of_any_age_are_restored_together() {
    for later_disks in [0, 2, 6] {
        let mut world = group(Archive::DEFAULT_AFTER_S, seconds(5));
        report_for(&mut world, seconds(20));
        let mut disks = world.take_cold_copy().disks;
        world.run_until_whole(TIMEOUT);
        report_for(&mut world, seconds(30));
        world.run_for(seconds(30));
        let in_tails = acked(&world);
        if later_disks > 0 {
            world.inflict(Fault::Store(StoreFault::Down, seconds(5)));
            report_for(&mut world, seconds(3));
            world.run_for(seconds(2));
            disks = world.take_cold_copy().disks;
            disks.truncate(later_disks);
        }
        let all = acked(&world);

        world.restore_from_disks(&disks);

        world.run_until_whole(TIMEOUT);
        let left = Vec::from_iter((0..VEHICLES).map(|it| world.readable(it)));
        // Two disks have too few pieces of whatever was flushed after the last tail.
        assert_begin_with(&left, if later_disks == 2 { &in_tails } else { &all });
        assert!(later_disks == 0 || left.iter().zip(&in_tails).any(|it| it.0.contains(it.1)));
    }
}

/// Bug 3524. Rot changes no date, so then it takes up to a day, in units of the usual four minutes.
#[test]
fn a_tail_that_is_damaged_while_its_shard_runs_is_sent_again_and_deleted() {
    for (is_silent, within) in [(false, seconds(30)), (true, seconds(2) * 360)] {
        let mut world = group(Archive::DEFAULT_AFTER_S, seconds(2));
        report_for(&mut world, seconds(20));
        world.run_for(seconds(20));
        let (counts, store) = (acked(&world), world.store_at("lake"));
        let (path, _) = world.tails().swap_remove(0);
        let (bytes, voucher) = (store.read_whole(&path), path.replace(".tail", ".voucher"));
        store.put(&path, &vec![0; bytes.unwrap().len()]).unwrap();
        if is_silent {
            // Nobody remembers the dates that it had, and its voucher's is still the later.
            (store.put(&voucher, &store.read_whole(&voucher).unwrap())).unwrap();
            for server in world.servers() {
                world.inflict(Fault::Restart(server, OnDisk::Kept));
            }
            world.run_for(seconds(60));
            assert!(world.names_at("lake").contains(&path));
        }

        world.run_until(within, |world| {
            (world.names_at("lake").into_iter()).find(|it| *it == path)
        });
        assert_begin_with(&lose_every_server(&mut world), &counts);
    }
}

#[test]
fn status_says_that_the_store_lacks_a_damaged_tails_reports_until_they_are_sent_again() {
    let mut world = group(Archive::DEFAULT_AFTER_S, seconds(5));
    report_for(&mut world, seconds(20));
    world.run_for(seconds(60));
    assert_eq!(lack_s(&mut world), Some(0));
    let (path, _) = world.tails().swap_remove(0);
    world.inflict(Fault::Store(StoreFault::Garbles, seconds(40)));
    world.store_at("lake").put(&path, b"short").unwrap();

    world.run_for(seconds(30));
    assert!(lack_s(&mut world) >= Some(90));
    world.run_for(seconds(60));
    assert_eq!(lack_s(&mut world), Some(0));
}
