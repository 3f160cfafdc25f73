//! Queries of history that is damaged, elsewhere, expired or lost.

use std::{fs, sync::atomic::Ordering};

use directory::{ManifestChange, Piece};
use keys::GroupTime;
use server::Found;

use crate::group::{Disk, REPORTS_IN_A_FLUSH, durable_manifest, flip, group, part, time_of};

#[test]
fn any_range_reads_back_the_same_before_and_after_compaction() {
    let disk = Disk::alone();
    let mut manifest = durable_manifest(&[&disk], 40);
    let assert_readable = || {
        for start in (0..2000).step_by(37) {
            let end = 2000.min(start + 1 + start % 170);
            assert_eq!(disk.read(start..end, usize::MAX), Some(end - start));
        }
        assert_eq!(disk.read(45..2000, 9500), Some(10));
    };
    assert_readable();
    disk.compact(&mut manifest, 0..32);
    assert_readable();
}

#[test]
fn a_query_is_answered_from_a_peer_at_the_first_try_when_the_segment_here_is_damaged() {
    let (_, [damaged, sound]) = group();
    durable_manifest(&[&damaged, &sound], 5);
    flip(&damaged.segment(2, 2), 30_000);
    fs::remove_file(damaged.segment(3, 3)).unwrap();

    assert!(damaged.can_read(5));
    assert!(
        !damaged.has(part(2, 2)) && !damaged.has(part(3, 3)),
        "the leader would not know to repair them"
    );
}

#[test]
fn a_server_with_no_history_has_a_holder_do_the_lookup() {
    let (network, [holder, empty]) = group();
    empty.show(&durable_manifest(&[&holder], 20));
    empty.fetch(1);
    network.bytes_delivered.store(0, Ordering::SeqCst);

    assert_eq!(empty.read(520..523, usize::MAX), Some(3));
    assert!(
        network.bytes_delivered.load(Ordering::SeqCst) < 4000,
        "it was sent whole pages"
    );
}

#[test]
fn a_segment_that_nobody_has_fails_only_the_queries_that_need_it_and_never_leaves_a_gap() {
    let disk = Disk::alone();
    let mut manifest = durable_manifest(&[&disk], 3);
    fs::remove_file(disk.segment(1, 1)).unwrap();
    let reads = || [0..150, 50..150, 100..150].map(|seqs| disk.read(seqs, usize::MAX));
    assert_eq!(reads(), [Some(50), None, Some(50)]);

    manifest.apply(ManifestChange::Lose(
        part(1, 1).segment,
        Piece::PARTS[0].into(),
    ));
    disk.show(&manifest);
    assert!(matches!(
        disk.look_up(50..150, 0..3, GroupTime(0), 1),
        Some(Found::Lost { .. })
    ));
}

#[test]
fn reports_that_are_out_of_reach_are_not_called_lost_because_earlier_ones_are() {
    let disk = Disk::alone();
    let mut manifest = durable_manifest(&[&disk], 3);
    let lost = ManifestChange::Lose(part(1, 1).segment, Piece::PARTS[0].into());
    manifest.apply(lost);
    disk.show(&manifest);
    fs::remove_file(disk.segment(2, 2)).unwrap();

    assert!(disk.look_up(100..150, 0..3, GroupTime(0), 1).is_none());
}

/// The first report that a read from `seq` gives or points to, or `None` if the read fails.
fn first_kept(disk: &Disk, seq: u64, expired: u64) -> Option<u64> {
    disk.look_up(
        seq..seq + 1,
        expired..disk.status().flushes,
        time_of(expired),
        1,
    )
    .map(|found| match found {
        Found::Reports(reports) => reports[0].seq,
        Found::Expired { first_kept } => first_kept.unwrap(),
        _ => panic!("nothing is lost"),
    })
}

#[test]
fn a_compacted_segment_hides_its_expired_reports_until_all_of_it_can_go() {
    let disk = Disk::alone();
    let mut manifest = durable_manifest(&[&disk], 18);
    disk.compact(&mut manifest, 0..16);
    assert_eq!(
        [0, 249, 250, 251].map(|seq| first_kept(&disk, seq, 5)),
        [250, 250, 250, 251].map(Some)
    );

    manifest.expire(16);
    disk.show(&manifest);
    assert_eq!(first_kept(&disk, 0, 16), Some(16 * REPORTS_IN_A_FLUSH));
}

#[test]
fn damage_is_never_taken_for_expiry() {
    let disk = Disk::alone();
    durable_manifest(&[&disk], 4);
    flip(&disk.segment(1, 1), 5000);

    assert_eq!(
        [0, REPORTS_IN_A_FLUSH].map(|seq| first_kept(&disk, seq, 1)),
        [None, None]
    );
}
