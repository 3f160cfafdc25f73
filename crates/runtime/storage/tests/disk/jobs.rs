use std::{fs, sync::Arc};

use directory::{Durable, ManifestChange, Pieces};

use server::{Done, Job, LogChange, TaskKind};

use crate::group::{
    Disk, SHARD, append, directory, durable_manifest, eventually, flip, flush_job, group, manifest,
    part, reports_of,
};

#[test]
fn a_compaction_that_is_stopped_part_way_leaves_nothing_and_can_be_done_again() {
    let mut disk = Disk::alone();
    let mut manifest = durable_manifest(&[&disk], 32);
    let (files, mut compacting) = (
        |disk: &Disk| fs::read_dir(disk.path("shards/0")).unwrap().count(),
        manifest.clone(),
    );
    let before = files(&disk);
    compacting.apply(ManifestChange::Compact(part(0, 31).segment));
    disk.order(&compacting, part(0, 31), TaskKind::Compact);
    eventually(|| (files(&disk) > before).then_some(()));

    disk.restart();

    assert_eq!(files(&disk), before + usize::from(disk.has(part(0, 31))));
    disk.compact(&mut manifest, 0..32);
    assert!(disk.can_read(32));
}

#[test]
fn a_compaction_that_finds_an_input_damaged_takes_it_from_a_peer() {
    let (_, [damaged, sound]) = group();
    let mut manifest = durable_manifest(&[&damaged, &sound], 8);
    flip(&damaged.segment(4, 4), 30_000);
    manifest.apply(ManifestChange::Compact(part(0, 7).segment));

    assert!(!damaged.make(&manifest, part(0, 7), TaskKind::Compact));
    assert!([&damaged, &sound].iter().all(|disk| disk.make(
        &manifest,
        part(0, 7),
        TaskKind::Compact
    )));
    assert!(fs::read(damaged.segment(0, 7)).unwrap() == fs::read(sound.segment(0, 7)).unwrap());
}

/// A stolen server's checkpoint can set a session's count back.
#[test]
fn segments_that_repeat_a_report_are_not_compacted_and_stop_no_server() {
    let disk = Disk::alone();
    durable_manifest(&[&disk], 7);
    let Job::Flush {
        shard,
        flush,
        pieces,
        ..
    } = flush_job(0, Pieces::PARTS)
    else {
        panic!("not a flush")
    };
    let segment = part(7, 7).segment;
    disk.storage().submit(Job::Flush {
        shard,
        flush,
        segment,
        pieces,
    });
    assert!(matches!(disk.done(), Done::Flushed { .. }));
    let mut manifest = manifest(8);
    for id in (0..8).map(|flush| part(flush, flush).segment) {
        let (parts, holders) = (disk.parts(id), manifest.target.unwrap());
        manifest.apply(ManifestChange::MarkDurable(id, Durable { parts, holders }));
    }
    manifest.apply(ManifestChange::Compact(part(0, 7).segment));

    assert!(!disk.make(&manifest, part(0, 7), TaskKind::Compact));
    assert!(disk.done_soon().is_none());
}

#[test]
fn a_replayed_flush_does_not_take_the_checkpoint_back() {
    let mut disk = Disk::alone();
    disk.flush(0..3);
    disk.flush(1..2);
    assert_eq!(
        disk.restart().replicas[&SHARD]
            .checkpoint
            .as_ref()
            .unwrap()
            .flushes,
        3
    );
}

#[test]
fn a_discarded_replica_leaves_nothing_and_can_be_made_again() {
    let mut disk = Disk::alone();
    disk.write(SHARD, append(1, 1..3, reports_of));
    disk.flush(0..16);
    disk.begin_write(vec![(SHARD, LogChange::Discard)]);
    disk.storage().submit(Job::Discard { log: SHARD });
    disk.wait_for_sync();
    eventually(|| (!disk.path("shards/0").exists()).then_some(()));
    assert!(disk.restart().replicas.is_empty());

    let flush = |flush| flush_job(flush, Pieces::PARTS);
    for job in [flush(0), flush(1), Job::Discard { log: SHARD }, flush(0)] {
        disk.storage().submit(job);
    }
    (0..3).for_each(|_| drop(disk.done()));
    assert_eq!(disk.status().pieces, 3);
}

#[test]
fn the_newest_directory_is_kept_and_a_damaged_one_is_set_aside() {
    let mut disk = Disk::alone();
    let saved = |version| server::SavedDirectory {
        directory: Arc::new(directory(version)),
        secrets: Vec::new(),
    };
    (1..=50).for_each(|version| disk.storage().submit(Job::SaveDirectory(saved(version))));
    assert_eq!(disk.restart().directory, Some(saved(50)));
    disk.stop();
    flip(&disk.path("directory"), 40);
    assert_eq!(disk.restart().directory, None);
    assert!(disk.path("directory.damaged").exists());
}
