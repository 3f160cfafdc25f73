//! Parts that a purge has spliced, as a store would put them together.

use std::{collections::BTreeMap, convert::Infallible, ops::ControlFlow, path::Path};

use bytes::Bytes;
use directory::{Piece, PieceId, SegmentId};
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::RowAccessor,
};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use wire::{Making, SessionId, ShardId};
use wrenfield_segments::{
    CheckedPiece, Error, FIRST_KEY, Key, Part, ReadAt, Report, Splice, Writer, interleave,
};

const SHARD: ShardId = ShardId(0);
type Erased = BTreeMap<SessionId, u64>;

fn id(purged: u32) -> PieceId {
    let (first, last, term, piece) = (0, 0, 1, Piece::PARTS[0]);
    let segment = SegmentId {
        first,
        last,
        term,
        purged,
    };
    PieceId { segment, piece }
}

/// Some sessions have holes, and some fill several row groups.
fn reports(
    rng: &mut SmallRng,
    sessions: u64,
    has_makings: bool,
    is_text: bool,
) -> Vec<Report<Bytes>> {
    let mut all = Vec::new();
    for session in (1..=sessions).map(|it| SessionId(it * 1000)) {
        let (mut seq, most) = (
            rng.random_range(0..50),
            [400, 20][usize::from(rng.random_bool(0.95))],
        );
        for _ in 0..rng.random_range(1..most) {
            let mut payload = vec![b'.'; rng.random_range(16..200)];
            let random = if is_text { 16 } else { payload.len() };
            rng.fill_bytes(&mut payload[..random]);
            all.push(Report {
                session,
                seq,
                position_ms: 1000 * seq,
                received_ms: 1000 * seq + 7,
                making: Making {
                    age_s: u32::from(has_makings),
                    overtaken_by: 0,
                },
                payload: payload.into(),
            });
            seq += if rng.random_bool(0.02) { 9 } else { 1 };
        }
    }
    all
}

fn with_payload<P, Q>(report: &Report<P>, payload: Q) -> Report<Q> {
    Report {
        session: report.session,
        seq: report.seq,
        position_ms: report.position_ms,
        received_ms: report.received_ms,
        making: report.making,
        payload,
    }
}

fn write(reports: &[Report<Bytes>], has_makings: bool, rows: usize) -> Bytes {
    let writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings).unwrap();
    let mut writer = writer.with_row_group_rows(rows);
    for report in reports {
        writer
            .push(with_payload(report, &report.payload[..]))
            .unwrap();
    }
    writer.finish(SHARD, id(0)).unwrap().0.into()
}

fn open(bytes: &Bytes, purged: u32) -> Part<'static> {
    Part::open(Box::new(bytes.clone()), SHARD, id(purged)).unwrap()
}

fn splice(bytes: &Bytes, purged: u32, erased: &Erased, min_bytes: u64) -> Option<(Splice, Bytes)> {
    let part = open(bytes, purged);
    let splice = (part.splice(id(purged + 1), erased, min_bytes, &mut |_| Ok(()))).unwrap()?;
    let mut whole = splice.head.clone();
    assert!(whole.len() as u64 >= min_bytes);
    for range in &splice.copied {
        assert!(range.end - range.start >= min_bytes);
        whole.extend(&bytes[range.start as usize..range.end as usize]);
    }
    whole.extend(&splice.tail);
    Some((splice, whole.into()))
}

fn read(part: Part<'_>, from: Key) -> Vec<Report<Bytes>> {
    let mut found = Vec::new();
    let ControlFlow::Continue(()) = interleave(&[part], from, |it| {
        found.push(with_payload(&it, Bytes::copy_from_slice(it.payload)));
        Ok(ControlFlow::<Infallible>::Continue(()))
    })
    .unwrap();
    found
}

#[test]
fn however_often_it_is_spliced_a_part_has_all_other_reports_and_no_byte_of_those_erased() {
    let mut splices = 0;
    for seed in 0..12 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (has_makings, is_text) = (seed % 2 == 1, seed % 4 > 1);
        let mut kept = reports(&mut rng, 600, has_makings, is_text);
        let mut bytes = write(&kept, has_makings, [50, 200, 600][seed as usize % 3]);
        let (mut erased, mut purged, mut gone) = (Erased::new(), 0, Vec::new());
        for _ in 0..8 {
            for _ in 0..rng.random_range(0..4) {
                let it = &kept[rng.random_range(0..kept.len())];
                let below = [it.seq, it.seq + 1, u64::MAX][rng.random_range(0..3)];
                let known = erased.entry(it.session).or_default();
                *known = below.max(*known);
            }
            let min_bytes = [1, bytes.len() as u64 / 12][rng.random_range(0..2)];
            let Some((splice, new)) = splice(&bytes, purged, &erased, min_bytes) else {
                continue;
            };
            let is_erased = |it: &mut Report<_>| Some(&it.seq) < erased.get(&it.session);
            gone.extend(kept.extract_if(.., is_erased));
            let original = open(&std::mem::replace(&mut bytes, new), purged);
            (purged, splices) = (purged + 1, splices + 1);

            let part = open(&bytes, purged);
            assert_eq!(part.description(), splice.description);
            part.verify_all_but(&[], &mut |_| Ok(())).unwrap();
            let shared = part.shared_with(&original).unwrap();
            let is_shared = |it: &std::ops::Range<u64>| {
                (shared.iter()).any(|[_, there]| there.start <= it.start && it.end <= there.end)
            };
            assert!(splice.copied.iter().all(is_shared));
            for session in erased.keys() {
                let mut seqs = kept
                    .iter()
                    .filter(|it| it.session == *session)
                    .map(|it| it.seq);
                let span = seqs.next().map(|it| it..seqs.next_back().unwrap_or(it) + 1);
                assert_eq!(part.seqs_of(*session).unwrap(), span, "seed {seed}");
            }
            assert_eq!(part.statistics().unwrap().rows(), kept.len() as u64);
            assert!(read(part, FIRST_KEY) == kept, "seed {seed}");
            let from = rng.random_range(0..kept.len());
            let key = (kept[from].session, kept[from].seq);
            assert!(read(open(&bytes, purged).for_reading(1), key) == kept[from..]);
            let checked = CheckedPiece::open(Box::new(bytes.clone()), SHARD, id(purged)).unwrap();
            assert!(checked.read_at(0, bytes.len()).unwrap() == bytes);
        }
        let marks =
            std::collections::HashSet::<_>::from_iter(gone.iter().map(|it| &it.payload[..16]));
        assert!(!bytes.windows(16).any(|it| marks.contains(it)));

        let parquet = SerializedFileReader::new(bytes).unwrap();
        let rows = parquet.get_row_iter(None).unwrap().map(Result::unwrap);
        let rows = rows.map(|row| {
            let [session, seq] = [0, 1].map(|it| row.get_long(it).unwrap() as u64);
            (session, seq, row.get_bytes(4).unwrap().data().to_vec())
        });
        assert!(
            rows.eq(kept
                .iter()
                .map(|it| (it.session.0, it.seq, it.payload.to_vec())))
        );
    }
    assert!(splices > 60, "{splices}");
}

#[test]
fn a_splice_reads_only_the_row_groups_that_change_and_notices_damage_in_those() {
    let all = reports(&mut SmallRng::seed_from_u64(0), 600, false, false);
    let (bytes, victim) = (write(&all, false, 200), &all[all.len() / 2]);
    let erased = Erased::from([(victim.session, u64::MAX)]);
    let (plan, whole) = splice(&bytes, 0, &erased, 1).unwrap();
    assert!(plan.head.len() + plan.tail.len() < bytes.len() / 10);

    let mut blanked = bytes.to_vec();
    for range in &plan.copied {
        blanked[range.start as usize..range.end as usize].fill(0);
    }
    assert_eq!(
        splice(&blanked.into(), 0, &erased, 1)
            .unwrap()
            .0
            .description,
        plan.description
    );

    let mut damaged = bytes.to_vec();
    damaged[plan.copied[0].end as usize + 1000] ^= 1;
    let spliced = open(&damaged.into(), 0).splice(id(1), &erased, 1, &mut |_| Ok(()));
    assert!(matches!(spliced, Err(Error::Damaged { .. })));

    for at in (0..whole.len()).step_by(whole.len() / 300) {
        let mut damaged = whole.to_vec();
        damaged[at] ^= 1;
        let part = Part::open(Box::new(Bytes::from(damaged)), SHARD, id(1));
        let verified = part.and_then(|it| it.verify_all_but(&[], &mut |_| Ok(())));
        assert!(matches!(verified, Err(Error::Damaged { .. })), "{at}");
    }
}

#[test]
fn a_part_of_which_most_must_change_is_not_spliced() {
    let all = reports(&mut SmallRng::seed_from_u64(0), 600, false, false);
    let erased = all
        .iter()
        .step_by(250)
        .map(|it| (it.session, u64::MAX))
        .collect();
    assert!(splice(&write(&all, false, 200), 0, &erased, 1).is_none());
}
