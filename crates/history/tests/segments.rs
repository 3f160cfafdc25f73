//! History's promises, on real files.

use std::{
    collections::BTreeMap,
    fs,
    ops::ControlFlow,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use parquet::{
    basic::Compression,
    file::reader::{FileReader, SerializedFileReader},
    record::RowAccessor,
};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;
use wire::{SessionId, ShardId};
use wrenfield_history::{CutRange, Error, FIRST_KEY, History, Report, scan};

/// Its sessions have their top bit set, which would break an order that took them as signed.
const SHARD: ShardId = ShardId(40_000);

/// A history, and everything that has been put in it.
struct Shard {
    folder: TempDir,
    history: History,
    sent: BTreeMap<SessionId, Vec<Report<Bytes>>>,
    cuts: u64,
    /// Whether the reports to come are like CSV lines, rather than random.
    is_text: bool,
    rng: SmallRng,
}

impl Shard {
    fn new(sessions: usize) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        let folder = TempDir::new().unwrap();
        let history = History::open(folder.path(), SHARD).unwrap();
        let sent = (0..sessions).map(|_| (SessionId::new(SHARD, rng.random()), Vec::new())).collect();
        Self { folder, history, sent, cuts: 0, is_text: false, rng }
    }

    fn cut(&mut self, reports: usize) {
        let sessions: Vec<_> = self.sent.keys().copied().collect();
        let mut log = Vec::new();
        for at in 0..reports as u64 {
            let session = sessions[self.rng.random_range(..sessions.len())];
            let mut payload = vec![0; self.rng.random_range(40..=200)];
            self.rng.fill_bytes(&mut payload);
            if self.is_text {
                payload.iter_mut().for_each(|byte| *byte = b'0' + *byte % 10);
            }
            let sent = self.sent.get_mut(&session).unwrap();
            let position_ms = 1_800_000_000_000 + self.cuts * 10_000 + at / 10;
            // Dates step back, as they do when wall clocks are put right.
            let received_ms = position_ms + 60_000 - u64::from(self.cuts >= 12) * 120_000;
            sent.push(Report {
                session,
                seq: sent.len() as u64,
                position_ms,
                received_ms,
                payload: payload.into(),
            });
            log.push(sent[sent.len() - 1].clone());
        }
        log.sort_by_key(|report| (report.session, report.seq));
        let mut segment = self.history.begin_cut(self.cuts).unwrap();
        for Report { session, seq, position_ms, received_ms, payload } in log {
            segment.push(Report { session, seq, position_ms, received_ms, payload: &payload }).unwrap();
        }
        segment.commit().unwrap();
        self.cuts += 1;
    }

    fn merge(&self) -> Result<(), Error> {
        self.history.merges_due().into_iter().try_for_each(|block| self.history.merge(block, &mut |_| Ok(())))
    }

    fn reopen(&mut self) {
        self.history = History::open(self.folder.path(), SHARD).unwrap();
    }

    fn names(&self) -> Vec<String> {
        self.history.list().iter().map(|(cuts, _)| cuts.to_string()).collect()
    }

    fn file(&self, first: u64, last: u64) -> PathBuf {
        self.folder.path().join(format!("{first:010}-{last:010}.parquet"))
    }

    fn missing(&self) -> Vec<u64> {
        self.history.missing(0..self.cuts).into_iter().flatten().collect()
    }

    fn assert_an_ordinary_reader_sees_all_in(&self, file: &Path) {
        let reader = SerializedFileReader::new(fs::File::open(file).unwrap()).unwrap();
        let rows = reader.get_row_iter(None).unwrap().map(Result::unwrap).map(|row| Report {
            session: SessionId(row.get_ulong(0).unwrap()),
            seq: row.get_long(1).unwrap() as u64,
            position_ms: (row.get_long(2).unwrap() - row.get_long(3).unwrap()) as u64,
            received_ms: row.get_long(2).unwrap() as u64,
            payload: Bytes::copy_from_slice(row.get_bytes(4).unwrap().data()),
        });
        assert!(rows.eq(self.sent.values().flatten().cloned()));
    }

    fn assert_all_readable(&mut self) {
        for (session, sent) in &self.sent {
            assert_eq!(&self.history.read(*session, 0..sent.len() as u64, self.cuts).unwrap(), sent);
            let start = self.rng.random_range(0..=sent.len());
            let end = self.rng.random_range(start..=sent.len());
            assert_eq!(
                self.history.read(*session, start as u64..end as u64, self.cuts).unwrap(),
                sent[start..end]
            );
        }
    }
}

fn flip(path: &Path, bit: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, bit / 8).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], bit / 8).unwrap();
}

#[test]
fn any_range_reads_back_the_same_before_and_after_merging() {
    let mut shard = Shard::new(40);
    for cut in 0..18 {
        shard.cut([0, 1, 513, 514, 17_000][cut % 5]);
    }
    shard.assert_all_readable();
    shard.merge().unwrap();
    assert_eq!(shard.names(), ["0-15", "16-16", "17-17"]);
    shard.reopen();
    shard.assert_all_readable();
}

#[test]
fn replicas_end_with_the_same_bytes_whenever_they_merge() {
    let (mut eager, mut late) = (Shard::new(5), Shard::new(5));
    for _ in 0..145 {
        eager.cut(3);
        eager.merge().unwrap();
        late.cut(3);
    }
    late.merge().unwrap();
    assert_eq!(eager.names(), ["0-127", "128-143", "144-144"]);
    assert_eq!(late.names(), eager.names());
    assert_eq!(fs::read(eager.file(0, 127)).unwrap(), fs::read(late.file(0, 127)).unwrap());
    assert_eq!(fs::read_dir(eager.folder.path()).unwrap().count(), 3);
    eager.assert_all_readable();
}

#[test]
fn an_ordinary_parquet_reader_sees_every_report_in_order() {
    let mut shard = Shard::new(1000);
    shard.cut(20_000);
    shard.assert_an_ordinary_reader_sees_all_in(&shard.file(0, 0));
}

#[test]
fn a_merge_compresses_just_the_row_groups_that_gain() {
    for is_text in [false, true] {
        let mut shard = Shard { is_text, ..Shard::new(100) };
        (0..16).for_each(|_| shard.cut(1000));
        shard.merge().unwrap();

        let reader = SerializedFileReader::new(fs::File::open(shard.file(0, 15)).unwrap()).unwrap();
        let mut chunks = reader.metadata().row_groups().iter().flat_map(|row_group| row_group.columns());
        assert!(chunks.all(|chunk| matches!(chunk.compression(), Compression::ZSTD(_)) == is_text));
        assert_eq!(shard.history.list()[0].1 < 16_000 * 60, is_text);
        shard.assert_all_readable();
        shard.assert_an_ordinary_reader_sees_all_in(&shard.file(0, 15));
        shard.history.scrub(CutRange::single(0), &mut |_| Ok(())).unwrap();
    }
}

#[test]
fn a_read_opens_no_segment_after_the_cuts_that_it_names() {
    let mut shard = Shard::new(1);
    (0..18).for_each(|_| shard.cut(10));
    shard.merge().unwrap();
    let (session, sent) = shard.sent.first_key_value().unwrap();
    fs::remove_file(shard.file(16, 16)).unwrap();

    assert_eq!(shard.history.read(*session, 5..10, 1).unwrap(), sent[5..10]);
    assert_eq!(shard.missing(), [], "the loss would have been noticed");
}

#[test]
fn a_report_costs_at_most_twelve_bytes_beyond_its_payload() {
    let mut shard = Shard::new(30_000);
    shard.cut(60_000);
    let payloads: usize = shard.sent.values().flatten().map(|report| report.payload.len()).sum();
    assert!(shard.history.list()[0].1 <= payloads as u64 + 12 * 60_000);
}

#[test]
fn a_flipped_bit_in_any_byte_is_found_and_never_served() {
    let mut shard = Shard::new(2);
    shard.cut(4);
    let (path, cuts) = (shard.file(0, 0), CutRange::single(0));
    let intact = fs::read(&path).unwrap();
    for byte in 0..intact.len() as u64 {
        flip(&path, byte * 8 + byte % 8);
        for (session, sent) in &shard.sent {
            let read = shard.history.read(*session, 0..sent.len() as u64, shard.cuts);
            assert!(read.ok().is_none_or(|read| read == *sent), "byte {byte}");
        }
        let _ = shard.history.scrub(cuts, &mut |_| Ok(()));
        assert_eq!(shard.missing(), [0], "byte {byte}");
        assert!(path.with_extension("damaged").exists());
        fs::write(&path, &intact).unwrap();
        shard.reopen();
    }
}

#[test]
fn a_missing_segment_gives_an_error_and_never_a_gap() {
    let mut shard = Shard::new(1);
    (0..3).for_each(|_| shard.cut(10));
    let (session, sent) = shard.sent.first_key_value().unwrap();
    fs::remove_file(shard.file(1, 1)).unwrap();
    assert!(matches!(shard.history.read(*session, 0..30, shard.cuts), Err(Error::Incomplete(_))));
    assert!(matches!(shard.history.read(*session, 5..15, shard.cuts), Err(Error::Incomplete(_))));
    assert_eq!(shard.history.read(*session, 0..10, shard.cuts).unwrap(), sent[..10]);
    assert_eq!(shard.missing(), [1]);
}

#[test]
fn a_merge_sets_a_damaged_input_aside_instead_of_spreading_it() {
    let mut shard = Shard::new(3);
    (0..16).for_each(|_| shard.cut(50));
    flip(&shard.file(7, 7), 8 * 2000);
    assert!(matches!(shard.merge(), Err(Error::Damaged { .. })));
    assert_eq!(shard.missing(), [7]);
    assert_eq!(shard.history.merges_due(), []);
}

#[test]
fn short_and_misplaced_files_are_found_at_start() {
    let mut shard = Shard::new(3);
    (0..4).for_each(|_| shard.cut(50));
    fs::File::options().write(true).open(shard.file(0, 0)).unwrap().set_len(1000).unwrap();
    fs::copy(shard.file(1, 1), shard.file(2, 2)).unwrap();
    shard.reopen();
    assert_eq!(shard.missing(), [0, 2]);
}

#[test]
fn a_crash_between_a_merge_and_its_deletions_repeats_nothing() {
    let mut shard = Shard::new(3);
    (0..16).for_each(|_| shard.cut(10));
    let input = fs::read(shard.file(0, 0)).unwrap();
    shard.merge().unwrap();
    fs::write(shard.file(0, 0), input).unwrap();
    let mut reports = 0;
    scan(shard.folder.path(), SHARD, |_| reports += 1).unwrap();
    assert_eq!(reports, 160);
    shard.reopen();
    assert_eq!(shard.names(), ["0-15"]);
    assert!(!shard.file(0, 0).exists());
}

#[test]
fn a_copy_resumes_from_any_byte_even_after_the_source_has_merged() {
    let mut source = Shard::new(20);
    source.cut(17_000);
    let segment = source.history.pin(CutRange::single(0)).unwrap().unwrap();
    let whole = fs::read(source.file(0, 0)).unwrap();
    (1..16).for_each(|_| source.cut(0));
    source.merge().unwrap();

    for arrived in [0, 7, 160, 1_000_000, whole.len() - 1, whole.len()] {
        let mut copy = Shard::new(0);
        copy.history.receive(segment.description()).unwrap().append(&whole[..arrived]).unwrap();
        copy.reopen();
        let mut incoming = copy.history.receive(segment.description()).unwrap();
        assert_eq!(incoming.received_bytes(), arrived as u64);
        segment.stream(arrived as u64, |piece| incoming.append(piece).map_err(Error::from)).unwrap();
        incoming.finish(&mut |_| Ok(())).unwrap();
        assert!(fs::read(copy.file(0, 0)).unwrap() == whole);
    }
}

#[test]
fn a_copy_damaged_on_the_way_is_refused_and_starts_again() {
    let mut source = Shard::new(2);
    source.cut(100);
    let description = source.history.pin(CutRange::single(0)).unwrap().unwrap().description();
    let mut bytes = fs::read(source.file(0, 0)).unwrap();
    bytes[5000] ^= 1;
    let copy = Shard::new(0);
    let mut incoming = copy.history.receive(description).unwrap();
    incoming.append(&bytes).unwrap();
    assert!(matches!(incoming.finish(&mut |_| Ok(())), Err(Error::Damaged { .. })));
    assert_eq!(copy.history.list(), []);
    assert_eq!(copy.history.receive(description).unwrap().received_bytes(), 0);
}

#[test]
fn a_visit_resumes_at_any_key_whether_or_not_its_cuts_were_merged_meanwhile() {
    let mut shard = Shard::new(40);
    (0..16).for_each(|cut| shard.cut([0, 1, 513, 5000][cut % 4]));
    let all: Vec<_> = shard.sent.values().flatten().map(|report| (report.session, report.seq)).collect();

    let (mut seen, mut from) = (Vec::new(), Some(FIRST_KEY));
    while let Some(key) = from {
        let mut left = shard.rng.random_range(1..1200);
        let visit = |report: Report<&[u8]>| {
            seen.push((report.session, report.seq));
            left -= 1;
            if left == 0 {
                ControlFlow::Break((report.session, report.seq + 1))
            } else {
                ControlFlow::Continue(())
            }
        };
        from = shard.history.visit(0..16, key, visit).unwrap();
        if seen.len() > all.len() / 2 {
            shard.merge().unwrap();
        }
    }

    assert_eq!(shard.names(), ["0-15"]);
    assert!(seen == all);
}

#[test]
fn a_visit_is_an_error_rather_than_short_when_a_cut_is_missing() {
    let mut shard = Shard::new(4);
    (0..3).for_each(|_| shard.cut(10));
    fs::remove_file(shard.file(1, 1)).unwrap();

    let visit = || shard.history.visit(0..3, FIRST_KEY, |_| ControlFlow::<()>::Continue(()));
    assert!(matches!((visit(), visit()), (Err(Error::Damaged { .. }), Err(Error::Missing(1)))));
}
