//! What it costs to find a vehicle's reports in a year of archive.

use std::{
    fs, mem,
    ops::Range,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use directory::{Manifest, ManifestChange, Piece, PieceId, Pieces};
use keys::GroupTime;
use segments::{Report, Writer};
use server::{Done, Found, Job, Kept, Lookup, Sweep};
use tempfile::TempDir;
use wire::{SessionId, ShardId};

use crate::group::{Disk, durable_manifest, eventually, flip, group, manifest, part, read_job};

/// A shard of the full fleet makes ten a day.
const SEGMENTS_IN_A_YEAR: u64 = 3650;
const SHARD: ShardId = ShardId(0);
/// A row group's, so that `BULK` ends on the last row of one.
const BULK_REPORTS: u64 = 8 * 513;

const BULK: SessionId = SessionId(1);
const STEADY: SessionId = SessionId(2);
const LATE: SessionId = SessionId(3);
const RARE: SessionId = SessionId(4);
const LAID_UP: SessionId = SessionId(5);
const SESSIONS: [SessionId; 5] = [BULK, STEADY, LATE, RARE, LAID_UP];

fn reports_in(segment: u64, segments: u64, session: SessionId) -> u64 {
    match session {
        BULK => BULK_REPORTS * u64::from(segment % 1000 == 7),
        STEADY => 1,
        LATE => (segment + 10 >= segments).into(),
        RARE => (segment % 300 == 7).into(),
        _ => 3 * u64::from(segment < 2 || segment + 3 >= segments),
    }
}

fn requests_by(disk: &Disk) -> u64 {
    disk.storage().status().archive.traffic.requests
}

struct Archived {
    disk: Disk,
    peer: Option<Disk>,
    manifest: Manifest,
    lake: TempDir,
    /// How many reports each of `SESSIONS` has.
    ends: [u64; 5],
}

impl Archived {
    fn new(segments: u64) -> Self {
        let (disk, lake, mut manifest, mut ends) = (
            Disk::alone(),
            TempDir::new().unwrap(),
            manifest(segments),
            [0; 5],
        );
        disk.flush(0..1);
        for segment in 0..segments {
            let mut writer = Writer::new(Vec::new(), lake.path()).unwrap();
            for (session, end) in SESSIONS.into_iter().zip(&mut ends) {
                for seq in *end..*end + reports_in(segment, segments, session) {
                    let payload = &crate::group::payload(seq)[..200];
                    writer
                        .push(Report {
                            making: Default::default(),
                            session,
                            seq,
                            position_ms: segment,
                            received_ms: 0,
                            payload,
                        })
                        .unwrap();
                    *end += 1;
                }
            }
            let PieceId { segment: id, piece } = part(segment, segment);
            let (file, description) = writer.finish(SHARD, part(segment, segment)).unwrap();
            manifest.apply(ManifestChange::Lose(id, Pieces::PARTS - piece.into()));
            manifest.apply(ManifestChange::Archived {
                id,
                epoch: 0,
                parts: [description; 3],
                checksums: [0; 3],
                uploads: [0; 3],
            });
            let (object, _) = manifest.segment_of(segment).unwrap().object(piece).unwrap();
            let path = lake.path().join(object.path(1, SHARD));
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, file).unwrap();
        }
        let mut archived = Self {
            disk,
            peer: None,
            manifest,
            lake,
            ends,
        };
        archived.restart();
        archived.wait_for_copies();
        archived
    }

    /// It forgets what it has read.
    fn restart(&mut self) {
        self.disk.restart();
        self.disk.use_archive(self.lake.path());
        self.disk.show(&self.manifest);
    }

    fn order(&self, generation: u32) -> Sweep {
        Sweep {
            shard: SHARD,
            epoch: 0,
            manifest: Arc::new(self.manifest.clone()),
            generation,
            to_read: Vec::new(),
            is_mending: false,
            expired_until: None,
            with_losses: None,
        }
    }

    fn sweep(&self, order: impl Fn() -> Sweep) {
        // An order is dropped while the thread of the last one has yet to end.
        eventually(|| {
            self.disk.storage().submit(Job::Sweep(order()));
            let done = self.disk.done_soon();
            done.filter(|it| matches!(it, Done::Swept { as_of, .. } if *as_of == order().as_of()))
        });
    }

    fn copies(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.disk.path("shards/0/indexes"))
            .into_iter()
            .flatten();
        let mut copies = Vec::from_iter(
            files
                .map(|it| it.unwrap().path())
                .filter(|it| it.extension().unwrap() == "index"),
        );
        copies.sort();
        copies
    }

    fn wait_for_copies(&self) {
        eventually(|| (self.copies().len() == self.manifest.objects().count()).then_some(()));
    }

    /// Reads `seqs` a page at a time, checks them, and says how many requests that took.
    fn requests_for(&self, session: SessionId, mut seqs: Range<u64>) -> u64 {
        let requests = || requests_by(&self.disk) + self.peer.as_ref().map_or(0, requests_by);
        let before = requests();
        while !seqs.is_empty() {
            let kept = Kept {
                flushes: 0..self.manifest.flushes(),
                since: GroupTime(0),
            };
            let lookup = Lookup::Session {
                session,
                seqs: seqs.clone(),
                kept,
                max_bytes: usize::MAX,
            };
            self.disk.storage().submit(read_job(lookup));
            let Done::Read {
                found: Some(Found::Reports(reports)),
                ..
            } = self.disk.done()
            else {
                panic!("reports {seqs:?} of session {session} were not found")
            };
            for report in reports {
                assert_eq!(Some(report.seq), seqs.next());
                assert!(report.payload == crate::group::payload(report.seq)[..200]);
            }
        }
        requests() - before
    }
}

#[test]
fn any_ten_reports_of_any_vehicle_take_one_request_for_each_row_group_that_they_are_in() {
    let mut year = Archived::new(SEGMENTS_IN_A_YEAR);
    assert!(
        SESSIONS
            .iter()
            .all(|session| Piece::of(*session) == part(0, 0).piece)
    );
    let middle = |session: SessionId| year.ends[session.0 as usize - 1] / 2;
    for (session, first, row_groups) in [
        (STEADY, 0, 10),
        (STEADY, middle(STEADY), 10),
        (LATE, 0, 10),
        (RARE, 0, 10),
        (RARE, 3, 10),
        (LAID_UP, 1, 4),
        (BULK, 0, 1),
        (BULK, BULK_REPORTS - 5, 2),
    ] {
        year.restart();
        // A server that starts asks once whether the store is there.
        eventually(|| (year.disk.storage().status().archive.traffic.requests > 0).then_some(()));
        let (began, requests) = (
            Instant::now(),
            year.requests_for(session, first..first + 10),
        );
        println!(
            "session {session} from {first}: {requests} requests in {:.0?}",
            began.elapsed()
        );
        assert_eq!(requests, row_groups, "session {session} from {first}");
    }
}

#[test]
fn a_new_server_needs_no_more_requests_than_that_and_none_to_get_the_indexes() {
    let mut archived = Archived::new(320);
    let network = archived.disk.network.clone();
    // Its copying gets nowhere until `release` is dropped.
    let (release, held) = mpsc::channel::<()>();
    *network.on_read.lock().unwrap() = Some(Box::new(move |_| held.recv().or(Ok(()))));
    archived.peer = Some(mem::replace(&mut archived.disk, Disk::new(2, &network)));
    archived.disk.flush(0..1);
    archived.restart();
    // A server that starts asks once whether the store is there.
    let at_start = eventually(|| Some(requests_by(&archived.disk)).filter(|it| *it > 0));

    let requests = [(LATE, 0..10), (LAID_UP, 1..11), (STEADY, 100..110)]
        .map(|(session, seqs)| archived.requests_for(session, seqs));
    let had_copies = !archived.copies().is_empty();
    drop(release);
    // LAID_UP's last three segments have just been read for LATE.
    assert_eq!((requests, had_copies), ([10, 2, 10], false));

    archived.wait_for_copies();
    archived.peer = None;
    assert_eq!(requests_by(&archived.disk), at_start);
    assert_eq!(archived.requests_for(LATE, 0..10), 10);
}

#[test]
fn lookups_that_want_one_row_group_at_once_share_a_request() {
    let archived = Archived::new(8);
    let (disk, before) = (&archived.disk, requests_by(&archived.disk));

    for seq in 0..100 {
        disk.storage().submit(read_job(Lookup::Session {
            session: BULK,
            seqs: seq..seq + 1,
            kept: Kept {
                flushes: 0..8,
                since: GroupTime(0),
            },
            max_bytes: usize::MAX,
        }));
    }
    (0..100).for_each(|_| drop(disk.done()));

    // A server that starts also asks once whether the store is there.
    assert!((1..=2).contains(&(requests_by(disk) - before)));
}

#[test]
fn one_page_has_both_the_archived_reports_and_those_on_a_holders_disk() {
    let ((_, [holder, leader]), lake) = (group(), TempDir::new().unwrap());
    let mut manifest = durable_manifest(&[&holder], 3);
    leader.fetch(1);
    let PieceId { segment: id, piece } = part(0, 0);
    manifest.apply(ManifestChange::Archived {
        id,
        epoch: 0,
        parts: holder.parts(id),
        checksums: [0; 3],
        uploads: [0; 3],
    });
    for piece in Piece::PARTS {
        let (object, _) = manifest.segment_of(0).unwrap().object(piece).unwrap();
        let path = lake.path().join(object.path(1, SHARD));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(holder.file(object.id), path).unwrap();
    }
    for disk in [&holder, &leader] {
        disk.use_archive(lake.path());
        disk.show(&manifest);
    }
    let (object, _) = manifest.segment_of(0).unwrap().object(piece).unwrap();
    let copy = holder.path(&format!("shards/0/indexes/{object}"));
    eventually(|| copy.with_extension("index").exists().then_some(()));

    assert_eq!(leader.read(40..140, usize::MAX), Some(100));

    // A holder that cannot use the store leaves it to the leader.
    let empty_lake = TempDir::new().unwrap();
    holder.use_archive(empty_lake.path());
    assert_eq!(leader.read(40..140, usize::MAX), Some(10));

    // Even if the leader lacks the copy of the indexes, and so has asked the holder to search the archive.
    let copy = leader.path(&format!("shards/0/indexes/{object}"));
    eventually(|| fs::remove_file(copy.with_extension("index")).ok());
    assert_eq!(leader.read(40..140, usize::MAX), Some(10));
}

#[test]
fn whoever_uploads_a_part_has_the_copy_of_its_indexes_before_it_is_archived() {
    let (disk, lake) = (Disk::alone(), TempDir::new().unwrap());
    disk.flush(0..1);
    disk.use_archive(lake.path());
    let id = part(0, 0);
    let fingerprint = disk.description(id).unwrap().fingerprint;
    let (object, mut attempts) = (
        directory::Object {
            id,
            fingerprint,
            upload: 0,
        },
        0..,
    );
    let copy = disk.path(&format!("shards/0/indexes/{object}"));

    // A server's first pass over its copies may come at any time, and deletes those that are not yet listed.
    eventually(|| {
        disk.storage().submit(Job::Transfer(server::Transfer {
            id: attempts.next()?,
            shard: SHARD,
            object,
            epoch: 0,
            step: server::TransferStep::Upload,
            abandoned: None,
        }));
        disk.done_soon();
        copy.with_extension("index").exists().then_some(())
    });
}

#[test]
fn a_server_that_has_not_heard_of_a_purge_sends_nothing_once_that_has_swept_the_store() {
    let ((_, [stale, leader]), lake) = (group(), TempDir::new().unwrap());
    let mut manifest = durable_manifest(&[&stale], 1);
    for disk in [&stale, &leader] {
        disk.use_archive(lake.path());
    }
    stale.show(&manifest);
    let id = part(0, 0);
    let (object, _) = manifest.segments()[0].object(id.piece).unwrap();
    let upload = |attempt| {
        eventually(|| {
            stale.storage().submit(Job::Transfer(server::Transfer {
                id: attempt,
                shard: SHARD,
                object,
                epoch: 0,
                step: server::TransferStep::Upload,
                abandoned: None,
            }));
            match stale.done_soon()? {
                Done::Transferred { id, outcome, .. } if id == attempt => Some(outcome),
                _ => None,
            }
        })
    };
    assert!(matches!(upload(1), server::Transferred::Uploaded { .. }));

    manifest.erasures.add(directory::Erasure {
        mail_before: Default::default(),
        session: BULK,
        below: 1,
        flushes: 1,
        at: GroupTime(0),
        asked: Default::default(),
    });
    manifest.begin_purge();
    manifest.expire(1);
    leader.back_up(&manifest);
    eventually(|| {
        leader.storage().submit(Job::Sweep(Sweep {
            shard: SHARD,
            epoch: 0,
            manifest: Arc::new(manifest.clone()),
            generation: 0,
            to_read: Vec::new(),
            is_mending: false,
            expired_until: None,
            with_losses: None,
        }));
        (leader.done_soon()).filter(|it| matches!(it, Done::Swept { .. }))
    });

    let outcome = upload(2);
    assert!(
        format!("{outcome:?}").contains("yet to hear of a purge"),
        "{outcome:?}"
    );
    let folder = lake.path().join(directory::Object::folder(1, SHARD));
    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
}

#[test]
fn a_bad_copy_of_an_index_changes_no_answer_and_is_replaced() {
    let mut archived = Archived::new(12);
    let copies = archived.copies();
    let intact = Vec::from_iter(copies.iter().map(|copy| fs::read(copy).unwrap()));
    flip(&copies[1], 20);
    flip(&copies[3], 163);
    flip(&copies[4], intact[4].len() as u64 - 1);
    fs::write(&copies[5], "").unwrap();
    fs::write(&copies[6], &intact[7]).unwrap();
    fs::remove_file(&copies[8]).unwrap();

    archived.requests_for(STEADY, 0..12);

    archived.restart();
    archived.wait_for_copies();
    assert!(copies.iter().map(|copy| fs::read(copy).unwrap()).eq(intact));
}

/// They are never synced, so a power cut soon after they were fetched leaves them all empty.
#[test]
fn a_lookup_succeeds_however_many_copies_are_empty() {
    let archived = Archived::new(40);
    archived
        .copies()
        .iter()
        .for_each(|copy| fs::write(copy, "").unwrap());

    archived.requests_for(STEADY, 0..40);
}

#[test]
fn the_copy_of_an_index_goes_when_its_object_expires() {
    let mut archived = Archived::new(5);
    let copies = archived.copies();

    archived.manifest.expire(3);
    archived.disk.show(&archived.manifest);

    eventually(|| (archived.copies() == copies[3..]).then_some(()));
}

#[test]
fn a_log_that_lacks_a_move_does_not_take_the_rightful_logs_objects_for_orphans() {
    let mut archived = Archived::new(1);
    archived.disk.tuning.orphan_grace = Duration::ZERO;
    archived.restart();
    archived.disk.back_up(&archived.manifest);
    let sweep = |generation| archived.sweep(|| archived.order(generation));
    sweep(6);
    let (mut theirs, _) = archived.manifest.objects().next().unwrap();
    theirs.fingerprint += 1;
    let theirs = archived.lake.path().join(theirs.path(1, SHARD));
    fs::write(&theirs, "other reports").unwrap();

    sweep(3);
    assert!(theirs.exists());
    sweep(9);
    assert!(!theirs.exists());
}

#[test]
fn an_upload_that_may_be_about_to_mend_an_object_is_no_orphan() {
    let mut archived = Archived::new(1);
    archived.disk.tuning.orphan_grace = Duration::ZERO;
    archived.restart();
    archived.disk.back_up(&archived.manifest);
    let (mut mended, _) = archived.manifest.objects().next().unwrap();
    mended.upload += 1;
    let mended = archived.lake.path().join(mended.path(1, SHARD));
    fs::write(&mended, "the same reports").unwrap();

    for (generation, is_mending) in [(1, true), (2, false)] {
        archived.sweep(|| Sweep {
            is_mending,
            ..archived.order(generation)
        });
        assert_eq!(mended.exists(), is_mending);
    }
}

#[test]
fn a_store_whose_clock_is_behind_does_not_hurry_a_lost_historys_empty_part() {
    const RECEIVED_MS: u64 = 9_000_000;
    let archived = Archived::new(1);
    archived.disk.back_up(&archived.manifest);
    let [full, empty] = [Piece::of(BULK), Piece::PARTS[2]];
    let paths = [(full, 1), (empty, 0)].map(|(piece, reports)| {
        let (mut object, _) = archived.manifest.objects().next().unwrap();
        object.id.piece = piece;
        object.id.segment.term += 1 << 32;
        let mut writer = Writer::new(Vec::new(), archived.lake.path()).unwrap();
        for seq in 0..reports {
            let report = Report {
                making: Default::default(),
                session: BULK,
                seq,
                position_ms: 0,
                received_ms: RECEIVED_MS,
                payload: &b"hello"[..],
            };
            writer.push(report).unwrap();
        }
        let path = archived.lake.path().join(object.path(1, SHARD));
        fs::write(&path, writer.finish(SHARD, object.id).unwrap().0).unwrap();
        let file = fs::File::open(&path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        path
    });

    for (generation, until, are_kept) in [(1, RECEIVED_MS, true), (2, RECEIVED_MS + 1, false)] {
        archived.sweep(|| Sweep {
            expired_until: Some(keys::WallTime(until)),
            ..archived.order(generation)
        });
        assert_eq!(paths.each_ref().map(|it| it.exists()), [are_kept; 2]);
    }
}
