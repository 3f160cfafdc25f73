//! What a stopped server's disk really holds, worked out from the reports' own bytes.

use std::{cmp::Reverse, collections::HashMap, convert::Infallible, ops::ControlFlow, path::Path};

use directory::LogId;
use history::{FIRST_KEY, Part, Report};
use server::Checkpoint;
use wire::{Position, SessionId, ShardId};

use crate::{Failure, OpenError, data_dir, flush::for_history, log::Log, replica::CHECKPOINT, sealed};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inspection {
    /// Sorted. Each position ends the session's unbroken run from its first report, through the
    /// segments and then the log, whose last entries may never have been committed.
    pub sessions: Vec<(SessionId, Position)>,
    pub history_bytes: u64,
    pub history_reports: u64,
    /// Of every file that holds a needed report: history, and the log unless history has all that it has.
    pub stored_bytes: u64,
}

/// Changes nothing. It takes a checkpoint's word only for a shard whose first reports have expired, since
/// their hash cannot be worked out again. Damage is an error, bar a torn log.
pub fn inspect(path: &Path) -> Result<Inspection, OpenError> {
    inspect_after(path, &HashMap::new())
}

/// Likewise, for a disk that need only hold what follows the `archived` positions.
pub fn inspect_after(path: &Path, archived: &HashMap<SessionId, Position>) -> Result<Inspection, OpenError> {
    let _lock = data_dir::lock_for_reading(path)?;
    let mut inspection = Inspection::default();
    let mut positions = HashMap::<SessionId, Position>::new();
    for log in data_dir::replica_folders(path)? {
        positions.extend(archived.iter().filter(|(session, _)| LogId::Shard(session.shard()) == log));
        let checkpoint = sealed::peek::<Checkpoint>(&data_dir::replica_folder(path, log).join(CHECKPOINT));
        let past_expiry = checkpoint.filter(|checkpoint| {
            server::manifest_at(checkpoint).is_some_and(|it| it.covering(0..checkpoint.cuts).is_none())
        });
        positions.extend(past_expiry.iter().flat_map(server::positions_at));
    }
    let mut follow = |report: Report<&[u8]>| {
        let position = positions.entry(report.session).or_default();
        let is_next = report.seq == position.next;
        if is_next {
            *position = position.after(report.payload);
        }
        is_next
    };
    for log in data_dir::replica_folders(path)? {
        let LogId::Shard(shard) = log else { continue };
        let scanned = scan(&data_dir::replica_folder(path, log), shard, |report| {
            inspection.history_reports += 1;
            follow(report);
        });
        inspection.history_bytes += scanned.map_err(Failure::from)?;
    }
    let mut needs_log = false;
    for (log, saved) in Log::peek(&data_dir::log_folder(path))? {
        if log != LogId::Control {
            for entry in
                saved.entries.iter().filter_map(replication::proposal_in).filter_map(server::decompress)
            {
                server::reports_in(&entry).map(for_history).for_each(|report| needs_log |= follow(report));
            }
        }
    }
    let log_bytes = if needs_log { bytes_in(&data_dir::log_folder(path)) } else { 0 };
    inspection.stored_bytes = inspection.history_bytes + log_bytes;
    inspection.sessions = positions.into_iter().collect();
    inspection.sessions.sort_unstable_by_key(|(session, _)| *session);
    Ok(inspection)
}

/// Shows `visit` every report in a shard's folder, each session's in order. Returns the length of the files.
fn scan(folder: &Path, shard: ShardId, mut visit: impl FnMut(Report<&[u8]>)) -> Result<u64, history::Error> {
    let mut pieces = history::pieces_in(folder)?;
    pieces.sort_by_key(|id| (id.piece, id.segment.first, Reverse(id.segment.last)));
    // A compaction's inputs may not have been deleted yet.
    pieces.dedup_by(|next, kept| next.piece == kept.piece && next.segment.last <= kept.segment.last);
    let mut bytes = 0;
    for id in pieces {
        let part = Part::open(history::source_in(folder, id)?, shard, id)?;
        bytes += part.description().bytes;
        let ControlFlow::Continue(()) = history::interleave(&[part], FIRST_KEY, |report| {
            visit(report);
            Ok(ControlFlow::<Infallible>::Continue(()))
        })?;
    }
    Ok(bytes)
}

fn bytes_in(folder: &Path) -> u64 {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}
