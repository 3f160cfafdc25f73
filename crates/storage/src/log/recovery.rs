//! Reads the log back, keeping for each replica the longest beginning of it that is intact.
//!
//! That is what an older disk would have held, which replication is built to survive. A replica that
//! is known to have lost entries starts blank. Entries beyond a hole are of no use to Raft.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use directory::LogId;
use history::create_folder;
use host::{fs, thread};
use raft_engine::{Command, Error};
use replication::SavedLog;
use rustix::io::Errno;
use server::SavedReplica;

use super::{Entries, HARD_STATE, Log, add_contents, files::Fuse, group_of, log_of};
use crate::{Failure, Tuning, list, sealed};

impl Log {
    /// Opens the log, and adds what it holds to `replicas`, whose checkpoints are already there.
    pub fn recover(
        folder: &Path,
        tuning: Tuning,
        disk_bytes: u64,
        replicas: &mut BTreeMap<LogId, SavedReplica>,
    ) -> Result<Self, Failure> {
        create_folder(folder)?;
        let log = Self::open_past_damage(folder, tuning, disk_bytes)?;
        let mut mends = raft_engine::LogBatch::default();
        for id in log.logs() {
            let replica = replicas.entry(id).or_default();
            let checkpointed = replica.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.at.index);
            let (mut saved, mut damage) = log.read(id)?;
            if saved.entries.first().is_some_and(|first| first.index > checkpointed + 1) {
                damage = Some("the checkpoint or the entries before them are lost".to_owned());
                saved.entries.clear();
            }
            if let Some(why) = damage {
                let last = saved.entries.last().map_or(0, |entry| entry.index).max(checkpointed);
                saved.hard_state.joined = false;
                // Only here do we know what is left to be a true beginning. Otherwise a commit index beyond it
                // tells replication that writes are missing, and that it may hold entries which they replaced.
                saved.hard_state.commit = saved.hard_state.commit.min(last);
                tracing::error!(
                    "entries of {id} after {last} are dropped ({why}); they will come back from peers"
                );
                mends.add_command(group_of(id), Command::Clean);
                add_contents(&mut mends, id, &saved.entries, Some(saved.hard_state))?;
            }
            replica.log = saved;
        }
        log.write(&mut mends)?;
        Ok(log)
    }

    /// What the log holds, without changing it.
    pub fn peek(folder: &Path) -> Result<Vec<(LogId, SavedLog)>, Failure> {
        if files_oldest_first(folder)?.is_empty() {
            return Ok(Vec::new());
        }
        let log = Self::open(folder, Tuning::default(), u64::MAX, &Arc::new(Fuse::blown()))
            .map_err(|error| Failure::Log(error.to_string()))?;
        let read = |id| match log.read(id)? {
            (saved, None) => Ok((id, saved)),
            (_, Some(damage)) => Err(Failure::Log(damage)),
        };
        log.logs().map(read).collect()
    }

    /// The engine forgives damage only in its newest file, so newer ones go until that is where it is.
    fn open_past_damage(folder: &Path, tuning: Tuning, disk_bytes: u64) -> Result<Self, Failure> {
        let fuse = Arc::new(Fuse::default());
        let mut files = files_oldest_first(folder)?;
        if let Some(short) = files.iter().position(|file| is_unfinished(file, tuning)) {
            // If it was cut between two batches, the engine would notice nothing, and panic at the hole.
            let why = format!("it follows {}, whose end is lost", files[short].display());
            files.drain(short + 1..).rev().try_for_each(|newer| sealed::set_aside(&newer, &why))?;
        }
        loop {
            match (Self::open(folder, tuning, disk_bytes, &fuse), files.pop()) {
                (Err(error), Some(newest)) if is_damage(&error) && !fuse.is_blown() => {
                    sealed::set_aside(
                        &newest,
                        &format!("it or an older part of the log is unreadable: {error}"),
                    )?;
                }
                (opened, _) => return fuse.check(opened),
            }
        }
    }

    fn logs(&self) -> impl Iterator<Item = LogId> {
        BTreeSet::from_iter(self.engine.raft_groups()).into_iter().filter_map(log_of)
    }

    /// The engine checks entries only as they are read. If one is damaged this stops, and says why.
    fn read(&self, id: LogId) -> Result<(SavedLog, Option<String>), Failure> {
        let group = group_of(id);
        let mut saved = SavedLog::default();
        if let Some(bytes) = self.engine.get(group, HARD_STATE) {
            saved.hard_state = sealed::unseal(&bytes).map_err(|why| Failure::Log(format!("{id}: {why}")))?;
        }
        let Some((first, last)) = self.engine.first_index(group).zip(self.engine.last_index(group)) else {
            return Ok((saved, None));
        };
        // The engine caches the last block that each thread read by its place alone, so a thread that
        // has read another log, or this one before it was mended, could be handed that one's entries.
        let fetch =
            || self.engine.fetch_entries_to::<Entries>(group, first, last + 1, None, &mut saved.entries);
        match thread::with_fresh_locals(fetch) {
            Ok(_) => Ok((saved, None)),
            // `Other` is a failure to decompress: the flag that asks for it is under no checksum.
            Err(error) if is_damage(&error) || matches!(error, Error::Other(_)) => {
                Ok((saved, Some(error.to_string())))
            }
            Err(error) => Err(Failure::Log(error.to_string())),
        }
    }
}

/// The engine moves long-lived entries out of its oldest `raftlog` files into `rewrite` files.
fn files_oldest_first(folder: &Path) -> Result<Vec<PathBuf>, Failure> {
    let all = list(folder)?;
    let of_kind = |kind| all.iter().filter(move |path| path.extension().is_some_and(|found| found == kind));
    Ok(of_kind("rewrite").chain(of_kind("raftlog")).cloned().collect())
}

/// The engine moves on from a `raftlog` file only when it is full, so only the newest may be shorter.
fn is_unfinished(file: &Path, tuning: Tuning) -> bool {
    file.extension().is_some_and(|kind| kind == "raftlog")
        && fs::metadata(file).is_ok_and(|found| found.len < tuning.log_file_bytes)
}

/// As opposed to trouble that would pass, or that setting files aside would not cure.
fn is_damage(error: &Error) -> bool {
    match error {
        Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_) => true,
        Error::Io(error) => {
            error.kind() == ErrorKind::InvalidData || Errno::from_io_error(error) == Some(Errno::IO)
        }
        _ => false,
    }
}
