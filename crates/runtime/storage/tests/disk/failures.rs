use std::{
    fs,
    io::{self, Write},
    os::unix::fs::symlink,
};

use server::{Done, LogChange};
use wrenfield_storage::{Event, Failure};

use crate::group::{Disk, SHARD, append, flush_job};

/// Appends a megabyte at a time until the disk fails. Returns how many were said to be synced.
fn write_until_failure(disk: &mut Disk) -> (u64, Failure) {
    for index in 1..100 {
        disk.begin_write(vec![(
            SHARD,
            LogChange::Write(append(1, index..index + 1, |_| vec![1; 1 << 20].into())),
        )]);
        match disk.event() {
            Event::Done(done) => assert!(matches!(done, Done::Synced(_))),
            Event::Failed(failure) => return (index - 1, failure),
        }
    }
    panic!("the disk never failed");
}

#[test]
fn a_failed_write_to_the_log_is_reported_and_loses_nothing_that_was_synced() {
    let mut disk = Disk::alone();
    let next_file = disk.path("log/0000000000000002.raftlog");
    symlink("/dev/null", &next_file).unwrap();
    let (synced, failure) = write_until_failure(&mut disk);
    assert!(
        matches!(&failure, Failure::Write { path, .. } if *path == next_file),
        "{failure}"
    );
    disk.stop();
    fs::remove_file(&next_file).unwrap();
    assert_eq!(
        disk.restart().replicas[&SHARD].log.entries.len() as u64,
        synced
    );
}

#[test]
fn a_flush_that_cannot_be_written_is_a_failure_and_leaves_the_checkpoint_alone() {
    let mut disk = Disk::alone();
    disk.flush(0..1);
    fs::create_dir(disk.segment(1, 1)).unwrap();
    disk.storage()
        .submit(flush_job(1, directory::Pieces::PARTS));
    assert!(matches!(disk.event(), Event::Failed(Failure::Write { .. })));
    fs::remove_dir(disk.segment(1, 1)).unwrap();
    assert_eq!(
        disk.restart().replicas[&SHARD]
            .checkpoint
            .as_ref()
            .unwrap()
            .flushes,
        1
    );
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_takes_the_server_out_until_there_is_room() {
    use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
    use tempfile::TempDir;

    struct Mounted(TempDir);

    impl Drop for Mounted {
        fn drop(&mut self) {
            let _ = unmount(self.0.path(), UnmountFlags::DETACH);
        }
    }

    let small = Mounted(TempDir::new().unwrap());
    if mount(
        "tmpfs",
        small.0.path(),
        "tmpfs",
        MountFlags::empty(),
        c"size=40m",
    )
    .is_err()
    {
        // The harness would hide an `eprintln!`.
        writeln!(
            io::stderr(),
            "skipped the test of a full disk: it needs root"
        )
        .ok();
        return;
    }
    let mut disk = Disk::within(TempDir::new_in(&small.0).unwrap(), 1, &Default::default());
    fs::write(disk.path("ballast"), vec![1; 20 << 20]).unwrap();
    let (synced, failure) = write_until_failure(&mut disk);
    assert!(matches!(failure, Failure::Full { .. }), "{failure}");
    disk.stop();
    assert!(!disk.lock().has_room());

    fs::remove_file(disk.path("ballast")).unwrap();
    assert!(disk.lock().has_room());
    assert!(disk.restart().replicas[&SHARD].log.entries.len() as u64 >= synced);
}
