//! What a server asks of its disk. The disk answers like any other peer: later, or never.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use directory::{
    Description, Directory, DiskLevel, DiskSpace, LogId, Manifest, Object, ObjectFault, PARTS,
    Piece, PieceId, Pieces, Provenance, Segment, SegmentId, ServerId,
};
use keys::{GroupTime, WrappedSecret};
use replication::{Index, LogWrite, Proof, SavedLog};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::{
    Backup, Batch, Checkpoint, Flush, HistoryRead, Rank, ReadMessage, Report, ReportKey, Sample,
    StoreCheck, Sweep, SweptAsOf, Transfer, Transferred,
};

/// What a starting server found on its disk. Any part may be old or missing.
#[derive(Default)]
pub struct Saved {
    pub directory: Option<SavedDirectory>,
    pub replicas: BTreeMap<LogId, SavedReplica>,
    /// Its files are known to be copies of those that the last process wrote. Not every copy can be told.
    pub is_a_copy: bool,
    /// It had nothing, though it may since have been given a restored group's first checkpoints.
    pub was_empty: bool,
    /// Tells this data directory from any other that the server has had. It is 0 if that is unknown.
    pub disk_id: u32,
    pub provenance: Provenance,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedDirectory {
    pub directory: Arc<Directory>,
    pub secrets: Vec<WrappedSecret>,
}

#[derive(Default)]
pub struct SavedReplica {
    pub checkpoint: Option<Checkpoint>,
    pub log: SavedLog,
    pub pieces: Vec<(PieceId, Description)>,
    /// As in [`Done::Pieces`].
    pub has_read_errors: bool,
    /// From the last process on this machine. It is not on the disk, and may be for another one.
    pub proof: Option<Proof>,
}

/// What each replica last synced. It must be kept where it outlives the process but not the machine's boot.
pub type Proofs = Vec<(LogId, Proof)>;

impl Saved {
    pub fn add_proofs(&mut self, proofs: &[(LogId, Proof)]) {
        for (log, proof) in proofs {
            self.replicas
                .entry(*log)
                .and_modify(|replica| replica.proof = Some(*proof));
        }
    }
}

/// One turn's changes to the write-ahead log. Batches are written in order.
pub struct LogBatch {
    /// Rises from 1. Reported back in [`Done::Synced`].
    pub number: u64,
    pub changes: Vec<(LogId, LogChange)>,
    /// Replaces the last, together with the changes.
    pub provenance: Option<Provenance>,
}

pub enum LogChange {
    Write(LogWrite),
    /// The replica has moved away: forget its entries and hard state.
    Discard,
}

/// At least what `entry` takes in the log.
pub fn logged_bytes(entry: &replication::Entry) -> u64 {
    const OVERHEAD_BYTES: u64 = 64;
    entry.data.len() as u64 + OVERHEAD_BYTES
}

/// Slow work for the disk. `Flush`, `SetLogAside`, `SaveCheckpoint` and `Discard` of one log are done in the order given.
pub enum Job {
    /// It needs only a thread.
    Plan(Box<crate::Planning>),
    /// [Makes](Flush::make) the flush, and saves `pieces` of it.
    Flush {
        shard: ShardId,
        flush: Flush,
        segment: SegmentId,
        pieces: Pieces,
    },
    /// Replaces the log's checkpoint, unless that has a higher index. This is Raft's snapshot, so the entries under
    /// it can then be dropped.
    SaveCheckpoint {
        log: LogId,
        checkpoint: Checkpoint,
    },
    /// Keeps a copy of a `log` that a peer's checkpoint of so many `flushes` is about to replace, until this disk has
    /// their pieces.
    SetLogAside {
        shard: ShardId,
        log: SavedLog,
        flushes: u64,
    },
    /// Gets a peer's checkpoint whose index is above `after`, trying `from` first. It saves nothing.
    Fetch {
        log: LogId,
        from: ServerId,
        after: Index,
    },
    /// Deletes a log's checkpoint and history, and abandons its tasks.
    Discard {
        log: LogId,
    },
    /// Says what the replica's disk is now worth to its log. Peers ask that before they give up an unreadable file.
    DiskState {
        log: LogId,
        disk_state: replication::DiskState,
    },
    /// Says what a shard's history now consists of. It holds for every later job.
    Manifest {
        shard: ShardId,
        manifest: Arc<Manifest>,
    },
    /// Makes the pieces that this server lacks, for a repair or a compaction.
    /// Replaces the shard's waiting tasks. Whoever wants one that fails asks for it again.
    Make {
        shard: ShardId,
        tasks: Vec<Task>,
        silent: Vec<ServerId>,
    },
    Delete {
        shard: ShardId,
        pieces: Vec<PieceId>,
    },
    /// Rids the disk of what is left of a shard's first `erasures`, once its segments have been purged of them: dead
    /// entries in the write-ahead log, and files that were set aside or left unfinished. It is dropped while the
    /// replica still has pieces or entries with those reports, so it is repeated until it is answered.
    Wipe {
        shard: ShardId,
        erasures: u32,
    },
    /// Reads history from whichever servers have it. `id` must be random.
    Read {
        id: u64,
        read: HistoryRead,
    },
    /// What a peer's disk has sent.
    Receive {
        from: ServerId,
        message: ReadMessage,
    },
    /// These seven wait for the archive, so nothing may wait for them. They are dropped if the last is unfinished.
    Transfer(Transfer),
    /// A transfer that salvages, with the state by which it judges tails.
    Salvage(Transfer, Arc<crate::state::State>),
    CheckStore(StoreCheck),
    Sweep(Sweep),
    Sample(Sample),
    /// `epoch` is that of the archive's settings.
    BackUp {
        epoch: u64,
        backup: Box<Backup<Flush>>,
    },
    /// It is answered only if the store does not list that backup.
    LookForBackup {
        shard: ShardId,
        rank: Rank,
    },
    /// It is always answered.
    SendTails(Box<crate::TailRound>),
    /// Asks the store for whatever is from beyond the end of `log`.
    FindTraces {
        shard: ShardId,
        log: Box<crate::LogOutline>,
    },
    /// Writes the footprint of the end of `log` over any other of that name. It is always answered.
    LeaveFootprint {
        shard: ShardId,
        name: u64,
        log: Box<crate::LogOutline>,
    },
    /// Reads the shard's latest backup. It is answered only if that succeeds.
    ReadEndings {
        shard: ShardId,
    },
    /// Likewise, for the heir of a shard that has been given up.
    ReadBackup {
        shard: ShardId,
    },
    /// Makes the data directory an original, whether or not it was [a copy](Saved::is_a_copy).
    ClaimDisk,
    /// Replaces the saved directory. If several wait, only the last matters.
    SaveDirectory(SavedDirectory),
    /// What later jobs tag their writes to the archive's store with. Nothing answers it.
    UseStoreKey(Arc<keys::StoreKey>),
}

/// A piece of history that a server is to make.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub piece: PieceId,
    pub kind: TaskKind,
    /// How many more disks its segment could lose. The lowest of all a server's shards goes first.
    pub spare_disks: u8,
}

impl Task {
    /// A task can come late, or from a leader that has been deposed, and can outlast its reason.
    pub fn is_wanted(&self, manifest: &Manifest, by: ServerId) -> bool {
        let listed = manifest
            .segment_of(self.piece.segment.last)
            .filter(|it| it.id == self.piece.segment);
        let is_current = match (listed, self.kind) {
            (Some(segment), TaskKind::Rebuild(parts)) => {
                segment.durable.is_none_or(|durable| durable.parts == parts)
            }
            _ => manifest.compacting == Some(self.piece.segment),
        };
        is_current && manifest.keeps(by, self.piece)
    }

    /// Whether a disk with `space` may write `bytes` more of it. A whole copy that the disk `has` can be deleted
    /// only once its segment is marked durable, so a piece for that durable mark must not wait for room to spare.
    pub fn fits(
        &self,
        bytes: u64,
        space: DiskSpace,
        manifest: &Manifest,
        has: impl Fn(PieceId) -> bool,
    ) -> bool {
        let listed = manifest
            .segment_of(self.piece.segment.last)
            .filter(|it| it.id == self.piece.segment);
        let awaits_a_mark = |it: &Segment| {
            it.durable.is_none_or(|durable| {
                // Five copies are giving way to coded pieces.
                Some(durable.holders) != manifest.holders_wanted(it)
                    && !Pieces::PARTS.contains(self.piece.piece)
            })
        };
        let frees_room = listed.is_some_and(awaits_a_mark)
            && Piece::PARTS.into_iter().all(|piece| {
                has(PieceId {
                    piece,
                    ..self.piece
                })
            });
        if !frees_room {
            // The others' whole copies wait for this piece, and ours of other segments may be waiting for their room.
            let frees_others =
                !manifest.is_a_holder_behind && listed.is_some_and(|it| it.durable.is_none());
            space.can_spare(bytes) || frees_others && space.can_give(bytes)
        } else if manifest.is_a_holder_behind && space.level() < DiskLevel::Full {
            // No mark will come until the absent holder does, so the piece is not worth being left behind for.
            space.after(bytes).level() < DiskLevel::Full
        } else {
            space.can_lend(bytes)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TaskKind {
    /// From the same part of the segments that its own is to replace, less the reports that it is purged of.
    Compact,
    /// From other copies of a segment whose parts are these.
    Rebuild([Description; PARTS]),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Lookup {
    /// One session's reports, starting at `seqs.start`. Having read `max_bytes` it may stop.
    Session {
        session: SessionId,
        seqs: Range<u64>,
        kept: Kept,
        max_bytes: usize,
    },
    /// Many sessions' reports: all of them for the feed, or each one's latest for the list of vehicles.
    Scan(Scan),
}

/// The flushes that may hold a session's unexpired reports, and the position at which those start within a
/// compacted segment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    pub flushes: Range<u64>,
    pub since: GroupTime,
}

/// The reports within `positions`, which all lie in `flushes`, in order of key from `after` on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    pub flushes: Range<u64>,
    pub positions: Range<GroupTime>,
    pub after: Option<ReportKey>,
    /// Having found this much, or having looked at very many reports, it stops.
    pub max_bytes: usize,
    /// If given, it wants these reports alone, which are in order, and seeks past any long stretch of others.
    pub only: Option<Vec<ReportKey>>,
}

impl Scan {
    /// The first key that it has yet to look at.
    pub fn first_key(&self) -> ReportKey {
        self.first_key_after(self.after)
    }

    /// The first that it would look at, if it had got as far as `last`.
    pub fn first_key_after(&self, last: Option<ReportKey>) -> ReportKey {
        let next = match last {
            None => (SessionId(0), 0),
            Some((session, u64::MAX)) => (SessionId(session.0.saturating_add(1)), 0),
            Some((session, seq)) => (session, seq + 1),
        };
        let only = self.only.as_deref().unwrap_or_default();
        *only
            .get(only.partition_point(|key| *key < next))
            .unwrap_or(&next)
    }

    /// The part that it has got to. It stops at the end of that, since the next may be on another server.
    pub fn part(&self, shard: ShardId) -> Piece {
        let is_unread = |part: &Piece| *part.sessions(shard).end() >= self.first_key().0;
        Piece::PARTS
            .into_iter()
            .find(is_unread)
            .unwrap_or(Piece::PARTS[PARTS - 1])
    }

    /// What a scan has stopped after when it has finished `part`. `None` after the last.
    pub fn end_of(part: Piece, shard: ShardId) -> Option<ReportKey> {
        (part.index() + 1 < PARTS).then(|| (*part.sessions(shard).end(), u64::MAX))
    }
}

pub enum Done {
    Planned(Box<crate::Planned>),
    /// Every batch up to and including this one will survive a power cut.
    Synced(u64),
    /// A directory is durable, with the secrets that came with it.
    DirectorySaved(SavedDirectory),
    /// The flush's pieces are durable, and have been reported. Its checkpoint is made, but not saved.
    Flushed {
        shard: ShardId,
        checkpoint: Checkpoint,
    },
    /// This checkpoint, or a later one, is durable.
    Checkpointed {
        log: LogId,
        checkpoint: Checkpoint,
    },
    /// `None` if no peer could give one this time. The server asks again if it still needs one.
    Fetched {
        log: LogId,
        /// As in the job, whoever gave it.
        from: ServerId,
        checkpoint: Option<Checkpoint>,
    },
    /// Pieces are now durable or, with `None`, have been deleted or found damaged.
    Pieces {
        shard: ShardId,
        changes: Vec<(PieceId, Option<Description>)>,
        /// Whether the disk has other pieces, whose reads have failed. They come back if the errors pass.
        has_read_errors: bool,
    },
    /// `None` if no server that could be reached had what was needed.
    Read {
        shard: ShardId,
        id: u64,
        found: Option<Found>,
    },
    /// For a peer's disk.
    Send {
        to: ServerId,
        message: ReadMessage,
    },
    Transferred {
        shard: ShardId,
        id: u64,
        outcome: Transferred,
    },
    /// A sweep that fails says nothing.
    Swept {
        shard: ShardId,
        as_of: SweptAsOf,
        /// The lost parts that tails have, or an object which is not listed, each by its segment's last flush.
        salvageable: Vec<(u64, directory::Piece)>,
        damaged: Vec<Object>,
        /// Those of them that are missing, and can be made again from [another version](Object::is_version_of).
        replaced: Vec<Object>,
        /// Those that it read whole, and found right.
        intact: Vec<Object>,
        /// Why some garbage is still there.
        undeleted: Option<String>,
        /// Garbage that was left because the shard's backup still names it, or a hold does.
        held: Vec<Object>,
        /// How many erasures the store has no report of, and the shard's backup knows of.
        purged: u32,
        /// The erasures that other roots took for this one while a restore had lost its site, and that it lacks.
        to_repeat: Vec<directory::Erasure>,
    },
    Wiped {
        shard: ShardId,
        erasures: u32,
    },
    FoundTraces {
        shard: ShardId,
        found: Result<crate::Traces, String>,
    },
    LeftFootprint {
        shard: ShardId,
        name: u64,
        outcome: Result<crate::Footprinted, String>,
    },
    ReadEndings {
        shard: ShardId,
        /// Empty if the shard has no backup.
        endings: Result<Vec<crate::Endings>, String>,
    },
    ReadBackup {
        shard: ShardId,
        backup: Option<Box<Backup>>,
    },
    BackedUp {
        shard: ShardId,
        rank: Rank,
        outcome: Result<(), String>,
    },
    BackupIsMissing {
        shard: ShardId,
        rank: Rank,
    },
    Tailed {
        shard: ShardId,
        /// The time of the round's state.
        made_at: GroupTime,
        outcome: Result<crate::Tailed, String>,
    },
    Sampled {
        shard: ShardId,
        object: Object,
        fault: Option<ObjectFault>,
    },
    /// Every piece that has not been reported gone has just been seen in its folder. The disk says this
    /// unasked, every few seconds.
    Listed {
        /// While some must be read before they can be relied on, how long that will take.
        seconds_left: Option<u64>,
        can_use_archive: bool,
        /// The logs that have a folder.
        folders: Vec<LogId>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Found {
    /// Consecutive, from the first asked for.
    Reports(Vec<Report>),
    /// The first asked for has expired. `first_kept` is `None` if all in the segments have.
    Expired { first_kept: Option<u64> },
    /// `stopped_after` is the last key looked at, or `None` if the scan reached the end.
    Scanned {
        reports: Batch,
        stopped_after: Option<ReportKey>,
    },
    /// What comes next was, or may have been, in a part that has been abandoned.
    Lost { segment: SegmentId, part: Piece },
    /// The part can be read, but has [lost](directory::LostReports) this session's reports.
    LostAlone {
        session: SessionId,
        flushes: Range<u64>,
    },
    /// What comes next is, or may be, in the archive, which was not asked or did not answer.
    ArchiveUnavailable,
    /// Likewise, in this object, which is missing or fails its checksums.
    ArchiveDamaged(Object),
    /// It waited too long behind other reads, and was not tried.
    Overloaded,
    /// Likewise, behind other reads of the archive. That says nothing of the servers' own disks.
    ArchiveOverloaded,
}

impl Found {
    pub fn is_overloaded(&self) -> bool {
        matches!(self, Self::Overloaded | Self::ArchiveOverloaded)
    }
}

#[cfg(test)]
mod tests {
    use directory::Milestone;

    use super::*;

    #[test]
    fn only_a_piece_that_will_let_a_whole_copy_go_is_made_on_a_disk_that_is_low() {
        let mut manifest = Manifest::default();
        let segment = manifest.flush(Milestone { term: 1, index: 1 });
        let piece = PieceId {
            segment,
            piece: Pieces::ALL.iter().last().unwrap(),
        };
        let task = Task {
            piece,
            kind: TaskKind::Rebuild(Default::default()),
            spare_disks: 2,
        };
        // A reserve is 100 bytes.
        let fits = |(free_bytes, has_whole_copy)| {
            task.fits(
                10,
                DiskSpace {
                    total_bytes: 2000,
                    free_bytes,
                },
                &manifest,
                |_| has_whole_copy,
            )
        };
        assert_eq!(
            [
                (700, false),
                (300, false),
                (300, true),
                (200, true),
                (150, true)
            ]
            .map(fits),
            [true, false, true, true, false]
        );
    }
}
