//! What a stopped server's disk really holds, worked out from the reports' own bytes where it has them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    convert::Infallible,
    iter,
    ops::{ControlFlow, Range},
    path::Path,
    sync::Arc,
};

use directory::{Description, LogId, Manifest, Piece, PieceId, SegmentId};
use host::fs;
use replication::Index;
use segments::{CheckedPiece, FIRST_KEY, Part, Report};
use server::Checkpoint;
use wire::{Position, SessionId, ShardId};

use crate::{
    Failure, OpenError,
    disk::{checkpoint_files, checksummed, data_dir},
    log::Log,
    pieces::flush::for_history,
};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Inspection {
    /// Sorted. Each position ends the session's unbroken run from its first report, through history and
    /// then the log, whose last entries may never have been committed. Where this disk lacks some of the
    /// session's part of history, the run starts from its checkpoint, and `shards` must show that the other
    /// disks have the rest. So too for the reports that a session had before a split.
    pub sessions: Vec<(SessionId, Position)>,
    pub shards: BTreeMap<ShardId, ShardOnDisk>,
    /// Of the parts here, and how many reports are in them. Parity counts in neither.
    pub history_bytes: u64,
    pub history_reports: u64,
    /// Of every file that holds a needed report: history, and the log unless history has all that it has.
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ShardOnDisk {
    /// Every byte of each has been checked.
    pub pieces: BTreeMap<PieceId, Description>,
    /// As of its checkpoint.
    pub manifest: Arc<Manifest>,
    /// Its log has every entry from its checkpoint to this one.
    pub last_logged: Index,
    /// Its log has archived or abandoned these, which its checkpoint may not know yet.
    pub released: Vec<SegmentId>,
    /// How many reports of each session came before its checkpoint.
    pub checkpointed: HashMap<SessionId, u64>,
    /// The reports that each session has saved in this shard. Earlier ones are its ancestors'.
    pub saved: HashMap<SessionId, Range<u64>>,
}

impl ShardOnDisk {
    /// Whether it has some piece of every flush that its checkpoint lists, but for those archived or abandoned.
    pub fn has_a_share(&self) -> bool {
        self.lacks().is_empty()
    }

    /// The runs of flushes that it has no piece of, and should.
    pub fn lacks(&self) -> Vec<Range<u64>> {
        let lost = self
            .manifest
            .segments()
            .iter()
            .filter(|it| !it.lost.is_empty())
            .map(|it| it.id);
        self.gaps_between(
            self.pieces
                .keys()
                .map(|id| id.segment)
                .chain(lost)
                .chain(self.released.iter().copied()),
        )
    }

    /// The report from which the disk can be counted on. With no other disk to look at, a checkpoint is believed
    /// only beside a share of history. A new voter has none at first, yet counts for what is in its log.
    pub fn first_held(&self, session: SessionId) -> u64 {
        let checkpointed = self.checkpointed.get(&session);
        let unshared = checkpointed.filter(|_| !self.has_a_share());
        self.inherited(session).max(unshared.copied().unwrap_or(0))
    }

    /// How many reports a session had when it came from the shard's parent.
    pub fn inherited(&self, session: SessionId) -> u64 {
        self.saved.get(&session).map_or(0, |saved| saved.start)
    }

    fn has_all_of(&self, part: Piece) -> bool {
        let parts = self.pieces.keys().filter(|id| id.piece == part);
        self.gaps_between(parts.map(|id| id.segment)).is_empty()
    }

    fn gaps_between(&self, segments: impl Iterator<Item = SegmentId>) -> Vec<Range<u64>> {
        let mut next = self
            .manifest
            .next_to_archive()
            .map_or(self.manifest.flushes(), |it| it.id.first);
        let in_order = BTreeSet::from_iter(segments)
            .into_iter()
            .map(SegmentId::flushes);
        let (end, mut gaps) = (self.manifest.flushes(), Vec::new());
        for flushes in in_order.chain(iter::once(end..end)) {
            gaps.extend(Some(next..flushes.start.min(end)).filter(|it| !it.is_empty()));
            next = next.max(flushes.end);
        }
        gaps
    }
}

/// Changes nothing. Damage is an error, bar a torn log.
pub fn inspect(path: &Path) -> Result<Inspection, OpenError> {
    inspect_after(path, &HashMap::new())
}

/// Likewise, for a disk that need only hold what follows the `archived` positions.
pub fn inspect_after(
    path: &Path,
    archived: &HashMap<SessionId, Position>,
) -> Result<Inspection, OpenError> {
    let _lock = data_dir::lock_for_reading(path)?;
    let (mut inspection, mut positions) = (Inspection::default(), Positions::default());
    // A parent's id is below its children's, so a session's reports are met in order.
    for log in BTreeSet::from_iter(data_dir::replica_folders(path)?) {
        if let LogId::Shard(shard) = log {
            for (&session, &position) in archived {
                if session.prefix() == shard.prefix() {
                    positions.skip_to(session, position);
                }
            }
            let folder = data_dir::replica_folder(path, log);
            let on_disk = inspection
                .read_history(&folder, shard, archived, &mut positions)
                .map_err(Failure::from)?;
            inspection.shards.insert(shard, on_disk);
        }
    }
    let mut needs_log = false;
    for (log, saved) in BTreeMap::from_iter(Log::peek(&data_dir::log_folder(path))?) {
        let LogId::Shard(shard) = log else { continue };
        let on_disk = inspection.shards.entry(shard).or_default();
        for entry in saved
            .entries
            .iter()
            .filter_map(replication::proposal_in)
            .filter_map(server::decompress)
        {
            on_disk.released.extend(server::released_by(&entry));
            for (session, position) in server::imported_in(&entry) {
                positions.skip_to(session, position);
                // The log may go back to before the checkpoint.
                if !on_disk.checkpointed.contains_key(&session) {
                    on_disk.saved.insert(session, position.next..position.next);
                }
            }
            for report in server::reports_in(&entry) {
                let saved = on_disk.saved.entry(report.session).or_default();
                saved.end += u64::from(report.seq == saved.end);
                needs_log |= positions.follow(for_history(report));
            }
        }
        let follows = saved
            .entries
            .first()
            .is_some_and(|first| first.index <= on_disk.last_logged + 1);
        on_disk.last_logged = saved
            .entries
            .last()
            .filter(|_| follows)
            .map_or(0, |last| last.index);
    }
    let log_bytes = if needs_log {
        bytes_in(&data_dir::log_folder(path))
    } else {
        0
    };
    inspection.stored_bytes += log_bytes;
    inspection.sessions = positions.0.into_iter().collect();
    inspection
        .sessions
        .sort_unstable_by_key(|(session, _)| *session);
    Ok(inspection)
}

/// The run of each session's reports in a part that [`inspect`] has listed.
pub fn runs_in_part(
    path: &Path,
    shard: ShardId,
    id: PieceId,
) -> Result<HashMap<SessionId, Range<u64>>, segments::Error> {
    let folder = data_dir::replica_folder(path, LogId::Shard(shard));
    let part = Part::open(segments::source_in(&folder, id)?, shard, id)?;
    let mut runs = HashMap::new();
    let ControlFlow::Continue(()) = segments::interleave(&[part], FIRST_KEY, |report| {
        let seq = report.seq;
        runs.entry(report.session).or_insert(seq..seq).end = seq + 1;
        Ok(ControlFlow::<Infallible>::Continue(()))
    })?;
    Ok(runs)
}

/// What a file of these bytes holds, if it is an intact checkpoint. Most of its sessions may be in another file.
pub fn checkpoint_in(file: &[u8]) -> Option<Checkpoint> {
    checksummed::decode(file).ok()
}

#[derive(Default)]
struct Positions(HashMap<SessionId, Position>);

impl Positions {
    fn next_of(&self, session: SessionId) -> u64 {
        self.0.get(&session).map_or(0, |it| it.next)
    }

    /// Takes `position` on trust, unless the session has got as far already.
    fn skip_to(&mut self, session: SessionId, position: Position) {
        let ours = self.0.entry(session).or_default();
        if position.next > ours.next {
            *ours = position;
        }
    }

    /// Returns whether it was the session's next report.
    fn follow(&mut self, report: Report<&[u8]>) -> bool {
        let position = self.0.entry(report.session).or_default();
        let is_next = report.seq == position.next;
        if is_next {
            *position = position.after(report.payload);
        }
        is_next
    }
}

impl Inspection {
    /// The shards here that have had a session, the latest first.
    pub fn shards_of(&self, session: SessionId) -> impl Iterator<Item = (ShardId, &ShardOnDisk)> {
        let shards = self.shards.iter().rev().map(|(id, it)| (*id, it));
        shards.filter(move |(_, it)| it.saved.contains_key(&session))
    }

    /// The report from which the disk can be counted on, through as many ancestors as it holds.
    pub fn first_held(&self, session: SessionId) -> u64 {
        let mut first = None;
        for (_, shard) in self.shards_of(session) {
            if first.is_some_and(|first| shard.saved[&session].end < first) {
                break;
            }
            first = Some(shard.first_held(session).min(first.unwrap_or(u64::MAX)));
        }
        first.unwrap_or(0)
    }

    fn read_history(
        &mut self,
        folder: &Path,
        shard: ShardId,
        archived: &HashMap<SessionId, Position>,
        positions: &mut Positions,
    ) -> Result<ShardOnDisk, segments::Error> {
        let checkpoint = checkpoint_files::peek(folder);
        let manifest = checkpoint.as_ref().and_then(server::manifest_at);
        let last_logged = checkpoint
            .as_ref()
            .map_or(0, |checkpoint| checkpoint.at.index);
        let checkpoint = checkpoint.filter(|_| manifest.is_some());
        let mut on_disk = ShardOnDisk {
            manifest: manifest.unwrap_or_default(),
            last_logged,
            ..Default::default()
        };
        for id in segments::pieces_in(folder)? {
            let piece = CheckedPiece::open(segments::source_in(folder, id)?, shard, id)?;
            piece.verify(&mut |_| Ok(()))?;
            self.history_bytes += if id.piece.is_part() {
                piece.description().bytes
            } else {
                0
            };
            self.stored_bytes += piece.description().bytes;
            on_disk.pieces.insert(id, piece.description());
        }

        // The hash of reports that have expired or been erased cannot be worked out again, nor that of an unread archive.
        let is_archived = on_disk
            .manifest
            .segments()
            .iter()
            .any(|segment| segment.archived.is_some());
        let lacks_archive = is_archived && !archived.keys().any(|it| it.prefix() == shard.prefix());
        let has_expired = on_disk
            .manifest
            .covering(0..on_disk.manifest.flushes())
            .is_none();
        // The erasure itself may be only in the log.
        let has_erased = on_disk.manifest.erasures.count() > 0
            || on_disk.pieces.keys().any(|it| it.segment.purged > 0);
        let is_here = Piece::PARTS
            .map(|part| !has_expired && !has_erased && !lacks_archive && on_disk.has_all_of(part));
        let listed = || checkpoint.iter().flat_map(server::positions_at);
        on_disk
            .checkpointed
            .extend(listed().map(|(session, listed)| (session, listed.next)));
        let inherited: HashMap<_, _> = checkpoint.iter().flat_map(server::inherited_at).collect();
        let mut unhashed = Vec::new();
        for (session, listed) in listed() {
            let first = inherited.get(&session).copied().unwrap_or(0);
            on_disk.saved.insert(session, first..listed.next);
            // The archive was read only as far as it has no gap, and an ancestor may have yet to fill one.
            let is_past_a_gap =
                is_archived && archived.get(&session).map_or(0, |it| it.next) < first;
            if !is_here[Piece::of(session).index()] || is_past_a_gap {
                positions.skip_to(session, listed);
            } else if positions.next_of(session) < first {
                // The hash goes on from the parent's, which is elsewhere. The reports can still be counted.
                positions.skip_to(
                    session,
                    Position {
                        next: first,
                        ..listed
                    },
                );
                unhashed.push((session, listed));
            }
        }

        let mut parts = Vec::from_iter(
            on_disk
                .pieces
                .keys()
                .copied()
                .filter(|id| id.piece.is_part()),
        );
        parts.sort_by_key(|id| (id.piece, id.segment.first, Reverse(id.segment.last)));
        // A compaction's inputs may not have been deleted yet.
        parts.dedup_by(|next, kept| {
            next.piece == kept.piece && next.segment.last <= kept.segment.last
        });
        for &id in &parts {
            let part = Part::open(segments::source_in(folder, id)?, shard, id)?;
            let ControlFlow::Continue(()) = segments::interleave(&[part], FIRST_KEY, |report| {
                self.history_reports += 1;
                positions.follow(report);
                Ok(ControlFlow::<Infallible>::Continue(()))
            })?;
        }
        // Other disks' checkpoints are believed on the strength of this.
        let is_short =
            |(session, listed): &(SessionId, Position)| positions.next_of(*session) < listed.next;
        let short = listed().find(is_short).and_then(|(session, _)| {
            Some((
                session,
                *parts.iter().find(|id| id.piece == Piece::of(session))?,
            ))
        });
        positions.0.extend(unhashed);
        match short {
            Some((session, id)) => Err(segments::Error::Damaged {
                id,
                why: format!("reports of session {session} are missing from it or a later one"),
            }),
            None => Ok(on_disk),
        }
    }
}

fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten();
    files
        .filter_map(|file| fs::metadata(file).ok())
        .map(|file| file.len)
        .sum()
}

#[cfg(test)]
mod tests {
    use directory::{ManifestChange, Milestone};

    use super::*;

    #[test]
    fn a_disk_need_hold_no_piece_of_a_segment_that_is_abandoned() {
        let mut manifest = Manifest::default();
        let [first, second] = [1, 2].map(|index| manifest.flush(Milestone { term: 1, index }));
        let pieces = [(
            PieceId {
                segment: second,
                piece: Piece::PARTS[0],
            },
            Description::default(),
        )]
        .into();
        let disk = ShardOnDisk {
            pieces,
            manifest: Arc::new(manifest.clone()),
            ..Default::default()
        };
        assert!(!disk.has_a_share());

        assert!(
            ShardOnDisk {
                released: vec![first],
                ..disk.clone()
            }
            .has_a_share(),
            "its log says so"
        );
        manifest.apply(ManifestChange::Lose(first, Piece::PARTS[0].into()));
        assert!(
            ShardOnDisk {
                manifest: Arc::new(manifest),
                ..disk
            }
            .has_a_share(),
            "its checkpoint says so"
        );
    }
}
