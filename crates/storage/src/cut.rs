//! Writes a cut's segment and checkpoint, no faster than its shard needs.
//!
//! A shard's five replicas all cut at the same entry. Written flat out, their segments hold up the
//! log's syncs on every one of them at once, so no majority is left to hide it.

use bytes::Bytes;
use history::History;
use server::{Checkpoint, Cut, LoggedReport, reports_in};

use crate::{Failure, replica::Replica, strain::Strain, throttle::Throttle};

/// A cut is written this many times faster than it filled, so that with its checkpoint it is long
/// done when the next comes.
const TIMES_FASTER: u64 = 3;
/// Its entries stay in memory until it is written, and any disk can spare this much.
const LEAST_BYTES_PER_S: u64 = 16 << 20;

/// How much a cut is holding up.
pub enum Haste {
    /// Nothing, so it goes no faster than its shard needs.
    None,
    /// Its log's next job, so it goes as fast as the log's syncs allow.
    Awaited,
    /// The whole server, so it goes as fast as the disk can.
    Urgent,
}

/// A crash between the two writes leaves a segment that the replayed cut will find already there.
pub fn write(
    replica: &Replica,
    cut: &Cut,
    strain: &Strain,
    haste: impl Fn() -> Haste,
) -> Result<(), Failure> {
    let throttle = Throttle::new(bytes_per_s(&cut.entries));
    let pace = |bytes| match (bytes > 0).then(&haste) {
        Some(Haste::None) => {
            throttle.spend(bytes);
            strain.slow_cut(bytes);
        }
        Some(Haste::Awaited) => {
            strain.note_cut_behind();
            strain.slow_cut(bytes);
        }
        Some(Haste::Urgent) => strain.note_cut_behind(),
        None => {}
    };
    let Checkpoint { expired_cuts, cuts, .. } = cut.checkpoint;
    let is_wanted = |history: &&History| cuts > expired_cuts && !history.missing(cuts - 1..cuts).is_empty();
    let checkpoint = match replica.history.as_ref().filter(is_wanted) {
        Some(history) => {
            let mut segment = history.begin_cut(cuts - 1)?;
            let checkpoint = cut.make(|report| segment.push(for_history(report)).map(pace))?;
            segment.commit()?;
            checkpoint
        }
        None => cut.make(|_| Ok::<_, Failure>(()))?,
    };
    replica.save_checkpoint(checkpoint, pace)
}

fn bytes_per_s(entries: &[Bytes]) -> u64 {
    let bytes: usize = entries.iter().map(Bytes::len).sum();
    let mut times = entries.iter().filter_map(|entry| Some(reports_in(entry).next()?.position.0));
    let filled_in_ms =
        times.next().zip(times.next_back()).map_or(0, |(first, last)| last.saturating_sub(first));
    (TIMES_FASTER * bytes as u64 * 1000 / filled_in_ms.max(1)).max(LEAST_BYTES_PER_S)
}

pub fn for_history(report: LoggedReport<'_>) -> history::Report<&[u8]> {
    let LoggedReport { session, seq, position, received, payload } = report;
    history::Report { session, seq, position_ms: position.0, received_ms: received.0, payload }
}
