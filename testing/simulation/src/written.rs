//! What a server has told its storage to log, by which that storage is judged.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use directory::{LogId, ServerId};
use memchr::memmem;
use replication::{Discard, Index, LogWrite, SavedLog};
use server::{Job, LogChange, Outbox, Saved, SavedReplica};
use wire::SessionId;

use crate::disk::{Inode, Tree};

/// `None` discards the log.
type Changes = Vec<(LogId, Option<LogWrite>)>;

#[derive(Clone, Default)]
pub(crate) struct Written {
    /// What recovery last found, and the batches that have since been reported as synced.
    pub logs: BTreeMap<LogId, SavedLog>,
    /// The term and the last index of each log's last critical write, less what has since been replaced.
    promised: BTreeMap<LogId, (u64, Index)>,
    unreported: VecDeque<(u64, Changes)>,
    /// Logs that are being discarded. Their checkpoints may go first, so nothing is expected of them.
    leaving: BTreeSet<LogId>,
    /// The shards' entries whose bytes have yet to be seen on the disk.
    unseen: Vec<Bytes>,
    /// By damage. A server cannot know that it is writing to one, and its disk counts as lost already.
    pub deleted_files: Vec<Inode>,
}

fn apply(logs: &mut BTreeMap<LogId, SavedLog>, changes: &[(LogId, Option<LogWrite>)]) {
    for (log, write) in changes {
        match write {
            Some(write) => logs.entry(*log).or_default().apply(write),
            None => drop(logs.remove(log)),
        }
    }
}

/// How much is left of a log that reached `last`, once `write` has replaced some of it.
fn left_by(write: &LogWrite, last: Index) -> Index {
    match write.discard {
        Some(Discard::All) => 0,
        _ => write
            .entries
            .first()
            .map_or(last, |first| last.min(first.index - 1)),
    }
}

impl Written {
    pub fn note(&mut self, out: &Outbox) {
        let discarded = |job: &Job| {
            if let Job::Discard { log } = job {
                Some(*log)
            } else {
                None
            }
        };
        self.leaving.extend(out.jobs.iter().filter_map(discarded));
        let Some(batch) = &out.log else { return };
        let changes = Vec::from_iter(batch.changes.iter().map(|(log, change)| match change {
            LogChange::Write(write) => (*log, Some(write.clone())),
            LogChange::Discard => (*log, None),
        }));
        let writes = changes
            .iter()
            .filter(|(log, _)| *log != LogId::Control)
            .flat_map(|(_, write)| write);
        self.unseen.extend(
            writes
                .flat_map(|write| &write.entries)
                .filter_map(replication::proposal_in)
                .cloned(),
        );
        self.unreported.push_back((batch.number, changes));
    }

    pub fn note_synced(&mut self, number: u64) {
        while let Some((_, changes)) = self.unreported.pop_front_if(|(batch, _)| *batch <= number) {
            // One at a time, since a batch may write to a log and then discard it.
            for change @ (log, write) in &changes {
                apply(&mut self.logs, std::slice::from_ref(change));
                let Some(write) = write else {
                    self.leaving.remove(log);
                    continue;
                };
                self.promised
                    .entry(*log)
                    .and_modify(|(_, last)| *last = left_by(write, *last));
                if let Some(state) = write.hard_state.filter(|_| write.is_critical) {
                    let last = self.logs[log].entries.last().map_or(0, |entry| entry.index);
                    self.promised.insert(*log, (state.term, last));
                }
            }
        }
    }

    /// The entries that a power cut would now leave in `span` of a file. This knows nothing of the log's format.
    pub fn take_durable(
        &mut self,
        tree: &Tree,
        path: &str,
        inode: Inode,
        span: Range<usize>,
    ) -> Vec<Bytes> {
        if self.unseen.is_empty()
            || tree.find_durable(path) != Some(inode) && !self.deleted_files.contains(&inode)
        {
            return Vec::new();
        }
        // Damage just before a sync is no different from damage just after it.
        let file = tree.file(inode).expect("it is a file");
        let bytes = file.undamaged.as_deref().unwrap_or(&file.durable[span]);
        self.unseen
            .extract_if(.., |entry| memmem::find(bytes, entry).is_some())
            .collect()
    }

    /// Starts again from what recovery has found. Returns the entries that turn out to have reached the disk.
    pub fn restart(&mut self, tree: &Tree, saved: &Saved) -> Vec<Bytes> {
        let mut durable = Vec::new();
        for (path, file) in tree
            .files_under("log")
            .into_iter()
            .filter(|(path, _)| !path.ends_with(".damaged"))
        {
            let inode = tree.find(&path).expect("it was listed");
            durable.extend(self.take_durable(tree, &path, inode, 0..file.durable.len()));
        }
        let logs = saved
            .replicas
            .iter()
            .map(|(log, replica)| (*log, replica.log.clone()))
            .collect();
        let mut promised = std::mem::take(&mut self.promised);
        for (log, replica) in &saved.replicas {
            promised.entry(*log).and_modify(|it| {
                *it = (
                    it.0.min(replica.log.hard_state.term),
                    it.1.min(last_of(replica)),
                )
            });
        }
        *self = Self {
            logs,
            promised,
            ..Self::default()
        };
        durable
    }

    /// Whatever the damage, a replica that does not start blank remembers its last move and its last start.
    pub fn check_honest(&self, server: ServerId, saved: &Saved) {
        for (log, replica) in saved.replicas.iter().filter(|(_, it)| !is_blank(it)) {
            let Some(&(term, last)) = self.promised.get(log) else {
                continue;
            };
            let later = self
                .unreported
                .iter()
                .flat_map(|(_, changes)| changes)
                .filter(|(id, _)| id == log);
            let last = later
                .flat_map(|(_, write)| write)
                .fold(last, |last, write| left_by(write, last));
            assert!(
                replica.log.hard_state.term >= term && last_of(replica) >= last,
                "server {server} had synced {log} to term {term} and entry {last}, and counts as remembering it \
                 with only {:?}",
                replica.log
            );
        }
    }

    /// An undamaged disk gives back every batch that was reported as synced, and perhaps the next few, each whole.
    /// So a torn tail costs no replica its standing. Entries under a checkpoint may or may not be there.
    pub fn check_recovered(&self, server: ServerId, saved: &Saved) {
        let is_leaving = |log: &LogId| self.leaving.contains(log);
        for (log, replica) in saved.replicas.iter().filter(|(log, _)| !is_leaving(log)) {
            let has_joined = replica.log.hard_state.joined;
            assert!(
                !has_joined || !is_blank(replica),
                "server {server} has lost the checkpoint of {log}"
            );
        }
        let differences = |logs: &BTreeMap<LogId, SavedLog>| {
            let ids = BTreeSet::from_iter(logs.keys().chain(saved.replicas.keys()));
            let differing = ids
                .into_iter()
                .filter(|id| !is_leaving(id))
                .filter_map(|id| {
                    let replica = saved.replicas.get(id);
                    let base = replica
                        .and_then(|it| it.checkpoint.as_ref())
                        .map_or(0, |it| it.at.index);
                    let [expected, found] = [logs.get(id), replica.map(|it| &it.log)].map(|log| {
                        let mut log = log.cloned().unwrap_or_default();
                        log.entries.retain(|entry| entry.index > base);
                        log
                    });
                    (expected != found)
                        .then(|| format!("{id} after {base} as {found:?}, not {expected:?}"))
                });
            Vec::from_iter(differing)
        };
        let (mut logs, mut unreported) = (self.logs.clone(), self.unreported.iter());
        while !differences(&logs).is_empty() {
            let Some((_, changes)) = unreported.next() else {
                panic!(
                    "server {server} recovered {:?}, and no later batch explains it",
                    differences(&self.logs)
                );
            };
            apply(&mut logs, changes);
        }
    }
}

/// As replication will judge it.
fn is_blank(replica: &SavedReplica) -> bool {
    !replica.log.hard_state.joined || replica.log.hard_state.commit > last_of(replica)
}

fn last_of(replica: &SavedReplica) -> Index {
    let checkpointed = replica.checkpoint.as_ref().map_or(0, |it| it.at.index);
    replica
        .log
        .entries
        .last()
        .map_or(0, |entry| entry.index)
        .max(checkpointed)
}

/// The reports in an entry of a shard's log.
pub(crate) fn reports_in(entry: &Bytes) -> Vec<(SessionId, u64, Bytes)> {
    let entry = server::decompress(entry).expect("a leader made it");
    server::reports_in(&entry)
        .map(|it| (it.session, it.seq, entry.slice_ref(it.payload)))
        .collect()
}
