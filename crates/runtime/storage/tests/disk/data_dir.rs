use std::fs;

use directory::ServerId;
use tempfile::TempDir;
use wire::Position;
use wrenfield_storage::{DataDir, Event, Failure, OpenError, inspect};

use crate::group::{
    Disk, REPORTS_IN_A_FLUSH, SESSION, SHARD, append, flip, flush_job, payload, reports_of,
};

#[test]
fn a_directory_in_use_is_refused_until_it_is_let_go() {
    let folder = TempDir::new().unwrap();
    let first = DataDir::lock(folder.path(), 1, ServerId(1)).unwrap();
    assert!(matches!(
        DataDir::lock(folder.path(), 1, ServerId(1)),
        Err(OpenError::InUse(_))
    ));
    assert!(matches!(inspect(folder.path()), Err(OpenError::InUse(_))));
    drop(first);
    DataDir::lock(folder.path(), 1, ServerId(1)).unwrap();
}

#[test]
fn a_directory_whose_log_cannot_be_looked_at_is_not_taken_for_an_empty_one() {
    let folder = TempDir::new().unwrap();
    // A link to itself fails every look, even for root.
    std::os::unix::fs::symlink("log", folder.path().join("log")).unwrap();

    assert!(DataDir::lock(folder.path(), 1, ServerId(1)).is_err());
    assert_eq!(
        fs::read_dir(folder.path()).unwrap().count(),
        1,
        "it was claimed"
    );
}

#[test]
fn another_servers_or_groups_or_formats_directory_is_refused() {
    let refusal = |mark: &str| {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join(mark), "").unwrap();
        DataDir::lock(folder.path(), 1, ServerId(1)).err()
    };
    assert!(refusal("wrenfield-v2.group-0000000000000001.server-1").is_none());
    assert!(matches!(
        refusal("wrenfield-v2.group-0000000000000001.server-2"),
        Some(OpenError::NotOurs { .. })
    ));
    assert!(matches!(
        refusal("wrenfield-v2.group-0000000000000002.server-1"),
        Some(OpenError::NotOurs { .. })
    ));
    assert!(matches!(
        refusal("log"),
        Some(OpenError::Unmarked(mark)) if mark.ends_with("wrenfield-v2.group-0000000000000001.server-1")
    ));
    assert!(matches!(
        refusal("wrenfield-v7.group-0000000000000001.server-1"),
        Some(OpenError::Failed(Failure::UnknownFormat { version: 7, .. }))
    ));
}

#[test]
fn inspection_follows_the_bytes_through_segments_and_log_and_changes_nothing() {
    let mut disk = Disk::alone();
    disk.write(SHARD, append(1, 1..4, |index| reports_of(index - 1)));
    disk.flush(0..2);
    disk.stop();
    let log_file = disk.path("log/0000000000000001.raftlog");
    let torn = [fs::read(&log_file).unwrap(), vec![0xab; 100]].concat();
    fs::write(&log_file, &torn).unwrap();
    let inspect = || inspect(&disk.path(""));
    let position_after = |flushes| {
        (0..flushes * REPORTS_IN_A_FLUSH)
            .fold(Position::default(), |at, seq| at.after(&payload(seq)))
    };

    let inspection = inspect().unwrap();
    assert_eq!(inspection.sessions, [(SESSION, position_after(3))]);
    assert_eq!(inspection.history_reports, 2 * REPORTS_IN_A_FLUSH);
    assert!(fs::read(&log_file).unwrap() == torn);

    fs::remove_dir_all(disk.path("log")).unwrap();
    assert_eq!(inspect().unwrap().sessions, [(SESSION, position_after(2))]);
    fs::remove_file(disk.segment(0, 0)).unwrap();
    assert_eq!(inspect().unwrap().sessions, [(SESSION, position_after(0))]);
    flip(&disk.segment(1, 1), 5000);
    assert!(inspect().is_err());
}

#[test]
fn a_first_flush_does_not_go_beneath_the_mount_point_of_a_detached_disk() {
    let (mut disk, aside) = (Disk::alone(), TempDir::new().unwrap());
    let (path, detached) = (disk.path(""), aside.path().join("disk"));
    disk.write(SHARD, append(1, 1..2, |_| vec![1].into()));
    fs::rename(&path, &detached).unwrap();
    fs::create_dir(&path).unwrap();

    disk.storage()
        .submit(flush_job(0, directory::Pieces::PARTS));

    assert!(matches!(disk.event(), Event::Failed(_)));
    disk.stop();
    assert!(!path.join("shards").exists());
    // The scrub may have noted there how far it has got, which it can do without.
    fs::remove_dir_all(&path).unwrap();
    fs::rename(&detached, &path).unwrap();
    assert_eq!(disk.restart().replicas[&SHARD].log.entries.len(), 1);
}

#[test]
fn a_server_whose_disk_is_detached_comes_back_only_on_a_directory_with_its_mark_and_a_log() {
    let folder = TempDir::new().unwrap();
    let [path, detached] = ["data", "detached"].map(|it| folder.path().join(it));
    let data_dir = DataDir::lock(&path, 1, ServerId(1)).unwrap();
    fs::create_dir(path.join("log")).unwrap();
    fs::rename(&path, &detached).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(!data_dir.has_room());

    // As when the disk comes back as another device.
    for file in fs::read_dir(&detached).unwrap().flatten() {
        fs::rename(file.path(), path.join(file.file_name())).unwrap();
    }
    assert!(data_dir.has_room());
    assert!(matches!(
        DataDir::lock(&path, 1, ServerId(1)),
        Err(OpenError::InUse(_))
    ));
}
