//! Erasure-coded history on five real disks, each with one piece of every segment.

use std::{
    fs,
    os::unix::fs::symlink,
    path::Path,
    sync::{atomic::Ordering, mpsc},
};

use directory::{
    Durable, Manifest, ManifestChange, PARITY_FILE, Piece, PieceId, Pieces, Redundancy, SegmentId,
};
use keys::GroupTime;
use server::{Done, Found, Job, Kept, Lookup, TaskKind, Transfer, TransferStep, Transferred};
use tempfile::TempDir;
use wire::{SessionId, ShardId};
use wrenfield_storage::{Event, Failure};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::group::{
    Disk, REPORTS_IN_A_FLUSH, SESSION, eventually, flip, flush_job, group, manifest_with, part,
    read_job, time_of,
};

const FLUSHES: u64 = 6;

fn piece(number: usize) -> Piece {
    Piece::try_from(number as u8).unwrap()
}

fn mark_durable(disks: &[Disk; 5], manifest: &mut Manifest, segment: SegmentId) {
    let parts = Piece::PARTS.map(|piece| {
        disks[piece.index()]
            .description(PieceId { segment, piece })
            .unwrap()
    });
    for (disk, piece) in disks.iter().zip(Pieces::ALL.iter()) {
        assert_eq!(
            disk.description(PieceId { segment, piece }),
            Some(piece.description(&parts))
        );
    }
    manifest.apply(ManifestChange::MarkDurable(
        segment,
        Durable {
            parts,
            holders: manifest.target.unwrap(),
        },
    ));
    disks.iter().for_each(|disk| disk.show(manifest));
}

/// Each disk flushes its own piece, with no word to the others.
fn coded() -> ([Disk; 5], Manifest) {
    coded_with(FLUSHES)
}

fn coded_with(flushes: u64) -> ([Disk; 5], Manifest) {
    coded_on(group().1, flushes)
}

fn coded_on(disks: [Disk; 5], flushes: u64) -> ([Disk; 5], Manifest) {
    let mut manifest = manifest_with(Redundancy::Coded, flushes);
    for flush in 0..flushes {
        for (number, disk) in disks.iter().enumerate() {
            disk.storage()
                .submit(flush_job(flush, piece(number).into()));
            assert!(matches!(disk.done(), Done::Flushed { .. }));
        }
        mark_durable(&disks, &mut manifest, part(flush, flush).segment);
    }
    (disks, manifest)
}

fn rebuild(manifest: &Manifest, flush: u64) -> TaskKind {
    TaskKind::Rebuild(manifest.segment_of(flush).unwrap().durable.unwrap().parts)
}

#[test]
fn with_any_two_disks_gone_every_report_is_read_and_both_are_rebuilt_as_they_were() {
    let (mut disks, manifest) = coded();
    for gone in (0..5).flat_map(|one| (0..one).map(move |other| [one, other])) {
        let id = |number| PieceId {
            piece: piece(number),
            ..part(2, 2)
        };
        let before = gone.map(|number| fs::read(disks[number].file(id(number))).unwrap());
        gone.iter().for_each(|&number| disks[number].stop());
        assert!(
            (0..5)
                .filter(|number| !gone.contains(number))
                .all(|number| disks[number].can_read(FLUSHES))
        );

        for number in gone {
            fs::remove_file(disks[number].file(id(number))).unwrap();
            disks[number].restart();
        }
        for (number, before) in gone.into_iter().zip(before) {
            assert!(disks[number].make(&manifest, id(number), rebuild(&manifest, 2)));
            assert!(fs::read(disks[number].file(id(number))).unwrap() == before);
        }
    }
}

#[test]
fn a_query_that_is_decoded_fetches_its_own_page_and_not_those_around_it() {
    let (network, mut disks) = group();
    for disk in &mut disks {
        disk.tuning.row_group_rows = 5;
        disk.restart();
    }
    let (mut disks, _) = coded_on(disks, 1);
    let part_bytes = disks[0].description(part(0, 0)).unwrap().bytes;
    [0, 1].into_iter().for_each(|number| disks[number].stop());
    let bytes_to_read = |seq| {
        let before = network.bytes_delivered.load(Ordering::SeqCst);
        eventually(|| disks[2].read(seq..seq + 1, usize::MAX));
        network.bytes_delivered.load(Ordering::SeqCst) - before
    };

    // Each is a tenth of the part, and comes from two peers. The second lies across two blocks of parity.
    let [first, second, again] = [0, 15, 16].map(bytes_to_read);

    assert!(
        first < part_bytes * 3 / 2
            && (part_bytes / 6..part_bytes / 3).contains(&second)
            && again < 1000,
        "{first}, {second}, {again}"
    );
}

#[test]
fn with_three_gone_a_query_fails_and_is_never_short() {
    let (mut disks, _) = coded();
    [0, 1, 4]
        .into_iter()
        .for_each(|number| disks[number].stop());
    assert_eq!(disks[2].read(0..10, usize::MAX), None);
}

#[test]
fn a_damaged_piece_is_found_by_its_holder_and_never_decoded_into_another() {
    let (disks, manifest) = coded();
    let parity = PieceId {
        piece: piece(3),
        ..part(2, 2)
    };
    let before = fs::read(disks[0].segment(2, 2)).unwrap();
    flip(&disks[0].segment(2, 2), 30_000);
    flip(&disks[3].file(parity), 30_000);

    assert!(disks[1].can_read(FLUSHES));

    assert!(!disks[0].has(part(2, 2)) && !disks[3].has(parity));
    assert!(disks[0].make(&manifest, part(2, 2), rebuild(&manifest, 2)));
    assert!(fs::read(disks[0].segment(2, 2)).unwrap() == before);
}

/// Opening it then fails with `ELOOP`, which stands for any error that nobody has thought of.
fn make_unreadable(file: &Path) {
    fs::rename(file, file.with_extension("intact")).unwrap();
    symlink(file, file).unwrap();
}

#[test]
fn a_piece_that_cannot_be_read_for_any_reason_is_done_without_and_rebuilt() {
    for is_found_at_start in [false, true] {
        let (mut disks, manifest) = coded();
        let before = fs::read(disks[0].segment(2, 2)).unwrap();
        make_unreadable(&disks[0].segment(2, 2));
        if is_found_at_start {
            disks[0].restart();
            disks[0].show(&manifest);
            assert!(!disks[0].has(part(2, 2)));
        }

        assert!(disks[0].can_read(FLUSHES) && disks[1].can_read(FLUSHES));

        assert!(
            !disks[0].has(part(2, 2)),
            "the leader would not know to repair it"
        );
        assert!(disks[0].make(&manifest, part(2, 2), rebuild(&manifest, 2)));
        assert!(fs::read(disks[0].segment(2, 2)).unwrap() == before);
    }
}

#[test]
fn history_that_three_servers_could_not_read_for_a_while_comes_back_by_itself() {
    let (disks, _) = coded();
    let files = [0, 3, 4].map(|number| {
        disks[number].file(PieceId {
            piece: piece(number),
            ..part(2, 2)
        })
    });
    files.iter().for_each(|file| make_unreadable(file));
    assert!(!disks[1].can_read(FLUSHES) && !disks[0].has(part(2, 2)));

    files
        .iter()
        .for_each(|file| fs::rename(file.with_extension("intact"), file).unwrap());

    eventually(|| disks[0].has(part(2, 2)).then_some(()));
    assert!(disks[1].can_read(FLUSHES));
}

/// What ends up in a new archive when `disk` is told to upload the part that holds flush 2's reports.
fn upload(disk: &Disk, manifest: &Manifest) -> Option<Vec<u8>> {
    let (lake, shard) = (TempDir::new().unwrap(), ShardId(0));
    disk.use_archive(lake.path());
    let (object, _) = manifest.segment_of(2).unwrap().object(piece(0)).unwrap();
    let step = TransferStep::Upload;
    disk.storage().submit(Job::Transfer(Transfer {
        id: 1,
        shard,
        object,
        epoch: 0,
        step,
        abandoned: None,
    }));
    let Done::Transferred { outcome, .. } = disk.done() else {
        panic!("not a transfer")
    };
    let Transferred::Uploaded { object, .. } = outcome else {
        let left = fs::read_dir(lake.path().join(directory::Object::folder(1, shard)));
        assert_eq!(left.into_iter().flatten().count(), 0, "{outcome:?}");
        return None;
    };
    Some(fs::read(lake.path().join(object.path(1, shard))).unwrap())
}

#[test]
fn a_part_that_no_disk_has_is_decoded_as_it_is_uploaded() {
    let (mut disks, manifest) = coded();
    disks[0].stop();

    assert!(upload(&disks[1], &manifest) == fs::read(disks[0].segment(2, 2)).ok());
    assert!(
        !disks[1].has(part(2, 2)),
        "a full disk would have no room for it"
    );
}

/// The read-back only compares the store with what was sent, and every piece is deleted after it.
#[test]
fn a_part_that_decodes_to_other_bytes_than_were_marked_durable_is_never_uploaded() {
    let (mut disks, manifest) = coded();
    disks[0].stop();
    // Parity that was computed wrongly passes its own checksums.
    let id = PieceId {
        piece: piece(3),
        ..part(2, 2)
    };
    let mut file = fs::read(disks[3].file(id)).unwrap();
    let framed =
        file[PARITY_FILE.header_bytes as usize..].chunks_mut(PARITY_FILE.block_bytes as usize + 8);
    let (block, checksum) = { framed }.next().unwrap().split_last_chunk_mut().unwrap();
    block[3000] ^= 1;
    *checksum =
        xxh3_64_with_seed(block, disks[3].description(id).unwrap().fingerprint).to_le_bytes();
    fs::write(disks[3].file(id), file).unwrap();

    assert_eq!(upload(&disks[3], &manifest), None);
    assert!(
        disks[3].has(id),
        "the parity's own checksums were meant to pass"
    );
}

#[test]
fn a_compaction_whose_source_of_parity_stops_part_way_is_finished_later_and_loses_nothing() {
    let (_, mut disks) = group();
    // So that it must fetch the parts.
    disks[3].tuning.keeps_inputs = false;
    disks[3].restart();
    let (mut disks, mut manifest) = coded_on(disks, FLUSHES);
    let segment = part(0, FLUSHES - 1).segment;
    let id = |number| PieceId {
        segment,
        piece: piece(number),
    };
    manifest.apply(ManifestChange::Compact(segment));
    assert!((0..3).all(|number| disks[number].make(&manifest, id(number), TaskKind::Compact)));
    let parity =
        TaskKind::Rebuild([0, 1, 2].map(|number| disks[number].description(id(number)).unwrap()));

    disks[3].copy_bytes_per_s = 128 << 10;
    disks[3].restart();
    disks[3].order(&manifest, id(3), parity);
    eventually(|| disks[3].status().copy);
    disks[0].stop();
    eventually(|| (disks[3].status().tasks == 0).then_some(()));
    assert!(!disks[3].has(id(3)) && disks[3].can_read(FLUSHES));

    disks[0].restart();
    assert!(
        [3, 4]
            .into_iter()
            .all(|number| disks[number].make(&manifest, id(number), parity))
    );
    mark_durable(&disks, &mut manifest, segment);
    for (number, disk) in disks.iter().enumerate() {
        let inputs = (0..FLUSHES).map(|flush| PieceId {
            piece: piece(number),
            ..part(flush, flush)
        });
        disk.storage().submit(Job::Delete {
            shard: wire::ShardId(0),
            pieces: inputs.collect(),
        });
        eventually(|| (disk.status().pieces == 1).then_some(()));
    }
    [0, 4].into_iter().for_each(|number| disks[number].stop());
    assert!(disks[1].can_read(FLUSHES));
}

/// The order was to fit another build's parts, which then went with their holder's disk.
#[test]
fn a_task_that_is_under_way_never_replaces_a_piece_that_a_durable_mark_has_since_named() {
    let (disks, durable) = coded();
    let (id, mut not_yet_durable) = (
        PieceId {
            piece: piece(3),
            ..part(2, 2)
        },
        manifest_with(Redundancy::Coded, FLUSHES),
    );
    let (before, parts) = (
        disks[3].description(id),
        durable.segment_of(2).unwrap().durable.unwrap().parts,
    );
    not_yet_durable.apply(ManifestChange::Lose(
        id.segment,
        Pieces::PARTS - piece(0).into(),
    ));
    let ((has_begun, began), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel::<()>());
    *disks[3].network.on_read.lock().unwrap() = Some(Box::new(move |_| {
        let _ = (has_begun.send(()), may_go_on.recv());
        Ok(())
    }));
    disks[3].order(
        &not_yet_durable,
        id,
        TaskKind::Rebuild([parts[0], Default::default(), Default::default()]),
    );
    began.recv().unwrap();

    disks[3].show(&durable);
    drop(go_on);

    eventually(|| (disks[3].status().tasks == 0).then_some(()));
    assert_eq!(disks[3].description(id), before);
}

#[test]
fn a_whole_copy_that_fails_part_way_leaves_only_whole_pieces_and_is_finished_after_a_restart() {
    let mut disk = Disk::alone();
    let obstacle = disk.file(PieceId {
        piece: piece(1),
        ..part(0, 0)
    });
    fs::create_dir_all(obstacle.parent().unwrap()).unwrap();
    disk.restart();
    fs::create_dir(&obstacle).unwrap();
    disk.storage().submit(flush_job(0, Pieces::PARTS));
    assert!(matches!(disk.event(), Event::Failed(Failure::Write { .. })));
    fs::remove_dir(obstacle).unwrap();

    let saved = disk
        .restart()
        .replicas
        .remove(&crate::group::SHARD)
        .unwrap();

    assert!(saved.checkpoint.is_none() && saved.pieces.iter().map(|(id, _)| *id).eq([part(0, 0)]));
    assert_eq!(fs::read_dir(disk.path("shards/0")).unwrap().count(), 1);
    disk.flush(0..1);
    assert!(disk.status().pieces == 3 && disk.can_read(1));
}

#[test]
fn what_is_left_after_an_unsafe_recovery_is_protected_again() {
    let (mut disks, mut manifest) = coded();
    let (segment, parts) = (
        part(2, 2).segment,
        manifest.segment_of(2).unwrap().durable.unwrap().parts,
    );
    manifest.apply(ManifestChange::Lose(
        segment,
        Pieces::PARTS - piece(0).into(),
    ));
    let left = TaskKind::Rebuild([parts[0], Default::default(), Default::default()]);
    assert!([3, 4].into_iter().all(|number| disks[number].make(
        &manifest,
        PieceId {
            segment,
            piece: piece(number)
        },
        left
    )));
    let before = fs::read(disks[0].segment(2, 2)).unwrap();

    disks[3].stop();
    fs::remove_file(disks[0].segment(2, 2)).unwrap();
    disks[0].restart();

    assert!(disks[0].make(&manifest, part(2, 2), left));
    assert!(fs::read(disks[0].segment(2, 2)).unwrap() == before);
}

/// Looks through every flush for a vehicle that is in none, and returns how many bytes the servers exchanged.
fn bytes_to_search(disk: &Disk, flushes: u64) -> u64 {
    let before = disk.network.bytes_delivered.load(Ordering::SeqCst);
    // A try may run out of time on a busy machine. The next goes on from there.
    eventually(|| {
        disk.storage().submit(read_job(Lookup::Session {
            session: SessionId(SESSION.0 + 1),
            seqs: 0..1,
            kept: Kept {
                flushes: 0..flushes,
                since: GroupTime(1),
            },
            max_bytes: 1,
        }));
        matches!(
            disk.done(),
            Done::Read {
                found: Some(Found::Expired { first_kept: None }),
                ..
            }
        )
        .then_some(())
    });
    disk.network.bytes_delivered.load(Ordering::SeqCst) - before
}

#[test]
fn with_two_disks_gone_and_no_cache_a_search_reads_each_segment_once_however_often_it_is_tried() {
    const MANY: u64 = 40;
    let (mut disks, manifest) = coded_with(MANY);
    let part_bytes = disks[0].description(part(0, 0)).unwrap().bytes;
    disks[0].stop();
    disks[3].stop();
    disks[1].tuning.decoded_bytes = 0;
    disks[1].restart();
    disks[1].show(&manifest);

    let [first, again] = [(); 2].map(|()| bytes_to_search(&disks[1], MANY));

    assert!(
        first < 2 * MANY * part_bytes && again < part_bytes,
        "{first}, then {again}"
    );
    assert!(disks[1].can_read(MANY));
    let end = MANY * REPORTS_IN_A_FLUSH;
    let found = eventually(|| disks[1].look_up(0..end, 0..MANY, time_of(MANY - 1), 1));
    assert!(
        matches!(found, Found::Expired { first_kept } if first_kept == Some(end - REPORTS_IN_A_FLUSH))
    );
}

/// So it is while a holder is away, since the others then write each flush whole.
#[test]
fn a_server_that_has_only_the_newest_part_passes_a_search_to_the_holder_of_the_rest() {
    let (disks, mut manifest) = coded();
    manifest.flush(directory::Milestone {
        term: 1,
        index: FLUSHES + 1,
    });
    for disk in &disks {
        disk.storage().submit(flush_job(FLUSHES, Pieces::PARTS));
        assert!(matches!(disk.done(), Done::Flushed { .. }));
        disk.show(&manifest);
    }

    let bytes = bytes_to_search(&disks[1], FLUSHES + 1);

    // A holder that is slow to answer is done without.
    assert!(
        bytes < 1000 || bytes_to_search(&disks[2], FLUSHES + 1) < 1000,
        "{bytes}"
    );
}

#[test]
fn three_damaged_pieces_give_every_report_and_are_mended_unasked() {
    let (mut disks, manifest) = coded();
    let damaged = [(0, 5_000), (3, 25_000), (4, 45_000)].map(|(number, offset)| {
        let id = PieceId {
            piece: piece(number),
            ..part(2, 2)
        };
        (
            number,
            id,
            offset,
            fs::read(disks[number].file(id)).unwrap(),
        )
    });
    // A page of a part is most of so small a file, so the parity is what must be read in pieces.
    for (number, id, offset, _) in &damaged {
        disks[*number].stop();
        flip(&disks[*number].file(*id), *offset);
        disks[*number].restart();
        disks[*number].show(&manifest);
    }

    eventually(|| disks[1].can_read(FLUSHES).then_some(()));

    for (number, id, _, before) in &damaged {
        let is_mended = || fs::read(disks[*number].file(*id)).is_ok_and(|it| it == *before);
        eventually(|| is_mended().then_some(()));
    }
}

#[test]
fn a_piece_that_was_replaced_just_before_a_durable_mark_named_it_comes_back_with_no_peers_help() {
    let (mut disks, durable) = coded();
    let id = PieceId {
        piece: piece(3),
        ..part(2, 2)
    };
    let (before, parts) = (
        disks[3].description(id),
        durable.segment_of(2).unwrap().durable.unwrap().parts,
    );
    // Parity over other parts, as if another build had written two of them.
    let mut not_yet_durable = manifest_with(Redundancy::Coded, FLUSHES);
    not_yet_durable.apply(ManifestChange::Lose(
        id.segment,
        Pieces::PARTS - piece(0).into(),
    ));
    let other_parts = [parts[0], Default::default(), Default::default()];
    assert!(disks[3].make(&not_yet_durable, id, TaskKind::Rebuild(other_parts)));
    assert_ne!(disks[3].description(id), before);
    disks[0].stop();
    disks[1].stop();
    disks[3].restart();

    disks[3].show(&durable);

    eventually(|| (disks[3].description(id) == before).then_some(()));
    assert!(disks[3].can_read(FLUSHES));
    let files = fs::read_dir(disks[3].path("shards/0")).unwrap();
    // Each flush's parity, and the two inputs of each that was never replaced. There is no spare.
    let files = Vec::from_iter(files.map(|it| it.unwrap().path()));
    assert_eq!(files.len() as u64, FLUSHES + 2 * (FLUSHES - 1));
    let others = (files.iter()).filter(|it| it.extension().is_none_or(|it| it != "input"));
    assert_eq!(others.count() as u64, FLUSHES);
}

#[test]
fn a_time_is_found_in_a_large_part_whose_holder_is_gone_without_reading_all_of_it() {
    const MANY: u64 = 128;
    let (mut disks, mut manifest) = coded_with(MANY);
    let segment = part(0, MANY - 1).segment;
    manifest.apply(ManifestChange::Compact(segment));
    let id = |number| PieceId {
        segment,
        piece: piece(number),
    };
    let parts = [0, 1, 2].map(|number| {
        assert!(disks[number].make(&manifest, id(number), TaskKind::Compact));
        disks[number].description(id(number)).unwrap()
    });
    for number in [3, 4] {
        assert!(disks[number].make(&manifest, id(number), TaskKind::Rebuild(parts)));
    }
    mark_durable(&disks, &mut manifest, segment);
    disks[0].stop();
    let delivered = || disks[1].network.bytes_delivered.load(Ordering::SeqCst);
    let before = delivered();

    for flush in [MANY - 1, MANY - 2] {
        let seqs = 0..MANY * REPORTS_IN_A_FLUSH;
        let found = eventually(|| disks[1].look_up(seqs.clone(), 0..MANY, time_of(flush), 1));
        assert!(
            matches!(found, Found::Expired { first_kept } if first_kept == Some(flush * REPORTS_IN_A_FLUSH))
        );
    }

    assert!(
        delivered() - before < parts[0].bytes * 3 / 4,
        "{} of {}",
        delivered() - before,
        parts[0].bytes
    );
}

type Spoil = fn(&mut Vec<u8>);

/// With the disks in `gone` stopped, the pieces in `damage` must come back as they were.
fn assert_mended(gone: &[usize], damage: &[(usize, Spoil)]) {
    let (mut disks, manifest) = coded();
    gone.iter().for_each(|&number| disks[number].stop());
    let sound = Vec::from_iter(damage.iter().map(|&(number, spoil)| {
        let path = disks[number].file(PieceId {
            piece: piece(number),
            ..part(2, 2)
        });
        disks[number].stop();
        let sound = fs::read(&path).unwrap();
        let mut bytes = sound.clone();
        spoil(&mut bytes);
        fs::write(&path, bytes).unwrap();
        (path, sound)
    }));
    for &(number, _) in damage {
        disks[number].restart();
        disks[number].show(&manifest);
    }

    for (path, sound) in sound {
        eventually(|| fs::read(&path).is_ok_and(|it| it == sound).then_some(()));
    }
    assert!(disks[damage[0].0].can_read(FLUSHES));
}

#[test]
fn three_parts_with_damaged_headers_are_mended() {
    assert_mended(
        &[],
        &[
            (0, |it| it[10] ^= 1),
            (1, |it| it[20] ^= 1),
            (2, |it| it[30] ^= 1),
        ],
    );
}

#[test]
fn a_part_that_was_cut_short_and_one_with_a_damaged_header_mend_each_other() {
    assert_mended(
        &[4],
        &[(0, |it| it.truncate(it.len() / 2)), (1, |it| it[20] ^= 1)],
    );
}

#[test]
fn parity_that_was_cut_short_and_parity_with_a_damaged_header_mend_each_other() {
    let spoil_the_start: Spoil = |it| it[..5_000].fill(0);
    assert_mended(
        &[0],
        &[(3, |it| it.truncate(it.len() / 2)), (4, spoil_the_start)],
    );
}
