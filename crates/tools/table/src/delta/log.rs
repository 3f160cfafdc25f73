//! A table's log: one numbered commit for each version, and a checkpoint now and then.
//!
//! Everything here can be read back from the store, and each step leaves a log that readers can open.
//! So a keeper may be killed at any time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use archive::{Listed, Store};
use rayon::prelude::*;
use serde_json::json;

use super::{
    Definition, File,
    actions::{self, Action},
    checkpoint,
};

/// A reader fetches each commit since the last checkpoint.
const MAX_COMMITS_AFTER_A_CHECKPOINT: usize = 100;
const COMMIT: &str = "json";
const CHECKPOINT: &str = "checkpoint.parquet";

pub struct Log<'a> {
    store: &'a Store,
    definition: Definition,
    next_version: u64,
    /// An earlier release may have made the table with fewer features and columns. The next commit then adds them.
    has_current_protocol: bool,
    has_current_columns: bool,
    /// Those of the latest version, by path.
    files: BTreeMap<String, File>,
    /// The paths that only earlier versions have, each with the version that removed it.
    removed: BTreeMap<String, u64>,
}

/// What the log's folder holds, by version, and when each was written.
struct Listing {
    commits: BTreeMap<u64, SystemTime>,
    checkpoints: BTreeMap<u64, SystemTime>,
}

impl<'a> Log<'a> {
    /// It is empty until it is [refreshed](Self::refresh).
    pub fn new(store: &'a Store, definition: Definition) -> Self {
        Self {
            store,
            definition,
            next_version: 0,
            has_current_protocol: false,
            has_current_columns: false,
            files: BTreeMap::new(),
            removed: BTreeMap::new(),
        }
    }

    pub fn root(&self) -> &str {
        &self.definition.root
    }

    /// The one that a commit would make.
    pub fn next_version(&self) -> u64 {
        self.next_version
    }

    /// The log as the store now has it, if that is not as this knows it.
    pub fn newer(&self) -> Result<Option<Self>> {
        let listing = self.list()?;
        if listing.next_version() == self.next_version {
            return Ok(None);
        }
        let read = Self::new(self.store, self.definition.clone()).read(&listing);
        let (log, first) = read.with_context(|| {
            format!(
                "cannot read {}; if it is damaged, delete that folder, and the table is made again",
                self.folder()
            )
        })?;
        // A keeper that was killed as it trimmed has left these. Nothing will hold their files from here on.
        for (version, kind) in listing.before(first) {
            self.store.delete(&self.path(version, kind))?;
        }
        Ok(Some(log))
    }

    /// Reads the log again if the store has other versions than this knows of, and says whether it did.
    /// That follows a start, a commit whose answer was lost, or another keeper's commit.
    pub fn refresh(&mut self) -> Result<bool> {
        Ok(self.newer()?.map(|newer| *self = newer).is_some())
    }

    /// Begins at the oldest version that can be opened, so as to learn of every file that a reader may want.
    /// Returns that version too.
    fn read(mut self, listing: &Listing) -> Result<(Self, u64)> {
        let (mut first, end) = (0, listing.next_version());
        let is_absent = |version: &u64| !listing.commits.contains_key(version);
        if let Some(gap) = (0..end).rev().find(is_absent) {
            let base = listing.checkpoints.range(gap + 1..).next();
            let (&base, _) = base.with_context(|| format!("it lacks version {gap}"))?;
            let bytes = self.store.read_whole(&self.path(base, CHECKPOINT))?;
            (first, self.next_version) = (base, base);
            let (protocol, metadata, files) = checkpoint::decode(bytes.into())?;
            self.has_current_columns = self.definition.has_the_columns_of(&metadata);
            self.has_current_protocol = self.definition.is_met_by(&protocol);
            self.apply(files, Vec::new());
        }
        let fetch = |version| self.store.read_whole(&self.path(version, COMMIT));
        let commits = (self.next_version..end).into_par_iter().map(fetch);
        for bytes in commits.collect::<Result<Vec<_>, _>>()? {
            let (mut added, mut removed) = (Vec::new(), Vec::new());
            for action in serde_json::Deserializer::from_slice(&bytes).into_iter() {
                let Action {
                    add,
                    remove,
                    protocol,
                    metadata,
                } = action?;
                if let Some(metadata) = metadata {
                    self.has_current_columns = self.definition.has_the_columns_of(&metadata);
                }
                if let Some(protocol) = protocol {
                    self.has_current_protocol = self.definition.is_met_by(&protocol);
                }
                added.extend(add);
                removed.extend(remove.map(|it| it.path));
            }
            self.apply(added, removed);
        }
        Ok((self, first))
    }

    /// The latest version's files whose paths begin with `start`.
    pub fn paths(&self, start: &str) -> impl Iterator<Item = &String> {
        beginning_with(&self.files, start)
    }

    pub fn file(&self, path: &str) -> Option<&File> {
        self.files.get(path)
    }

    /// Like [`Self::paths`], those that only earlier versions have.
    pub fn earlier_paths(&self, start: &str) -> impl Iterator<Item = &String> {
        beginning_with(&self.removed, start)
    }

    /// Makes one version of the whole change, unless another program has made that version first.
    /// A file that is `added` takes the place of any with its path.
    pub fn commit(&mut self, added: Vec<File>, removed: Vec<String>) -> Result<()> {
        let mut lines = vec![actions::commit_info()];
        if self.next_version == 0 || !self.has_current_protocol || !self.has_current_columns {
            lines.extend(self.definition.actions());
        } else if added.is_empty() && removed.is_empty() {
            return Ok(());
        }
        let gone = removed.iter().filter_map(|path| self.file(path));
        lines.extend(gone.map(File::removal));
        for file in &added {
            let former = self.file(&file.path);
            let is_a_change = former.is_none_or(|it| it.deletion_vector != file.deletion_vector);
            lines.extend(former.filter(|_| is_a_change).map(File::removal));
            lines.push(file.action(is_a_change));
        }
        let lines = String::from_iter(lines.iter().map(|action| format!("{action}\n")));
        let path = self.path(self.next_version, COMMIT);
        ensure!(
            self.store.create(&path, lines.into())?,
            "{path} is there already; is another keeper running?"
        );
        tracing::info!(
            "{path} adds {} files and removes {}",
            added.len(),
            removed.len()
        );
        (self.has_current_protocol, self.has_current_columns) = (true, true);
        self.apply(added, removed);
        Ok(())
    }

    fn apply(&mut self, added: Vec<File>, removed: Vec<String>) {
        for path in removed {
            self.files.remove(&path);
            self.removed.insert(path, self.next_version);
        }
        for file in added {
            self.removed.remove(&file.path);
            self.files.insert(file.path.clone(), file);
        }
        self.next_version += 1;
    }

    /// Deletes versions once they have been out of date for `keep`, or for up to twice that, since the log can begin
    /// only at a checkpoint. Returns the paths that no version has any more.
    pub fn trim(&mut self, keep: Duration) -> Result<Vec<String>> {
        let mut listing = self.list()?;
        ensure!(
            listing.next_version() == self.next_version,
            "{} has a version that this keeper has not read; is another running?",
            self.folder()
        );
        // The store's clock may be ahead of ours.
        let is_old = |written: &SystemTime| written.elapsed().unwrap_or_default() >= keep;
        let checkpointed = listing.checkpoints.keys().last().copied().unwrap_or(0);
        let mut recent = listing.commits.range(checkpointed + 1..);
        if recent.clone().count() >= MAX_COMMITS_AFTER_A_CHECKPOINT
            || recent.next().is_some_and(|(_, written)| is_old(written))
        {
            let version = self.write_checkpoint()?;
            listing.checkpoints.insert(version, SystemTime::now());
        }

        // Until a checkpoint was written, even readers of the latest version needed what comes before it.
        let Some((&base, _)) = listing.checkpoints.iter().rfind(|it| is_old(it.1)) else {
            return Ok(Vec::new());
        };
        let unneeded = listing.before(base);
        // A keeper that was killed may have left this pointing at a checkpoint that is about to go.
        if !unneeded.is_empty() {
            self.point_at(
                *listing
                    .checkpoints
                    .keys()
                    .last()
                    .expect("there is the base"),
            )?;
        }
        // Oldest first, so that no version is left that can be opened and yet is passed over by `read`.
        for (version, kind) in unneeded {
            self.store.delete(&self.path(version, kind))?;
        }
        let forgotten = self.removed.extract_if(.., |_, version| *version <= base);
        Ok(forgotten.map(|(path, _)| path).collect())
    }

    fn write_checkpoint(&self) -> Result<u64> {
        let version = self.next_version - 1;
        let bytes = checkpoint::encode(&self.definition, self.files.values())?;
        self.store.put(&self.path(version, CHECKPOINT), &bytes)?;
        self.point_at(version)?;
        Ok(version)
    }

    /// Tells readers where to begin their listing.
    fn point_at(&self, checkpoint: u64) -> Result<()> {
        // The count of actions is required, and is only a hint.
        let hint = json!({ "version": checkpoint, "size": 2 + self.files.len() });
        let path = format!("{}/_last_checkpoint", self.folder());
        Ok(self.store.put(&path, hint.to_string().as_bytes())?)
    }

    fn list(&self) -> Result<Listing> {
        let listed = self.store.list(&self.folder())?;
        let of_kind = |kind| {
            listed.iter().filter_map(move |it: &Listed| {
                let (version, _) = it.name.split_once('.').filter(|name| name.1 == kind)?;
                Some((version.parse().ok()?, it.modified))
            })
        };
        Ok(Listing {
            commits: of_kind(COMMIT).collect(),
            checkpoints: of_kind(CHECKPOINT).collect(),
        })
    }

    fn folder(&self) -> String {
        format!("{}/_delta_log", self.root())
    }

    fn path(&self, version: u64, kind: &str) -> String {
        format!("{}/{version:020}.{kind}", self.folder())
    }
}

impl Listing {
    fn next_version(&self) -> u64 {
        self.commits.keys().last().map_or(0, |last| last + 1)
    }

    /// The commits and checkpoints of earlier versions, oldest first.
    fn before(&self, version: u64) -> BTreeSet<(u64, &'static str)> {
        let commits = self.commits.range(..version).map(|it| (*it.0, COMMIT));
        let checkpoints = self.checkpoints.range(..version);
        BTreeSet::from_iter(commits.chain(checkpoints.map(|it| (*it.0, CHECKPOINT))))
    }
}

fn beginning_with<'a, T>(
    map: &'a BTreeMap<String, T>,
    start: &str,
) -> impl Iterator<Item = &'a String> {
    let from_start = map.range(start.to_owned()..).map(|(path, _)| path);
    from_start.take_while(move |path| path.starts_with(start))
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    };

    use object_store::memory::InMemory;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// It fails for good after `requests`, which is what the rest of the world sees of a keeper that is killed.
    fn store_on(memory: &Arc<InMemory>, requests: i64, age: Duration) -> Store {
        let (memory, left) = (memory.clone(), AtomicI64::new(requests));
        let reach = move || match left.fetch_sub(1, Relaxed) > 0 {
            true => Ok(memory.clone()),
            false => Err(archive::Error::Unavailable("killed".into())),
        };
        Store::in_memory(reach, move |_| SystemTime::now() - age)
    }

    fn open(store: &Store) -> Result<Log<'_>> {
        let (root, columns) = ("table".into(), &[]);
        let mut log = Log::new(
            store,
            Definition {
                root,
                columns,
                has_deletion_vectors: true,
            },
        );
        log.refresh().map(|_| log)
    }

    /// Version N has the one file `N`.
    fn commit_next(log: &mut Log) -> Result<()> {
        let file = File::new(log.next_version.to_string(), 1, 1, &[("seq", -1..=1)]);
        log.commit(vec![file], log.paths("").cloned().collect())
    }

    #[test]
    fn a_keeper_that_is_killed_at_any_request_leaves_a_log_that_the_next_can_go_on_with() {
        for requests in 0.. {
            let memory = Arc::default();
            let work = |store: &Store| {
                let mut log = open(store)?;
                while log.next_version < 6 {
                    commit_next(&mut log)?;
                    commit_next(&mut log)?;
                    log.trim(Duration::ZERO)?;
                }
                log.trim(Duration::ZERO)
            };
            let was_killed = work(&store_on(&memory, requests, HOUR)).is_err();

            let store = store_on(&memory, i64::MAX, HOUR);
            let log = open(&store).unwrap();
            let Listing {
                commits,
                checkpoints,
            } = log.list().unwrap();
            let first = commits.get_key_value(&0).or(checkpoints.first_key_value());
            let can_be_opened = first.map_or(0, |it| *it.0)..log.next_version;
            assert!(
                can_be_opened.clone().eq(commits.keys().copied()),
                "after {requests} requests, a version is left whose files would be let go"
            );
            let named = log.earlier_paths("").chain(log.paths(""));
            assert!(
                can_be_opened.map(|it| it.to_string()).eq(named.cloned()),
                "after {requests} requests"
            );
            if let Ok(hint) = store.read_whole("table/_delta_log/_last_checkpoint") {
                let hint: serde_json::Value = serde_json::from_slice(&hint).unwrap();
                assert!(checkpoints.contains_key(&hint["version"].as_u64().unwrap()));
            }

            work(&store).unwrap();
            assert_eq!(store.list("table/_delta_log").unwrap().len(), 3);
            if !was_killed {
                break;
            }
        }
    }

    #[test]
    fn a_new_checkpoint_takes_nothing_from_a_reader_that_has_listed_the_log() {
        let store = store_on(&Arc::default(), i64::MAX, 2 * HOUR);
        let mut log = open(&store).unwrap();
        (0..3).for_each(|_| commit_next(&mut log).unwrap());

        assert!(log.trim(HOUR).unwrap().is_empty());
        assert_eq!(log.list().unwrap().commits.len(), 3);

        // This store says that everything is old, and so now is the checkpoint.
        assert_eq!(log.trim(HOUR).unwrap(), ["0", "1"]);
        assert_eq!(open(&store).unwrap().files, log.files);
    }

    #[test]
    fn a_table_that_spark_would_refuse_gains_the_feature_once_and_its_checkpoints_keep_it() {
        let store = store_on(&Arc::default(), i64::MAX, HOUR);
        let path = |version, kind| open(&store).unwrap().path(version, kind);
        let old = r#"{"protocol":{"minReaderVersion":1,"minWriterVersion":7,"writerFeatures":["wrenfieldArchive"]}}"#;
        store.put(&path(0, COMMIT), old.as_bytes()).unwrap();

        let after_a_round = || {
            let mut log = open(&store).unwrap();
            log.commit(Vec::new(), Vec::new()).unwrap();
            log
        };
        assert_eq!([(); 2].map(|()| after_a_round().next_version), [2, 2]);
        let commit = String::from_utf8(store.read_whole(&path(1, COMMIT)).unwrap()).unwrap();
        assert!(commit.contains(r#"["wrenfieldArchive","invariants","deletionVectors"]"#));

        let (mut log, file) = (after_a_round(), File::unread("missing".into(), 1));
        log.commit(vec![file.clone()], Vec::new()).unwrap();
        log.trim(Duration::ZERO).unwrap();
        let bytes = store.read_whole(&path(2, CHECKPOINT)).unwrap();
        let (protocol, _, files) = checkpoint::decode(bytes.into()).unwrap();
        assert_eq!(
            protocol.writer_features,
            ["wrenfieldArchive", "invariants", "deletionVectors"]
        );
        assert_eq!((files, after_a_round().next_version), (vec![file], 3));
    }

    #[test]
    fn a_files_deletion_vector_outlasts_the_commit_that_added_it() {
        let store = store_on(&Arc::default(), i64::MAX, HOUR);
        let mut log = open(&store).unwrap();
        commit_next(&mut log).unwrap();
        let mut file = log.file("0").unwrap().clone();
        file.deletion_vector = super::super::DeletionVector::of([0..1, 5..9]);
        file.tags.erasures = Some("these".into());
        log.commit(vec![file.clone()], Vec::new()).unwrap();

        assert_eq!(open(&store).unwrap().file("0"), Some(&file));
        assert!(log.trim(Duration::ZERO).unwrap().is_empty());
        assert_eq!(open(&store).unwrap().file("0"), Some(&file));
    }

    #[test]
    fn of_two_keepers_only_one_makes_each_version() {
        let store = store_on(&Arc::default(), i64::MAX, HOUR);
        let [mut one, mut other] = [(); 2].map(|()| open(&store).unwrap());
        commit_next(&mut one).unwrap();

        assert!(commit_next(&mut other).is_err());
        assert!(other.trim(Duration::ZERO).is_err());
        assert!(other.refresh().unwrap());
        assert_eq!(other.files, one.files);
    }
}
