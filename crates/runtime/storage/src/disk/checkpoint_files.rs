//! A replica's checkpoint on disk.
//!
//! One file has it all, unless most of a shard's sessions are lying still. Their base then has a file of its own, which
//! is named by its checksum and never changed, and `checkpoint` has only the sessions that have changed since. So one
//! rename still replaces a checkpoint. Without its base, a checkpoint counts as damaged.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use directory::{LogId, since_v2};
use host::fs;
use serde::{Deserialize, Serialize};
use server::{Checkpoint, SessionSnapshot};

use super::{
    checksummed::{self, Unreadable},
    data_dir::replica_folder,
};
use crate::{DataDir, Failure, error::is_unreadable, list};

pub const CHECKPOINT: &str = "checkpoint";
const BASE_PREFIX: &str = "sessions-";
const FOREIGN: &str = "it is another log's";

/// A group and one of its logs. A file that has landed in the wrong place passes its checksum, so only this can tell.
type Owner = (u64, LogId);

/// A durable checkpoint. In the file [`CHECKPOINT`], it lacks the sessions of its base.
#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    pub checkpoint: Checkpoint,
    owner: Owner,
    /// The checksum of the base's file.
    #[serde(with = "since_v2")]
    base: Option<u64>,
}

pub struct CheckpointFiles {
    folder: PathBuf,
    owner: Owner,
    sessions_in_a_base: usize,
}

impl CheckpointFiles {
    pub fn of(data_dir: &DataDir, log: LogId) -> Self {
        Self {
            folder: replica_folder(data_dir.path(), log),
            owner: (data_dir.group(), log),
            sessions_in_a_base: data_dir.tuning().sessions_in_a_base,
        }
    }

    /// `None` if there is none, or if it was damaged and has now been set aside.
    pub fn load(&self, may_give_up: bool) -> Result<Option<Saved>, Failure> {
        let path = self.folder.join(CHECKPOINT);
        let Some(saved) = checksummed::load_or_give_up::<Saved>(&path, may_give_up)? else {
            return Ok(None);
        };
        let why = match saved.base {
            _ if saved.owner != self.owner => FOREIGN,
            None => return Ok(Some(saved)),
            Some(checksum) => {
                let (file, decode) = (base_in(&self.folder, checksum), decode_base(checksum));
                match checksummed::load_with(&file, may_give_up, decode)? {
                    Some(base) => return Ok(Some(saved.over(base))),
                    None => "the file of its sessions is damaged or missing",
                }
            }
        };
        checksummed::set_aside(&path, why).map(|()| None)
    }

    /// Replaces `last`, atomically and durably, in formats that the data directory's `version` allows.
    pub fn save(
        &self,
        checkpoint: Checkpoint,
        last: Option<&Saved>,
        mut pace: impl FnMut(u64),
    ) -> Result<Saved, Failure> {
        let sessions = &checkpoint.sessions;
        let shared = last.filter(|it| it.checkpoint.sessions.shares_a_base_with(sessions));
        let mut base = shared.and_then(|it| it.base);
        if base.is_none() && sessions.lasting_base_len() >= self.sessions_in_a_base {
            base = Some(self.save_base(sessions, &mut pace)?);
        }
        self.replace(checkpoint, base, last.and_then(|it| it.base), pace)
    }

    fn save_base(&self, sessions: &SessionSnapshot, pace: impl FnMut(u64)) -> Result<u64, Failure> {
        let (path, [base, _]) = (|it| base_in(&self.folder, it), sessions.layers());
        checksummed::save_as(&self.folder.join(CHECKPOINT), path, &base, pace)
    }

    fn replace(
        &self,
        checkpoint: Checkpoint,
        base: Option<u64>,
        old_base: Option<u64>,
        pace: impl FnMut(u64),
    ) -> Result<Saved, Failure> {
        let saved = Saved {
            checkpoint,
            owner: self.owner,
            base,
        };
        let mut in_file = saved.clone();
        if base.is_some() {
            [_, in_file.checkpoint.sessions] = saved.checkpoint.sessions.layers();
        }
        checksummed::save(&self.folder.join(CHECKPOINT), &in_file, pace)?;
        if base != old_base {
            self.delete_bases_but(base)?;
        }
        Ok(saved)
    }

    /// A crash may have left others than the last.
    fn delete_bases_but(&self, kept: Option<u64>) -> Result<(), Failure> {
        let kept = kept.map(|it| base_in(&self.folder, it));
        for path in list(&self.folder)? {
            let name = path.file_name().and_then(|it| it.to_str());
            if name.is_some_and(|it| it.starts_with(BASE_PREFIX) && it.ends_with(CHECKPOINT))
                && Some(&path) != kept.as_ref()
            {
                fs::remove_file(&path).map_err(Failure::writing(&path))?;
            }
        }
        Ok(())
    }

    pub fn are_there(&self, saved: &Saved) -> bool {
        let base = saved.base.map(|it| base_in(&self.folder, it));
        let mut paths = base.into_iter().chain([self.folder.join(CHECKPOINT)]);
        paths.all(|it| matches!(fs::exists(it), Ok(true)))
    }

    /// Writes again whichever file the device does not give back whole.
    pub fn scrub(&self, saved: Saved) -> Result<Saved, Failure> {
        let mut base = saved.base;
        if let Some(checksum) = base {
            let check = |it: &[u8]| check_base(it, checksum).map_err(|why| why.to_string());
            if is_to_be_rewritten(&base_in(&self.folder, checksum), check)? {
                base = Some(self.save_base(&saved.checkpoint.sessions, drop)?);
            }
        }
        let check = |it: &[u8]| match checksummed::decode::<Saved>(it) {
            Ok(found) if found.owner != self.owner => Err(FOREIGN.into()),
            Ok(found) if found.base != base => Err("it names another file of sessions".into()),
            found => found.map(drop).map_err(|why| why.to_string()),
        };
        match is_to_be_rewritten(&self.folder.join(CHECKPOINT), check)? {
            true => self.replace(saved.checkpoint, base, saved.base, drop),
            false => Ok(saved),
        }
    }
}

impl Saved {
    fn over(mut self, base: SessionSnapshot) -> Self {
        let changed = self.checkpoint.sessions;
        self.checkpoint.sessions = SessionSnapshot::from_layers([base, changed]);
        self
    }
}

/// The checkpoint in a folder that no server is using, unless it is damaged.
pub fn peek(folder: &Path) -> Option<Checkpoint> {
    let mut saved: Saved = checksummed::peek(&folder.join(CHECKPOINT))?;
    if let Some(checksum) = saved.base {
        let bytes = fs::read(base_in(folder, checksum)).ok()?;
        saved = saved.over(decode_base(checksum)(&bytes).ok()?);
    }
    Some(saved.checkpoint)
}

fn base_in(folder: &Path, checksum: u64) -> PathBuf {
    folder.join(format!("{BASE_PREFIX}{checksum:016x}.{CHECKPOINT}"))
}

fn check_base(bytes: &[u8], checksum: u64) -> Result<(), Unreadable> {
    match bytes.ends_with(&checksum.to_le_bytes()) {
        true => checksummed::value_in(bytes).map(drop),
        false => Err(Unreadable::Damaged),
    }
}

fn decode_base(checksum: u64) -> impl Fn(&[u8]) -> Result<SessionSnapshot, Unreadable> {
    move |bytes| check_base(bytes, checksum).and_then(|()| checksummed::decode(bytes))
}

fn is_to_be_rewritten(
    path: &Path,
    check: impl FnOnce(&[u8]) -> Result<(), String>,
) -> Result<bool, Failure> {
    let why = match fs::read_uncached(path).map(|it| check(&it)) {
        Ok(Ok(())) => return Ok(false),
        Ok(Err(why)) => why,
        Err(error) if error.kind() == ErrorKind::NotFound || is_unreadable(&error) => {
            error.to_string()
        }
        Err(error) => return Err(Failure::reading(path)(error)),
    };
    tracing::error!(file = %path.display(), "a checkpoint is written again ({why})");
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_keeps_its_format() {
        golden::check_since_v3::<Saved>("checkpoint-file");
        golden::check_since_v4::<Saved>("checkpoint-file");
    }
}
