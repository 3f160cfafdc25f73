//! Checkpoints of shards that have many silent sessions.

use std::{fs, path::PathBuf};

use directory::{Directory, GroupVersion, Pieces};
use server::{Checkpoint, Done, Flush, Job, SavedDirectory, SessionSnapshot, positions_at};

use crate::group::{Disk, SHARD, checkpoint, directory, eventually, flip, part, reports_of};

const SILENT: u64 = 20_000;

fn disk_of(version: GroupVersion) -> Disk {
    let disk = Disk::alone();
    let directory = Directory {
        format: Directory::FORMATS.of(version),
        ..directory(1)
    };
    disk.storage().submit(Job::SaveDirectory(SavedDirectory {
        directory: directory.into(),
        secrets: Vec::new(),
    }));
    disk.done();
    disk
}

/// Each has an id and a running hash that cannot be compressed.
fn silent_sessions() -> Checkpoint {
    let rows = (1..=SILENT).flat_map(|nth| {
        let mut row = [nth << 20, 1, rand::random(), rand::random()]
            .map(u64::to_le_bytes)
            .concat();
        row.resize(67, 0);
        row
    });
    Checkpoint {
        sessions: SessionSnapshot::new(rows.collect(), Default::default()),
        ..checkpoint(0, 0)
    }
}

/// One more vehicle reports.
fn flush(disk: &Disk, nth: u64, last: &Checkpoint) -> Checkpoint {
    let next = Checkpoint {
        sessions: last.sessions.clone(),
        ..checkpoint(nth + 1, nth + 1)
    };
    disk.storage().submit(Job::Flush {
        shard: wire::ShardId(0),
        flush: Flush::new(vec![reports_of(nth)], next),
        segment: part(nth, nth).segment,
        pieces: Pieces::NONE,
    });
    let Done::Flushed { checkpoint, .. } = disk.done() else {
        panic!("it was not flushed")
    };
    disk.storage().submit(Job::SaveCheckpoint {
        log: SHARD,
        checkpoint: checkpoint.clone(),
    });
    disk.done();
    checkpoint
}

fn bases(disk: &Disk) -> Vec<PathBuf> {
    let paths = fs::read_dir(disk.path("shards/0")).unwrap();
    let paths = paths.map(|it| it.unwrap().path());
    Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "checkpoint")))
}

fn after_a_restart(disk: &mut Disk) -> Option<Checkpoint> {
    disk.restart().replicas.remove(&SHARD)?.checkpoint
}

#[test]
fn silent_sessions_are_written_once_and_are_all_there_after_a_restart() {
    let mut disk = disk_of(GroupVersion::V3);
    let mut last = flush(&disk, 0, &silent_sessions());
    let written = |disk: &Disk| {
        Vec::from_iter(
            bases(disk)
                .iter()
                .map(|it| fs::metadata(it).unwrap().modified().unwrap()),
        )
    };
    let first = written(&disk);
    for nth in 1..4 {
        let loaded = after_a_restart(&mut disk).unwrap();
        assert!(positions_at(&loaded).eq(positions_at(&last)));
        last = flush(&disk, nth, &loaded);
    }
    assert_eq!(last.sessions.len() as u64, SILENT + 1);
    assert_eq!((first.len(), written(&disk)), (1, first));
    assert!(
        fs::metadata(disk.path("shards/0/checkpoint"))
            .unwrap()
            .len()
            < 200
    );

    flush(
        &disk,
        4,
        &Checkpoint {
            sessions: last.sessions.layers()[1].clone(),
            ..last
        },
    );
    assert_eq!(bases(&disk), [] as [PathBuf; 0]);
}

#[test]
fn a_checkpoint_whose_base_is_damaged_missing_or_another_is_given_up() {
    let other = disk_of(GroupVersion::V3);
    flush(&other, 0, &silent_sessions());
    let harms: [&dyn Fn(&PathBuf); 3] = [
        &|it| flip(it, 1000),
        &|it| fs::remove_file(it).unwrap(),
        &|it| _ = fs::copy(&bases(&other)[0], it).unwrap(),
    ];
    for harm in harms {
        let mut disk = disk_of(GroupVersion::V3);
        flush(&disk, 0, &silent_sessions());
        disk.stop();
        harm(&bases(&disk)[0]);
        assert!(after_a_restart(&mut disk).is_none());
        assert!(disk.path("shards/0/checkpoint.damaged").exists());
    }
}

#[test]
fn a_base_that_is_deleted_under_a_running_server_is_written_again() {
    let mut disk = disk_of(GroupVersion::V3);
    let last = flush(&disk, 0, &silent_sessions());
    fs::remove_file(&bases(&disk)[0]).unwrap();
    eventually(|| bases(&disk).pop());
    assert!(positions_at(&after_a_restart(&mut disk).unwrap()).eq(positions_at(&last)));
}
