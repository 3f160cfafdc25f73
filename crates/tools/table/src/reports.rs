//! The table of reports, whose files are the objects that the shards' backups name.
//!
//! A listing of the store would not do: it has uploads that were overtaken, and both sides of a purge.
//!
//! The shard's leader deletes objects, and the *hold* tells it which to spare: every one that any version in the log has.
//! So an object is held before it is committed, and let go only after the last such version has been deleted.
//!
//! A version has all of each shard's objects up to some flush. While anything cannot be read, no shard goes on to later
//! flushes, so the table is behind, as a reader can see, and is not short.
//!
//! Until a purge has written an object again, its deletion vector leaves out the reports that have been erased.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, bail};
use archive::Store;
use bytes::Bytes;
use directory::{Manifest, Object, PieceId};
use rayon::prelude::*;
use segments::{MAX_EMPTY_PART_BYTES, Part, ReadAhead, ReadAt};
use storage::backups;
use wire::ShardId;

use crate::{
    delta::{Column, Definition, DeletionVector, File, Log, Tags},
    erased::Erased,
    shard::Shard,
};

/// As in the objects.
const COLUMNS: &[Column] = &[
    Column::required("session", "long"),
    Column::required("seq", "long"),
    Column::required("received_ms", "long"),
    Column::required("clock_offset_ms", "long"),
    Column::required("payload", "binary"),
    // An object in which every report was fresh lacks it.
    Column {
        nullable: true,
        ..Column::required("made_ms", "long")
    },
];
/// Never the payload, since the log would then keep parts of reports that have been erased.
const COLUMNS_TO_SKIP_BY: [&str; 3] = ["session", "received_ms", "made_ms"];
/// Far sooner than a hold [lapses](backups::HOLD_LASTS).
const RENEW_HOLD_AFTER: Duration = Duration::from_secs(3600);
const MAX_HOLD_TRIES: usize = 5;
/// No digest of erasures equals this, so each round tries the object again.
const NOT_YET_READ: &str = "unknown";

pub struct Reports<'a> {
    store: &'a Store,
    group: u64,
    log: Log<'a>,
    /// When each shard's hold was written, for those that have just what the log has.
    held: BTreeMap<ShardId, Instant>,
    /// An earlier version has an object that a purge is waiting for, so all earlier versions must go now.
    holds_up_a_purge: bool,
}

/// What would make one prefix's files those that its shards' backups name.
#[derive(Default)]
pub struct Change {
    /// These hide erased reports, stand in for files that are `removed`, or lie before some that the table has, so they
    /// cannot wait.
    added: Vec<File>,
    removed: Vec<String>,
    /// Of later flushes than the table has.
    later: Vec<File>,
    /// Why each of its objects that could not be read, could not.
    pub unread: Vec<Error>,
    /// `None` for a shard of a lost history.
    manifests: Vec<(ShardId, Option<Arc<Manifest>>)>,
}

impl<'a> Reports<'a> {
    pub fn new(store: &'a Store, group: u64) -> Self {
        let definition = Definition {
            root: format!("group-{group:016x}"),
            columns: COLUMNS,
            has_deletion_vectors: true,
        };
        Self {
            store,
            group,
            log: Log::new(store, definition),
            held: BTreeMap::new(),
            holds_up_a_purge: false,
        }
    }

    /// As [`Log::refresh`].
    pub fn refresh(&mut self) -> Result<bool> {
        let has_changed = self.log.refresh()?;
        if has_changed {
            self.held.clear();
        }
        Ok(has_changed)
    }

    /// Holds the objects that the shard's backup names, if the table lacks any.
    /// Returns false if a later backup has come, which may no longer name them.
    pub fn hold_new(&mut self, shard: &Shard) -> Result<bool> {
        if self.new_objects(shard).is_empty() {
            return Ok(true);
        }
        self.held.remove(&shard.id);
        self.hold(shard.id, wanted(shard).into_keys())?;
        Ok(backups::latest_of(self.store, self.group, shard.id)? == Some(shard.rank))
    }

    /// The objects of `shards` must have been [held](Self::hold_new).
    pub fn plan(&self, shards: &[Shard], lost: &[ShardId]) -> Result<Change> {
        let mut change = Change::default();
        // A table that has a lost history's reports answers wrongly, so it waits for no object.
        let has_lost = |id: &ShardId| self.log.paths(&folder(*id)).next().is_some();
        let is_wrong = lost.iter().any(has_lost)
            || shards.iter().any(|Shard { id, manifest, .. }| {
                objects(self.log.paths(&folder(*id))).any(|it| !manifest.is_own(it))
            });
        for shard in shards {
            let (id, folder, wanted) = (shard.id, folder(shard.id), wanted(shard));
            let reached = objects(self.log.paths(&folder))
                .map(|it| it.id.segment.last)
                .max();
            // Most segments have been purged of the same erasures.
            let mut by_absent = BTreeMap::new();
            let mut outdated = Vec::new();
            for (&object, &bytes) in &wanted {
                let former = self.log.file(&path(id, object));
                let absent = shard.manifest.erasures.absent_from(object.id.segment);
                let (digest, erased) = by_absent.entry(absent).or_insert_with(|| {
                    let erased = Erased::after(absent, &shard.manifest.erasures);
                    (erased.digest(), Arc::new(erased))
                });
                if former.is_none_or(|it| it.tags.erasures != *digest) {
                    outdated.push((object, bytes, former, erased.clone()));
                }
            }
            let described = outdated.par_iter();
            let described = described
                .map(|(object, bytes, _, erased)| self.describe(id, *object, *bytes, erased));
            let described: Vec<_> = described.collect();
            for ((object, bytes, former, erased), file) in outdated.into_iter().zip(described) {
                let can_wait = !is_wrong && Some(object.id.segment.first) > reached;
                match file.with_context(|| format!("cannot read {}", object.path(self.group, id))) {
                    Ok(file) if can_wait => change.later.push(file),
                    Ok(file) => change.added.push(file),
                    Err(error) if can_wait => change.unread.push(error),
                    Err(error) if may_pass(&error) && !is_wrong => return Err(error),
                    // A query then fails, as it would if the object had gone a moment later.
                    Err(error) => {
                        let unread = || File::unread(path(id, object), bytes);
                        let mut file = former.cloned().unwrap_or_else(unread);
                        // It must go on failing if the object is put back, until its erased rows are known.
                        if erased.digest().is_some() {
                            file.deletion_vector = Some(DeletionVector::unknown());
                            file.tags.erasures = Some(NOT_YET_READ.into());
                        }
                        change.added.extend((Some(&file) != former).then_some(file));
                        change.unread.push(error);
                    }
                }
            }
            let gone = objects(self.log.paths(&folder)).filter(|it| !wanted.contains_key(it));
            change.removed.extend(gone.map(|it| path(id, it)));
            change.manifests.push((id, Some(shard.manifest.clone())));
        }
        for &id in lost {
            change.removed.extend(self.log.paths(&folder(id)).cloned());
            change.manifests.push((id, None));
        }
        Ok(change)
    }

    /// It is one commit, since after a restore the two histories may have one report's number in different shards.
    /// The table is made, and takes later flushes, only if every backup and new object `was_read`.
    pub fn commit(&mut self, mut changes: Vec<Change>, was_read: bool) -> Result<()> {
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for change in &mut changes {
            added.append(&mut change.added);
            removed.append(&mut change.removed);
            if was_read {
                added.append(&mut change.later);
            }
        }
        if was_read || self.log.next_version() > 0 {
            self.log.commit(added, removed)?;
        }
        for (id, manifest) in changes.iter().flat_map(|it| &it.manifests) {
            // No backup says when a purge needs the objects of a lost history's shard.
            let must_go = |object| {
                (manifest.as_ref()).is_none_or(|it| it.has_purged(object) || !it.is_own(object))
            };
            self.holds_up_a_purge |= objects(self.log.earlier_paths(&folder(*id))).any(must_go);
        }
        Ok(())
    }

    /// Whether the table has any of the shard's objects that `history` has flushed.
    pub fn has_any_from(&self, history: u64, shard: ShardId) -> bool {
        objects(self.log.paths(&folder(shard))).any(|it| it.was_flushed_in(history))
    }

    /// Those that the table has objects of.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        let shard = |path: &String| path.strip_prefix("shard-")?.split_once('/')?.0.parse().ok();
        self.log.paths("").filter_map(shard).map(ShardId).collect()
    }

    fn new_objects(&self, shard: &Shard) -> BTreeMap<Object, u64> {
        let mut new = wanted(shard);
        for present in objects(self.log.paths(&folder(shard.id))) {
            new.remove(&present);
        }
        new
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

    /// Reads the object's header and footer, and its index of sessions if it may have `erased` reports.
    fn describe(
        &self,
        shard: ShardId,
        object: Object,
        bytes: u64,
        erased: &Erased,
    ) -> Result<File> {
        let source = InStore {
            store: self.store,
            path: object.path(self.group, shard),
            id: object.id,
            bytes,
        };
        let erasures = erased.digest();
        let source = match erasures {
            Some(_) => ReadAhead::of(Box::new(source)),
            None => Box::new(source),
        };
        let part = Part::open(source, shard, object.id)?;
        let statistics = part.statistics()?;
        let range_of = |column| Some((column, statistics.range_of(column)?));
        let ranges = Vec::from_iter(COLUMNS_TO_SKIP_BY.into_iter().filter_map(range_of));
        let rows = statistics.rows();
        Ok(File {
            deletion_vector: DeletionVector::of(erased.rows_in(&part, rows)?),
            tags: Tags { erasures },
            ..File::new(path(shard, object), bytes, rows, &ranges)
        })
    }
}

/// With their sizes. An empty file has no least and greatest values, so no reader could skip it.
fn wanted(shard: &Shard) -> BTreeMap<Object, u64> {
    let has_reports = |(_, bytes): &(Object, u64)| *bytes > MAX_EMPTY_PART_BYTES;
    shard.manifest.objects().filter(has_reports).collect()
}

/// Whether the store failed, and so nothing is known of the object.
fn may_pass(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(segments::Error::Unreadable { source, .. }) if source.kind() == ErrorKind::Other
    )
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
            Ok(_) => ErrorKind::UnexpectedEof.into(),
            Err(archive::Error::Missing(_)) => ErrorKind::NotFound.into(),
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
    use std::time::SystemTime;

    use object_store::memory::InMemory;

    use super::*;

    #[test]
    fn an_object_that_is_missing_or_damaged_is_told_from_a_store_that_is_down() {
        let memory = Arc::new(InMemory::new());
        let up = Store::in_memory(move || Ok(memory.clone()), |_| SystemTime::now());
        let outage = || Err(archive::Error::Unavailable("it is down".into()));
        let down = Store::in_memory(outage, |_| SystemTime::now());
        let name = "0000000000-0000000000-1-0-00000000000000ab.parquet";
        let object = Object::from_name(name).unwrap();
        let is_bad = |store| {
            let file =
                Reports::new(store, 1).describe(ShardId(0), object, 9000, &Erased::default());
            !may_pass(&file.err().unwrap().context("cannot read it"))
        };

        assert!(!is_bad(&down));
        assert!(is_bad(&up));
        for bytes in [10, 9000] {
            up.put(&object.path(1, ShardId(0)), &vec![7; bytes])
                .unwrap();
            assert!(is_bad(&up));
        }
    }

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
