//! Writes a flush's pieces, no faster than its shard needs.
//!
//! A shard's five replicas all flush at the same entry. Written flat out, their files hold up the log's
//! syncs on every one of them at once, so no majority is left to hide it.

use bytes::Bytes;
use directory::{Description, PARTS, Piece, PieceId, Pieces, SegmentId};
use host::sync::Mutex;
use segments::{Folder, NewFile, Source, WriteError, Writer};
use server::{Checkpoint, Flush, LoggedReport, reports_in};

use super::inputs;
use crate::{
    lock,
    pacing::{IoPacer, Throttle},
    shared::Shared,
};

/// A flush is written this many times faster than it filled, so that with its checkpoint it is long
/// done when the next comes.
const TIMES_FASTER: u64 = 3;
/// Its entries stay in memory until it is written, and any disk can spare this much.
pub const MIN_BYTES_PER_S: u64 = 16 << 20;
/// Between one look at the pace and the next.
const WRITE_BYTES: usize = 512 << 10;

/// How much a job is holding up.
pub enum Priority {
    /// Nothing, so it goes no faster than its shard needs.
    Background,
    /// Its log's next job, so it goes as fast as the log's syncs allow.
    Awaited,
    /// The whole server, so it goes as fast as the disk can.
    Urgent,
}

/// Returns a function that sleeps as it is told how many bytes have been written.
pub fn pace(bytes_per_s: u64, io_pacer: &IoPacer, priority: impl Fn() -> Priority) -> impl Fn(u64) {
    let throttle = Throttle::new(bytes_per_s);
    move |bytes| match priority() {
        Priority::Background => {
            throttle.spend(bytes);
            io_pacer.slow_flush(bytes);
        }
        Priority::Awaited => {
            io_pacer.note_flush_behind();
            io_pacer.slow_flush(bytes);
        }
        Priority::Urgent => io_pacer.note_flush_behind(),
    }
}

pub fn bytes_per_s(entries: &[Bytes]) -> u64 {
    let bytes: usize = entries.iter().map(Bytes::len).sum();
    let mut times = entries
        .iter()
        .filter_map(|entry| Some(reports_in(entry).next()?.position.0));
    let filled_in_ms = times
        .next()
        .zip(times.next_back())
        .map_or(0, |(first, last)| last.saturating_sub(first));
    (TIMES_FASTER * bytes as u64 * 1000 / filled_in_ms.max(1)).max(MIN_BYTES_PER_S)
}

/// Saves `pieces` of the flush, and returns its checkpoint. A crash leaves some of them, each whole.
///
/// A holder of parity encodes all three parts for itself, so nothing crosses the network. If its build
/// encodes them differently from their holders', the leader sees that and has the parity made again.
/// It then keeps two of them as [`inputs`], unless the disk `is_behind`.
pub fn write(
    folder: &Folder,
    flush: &Flush,
    segment: SegmentId,
    pieces: Pieces,
    shared: &Shared,
    pace: impl Fn(u64),
    is_behind: impl Fn() -> bool,
) -> Result<Checkpoint, segments::Error> {
    let needed = if Pieces::PARTS.contains(pieces) {
        pieces
    } else {
        Pieces::PARTS
    };
    let (checkpoint, parts) = encode(folder, flush, segment, needed, shared)?;
    let descriptions = parts.each_ref().map(|(_, description)| *description);
    let part = |part: Piece| Box::new(parts[part.index()].0.clone()) as Source;
    let write = |source: Source| {
        let mut file = NewFile::create(folder.path())?;
        for offset in (0..source.bytes()).step_by(WRITE_BYTES) {
            let bytes =
                source.read_at(offset, WRITE_BYTES.min((source.bytes() - offset) as usize))?;
            file.append(&bytes)?;
            pace(bytes.len() as u64);
        }
        Ok::<_, segments::Error>(file)
    };
    let mut files = Vec::new();
    for piece in pieces.iter() {
        let id = PieceId { segment, piece };
        let source = match piece.is_part() {
            true => part(piece),
            false => segments::derive(
                folder.shard(),
                id,
                &descriptions,
                Piece::PARTS.map(|it| (it, part(it))),
                false,
            ),
        };
        files.push((id, piece.description(&descriptions), write(source)?));
    }
    folder.add_all(files)?;
    // These come last, so that the flush's durable mark does not wait for them.
    for piece in inputs::KEPT {
        let bytes = descriptions[piece.index()].bytes;
        if !Pieces::PARTS.contains(pieces)
            && !is_behind()
            && inputs::are_wanted(shared, folder, bytes)
        {
            folder.add_input(PieceId { segment, piece }, bytes, write(part(piece))?)?;
        }
    }
    parts
        .into_iter()
        .for_each(|(bytes, _)| shared.buffers.put_back(bytes));
    Ok(checkpoint)
}

/// Memory for encoded parts. Touching fresh pages would cost as much as encoding into them does.
#[derive(Default)]
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

impl Buffers {
    /// Enough for one flush of parity beside two of a single part.
    const MAX_KEPT: usize = PARTS + 2;

    fn take(&self, typical_bytes: usize) -> Vec<u8> {
        let mut buffer = lock(&self.0).pop().unwrap_or_default();
        buffer.clear();
        buffer.reserve(typical_bytes + typical_bytes / 4);
        buffer
    }

    fn put_back(&self, bytes: Bytes) {
        let mut kept = lock(&self.0);
        if !bytes.is_empty() && kept.len() < Self::MAX_KEPT {
            kept.push(bytes.into());
        }
    }
}

type Encoded = (Bytes, Description);

/// Makes the flush, with the parts that are `wanted` in memory and the others empty.
fn encode(
    folder: &Folder,
    flush: &Flush,
    segment: SegmentId,
    wanted: Pieces,
    shared: &Shared,
) -> Result<(Checkpoint, [Encoded; PARTS]), WriteError> {
    let typical_bytes = flush.entries.iter().map(Bytes::len).sum::<usize>() / PARTS;
    let mut writers = [const { None }; PARTS];
    for part in Piece::PARTS
        .into_iter()
        .filter(|part| wanted.contains(*part))
    {
        let writer = Writer::with_makings(
            shared.buffers.take(typical_bytes),
            folder.path(),
            flush.has_makings(),
        )?;
        writers[part.index()] = Some(shared.data_dir.tuned(writer));
    }
    let checkpoint =
        flush.make(
            |report| match &mut writers[Piece::of(report.session).index()] {
                Some(writer) => writer.push(for_history(report)).map(drop),
                None => Ok(()),
            },
        )?;
    let mut parts: [Encoded; PARTS] = Default::default();
    for (piece, writer) in Piece::PARTS.into_iter().zip(writers) {
        if let Some(writer) = writer {
            let (bytes, description) = writer.finish(folder.shard(), PieceId { segment, piece })?;
            parts[piece.index()] = (bytes.into(), description);
        }
    }
    Ok((checkpoint, parts))
}

pub fn for_history(report: LoggedReport<'_>) -> segments::Report<&[u8]> {
    let LoggedReport {
        session,
        seq,
        position,
        received,
        making,
        payload,
    } = report;
    segments::Report {
        session,
        seq,
        position_ms: position.0,
        received_ms: received.0,
        making,
        payload,
    }
}
