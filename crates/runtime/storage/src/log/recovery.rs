//! Reads the log back, keeping for each replica the longest beginning of it that is intact.
//!
//! Entries beyond a hole are of no use to Raft. A replica that may have lost anything that was synced starts
//! blank, since it would otherwise be an old copy that does not know it. A torn tail costs nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
};

use directory::LogId;
use host::{fs, sync::Mutex, thread};
use raft_engine::{Command, Error};
use replication::SavedLog;
use segments::{NewFile, create_folder};
use server::SavedReplica;

use super::{
    Entries, HARD_STATE, Log, add_contents,
    files::{Files, Fuse},
    group_of, is_unreadable, log_of,
    prefix::Prefix,
    synced::SyncedLengths,
};
use crate::{
    Failure, Tuning,
    disk::{checksummed, unreadable::GiveUp},
    list, lock,
};

impl Log {
    /// Opens the log, and adds what it holds to `replicas`, whose checkpoints are already there.
    pub fn recover(
        folder: &Path,
        tuning: Tuning,
        disk_bytes: u64,
        give_up: GiveUp,
        replicas: &mut BTreeMap<LogId, SavedReplica>,
    ) -> Result<Self, Failure> {
        create_folder(folder)?;
        NewFile::sweep(folder)?;
        let files = files_oldest_first(folder)?;
        let synced = Arc::new(Mutex::new(SyncedLengths::open(
            folder,
            !files.is_empty(),
            give_up,
        )?));
        let log = Self::open_past_damage(folder, tuning, disk_bytes, give_up, files, &synced)?;
        let has_lost_writes = lock(&synced).is_damaged();
        let mut mends = raft_engine::LogBatch::default();
        for id in log.logs() {
            let replica = replicas.entry(id).or_default();
            let checkpointed = replica
                .checkpoint
                .as_ref()
                .map_or(0, |checkpoint| checkpoint.at.index);
            let (mut saved, mut damage) = log.read(id)?;
            if saved
                .entries
                .first()
                .is_some_and(|first| first.index > checkpointed + 1)
            {
                damage = Some("the checkpoint or the entries before them are lost".to_owned());
                saved.entries.clear();
            }
            saved.hard_state.joined &= damage.is_none() && !has_lost_writes;
            if let Some(why) = damage {
                let last = saved
                    .entries
                    .last()
                    .map_or(0, |entry| entry.index)
                    .max(checkpointed);
                // Only here do we know what is left to be a true beginning. Otherwise a commit index beyond it
                // tells replication that writes are missing, and that it may hold entries which they replaced.
                saved.hard_state.commit = saved.hard_state.commit.min(last);
                tracing::error!(
                    "entries of {id} after {last} are dropped ({why}); they will come back from peers"
                );
                log.set_aside_entries(folder, id, saved.entries.len())?;
                mends.add_command(group_of(id), Command::Clean);
                add_contents(&mut mends, id, &saved.entries, Some(saved.hard_state))?;
            } else if has_lost_writes {
                tracing::error!(
                    "the log has lost synced writes, so {id} counts as lost until it has caught up"
                );
                add_contents(&mut mends, id, &[], Some(saved.hard_state))?;
            }
            lock(&log.live).add(id, &saved.entries);
            replica.log = saved;
        }
        log.write(&mut mends)?;
        let files = files_oldest_first(folder)?;
        let lengths = files
            .iter()
            .map(|file| Ok((file.as_path(), length_of(file)?)))
            .collect::<Result<_, Failure>>()?;
        log.record(|synced| synced.finish_recovery(lengths))?;
        log.files.is_recovered.store(true, Ordering::SeqCst);
        Ok(log)
    }

    /// What the log holds, without changing it.
    pub fn peek(folder: &Path) -> Result<Vec<(LogId, SavedLog)>, Failure> {
        if files_oldest_first(folder)?.is_empty() {
            return Ok(Vec::new());
        }
        let log = Self::open(
            folder,
            Tuning::default(),
            u64::MAX,
            Files {
                fuse: Arc::new(Fuse::blown()),
                ..Files::default()
            },
        )
        .map_err(|error| Failure::Log(error.to_string()))?;
        let read = |id| match log.read(id)? {
            (saved, None) => Ok((id, saved)),
            (_, Some(damage)) => Err(Failure::Log(damage)),
        };
        log.logs().map(read).collect()
    }

    /// Whether it has all that was synced. To the engine, a copy that was cut short has only a torn tail.
    pub fn is_whole(folder: &Path) -> Result<bool, Failure> {
        let Some(prefixes) = SyncedLengths::peek(folder)? else {
            return Ok(false);
        };
        for (file, synced) in prefixes {
            match Prefix::read(&file, synced.bytes, |_| Ok(())) {
                Ok(found) if found == synced || synced.checksum.is_none() => {}
                Err(error)
                    if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
                {
                    return Err(Failure::reading(&file)(error));
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// The engine forgives damage only in its newest file, so newer ones go until that is where it is.
    fn open_past_damage(
        folder: &Path,
        tuning: Tuning,
        disk_bytes: u64,
        give_up: GiveUp,
        mut paths: Vec<PathBuf>,
        synced: &Arc<Mutex<SyncedLengths>>,
    ) -> Result<Self, Failure> {
        let set_aside = |path: &Path, why: &str| {
            lock(synced).mark_damaged()?;
            checksummed::set_aside(path, why)
        };
        // If a file is gone, or was cut between two batches, the engine would notice nothing.
        let short = first_short(tuning, &paths, &lock(synced))?;
        if let Some(short) = short {
            lock(synced).mark_damaged()?;
            let why = format!("it follows {}, whose end is lost", short.display());
            while let Some(newer) = paths.pop_if(|path| age_order(path) > age_order(&short)) {
                set_aside(&newer, &why)?;
            }
        }
        let fuse = Arc::new(Fuse::default());
        loop {
            let unopened = Arc::new(Mutex::new(paths.iter().cloned().collect()));
            let newest = paths.pop();
            let files = Files {
                fuse: fuse.clone(),
                synced: Some(synced.clone()),
                newest: newest.clone(),
                unopened,
                give_up,
                ..Files::default()
            };
            match (Self::open(folder, tuning, disk_bytes, files), newest) {
                (Err(error), Some(newest)) if is_damage(&error) && !fuse.is_blown() => {
                    set_aside(
                        &newest,
                        &format!("it or an older part of the log is unreadable: {error}"),
                    )?;
                }
                (opened, _) => return fuse.check(opened),
            }
        }
    }

    /// Copies all that can be read of a log, past the first `kept` entries, to a file that no reclaim touches. They may be
    /// the last copies. Even if there are none, the file keeps a wipe waiting.
    fn set_aside_entries(&self, folder: &Path, id: LogId, kept: usize) -> Result<(), Failure> {
        let (engine, group) = (&self.engine, group_of(id));
        let held = engine.first_index(group).zip(engine.last_index(group));
        let dropped = (held
            .into_iter()
            .flat_map(|(first, last)| first..=last)
            .skip(kept))
        .filter_map(|index| engine.get_entry::<Entries>(group, index).ok()?)
        .map(|it| (it.index, it.term, it.entry_type as u8, it.context, it.data));
        let dropped = thread::with_fresh_locals(|| Vec::from_iter(dropped));
        self.files.fuse.check(Ok(()))?;
        let bytes = checksummed::encode(&(id, dropped));
        // A start that fails after this is tried again and again, and must not fill the disk.
        let (mut path, mut number) = (folder.join("entries.damaged"), 1);
        while fs::exists(&path).map_err(Failure::reading(&path))?
            && !fs::read(&path).is_ok_and(|it| it == bytes)
        {
            number += 1;
            path = folder.join(format!("entries.{number}.damaged"));
        }
        let mut file = NewFile::create(folder)?;
        file.append(&bytes)?;
        Ok(file.commit(&path)?)
    }

    fn logs(&self) -> impl Iterator<Item = LogId> {
        BTreeSet::from_iter(self.engine.raft_groups())
            .into_iter()
            .filter_map(log_of)
    }

    /// The engine checks entries only as they are read. If one is damaged this stops, and says why.
    fn read(&self, id: LogId) -> Result<(SavedLog, Option<String>), Failure> {
        let group = group_of(id);
        let mut saved = SavedLog::default();
        if let Some(bytes) = self.engine.get(group, HARD_STATE) {
            saved.hard_state =
                checksummed::decode(&bytes).map_err(|why| Failure::Log(format!("{id}: {why}")))?;
        }
        let Some((first, last)) = self
            .engine
            .first_index(group)
            .zip(self.engine.last_index(group))
        else {
            return Ok((saved, None));
        };
        // The engine caches the last block that each thread read by its place alone, so a thread that
        // has read another log, or this one before it was mended, could be handed that one's entries.
        let fetch = || {
            self.engine.fetch_entries_to::<Entries>(
                group,
                first,
                last + 1,
                None,
                &mut saved.entries,
            )
        };
        match thread::with_fresh_locals(fetch) {
            Ok(_) => Ok((saved, None)),
            // `Other` is a failure to decompress: the flag that asks for it is under no checksum.
            Err(error) if is_damage(&error) || matches!(error, Error::Other(_)) => {
                Ok((saved, Some(error.to_string())))
            }
            Err(error) => self.files.fuse.check(Err(error)),
        }
    }
}

fn files_oldest_first(folder: &Path) -> Result<Vec<PathBuf>, Failure> {
    let mut files = list(folder)?;
    files.retain(|path| {
        path.extension()
            .is_some_and(|kind| kind == "rewrite" || kind == "raftlog")
    });
    files.sort_by(|a, b| age_order(a).cmp(&age_order(b)));
    Ok(files)
}

/// The engine moves long-lived entries out of its oldest `raftlog` files into `rewrite` files.
fn age_order(file: &Path) -> (bool, &Path) {
    (is_raftlog(file), file)
}

fn is_raftlog(file: &Path) -> bool {
    file.extension().is_some_and(|kind| kind == "raftlog")
}

/// The oldest file that is missing, or that is shorter than it was when it was synced.
fn first_short(
    tuning: Tuning,
    found: &[PathBuf],
    synced: &SyncedLengths,
) -> Result<Option<PathBuf>, Failure> {
    let mut short = Vec::from_iter(
        synced
            .prefixes()
            .into_iter()
            .map(|(file, _)| file)
            .filter(|it| !found.contains(it)),
    );
    for file in found {
        // The engine moves on from a `raftlog` file only when it is full, which tells even if the record is lost.
        let was_full = is_raftlog(file) && Some(file) != found.last();
        if length_of(file)?
            < synced
                .of(file)
                .max(if was_full { tuning.log_file_bytes } else { 0 })
        {
            short.push(file.clone());
        }
    }
    Ok(short
        .into_iter()
        .min_by(|a, b| age_order(a).cmp(&age_order(b))))
}

fn length_of(file: &Path) -> Result<u64, Failure> {
    Ok(fs::metadata(file).map_err(Failure::reading(file))?.len)
}

/// As opposed to trouble that would pass, or that setting files aside would not cure. [`Files`] lets the engine see
/// that a file is unreadable only if it may be given up.
fn is_damage(error: &Error) -> bool {
    match error {
        Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_) => true,
        Error::Io(error) => error.kind() == ErrorKind::InvalidData || is_unreadable(error),
        _ => false,
    }
}
