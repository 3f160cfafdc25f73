use std::sync::Arc;

use server::{Found, Job, Kept};
use wire::ShardId;

use crate::group::{Disk, REPORTS_IN_A_CUT, SESSION, cut_job, eventually, flip, time_of};

/// Makes cut number `cut`, with which the first `expired_cuts` expire.
fn cut_and_expire(disk: &Disk, cut: u64, expired_cuts: u64) {
    disk.storage().submit(cut_job(cut, expired_cuts));
    disk.done();
}

/// The first report that a read from `seq` gives or points to, or `None` if the read fails.
fn first_kept(disk: &Disk, seq: u64, expired_cuts: u64) -> Option<u64> {
    let kept = Kept { cuts: expired_cuts..disk.status().cuts, since: time_of(expired_cuts) };
    let seqs = seq..seq + 1;
    disk.storage().submit(Job::Read {
        id: 1,
        shard: ShardId(0),
        session: SESSION,
        seqs,
        kept,
        most_bytes: 1,
    });
    disk.found().map(|found| match found {
        Found::Reports(reports) => reports[0].seq,
        Found::Expired { first_kept } => first_kept.unwrap(),
        Found::Scanned { .. } => panic!("not a scan"),
    })
}

#[test]
fn a_merged_segment_hides_its_expired_reports_until_all_of_it_can_go() {
    let disk = Disk::alone();
    disk.cut(0..16);
    disk.wait_for_segments(1);

    cut_and_expire(&disk, 16, 5);
    assert!(disk.segment(0, 15).exists());
    assert_eq!([0, 249, 250, 251].map(|seq| first_kept(&disk, seq, 5)), [250, 250, 250, 251].map(Some));

    cut_and_expire(&disk, 17, 16);
    assert!(!disk.segment(0, 15).exists());
    assert_eq!(first_kept(&disk, 0, 16), Some(16 * REPORTS_IN_A_CUT));
}

#[test]
fn damage_is_never_taken_for_expiry() {
    let disk = Disk::alone();
    disk.cut(0..3);
    cut_and_expire(&disk, 3, 1);
    flip(&disk.segment(1, 1), 5000);

    assert_eq!([0, REPORTS_IN_A_CUT].map(|seq| first_kept(&disk, seq, 1)), [None, None]);
}

#[test]
fn fetch_and_repair_want_only_the_cuts_that_are_kept() {
    let network = Arc::default();
    let [source, mut behind] = [1, 2].map(|id| Disk::new(id, &network));
    source.cut(0..5);
    behind.cut(0..1);
    cut_and_expire(&source, 5, 3);

    assert_eq!(behind.fetch(1), Some(6));
    assert_eq!((behind.status().segments, behind.status().missing_cuts), (3, 0));

    std::fs::remove_file(behind.segment(3, 3)).unwrap();
    behind.restart();
    eventually(|| (behind.status().missing_cuts == 0).then_some(()));
    assert_eq!(first_kept(&behind, 0, 3), Some(3 * REPORTS_IN_A_CUT));
}
