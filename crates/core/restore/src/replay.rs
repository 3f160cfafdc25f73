//! Works out what a stopped server's replica of a shard would hold, had it applied its whole log.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use directory::{LogId, LogPosition, ManifestChange, Milestone, SPARE_REPLICAS, Segment, ServerId};
use keys::GroupTime;
use replication::SavedLog;
use wire::ShardId;

use server::{
    Backup, Checkpoint, GroupRecord, Rank, decompress, has_reports, is_readable_checkpoint,
    state::{Memtable, Stage, State, is_readable},
};

/// One disk's replica of a shard.
pub struct Replayed {
    /// The caller's number for that disk. `None` for a [backup](Self::of_backup).
    pub(crate) disk: Option<usize>,
    pub(crate) group: Arc<GroupRecord>,
    pub(crate) state: State,
    /// As of the log's end.
    pub(crate) checkpoint: Checkpoint,
    /// No entry with a later position than this revokes or erases anything, or replaces a key.
    pub(crate) ended_nothing_after: GroupTime,
    /// Of the checkpoint on the disk.
    pub(crate) checkpointed: Milestone,
    /// The reports from here on are in `entries`.
    pub(crate) logged_from: GroupTime,
    pub(crate) entries: Vec<Drafted>,
    /// The segments that it has listed since its checkpoint, with their positions.
    pub(crate) segments: Vec<(Segment, Range<GroupTime>)>,
    /// The entries up to this one are known to be committed.
    pub(crate) committed: Milestone,
    /// Of its last entry, even if that is one of Raft's own.
    pub(crate) last_term: u64,
    pub(crate) server: ServerId,
    /// The latest term that it has heard of.
    pub(crate) heard_term: u64,
    /// Every server that may be a voter, by its own directory.
    pub(crate) holders: BTreeSet<ServerId>,
}

/// An entry that a leader drafted, as it was applied.
#[derive(Clone)]
pub(crate) struct Drafted {
    pub at: Milestone,
    pub time: GroupTime,
    pub bytes: Bytes,
}

impl Replayed {
    /// `None` if the replica has nothing, or is of a child that has yet to open.
    pub fn new(
        (disk, server): (usize, ServerId),
        shard: ShardId,
        checkpoint: Option<Checkpoint>,
        log: &SavedLog,
        group: Arc<GroupRecord>,
    ) -> Option<Self> {
        let checkpoint = checkpoint.filter(is_readable_checkpoint);
        let mut state = checkpoint.as_ref().map_or(State::new(shard), State::at);
        let mut memtable = Memtable::new(shard, group.flush_bytes, checkpoint.as_ref());
        let checkpoint = checkpoint.unwrap_or_default();
        let (checkpointed, logged_from) =
            (checkpoint.at.milestone(), state.timeline.last_flush_end());
        let (mut segments, mut entries) = (local_segments(&state), Vec::new());
        let (mut last_term, mut ended_nothing_after) = (checkpointed.term, state.time);
        let mut committed = checkpointed;
        for entry in entries_after(checkpointed, log) {
            let at = Milestone {
                term: entry.term,
                index: entry.index,
            };
            last_term = at.term;
            if at.index <= log.hard_state.commit {
                committed = at;
            }
            let Some(proposal) = replication::proposal_in(entry) else {
                continue;
            };
            if !decompress(proposal).is_some_and(|it| is_readable(&it)) {
                break;
            }
            let (bytes, effects) = state.apply(proposal);
            state.extend_term(at);
            let time = state.time;
            if effects.backups > 0 {
                ended_nothing_after = time;
            }
            memtable.push(bytes.clone());
            if memtable.ends_a_flush(&state, &effects) {
                let flushes = state.flush(at).flushes().end;
                memtable.flush(Checkpoint {
                    flushes,
                    ..Checkpoint::default()
                });
            }
            if effects.compact {
                let manifest = Arc::make_mut(&mut state.manifest);
                manifest.apply(ManifestChange::CompactBefore(manifest.flushes()));
            }
            entries.push(Drafted { at, time, bytes });
        }
        segments.extend(local_segments(&state));
        let placement = group.layout.placement(LogId::Shard(shard))?;
        (state.stage != Stage::Importing && state.time > GroupTime(0)).then(|| Self {
            checkpoint: Checkpoint {
                flushes: state.manifest.flushes(),
                state: state.encode(),
                ..memtable.as_if_flushed(checkpoint).make_quietly()
            },
            ended_nothing_after,
            committed,
            server,
            heard_term: log.hard_state.term,
            holders: placement.holders.clone(),
            disk: Some(disk),
            group: group.clone(),
            state,
            checkpointed,
            logged_from,
            entries,
            segments,
            last_term,
        })
    }

    /// Like a replica that has its checkpoint, and no other file.
    pub(crate) fn of_backup(backup: &Backup) -> Option<Self> {
        let (state, last) = (State::at(&backup.checkpoint), super::last_entry(backup));
        let placement = backup.group.layout.placement(LogId::Shard(backup.shard))?;
        Some(Self {
            disk: None,
            group: Arc::new(backup.group.clone()),
            checkpoint: backup.checkpoint.clone(),
            ended_nothing_after: state.time,
            checkpointed: last,
            logged_from: state.timeline.end,
            entries: Vec::new(),
            segments: Vec::new(),
            committed: last,
            last_term: last.term,
            server: ServerId(0),
            heard_term: last.term,
            holders: placement.holders.clone(),
            state,
        })
    }

    /// For a directory that was copied before this shard closed.
    pub fn list_children_in(&self, shard: ShardId, record: &mut Arc<GroupRecord>) {
        let is_unsplit = record
            .layout
            .shards
            .get(&shard)
            .is_some_and(|it| it.children.is_none());
        if let Some(children) = self.state.stage.closed_to().filter(|_| is_unsplit) {
            Arc::make_mut(&mut Arc::make_mut(record).layout).note_closed(shard, children, u16::MAX);
        }
    }

    /// Whether its directory gives it enough servers to take a report.
    pub(crate) fn could_serve(&self) -> bool {
        self.holders.difference(&self.group.layout.removed).count() > SPARE_REPLICAS
    }

    pub(crate) fn source(&self) -> (&State, &Checkpoint) {
        (&self.state, &self.checkpoint)
    }

    /// The end of its last report that is known to be committed.
    pub(crate) fn committed_reports_end(&self) -> GroupTime {
        let is_one = |it: &&Drafted| it.at.index <= self.committed.index && has_reports(&it.bytes);
        (self.entries.iter().rfind(is_one)).map_or(self.logged_from, |it| after(it.time))
    }

    /// As of the log's end.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Its last entry that a leader drafted.
    pub(crate) fn last(&self) -> Milestone {
        self.entries.last().map_or(self.checkpointed, |it| it.at)
    }

    /// Whether its log has that very entry. Logs that went on from one snapshot give out the same terms.
    pub(crate) fn logs(&self, at: Milestone, time: GroupTime) -> bool {
        let place = self
            .entries
            .binary_search_by_key(&at.index, |it| it.at.index);
        place.is_ok_and(|it| (self.entries[it].at, self.entries[it].time) == (at, time))
    }

    /// The backup that its leader would have made, but for the tag.
    pub(crate) fn as_backup(&self, shard: ShardId) -> Backup {
        let Self { state, .. } = self;
        Backup {
            shard,
            rank: Rank {
                series: state.ledger.series_rank(),
                position: LogPosition {
                    generation: 0,
                    term: self.last_term,
                    index: self.last().index,
                },
                time: state.time,
            },
            date: state.calendar.date_of(state.time),
            group: GroupRecord::clone(&self.group),
            checkpoint: self.checkpoint.clone(),
            tag: None,
        }
    }
}

/// A log that does not lead on from the checkpoint was about to be replaced.
fn entries_after(checkpoint: Milestone, log: &SavedLog) -> &[replication::Entry] {
    let covered = log
        .entries
        .partition_point(|it| it.index <= checkpoint.index);
    let (before, after) = log.entries.split_at(covered);
    let leads_on = before.last().is_none_or(|it| it.term == checkpoint.term)
        && after
            .first()
            .is_some_and(|it| it.index == checkpoint.index + 1);
    if leads_on { after } else { &[] }
}

pub(crate) fn local_segments(state: &State) -> Vec<(Segment, Range<GroupTime>)> {
    let (timeline, local) = (&state.timeline, state.manifest.local().iter());
    let with_positions = |it: &Segment| {
        (
            *it,
            timeline.start_of(it.id.first)..timeline.end_of(it.id.last),
        )
    };
    local.map(with_positions).collect()
}

pub(crate) fn after(time: GroupTime) -> GroupTime {
    GroupTime(time.0 + 1)
}
