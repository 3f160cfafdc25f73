//! Fetching checkpoints, and rebuilding pieces of history from peers.

use std::{
    fs,
    io::{self, Read, Write},
    os::unix::net::UnixStream,
    sync::{Arc, atomic::Ordering, mpsc},
    thread,
};

use directory::{LogId, ManifestChange, ServerId};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use server::{Checkpoint, Done, Job, TaskKind};

use crate::group::{
    Disk, REPORTS_IN_A_FLUSH, SESSION, SHARD, checkpoint, checkpoint_job, directory,
    durable_manifest, eventually, flip, group, part,
};

#[test]
fn a_long_checkpoint_is_fetched_in_parts() {
    let (network, [source, behind]) = group();
    source.storage().set_directory(Arc::new(directory(1)));
    let mut state = vec![0; 1 << 20];
    StdRng::seed_from_u64(0).fill_bytes(&mut state);
    let checkpoint = Checkpoint {
        state: state.clone().into(),
        ..checkpoint(5, 0)
    };
    let (log, from, after) = (SHARD, ServerId(1), 0);
    (source.storage()).submit(Job::SaveCheckpoint { log, checkpoint });
    source.done();

    behind.storage().submit(Job::Fetch { log, from, after });

    let Done::Fetched { checkpoint, .. } = behind.done() else {
        panic!("not a fetch")
    };
    assert!(checkpoint.is_some_and(|it| it.state == state));
    assert!(network.writes.load(Ordering::SeqCst) > 4);
}

#[test]
fn a_fetch_brings_the_checkpoint_alone_and_saves_nothing() {
    let (network, [source, mut behind]) = group();
    source.flush(0..10);
    behind.flush(0..1);
    behind.storage().submit(Job::Fetch {
        log: SHARD,
        from: ServerId(1),
        after: 1,
    });
    let Done::Fetched {
        checkpoint: Some(checkpoint),
        ..
    } = behind.done()
    else {
        panic!("none came")
    };

    let sessions =
        server::positions_at(&checkpoint).map(|(session, position)| (session, position.next));
    assert_eq!(
        Vec::from_iter(sessions),
        [(SESSION, 10 * REPORTS_IN_A_FLUSH)]
    );
    assert!(network.bytes_delivered.load(Ordering::SeqCst) < 1000);
    assert_eq!(
        behind.restart().replicas[&SHARD]
            .checkpoint
            .as_ref()
            .unwrap()
            .flushes,
        1
    );
}

#[test]
fn the_control_group_is_fetched_in_the_same_way() {
    let (_, [source, empty]) = group();
    source.storage().submit(checkpoint_job(LogId::Control, 8));
    source.done();
    empty.storage().submit(Job::Fetch {
        log: LogId::Control,
        from: ServerId(1),
        after: 0,
    });
    assert!(
        matches!(empty.done(), Done::Fetched { checkpoint: Some(fetched), .. } if fetched.at.index == 8)
    );
}

#[test]
fn a_fetch_turns_to_other_holders_and_says_so_when_none_can_help() {
    let (_, [mut stopped, _without_the_shard, other, empty]) = group();
    stopped.flush(0..3);
    stopped.stop();
    assert_eq!(empty.fetch(1), None);
    other.flush(0..3);
    assert_eq!(empty.fetch(1), Some(3));
}

#[test]
fn a_fetch_does_not_wait_on_a_connection_that_a_power_cut_has_left_silent() {
    let (network, [mut source, empty]) = group();
    source.flush(0..3);
    assert_eq!(empty.fetch(1), Some(3));

    network.power_cuts.fetch_add(1, Ordering::SeqCst);
    source.restart();

    assert_eq!(empty.fetch(1), Some(3));
}

#[test]
fn a_fetch_shows_in_status_and_holds_up_no_flush() {
    let (network, [source, empty]) = group();
    source.flush(0..2);
    let (allow, allowed) = mpsc::channel::<()>();
    *network.on_read.lock().unwrap() = Some(Box::new(move |_| allowed.recv().or(Ok(()))));

    empty.storage().submit(Job::Fetch {
        log: SHARD,
        from: ServerId(1),
        after: 0,
    });
    empty.flush(0..1);
    eventually(|| empty.status().is_fetching.then_some(()));
    drop(allow);

    assert!(matches!(
        empty.done(),
        Done::Fetched {
            checkpoint: Some(_),
            ..
        }
    ));
    assert!(!empty.status().is_fetching);
}

#[test]
fn a_broken_copy_resumes_within_a_piece_after_a_restart_and_from_another_peer() {
    let (network, [mut first, second, mut empty]) = group();
    let mut manifest = durable_manifest(&[&first, &second], 16);
    let whole = first.compact(&mut manifest.clone(), 0..16);
    second.compact(&mut manifest, 0..16);
    let broken = |delivered| {
        if delivered > 600_000 {
            Err(io::ErrorKind::ConnectionReset.into())
        } else {
            Ok(())
        }
    };
    *network.on_read.lock().unwrap() = Some(Box::new(broken));
    empty.copy_bytes_per_s = 1 << 20;
    empty.restart();
    empty.fetch(1);
    assert!(!empty.make(
        &manifest,
        whole,
        TaskKind::Rebuild(first.parts(whole.segment))
    ));

    *network.on_read.lock().unwrap() = None;
    network.bytes_delivered.store(0, Ordering::SeqCst);
    first.stop();
    empty.restart();
    assert!(empty.make(
        &manifest,
        whole,
        TaskKind::Rebuild(second.parts(whole.segment))
    ));
    assert!(network.bytes_delivered.load(Ordering::SeqCst) < 400_000);
    drop(second);
    assert!(empty.can_read(16));
}

#[test]
fn an_unfinished_copy_is_deleted_once_its_segment_is_archived() {
    for is_restarted in [false, true] {
        let (network, [source, mut copier]) = group();
        let mut manifest = durable_manifest(&[&source], 16);
        let whole = source.compact(&mut manifest, 0..16);
        let parts = source.parts(whole.segment);
        let broken = |delivered| match delivered > 600_000 {
            true => Err(io::ErrorKind::ConnectionReset.into()),
            false => Ok(()),
        };
        *network.on_read.lock().unwrap() = Some(Box::new(broken));
        copier.copy_bytes_per_s = 1 << 20;
        copier.restart();
        copier.fetch(1);
        assert!(!copier.make(&manifest, whole, TaskKind::Rebuild(parts)));
        let folder = copier.path("shards/0");
        let has_a_copy = || {
            let mut files = fs::read_dir(&folder).unwrap().flatten();
            files.any(|it| it.path().extension().is_some_and(|it| it == "partial"))
        };
        assert!(has_a_copy());
        if is_restarted {
            copier.restart();
        }

        manifest.apply(ManifestChange::Archived {
            id: whole.segment,
            epoch: 0,
            parts,
            checksums: [0; 3],
            uploads: [0; 3],
        });
        copier.show(&manifest);
        eventually(|| (!has_a_copy()).then_some(()));
    }
}

#[test]
fn a_copy_for_a_replica_that_has_moved_away_is_abandoned() {
    let (network, [source, mut leaving]) = group();
    let mut manifest = durable_manifest(&[&source], 30);
    let whole = source.compact(&mut manifest, 0..30);
    leaving.copy_bytes_per_s = 64 << 10;
    leaving.restart();
    leaving.fetch(1);
    leaving.order(
        &manifest,
        whole,
        TaskKind::Rebuild(source.parts(whole.segment)),
    );
    eventually(|| leaving.status().copy.filter(|copy| copy.bytes_received > 0));

    leaving.storage().submit(Job::Discard { log: SHARD });

    eventually(|| (!leaving.path("shards/0").exists()).then_some(()));
    assert!(
        network.bytes_delivered.load(Ordering::SeqCst) < source.parts(whole.segment)[0].bytes / 2
    );
}

#[test]
fn a_source_never_spreads_damage_and_learns_of_its_own() {
    let (_, [damaged, sound, empty]) = group();
    let manifest = durable_manifest(&[&damaged, &sound], 3);
    let rebuild = TaskKind::Rebuild(sound.parts(part(1, 1).segment));
    flip(&damaged.segment(1, 1), 30_000);
    empty.fetch(1);

    eventually(|| empty.make(&manifest, part(1, 1), rebuild).then_some(()));

    assert!(damaged.segment(1, 1).with_extension("damaged").exists() && !damaged.has(part(1, 1)));
    assert!(damaged.make(&manifest, part(1, 1), rebuild));
    for disk in [&empty, &damaged] {
        assert!(
            std::fs::read(disk.segment(1, 1)).unwrap()
                == std::fs::read(sound.segment(1, 1)).unwrap()
        );
    }
}

#[test]
fn a_source_answers_nonsense_with_nothing() {
    let source = Disk::alone();
    source.flush(0..1);
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mut request = vec![0; rng.random_range(4..40)];
        rng.fill_bytes(&mut request);
        let claimed: u32 = if rng.random() {
            request.len() as u32 - 4
        } else {
            rng.random()
        };
        request[..4].copy_from_slice(&claimed.to_le_bytes());
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        ours.write_all(&request).unwrap();
        ours.shutdown(std::net::Shutdown::Write).unwrap();
        let source = source.storage().copy_source();
        thread::spawn(move || source.serve(theirs)).join().unwrap();
        assert_eq!(ours.read(&mut [0]).unwrap_or(0), 0);
    }
}
