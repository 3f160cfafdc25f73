//! History moves to an archive, which fails in one way after another. At every deletion the world checks
//! that each report is intact in the store, or else on enough disks.

use std::time::Duration;

use directory::{Archive, DiskSpace, LogId, ServerId};
use server::Request;
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, World};

const VEHICLES: usize = 8;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn archiving(seed: u64) -> World {
    let mut world = World::new(
        seed,
        Shape {
            flush_bytes: 16 << 10,
            ..Shape::calm(3, 2, VEHICLES)
        },
    );
    world.run_until_whole(seconds(10));
    world.set_archive(Archive::new("first".into(), 3));
    world.is_reporting = true;
    world
}

fn acked(world: &World) -> usize {
    (0..VEHICLES)
        .map(|vehicle| world.acked(vehicle) as usize)
        .sum()
}

/// Stops reporting, and waits until every report is in the archive once, and in no server's history.
fn drain(world: &mut World) {
    world.is_reporting = false;
    world.run_until_acked(seconds(20));
    world.run_until(seconds(400), |world| {
        let local = world
            .servers()
            .into_iter()
            .map(|server| world.pieces_on(server).len())
            .sum::<usize>();
        let (archived, saved) = (world.reports_in_archive(), acked(world));
        (local > 0 || archived != saved).then(|| {
            format!("{archived} of {saved} reports are archived, and {local} files are local")
        })
    });
    world.audit();
}

#[test]
fn all_history_ends_up_in_the_archive_uploaded_once_and_is_read_from_there() {
    let mut world = archiving(1);
    world.run_for(seconds(40));
    drain(&mut world);

    let (objects, uploads) = world.objects_and_uploads();
    assert!(
        objects > 0 && objects as u64 == uploads,
        "{uploads} uploads made {objects} objects"
    );
    for server in [1, 4].map(ServerId) {
        world.inflict(Fault::Restart(server, OnDisk::Empty));
    }
    world.run_until_whole(seconds(10));
    world.audit();
}

#[test]
fn while_the_store_is_of_no_use_acks_go_on_and_history_stays_local() {
    let servers = || (1..=6).map(ServerId);
    let faults = [
        vec![StoreFault::Down],
        vec![StoreFault::Garbles],
        servers().map(StoreFault::Denies).collect(),
        servers().map(StoreFault::Unshared).collect(),
    ];
    for (seed, faults) in (2..).zip(faults) {
        let mut world = archiving(seed);
        faults
            .iter()
            .for_each(|fault| world.inflict(Fault::Store(*fault, seconds(60))));
        for _ in 0..10 {
            world.run_for(seconds(4));
            world.run_until_acked(seconds(1));
        }
        assert!(world.reports_on_disks() >= acked(&world), "{faults:?}");
        world.audit();
        drain(&mut world);
    }
}

#[test]
fn an_upload_that_arrives_late_and_garbled_spoils_nothing_that_is_listed() {
    let mut world = archiving(30);
    world.inflict(Fault::Store(StoreFault::Late, seconds(100)));
    world.run_for(seconds(10));
    drain(&mut world);
    assert!(world.now() < seconds(100), "nothing was late");

    world.run_for(seconds(100));

    assert_eq!(world.reports_in_archive(), acked(&world));
    world.audit();
}

#[test]
fn objects_that_only_the_leader_cannot_find_are_not_given_up() {
    let mut world = archiving(31);
    world.run_for(seconds(10));
    drain(&mut world);
    let log = LogId::Shard(world.shard_of(0));
    let leader = world.leader_of(log).unwrap();
    world.inflict(Fault::Store(StoreFault::Unshared(leader), seconds(60)));
    world.run_until(seconds(30), |world| {
        (world.status_of(log).archive.damaged.is_empty()).then(|| "it misses nothing".into())
    });

    world.command(Request::MarkHistoryLost);
    world.run_for(seconds(70));

    assert!(world.has_done_all_commands());
    assert_eq!(world.status_of(log).history.lost, []);
    world.audit();
}

/// The holder may be out of service for want of the room that the archive would make. The older segments
/// then lack a part, and the newer ones cannot be marked durable.
#[test]
fn history_is_archived_while_the_holder_of_a_part_is_away() {
    let mut world = World::new(
        7,
        Shape {
            flush_bytes: 4 << 10,
            ..Shape::calm(5, 1, VEHICLES)
        },
    );
    world.run_until_whole(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(10));
    let has_a_part = |server: &ServerId| {
        world
            .pieces_on(*server)
            .iter()
            .any(|(_, id)| id.piece.is_part())
    };
    let holder = (1..=5).map(ServerId).find(has_a_part).unwrap();
    world.inflict(Fault::Kill(holder));
    world.run_for(seconds(10));
    world.is_reporting = false;
    world.run_until_acked(seconds(20));

    world.set_archive(Archive::new("first".into(), 3));

    world.run_until(seconds(400), |world| {
        (world.reports_in_archive() < acked(world)).then(|| "some reports are still local".into())
    });
    world.inflict(Fault::Restart(holder, OnDisk::Empty));
    drain(&mut world);
}

#[test]
fn uploads_that_are_under_way_when_the_archive_moves_strand_nothing() {
    for seed in 10..14 {
        let mut world = archiving(seed);
        for url in ["second", "third", "fourth"] {
            world.run_for(seconds(9));
            world.move_archive(url, seconds(20));
        }
        drain(&mut world);
    }
}

#[test]
fn retention_empties_the_archive() {
    let mut world = archiving(20);
    world.run_for(seconds(20));
    drain(&mut world);

    world.retain(seconds(5));
    world.run_until(seconds(60), |world| {
        (world.reports_in_archive() > 0).then(|| "reports are left".into())
    });
    world.audit();
}

/// Makes the routine sweep hours away, and lets all history expire while the store is down for `outage`.
fn expire_everything(world: &mut World, outage: Duration) {
    world.set_archive(Archive::new("first".into(), 86_400));
    world.run_for(seconds(20));
    world.inflict(Fault::Store(StoreFault::Down, outage));
    world.retain(seconds(5));
    world.run_until(seconds(60), |world| {
        Some(format!("{} is left", world.names_in_archive().first()?))
    });
}

#[test]
fn retention_leaves_no_receipt_of_an_upload_that_was_never_read_back() {
    let has_receipt = |world: &World| {
        world
            .names_in_archive()
            .iter()
            .any(|name| name.ends_with(".receipt"))
    };
    let mut world = archiving(21);
    world.run_for(seconds(10));
    while !has_receipt(&world) {
        world.run_for(Duration::from_millis(5));
    }
    world
        .servers()
        .into_iter()
        .for_each(|server| world.inflict(Fault::Kill(server)));
    world
        .servers()
        .into_iter()
        .for_each(|server| world.inflict(Fault::Restart(server, OnDisk::Kept)));
    drain(&mut world);

    expire_everything(&mut world, Duration::ZERO);
}

#[test]
fn what_expires_while_the_store_is_down_is_deleted_soon_after_it_is_back() {
    let mut world = archiving(22);
    world.run_for(seconds(20));
    drain(&mut world);

    expire_everything(&mut world, seconds(20));
}

/// The command is repeated until all shards say together that it is done, so none may go back on its word.
#[test]
fn a_command_to_compact_does_not_wait_for_compactions_that_the_archiver_asks_for_later() {
    let mut world = World::new(
        23,
        Shape {
            flush_bytes: 4 << 10,
            ..Shape::calm(5, 1, VEHICLES)
        },
    );
    world.run_until_whole(seconds(10));
    world.set_archive(Archive::new("first".into(), 3));
    world.is_reporting = true;
    world.run_for(seconds(5));
    let compact = |world: &mut World| {
        world.command(Request::Compact { id: 1 });
        let ailment =
            |world: &mut World| (!world.has_done_all_commands()).then(|| "it is unfinished".into());
        world.run_until(seconds(30), ailment);
    };
    compact(&mut world);
    drain(&mut world);

    // Later flushes can be neither compacted nor uploaded.
    let space = DiskSpace {
        total_bytes: 1 << 30,
        free_bytes: 280 << 20,
    };
    world.inflict(Fault::ResizeDisk(ServerId(1), Some(space)));
    world.inflict(Fault::Store(StoreFault::Down, seconds(60)));
    world.is_reporting = true;
    world.run_for(seconds(10));

    compact(&mut world);
}

/// Such disks keep no copies of the archive's indexes, so every segment costs requests to the store.
#[test]
fn a_parked_vehicle_is_read_from_a_long_archive_while_disks_are_low_and_two_servers_are_down() {
    const PARKED: usize = 0;
    const BUSY: usize = 1;
    let shape = Shape {
        flush_bytes: 4 << 10,
        ..Shape::calm(5, 1, 30)
    };
    let mut world = World::arranged(1, shape, |_, roots| roots[BUSY] = roots[PARKED]);
    world.is_reading = false;
    world.run_until_whole(seconds(60));
    world.set_archive(Archive::new("first".into(), 1));
    world.push_reports(PARKED, 5);
    while world.objects_and_uploads().0 < 300 {
        world.push_reports(BUSY, 40);
        world.run_for(seconds(1));
    }
    world.push_reports(PARKED, 5);
    world.run_until_acked(seconds(60));
    let space = DiskSpace {
        total_bytes: 1 << 30,
        free_bytes: 150 << 20,
    };
    for id in world.servers() {
        world.inflict(Fault::ResizeDisk(id, Some(space)));
    }
    world.run_until(seconds(120), |world| {
        let mut files = world
            .servers()
            .into_iter()
            .flat_map(|id| world.files_on(id));
        files
            .find(|(path, _)| path.ends_with(".index"))
            .map(|(path, _)| format!("{path} is kept"))
    });
    let [a, b, ..] = world.initial_voters_of(PARKED);
    world.inflict(Fault::Kill(a));
    world.inflict(Fault::Kill(b));
    world.run_for(seconds(10));

    world.audit_queries();
}
