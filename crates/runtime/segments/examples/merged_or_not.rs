//! Counts what a compaction buys: the bytes that are kept, and what one vehicle's history costs to read.
//!
//! It builds one part of a segment's worth of reports as 32 flushes, as 4 and as 1, in memory, for shards of
//! several sizes. See `journal/compaction-without-the-network.md`.

use std::{
    ops::ControlFlow,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use directory::{Manifest, PARTS, Piece, PieceId};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use wire::{SessionId, ShardId};
use wrenfield_segments::{Error, Part, ReadAt, Report, Writer, interleave};

const PERIOD_MS: u64 = 5000;
const REPORTS_A_MONTH: u64 = 30 * 86_400_000 / PERIOD_MS;
/// A shard's vehicles, and how many reports each has in 32 flushes of 32 or 64 MiB.
const SHARDS: [(u64, u64); 2] = [(4_200, 1_920), (200_000, 64)];

/// With how many reads it has had, and their bytes.
struct Counted<'a>(Bytes, &'a [AtomicU64; 2]);

impl ReadAt for Counted<'_> {
    fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        self.1[0].fetch_add(1, Relaxed);
        self.1[1].fetch_add(len as u64, Relaxed);
        self.0.read_at(offset, len)
    }
}

fn payload(is_a_track: bool, session: SessionId, seq: u64) -> Vec<u8> {
    let mut rng = SmallRng::seed_from_u64(session.0 ^ seq << 48);
    if !is_a_track {
        let mut payload = vec![0; 113];
        rng.fill_bytes(&mut payload);
        return payload;
    }
    let mut route = SmallRng::seed_from_u64(session.0);
    let [lat, lon] = [36.0, -9.0].map(|from: f64| {
        let (start, step) = (
            route.random_range(0.0..24.0),
            route.random_range(-4e-4..4e-4),
        );
        from + start + step * seq as f64 + rng.random_range(-1e-4..1e-4)
    });
    let (time, kmh) = (1_800_000_000 + 5 * seq, rng.random_range(0..90));
    format!(r#"{{"t":{time},"lat":{lat:.6},"lon":{lon:.6},"kmh":{kmh}}}"#).into()
}

fn weigh((vehicles, reports): (u64, u64), is_a_track: bool, files: u64) -> Result<(), Error> {
    let (shard, piece, mut rng) = (ShardId(0), Piece::PARTS[0], SmallRng::seed_from_u64(0));
    let sessions = (0..vehicles / PARTS as u64).map(|_| SessionId(rng.next_u64() >> 18));
    let mut sessions = Vec::from_iter(sessions);
    sessions.sort();
    let asked = Vec::from_iter(sessions.iter().copied().step_by(sessions.len() / 50));
    let (mut manifest, mut kept_bytes, read) = (Manifest::default(), 0, Default::default());
    for file in 0..files {
        let seqs = file * reports / files..(file + 1) * reports / files;
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), true)?;
        for &session in &sessions {
            for seq in seqs.clone() {
                let time_ms = seq * PERIOD_MS + session.0 % PERIOD_MS;
                writer.push(Report {
                    session,
                    seq,
                    position_ms: time_ms,
                    received_ms: time_ms,
                    making: Default::default(),
                    payload: &payload(is_a_track, session, seq)[..],
                })?;
            }
        }
        let segment = manifest.flush(Default::default());
        let id = PieceId { segment, piece };
        let bytes = Bytes::from(writer.finish(shard, id)?.0);
        kept_bytes += bytes.len();
        for &session in &asked {
            let part = Part::open(Box::new(Counted(bytes.clone(), &read)), shard, id)?;
            assert_eq!(part.seqs_of(session)?, Some(seqs.clone()));
            let part = [part.for_reading(seqs.end - seqs.start)];
            let visited = interleave(&part, (session, seqs.start), |it| {
                Ok(match it.seq + 1 == seqs.end {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                })
            })?;
            assert!(visited.is_break());
        }
    }
    let kept = kept_bytes as f64 / (sessions.len() as u64 * reports) as f64;
    let [reads, bytes] =
        read.map(|it| it.into_inner() * REPORTS_A_MONTH / reports / asked.len() as u64);
    let (kind, megabytes) = (
        ["random", "track"][usize::from(is_a_track)],
        bytes / 1_000_000,
    );
    println!(
        "{vehicles} vehicles, {kind}, {files} files: {kept:.1} B a report; a month takes {reads} reads of {megabytes} MB"
    );
    Ok(())
}

fn main() -> Result<(), Error> {
    for shard in SHARDS {
        for is_a_track in [false, true] {
            for files in [32, 4, 1] {
                weigh(shard, is_a_track, files)?;
            }
        }
    }
    Ok(())
}
