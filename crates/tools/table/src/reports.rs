//! The table of reports, whose files are the objects that the shards' backups name.
//!
//! A listing of the store would not do: it has uploads that were overtaken, and both sides of a purge.
//!
//! The shard's leader deletes objects, and the *hold* tells it which to spare: every one that any version in the log has.
//! So an object is held before it is committed, and let go only after the last such version has been deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use archive::Store;
use bytes::Bytes;
use directory::{Object, PieceId};
use rayon::prelude::*;
use segments::{MAX_EMPTY_PART_BYTES, Part, ReadAt};
use storage::backups;
use wire::ShardId;

use crate::{
    delta::{Column, Definition, File, Log},
    keeper::Shard,
};

/// As in the objects.
const COLUMNS: &[Column] = &[
    Column::required("session", "long"),
    Column::required("seq", "long"),
    Column::required("received_ms", "long"),
    Column::required("clock_offset_ms", "long"),
    Column::required("payload", "binary"),
];
/// Never the payload, since the log would then keep parts of reports that have been erased.
const COLUMNS_TO_SKIP_BY: [&str; 2] = ["session", "received_ms"];
/// Far sooner than a hold [lapses](backups::HOLD_LASTS).
const RENEW_HOLD_AFTER: Duration = Duration::from_secs(3600);
const MAX_HOLD_TRIES: usize = 5;

pub struct Reports<'a> {
    store: &'a Store,
    group: u64,
    log: Log<'a>,
    /// When each shard's hold was written, for those that have just what the log has.
    held: BTreeMap<ShardId, Instant>,
    /// An earlier version has an object that a purge is waiting for, so all earlier versions must go now.
    holds_up_a_purge: bool,
}

impl<'a> Reports<'a> {
    pub fn new(store: &'a Store, group: u64) -> Self {
        let definition = Definition {
            root: format!("group-{group:016x}"),
            columns: COLUMNS,
        };
        Self {
            store,
            group,
            log: Log::new(store, definition),
            held: BTreeMap::new(),
            holds_up_a_purge: false,
        }
    }

    /// Makes the table, with no rows, unless it is there.
    pub fn create(&mut self) -> Result<()> {
        self.log.commit(Vec::new(), Vec::new())
    }

    /// As [`Log::refresh`].
    pub fn refresh(&mut self) -> Result<bool> {
        let has_changed = self.log.refresh()?;
        if has_changed {
            self.held.clear();
        }
        Ok(has_changed)
    }

    /// Makes the shard's files those that its backup names, in one commit.
    /// Returns false if a later backup has come, which may no longer name them.
    pub fn follow(&mut self, shard: &Shard) -> Result<bool> {
        // An empty file has no least and greatest values, so no reader could skip it.
        let has_reports = |(_, bytes): &(Object, u64)| *bytes > MAX_EMPTY_PART_BYTES;
        let (id, wanted) = (shard.id, shard.manifest.objects().filter(has_reports));
        let wanted = BTreeMap::from_iter(wanted);
        let present = BTreeSet::from_iter(objects(self.log.paths(&folder(id))));
        let new = Vec::from_iter(wanted.iter().filter(|it| !present.contains(it.0)));
        if !new.is_empty() {
            self.held.remove(&id);
            self.hold(id, wanted.keys().copied())?;
            if backups::latest_of(self.store, self.group, id)? != Some(shard.rank) {
                return Ok(false);
            }
        }
        let added = new.par_iter().map(|&(&object, &bytes)| {
            self.describe(id, object, bytes)
                .with_context(|| format!("cannot read {}", object.path(self.group, id)))
        });
        let added = added.collect::<Result<_>>()?;
        let gone = present.iter().filter(|it| !wanted.contains_key(it));
        self.log
            .commit(added, gone.map(|it| path(id, *it)).collect())?;
        self.holds_up_a_purge |= objects(self.log.earlier_paths(&folder(id)))
            .any(|it| shard.manifest.has_purged(it) || !shard.manifest.is_own(it));
        Ok(true)
    }

    /// Takes a lost history's shard out of every version, since no backup says when a purge needs its objects.
    pub fn forget(&mut self, shard: ShardId) -> Result<()> {
        let paths = Vec::from_iter(self.log.paths(&folder(shard)).cloned());
        self.log.commit(Vec::new(), paths)?;
        self.holds_up_a_purge |= self.log.earlier_paths(&folder(shard)).next().is_some();
        Ok(())
    }

    /// Deletes old versions, and lets go of their objects. Renews the holds of `shards`.
    pub fn tidy(&mut self, keep: Duration, shards: impl Iterator<Item = ShardId>) -> Result<()> {
        let keep = match self.holds_up_a_purge {
            true => Duration::ZERO,
            false => keep,
        };
        let forgotten = self.log.trim(keep)?;
        self.holds_up_a_purge = false;
        let folders = BTreeSet::from_iter(
            forgotten
                .iter()
                .filter_map(|it| it.split_inclusive('/').next()),
        );
        self.held.retain(|shard, written| {
            written.elapsed() < RENEW_HOLD_AFTER && !folders.contains(folder(*shard).as_str())
        });
        for shard in shards {
            if !self.held.contains_key(&shard) {
                self.hold(shard, [])?;
                self.held.insert(shard, Instant::now());
            }
        }
        Ok(())
    }

    /// Holds all of the shard's objects that any version has, and `more`.
    fn hold(&self, shard: ShardId, more: impl IntoIterator<Item = Object>) -> Result<()> {
        let (folder, more) = (folder(shard), Vec::from_iter(more));
        let mut newer = None;
        for _ in 0..MAX_HOLD_TRIES {
            let log = newer.as_ref().unwrap_or(&self.log);
            let named = objects(log.paths(&folder).chain(log.earlier_paths(&folder)));
            let all = named.chain(more.iter().copied()).collect();
            backups::hold(self.store, self.group, shard, &all)?;
            // After a pause, that may have replaced the hold of a keeper that has since made other versions.
            match log.newer()? {
                Some(log) => newer = Some(log),
                None => return Ok(()),
            }
        }
        bail!("the log changes faster than its objects can be held; is another keeper running?")
    }

    /// Reads the object's header and footer.
    fn describe(&self, shard: ShardId, object: Object, bytes: u64) -> Result<File> {
        let source = InStore {
            store: self.store,
            path: object.path(self.group, shard),
            id: object.id,
            bytes,
        };
        let statistics = Part::open(Box::new(source), shard, object.id)?.statistics()?;
        let range_of = |column| Some((column, statistics.range_of(column)?));
        let ranges = Vec::from_iter(COLUMNS_TO_SKIP_BY.into_iter().filter_map(range_of));
        let rows = statistics.rows();
        Ok(File::new(path(shard, object), bytes, rows, &ranges))
    }
}

fn folder(shard: ShardId) -> String {
    format!("shard-{shard}/")
}

fn path(shard: ShardId, object: Object) -> String {
    format!("{}{object}", folder(shard))
}

fn objects<'a>(paths: impl Iterator<Item = &'a String>) -> impl Iterator<Item = Object> {
    paths.filter_map(|path| Object::from_name(path.split_once('/')?.1))
}

struct InStore<'a> {
    store: &'a Store,
    path: String,
    id: PieceId,
    bytes: u64,
}

impl ReadAt for InStore<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, segments::Error> {
        let source = match self.store.read(&self.path, offset..offset + len as u64) {
            Ok(bytes) if bytes.len() == len => return Ok(bytes),
            Ok(_) => std::io::ErrorKind::UnexpectedEof.into(),
            Err(error) => std::io::Error::other(error),
        };
        Err(segments::Error::Unreadable {
            id: self.id,
            source,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::SystemTime};

    use object_store::memory::InMemory;

    use super::*;

    #[test]
    fn a_keeper_that_was_paused_lets_go_of_no_object_that_another_has_committed_meanwhile() {
        let memory = Arc::new(InMemory::new());
        let store = Store::in_memory(move || Ok(memory.clone()), |_| SystemTime::now());
        let (paused, mut other) = (Reports::new(&store, 1), Reports::new(&store, 1));
        let (shard, object) = (
            ShardId(0),
            Object::from_name("0000000000-0000000000-1-0-00000000000000ab.parquet").unwrap(),
        );
        let file = File::new(path(shard, object), 1, 1, &[]);
        other.log.commit(vec![file], Vec::new()).unwrap();

        paused.hold(shard, []).unwrap();

        assert_eq!(backups::held(&store, 1, shard).unwrap(), [object].into());
    }
}
