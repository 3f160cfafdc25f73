//! The files of history, on a real disk.

use std::{
    convert::Infallible,
    fs,
    ops::ControlFlow,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use directory::{Object, Piece, PieceId, SegmentId};
use parquet::{
    basic::Compression,
    file::reader::{FileReader, SerializedFileReader},
    record::RowAccessor,
};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;
use wire::{SessionId, ShardId};
use wrenfield_segments::{
    Error, FIRST_KEY, Folder, Key, Part, ReadAt, Report, Whereabouts, Writer, file_name, interleave,
};

/// Its sessions have their top bit set, so they are negative in the file.
const SHARD: ShardId = ShardId(40_000);

/// A folder, and everything that has been put in it.
struct Shard {
    path: TempDir,
    folder: Folder,
    next_seqs: Vec<(SessionId, u64)>,
    /// Each flush's, in order of key.
    sent: Vec<Vec<Report<Bytes>>>,
    /// Whether the reports to come are like CSV lines, rather than random.
    is_text: bool,
    rng: SmallRng,
}

fn id(flush: u64) -> PieceId {
    PieceId {
        segment: SegmentId {
            first: flush,
            last: flush,
            term: 1,
            purged: 0,
        },
        piece: Piece::PARTS[0],
    }
}

fn owned(
    Report {
        session,
        seq,
        position_ms,
        received_ms,
        making,
        payload,
    }: Report<&[u8]>,
) -> Report<Bytes> {
    Report {
        session,
        seq,
        position_ms,
        received_ms,
        making,
        payload: Bytes::copy_from_slice(payload),
    }
}

impl Shard {
    fn new(sessions: usize) -> Self {
        let (mut rng, path) = (SmallRng::seed_from_u64(1), TempDir::new().unwrap());
        let folder = Folder::open(path.path(), SHARD, Box::new(drop)).unwrap();
        let next_seqs = (0..sessions)
            .map(|_| (SessionId::new(SHARD.prefix(), rng.random()), 0))
            .collect();
        Self {
            path,
            folder,
            next_seqs,
            sent: Vec::new(),
            is_text: false,
            rng,
        }
    }

    fn flush(&mut self, reports: u64) {
        let (flush, mut log) = (self.sent.len() as u64, Vec::new());
        for at in 0..reports {
            let sessions = self.next_seqs.len();
            let (session, next) = &mut self.next_seqs[self.rng.random_range(..sessions)];
            let mut payload = vec![0; self.rng.random_range(40..=200)];
            self.rng.fill_bytes(&mut payload);
            if self.is_text {
                payload
                    .iter_mut()
                    .for_each(|byte| *byte = b'0' + *byte % 10);
            }
            let position_ms = 1_800_000_000_000 + flush * 10_000 + at / 10;
            let received_ms = position_ms - flush % 2 * 5000;
            log.push(Report {
                session: *session,
                seq: *next,
                position_ms,
                received_ms,
                // Every other segment has the columns for it.
                making: wire::Making {
                    age_s: (flush % 2 * (at % 9000)) as u32,
                    overtaken_by: (flush % 2 * (at % 7)) as u32,
                },
                payload: Bytes::from(payload),
            });
            *next += 1;
        }
        log.sort_by_key(|report| (report.session, report.seq));
        let file =
            std::io::BufWriter::new(wrenfield_segments::NewFile::create(self.path.path()).unwrap());
        let mut writer = Writer::with_makings(file, self.path.path(), flush % 2 == 1).unwrap();
        for &Report {
            session,
            seq,
            position_ms,
            received_ms,
            making,
            ref payload,
        } in &log
        {
            writer
                .push(Report {
                    session,
                    seq,
                    position_ms,
                    received_ms,
                    making,
                    payload,
                })
                .unwrap();
        }
        let (file, description) = writer.finish_file(SHARD, id(flush)).unwrap();
        self.folder.add(id(flush), description, file).unwrap();
        self.sent.push(log);
    }

    fn reopen(&mut self) {
        self.folder = Folder::open(self.path.path(), SHARD, Box::new(drop)).unwrap();
    }

    fn file(&self, flush: u64) -> PathBuf {
        self.path.path().join(file_name(id(flush)))
    }

    fn part(&self, flush: u64) -> Result<Part<'static>, Error> {
        Part::open(self.folder.source(id(flush))?, SHARD, id(flush))
    }

    fn read_all(&self) -> Result<Vec<Report<Bytes>>, Error> {
        let parts = (0..self.sent.len() as u64)
            .map(|flush| self.part(flush))
            .collect::<Result<Vec<_>, _>>()?;
        let mut read = Vec::new();
        let ControlFlow::Continue(()) = interleave(&parts, FIRST_KEY, |report| {
            read.push(owned(report));
            Ok(ControlFlow::<Infallible>::Continue(()))
        })?;
        Ok(read)
    }
}

fn flip(path: &Path, bit: u64) {
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, bit / 8).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], bit / 8)
        .unwrap();
}

#[test]
fn several_parts_read_as_one_and_resume_at_any_key() {
    let mut shard = Shard::new(40);
    (0..10).for_each(|flush| shard.flush([0, 1, 513, 514, 9000][flush % 5]));
    shard.reopen();
    let mut all = shard.sent.concat();
    all.sort_by_key(|report| (report.session, report.seq));
    let parts = Vec::from_iter((0..10).map(|flush| shard.part(flush).unwrap()));

    let (mut seen, mut from) = (Vec::new(), Some(FIRST_KEY));
    while let Some(key) = from {
        let stop_at = seen.len() + shard.rng.random_range(1..1200);
        let visit = |report: Report<&[u8]>| {
            seen.push(owned(report));
            let next: Key = (report.session, report.seq + 1);
            Ok(if seen.len() == stop_at {
                ControlFlow::Break(next)
            } else {
                ControlFlow::Continue(())
            })
        };
        from = interleave(&parts, key, visit).unwrap().break_value();
    }
    assert!(seen == all);
}

#[test]
fn a_part_knows_which_way_to_look_for_a_report_that_it_lacks() {
    let mut shard = Shard::new(300);
    (0..3).for_each(|_| shard.flush(1500));
    let (part, held) = (shard.part(1).unwrap(), &shard.sent[1]);
    for &(session, next) in &shard.next_seqs {
        let seqs = Vec::from_iter(
            held.iter()
                .filter(|it| it.session == session)
                .map(|it| it.seq),
        );
        for seq in 0..=next {
            let expected = match seqs.first() {
                None => Whereabouts::Unknown,
                Some(_) if seqs.contains(&seq) => Whereabouts::Here,
                Some(first) if seq < *first => Whereabouts::Earlier,
                Some(_) => Whereabouts::Later,
            };
            let held = part.seqs_of(session).unwrap();
            assert_eq!(Whereabouts::of(seq, held.as_ref()), expected);
        }
    }
}

#[test]
fn an_ordinary_parquet_reader_sees_every_report_and_only_what_gains_is_compressed() {
    for is_text in [false, true] {
        let mut shard = Shard {
            is_text,
            ..Shard::new(1000)
        };
        shard.flush(20_000);

        let reader = SerializedFileReader::new(fs::File::open(shard.file(0)).unwrap()).unwrap();
        let rows = reader
            .get_row_iter(None)
            .unwrap()
            .map(Result::unwrap)
            .map(|row| Report {
                session: SessionId(row.get_long(0).unwrap() as u64),
                seq: row.get_long(1).unwrap() as u64,
                position_ms: (row.get_long(2).unwrap() - row.get_long(3).unwrap()) as u64,
                received_ms: row.get_long(2).unwrap() as u64,
                making: Default::default(),
                payload: Bytes::copy_from_slice(row.get_bytes(4).unwrap().data()),
            });
        assert!(rows.eq(shard.sent[0].iter().cloned()));
        let fields = reader
            .metadata()
            .file_metadata()
            .schema()
            .get_fields()
            .iter();
        assert!(fields.map(|field| field.get_basic_info().id()).eq(1..=5));
        let mut chunks = reader
            .metadata()
            .row_groups()
            .iter()
            .flat_map(|row_group| row_group.columns());
        assert!(chunks.all(|chunk| matches!(chunk.compression(), Compression::ZSTD(_)) == is_text));
        assert_eq!(shard.folder.bytes() < 20_000 * 64, is_text);
        assert!(shard.read_all().unwrap() == shard.sent[0]);
    }
}

#[test]
fn a_report_costs_at_most_twelve_bytes_beyond_its_payload() {
    let mut shard = Shard::new(30_000);
    shard.flush(60_000);
    let payloads: usize = shard.sent[0]
        .iter()
        .map(|report| report.payload.len())
        .sum();
    assert!(shard.folder.bytes() <= payloads as u64 + 12 * 60_000);
}

#[test]
fn a_flipped_bit_in_any_byte_is_found_and_never_served() {
    let mut shard = Shard::new(2);
    shard.flush(4);
    let (path, intact) = (shard.file(0), fs::read(shard.file(0)).unwrap());
    for byte in 0..intact.len() as u64 {
        flip(&path, byte * 8 + byte % 8);
        assert!(
            shard
                .read_all()
                .ok()
                .is_none_or(|read| read == shard.sent[0]),
            "byte {byte}"
        );
        let error = shard
            .folder
            .checked(id(0))
            .and_then(|piece| piece.verify(&mut |_| Ok(())))
            .unwrap_err();
        assert!(shard.folder.note(&error).unwrap(), "byte {byte}");
        assert!(shard.folder.list().is_empty() && path.with_extension("damaged").exists());
        fs::write(&path, &intact).unwrap();
        shard.reopen();
    }
}

#[test]
fn a_late_error_from_a_damaged_file_does_not_cost_its_replacement() {
    let mut shard = Shard::new(2);
    shard.flush(4);
    let (path, folder) = (shard.file(0), &shard.folder);
    let (intact, description) = (fs::read(&path).unwrap(), folder.description(id(0)).unwrap());
    let replace = || {
        let (mut file, _) = folder.begin_copy(id(0), description).unwrap();
        file.append(&intact).unwrap();
        folder.add(id(0), description, file).unwrap();
    };
    flip(&path, intact.len() as u64 * 4);
    let error = folder.verify(id(0), &mut |_| Ok(())).unwrap_err();
    assert!(folder.note(&error).unwrap());
    replace();

    assert!(!folder.note(&error).unwrap() && path.exists());

    flip(&path, intact.len() as u64 * 4);
    assert!(folder.note(&error).unwrap() && !path.exists());
}

/// An archived part is read that way, so damage to its own indexes or footer does not stop a query.
#[test]
fn a_part_that_is_read_through_a_copy_of_its_indexes_never_serves_a_flipped_bit_either() {
    let mut shard = Shard::new(2);
    shard.flush(4);
    let (path, part) = (shard.file(0), shard.part(0).unwrap());
    let (indexes, described) = (
        Bytes::from(part.copy_indexes().unwrap()),
        part.description(),
    );
    let object = Object {
        upload: 0,
        id: id(0),
        fingerprint: described.fingerprint,
    };
    let read_all = || -> Result<_, Error> {
        let (source, mut read) = (shard.folder.source(id(0))?, Vec::new());
        let part = Part::open_with_indexes(source, Box::new(indexes.clone()), SHARD, object)?;
        let ControlFlow::Continue(()) = interleave(&[part], FIRST_KEY, |report| {
            read.push(owned(report));
            Ok(ControlFlow::<Infallible>::Continue(()))
        })?;
        Ok(read)
    };
    let mut served = 0;
    for byte in 0..described.bytes {
        flip(&path, byte * 8 + byte % 8);
        if let Ok(read) = read_all() {
            assert!(read == shard.sent[0], "byte {byte}");
            served += 1;
        }
        flip(&path, byte * 8 + byte % 8);
    }
    assert!(0 < served && served < described.bytes);
}

#[test]
fn short_and_misplaced_files_are_found_at_start() {
    let mut shard = Shard::new(3);
    (0..4).for_each(|_| shard.flush(50));
    fs::File::options()
        .write(true)
        .open(shard.file(0))
        .unwrap()
        .set_len(1000)
        .unwrap();
    fs::copy(shard.file(1), shard.file(2)).unwrap();
    shard.reopen();
    assert!(
        shard
            .folder
            .list()
            .into_iter()
            .map(|(id, _)| id)
            .eq([id(1), id(3)])
    );
}

#[test]
fn a_copy_resumes_from_any_byte_even_after_the_source_has_been_deleted() {
    let mut source = Shard::new(20);
    source.flush(17_000);
    let (piece, whole) = (
        source.folder.checked(id(0)).unwrap(),
        fs::read(source.file(0)).unwrap(),
    );
    source.folder.delete(id(0)).unwrap();

    for arrived in [0, 7, 160, 1_000_000, whole.len() - 1, whole.len()] {
        let mut copy = Shard::new(0);
        copy.folder
            .begin_copy(id(0), piece.description())
            .unwrap()
            .0
            .append(&piece.read_at(0, arrived).unwrap())
            .unwrap();
        copy.reopen();
        let (mut file, offset) = copy.folder.begin_copy(id(0), piece.description()).unwrap();
        assert_eq!(offset, arrived as u64);
        file.append(&piece.read_at(offset, whole.len() - arrived).unwrap())
            .unwrap();
        copy.folder
            .finish_copy(id(0), piece.description(), file, &mut |_| Ok(()))
            .unwrap();
        assert!(fs::read(copy.file(0)).unwrap() == whole);
    }
}

#[test]
fn a_copy_damaged_on_the_way_is_refused_and_starts_again() {
    let (mut source, copy) = (Shard::new(2), Shard::new(0));
    source.flush(100);
    let (description, mut bytes) = (
        source.folder.description(id(0)).unwrap(),
        fs::read(source.file(0)).unwrap(),
    );
    bytes[5000] ^= 1;
    let (mut file, _) = copy.folder.begin_copy(id(0), description).unwrap();
    file.append(&bytes).unwrap();

    assert!(
        copy.folder
            .finish_copy(id(0), description, file, &mut |_| Ok(()))
            .is_err()
    );
    assert_eq!(
        (
            copy.folder.list(),
            copy.folder.begin_copy(id(0), description).unwrap().1
        ),
        (vec![], 0)
    );
}

/// The parity of every segment whose parts have all been abandoned has one description.
#[test]
fn copies_of_two_pieces_with_one_description_do_not_share_a_file() {
    let (copy, description) = (Shard::new(0), Default::default());
    let (mut first, _) = copy.folder.begin_copy(id(0), description).unwrap();
    first.append(b"the first").unwrap();
    assert_eq!(copy.folder.begin_copy(id(1), description).unwrap().1, 0);
}

#[test]
fn a_lookup_of_a_few_reports_reads_a_small_share_of_their_page_and_checks_it() {
    struct Counted<'a>(Bytes, &'a AtomicUsize);
    impl ReadAt for Counted<'_> {
        fn bytes(&self) -> u64 {
            self.0.len() as u64
        }
        fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
            self.1.fetch_add(len, Relaxed);
            self.0.read_at(offset, len)
        }
    }
    let mut shard = Shard::new(2000);
    for flush in 0..2 {
        shard.flush(4700);
        let (sent, bytes_read) = (&shard.sent[flush as usize], AtomicUsize::new(0));
        let look_up = |file: &Bytes, wanted: &[Report<Bytes>]| {
            let source = Box::new(Counted(file.clone(), &bytes_read));
            let (part, mut read) = (Part::open(source, SHARD, id(flush))?, Vec::new());
            let from = (wanted[0].session, wanted[0].seq);
            let visited = interleave(&[part.for_reading(2)], from, |report| {
                read.push(owned(report));
                Ok(match read.len() < wanted.len() {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                })
            });
            visited.map(|_| read == wanted)
        };
        let file = Bytes::from(fs::read(shard.file(flush)).unwrap());

        assert!(sent.windows(2).all(|two| look_up(&file, two).unwrap()));
        let each = bytes_read.load(Relaxed) / sent.len();
        assert!(each < 20_000, "{each} bytes, of a page of 65,000");
        assert!(
            look_up(&file, sent).unwrap(),
            "it may read more than it said"
        );

        let (mut damaged, payload) = (file.to_vec(), &sent[700].payload);
        damaged[file
            .windows(payload.len())
            .position(|it| it == payload)
            .unwrap()] ^= 1;
        let outcome = look_up(&damaged.into(), &sent[700..701]);
        assert!(matches!(outcome, Err(Error::Damaged { .. })));
    }
}
