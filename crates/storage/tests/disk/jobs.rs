use std::sync::Arc;

use server::{Job, LogChange};

use crate::group::{Disk, SHARD, append, cut_job, directory, eventually, flip, reports_of};

#[test]
fn cuts_are_merged_unasked_and_read_back_after_a_restart() {
    let mut disk = Disk::alone();
    disk.cut(0..100);
    disk.wait_for_segments(6 + 4);
    assert_eq!(disk.restart().replicas[&SHARD].checkpoint.as_ref().unwrap().cuts, 100);
    assert!(disk.can_read(100));
    assert_eq!(disk.read(45..5000, 9500), Some(10));
    assert_eq!(disk.read(4990..5001, usize::MAX), None);
}

#[test]
fn a_replayed_cut_does_not_take_the_checkpoint_back() {
    let mut disk = Disk::alone();
    disk.cut(0..3);
    disk.cut(1..2);
    assert_eq!(disk.restart().replicas[&SHARD].checkpoint.as_ref().unwrap().cuts, 3);
}

#[test]
fn a_discarded_replica_leaves_nothing_and_can_be_made_again() {
    let mut disk = Disk::alone();
    disk.write(SHARD, append(1, 1..3, reports_of));
    // The merge is under way or due when the discard comes.
    disk.cut(0..16);
    disk.begin_write(vec![(SHARD, LogChange::Discard)]);
    disk.storage().submit(Job::Discard { log: SHARD });
    disk.wait_for_sync();
    eventually(|| (!disk.path("shards/0").exists()).then_some(()));
    assert!(disk.restart().replicas.is_empty());

    for job in [cut_job(0, 0), cut_job(1, 0), Job::Discard { log: SHARD }, cut_job(0, 0)] {
        disk.storage().submit(job);
    }
    (0..3).for_each(|_| drop(disk.done()));
    assert_eq!((disk.status().cuts, disk.status().segments), (1, 1));
}

#[test]
fn the_newest_directory_is_kept_and_a_damaged_one_is_set_aside() {
    let mut disk = Disk::alone();
    (1..=50).for_each(|version| disk.storage().submit(Job::SaveDirectory(Arc::new(directory(version)))));
    assert_eq!(disk.restart().directory, Some(directory(50)));
    disk.stop();
    flip(&disk.path("directory"), 40);
    assert_eq!(disk.restart().directory, None);
    assert!(disk.path("directory.damaged").exists());
}
