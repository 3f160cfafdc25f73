//! Holders of parity that compact from what they kept of each flush, on five real disks.

use std::{fs, path::PathBuf, sync::atomic::Ordering};

use bytes::{BufMut, Bytes};
use directory::{
    Description, Durable, GroupVersion, Manifest, ManifestChange, PARTS, Piece, PieceId, Redundancy,
};
use segments::Source;
use server::{Checkpoint, Done, Flush, Job, SessionSnapshot, TaskKind};
use wire::{SessionId, ShardId};

use crate::group::{
    Disk, checkpoint, directory, eventually, flip, group, manifest_with, part, payload, time_of,
};

const FLUSHES: u64 = 6;
const REPORTS_A_SESSION: u64 = 40;
/// The first holder of parity.
const HOLDER: usize = 3;

fn id(first: u64, last: u64, piece: usize) -> PieceId {
    PieceId {
        piece: Piece::try_from(piece as u8).unwrap(),
        ..part(first, last)
    }
}

fn merged(piece: usize) -> PieceId {
    id(0, FLUSHES - 1, piece)
}

/// Its parts have three, two and two sessions, so each is merged in several steps and one ends late.
fn flush_job(flush: u64, piece: usize) -> Job {
    let sessions = (0..7).map(|nth| SessionId(1 + (nth << 48) / 7));
    let seqs = flush * REPORTS_A_SESSION..(flush + 1) * REPORTS_A_SESSION;
    let (mut entry, mut snapshot, mut previous) = (vec![12], Vec::new(), 0);
    entry.put_u64_le(time_of(flush).0);
    entry.put_i64_le(0);
    entry.put_u32_le(7 * REPORTS_A_SESSION as u32);
    for session in sessions {
        for seq in seqs.clone() {
            let payload = payload(session.0 ^ seq);
            entry.put_u8(8);
            entry.put_u64_le(session.0 - std::mem::replace(&mut previous, session.0));
            entry.extend(postcard::to_stdvec(&(seq, 0_u16, payload.len())).unwrap());
            entry.extend(payload);
        }
        let mut row = [session.0, seqs.start].map(u64::to_le_bytes).concat();
        row.resize(67, 0);
        snapshot.extend(row);
    }
    let checkpoint = Checkpoint {
        sessions: SessionSnapshot::new(snapshot.into(), Default::default()),
        ..checkpoint(flush + 1, flush + 1)
    };
    let PieceId { segment, piece } = id(flush, flush, piece);
    Job::Flush {
        shard: ShardId(0),
        flush: Flush::new(vec![entry.into()], checkpoint),
        segment,
        pieces: piece.into(),
    }
}

/// A compaction of which only the parity is still to be made.
struct Compaction {
    disks: [Disk; 5],
    manifest: Manifest,
    parts: [Description; PARTS],
}

impl Compaction {
    fn begin() -> Self {
        Self::with(|_| {})
    }

    fn with(prepare: impl Fn(&mut Disk)) -> Self {
        let (mut disks, mut manifest) = (group().1, manifest_with(Redundancy::Coded, FLUSHES));
        for disk in &mut disks {
            disk.tuning.row_group_rows = 50;
            disk.restart();
            prepare(disk);
        }
        let parts_of = |disks: &[Disk; 5], first, last| {
            [0, 1, 2].map(|nth| disks[nth].description(id(first, last, nth)).unwrap())
        };
        for flush in 0..FLUSHES {
            for (nth, disk) in disks.iter().enumerate() {
                disk.storage().submit(flush_job(flush, nth));
                assert!(matches!(disk.done(), Done::Flushed { .. }));
            }
            let (parts, holders) = (parts_of(&disks, flush, flush), manifest.target.unwrap());
            let segment = part(flush, flush).segment;
            manifest.apply(ManifestChange::MarkDurable(
                segment,
                Durable { parts, holders },
            ));
        }
        manifest.apply(ManifestChange::Compact(merged(0).segment));
        assert!((0..PARTS).all(|nth| disks[nth].make(&manifest, merged(nth), TaskKind::Compact)));
        let parts = parts_of(&disks, 0, FLUSHES - 1);
        assert!(parts.iter().all(|it| it.bytes > 400_000));
        Self {
            disks,
            manifest,
            parts,
        }
    }

    /// Checks it against the real parts, and returns how many bytes crossed the network for it.
    fn make_parity(&self, nth: usize) -> u64 {
        let (disk, id) = (&self.disks[nth], merged(nth));
        let before = disk.network.bytes_delivered.load(Ordering::SeqCst);
        assert!(disk.make(&self.manifest, id, TaskKind::Rebuild(self.parts)));
        let known = Piece::PARTS.map(|it| {
            let file = fs::read(self.disks[it.index()].file(merged(it.index()))).unwrap();
            (it, Box::new(Bytes::from(file)) as Source)
        });
        let right = segments::derive(ShardId(0), id, &self.parts, known, false);
        let right = right.read_at(0, right.bytes() as usize).unwrap();
        assert!(fs::read(disk.file(id)).unwrap() == right);
        disk.network.bytes_delivered.load(Ordering::SeqCst) - before
    }

    fn merged_bytes(&self) -> u64 {
        self.parts.iter().map(|it| it.bytes).sum()
    }

    /// A holder's files that are not pieces, in order.
    fn other_files(&self, nth: usize) -> Vec<PathBuf> {
        let files = fs::read_dir(self.disks[nth].path("shards/0")).unwrap();
        let mut files = Vec::from_iter(files.map(|it| it.unwrap().path()));
        files.retain(|it| segments::id_of(it.file_name().unwrap().to_str().unwrap()).is_none());
        files.sort();
        files
    }
}

#[test]
fn a_compaction_sends_nothing_even_after_a_restart() {
    let mut it = Compaction::begin();
    it.disks[4].restart();

    assert_eq!([3, 4].map(|nth| it.make_parity(nth)), [0, 0]);
}

#[test]
fn only_the_inputs_that_are_missing_or_cut_short_are_fetched() {
    let it = Compaction::begin();
    let inputs = it.other_files(HOLDER);
    let lacking: u64 = [0, 5]
        .map(|nth| fs::metadata(&inputs[nth]).unwrap().len())
        .iter()
        .sum();
    fs::remove_file(&inputs[0]).unwrap();
    fs::write(&inputs[5], "PAR1").unwrap();

    assert!((lacking..lacking + 1000).contains(&it.make_parity(HOLDER)));
    assert_eq!(
        it.other_files(HOLDER),
        inputs[1..],
        "a copy was left behind"
    );
}

#[test]
fn damage_to_an_input_or_to_a_flushs_parity_never_reaches_the_new_parity() {
    for is_an_input in [true, false] {
        let it = Compaction::begin();
        let file = match is_an_input {
            true => it.other_files(HOLDER)[4].clone(),
            false => it.disks[HOLDER].file(id(2, 2, HOLDER)),
        };
        flip(&file, 30_000);

        assert!(it.make_parity(HOLDER) > it.merged_bytes());
    }
}

#[test]
fn a_build_that_would_merge_into_other_bytes_fetches_the_real_parts() {
    for row_group_rows in [7, 51, 5000] {
        let mut it = Compaction::begin();
        it.disks[HOLDER].tuning.row_group_rows = row_group_rows;
        it.disks[HOLDER].restart();

        assert!(it.make_parity(HOLDER) > it.merged_bytes());
        assert!(it.other_files(HOLDER).is_empty());
    }
}

#[test]
fn inputs_go_with_their_flushs_parity_even_if_that_goes_while_the_server_is_stopped() {
    let mut it = Compaction::begin();
    let inputs = it.other_files(HOLDER);
    assert_eq!(inputs.len() as u64, 2 * FLUSHES);
    assert!((0..PARTS).all(|nth| it.other_files(nth).is_empty()));

    it.disks[HOLDER].storage().submit(Job::Delete {
        shard: ShardId(0),
        pieces: vec![id(0, 0, HOLDER)],
    });
    eventually(|| (!it.disks[HOLDER].has(id(0, 0, HOLDER))).then_some(()));
    assert_eq!(it.other_files(HOLDER), inputs[2..]);

    it.disks[HOLDER].stop();
    fs::remove_file(it.disks[HOLDER].file(id(1, 1, HOLDER))).unwrap();
    it.disks[HOLDER].restart();
    assert_eq!(it.other_files(HOLDER), inputs[4..]);
}

#[test]
fn inputs_give_way_to_a_disk_that_is_filling() {
    let mut it = Compaction::begin();
    it.disks[HOLDER].restart();
    let used_bytes = eventually(|| {
        Some(it.disks[HOLDER].storage().status().disk.used_bytes).filter(|it| *it > 0)
    });
    assert!(!it.other_files(HOLDER).is_empty());

    // That leaves seven reserves free, and compactions stop at six.
    it.disks[HOLDER].capacity_bytes = Some(used_bytes / 13 * 20);
    it.disks[HOLDER].restart();

    eventually(|| it.other_files(HOLDER).is_empty().then_some(()));
    assert!(it.make_parity(HOLDER) > it.merged_bytes());
}

#[test]
fn none_is_kept_before_an_upgrade_is_finalised_or_if_the_operator_says_so() {
    let unfinalised = Compaction::with(|disk| {
        let mut directory = directory(0);
        directory.format = directory::Directory::FORMATS.of(GroupVersion::V3);
        disk.storage().set_directory(directory.into());
    });
    let turned_off = Compaction::with(|disk| {
        disk.tuning.keeps_inputs = false;
        disk.restart();
    });

    for it in [unfinalised, turned_off] {
        assert!(it.other_files(HOLDER).is_empty());
        assert!(it.make_parity(HOLDER) > it.merged_bytes());
    }
}
